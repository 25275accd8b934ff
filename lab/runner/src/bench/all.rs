//! The figures of `docs/performance.md`, in parts that can run apart.

use std::fs;
use std::time::Instant;

use anyhow::{Result, ensure};
use clap::{Parser, ValueEnum};

use super::rate::Search;
use super::takeovers::Series;
use super::trial::Trials;
use super::workloads;

const TARGETS: [&str; 8] = [
    "internet",
    "host-loss",
    "peak",
    "capacity",
    "uplink",
    "flapping-uplink",
    "host-gone",
    "slow-disks",
];
/// Their targets are for hosts of [`BACKLOG_CORES`].
const BACKLOGS: [&str; 3] = ["freeze-16000", "freeze-even", "backlog"];
const BACKLOG_CORES: u16 = 4;
const ZONES: [&str; 12] = [
    "zones",
    "zones-slow-move",
    "zones-no-move",
    "zones-entry-loss",
    "zones-proxy",
    "zones-proxy-loss",
    "zones-proxy-standby-loss",
    "zones-proxy-two-losses",
    "zones-own-loss",
    "zones-own-standby-loss",
    "zones-own-two-losses",
    "two-at-once",
];
/// Faults that are not clean, judged over payments, and traffic that is hard on the limits.
const HARD: [&str; 13] = [
    "exchanges",
    "anycast",
    "crashes",
    "reboots",
    "pauses",
    "many-wallets",
    "lossy",
    "grey",
    "stuck-address",
    "busy",
    "hot-peers",
    "long-holds",
    "probe-storm",
];
const OTHERS: [&str; 8] =
    ["regions", "nearby", "crash", "handover", "refusing-peers", "fleet", "soak", "aged"];

/// The workloads that have a target for speed or size.
pub fn speed_workloads() -> Vec<&'static str> {
    [&TARGETS[..], &ZONES, &HARD, &BACKLOGS, &OTHERS].concat()
}

#[derive(Clone, Copy, ValueEnum, strum::Display)]
#[strum(serialize_all = "kebab-case")]
enum Part {
    /// The workloads of the main targets: 15 minutes
    Targets,
    /// Three routed zones, in each layout and with arbiters: 13 minutes
    Zones,
    /// The hard cases: 45 minutes
    Hard,
    /// Twenty takeovers of each kind, with and without a floating address: 11 minutes
    Takeovers,
    /// The backlogs on four cores, and the other workloads with a target: 13 minutes
    Others,
    /// The highest rate on four and on eight cores: 13 minutes
    Rate,
}

#[derive(clap::Args)]
pub struct All {
    /// The parts to run [default: all, in this order]
    parts: Vec<Part>,
}

impl Part {
    fn run(self, trials: &Trials) -> Result<String> {
        match self {
            Self::Targets => workloads(trials, &TARGETS),
            Self::Zones => workloads(trials, &ZONES),
            Self::Hard => workloads(trials, &HARD),
            Self::Takeovers => parsed::<Series>("").run(trials),
            Self::Others => {
                let backlogs = workloads(&trials.with("--node-cores", BACKLOG_CORES), &BACKLOGS)?;
                let others = workloads(trials, &OTHERS)?;
                Ok(format!("On {BACKLOG_CORES} cores:\n\n{backlogs}\nOn all:\n\n{others}"))
            }
            Self::Rate => parsed::<Search>("--cores 4,8 --from 2500").run(trials),
        }
    }
}

fn parsed<T: Parser>(options: &str) -> T {
    T::parse_from(["picket-lab"].into_iter().chain(options.split_whitespace()))
}

impl All {
    /// Saves each part's tables as it ends. One that cannot run does not stop the rest.
    pub fn run(self, trials: &Trials) -> Result<()> {
        let parts = if self.parts.is_empty() { Part::value_variants() } else { &self.parts };
        let (mut text, mut complete) = (String::new(), true);
        for part in parts {
            let (began, tables) = (Instant::now(), part.run(trials));
            complete &= tables.is_ok();
            let tables = tables.unwrap_or_else(|error| format!("Not measured: {error:#}\n"));
            let minutes = began.elapsed().as_secs_f64() / 60.0;
            let section = format!("## {part}\n\n{tables}\nIt took {minutes:.1} minutes.\n\n");
            fs::write(trials.out.join(format!("{part}.md")), &section)?;
            text += &section;
        }
        println!(
            "\n{text}These tables, the reports and the plots are in {}.",
            trials.out.display()
        );
        ensure!(complete, "a part could not be run; see \"Not measured\" above");
        Ok(())
    }
}
