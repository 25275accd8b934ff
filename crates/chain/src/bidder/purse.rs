//! Which of the wallet's coins each unconfirmed transaction of ours holds, during one pass.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use bitcoin::{Amount, FeeRate, OutPoint, Transaction, Txid, Weight};
use picket_channel::Height;
use picket_onchain::{Bid, Claim, Input};

use super::Lineage;
use crate::State;
use crate::source::Mempools;
use crate::state::Attempt;

/// A coin is of use if it holds this much, and can pay for about four claims.
const SMALLEST_PIECE: Amount = Amount::from_sat(25_000);
const PIECE_PAYS_FOR: Weight = Weight::from_wu(4_400);

/// Largest first, but those that are leased last.
type Coins<'a> = BTreeMap<(bool, Reverse<Amount>, OutPoint), &'a Input>;

/// A parent's first input, which its rivals share, and its id. A split has a null one.
type ParentId = (OutPoint, Option<Txid>);

/// What bidding needs to know about a live attempt.
pub(super) struct Live {
    pub fee: Amount,
    pub weight: Weight,
    /// How many inputs and outputs it has.
    pub shape: (usize, usize),
    /// Whether somebody else's transaction is known to keep it out of the mempool.
    pub is_kept_out: bool,
    /// Whether that is so in any mempool.
    pub is_contested: bool,
    is_replaceable: bool,
    /// As [the mempools date it](Mempools::dated).
    bid: Option<Bid>,
    made_at: Option<Height>,
    inputs: Vec<OutPoint>,
    parent: Option<ParentId>,
    /// Its outputs that are coins of use.
    change: usize,
    /// Its claim's place in the pass. One that serves no claim comes last.
    turn: usize,
    is_protected: bool,
}

pub(super) struct Purse<'a> {
    coins: HashMap<OutPoint, &'a Input>,
    free: Coins<'a>,
    leased: HashSet<OutPoint>,
    /// Those of attempts that the pass has not come to yet, the least urgent first. Taking any other
    /// would send its claim to take the next one's, and so on down the line.
    held: BTreeMap<(Reverse<usize>, OutPoint), &'a Input>,
    /// Where each of those is filed.
    turns: HashMap<OutPoint, usize>,
    live: HashMap<Txid, Live>,
    /// The children of rival parents share coins, as only one of them can confirm.
    spenders: HashMap<OutPoint, Vec<Txid>>,
    /// By the first input of their parent.
    children: HashMap<OutPoint, Vec<Txid>>,
    /// The most that was bid for outputs by attempts that have ended or been replaced.
    earlier: HashMap<OutPoint, Bid>,
    smallest: Amount,
    total: Amount,
    /// The coins of use once the attempts that the pass has come to have confirmed.
    pub expected: usize,
    /// Change is split until there are this many.
    pub wanted: usize,
    /// Commitments of ours that must not go out.
    pub withheld: HashSet<Txid>,
}

impl<'a> Purse<'a> {
    pub fn new(
        state: &State,
        lineage: &Lineage,
        coins: &'a [Input],
        leased: HashSet<OutPoint>,
        mempools: &Mempools,
        rate: FeeRate,
    ) -> Self {
        let mut purse = Purse {
            coins: coins.iter().map(|coin| (coin.outpoint, coin)).collect(),
            free: coins.iter().map(|coin| (place(coin, &leased), coin)).collect(),
            leased,
            held: BTreeMap::new(),
            turns: HashMap::new(),
            live: HashMap::new(),
            spenders: HashMap::new(),
            children: HashMap::new(),
            earlier: HashMap::new(),
            smallest: smallest_piece(rate),
            total: Amount::ZERO,
            expected: 0,
            wanted: 0,
            withheld: HashSet::new(),
        };
        for (txid, attempt) in &state.attempts {
            match (attempt.ended, attempt.bid) {
                (None, _) => purse.insert(*txid, attempt, mempools, !lineage.carries_payment(txid)),
                (_, Some(bid)) => attempt.inputs().for_each(|input| purse.note_bid(input, bid)),
                _ => {}
            }
        }
        let values = purse.free().chain(purse.held()).map(|coin| coin.value);
        let values: Vec<_> = values.filter(|value| *value >= purse.smallest).collect();
        (purse.expected, purse.total) = (values.len(), values.into_iter().sum());
        purse
    }

    pub fn insert(
        &mut self,
        txid: Txid,
        attempt: &Attempt,
        mempools: &Mempools,
        is_replaceable: bool,
    ) {
        let (tx, inputs) = (attempt.tx(), Vec::from_iter(attempt.inputs()));
        inputs.iter().for_each(|outpoint| self.spenders.entry(*outpoint).or_default().push(txid));
        let parent = match &attempt.package[..] {
            [parent, _] => Some(id_of(parent)),
            _ => attempt.is_split().then(|| (OutPoint::null(), None)),
        };
        parent.inspect(|(first, _)| self.children.entry(*first).or_default().push(txid));
        let change = tx.output.iter().filter(|output| output.script_pubkey.is_p2wpkh());
        let live = Live {
            fee: attempt.fee,
            weight: tx.weight(),
            shape: (tx.input.len(), tx.output.len()),
            is_kept_out: mempools.keep_out(&attempt.package),
            is_contested: mempools.contest(attempt.tx()),
            is_replaceable,
            bid: attempt.bid.map(|bid| mempools.dated(&txid, bid)),
            made_at: attempt.bid.map(|bid| bid.height),
            inputs,
            parent,
            change: change.filter(|output| output.value >= self.smallest).count(),
            turn: usize::MAX,
            is_protected: false,
        };
        self.live.insert(txid, live);
        attempt.inputs().for_each(|outpoint| self.file(outpoint));
    }

    /// Files a coin as free, as held or as neither, by all the attempts that spend it now.
    fn file(&mut self, outpoint: OutPoint) {
        let Some(&coin) = self.coins.get(&outpoint) else { return };
        self.free.remove(&place(coin, &self.leased));
        self.turns.remove(&outpoint).map(|turn| self.held.remove(&(Reverse(turn), outpoint)));
        let holders = || self.spenders(&outpoint).map(|txid| &self.live[&txid]);
        let may_be_taken = holders().all(|live| live.is_replaceable && !live.is_protected);
        let turn = holders().map(|live| live.turn).min();
        match turn {
            None => _ = self.free.insert(place(coin, &self.leased), coin),
            Some(turn) if may_be_taken => {
                self.turns.insert(outpoint, turn);
                self.held.insert((Reverse(turn), outpoint), coin);
            }
            Some(_) => {}
        }
    }

    pub fn remove(&mut self, txid: &Txid) {
        let live = self.live.remove(txid).expect("only a live attempt is replaced");
        let siblings = live.parent.and_then(|(first, _)| self.children.get_mut(&first));
        siblings.into_iter().for_each(|all| all.retain(|other| other != txid));
        for outpoint in &live.inputs {
            live.bid.inspect(|bid| self.note_bid(*outpoint, *bid));
            self.spenders.entry(*outpoint).or_default().retain(|other| other != txid);
            self.file(*outpoint);
        }
    }

    /// Notes that no mempool has the attempt, so that its replacement need not outbid it.
    pub fn write_off(&mut self, txid: &Txid) {
        self.live.get_mut(txid).expect("it is live").fee = Amount::ZERO;
    }

    fn note_bid(&mut self, outpoint: OutPoint, bid: Bid) {
        self.earlier.entry(outpoint).and_modify(|known| *known = bid.max(*known)).or_insert(bid);
    }

    /// Notes that the pass comes to `claim` at this `turn`.
    pub fn schedule(&mut self, claim: &Claim, turn: usize) {
        for txid in self.attempts_for(claim) {
            let live = self.live.get_mut(&txid).expect("it is live");
            live.turn = live.turn.min(turn);
            live.inputs.clone().into_iter().for_each(|outpoint| self.file(outpoint));
        }
    }

    /// Keeps the coins of these attempts from the claims that come later.
    pub fn protect(&mut self, txids: &BTreeSet<Txid>) {
        for txid in txids {
            let live = self.live.get_mut(txid).expect("it is live");
            if !std::mem::replace(&mut live.is_protected, true) {
                self.expected += live.change;
                for coin in live.inputs.iter().filter_map(|outpoint| self.coins.get(outpoint)) {
                    let was_counted = coin.value >= self.smallest;
                    self.expected = self.expected.saturating_sub(was_counted.into());
                }
                live.inputs.clone().into_iter().for_each(|outpoint| self.file(outpoint));
            }
        }
    }

    /// The attempts that a new transaction for `claim` takes the place of. None is a payment.
    pub fn attempts_for(&self, claim: &Claim) -> BTreeSet<Txid> {
        let spenders = claim.inputs.iter().flat_map(|input| self.spenders(&input.outpoint));
        let spenders = spenders.filter(|txid| self.live[txid].bid.is_some());
        spenders.chain(self.children_beside(claim, true)).collect()
    }

    /// The children of the rivals of its parent, such as the channel's other commitments.
    pub fn siblings(&self, claim: &Claim) -> BTreeSet<Txid> {
        self.children_beside(claim, false).filter(|txid| self.live[txid].is_replaceable).collect()
    }

    fn children_beside(&self, claim: &Claim, of_its_parent: bool) -> impl Iterator<Item = Txid> {
        let parent = claim.parent.as_ref().map(|parent| id_of(&parent.tx));
        let parent = parent.or(claim.inputs.is_empty().then(|| (OutPoint::null(), None)));
        let all = parent.and_then(|(first, _)| self.children.get(&first)).into_iter().flatten();
        all.copied().filter(move |txid| (self.live[txid].parent == parent) == of_its_parent)
    }

    pub fn serves_no_claim(&self, txid: &Txid) -> bool {
        self.live[txid].turn == usize::MAX && !self.live[txid].is_protected
    }

    /// Whether the attempt is for a claim of this pass, and was bid at `height`.
    pub fn serves_a_bid_of(&self, txid: &Txid, height: Height) -> bool {
        !self.serves_no_claim(txid) && self.was_bid_at(txid, height)
    }

    pub fn was_bid_at(&self, txid: &Txid, height: Height) -> bool {
        self.live[txid].made_at == Some(height)
    }

    /// After a reorganisation, a payment may spend the very output that a child would.
    pub fn is_spent_by_payment(&self, claim: &Claim) -> bool {
        let mut spenders = claim.inputs.iter().flat_map(|input| self.spenders(&input.outpoint));
        spenders.any(|txid| self.live[&txid].bid.is_none())
    }

    /// Whether `own` is one attempt, for the very outputs of `claim`.
    pub fn covers(&self, claim: &Claim, own: &BTreeSet<Txid>) -> bool {
        let claimed = own.iter().flat_map(|txid| &self.live[txid].inputs);
        let claimed = claimed.filter(|outpoint| !self.coins.contains_key(outpoint));
        let wanted = claim.inputs.iter().map(|input| &input.outpoint);
        own.len() == 1 && HashSet::<_>::from_iter(claimed) == wanted.collect()
    }

    /// The highest bid yet for `claim`. A peer that voids a batch, or swaps commitments, does not send
    /// it back to the start. But no block has left out the child of a commitment that is withheld.
    pub fn last_bid(&self, claim: &Claim, own: &BTreeSet<Txid>) -> Option<Bid> {
        let earlier = claim.inputs.iter().filter_map(|input| self.earlier.get(&input.outpoint));
        let earlier = earlier.copied().max().filter(|_| claim.deadline.is_some());
        let highest =
            |txids: &BTreeSet<Txid>| txids.iter().filter_map(|it| self.live[it].bid).max();
        highest(own).or_else(|| {
            let mut siblings = self.siblings(claim);
            let parent = |txid: &Txid| self.live[txid].parent?.1;
            siblings.retain(|it| parent(it).is_none_or(|parent| !self.withheld.contains(&parent)));
            highest(&siblings).max(earlier)
        })
    }

    pub fn attempt(&self, txid: &Txid) -> &Live {
        &self.live[txid]
    }

    pub fn spenders(&self, outpoint: &OutPoint) -> impl Iterator<Item = Txid> {
        self.spenders.get(outpoint).into_iter().flatten().copied()
    }

    pub fn inputs_of(&self, txids: &BTreeSet<Txid>) -> impl Iterator<Item = OutPoint> {
        txids.iter().flat_map(|txid| &self.live[txid].inputs).copied()
    }

    pub fn coins_of(&self, txids: &BTreeSet<Txid>) -> impl Iterator<Item = &'a Input> {
        self.inputs_of(txids).filter_map(|outpoint| self.coins.get(&outpoint).copied())
    }

    /// The coins that nothing spends, largest first.
    pub fn free(&self) -> impl Iterator<Item = &'a Input> {
        self.free.values().copied()
    }

    /// Those that `claim` may take. A lease yields to a channel's claim or a deadline, and not to a
    /// split or the child of a payment.
    pub fn free_for(&self, claim: &Claim) -> impl Iterator<Item = &'a Input> {
        let is_change =
            |it: &Input| self.live.get(&it.outpoint.txid).is_some_and(|it| it.bid.is_none());
        let may_take = claim.deadline.is_some() || !claim.inputs.iter().all(is_change);
        self.free().filter(move |coin| may_take || !self.leased.contains(&coin.outpoint))
    }

    pub fn is_leased(&self, coin: &Input) -> bool {
        self.leased.contains(&coin.outpoint)
    }

    pub fn held(&self) -> impl Iterator<Item = &'a Input> {
        self.held.values().copied()
    }

    /// Whether most coins of use would still be free if one more were taken.
    pub fn has_plenty(&self) -> bool {
        let mut free = self.free.values();
        free.nth(self.expected.div_ceil(2)).is_some_and(|coin| coin.value >= self.smallest)
    }

    /// How many ways to split `change`, which is left of this many `coins`.
    pub fn pieces(&self, coins: usize, change: Amount, rate: FeeRate) -> usize {
        let share = self.total.to_sat() / self.wanted.max(1) as u64;
        let fair = change.to_sat().div_ceil(share.max(1));
        let useful = change.to_sat() / smallest_piece(rate).max(self.smallest).to_sat();
        let missing =
            if coins == 0 { 0 } else { (self.wanted + coins).saturating_sub(self.expected) };
        missing.min(fair.min(useful) as usize).max(1)
    }
}

fn id_of(parent: &Transaction) -> ParentId {
    (parent.input[0].previous_output, Some(parent.compute_txid()))
}

fn smallest_piece(rate: FeeRate) -> Amount {
    SMALLEST_PIECE.max(rate * PIECE_PAYS_FOR)
}

fn place(coin: &Input, leased: &HashSet<OutPoint>) -> (bool, Reverse<Amount>, OutPoint) {
    (leased.contains(&coin.outpoint), Reverse(coin.value), coin.outpoint)
}
