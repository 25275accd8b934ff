//! How many forwards one incoming channel may have pending in overload.
//!
//! A refusal costs over half of a forward, so refusing those who send little hardly shortens the
//! line. And a payment stays for four turns in that line, so a narrow window lets few through: it is
//! still wide at the lag of five times the highest rate. `journal/overload-cost.md` has the measurements.

use std::time::Duration;

const WIDEST: f64 = 64.0;
/// The window halves with so much more lag.
const HALVING_LAG: Duration = Duration::from_millis(1_500);
/// Up to this lag, a channel with no forward pending gets one.
const FAR_BEHIND: Duration = Duration::from_secs(15);

/// A fraction is the chance of one more forward.
pub(super) fn size(lag: Duration) -> f64 {
    let least = FAR_BEHIND.div_duration_f64(lag).min(1.0);
    least.max(WIDEST / lag.div_duration_f64(HALVING_LAG).exp2())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_narrows_with_the_lag_and_never_shuts() {
        let sizes = [0, 3, 6, 9, 15, 30].map(Duration::from_secs).map(size);
        assert_eq!(sizes, [64.0, 16.0, 4.0, 1.0, 1.0, 0.5]);
    }
}
