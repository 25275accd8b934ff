//! The schedule of cheats.
//!
//! A state is revoked once the store has its secret. Until then the node may never learn the
//! secret, and a broadcast is an ordinary close, which nobody could punish.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};
use std::sync::mpsc::Sender;

use picket_peers::ChannelIndex;
use rand::seq::SliceRandom;

use super::{Clock, Input};
use crate::load::population::Population;
use crate::load::seed::Purpose;
use crate::record::Cheat;
use crate::{Cluster, Workload};

/// Has peers cheat at their times, and returns why any could not.
pub fn broadcast(
    cluster: &Cluster,
    workload: &Workload,
    population: &Population,
    clock: Clock,
    inputs: &Sender<Input>,
) -> Vec<String> {
    let (mut cheaters, mut refusals) = (HashSet::new(), Vec::new());
    for (index, cheats) in workload.cheats.iter().enumerate() {
        clock.sleep_until(cheats.at_s);
        let reports = cluster.swarm.channels();
        let revoked = |committed: &HashMap<_, u64>, channel: usize| {
            committed.get(&cluster.channels[channel].channel_id).copied().unwrap_or(u64::MAX)
        };
        let committed = cluster.testbed.committed_revocations();
        let of_class = population.channels_of_class(workload.class_index(&cheats.class));
        let mut channels: Vec<usize> = of_class.filter(|c| reports[*c].closure.is_none()).collect();
        channels.shuffle(&mut workload.seed.rng(Purpose::Cheats, index));
        // The sort is stable, so the channels that have enough states keep their random order.
        channels.sort_by_key(|&c| {
            Reverse(reports[c].revoked_states.min(revoked(&committed, c)).min(cheats.states_back))
        });
        let one_each =
            channels.into_iter().filter(|c| cheaters.insert(population.channels[*c].peer));
        for channel in one_each.take(cheats.peers) {
            inputs.send(Input::Cheating(Cheat { at: clock.now(), channel, punished: None })).ok();
            let cheat = picket_peers::Cheat {
                channel: ChannelIndex(channel),
                states_back: cheats.states_back,
                with_htlcs: false,
                second_stage: false,
            };
            let states = revoked(&cluster.testbed.committed_revocations(), channel);
            if let Err(error) = cluster.swarm.cheat_among(states, cheat) {
                refusals.push(format!("a cheat at {} s did not take effect: {error}", cheats.at_s));
            }
        }
    }
    refusals
}
