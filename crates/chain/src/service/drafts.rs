//! Fundings by PSBT out of the node's own wallet, as `bos open` makes them.
//!
//! A draft and the leases on its coins are only in memory, and yield to a claim that has no other. Once its channels
//! have commitments and it is to go out, it is logged like any other funding of the wallet's.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use bitcoin::{Amount, FeeRate, OutPoint, Psbt, Transaction, TxOut, Txid};
use picket_channel::ChannelKey;
use picket_history::clock::unix_ms;
use picket_onchain::Outlay;
use tracing::warn;

use super::Running;
use super::cover::Planned;
use crate::bidder::{Allowance, Lineage};
use crate::books::total;
use crate::state::{Attempt, spent_by};
use crate::{Balance, Handle, Needs};

const LEASE: Duration = Duration::from_secs(600);
const MAX_DRAFTS: usize = 100;
const UNKNOWN: &str = "the wallet's coins go only into what `FundPsbt` has made, unchanged, within \
    ten minutes and since the last takeover";
const HELD_BACK: &str = "the peers have signed, but the funding has not gone out, and does so only \
    if the wallet can pay for it again";

/// A coin that no other payment takes for now.
#[derive(Clone, Debug)]
pub struct Lease {
    /// What releases it.
    pub id: [u8; 32],
    /// The coin.
    pub outpoint: OutPoint,
    /// Its value and script.
    pub output: TxOut,
    /// When it lapses.
    pub until_unix_s: u64,
}

/// The wallet's money as operators see it. No coin is in two parts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Funds {
    /// In confirmed coins that a new payment may spend.
    pub free: Amount,
    /// In confirmed coins that PSBTs and unsigned splices hold.
    pub leased: Amount,
    /// What our unconfirmed transactions pay the wallet.
    pub unconfirmed: Amount,
}

pub(super) struct Draft {
    pub tx: Transaction,
    pub channels: usize,
    leases: Vec<Lease>,
    made: Instant,
    /// What the spending policy has yet to count. Whoever has the signatures can broadcast it with no
    /// commitment, so that is all that it pays.
    uncounted: Amount,
}

impl Handle {
    /// It never waits for the service.
    pub fn funds(&self) -> Funds {
        let Balance { confirmed, unconfirmed, .. } = self.with_state(|state| state.balance());
        let Needs { leased, spliced_in: (spent, change), .. } = self.needs();
        Funds {
            free: confirmed.checked_sub(leased).unwrap_or_default(),
            leased: leased.min(confirmed).checked_sub(spent).unwrap_or_default(),
            unconfirmed: unconfirmed + change,
        }
    }

    /// An unsigned PSBT in which the wallet pays these channels' `outputs`.
    pub fn draft(&self, outputs: Vec<TxOut>, rate: Option<FeeRate>) -> Result<(Psbt, Vec<Lease>)> {
        self.await_first_reading();
        self.on_service(move |service| service.draft(&outputs, rate))
    }

    /// Signs and finalizes such a PSBT.
    pub fn sign_draft(&self, mut psbt: Psbt) -> Result<Psbt> {
        self.on_service(move |service| {
            let txid = psbt.unsigned_tx.compute_txid();
            service.charge(service.draft_of(&psbt.unsigned_tx)?.uncounted)?;
            let signed = service.drafts.iter_mut().filter(|it| it.tx.compute_txid() == txid);
            signed.for_each(|draft| draft.uncounted = Amount::ZERO);
            let draft = service.draft_of(&psbt.unsigned_tx)?;
            for (input, signed) in psbt.inputs.iter_mut().zip(&draft.tx.input) {
                input.final_script_witness = Some(signed.witness.clone());
            }
            Ok(psbt)
        })
    }

    /// Whether every channel of the handed transaction `txid` is watched. Fails if it should then go
    /// out of the wallet, and cannot.
    pub fn is_taken_up(&self, txid: Txid) -> Result<bool> {
        self.on_service(move |service| {
            let state = service.journal.state();
            let handed =
                state.outside.handed(&txid).filter(|it| it.ended.is_none() && it.publishes);
            if handed.is_some_and(|it| service.committed(it) < it.channels.len()) {
                return Ok(false);
            }
            drop(state);
            match service.adopt_drafts().remove(&txid) {
                Some(why) => Err(why.context(HELD_BACK)),
                None => Ok(true),
            }
        })
    }

    /// The coins of all drafts.
    pub fn leases(&self) -> Result<Vec<Lease>> {
        self.on_service(|service| Ok(service.drafts().flat_map(|it| it.leases.clone()).collect()))
    }

    /// Ends a lease. Its draft can no longer be used.
    pub fn release(&self, id: [u8; 32], coin: OutPoint) -> Result<()> {
        self.on_service(move |service| {
            let lease = service.drafts().flat_map(|it| &it.leases).find(|it| it.outpoint == coin);
            ensure!(lease.is_none_or(|it| it.id == id), "that coin is leased under another id");
            service.drafts.retain(|draft| draft.leases.iter().all(|it| it.outpoint != coin));
            service.refresh_balance();
            Ok(())
        })
    }
}

impl Running {
    pub(super) fn drafts(&self) -> impl Iterator<Item = &Draft> {
        self.drafts.iter().filter(|draft| draft.made.elapsed() < LEASE)
    }

    fn draft_of(&self, tx: &Transaction) -> Result<&Draft> {
        let txid = tx.compute_txid();
        self.drafts().find(|draft| draft.tx.compute_txid() == txid).context(UNKNOWN)
    }

    fn draft(&mut self, outputs: &[TxOut], rate: Option<FeeRate>) -> Result<(Psbt, Vec<Lease>)> {
        self.drafts.retain(|draft| draft.made.elapsed() < LEASE);
        ensure!(self.drafts.len() < MAX_DRAFTS, "{MAX_DRAFTS} PSBTs hold coins already");
        let (attempt, _) =
            self.sign_payment(Some(ChannelKey(rand::random())), outputs, &Outlay::at(rate))?;
        let (tx, mut unsigned) = (attempt.tx().clone(), attempt.tx().clone());
        unsigned.input.iter_mut().for_each(|input| input.witness.clear());
        let mut psbt = Psbt::from_unsigned_tx(unsigned)?;
        let coins: HashMap<_, _> = self.wallet.unspent().map(|(at, coin, _)| (at, coin)).collect();
        let (id, until_unix_s) = (rand::random(), unix_ms() / 1000 + LEASE.as_secs());
        let lease =
            |at: OutPoint| Lease { id, outpoint: at, output: coins[&at].clone(), until_unix_s };
        let leases = Vec::from_iter(attempt.inputs().map(lease));
        for (input, lease) in psbt.inputs.iter_mut().zip(&leases) {
            input.witness_utxo = Some(lease.output.clone());
        }
        let (channels, made) = (outputs.len(), Instant::now());
        let uncounted = total(outputs) + self.counted_fee(&attempt);
        self.drafts.push(Draft { tx, channels, leases: leases.clone(), made, uncounted });
        self.refresh_balance();
        Ok((psbt, leases))
    }

    /// The drafts, also one whose lease lapses while peers sign.
    pub(super) fn drafted(&self) -> HashMap<Txid, Transaction> {
        let state = self.journal.state();
        let signing = state.outside.live().map(|(_, it)| it).filter(|it| it.is_new(&state));
        let signing = signing.map(|it| &it.tx).filter(|tx| self.spends_wallet(tx));
        let all = self.drafts().map(|draft| &draft.tx).chain(signing);
        all.map(|tx| (tx.compute_txid(), tx.clone())).collect()
    }

    /// The coins of those, and of splices.
    pub(super) fn leased(&self) -> HashSet<OutPoint> {
        let splices = self.contributions().into_iter().flat_map(|(_, it)| &it.coins);
        let splices = splices.map(picket_channel::Coin::outpoint);
        self.drafted().values().flat_map(spent_by).chain(splices).collect()
    }

    pub(super) fn note_leases(&self) {
        let (leased, spliced_in) = (self.leased_value(), self.spliced_in());
        let needs = &mut *self.needs.lock();
        (needs.leased, needs.spliced_in) = (leased, spliced_in);
    }

    /// What leases hold of the [confirmed](Balance::confirmed) balance.
    pub(super) fn leased_value(&self) -> Amount {
        let leased = self.leased();
        if leased.is_empty() {
            return Amount::ZERO;
        }
        let held = &leased - &self.reserved();
        let coins = self.wallet.coins().iter().filter(|coin| held.contains(&coin.outpoint));
        coins.map(|coin| coin.value).sum()
    }

    pub(super) fn spends_wallet(&self, tx: &Transaction) -> bool {
        spent_by(tx).iter().any(|coin| self.wallet.value_of(coin).is_some())
    }

    /// Requires that `tx` is or was a draft, and that the wallet can still afford it.
    pub(super) fn check_draft(&self, tx: &Transaction) -> Result<()> {
        let txid = tx.compute_txid();
        if self.journal.state().attempts.contains_key(&txid) {
            return Ok(());
        }
        let is_counted = self.journal.state().outside.handed(&txid).is_some();
        let channels = if is_counted { 0 } else { self.draft_of(tx)?.channels };
        let coins: HashSet<_> = self.wallet.coins().iter().map(|coin| coin.outpoint).collect();
        let free = &coins - &self.reserved();
        let is_free = spent_by(tx).iter().all(|coin| free.contains(coin));
        ensure!(is_free, "the wallet has since spent a coin of this transaction");
        self.check_reserve_after(Some(Planned { tx, paid: &[], channels }))
    }

    /// Logs the drafts that are due as payments of the wallet's. Returns why any is held back.
    pub(super) fn adopt_drafts(&mut self) -> HashMap<Txid, anyhow::Error> {
        let state = self.journal.state();
        let due = self.due_handed(&state).into_iter();
        let due = due
            .filter(|(txid, it)| !state.attempts.contains_key(*txid) && self.spends_wallet(&it.tx));
        let due = Vec::from_iter(due.map(|(txid, it)| (*txid, it.tx.clone())));
        drop(state);
        let mut held_back = HashMap::new();
        for (txid, tx) in due {
            if let Err(why) = self.adopt(tx) {
                warn!(%txid, "a funding by PSBT is held back: {why}");
                held_back.insert(txid, why);
            }
            self.drafts.retain(|draft| draft.tx.compute_txid() != txid);
        }
        held_back
    }

    fn adopt(&self, tx: Transaction) -> Result<()> {
        self.check_draft(&tx)?;
        let spent: Amount = spent_by(&tx).iter().filter_map(|it| self.wallet.value_of(it)).sum();
        let (key, fee) = (Some(ChannelKey(rand::random())), spent - total(&tx.output));
        let attempt = Attempt { key, package: vec![tx], fee, bid: None, ended: None };
        let lineage = Lineage::of(&self.journal.state());
        let allowance = Allowance { fee, evictions: BTreeSet::new() };
        lineage.log(&self.journal, &attempt, &BTreeSet::new(), &allowance)
    }
}
