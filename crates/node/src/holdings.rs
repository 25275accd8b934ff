//! Reads all channels at one position in the log. A forward moves two channels on two workers, so
//! only that gives a sum that the books can be checked against.

use std::sync::mpsc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_onchain::Holdings;
use picket_router::{Shard, Stock};

use crate::workers::Workers;

/// No worker waits longer than this for the others to finish their turns.
const HOLD_AT_MOST: Duration = Duration::from_millis(100);
const ATTEMPTS: usize = 5;

/// Calls `count` while every worker stands between two turns, unless they never all get there.
pub fn hold(workers: &Workers, count: &mut dyn FnMut(&Holdings)) {
    for _ in 0..ATTEMPTS {
        let (report, reports) = mpsc::channel();
        let stop = |shard| {
            let (report, (release, released)) = (report.clone(), mpsc::channel::<()>());
            workers.look(shard, move |shard: &Shard| {
                report.send(shard.stock()).ok();
                released.recv().ok();
            });
            release
        };
        let releases: Vec<_> = workers.shards().map(stop).collect();
        let give_up = Instant::now() + HOLD_AT_MOST;
        let next = |_| reports.recv_timeout(give_up.saturating_duration_since(Instant::now())).ok();
        if let Some(stocks) = workers.shards().map(next).collect() {
            return count(&Stock::join(stocks));
        }
        drop(releases);
        sleep(HOLD_AT_MOST);
    }
}
