//! The wallet's part in splices, and their broadcast.
//!
//! None of it is logged here. A channel logs its order and its candidates, and its shard tells each
//! successor of them before that can spend a coin.

use std::collections::{HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use bitcoin::{Amount, BlockHash, FeeRate, OutPoint, ScriptBuf, TxOut, Txid, Witness};
use picket_channel::{ChannelKey, Coin, Contribution, Feerate, Side, Splice, SpliceOrder};
use picket_onchain::{Finding, Splices};

use super::Running;
use crate::Handle;
use crate::books::total;
use crate::closes::Review;

/// Time for a shard to take a plan up.
const PLAN_LEASE: Duration = Duration::from_secs(60);

/// The highest dust limit that a peer may have.
const LEAST_CHANGE: Amount = Amount::from_sat(5_000);

/// How the operator wants a channel's size changed.
#[derive(Clone, Debug)]
pub enum Resize {
    /// Our balance gains so much, and the wallet pays the fee on top.
    In(Amount),
    /// So much goes to that script, or else to the wallet. Our balance pays the fee on top.
    Out(Amount, Option<ScriptBuf>),
}

#[derive(Default)]
pub(super) struct Splicing {
    /// The plans that no shard has yet shown to have logged.
    plans: HashMap<ChannelKey, (Contribution, Instant)>,
    /// The tip at which each was last broadcast.
    sent: HashMap<Txid, BlockHash>,
    pub(super) spoilt: super::spoilt::Spoilt,
}

impl Handle {
    /// Chooses our part of a splice, for the channel's shard to order. Its coins are kept for a minute,
    /// and then for as long as the channel needs them. Nothing is spent until the shard has logged the
    /// order, so that is where the caller's consent must be taken, and the fee counted for the spending policy.
    pub fn plan_splice(
        &self,
        key: ChannelKey,
        resize: Resize,
        rate: Option<FeeRate>,
    ) -> Result<SpliceOrder> {
        self.await_first_reading();
        self.on_service(move |service| service.plan_splice(key, resize, rate))
    }

    /// Frees the coins of a plan that has been refused.
    pub fn drop_plan(&self, key: ChannelKey, order: SpliceOrder) -> Result<()> {
        self.on_service(move |service| {
            let is_it = |it: &Contribution| it.coins == order.coins && it.outputs == order.outputs;
            service.splicing.plans.retain(|of, (plan, _)| *of != key || !is_it(plan));
            service.refresh_balance();
            Ok(())
        })
    }
}

impl Running {
    /// The channels' splices, until a block has spent the funding in force, in whatever way.
    pub(super) fn unmined(&self) -> Vec<(ChannelKey, &Splices)> {
        let state = self.journal.state();
        let is_unspent = |(key, splices): &(ChannelKey, &Splices)| {
            let is_mined = |it: &Splice| state.splices.place(*key, it.txid()).is_some();
            !state.trails.contains_key(key) && !splices.candidates.iter().any(is_mined)
        };
        self.fundings.splicing().filter(is_unspent).collect()
    }

    /// Our parts of the splices that may yet confirm.
    pub(super) fn contributions(&self) -> Vec<(ChannelKey, &Contribution)> {
        let plans = self.splicing.plans.iter().filter(|(_, (_, at))| at.elapsed() < PLAN_LEASE);
        let mut all = Vec::from_iter(plans.map(|(key, (plan, _))| (*key, plan)));
        for (key, splices) in self.unmined() {
            let state = self.journal.state();
            let pending = splices.all().filter(|it| state.splices.place(key, it.txid()).is_none());
            let pending = pending.filter(|it| !self.is_spoilt(it));
            all.extend(pending.map(|it| &it.ours).chain(&splices.ordered).map(|it| (key, it)));
        }
        all
    }

    /// The newest version that we have signed of each splice that no block holds.
    pub(super) fn splices_out(&self) -> impl Iterator<Item = (ChannelKey, &Splice)> {
        let all = self.unmined().into_iter();
        let may_confirm = |it: &&Splice| it.may_confirm() && !self.is_spoilt(it);
        all.filter_map(move |(key, it)| Some((key, it.candidates.iter().rfind(may_confirm)?)))
    }

    /// What the splices in of open channels that are out take from the wallet, and what they give back.
    pub(super) fn spliced_in(&self) -> (Amount, Amount) {
        let (mut spent, mut change) = (Amount::ZERO, Amount::ZERO);
        for (key, Splice { ours, .. }) in self.splices_out() {
            if ours.change.is_positive() && !self.closes.has(key) {
                spent += total(ours.coins.iter().filter_map(Coin::output));
                change += total(&ours.outputs);
            }
        }
        (spent, change)
    }

    fn plan_splice(
        &mut self,
        key: ChannelKey,
        resize: Resize,
        rate: Option<FeeRate>,
    ) -> Result<SpliceOrder> {
        let rate = self.checked_rate(rate)?;
        ensure!(self.fundings.contains(key) && !self.closes.has(key), "the channel is not open");
        let splices = self.fundings.get(key).and_then(|watch| watch.splices.as_ref());
        let is_mined = |it: &Splice| self.journal.state().splices.place(key, it.txid()).is_some();
        ensure!(
            !splices.is_some_and(|it| it.candidates.iter().any(is_mined)),
            "its pending splice is in a block; wait until `picket channels --splices` has dropped that"
        );
        let feerate = Feerate(rate.to_sat_per_kwu().try_into()?);
        let change = self.wallet.payout_script();
        let (Resize::In(value) | Resize::Out(value, _)) = resize;
        ensure!(value > Amount::ZERO, "there is nothing to splice");
        ensure!(value <= Amount::MAX_MONEY, "that is more than all bitcoin");
        let order = match resize {
            Resize::In(_) => self.pay_in(key, value, feerate, change)?,
            Resize::Out(_, to) => {
                let script_pubkey = to.unwrap_or(change);
                self.journal.state().outside.check_payee(&script_pubkey)?;
                SpliceOrder {
                    feerate,
                    coins: Vec::new(),
                    outputs: vec![TxOut { value, script_pubkey }],
                }
            }
        };
        self.check_payees(&order.outputs)?;
        let (coins, outputs) = (order.coins.clone(), order.outputs.clone());
        let plan = Contribution { coins, outputs, ..Contribution::default() };
        let before = self.splicing.plans.insert(key, (plan, Instant::now()));
        if !order.coins.is_empty()
            && let Err(why) = self.check_reserve_after(None)
        {
            self.splicing.plans.remove(&key);
            self.splicing.plans.extend(before.map(|it| (key, it)));
            return Err(why);
        }
        self.refresh_balance();
        Ok(order)
    }

    /// An order that adds `value`, and whatever is too little for change. It may use the coins of the
    /// channel's other candidates, as only one can confirm.
    fn pay_in(
        &mut self,
        key: ChannelKey,
        value: Amount,
        feerate: Feerate,
        change: ScriptBuf,
    ) -> Result<SpliceOrder> {
        let mut order = SpliceOrder { feerate, coins: Vec::new(), outputs: Vec::new() };
        let own = self.contributions().into_iter().filter(|(of, _)| *of == key);
        let own = HashSet::from_iter(own.flat_map(|(_, it)| &it.coins).map(Coin::outpoint));
        let taken = &self.reserved() | &(&self.leased() - &own);
        // It stands for all that a splice has beside a payment, and overpays a little.
        let stand_in = [TxOut { value: value + order.fee(), script_pubkey: change.clone() }];
        let rate = FeeRate::from_sat_per_kwu(feerate.0.into());
        let payment = self.payment(Some(key), &stand_in, rate)?;
        let state = self.journal.state();
        let parents = state.wallet_transactions().map(|tx| (tx.compute_txid(), tx));
        let parents = HashMap::<_, _>::from_iter(parents);
        let can_show = |txid| parents.get(&txid).is_some_and(|it| Coin::can_show(it));
        let free = self.wallet.coins().iter().filter(|coin| !taken.contains(&coin.outpoint));
        let free = Vec::from_iter(free.filter(|it| can_show(it.outpoint.txid)));
        // A replacement that took other coins would keep both sets from claims.
        let same = free.iter().copied().filter(|coin| own.contains(&coin.outpoint));
        let (chosen, ..) = payment.plan(same.collect()).or_else(|_| payment.plan(free))?;
        for OutPoint { txid, vout } in chosen.iter().map(|coin| coin.outpoint) {
            order.coins.push(Coin { parent: parents[&txid].clone(), vout });
        }
        let spare = chosen.iter().map(|coin| coin.value).sum::<Amount>() - value;
        order.outputs.push(TxOut { value: Amount::ZERO, script_pubkey: change });
        match spare.checked_sub(order.fee()).filter(|left| *left >= LEAST_CHANGE) {
            Some(left) => order.outputs[0].value = left,
            None => order.outputs.clear(),
        }
        Ok(order)
    }

    /// Signs for our coins where that is awaited, and broadcasts what both sides have signed.
    pub(super) fn advance_splices(&mut self, tip: BlockHash, review: &mut Review) {
        let before = std::mem::take(&mut self.splicing.sent);
        let mut sent = HashMap::new();
        for (key, splices) in self.fundings.splicing() {
            let logged = splices.candidates.iter().map(|it| &it.ours).chain(&splices.ordered);
            if let Some((plan, _)) = self.splicing.plans.get(&key)
                && logged.into_iter().any(|it| it.coins == plan.coins && it.outputs == plan.outputs)
            {
                self.splicing.plans.remove(&key);
            }
            if let Some(splice) = splices.candidates.last().filter(|_| splices.awaits_wallet)
                && let Some(vetted) = self.vetted(splice)
            {
                let sign = |()| {
                    // HTLCs may have come to count on the coins that a spoilt version gave back.
                    let was_spoilt = splices.candidates.iter().any(|it| self.is_spoilt(it));
                    if was_spoilt && !splice.ours.coins.is_empty() {
                        self.check_reserve_after(None).map_err(|_| "the wallet needs its coins")?;
                    }
                    self.witnesses(splice).ok_or("one of its coins has been spent".into())
                };
                let finding = Finding::Witnessed(splice.txid(), vetted.and_then(sign));
                self.journal.node.report(key, finding);
            }
            let state = self.journal.state();
            let is_mined = |it: &Splice| state.splices.place(key, it.txid()).is_some();
            if state.trails.contains_key(&key) || splices.candidates.iter().any(is_mined) {
                continue;
            }
            // A closed channel's commitment spends the funding in force, and must not wait for a rival.
            let candidates = splices.candidates.iter().filter(|_| !self.closes.has(key));
            let newest = candidates.rev().find_map(|it| Some((it, it.signed()?)));
            let last = splices.last.iter().filter(|it| !is_mined(it));
            for (splice, tx) in last.filter_map(|it| Some((it, it.signed()?))).chain(newest) {
                let (txid, spent) = (splice.txid(), splice.spends.outpoint);
                review.watched.insert(spent);
                review.unconfirmed.push(spent);
                if before.get(&txid) != Some(&tip)
                    || review.resends
                    || review.vacated.contains(&spent)
                {
                    review.broadcasts.push(vec![tx]);
                }
                sent.insert(txid, tip);
            }
        }
        self.splicing.sent = sent;
    }

    /// Only for the inputs that the channel added from our order. The peer can name any other coin.
    fn witnesses(&self, splice: &Splice) -> Option<Vec<Witness>> {
        let reserved = self.reserved();
        let sign = |index: usize| {
            let spent = splice.transaction.input[index].previous_output;
            let coin = self.wallet.coins().iter().find(|it| it.outpoint == spent)?;
            (!reserved.contains(&spent)).then(|| coin.witness_in(&splice.transaction, index))
        };
        splice.inputs_of(Side::Local).map(sign).collect()
    }
}
