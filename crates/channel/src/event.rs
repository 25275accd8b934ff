//! The changes to a channel's durable state.
//!
//! These are stored by position, one straight after another. Only a new last variant is safe. A new
//! field, even a last one, takes its bytes from the next item and so misreads every stored record.

use bitcoin::ScriptBuf;
use serde::{Deserialize, Serialize};

use crate::curve::Signature;
use crate::onion::SharedSecret;
use crate::{
    Blinding, Carrier, CloseTerms, Closure, CommitmentNumber, Extras, Feerate, Height, Hold,
    HtlcId, Msat, Outcome, PaymentHash, Point, Route, ShortChannelId, Source, SpliceEvent,
};

/// One change to a channel. It was checked before it was logged, so applying it cannot fail.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Event {
    /// We signed the peer's commitment `number`, covering all that we owed it.
    Signed {
        /// The number in our `commitment_signed`'s transaction.
        number: CommitmentNumber,
        /// The commitment's fee rate.
        feerate: Feerate,
        /// The HTLCs that we offered with it, which take the next ids.
        added: Vec<AddedHtlc>,
    },
    /// The peer signed our commitment `number`, and we revoked the one before it.
    Accepted {
        /// Our `revoke_and_ack` holds the secret of `number - 1`.
        number: CommitmentNumber,
        /// The commitment's fee rate.
        feerate: Feerate,
        /// The HTLCs that the peer offered with it, which take the next ids.
        added: Vec<ReceivedHtlc>,
        /// Our HTLCs that the peer removed with it.
        removed: Vec<(HtlcId, Outcome)>,
        /// The peer's signature on the commitment.
        signature: Signature,
        /// The peer's signatures on its HTLC transactions, in output order.
        htlc_signatures: Vec<Signature>,
    },
    /// The peer revoked its commitment `number`.
    PeerRevoked {
        /// The revoked commitment.
        number: CommitmentNumber,
        /// Its secret.
        secret: [u8; 32],
        /// The point of the commitment that we sign next.
        next_point: Point,
    },
    /// An incoming HTLC was given its outcome, which leaves with our next signature.
    Settled {
        /// The incoming HTLC.
        id: HtlcId,
        /// Its outcome. A failure is wrapped for the payer when it is sent.
        outcome: Outcome,
    },
    /// The funding output is deep enough, so we send `channel_ready`.
    FundingConfirmed(ShortChannelId),
    /// The peer sent `channel_ready`.
    PeerReady {
        /// The point of its commitment 1.
        next_point: Point,
        /// The alias by which it knows the channel.
        alias: Option<ShortChannelId>,
    },
    /// The peer signed the channel's announcement.
    Announced(Box<AnnouncementProof>),
    /// We sent `shutdown` with this script.
    Shutdown(ScriptBuf),
    /// The peer sent `shutdown` with this script.
    PeerShutdown(ScriptBuf),
    /// The channel is closed: nothing is signed or revoked after this.
    Closed(Closure),
    /// The chain decided an outgoing HTLC.
    ResolvedOnChain(HtlcId, Outcome),
    /// The channel was stopped because the peer claims that we are behind, or resumed.
    Stopped(bool),
    /// An update of this HTLC has extras. It is in the record that logs the update, ahead of that
    /// unless it is the peer's offer, and takes format level 2.
    Extras(Carrier, HtlcId, Extras),
    /// An incoming HTLC is in a blinded path. It follows the event that logs the HTLC, in the same
    /// record, and takes format level 2.
    Blinded(HtlcId, Box<Blinding>),
    /// An incoming HTLC has come, or its outcome leaves for the first time. From format level 2.
    Held(HtlcId, Hold),
    /// The operator has chosen these. It precedes our `Shutdown`, in the same record, and takes
    /// format level 2. From level 4 a later one raises the close.
    CloseTerms(CloseTerms),
    /// A step of a splice. From format level 4.
    Splice(SpliceEvent),
}

/// An HTLC that we offered.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AddedHtlc {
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
}

/// An HTLC that the peer offered, with its onion peeled.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReceivedHtlc {
    /// Its amount.
    pub amount: Msat,
    /// The hash that locks it.
    pub hash: PaymentHash,
    /// The height from which the peer can take it back.
    pub expiry: Height,
    /// What is to be done with it.
    pub route: Route,
    /// Encrypts a failure for the payer. Missing if the onion was unreadable.
    pub(crate) secret: Option<SharedSecret>,
}

/// The peer's half of a `channel_announcement`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AnnouncementProof {
    /// By its node key.
    pub node_signature: Signature,
    /// By its funding key.
    pub funding_signature: Signature,
}

#[cfg(test)]
mod tests {
    #[test]
    fn events_have_their_golden_bytes() {
        picket_golden::check::<super::Event>(include_str!("../golden/events.txt"));
    }
}
