//! Builds one claim's transaction: its coins, its fee and its change.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use bitcoin::{Amount, FeeRate, Transaction, TxOut, Txid};
use picket_onchain::{Claim, Feerates, Input, reserve};

use super::{Bidder, parent_weight};

/// What Bitcoin Core asks of a replacement, on top of the fees of all that it evicts.
pub(super) const INCREMENT: FeeRate = Feerates::LEAST;
/// Together these keep a child within the 10,000 vB that Core 28 admits past a parent's limits.
const MAX_COINS: usize = 64;
const MAX_PIECES: usize = 100;
/// Change may be split this many ways however much of it that costs.
pub(super) const FEW_PIECES: usize = 4;

pub(super) struct Built {
    pub tx: Transaction,
    pub fee: Amount,
    /// What it really pays, with its parent.
    pub rate: FeeRate,
    pub replaces: BTreeSet<Txid>,
}

/// A claim's coins, and what they let it pay with one change output.
#[derive(Clone, Default)]
struct Plan<'a> {
    coins: Vec<&'a Input>,
    /// For the fee and the change.
    spare: Amount,
    fee: Amount,
    replaces: BTreeSet<Txid>,
    /// Those of them that it must pay for.
    rivals: BTreeSet<Txid>,
}

impl<'a> Bidder<'a> {
    /// Makes `claim` pay `rate`, in place of the attempts `own`. If the coins or its limit do not
    /// allow that, it pays the best rate that they do, unless no mempool would take that.
    pub(super) fn build(
        &self,
        claim: &Claim,
        rate: FeeRate,
        own: &BTreeSet<Txid>,
    ) -> Option<Built> {
        let siblings = self.purse.siblings(claim);
        let (leased, mut at_hand): (Vec<_>, Vec<_>) = (self.purse.coins_of(own))
            .chain(self.purse.coins_of(&siblings))
            .chain(self.purse.free_for(claim).take(MAX_COINS))
            .partition(|coin| self.purse.is_leased(coin));
        let rate_of = |plan: &Plan| self.rate_paid(claim, plan.fee, plan.coins.len(), 1);
        let mut plan = self.plan(claim, rate, own, &at_hand);
        // The peer may have filled the parent's cluster around the child that this one replaces.
        let place = own.iter().map(|txid| self.purse.attempt(txid).shape).min();
        let place = place.filter(|_| claim.keeps_place);
        let (inputs, outputs) = place.unwrap_or((usize::MAX, MAX_PIECES));
        let merit = |plan: &Plan| {
            (rate_of(plan).min(rate), claim.inputs.len() + plan.coins.len() <= inputs)
        };
        if plan.as_ref().is_none_or(|plan| merit(plan) < (rate, true)) {
            // Its own coins may be so small that their weight is what holds it down.
            at_hand.sort_by_key(|coin| Reverse(coin.value));
            plan = self.plan(claim, rate, own, &at_hand).into_iter().chain(plan).max_by_key(merit);
        }
        let is_short = |plan: &Plan| rate_of(plan) < rate && plan.fee < claim.limit();
        if !leased.is_empty() && plan.as_ref().is_none_or(is_short) {
            // A mempool may hold the splice that spends one, and then take no other spend of it.
            at_hand.extend(leased);
            plan = self.plan(claim, rate, own, &at_hand).into_iter().chain(plan).max_by_key(merit);
        }
        let Plan { coins, spare, fee, mut replaces, rivals } = plan?;

        let (dust, wanted) = (self.dust(), self.purse.pieces(coins.len(), spare - fee, rate));
        let fee_with = |pieces| (pieces, self.fee(claim, rate, coins.len(), pieces, &rivals));
        let is_affordable = |&(pieces, fee): &(usize, Amount)| {
            fee <= claim.limit()
                && fee + dust * pieces as u64 <= spare
                && (pieces <= FEW_PIECES || fee <= spare / 2)
        };
        let splits = (2..=wanted.min(outputs)).rev();
        let (pieces, fee) = splits.map(fee_with).find(is_affordable).unwrap_or((1, fee));
        let value = (spare - fee) / pieces as u64;
        let mut change = vec![TxOut { value, script_pubkey: self.payout.clone() }; pieces];
        change[0].value += (spare - fee) % pieces as u64;
        replaces.extend(siblings.into_iter().filter(|txid| self.purse.serves_no_claim(txid)));
        let rate = self.rate_paid(claim, fee, coins.len(), pieces);
        Some(Built { tx: claim.transaction(&coins, change), fee, rate, replaces })
    }

    /// Adds coins, those `at_hand` first, until `claim` pays `rate` or more would not help.
    fn plan(
        &self,
        claim: &Claim,
        rate: FeeRate,
        own: &BTreeSet<Txid>,
        at_hand: &[&'a Input],
    ) -> Option<Plan<'a>> {
        let paid_out: Amount = claim.outputs.iter().map(|output| output.value).sum();
        let spare = claim.inputs.iter().map(|input| input.value).sum::<Amount>() - paid_out;
        let mut plan =
            Plan { spare, replaces: own.clone(), rivals: own.clone(), ..Plan::default() };
        if !self.purse.covers(claim, own) && !self.can_pay(claim, FeeRate::ZERO, own) {
            // A batch that the peer has broken up must not hold back its parts.
            plan.rivals.retain(|txid| !self.purse.attempt(txid).is_contested);
        }
        // A child takes no other claim's coin. Alone it may not replace anything, as it adds an
        // unconfirmed input (BIP 125, rule 2), and with its parent only under narrow rules.
        let others = self.purse.held().take(if claim.parent.is_none() { MAX_COINS } else { 0 });
        let others = others.map(|coin| (coin, self.purse.spenders(&coin.outpoint).collect()));
        // Two batches that grow in turn would take one coin back and forth, at a higher fee each time.
        let is_fresh = |txid: &Txid| self.purse.serves_a_bid_of(txid, self.height);
        let others = others.filter(|(_, holders): &(_, Vec<_>)| {
            claim.is_pressing(self.height) || !holders.iter().any(is_fresh)
        });
        let mut candidates = at_hand.iter().map(|coin| (*coin, Vec::new())).chain(others);
        let fee_at = |rate, plan: &Plan| self.fee(claim, rate, plan.coins.len(), 1, &plan.rivals);
        let rate_of = |plan: &Plan| self.rate_paid(claim, plan.fee, plan.coins.len(), 1);
        let mut best = None;
        loop {
            let most = plan.spare.checked_sub(self.dust()).unwrap_or_default().min(claim.limit());
            plan.fee = most.min(fee_at(rate, &plan));
            if plan.fee == fee_at(rate, &plan) {
                return Some(plan);
            } else if fee_at(self.market.rates.floor, &plan) <= most {
                best = [plan.clone()].into_iter().chain(best).max_by_key(rate_of);
            }
            let with = |(coin, holders): (&'a Input, Vec<Txid>)| {
                let is_taken = plan.coins.iter().any(|taken| taken.outpoint == coin.outpoint);
                if is_taken || reserve::once_spent(coin.value, rate) == Amount::ZERO {
                    return None;
                }
                let mut next = Plan { spare: plan.spare + coin.value, ..plan.clone() };
                next.coins.push(coin);
                // No mempool has two spends of one coin, so outbidding the dearest will do.
                let holders = holders.into_iter().filter(|txid| next.replaces.insert(*txid));
                let standing = holders.filter(|txid| !self.purse.attempt(txid).is_kept_out);
                next.rivals.extend(standing.max_by_key(|txid| self.purse.attempt(txid).fee));
                (fee_at(FeeRate::ZERO, &next) <= claim.limit()).then_some(next)
            };
            let may_grow = most < claim.limit() && plan.coins.len() < MAX_COINS;
            match may_grow.then(|| candidates.find_map(with)).flatten() {
                Some(next) => plan = next,
                None => return best,
            }
        }
    }

    /// Whether its limit lets `claim` pay `rate` in place of `own`, given a coin that is large enough.
    pub(super) fn can_pay(&self, claim: &Claim, rate: FeeRate, own: &BTreeSet<Txid>) -> bool {
        let coins = claim.needs_coin() || self.purse.coins_of(own).next().is_some();
        self.fee(claim, rate, coins.into(), 1, own) <= claim.limit()
    }

    /// The least that brings a transaction, with its parent, to `rate`, and lets it replace `rivals`:
    /// it must pay for them, their descendants and its own relay, at a higher rate than each.
    pub(super) fn fee(
        &self,
        claim: &Claim,
        rate: FeeRate,
        coins: usize,
        pieces: usize,
        rivals: &BTreeSet<Txid>,
    ) -> Amount {
        let weight = self.weight(claim, coins, pieces);
        let short = claim
            .parent
            .as_ref()
            .and_then(|parent| (rate * parent_weight(claim)).checked_sub(parent.fee));
        let fee = rate * weight + short.unwrap_or_default();
        let evicted =
            rivals.iter().map(|it| self.purse.attempt(it).fee + self.lineage.fees_behind(it));
        let (rivals, relay) = (rivals.iter().map(|it| self.purse.attempt(it)), INCREMENT * weight);
        let outbid = rivals.map(|rival| rival.fee / rival.weight * weight + relay);
        outbid.fold(fee.max(evicted.sum::<Amount>() + relay), Amount::max)
    }

    fn rate_paid(&self, claim: &Claim, fee: Amount, coins: usize, pieces: usize) -> FeeRate {
        let fee = fee + claim.parent.as_ref().map_or(Amount::ZERO, |parent| parent.fee);
        fee / (self.weight(claim, coins, pieces) + parent_weight(claim))
    }

    fn dust(&self) -> Amount {
        self.payout.minimal_non_dust()
    }
}
