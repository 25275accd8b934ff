//! The signal by which a node tells the next that a slow HTLC will cost it reputation.
//!
//! It has two forms, and each is passed on only as itself. The node keeps no reputations, so it never
//! sets one of its own accord. `journal/accountable.md` has the reasons.

use crate::extras::Extras;
use crate::tlv;

/// The draft for BOLT 2, as Eclair sends it. It is empty.
const ACCOUNTABLE: u64 = 1;
/// The experiment of bLIP 4, as LND sends it.
const EXPERIMENTAL: u64 = 106_823;
const IS_SET: &[u8] = &[7];
/// By these fields of a hop's payload, or of its data in a blinded path, the payee accepts the draft's form.
pub(crate) const ACCEPTED_IN_PAYLOAD: u64 = 19;
pub(crate) const ACCEPTED_IN_PATH: u64 = 3;

/// The signals that are set in the `stream` that follows an HTLC.
pub(crate) fn read(stream: &[u8]) -> Extras {
    Extras::new(
        tlv::fields(stream).filter(|it| matches!(it, (ACCOUNTABLE, []) | (EXPERIMENTAL, IS_SET))),
    )
}

/// Those of the `signals` that go on. Eclair fails an HTLC whose payee has not accepted the draft's.
pub(crate) fn relayed(signals: &Extras, is_accepted: bool) -> Extras {
    if is_accepted { signals.clone() } else { signals.without(ACCOUNTABLE) }
}
