//! How much of the history a host holds, for its operator.

use std::time::Duration;

use crate::segment::SEGMENT_BYTES;
use crate::{History, Stock};

/// How much a host holds of the history that the log no longer carries.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Holding {
    /// How many such segments are not folded.
    pub segments: u64,
    /// Those that this host has yet to check or to copy.
    pub missing: u64,
    /// Those of which each of the three hosts has said that it has no good copy.
    pub lost: u64,
    /// How many segments are folded.
    pub folded: u64,
    /// How many from level 1 are due to be.
    pub unconverted: u64,
    /// Why it cannot fold the next.
    pub fold_fault: Option<String>,
    /// What it holds of their runs.
    pub runs: Stock,
    /// Why its disk keeps no more.
    pub fault: Option<String>,
}

impl Holding {
    /// Whether another host's disk can go, and take no file with it.
    pub fn is_complete(&self) -> bool {
        self.missing + self.runs.missing == 0 && self.fault.is_none()
    }

    /// About the size of all that it should hold.
    pub fn bytes(&self) -> u64 {
        self.runs.bytes + self.segments * SEGMENT_BYTES as u64
    }

    /// About how much of that it has yet to check or to copy.
    pub fn missing_bytes(&self) -> u64 {
        self.runs.missing_bytes + self.missing * SEGMENT_BYTES as u64
    }

    /// What the operator should know.
    pub fn remarks(&self) -> impl Iterator<Item = String> {
        const KEEP: &str = "keep the other hosts' disks until it has";
        let Self { segments, missing, lost, runs, fault, .. } = self;
        let copying = (runs.missing > 0).then(|| {
            let [left, all] =
                [runs.missing_bytes.max(1), runs.bytes].map(|it| it.div_ceil(1_000_000));
            let time = runs.time_left.map(|it| format!(", for about {}", roughly(it)));
            let (time, all) = (time.unwrap_or_default(), all.max(left));
            format!("it has yet to copy {left} of {all} MB of history{time}; {KEEP}")
        });
        let missing = (*missing > 0).then(|| {
            format!("it has yet to check or copy {missing} of {segments} history segments; {KEEP}")
        });
        let lost = [(*lost, "segments"), (runs.lost, "runs")].map(|(count, files)| {
            (count > 0).then(|| {
                format!(
                    "{count} history {files} are lost on all three hosts; restore them from a copy"
                )
            })
        });
        let converting = (self.unconverted > 0).then(|| {
            let left = self.unconverted;
            format!("{left} history segments are yet to be converted, which takes all three hosts")
        });
        let stuck =
            self.fold_fault.as_ref().map(|why| format!("it cannot fold its history: {why}"));
        [fault.clone(), copying.or(missing)]
            .into_iter()
            .chain(lost)
            .chain([stuck.or(converting)])
            .flatten()
    }
}

fn roughly(time: Duration) -> String {
    match time.as_secs() + 1 {
        seconds @ ..120 => format!("{seconds} s"),
        seconds @ ..7_200 => format!("{} min", seconds / 60),
        seconds => format!("{:.1} h", seconds as f64 / 3_600.0),
    }
}

impl History {
    /// About what all of it takes on a disk, had nothing been pruned. Runs are a tenth larger than segments.
    pub fn bytes_to_date(&self) -> u64 {
        (self.tip.number * SEGMENT_BYTES as u64 + self.open.len() as u64) * 11 / 10
    }
}
