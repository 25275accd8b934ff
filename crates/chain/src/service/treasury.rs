//! Payments out of the wallet, and its balance.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::{Amount, FeeRate, OutPoint, Transaction, TxIn, TxOut};
use picket_channel::{ChannelKey, Height};
use picket_onchain::deadlines::COOPERATIVE;
use picket_onchain::{Input, Outlay, reserve};
use tracing::error;

use super::Running;
use crate::bidder::{Allowance, Lineage, Payment};
use crate::books::{outputs, total};
use crate::labels::Subject;
use crate::outlook::Agreed;
use crate::state::{Attempt, Record};
use crate::{Balance, Estimate};

/// How often the shards are asked about their HTLCs.
const SIZING_PERIOD: Duration = Duration::from_secs(1);
/// Above this a rate is taken for a mistake, as by Bitcoin Core.
const MAX_RATE: FeeRate = FeeRate::from_sat_per_kwu(10_000 * 250);

/// What the wallet must keep after a payment.
pub(super) struct Need {
    pub(super) reserve: Amount,
    /// Beside the reserve, if that would partly be unconfirmed change.
    for_raising: Amount,
    /// What it would lack of the two.
    pub(super) shortfall: Amount,
}

/// A rate that the operator gave, if it is no mistake and a mempool with this `floor` takes it.
pub fn check_rate(rate: FeeRate, floor: FeeRate) -> Result<FeeRate> {
    let floor_sat_vb = floor.to_sat_per_vb_floor();
    ensure!(
        rate.to_sat_per_vb_ceil() >= floor_sat_vb,
        "the mempool takes nothing below {floor_sat_vb} sat/vB"
    );
    ensure!(
        rate <= MAX_RATE,
        "a fee rate may be {} sat/vB at most",
        MAX_RATE.to_sat_per_vb_floor()
    );
    Ok(rate.max(floor))
}

/// What a payment of `outputs` sends, if there can be one.
fn worth(outputs: &[TxOut]) -> Result<Amount> {
    ensure!(!outputs.is_empty(), "there is nothing to pay");
    let sum = outputs.iter().try_fold(Amount::ZERO, |sum, it| sum.checked_add(it.value));
    sum.filter(|sum| *sum <= Amount::MAX_MONEY).context("that is more than all bitcoin")
}

/// A transaction that spends `coins`, and pays nobody.
pub(super) fn spending(coins: impl IntoIterator<Item = OutPoint>) -> Transaction {
    let (version, lock_time) =
        (bitcoin::transaction::Version::TWO, bitcoin::absolute::LockTime::ZERO);
    let input =
        coins.into_iter().map(|previous_output| TxIn { previous_output, ..TxIn::default() });
    Transaction { version, lock_time, input: input.collect(), output: Vec::new() }
}

impl Running {
    /// `rate`, or the estimate, if a mempool would take it.
    pub(super) fn checked_rate(&self, rate: Option<FeeRate>) -> Result<FeeRate> {
        self.ensure_whole_chain()?;
        let rate = rate.unwrap_or(self.market.within_reason().normal);
        check_rate(rate, self.market.rates.floor)
    }

    /// Signs and logs a payment of `outputs`: the funding of the channel or batch `key`, or a
    /// withdrawal. Returns where each one is.
    pub(super) fn pay(
        &mut self,
        key: Option<ChannelKey>,
        outputs: &[TxOut],
        outlay: &Outlay,
    ) -> Result<Vec<OutPoint>> {
        if key.is_none() {
            self.check_payees(outputs)?;
        }
        let (attempt, fee) = self.sign_payment(key, outputs, outlay)?;
        self.charge(self.counted_fee(&attempt))?;
        let tx = attempt.tx();
        let txid = tx.compute_txid();
        let vout = |output| tx.output.iter().position(|paid| paid == output).expect("it is paid");
        let outpoints = outputs.iter().map(|it| OutPoint::new(txid, vout(it) as u32)).collect();
        let lineage = Lineage::of(&self.journal.state());
        let allowance = Allowance { fee, evictions: BTreeSet::new() };
        self.journal.label(Subject::Transaction(txid), &outlay.label);
        lineage.log(&self.journal, &attempt, &BTreeSet::new(), &allowance)?;
        Ok(outpoints)
    }

    /// Signs such a payment, if it leaves the reserve. Also returns the most that it should pay.
    pub(super) fn sign_payment(
        &mut self,
        key: Option<ChannelKey>,
        outputs: &[TxOut],
        outlay: &Outlay,
    ) -> Result<(Attempt, Amount)> {
        let rate = self.checked_rate(outlay.feerate)?;
        let value = worth(outputs)?;
        let (balance, sat) = (self.balance(0).0, value.to_sat());
        ensure!(
            value <= balance.confirmed,
            "{sat} sat is more than the wallet's {} sat in free, confirmed coins",
            (balance.confirmed - self.leased_value()).to_sat()
        );

        let spends_all = !outlay.coins.is_empty();
        let payment = Payment { spends_all, ..self.payment(key, outputs, rate)? };
        let (attempt, fee) = payment.sign(self.coins_for(outlay)?)?;
        self.check_reserve_after(attempt.tx(), outputs, key.map_or(0, |_| outputs.len()))?;
        Ok((attempt, fee))
    }

    /// Requires that all drafts and splices leave the reserve.
    pub(super) fn check_reserve_after_splices(&self) -> Result<()> {
        self.check_reserve_after(&spending([]), &[], 0)
    }

    /// Requires that `tx` and all drafts and splices leave the reserve, with so many `more` channels. Money that
    /// is `paid` to one of the wallet's own addresses is not counted on.
    pub(super) fn check_reserve_after(
        &self,
        tx: &Transaction,
        paid: &[TxOut],
        more: usize,
    ) -> Result<()> {
        let Need { shortfall, reserve, for_raising } = self.need_after(tx, paid, more);
        let sent = tx.output.iter().filter(|it| !self.wallet.owns(it) || paid.contains(it));
        let sent = total(sent).to_sat();
        ensure!(
            shortfall == Amount::ZERO,
            "the wallet must keep {} sat to pay for claims{}; deposit more, or spend less{}",
            reserve.to_sat(),
            match for_raising.to_sat() {
                0 => String::new(),
                sat => format!(", and {sat} sat to raise payments of many coins in a fee spike"),
            },
            if sent > 0 { format!(" than {sent} sat") } else { String::new() }
        );
        Ok(())
    }

    /// What the wallet must keep after them.
    pub(super) fn need_after(&self, tx: &Transaction, paid: &[TxOut], mut more: usize) -> Need {
        let (txid, mut all) = (tx.compute_txid(), vec![tx]);
        for draft in self.drafts().filter(|draft| draft.tx.compute_txid() != txid) {
            all.push(&draft.tx);
            if self.journal.state().outside.handed(&draft.tx.compute_txid()).is_none() {
                more += draft.channels;
            }
        }
        let inputs = all.iter().flat_map(|tx| &tx.input);
        let mut coins = HashSet::<_>::from_iter(inputs.map(|input| input.previous_output));
        // Of a channel's rival splices any may confirm, so all coins count, and the least change.
        let mut returned = HashMap::<_, Amount>::new();
        for (key, ours) in self.contributions().into_iter().filter(|(_, it)| !it.coins.is_empty()) {
            coins.extend(ours.coins.iter().map(picket_channel::Coin::outpoint));
            let change = total(ours.outputs.iter().filter(|it| self.wallet.owns(it)));
            returned.entry(key).and_modify(|least| *least = change.min(*least)).or_insert(change);
        }
        let spent = coins.iter().filter_map(|coin| self.wallet.value_of(coin));
        let is_change = |output: &&TxOut| self.wallet.owns(output) && !paid.contains(output);
        let change = all.iter().flat_map(|tx| &tx.output).filter(is_change).map(|it| it.value);
        let (change, reserve) = (change.chain(returned.into_values()), self.reserve(more));
        let gone = &coins | &self.taken();
        let confirmed = self.wallet.coins().iter().filter(|coin| !gone.contains(&coin.outpoint));
        let confirmed = reserve::funds(confirmed.map(|coin| coin.value), &self.market.rates);
        let for_raising = if confirmed < reserve {
            self.cost_of_freeing_change(&all, paid)
        } else {
            Amount::ZERO
        };
        let left = self.balance(0).1 + reserve::funds(change, &self.market.rates);
        let due = reserve::funds(spent, &self.market.rates) + reserve + for_raising;
        Need { shortfall: due.checked_sub(left).unwrap_or_default(), reserve, for_raising }
    }

    /// What it takes to raise the `planned` payments, the unconfirmed ones and the splices in a spike.
    /// No claim can use their change before that.
    fn cost_of_freeing_change(&self, planned: &[&Transaction], paid: &[TxOut]) -> Amount {
        let rates = &self.market.rates;
        let mut splices = HashMap::<_, Amount>::new();
        for (key, ours) in self.contributions() {
            let most = splices.entry(key).or_default();
            *most = reserve::for_raising(ours.coins.len(), rates.floor, rates).max(*most);
        }
        let state = self.journal.state();
        let sent = state.live_attempts().filter(|(_, it)| it.bid.is_none()).map(|(_, it)| it.tx());
        let payments = sent.chain(planned.iter().copied()).map(|tx| (tx.compute_txid(), tx));
        let cost = |tx: &Transaction| {
            tx.output.iter().find(|output| self.wallet.owns(output) && !paid.contains(output))?;
            let coins = tx.input.iter().map(|it| self.wallet.value_of(&it.previous_output));
            let fee = coins.sum::<Option<Amount>>()?.checked_sub(total(tx.output.iter()))?;
            Some(reserve::for_raising(tx.input.len(), reserve::rate_paid(tx, fee), rates))
        };
        let payments = HashMap::<_, _>::from_iter(payments).into_values().filter_map(cost);
        payments.chain(splices.into_values()).sum()
    }

    /// What a withdrawal of `outputs` would spend and pay. Nothing is signed.
    pub(super) fn estimate(
        &mut self,
        outputs: &[TxOut],
        rate: Option<FeeRate>,
    ) -> Result<Estimate> {
        let rate = self.checked_rate(rate)?;
        worth(outputs)?;
        let (coins, _, fee) = self.payment(None, outputs, rate)?.plan(self.free_coins())?;
        Ok(Estimate { rate, fee, coins: coins.iter().map(|coin| coin.outpoint).collect() })
    }

    pub(super) fn payment<'a>(
        &mut self,
        key: Option<ChannelKey>,
        outputs: &'a [TxOut],
        rate: FeeRate,
    ) -> Result<Payment<'a>> {
        let Agreed(tip, _) = self.tip().context("the node has not reached the chain yet")?;
        for output in outputs.iter().filter(|_| key.is_none()) {
            self.journal.state().outside.check_payee(&output.script_pubkey)?;
        }
        let change = self.wallet.payout_script();
        Ok(Payment { key, outputs, rate, spends_all: false, change, tip })
    }

    fn free_coins(&self) -> Vec<&Input> {
        let taken = self.taken();
        self.wallet.coins().iter().filter(|coin| !taken.contains(&coin.outpoint)).collect()
    }

    /// The chosen coins, or else all that are free.
    pub(super) fn coins_for(&self, outlay: &Outlay) -> Result<Vec<&Input>> {
        let mut coins = self.free_coins();
        coins.retain(|it| outlay.coins.is_empty() || outlay.coins.contains(&it.outpoint));
        let found = HashSet::<_>::from_iter(coins.iter().map(|it| it.outpoint));
        if let Some(other) = outlay.coins.iter().find(|it| !found.contains(it)) {
            bail!("{other} is not a free, confirmed coin of the wallet's; see `picket coins`");
        }
        Ok(coins)
    }

    /// The coins that no new payment may spend.
    pub(super) fn taken(&self) -> HashSet<OutPoint> {
        &self.reserved() | &self.leased()
    }

    /// What the wallet has above its reserve.
    pub(super) fn spare(&self) -> Amount {
        self.balance(0).1.checked_sub(self.reserve(0)).unwrap_or_default()
    }

    /// The same, but the shards are asked only if a funding has waited long enough to be raised.
    pub(super) fn spare_for_fundings(&self, height: Height) -> Amount {
        let state = self.journal.state();
        let is_any_slow = state.live_attempts().any(|(_, it)| {
            it.key.is_some()
                && it.bid.is_none()
                && state.waiting_since(it.tx()).plus(COOPERATIVE) <= height
        });
        drop(state);
        if is_any_slow { self.spare() } else { Amount::ZERO }
    }

    /// The reserve with `more` channels. Anybody can open one and never fund it, so only those
    /// count that have confirmed or that the operator pays for. One with nothing left to claim does not.
    pub(super) fn reserve(&self, more: usize) -> Amount {
        let state = self.journal.state();
        let ours = state.live_attempts().filter(|(_, it)| it.key.is_some() && it.bid.is_none());
        let handed = state.outside.live().filter(|(txid, _)| !state.attempts.contains_key(*txid));
        let handed = handed.map(|(_, it)| self.expected_of(it, &state));
        let opening: usize = ours.map(|(_, it)| it.channels()).chain(handed).sum();
        let settled =
            state.closes.iter().filter(|(key, it)| it.is_resolved && state.is_funded(**key));
        let channels = state.fundings.len() - settled.count() + opening + more;
        drop(state);
        let rate = reserve::rate(&self.market.rates);
        reserve::least(channels, rate).max(self.journal.node.htlc_fees(rate))
    }

    pub(super) fn size_reserve(&mut self) {
        if self.sized_at.is_none_or(|at| at.elapsed() >= SIZING_PERIOD) {
            self.sized_at = Some(Instant::now());
            // A lease may have lapsed.
            self.needs.lock().leased = self.leased_value();
            let (reserve, refused) = (self.reserve(0), self.count_refused());
            let needs = &mut *self.needs.lock();
            (needs.reserve, needs.funds, needs.refused) = (Some(reserve), self.funds, refused);
        }
    }

    pub(super) fn record_balance(&mut self, starved_claims: u32) {
        let ((balance, funds), before) =
            (self.balance(starved_claims), self.journal.state().balance);
        (self.funds, self.needs.lock().funds) = (funds, funds);
        self.needs.lock().leased = self.leased_value();
        if balance.starved_claims > before.starved_claims {
            error!(
                claims = starved_claims,
                "claims wait for a coin to pay their fees; deposit to the wallet"
            );
        }
        if balance != before {
            self.journal.record(Record::Balance(balance));
        }
    }

    pub(super) fn reserved(&self) -> HashSet<OutPoint> {
        self.journal.state().live_attempts().flat_map(|(_, attempt)| attempt.inputs()).collect()
    }

    /// Also what can be counted on to pay for claims. That takes in change, and not what an
    /// unconfirmed claim would win, which the peer may yet take.
    pub(super) fn balance(&self, starved_claims: u32) -> (Balance, Amount) {
        let (reserved, mut balance) =
            (self.reserved(), Balance { starved_claims, ..Balance::default() });
        for coin in self.wallet.coins() {
            let is_reserved = reserved.contains(&coin.outpoint);
            *if is_reserved { &mut balance.reserved } else { &mut balance.confirmed } += coin.value;
        }
        let (stranded, state) = (self.stranded_payments(), self.journal.state());
        // A child that raises a payment takes the place of that payment's change.
        let raised: HashSet<_> = reserved.iter().map(|outpoint| outpoint.txid).collect();
        let live = state.live_attempts().filter(|(_, it)| {
            stranded.is_empty() || !stranded.contains(&it.package[0].compute_txid())
        });
        let (parents, mut last): (Vec<_>, Vec<_>) =
            live.partition(|(txid, _)| raised.contains(*txid));
        let payments = parents.iter().filter(|(_, it)| it.bid.is_none());
        let beside = payments.flat_map(|(_, it)| outputs(it.tx()));
        let beside =
            beside.filter(|(at, output)| self.wallet.owns(output) && !reserved.contains(at));
        balance.unconfirmed += total(beside.map(|(_, output)| output));
        let own_value = |spent: OutPoint| match state.attempts.get(&spent.txid) {
            Some(parent) if parent.bid.is_none() => {
                Some(parent.tx().output[spent.vout as usize].value)
            }
            _ => self.wallet.value_of(&spent),
        };
        let free = self.wallet.coins().iter().filter(|coin| !reserved.contains(&coin.outpoint));
        let mut funds = reserve::funds(free.map(|coin| coin.value), &self.market.rates);
        let (mut spent, mempools) = (HashSet::new(), self.follower.mempools());
        last.sort_by_cached_key(|(_, attempt)| mempools.replace_parent(&attempt.package));
        for (_, attempt) in last {
            // Of those that share a coin, only one can confirm.
            if attempt.inputs().any(|input| spent.contains(&input)) {
                continue;
            }
            spent.extend(attempt.inputs());
            let received = attempt.tx().output.iter().filter(|output| self.wallet.owns(output));
            let received = received.map(|output| output.value);
            balance.unconfirmed += match mempools.replace_parent(&attempt.package) {
                // Its coins come back once the rival confirms.
                true => attempt.inputs().filter_map(|coin| self.wallet.value_of(&coin)).sum(),
                false => received.clone().sum(),
            };
            let put_in = reserve::funds(attempt.inputs().filter_map(own_value), &self.market.rates);
            funds += reserve::funds(received, &self.market.rates).min(put_in);
        }
        (balance, funds)
    }
}
