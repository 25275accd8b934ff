//! `outage_p50_s` and the like: what a fault adds to a payment, with no allowance.

use std::collections::HashMap;

use super::clock::Timing;
use super::resume;
use crate::Seconds;
use crate::load::ledger::Route;
use crate::record::{Fault, Record, Sample};

pub fn p50(record: &Record, fault: &Fault) -> Timing {
    at_share(record, fault, 0.5)
}

pub fn p99(record: &Record, fault: &Fault) -> Timing {
    at_share(record, fault, 0.99)
}

pub fn elsewhere_p50(record: &Record, fault: &Fault) -> Timing {
    among(record, fault, 0.5, |wait| !wait.entered_there)
}

pub fn at_share(record: &Record, fault: &Fault, share: f64) -> Timing {
    among(record, fault, share, |_| true)
}

pub fn among(record: &Record, fault: &Fault, share: f64, counts: impl Fn(&Wait) -> bool) -> Timing {
    let ends = waits(record, fault).into_iter().filter(counts).map(|wait| (wait.until, wait.usual));
    Timing::of_share(record, fault, ends, share)
}

/// A sampled channel's payment.
pub struct Wait {
    pub sample: Sample,
    pub route: Option<Route>,
    /// When it settled, or infinity.
    pub until: Seconds,
    /// A channel that could not be timed before the load is excused nothing.
    pub usual: Seconds,
    /// Whether the connection of either end entered at a host that the fault struck.
    pub entered_there: bool,
}

pub fn waits(record: &Record, fault: &Fault) -> Vec<Wait> {
    let usual = usual_times(record);
    let entries = record.entries.iter().find(|(at_s, _)| *at_s == fault.asked.at_s);
    let entry = |channel: usize| entries?.1[record.population.channels[channel].peer];
    let wait = |(sample, (until, route)): (Sample, (_, Option<Route>))| {
        let ends = route.map_or([sample.channel; 2], |route| [route.from, route.to]);
        let entered_there =
            ends.into_iter().filter_map(entry).any(|it| fault.hosts.contains(&it.into()));
        let usual = usual.get(&(sample.channel, sample.pays)).copied().unwrap_or(0.0);
        Wait { sample, route, until, usual, entered_there }
    };
    resume::forwarded(record, fault).map(wait).collect()
}

/// What each rehearsal took that settled before any fault, by its channel and whether that paid.
fn usual_times(record: &Record) -> HashMap<(usize, bool), Seconds> {
    let times = record.payments.iter().filter_map(|payment| {
        let sample = record.samples[payment.sample?];
        let settled = payment.settled_at().filter(|at| *at < record.faults[0].at)?;
        Some(((sample.channel, sample.pays), settled - payment.scheduled))
    });
    times.collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::judge::made_up::{self, fault, settled};
    use crate::record::Payment;

    #[test]
    fn only_the_usual_time_is_excused_and_an_unsettled_channel_is_endless() {
        let mut record = made_up::record("");
        record.workload.peers[0].rtt_ms = 20_000.0;
        record.faults.push(fault(10.0));
        record.samples = vec![Sample { at_s: 10.0, channel: 0, pays: true }; 10];
        let payment =
            |sample| Payment { sample: Some(sample), ..settled(10.0, 11.0 + sample as f64) };
        record.payments = (0..9).map(payment).collect();
        record.samples.push(Sample { at_s: -1.0, channel: 0, pays: true });
        record.payments.push(Payment { sample: Some(10), ..settled(-1.0, -0.5) });
        assert_eq!(p50(&record, &record.faults[0]), Timing::Took(4.5));
        assert_eq!(p99(&record, &record.faults[0]), Timing::Never);
    }

    #[test]
    fn a_payment_is_elsewhere_only_if_neither_end_entered_at_the_struck_host() {
        let (mut record, [struck, other, _]) = (made_up::record(""), picket_testbed::Host::ALL);
        record.faults.push(Fault { hosts: vec![struck.into()], ..fault(10.0) });
        record.samples.push(Sample { at_s: 10.0, channel: 0, pays: true });
        record.payments.push(Payment { sample: Some(0), ..settled(10.0, 11.0) });
        record.entries.push((10.0, vec![Some(other); record.population.peers.len()]));
        assert_eq!(elsewhere_p50(&record, &record.faults[0]), Timing::Took(1.0));
        let [_, receiver] = record.peers_of(made_up::ROUTE);
        record.entries[0].1[receiver] = Some(struck);
        assert_eq!(elsewhere_p50(&record, &record.faults[0]), Timing::NotCovered);
    }
}
