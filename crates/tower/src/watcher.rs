//! Follows the chain, gets penalties confirmed, and forgets the channels that have nothing left to take.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::{BlockHash, OutPoint, ScriptBuf, Txid};
use parking_lot::Mutex;
use picket_chain::{Headers, Quorum, Rpc};
use picket_channel::Height;
use picket_config::tower::TowerConfig;
use picket_log::{Gate, Gatekeeper, Held, Position};
use picket_onchain::deadlines::REORG;
use picket_onchain::{Bid, Claim, Feerates, Input, Market, Spender};
use tracing::{info, warn};

use crate::memory::Memory;
use crate::protocol::{Landmark, Report};
use crate::sources::{Candidate, Followed, Sources};

/// Old blocks are read for so long at a time, so that new ones and penalties get their turn.
const READ_FOR: Duration = Duration::from_secs(1);
/// Without a new block, a penalty may still have left the mempool, or a secret have come.
const OFFER_EVERY: Duration = Duration::from_secs(10);
pub const ASTRAY: &str = "its bitcoind is on another branch of the chain than the hosts";

pub struct Watcher {
    memory: Arc<Mutex<Memory>>,
    pay_to: ScriptBuf,
    gate: (Gate, Gatekeeper),
    sources: Sources,
    headers: Headers,
    /// When penalties were last offered, unless a block has been read since.
    offered: Option<Instant>,
    /// What then went wrong, such as a write to a full disk.
    failure: Option<String>,
}

impl Watcher {
    pub fn new(config: &TowerConfig, memory: Arc<Mutex<Memory>>) -> Watcher {
        let (gate, network) = (Gate::detached(), config.network.bitcoin());
        Watcher {
            memory,
            pay_to: config.pay_to().script_pubkey(),
            sources: Sources::new(config.chain.clone(), network, &gate.0),
            gate,
            headers: Headers::new(network),
            offered: None,
            failure: None,
        }
    }

    /// Does what is due. Also returns whether there is more to read at once.
    pub fn turn(&mut self, landmark: Option<Landmark>) -> (Report, bool) {
        let (mut has_new, mut old, mut branch) = (false, Ok(false), Ok(()));
        let mut first_failure = None;
        for candidate in self.sources.candidates() {
            let alone = candidate.as_ref().ok().and_then(|it| it.alone);
            match candidate.and_then(Candidate::ask).and_then(|it| self.gain_from(it)) {
                Ok((has_more, chain)) => {
                    (has_new, old) = (has_more, self.read_old(&chain.sources));
                    branch = check_branch(&chain, landmark);
                    self.sources.note(alone, None);
                    break;
                }
                Err(error) => {
                    self.sources.note(alone, Some(&error));
                    first_failure.get_or_insert(error);
                }
            }
        }
        // A block that cannot be had holds up nothing that was found before it.
        let is_due = self.offered.is_none_or(|at| at.elapsed() >= OFFER_EVERY);
        if is_due && !has_new {
            self.failure =
                self.offer().and_then(|()| self.forget()).err().map(|error| format!("{error:#}"));
        }
        let has_more = has_new || matches!(old, Ok(true));
        let fault = branch.err().or(first_failure).or(old.err()).map(|error| format!("{error:#}"));
        let of_sources = if has_more { None } else { self.sources.fault() };
        let memory = self.memory.lock();
        let skipped = memory.seen().skipped.map(|height| {
            format!(
                "its bitcoind has pruned block {height}, which may hold a cheat; give it one that has \
                 that, and restart it"
            )
        });
        let fault = fault.or(self.failure.clone()).or(skipped).or(of_sources);
        (Report { height: memory.seen().height(), fault }, has_more)
    }

    fn forget(&mut self) -> Result<()> {
        let (spent, recent) = {
            let memory = self.memory.lock();
            (memory.spent_channels(), memory.seen().recent.clone())
        };
        let is_agreed = || self.sources.quorum().shared_blocks(&recent).ok() == Some(recent.len());
        if spent.is_empty() || !is_agreed() {
            return Ok(());
        }
        info!(channels = spent.len(), "the tower forgets channels that have nothing left to take");
        self.memory.lock().forget(spent)
    }

    /// Reads from `chain`, which must bring it to that tip, or at least further than it was. Also returns
    /// whether there is more.
    fn gain_from(&mut self, chain: Followed) -> Result<(bool, Followed)> {
        let height = |watcher: &Watcher| watcher.memory.lock().seen().tip().map(|it| it.0);
        let (before, has_more) = (height(self), self.read_new(&chain)?);
        let has_gained = match has_more {
            true => height(self) > before,
            false => height(self) >= Some(chain.tip.0),
        };
        ensure!(has_gained, "a bitcoind names blocks that it does not give");
        Ok((has_more, chain))
    }

    /// Follows `chain` towards its tip. Returns whether there is more.
    fn read_new(&mut self, chain: &Followed) -> Result<bool> {
        let (sources, theirs, began) = (&chain.sources, chain.tip, Instant::now());
        while began.elapsed() < READ_FOR {
            let Some(ours) = self.memory.lock().seen().tip() else {
                ensure!(!chain.is_loading, "its bitcoind is still loading the chain");
                return self.begin(sources, theirs.0).map(|()| true);
            };
            if ours == theirs {
                return Ok(false);
            }
            let next = (ours.0 < theirs.0).then(|| sources.block_after(ours, &mut self.headers));
            let Some(block) = next.transpose()?.flatten() else {
                if self.rewind(sources, theirs.0)? {
                    continue;
                }
                return Ok(false);
            };
            let mut memory = self.memory.lock();
            memory.scan(ours.0.plus(1), &block);
            memory.seen_mut().push(ours.0.plus(1), block.block_hash());
            self.offered = None;
        }
        Ok(true)
    }

    /// It has read none of the blocks up to `tip`, but needs their hashes to follow a reorganisation.
    /// Each channel says how far back to look for it.
    fn begin(&mut self, sources: &Quorum, tip: Height) -> Result<()> {
        let first = tip.0.saturating_sub(REORG);
        let hashes = sources.hashes(first..=tip.0)?;
        self.memory.lock().seen_mut().recent = (first..).map(Height).zip(hashes).collect();
        self.offered = None;
        Ok(())
    }

    /// Goes back to where the chain of `sources`, which ends at `tip`, has left ours. Returns whether it has.
    fn rewind(&mut self, sources: &Quorum, tip: Height) -> Result<bool> {
        let mut recent = self.memory.lock().seen().recent.clone();
        recent.retain(|(height, _)| *height <= tip);
        ensure!(!recent.is_empty(), "its bitcoind is far behind the chain");
        let shared = sources.shared_blocks(&recent)?;
        if shared == recent.len() {
            return Ok(false);
        }
        ensure!(shared > 0, "its bitcoind has none of the tower's last {REORG} blocks");
        info!(fork = %recent[shared - 1].0, "a reorganisation took blocks out of the chain");
        self.memory.lock().seen_mut().rewind(shared);
        self.offered = None;
        Ok(true)
    }

    /// Reads blocks again for channels that it was told of late. Returns whether there is more.
    fn read_old(&mut self, sources: &Quorum) -> Result<bool> {
        let began = Instant::now();
        while began.elapsed() < READ_FOR {
            let Some(height) = self.memory.lock().seen_mut().next_again() else { return Ok(false) };
            let has_pruned = |rpc: &Rpc| matches!(rpc.txids(height.0), Ok(None));
            let block = match sources.block(height.0) {
                Err(_) if sources.sources().iter().all(has_pruned) => None,
                block => Some(block?),
            };
            let mut memory = self.memory.lock();
            let is_other = |it: &(Height, BlockHash)| {
                it.0 == height && block.as_ref().is_some_and(|block| it.1 != block.block_hash())
            };
            if memory.seen().recent.iter().any(is_other) {
                return Ok(false);
            }
            match &block {
                Some(block) => memory.scan(height, block),
                None => memory.seen_mut().skip(height),
            }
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
            claims = self.penalties(tip, &self.sources.spenders(&outputs));
            let market =
                Market::of(&Vec::from_iter(self.sources.each(Rpc::quote).into_iter().flatten()));
            let market = market.unwrap_or(Market::logged(Feerates::default()));
            let infos = self.sources.infos();
            for claim in claims {
                let last = outputs_of(&claim).filter_map(|it| last.get(&it).copied()).max();
                let Some((tx, bid)) = claim.pay_to(&self.pay_to, last, tip, &market) else {
                    continue;
                };
                let (txid, sat) = (tx.compute_txid(), claim.stake.to_sat());
                let package = self.gate.0.release(Held::new(Position::default(), vec![tx]));
                let package = package.ok().context("a detached gate is open")?;
                let outcomes = self.sources.each(|rpc| rpc.broadcast(&package));
                let heard = infos
                    .iter()
                    .zip(&outcomes)
                    .filter_map(|(it, of)| it.as_ref().ok()?.heard_at(of));
                let earlier = last.filter(|it| it.rate >= bid.rate).map(|it| it.height);
                let heard = heard.filter(|at| *at >= tip).chain(earlier).min();
                let kept = heard.map(|height| Bid { height, ..bid }).or(last);
                bids.extend(kept.iter().flat_map(|bid| outputs_of(&claim).map(|it| (it, *bid))));
                match outcomes.into_iter().reduce(Result::or).context("there is a source")? {
                    _ if earlier.is_some() => {}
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

fn check_branch(chain: &Followed, landmark: Option<Landmark>) -> Result<()> {
    if let Some((Height(height), hash)) = landmark.filter(|it| it.0 <= chain.tip.0) {
        ensure!(chain.sources.hashes(height..height + 1)? == [hash], ASTRAY);
    }
    Ok(())
}

fn outputs_of(claim: &Claim) -> impl Iterator<Item = OutPoint> {
    claim.inputs.iter().map(|input| input.outpoint)
}
