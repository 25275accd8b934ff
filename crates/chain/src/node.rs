//! The service's two ties to the rest of the node.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use bitcoin::{Address, Amount, FeeRate, Transaction, TxOut, Txid};
use parking_lot::{Mutex, MutexGuard};
use picket_channel::{ChannelKey, CommitmentNumber, RetiredHtlc};
use picket_format::{ClusterLevel, Level};
use picket_history::{Booking, Entry};
use picket_log::{Held, Position};
use picket_onchain::{Feerates, Finding, Holdings, Outlay, ToChain, View};

use crate::follower::GRACE;
use crate::service::Running;
use crate::source::{Reading, Source, hash_at};
use crate::state::Record;
use crate::{Estimate, Hurried, LateClose, OwnAddress, Payees, Pulse, Purse, Quorum, State, Worth};

/// A successor has heard from no source yet. For this long, that does not mean that none answers.
const FIRST_READING_WITHIN: Duration = Duration::from_secs(2);

/// The revoked commitment that has confirmed, for each of some channels.
pub type Breaches = HashMap<ChannelKey, CommitmentNumber>;
/// The retired HTLCs of those commitments.
pub type Retired = HashMap<ChannelKey, Vec<RetiredHtlc>>;

/// The error of a lookup that could read only part of the history, with what it found there.
#[derive(Debug)]
pub struct PartlyRetired(pub Retired, pub String);

impl std::fmt::Display for PartlyRetired {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(&self.1)
    }
}

impl std::error::Error for PartlyRetired {}

/// What the service needs from the node. Only [`Node::retired_htlcs`] may block for long.
pub trait Node: Send + Sync {
    /// Appends one record to the log. Every replica must pass it to [`State::apply`].
    fn append(&self, record: &[u8]);
    /// The same, with entries for the history in the same record of the log.
    fn append_with(&self, record: &[u8], entries: Vec<Entry>);
    /// Calls `count` while no channel changes, unless the shards are too busy to stop for it.
    fn hold_channels(&self, count: &mut dyn FnMut(&Holdings));
    /// Asks the log to commit now, even into a full store, and returns the position of its last record, whoever wrote it.
    fn flush(&self) -> Position;
    /// Makes [`Node::flush`] cover a batch that is sent only after all that is logged now has committed.
    fn add_batch(&self) {}
    /// Tells every shard.
    fn show(&self, view: View);
    /// Tells the shard that owns the channel, in the order of these calls.
    fn report(&self, key: ChannelKey, finding: Finding);
    /// The sum of [`reserve::for_channel`](picket_onchain::reserve::for_channel) over all channels.
    /// It may be the sum that the previous call asked for.
    fn htlc_fees(&self, rate: FeeRate) -> Amount;
    /// The retired HTLCs that these commitments hold. It is called on a thread of its own,
    /// and again at the next block after an error. What a [`PartlyRetired`] has is punished meanwhile.
    fn retired_htlcs(&self, breaches: &Breaches) -> Result<Retired>;
}

/// What the service needs from the operator.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Needs {
    /// What the wallet must hold so that every pending HTLC can be enforced in a fee spike.
    pub reserve: Option<Amount>,
    /// What it has [towards that](picket_onchain::reserve::funds).
    pub funds: Amount,
    /// What PSBTs and splices hold of its confirmed coins.
    pub leased: Amount,
    /// What the splices that are out spend of that, and their change.
    pub spliced_in: (Amount, Amount),
    /// The splices that cannot confirm, since one of their coins has been spent elsewhere.
    pub spoilt_splices: Vec<Txid>,
    /// Transactions that no source has taken, although they were sent again at a new block.
    pub refused: u32,
    /// Claims that are worth making and have missed their deadline.
    pub overdue_claims: u32,
    /// Force closes that [wait](ToChain::Withhold) for someone to vouch for their channels.
    pub withheld_closes: u32,
    /// An absurd estimate that one source gives.
    pub unfounded_estimate: Option<FeeRate>,
}

pub(crate) type Audit = Box<dyn FnOnce(Worth, &Holdings) + Send>;

pub(crate) type Job = Box<dyn FnOnce(&mut Running) + Send>;

pub(crate) enum Command {
    Audit(Audit),
    Job(Job),
    /// A job that changes nothing and grows with the wallet. It may wait behind later commands.
    Read(Job),
    Reserve(usize, Sender<Amount>),
    Feerates(Sender<Feerates>),
    Shard(ToChain),
    NewAddress(Sender<Address>),
    Bump {
        hurried: Hurried,
        feerate: FeeRate,
        reply: Sender<Result<Txid>>,
    },
    Ended(ChannelKey, LateClose),
    History(Breaches, Result<Retired>),
    /// To be dropped once all that came before it has been acted on.
    Marker(Sender<()>),
    /// A source has a new tip.
    Wake,
    Stop,
}

/// The active's state, and the one way to change it.
#[derive(Clone)]
pub(crate) struct Journal {
    state: Arc<Mutex<State>>,
    /// The logged state, if `state` is [ahead](Journal::ahead) of it.
    logged: Option<Arc<Mutex<State>>>,
    level: ClusterLevel,
    pub node: Arc<dyn Node>,
}

impl Journal {
    pub fn new(state: State, level: ClusterLevel, node: Arc<dyn Node>) -> Journal {
        Journal { state: Arc::new(Mutex::new(state)), logged: None, level, node }
    }

    /// One that shows `state`, with blocks that are not logged. What it records goes into both.
    pub fn ahead(&self, state: State) -> Journal {
        let logged = Some(self.state.clone());
        Journal { state: Arc::new(Mutex::new(state)), logged, ..self.clone() }
    }

    pub fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock()
    }

    pub fn record(&self, record: Record) {
        self.change(record, |bytes| self.node.append(bytes));
    }

    fn change(&self, record: Record, append: impl FnOnce(&[u8])) {
        let mut state = self.logged.as_ref().unwrap_or(&self.state).lock();
        let bytes = record.encode();
        append(&bytes);
        state.change(record);
        if self.logged.is_some() {
            self.state().apply(&bytes).expect("it has just been encoded");
        }
    }

    pub fn book(&self, record: Record, bookings: Vec<Booking>) {
        self.record_with(record, bookings.into_iter().map(Entry::Booking).collect());
    }

    pub fn record_with(&self, record: Record, entries: Vec<Entry>) {
        self.change(record, |bytes| self.node.append_with(bytes, entries));
    }

    pub fn allows(&self, level: Level) -> bool {
        self.level.allows(level)
    }
}

/// Reaches a running service from other threads.
#[derive(Clone)]
pub struct Handle {
    pub(crate) commands: Sender<Command>,
    pub(crate) journal: Journal,
    pub(crate) sources: Arc<[Source]>,
    pub(crate) started: Instant,
    pub(crate) needs: Arc<Mutex<Needs>>,
    pub(crate) pulse: Arc<Mutex<Pulse>>,
    pub(crate) condition: Option<Arc<dyn Fn() -> bool + Send + Sync>>,
}

impl Handle {
    /// A handle whose calls fail, and do nothing, unless `condition` holds when the service comes to
    /// them. That can be many seconds after they were made.
    pub fn provided(&self, condition: impl Fn() -> bool + Send + Sync + 'static) -> Handle {
        Handle { condition: Some(Arc::new(condition)), ..self.clone() }
    }

    /// Passes on a shard's message.
    pub fn send(&self, message: ToChain) {
        self.command(Command::Shard(message));
    }

    /// Appends an image of the state to the log, and returns its size in bytes.
    pub fn checkpoint(&self) -> u64 {
        let state = self.journal.state();
        let record = state.checkpoint();
        self.journal.node.append(&record);
        record.len() as u64
    }

    /// Whether any source has lately passed the test that [`probe`](crate::probe) makes.
    pub fn has_good_source(&self) -> bool {
        self.sources.iter().any(|source| source.last_good().elapsed() < GRACE)
    }

    /// The calls that keep failing, at any source.
    pub fn source_faults(&self) -> Vec<String> {
        self.sources.iter().flat_map(|source| source.rpc.lasting_faults()).collect()
    }

    /// The sources that are on the node's chain, and have all the blocks that it has examined.
    pub fn sources_at_tip(&self) -> Quorum {
        let tip = self.with_state(State::tip);
        let has_tip =
            |it: Reading| tip.is_some_and(|(at, hash)| hash_at(&it.chain, at) == Some(hash));
        let sources = self.sources.iter().filter(|it| it.reading().is_some_and(has_tip));
        Quorum::new(sources.map(|source| source.rpc.clone()).collect(), self.sources.len())
    }

    /// What the service's thread has lately achieved.
    pub fn pulse(&self) -> Pulse {
        self.pulse.lock().clone()
    }

    /// What the service needs, as of the last few seconds.
    pub fn needs(&self) -> Needs {
        self.needs.lock().clone()
    }

    /// [`Needs::reserve`], which the service is asked for until it has started.
    pub fn reserve(&self) -> Result<Amount> {
        self.needs().reserve.map_or_else(|| self.reserve_with(0), Ok)
    }

    /// The reserve if the node had `more` channels.
    pub fn reserve_with(&self, more: usize) -> Result<Amount> {
        let (reply, reserve) = mpsc::channel();
        self.command(Command::Reserve(more, reply));
        reserve.recv().context("the node is stopping")
    }

    /// The rates for fundings and withdrawals.
    pub fn feerates(&self) -> Result<Feerates> {
        let (reply, rates) = mpsc::channel();
        self.command(Command::Feerates(reply));
        rates.recv().context("the node is stopping")
    }

    /// Reads the state, which may be ahead of what the log has committed.
    pub fn with_state<T>(&self, read: impl FnOnce(&State) -> T) -> T {
        read(&self.journal.state())
    }

    /// A wallet address that has not been given out before. Wait for the log to commit before
    /// showing it, so that a successor watches it too.
    pub fn new_address(&self) -> Result<Address> {
        let (reply, address) = mpsc::channel();
        self.command(Command::NewAddress(reply));
        address
            .recv()
            .ok()
            .context("the node has not reached a chain source yet; check `[[chain]]`")
    }

    /// Pays `value` out of the wallet, at the estimated rate unless `feerate` is given. The payment
    /// is broadcast once the log commits it, by this instance or a successor.
    pub fn withdraw(&self, to: &Address, value: Amount, feerate: Option<FeeRate>) -> Result<Txid> {
        self.withdraw_to(vec![TxOut { value, script_pubkey: to.script_pubkey() }], feerate)
    }

    /// The same for one or more outputs, with one transaction.
    pub fn withdraw_to(&self, outputs: Vec<TxOut>, feerate: Option<FeeRate>) -> Result<Txid> {
        self.pay_out(Payees::Each(outputs), Outlay::at(feerate))
    }

    /// What that would cost.
    pub fn estimate(&self, outputs: Vec<TxOut>, feerate: Option<FeeRate>) -> Result<Estimate> {
        self.await_first_reading();
        self.read(move |service| service.estimate(&outputs, feerate))?
    }

    /// The wallet's latest addresses, and any older one that holds a coin.
    pub fn addresses(&self) -> Result<Vec<OwnAddress>> {
        self.read(|service| service.wallet.addresses())
    }

    /// Makes a payment, a close or a sweep pay `feerate`. Returns the logged transaction that does so.
    pub fn bump(&self, hurried: impl Into<Hurried>, feerate: FeeRate) -> Result<Txid> {
        self.await_first_reading();
        let (reply, child) = mpsc::channel();
        self.command(Command::Bump { hurried: hurried.into(), feerate, reply });
        child.recv().context("the node is stopping")?
    }

    /// Has a channel whose splice the store lacks listed as closed.
    pub fn note_late_close(&self, key: ChannelKey, late: LateClose) {
        self.command(Command::Ended(key, late));
    }

    /// Sends every source a transaction that rests on no state, once. It still passes the gate.
    pub fn broadcast(&self, tx: Transaction) {
        let (txid, position) = (tx.compute_txid(), self.journal.node.flush());
        self.sources
            .iter()
            .for_each(|it| it.broadcast(txid, Held::new(position, vec![tx.clone()])));
    }

    /// Has the service's thread do `job`.
    pub(crate) fn on_service<T: Send + 'static>(
        &self,
        job: impl FnOnce(&mut Running) -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let (reply, answer) = mpsc::channel();
        self.command(Command::Job(Box::new(move |service| drop(reply.send(job(service))))));
        answer.recv().context("the node is stopping")?
    }

    fn read<T: Send + 'static>(
        &self,
        read: impl FnOnce(&mut Running) -> T + Send + 'static,
    ) -> Result<T> {
        let (reply, answer) = mpsc::channel();
        self.command(Command::Read(Box::new(move |service| drop(reply.send(read(service))))));
        answer.recv().context("the node is stopping")
    }

    pub(crate) fn await_first_reading(&self) {
        while self.started.elapsed() < FIRST_READING_WITHIN
            && Source::readings(&self.sources).iter().all(Option::is_none)
        {
            std::thread::sleep(Duration::from_millis(10));
        }
    }

    /// Counts what the node owns, and calls `then` before anything that the books record changes.
    /// `None` if the shards were too busy, or the node has never reached the chain.
    pub fn audit<T: Send + 'static>(
        &self,
        then: impl FnOnce(Worth, &Holdings) -> T + Send + 'static,
    ) -> Option<T> {
        let (reply, answer) = mpsc::channel();
        self.command(Command::Audit(Box::new(move |worth, all| {
            drop(reply.send(then(worth, all)))
        })));
        answer.recv().ok()
    }

    /// The wallet's coins, and our unconfirmed transactions.
    pub fn purse(&self) -> Result<Purse> {
        let purse = self.read(|service| service.purse())?;
        purse.context("the node has not reached a chain source yet; check `[[chain]]`")
    }

    /// Returns once the service has acted on all that it has been sent, and has logged the result.
    pub fn wait_for_review(&self) {
        let (marker, dropped) = mpsc::channel();
        self.command(Command::Marker(marker));
        dropped.recv().ok();
    }

    /// Ends [`Service::run`](crate::Service::run).
    pub fn stop(&self) {
        self.command(Command::Stop);
    }

    fn command(&self, mut command: Command) {
        if let Some(holds) = self.condition.clone() {
            command = Command::Job(Box::new(move |service| {
                if holds() {
                    service.obey(command);
                }
            }));
        }
        // This fails only once the service has stopped, when the process is ending.
        self.commands.send(command).ok();
    }
}
