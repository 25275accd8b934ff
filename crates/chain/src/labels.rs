//! The operator's words for transactions and channels, kept until the books have them for good.

use std::collections::BTreeMap;

use bitcoin::Txid;
use picket_channel::ChannelKey;
use picket_format::Level;
use serde::{Deserialize, Serialize};

use crate::State;
use crate::node::Journal;
use crate::state::Record;

/// What has a label. It is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Subject {
    /// For as long as it is an attempt, and so could be booked again after a reorganisation.
    Transaction(Txid),
    /// Until it is forgotten.
    Channel(ChannelKey),
}

pub(crate) type Labels = BTreeMap<Subject, String>;

impl Journal {
    /// Call it before the subject is logged, so that no successor has that without its label.
    pub(crate) fn label(&self, subject: Subject, text: &str) {
        if !text.is_empty() && self.allows(Level::FOUR) {
            self.record(Record::Labelled(subject, text.to_owned()));
        }
    }
}

impl State {
    /// What the operator wrote of the channel at its opening.
    pub fn memo(&self, key: ChannelKey) -> Option<&str> {
        self.labels.get(&Subject::Channel(key)).map(String::as_str)
    }

    pub(crate) fn label(&self, txid: Txid) -> Option<&str> {
        self.labels.get(&Subject::Transaction(txid)).map(String::as_str)
    }

    pub(crate) fn channels_with_memos(&self) -> impl Iterator<Item = ChannelKey> {
        self.labels.keys().filter_map(|subject| match subject {
            Subject::Channel(key) => Some(*key),
            Subject::Transaction(_) => None,
        })
    }

    pub(crate) fn drop_spent_labels(&mut self) {
        self.labels.retain(|subject, _| match subject {
            Subject::Transaction(txid) => self.attempts.contains_key(txid),
            Subject::Channel(_) => true,
        });
    }
}
