//! A fault's clock and a peer's allowance, which the service checks count from.

use picket_peers::Disconnect;
use picket_testbed::{Entry, Lack};

use super::{Finding, rank};
use crate::Seconds;
use crate::record::{Fault, Record};
use crate::units::Span;
use crate::workload::SecondConnection;

/// Round trips, with full jitter, that a peer is allowed for reconnecting and forwarding.
const ROUND_TRIPS: f64 = 8.0;

/// The fault, or the later moment when a majority and an instance were available again.
pub fn clock_start(record: &Record, fault: &Fault) -> Seconds {
    let wait = |start, (outage, _): &(Span, Lack)| match outage.contains(start) {
        true => outage.until,
        false => start,
    };
    record.unavailable.iter().fold(fault.at, wait)
}

/// The time from `fault`'s clock to `moment`, less any time without a majority.
pub fn elapsed(record: &Record, fault: &Fault, moment: Seconds) -> Seconds {
    let span = Span::new(clock_start(record, fault), moment);
    (span.length() - record.lacking(span, &[Lack::Majority, Lack::Vouching])).max(0.0)
}

/// What `peer`'s own link and habits add to its return after `fault`.
pub fn allowance(record: &Record, fault: &Fault, peer: usize) -> Seconds {
    let drawn = &record.population.peers[peer];
    let class = &record.workload.peers[drawn.class];
    let connection = record.connections[peer].iter().find(|c| c.used.contains(fault.at));
    let refuses = match class.second_connection {
        SecondConnection::Replace => false,
        SecondConnection::Refuse => true,
        SecondConnection::RefuseIfItDialed => connection.is_some_and(|c| c.dialed_by_peer),
    };
    let mut allowance = ROUND_TRIPS * (class.rtt_ms + class.jitter_ms) / 1e3;
    if !drawn.dialable || refuses {
        let longest_drawn = || drawn.redials.iter().copied().fold(0.0, f64::max);
        allowance += class.redial_s.largest().unwrap_or_else(longest_drawn);
        let went_silent = connection.is_some_and(|connection| {
            let cut = |f: &Fault| f.silences && connection.used.contains(f.at);
            let in_force = |f: &&Fault| f.at <= fault.at && f.undone.is_none_or(|t| t >= fault.at);
            connection.end == Some(Disconnect::Silence)
                || record.faults.iter().filter(in_force).any(cut)
        });
        let address_moves = matches!(
            record.workload.hosts.entry,
            Some(Entry::Segment | Entry::Routed | Entry::Anycast)
        );
        if went_silent && !address_moves {
            allowance += class.silence_timeout_s;
        }
    }
    allowance
}

/// How a measurement that starts at a fault came out.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Timing {
    Took(Seconds),
    /// It had not ended when the run did.
    Never,
    /// Data loss interrupted it, or it had nothing to measure.
    NotCovered,
}

impl Timing {
    /// The timing of a measurement that began at `fault` and ended at `end`, if it did.
    pub fn until(record: &Record, fault: &Fault, end: Option<Seconds>) -> Self {
        match end {
            _ if !record.before_cutoff(end.unwrap_or(record.end).max(fault.at)) => Self::NotCovered,
            Some(end) => Self::Took(elapsed(record, fault, end)),
            None => Self::Never,
        }
    }

    /// The timing by which `share` of some measurements had ended. Each is the moment of its end,
    /// or infinity, and the time that it is excused.
    pub fn of_share(
        record: &Record,
        fault: &Fault,
        ends: impl Iterator<Item = (Seconds, Seconds)>,
        share: f64,
    ) -> Self {
        let timed = ends.map(|(end, excused)| (elapsed(record, fault, end) - excused, end));
        let mut timed: Vec<_> = timed.collect();
        timed.sort_by(|a, b| a.0.total_cmp(&b.0));
        let Some(&(time, end)) = timed.get(rank(timed.len(), share)) else {
            return Self::NotCovered;
        };
        match Self::until(record, fault, Some(end).filter(|end| end.is_finite())) {
            Self::Took(_) => Self::Took(time.max(0.0)),
            unfinished => unfinished,
        }
    }

    pub fn seconds(self) -> Option<Seconds> {
        if let Self::Took(seconds) = self { Some(seconds) } else { None }
    }
}

/// The worst of `timing` over the faults. One that never ended leaves nothing measured.
pub fn worst(record: &Record, timing: fn(&Record, &Fault) -> Timing) -> Finding {
    let mut worst = Finding::default();
    for fault in &record.faults {
        let example = |text| vec![format!("{text} the fault at {:.1} s", fault.at)];
        match timing(record, fault) {
            Timing::Never => return Finding { value: None, examples: example("no end after") },
            Timing::Took(seconds) if Some(seconds) > worst.value => {
                worst = Finding { value: Some(seconds), examples: example("after") };
            }
            _ => {}
        }
    }
    worst
}

pub fn takeovers(record: &Record) -> Finding {
    let covered = record.takeovers.iter().filter(|(at, _)| record.before_cutoff(*at));
    Finding::count(covered.map(|(at, host)| format!("by {host} at {at:.2} s")))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, fault};
    use crate::record::Connection;

    #[test]
    fn the_clock_waits_for_a_majority_and_goes_on_across_later_faults() {
        let mut record = made_up::record("");
        record.unavailable = vec![
            (Span::new(10.0, 20.0), Lack::Majority),
            (Span::new(20.0, 25.0), Lack::Instance),
            (Span::new(32.0, 40.0), Lack::Vouching),
        ];
        record.faults = vec![fault(10.0), fault(30.0)];
        assert_eq!(elapsed(&record, &record.faults[0], 27.0), 2.0);
        assert_eq!(elapsed(&record, &record.faults[0], 31.0), 6.0);
        assert_eq!(elapsed(&record, &record.faults[0], 41.0), 8.0);
    }

    #[test]
    fn an_undialable_peer_adds_its_redial_and_its_silence() {
        let allowances = |overrides: &str, silences: bool| {
            let mut record = made_up::record(overrides);
            let peer = record.population.peers.iter().position(|p| !p.dialable).unwrap();
            let used = Span::new(-1.0, 18.0);
            record.connections[peer] = vec![Connection { used, dialed_by_peer: true, end: None }];
            record.faults.push(Fault { silences, ..fault(10.0) });
            [0, peer].map(|peer| allowance(&record, &record.faults[0], peer))
        };
        assert_eq!(allowances("", false), [0.024, 3.5]);
        assert_eq!(allowances("", true), [0.024, 8.5]);
        assert_eq!(allowances("floating_address = true", true), [0.024, 3.5]);
    }
}
