//! How much of a full-size workload this machine can carry.

use std::thread::available_parallelism;

use anyhow::{Context, Result};

/// The cores and open files that the three hosts and 4,000 channels' peers need between them.
const CORES: f64 = 16.0;
const OPEN_FILES: f64 = 8_192.0;

/// Raises the limit on open files as far as it goes, and returns it.
pub(crate) fn open_files() -> Result<u64> {
    rlimit::increase_nofile_limit(u64::MAX).context("cannot raise the limit on open files")
}

/// The share of a 4,000-channel workload to run here, and a sentence that says so.
pub fn affordable_scale() -> (f64, String) {
    let cores = available_parallelism().map_or(1, usize::from);
    let open_files = open_files().unwrap_or(1_024);
    // One core goes to what every run has: three store members, three instances and the audit.
    let share = ((cores as f64 - 1.0) / (CORES - 1.0)).min(open_files as f64 / OPEN_FILES);
    let share = ((share * 20.0).floor() / 20.0).clamp(0.05, 1.0);
    let machine = format!("This machine has {cores} cores and allows {open_files} open files");
    let sentence = match share < 1.0 {
        true => format!("{machine}: runs are scaled down to {:.0}% of their size.", share * 100.0),
        false => format!("{machine}: runs are at full size."),
    };
    (share, sentence)
}
