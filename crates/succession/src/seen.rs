//! A host's dated tests. Hosts share no clock, so a date is an age.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::Stalls;
use crate::stalls::{MOST_PEERS, SOME_PEERS};
use crate::timers::{CONVINCING, TEST_AGE};

/// So many failures among so many tests, and not all in a row, are an uplink that flaps.
const FLAPPING: (usize, usize) = (4, 10);
/// Tests may be left out, so those of a convincing time must also be this many.
pub(crate) const CONVINCING_TESTS: usize = 4;

/// What a host found at one time, on each count.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Test {
    /// The share of the tried peers that answered, by weight, if there were any to try.
    pub peers: Option<f32>,
    /// The largest share that one of them has.
    pub heaviest_peer: f32,
    /// Whether a message came on a live connection meanwhile.
    pub has_heard: bool,
    /// Whether a chain source was of use.
    pub has_source: bool,
    /// The height of a standby's source, or the block that the active has come to.
    pub height: Option<u32>,
    /// The round trip to the nearer of the other hosts, if one answers.
    pub round_trip_ms: Option<u32>,
    /// What the active's commits lately took.
    pub commit_ms: u32,
    /// The active's connections that get nowhere.
    pub stalls: Stalls,
    /// Whether the active's own host drops the packets of its tunnel.
    pub is_tunnel_blocked: bool,
}

impl Test {
    /// Whether most connections are stalled, in a way on which the hosts cannot be compared. Dark
    /// peers can be tried from each host, unless none has an address.
    pub fn is_stalled(&self) -> bool {
        MOST_PEERS < if self.peers.is_some() { self.stalls.narrow } else { self.stalls.any }
    }

    /// Whether it reached more than `share`, and by more than any one peer could make up.
    pub(crate) fn reaches_more_than(&self, share: f32) -> bool {
        self.peers > Some(share + self.heaviest_peer + SOME_PEERS / 2.0)
    }

    /// A live connection is reach too. It counts for as much as any one peer, so none can be the judge.
    pub(crate) fn reach(&self) -> Option<f32> {
        self.peers.map(|share| if self.has_heard { share.max(self.heaviest_peer) } else { share })
    }

    /// Whether a new connection could be made both to a peer and to the chain.
    pub(crate) fn connects(&self) -> bool {
        self.has_source && self.peers != Some(0.0)
    }

    /// Whether the host could serve at all.
    pub(crate) fn passes(&self) -> bool {
        self.has_source && self.reach() != Some(0.0)
    }
}

/// A host's latest tests. One that could not be made is left out, and so changes nothing.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Seen {
    /// Whether it is a standby that could take over now.
    pub is_hot: bool,
    /// How long ago each began, the latest first.
    pub tests: Vec<(Duration, Test)>,
    /// What another host's answer took. Its tests may be older by as much.
    #[serde(skip)]
    pub(crate) round_trip: Option<Duration>,
}

/// A run of tests, by how long ago its first and its last began.
#[derive(Clone, Copy)]
pub(crate) struct Run {
    pub first: Duration,
    pub last: Duration,
}

impl Run {
    pub fn overlap(self, other: Self) -> Duration {
        self.first.min(other.first).saturating_sub(self.last.max(other.last))
    }
}

impl Seen {
    /// Whether the uplink keeps failing and coming back.
    pub fn flaps(&self) -> bool {
        self.flapping().is_some()
    }

    /// Whether most connections have been [stalled](Test::is_stalled) for too long to be chance.
    pub fn is_stalled(&self) -> bool {
        self.lasting(Test::is_stalled).is_some()
    }

    /// Whether peers go on sending although none takes a new connection, as behind firewalls. The
    /// first tests may have read what was on its way when an uplink failed.
    pub(crate) fn shows_peers_closed(&self) -> bool {
        let unanswered = self.tests.iter().take_while(|(_, test)| test.peers == Some(0.0));
        let count = unanswered.clone().count().saturating_sub(CONVINCING_TESTS);
        unanswered.take(count).any(|(_, test)| test.has_heard)
    }

    /// From the first of the failures to the last, if the uplink flaps.
    pub(crate) fn flapping(&self) -> Option<Run> {
        let latest = 0..self.tests.len().min(FLAPPING.1);
        let failed: Vec<_> = latest.filter(|&index| !self.tests[index].1.connects()).collect();
        let (last, first) = (*failed.first()?, *failed.last()?);
        let is_broken_up = first - last >= failed.len();
        (failed.len() >= FLAPPING.0 && is_broken_up)
            .then(|| Run { first: self.tests[first].0, last: self.tests[last].0 })
    }

    /// The time for which the latest test and those before it are sure to have been `such`.
    pub(crate) fn run(&self, such: impl Fn(&Test) -> bool) -> Option<Run> {
        let last = self.tests.first()?.0 + self.round_trip.unwrap_or_default();
        let first = self.tests.iter().take_while(|(_, test)| such(test)).last()?.0;
        (last <= TEST_AGE).then_some(Run { first, last })
    }

    /// The same, if it is too long to be chance.
    pub(crate) fn lasting(&self, such: impl Fn(&Test) -> bool) -> Option<Run> {
        let count = self.tests.iter().take_while(|(_, test)| such(test)).count();
        self.run(such).filter(|run| count >= CONVINCING_TESTS && run.overlap(*run) >= CONVINCING)
    }

    /// The latest test, unless it is too old.
    pub(crate) fn latest(&self) -> Option<Test> {
        self.run(|_| true).map(|_| self.tests[0].1)
    }

    /// The latest tests: the fewest that cover `span`, or else all.
    pub(crate) fn over(&self, span: Duration) -> impl Iterator<Item = &Test> {
        let last = self.tests.first().map_or(Duration::ZERO, |(age, _)| *age);
        let within = self.tests.iter().take_while(|(age, _)| age.saturating_sub(last) < span);
        self.tests.iter().take(within.count() + 1).map(|(_, test)| test)
    }
}
