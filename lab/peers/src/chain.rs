//! The swarm's one reader of the chain, and its one writer.

use std::sync::mpsc::Receiver;

use bitcoin::block::Header;
use bitcoin::{BlockHash, Transaction, Txid};
use picket_simchain::Client;

/// A block, with the work that every thread would repeat done once.
pub(crate) struct Block {
    pub header: Header,
    pub height: u32,
    pub transactions: Vec<(Txid, Transaction)>,
}

/// A change of the best chain.
pub(crate) struct Advance {
    /// The height of the last block that stays, if any block was replaced.
    pub fork: Option<u32>,
    pub blocks: Vec<Block>,
}

/// Finds what the chain has gained since it was last asked.
pub(crate) struct Follower {
    pub client: Client,
    pub known: BlockHash,
}

impl Follower {
    pub fn poll(&mut self) -> Option<Advance> {
        let update = self.client.blocks_since(Some(self.known)).ok()?;
        let fork = (update.fork.hash != self.known).then_some(update.fork.height);
        self.known = update.blocks.last()?.block_hash();
        let blocks = update.blocks.into_iter().zip(update.fork.height + 1..);
        let blocks = blocks.map(|(block, height)| Block {
            header: block.header,
            height,
            transactions: block.txdata.into_iter().map(|tx| (tx.compute_txid(), tx)).collect(),
        });
        Some(Advance { fork, blocks: blocks.collect() })
    }
}

/// Sends the peers' transactions to the chain, in order, until the peers are gone.
pub(crate) fn broadcast(client: &Client, packages: &Receiver<Vec<Transaction>>) {
    while let Ok(first) = packages.recv() {
        let waiting: Vec<_> = [first].into_iter().chain(packages.try_iter()).collect();
        for run in waiting.chunk_by(|a, b| a.len() == 1 && b.len() == 1) {
            let verdicts = match run[0].len() {
                1 => client.broadcast(run.concat()),
                _ => client.broadcast_package(run.concat()),
            };
            match verdicts {
                Ok(verdicts) => {
                    verdicts.into_iter().filter_map(Result::err).for_each(|rejection| {
                        tracing::debug!(%rejection, "the chain refused a peer's transaction");
                    })
                }
                Err(error) => tracing::warn!(%error, "a peer's broadcast was lost"),
            }
        }
    }
}
