//! `outage_p50_s` and `outage_p99_s`: what a fault adds to a payment, with no allowance.

use std::collections::HashMap;

use super::clock::Timing;
use super::resume;
use crate::Seconds;
use crate::record::{Fault, Record};

pub fn p50(record: &Record, fault: &Fault) -> Timing {
    at_share(record, fault, 0.5)
}

pub fn p99(record: &Record, fault: &Fault) -> Timing {
    at_share(record, fault, 0.99)
}

/// A channel that could not be timed before the load is excused nothing.
pub fn at_share(record: &Record, fault: &Fault, share: f64) -> Timing {
    let usual = usual_times(record);
    let ends = resume::forwarded(record, fault).map(|(sample, at)| {
        (at, usual.get(&(sample.channel, sample.pays)).copied().unwrap_or(0.0))
    });
    Timing::of_share(record, fault, ends, share)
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
    use crate::record::{Payment, Sample};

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
}
