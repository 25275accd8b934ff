//! Keeps the amounts of a false block from overflowing the node's sums.
//!
//! A stranger can pass one large coin through any number of a close's outputs, so only these count:
//! what is unspent at one time, what one transaction spends, and what the node itself gets or spends.

use std::collections::{HashMap, HashSet};

use bitcoin::amount::CheckedSum;
use bitcoin::{Amount, Block, OutPoint};
use picket_channel::Height;

use crate::State;
use crate::books::outputs;
use crate::fundings::Fundings;
use crate::wallet::Wallet;

/// Whether all that concerns the node would be no more coins than there are, after `block`.
pub(crate) fn is_plausible(
    block: &Block,
    height: Height,
    state: &State,
    fundings: &Fundings,
    wallet: &Wallet,
) -> bool {
    // The outputs of closes and their descendants, each with whether it counts.
    let mut followed = HashMap::<OutPoint, (Amount, bool)>::new();
    for trail in state.trails.values() {
        let second = trail.second_stage().map(|(at, output, _)| (at, output));
        followed.extend(trail.outputs().chain(second).map(|(at, output)| {
            (at, (output.value, trail.spends.get(&at).is_none_or(|spend| spend.pays_us)))
        }));
    }
    let mut counted = Vec::from_iter(wallet.coins().iter().map(|coin| coin.value));
    let spliced = HashSet::<_>::from_iter(state.splices.all().map(|(_, _, it)| it.outpoint));
    let mut new_coins = HashMap::new();
    for tx in state.matured_by(height).into_iter().chain(&block.txdata) {
        let (mut spent, mut is_own, mut is_followed) = (Vec::new(), false, false);
        for at in tx.input.iter().map(|input| input.previous_output) {
            if let Some(value) = wallet.value_of(&at).or(new_coins.get(&at).copied()) {
                spent.push(value);
                is_own = true;
            } else if let Some((value, counts)) = followed.get_mut(&at) {
                spent.push(*value);
                (*counts, is_followed) = (false, true);
            } else {
                is_followed |= fundings.at(at).next().is_some() || spliced.contains(&at);
            }
        }
        let Some(spent) = sum(spent) else { return false };
        if is_own || is_followed && tx.output.iter().all(|output| wallet.is_change(output)) {
            counted.push(spent);
        }
        if is_own || is_followed || wallet.received(tx) > Amount::ZERO {
            for (at, output) in outputs(tx) {
                if wallet.owns(output) {
                    new_coins.insert(at, output.value);
                } else if is_own {
                    counted.push(output.value);
                } else if is_followed {
                    followed.insert(at, (output.value, true));
                }
            }
        }
    }
    let followed = followed.into_values().filter_map(|(value, counts)| counts.then_some(value));
    sum(counted.into_iter().chain(new_coins.into_values()).chain(followed)).is_some()
}

fn sum(amounts: impl IntoIterator<Item = Amount>) -> Option<Amount> {
    amounts.into_iter().checked_sum().filter(|sum| *sum <= Amount::MAX_MONEY)
}
