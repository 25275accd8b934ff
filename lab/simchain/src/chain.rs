//! The ledger and the mempool together, with the record of what was sent to them.

use std::collections::HashMap;

use bitcoin::{Amount, OutPoint, Transaction, Txid};

use crate::consensus::{self, Coin};
use crate::ledger::Ledger;
use crate::mempool::{Entry, Mempool};
use crate::protocol::Uptime;
use crate::{Broadcast, Fees, Found, Quote, Rejection, Request, Sender, Service, faucet};

pub(crate) type Verdict = Result<(), Rejection>;

pub(crate) struct Chain {
    pub ledger: Ledger,
    pub mempool: Mempool,
    /// What an endpoint that is [cut off](Service::CutOff) has in its place.
    pub stale_mempool: Mempool,
    pub fees: Fees,
    pub quotes: HashMap<usize, Quote>,
    /// Whether blocks come by the clock.
    pub mining: bool,
    /// What labs have left for each other.
    pub notices: Vec<(String, Uptime)>,
    pub services: HashMap<usize, Service>,
    pub requests: Vec<Request<Uptime>>,
    pub broadcasts: Vec<Broadcast<Uptime>>,
}

impl Chain {
    pub fn new() -> Self {
        Chain {
            ledger: Ledger::new(),
            mempool: Mempool::default(),
            stale_mempool: Mempool::default(),
            fees: Fees::default(),
            quotes: HashMap::new(),
            mining: true,
            notices: Vec::new(),
            services: HashMap::new(),
            requests: Vec::new(),
            broadcasts: Vec::new(),
        }
    }

    pub fn set_service(&mut self, endpoint: usize, service: Service) -> Option<Service> {
        if matches!(service, Service::CutOff) {
            self.stale_mempool = self.mempool.clone();
        }
        self.services.insert(endpoint, service)
    }

    pub fn find(&self, txid: &Txid) -> Option<Found> {
        let unconfirmed =
            |entry: &Entry| Found { tx: entry.tx.clone(), fee: entry.fee, height: None };
        self.ledger.find(txid).or_else(|| self.mempool.get(txid).map(unconfirmed))
    }

    pub fn spender(&self, outpoint: &OutPoint) -> Option<Found> {
        self.find(&self.ledger.spender(outpoint).or_else(|| self.mempool.spender(outpoint))?)
    }

    /// Offers parents and their child to the mempool. As in Bitcoin Core, each is tried alone, and
    /// those that fail only for their fee, or for such a parent, are tried again together.
    pub fn submit(&mut self, package: Vec<Transaction>, from: Sender, at: Uptime) -> Vec<Verdict> {
        let mut verdicts: Vec<_> =
            package.iter().map(|tx| self.admit(&[tx], package.len() == 1)).collect();
        let may_retry = |verdict: &Verdict| {
            use Rejection::{BelowFloor, InsufficientFee, MissingInputs};
            matches!(verdict, Err(BelowFloor | InsufficientFee | MissingInputs))
        };
        let retried = package.iter().zip(&verdicts).filter(|(_, verdict)| may_retry(verdict));
        let together: Vec<_> = retried.map(|(tx, _)| tx).collect();
        if together.len() > 1 {
            let joint = self.admit(&together, false);
            verdicts.iter_mut().filter(|old| may_retry(old)).for_each(|old| *old = joint.clone());
        }
        let height = self.ledger.tip().height;
        self.broadcasts.extend(package.into_iter().zip(&verdicts).map(|(tx, verdict)| Broadcast {
            at,
            from,
            height,
            tx,
            rejection: verdict.clone().err(),
        }));
        verdicts
    }

    /// What the mempool would say to `tx`.
    pub fn try_out(&mut self, tx: &Transaction) -> Verdict {
        let before = self.mempool.clone();
        let verdict = self.admit(&[tx], true);
        self.mempool = before;
        verdict
    }

    fn admit(&mut self, txs: &[&Transaction], sent_alone: bool) -> Verdict {
        let new = txs.iter().copied().filter(|tx| self.mempool.get(&tx.compute_txid()).is_none());
        let entries = self.check(new, &self.mempool)?;
        self.mempool.admit(entries, self.fees.relay_floor, sent_alone)
    }

    /// Checks transactions that may spend the ledger's coins, `mempool`'s, and each other's.
    fn check<'a>(
        &self,
        txs: impl IntoIterator<Item = &'a Transaction>,
        mempool: &Mempool,
    ) -> Result<Vec<Entry>, Rejection> {
        let mut earlier = Mempool::default();
        for tx in txs {
            let txid = tx.compute_txid();
            if self.ledger.contains(&txid) {
                return Err(Rejection::AlreadyConfirmed);
            }
            let mut spent = tx.input.iter().map(|input| input.previous_output);
            if spent.clone().any(|coin| earlier.spender(&coin).is_some()) {
                return Err(Rejection::MissingInputs);
            }
            let fee = if faucet::is_faucet(tx) {
                let fresh = spent.all(|coin| self.ledger.spender(&coin).is_none());
                fresh.then_some(Amount::ZERO).ok_or(Rejection::MissingInputs)?
            } else {
                let coins: Option<Vec<_>> =
                    spent.map(|coin| self.coin(&coin, [&earlier, mempool])).collect();
                consensus::check(tx, &coins.ok_or(Rejection::MissingInputs)?, &self.ledger)?
            };
            earlier.insert(Entry { txid, tx: tx.clone(), fee });
        }
        Ok(earlier.in_order().into_iter().cloned().collect())
    }

    fn coin(&self, outpoint: &OutPoint, pools: [&Mempool; 2]) -> Option<Coin> {
        self.ledger.coin(outpoint).or_else(|| {
            let parent = pools.iter().find_map(|pool| pool.get(&outpoint.txid))?;
            let output = parent.tx.output.get(outpoint.vout as usize)?.clone();
            Some(Coin { output, height: self.ledger.tip().height + 1 })
        })
    }

    /// Mines one block from the mempool.
    pub fn mine(&mut self) {
        self.extend(self.mempool.select(self.fees.block_floor));
    }

    /// Mines one block of exactly `txs`, whatever they pay or displace.
    pub fn mine_with(&mut self, txs: &[Transaction]) -> Verdict {
        let entries = self.check(txs, &Mempool::default())?;
        self.extend(entries);
        Ok(())
    }

    fn extend(&mut self, entries: Vec<Entry>) {
        entries.iter().for_each(|entry| self.mempool.confirm(entry));
        self.mempool.lower_floor();
        self.ledger.extend(entries.into_iter().map(|entry| (entry.tx, entry.fee)).collect());
    }

    /// Replaces the newest `depth` blocks with `length` others, the first holding `with` and the
    /// others empty. What the old blocks held returns to the mempool if it is still valid.
    pub fn reorg(&mut self, depth: u32, length: u32, with: &[Transaction]) -> Verdict {
        let missing = depth.saturating_sub(self.ledger.tip().height - self.ledger.first);
        let (depth, length) = (depth - missing, length.saturating_sub(missing));
        let retracted: Vec<_> = (0..depth).map(|_| self.ledger.retract()).collect();
        let waiting = self.mempool.take();
        let verdict = self.mine_with(with);
        (u32::from(verdict.is_ok())..length).for_each(|_| self.extend(Vec::new()));
        let waiting = waiting.in_order().into_iter().map(|entry| &entry.tx);
        for tx in retracted.iter().rev().flatten().chain(waiting) {
            for entry in self.check([tx], &self.mempool).unwrap_or_default() {
                self.mempool.insert(entry);
            }
        }
        self.mempool.trim();
        verdict
    }
}
