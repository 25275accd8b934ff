//! This instance's copy of what the log says of a move from LND, and the active's way to change it.

use std::sync::OnceLock;

use anyhow::{Result, ensure};
use parking_lot::Mutex;
use picket_channel::Height;
use picket_config::{Config, Fees};
use picket_history::clock;
use picket_onchain::ToChain;
use picket_router::moving::{Arrival, Decision, Move, PaidHashes, Phase, Progress, Step};
use picket_router::{Item, Record, Replica};

use crate::active::Active;
use crate::journal::Journal;

/// This host would act with the wrong keys.
#[derive(Debug)]
pub struct WrongKeys(&'static str);

impl std::fmt::Display for WrongKeys {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        f.write_str(self.0)
    }
}

impl std::error::Error for WrongKeys {}

pub const OTHER_KEYS: WrongKeys = WrongKeys(
    "this host lacks the imported.keys with which the channels were proved; copy that file from \
     another host",
);

pub struct MoveKeeper {
    /// The digest of the imported keys that this process has loaded.
    pub keys: Option<[u8; 32]>,
    is_expected: bool,
    /// As of the last record applied or appended.
    logged: Mutex<Option<Move>>,
    /// As much as the active has read of the history.
    pub paid: Mutex<PaidHashes>,
    /// Held from a decision until it has been carried out.
    pub turn: Mutex<()>,
    /// The first tip that this instance has seen in the log.
    pub first_tip: OnceLock<Height>,
}

impl MoveKeeper {
    pub fn new(config: &Config) -> Result<Self> {
        let keys = config.keys()?.imported_digest();
        let is_expected = config.cluster.moving_in;
        let (logged, paid, turn, first_tip) = Default::default();
        Ok(Self { keys, is_expected, logged, paid, turn, first_tip })
    }

    /// `None` unless the cluster was made for a move.
    pub fn read<T>(&self, read: impl FnOnce(&Move) -> T) -> Option<T> {
        self.logged.lock().as_ref().map(read)
    }

    /// The phase of a move that is not live yet.
    pub fn unfinished(&self) -> Option<Phase> {
        self.read(|it| it.progress().phase).filter(|phase| *phase != Phase::Live)
    }

    pub fn arrivals(&self) -> Vec<Arrival> {
        self.read(|it| it.arrivals().cloned().collect()).unwrap_or_default()
    }

    /// Those of them that are proved, and whose fundings must be watched.
    pub fn proved(&self) -> Vec<Arrival> {
        if self.unfinished() == Some(Phase::Awaiting) { Vec::new() } else { self.arrivals() }
    }

    pub fn has_keys_for(&self, progress: Progress) -> bool {
        progress.attempt.is_none_or(|attempt| Some(attempt.keys) == self.keys)
    }

    /// Takes in a committed step. The keys of an attempt that may yet be undone bind no host.
    pub fn apply(&self, step: Step) -> Result<(), WrongKeys> {
        if let Step::Progress(it @ Progress { phase: Phase::Committed | Phase::Live, .. }) = step
            && !self.has_keys_for(it)
        {
            return Err(OTHER_KEYS);
        }
        self.logged.lock().get_or_insert_default().apply(step);
        Ok(())
    }

    pub fn put_in_doubt(&self) {
        self.logged.lock().iter_mut().for_each(Move::put_in_doubt);
    }

    pub fn reset(&self) {
        *self.logged.lock() = None;
    }

    /// Appends an image, and returns its size.
    pub fn checkpoint(&self, journal: &Journal) -> usize {
        let (logged, mut record) = (self.logged.lock(), Record::default());
        let Some(logged) = &*logged else { return 0 };
        logged.image().for_each(|step| record.push(&Item::Move(step)));
        journal.log.append(record.bytes());
        record.bytes().len()
    }

    /// Appends `decision` behind the items of `record`, and applies it.
    pub fn log(&self, journal: &Journal, mut record: Record, decision: Decision) {
        let mut logged = self.logged.lock();
        for step in decision.steps {
            record.push(&Item::Move(step.clone()));
            logged.get_or_insert_default().apply(step);
        }
        journal.append_with(record, decision.entries);
    }

    /// Begins the move in a new cluster, or ends it by adding the channels to `state`.
    pub fn take_over(&self, journal: &Journal, state: &mut Replica) -> Result<()> {
        let mut record = Record::default();
        if !journal.log.memory_survived() {
            self.put_in_doubt();
        }
        match self.read(|it| it.adopt(state.own(), Fees::MIN_EXPIRY_DELTA, clock::unix_ms())) {
            None if self.is_expected => {
                ensure!(
                    state.links().next().is_none() && state.own().counters == Default::default(),
                    WrongKeys(
                        "no node can move into a cluster that has been used; remove \
                         `cluster.moving_in` from this host"
                    )
                );
                self.log(journal, record, Progress::default().into());
            }
            Some(Some((items, decision))) => {
                // No shard notes these as changed, so this needs the epoch's first checkpoint to be whole.
                for item in items {
                    record.push(&item);
                    state.apply(item);
                }
                self.log(journal, record, decision);
                tracing::info!(channels = state.links().count(), "the imported channels are live");
            }
            None | Some(None) => {}
        }
        Ok(())
    }

    /// Tells the shards and the chain service of an unfinished move, before either starts.
    pub fn brief(&self, active: &Active) {
        for arrival in self.proved() {
            ToChain::introduce_arrival(&arrival.channel)
                .into_iter()
                .for_each(|it| active.chain.send(it));
        }
        self.instruct_shards(active);
    }

    /// Whether the node may connect to peers under LND's id.
    pub fn is_listening(&self) -> bool {
        let may_listen = |it: &Move| {
            matches!(it.progress().phase, Phase::Trial | Phase::Committing | Phase::Committed)
                && self.has_keys_for(it.progress())
                && it.refuted_arrival().is_none()
        };
        self.read(may_listen).unwrap_or(false)
    }

    pub fn instruct_shards(&self, active: &Active) {
        let arrivals = if self.is_listening() { self.arrivals() } else { Vec::new() };
        let arrivals = std::sync::Arc::new(arrivals);
        for shard in active.workers.shards().filter(|_| self.unfinished().is_some()) {
            let arrivals = arrivals.clone();
            active.workers.tell(shard, move |shard| shard.listen_only(&arrivals));
        }
    }
}
