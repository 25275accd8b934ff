//! What a host with no quorum says is pending, so that an operator can weigh waiting.
//!
//! It is a hint. That nothing is pending is said only of a state whose age is known.

use std::time::Duration;

use picket_log::Offline;

use crate::Recollection;
use crate::proto::picket::LastKnown;
use crate::verdict::HealthVerdict;

const BLOCK_S: u64 = 600;

impl LastKnown {
    pub(crate) fn of(HealthVerdict { status, health, .. }: &HealthVerdict) -> Option<Self> {
        let lacks_quorum = status.offline == Some(Offline::NoQuorum);
        lacks_quorum.then(|| health.recollection.and_then(Self::from_memory).unwrap_or_default())
    }

    fn from_memory(memory: Recollection) -> Option<Self> {
        let Recollection { unwatched, as_of, height_then, height_now } = memory;
        let age_s = as_of.map(|at| at.elapsed().as_secs());
        let reckoned = height_then.zip(age_s).map(|(it, age_s)| it.plus((age_s / BLOCK_S) as u32));
        // A source that was cut off with this host passes for hours, with the height that it had.
        let height_now = height_now.filter(|now| Some(*now) >= height_then.max(reckoned));
        let heights = unwatched.deadline.zip(height_now.or(reckoned));
        (age_s.is_some() || unwatched.htlcs > 0).then_some(Self {
            age_s,
            htlcs: Some(unwatched.htlcs),
            incoming_sat: Some(unwatched.incoming.0 / 1000),
            outgoing_sat: Some(unwatched.outgoing.0 / 1000),
            deadline: unwatched.deadline.map(|height| height.0),
            closing_channels: unwatched.closing_channels,
            blocks_left: heights.map(|(deadline, now)| deadline.0.saturating_sub(now.0)),
            is_reckoned: height_now.is_none(),
        })
    }

    /// As the word of `host`.
    pub(crate) fn describe(&self, host: &str) -> String {
        let Some(htlcs) = self.htlcs else {
            return format!(
                "{host} cannot tell what is pending, since it holds no state that it knows to be recent."
            );
        };
        let age = self.age_s.map_or("from a copy of unknown age".into(), |age_s| {
            format!("{} ago", humantime::format_duration(Duration::from_secs(age_s)))
        });
        let pending = match (htlcs, self.incoming_sat(), self.outgoing_sat()) {
            (0, ..) => "no HTLC was pending".into(),
            (_, incoming, outgoing) => {
                format!("{htlcs} HTLCs were pending, of {incoming} sat in and {outgoing} sat out")
            }
        };
        let distance = match (self.blocks_left, self.is_reckoned) {
            (None, _) | (_, true) => {
                ". No chain source tells it the height: ask `bitcoin-cli getblockcount`".into()
            }
            (Some(0), false) => ", which the chain has reached".into(),
            (Some(blocks), false) => format!(", {blocks} from now"),
        };
        let deadline =
            self.deadline.map(|it| format!(" The nearest deadline is block {it}{distance}."));
        let closes = (self.closing_channels > 0)
            .then(|| format!(" Closes whose claims may be due sooner: {}.", self.closing_channels));
        let risks = String::from_iter(deadline.into_iter().chain(closes));
        format!("Last known to {host}, {age}: {pending}.{risks} It may have missed later HTLCs.")
    }
}
