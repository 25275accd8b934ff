//! What the log holds about the chain: confirmed facts, and the transactions that we have out.
//!
//! The types here that serialize are stored as they are, and cannot change. See [`crate::stored`].

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use bitcoin::constants::COINBASE_MATURITY;
use bitcoin::hashes::Hash;
use bitcoin::{Amount, Block, BlockHash, OutPoint, Script, ScriptBuf, Transaction, Txid};
use picket_channel::{ChannelKey, Height, NodeId, ShortChannelId, Side};
use picket_history::Line;
use picket_onchain::deadlines::{FINAL, FUNDING, REORG, is_buried};
use picket_onchain::{Bid, CloseKind, Feerates, Progress, Spend, Trail, View};
use serde::{Deserialize, Serialize};

use crate::books::pruning::Pruning;
use crate::books::{Books, Step};
use crate::fundings::Fundings;
use crate::labels::{Labels, Subject};
use crate::notes::Notes;
use crate::outside::{self, Outside};
use crate::splices::{Resizing, Resizings};
use crate::trusted::Trusted;

/// The durable state of the chain service.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct State {
    /// The newest blocks examined, the tip last. Empty until the first image.
    pub(crate) recent: VecDeque<(Height, BlockHash)>,
    /// The time in the header of the last block connected.
    pub(crate) time: u32,
    /// Where each channel's first funding is.
    pub(crate) fundings: BTreeMap<ChannelKey, ShortChannelId>,
    pub(crate) splices: Resizings,
    pub(crate) trails: BTreeMap<ChannelKey, Trail>,
    /// Closing transactions that a reorganisation took out of the chain.
    pub(crate) displaced: BTreeMap<ChannelKey, Transaction>,
    /// Until they are final, and [filed](Record::Filed).
    pub(crate) closes: BTreeMap<ChannelKey, Close>,
    /// By the id of each one's last transaction. The live ones are the wallet's coin reservations.
    pub(crate) attempts: BTreeMap<Txid, Attempt>,
    /// The blocks that touch the wallet, with only those transactions, until they are pruned.
    pub(crate) wallet: Vec<(Height, Block)>,
    /// The index of the last address given out.
    pub(crate) revealed: Option<u32>,
    pub(crate) balance: Balance,
    /// Kept so that a successor does not change its channels' fee rates before it has an estimate.
    pub(crate) market: Feerates,
    /// Kept so that a successor's shards can start before its wallet has loaded.
    pub(crate) payout: ScriptBuf,
    /// The tip since which each funding output that is not ours to broadcast has been missing.
    pub(crate) awaited: BTreeMap<ChannelKey, Height>,
    pub(crate) books: Books,
    /// The highest block that a reorganisation has taken out.
    pub(crate) highest_undone: Option<Height>,
    /// What that was when each live attempt lost its block.
    pub(crate) revived: BTreeMap<Txid, Height>,
    /// The last block and the inputs of each of the wallet's transactions that has lately left the
    /// chain, or that a live attempt still spends.
    pub(crate) undone: BTreeMap<Txid, (Height, Vec<OutPoint>)>,
    /// The coinbases that pay the wallet, by their blocks. The wallet gets each as part of the block
    /// that matures it, so no release can spend one early.
    pub(crate) rewards: BTreeMap<Height, Transaction>,
    /// The [lines](Digest::lines) of the newest blocks, so that undoing one needs no history.
    pub(crate) booked: BTreeMap<Height, Vec<Line>>,
    pub(crate) outside: Outside,
    pub(crate) trusted: BTreeMap<ChannelKey, Trusted>,
    /// From the start of each close until it is filed.
    pub(crate) notes: BTreeMap<ChannelKey, Notes>,
    pub(crate) labels: Labels,
}

/// The wallet's money.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Balance {
    /// In confirmed coins that no transaction of ours spends. A PSBT may hold some.
    pub confirmed: Amount,
    /// In confirmed coins that an unconfirmed transaction of ours spends.
    pub reserved: Amount,
    /// What our unconfirmed transactions pay the wallet. Deposits count only once they confirm.
    pub unconfirmed: Amount,
    /// Claims whose bids the wallet cannot pay. Anything above 0 is an alert.
    pub starved_claims: u32,
}

/// A channel that is closing or has closed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Close {
    /// The node at the other end.
    pub peer: NodeId,
    /// The funding output.
    pub funding: OutPoint,
    /// Its place in the chain if it confirmed, or its alias if it was only ever used under that.
    pub scid: Option<ShortChannelId>,
    /// Its value.
    pub capacity: Amount,
    /// Who opened the channel.
    pub funder: Side,
    /// Our balance when it closed.
    pub balance: Amount,
    /// The tip when the node closed it or learnt that it was closed.
    pub since: Height,
    /// The closing transaction and its block, once it has confirmed.
    pub confirmed: Option<(Txid, Height)>,
    /// Where the money is.
    pub progress: Progress,
    /// Whether nothing is left to claim. It is watched until no reorganisation can undo that.
    pub is_resolved: bool,
    /// Why it began, if that is known. Only a close that is [told](State::told_close) or filed has it.
    #[serde(skip)]
    pub reason: String,
}

/// A signed transaction of ours, which is broadcast at every block until it ends.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Attempt {
    /// The channel or batch that it funds, or the channel that it claims from.
    /// None for a withdrawal, its child or a split.
    pub key: Option<ChannelKey>,
    /// The transaction, after its unconfirmed parent if it has one.
    pub package: Vec<Transaction>,
    /// What the transaction itself pays.
    pub fee: Amount,
    /// None for a payment from the wallet, which is never replaced.
    pub bid: Option<Bid>,
    /// The block that confirmed it or a rival.
    pub ended: Option<Height>,
}

impl Attempt {
    pub fn tx(&self) -> &Transaction {
        self.package.last().expect("a package is never empty")
    }

    /// A funding transaction may go out only once all its channels are watched, and so have
    /// commitments.
    pub fn is_due(&self, fundings: &Fundings) -> bool {
        let is_whole_batch = || {
            let (tx, txid) = (&self.package[0], self.package[0].compute_txid());
            let ours = fundings.funded_by(tx, &txid).filter(|watch| watch.funder == Side::Local);
            let watched = ours.map(|watch| watch.outpoint);
            watched.collect::<BTreeSet<_>>().len() == self.channels()
        };
        self.key.is_none_or(|key| fundings.contains(key) || is_whole_batch())
    }

    /// How many channels a funding transaction pays. Its change is no script hash.
    pub fn channels(&self) -> usize {
        let outputs = self.package[0].output.iter();
        outputs.filter(|output| output.script_pubkey.is_p2wsh()).count().max(1)
    }

    /// Whether it only turns the wallet's coins into more coins.
    pub fn is_split(&self) -> bool {
        self.key.is_none() && self.bid.is_some() && self.package.len() == 1
    }

    pub fn inputs(&self) -> impl Iterator<Item = OutPoint> {
        self.tx().input.iter().map(|input| input.previous_output)
    }
}

/// The outputs that `tx` spends. A coinbase has none, so no other is its rival.
pub(crate) fn spent_by(tx: &Transaction) -> Vec<OutPoint> {
    tx.input.iter().map(|input| input.previous_output).filter(|it| !it.is_null()).collect()
}

/// What one block shows about one channel.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Sighting {
    Funded(ShortChannelId),
    Closed(Transaction),
    Spent(OutPoint, Spend),
    /// It takes level 4.
    Spliced(ShortChannelId, Box<Resizing>),
}

/// All that matters in one block.
#[derive(Clone, Debug)]
pub(crate) struct Digest {
    pub height: Height,
    pub hash: BlockHash,
    pub time: u32,
    pub sightings: Vec<(ChannelKey, Sighting)>,
    pub wallet: Option<Block>,
    pub ended: Vec<Txid>,
    /// Its coinbase, if that pays the wallet.
    pub reward: Option<Transaction>,
    /// What it added to the books. None at level 1, and before the books are open.
    pub lines: Option<Vec<Line>>,
}

#[derive(Debug)]
pub(crate) enum Record {
    Image(Box<State>),
    Connected(Digest),
    /// The tip left the best chain.
    Disconnected,
    Attempted {
        attempt: Attempt,
        replaces: Vec<Txid>,
    },
    Progressed(ChannelKey, Close),
    Forgot(ChannelKey),
    Revealed(u32),
    Balance(Balance),
    Market(Feerates),
    Payout(ScriptBuf),
    /// These funding outputs are missing at the tip.
    Awaited(Vec<ChannelKey>),
    Books(Step),
    Pruned(Pruning),
    /// These closes have moved to the history, in the same record of the log, or have been undone.
    /// It takes level 2.
    Filed(Vec<ChannelKey>),
    /// These funding outputs confirmed before they were watched. It takes level 2.
    Imported(Vec<(ChannelKey, ShortChannelId)>),
    /// It takes level 2.
    Outside(outside::Change),
    /// It takes level 3.
    Trusted(ChannelKey, Trusted),
    /// A connected block also holds these funding outputs, and these lines. It takes level 4.
    Amended {
        block: Height,
        places: Vec<(ChannelKey, ShortChannelId)>,
        lines: Vec<Line>,
    },
    /// It takes level 4.
    Noted(ChannelKey, Notes),
    /// It takes level 4.
    Labelled(Subject, String),
}

impl State {
    /// Applies one record that the service gave to [`Node::append`](crate::Node::append).
    pub fn apply(&mut self, record: &[u8]) -> Result<(), postcard::Error> {
        self.change(Record::decode(record, self)?);
        Ok(())
    }

    /// The newest block examined, if the node has ever reached the chain.
    pub fn tip(&self) -> Option<(Height, BlockHash)> {
        self.recent.back().copied()
    }

    /// The newest blocks examined, the tip last.
    pub fn recent_blocks(&self) -> Vec<(Height, BlockHash)> {
        self.recent.iter().copied().collect()
    }

    /// What the shards are told of this state.
    pub(crate) fn view(&self, is_fresh: bool) -> View {
        let (height, hash) = self.tip().unwrap_or((Height(0), BlockHash::all_zeros()));
        let (feerates, close_script) = (self.market, self.payout.clone());
        // Only the loaded wallet can tell its coins from dust.
        let wallet = Amount::ZERO;
        View {
            height,
            hash,
            feerates,
            is_corroborated: false,
            has_estimates: false,
            close_script,
            wallet,
            is_fresh,
            may_lag_far: !is_fresh,
        }
    }

    /// The time in the tip's header, in Unix seconds.
    pub fn tip_time(&self) -> u32 {
        self.time
    }

    /// Where closes and sweeps pay the wallet.
    pub fn payout(&self) -> &Script {
        &self.payout
    }

    /// The wallet's money.
    pub fn balance(&self) -> Balance {
        self.balance
    }

    /// Every channel that is closing or has closed, but for the [`final_closes`](crate::final_closes).
    pub fn closes(&self) -> &BTreeMap<ChannelKey, Close> {
        &self.closes
    }

    /// What closed channels still hold for us. A peer's counts only once its funding is in a block.
    pub fn limbo(&self) -> Amount {
        let is_funded = |(key, close): &(&ChannelKey, &Close)| {
            close.funder == Side::Local || self.fundings.contains_key(key)
        };
        self.closes.iter().filter(is_funded).map(|(_, close)| close.progress.limbo).sum()
    }

    /// What the wallet and closed channels hold together. A sweep that is out counts once.
    pub fn funds(&self) -> Amount {
        let (sweeps, limbo) = (self.sweeps().into_iter().map(|it| it.value), self.limbo());
        let in_both = sweeps.sum::<Amount>().min(self.balance.unconfirmed).min(limbo);
        self.balance.confirmed + self.balance.unconfirmed + limbo - in_both
    }

    /// The channel's newest splice in a block, and what all in blocks have added to our balance.
    pub fn spliced(&self, key: ChannelKey) -> (Option<Txid>, bitcoin::SignedAmount) {
        (self.splices.latest(key).map(|it| it.txid), self.splices.change(key))
    }

    /// What the chain has confirmed of the channel's close.
    pub fn trail(&self, key: ChannelKey) -> Option<&Trail> {
        self.trails.get(&key)
    }

    /// The channels that are funded by PSBT.
    pub fn outside(&self) -> &Outside {
        &self.outside
    }

    /// Whether the channel's funding output is in a block.
    pub fn is_funded(&self, key: ChannelKey) -> bool {
        self.fundings.contains_key(&key)
    }

    /// Whether the channel's funding transaction is neither in the chain nor one that we have out.
    /// A state that was lost may still have sent it, so this is no reason to drop the channel.
    pub fn lacks_funding(&self, key: ChannelKey, funding: Txid) -> bool {
        self.awaited.contains_key(&key)
            && self.attempts.get(&funding).is_none_or(|attempt| attempt.ended.is_some())
            && self.outside.handed(&funding).is_none_or(|handed| handed.ended.is_some())
    }

    /// Whether the channel's funding output is given up, as it has long been missing or has lost to a rival.
    pub(crate) fn is_overdue(&self, key: ChannelKey) -> bool {
        let wait = self.awaited.get(&key).zip(self.tip());
        wait.is_some_and(|(since, (tip, _))| since.plus(FUNDING) <= tip)
            || self.is_beaten(key, FINAL)
    }

    /// The tip since which the payment `tx` has waited: when it was made, or last lost its block.
    pub(crate) fn waiting_since(&self, tx: &Transaction) -> Height {
        let made = Height(tx.lock_time.to_consensus_u32());
        self.revived.get(&tx.compute_txid()).map_or(made, |revived| made.max(*revived))
    }

    pub(crate) fn live_attempts(&self) -> impl Iterator<Item = (&Txid, &Attempt)> + Clone {
        self.attempts.iter().filter(|(_, attempt)| attempt.ended.is_none())
    }

    pub(crate) fn change(&mut self, record: Record) {
        match record {
            Record::Image(image) => *self = *image,
            // A load that starts at a checkpoint meets these before the image that includes them.
            _ if self.recent.is_empty() => {}
            Record::Connected(digest) => self.connect(digest),
            Record::Disconnected => self.disconnect(),
            Record::Attempted { attempt, replaces } => {
                replaces.iter().for_each(|txid| drop(self.attempts.remove(txid)));
                self.attempts.insert(attempt.tx().compute_txid(), attempt);
            }
            Record::Progressed(key, close) => drop(self.closes.insert(key, close)),
            Record::Forgot(key) => {
                self.fundings.remove(&key);
                self.splices.forget(key);
                self.awaited.remove(&key);
                self.trusted.remove(&key);
                self.labels.remove(&Subject::Channel(key));
                // Anybody can open a channel and never fund it, so that leaves no trace unless it was trusted.
                let is_void = |close: &Close| {
                    close.progress.kind == Some(CloseKind::NeverFunded)
                        && !close.scid.is_some_and(ShortChannelId::is_alias)
                };
                if self.closes.get(&key).is_some_and(is_void) {
                    self.closes.remove(&key);
                }
                if !self.closes.contains_key(&key) {
                    self.notes.remove(&key);
                }
                self.trails.remove(&key);
                self.displaced.remove(&key);
                self.books.settled.remove(&key);
                self.attempts.retain(|_, attempt| attempt.key != Some(key));
            }
            Record::Filed(keys) => keys.iter().for_each(|key| {
                self.closes.remove(key);
                self.notes.remove(key);
            }),
            Record::Noted(key, notes) => drop(self.notes.insert(key, notes)),
            Record::Imported(places) => self.fundings.extend(places),
            Record::Trusted(key, trusted) => drop(self.trusted.insert(key, trusted)),
            Record::Amended { block, places, lines } => {
                places.iter().for_each(|(key, _)| _ = self.awaited.remove(key));
                self.fundings.extend(places);
                self.booked.entry(block).or_default().extend(lines);
            }
            Record::Labelled(subject, text) => drop(self.labels.insert(subject, text)),
            Record::Books(step) => self.books.change(step),
            Record::Pruned(pruning) => pruning.apply(self),
            Record::Revealed(index) => self.revealed = Some(index),
            Record::Balance(balance) => self.balance = balance,
            Record::Market(market) => self.market = market,
            Record::Payout(script) => self.payout = script,
            Record::Outside(change) => {
                let (height, _) = self.tip().expect("a state with no tip takes no record");
                self.outside.change(change, height);
            }
            Record::Awaited(keys) => {
                let (height, _) = self.tip().expect("a state with no tip takes no record");
                self.awaited.extend(keys.into_iter().map(|key| (key, height)));
            }
        }
    }

    /// The coinbase that the block at `height` makes spendable.
    pub(crate) fn matured_by(&self, height: Height) -> Option<&Transaction> {
        self.rewards.get(&Height(height.0.checked_sub(COINBASE_MATURITY)?))
    }

    fn connect(&mut self, digest: Digest) {
        let Digest { height, hash, time, sightings, wallet, ended, reward, lines } = digest;
        self.time = time;
        self.rewards.extend(reward.map(|reward| (height, reward)));
        self.rewards.retain(|at, _| !is_buried(at.plus(COINBASE_MATURITY), REORG + 1, height));
        self.booked.extend(lines.map(|lines| (height, lines)));
        if self.recent.len() > REORG as usize
            && let Some((oldest, _)) = self.recent.pop_front()
        {
            self.booked.remove(&oldest);
        }
        self.recent.push_back((height, hash));
        for (key, sighting) in sightings {
            match sighting {
                Sighting::Funded(scid) => {
                    self.awaited.remove(&key);
                    self.fundings.insert(key, scid);
                }
                Sighting::Spliced(place, resizing) => {
                    self.displaced.remove(&key);
                    self.splices.connect(key, place, *resizing);
                }
                Sighting::Closed(tx) => {
                    self.displaced.remove(&key);
                    self.trails.insert(key, Trail::new(tx, height));
                }
                Sighting::Spent(outpoint, spend) => {
                    let trail = self.trails.get_mut(&key).expect("a close precedes its spends");
                    trail.spends.insert(outpoint, spend);
                }
            }
        }
        if self.undone.values().any(|(at, _)| is_buried(*at, REORG + 1, height)) {
            let spent = self.live_attempts().flat_map(|(_, it)| it.inputs()).map(|it| it.txid);
            let spent: BTreeSet<_> = spent.collect();
            self.undone
                .retain(|txid, (at, _)| !is_buried(*at, REORG + 1, height) || spent.contains(txid));
        }
        for tx in wallet.iter().flat_map(|block| &block.txdata) {
            self.undone.remove(&tx.compute_txid());
        }
        self.wallet.extend(wallet.map(|block| (height, block)));
        self.outside.connect(height, &ended);
        self.end_trusted(height, &ended);
        for txid in ended {
            self.attempts.entry(txid).and_modify(|attempt| attempt.ended = Some(height));
        }
        self.attempts
            .retain(|_, attempt| attempt.ended.is_none_or(|at| !is_buried(at, REORG + 1, height)));
        self.revived.retain(|txid, _| self.attempts.get(txid).is_some_and(|it| it.ended.is_none()));
        self.drop_spent_labels();
    }

    fn disconnect(&mut self) {
        let (height, _) = self.recent.pop_back().expect("only a connected block is disconnected");
        self.fundings.retain(|_, scid| scid.block() < height);
        self.splices.disconnect(height);
        self.rewards.remove(&height);
        self.outside.disconnect(height);
        self.trusted.values_mut().for_each(|it| _ = it.ended.take_if(|at| *at == height));
        self.booked.remove(&height);
        let block = self.wallet.pop_if(|(mined, _)| *mined == height);
        for tx in block.into_iter().flat_map(|(_, block)| block.txdata) {
            self.undone.insert(tx.compute_txid(), (height, spent_by(&tx)));
        }
        for (key, trail) in self.trails.extract_if(.., |_, trail| trail.height == height) {
            // They are made anew for whichever close confirms, unless a later transaction spends one.
            let live = self.attempts.values().filter(|it| it.ended.is_none());
            let spent: BTreeSet<_> = live.flat_map(Attempt::inputs).map(|it| it.txid).collect();
            self.attempts.retain(|txid, attempt| {
                let is_needed =
                    spent.contains(txid) && attempt.inputs().any(|it| it.txid == trail.txid);
                attempt.key != Some(key)
                    || attempt.bid.is_none()
                    || attempt.package.len() > 1
                    || is_needed
            });
            self.displaced.insert(key, trail.tx);
        }
        for trail in self.trails.values_mut() {
            trail.spends.retain(|_, spend| spend.height < height);
        }
        // A claim that lost to a rival gave up its coins, which may have been spent again since.
        let taken: BTreeSet<_> = self.live_attempts().flat_map(|(_, it)| it.inputs()).collect();
        self.highest_undone = self.highest_undone.max(Some(height));
        self.attempts.retain(|txid, attempt| {
            let is_revived = attempt.ended.take_if(|ended| *ended == height).is_some();
            self.revived.extend(self.highest_undone.filter(|_| is_revived).map(|at| (*txid, at)));
            !is_revived || attempt.bid.is_none() || !attempt.inputs().any(|it| taken.contains(&it))
        });
    }
}
