//! One run of a benchmark, in a process of its own so that none inherits another's memory.

use std::collections::BTreeMap;
use std::fmt::Display;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::report::plot::Plot;
use crate::report::{Spread, figure};
use crate::{Measure, Seconds, Verdict};

#[derive(Clone)]
pub struct Trials {
    pub lab: PathBuf,
    pub out: PathBuf,
    pub workloads: PathBuf,
    pub options: Vec<String>,
}

/// A workload file that is being changed.
pub struct Draft(pub toml::Table);

/// The part of a report that the benchmarks read. An earlier lab's may lack some figures.
#[derive(Deserialize)]
pub struct Trial {
    pub verdict: Verdict,
    pub reasons: Vec<String>,
    pub measured: BTreeMap<Measure, Option<f64>>,
    pub faults: Vec<Outage>,
    pub timeline: Vec<Second>,
    pub run: Totals,
    pub notes: Vec<String>,
}

#[derive(Deserialize)]
pub struct Totals {
    pub channels: usize,
    #[serde(default)]
    pub own_through_ms: Spread,
    pub store_bytes_per_attempt: Option<f64>,
    pub store_framing_bytes_per_attempt: Option<f64>,
    pub node_cpu_to_crypto_floor: Option<f64>,
}

#[derive(Deserialize)]
pub struct Outage {
    pub struck_s: Seconds,
    pub clock_start_s: Seconds,
    pub takeovers_after_s: Vec<Seconds>,
    pub first_forward_s: Option<Seconds>,
    pub resume_p99_s: Option<Seconds>,
    #[serde(default)]
    pub added_wait_s: Spread,
    pub outage_s: Option<Seconds>,
}

#[derive(Deserialize)]
pub struct Second {
    pub attempted: f64,
    pub completed: f64,
}

impl Trial {
    /// The verdict and its reasons, without their examples.
    pub fn outcome(&self) -> String {
        let reasons = self.reasons.iter().filter_map(|reason| reason.split(';').next());
        match self.verdict {
            Verdict::Passed => self.verdict.to_string(),
            _ => format!("**{}**: {}", self.verdict, reasons.collect::<Vec<_>>().join("; ")),
        }
    }

    pub fn figures(&self, measures: &[Measure]) -> Vec<String> {
        measures
            .iter()
            .map(|measure| figure(self.measured.get(measure).copied().flatten()))
            .collect()
    }
}

impl Draft {
    pub fn read(trials: &Trials, name: &str) -> Result<Self> {
        let path = trials.workloads.join(format!("{name}.toml"));
        crate::Workload::read(&path)?;
        Ok(Self(fs::read_to_string(path)?.parse()?))
    }

    /// Replaces top-level keys.
    pub fn with(mut self, overrides: toml::Table) -> Self {
        self.0.extend(overrides);
        self
    }

    /// Replaces the load with a steady one.
    pub fn steady(self, rate: f64, seconds: Seconds) -> Self {
        self.with(toml::toml! {
            duration_s = seconds
            phases = [{ until_s = seconds, rate_per_s = rate }]
        })
    }

    /// Replaces or adds fields of `[expect]`.
    pub fn expecting(mut self, limits: toml::Table) -> Self {
        let expect = self.0.entry("expect").or_insert(toml::Table::new().into());
        expect.as_table_mut().expect("the file was checked").extend(limits);
        self
    }
}

impl Trials {
    /// These trials with one more option for each run, unless they have it already.
    pub fn with(&self, option: &str, value: impl Display) -> Self {
        let mut trials = self.clone();
        if !self.has(option) {
            trials.options.push(format!("{option}={value}"));
        }
        trials
    }

    fn has(&self, option: &str) -> bool {
        self.options.iter().any(|given| given.starts_with(option))
    }

    pub fn run(&self, name: &str, workload: &Draft, node_cores: Option<u16>) -> Result<Trial> {
        let [file, report] = ["toml", "json"].map(|kind| self.out.join(format!("{name}.{kind}")));
        let mut fields = workload.0.clone();
        // The lab cannot read another node's books, and what is not measured never passes.
        if self.has("--other-node")
            && let Some(toml::Value::Table(expect)) = fields.get_mut("expect")
        {
            expect.remove("balance_mismatches");
        }
        fs::write(&file, fields.to_string())?;
        println!("\n== {}", file.display());
        let mut command = Command::new(&self.lab);
        command.arg("run").arg(&file).arg("--report").arg(&report).args(&self.options);
        command.args(node_cores.map(|cores| format!("--node-cores={cores}")));
        fs::remove_file(&report).ok();
        command.status()?;
        let text = fs::read_to_string(&report).with_context(|| format!("{name} left no report"))?;
        let trial: Trial = serde_json::from_str(&text)?;
        ensure!(
            trial.verdict != Verdict::NotRun,
            "{name} was not run: {}",
            trial.reasons.join("; ")
        );
        Ok(trial)
    }

    pub fn plot(&self, name: &str, plot: Plot) -> Result<()> {
        Ok(fs::write(self.out.join(format!("{name}.svg")), plot.to_svg()?)?)
    }
}
