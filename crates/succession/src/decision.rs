//! The active yields only to a host that is better on the count at fault, and no worse on the others.

use std::time::Duration;

use crate::hold::FIRST_HOLD;
use crate::seen::Run;
use crate::stalls::SOME_PEERS;
use crate::{LinkTrial, Other, Seen, Test};

/// For so long the active's tests must have been bad, and a standby's good. An outage that all hosts
/// share never shows that. With the last test's own wait it makes 3 s.
pub(crate) const CONVINCING: Duration = Duration::from_millis(2_400);
/// Tests may be left out, so the active's must also be this many.
const CONVINCING_TESTS: usize = 4;
/// A fault that has no dates, or that comes and goes, needs a standby that was well for this long.
const WELL_FOR: Duration = Duration::from_secs(5);
/// A better host reaches more than so many times the share of the peers.
pub(crate) const PEERS_ADVANTAGE: f32 = 2.0;
/// Sources hear of a block at different moments, so this many behind another's means nothing.
const NEAR_BLOCKS: u32 = 2;
/// A payment takes about ten commits in turn.
pub(crate) const SLOW_MS: u32 = 300;
/// A better host is so many times nearer to another.
pub(crate) const LINK_ADVANTAGE: u32 = 4;
/// An election in the store ends sooner.
const PARKED_IN_VAIN: Duration = Duration::from_secs(1);
/// A standby's threads must get this many times the CPU that the active's do,
const CPU_ADVANTAGE: f64 = 5.0;
/// and at least this share of a core each.
const LEAST_CPU_SHARE: f64 = 0.1;
/// Serving well for this fraction of a hold ends it: 5 s of the first, and 80 s of the longest.
const HOLD_PER_GOOD_SERVICE: u32 = 12;
/// A fault of the active's threads can last this long before its watch sees a sign of it.
const SIGNS_LAG: Duration = Duration::from_secs(12);
/// No entry is waited for beyond this, since forwards stop after 10 s without a source.
const LONGEST_WITHOUT_SOURCE: Duration = Duration::from_secs(7);

/// A count on which the active can be at fault, the worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Count {
    /// Its own host drops the packets of its tunnel.
    Tunnel,
    /// It reaches few of the peers, or none.
    Peers,
    /// It has no chain source.
    Source,
    /// It does not follow the chain.
    Chain,
    /// One of its threads gets nothing done.
    Progress,
    /// It keeps losing the peers or the chain source.
    Flapping,
    /// Its links to both other hosts are slow or thin, and its commits are slow.
    Links,
    /// Its workers get little CPU time.
    Cpu,
    /// Most of its connections get nowhere. No host is known to be better, so one is tried.
    Stalls,
    /// Some of its connections get nowhere, and another host reaches more of the peers.
    SomePeers,
}

/// What the active's watch over its own threads has found.
#[derive(Clone, Copy, Debug, Default)]
pub struct Complaints {
    /// Forwards have stopped for want of the chain.
    pub is_behind: bool,
    /// A thread gets nothing done.
    pub is_stuck: bool,
    /// The workers are starved, and get this share of a core.
    pub cpu_share: Option<f64>,
    /// The longest stretch of this turn with no sign of any of these, or of flapping.
    pub longest_calm: Duration,
    /// How far into this turn all workers and the chain thread have been seen to finish work, with
    /// the chain followed to its tip.
    pub worked_until: Duration,
}

impl Complaints {
    /// Whether the active has served so well that they did not come with the lease.
    pub fn are_new(&self, hold: Duration) -> bool {
        self.longest_calm >= SIGNS_LAG + hold / HOLD_PER_GOOD_SERVICE
    }
}

/// All that the decision rests on.
#[derive(Clone, Debug, Default)]
pub struct Situation {
    /// The active's own tests.
    pub own: Seen,
    /// What only the active can find.
    pub complaints: Complaints,
    /// The other two hosts.
    pub others: [Other; 2],
    /// The one that has just ended.
    pub link_trial: Option<LinkTrial>,
    /// Whether peers' packets come through relays, and so take the same way to any active.
    pub is_relayed: bool,
    /// Whether the tunnel holds output that is about to get out by another way, or after a cut.
    pub is_mending: bool,
    /// For how long its gate has been shut, if it is.
    pub parked_for: Option<Duration>,
    /// Whether packets get out at this very moment.
    pub is_uplink_up: bool,
    /// How long this host has held the lease.
    pub held_for: Duration,
    /// How long it must: see [`hold`](crate::hold).
    pub hold: Duration,
    /// See [`long_hold`](crate::long_hold).
    pub long_hold: Duration,
}

/// The decision to give up the lease.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Yield {
    /// The count at fault.
    pub count: Count,
    /// Which of the other hosts goes first, unless neither answers.
    pub to: Option<usize>,
}

/// Whether the active should give up the lease now.
pub fn decide(now: &Situation) -> Option<Yield> {
    use Count::*;
    let is_free = now.held_for >= now.hold;
    if let Some(parked_for) = now.parked_for {
        // Its tests are void. But renewals that trickle through a thin link keep the lease from
        // expiring, and may leave no standby hot.
        let is_thin = now.link_trial.is_some_and(|trial| trial.blames_active());
        let may_go = parked_for >= PARKED_IN_VAIN && (is_free || is_new(now, Links));
        let hot = now.others.iter().position(|it| it.answer().is_some_and(|seen| seen.is_hot));
        return (is_thin && may_go).then_some(Yield { count: Links, to: hot.or(Some(0)) });
    }
    let to_better =
        [Tunnel, Peers, Source, Chain, Progress, Flapping, Links, Cpu, Stalls, SomePeers]
            .into_iter()
            .find_map(|count| {
                let is_fit = |index: &usize| {
                    let other = &now.others[*index];
                    is_better(now, other, count) == Some(true)
                        && is_no_worse(&now.own, other) == Some(true)
                };
                let may_go = |index: &usize| match count {
                    Peers | Source | Flapping if waits_for_entry(now) => false,
                    SomePeers => now.held_for >= now.long_hold,
                    _ => is_free || is_new(now, count) || had_it_as_standby(now, *index, count),
                };
                let fit = (0..2).filter(is_fit).filter(may_go);
                let best = fit.min_by_key(|&index| shortcomings(now, index))?;
                Some(Yield { count, to: Some(best) })
            });
    to_better.or_else(|| alone(now).filter(|_| is_free))
}

/// A successor resets each connection whose output has not got out, so that goes first.
fn waits_for_entry(now: &Situation) -> bool {
    let without_source = now.own.run(|test| !test.has_source);
    now.is_mending && without_source.is_none_or(|run| run.first < LONGEST_WITHOUT_SOURCE)
}

/// Whether the active passed its own test of `count` well into its turn, so that the fault did not
/// come with the lease.
fn is_new(now: &Situation, count: Count) -> bool {
    let enough = now.hold / HOLD_PER_GOOD_SERVICE;
    let present = now.own.tests.first().and_then(|(_, test)| test.reach());
    let was_better = |test: &Test| match count {
        // Not its reach, which comes and goes with the traffic.
        Count::Peers => test.peers > present.map(|share| PEERS_ADVANTAGE * share),
        Count::Source => test.has_source,
        Count::Links => test.commit_ms < SLOW_MS,
        Count::Progress | Count::Chain if now.complaints.worked_until >= enough => true,
        _ => now.complaints.are_new(now.hold),
    };
    let is_late = |age: Duration| now.held_for >= age + enough;
    now.own.best.iter().any(|(age, test)| is_late(*age) && was_better(test))
}

/// Whether the other host of this `index` has lately failed on `count` without the lease. It may only
/// have been slow to get over a fault that came with the lease, so that ends only the first hold.
fn had_it_as_standby(now: &Situation, index: usize, count: Count) -> bool {
    let has_failed = |(_, test): &&(Duration, Test)| match count {
        Count::Peers => test.peers == Some(0.0),
        Count::Source => !test.has_source,
        _ => false,
    };
    let tests = now.others[index].answer().into_iter().flat_map(|seen| &seen.tests);
    now.hold <= FIRST_HOLD && tests.filter(has_failed).count() >= CONVINCING_TESTS
}

/// `None` if the active is not at fault, or too little is known.
fn is_better(now: &Situation, other: &Other, count: Count) -> Option<bool> {
    let Situation { own, complaints, .. } = now;
    let outdoes = |bad: &dyn Fn(&Test) -> bool, good: &dyn Fn(&Test) -> bool| {
        Some(lasting(own, bad)?.overlap(other.run(good)?) >= CONVINCING)
    };
    let was_well = |well: fn(&Test) -> bool| Some(other.run(well)?.first >= WELL_FOR);
    match count {
        Count::Peers => {
            let ours = own.latest(CONVINCING).filter_map(Test::reach).reduce(f32::max)?;
            let is_bad = |test: &Test| test.reach().is_some_and(|share| share <= ours);
            outdoes(&is_bad, &|test| test.peers > Some(PEERS_ADVANTAGE * ours))
        }
        Count::Tunnel => {
            // The tunnel has itself taken over a second to be sure.
            let blocked = own.run(|test| test.is_tunnel_blocked)?;
            Some(blocked.first > blocked.last && was_well(|_| true)?)
        }
        Count::Stalls | Count::SomePeers if now.is_relayed => None,
        Count::Stalls => Some(own.is_stalled() && was_well(|_| true)?),
        Count::SomePeers => {
            let ours = own.latest(CONVINCING).filter_map(Test::reach).reduce(f32::max)?;
            outdoes(&|test| test.stalls.any > SOME_PEERS, &|test| test.reaches_more_than(ours))
        }
        Count::Source => outdoes(&|test| !test.has_source, &|test| test.has_source),
        Count::Chain => {
            // Whichever host is ahead shows that the others' sources are stale.
            let ahead = own.tests.first()?.1.height.unwrap_or(0).saturating_add(NEAR_BLOCKS);
            let is_ahead = |other: &Other| other.latest().is_some_and(|it| it.height > Some(ahead));
            let is_current = is_ahead(other) || !now.others.iter().any(is_ahead);
            Some(complaints.is_behind && is_current && was_well(|test| test.has_source)?)
        }
        Count::Progress => Some(complaints.is_stuck && was_well(|_| true)?),
        Count::Flapping => {
            let (bad, good) = (own.flapping()?, other.run(Test::connects)?);
            // Our resets free the peers at once, but only if they get out.
            Some(now.is_uplink_up && good.first >= bad.first + WELL_FOR && good.last <= bad.last)
        }
        Count::Links => {
            let ours = own.latest(CONVINCING).filter_map(|test| test.round_trip_ms).min()?;
            if now.link_trial.is_some_and(|trial| trial.shows_thin_link(ours)) {
                return outdoes(&|test| test.commit_ms >= SLOW_MS, &|_| true);
            }
            let is_slow = |it: &Test| it.commit_ms >= SLOW_MS && it.round_trip_ms >= Some(SLOW_MS);
            let is_near =
                |it: &Test| it.round_trip_ms.is_some_and(|ms| ms <= ours / LINK_ADVANTAGE);
            Some(lasting(own, &is_slow)?.overlap(other.run(is_near)?) >= WELL_FOR)
        }
        Count::Cpu => {
            let least = LEAST_CPU_SHARE.max(complaints.cpu_share? * CPU_ADVANTAGE);
            Some(other.cpu_share? >= least && was_well(|_| true)?)
        }
    }
}

/// Whether `other` could take over, and has lately reached what the active has.
fn is_no_worse(own: &Seen, other: &Other) -> Option<bool> {
    let (theirs, latest) = (other.answer()?, other.latest()?);
    let ours = || own.latest(WELL_FOR);
    let needs_source = ours().any(|test| test.has_source);
    // One peer that answers only the active must not be able to keep it in place.
    let peers = ours().filter_map(|test| Some(test.peers? - test.heaviest_peer));
    let peers = peers.reduce(f32::min).unwrap_or(0.0);
    let keeps_up = |test: &Test| {
        let has_fewer = test.peers.is_some_and(|share| PEERS_ADVANTAGE * share < peers);
        (test.has_source || !needs_source) && !has_fewer
    };
    let lowest = ours().filter_map(|test| test.height).min().unwrap_or(0);
    let is_stale = latest.height.is_some_and(|height| height.saturating_add(NEAR_BLOCKS) < lowest);
    Some(theirs.is_hot && !is_stale && theirs.latest(CONVINCING).all(keeps_up))
}

/// In what the other standby is better than this one, the gravest first.
fn shortcomings(now: &Situation, index: usize) -> (bool, bool) {
    let [this, that] = [index, 1 - index].map(|it| now.others[it].latest().copied());
    let (this, that) = (this.unwrap_or_default(), that.unwrap_or_default());
    let is_behind = that.height > this.height.map(|height| height.saturating_add(NEAR_BLOCKS));
    (is_behind, that.peers > this.peers.map(|share| PEERS_ADVANTAGE * share))
}

/// An active that serves nobody and hears no host may be cut off from all but its own store member.
/// It could never learn that another is better, and has nothing to lose.
fn alone(now: &Situation) -> Option<Yield> {
    let count = if now.own.tests.first()?.1.has_source { Count::Peers } else { Count::Source };
    let is_useless = lasting(&now.own, &|test| !test.passes()).is_some();
    (is_useless && now.others.iter().all(Other::is_silent)).then_some(Yield { count, to: None })
}

/// The active's present run of `bad` tests, if it is too long to be chance.
pub(crate) fn lasting(own: &Seen, bad: &dyn Fn(&Test) -> bool) -> Option<Run> {
    let count = own.tests.iter().take_while(|(_, test)| bad(test)).count();
    own.run(bad).filter(|run| count >= CONVINCING_TESTS && run.overlap(*run) >= CONVINCING)
}
