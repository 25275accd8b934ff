//! What the wallet can really spend on claims, and how much that must be.
//!
//! HTLCs are admitted against [`Running::cover`], and each order must leave the reserve in it.

use std::collections::HashMap;

use anyhow::{Result, bail};
use bitcoin::{Amount, Transaction, TxOut};
use picket_channel::Height;
use picket_onchain::deadlines::COOPERATIVE;
use picket_onchain::reserve::{self, MOST_COINS_TO_RAISE};

use super::Running;
use super::awaited::Awaited;
use crate::State;
use crate::books::total;
use crate::state::spent_by;

/// A payment of the wallet's that is not logged yet.
#[derive(Clone, Copy)]
pub(super) struct Planned<'a> {
    pub tx: &'a Transaction,
    /// What it was asked to pay. That is not counted on, even at one of the wallet's own addresses.
    pub paid: &'a [TxOut],
    /// How many channels it adds to the reserve.
    pub channels: usize,
}

impl Planned<'_> {
    fn is_withdrawal(&self) -> bool {
        self.channels == 0 && !self.paid.is_empty()
    }
}

impl Running {
    /// What claims can spend in a fee spike, once `planned` and every draft are out. They spend only
    /// confirmed coins, so change counts for what is left after a child has brought it into a block.
    /// No child can spend a splice's change, and a claim that took its coin would not relay.
    pub(super) fn cover(&self, planned: Option<Planned>) -> Amount {
        let (reserved, mut gone) = (self.reserved(), self.taken());
        let mut drafted = self.drafted();
        drafted.retain(|_, tx| spent_by(tx).iter().all(|coin| !reserved.contains(coin)));
        if let Some(Planned { tx, .. }) = planned {
            drafted.remove(&tx.compute_txid());
            gone.extend(spent_by(tx));
        }
        let free = self.wallet.coins().iter().filter(|coin| !gone.contains(&coin.outpoint));
        let free = reserve::funds(free.map(|coin| coin.value), &self.market.rates);
        let unlogged = drafted.values().map(|tx| Planned { tx, paid: &[], channels: 0 });
        let unlogged = unlogged.chain(planned).map(|planned @ Planned { tx, paid, .. }| {
            let is_withdrawal = planned.is_withdrawal();
            let coins = tx.input.iter().filter_map(|it| self.wallet.value_of(&it.previous_output));
            let fee = coins.sum::<Amount>().checked_sub(total(&tx.output)).unwrap_or_default();
            let change = tx.output.iter().filter(|it| self.wallet.owns(it) && !paid.contains(it));
            let change = change.filter(|_| !is_withdrawal || !self.can_be_pinned(tx));
            let change = reserve::funds(change.map(|it| it.value), &self.market.rates);
            self.once_raised(change, tx, fee)
        });
        let unlogged: Amount = unlogged.sum();
        let (stranded, state) = (self.stranded_payments(), self.journal.state());
        let awaited = self.awaited_attempts(&state, &stranded).into_iter();
        free + unlogged + awaited.map(|it| self.brought_back_by(it, &state)).sum()
    }

    /// What an attempt returns of the wallet's own money. The peer may yet take what a claim would win.
    fn brought_back_by(&self, awaited: Awaited, state: &State) -> Amount {
        let Awaited { attempt, put_in, passed_on, unspent } = awaited;
        let [put_in, passed_on, unspent] =
            [put_in, passed_on, unspent].map(|coins| reserve::funds(coins, &self.market.rates));
        let change = unspent.min(put_in.checked_sub(passed_on).unwrap_or_default());
        let payment = |txid| state.attempts.get(&txid).filter(|it| it.bid.is_none());
        match (attempt.bid, attempt.inputs().find_map(|spent| payment(spent.txid))) {
            (None, _) if attempt.key.is_none() && self.can_be_pinned(attempt.tx()) => Amount::ZERO,
            (None, _) => self.once_raised(change, attempt.tx(), attempt.fee),
            (_, Some(parent)) if parent.ended.is_none() => {
                self.once_raised(change, parent.tx(), parent.fee + attempt.fee)
            }
            _ => change,
        }
    }

    /// Whether the payees of a withdrawal can leave no room for its first child. Up to Core 30 that takes
    /// two outputs: one to fill the limit on descendants, and one for the exception to it.
    fn can_be_pinned(&self, withdrawal: &Transaction) -> bool {
        withdrawal.output.iter().filter(|it| !self.wallet.owns(it)).count() > 1
    }

    /// What is left of `change` that waits for `payment`, for which so much is `paid` already.
    fn once_raised(&self, change: Amount, payment: &Transaction, paid: Amount) -> Amount {
        let cost = reserve::for_raising(payment, paid, &self.market.rates);
        cost.and_then(|cost| change.checked_sub(cost)).unwrap_or_default()
    }

    /// What the cover must be after `planned`, with the channels of the drafts.
    pub(super) fn reserve_after(&self, planned: Option<Planned>) -> Amount {
        let drafts = self.drafts().map(|draft| (draft.tx.compute_txid(), draft.channels));
        let mut more = HashMap::<_, _>::from_iter(drafts);
        more.retain(|txid, _| self.journal.state().outside.handed(txid).is_none());
        more.extend(planned.map(|it| (it.tx.compute_txid(), it.channels)));
        self.reserve(more.into_values().sum())
    }

    /// Requires that `planned`, and all drafts and splices, leave the reserve.
    pub(super) fn check_reserve_after(&self, planned: Option<Planned>) -> Result<()> {
        let (reserve, cover) = (self.reserve_after(planned).to_sat(), self.cover(planned).to_sat());
        if cover >= reserve {
            return Ok(());
        }
        let advice = match planned {
            None => "no claim can use a splice's coins or its change, so deposit another coin, or \
                     send the reserve to `picket wallet address`, and let that confirm"
                .to_owned(),
            Some(it) if it.tx.input.len() > MOST_COINS_TO_RAISE => format!(
                "no claim can use the change of more than {MOST_COINS_TO_RAISE} coins, so deposit \
                 more, or spend fewer coins"
            ),
            Some(it) if it.is_withdrawal() && self.can_be_pinned(it.tx) => {
                "several payees could keep claims from its change, so pay one at a time, or first \
                 send the reserve to `picket wallet address`, and let that confirm"
                    .to_owned()
            }
            Some(Planned { tx, paid, .. }) => {
                let sent = tx.output.iter().filter(|it| !self.wallet.owns(it) || paid.contains(it));
                format!(
                    "change counts less the cost of raising it in a fee spike, so deposit more, or \
                     spend less than {} sat",
                    total(sent).to_sat()
                )
            }
        };
        bail!(
            "the wallet must keep {reserve} sat to pay for claims, and would have {cover}; {advice}"
        )
    }

    /// What the wallet has above its reserve.
    pub(super) fn spare(&self) -> Amount {
        self.cover(None).checked_sub(self.reserve(0)).unwrap_or_default()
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
    /// count that have confirmed, that are trusted or that the operator pays for. One with nothing left
    /// to claim does not.
    pub(super) fn reserve(&self, more: usize) -> Amount {
        let state = self.journal.state();
        let ours = state.live_attempts().filter(|(_, it)| it.key.is_some() && it.bid.is_none());
        let handed = state.outside.live().filter(|(txid, _)| !state.attempts.contains_key(*txid));
        let handed = handed.map(|(_, it)| self.expected_of(it, &state));
        let opening: usize = ours.map(|(_, it)| it.channels()).chain(handed).sum();
        let settled =
            state.closes.iter().filter(|(key, it)| it.is_resolved && state.is_funded(**key));
        let trusted =
            self.fundings.on_trust(&state).filter(|it| !self.fundings.is_abandoned(it.key));
        let channels = state.fundings.len() - settled.count() + opening + trusted.count() + more;
        drop(state);
        let rate = reserve::rate(&self.market.rates);
        reserve::least(channels, rate).max(self.journal.node.htlc_fees(rate))
    }
}
