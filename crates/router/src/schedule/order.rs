//! The order of the line: for how long each job lets others pass.
//!
//! A backlog takes as long as its commitments cost, and each costs a signature for every pending
//! HTLC. So a channel locks its HTLCs in first, forwards once many have gathered, and removes
//! ended ones last. No job waits while its worker has nothing else to do.
//! `journal/backlog-order.md` says how the times were chosen.

use std::time::Duration;

use picket_channel::Work;

use super::line::COMMITMENT_COST;

/// How long a job gives way, by the step that it takes for a payment.
const LOCK_IN: Duration = Duration::ZERO;
const TAKE_OFFER: Duration = Duration::from_millis(1_000);
const LET_PEER_ANSWER: Duration = Duration::from_millis(2_400);
const FORWARD: Duration = Duration::from_millis(3_500);
/// For a job that moves no payment towards its payee. None gives way for longer.
pub(super) const LONGEST: Duration = Duration::from_secs(10);
/// A job that moves only a few of its commitment's HTLCs gives way for up to this much more.
const IF_THIN: Duration = Duration::from_millis(5_400);
/// The share from which it is no longer thin.
const WORTHWHILE_SHARE: f64 = 0.22;
/// Under a lasting load, a signature that only removes HTLCs counts as arriving so much later. By
/// then most channels have a payment to sign for too. See `journal/overload-window.md`.
pub(super) const TIDYING: Duration = Duration::from_secs(1);

/// For the check of the peer's signature, which may be the first on its connection.
pub(super) fn check(work: Work, is_first: bool) -> Duration {
    // A returning peer signs what it had pending, and keeps its new offers until we revoke.
    let offered = if is_first { usize::MAX } else { work.offered };
    let steps =
        [(offered, TAKE_OFFER), (work.acknowledged, LOCK_IN), (work.unanswered, LET_PEER_ANSWER)];
    soonest(work, &steps)
}

/// For our signature, with so many `forwards` that have yet to be offered.
pub(super) fn sign(work: Work, forwards: usize) -> Duration {
    soonest(work, &[(work.received, LOCK_IN), (forwards, FORWARD)])
}

fn soonest(work: Work, steps: &[(usize, Duration)]) -> Duration {
    let worthwhile = WORTHWHILE_SHARE * (COMMITMENT_COST + work.htlcs) as f64;
    let wait = |&(htlcs, least): &(usize, Duration)| {
        least + IF_THIN.mul_f64((1.0 - htlcs as f64 / worthwhile).max(0.0))
    };
    steps.iter().filter(|(htlcs, _)| *htlcs > 0).map(wait).fold(LONGEST, Duration::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    const BUSY: Work = Work { htlcs: 100, offered: 0, received: 0, acknowledged: 0, unanswered: 0 };

    #[test]
    fn htlcs_are_locked_in_before_others_are_forwarded_and_ended_ones_are_removed_last() {
        let in_order = [
            sign(Work { received: 50, ..BUSY }, 0),
            check(Work { offered: 50, ..BUSY }, false),
            sign(BUSY, 50),
            sign(BUSY, 1),
            sign(BUSY, 0),
        ];
        assert!(in_order.is_sorted_by(|sooner, later| sooner < later), "{in_order:?}");
        assert_eq!((in_order[4], check(BUSY, false)), (LONGEST, LONGEST));
    }

    #[test]
    fn a_lone_payment_goes_sooner_on_a_quiet_channel_than_on_a_full_one() {
        assert_eq!(sign(Work::default(), 1), sign(BUSY, 50));
    }

    #[test]
    fn a_returning_peers_first_signature_counts_as_many_offers() {
        assert_eq!(check(BUSY, true), check(Work { offered: 50, ..BUSY }, false));
    }
}
