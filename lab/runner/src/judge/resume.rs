//! `resume_p99_s`: how soon after a fault the sampled channels have forwarded.

use super::clock::{Timing, allowance, clock_start};
use crate::Seconds;
use crate::load::ledger::Route;
use crate::record::{Fault, Record, Sample};
use crate::units::Span;

/// A channel that stayed in the sample.
pub struct Resumed {
    pub channel: usize,
    pub class: usize,
    /// When it forwarded, or infinity.
    pub at: Seconds,
    pub allowance: Seconds,
}

pub fn p99(record: &Record, fault: &Fault) -> Timing {
    let ends = sample(record, fault).into_iter().map(|resumed| (resumed.at, resumed.allowance));
    Timing::of_share(record, fault, ends, 0.99)
}

/// The channels sampled at `fault` whose peers stayed healthy, each with the moment at which it
/// forwarded, or infinity, and the route by which it did or last tried to.
pub fn forwarded(
    record: &Record,
    fault: &Fault,
) -> impl Iterator<Item = (Sample, (Seconds, Option<Route>))> {
    let mut forwarded = vec![(f64::INFINITY, None); record.samples.len()];
    for (sample, payment) in record.payments.iter().filter_map(|it| it.sample.zip(Some(it))) {
        let at = payment.settled_at().unwrap_or(f64::INFINITY);
        if at <= forwarded[sample].0 {
            forwarded[sample] = (at, Some(payment.route));
        }
    }
    record.samples.iter().copied().zip(forwarded).filter(|(sample, (at, _))| {
        let peer = record.population.channels[sample.channel].peer;
        sample.at_s == fault.asked.at_s
            && record.healthy(peer, Span::new(fault.at, at.min(record.end)))
    })
}

pub fn sample(record: &Record, fault: &Fault) -> Vec<Resumed> {
    let start = clock_start(record, fault);
    let planned_end = record.workload.duration_s + record.workload.drain_s;
    forwarded(record, fault)
        .filter_map(|(sample, (at, _))| {
            let peer = record.population.channels[sample.channel].peer;
            let own = allowance(record, fault, peer);
            let stays = start + own <= planned_end;
            // A later fault may silence a connection that was made since.
            let later = record.faults.iter().filter(|later| (fault.at..at).contains(&later.at));
            let allowance = later.map(|later| allowance(record, later, peer)).fold(own, f64::max);
            let class = record.population.peers[peer].class;
            stays.then_some(Resumed { channel: sample.channel, class, at, allowance })
        })
        .collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, fault, settled};
    use crate::load::churn::Absence;
    use crate::record::{Connection, Payment};

    /// A fault at 10 s and 200 samples of a hub's channel, of which `done` forward at 12.024 s.
    fn record(done: usize) -> Record {
        let mut record = made_up::record("");
        record.faults.push(fault(10.0));
        record.samples = vec![Sample { at_s: 10.0, channel: 0, pays: true }; 200];
        let payment = |sample| Payment { sample: Some(sample), ..settled(10.0, 12.024) };
        record.payments = (0..done).map(payment).collect();
        record
    }

    fn measured(record: &Record) -> Timing {
        p99(record, &record.faults[0])
    }

    #[test]
    fn ninety_nine_in_a_hundred_must_forward() {
        assert!((measured(&record(198)).seconds().unwrap() - 2.0).abs() < 1e-9);
        assert_eq!(measured(&record(197)), Timing::Never);
    }

    #[test]
    fn a_later_fault_that_silences_a_peer_brings_its_own_allowance() {
        let mut record = record(200);
        record.population.peers[0].dialable = false;
        let allowance = |record: &Record| sample(record, &record.faults[0])[0].allowance;
        let before = allowance(&record);
        let used = Span::new(11.0, 12.0);
        let end = Some(picket_peers::Disconnect::Silence);
        record.connections[0].push(Connection { used, dialed_by_peer: true, end });
        record.faults.push(fault(11.5));
        assert_eq!(allowance(&record), before + record.workload.peers[0].silence_timeout_s);
        record.payments[0] = Payment { sample: Some(0), ..settled(10.0, 11.4) };
        assert_eq!(allowance(&record), before);
    }

    #[test]
    fn a_channel_leaves_the_sample_with_its_peer() {
        let mut record = record(197);
        record.samples[199].channel = 1;
        record.samples[198].channel = 1;
        assert_eq!(measured(&record), Timing::Never);
        record.population.peers[1].absences.push(Absence { from: 11.0, until: 13.0, silent: true });
        assert!(measured(&record).seconds().is_some());
    }

    #[test]
    fn a_channel_leaves_the_sample_if_its_allowance_outlasts_the_run() {
        let mut record = record(0);
        record.workload.peers[0].rtt_ms = 20_000.0;
        assert_eq!(measured(&record), Timing::NotCovered);
    }
}
