//! Says what each of the wallet's transactions is for, and what it adds to the books.

use std::collections::{BTreeMap, HashMap, HashSet};

use bitcoin::consensus::serialize;
use bitcoin::{Amount, Block, OutPoint, Transaction, TxOut, Txid, Witness};
use picket_channel::commitment::ANCHOR;
use picket_channel::{ChannelKey, Height, ShortChannelId, Splice};
use picket_history::{Kind, Line};
use picket_onchain::{Trail, Watch};

use super::{msat, outputs, total, written};
use crate::State;
use crate::fundings::Fundings;
use crate::splices::Resizing;
use crate::state::{Attempt, Digest, Sighting};
use crate::wallet::Wallet;

/// What has come from a closed channel to the wallet, before fees.
pub(crate) fn swept(trail: &Trail, wallet: &Wallet) -> Amount {
    let second = trail.second_stage().map(|(outpoint, output, _)| (outpoint, output));
    let taken = trail.outputs().chain(second).filter(|(outpoint, output)| {
        let spend = trail.spends.get(outpoint).filter(|_| !wallet.owns(output));
        spend.is_some_and(|spend| spend.pays_us && spend.paired.is_none())
    });
    wallet.received(&trail.tx) + total(taken.map(|(_, output)| output))
}

/// The tip's lines for sweeps of a close that is no longer followed, as its move was undone. No
/// channel's value rises again if they leave the chain.
pub(crate) fn forgotten_sweeps(state: &State) -> impl Iterator<Item = &Line> {
    let is_followed = |at: &OutPoint| {
        state.trails.values().any(|trail| trail.txid == at.txid || trail.spends.contains_key(at))
    };
    let txs = state.wallet.last().into_iter().flat_map(|(_, block)| &block.txdata);
    let others = txs.filter(|tx| !tx.input.iter().any(|it| is_followed(&it.previous_output)));
    let others: HashSet<_> = others.map(|tx| Some(written(tx.compute_txid()))).collect();
    let lines = state.tip().and_then(|(height, _)| state.booked.get(&height)).into_iter().flatten();
    lines.filter(move |line| line.kind == Kind::Sweep && others.contains(&line.reference))
}

fn our_fee_msat(splice: &Resizing) -> i64 {
    (splice.brought - splice.change).to_sat() * 1000 - msat(total(&splice.outputs))
}

/// The wallet's transactions, read against the channels that they fund, close and sweep.
pub(crate) struct Classifier<'a> {
    state: &'a State,
    fundings: &'a Fundings,
    wallet: &'a Wallet,
    unix_ms: u64,
    /// The outputs of closing transactions, and those that may be of HTLC transactions.
    claimable: HashMap<OutPoint, (ChannelKey, Amount)>,
    closings: HashMap<Txid, ChannelKey>,
    /// The places of channels that `state` does not have yet.
    funded: HashMap<ChannelKey, ShortChannelId>,
    /// The splices in the block that is read, and where their fundings are.
    splices: Vec<(ShortChannelId, Resizing)>,
    /// The wallet's outputs that are not confirmed.
    unconfirmed: HashMap<OutPoint, Amount>,
}

/// One transaction.
struct Reading {
    record: picket_history::Transaction,
    lines: Vec<Line>,
    /// Whether we made it, rather than were paid by it.
    is_ours: bool,
}

impl<'a> Classifier<'a> {
    pub fn new(state: &'a State, fundings: &'a Fundings, wallet: &'a Wallet, unix_ms: u64) -> Self {
        let (claimable, closings, funded, splices, unconfirmed) = Default::default();
        let mut this = Self {
            state,
            fundings,
            wallet,
            unix_ms,
            claimable,
            closings,
            funded,
            splices,
            unconfirmed,
        };
        let closings = state.closes.iter().filter_map(|(key, it)| Some((it.confirmed?.0, *key)));
        this.closings.extend(closings);
        for (&key, trail) in &state.trails {
            this.note_closing(key, &trail.tx);
            let second = trail.second_stage().map(|(at, output, _)| (at, (key, output.value)));
            this.claimable.extend(second);
        }
        this
    }

    fn note_closing(&mut self, key: ChannelKey, tx: &Transaction) {
        self.closings.insert(tx.compute_txid(), key);
        self.claimable.extend(outputs(tx).map(|(at, output)| (at, (key, output.value))));
    }

    /// Reads a block that the wallet has seen and `state` has not. It also corrects which spends
    /// are ours: a peer's claim can pay our wallet a little.
    pub fn connect(mut self, digest: &mut Digest) -> picket_history::Block {
        for (key, sighting) in &digest.sightings {
            match sighting {
                Sighting::Funded(scid) => drop(self.funded.insert(*key, *scid)),
                Sighting::Closed(tx) => self.note_closing(*key, tx),
                Sighting::Spent(spent, spend) if self.closings.contains_key(&spent.txid) => {
                    let paired = spend.paired.iter().map(|(at, paid)| (*at, (*key, paid.value)));
                    self.claimable.extend(paired);
                }
                Sighting::Spent(..) => {}
                Sighting::Spliced(place, splice) => self.splices.push((*place, *splice.clone())),
            }
        }
        let funded = digest.sightings.iter().filter(|(_, it)| matches!(it, Sighting::Funded(_)));
        let (mut block, ours) =
            self.block(digest.height, digest.wallet.as_ref(), funded.map(|(key, _)| *key));
        (block.hash, block.unix_s) = (written(digest.hash), digest.time);
        for (_, sighting) in &mut digest.sightings {
            if let Sighting::Spent(outpoint, spend) = sighting {
                spend.pays_us = ours.contains(outpoint);
            }
        }
        block
    }

    /// What fundings from outside, at these `places`, add to their block.
    pub fn fund(mut self, block: Height, places: &[(ChannelKey, ShortChannelId)]) -> Vec<Line> {
        self.funded.extend(places.iter().copied());
        self.block(block, None, places.iter().map(|(key, _)| *key)).0.lines
    }

    /// The blocks from before the books were opened: the wallet's, and those that a reorganisation
    /// could take a channel's funding out of.
    pub fn past(&self) -> Vec<picket_history::Block> {
        let mut blocks = BTreeMap::<Height, (Option<&Block>, Vec<ChannelKey>)>::new();
        for (height, block) in &self.state.wallet {
            blocks.entry(*height).or_default().0 = Some(block);
        }
        let oldest = self.state.recent.front().map_or(Height(0), |(height, _)| *height);
        for (key, scid) in self.state.fundings.iter().filter(|(_, scid)| scid.block() > oldest) {
            blocks.entry(scid.block()).or_default().1.push(*key);
        }
        let read =
            |(height, (block, funded)): (_, (_, Vec<_>))| self.block(height, block, funded).0;
        blocks.into_iter().map(read).collect()
    }

    /// A block's part of the books, and the outputs that our transactions in it spend.
    fn block(
        &self,
        height: Height,
        block: Option<&Block>,
        funded: impl IntoIterator<Item = ChannelKey>,
    ) -> (picket_history::Block, HashSet<OutPoint>) {
        let (mut transactions, mut lines) = (Vec::new(), Vec::new());
        let (mut ours, mut spent) = (HashSet::new(), HashSet::new());
        for tx in block.iter().flat_map(|block| &block.txdata) {
            let reading = self.read(tx);
            if reading.is_ours {
                ours.insert(tx.compute_txid());
                spent.extend(tx.input.iter().map(|input| input.previous_output));
            }
            // The scan also keeps a stranger's child of a transaction that pays the wallet.
            let Reading { record, is_ours, .. } = &reading;
            let is_touched = !record.own_outputs.is_empty() || !record.own_inputs.is_empty();
            if *is_ours || is_touched || record.kind == Kind::Withdrawal {
                transactions.push(reading.record);
                lines.extend(reading.lines);
            }
        }
        for watch in funded.into_iter().filter_map(|key| self.fundings.get(key)) {
            let Watch { key, outpoint, output, worth, .. } = watch;
            let (txid, value) = (outpoint.txid, output.value);
            let handed = self.state.outside.handed(&txid).filter(|_| !ours.contains(&txid));
            let is_deposit = handed.is_some_and(|it| it.channels.contains(&(*key, *outpoint)));
            if is_deposit {
                lines.push(self.paid(Kind::Deposit, msat(value), txid, output));
                lines.push(self.moved(Kind::Open, value, txid, *key));
            }
            let paid = if is_deposit || ours.contains(&txid) { msat(value) } else { 0 };
            let push = self.line(Kind::Push, msat(*worth) - paid, outpoint.txid, Some(*key));
            lines.extend((push.change_msat != 0).then_some(push));
        }
        lines.extend(self.splices.iter().flat_map(|(place, splice)| self.spliced(*place, splice)));
        let hash = block.map_or([0; 32], |block| written(block.block_hash()));
        let unix_s = block.map_or(0, |block| block.header.time);
        (picket_history::Block { height: height.0, hash, unix_s, transactions, lines }, spent)
    }

    /// A splice is booked as if all that it moves went through the wallet.
    fn spliced(&self, place: ShortChannelId, splice: &Resizing) -> Vec<Line> {
        let (txid, change_msat) = (splice.funding.outpoint.txid, splice.change.to_sat() * 1000);
        let line = |kind, change_msat| Line {
            scid: Some(place.0),
            note: "splice".into(),
            ..self.line(kind, change_msat, txid, None)
        };
        let kind = if change_msat > 0 { Kind::Open } else { Kind::Close };
        let fee_msat = our_fee_msat(splice);
        let sent = splice.outputs.iter().filter(|output| !self.wallet.owns(output));
        let sent = sent.map(|it| self.paid(Kind::Withdrawal, -msat(it.value), txid, it));
        let own = [
            Line { moved_msat: change_msat.abs(), ..line(kind, 0) },
            line(Kind::OpenFee, -fee_msat),
        ];
        own.into_iter().chain(sent).filter(|it| it.change_msat != 0 || it.moved_msat != 0).collect()
    }

    /// Our transactions that are out and not confirmed.
    pub fn unconfirmed(
        mut self,
        attempts: &[&Attempt],
        splices: &[&Splice],
    ) -> Vec<picket_history::Transaction> {
        self.splices.extend(splices.iter().map(|it| (ShortChannelId(0), Resizing::from(*it))));
        for attempt in attempts {
            for tx in &attempt.package {
                let own = outputs(tx).filter(|(_, output)| self.wallet.owns(output));
                self.unconfirmed.extend(own.map(|(at, output)| (at, output.value)));
            }
            if let ([parent, _], Some(key)) = (&attempt.package[..], attempt.key) {
                self.claimable.extend(outputs(parent).map(|(at, paid)| (at, (key, paid.value))));
            }
        }
        let read = |attempt: &&Attempt| picket_history::Transaction {
            fee_sat: Some(attempt.fee.to_sat()),
            ..self.read(attempt.tx()).record
        };
        let splices = splices.iter().map(|it| self.read(&it.transaction).record);
        attempts.iter().map(read).chain(splices).collect()
    }

    fn line(&self, kind: Kind, change_msat: i64, txid: Txid, key: Option<ChannelKey>) -> Line {
        let place = |key| {
            let confirmed = self.funded.get(&key).or(self.state.fundings.get(&key)).copied();
            confirmed.or_else(|| self.state.closes.get(&key)?.scid)
        };
        let (scid, reference) = (key.and_then(place).map(|scid| scid.0), Some(written(txid)));
        Line { scid, reference, ..Line::new(self.unix_ms, kind, change_msat) }
    }

    fn moved(&self, kind: Kind, value: Amount, txid: Txid, key: ChannelKey) -> Line {
        let mut line = Line { moved_msat: msat(value), ..self.line(kind, 0, txid, Some(key)) };
        self.state.memo(key).inspect(|memo| line.add_memo(memo));
        line
    }

    fn paid(&self, kind: Kind, change_msat: i64, txid: Txid, output: &TxOut) -> Line {
        let note = self.wallet.address_of(output).map(|it| it.to_string()).unwrap_or_default();
        Line { note, ..self.line(kind, change_msat, txid, None) }
    }

    /// The channel that an output funds.
    fn channel_at(&self, at: OutPoint, output: &TxOut) -> Option<ChannelKey> {
        let watched =
            self.fundings.naming(&at.txid).find(|it| (it.outpoint, &it.output) == (at, output));
        watched.map(|watch| watch.key).or_else(|| {
            // Only a past block can fund a channel that has been forgotten.
            let mut forgotten = self.state.closes.iter().filter(|_| !self.state.books.is_open);
            forgotten.find(|(_, close)| close.funding == at).map(|(key, _)| *key)
        })
    }

    fn read(&self, tx: &Transaction) -> Reading {
        let txid = tx.compute_txid();
        let (mut own_inputs, mut sent, mut claimed) = (Vec::new(), Amount::ZERO, BTreeMap::new());
        let (mut has_foreign_input, mut has_only_anchors) = (false, true);
        let mut passed_on = HashSet::new();
        for (index, input) in (0..).zip(&tx.input) {
            let spent = &input.previous_output;
            if let Some(value) =
                self.wallet.value_of(spent).or(self.unconfirmed.get(spent).copied())
            {
                own_inputs.push(index);
                sent += value;
            } else if let Some(&(key, value)) = self.claimable.get(spent) {
                // An HTLC transaction pays the whole of each input to an output of the channel's.
                let paired = tx.output.get(index as usize).filter(|it| it.script_pubkey.is_p2wsh());
                passed_on.extend(paired.map(|_| index));
                *claimed.entry(key).or_default() += paired.map_or(value, |_| Amount::ZERO);
                has_only_anchors &= value == ANCHOR;
            } else {
                has_foreign_input = true;
            }
        }
        let own = || (0..).zip(&tx.output).filter(|(_, output)| self.wallet.owns(output));
        let own_outputs: Vec<u32> = own().map(|(index, _)| index).collect();
        let received = total(own().map(|(_, output)| output));
        // What descends from a close need not be ours, but our claims pay only change addresses.
        let is_all_change = tx.output.iter().all(|output| self.wallet.is_change(output));
        let splices = self.splices.iter().filter(|(_, it)| it.funding.outpoint.txid == txid);
        let splices = Vec::from_iter(splices.map(|(_, it)| it));
        // The peer may have added anything to a splice, such as a channel that it funds.
        let is_ours =
            splices.is_empty() && (!own_inputs.is_empty() || !claimed.is_empty() && is_all_change);

        let (mut lines, mut fee_sat) = (Vec::new(), None);
        let kind = if let Some(key) = self.closings.get(&txid) {
            lines.push(self.moved(Kind::Close, received, txid, *key));
            // Only a splice that the log has lost spends coins as well.
            let spent = self.line(Kind::UnknownClose, -msat(sent), txid, Some(*key));
            lines.extend((sent > Amount::ZERO).then_some(spent));
            Kind::Close
        } else if !splices.is_empty() {
            let ours = splices.iter().flat_map(|it| &it.outputs).filter(|it| self.wallet.owns(it));
            let gift_msat = msat(received) - msat(total(ours));
            lines.extend((gift_msat != 0).then(|| self.line(Kind::Deposit, gift_msat, txid, None)));
            let fee_msat: i64 = splices.iter().map(|it| our_fee_msat(it)).sum();
            fee_sat = u64::try_from(fee_msat / 1000).ok().filter(|sat| *sat > 0);
            let paid = splices.iter().flat_map(|it| &it.outputs).filter(|it| !self.wallet.owns(it));
            match total(paid) {
                Amount::ZERO if received > sent => Kind::Close,
                Amount::ZERO => Kind::Open,
                paid => {
                    sent += paid + Amount::from_sat(fee_sat.unwrap_or(0));
                    Kind::Withdrawal
                }
            }
        } else if is_ours {
            let (mut spare, mut channels) = (msat(sent) - msat(received), Vec::new());
            for (&key, &value) in &claimed {
                lines.extend(
                    (value > Amount::ZERO).then(|| self.moved(Kind::Sweep, value, txid, key)),
                );
                channels.push(key);
                spare += msat(value);
            }
            let is_other = |(at, output): &(OutPoint, &TxOut)| {
                !self.wallet.owns(output) && !passed_on.contains(&at.vout)
            };
            for (at, output) in outputs(tx).filter(is_other) {
                let funded = self.channel_at(at, output);
                lines.push(match funded {
                    Some(key) => self.moved(Kind::Open, output.value, txid, key),
                    None => self.paid(Kind::Withdrawal, -msat(output.value), txid, output),
                });
                channels.extend(funded);
                spare -= msat(output.value);
            }
            let has = |kind| lines.iter().any(|line| line.kind == kind);
            let (kind, fee_kind) = if has(Kind::Open) {
                (Kind::Open, Kind::OpenFee)
            } else if has(Kind::Withdrawal) {
                (Kind::Withdrawal, Kind::WithdrawalFee)
            } else if !has_only_anchors || has_foreign_input {
                (Kind::Sweep, Kind::SweepFee)
            } else if own().any(|(_, output)| !self.wallet.is_change(output)) {
                (Kind::Withdrawal, Kind::WithdrawalFee)
            } else if self.state.attempts.get(&txid).is_some_and(Attempt::is_split) {
                (Kind::SplitFee, Kind::SplitFee)
            } else {
                (Kind::BumpFee, Kind::BumpFee)
            };
            fee_sat = (!has_foreign_input).then_some(spare as u64 / 1000);
            let fee_kind = if spare < 0 { Kind::Deposit } else { fee_kind };
            let channel = channels.first().copied().filter(|_| channels.len() == 1);
            lines.push(self.line(fee_kind, -spare, txid, channel));
            kind
        } else {
            lines.extend(own().map(|(_, it)| self.paid(Kind::Deposit, msat(it.value), txid, it)));
            let is_past_sweep = !self.state.books.is_open
                && tx.input.iter().any(|it| self.closings.contains_key(&it.previous_output.txid));
            if is_past_sweep { Kind::Sweep } else { Kind::Deposit }
        };

        if let Some(label) = self.state.label(txid) {
            lines.iter_mut().for_each(|line| line.add_label(label));
        }
        let mut stripped = tx.clone();
        stripped.input.iter_mut().for_each(|input| input.witness = Witness::new());
        let (raw, amount_sat) = (serialize(&stripped), (msat(received) - msat(sent)) / 1000);
        let record =
            picket_history::Transaction { raw, kind, amount_sat, fee_sat, own_inputs, own_outputs };
        Reading { record, lines, is_ours }
    }
}
