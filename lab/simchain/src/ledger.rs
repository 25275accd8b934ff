//! The blocks, and an index of the best chain's transactions and spends.

use std::collections::{HashMap, HashSet};
use std::time::{SystemTime, UNIX_EPOCH};

use bitcoin::block::Header;
use bitcoin::constants::{SUBSIDY_HALVING_INTERVAL, genesis_block};
use bitcoin::script::Builder;
use bitcoin::{
    Amount, Block, BlockHash, Network, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Txid,
    absolute, transaction,
};

use crate::consensus::Coin;
use crate::{Found, Tip, Update};

/// As mainnet, the chain has only genesis and the blocks from here on.
const MAINNET_FIRST: u32 = 975_000;
const MAINNET_PAST: u32 = 2_016;

struct Place {
    height: u32,
    index: usize,
    fee: Amount,
}

pub(crate) struct Ledger {
    /// Every block ever made, with its height, stale ones too.
    blocks: HashMap<BlockHash, (u32, Block)>,
    /// From height `first` on.
    best: Vec<BlockHash>,
    pub first: u32,
    pub network: Network,
    places: HashMap<Txid, Place>,
    spenders: HashMap<OutPoint, Txid>,
    /// The time of the next block, in place of the clock's.
    pub next_time: Option<u32>,
    /// Its coinbase, in place of a new one.
    pub next_coinbase: Option<Transaction>,
}

impl Ledger {
    pub fn new() -> Self {
        let genesis = genesis_block(Network::Regtest);
        Ledger {
            best: vec![genesis.block_hash()],
            blocks: HashMap::from([(genesis.block_hash(), (0, genesis))]),
            first: 0,
            network: Network::Regtest,
            places: HashMap::new(),
            spenders: HashMap::new(),
            next_time: None,
            next_coinbase: None,
        }
    }

    /// With mainnet's genesis, height and subsidy, and two weeks of blocks. Their work is regtest's.
    pub fn mainnet() -> Self {
        let mut ledger = Ledger { first: MAINNET_FIRST, network: Network::Bitcoin, ..Self::new() };
        ledger.blocks.values_mut().for_each(|(height, _)| *height = MAINNET_FIRST);
        for age in (0..MAINNET_PAST).rev() {
            ledger.next_time = Some(unix_s() - 600 * age);
            ledger.extend(Vec::new());
        }
        ledger
    }

    pub fn tip(&self) -> Tip {
        let last = self.best.len() - 1;
        Tip { height: self.first + last as u32, hash: self.best[last] }
    }

    pub fn hash_at(&self, height: u32) -> Option<BlockHash> {
        match height.checked_sub(self.first) {
            Some(index) => self.best.get(index as usize).copied(),
            None => (height == 0).then(|| genesis_block(self.network).block_hash()),
        }
    }

    pub fn block(&self, hash: &BlockHash) -> Option<&(u32, Block)> {
        self.blocks.get(hash)
    }

    pub fn block_at(&self, height: u32) -> &Block {
        &self.blocks[&self.best[(height - self.first) as usize]].1
    }

    /// The median of the times of the 11 blocks that end at `height`.
    pub fn median_time(&self, height: u32) -> u32 {
        let heights = height.saturating_sub(10).max(self.first)..=height;
        let mut times: Vec<_> = heights.map(|height| self.block_at(height).header.time).collect();
        times.sort_unstable();
        times[times.len() / 2]
    }

    pub fn contains(&self, txid: &Txid) -> bool {
        self.places.contains_key(txid)
    }

    pub fn find(&self, txid: &Txid) -> Option<Found> {
        let &Place { height, index, fee } = self.places.get(txid)?;
        Some(Found { tx: self.block_at(height).txdata[index].clone(), fee, height: Some(height) })
    }

    pub fn spender(&self, outpoint: &OutPoint) -> Option<Txid> {
        self.spenders.get(outpoint).copied()
    }

    /// The output, if it is confirmed and unspent.
    pub fn coin(&self, outpoint: &OutPoint) -> Option<Coin> {
        let &Place { height, index, .. } = self.places.get(&outpoint.txid)?;
        let output = self.block_at(height).txdata[index].output.get(outpoint.vout as usize)?;
        self.spender(outpoint).is_none().then(|| Coin { output: output.clone(), height })
    }

    /// The last block of each branch, with how many of its blocks are off the best chain.
    pub fn tips(&self) -> impl Iterator<Item = (Tip, u32)> {
        let parents: HashSet<_> =
            self.blocks.values().map(|it| it.1.header.prev_blockhash).collect();
        let tips = self.blocks.iter().filter(move |(hash, _)| !parents.contains(*hash));
        tips.map(|(&hash, &(height, _))| (Tip { height, hash }, height - self.fork(hash).height))
    }

    /// The newest block of the best chain that `hash` is or descends from.
    fn fork(&self, mut hash: BlockHash) -> Tip {
        while self.hash_at(self.blocks[&hash].0) != Some(hash) {
            hash = self.blocks[&hash].1.header.prev_blockhash;
        }
        Tip { height: self.blocks[&hash].0, hash }
    }

    /// The blocks after `known`, or after genesis if that is none or was never made.
    pub fn since(&self, known: Option<BlockHash>) -> Update {
        let fork =
            self.fork(known.filter(|hash| self.blocks.contains_key(hash)).unwrap_or(self.best[0]));
        let heights = fork.height + 1..=self.tip().height;
        Update { fork, blocks: heights.map(|height| self.block_at(height).clone()).collect() }
    }

    /// Adds a block of checked transactions, each with its fee.
    pub fn extend(&mut self, txs: Vec<(Transaction, Amount)>) {
        let parent = self.tip();
        let height = parent.height + 1;
        let fees = txs.iter().map(|(_, fee)| *fee).sum();
        // A replayed chain may spend its rewards. Those made here are burnt.
        let first = Place { height, index: 0, fee: Amount::ZERO };
        self.places.extend(self.next_coinbase.as_ref().map(|tx| (tx.compute_txid(), first)));
        let is_replayed = self.next_coinbase.is_some();
        let mut txdata = vec![self.next_coinbase.take().unwrap_or(coinbase(
            self.network,
            height,
            self.blocks.len(),
            fees,
        ))];
        for (tx, fee) in txs {
            let txid = tx.compute_txid();
            self.places.insert(txid, Place { height, index: txdata.len(), fee });
            self.spenders.extend(tx.input.iter().map(|input| (input.previous_output, txid)));
            txdata.push(tx);
        }
        let header = Header {
            prev_blockhash: parent.hash,
            time: self
                .next_time
                .take()
                .unwrap_or_else(unix_s)
                .max(self.median_time(parent.height) + 1),
            ..self.block_at(self.first).header
        };
        let mut block = Block { header, txdata };
        if !is_replayed {
            commit_to_witnesses(&mut block);
        }
        seal(&mut block);
        self.best.push(block.block_hash());
        self.blocks.insert(block.block_hash(), (height, block));
    }

    /// Takes the tip, which is not genesis, off the best chain and returns its transactions.
    pub fn retract(&mut self) -> Vec<Transaction> {
        let txs = self.block_at(self.tip().height).txdata[1..].to_vec();
        self.best.pop();
        for tx in &txs {
            self.places.remove(&tx.compute_txid());
            for input in &tx.input {
                self.spenders.remove(&input.previous_output);
            }
        }
        txs
    }
}

/// Gives the coinbase of `block` its commitment by BIP 141.
pub fn commit_to_witnesses(block: &mut Block) {
    let (root, reserved) = (block.witness_root().expect("there is a coinbase"), [0; 32]);
    let commitment = Block::compute_witness_commitment(&root, &reserved);
    let script = [&[0x6a, 0x24, 0xaa, 0x21, 0xa9, 0xed], &commitment[..]].concat();
    block.txdata[0].input[0].witness.push(reserved);
    block.txdata[0].output.push(TxOut { value: Amount::ZERO, script_pubkey: script.into() });
}

/// Gives `block` its Merkle root and its work.
pub fn seal(block: &mut Block) {
    block.header.merkle_root = block.compute_merkle_root().expect("there is a coinbase");
    while block.header.validate_pow(block.header.target()).is_err() {
        block.header.nonce += 1;
    }
}

fn unix_s() -> u32 {
    SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() as u32
}

/// Burns the reward. `serial` makes rival blocks at one height differ.
fn coinbase(network: Network, height: u32, serial: usize, fees: Amount) -> Transaction {
    let halvings =
        height / if network == Network::Regtest { 150 } else { SUBSIDY_HALVING_INTERVAL };
    let subsidy = Amount::from_sat(Amount::from_int_btc(50).to_sat().unbounded_shr(halvings));
    let script_sig = Builder::new().push_int(height.into()).push_int(serial as i64).into_script();
    Transaction {
        version: transaction::Version::TWO,
        lock_time: absolute::LockTime::ZERO,
        input: vec![TxIn { script_sig, ..TxIn::default() }],
        output: vec![TxOut { value: subsidy + fees, script_pubkey: ScriptBuf::new_op_return([]) }],
    }
}
