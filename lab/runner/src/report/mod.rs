//! A run's report: as JSON, as text and as a page.

mod bars;
mod faults;
mod merge;
mod page;
mod phases;
pub mod plot;
mod text;
mod totals;
mod waits;

use std::collections::BTreeMap;
use std::path::Path;

use anyhow::{Context, Result};
use serde::Serialize;
use strum::IntoEnumIterator;

use self::faults::FaultReport;
use self::merge::PartOfRun;
pub(crate) use self::totals::Spread;
use self::totals::{Second, Totals};
use crate::judge::{Judgement, judge, objections};
use crate::record::Record;
use crate::workload::Tier;
use crate::{Measure, Verdict};

/// What came of one run. `docs/internals/lab.md` describes its JSON form.
#[derive(Debug, Serialize)]
pub struct Report {
    name: String,
    about: String,
    tier: Option<Tier>,
    /// How the run ended.
    pub verdict: Verdict,
    /// Why it did not pass.
    pub reasons: Vec<String>,
    /// Every field of `[expect]`, expected or not. `None` where nothing was measured.
    pub measured: BTreeMap<Measure, Option<f64>>,
    expected: BTreeMap<Measure, f64>,
    /// What each safety check counted, expected or not: the first 1,000 cases.
    pub cases: BTreeMap<Measure, Vec<String>>,
    /// The faults, in order.
    pub faults: Vec<FaultReport>,
    /// Figures for the whole run.
    pub run: Totals,
    /// What else happened.
    pub notes: Vec<String>,
    /// The last lines that Picket logged on each host.
    pub logs: Vec<String>,
    timeline: Vec<Second>,
    #[serde(skip_serializing_if = "Option::is_none")]
    part: Option<PartOfRun>,
    /// The reports that this one was merged from.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    parts: Vec<serde_json::Value>,
}

impl Report {
    /// Notes beyond these are only counted.
    const MOST_NOTES: usize = 200;

    pub(crate) fn of(record: &Record) -> Self {
        let Judgement { verdict, reasons, measured, cases } = judge(record);
        let mut notes = record.notes.clone();
        if notes.len() > Self::MOST_NOTES {
            // The harness's own notes come last, and stay.
            let dropped =
                notes.drain(Self::MOST_NOTES / 2..notes.len() - Self::MOST_NOTES / 2).len();
            notes.push(format!("{dropped} more notes are left out"));
        }
        Self {
            name: record.workload.name.clone(),
            about: record.workload.about.clone(),
            tier: record.workload.tier,
            verdict,
            reasons,
            measured,
            expected: record.workload.expect.clone(),
            cases,
            faults: record.faults.iter().map(|fault| FaultReport::of(record, fault)).collect(),
            run: Totals::of(record),
            notes,
            logs: record.logs.clone(),
            timeline: totals::timeline(record),
            part: record.workload.part.zip(record.met.clone()).map(|(part, (run, expected))| {
                PartOfRun { part, run, expected, objections: objections(record) }
            }),
            parts: Vec::new(),
        }
    }

    /// The report of a workload that was refused or could not be set up.
    pub fn not_run(error: &anyhow::Error) -> Self {
        Self {
            name: String::new(),
            about: String::new(),
            tier: None,
            verdict: Verdict::NotRun,
            reasons: vec![format!("{error:#}")],
            measured: Measure::iter().map(|measure| (measure, None)).collect(),
            expected: BTreeMap::new(),
            cases: BTreeMap::new(),
            faults: Vec::new(),
            run: Totals::default(),
            notes: Vec::new(),
            logs: Vec::new(),
            timeline: Vec::new(),
            part: None,
            parts: Vec::new(),
        }
    }

    /// The process's exit status for this verdict.
    pub fn exit_code(&self) -> u8 {
        match self.verdict {
            Verdict::Passed => 0,
            Verdict::Failed => 1,
            Verdict::Invalid | Verdict::NotRun => 2,
        }
    }

    /// Writes the JSON to `path`, and the page beside it with the extension `html`.
    pub fn write(&self, path: &Path) -> Result<()> {
        let write = |path: &Path, text: String| {
            path.parent()
                .map_or(Ok(()), std::fs::create_dir_all)
                .and_then(|()| std::fs::write(path, text))
                .with_context(|| format!("cannot write {}", path.display()))
        };
        write(path, serde_json::to_string_pretty(self)? + "\n")?;
        if path.is_file() && path.extension() != Some("html".as_ref()) {
            write(&path.with_extension("html"), page::render(self)?)?;
        }
        Ok(())
    }

    /// Each measure that was taken or expected: its name, value, limit, and whether it holds.
    fn rows(&self) -> impl Iterator<Item = [String; 4]> {
        self.measured.iter().filter_map(|(measure, value)| {
            let limit = self.expected.get(measure);
            let sign = if measure.is_minimum() { '≥' } else { '≤' };
            let holds = |limit: &f64| if measure.holds(*value, *limit) { "ok" } else { "FAILED" };
            (value.is_some() || limit.is_some()).then(|| {
                [
                    measure.to_string(),
                    figure(*value),
                    limit.map_or_else(String::new, |limit| format!("{sign} {limit}")),
                    limit.map_or("", holds).into(),
                ]
            })
        })
    }
}

/// A figure for a reader.
pub(crate) fn figure(value: Option<f64>) -> String {
    match value {
        None => "none".into(),
        Some(x) if x.fract() == 0.0 || x >= 100.0 => format!("{x:.0}"),
        Some(x) if (0.99..1.0).contains(&x) => format!("{x:.5}"),
        Some(x) => format!("{x:.3}"),
    }
}
