//! Follows the tower's bitcoind, and gets penalties confirmed.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::{BlockHash, Network, OutPoint, ScriptBuf, Txid};
use parking_lot::Mutex;
use picket_chain::{Headers, Quorum, Rpc};
use picket_channel::Height;
use picket_config::tower::TowerConfig;
use picket_log::{Gate, Gatekeeper, Held, Position};
use picket_onchain::deadlines::REORG;
use picket_onchain::{Claim, Feerates, Input, Market, Spender};
use tracing::{error, info, warn};

use crate::memory::Memory;
use crate::protocol::Report;

/// Old blocks are read for so long at a time, so that new ones and penalties get their turn.
const READ_FOR: Duration = Duration::from_secs(1);
/// Without a new block, a penalty may still have left the mempool, or a secret have come.
const OFFER_EVERY: Duration = Duration::from_secs(10);
const TRY_CALLS_EVERY: Duration = Duration::from_secs(30);

pub struct Watcher {
    memory: Arc<Mutex<Memory>>,
    config: TowerConfig,
    network: Network,
    pay_to: ScriptBuf,
    gate: (Gate, Gatekeeper),
    rpc: Rpc,
    source: Quorum,
    headers: Headers,
    /// When penalties were last offered, unless a block has been read since.
    offered: Option<Instant>,
    /// What then went wrong, such as a write to a full disk.
    failure: Option<String>,
    /// When bitcoind was last tried, and what failed.
    trial: Option<(Instant, Option<String>)>,
}

impl Watcher {
    pub fn new(config: &TowerConfig, memory: Arc<Mutex<Memory>>) -> Watcher {
        let (gate, network) = (Gate::detached(), config.network.bitcoin());
        let rpc = Rpc::gated(config.chain[0].clone(), gate.0.clone());
        Watcher {
            memory,
            config: config.clone(),
            network,
            pay_to: config.pay_to().script_pubkey(),
            gate,
            source: Quorum::new(vec![rpc.clone()], 1),
            rpc,
            headers: Headers::new(network),
            offered: None,
            failure: None,
            trial: None,
        }
    }

    /// Does what is due. Also returns whether there is more to read at once.
    pub fn turn(&mut self) -> (Report, bool) {
        let (new, old) = (self.read_new(), self.read_old());
        // A block that cannot be had holds up nothing that was found before it.
        let is_due = self.offered.is_none_or(|at| at.elapsed() >= OFFER_EVERY);
        if is_due && !matches!(new, Ok(true)) {
            self.failure = self.offer().err().map(|error| format!("{error:#}"));
        }
        let has_more = matches!(new, Ok(true)) || matches!(old, Ok(true));
        let fault = new.and(old).err().map(|error| format!("{error:#}"));
        let fault = fault.or(self.failure.clone()).or_else(|| self.try_calls());
        (Report { height: self.memory.lock().seen().height(), fault }, has_more)
    }

    /// Why its bitcoind would let a penalty down: it is behind, or refuses a call.
    fn try_calls(&mut self) -> Option<String> {
        let is_current = |(at, fault): &(Instant, Option<_>)| {
            at.elapsed() < if fault.is_some() { OFFER_EVERY } else { TRY_CALLS_EVERY }
        };
        if !self.trial.as_ref().is_some_and(is_current) {
            let behind = picket_chain::probe(&self.config.chain, self.network, &Default::default());
            let behind = behind.err().map(|error| format!("{error:#}"));
            self.trial = Some((Instant::now(), behind.or(self.rpc.try_calls(self.network).pop())));
        }
        self.trial.as_ref().and_then(|(_, fault)| fault.clone())
    }

    /// Follows bitcoind's chain towards its tip. Returns whether there is more.
    fn read_new(&mut self) -> Result<bool> {
        let (info, began) = (self.rpc.chain_info(self.network)?, Instant::now());
        let theirs = (Height(info.blocks), info.bestblockhash);
        while began.elapsed() < READ_FOR {
            let Some(ours) = self.memory.lock().seen().tip() else {
                let is_loading = info.initialblockdownload && self.network != Network::Regtest;
                ensure!(!is_loading, "{} is still loading the chain", self.rpc.url());
                return self.begin(theirs.0).map(|()| true);
            };
            if ours == theirs {
                return Ok(false);
            }
            let next =
                (ours.0 < theirs.0).then(|| self.source.block_after(ours, &mut self.headers));
            let Some(block) = next.transpose()?.flatten() else { return self.rewind(theirs.0) };
            let mut memory = self.memory.lock();
            memory.scan(ours.0.plus(1), &block);
            memory.seen_mut().push(ours.0.plus(1), block.block_hash());
            self.offered = None;
        }
        Ok(true)
    }

    /// It has read none of the blocks up to `tip`, but needs their hashes to follow a reorganisation.
    /// Each channel says how far back to look for it.
    fn begin(&mut self, tip: Height) -> Result<()> {
        let first = tip.0.saturating_sub(REORG);
        let hashes = self.rpc.hashes(first..=tip.0)?;
        self.memory.lock().seen_mut().recent = (first..).map(Height).zip(hashes).collect();
        self.offered = None;
        Ok(())
    }

    /// Goes back to where bitcoind's chain, which ends at `tip`, has left ours. Returns whether it has.
    fn rewind(&mut self, tip: Height) -> Result<bool> {
        let mut recent = self.memory.lock().seen().recent.clone();
        recent.retain(|(height, _)| *height <= tip);
        ensure!(!recent.is_empty(), "{} is far behind the chain", self.rpc.url());
        let shared = self.source.shared_blocks(&recent)?;
        if shared == recent.len() {
            return Ok(false);
        }
        ensure!(shared > 0, "{} has none of the tower's last {REORG} blocks", self.rpc.url());
        info!(fork = %recent[shared - 1].0, "a reorganisation took blocks out of the chain");
        self.memory.lock().seen_mut().rewind(shared);
        self.offered = None;
        Ok(true)
    }

    /// Reads blocks again for channels that it was told of late. Returns whether there is more.
    fn read_old(&mut self) -> Result<bool> {
        let began = Instant::now();
        while began.elapsed() < READ_FOR {
            let Some(height) = self.memory.lock().seen_mut().next_again() else { return Ok(false) };
            let block = match self.source.block(height.0) {
                Err(_) if matches!(self.rpc.txids(height.0), Ok(None)) => {
                    error!(%height, "bitcoind has pruned a block that may hold a close");
                    None
                }
                block => Some(block?),
            };
            let mut memory = self.memory.lock();
            let is_other = |it: &(Height, BlockHash)| {
                it.0 == height && block.as_ref().is_some_and(|block| it.1 != block.block_hash())
            };
            if memory.seen().recent.iter().any(is_other) {
                return Ok(false);
            }
            block.iter().for_each(|block| memory.scan(height, block));
            // A channel that came meanwhile may have sent it further back.
            let again = &mut memory.seen_mut().again;
            *again = again.map(|next| if next == height { next.plus(1) } else { next });
            self.offered = None;
        }
        Ok(true)
    }

    /// Broadcasts each penalty that is due, at a rate that rises with each block that leaves it out.
    fn offer(&mut self) -> Result<()> {
        let is_new = self.offered.replace(Instant::now()).is_none();
        let Some((tip, _)) = self.memory.lock().seen().tip() else { return Ok(()) };
        let mut claims = self.penalties(tip, &HashMap::new());
        let (last, mut bids) = (self.memory.lock().seen().bids.clone(), BTreeMap::new());
        if !claims.is_empty() {
            let outputs = Vec::from_iter(claims.iter().flat_map(outputs_of));
            claims = self.penalties(tip, &self.rpc.spenders(&outputs).unwrap_or_default());
            let market = Market::of(self.rpc.quote().as_slice());
            let market = market.unwrap_or(Market::logged(Feerates::default()));
            for claim in claims {
                let last = outputs_of(&claim).filter_map(|it| last.get(&it).copied()).max();
                let Some((tx, bid)) = claim.pay_to(&self.pay_to, last, tip, &market) else {
                    continue;
                };
                bids.extend(outputs_of(&claim).map(|it| (it, bid)));
                let (txid, sat) = (tx.compute_txid(), claim.stake.to_sat());
                let package = self.gate.0.release(Held::new(Position::default(), vec![tx]));
                match self.rpc.broadcast(&package.ok().context("a detached gate is open")?) {
                    _ if last == Some(bid) => {}
                    Ok(()) => warn!(%txid, sat, "a peer has cheated, and this penalty is out"),
                    // That is routine while a host's, another tower's or a dearer one is in the mempool.
                    Err(error) => {
                        warn!(%txid, sat, "a peer has cheated, and a penalty waits: {error:#}")
                    }
                }
            }
        }
        let mut memory = self.memory.lock();
        let has_changed = is_new || bids != last;
        memory.seen_mut().bids = bids;
        if has_changed { memory.save() } else { memory.learn(Vec::new()) }
    }

    /// Outputs that one unconfirmed transaction spends stay together, and apart from the rest.
    fn penalties(&self, tip: Height, spenders: &HashMap<OutPoint, Txid>) -> Vec<Claim> {
        let memory = self.memory.lock();
        let spender = |input: &Input| spenders.get(&input.outpoint).copied().map(Spender::Own);
        let trails = memory.seen().trails.iter();
        let trails = trails.filter_map(|((key, _), trail)| Some((memory.ward(*key)?, trail)));
        trails.flat_map(|(ward, trail)| ward.penalties(trail, tip, spender)).collect()
    }
}

fn outputs_of(claim: &Claim) -> impl Iterator<Item = OutPoint> {
    claim.inputs.iter().map(|input| input.outpoint)
}
