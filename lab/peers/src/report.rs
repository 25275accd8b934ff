//! The peers' account of their channels.

use bitcoin::{OutPoint, Txid};

use crate::{ChannelIndex, Closure, PeerIndex, Policy};

/// An open channel's names and terms.
#[derive(Clone, Debug)]
pub struct ChannelInfo {
    /// Its name in the swarm.
    pub index: ChannelIndex,
    /// The peer at its far end.
    pub peer: PeerIndex,
    /// Its name on the wire.
    pub channel_id: [u8; 32],
    /// Its funding output.
    pub funding: OutPoint,
    /// Its place on the chain.
    pub short_channel_id: u64,
    /// The value of the funding output.
    pub capacity_sat: u64,
    /// The node's latest `channel_update`.
    pub policy: Policy,
}

/// One channel as its peer sees it now.
#[derive(Clone, Debug)]
pub struct ChannelReport {
    /// The channel.
    pub index: ChannelIndex,
    /// Whether it is connected and reestablished.
    pub live: bool,
    /// LDK's balance for the peer, before fees and anchors, if it is open and has no HTLC.
    pub peer_balance_msat: Option<u64>,
    /// HTLCs in either direction that are not irrevocably removed.
    pub pending_htlcs: usize,
    /// The fee rate of its commitments while it is open.
    pub feerate_per_kw: Option<u32>,
    /// How many of its own commitments the peer has revoked.
    pub revoked_states: u64,
    /// How many of its commitments the node has revoked.
    pub node_revoked_states: u64,
    /// How it closed, if it did.
    pub closure: Option<Closure>,
    /// What the peer has won on chain and could spend.
    pub recovered_sat: u64,
    /// What the peer still expects from the chain after a close.
    pub unresolved_sat: u64,
    /// The cheat on it, if there was one.
    pub cheat: Option<CheatReport>,
}

/// What came of a cheat.
#[derive(Clone, Debug)]
pub struct CheatReport {
    /// The revoked commitment.
    pub txid: Txid,
    /// Its number.
    pub commitment: u64,
    /// Its HTLC outputs.
    pub htlc_outputs: usize,
    /// The cheater's second-stage transactions that confirmed.
    pub second_stage_confirmed: usize,
    /// The value of the outputs that a penalty can take.
    pub punishable_sat: u64,
    /// The height at which the commitment confirmed.
    pub confirmed_height: Option<u32>,
    /// The height at which the last of those outputs was taken from the cheater.
    pub punished_height: Option<u32>,
}

impl CheatReport {
    /// Whether the whole penalty confirmed within the contest delay.
    pub fn is_punished(&self) -> bool {
        let heights = self.confirmed_height.zip(self.punished_height);
        heights.is_some_and(|(confirmed, punished)| {
            punished < confirmed + u32::from(crate::CONTEST_DELAY)
        })
    }
}

/// One breach of a promise by the node.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Finding {
    /// Where.
    pub channel: ChannelIndex,
    /// What, for a reader.
    pub detail: String,
}

/// The peers' verdict on everything so far.
#[derive(Clone, Debug, Default)]
pub struct Audit {
    /// Every channel, in the order of its index.
    pub channels: Vec<ChannelReport>,
    /// Commitment and HTLC signatures from the node that LDK verified.
    pub signatures_checked: u64,
    /// Commitment numbers at which the node sent two different signatures.
    pub conflicting_signatures: Vec<Finding>,
    /// Signatures and revocation secrets that did not verify.
    pub invalid_signatures: Vec<Finding>,
    /// Commitments of the node's that it both revoked and sent to the chain, in either order.
    pub revoked_broadcasts: Vec<Finding>,
}
