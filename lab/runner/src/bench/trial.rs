//! One run of a benchmark, in a process of its own so that none inherits another's memory.

use std::collections::BTreeMap;
use std::fs;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;

use crate::report::plot::Plot;
use crate::{Measure, Seconds, Verdict};

pub struct Trials {
    pub out: PathBuf,
    pub workloads: PathBuf,
    pub options: Vec<String>,
}

/// A workload file that is being changed.
pub struct Draft(pub toml::Table);

/// The part of a report that the benchmarks read.
#[derive(Deserialize)]
pub struct Trial {
    pub verdict: Verdict,
    pub reasons: Vec<String>,
    pub measured: BTreeMap<Measure, Option<f64>>,
    pub faults: Vec<Outage>,
    pub timeline: Vec<Second>,
}

#[derive(Deserialize)]
pub struct Outage {
    pub struck_s: Seconds,
    pub first_forward_s: Option<Seconds>,
    pub resume_p99_s: Option<Seconds>,
    pub outage_s: Option<Seconds>,
}

#[derive(Deserialize)]
pub struct Second {
    pub attempted: f64,
    pub completed: f64,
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

    /// Replaces or adds fields of `[expect]`.
    pub fn expecting(mut self, limits: toml::Table) -> Self {
        let expect = self.0.entry("expect").or_insert(toml::Table::new().into());
        expect.as_table_mut().expect("the file was checked").extend(limits);
        self
    }
}

impl Trials {
    pub fn run(&self, name: &str, workload: &Draft, node_cores: Option<u16>) -> Result<Trial> {
        let [file, report] = ["toml", "json"].map(|kind| self.out.join(format!("{name}.{kind}")));
        let mut fields = workload.0.clone();
        // The lab cannot read another node's books, and what is not measured never passes.
        if self.options.iter().any(|option| option.starts_with("--other-node"))
            && let Some(toml::Value::Table(expect)) = fields.get_mut("expect")
        {
            expect.remove("balance_mismatches");
        }
        fs::write(&file, fields.to_string())?;
        println!("\n== {name}");
        let mut command = Command::new(std::env::current_exe()?);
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
