//! Gathers the facts that `admission` decides on.

use picket_config::{HostId, Service};
use tokio::join;

use crate::admission::{HolderWord, Other};
use crate::disk::Disk;
use crate::membership::{self, Quorum, Roster};
use crate::mesh::Host;
use crate::testimony;

/// Commits a write through another host's member, if one claims a leader.
pub async fn quorum(host: &Host) -> Option<Quorum> {
    let candidates = host.memory.lock().healthy_others();
    for (other, _) in candidates {
        let client = membership::connect(&host.config, &host.tls, other).await.ok()?;
        match Quorum::prove(client).await {
            Ok(quorum) => return Some(quorum),
            Err(error) => tracing::debug!(%other, "no commit: {error:#}"),
        }
    }
    None
}

/// The cluster as another host's etcd sees it. etcd answers this with no quorum.
pub async fn roster(host: &Host, other: HostId) -> Option<Roster> {
    host.ask(other, Service::EtcdPeer, "/members").await
}

pub async fn others(host: &Host) -> [Other; 2] {
    let [a, b] = host.config.host.others().map(async |other| {
        let (member, roster) = join!(host.ask_member(other), roster(host, other));
        let roster = roster.map(|roster| roster.seats(&host.config));
        let mut other = Other::new(other, member, roster);
        if other.lists_two_voters()
            && let Some(theirs) = host.ask_changes(other.host).await
        {
            other.check_list(&theirs, host.on_disk(Disk::changes).await.ok().as_ref());
        }
        other
    });
    join!(a, b).into()
}

pub async fn holder(host: &Host) -> Option<HolderWord> {
    let [a, b, c] = HostId::ALL.map(|other| host.ask(other, Service::NodeMesh, testimony::PATH));
    let accounts = join!(a, b, c).into();
    let (head, witnesses) = testimony::weigh(&accounts)?;
    let [a, b, c] = HostId::ALL.map(|other| host.ask_holds(other, head));
    Some(HolderWord { head_on: join!(a, b, c).into(), witnesses })
}
