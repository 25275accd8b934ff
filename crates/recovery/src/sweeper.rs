//! Finds each channel's close in the blocks, and builds the transactions that take our balances.
//! No I/O. All of it follows from the list and the chain, so a recovery can be stopped and rerun.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use anyhow::Result;
use bitcoin::transaction::predict_weight;
use bitcoin::{Amount, FeeRate, OutPoint, Script, Transaction, TxOut, Txid, Weight};
use picket_chain::Quorum;
use picket_channel::{ChannelKey, Height, Keys, Side};
use picket_onchain::deadlines::FINAL;
use picket_onchain::{Claim, Input};

use crate::splices::Heir;
use crate::{ChannelList, Listed};

/// Keeps a sweep far below the standard size.
const INPUTS_PER_SWEEP: usize = 200;

pub struct Sweeper<'a> {
    list: &'a ChannelList,
    keys: &'a Keys,
    /// Channels whose funding output no block has spent. Anybody can have a channel listed that
    /// names any output, also another channel's.
    unspent: BTreeMap<OutPoint, Vec<ChannelKey>>,
    /// Channels whose funding output has been in a block, and is known to be theirs.
    funded: HashSet<ChannelKey>,
    /// Channels whose output is not as listed. Either the entry is damaged, or the peer lied.
    mismatched: BTreeSet<ChannelKey>,
    /// The channels that have had more than one output in `unspent`, and those that they have now.
    spliced: HashMap<ChannelKey, Vec<OutPoint>>,
    /// Those whose outputs there may just as well be a close's.
    unsure: BTreeMap<ChannelKey, Vec<Heir>>,
    /// The transaction that closed each channel.
    closes: HashMap<Txid, Vec<(ChannelKey, Transaction)>>,
    /// Our unspent balances, each with the height of its transaction.
    balances: BTreeMap<OutPoint, (Input, Height)>,
    to: &'a Script,
    swept: Amount,
    elsewhere: Amount,
    forfeited: Amount,
    last_change: Height,
}

/// How far a recovery has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    pub open_channels: usize,
    pub unswept: Amount,
    /// What the address has received, after fees.
    pub swept: Amount,
    /// Balances that went to another address: the node's own wallet, or that of an earlier run.
    pub elsewhere: Amount,
    /// Balances on revoked commitments of ours that peers took.
    pub forfeited: Amount,
}

impl<'a> Sweeper<'a> {
    pub fn new(list: &'a ChannelList, keys: &'a Keys, to: &'a Script) -> Self {
        let mut unspent = BTreeMap::<_, Vec<_>>::new();
        let mut spliced = HashMap::new();
        for (key, listed) in &list.channels {
            let outputs = || listed.fundings().map(|it| it.outpoint);
            outputs().for_each(|at| unspent.entry(at).or_default().push(*key));
            spliced.extend((!listed.spliced.is_empty()).then(|| (*key, outputs().collect())));
        }
        let (funded, mismatched, closes, balances, swept, elsewhere, forfeited) =
            Default::default();
        let last_change = Height(0);
        Sweeper {
            list,
            keys,
            unspent,
            funded,
            mismatched,
            spliced,
            unsure: BTreeMap::new(),
            closes,
            balances,
            to,
            swept,
            elsewhere,
            forfeited,
            last_change,
        }
    }

    /// The first block to show it. A reorganisation may have moved a funding a little lower.
    /// A height past the `tip` may be damaged, and tells nothing.
    pub fn first_height(&self, tip: Height) -> Height {
        let heights = self.list.channels.values().map(|listed| listed.since.0);
        let oldest = heights.filter(|since| *since <= tip.0).min().unwrap_or(0);
        Height(oldest.saturating_sub(FINAL).max(1))
    }

    /// Takes in a confirmed transaction. Returns whether it concerns a listed channel.
    pub fn connect(&mut self, height: Height, tx: &Transaction) -> bool {
        let txid = tx.compute_txid();
        let mut matters = tx.input.iter().map(|input| &input.previous_output).any(|spent| {
            self.balances.contains_key(spent)
                || self.unspent.contains_key(spent)
                || self.closes.contains_key(&spent.txid)
        });
        for (vout, output) in (0..).zip(&tx.output) {
            matters |= self.unspent.contains_key(&OutPoint::new(txid, vout));
            self.note_output(OutPoint::new(txid, vout), output);
        }
        let (mut taken, mut found) = (Amount::ZERO, Vec::new());
        for spent in tx.input.iter().map(|input| input.previous_output) {
            if let Some((input, _)) = self.balances.remove(&spent) {
                match input.is_rivalled_by(tx) {
                    true => self.forfeited += input.value,
                    false => taken += input.value,
                }
                self.last_change = height;
            }
            // An HTLC transaction of ours pays to the script of our balance on its commitment.
            for (key, close) in self.closes.get(&spent.txid).into_iter().flatten() {
                found.extend(self.delayed(*key, close, tx));
            }
            for key in self.unspent.remove(&spent).into_iter().flatten() {
                let listed = &self.list.channels[&key];
                if self.unsure.contains_key(&key) && !listed.is_spent_by(tx, spent) {
                    continue;
                }
                let mut heirs = listed.heirs(tx, spent);
                heirs.retain(|it| *tx.output[it.outpoint.vout as usize].script_pubkey != *self.to);
                self.move_to(key, Vec::from_iter(heirs.iter().map(|it| it.outpoint)));
                if let Some(heir) = heirs.first() {
                    self.funded.insert(key);
                    self.unsure.extend((!heir.is_sure).then_some((key, heirs)));
                    self.last_change = height;
                    continue;
                }
                let (terms, secrets) = (&listed.terms, self.keys.channel(key));
                found.extend(Input::remote_balance(terms, &secrets, tx));
                found.extend(self.delayed(key, tx, tx));
                self.mismatched.remove(&key);
                self.closes.entry(txid).or_default().push((key, tx.clone()));
                if self.funded.contains(&key) {
                    self.last_change = height;
                }
            }
        }
        self.balances.extend(found.into_iter().map(|input| (input.outpoint, (input, height))));
        match tx.output.iter().find(|output| *output.script_pubkey == *self.to) {
            Some(output) => self.swept += output.value.min(taken),
            None => self.elsewhere += taken,
        }
        matters
    }

    /// Leaves a channel only these `outputs`.
    fn move_to(&mut self, key: ChannelKey, outputs: Vec<OutPoint>) {
        self.unsure.remove(&key);
        for at in self.spliced.remove(&key).into_iter().flatten() {
            self.unspent.entry(at).and_modify(|keys| keys.retain(|it| *it != key));
        }
        outputs.iter().for_each(|at| self.unspent.entry(*at).or_default().push(key));
        self.spliced.extend((!outputs.is_empty()).then_some((key, outputs)));
    }

    /// Takes in a confirmed output, which may fund a channel or show that a listed one is false.
    pub fn note_output(&mut self, at: OutPoint, output: &TxOut) {
        let Some(keys) = self.unspent.get_mut(&at) else { return };
        let list = self.list;
        // If we chose the output, it is the channel's whatever else the entry says.
        let is_real = |key: &ChannelKey| {
            list.versions(*key).flat_map(Listed::fundings).any(|it| it.output() == *output)
                || !list.may_be_funded_by(*key, Side::Remote)
        };
        if keys.iter().any(is_real) || !output.script_pubkey.is_p2wsh() {
            keys.retain(is_real);
            self.funded.extend(&*keys);
            // Any other funding of such a channel is spent, or a rival.
            for key in
                Vec::from_iter(keys.iter().copied().filter(|it| self.spliced.contains_key(it)))
            {
                self.move_to(key, vec![at]);
            }
        } else {
            self.mismatched.extend(&*keys);
        }
    }

    /// Finds the funding outputs that are in blocks other than those read.
    pub fn look_up_unmined(&mut self, sources: &Quorum) -> Result<()> {
        let fundings = |key| self.list.channels[&key].fundings().map(|it| it.outpoint);
        for batch in Vec::from_iter(self.unmined_channels().flat_map(fundings)).chunks(250) {
            for (at, output) in batch.iter().zip(sources.unspent(batch)?) {
                output.inspect(|output| self.note_output(*at, output));
            }
        }
        Ok(())
    }

    /// The outputs of `tx` that any version of the channel shows to be ours after a delay.
    fn delayed(&self, key: ChannelKey, close: &Transaction, tx: &Transaction) -> Vec<Input> {
        let secrets = self.keys.channel(key);
        let versions = self.list.versions(key);
        versions
            .flat_map(|it| Input::delayed((&it.terms, &it.funding), &secrets, close, tx))
            .collect()
    }

    /// Transactions that sweep every balance that the next block may spend and that is worth its fee.
    pub fn sweeps(&self, tip: Height, rate: FeeRate) -> Vec<Transaction> {
        let to = self.to;
        let inputs = self.ripe(tip).filter(|input| self.is_worth(input, rate));
        let sweep = |inputs: &[Input]| {
            let value = payout(inputs, rate, to)?;
            let claim = Claim::sweep(inputs.to_vec(), value);
            Some(claim.transaction(&[], vec![TxOut { value, script_pubkey: to.to_owned() }]))
        };
        Vec::from_iter(inputs.cloned()).chunks(INPUTS_PER_SWEEP).filter_map(sweep).collect()
    }

    /// What could be swept now, and will be once fees are below `rate`.
    pub fn awaiting_lower_fees(&self, tip: Height, rate: FeeRate) -> Amount {
        let dear = self.ripe(tip).filter(|it| !self.is_worth(it, rate) && !self.is_dust(it));
        dear.map(|input| input.value).sum()
    }

    /// What some fee rate could sweep.
    pub fn sweepable(&self) -> Amount {
        let inputs = self.balances.values().map(|(input, _)| input);
        inputs.filter(|input| !self.is_dust(input)).map(|input| input.value).sum()
    }

    /// Whether every funded channel is closed, and nothing is left that any fee rate could sweep.
    pub fn is_done(&self, tip: Height) -> bool {
        self.open_channels().next().is_none()
            && self.sweepable() == Amount::ZERO
            && tip.0 + 1 >= self.last_change.0 + FINAL
    }

    pub fn open_channels(&self) -> impl Iterator<Item = ChannelKey> {
        self.unclosed().filter(|key| self.funded.contains(key) && !self.unsure.contains_key(key))
    }

    /// Those that have either closed by agreement, or been spliced to an output that no copy has.
    /// They may never close, but a close of theirs is swept.
    pub fn unsure_channels(&self) -> impl Iterator<Item = ChannelKey> {
        self.unclosed().filter(|key| self.unsure.contains_key(key))
    }

    /// The unspent outputs that may be the funding of such a channel.
    pub fn unsure_outputs(&self, key: ChannelKey) -> impl Iterator<Item = &Heir> {
        self.unsure[&key].iter().filter(|it| self.unspent.contains_key(&it.outpoint))
    }

    /// The channels that have closed, or moved to an output that only the blocks read so far name.
    pub fn departed(&self) -> HashSet<ChannelKey> {
        let is_listed =
            |key: &_, at| self.list.channels[key].fundings().any(|it| it.outpoint == at);
        let outputs = self.unspent.iter().flat_map(|(at, keys)| keys.iter().map(|key| (key, *at)));
        let moved = outputs.filter(|(key, at)| !is_listed(key, *at)).map(|(key, _)| key);
        self.closes.values().flatten().map(|(key, _)| key).chain(moved).copied().collect()
    }

    fn unclosed(&self) -> impl Iterator<Item = ChannelKey> {
        let mut seen = HashSet::new();
        self.unspent.values().flatten().copied().filter(move |key| seen.insert(*key))
    }

    /// The channels whose funding transaction has been in no block.
    pub fn unmined_channels(&self) -> impl Iterator<Item = ChannelKey> {
        let is_unmined = |key: &_| !self.funded.contains(key) && !self.mismatched.contains(key);
        self.unclosed().filter(is_unmined)
    }

    /// The channels whose output is unspent, and is not what any copy says. Nothing waits for them,
    /// since a stranger can make one, but a close of theirs is swept.
    pub fn mismatched_channels(&self) -> impl Iterator<Item = ChannelKey> {
        self.mismatched.iter().copied()
    }

    /// Whether the blocks hold the output of any listed channel.
    pub fn has_found_any(&self) -> bool {
        !self.funded.is_empty() || !self.mismatched.is_empty() || !self.closes.is_empty()
    }

    pub fn progress(&self) -> Progress {
        let unswept = self.balances.values().map(|(input, _)| input.value).sum();
        Progress {
            open_channels: self.open_channels().count(),
            unswept,
            swept: self.swept,
            elsewhere: self.elsewhere,
            forfeited: self.forfeited,
        }
    }

    /// The channel's close and our balances on it, once none is left to sweep.
    pub fn swept_close(&self, key: ChannelKey) -> Option<(&Transaction, Vec<Input>)> {
        let (_, tx) = self.closes.values().flatten().find(|(of, _)| *of == key)?;
        let (terms, secrets) = (&self.list.channels[&key].terms, self.keys.channel(key));
        let mut ours = self.delayed(key, tx, tx);
        ours.extend(Input::remote_balance(terms, &secrets, tx));
        let is_left = |it: &Input| self.balances.contains_key(&it.outpoint) && !self.is_dust(it);
        (!ours.iter().any(is_left)).then_some((tx, ours))
    }

    fn ripe(&self, tip: Height) -> impl Iterator<Item = &Input> {
        let ripe = self.balances.values().filter(move |(it, at)| at.0 + it.delay() <= tip.0 + 1);
        ripe.map(|(input, _)| input)
    }

    fn is_worth(&self, input: &Input, rate: FeeRate) -> bool {
        payout(std::slice::from_ref(input), rate, self.to).is_some()
    }

    fn is_dust(&self, input: &Input) -> bool {
        !self.is_worth(input, picket_onchain::Feerates::LEAST)
    }
}

/// That of a transaction which pays all of `inputs` to one address.
pub fn weight(inputs: &[Input], to: &Script) -> Weight {
    predict_weight(inputs.iter().map(Input::weight), [to.len()])
}

/// What is left of `inputs` after the fee, unless that is dust or less than half.
pub fn payout(inputs: &[Input], rate: FeeRate, to: &Script) -> Option<Amount> {
    let total: Amount = inputs.iter().map(|input| input.value).sum();
    let fee = rate.fee_vb(weight(inputs, to).to_vbytes_ceil())?;
    total.checked_sub(fee).filter(|&value| value >= to.minimal_non_dust().max(fee))
}
