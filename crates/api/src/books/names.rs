//! The words for the kinds of line and the reasons for failure.

use std::fmt::Debug;

use picket_history::Reason;

pub const REASONS: [Reason; 17] = {
    use Reason::*;
    [
        Downstream,
        OnChain,
        NoBalance,
        NoSlot,
        InFlightLimit,
        Exposure,
        BelowMinimum,
        AboveMaximum,
        FeeTooLow,
        BadExpiry,
        PeerOffline,
        Disabled,
        Closed,
        UnknownChannel,
        Overload,
        BadOnion,
        IncomingLimit,
    ]
};

/// `FeeTooLow` is `fee-too-low`.
pub fn name(variant: impl Debug) -> String {
    let mut name = String::new();
    for letter in format!("{variant:?}").chars() {
        name.extend((letter.is_uppercase() && !name.is_empty()).then_some('-'));
        name.push(letter.to_ascii_lowercase());
    }
    name
}
