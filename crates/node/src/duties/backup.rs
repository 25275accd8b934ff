//! Keeps the active's list of channels current. A standby's replica does that for its own.

use std::thread::sleep;
use std::time::Duration;

use picket_recovery::Keeper;

use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_secs(1);

pub fn keep(instance: &Instance, keeper: &Keeper) {
    let active = instance.active.wait();
    loop {
        sleep(LOOK_EVERY);
        let Some(tip) = active.chain.pulse().tip else { continue };
        for shard in active.workers.shards() {
            let keeper = keeper.clone();
            let looked = active.workers.ask(shard, move |shard| keeper.survey(shard.state(), tip));
            instance.runtime.block_on(looked);
        }
    }
}
