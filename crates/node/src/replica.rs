//! What a standby holds: every part of the node's state, as of the last committed record.

use std::sync::Arc;

use parking_lot::Mutex;
use picket_api::Unwatched;
use picket_log::BoxError;
use picket_onchain::deadlines::close_by;
use picket_recovery::Keeper;
use picket_router::{Item, Record};

use crate::history::Historian;
use crate::reach::{Targets, sample};
use crate::shared;

pub struct Replica {
    pub router: picket_router::State,
    pub chain: picket_chain::State,
    pub routes: picket_transport::floating::Routes,
    history: Arc<Historian>,
    shared: Arc<shared::Keeper>,
    moving: Arc<crate::moving::Keeper>,
    targets: Targets,
    channel_list: Keeper,
    unwatched: Arc<Mutex<Unwatched>>,
}

impl Replica {
    pub fn new(
        history: Arc<Historian>,
        shared: Arc<shared::Keeper>,
        moving: Arc<crate::moving::Keeper>,
        channel_list: Keeper,
        targets: Targets,
        unwatched: Arc<Mutex<Unwatched>>,
    ) -> Self {
        let (router, chain, routes) = Default::default();
        Self { router, chain, routes, history, shared, moving, targets, channel_list, unwatched }
    }
}

impl picket_log::Replica for Replica {
    fn reset(&mut self) {
        *self = Self::new(
            self.history.clone(),
            self.shared.clone(),
            self.moving.clone(),
            self.channel_list.clone(),
            self.targets.clone(),
            self.unwatched.clone(),
        );
        *self.history.state.lock() = None;
        self.shared.reset();
        self.moving.reset();
    }

    fn begin_batch(&mut self) {
        self.router.begin_batch();
    }

    fn tick(&mut self) {
        if self.targets.are_due() {
            self.targets.replace(&[sample(&self.router)]);
        }
    }

    fn stopped(&mut self) {
        let links = || self.router.links();
        *self.unwatched.lock() = Unwatched {
            deadline: links().filter_map(|link| close_by(&link.channel)).min(),
            closing_channels: links().filter(|link| link.is_unswept()).count() as u64,
        };
    }

    fn lacks(&self, evidence: &[u8]) -> bool {
        self.router.lacks(evidence)
    }

    fn apply_kept(&mut self, record: &[u8]) -> Result<(), BoxError> {
        for item in Record::decode(record)? {
            self.channel_list.note(&item, || None);
            self.router.apply_kept(item);
        }
        Ok(())
    }

    fn apply(&mut self, record: &[u8]) -> Result<(), BoxError> {
        for item in Record::decode(record)? {
            match item {
                Item::History(change) => {
                    picket_history::History::apply(&mut self.history.state.lock(), change);
                }
                Item::Chain(bytes) => {
                    self.chain.apply(&bytes)?;
                    self.targets.landmark.set(&self.chain);
                }
                Item::Endpoints(bytes) => self.routes.apply(&bytes)?,
                Item::Shared(image) => self.shared.apply(&image)?,
                Item::Move(step) => self.moving.apply(step)?,
                item => {
                    self.channel_list.note(&item, || self.chain.tip().map(|(height, _)| height));
                    self.router.apply(item);
                }
            }
        }
        Ok(())
    }
}
