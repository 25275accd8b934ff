//! Times the payments that were in flight at the takeover, by counting those that are left.
//!
//! So no payment does anything for it. The looks get rarer, and a time is long by a tenth at most, or
//! by the shortest pause.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_api::proto::picket::TakeoverCost;
use picket_router::Shard;

use crate::instance::Instance;

const SHORTEST_PAUSE: Duration = Duration::from_millis(50);
/// What is still in flight by then is held by a later node.
const GIVE_UP_AFTER: Duration = Duration::from_secs(300);

pub fn measure(instance: &Arc<Instance>, began: Instant) {
    let workers = &instance.active.wait().workers;
    let count = |shard: &Shard, _: &mut _| (shard.stats().inherited, shard.inherited_left());
    let mut reached = 0;
    while reached < TakeoverCost::PERCENTS.len() && began.elapsed() < GIVE_UP_AFTER {
        sleep(SHORTEST_PAUSE.max(began.elapsed() / 10));
        let Some(counts) = workers.visit_each(GIVE_UP_AFTER, count) else { return };
        let (all, left) = counts.iter().fold((0, 0), |sum, it| (sum.0 + it.0, sum.1 + it.1));
        if all == 0 {
            return;
        }
        let has_ended = |percent: &&u64| 100 * (all - left) >= **percent * all;
        reached = TakeoverCost::PERCENTS.iter().filter(has_ended).count();
        let after_ms = began.elapsed().as_millis() as u64;
        instance.health.inherited_ended_after_ms.lock().resize(reached, after_ms);
    }
}
