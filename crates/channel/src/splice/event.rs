//! The steps of a splice, as they are logged.
//!
//! Every message of a negotiation has one, so a successor that carries the connection on needs
//! nothing else. They are stored by position: only a new last variant is safe.

use bitcoin::{Txid, Witness};
use serde::{Deserialize, Serialize};

use super::{CommitmentSignatures, Contribution, Move, PeerSignatures, Plan, Splice};
use crate::curve::Signature;
use crate::{Feerate, Height, ShortChannelId};

/// One step of a splice. Only its channel reads it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpliceEvent(pub(crate) Box<Step>);

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Step {
    /// We want a splice.
    Ordered(Order),
    /// We no longer do, for this reason.
    Withdrawn(String),
    /// Our signatures leave out the outcomes of HTLCs from now on.
    Held,
    /// We sent `stfu`, as the initiator or not.
    StfuSent(bool),
    /// The peer did.
    StfuHeard(bool),
    /// We sent `splice_init` or `tx_init_rbf`.
    Asked,
    /// Both sides have said what they contribute.
    Begun(Plan),
    /// The peer made this move, and we answered it.
    Moved(Move),
    /// The transaction is complete, and we signed the peer's commitment on it.
    Built(Box<Splice>),
    /// The peer signed ours.
    Committed(CommitmentSignatures),
    /// The wallet signed our coins.
    Witnessed(Vec<Witness>),
    /// We sent `tx_signatures`.
    Given(Signature),
    /// The peer did.
    Taken(PeerSignatures),
    /// The transaction may confirm, and no more signatures are awaited for it.
    Finished,
    /// We sent `tx_abort`, and wait for its echo.
    Aborted,
    /// The channel is no longer quiet. A transaction that we have not signed is forgotten.
    Ended,
    /// A new connection has begun. A transaction that was built is kept.
    Interrupted,
    /// We have given up a connection on which a built transaction was not signed in time.
    Stalled,
    /// The peer's signatures for each candidate, on the commitment that was just accepted.
    Resigned(Vec<CommitmentSignatures>),
    /// This candidate is deep enough, or none is any longer.
    Confirmed(Option<(Txid, ShortChannelId)>),
    /// We told the peer so.
    Locked,
    /// The peer told us that this one is. When both name the same, it takes force.
    PeerLocked(Txid),
}

/// A splice that we want, until we have signed it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Order {
    pub ours: Contribution,
    pub feerate: Feerate,
    /// The last candidate when it was given. It must never be carried out on top of that one.
    pub replaces: Option<Txid>,
    /// The tip when it was given.
    pub height: Height,
    /// On how many connections it has been tried.
    pub tries: u8,
}

impl Order {
    /// LDK refuses a transaction that it has seen aborted, so each try has its own.
    pub fn lock_time(&self) -> u32 {
        self.height.0.saturating_sub(self.tries.into())
    }
}
