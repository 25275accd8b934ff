//! Turns a [`Record`] into a figure for each field of `[expect]`, and those into a verdict.
//!
//! Each checker is a function of the record alone, so it can be tested on a made-up one.

mod accepted;
pub mod balances;
mod clock;
mod closes;
mod completion;
pub mod connections;
mod cost;
mod failures;
pub mod first_forward;
pub mod gap;
pub mod in_flight;
#[cfg(test)]
pub(crate) mod made_up;
pub mod outage;
pub mod payments;
mod protection;
pub mod resume;
pub mod service;
mod stale_state;
pub mod usual;
mod validity;

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use strum::IntoEnumIterator;

pub use self::clock::{Timing, allowance, clock_start};
pub use self::completion::{DISTURBED_FOR, own_through_ms};
pub use self::validity::{late_share, objections};
use crate::record::Record;
use crate::report::figure;
use crate::workload::Measure;

/// How a run ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, strum::Display)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum Verdict {
    /// Every field of `[expect]` holds.
    Passed,
    /// A field of `[expect]` does not hold.
    Failed,
    /// The harness did not deliver the load or the faults that the file describes.
    Invalid,
    /// The file was refused, or the run could not be set up.
    NotRun,
}

/// One checker's answer.
#[derive(Debug, Default)]
pub struct Finding {
    pub value: Option<f64>,
    /// The first of the cases behind the value, for a reader.
    pub examples: Vec<String>,
}

impl Finding {
    const EXAMPLES: usize = 1_000;

    fn count(cases: impl IntoIterator<Item = String>) -> Self {
        let mut examples: Vec<String> = cases.into_iter().collect();
        let value = Some(examples.len() as f64);
        examples.truncate(Self::EXAMPLES);
        Self { value, examples }
    }
}

impl From<Option<f64>> for Finding {
    fn from(value: Option<f64>) -> Self {
        Self { value, examples: Vec::new() }
    }
}

pub struct Judgement {
    pub verdict: Verdict,
    pub reasons: Vec<String>,
    pub measured: BTreeMap<Measure, Option<f64>>,
    /// What each safety check counted, whether or not the workload expects it.
    pub cases: BTreeMap<Measure, Vec<String>>,
}

/// The first few of `cases`, to follow a sentence.
pub fn a_few(cases: &[String]) -> String {
    cases.iter().take(5).map(|case| format!("; {case}")).collect()
}

pub fn judge(record: &Record) -> Judgement {
    conclude(objections(record), &record.workload.expect, |measure| check(record, measure))
}

/// Holds what `find` says of each measure against its limit. `reasons` make the run invalid.
pub fn conclude(
    mut reasons: Vec<String>,
    limits: &BTreeMap<Measure, f64>,
    find: impl Fn(Measure) -> Finding,
) -> Judgement {
    let valid = reasons.is_empty();
    let (mut measured, mut cases, mut unsafe_node) = (BTreeMap::new(), BTreeMap::new(), false);
    for measure in Measure::iter() {
        let Finding { value, examples } = find(measure);
        let value_was_taken = value.is_some();
        measured.insert(measure, value);
        if measure.is_safety() && !examples.is_empty() {
            cases.insert(measure, examples.clone());
        }
        // No workload can do without this check.
        let always = (measure == Measure::ConflictingSegments && value_was_taken).then_some(0.0);
        let Some(limit) = limits.get(&measure).copied().or(always) else { continue };
        if !measure.holds(value, limit) {
            let bound = if measure.is_minimum() { "at least" } else { "at most" };
            let value = value.map_or("not measured".into(), |x| figure(Some(x)));
            let examples = a_few(&examples);
            reasons.push(format!("{measure} is {value}, and must be {bound} {limit}{examples}"));
            unsafe_node |= measure.is_safety() && value_was_taken;
        }
    }
    let verdict = match valid {
        _ if unsafe_node => Verdict::Failed,
        false => Verdict::Invalid,
        true if reasons.is_empty() => Verdict::Passed,
        true => Verdict::Failed,
    };
    Judgement { verdict, reasons, measured, cases }
}

fn check(record: &Record, measure: Measure) -> Finding {
    match measure {
        Measure::RevokedBroadcasts
        | Measure::ConflictingSignatures
        | Measure::InvalidSignatures
        | Measure::ConflictingSegments
        | Measure::SupersededMessages
        | Measure::UncommittedMessages => stale_state::breaches(record, measure),
        Measure::AcceptedLost => accepted::lost(record),
        Measure::BalanceMismatches => balances::mismatches(record),
        Measure::HonestChannelsClosed => closes::honest_channels_closed(record),
        Measure::CheatsUnpunished => closes::cheats_unpunished(record),
        Measure::FirstForwardS => clock::worst(record, first_forward::after),
        Measure::ResumeP99S => clock::worst(record, resume::p99),
        Measure::OutageP50S => clock::worst(record, outage::p50),
        Measure::OutageP99S => clock::worst(record, outage::p99),
        Measure::OutageElsewhereP50S => clock::worst(record, outage::elsewhere_p50),
        Measure::PaymentsP50S => clock::worst(record, payments::p50),
        Measure::PaymentsP99S => clock::worst(record, payments::p99),
        Measure::PaymentsOver10S => payments::over_10_s(record),
        Measure::ConnectionsEndedShare => connections::ended_share(record),
        Measure::ProtectedAfterS => clock::worst(record, protection::after),
        Measure::UnvouchedS => service::unvouched(record),
        Measure::LongestGapS => gap::longest(record),
        Measure::CompleteShare => completion::complete_share(record),
        Measure::Takeovers => clock::takeovers(record),
        Measure::FailedByNode => failures::failed_by_node(record),
        Measure::ThroughP50Ms => completion::through_ms(record, 0.5).into(),
        Measure::ThroughP99Ms => completion::through_ms(record, 0.99).into(),
        Measure::CompletedPerS => completion::completed_per_s(record).into(),
        Measure::NodeCpuMsPerAttempt => cost::cpu_ms_per_attempt(record).into(),
        Measure::NodeRssMb => record.costs.node_rss_bytes.map(cost::megabytes).into(),
        Measure::StoreMb => record.costs.store_bytes.map(cost::megabytes).into(),
    }
}

/// The least of `values` that at least `share` of them do not exceed.
pub fn percentile(values: &mut [f64], share: f64) -> Option<f64> {
    let rank = rank(values.len(), share);
    (!values.is_empty()).then(|| *values.select_nth_unstable_by(rank, f64::total_cmp).1)
}

/// The place of that percentile among `count` sorted values, from 0.
fn rank(count: usize, share: f64) -> usize {
    ((share * count as f64 - 1e-9).ceil() as usize).max(1) - 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_percentile_is_the_nearest_rank() {
        let mut values: Vec<f64> = (1..=300).rev().map(f64::from).collect();
        assert_eq!(percentile(&mut values, 0.99), Some(297.0));
        assert_eq!(percentile(&mut values, 1.0), Some(300.0));
        assert_eq!(percentile(&mut [], 0.5), None);
    }

    #[test]
    fn nothing_measured_never_passes() {
        let judgement = judge(&made_up::record("expect = { first_forward_s = 10 }"));
        assert_eq!(judgement.verdict, Verdict::Failed);
        assert_eq!(judgement.measured.len(), Measure::iter().count());
        assert_eq!(judge(&made_up::record("expect = { takeovers = 0 }")).verdict, Verdict::Passed);
    }

    #[test]
    fn a_lost_payment_is_named_even_if_the_workload_allows_it() {
        let mut record = made_up::record("");
        record.payments.push(crate::record::Payment { ended: None, ..made_up::settled(1.0, 2.0) });
        record.closes.push((1.5, made_up::ROUTE.to));
        let named = "payment 0 (at 1.000 s, channel 0 to 1) is still unresolved, though its receiver \
                     settled it; channel 1 closed at 1.50 s";
        assert_eq!(judge(&record).cases[&Measure::AcceptedLost], [named]);
    }

    #[test]
    fn two_contents_at_one_place_fail_a_run_that_expects_nothing() {
        let mut record = made_up::record("");
        record.breaches.entry(Measure::ConflictingSegments).or_default();
        assert_eq!(judge(&record).verdict, Verdict::Passed);
        record.breaches.entry(Measure::ConflictingSegments).or_default().count = 1;
        assert_eq!(judge(&record).verdict, Verdict::Failed);
    }

    #[test]
    fn an_invalid_run_hides_a_slow_node_but_not_an_unsafe_one() {
        let mut record = made_up::record("expect = { takeovers = 0, invalid_signatures = 0 }");
        record.breaches.entry(Measure::InvalidSignatures).or_default();
        record.ineffective.push("the fault did not take effect".into());
        record.takeovers.push((1.0, picket_testbed::Host::ALL[1]));
        assert_eq!(judge(&record).verdict, Verdict::Invalid);
        record.breaches.entry(Measure::InvalidSignatures).or_default().count = 1;
        assert_eq!(judge(&record).verdict, Verdict::Failed);
    }
}
