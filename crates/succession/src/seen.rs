//! Dated observations. Hosts share no clock, so a date is an age.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::decision::{SLOW_MS, lasting};
use crate::{Reach, Test};

/// So many failures among so many tests, and not all in a row, are an uplink that flaps.
const FLAPPING: (usize, usize) = (4, 10);
/// With an older test as its latest, nothing is known of a host. It allows for a slow link.
const TEST_AGE: Duration = Duration::from_secs(6);
/// A host that has not answered for this long is silent.
const SILENCE: Duration = Duration::from_secs(3);
/// Messages that were on their way when an uplink failed have all been read after so many tests.
const SETTLING_TESTS: usize = 4;

/// A host's latest tests.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(default)]
pub struct Seen {
    /// Whether it is a standby that could take over now.
    pub is_hot: bool,
    /// Always true. An active of 0.6.0 compares shares of peers only with a host that says so.
    pub counts_peers: bool,
    /// How long ago each began, the latest first.
    pub tests: Vec<(Duration, Test)>,
    /// Those of any age that no later test was as good as. Other hosts are not told them.
    #[serde(skip)]
    pub best: Vec<(Duration, Test)>,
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
        lasting(self, &Test::is_stalled).is_some()
    }

    /// The least that any of its tests reached. Connections outlast an outage in the dark.
    pub fn reach(&self) -> Reach {
        match self.tests.iter().filter_map(|(_, test)| test.peers).reduce(f32::min) {
            Some(share) => Reach::Share(share),
            None if self.tests.iter().any(|(_, test)| test.has_source) => Reach::NobodyToTry,
            // Without a source, a host reports its tests before it has loaded its peers.
            None => Reach::Unknown,
        }
    }

    /// Whether commits were slow in the last two tests, which calls for a [`LinkTrial`](crate::LinkTrial).
    pub fn has_slow_commits(&self) -> bool {
        self.run(|test| test.commit_ms >= SLOW_MS).is_some_and(|run| run.first > run.last)
    }

    /// Whether peers go on sending although none takes a new connection, as behind firewalls.
    pub fn shows_peers_closed(&self) -> bool {
        let unanswered = self.tests.iter().take_while(|(_, test)| test.peers == Some(0.0));
        let count = unanswered.clone().count().saturating_sub(SETTLING_TESTS);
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

    /// The latest test and those before it, for as long as all are `such`.
    pub(crate) fn run(&self, such: impl Fn(&Test) -> bool) -> Option<Run> {
        let last = self.tests.first().filter(|(age, _)| *age <= TEST_AGE)?.0;
        let first = self.tests.iter().take_while(|(_, test)| such(test)).last()?.0;
        Some(Run { first, last })
    }

    /// The latest tests: the fewest that cover `span`, or else all.
    pub(crate) fn latest(&self, span: Duration) -> impl Iterator<Item = &Test> {
        let last = self.tests.first().map_or(Duration::ZERO, |(age, _)| *age);
        let within = self.tests.iter().take_while(|(age, _)| age.saturating_sub(last) < span);
        self.tests.iter().take(within.count() + 1).map(|(_, test)| test)
    }
}

/// What the active knows of another host.
#[derive(Clone, Debug, Default)]
pub struct Other {
    /// Its latest answer, unless a question has failed since.
    pub seen: Option<Seen>,
    /// How long ago that answer came, or this process began.
    pub silent_for: Duration,
    /// How long that answer took. It was written at some time in between.
    pub round_trip: Duration,
    /// The share of a core that its threads have just got in a trial.
    pub cpu_share: Option<f64>,
}

impl Other {
    pub(crate) fn is_silent(&self) -> bool {
        self.silent_for >= SILENCE
    }

    /// Its latest answer, unless it is silent.
    pub fn answer(&self) -> Option<&Seen> {
        self.seen.as_ref().filter(|_| !self.is_silent())
    }

    /// What that answer took.
    pub fn round_trip_ms(&self) -> Option<u32> {
        self.answer().map(|_| self.round_trip.as_millis() as u32)
    }

    /// The time for which its present run of tests is sure to have been `such`.
    pub(crate) fn run(&self, such: impl Fn(&Test) -> bool) -> Option<Run> {
        let run = self.answer()?.run(such)?;
        let last = run.last.saturating_add(self.silent_for + self.round_trip);
        (last <= TEST_AGE).then(|| Run { first: run.first.saturating_add(self.silent_for), last })
    }

    pub(crate) fn latest(&self) -> Option<&Test> {
        self.run(|_| true).and(self.answer()?.tests.first()).map(|(_, test)| test)
    }
}
