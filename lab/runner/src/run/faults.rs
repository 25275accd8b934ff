//! The fault schedule, and the readings that must be taken while the cluster is still whole.

use std::sync::mpsc::Sender;

use picket_testbed::{Audit, Struck, Usage};

use super::{Clock, Input, audit};
use crate::record::{Balances, Fault};
use crate::{Cluster, Seconds, Workload};

/// How long before data is destroyed the books are read.
const READING_TIME: Seconds = 0.5;
/// How often to ask for faults that the lab did not cause.
const OUTSIDE_POLL: Seconds = 0.005;

pub struct Readings {
    pub usage_at_start: Usage,
    /// At the end of the load, or before data was destroyed.
    pub usage_at_end: Usage,
    pub before_data_loss: Option<(anyhow::Result<Balances>, Audit)>,
}

/// Strikes each fault at its time, and ends them all with the load.
pub fn strike(
    cluster: &Cluster,
    workload: &Workload,
    clock: Clock,
    inputs: &Sender<Input>,
) -> Readings {
    let testbed = &cluster.testbed;
    testbed.begin_load(clock.0);
    let usage_at_start = testbed.usage();
    let (mut before_data_loss, mut usage_at_end) = (None, None);
    for faults in workload.faults.chunk_by(|a, b| a.at_s == b.at_s) {
        if before_data_loss.is_none() && faults.iter().any(|fault| fault.safety_only) {
            clock.sleep_until(faults[0].at_s - READING_TIME);
            let balances = audit::read_books(cluster, clock);
            clock.sleep_until(faults[0].at_s);
            usage_at_end = Some(testbed.usage());
            before_data_loss = Some((balances, testbed.audit()));
        }
        clock.sleep_until(faults[0].at_s);
        inputs.send(Input::Struck(testbed.inject(faults))).ok();
    }
    // On attached hosts, faults come from outside.
    let mut known = testbed.faults().len();
    while workload.faults.is_empty() && clock.now() < workload.duration_s {
        clock.sleep_until(workload.duration_s.min(clock.now() + OUTSIDE_POLL));
        for struck in testbed.faults().split_off(known) {
            known += 1;
            inputs.send(Input::Struck(vec![struck])).ok();
        }
    }
    clock.sleep_until(workload.duration_s);
    let usage_at_end = usage_at_end.unwrap_or_else(|| testbed.usage());
    testbed.end_faults();
    Readings { usage_at_start, usage_at_end, before_data_loss }
}

/// A fault as the record keeps it.
pub fn recorded(struck: &Struck, clock: Clock) -> Fault {
    Fault {
        asked: struck.fault,
        at: clock.seconds(struck.at),
        in_force: clock.seconds(struck.at + struck.onset),
        undone: struck.ended.map(|at| clock.seconds(at)),
        hosts: struck.hosts.clone(),
        silences: struck.silences_connections,
        notes: struck.notes.clone(),
    }
}
