//! A standby would serve better only if it is better on the count at fault, and no worse on the others.

use std::time::Duration;

use picket_log::Time;

use crate::judge::lately;
use crate::seen::CONVINCING_TESTS;
use crate::stalls::SOME_PEERS;
use crate::timers::{CONVINCING, HEARING, LOOK_EVERY, PARKED_IN_VAIN, SIGNS_LAG, WELL_FOR};
use crate::{HOSTS, HostVerdict, Judge, Seen, Test, Turn};

/// A better host reaches more than so many times the share of the peers.
pub(crate) const PEERS_ADVANTAGE: f32 = 2.0;
/// Sources hear of a block at different moments, so this many behind another's means nothing.
const NEAR_BLOCKS: u32 = 2;
/// A payment takes about ten commits in turn.
pub(crate) const SLOW_MS: u32 = 300;
/// A better host is so many times nearer to another.
pub(crate) const LINK_ADVANTAGE: u32 = 4;
/// A standby's threads must get this many times the CPU that the active's do,
const CPU_ADVANTAGE: f64 = 5.0;
/// and at least this share of a core each.
const LEAST_CPU_SHARE: f64 = 0.1;

/// A count on which the active can be at fault, the worst first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Count {
    /// Its own host drops the packets of its tunnel.
    Tunnel,
    /// Its links to both other hosts lose packets. At a floating address, so may its way to the peers.
    Loss,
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
    pub(crate) fn are_new(&self, turn: Turn) -> bool {
        self.longest_calm >= SIGNS_LAG + turn.good_service()
    }
}

/// The best that the active has shown, [well into its turn](Turn::good_service).
#[derive(Default)]
pub(crate) struct Served {
    peers: f32,
    has_source: bool,
    commits_quickly: bool,
    has_clean_links: bool,
}

impl Judge {
    pub(crate) fn note_service(&mut self, began: Time, test: Test) {
        if self.turn.is_some_and(|turn| began >= turn.began + turn.good_service()) {
            // Not its reach, which comes and goes with the traffic.
            self.served.peers = self.served.peers.max(test.peers.unwrap_or(0.0));
            self.served.has_source |= test.has_source;
            self.served.commits_quickly |= test.commit_ms < SLOW_MS;
            self.served.has_clean_links |= self.entries.lossy_for(began, self.own).is_none();
        }
    }

    pub(crate) fn judge_as_actives(
        &self,
        now: Time,
        seen: &[Seen; HOSTS],
        verdicts: &mut [HostVerdict; HOSTS],
    ) {
        use Count::*;
        let (Some(turn), own, [next, last]) = (self.turn, &seen[self.own], self.others()) else {
            return;
        };
        let counts: &[Count] = match self.parked_since {
            None => &[
                Tunnel, Loss, Peers, Source, Chain, Progress, Flapping, Links, Cpu, Stalls,
                SomePeers,
            ],
            // Its tests are void.
            Some(_) => &[Loss],
        };
        for (host, third) in [(next, last), (last, next)] {
            let is_no_worse = is_no_worse(own, &seen[host]) == Some(true);
            let is_better = |count: &Count| {
                is_no_worse && self.is_better(now, seen, host, *count) == Some(true)
            };
            let found = |count| (count, self.is_new(turn, own, &seen[host], count));
            verdicts[host].betters = counts.iter().copied().filter(is_better).map(found).collect();
            let [this, that] = [host, third].map(|it| seen[it].latest().unwrap_or_default());
            verdicts[host].shortcomings = [
                self.entries.lossy_for(now, host).is_some(),
                that.height > this.height.map(|height| height.saturating_add(NEAR_BLOCKS)),
                that.peers > this.peers.map(|share| PEERS_ADVANTAGE * share),
            ];
        }
        // Renewals that trickle through a thin link keep the lease from expiring, and may leave no standby hot.
        let is_thin =
            lately(now, &self.link_trial).is_some_and(|it| it.is_some_and(|it| it.blames_active()));
        if is_thin && self.parked_for(now) >= PARKED_IN_VAIN {
            let to = if seen[last].is_hot && !seen[next].is_hot { last } else { next };
            verdicts[to].betters.push((Links, self.served.commits_quickly));
        }
        // An active that serves nobody and hears no host may be cut off from all but its own store
        // member. It could never learn that another is better, and has nothing to lose.
        let is_alone = self.is_silent(now, next) && self.is_silent(now, last);
        if is_alone && self.parked_since.is_none() && own.lasting(|test| !test.passes()).is_some() {
            verdicts[self.own]
                .betters
                .push((if own.tests[0].1.has_source { Peers } else { Source }, false));
        }
    }

    /// Whether the fault did not come with the lease. An `other` host that has lately had it as a
    /// standby may only have been slow to get over its own turn, so that ends only the first hold.
    fn is_new(&self, turn: Turn, own: &Seen, other: &Seen, count: Count) -> bool {
        let has_had = |fault: fn(&Test) -> bool| {
            turn.yields <= 2
                && other.tests.iter().filter(|it| fault(&it.1)).count() >= CONVINCING_TESTS
        };
        let present = own.latest().and_then(|test| test.reach()).unwrap_or(0.0);
        match count {
            Count::Peers => {
                self.served.peers > PEERS_ADVANTAGE * present || has_had(|it| it.peers == Some(0.0))
            }
            Count::Source => self.served.has_source || has_had(|it| !it.has_source),
            Count::Links => self.served.commits_quickly,
            Count::Loss => self.served.has_clean_links,
            Count::Progress | Count::Chain
                if self.complaints.worked_until >= turn.good_service() =>
            {
                true
            }
            _ => self.complaints.are_new(turn),
        }
    }

    /// `None` if the active is not at fault, or too little is known.
    fn is_better(
        &self,
        now: Time,
        seen: &[Seen; HOSTS],
        host: usize,
        count: Count,
    ) -> Option<bool> {
        let (own, other, complaints) = (&seen[self.own], &seen[host], self.complaints);
        let outdoes = |bad: &dyn Fn(&Test) -> bool, good: &dyn Fn(&Test) -> bool| {
            Some(own.lasting(bad)?.overlap(other.run(good)?) >= CONVINCING)
        };
        let was_well = |well: fn(&Test) -> bool| Some(other.run(well)?.first >= WELL_FOR);
        let reach = own.over(CONVINCING).filter_map(Test::reach).reduce(f32::max);
        match count {
            Count::Tunnel => {
                // The tunnel has itself taken over a second to be sure.
                let blocked = own.run(|test| test.is_tunnel_blocked)?;
                Some(blocked.first > blocked.last && was_well(|_| true)?)
            }
            Count::Loss => {
                let wait = match (self.turn?.is_cheap, &self.relays) {
                    // So many greetings take half a second to be lost.
                    (true, Some(_)) => Duration::ZERO,
                    (true, None) => LOOK_EVERY,
                    (false, _) => CONVINCING,
                };
                Some(self.entries.lossy_for(now, self.own)? >= wait)
            }
            Count::Peers => {
                let is_bad = |test: &Test| test.reach().is_some() && test.reach() <= reach;
                outdoes(&is_bad, &|test| test.peers > reach.map(|it| PEERS_ADVANTAGE * it))
            }
            Count::Stalls | Count::SomePeers if self.relays.is_some() => None,
            Count::Stalls => Some(own.is_stalled() && was_well(|_| true)?),
            Count::SomePeers => {
                let is_ahead = |test: &Test| reach.is_some_and(|ours| test.reaches_more_than(ours));
                outdoes(&|test| test.stalls.any > SOME_PEERS, &is_ahead)
            }
            Count::Source => outdoes(&|test| !test.has_source, &|test| test.has_source),
            Count::Chain => {
                // Whichever host is ahead shows that the others' sources are stale.
                let ahead = own.tests.first()?.1.height.unwrap_or(0).saturating_add(NEAR_BLOCKS);
                let is_ahead = |it: &Seen| it.latest().is_some_and(|it| it.height > Some(ahead));
                let is_current = is_ahead(other) || !seen.iter().any(is_ahead);
                Some(complaints.is_behind && is_current && was_well(|test| test.has_source)?)
            }
            Count::Progress => Some(complaints.is_stuck && was_well(|_| true)?),
            Count::Flapping => {
                let (bad, good) = (own.flapping()?, other.run(Test::connects)?);
                // Our resets free the peers at once, but only if they get out.
                let is_up = own.tests[0].1.peers.is_none() || now < self.peer_answered + HEARING;
                Some(is_up && good.first >= bad.first + WELL_FOR && good.last <= bad.last)
            }
            Count::Links => {
                let ours = own.over(CONVINCING).filter_map(|test| test.round_trip_ms).min()?;
                let trial = lately(now, &self.link_trial).copied().flatten();
                if trial.is_some_and(|trial| trial.shows_thin_link(ours)) {
                    return outdoes(&|test| test.commit_ms >= SLOW_MS, &|_| true);
                }
                let is_slow =
                    |it: &Test| it.commit_ms >= SLOW_MS && it.round_trip_ms >= Some(SLOW_MS);
                let is_near =
                    |it: &Test| it.round_trip_ms.is_some_and(|ms| ms <= ours / LINK_ADVANTAGE);
                Some(own.lasting(is_slow)?.overlap(other.run(is_near)?) >= WELL_FOR)
            }
            Count::Cpu => {
                let least = LEAST_CPU_SHARE.max(complaints.cpu_share? * CPU_ADVANTAGE);
                Some(lately(now, &self.cpu_trial)?[host]? >= least && was_well(|_| true)?)
            }
        }
    }
}

/// Whether `other` could take over, and has lately reached what the active has.
fn is_no_worse(own: &Seen, other: &Seen) -> Option<bool> {
    let ours = || own.over(WELL_FOR);
    let needs_source = ours().any(|test| test.has_source);
    // One peer that answers only the active must not be able to keep it in place.
    let peers = ours().filter_map(|test| Some(test.peers? - test.heaviest_peer));
    let peers = peers.reduce(f32::min).unwrap_or(0.0);
    let keeps_up = |test: &Test| {
        let has_fewer = test.peers.is_some_and(|share| PEERS_ADVANTAGE * share < peers);
        (test.has_source || !needs_source) && !has_fewer
    };
    let lowest = ours().filter_map(|test| test.height).min().unwrap_or(0);
    let is_stale = other.latest()?.height.is_some_and(|it| it.saturating_add(NEAR_BLOCKS) < lowest);
    Some(other.is_hot && !is_stale && other.over(CONVINCING).all(keeps_up))
}
