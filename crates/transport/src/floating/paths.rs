//! Whether packets pass for each of the node's addresses. Behind the tunnel they may not, while the
//! gate is open and other addresses work.

use std::net::Ipv4Addr;
use std::time::Duration;

use picket_log::Time;

use crate::tunnel::{Path, PathState};

/// A host that is silent for less may only have paused. After this, a dial is the quicker way.
const OVERDUE_AFTER: Duration = Duration::from_secs(1);

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Passage {
    /// Packets have passed `since` then, after none had for `dark_for`.
    Open { since: Time, dark_for: Duration },
    /// Connections wait, and their silence is not held against their peers.
    Dark,
    /// Peers are dialled through another entry, if they can be.
    Overdue,
    /// Its connections end.
    Lost,
}

impl Passage {
    pub fn is_open(self) -> bool {
        matches!(self, Self::Open { .. })
    }
}

/// The passage of each inner address.
#[derive(Clone, Debug, Default, PartialEq)]
pub(crate) struct Passages(Vec<Followed>);

#[derive(Clone, Copy, Debug, PartialEq)]
struct Followed {
    inner: Ipv4Addr,
    passage: Passage,
    /// When the tunnel last found it dark.
    found_dark: Time,
    takes_dials: bool,
    /// Since when peers have needed another way.
    stuck_since: Option<Time>,
}

impl Passages {
    pub(super) fn dark(inner: &[Ipv4Addr], now: Time) -> Self {
        let dark = |&inner| Followed {
            inner,
            passage: Passage::Dark,
            found_dark: now,
            takes_dials: true,
            stuck_since: Some(now),
        };
        Self(inner.iter().map(dark).collect())
    }

    /// A connection outside the tunnel has no inner address, and has always been open.
    pub fn of(&self, inner: Option<Ipv4Addr>) -> Passage {
        let always = Passage::Open { since: Time::default(), dark_for: Duration::ZERO };
        self.0.iter().find(|it| Some(it.inner) == inner).map_or(always, |it| it.passage)
    }

    pub fn open(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.0.iter().filter(|it| it.passage.is_open()).map(|it| it.inner)
    }

    /// For how long the only path has served no peer. Several have each other to fall back on.
    pub fn all_dark_for(&self, now: Time) -> Option<Duration> {
        let [only] = self.0[..] else { return None };
        only.stuck_since.map(|since| now.since(since))
    }

    /// The open ones from which peers can be dialled.
    pub fn for_dials(&self) -> impl Iterator<Item = Ipv4Addr> {
        self.0.iter().filter(|it| it.passage.is_open() && it.takes_dials).map(|it| it.inner)
    }

    /// Whether peers that were dialled from `inner` are out of reach, and can be dialled from elsewhere.
    pub fn has_lost_dials(&self, inner: Option<Ipv4Addr>) -> bool {
        self.0.iter().any(|it| Some(it.inner) == inner && !it.takes_dials)
            && self.for_dials().next().is_some()
    }

    /// The tunnel finds a path dark, as a standby finds the active gone, about a `lease` late.
    pub(super) fn follow(&mut self, paths: &[Path], lease: Duration, now: Time) {
        for (followed, path) in self.0.iter_mut().zip(paths) {
            followed.takes_dials = path.takes_dials;
            let is_carrying = path.state == PathState::Carrying;
            let since = followed.stuck_since.unwrap_or(if is_carrying { now } else { path.since });
            followed.stuck_since = (!path.serves_peers).then_some(since);
            match followed.passage {
                Passage::Open { since, .. } if is_carrying && since == path.since => continue,
                Passage::Open { .. } => followed.found_dark = path.since,
                _ => {}
            }
            let dark_for = now.since(followed.found_dark);
            followed.passage = match path.state {
                PathState::Carrying => {
                    Passage::Open { since: path.since, dark_for: dark_for + lease }
                }
                PathState::Dark if dark_for + lease < OVERDUE_AFTER => Passage::Dark,
                PathState::Dark => Passage::Overdue,
                PathState::Lost => Passage::Lost,
            };
        }
    }

    /// Whether one may become overdue, with no word from the tunnel.
    pub(super) fn has_dark(&self) -> bool {
        self.0.iter().any(|it| it.passage == Passage::Dark)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_address_stays_stuck_while_packets_only_leave_by_it() {
        let (inner, at) =
            (Ipv4Addr::new(169, 254, 97, 1), |s| Time::default() + Duration::from_secs(s));
        let mut passages = Passages::dark(&[inner], at(0));
        let steps = [
            (PathState::Dark, false, 1),
            (PathState::Carrying, false, 60),
            (PathState::Carrying, true, 70),
        ];
        let stuck_s = steps.map(|(state, serves_peers, s)| {
            let path = Path { inner, state, since: at(s), takes_dials: true, serves_peers };
            passages.follow(&[path], Duration::ZERO, at(s));
            passages.all_dark_for(at(s)).map(|it| it.as_secs())
        });
        assert_eq!(stuck_s, [Some(1), Some(60), None]);
    }

    #[test]
    fn a_dark_time_counts_from_a_lease_before_it_was_found_and_through_a_loss() {
        let (inner, ms) = (Ipv4Addr::new(169, 254, 97, 1), Duration::from_millis);
        let at = |count| Time::default() + ms(count);
        let mut passages = Passages::dark(&[inner], at(0));
        let mut follow = |state, since, now| {
            passages.follow(
                &[Path { inner, state, since: at(since), takes_dials: true, serves_peers: true }],
                ms(200),
                at(now),
            );
            passages.of(Some(inner))
        };
        let open = |since, dark_for| Passage::Open { since: at(since), dark_for: ms(dark_for) };
        assert_eq!(follow(PathState::Carrying, 5, 5), open(5, 205));
        assert_eq!(follow(PathState::Carrying, 5, 900), open(5, 205));
        assert_eq!(follow(PathState::Dark, 1_000, 1_700), Passage::Dark);
        assert_eq!(follow(PathState::Dark, 1_000, 1_800), Passage::Overdue);
        assert_eq!(follow(PathState::Lost, 4_000, 4_000), Passage::Lost);
        assert_eq!(follow(PathState::Carrying, 9_000, 9_000), open(9_000, 8_200));
    }
}
