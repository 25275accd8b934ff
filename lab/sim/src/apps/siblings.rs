//! What makes forwards of [`Payments`](super::payments) change channels, wait and be refused.

use std::num::NonZero;

use picket_channel::Msat;
use picket_router::{PeerLimits, PeerRules};
use rand::Rng;

use crate::schedule::Schedule;

/// The node's side of each second channel: its reserve, and enough for a few payments.
pub const PUSHED: Msat = Msat(1_030_000_000);

/// The limits on peers in this run.
pub fn peer_rules(schedule: &mut Schedule) -> PeerRules {
    if !schedule.has_siblings {
        return schedule.lifts_limits.then(PeerRules::lifted).unwrap_or_default();
    }
    let default = PeerLimits {
        max_pending: NonZero::new(schedule.rng.random_range(0..8)),
        max_per_minute: NonZero::new(10).filter(|_| schedule.one_in(4)),
        max_share_percent: if schedule.one_in(2) { 1 } else { 90 },
        ..PeerLimits::default()
    };
    PeerRules { default, ..PeerRules::default() }
}
