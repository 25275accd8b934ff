//! Funding transactions that the node is handed: what they must meet, and when they go out.

use anyhow::{Context, Result, anyhow, ensure};
use bitcoin::amount::CheckedSum;
use bitcoin::{Amount, FeeRate, Transaction, TxOut, Txid};
use picket_channel::Height;
use picket_onchain::deadlines::FUNDING;
use picket_onchain::{Feerates, reserve};

use super::{Running, check_rate};
use crate::bidder::check_size;
use crate::outlook::Agreed;
use crate::outside::{Change, Handed, Offer, Ticket};
use crate::state::{Record, spent_by};
use crate::{Handle, Quorum, State, fixed_id};

/// Each is in every checkpoint for two weeks, at about 120 bytes.
const MAX_OFFERS: usize = 10_000;

impl Handle {
    /// Logs a new offer, or what has been verified for one. Commit before showing its address.
    pub fn offer(&self, ticket: Ticket, offer: Offer) -> Result<()> {
        self.on_service(move |service| service.offer(ticket, offer))
    }

    /// Checks that `tx` is fit to fund channels, and logs nothing. Unless it has confirmed, or its
    /// coins are the wallet's own, returns what it deposits in the wallet.
    pub fn examine(&self, tx: &Transaction, is_signed: bool) -> Result<Option<Amount>> {
        // A refusal could only lose its coins.
        if self.block_of(tx)?.is_some() {
            return Ok(None);
        }
        check_size(tx)?;
        let spent = self.coins_of(tx)?;
        fixed_id::check_coins(tx, &spent)?;
        let sum = |outputs: &[TxOut]| outputs.iter().map(|it| it.value).checked_sum();
        let fee = sum(&spent).zip(sum(&tx.output)).and_then(|(has, pays)| has.checked_sub(pays));
        let fee = fee.context("the transaction pays more than its inputs hold")?;
        if is_signed {
            fixed_id::check_signatures(tx, &spent)?;
        }
        let copy = tx.clone();
        let deposit = self.on_service(move |service| service.examine(&copy, fee))?;
        if is_signed && self.with_state(|it| it.outside.handed(&tx.compute_txid()).is_none()) {
            self.try_mempools(tx)?;
        }
        Ok(deposit)
    }

    /// Fails if each source that lets it be tried would refuse `tx`.
    fn try_mempools(&self, tx: &Transaction) -> Result<()> {
        let sources = self.on_service(|service| Ok(service.follower.answering()))?;
        let refusals: Option<Vec<_>> =
            sources.sources().iter().flat_map(|it| it.refusal_of(tx)).collect();
        match refusals.unwrap_or_default().first() {
            Some(why) => Err(anyhow!("no mempool takes the transaction: bitcoind says {why}")),
            None => Ok(()),
        }
    }

    /// Logs a transaction that has been examined, before any peer is asked to sign for it.
    pub fn hand(&self, tx: Transaction, publishes: bool) -> Result<()> {
        let (copy, is_mined) = (tx.clone(), self.block_of(&tx)?.is_some());
        self.on_service(move |service| service.hand(copy, publishes, is_mined))?;
        // From here on the scan notices its block.
        let Some(block) = self.block_of(&tx)? else { return Ok(()) };
        self.on_service(move |service| {
            service.note_mined(&tx, block);
            Ok(())
        })
    }

    pub(super) fn answering(&self) -> Result<Quorum> {
        self.await_first_reading();
        // A condition is for the effect, which may come long after these answers.
        let reader = Handle { condition: None, ..self.clone() };
        reader.on_service(|service| Ok(service.follower.answering()))
    }

    /// Asks the sources, since what a PSBT says of its inputs may be wrong.
    fn coins_of(&self, tx: &Transaction) -> Result<Vec<TxOut>> {
        let inputs = spent_by(tx);
        let distinct = std::collections::HashSet::<_>::from_iter(&inputs).len();
        ensure!(distinct > 0, "the transaction has no inputs; have the wallet fund it first");
        ensure!(distinct == tx.input.len(), "the transaction spends a coin twice");
        let coins = self.answering()?.unspent(&inputs)?.into_iter().zip(inputs);
        let missing = |at| anyhow!("the input {at} is spent, unknown or not confirmed yet");
        coins.map(|(coin, at)| coin.ok_or_else(|| missing(at))).collect()
    }
}

fn check_relay(tx: &Transaction, fee: Amount, floor: FeeRate) -> Result<()> {
    for (vout, output) in tx.output.iter().enumerate() {
        let is_dust = output.value < output.script_pubkey.minimal_non_dust();
        ensure!(!is_dust, "output {vout} is dust, which the mempool does not take");
    }
    // The wallet's own rates are raised to the floor if they come close. This one cannot be.
    let rate = Feerates::padded(fee / tx.weight());
    let least = floor.to_sat_per_kwu() as f64 / 250.0;
    ensure!(rate >= floor, "the fee is too low: pay nothing below {least:.2} sat/vB");
    check_rate(rate, floor).map(drop)
}

impl Running {
    fn offer(&mut self, ticket: Ticket, offer: Offer) -> Result<()> {
        let state = self.journal.state();
        match state.outside.offer(&ticket) {
            Some(known) => ensure!(known.key == offer.key, "that pending channel id is taken"),
            None => ensure!(
                state.outside.offers.len() < MAX_OFFERS,
                "{MAX_OFFERS} channels have been opened by PSBT within {FUNDING} blocks"
            ),
        }
        drop(state);
        self.journal.record(Record::Outside(Change::Offered(ticket, offer)));
        Ok(())
    }

    fn examine(&mut self, tx: &Transaction, fee: Amount) -> Result<Option<Amount>> {
        let Agreed(tip, _) = self.tip().context("the node has not reached the chain yet")?;
        let now = match tx.lock_time.is_block_height() {
            // The wallet's source may be a block ahead.
            true => tip.0 + 1,
            false => self.journal.state().tip_time(),
        };
        let is_final = !tx.is_lock_time_enabled() || tx.lock_time.to_consensus_u32() <= now;
        ensure!(is_final, "the transaction's lock time has not come");
        // Peers have been asked to sign for a known one, so no better one can take its place.
        if self.journal.state().outside.handed(&tx.compute_txid()).is_none() {
            check_relay(tx, fee, self.market.rates.floor)?;
        }
        self.check_reserve_for(tx)?;
        Ok((!self.spends_wallet(tx)).then(|| self.wallet.received(tx)))
    }

    fn check_reserve_for(&self, tx: &Transaction) -> Result<()> {
        if self.spends_wallet(tx) {
            return self.check_draft(tx);
        }
        if self.journal.state().outside.handed(&tx.compute_txid()).is_some() {
            return Ok(());
        }
        let channels = self.journal.state().outside.paid_by(tx)?.len();
        let deposits = tx.output.iter().filter(|it| self.wallet.owns(it)).map(|it| it.value);
        let funds = self.cover(None) + reserve::funds(deposits, &self.market.rates);
        let reserve = self.reserve(channels);
        ensure!(
            funds >= reserve,
            "with these channels the node's wallet must keep {} sat to pay for claims; deposit \
             more, beforehand or in this transaction",
            reserve.to_sat()
        );
        Ok(())
    }

    fn hand(&mut self, tx: Transaction, publishes: bool, is_mined: bool) -> Result<()> {
        let Agreed(since, _) = self.tip().context("the node has not reached the chain yet")?;
        let txid = tx.compute_txid();
        let is_enough = |known: &Handed| known.publishes || !publishes || known.ended.is_some();
        if self.journal.state().outside.handed(&txid).is_some_and(is_enough) {
            return Ok(());
        }
        if !is_mined {
            self.check_reserve_for(&tx)?;
        }
        let channels = self.journal.state().outside.paid_by(&tx)?;
        let handed = Handed { tx, channels, publishes, since, ended: None };
        self.journal.record(Record::Outside(Change::Handed(handed)));
        self.unsent.insert(txid);
        self.reviewed = None;
        self.adopt_drafts();
        self.refresh_balance();
        Ok(())
    }

    /// How many of its channels have a commitment that spends this very transaction.
    pub(super) fn committed(&self, handed: &Handed) -> usize {
        let place = |key| self.fundings.get(key).map(|watch| watch.outpoint);
        handed.channels.iter().filter(|(key, at)| place(*key) == Some(*at)).count()
    }

    /// How many channels may come of it.
    pub(super) fn expected_of(&self, handed: &Handed, state: &State) -> usize {
        if handed.is_new(state) { handed.channels.len() } else { self.committed(handed) }
    }

    /// Those that are ours to broadcast, and whose channels all have commitments.
    pub(super) fn due_handed<'a>(&self, state: &'a State) -> Vec<(&'a Txid, &'a Handed)> {
        let is_due = |it: &Handed| it.publishes && self.committed(it) == it.channels.len();
        state.outside.live().filter(|(_, it)| is_due(it)).collect()
    }

    pub(super) fn drop_unsigned_handed(&self, height: Height) {
        let state = self.journal.state();
        let is_void = |it: &Handed| it.since.plus(FUNDING) <= height && self.committed(it) == 0;
        let void = Vec::from_iter(state.outside.live().filter(|it| is_void(it.1)).map(|it| *it.0));
        drop(state);
        void.into_iter().for_each(|it| self.journal.record(Record::Outside(Change::Dropped(it))));
    }
}
