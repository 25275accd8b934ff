//! Keeps this host's list of channels current.

use std::thread::sleep;
use std::time::Duration;

use picket_channel::ChannelKey;

use crate::background;
use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_secs(1);
const FIRST_PRUNING_AFTER: Duration = Duration::from_secs(60);
/// Each time, all final closes are read.
const PRUNE_EVERY: Duration = Duration::from_secs(60 * 60);

/// Drops the channels whose closes are final. A host that was down has seen no record of them.
pub fn prune(instance: &Instance) {
    sleep(FIRST_PRUNING_AFTER);
    loop {
        instance.channel_list.drop_closed(background::report(|| finally_closed(instance)));
        sleep(PRUNE_EVERY);
    }
}

/// The channels whose closes the history has.
pub fn finally_closed(instance: &Instance) -> Vec<ChannelKey> {
    let (history, mut keys) = (instance.history.state.lock().clone(), Vec::new());
    if let Some(history) = history.filter(|history| history.is_folding()) {
        // Those before a gap are as final, and other duties report the gap.
        instance.history.archive.closes(&history, |channel, _| keys.push(ChannelKey(channel))).ok();
    }
    keys
}

/// Adds the active's channels. A standby's replica does that for its own list.
pub fn keep(instance: &Instance) {
    instance.active.wait();
    loop {
        sleep(LOOK_EVERY);
        survey(instance);
    }
}

/// Returns once the active's file has each channel that exists now, unless its disk is slow.
pub fn await_listed(instance: &Instance) {
    survey(instance);
    instance.channel_list.await_written();
}

fn survey(instance: &Instance) {
    let active = instance.active.wait();
    let Some(tip) = active.chain.pulse().tip else { return };
    for shard in active.workers.shards() {
        let keeper = instance.channel_list.clone();
        let looked = active.workers.ask(shard, move |shard| keeper.survey(shard.state(), tip));
        instance.runtime.block_on(looked);
    }
}
