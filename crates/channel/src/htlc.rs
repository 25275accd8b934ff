//! HTLCs, and the stages by which they enter and leave the two sides' commitments.

use std::sync::Arc;

use bitcoin::Amount;
use serde::{Deserialize, Serialize};

use crate::onion::SharedSecret;
use crate::{
    Blinding, ChannelKey, CommitmentNumber, Extras, Failure, FailureCode, Height, Hold, HtlcId,
    Msat, Onion, PaymentHash, Preimage, ShortChannelId,
};

/// Names an incoming HTLC across the node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Source {
    /// The channel that it came in on.
    pub channel: ChannelKey,
    /// Its id there.
    pub htlc: HtlcId,
}

impl Source {
    /// Stands for the channel of a payment that begins or ends at this node.
    pub const OWN: ChannelKey = ChannelKey(u64::MAX);

    /// Whether the node itself is the payer, so that no incoming HTLC is meant.
    pub fn is_own(&self) -> bool {
        self.channel == Self::OWN
    }
}

/// Which way an HTLC pays, seen from this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Direction {
    /// The peer offered it.
    Incoming,
    /// We offered it.
    Outgoing,
}

/// How an HTLC ended.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    /// It was paid.
    Fulfilled(Preimage),
    /// It was not paid.
    Failed(Failure),
}

/// What an incoming HTLC's onion asks for.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Route {
    /// Offer it on another channel. Fee and expiry have not been checked against any policy.
    Forward {
        /// The outgoing channel.
        scid: ShortChannelId,
        /// The outgoing amount.
        amount: Msat,
        /// The outgoing expiry.
        expiry: Height,
        /// The onion for the next hop.
        onion: Arc<Onion>,
    },
    /// Settle it with this failure once it is locked in.
    Reject(Failure),
    /// It is for this node, and its payer has seen an invoice of ours for the hash.
    Receive {
        /// What the payer meant it to bring. It brings at least that.
        meant: Msat,
        /// What all parts of the payment are to bring.
        total: Msat,
    },
    /// It is for this node, with no invoice. From level 2.
    Keysend {
        /// What the payer meant it to bring. It brings at least that.
        meant: Msat,
        /// That of its hash, which the payer chose.
        preimage: Preimage,
    },
}

impl Route {
    /// What the payer is told if the channel will not hold the HTLC. `None` if it fails anyway.
    pub fn refusal(&self) -> Option<FailureCode> {
        match self {
            Route::Forward { .. } => Some(FailureCode::TemporaryChannelFailure),
            Route::Receive { .. } | Route::Keysend { .. } => {
                Some(FailureCode::TemporaryNodeFailure)
            }
            Route::Reject(_) => None,
        }
    }
}

/// An HTLC to offer.
#[derive(Clone, Debug)]
pub struct NewHtlc {
    /// The incoming HTLC that it forwards.
    pub source: Source,
    /// That HTLC's amount, which comes back in [`Notice::Resolved`](crate::Notice::Resolved).
    pub source_amount: Msat,
    /// Its own amount.
    pub amount: Msat,
    /// The hash that locks it.
    pub hash: PaymentHash,
    /// The height from which we can take it back.
    pub expiry: Height,
    /// The onion for the peer.
    pub onion: Arc<Onion>,
    /// What follows the onion.
    pub extras: Extras,
}

/// What a penalty needs in order to spend an HTLC's output on a revoked commitment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetiredHtlc {
    /// Who offered it.
    pub direction: Direction,
    /// The payment hash as the script holds it.
    pub hash160: [u8; 20],
    /// Its expiry.
    pub expiry: Height,
    /// The first of the peer's commitments that has the output.
    pub first: CommitmentNumber,
    /// The last one that has it.
    pub last: CommitmentNumber,
}

impl RetiredHtlc {
    /// Whether the peer's commitment `number` has the output.
    pub fn is_in(&self, number: CommitmentNumber) -> bool {
        (self.first..=self.last).contains(&number)
    }
}

/// Where an incoming HTLC stands. We revoke as soon as the peer signs, so we have one commitment.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum IncomingStage {
    /// In our commitment only. We owe a signature.
    Received,
    /// Also in the peer's newer commitment.
    Signed,
    /// In every unrevoked commitment.
    LockedIn,
    /// Gone from the peer's newer commitment.
    RemovalSigned,
    /// In our commitment only. The peer owes a signature.
    RemovalAcked,
}

/// Where an outgoing HTLC stands.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum OutgoingStage {
    /// In the peer's newer commitment only.
    Signed,
    /// In the peer's only commitment. The peer owes a signature.
    Acked,
    /// In every unrevoked commitment.
    LockedIn,
    /// Gone from our commitment. We owe a signature.
    Removed,
    /// In the peer's older commitment only.
    RemovalSigned,
}

/// An HTLC that the peer offered and signed.
#[derive(Clone, Debug)]
pub struct IncomingHtlc {
    /// Its id on this channel.
    pub id: HtlcId,
    /// Its amount.
    pub amount: Msat,
    /// The hash that locks it.
    pub hash: PaymentHash,
    /// The height from which the peer can take it back.
    pub expiry: Height,
    pub(crate) stage: IncomingStage,
    /// The first of the peer's commitments that holds it, once there is one.
    pub(crate) first: CommitmentNumber,
    pub(crate) secret: Option<SharedSecret>,
    pub(crate) fate: Fate,
    pub(crate) blinding: Option<Box<Blinding>>,
    /// `None` if its outcome gets no attribution data.
    pub(crate) hold: Option<Hold>,
}

/// An incoming HTLC has a route until it has an outcome, which frees the onion.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Fate {
    Open(Route),
    Settled(Outcome),
}

impl IncomingHtlc {
    /// Whether it has been irrevocably committed, so that it may be forwarded or settled.
    pub fn is_locked_in(&self) -> bool {
        self.stage >= IncomingStage::LockedIn
    }

    /// Whether it has been given its outcome.
    pub fn is_settled(&self) -> bool {
        matches!(self.fate, Fate::Settled(_))
    }

    /// What its onion asks for, until it is settled.
    pub fn route(&self) -> Option<&Route> {
        match &self.fate {
            Fate::Open(route) => Some(route),
            Fate::Settled(_) => None,
        }
    }

    /// Its part in a blinded path, if it has one.
    pub fn blinding(&self) -> Option<&Blinding> {
        self.blinding.as_deref()
    }

    /// What every copy of its onion has in common, while it is to be forwarded. Only the payer
    /// could predict it.
    pub fn onion_mark(&self) -> Option<[u8; 8]> {
        self.mark().filter(|_| matches!(self.route(), Some(Route::Forward { .. })))
    }

    /// The same, wherever it is to go.
    pub fn mark(&self) -> Option<[u8; 8]> {
        self.secret?.0.first_chunk().copied()
    }

    /// Its preimage, if it was settled with one.
    pub fn preimage(&self) -> Option<Preimage> {
        match self.fate {
            Fate::Settled(Outcome::Fulfilled(preimage)) => Some(preimage),
            _ => None,
        }
    }
}

/// An HTLC that we offered and signed.
#[derive(Clone, Debug)]
pub struct OutgoingHtlc {
    /// Its id on this channel.
    pub id: HtlcId,
    /// The incoming HTLC that it forwards.
    pub source: Source,
    /// That HTLC's amount.
    pub source_amount: Msat,
    /// Its own amount.
    pub amount: Msat,
    /// The hash that locks it.
    pub hash: PaymentHash,
    /// The height from which we can take it back.
    pub expiry: Height,
    pub(crate) stage: OutgoingStage,
    /// The first of the peer's commitments that holds it.
    pub(crate) first: CommitmentNumber,
    /// What the peer signed when it removed the HTLC.
    pub(crate) removal: Option<Outcome>,
    pub(crate) resolved: bool,
    /// Logged once already, with the source.
    pub(crate) onion: Option<Arc<Onion>>,
}

impl OutgoingHtlc {
    /// Whether [`Notice::Resolved`](crate::Notice::Resolved) has been given for it.
    pub fn is_resolved(&self) -> bool {
        self.resolved
    }

    /// Whether the peer has signed for its payment or its failure.
    pub fn is_removed(&self) -> bool {
        self.removal.is_some()
    }

    /// Whether it may have to be sent again and its onion is not in memory. See
    /// [`Channel::restore_onion`](crate::Channel::restore_onion).
    pub fn needs_onion(&self) -> bool {
        self.stage == OutgoingStage::Signed && self.onion.is_none()
    }
}

macro_rules! retired {
    ($htlc:ty, $direction:expr) => {
        impl $htlc {
            /// Its record for the peer's commitments up to `last`, if it has an output there.
            pub(crate) fn retired(
                &self,
                last: CommitmentNumber,
                dust_limit: Amount,
            ) -> Option<RetiredHtlc> {
                (self.first <= last && self.amount.floor() >= dust_limit).then(|| RetiredHtlc {
                    direction: $direction,
                    hash160: self.hash.hash160(),
                    expiry: self.expiry,
                    first: self.first,
                    last,
                })
            }
        }
    };
}

retired!(IncomingHtlc, Direction::Incoming);
retired!(OutgoingHtlc, Direction::Outgoing);

#[cfg(test)]
mod tests {
    #[test]
    fn retired_htlcs_have_their_golden_bytes() {
        picket_golden::check::<super::RetiredHtlc>(include_str!("../golden/retired-htlcs.txt"));
    }
}
