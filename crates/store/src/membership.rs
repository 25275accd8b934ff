//! Calls to etcd: proof of a quorum, and changes of membership.

use std::time::Duration;

use anyhow::{Context, Result};
use etcd_client::{Certificate, Client, ConnectOptions, Identity, MemberAddOptions, TlsOptions};
use picket_config::{Config, HostId, Service, Tls};
use serde::Deserialize;

use crate::admission::Seat;
use crate::etcd::{self, Entry};
use crate::wal::LogEnd;

/// Long enough for a commit on slow disks.
pub const COMMIT_DEADLINE: Duration = Duration::from_secs(2);

/// A client of one host's member. It dials on first use, and fails at once if the member has no leader.
pub async fn connect(config: &Config, tls: &Tls, host: HostId) -> Result<Client> {
    let options = options(tls).with_require_leader(true).with_timeout(COMMIT_DEADLINE);
    Ok(Client::connect([config.url(host, Service::EtcdClient)], Some(options)).await?)
}

/// How a client with this identity connects to a member.
pub fn options(tls: &Tls) -> ConnectOptions {
    let tls = TlsOptions::new()
        .ca_certificate(Certificate::from_pem(&tls.ca_pem))
        .identity(Identity::from_pem(&tls.certificate_pem, tls.key_pem.expose()));
    ConnectOptions::new().with_tls(tls).with_connect_timeout(Duration::from_secs(1))
}

/// A member through which a write has just committed, so that its list of members is current.
pub struct Quorum {
    client: Client,
    pub roster: Roster,
}

impl Quorum {
    pub async fn prove(mut client: Client) -> Result<Quorum> {
        // Deleting nothing goes through Raft, makes no revision, and works on a full store.
        client.delete("picket-store/no-such-key", None).await?;
        let roster = Roster::of(client.member_list().await?.members());
        Ok(Quorum { client, roster })
    }

    /// The host of the member that this one follows, its term, and how far it has committed.
    pub async fn leader(&mut self, config: &Config) -> Result<(Option<HostId>, LogEnd)> {
        let status = self.client.status().await?;
        let id = status.leader();
        let seat = self.roster.seats(config).into_iter().find(|seat| seat.member_id == id);
        let committed = LogEnd { term: status.raft_term(), index: status.raft_index() };
        Ok((seat.context("etcd has lost its leader")?.host, committed))
    }

    /// Removes `host`'s member, and any at an address that is no longer configured.
    pub async fn evict(&mut self, config: &Config, host: HostId) -> Result<()> {
        for seat in self.roster.seats(config) {
            if seat.host.is_none_or(|seated| seated == host) {
                let id = seat.member_id;
                self.client.member_remove(id).await.context("cannot remove the old member")?;
                tracing::info!(%host, member = format!("{id:x}"), "removed a member");
            }
        }
        Ok(())
    }

    /// Gives this host a new member, with no vote.
    pub async fn add_learner(&mut self, config: &Config) -> Result<Entry> {
        // The leader silently drops a change until it has applied the one before.
        *self = Quorum::prove(self.client.clone()).await?;
        let url = config.url(config.host, Service::EtcdPeer);
        let learner = MemberAddOptions::new().with_is_learner();
        let added = self.client.member_add([url], Some(learner)).await;
        Ok(Roster::of(added.context("cannot add a learner")?.member_list()).entry(config))
    }

    pub async fn promote(&mut self, member_id: u64) -> Result<()> {
        self.client.member_promote(member_id).await?;
        Ok(())
    }
}

/// etcd's members, in the form that a member's peer port gives at `/members`.
#[derive(Clone, Debug, Deserialize)]
pub struct Roster(Vec<Listed>);

#[derive(Clone, Debug, Deserialize)]
struct Listed {
    id: u64,
    #[serde(rename = "peerURLs")]
    urls: Vec<String>,
    #[serde(rename = "isLearner", default)]
    learner: bool,
}

impl Listed {
    fn host(&self, config: &Config) -> Option<HostId> {
        HostId::ALL
            .into_iter()
            .find(|&host| self.urls.contains(&config.url(host, Service::EtcdPeer)))
    }
}

impl Roster {
    fn of(members: &[etcd_client::Member]) -> Roster {
        let listed = |member: &etcd_client::Member| Listed {
            id: member.id(),
            urls: member.peer_urls().to_vec(),
            learner: member.is_learner(),
        };
        Roster(members.iter().map(listed).collect())
    }

    pub fn seats(&self, config: &Config) -> Vec<Seat> {
        let seat = |m: &Listed| Seat { host: m.host(config), member_id: m.id, learner: m.learner };
        self.0.iter().map(seat).collect()
    }

    /// Joins these members from an empty disk.
    pub fn entry(&self, config: &Config) -> Entry {
        let seat = |member: &Listed| match member.host(config) {
            Some(host) => etcd::seat(config, host),
            None => format!("{:x}={}", member.id, member.urls.join(",")),
        };
        Entry::Join(self.0.iter().map(seat).collect())
    }
}
