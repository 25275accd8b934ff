//! What a block proves by itself, and with the headers before it. No clock has a say in either.

use std::collections::{HashSet, VecDeque};

use anyhow::{Context, Result, ensure};
use bitcoin::amount::CheckedSum;
use bitcoin::block::Header;
use bitcoin::{Amount, Block, BlockHash, CompactTarget, Network, Target, Transaction, merkle_tree};
use picket_channel::Height;

/// The blocks between two changes of the difficulty.
const PERIOD: usize = 2_016;
/// A block's time must pass the median of so many before it.
const MEDIAN_OF: usize = 11;
/// When segwit began. Miners committed to witnesses before any block could hold one.
const SEGWIT_UNIX_S: u32 = 1_503_539_857;
const COMMITMENT_PREFIX: [u8; 6] = [0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed];

/// Requires that `block` has the work that it claims, and is all that `hash` stands for.
pub(super) fn check_body(block: &Block, hash: BlockHash) -> Result<()> {
    ensure!(block.block_hash() == hash, "it is another block");
    block.header.validate_pow(block.header.target()).ok().context("it lacks its proof of work")?;
    // The inner nodes of a Merkle tree can pass for transactions, but not for a coinbase.
    ensure!(block.coinbase().is_some_and(Transaction::is_coinbase), "it has no coinbase");
    let txids = Vec::from_iter(block.txdata.iter().map(|tx| tx.compute_txid().to_raw_hash()));
    let root = merkle_tree::calculate_root(txids.iter().copied());
    ensure!(root == Some(block.header.merkle_root.to_raw_hash()), "its Merkle root is wrong");
    // Repeating the last ones leaves the root as it is.
    ensure!(HashSet::<_>::from_iter(&txids).len() == txids.len(), "it repeats a transaction");
    ensure!(block.txdata.iter().all(is_possible), "it holds an impossible transaction");
    ensure!(has_its_witnesses(block), "its witnesses are not those that it commits to");
    Ok(())
}

/// Whether it has an input, has none twice, and pays no more than there is.
pub(super) fn is_possible(tx: &Transaction) -> bool {
    let paid = tx.output.iter().map(|output| output.value).checked_sum();
    let spent = HashSet::<_>::from_iter(tx.input.iter().map(|input| input.previous_output));
    !spent.is_empty()
        && spent.len() == tx.input.len()
        && paid.is_some_and(|paid| paid <= Amount::MAX_MONEY)
}

/// The block's hash fixes each exception, so no source can bring one about for a real block.
fn has_its_witnesses(block: &Block) -> bool {
    let mut scripts = block.txdata[0].output.iter().map(|it| it.script_pubkey.as_bytes());
    let commits = scripts.any(|script| script.starts_with(&COMMITMENT_PREFIX));
    // A private chain need not commit to them.
    let is_private = block.header.target() == Target::MAX_ATTAINABLE_REGTEST;
    let mut inputs = block.txdata.iter().flat_map(|tx| &tx.input);
    block.check_witness_commitment()
        || is_private && !commits
        || block.header.time < SEGWIT_UNIX_S && inputs.all(|input| input.witness.is_empty())
}

/// The latest headers of one chain, by which the next is judged. A rule that needs more of them than
/// were seen is left out, or bounded.
#[derive(Clone)]
pub struct Headers {
    network: Network,
    /// Consecutive, the newest last.
    known: VecDeque<(BlockHash, Header)>,
}

impl Headers {
    /// It knows none yet.
    pub fn new(network: Network) -> Headers {
        Headers { network, known: VecDeque::new() }
    }

    /// `parent`, if it must be fetched too before the blocks after it can be judged.
    pub(crate) fn needed_for(&self, parent: BlockHash) -> Option<BlockHash> {
        let has_rule = !self.network.params().allow_min_difficulty_blocks;
        (has_rule && self.known.iter().all(|(hash, _)| *hash != parent)).then_some(parent)
    }

    /// Returns the `blocks` that follow `parent`, which may be the first of them. Fails if the next
    /// one breaks a rule, and stops ahead of a later one that does.
    pub(crate) fn admit(
        &mut self,
        (mut height, mut parent): (Height, BlockHash),
        blocks: Vec<Block>,
    ) -> Result<Vec<Block>> {
        while self.known.pop_back_if(|(hash, _)| *hash != parent).is_some() {}
        let mut blocks = blocks.into_iter().peekable();
        if let Some(first) = blocks.next_if(|first| first.block_hash() == parent)
            && self.known.is_empty()
        {
            self.known.push_back((parent, first.header));
        }
        let mut admitted = Vec::new();
        for block in blocks {
            height = height.plus(1);
            match self.check(height, parent, &block.header) {
                Err(why) if admitted.is_empty() => {
                    return Err(why.context(format!("block {height}")));
                }
                Err(_) => break,
                Ok(()) => parent = block.block_hash(),
            }
            if self.known.len() == 2 * PERIOD {
                self.known.pop_front();
            }
            self.known.push_back((parent, block.header));
            admitted.push(block);
        }
        Ok(admitted)
    }

    fn check(&self, Height(height): Height, parent: BlockHash, header: &Header) -> Result<()> {
        ensure!(header.prev_blockhash == parent, "it does not follow the block before it");
        let mut times = Vec::from_iter(self.known.iter().rev().take(MEDIAN_OF).map(|it| it.1.time));
        times.sort_unstable();
        ensure!(times.len() < MEDIAN_OF || header.time > times[MEDIAN_OF / 2], "it is too early");
        let params = self.network.params();
        let first = self.known.len().checked_sub(PERIOD).map(|at| self.known[at].1);
        let has_its_difficulty = match (self.known.back().map(|it| it.1), first) {
            _ if params.allow_min_difficulty_blocks => {
                header.target() <= params.max_attainable_target
            }
            (None, _) => false,
            (Some(last), _) if !(height as usize).is_multiple_of(PERIOD) => {
                header.bits == last.bits
            }
            (Some(last), Some(first)) => {
                header.bits == CompactTarget::from_header_difficulty_adjustment(first, last, params)
            }
            (Some(last), None) => header.target().min_transition_threshold() <= last.target(),
        };
        ensure!(has_its_difficulty, "its difficulty is wrong");
        Ok(())
    }

    /// Whether the newest block took work that no source can afford to fake. Only mainnet's does.
    pub fn is_real_work(&self) -> bool {
        let is_hard = |header: &Header| header.target() <= Target::MAX_ATTAINABLE_MAINNET;
        self.network == Network::Bitcoin && self.known.back().is_some_and(|it| is_hard(&it.1))
    }
}

#[cfg(test)]
mod tests {
    use bitcoin::constants::genesis_block;
    use bitcoin::hashes::Hash;
    use bitcoin::{TxOut, Witness};
    use picket_simchain::{Args, Server, faucet};

    use super::*;

    fn mined_block() -> Block {
        let listen = vec!["127.0.0.1:0".parse().unwrap()];
        let server = Server::start(Args { listen, block_ms: 0 }).unwrap();
        let output = TxOut { value: Amount::ONE_BTC, ..TxOut::NULL };
        let txs = [(); 2].map(|()| faucet::transaction(vec![output.clone()]));
        server.client().mine_with(txs.into()).unwrap();
        server.client().blocks_since(None).unwrap().blocks.remove(0)
    }

    #[test]
    fn no_other_body_passes_for_a_blocks_own() {
        let real = mined_block();
        let verdict = |change: fn(&mut Block)| {
            let mut block = real.clone();
            change(&mut block);
            check_body(&block, block.block_hash()).map_err(|why| why.to_string()).err()
        };
        assert_eq!(verdict(|_| ()), None);
        let changes: [(fn(&mut Block), _); 6] = [
            (|it| it.txdata.push(it.txdata[2].clone()), "repeats"),
            (|it| it.txdata[1].input[0].witness = Witness::from_slice(&[[2]]), "witnesses"),
            (|it| it.txdata.iter_mut().for_each(|tx| tx.input[0].witness.clear()), "witnesses"),
            (|it| it.txdata.swap(1, 2), "Merkle"),
            (|it| it.txdata.swap(0, 1), "coinbase"),
            (|it| it.header.bits = CompactTarget::from_consensus(0x0300_0001), "work"),
        ];
        for (change, word) in changes {
            assert!(verdict(change).is_some_and(|why| why.contains(word)), "{word}");
        }
        assert!(check_body(&real, BlockHash::all_zeros()).is_err());
    }

    /// Mainnet's headers up to `height`, the last `count` of them, five minutes apart.
    fn mainnet(height: u32, count: u32) -> (Headers, impl Fn(u32, u32) -> Block) {
        let block = |prev_blockhash, time, bits| {
            let (bits, header) =
                (CompactTarget::from_consensus(bits), genesis_block(Network::Bitcoin).header);
            Block { header: Header { prev_blockhash, time, bits, ..header }, txdata: Vec::new() }
        };
        let (mut headers, mut last) = (Headers::new(Network::Bitcoin), BlockHash::all_zeros());
        for at in height + 1 - count..=height {
            let header = block(last, 300 * at, 0x1704_0000).header;
            last = header.block_hash();
            headers.known.push_back((last, header));
        }
        (headers, move |time, bits| block(last, time, bits))
    }

    fn admits(height: u32, known: u32, time: u32, bits: u32) -> bool {
        let (mut headers, next) = mainnet(height - 1, known);
        let next = next(time, bits);
        headers.admit((Height(height - 1), next.header.prev_blockhash), vec![next]).is_ok()
    }

    #[test]
    fn a_header_needs_the_difficulty_that_its_predecessors_set() {
        let verdicts = |height, known| {
            let bits = [0x1701_ffbe, 0x1704_0000, 0x1710_0000, 0x1710_0001, 0x207f_ffff];
            bits.map(|bits| admits(height, known, u32::MAX, bits))
        };
        assert_eq!(verdicts(4_031, 1), [false, true, false, false, false]);
        assert_eq!(verdicts(4_032, 2_016), [true, false, false, false, false]);
        assert_eq!(verdicts(4_032, 1), [true, true, true, false, false]);
        assert_eq!(verdicts(4_031, 0), [false; 5]);
    }

    #[test]
    fn a_header_must_be_later_than_the_median_and_may_be_ahead_of_any_clock() {
        let times = [300 * 94, 300 * 94 + 1, u32::MAX];
        assert_eq!(times.map(|time| admits(100, 11, time, 0x1704_0000)), [false, true, true]);
    }

    #[test]
    fn only_mainnets_work_is_real() {
        let is_real = |network, like| {
            let (mut headers, block) = (Headers::new(network), genesis_block(like));
            headers.admit((Height(0), block.block_hash()), vec![block]).unwrap();
            headers.is_real_work()
        };
        assert!(is_real(Network::Bitcoin, Network::Bitcoin));
        assert!(!is_real(Network::Testnet, Network::Testnet));
        assert!(!is_real(Network::Bitcoin, Network::Regtest));
    }
}
