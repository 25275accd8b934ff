//! Decides which claims come first when coins or block space are short, and keeps coins available.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};

use bitcoin::{Amount, FeeRate, Transaction, Txid, Weight};
use picket_channel::Height;
use picket_onchain::deadlines::{CONFIRM, COOPERATIVE};
use picket_onchain::{Claim, Parent, price_of_patience, reserve};

use super::build::FEW_PIECES;
use super::{Bidder, Outcome, Wanted, check_size};
use crate::books::total;
use crate::closes::Review;
use crate::fundings::Fundings;

/// Our claims would bid against each other if more were out than a block can hold. It also bounds
/// what one block adds to the log.
const MAX_WEIGHT_OUT: Weight = Weight::from_wu(3_000_000);
/// One coin serves one claim a block, and this many claims fill most of one.
const MAX_COINS: usize = 2_048;
/// In calm times the wallet keeps one coin for this many channels.
const CHANNELS_PER_COIN: usize = 8;
const MAX_STANDING_COINS: usize = 64;
/// Above this, splitting waits for a claim that needs it.
const CALM: FeeRate = FeeRate::from_sat_per_kwu(20 * 250);

/// What a pass has done.
#[derive(Default)]
pub(crate) struct Round {
    /// The packages that are logged and are to be broadcast.
    pub raised: Vec<Vec<Transaction>>,
    /// The children whose parents have confirmed, which are not to be sent again.
    pub spent: HashSet<Txid>,
    /// Claims that the wallet cannot pay for.
    pub starved: u32,
    /// Claims that are worth making and have missed their deadline.
    pub overdue: u32,
}

/// The order in which claims get coins and room.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// It cannot pay the estimate, or has paid all that it may and was still left out. The peer can
    /// make any number of these, so they must never stand before one that can confirm.
    is_hopeless: bool,
    /// The time left, in steps so coarse that worth decides among the claims that are all due soon.
    steps_left: u32,
    ceiling: Reverse<FeeRate>,
}

impl Bidder<'_> {
    /// Makes or raises the claims of `review`, and the payments that have waited long enough. The wallet has
    /// so much to `spare` above its reserve.
    pub fn run(mut self, review: &Review, spare: Amount, fundings: &Fundings) -> Round {
        self.purse.withheld.clone_from(&review.withheld);
        let mut claims = self.batches(review.claims.clone());
        let payments = self.payments(spare, fundings);
        claims.extend(payments.iter().cloned().filter_map(|it| {
            match it.key.and_then(|key| review.hurried.get(&key)) {
                Some(&(by, stake)) => Some(Wanted { claim: it.claim.due_by(by, stake), ..it }),
                None => (it.since.plus(COOPERATIVE) <= self.height).then_some(it),
            }
        }));
        let mut ranked: Vec<_> = claims.iter().map(|each| (self.rank(each), each)).collect();
        ranked.sort_by(|(one, _), (other, _)| one.cmp(other));
        for (turn, (_, each)) in ranked.iter().enumerate() {
            self.purse.schedule(&each.claim, turn);
        }

        let is_needy =
            |(rank, each): &&(Rank, &Wanted)| !rank.is_hopeless && each.claim.needs_coin();
        let needy = ranked.iter().filter(is_needy).count();
        let standing = (fundings.len() / CHANNELS_PER_COIN).min(MAX_STANDING_COINS);
        self.purse.wanted = if needy == 0 { standing } else { needy.clamp(FEW_PIECES, MAX_COINS) };
        let hopeful = ranked.iter().filter(|(rank, _)| !rank.is_hopeless);
        let weight: Weight = hopeful.map(|(_, each)| self.package_weight(&each.claim)).sum();
        self.is_crowded = needy > self.purse.expected.max(1) || weight > MAX_WEIGHT_OUT;

        let (mut round, mut weight_out) = (Round::default(), Weight::ZERO);
        for (turn, (rank, wanted @ Wanted { claim, .. })) in ranked.iter().enumerate() {
            let is_worth_it = rank.ceiling.0 >= self.market.within_reason().normal;
            round.overdue +=
                u32::from(is_worth_it && claim.deadline.is_some_and(|by| by < self.height));
            // Estimates lag, so one that has its coin already offers all that it may.
            let has_coin = claim.deadline.is_some() && !self.purse.attempts_for(claim).is_empty();
            let is_a_gamble = !is_worth_it && claim.needs_coin() && !has_coin;
            if weight_out >= MAX_WEIGHT_OUT || is_a_gamble && !self.purse.has_plenty() {
                continue;
            }
            match self.pursue(wanted) {
                Outcome::Out => weight_out += self.package_weight(claim),
                Outcome::Starved if is_worth_it => {
                    if round.starved == 0 && claim.deadline.is_some() && !rank.is_hopeless {
                        let stake = self.stake_of_starved(&ranked[turn..]);
                        self.free_a_coin(claim, stake, &payments);
                    }
                    round.starved += 1;
                }
                Outcome::Starved | Outcome::Idle => {}
            }
        }
        let spent = self.spent_children();
        round.spent.extend(&spent);
        if needy == 0 && !spent.into_iter().any(|child| self.replace_spent(child).is_some()) {
            self.keep_coins_split();
        }
        let state = self.journal.state();
        let live = self.raised.iter().filter_map(|txid| state.attempts.get(txid));
        Round { raised: live.map(|attempt| attempt.package.clone()).collect(), ..round }
    }

    fn rank(&self, wanted @ Wanted { claim, .. }: &Wanted) -> Rank {
        let _blamed = wanted.blame();
        let ceiling = claim.ceiling(self.package_weight(claim), self.height, &self.market);
        let own = self.purse.attempts_for(claim);
        let is_at_limit =
            self.purse.covers(claim, &own) && !self.can_pay(claim, FeeRate::ZERO, &own);
        let has_stalled = (self.purse.last_bid(claim, &own))
            .is_some_and(|last| last.height < self.height && (last.rate >= ceiling || is_at_limit));
        // The incoming HTLC leaves a timeout some slack. A late success can lose at once.
        let slack = if claim.is_timeout() { CONFIRM } else { 0 };
        let steps = |by: Height| (by.plus(slack).0.saturating_sub(self.height.0) / CONFIRM).min(4);
        Rank {
            is_hopeless: ceiling < self.market.within_reason().normal
                || has_stalled && claim.deadline.is_some(),
            steps_left: claim.deadline.map_or(u32::MAX, steps),
            ceiling: Reverse(ceiling),
        }
    }

    /// For each unconfirmed funding or withdrawal, the child that can raise it out of its change.
    /// A funding's may also use other coins, up to its share of what the wallet can `spare`.
    pub(super) fn payments(&self, spare: Amount, fundings: &Fundings) -> Vec<Wanted> {
        let state = self.journal.state();
        let payments = state.live_attempts().map(|(_, attempt)| attempt);
        let payments = payments.filter(|attempt| attempt.bid.is_none() && attempt.is_due(fundings));
        let share = spare / payments.clone().filter(|it| it.key.is_some()).count().max(1) as u64;
        // What a child leaves of a coin may be too little to count in full.
        let share = share.checked_sub(reserve::discount(&self.market.rates)).unwrap_or_default();
        payments
            .filter(|payment| check_size(payment.tx()).is_ok())
            .filter_map(|payment| {
                // It may also pay the wallet a little. One that has a child keeps to that one's output.
                let has_child =
                    |at| self.purse.spenders(&at).any(|it| state.attempts[&it].bid.is_some());
                let (tx, own) = (payment.tx(), self.wallet.coins_in(payment.tx()));
                let change = own.max_by_key(|coin| (has_child(coin.outpoint), coin.value))?;
                let parent = Parent { tx: tx.clone(), fee: payment.fee, behind: Weight::ZERO };
                let since = state.waiting_since(tx);
                let mut claim = Claim::child_of(parent, change.clone(), change.value);
                // Another coin would then wait for the funding too, and count less its raise.
                let cost = reserve::for_raising(tx, payment.fee, &self.market.rates);
                if payment.key.is_some() && cost.is_some_and(|cost| cost <= share + change.value) {
                    let channels = total(tx.output.iter().filter(|it| !self.wallet.owns(it)));
                    claim.budget = claim.budget.max(price_of_patience(channels).min(share));
                }
                Some(Wanted { key: payment.key, claim, since })
            })
            .filter(|child| !self.would_evict(&child.claim))
            .collect()
    }

    /// Whether a new transaction for `claim` would cancel a payment.
    pub(super) fn would_evict(&self, claim: &Claim) -> bool {
        let own = self.purse.attempts_for(claim);
        self.purse.is_spent_by_payment(claim)
            || own.iter().any(|it| self.lineage.carries_payment(it))
    }

    /// What the first of `ranked`, which is starved, and the later ones that have no coin are worth.
    fn stake_of_starved(&self, ranked: &[(Rank, &Wanted)]) -> Amount {
        let later = ranked[1..].iter().filter(|(rank, Wanted { claim, .. })| {
            !rank.is_hopeless && claim.needs_coin() && self.purse.attempts_for(claim).is_empty()
        });
        // The children of a channel's rival commitments are for the same HTLCs.
        let mut has_child = HashSet::new();
        let starved = ranked[..1].iter().chain(later).map(|(_, wanted)| wanted);
        let starved = starved.filter(|it| it.claim.parent.is_none() || has_child.insert(it.key));
        starved.map(|it| it.claim.stake).sum()
    }

    /// Hurries back a coin for claims of this `stake`, of which `starved` is the first: one that a less
    /// urgent claim holds, which `starved` may not replace itself, or the largest change of a payment.
    fn free_a_coin(&mut self, starved: &Claim, stake: Amount, payments: &[Wanted]) {
        let split = self.split();
        let has_split = !self.purse.attempts_for(&split.claim).is_empty();
        let held = self.purse.held().next().map(|coin| (coin.value, &split));
        let held = held
            .filter(|_| (has_split || starved.parent.is_some()) && !self.would_evict(&split.claim));
        let changes = payments.iter().map(|payment| (payment.claim.inputs[0].value, payment));
        // The starved claims need their own time after this one.
        let hurried = changes.chain(held).map(|(value, source)| {
            let claim = source.claim.clone().due_by(self.height, value.min(stake));
            (value, Wanted { claim, ..*source })
        });
        // A child that cannot reach the estimate frees nothing, and is paid for once fees fall.
        let going = self.market.within_reason().normal;
        let of_use = hurried.filter(|(_, Wanted { claim, .. })| {
            claim.parent.is_none() || self.can_pay(claim, going, &BTreeSet::new())
        });
        if let Some((_, wanted)) = of_use.max_by_key(|(value, _)| *value) {
            self.pursue(&wanted);
        }
    }

    /// Splits the largest coin once half of those wanted are missing, and raises a split that is out.
    fn keep_coins_split(&mut self) {
        let (mut split, rate) = (self.split(), self.market.within_reason().normal);
        let own = self.purse.attempts_for(&split.claim);
        let largest = self.purse.coins_of(&own).chain(self.purse.free()).next();
        let Some(value) = largest.map(|coin| coin.value) else { return };
        let is_due = rate <= CALM && 2 * self.purse.expected <= self.purse.wanted;
        if !own.is_empty() || is_due && self.purse.pieces(1, value / 10 * 9, rate) > 1 {
            split.claim.budget = value / 10;
            self.pursue(&split);
        }
    }

    /// A claim of nothing, so a transaction that only turns coins into change.
    pub(super) fn split(&self) -> Wanted {
        Wanted { key: None, claim: Claim::sweep(Vec::new(), Amount::ZERO), since: self.height }
    }
}
