//! What the testbed is told by the peers, and what it reports.

use std::fmt;
use std::time::{Duration, Instant};

use serde::Serialize;

use crate::Host;

/// An epoch as the lab saw it in the store. It was committed between the two times.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct EpochSeen {
    /// Its number.
    pub epoch: u64,
    /// Its holder's host.
    pub host: Host,
    /// The start of the last linearizable read that showed an earlier epoch.
    pub committed_after: Instant,
    /// When the lab first saw it.
    pub committed_by: Instant,
}

/// A time in which the faults left no store majority and instance that could reach each other
/// and the peers.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Outage {
    /// Its start.
    pub from: Instant,
    /// Its end, or the present if it still lasts.
    pub until: Instant,
    /// What was missing.
    pub lack: Lack,
}

/// Why the cluster could not serve.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lack {
    /// Fewer than two store members were running and connected.
    Majority,
    /// Two were, but one of them had restarted unvouched or been left out by a pact.
    Vouching,
    /// No running instance could reach both a store majority and the peers.
    Instance,
}

impl fmt::Display for Lack {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Majority => "no store majority was running and connected",
            Self::Vouching => "one member was down, and another was not yet recovered",
            Self::Instance => "no running instance could reach both a store majority and the peers",
        })
    }
}

/// What the cluster has used so far, measured from outside.
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    /// CPU time of each instance while it was the active one, summed. `None` on attached hosts.
    pub active_cpu: Option<Duration>,
    /// The kernel's part of that.
    pub active_kernel_cpu: Option<Duration>,
    /// Peak resident memory of any instance. `None` on attached hosts.
    pub peak_rss_bytes: Option<u64>,
    /// Peak database size of any store member.
    pub peak_store_bytes: u64,
    /// Bytes of log records written to the store.
    pub log_bytes: u64,
    /// Bytes written around them: heads, keys, lengths, and each batch's header and tag.
    pub framing_bytes: u64,
}

/// A message from the node that a peer received, and that needs a committed update.
#[derive(Clone, Copy, Debug)]
pub struct SentMessage {
    /// The channel that it is about.
    pub channel_id: [u8; 32],
    /// What it says.
    pub content: Content,
    /// When the lab read it from the socket. It left its host no later.
    pub left: Instant,
    /// When the peer got it, after the simulated link delay.
    pub delivered: Instant,
}

/// What a message commits the node to.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Content {
    /// A signature for the peer's commitment of this number, counting up from 0 at funding.
    Signature(u64),
    /// The revocation of the node's commitment of this number.
    Revocation(u64),
    /// An HTLC offered to the peer.
    Forward {
        /// Its id on the channel.
        htlc_id: u64,
        /// Its payment hash.
        hash: [u8; 32],
    },
    /// The fulfilment or failure of the peer's HTLC of this id.
    Settlement(u64),
}

impl fmt::Display for Content {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Signature(number) => write!(f, "the signature for commitment {number}"),
            Self::Revocation(number) => write!(f, "the revocation of commitment {number}"),
            Self::Forward { htlc_id, .. } => write!(f, "the offer of HTLC {htlc_id}"),
            Self::Settlement(htlc_id) => write!(f, "the settlement of HTLC {htlc_id}"),
        }
    }
}

/// A count of violations, with the first few in words.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Tally {
    /// How many.
    pub count: u64,
    /// The first few.
    pub examples: Vec<String>,
}

impl Tally {
    const EXAMPLES: usize = 5;

    pub(crate) fn add(&mut self, describe: impl FnOnce() -> String) {
        self.count += 1;
        if self.examples.len() < Self::EXAMPLES {
            self.examples.push(describe());
        }
    }

    pub(crate) fn include(&mut self, other: Self) {
        self.count += other.count;
        self.examples.extend(other.examples);
    }
}

/// The verdict on what the node sent in its streams to peers. It needs no word from the store.
#[derive(Clone, Debug, Default, Serialize)]
pub struct StreamContents {
    /// TCP segments that gave a place in a stream a second content.
    pub conflicts: Tally,
    /// Bytes that were sent again, and compared with the first sending.
    pub bytes_compared: u64,
}

/// The verdict on everything that left the hosts.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Audit {
    /// Dials and TCP segments with new data that reached peers or chain from an instance whose
    /// epoch was superseded, and those with data that only an epoch's holder may send.
    pub superseded: Tally,
    /// Messages that left before a later epoch was committed and were delivered after.
    pub on_the_wire: u64,
    /// Messages that left before their update was committed, and committed updates that a later
    /// instance did not know.
    pub uncommitted: Tally,
    /// Times when the node had acknowledged input that a successor would lack, or did lack.
    pub early_acks: Tally,
    /// Packets that were judged.
    pub packets_checked: u64,
    /// Messages that were matched against the committed log.
    pub messages_checked: u64,
    /// Linearizable reads that bounded the commit times.
    pub reads: u64,
    /// What the audit could not see. A run with any is invalid.
    pub blind_spots: Vec<String>,
}

/// A channel as the committed log has it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct CommittedChannel {
    /// Its id.
    pub channel_id: [u8; 32],
    /// The node's balance, before commitment fee and anchors.
    pub node_msat: u64,
    /// The peer's balance, before commitment fee and anchors.
    pub peer_msat: u64,
    /// HTLCs in either direction that are not yet irrevocably removed.
    pub pending_htlcs: usize,
    /// Whether the node has closed it or seen it closed.
    pub closed: bool,
}
