//! One report from those of a run's parts.
//!
//! Counts and rates add up. Any other figure is a bound that cannot flatter the node: a percentile
//! over all payments is no worse than the worst part's, and a pause no longer than the shortest.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::PathBuf;

use anyhow::{Context, Result, bail, ensure};
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::Report;
use super::totals::{Second, Spread, Totals};
use crate::judge::{Finding, Judgement, conclude};
use crate::workload::Tier;
use crate::{Measure, Part};

/// What a part's report has for the merge.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct PartOfRun {
    #[serde(flatten)]
    pub part: Part,
    /// The same in all parts of one run.
    pub run: u64,
    /// The limits of the whole run.
    pub expected: BTreeMap<Measure, f64>,
    /// Why the part is invalid, if it is.
    pub objections: Vec<String>,
}

/// A part's report, as it is read back.
#[derive(Deserialize)]
struct Written {
    name: String,
    about: String,
    tier: Option<Tier>,
    part: PartOfRun,
    measured: BTreeMap<Measure, Option<f64>>,
    cases: BTreeMap<Measure, Vec<String>>,
    run: Totals,
    notes: Vec<String>,
    timeline: Vec<Second>,
}

impl Report {
    /// Judges a whole run by the reports of all its parts.
    pub fn merge(files: &[PathBuf]) -> Result<Self> {
        let read = |file: &PathBuf| {
            let report: Value = serde_json::from_slice(&fs::read(file)?)?;
            match (report["verdict"].as_str(), report["reasons"][0].as_str()) {
                (Some("not_run"), Some(why)) => bail!("that part did not run: {why}"),
                _ if report["part"].is_null() => bail!("it is not from `picket-lab run --part`"),
                _ => Ok((Written::deserialize(&report)?, report)),
            }
        };
        let read = |file| read(file).with_context(|| format!("cannot use {}", file.display()));
        let (parts, whole): (Vec<_>, _) = files.iter().map(read).collect::<Result<_>>()?;
        Ok(Self { parts: whole, ..merge(&parts)? })
    }
}

fn merge(parts: &[Written]) -> Result<Report> {
    let first = parts.first().context("name the report of each part")?;
    let PartOfRun { part: Part { of, .. }, run, ref expected, .. } = first.part;
    ensure!(parts.iter().all(|it| it.part.run == run), "these reports are of different runs");
    let numbers = BTreeSet::from_iter(parts.iter().map(|it| it.part.part));
    ensure!(
        [numbers.len(), parts.len()] == [usize::from(of); 2],
        "the run had {of} parts; name the report of each once"
    );

    let all = |lines: &dyn Fn(&Written) -> Option<&Vec<String>>| {
        let of_part = |it| lines(it).into_iter().flatten().map(move |line| (it, line));
        let lines = parts.iter().flat_map(of_part);
        Vec::from_iter(lines.map(|(it, line)| format!("in part {}, {line}", it.part.part)))
    };
    let find = |measure| Finding {
        value: combine(measure, parts.iter().map(|it| *it.measured.get(&measure)?)),
        examples: all(&|it| it.cases.get(&measure)),
    };
    let objections = all(&|it| Some(&it.part.objections));
    let Judgement { verdict, reasons, measured, cases } = conclude(objections, expected, find);
    let timeline = timeline(parts);
    let mut run = totals(parts);
    timeline.iter().for_each(|second| *run.seconds.entry(second.service).or_default() += 1);
    Ok(Report {
        name: first.name.clone(),
        about: first.about.clone(),
        tier: first.tier,
        verdict,
        reasons,
        measured,
        expected: expected.clone(),
        cases,
        faults: Vec::new(),
        run,
        notes: all(&|it| Some(&it.notes)),
        logs: Vec::new(),
        timeline,
        part: None,
        parts: Vec::new(),
    })
}

fn combine(measure: Measure, values: impl Iterator<Item = Option<f64>>) -> Option<f64> {
    use Measure::*;
    match measure {
        FirstForwardS | LongestGapS | UnvouchedS => values.flatten().reduce(f64::min),
        FailedByNode | PaymentsOver10S | CompletedPerS => values.sum(),
        _ if measure.is_safety() => values.sum(),
        _ if measure.is_minimum() => values.reduce(|a, b| Some(a?.min(b?)))?,
        _ => values.reduce(|a, b| Some(a?.max(b?)))?,
    }
}

fn worst(spreads: impl Iterator<Item = Spread>) -> Spread {
    let max = |a: Option<f64>, b| a.into_iter().chain(b).reduce(f64::max);
    spreads.fold(Spread::default(), |a, b| Spread {
        p50: max(a.p50, b.p50),
        p99: max(a.p99, b.p99),
        worst: max(a.worst, b.worst),
    })
}

fn totals(parts: &[Written]) -> Totals {
    let runs = || parts.iter().map(|it| &it.run);
    let most = |figure: fn(&Totals) -> f64| runs().map(figure).fold(0.0, f64::max);
    let attempts = runs().map(|it| it.attempts).sum();
    // Each part sees all that is stored, and has set that against its own attempts.
    let per_attempt = |figure: fn(&Totals) -> Option<f64>| {
        runs().find_map(|it| Some(figure(it)? * it.attempts as f64 / attempts as f64))
    };
    Totals {
        channels: runs().map(|it| it.channels).sum(),
        peers: runs().map(|it| it.peers).sum(),
        attempts,
        skipped: runs().map(|it| it.skipped).sum(),
        late_share: most(|it| it.late_share),
        attempts_per_s: runs().map(|it| it.attempts_per_s).sum(),
        settlements_per_s: runs().map(|it| it.settlements_per_s).sum(),
        wait_ms: worst(runs().map(|it| it.wait_ms)),
        own_through_ms: worst(runs().map(|it| it.own_through_ms)),
        signatures_checked: runs().map(|it| it.signatures_checked).sum(),
        messages_checked: runs().map(|it| it.messages_checked).sum(),
        superseded_messages_on_the_wire: runs().map(|it| it.superseded_messages_on_the_wire).sum(),
        bytes_compared: runs().map(|it| it.bytes_compared).sum(),
        early_acks: runs().map(|it| it.early_acks).sum(),
        store_bytes_per_attempt: per_attempt(|it| it.store_bytes_per_attempt),
        store_framing_bytes_per_attempt: per_attempt(|it| it.store_framing_bytes_per_attempt),
        lab_cpu_cores: runs().map(|it| it.lab_cpu_cores).sum(),
        machine_cores: runs().map(|it| it.machine_cores).sum(),
        set_up_s: most(|it| it.set_up_s),
        drain_s: most(|it| it.drain_s),
        audit_s: most(|it| it.audit_s),
        ..Totals::default()
    }
}

/// A second is as badly served as in its worst part.
fn timeline(parts: &[Written]) -> Vec<Second> {
    let second = |index: usize| {
        let seconds = || parts.iter().filter_map(move |it| it.timeline.get(index));
        Some(Second {
            service: seconds().map(|it| it.service).max()?,
            attempted: seconds().map(|it| it.attempted).sum(),
            completed: seconds().map(|it| it.completed).sum(),
            wait_ms: worst(seconds().map(|it| it.wait_ms)),
        })
    };
    (0..).map_while(second).collect()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Verdict;
    use crate::judge::made_up;

    const LIMITS: &str = "expect = { invalid_signatures = 0, failed_by_node = 3, \
        completed_per_s = 100, through_p99_ms = 50, longest_gap_s = 2 }";

    /// It passes, with another like it.
    fn part(part: &str, run: u64, changed: &[(Measure, Option<f64>)]) -> Written {
        let mut record = made_up::record(LIMITS);
        record.met = Some((run, record.workload.expect.clone()));
        record.workload.part = Some(part.parse().unwrap());
        let mut report = Report::of(&record);
        report.measured.extend([
            (Measure::InvalidSignatures, Some(0.0)),
            (Measure::FailedByNode, Some(1.0)),
            (Measure::CompletedPerS, Some(50.0)),
            (Measure::ThroughP99Ms, Some(40.0)),
            (Measure::LongestGapS, Some(1.0)),
        ]);
        report.measured.extend(changed.iter().copied());
        Written::deserialize(serde_json::to_value(report).unwrap()).unwrap()
    }

    #[test]
    fn the_whole_is_judged_by_sums_and_by_bounds_that_cannot_flatter() {
        for (measure, value, verdict) in [
            (Measure::LongestGapS, Some(9.0), Verdict::Passed),
            (Measure::InvalidSignatures, Some(1.0), Verdict::Failed),
            (Measure::InvalidSignatures, None, Verdict::Failed),
            (Measure::FailedByNode, Some(3.0), Verdict::Failed),
            (Measure::CompletedPerS, Some(49.0), Verdict::Failed),
            (Measure::ThroughP99Ms, Some(51.0), Verdict::Failed),
            (Measure::ThroughP99Ms, None, Verdict::Failed),
        ] {
            let whole = merge(&[part("1/2", 7, &[]), part("2/2", 7, &[(measure, value)])]).unwrap();
            assert_eq!(whole.verdict, verdict, "{measure} is {value:?}");
        }
    }

    #[test]
    fn one_invalid_part_makes_the_run_invalid() {
        let mut late = part("2/2", 7, &[]);
        late.part.objections.push("it was late".into());
        let whole = merge(&[part("1/2", 7, &[]), late]).unwrap();
        assert_eq!(whole.verdict, Verdict::Invalid);
        assert_eq!(whole.reasons, ["in part 2/2, it was late"]);
    }

    #[test]
    fn a_part_that_is_missing_repeated_or_of_another_run_is_refused() {
        for others in [&[][..], &[("1/2", 7)], &[("2/2", 8)], &[("2/2", 7), ("2/2", 7)]] {
            let parts = [("1/2", 7)].iter().chain(others).map(|(it, run)| part(it, *run, &[]));
            assert!(merge(&Vec::from_iter(parts)).is_err());
        }
    }
}
