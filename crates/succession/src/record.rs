//! One host's latest tests.

use std::collections::VecDeque;
use std::time::Duration;

use picket_log::Time;
use serde::{Deserialize, Serialize};

use crate::decision::{PEERS_ADVANTAGE, SLOW_MS};
use crate::stalls::SOME_PEERS;
use crate::{Other, Seen, Stalls};

const KEPT_FOR: Duration = Duration::from_secs(15);
/// Tests in a row that make an active unfit, or a standby fit again.
const CONVINCING_TESTS: u32 = 6;
/// While more than this share answered the last time, one peer stands for all.
pub(crate) const MOST_PEERS: f32 = 0.5;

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

    /// Whether it is no worse than `other` in the peers, the source and the commits.
    fn is_as_good_as(&self, other: &Self) -> bool {
        self.peers >= other.peers
            && (self.has_source || !other.has_source)
            && (self.commit_ms < SLOW_MS || other.commit_ms >= SLOW_MS)
    }

    /// Whether the host could serve at all.
    pub(crate) fn passes(&self) -> bool {
        self.has_source && self.reach() != Some(0.0)
    }
}

/// The latest tests. One that could not be made is left out, and so changes nothing.
#[derive(Default)]
pub struct Record {
    /// By the time at which they began.
    tests: VecDeque<(Time, Test)>,
    /// See [`Seen::best`].
    best: Vec<(Time, Test)>,
    is_unfit: bool,
    contrary_tests: u32,
}

impl Record {
    /// Returns whether the host is fit, if this test changes that. A standby is unfit at its first
    /// failure and slow to be fit again, and the active the other way round.
    ///
    /// `is_blind` says that [peers take no new connections](Seen::shows_peers_closed) from any host.
    pub fn add(
        &mut self,
        began: Time,
        test: Test,
        is_active: bool,
        is_blind: bool,
    ) -> Option<bool> {
        // A test that passes ends sooner than one that fails.
        let place = self.tests.partition_point(|(other, _)| *other < began);
        self.tests.insert(place, (began, test));
        self.tests.retain(|(at, _)| began.since(*at) <= KEPT_FOR);
        self.best.retain(|(at, other)| *at > began || !test.is_as_good_as(other));
        self.best.push((began, test));

        let passed = test.passes() || is_blind && test.has_source;
        self.contrary_tests = if passed == self.is_unfit { self.contrary_tests + 1 } else { 0 };
        let needed = if is_active != self.is_unfit { CONVINCING_TESTS } else { 1 };
        (self.contrary_tests >= needed).then(|| {
            (self.is_unfit, self.contrary_tests) = (!passed, 0);
            passed
        })
    }

    /// The test that began last.
    pub fn latest(&self) -> Option<Test> {
        self.tests.back().map(|(_, test)| *test)
    }

    /// The share that a test may repeat if its first peer answers, without trying the rest.
    ///
    /// A standby must not win the lease with a share that it has not measured. Against a host that
    /// reaches no peer at all, the one answer is proof enough.
    pub fn presumed_share(&self, is_active: bool, others: &[Other]) -> Option<f32> {
        let latest = self.latest().filter(|test| test.stalls.any <= SOME_PEERS)?;
        let last = latest.peers.filter(|last| *last > MOST_PEERS)?;
        let answers = others.iter().filter_map(Other::answer);
        let beats = |theirs: &Test| {
            theirs.peers.filter(|share| *share > 0.0).is_some_and(|share| {
                last > PEERS_ADVANTAGE * share
                    || theirs.stalls.any > SOME_PEERS && latest.reaches_more_than(share)
            })
        };
        let would_win = answers.filter_map(|seen| seen.tests.first()).any(|it| beats(&it.1));
        (is_active || !would_win).then_some(last)
    }

    /// What this host tells the others. A hot one is a standby that could take over now.
    pub fn seen(&self, now: Time, is_hot: bool) -> Seen {
        let aged = |(at, test): &(Time, Test)| (now.since(*at), *test);
        let tests = self.tests.iter().rev().map(aged).filter(|it| it.0 <= KEPT_FOR).collect();
        Seen { is_hot, counts_peers: true, tests, best: self.best.iter().map(aged).collect() }
    }
}
