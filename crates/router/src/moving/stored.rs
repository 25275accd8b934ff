//! What the log holds of a move, from level 2. Stored by position: only a new last variant is safe.

use bitcoin::OutPoint;
use picket_channel::{Channel, ChannelKey, CommitmentNumber, Msat, PeerAddress};
use picket_gossip::{PeerUpdate, Update};
use serde::{Deserialize, Serialize};

use crate::InboundFee;

/// How far a move has come.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Phase {
    /// LND has the channels. The node takes in their history.
    #[default]
    Awaiting,
    /// Their state has passed every proof, and their funding outputs are watched.
    Proved,
    /// LND's database is marked, and the node listens to the peers.
    Trial,
    /// In the trial, this channel's peer proved the state to be old. Only an undo is left.
    Refuted(OutPoint),
    /// The mark may become final at any moment.
    Committing,
    /// The mark is final, and the next takeover adopts the channels.
    Committed,
    /// The channels are the node's own.
    Live,
}

/// One proved export.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attempt {
    /// A random name, which LND's mark repeats.
    pub id: [u8; 16],
    /// Of the export's channels.
    pub digest: [u8; 32],
    /// Of the imported keys with which it was proved.
    pub keys: [u8; 32],
}

/// A phase, with the attempt that it is about.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Progress {
    /// The phase.
    pub phase: Phase,
    /// None while awaiting.
    pub attempt: Option<Attempt>,
}

/// A proved channel that is not the node's own yet.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Arrival {
    /// The channel.
    pub channel: Channel,
    /// The terms that LND last announced for it.
    pub update: Option<Update>,
    /// Their inbound fee.
    pub inbound_fee: InboundFee,
    /// The terms that the peer last announced.
    pub peer_update: Option<PeerUpdate>,
    /// Where the peer can be dialled.
    pub addresses: Vec<PeerAddress>,
}

/// How much the history has of one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Cursor {
    /// The channel's funding output.
    pub funding: OutPoint,
    /// The first revoked commitment whose HTLCs it lacks.
    pub next: CommitmentNumber,
    /// The digest of the peer's secrets with which the earlier ones were proved.
    pub secrets: [u8; 32],
}

/// Which of LND's payments the history has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Payments {
    /// LND's index of the last.
    pub last_index: u64,
    /// How many.
    pub count: u64,
}

/// One change to a [`Move`](super::Move).
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Step {
    /// A new phase. Awaiting drops the arrivals, and going live drops them and the cursors.
    Progress(Progress),
    /// One more arrival.
    Stage(Box<Arrival>),
    /// The history has the HTLCs of this channel's revoked commitments up to there.
    Revoked(ChannelKey, Cursor),
    /// The history has these payments.
    Paid(Payments),
    /// This channel's peer holds the secret of that commitment of ours. No undo drops this.
    Refuted(OutPoint, CommitmentNumber),
    /// LND's mark is not final, so no store has had the channels live. A doubt ends this knowledge.
    NeverLive,
    /// A commitment that this channel's peer has revoked pays out so much, and the rest to miners.
    Payout(ChannelKey, Msat),
}
