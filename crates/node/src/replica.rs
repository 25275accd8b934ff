//! What a standby holds: every part of the node's state, as of the last committed record.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use picket_api::Unwatched;
use picket_log::{BoxError, Observed, Sequence};
use picket_recovery::ListKeeper;
use picket_router::{Item, Record};
use rayon::prelude::*;

use crate::history::Historian;
use crate::reach::{Targets, sample};
use crate::{shared, side_by_side, unwatched};

/// Fewer bytes of records than this are not worth waking other threads for.
const SIDE_BY_SIDE_FROM_BYTES: usize = 512 << 10;

/// Other threads' looks at a standby's state. Each runs at its next tick, unless it is loading.
pub type Visits = Arc<Mutex<Vec<Box<dyn FnOnce(&Replica) + Send>>>>;

pub struct Replica {
    pub visits: Visits,
    /// When its load began.
    pub since: Instant,
    pub router: picket_router::Replica,
    pub watchlist: picket_chain::Watchlist,
    /// The batch that completed the last record.
    batch: Sequence,
    /// Whether records were applied side by side since the last tick.
    has_freed_much: bool,
    /// Whether the list of channels has been shown kept images, which come before the chain's height.
    owes_heights: bool,
    pub chain: picket_chain::State,
    pub addresses: picket_chain::Addresses,
    pub routes: picket_transport::floating::Routes,
    pub untold: picket_router::Untold,
    history: Arc<Historian>,
    shared: Arc<shared::SettingsKeeper>,
    moving: Arc<crate::moving::MoveKeeper>,
    targets: Targets,
    channel_list: ListKeeper,
    unwatched: Arc<Mutex<Unwatched>>,
}

impl Replica {
    pub fn new(
        (shards, addresses): (usize, picket_chain::Addresses),
        history: Arc<Historian>,
        shared: Arc<shared::SettingsKeeper>,
        moving: Arc<crate::moving::MoveKeeper>,
        channel_list: ListKeeper,
        targets: Targets,
        unwatched: Arc<Mutex<Unwatched>>,
    ) -> Self {
        let (router, (watchlist, batch, chain, routes)) =
            (picket_router::Replica::new(shards), Default::default());
        Self {
            visits: Visits::default(),
            since: Instant::now(),
            router,
            watchlist,
            batch,
            has_freed_much: false,
            owes_heights: false,
            chain,
            addresses,
            routes,
            untold: Default::default(),
            history,
            shared,
            moving,
            targets,
            channel_list,
            unwatched,
        }
    }
}

impl picket_log::Replica for Replica {
    fn reset(&mut self) {
        let visits = self.visits.clone();
        *self = Self::new(
            (self.router.directory().shards(), self.addresses.take()),
            self.history.clone(),
            self.shared.clone(),
            self.moving.clone(),
            self.channel_list.clone(),
            self.targets.clone(),
            self.unwatched.clone(),
        );
        self.visits = visits;
        *self.history.state.lock() = None;
        self.shared.reset();
        self.moving.reset();
    }

    fn tick(&mut self) {
        let visits = std::mem::take(&mut *self.visits.lock());
        visits.into_iter().for_each(|visit| visit(self));
        self.router.prepare(|key, watch| self.watchlist.set(key, watch));
        self.addresses.derive_some(&self.chain);
        if std::mem::take(&mut self.has_freed_much) {
            side_by_side::release_memory();
        }
        if let Some((tip, _)) = self.chain.tip()
            && std::mem::take(&mut self.owes_heights)
        {
            let channels = self.router.links().map(|link| &link.channel);
            channels.for_each(|channel| self.channel_list.note_channel(channel, || Some(tip)));
        }
        if self.targets.are_due() {
            self.targets.replace(&[sample(self.router.peers(), self.router.directory())]);
        }
    }

    fn stopped(&mut self) {
        *self.unwatched.lock() = unwatched::count(self.router.links(), self.router.own());
    }

    fn lacks(&self, evidence: &[u8]) -> bool {
        self.router.lacks(evidence)
    }

    fn apply(&mut self, record: &[u8]) -> Result<(), BoxError> {
        self.apply_decoded([(Some(self.batch), Record::decode(record)?)])
    }

    fn apply_all(&mut self, mut observed: Vec<Observed>) -> Result<(), BoxError> {
        if let Some(last) = observed.iter().rposition(|it| matches!(it, Observed::Reset)) {
            observed.drain(..last);
            self.reset();
        }
        let writer =
            |it: &_| if let Observed::Record { epoch, .. } = *it { Some(epoch) } else { None };
        if let Some(epoch) = observed.iter().rev().find_map(writer) {
            self.routes.set_last_writer(epoch);
        }
        let records = Vec::from_iter(observed.iter().filter_map(|observed| match observed {
            Observed::Kept(bytes) => Some((None, &bytes[..])),
            Observed::Record { sequence, bytes, .. } => Some((Some(*sequence), bytes)),
            Observed::Reset | Observed::Head(_) => None,
        }));
        let decode = |&(batch, bytes): &_| Record::decode(bytes).map(|items| (batch, items));
        if records.iter().map(|(_, bytes)| bytes.len()).sum::<usize>() < SIDE_BY_SIDE_FROM_BYTES {
            return self.apply_decoded(records.iter().map(decode).collect::<Result<Vec<_>, _>>()?);
        }
        self.has_freed_much = true;
        let mut decoded = records.par_iter().map(decode).collect::<Result<Vec<_>, _>>()?;
        // The connections' records are many, and bear on nothing else.
        let is_route = |item: &mut Item| matches!(item, Item::Endpoints(_));
        let live = decoded.par_iter_mut().filter(|(batch, _)| batch.is_some());
        let of_routes = live.flat_map_iter(|(_, items)| items.extract_if(.., is_route));
        let bytes = |item| if let Item::Endpoints(bytes) = item { Some(bytes) } else { None };
        let of_routes: Vec<_> = of_routes.filter_map(bytes).collect();
        let mut routes = std::mem::take(&mut self.routes);
        let (applied, routed) = rayon::join(
            || self.apply_decoded(decoded),
            || of_routes.into_iter().try_for_each(|bytes| routes.apply(&bytes)),
        );
        self.routes = routes;
        applied.and(routed.map_err(Into::into))
    }
}

impl Replica {
    /// Each record comes with its batch, unless it is [kept](Observed::Kept).
    fn apply_decoded(
        &mut self,
        records: impl IntoIterator<Item = (Option<Sequence>, Vec<Item>)>,
    ) -> Result<(), BoxError> {
        self.router.apply_many(|router| {
            for (batch, items) in records {
                if batch.is_some_and(|batch| std::mem::replace(&mut self.batch, batch) != batch) {
                    router.begin_batch();
                }
                self.owes_heights |= batch.is_none();
                for item in items {
                    self.owes_heights |=
                        matches!(item, Item::Channel(_, picket_channel::Event::Splice(_)));
                    self.channel_list.note(&item, || self.chain.tip().map(|(height, _)| height));
                    match item {
                        item if batch.is_none() => router.apply_kept(item),
                        Item::History(change) => {
                            picket_history::History::apply(&mut self.history.state.lock(), change);
                        }
                        Item::Chain(bytes) => {
                            self.chain.apply(&bytes)?;
                            self.targets.landmark.set(&self.chain);
                            if let Some((height, _)) = self.chain.tip() {
                                self.moving.first_tip.get_or_init(|| height);
                            }
                        }
                        Item::Endpoints(bytes) => self.routes.apply(&bytes)?,
                        Item::Events(note) => self.untold.apply(&note),
                        Item::Shared(image) => self.shared.apply(&image)?,
                        Item::Move(step) => self.moving.apply(step)?,
                        Item::Doubt => {
                            self.moving.put_in_doubt();
                            router.apply(item);
                        }
                        item => router.apply(item),
                    }
                }
            }
            Ok(())
        })
    }
}
