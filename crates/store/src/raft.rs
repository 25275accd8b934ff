//! A member's Raft state, and messages to it in another member's stead.
//!
//! Neither is a public API of etcd, so safety rests on no message having its effect.

use std::collections::HashMap;

use anyhow::Result;
use picket_config::{HostId, Service};
use prost::Message as _;
use serde::Deserialize;
use serde::de::DeserializeOwned;

use crate::election::hex_id;
use crate::mesh::{ANSWER_DEADLINE, Host};

/// What a member knows of its followers. It has none unless it leads.
#[derive(Deserialize)]
pub struct Lead {
    #[serde(deserialize_with = "hex_id")]
    id: u64,
    term: u64,
    pub commit: u64,
    progress: HashMap<String, Progress>,
}

#[derive(Clone, Copy, Deserialize)]
pub struct Progress {
    /// The last entry that the follower has synced, or 0 until the leader has found out.
    #[serde(rename = "match")]
    pub synced: u64,
    /// The next entry that the leader will send it.
    pub next: u64,
}

impl Lead {
    pub fn progress(&self, member_id: u64) -> Option<Progress> {
        self.progress.get(&format!("{member_id:x}")).copied()
    }
}

/// Reads a [`RaftState`](crate::election::RaftState) or a [`Lead`] from a member that serves clients.
pub async fn status<T: DeserializeOwned>(host: &Host, of: HostId) -> Result<T> {
    #[derive(Deserialize)]
    struct Published<T> {
        #[serde(rename = "raft.status")]
        raft: T,
    }
    let address = host.config.address(of, Service::EtcdClient);
    let published: Published<T> =
        host.client.get_json(address, "/debug/vars", ANSWER_DEADLINE).await?;
    Ok(published.raft)
}

/// The fields of Raft's `Message` that are used here.
#[derive(prost::Message)]
pub struct Message {
    #[prost(int32, tag = "1")]
    kind: i32,
    #[prost(uint64, tag = "2")]
    to: u64,
    #[prost(uint64, tag = "3")]
    from: u64,
    /// A member that has moved on to a later term ignores the message.
    #[prost(uint64, tag = "4")]
    term: u64,
    #[prost(uint64, tag = "6")]
    index: u64,
    #[prost(bool, tag = "10")]
    reject: bool,
    #[prost(uint64, tag = "11")]
    reject_hint: u64,
}

impl Message {
    /// `MsgTimeoutNow`, with which a leader that steps down has a follower stand at once.
    /// A later term than its own makes a follower of any member.
    pub fn stand(candidate_id: u64, term: u64, leader_id: u64) -> Message {
        Message { kind: 14, to: candidate_id, from: leader_id, term, ..Message::default() }
    }

    /// `MsgHeartbeatResp`, which does nothing but make the member a follower in this later term.
    pub fn raise_term(member_id: u64, term: u64) -> Message {
        Message { kind: 9, to: member_id, from: member_id, term, ..Message::default() }
    }

    /// `MsgAppResp`, with which a follower refuses the entries from `next` and asks for those after
    /// `hint`. A refusal only makes the leader send more.
    pub fn refuse(lead: &Lead, follower_id: u64, next: u64, hint: u64) -> Message {
        let (to, term, index) = (lead.id, lead.term, next - 1);
        Message { kind: 4, to, from: follower_id, term, index, reject: true, reject_hint: hint }
    }

    pub async fn send(self, host: &Host, to: HostId, cluster_id: u64) -> Result<()> {
        let version = host.memory.lock().report.version.clone();
        let headers =
            [("X-Etcd-Cluster-ID", format!("{cluster_id:x}")), ("X-Server-Version", version)];
        let (address, body) = (host.config.address(to, Service::EtcdPeer), self.encode_to_vec());
        host.client.post_with_headers(address, "/raft", &headers, body, ANSWER_DEADLINE).await?;
        Ok(())
    }
}
