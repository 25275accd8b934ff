//! A member is told that it has sent more than it remembers, as after a revert of its machine.

use picket_config::Service;
use picket_consensus::tally::{Counts, Tally};
use picket_kv::link::{self, Protocol};
use picket_kv::{MemberId, Roster};
use picket_store::Waiting;

use crate::fixture::{ALL, Cluster, member};

pub const PROTOCOL: Protocol =
    Protocol { name: *b"pkt-rft", version: 1, largest_frame_bytes: 1 << 20 };
pub type Greeting = (String, MemberId, u64, Option<(Counts, Option<Roster>)>);

#[tokio::test]
async fn a_member_whose_memory_has_gone_back_loses_its_parents_word() {
    let (mut cluster, [gone, reverted, third]) = (Cluster::running().await, ALL);
    cluster.healthy().await;
    let pid = cluster.report(reverted).await.unwrap().pid;
    cluster.signal(third, nix::sys::signal::Signal::SIGSTOP);
    cluster.kill_host(gone).await;
    let config = cluster.config(gone);
    let mut tally = Tally::new(1);
    // The first call learns its count, and the second says that more frames have come.
    for _ in 0..2 {
        let (address, tls) =
            (config.address(reverted, Service::StorePeer), config.tls().unwrap().mutual_client);
        let (mut reader, mut writer) = link::connect(address, tls, PROTOCOL).await.unwrap();
        let (name, id, quota_mb, past): Greeting = reader.receive().await.unwrap();
        let own: Greeting = (name, member(gone), quota_mb, Some((tally.counts(id), None)));
        writer.send(&own).await.unwrap();
        let mut count = tally.compare(id, &past.unwrap().0).unwrap();
        (0..100_000).for_each(|_| tally.note_received(id, &mut count));
    }
    let is_afresh = |it: &picket_store::Report| {
        it.pid != pid && it.status.as_ref().is_some_and(|it| it.phase == picket_kv::Phase::Asking)
    };
    cluster.until(reverted, "a start with no memory", is_afresh).await;
    cluster.waits(reverted, Waiting::Alone).await;
    cluster.signal(third, nix::sys::signal::Signal::SIGCONT);
    cluster.start(gone);
    cluster.all_hold("old").await;
}
