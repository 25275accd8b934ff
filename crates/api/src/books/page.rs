//! One page of the wallet's transactions. It is shown every block, and keeps only what it will list.

use std::collections::HashSet;
use std::ops::RangeInclusive;

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use picket_history::{Block, Transaction};

/// The transactions within some heights, after so many, and up to a limit.
#[derive(Clone)]
pub struct TransactionPage {
    heights: RangeInclusive<u32>,
    only: Option<Txid>,
    skip: usize,
    room: usize,
    /// The unconfirmed transactions that no block has had.
    unseen: HashSet<Vec<u8>>,
    blocks: Vec<Block>,
}

impl TransactionPage {
    pub(crate) fn new(
        heights: RangeInclusive<u32>,
        skip: u32,
        limit: u32,
        unconfirmed: &[Transaction],
    ) -> Self {
        let unseen = unconfirmed.iter().map(|tx| tx.raw.clone()).collect();
        let (skip, room) = (skip as usize, limit as usize);
        Self { heights, only: None, skip, room, unseen, blocks: Vec::new() }
    }

    /// Leaves out all but this transaction, if one is given.
    pub(crate) fn with_only(self, only: Option<Txid>) -> Self {
        Self { only, ..self }
    }

    /// Takes in the next block.
    pub fn add(&mut self, mut block: Block) {
        block.transactions.iter().for_each(|tx| _ = self.unseen.remove(&tx.raw));
        let transactions = self.part_of(block.transactions, block.height);
        if !transactions.is_empty() {
            block.lines.retain(|line| line.label().is_some());
            self.blocks.push(Block { transactions, ..block });
        }
    }

    /// Its blocks, and then its part of the `unconfirmed` transactions.
    pub(crate) fn finish(mut self, unconfirmed: &[Transaction]) -> (Vec<Block>, Vec<Transaction>) {
        let unseen =
            unconfirmed.iter().filter(|tx| self.unseen.contains(&tx.raw)).cloned().collect();
        let unconfirmed = self.part_of(unseen, u32::MAX);
        (self.blocks, unconfirmed)
    }

    fn part_of(&mut self, mut all: Vec<Transaction>, height: u32) -> Vec<Transaction> {
        if !self.heights.contains(&height) {
            return Vec::new();
        }
        // They are kept without their witnesses.
        all.retain(|tx| self.only.is_none_or(|only| Txid::hash(&tx.raw) == only));
        let skipped = self.skip.min(all.len());
        let part = Vec::from_iter(all.into_iter().skip(skipped).take(self.room));
        (self.skip, self.room) = (self.skip - skipped, self.room - part.len());
        part
    }
}

#[cfg(test)]
mod tests {
    use picket_history::Kind;

    use super::*;

    #[test]
    fn a_page_keeps_nothing_but_its_own_transactions() {
        let tx = |number: u32| {
            let (raw, (own_inputs, own_outputs)) =
                (number.to_le_bytes().into(), Default::default());
            Transaction {
                raw,
                kind: Kind::Deposit,
                amount_sat: number.into(),
                fee_sat: None,
                own_inputs,
                own_outputs,
            }
        };
        let unconfirmed = [1_999, 2_000, 2_001].map(tx);
        for (heights, skip, limit, wanted) in [
            (0..=u32::MAX, 3, 4, 3..7),
            (500..=501, 1, u32::MAX, 1_001..1_004),
            (999..=u32::MAX, 1, 2, 1_999..2_001),
            (0..=u32::MAX, 2_001, 9, 2_001..2_002),
        ] {
            let mut page = TransactionPage::new(heights, skip, limit, &unconfirmed);
            for height in 0..1_000 {
                let transactions = vec![tx(2 * height), tx(2 * height + 1)];
                page.add(Block {
                    height,
                    hash: [0; 32],
                    unix_s: 0,
                    transactions,
                    lines: Vec::new(),
                });
                assert!(page.blocks.len() <= 3);
            }
            let (blocks, rest) = page.finish(&unconfirmed);
            let all = blocks.into_iter().flat_map(|block| block.transactions).chain(rest);
            assert_eq!(Vec::from_iter(all.map(|tx| tx.amount_sat)), Vec::from_iter(wanted));
        }
    }
}
