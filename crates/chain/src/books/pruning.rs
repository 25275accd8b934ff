//! Drops from the state the wallet's transactions that no longer hold a coin. The books have them.

use std::collections::HashSet;

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Transaction, TxIn, Txid};
use serde::{Deserialize, Serialize};

use super::outputs;
use crate::State;
use crate::wallet::Wallet;

/// The state is pruned at each height that this divides.
pub(crate) const EVERY_BLOCKS: u32 = 144;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Pruning {
    dropped: Vec<Txid>,
    /// The outputs that those spent, of transactions that stay for the sake of another output.
    spent: Vec<OutPoint>,
    used: [Option<u32>; 2],
}

/// How many of the wallet's blocks no reorganisation can reach.
fn settled(state: &State) -> usize {
    let oldest = state.recent.front().map(|(height, _)| *height);
    state.wallet.partition_point(|(height, _)| Some(*height) <= oldest)
}

impl Pruning {
    /// What can go, if anything.
    pub fn plan(state: &State, wallet: &Wallet) -> Option<Self> {
        let old = || state.wallet[..settled(state)].iter().flat_map(|(_, block)| &block.txdata);
        let inputs =
            |tx: &Transaction| Vec::from_iter(tx.input.iter().map(|it| it.previous_output));
        let spent: HashSet<_> = old().flat_map(inputs).collect();
        let holds_coin =
            |tx: &&Transaction| outputs(tx).any(|(at, it)| wallet.owns(it) && !spent.contains(&at));
        let (kept, dropped): (Vec<_>, Vec<_>) = old().partition(holds_coin);
        let kept: HashSet<_> = kept.into_iter().map(Transaction::compute_txid).collect();
        let spent = dropped.iter().copied().flat_map(inputs).filter(|at| kept.contains(&at.txid));
        // The stand-in of the last pruning has no output, and is always replaced.
        dropped.iter().any(|tx| !tx.output.is_empty()).then(|| Self {
            dropped: dropped.iter().map(|tx| tx.compute_txid()).collect(),
            spent: spent.collect(),
            used: [0, 1]
                .map(|keychain| wallet.last_used()[keychain].max(state.books.used[keychain])),
        })
    }

    pub fn apply(self, state: &mut State) {
        let dropped: HashSet<_> = self.dropped.into_iter().collect();
        let old = settled(state);
        for (_, block) in &mut state.wallet[..old] {
            block.txdata.retain(|tx| !dropped.contains(&tx.compute_txid()));
        }
        if !self.spent.is_empty() {
            // One stand-in spends them all, or the wallet would take them for coins again.
            state.wallet[old - 1].1.txdata.push(stand_in(self.spent));
        }
        state.wallet.retain(|(_, block)| !block.txdata.is_empty());
        state.books.used = self.used;
    }
}

fn stand_in(spent: Vec<OutPoint>) -> Transaction {
    let input = |previous_output| TxIn { previous_output, ..TxIn::default() };
    let (input, output) = (spent.into_iter().map(input).collect(), Vec::new());
    Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input, output }
}

/// Takes them out of their blocks, which may be undone. It returns one for each output, so that a real
/// spend that is read again displaces no other's.
pub(crate) fn take_stand_ins(state: &mut State) -> Vec<Transaction> {
    let blocks = state.wallet.iter_mut().map(|(_, block)| &mut block.txdata);
    let taken = blocks.flat_map(|txs| txs.extract_if(.., |tx| tx.output.is_empty()));
    taken.flat_map(|tx| tx.input).map(|it| stand_in(vec![it.previous_output])).collect()
}
