//! The crypto floor: what the node's curve operations would cost if it did nothing else.
//!
//! The counts are the node's own, so the figure is reported and never judged. Each kind is timed
//! here throughout the load, so that it meets the same clock speeds and busy cores as the node.

use std::time::Duration;

use cpu_time::ThreadTime;
use picket_channel::curve::Operation;

use super::Clock;
use crate::{Cluster, Seconds, Workload};

const SAMPLE_EVERY: Seconds = 0.25;
/// Enough that the first, with its cold caches, counts for little.
const SAMPLE_SIZE: u32 = 64;

/// The floor over the load. `None` with faults, because a takeover starts the counts afresh.
pub fn measure(cluster: &Cluster, workload: &Workload, clock: Clock) -> Option<Seconds> {
    if !workload.faults.is_empty() {
        return None;
    }
    let mut kinds = Operation::ALL.map(|operation| (operation.sample(), Duration::ZERO));
    clock.sleep_until(0.0);
    let (before, mut timed) = (counts(cluster)?, 0);
    while clock.now() < workload.duration_s {
        for (sample, spent) in &mut kinds {
            let start = ThreadTime::now();
            (0..SAMPLE_SIZE).for_each(|_| sample());
            *spent += start.elapsed();
        }
        timed += SAMPLE_SIZE;
        clock.sleep_until(workload.duration_s.min(clock.now() + SAMPLE_EVERY));
    }
    let done = counts(cluster)?.into_iter().zip(before).map(|(after, before)| after - before);
    let each = kinds.iter().map(|(_, spent)| spent.as_secs_f64() / f64::from(timed.max(1)));
    done.zip(each).map(|(count, cost)| (count >= 0.0).then_some(count * cost)).sum()
}

/// The active instance's count of each operation, if it exports them.
fn counts(cluster: &Cluster) -> Option<Vec<f64>> {
    let names = Operation::ALL.map(|it| format!("picket_curve_{}_operations_total", it.name()));
    cluster.metrics(&names)
}
