//! Keeps the log short: logs an image of everything, a little at a time, then lets the log trim.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_router::Shard;

use crate::active::Active;
use crate::instance::Instance;

const CHECK_EVERY: Duration = Duration::from_millis(100);

/// Images are paced, so that a payment's commit never queues behind many of them.
const STEP_EVERY: Duration = Duration::from_millis(2);
const IMAGE_BYTES_PER_MS: usize = 8 << 10;
const MAX_STEP_BYTES: usize = 512 << 10;

pub fn keep(instance: &Arc<Instance>) {
    let active = instance.active.wait();
    let log = &active.journal.log;
    log.set_quota(instance.config.store.quota_mb << 20);
    loop {
        sleep(CHECK_EVERY);
        if log.wants_checkpoint() {
            let mark = log.begin_checkpoint();
            let bytes = active.journal.checkpoint_history()
                + active.chain.checkpoint() as usize
                + active.floating.as_ref().map_or(0, |floating| floating.append_image() as usize)
                + checkpoint_shards(instance, active);
            log.finish_checkpoint(mark, bytes as u64);
        }
    }
}

fn checkpoint_shards(instance: &Instance, active: &Active) -> usize {
    let mut total = 0;
    for shard in active.workers.shards() {
        active.workers.tell(shard, Shard::begin_checkpoint);
        let mut last_step = Instant::now();
        loop {
            sleep(STEP_EVERY);
            while active.journal.log.gate().state() != picket_log::GateState::Open {
                sleep(CHECK_EVERY);
            }
            // A busy worker answers late, and then takes a larger step.
            let waited = std::mem::replace(&mut last_step, Instant::now()).elapsed();
            let budget = (waited.as_millis() as usize * IMAGE_BYTES_PER_MS).min(MAX_STEP_BYTES);
            let step = active.workers.ask(shard, move |shard| shard.continue_checkpoint(budget));
            match instance.runtime.block_on(step) {
                0 => break,
                bytes => total += bytes,
            }
        }
    }
    total
}
