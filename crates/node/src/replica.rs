//! What a standby holds: every part of the node's state, as of the last committed record.

use std::sync::Arc;

use picket_log::BoxError;
use picket_router::{Item, Record};

use crate::history::Historian;

pub struct Replica {
    pub router: picket_router::State,
    pub chain: picket_chain::State,
    history: Arc<Historian>,
}

impl Replica {
    pub fn new(history: Arc<Historian>) -> Self {
        Self { router: Default::default(), chain: Default::default(), history }
    }
}

impl picket_log::Replica for Replica {
    fn reset(&mut self) {
        *self = Self::new(self.history.clone());
        *self.history.state.lock() = None;
    }

    fn apply(&mut self, record: &[u8]) -> Result<(), BoxError> {
        for item in Record::decode(record)? {
            match item {
                Item::History(change) => {
                    picket_history::History::apply(&mut self.history.state.lock(), change);
                }
                Item::Chain(bytes) => self.chain.apply(&bytes)?,
                item => self.router.apply(item),
            }
        }
        Ok(())
    }
}
