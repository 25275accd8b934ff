//! Where payments' time went. Every moment of a payment but for its hold goes to one [`Wait`].

use std::collections::BTreeMap;

use picket_testbed::Routing;
use serde::Serialize;

use super::figure;
use crate::Seconds;
use crate::counters::{COMMITS, COMMITTING, HELD_UP, HELD_UP_FOR, IN_KERNEL, ON_CPU};
use crate::record::{Payment, Record};
use crate::units::Span;

const SLOWEST_NAMED: usize = 10;

/// What a payment waited for. Of several at once, the first here counts.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, strum::Display, strum::EnumIter,
)]
#[serde(rename_all = "snake_case")]
pub enum Wait {
    #[strum(to_string = "a new epoch")]
    Epoch,
    #[strum(to_string = "the address to move")]
    Address,
    #[strum(to_string = "a new connection")]
    Connection,
    #[strum(to_string = "the payer's turn or slot")]
    Payer,
    #[strum(to_string = "lock-in with the payer")]
    LockIn,
    #[strum(to_string = "the next peer's revocation")]
    Revocation,
    #[strum(to_string = "the node: its limits, work and commits")]
    Node,
    #[strum(to_string = "lock-in with the receiver")]
    Receiver,
    #[strum(to_string = "the answer's way back")]
    Answer,
}

pub type Waits = BTreeMap<Wait, Seconds>;

/// Where the time of some payments went, and what the active did meanwhile.
#[derive(Debug, Default, Serialize)]
pub struct Spending {
    /// The mean over the quickest 90% of them, and over the slowest 1%.
    pub typical_s: Waits,
    pub slowest_s: Waits,
    /// The ten slowest, the worst first.
    pub slowest: Vec<Slow>,
    /// The active's mean use of cores outside the kernel and in it.
    pub computing_cores: Option<f64>,
    pub kernel_cores: Option<f64>,
    /// By its metrics, the mean number of its commits that waited for the store, and one's mean time.
    pub commits_waiting: Option<f64>,
    pub commit_ms: Option<f64>,
    /// By its metrics, how many forwards each limit held up, and their seconds in all.
    pub held_up: BTreeMap<String, HeldUp>,
}

#[derive(Debug, Serialize)]
pub struct HeldUp {
    pub forwards: f64,
    pub seconds: Seconds,
}

#[derive(Debug, Serialize)]
pub struct Slow {
    pub scheduled_s: Seconds,
    pub channels: [usize; 2],
    pub classes: [String; 2],
    pub waits_s: Waits,
}

impl Spending {
    /// Each of `payments` comes with the figure by which it is slow. The active's work is that of
    /// `busy`, and its limits are those of `whole`.
    pub(crate) fn of(
        record: &Record,
        mut payments: Vec<(&Payment, f64)>,
        busy: Span,
        whole: Span,
    ) -> Self {
        payments.sort_by(|a, b| b.1.total_cmp(&a.1));
        let stops = stops(record);
        let mean = |some: &[(&Payment, f64)]| {
            let mut mean = Waits::new();
            for (wait, seconds) in some.iter().flat_map(|(it, _)| waits(record, &stops, it)) {
                *mean.entry(wait).or_default() += seconds / some.len() as f64;
            }
            mean
        };
        let class =
            |peer: usize| record.workload.peers[record.population.peers[peer].class].class.clone();
        let slowest = payments.iter().take(SLOWEST_NAMED).map(|(it, _)| Slow {
            scheduled_s: it.scheduled,
            channels: [it.route.from, it.route.to],
            classes: record.peers_of(it.route).map(class),
            waits_s: waits(record, &stops, it),
        });
        let rate = |name| {
            record
                .counters
                .growth(name, busy)
                .map(|it| it / busy.length())
                .filter(|it| it.is_finite())
        };
        Self {
            typical_s: mean(&payments[payments.len() / 10..]),
            slowest_s: mean(&payments[..payments.len().div_ceil(100)]),
            slowest: slowest.collect(),
            computing_cores: rate(ON_CPU).zip(rate(IN_KERNEL)).map(|(all, kernel)| all - kernel),
            kernel_cores: rate(IN_KERNEL),
            commits_waiting: rate(COMMITTING),
            commit_ms: rate(COMMITTING)
                .zip(rate(COMMITS).filter(|it| *it > 0.0))
                .map(|(time, count)| 1e3 * time / count),
            held_up: held_up(record, whole),
        }
    }

    /// The active's work, for a reader.
    pub fn work(&self) -> String {
        let [computing, kernel, commits, commit_ms] =
            [self.computing_cores, self.kernel_cores, self.commits_waiting, self.commit_ms]
                .map(figure);
        format!(
            "The active used {computing} cores to compute and {kernel} in the kernel. On average \
             {commits} commits were under way, and one took {commit_ms} ms."
        )
    }

    /// A line for each limit that held forwards up.
    pub fn limits(&self) -> impl Iterator<Item = String> {
        self.held_up.iter().map(|(limit, HeldUp { forwards, seconds })| {
            format!("The limit `{limit}` held up {forwards} forwards, for {seconds:.1} s in all")
        })
    }

    /// What the slowest 1% waited for most, for a reader.
    pub fn main_wait(&self) -> Option<String> {
        let (wait, seconds) = self.slowest_s.iter().max_by(|a, b| a.1.total_cmp(b.1))?;
        let whole: Seconds = self.slowest_s.values().sum();
        Some(format!("the slowest 1% waited {whole:.2} s, and {seconds:.2} s of it for {wait}"))
    }
}

fn held_up(record: &Record, span: Span) -> BTreeMap<String, HeldUp> {
    let by_limit = record.counters.0.keys().filter_map(|name| {
        let label = name.strip_prefix(HELD_UP)?;
        let forwards = record.counters.growth(name, span)?.round();
        let seconds = record.counters.growth(&format!("{HELD_UP_FOR}{label}"), span)?;
        (forwards > 0.0).then_some((label.split('"').nth(1)?.into(), HeldUp { forwards, seconds }))
    });
    by_limit.collect()
}

/// The times in which no payment could move.
fn stops(record: &Record) -> Vec<(Wait, Span)> {
    let mut stops = Vec::new();
    for fault in &record.faults {
        let wake = super::faults::wake(record, fault);
        // Under lost packets the old active serves on, after a fashion.
        if !fault.asked.action.is_partial() {
            let epoch = record.takeovers.iter().find(|(at, _)| wake.contains(*at));
            stops.extend(epoch.map(|(at, _)| (Wait::Epoch, Span::new(fault.in_force, *at))));
        }
        let moves =
            record.routing.iter().filter(|(_, step)| fault.silences && *step == Routing::Moved);
        let moved = moves
            .map(|(at, _)| *at)
            .find(|at| wake.contains(*at) && fault.undone.is_none_or(|end| *at < end));
        stops.extend(moved.map(|at| (Wait::Address, Span::new(fault.in_force, at))));
    }
    stops.sort_by_key(|(wait, _)| *wait);
    stops
}

fn waits(record: &Record, stops: &[(Wait, Span)], payment: &Payment) -> Waits {
    let (life, [payer, receiver]) = (record.life(payment), record.peers_of(payment.route));
    let answered = payment.answered.map(|(at, _)| at);
    // Each stage, its end, and the peers that it needs.
    let stages = [
        (Some(Wait::Payer), payment.offered, &[payer][..]),
        (Some(Wait::LockIn), payment.accepted, &[payer]),
        (Some(Wait::Node), payment.arrived, &[receiver]),
        (Some(Wait::Receiver), payment.held.or(answered), &[receiver]),
        (None, answered, &[]),
        (Some(Wait::Answer), None, &[payer, receiver]),
    ];
    let (mut waits, mut from) = (Waits::new(), life.from);
    for (stage, until, peers) in stages {
        let span = Span::new(from, until.unwrap_or(life.until).min(life.until).max(from));
        from = span.until;
        let Some(stage) = stage else { continue };
        let absences = peers.iter().flat_map(|peer| absences(record, *peer));
        let round = payment.last_round.filter(|_| stage == Wait::Node);
        let causes = (stops.iter().copied())
            .chain(absences.map(|it| (Wait::Connection, it)))
            .chain(round.map(|it| (Wait::Revocation, it)))
            .chain([(stage, span)]);
        let mut left = vec![span];
        for (wait, cause) in causes.filter(|(_, cause)| cause.shared_with(span) > 0.0) {
            let seconds: Seconds = left.iter().map(|it| it.shared_with(cause)).sum();
            *waits.entry(wait).or_default() += seconds;
            left = left.into_iter().flat_map(|it| it.without(cause)).collect();
        }
    }
    waits.retain(|_, seconds| *seconds > 0.0);
    waits
}

/// The times after each of the peer's connections, until it had another.
fn absences(record: &Record, peer: usize) -> impl Iterator<Item = Span> {
    let connections = &record.connections[peer];
    let starts = connections.iter().skip(1).map(|it| it.used.from).chain([f64::INFINITY]);
    connections.iter().zip(starts).map(|(before, next)| Span::new(before.used.until, next))
}

#[cfg(test)]
mod tests {
    use picket_testbed::Host;

    use super::*;
    use crate::judge::made_up::{self, fault, refused, settled};
    use crate::record::{Connection, Fault};

    #[test]
    fn every_moment_but_for_the_hold_goes_to_one_wait() {
        let mut record = made_up::record("");
        record.faults.push(Fault { silences: true, undone: None, ..fault(10.0) });
        record.takeovers.push((10.25, Host::ALL[1]));
        record.routing.push((11.0, Routing::Moved));
        let connection = |from, until| Connection {
            used: Span::new(from, until),
            dialed_by_peer: true,
            end: None,
        };
        record.connections[1] = vec![connection(0.0, 10.5), connection(15.0, f64::INFINITY)];
        let payment = Payment {
            offered: Some(9.5),
            accepted: Some(12.0),
            last_round: Some(Span::new(14.0, 15.5)),
            arrived: Some(17.5),
            held: Some(17.75),
            answered: Some((50.0, true)),
            ..settled(9.0, 53.0)
        };
        let expected = [
            (Wait::Epoch, 0.25),
            (Wait::Address, 0.75),
            (Wait::Connection, 3.0),
            (Wait::Payer, 0.5),
            (Wait::LockIn, 1.5),
            (Wait::Revocation, 0.5),
            (Wait::Node, 2.0),
            (Wait::Receiver, 0.25),
            (Wait::Answer, 3.0),
        ];
        assert_eq!(waits(&record, &stops(&record), &payment), expected.into());
        let refused = Payment { accepted: Some(1.0), ..refused(1.0, 3.0) };
        assert_eq!(waits(&record, &[], &refused), [(Wait::Node, 2.0)].into());
    }

    #[test]
    fn the_slowest_are_told_apart_from_the_typical_and_limits_are_named() {
        let mut record = made_up::record("");
        record.payments = vec![settled(1.0, 2.008); 99];
        record.payments.push(settled(1.0, 31.008));
        for (name, total) in [(HELD_UP, 7.0), (HELD_UP_FOR, 21.0)] {
            let name = format!("{name}{{limit=\"slots\"}}");
            record.counters.note(&name, 0.0, 0.0);
            record.counters.note(&name, 5.0, total);
        }
        let payments = record.load().map(|it| (it, it.wait_less_hold().unwrap())).collect();
        let span = Span::new(0.0, 100.0);
        let spending = Spending::of(&record, payments, span, span);
        let answers =
            [&spending.typical_s, &spending.slowest_s].map(|it| it[&Wait::Answer].round());
        assert_eq!(answers, [1.0, 30.0]);
        let HeldUp { forwards, seconds } = spending.held_up["slots"];
        assert_eq!((forwards, seconds, spending.commits_waiting), (7.0, 21.0, None));
    }
}
