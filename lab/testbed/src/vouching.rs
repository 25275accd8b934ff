//! Which store members count towards a majority after a restart or a long absence. These are the
//! two exceptions in `docs/promises.md`, worked out from the faults alone.

use std::time::{Duration, Instant};

use picket_kv::{MemberId, Members, PerMember};

/// A member counts as recovered once it has been up for this long beside all others, or a sound majority.
pub(crate) const RECOVERY: Duration = Duration::from_secs(2);
/// A bare majority makes a pact against the rest once they have been down for this long.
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
    partners: Option<Members>,
}

#[derive(Clone, Copy, Default)]
struct Member {
    down_since: Option<Instant>,
    stop: Option<Stop>,
    /// It restarted unvouched, and is not yet recovered.
    unvouched: bool,
    /// The others may have a pact against it.
    left_out: bool,
}

/// The members, as the faults change their conditions.
#[derive(Clone)]
pub(crate) struct Store {
    all: Members,
    members: PerMember<Member>,
    /// Since when the same members have been up.
    unchanged_since: Option<Instant>,
}

impl Store {
    pub(crate) fn of(all: Members) -> Self {
        Self { all, members: Default::default(), unchanged_since: None }
    }

    /// Takes the conditions from `now` on. Call it at each change, in order.
    pub(crate) fn advance(&mut self, now: Instant, condition_of: impl Fn(MemberId) -> Condition) {
        self.pass_time(now);
        let before = self.clone();
        for id in self.all.iter() {
            let (member, condition) = (&mut self.members[id.index()], condition_of(id));
            if condition.down != member.down_since.is_some() {
                member.down_since = condition.down.then_some(now);
                self.unchanged_since = Some(now);
            }
            if !condition.stopped {
                if let Some(stop) = member.stop.take() {
                    member.unvouched = !stop.parent && stop.partners.is_none();
                }
                continue;
            }
            let stops_now = member.stop.is_none() && before.up().contains(id);
            let partners = (before.bare_majority_since())
                .filter(|since| stops_now && (condition.rebooting || now - *since >= PACT_DUE))
                .map(|_| before.up().without(id));
            let stop = member.stop.get_or_insert(Stop { parent: !member.unvouched, partners });
            stop.parent &= !condition.lost_parent && !condition.disk_changed;
            stop.partners.take_if(|partners| partners.iter().any(|it| condition_of(it).down));
        }
    }

    fn pass_time(&mut self, now: Instant) {
        let (up, calm) =
            (self.up(), self.unchanged_since.map_or(Duration::MAX, |since| now - since));
        if calm >= RECOVERY && (up == self.all || self.has_sound_majority()) {
            up.iter().for_each(|id| self.members[id.index()] = Member::default());
        }
        if self.bare_majority_since().is_some_and(|since| now - since >= PACT_POSSIBLE) {
            self.members.iter_mut().for_each(|it| it.left_out |= it.down_since.is_some());
        }
    }

    fn those(&self, such: impl Fn(&Member) -> bool) -> Members {
        self.all.filter(|id| such(&self.members[id.index()]))
    }

    fn up(&self) -> Members {
        self.those(|member| member.down_since.is_none())
    }

    fn has_sound_majority(&self) -> bool {
        let sound = self.those(|it| it.down_since.is_none() && !it.unvouched && !it.left_out);
        sound.count() >= self.all.quorum()
    }

    /// Since when the rest have been down, if those that are up just count as a majority.
    fn bare_majority_since(&self) -> Option<Instant> {
        let is_bare = self.up().count() == self.all.quorum() && self.has_sound_majority();
        self.members.iter().filter_map(|member| member.down_since).max().filter(|_| is_bare)
    }

    /// Whether a majority is up, and an exception keeps it from counting as one.
    pub(crate) fn are_excepted(&self) -> bool {
        (self.all.quorum()..self.all.count()).contains(&self.up().count())
            && !self.has_sound_majority()
    }
}
