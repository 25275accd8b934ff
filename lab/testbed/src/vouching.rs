//! Which store members count towards a majority after a restart or a long absence. These are the
//! two exceptions in `docs/promises.md`, worked out from the faults alone.

use std::time::{Duration, Instant};

use crate::Host;

/// With all three members up and connected for this long, each counts as recovered.
pub(crate) const RECOVERY: Duration = Duration::from_secs(2);
/// Two members make a pact against a third that has been down for this long.
const PACT_POSSIBLE: Duration = Duration::from_secs(50);
/// They must have made one after this long.
const PACT_DUE: Duration = Duration::from_secs(60);

/// What the faults in force do to one member.
#[derive(Clone, Copy, Default)]
pub(crate) struct Condition {
    /// Stopped, frozen or cut off.
    pub(crate) down: bool,
    /// Its process has ended.
    pub(crate) stopped: bool,
    pub(crate) lost_parent: bool,
    pub(crate) disk_changed: bool,
    /// Only a reboot stops it.
    pub(crate) rebooting: bool,
}

/// What can vouch for a stopped member when it starts again.
#[derive(Clone, Copy)]
struct Stop {
    parent: bool,
    partner: Option<Host>,
}

#[derive(Clone, Copy, Default)]
struct Member {
    down_since: Option<Instant>,
    stop: Option<Stop>,
    /// It restarted unvouched, and is not yet recovered.
    unvouched: bool,
    /// The other two may have a pact against it.
    left_out: bool,
}

/// The three members, as the faults change their conditions.
#[derive(Clone, Default)]
pub(crate) struct Members {
    members: [Member; 3],
    /// Since when the same members have been up.
    unchanged_since: Option<Instant>,
}

impl Members {
    /// Takes the conditions from `now` on. Call it at each change, in order.
    pub(crate) fn advance(&mut self, now: Instant, conditions: [Condition; 3]) {
        self.pass_time(now);
        let before = self.clone();
        for (host, condition) in Host::ALL.into_iter().zip(conditions) {
            let member = &mut self.members[host.index()];
            if condition.down != member.down_since.is_some() {
                member.down_since = condition.down.then_some(now);
                self.unchanged_since = Some(now);
            }
            if !condition.stopped {
                if let Some(stop) = member.stop.take() {
                    member.unvouched = !stop.parent && stop.partner.is_none();
                }
                continue;
            }
            let stops_now = member.stop.is_none();
            let missing = before.missing_from_sound_pair().filter(|(missing, _)| *missing != host);
            let missing = missing
                .filter(|(_, since)| stops_now && (condition.rebooting || now - *since >= PACT_DUE))
                .map(|(missing, _)| missing);
            let partner = host.others().into_iter().find(|it| missing.is_some_and(|m| m != *it));
            let stop = member.stop.get_or_insert(Stop { parent: !member.unvouched, partner });
            stop.parent &= !condition.lost_parent && !condition.disk_changed;
            stop.partner.take_if(|partner| conditions[partner.index()].down);
        }
    }

    fn pass_time(&mut self, now: Instant) {
        let calm = self.unchanged_since.map_or(Duration::MAX, |since| now - since);
        if self.down().count() == 0 && calm >= RECOVERY {
            self.members = Default::default();
        }
        if let Some((missing, since)) = self.missing_from_sound_pair() {
            self.members[missing.index()].left_out |= now - since >= PACT_POSSIBLE;
        }
    }

    fn down(&self) -> impl Iterator<Item = (Host, Instant)> {
        Host::ALL.into_iter().zip(self.members).filter_map(|(host, m)| Some((host, m.down_since?)))
    }

    /// The one member that is down, and since when, if the other two count as a majority.
    fn missing_from_sound_pair(&self) -> Option<(Host, Instant)> {
        self.down().next().filter(|_| self.down().count() == 1 && !self.are_excepted())
    }

    /// Whether two members are up, and an exception keeps them from counting as a majority.
    pub(crate) fn are_excepted(&self) -> bool {
        let mut up = self.members.iter().filter(|member| member.down_since.is_none());
        self.down().count() == 1 && up.any(|member| member.unvouched || member.left_out)
    }
}
