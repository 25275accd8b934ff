//! One line a second about the run.

use crate::record::{Payment, Record};
use crate::{Cluster, Seconds};

#[derive(Default)]
pub struct Progress {
    /// Since the last line.
    completed: usize,
    failed: usize,
    faults_printed: usize,
}

impl Progress {
    pub fn count(&mut self, ended: &Payment) {
        *(if ended.completed() { &mut self.completed } else { &mut self.failed }) += 1;
    }

    pub fn print(&mut self, now: Seconds, pending: usize, record: &Record, cluster: &Cluster) {
        for fault in &record.faults[self.faults_printed..] {
            println!("{:7.1} s  >>> {}", fault.at, fault.describe());
        }
        let Self { completed, failed, .. } = *self;
        let stage = if now < record.workload.duration_s { "load " } else { "drain" };
        let active =
            cluster.testbed.epochs().last().map_or("unseen".into(), |it| it.host.to_string());
        println!(
            "{now:5.0} s  {stage}  active {active}  completed {completed:5}  failed {failed:3}  \
             pending {pending:5}"
        );
        *self = Self { faults_printed: record.faults.len(), ..Self::default() };
    }
}
