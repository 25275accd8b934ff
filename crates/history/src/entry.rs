//! The things that history remembers.
//!
//! They are stored by position, one straight after another. Only a new last variant is safe.

use serde::{Deserialize, Serialize};

use crate::{Action, Answer, Booking, Loss};

/// One settled forward: a line of the ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Forward {
    /// When the preimage reached the incoming channel, by the [`clock`](crate::clock).
    pub unix_ms: u64,
    /// Short channel id of the incoming channel.
    #[serde(with = "postcard::fixint::be")]
    pub incoming_scid: u64,
    /// Short channel id of the outgoing channel.
    #[serde(with = "postcard::fixint::be")]
    pub outgoing_scid: u64,
    /// What left on the outgoing channel.
    pub amount_msat: u64,
    /// What came in beyond that.
    pub fee_msat: u64,
}

/// One thing to keep for ever.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    /// A settled forward.
    Forward(Forward),
    /// An HTLC that is now only in commitments that the peer has revoked.
    RetiredHtlc {
        /// The node's own number for the channel.
        channel: u64,
        /// The HTLC, as the channel encodes it.
        #[serde(with = "serde_bytes")]
        htlc: Vec<u8>,
    },
    /// A payment or an invoice of the node's own that has ended.
    Own(Box<crate::Own>),
    /// A step of the books.
    Booking(Booking),
    /// An operator's call began.
    Action(Action),
    /// It ended.
    Answer(Answer),
    /// A segment was written off.  From level 2.
    WrittenOff(Loss),
    /// A channel's close is final: its outputs are settled, and no reorganisation can undo that.
    /// Nothing else allows its retired HTLCs to be dropped. It takes level 2.
    Closed {
        /// The node's own number for the channel.
        channel: u64,
        /// The close, as the chain service encodes it.
        #[serde(with = "serde_bytes")]
        close: Vec<u8>,
    },
}

impl Entry {
    /// The step of the books that it is, if any.
    pub(crate) fn into_booking(self) -> Option<Booking> {
        match self {
            Entry::Booking(booking) => Some(booking),
            Entry::WrittenOff(loss) => Some(Booking::Line(loss.line())),
            _ => None,
        }
    }
}

/// The entries in `bytes`, which this crate encoded and a hash or the log has vouched for.
pub(crate) fn decode(mut bytes: &[u8]) -> impl Iterator<Item = Entry> {
    std::iter::from_fn(move || {
        (!bytes.is_empty()).then(|| {
            let (entry, rest) = postcard::take_from_bytes(bytes).expect("verified entries decode");
            bytes = rest;
            crate::stored::upgrade(entry)
        })
    })
}

/// The time of the first entry in `bytes` that is dated as it is logged. An answer is not.
pub(crate) fn first_unix_ms(bytes: &[u8]) -> Option<u64> {
    decode(bytes).find_map(|entry| match entry {
        Entry::Forward(Forward { unix_ms, .. })
        | Entry::Action(Action { unix_ms, .. })
        | Entry::WrittenOff(Loss { unix_ms, .. }) => Some(unix_ms),
        _ => None,
    })
}

/// The ledger lines among the entries in `bytes`.
pub(crate) fn forwards(bytes: &[u8]) -> impl Iterator<Item = Forward> {
    decode(bytes).filter_map(|entry| match entry {
        Entry::Forward(forward) => Some(forward),
        _ => None,
    })
}

/// The steps of the books among the entries in `bytes`.
pub(crate) fn bookings(bytes: &[u8]) -> impl Iterator<Item = Booking> {
    decode(bytes).filter_map(Entry::into_booking)
}

/// The final closes among the entries in `bytes`, each after its channel.
pub(crate) fn closes(bytes: &[u8]) -> impl Iterator<Item = (u64, Vec<u8>)> {
    decode(bytes).filter_map(|entry| match entry {
        Entry::Closed { channel, close } => Some((channel, close)),
        _ => None,
    })
}

pub(crate) fn visit_retired_htlcs(bytes: &[u8], visit: &mut impl FnMut(u64, &[u8])) {
    for entry in decode(bytes) {
        if let Entry::RetiredHtlc { channel, htlc } = entry {
            visit(channel, &htlc);
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn entries_have_their_golden_bytes() {
        picket_golden::check::<super::Entry>(include_str!("../golden/entries.txt"));
    }
}
