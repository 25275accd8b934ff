//! What is kept in memory of each segment.

use std::ops::RangeInclusive;

use crate::entry::{self, Entry};
use crate::loss::{self, Loss};
use crate::own;
use crate::segment::{Segment, Tip};
use crate::tables::own::Mark;
use crate::{Action, Answer, Booking};

/// What a query needs to know of a segment to pass over it.
pub(crate) struct Summary {
    pub(crate) tip: Tip,
    pub(crate) previous: Tip,
    pub(crate) bytes: usize,
    pub(crate) forwards: u64,
    pub(crate) fees_msat: u64,
    pub(crate) unix_ms: RangeInclusive<u64>,
    pub(crate) first_unix_ms: Option<u64>,
    pub(crate) losses: Box<[Loss]>,
    pub(crate) own: Box<[(Mark, u64)]>,
    pub(crate) rebalances: Box<[[u8; 32]]>,
    pub(crate) actions_unix_ms: RangeInclusive<u64>,
    pub(crate) has_closes: bool,
    /// Every question to the books needs all of these, and they are few beside the forwards.
    pub(crate) bookings: Box<[Booking]>,
}

impl Summary {
    pub(crate) fn of(segment: &Segment) -> Self {
        let (mut forwards, mut fees_msat, mut has_closes) = (0, 0, false);
        let (mut times, mut action_times) = ((u64::MAX, 0), (u64::MAX, 0));
        let widen =
            |span: &mut (u64, u64), unix_ms| *span = (span.0.min(unix_ms), span.1.max(unix_ms));
        for entry in entry::decode(segment.entries()) {
            match entry {
                Entry::Forward(forward) => {
                    (forwards, fees_msat) =
                        (forwards + 1, forward.fee_msat.saturating_add(fees_msat));
                    widen(&mut times, forward.unix_ms);
                }
                Entry::Action(Action { unix_ms, .. })
                | Entry::Answer(Answer { unix_ms, .. })
                | Entry::WrittenOff(Loss { unix_ms, .. }) => {
                    widen(&mut action_times, unix_ms);
                }
                Entry::Closed { .. } => has_closes = true,
                _ => {}
            }
        }
        let (unix_ms, actions_unix_ms) = (times.0..=times.1, action_times.0..=action_times.1);
        let (tip, bookings) = (segment.tip(), entry::bookings(segment.entries()).collect());
        let own = own::marks(segment.entries(), tip.number).collect();
        let rebalances = own::rebalances(segment.entries()).collect();
        let (previous, bytes) = (segment.previous(), segment.bytes().len());
        Self {
            tip,
            previous,
            bytes,
            first_unix_ms: entry::first_unix_ms(segment.entries()),
            losses: loss::losses(segment.entries()).collect(),
            own,
            rebalances,
            forwards,
            fees_msat,
            unix_ms,
            actions_unix_ms,
            has_closes,
            bookings,
        }
    }
}
