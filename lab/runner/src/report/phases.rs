//! The phases of a takeover: when half of the connections had passed each, when 90% had, and the last.

use std::collections::{BTreeMap, HashSet};

use serde::Serialize;

use crate::Seconds;
use crate::judge::{connections, percentile};
use crate::record::{Fault, Payment, Record};
use crate::units::Span;

/// Its times count from the fault. One that never came is none.
#[derive(Debug, PartialEq, Serialize)]
pub struct Phase {
    pub name: String,
    /// Whether it is from the node's log, and not the lab's own observation.
    pub logged: bool,
    pub count: usize,
    pub p50_s: Option<Seconds>,
    pub p90_s: Option<Seconds>,
    pub last_s: Option<Seconds>,
}

type Step = (&'static str, fn(&Payment) -> Option<Seconds>);

const SAMPLED_STEPS: [Step; 3] = [
    ("sampled payment locked in", |it| it.accepted),
    ("sampled payment forwarded", |it| it.arrived),
    ("sampled payment settled", Payment::settled_at),
];

/// The phases that began in `wake`, in the order of their medians.
pub fn of(record: &Record, fault: &Fault, wake: Span) -> Vec<Phase> {
    let phase = |name: &str, logged, count, ends: [Seconds; 3]| {
        let [p50_s, p90_s, last_s] = ends.map(|at| Some(at - fault.at).filter(|it| it.is_finite()));
        Phase { name: name.into(), logged, count, p50_s, p90_s, last_s }
    };
    let seen = |name: &str, mut ends: Vec<Seconds>| {
        let [p50, p90, last] = [0.5, 0.9, 1.0].map(|share| percentile(&mut ends, share));
        Some(phase(name, false, ends.len(), [p50?, p90?, last?]))
    };
    let epochs = record.takeovers.iter().map(|(at, _)| (*at, "epoch committed".to_owned()));
    let routing = record.routing.iter().map(|(at, step)| (*at, step.to_string()));
    let events = epochs.chain(routing).filter(|(at, _)| wake.contains(*at));
    let mut phases: Vec<_> = events.filter_map(|(at, name)| seen(&name, vec![at])).collect();
    let logged = record.logged_phases.iter().filter(|it| wake.contains(it.began));
    phases.extend(logged.map(|it| phase(&it.name, true, it.connections, it.ends)));
    phases.extend(
        SAMPLED_STEPS
            .into_iter()
            .filter_map(|(name, step)| seen(name, sampled(record, fault, step))),
    );
    let returns = connections::ended_by(record, fault).map(|(peer, ended)| {
        let mut starts = record.connections[peer].iter().map(|it| it.used.from);
        starts.find(|at| *at >= ended.used.until).unwrap_or(f64::INFINITY)
    });
    phases.extend(seen("ended connection replaced", returns.collect()));

    // A second takeover in one wake is left out.
    let mut names = HashSet::new();
    phases.retain(|it| names.insert(it.name.clone()));
    let median = |it: &Phase| it.p50_s.unwrap_or(f64::INFINITY);
    phases.sort_by(|a, b| median(a).total_cmp(&median(b)));
    phases
}

/// When the payment of each channel that `fault` sampled first took a `step`, if its peer stayed healthy.
fn sampled(record: &Record, fault: &Fault, step: fn(&Payment) -> Option<Seconds>) -> Vec<Seconds> {
    let mut firsts = BTreeMap::new();
    for (sample, payment) in
        record.payments.iter().filter_map(|it| Some((record.samples[it.sample?], it)))
    {
        if sample.at_s == fault.asked.at_s {
            let first = firsts.entry(sample.channel).or_insert(f64::INFINITY);
            *first = step(payment).map_or(*first, |at| at.min(*first));
        }
    }
    let stayed = firsts.into_iter().filter(|(channel, at)| {
        let peer = record.population.channels[*channel].peer;
        record.healthy(peer, Span::new(fault.at, at.min(record.end)))
    });
    stayed.map(|(_, at)| at).collect()
}

#[cfg(test)]
mod tests {
    use picket_peers::Disconnect;
    use picket_testbed::{Host, Routing};

    use super::*;
    use crate::judge::made_up::{self, fault};
    use crate::record::{Connection, LoggedPhase};

    #[test]
    fn each_phase_counts_from_the_fault_and_one_that_never_ends_has_no_last() {
        let mut record = made_up::record("");
        record.faults.push(fault(10.0));
        record.takeovers = [5.0, 10.25, 12.0].map(|at| (at, Host::ALL[1])).into();
        record.routing.push((11.5, Routing::Moved));
        let logged = |began| LoggedPhase {
            name: "probed".into(),
            connections: 9,
            began,
            ends: [11.0, 12.0, 13.0],
        };
        record.logged_phases = vec![logged(5.0), logged(10.25)];
        let connection = |from, until| Connection {
            used: Span::new(from, until),
            dialed_by_peer: true,
            end: Some(Disconnect::ByNode),
        };
        record.connections[0] = vec![connection(0.0, 11.0), connection(14.0, f64::INFINITY)];
        record.connections[1] = vec![connection(0.0, 11.0)];

        let phases = of(&record, &record.faults[0], Span::new(10.0, 25.0));
        let rows =
            Vec::from_iter(phases.iter().map(|it| (&*it.name, it.count, it.p50_s, it.last_s)));
        let expected = [
            ("epoch committed", 1, Some(0.25), Some(0.25)),
            ("probed", 9, Some(1.0), Some(3.0)),
            ("address moved", 1, Some(1.5), Some(1.5)),
            ("ended connection replaced", 2, Some(4.0), None),
        ];
        assert_eq!(rows, expected);
    }
}
