//! What the wallet can expect back from its unconfirmed transactions.
//!
//! They can form chains: a child spends a payment's change, and a claim a coin that only some
//! sources have in a block.

use std::collections::{HashMap, HashSet};

use bitcoin::secp256k1::constants::PUBLIC_KEY_SIZE;
use bitcoin::{Amount, OutPoint, TxIn, Txid};

use super::Running;
use crate::State;
use crate::books::outputs;
use crate::state::Attempt;

type Live<'a> = HashMap<&'a Txid, &'a Attempt>;

/// An unconfirmed transaction of ours, and the values of the wallet's outputs around it.
pub(super) struct Awaited<'a> {
    pub attempt: &'a Attempt,
    /// Those that it spends.
    pub put_in: Vec<Amount>,
    /// Those that it makes, and that another such transaction spends.
    pub passed_on: Vec<Amount>,
    /// The rest of those that it makes.
    pub unspent: Vec<Amount>,
}

impl Running {
    /// The attempts that can all confirm together.
    pub(super) fn awaited_attempts<'a>(
        &self,
        state: &'a State,
        stranded: &HashSet<Txid>,
    ) -> Vec<Awaited<'a>> {
        let mut live = Vec::from_iter(state.live_attempts().filter(|(_, it)| {
            stranded.is_empty() || !stranded.contains(&it.package[0].compute_txid())
        }));
        let (mut spent, mempools) = (HashSet::new(), self.follower.mempools());
        live.sort_by_cached_key(|(_, attempt)| mempools.replace_parent(&attempt.package));
        // Of those that share a coin, only one can confirm.
        live.retain(|(_, attempt)| {
            let is_first = attempt.inputs().all(|input| !spent.contains(&input));
            spent.extend(attempt.inputs().filter(|_| is_first));
            is_first
        });
        let (mut live, mut before) = (Live::from_iter(live), Live::new());
        while live.len() != before.len() {
            before = live.clone();
            live.retain(|_, attempt| !self.is_orphan(attempt, &before, state));
        }

        let spent = HashSet::<_>::from_iter(live.values().flat_map(|attempt| attempt.inputs()));
        let own_value = |coin: OutPoint| match live.get(&coin.txid) {
            Some(parent) => (parent.tx().output.get(coin.vout as usize))
                .filter(|output| self.wallet.owns(output))
                .map(|output| output.value),
            None => self.wallet.value_of(&coin),
        };
        let awaited = live.values().map(|&attempt| {
            let (mut passed_on, mut unspent) = (Vec::new(), Vec::new());
            for (at, output) in outputs(attempt.tx()).filter(|(_, it)| self.wallet.owns(it)) {
                if spent.contains(&at) { &mut passed_on } else { &mut unspent }.push(output.value);
            }
            let put_in = attempt.inputs().filter_map(own_value).collect();
            Awaited { attempt, put_in, passed_on, unspent }
        });
        awaited.collect()
    }

    /// Whether it spends the change of an attempt that is no longer `live`.
    fn is_orphan(&self, attempt: &Attempt, live: &Live, state: &State) -> bool {
        let close = attempt.key.and_then(|key| state.trails.get(&key)).map(|it| it.txid);
        let coins = attempt.tx().input.iter().filter(|input| spends_a_key(input));
        coins.map(|input| input.previous_output).any(|coin| {
            self.wallet.value_of(&coin).is_none()
                && !live.contains_key(&coin.txid)
                && close != Some(coin.txid)
                && attempt.package[0].compute_txid() != coin.txid
        })
    }
}

/// Whether it spends an output that pays one key, as all of the wallet's do.
fn spends_a_key(input: &TxIn) -> bool {
    input.witness.len() == 2 && input.witness[1].len() == PUBLIC_KEY_SIZE
}
