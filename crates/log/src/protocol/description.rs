//! All that the store says about the log, but for its batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use crate::format::halt::HaltRecord;
use crate::format::identity::Identity;
use crate::format::{from_json, keys};
use crate::{Error, Halt, Head, HolderId, Takeover, Takeovers};

/// How many takeovers the store keeps.
pub(super) const TAKEOVERS_KEPT: u64 = 256;

/// It only moves forward, so repeated and stale reports from the store do no harm.
#[derive(Clone, Default)]
pub(crate) struct Description {
    pub head: Option<Head>,
    pub takeovers: Takeovers,
    pub reports_doubt: bool,
    halts: BTreeMap<HolderId, HaltRecord>,
}

impl Description {
    /// Takes in one key that is not a batch.
    pub fn learn(&mut self, identity: &Identity, key: &str, value: &[u8]) -> Result<(), Error> {
        if key == keys::CLUSTER { identity.check(value) } else { self.note(key, value) }
    }

    /// The same, with no look at whose log it is.
    pub fn note(&mut self, key: &str, value: &[u8]) -> Result<(), Error> {
        let unreadable = || Error::Unreadable(key.to_owned());
        if key == keys::HEAD {
            let head = Head::parse(value).ok_or_else(unreadable)?;
            if self.head.as_ref().is_none_or(|known| head.is_after(known)) {
                self.head = Some(head);
            }
        } else if key == keys::REPORTS_DOUBT {
            self.reports_doubt = true;
        } else if key.starts_with(keys::EPOCHS) {
            self.add_takeover(from_json(value).ok_or_else(unreadable)?);
        } else if key.starts_with(keys::HALTS) {
            let record: HaltRecord = from_json(value).ok_or_else(unreadable)?;
            if !self.is_cleared(record.halt.by) {
                self.halts.insert(record.halt.by, record);
            }
        }
        Ok(())
    }

    pub fn add_takeover(&mut self, takeover: Takeover) {
        let takeovers = Arc::make_mut(&mut self.takeovers);
        takeovers.insert(takeover.epoch, takeover);
        if takeovers.len() as u64 > TAKEOVERS_KEPT {
            takeovers.pop_first();
        }
    }

    /// Whether a watch has dropped none of the takeover records.
    pub fn is_whole(&self) -> bool {
        let Some(head) = &self.head else { return true };
        let first = self.takeovers.keys().next().map_or(0, |epoch| epoch.0);
        self.takeovers.contains_key(&head.epoch)
            && self.takeovers.len() as u64 > head.epoch.0 - first
    }

    pub fn records_halt(&self, by: HolderId) -> bool {
        self.halts.contains_key(&by)
    }

    pub fn is_cleared(&self, by: HolderId) -> bool {
        self.halts.get(&by).is_some_and(|record| record.cleared)
    }

    pub fn standing_halts(&self) -> impl Iterator<Item = &Halt> {
        self.halts.values().filter(|record| !record.cleared).map(|record| &record.halt)
    }
}
