//! What each fault cost.

use std::collections::{BTreeMap, HashSet};

use picket_peers::{Disconnect, Outcome};
use picket_testbed::MemberId;
use serde::Serialize;

use super::phases::{self, Phase};
use super::totals::Spread;
use super::waits::Spending;
use crate::Seconds;
use crate::judge::connections::ended_by;
use crate::judge::outage::Wait;
use crate::judge::resume::{self, Resumed};
use crate::judge::{
    DISTURBED_FOR, Timing, clock_start, first_forward, gap, in_flight, outage, payments, percentile,
};
use crate::record::{Fault, Payment, Record, Sample};
use crate::units::Span;

const SLOWEST_NAMED: usize = 10;

#[derive(Debug, Serialize)]
pub struct FaultReport {
    #[serde(flatten)]
    pub asked: picket_testbed::Fault,
    pub description: String,
    pub hosts: Vec<MemberId>,
    pub struck_s: Seconds,
    pub undone_s: Option<Seconds>,
    pub clock_start_s: Seconds,
    pub updates_in_flight: usize,
    pub first_forward_s: Option<Seconds>,
    pub resume_p99_s: Option<Seconds>,
    /// The longest time without any settlement in the fault's wake, whatever the clock says.
    pub outage_s: Option<Seconds>,
    /// What it added to the load's own payments. `payments_p50_s` and `payments_p99_s` are of these.
    pub payments_added_wait_s: Part,
    /// What it added to the sampled payments. `outage_p50_s` and `outage_p99_s` are of these.
    pub added_wait_s: Spread,
    /// The same where an end's connection entered at one of `hosts`, and where neither did.
    pub added_wait_there_s: Part,
    pub added_wait_elsewhere_s: Part,
    /// The sampled payments to which it added most, the worst first.
    pub longest_added_waits: Vec<LongWait>,
    /// Connections that peers saw end in its wake, other than by leaving themselves.
    pub connections_ended: usize,
    /// The share of the payments that it caught which had an end on a connection that it cost.
    pub payments_on_ended_connections_share: Option<f64>,
    pub phases: Vec<Phase>,
    /// Of the payments that it caught. The active's work is until 90% of the sample had settled.
    pub time_spent: Spending,
    /// From the fault to each epoch that began in its wake.
    pub takeovers_after_s: Vec<Seconds>,
    pub resume_s: Resume,
    pub resume_s_by_class: BTreeMap<String, Resume>,
    /// The sample's slowest channels and their times less the allowance, the worst first.
    pub slowest_channels: Vec<(usize, Option<Seconds>)>,
    pub failed_by_node: usize,
    pub abandoned: usize,
    pub slowest_wait_less_hold_s: Option<Seconds>,
    pub notes: Vec<String>,
}

#[derive(Debug, Serialize)]
pub struct Part {
    pub sampled: usize,
    #[serde(flatten)]
    pub spread: Spread,
}

#[derive(Debug, Serialize)]
pub struct LongWait {
    pub channel: usize,
    pub class: String,
    pub pays: bool,
    pub added_s: Option<Seconds>,
    /// When the payer's connection next ended, and the receiver's, counted from the fault.
    pub connections_ended_s: Option<[Option<Seconds>; 2]>,
}

#[derive(Debug, Serialize)]
pub struct Resume {
    pub sampled: usize,
    pub less_allowance: Spread,
    pub whole: Spread,
}

/// From a fault until the next, or until it has been over for a while.
pub(super) fn wake(record: &Record, fault: &Fault) -> Span {
    let later = record.faults.iter().find(|other| other.asked.at_s > fault.asked.at_s);
    let calm = clock_start(record, fault).max(fault.undone.unwrap_or(fault.at)) + DISTURBED_FOR;
    Span::new(fault.at, calm.min(later.map_or(record.end, |later| later.at)))
}

impl FaultReport {
    pub(crate) fn of(record: &Record, fault: &Fault) -> Self {
        let clock_start_s = clock_start(record, fault);
        let wake = wake(record, fault);
        let under_load = Span::new(wake.from, wake.until.min(record.workload.duration_s));
        let affected = || record.load().filter(|payment| record.life(payment).overlaps(wake));
        let outcomes = || affected().filter_map(|payment| payment.outcome());
        let takeovers = record.takeovers.iter().filter(|(at, _)| wake.contains(*at));
        let connections = record.connections.iter().flatten();
        let connections = connections.filter(|it| it.end != Some(Disconnect::Departure));

        let mut sample = resume::sample(record, fault);
        sample.sort_by(|a, b| (b.at - b.allowance).total_cmp(&(a.at - a.allowance)));
        let slowest = sample.iter().take(SLOWEST_NAMED).map(|resumed| {
            let end = [(resumed.at, resumed.allowance)].into_iter();
            (resumed.channel, Timing::of_share(record, fault, end, 1.0).seconds())
        });
        let classes = record.workload.peers.iter().enumerate().map(|(index, class)| {
            let of_class = sample.iter().filter(|resumed| resumed.class == index).collect();
            (class.class.clone(), Resume::of(record, fault, of_class))
        });
        let mut waits = outage::waits(record, fault);
        waits.sort_by(|a, b| (b.until - b.usual).total_cmp(&(a.until - a.usual)));
        let [added_wait_there_s, added_wait_elsewhere_s] = [true, false].map(|there| {
            let counts = |wait: &Wait| wait.entered_there == there;
            let spread = Spread::by(|share| outage::among(record, fault, share, counts).seconds());
            Part { sampled: waits.iter().filter(|wait| counts(wait)).count(), spread }
        });
        let caught = payments::caught(record, fault);
        let cut_off: HashSet<_> = ended_by(record, fault).map(|(peer, _)| peer).collect();
        let is_cut_off =
            |it: &Payment| record.peers_of(it.route).iter().any(|it| cut_off.contains(it));
        let on_ended = caught.iter().filter(|(it, _)| is_cut_off(it)).count() as f64;
        let mut settled = Vec::from_iter(waits.iter().map(|wait| wait.until));
        let busy = Span::new(
            fault.at,
            percentile(&mut settled, 0.9).unwrap_or(wake.until).min(under_load.until),
        );
        let longest =
            waits.iter().take(SLOWEST_NAMED).map(|wait| LongWait::of(record, fault, wait));
        Self {
            asked: fault.asked,
            description: fault.describe(),
            hosts: fault.hosts.clone(),
            struck_s: fault.at,
            undone_s: fault.undone,
            clock_start_s,
            updates_in_flight: in_flight::updates_at(record, fault.at),
            first_forward_s: first_forward::after(record, fault).seconds(),
            resume_p99_s: resume::p99(record, fault).seconds(),
            outage_s: gap::longest_within(record, under_load).map(Span::length),
            added_wait_s: Spread::by(|share| outage::at_share(record, fault, share).seconds()),
            payments_added_wait_s: Part::of(caught.iter().map(|(_, added)| *added).collect()),
            added_wait_there_s,
            added_wait_elsewhere_s,
            longest_added_waits: longest.collect(),
            connections_ended: connections.filter(|it| wake.contains(it.used.until)).count(),
            payments_on_ended_connections_share: (!caught.is_empty())
                .then(|| on_ended / caught.len() as f64),
            phases: phases::of(record, fault, wake),
            time_spent: Spending::of(record, caught, busy, wake),
            takeovers_after_s: takeovers.map(|(at, _)| at - fault.at).collect(),
            resume_s: Resume::of(record, fault, sample.iter().collect()),
            resume_s_by_class: classes.collect(),
            slowest_channels: slowest.collect(),
            failed_by_node: outcomes()
                .filter(|o| matches!(o, Outcome::FailedByNode { .. }))
                .count(),
            abandoned: outcomes().filter(|outcome| *outcome == Outcome::Abandoned).count(),
            slowest_wait_less_hold_s: affected()
                .filter_map(|p| p.wait_less_hold())
                .reduce(f64::max),
            notes: fault.notes.clone(),
        }
    }
}

impl Part {
    fn of(waits: Vec<Seconds>) -> Self {
        Self { sampled: waits.len(), spread: Spread::of(waits) }
    }
}

impl LongWait {
    fn of(record: &Record, fault: &Fault, wait: &Wait) -> Self {
        let (Sample { channel, pays, .. }, end) = (wait.sample, [(wait.until, wait.usual)]);
        let ended = |peer: usize| {
            let mut ends = record.connections[peer].iter().map(|it| it.used.until);
            ends.find(|at| (fault.at..wait.until).contains(at)).map(|at| at - fault.at)
        };
        Self {
            channel,
            class: record.workload.peers[record.population.peer_of(channel).class].class.clone(),
            pays,
            added_s: Timing::of_share(record, fault, end.into_iter(), 1.0).seconds(),
            connections_ended_s: wait.route.map(|route| record.peers_of(route).map(ended)),
        }
    }
}

impl Resume {
    fn of(record: &Record, fault: &Fault, sample: Vec<&Resumed>) -> Self {
        let spread = |excused: fn(&Resumed) -> Seconds| {
            let ends = || sample.iter().map(|resumed| (resumed.at, excused(resumed)));
            Spread::by(|share| Timing::of_share(record, fault, ends(), share).seconds())
        };
        Self {
            sampled: sample.len(),
            less_allowance: spread(|resumed| resumed.allowance),
            whole: spread(|_| 0.0),
        }
    }
}
