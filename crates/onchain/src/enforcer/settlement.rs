//! Explains, item by item, why a close gives us more or less than its channel was worth.
//!
//! The items follow from the channel's own state. What we hold follows from the outputs on chain.
//! Neither is worked out from the other, so a fault in either shows as a difference in the books.

use std::collections::{BTreeMap, HashMap};

use bitcoin::{Amount, OutPoint, TxOut};
use picket_channel::commitment::{ANCHOR, Contents, Htlc};
use picket_channel::{Channel, Direction, Msat, Side, is_simple_close};
use picket_history::Kind;

use super::evidence::could_agree;
use super::{Enforcer, rights};
use crate::layout::Layout;
use crate::{CloseKind, Trail};

/// What a confirmed close has done to the node's balance so far.
#[derive(Debug, Default)]
pub struct Settlement {
    /// In millisatoshis. None is zero.
    pub items: BTreeMap<Kind, i64>,
    /// The unspent outputs that are ours to take.
    pub unswept: Amount,
    /// Whether the items follow from a known commitment, and so hold on whichever funding that spends.
    pub is_of_commitment: bool,
}

impl Settlement {
    fn add(&mut self, kind: Kind, change_msat: i64) {
        *self.items.entry(kind).or_default() += change_msat;
    }
}

fn msat(amount: impl Into<Msat>) -> i64 {
    amount.into().0 as i64
}

impl Enforcer {
    /// The settlement as of `trail`, unless that needs history. `is_own` knows the wallet's outputs.
    pub fn settlement(
        &mut self,
        trail: &Trail,
        is_own: impl Fn(&TxOut) -> bool,
    ) -> Option<Settlement> {
        self.recognise(trail);
        let layout = self.layout.as_ref().filter(|it| self.is_explained(it))?;
        let (channel, mut settlement) = (&self.channel, Settlement::default());
        let rights = rights::of(channel, &self.keys, layout, trail);
        let rights: HashMap<_, _> =
            rights.iter().map(|right| (right.input.outpoint, right.input.value)).collect();
        let is_taken =
            |outpoint: &OutPoint| trail.spends.get(outpoint).is_some_and(|it| !it.pays_us);
        // An HTLC transaction of ours only turns one right into another.
        let is_passed_on = |outpoint: &OutPoint| {
            let paired = trail.spends.get(outpoint).and_then(|spend| spend.paired.as_ref());
            paired.is_some_and(|(next, _)| rights.contains_key(next))
        };
        let held = rights.iter().filter(|(at, _)| !is_taken(at) && !is_passed_on(at));
        let held: Amount = held.map(|(_, value)| *value).sum();
        let unspent = rights.iter().filter(|(outpoint, _)| !trail.spends.contains_key(outpoint));
        settlement.unswept = unspent.map(|(_, value)| *value).sum();

        let owner = if layout.kind == CloseKind::LocalForce { Side::Local } else { Side::Remote };
        let number = channel.terms().commitment_number(&trail.tx);
        let gain = msat(held) - msat(channel.worth());
        match (layout.kind, number.and_then(|number| channel.contents_of(owner, number))) {
            (CloseKind::Cooperative, _) => cooperative(&mut settlement, channel, trail, &is_own),
            (CloseKind::Breach, _) => {
                let by_towers = msat(taken_by_towers(channel, layout, trail));
                settlement.add(Kind::Penalty, gain + by_towers);
                settlement.add(Kind::Withdrawal, -by_towers);
            }
            (CloseKind::LocalForce | CloseKind::RemoteForce, Some(contents)) => {
                settlement.is_of_commitment = true;
                let is_held = |at: &OutPoint| rights.contains_key(at) && !is_taken(at);
                balance(&mut settlement, channel, &contents);
                htlcs(&mut settlement, channel, &contents, layout, is_held);
                let is_htlc = |at: &OutPoint| layout.htlcs.iter().any(|it| it.outpoint == *at);
                let stolen = rights.iter().filter(|(at, _)| is_taken(at) && !is_htlc(at));
                settlement.add(Kind::Lost, -stolen.map(|(_, value)| msat(*value)).sum::<i64>());
                // The peer may pay what it takes to our delayed script.
                let taken = trail.spends.values().filter(|spend| !spend.pays_us);
                let gifts = taken.filter_map(|spend| rights.get(&spend.paired.as_ref()?.0));
                settlement.add(Kind::Deposit, gifts.map(|value| msat(*value)).sum());
                // A peer that has copied our payment key has given us its balance.
                let copied = rights::on_balance(channel, &self.keys, trail);
                let copied = copied.filter(|_| owner == Side::Local);
                settlement.add(Kind::Deposit, copied.map_or(0, |right| msat(right.input.value)));
            }
            _ => settlement.add(Kind::UnknownClose, gain),
        }
        // Whoever pays one of our change addresses with another output has made a gift of it.
        let second = trail.second_stage().map(|(outpoint, output, _)| (outpoint, output));
        for (outpoint, output) in trail.outputs().chain(second) {
            let is_swept = trail.spends.get(&outpoint).is_some_and(|spend| spend.pays_us);
            if is_swept && !rights.contains_key(&outpoint) && !is_own(output) {
                let is_anchor = outpoint.txid == trail.txid && output.value == ANCHOR;
                let kind = if is_anchor { Kind::Anchor } else { Kind::Deposit };
                settlement.add(kind, msat(output.value));
            }
        }
        settlement.items.retain(|_, change_msat| *change_msat != 0);
        Some(settlement)
    }
}

/// What has gone elsewhere than the wallet before the cheat's delay was over, which takes our secret.
fn taken_by_towers(channel: &Channel, layout: &Layout, trail: &Trail) -> Amount {
    let delay = channel.terms().remote.delay.into();
    let rights = rights::on_delayed(channel, layout, trail).into_iter();
    let taken = rights.filter(|right| {
        let spend = trail.spends.get(&right.input.outpoint);
        spend.is_some_and(|it| !it.pays_us && it.height < right.from.plus(delay))
    });
    taken.map(|right| right.input.value).sum()
}

fn cooperative(
    settlement: &mut Settlement,
    channel: &Channel,
    trail: &Trail,
    is_own: impl Fn(&TxOut) -> bool,
) {
    let (terms, worth) = (channel.terms(), channel.worth());
    let outputs = Vec::from_iter(trail.tx.output.iter().filter(|it| it.value > Amount::ZERO));
    let (ours, theirs) =
        (worth.floor(), (Msat::from(channel.funding_of(&trail.tx).capacity) - worth).floor());
    settlement.add(Kind::Remainder, msat(ours) - msat(worth));
    let is_promised = |it: &TxOut| channel.delivery_script() == Some(&it.script_pubkey);
    let promised = outputs.iter().filter(|it| is_promised(it) && !is_own(it));
    settlement.add(Kind::Withdrawal, -promised.map(|it| msat(it.value)).sum::<i64>());
    let is_own = |it: &TxOut| is_own(it) || is_promised(it);
    let paid_out: Amount = outputs.iter().map(|output| output.value).sum();
    let received: Amount = outputs.iter().filter(|it| is_own(it)).map(|it| it.value).sum();
    if !could_agree(channel) {
        return settlement.add(Kind::UnknownClose, msat(received) - msat(ours));
    }
    // The side that does not pay the fee gets its whole balance, or no output.
    let has_ours = outputs.iter().any(|it| is_own(it) && it.value == ours);
    let have_we_paid = match is_simple_close(&trail.tx) {
        true => {
            !has_ours
                && outputs.iter().any(|it| it.value == theirs || is_own(it) && it.value < ours)
        }
        false => terms.funder == Side::Local,
    };
    let due = if have_we_paid {
        let are_they_paid = outputs.len() == 2 || paid_out == theirs && received == Amount::ZERO;
        let due = msat(paid_out) - if are_they_paid { msat(theirs) } else { 0 };
        settlement.add(Kind::CloseFee, due - msat(ours));
        due
    } else if has_ours {
        msat(ours)
    } else {
        settlement.add(Kind::Dust, -msat(ours));
        0
    };
    // The peer may have its own share paid to our wallet.
    if received == paid_out {
        settlement.add(Kind::Deposit, (msat(received) - due).max(0));
    }
}

fn balance(settlement: &mut Settlement, channel: &Channel, contents: &Contents) {
    let terms = channel.terms();
    let (whole, payout) = (contents.local.floor(), contents.payout(terms, Side::Local));
    settlement.add(Kind::Remainder, msat(whole) - msat(contents.local));
    settlement.add(Kind::CloseFee, msat(payout) - msat(whole));
    if payout < terms.party(contents.owner).dust_limit {
        settlement.add(Kind::Dust, -msat(payout));
    }
}

fn htlcs(
    settlement: &mut Settlement,
    channel: &Channel,
    contents: &Contents,
    layout: &Layout,
    is_held: impl Fn(&OutPoint) -> bool,
) {
    let is_counted = |htlc: &Htlc| match htlc.direction {
        Direction::Incoming => {
            channel.incoming_htlc(htlc.id).is_some_and(|it| it.preimage().is_some())
        }
        Direction::Outgoing => channel.outgoing_htlc(htlc.id).is_some_and(|it| !it.is_paid()),
    };
    // Of twins, those that the channel's worth counts get the outputs that we hold.
    let mut outputs = HashMap::new();
    for twins in layout.twins() {
        let mut outpoints: Vec<_> = twins.iter().map(|output| output.outpoint).collect();
        outpoints.sort_by_key(&is_held);
        outputs.insert(twins[0].terms(), outpoints);
    }
    let mut htlcs: Vec<_> = contents.htlcs.iter().map(|htlc| (is_counted(htlc), htlc)).collect();
    htlcs.sort_by_key(|(is_counted, _)| !is_counted);
    for (is_counted, htlc) in htlcs {
        let (amount, value) = (msat(htlc.amount), htlc.amount.floor());
        let name = (htlc.direction, htlc.hash.hash160(), htlc.expiry, value);
        let output = outputs.get_mut(&name).and_then(Vec::pop);
        match (is_counted, output.as_ref().map(&is_held)) {
            (true, None) => settlement.add(Kind::Dust, -amount),
            (true, Some(true)) => settlement.add(Kind::Remainder, msat(value) - amount),
            (true, Some(false)) => settlement.add(Kind::HtlcLost, -amount),
            (false, Some(true)) => settlement.add(Kind::HtlcWon, msat(value)),
            (false, _) => {}
        }
    }
}
