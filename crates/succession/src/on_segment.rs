//! Loss at a floating address, where no relay measures anything.
//!
//! A slow answer, a poor test or a stall raises the suspicion, and two hearings in a row decide. There the hosts
//! knock at one another too.

use picket_log::Time;

use crate::judge::lately;
use crate::timers::{LOSS_RETURNS, RESENT_AFTER, SILENCE};
use crate::{HOSTS, Hearing, Judge, Seen};

impl Judge {
    pub(crate) fn judge_on_segment(&mut self, now: Time, seen: &[Seen; HOSTS]) {
        // Otherwise a handover ends connections, which loss only slows.
        let Some(turn) = self.turn.filter(|turn| turn.is_cheap) else { return };
        let (own, heard_at) = (self.own, self.hearing.0);
        let found = lately(now, &self.hearing).filter(|_| heard_at > turn.began);
        let is_lossy = |host| found.is_some_and(|it| Hearing::shows_loss_at(it, host));
        // A test that loses a knock ends after the next has passed.
        let ours = seen[own].over(LOSS_RETURNS).filter_map(|test| test.peers).reduce(f32::min);
        let is_odd = |other: &Seen| {
            other.round_trip.is_some_and(|it| it >= RESENT_AFTER)
                || other.latest().zip(ours).is_some_and(|(it, ours)| it.reaches_more_than(ours))
        };
        let is_new = is_lossy(own) && self.entries.lossy_for(now, own).is_none();
        for host in 0..HOSTS {
            self.entries.note_lossy(heard_at, host, is_lossy(host));
        }
        if is_new {
            self.hear_again(now);
        }
        let is_unsettled = self.entries.lossy_for(now, own).is_some() && now < heard_at + SILENCE;
        let has_stall = self.connections.iter().any(|it| it.is_dark || it.is_narrow);
        self.entries.note_losing(now, own, is_unsettled || has_stall || seen.iter().any(is_odd));
    }
}
