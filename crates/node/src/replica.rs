//! What a standby holds: every part of the node's state, as of the last committed record.

use std::sync::Arc;

use picket_log::BoxError;
use picket_recovery::Keeper;
use picket_router::{Item, Record};

use crate::history::Historian;

pub struct Replica {
    pub router: picket_router::State,
    pub chain: picket_chain::State,
    history: Arc<Historian>,
    channel_list: Keeper,
}

impl Replica {
    pub fn new(history: Arc<Historian>, channel_list: Keeper) -> Self {
        Self { router: Default::default(), chain: Default::default(), history, channel_list }
    }
}

impl picket_log::Replica for Replica {
    fn reset(&mut self) {
        *self = Self::new(self.history.clone(), self.channel_list.clone());
        *self.history.state.lock() = None;
    }

    fn apply(&mut self, record: &[u8]) -> Result<(), BoxError> {
        for item in Record::decode(record)? {
            match item {
                Item::History(change) => {
                    picket_history::History::apply(&mut self.history.state.lock(), change);
                }
                Item::Chain(bytes) => self.chain.apply(&bytes)?,
                item => {
                    self.channel_list.note(&item, || self.chain.tip().map(|(height, _)| height));
                    self.router.apply(item);
                }
            }
        }
        Ok(())
    }
}
