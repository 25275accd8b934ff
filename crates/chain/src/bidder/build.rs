//! Builds one claim's transaction: its coins, its fee and its change.

use std::collections::BTreeSet;

use bitcoin::{Amount, FeeRate, Transaction, TxOut, Txid, Weight};
use picket_onchain::{Claim, Feerates, Input};

use super::{Bidder, parent_weight};

/// What Bitcoin Core asks of a replacement, on top of the fees of all that it evicts.
const INCREMENT: FeeRate = Feerates::LEAST;
const COIN_WEIGHT: Weight = Weight::from_wu(272);
const CHANGE_WEIGHT: Weight = Weight::from_wu(124);
/// Together these keep a child within the 10,000 vB that Bitcoin Core admits past a parent's limits.
const MAX_COINS: usize = 64;
const MAX_PIECES: usize = 100;
/// Change may be split this many ways however little the claim is worth.
pub(super) const FEW_PIECES: usize = 4;

pub(super) struct Built {
    pub tx: Transaction,
    pub fee: Amount,
    /// With its parent.
    pub rate: FeeRate,
    pub replaces: BTreeSet<Txid>,
}

impl Bidder<'_> {
    /// Adds coins until `claim` pays `rate`, in place of the attempts `own`. If they run out, it pays
    /// what they allow, unless no mempool would take that.
    pub(super) fn build(
        &self,
        claim: &Claim,
        rate: FeeRate,
        own: &BTreeSet<Txid>,
    ) -> Option<Built> {
        let paid_out: Amount = claim.outputs.iter().map(|output| output.value).sum();
        let mut spare = claim.inputs.iter().map(|input| input.value).sum::<Amount>() - paid_out;
        let (mut coins, mut replaces) = (Vec::<&Input>::new(), own.clone());
        let fee_for = |rate, coins: usize, pieces: usize, replaces: &BTreeSet<Txid>| {
            self.fee(claim, rate, self.weight(claim, coins, pieces), own, replaces)
        };
        let (dust, limit) = (self.payout.minimal_non_dust(), claim.budget.max(claim.stake / 2));
        // A child takes no other claim's coin. Alone it may not replace anything, as it adds an
        // unconfirmed input (BIP 125, rule 2), and with its parent only under narrow rules.
        let others = self.purse.held().take(if claim.parent.is_none() { MAX_COINS } else { 0 });
        let mut candidates =
            self.purse.coins_of(own).chain(self.purse.free().take(MAX_COINS)).chain(others);
        while spare < fee_for(rate, coins.len(), 1, &replaces) + dust && coins.len() < MAX_COINS {
            let Some(coin) = candidates.next() else { break };
            let mut with = replaces.clone();
            with.extend(self.purse.spender(&coin.outpoint));
            let is_too_dear =
                with != replaces && fee_for(FeeRate::ZERO, coins.len() + 1, 1, &with) > limit;
            let is_taken = coins.iter().any(|taken| taken.outpoint == coin.outpoint);
            if coin.value > rate * COIN_WEIGHT && !is_too_dear && !is_taken {
                (replaces, spare) = (with, spare + coin.value);
                coins.push(coin);
            }
        }

        let (least, most) = (fee_for(rate, coins.len(), 1, &replaces), spare.checked_sub(dust)?);
        let (rate, pieces, fee) = if least <= most {
            let affordable = limit.checked_sub(least).unwrap_or_default().to_sat()
                / (rate * CHANGE_WEIGHT).to_sat().max(1);
            let wanted = self.purse.pieces(coins.len(), spare - least, rate);
            let pieces = wanted.min((1 + affordable as usize).clamp(FEW_PIECES, MAX_PIECES));
            // Outbidding another claim's rate can make each piece far dearer than `rate` does.
            let is_dear = fee_for(rate, coins.len(), pieces, &replaces) > limit.min(most / 2);
            let pieces = if is_dear { pieces.min(FEW_PIECES) } else { pieces };
            (rate, pieces, fee_for(rate, coins.len(), pieces, &replaces))
        } else if fee_for(self.market.floor, coins.len(), 1, &replaces) <= most {
            let paid = most + claim.parent.as_ref().map_or(Amount::ZERO, |parent| parent.fee);
            let weight = self.weight(claim, coins.len(), 1) + parent_weight(claim);
            (rate.min(paid / weight), 1, most)
        } else {
            return None;
        };
        let piece = spare.checked_sub(fee)? / pieces as u64;
        let change = vec![TxOut { value: piece, script_pubkey: self.payout.clone() }; pieces];
        let fee = spare - piece * pieces as u64;
        (piece >= dust).then(|| Built {
            tx: claim.transaction(&coins, change),
            fee,
            rate,
            replaces,
        })
    }

    /// The least that brings a transaction of `weight`, with its parent, to `rate`, and lets it
    /// replace `rivals`: it must pay for them all and for its own relay, at a higher rate than each.
    fn fee(
        &self,
        claim: &Claim,
        rate: FeeRate,
        weight: Weight,
        own: &BTreeSet<Txid>,
        rivals: &BTreeSet<Txid>,
    ) -> Amount {
        let short = claim
            .parent
            .as_ref()
            .and_then(|parent| (rate * parent_weight(claim)).checked_sub(parent.fee));
        let fee = rate * weight + short.unwrap_or_default();
        let rivals = rivals.iter().map(|txid| (own.contains(txid), self.purse.attempt(txid)));
        let rivals = rivals.filter(|(is_own, rival)| *is_own || !rival.is_kept_out);
        let relay = INCREMENT * weight;
        let outbid = rivals.clone().map(|(_, rival)| rival.fee / rival.weight * weight + relay);
        let owed = rivals.map(|(_, rival)| rival.fee).sum::<Amount>() + relay;
        outbid.fold(fee.max(owed), Amount::max)
    }
}
