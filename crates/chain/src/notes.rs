//! What the operator is told of a close beside its progress. No claim and no line of the books rests
//! on it. It is stored, from level 4.

use bitcoin::{Amount, Transaction, Txid};
use picket_channel::{ChannelKey, Height};
use picket_format::Level;
use picket_onchain::{CloseKind, Finding};
use serde::{Deserialize, Serialize};

use crate::books::total;
use crate::node::Journal;
use crate::state::Record;
use crate::wallet::Wallet;
use crate::{Close, State};

/// A reason may quote the peer.
const MAX_REASON_CHARS: usize = 200;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Notes {
    pub reason: String,
    sequel: Option<Sequel>,
}

/// How a channel ended after a splice that the store lacks.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Sequel {
    confirmed: (Txid, Height),
    capacity: Amount,
    recovered: Amount,
}

/// The close of a channel that was followed past [a lost splice](State::lost_splices), once it is final.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct LateClose {
    /// The closing transaction.
    pub tx: Transaction,
    /// Its block.
    pub height: Height,
    /// The value of the funding that it spent, unless that is the one which the store has.
    pub capacity: Option<Amount>,
    /// Our balance on it, as far as that was swept.
    pub swept: Amount,
}

impl State {
    /// The channel's close as the operator is told it, with its reason and its sequel.
    pub fn told_close(&self, key: ChannelKey) -> Option<Close> {
        let mut close = self.closes.get(&key)?.clone();
        let Notes { reason, sequel } = self.notes.get(&key).cloned().unwrap_or_default();
        if let Some(Sequel { confirmed, capacity, recovered }) = sequel {
            (close.confirmed, close.capacity) = (Some(confirmed), capacity);
            (close.progress.recovered, close.is_resolved) = (recovered, true);
        }
        let was_early =
            reason == Finding::UNSPENT && close.progress.kind == Some(CloseKind::RemoteForce);
        Some(Close { reason: if was_early { String::new() } else { reason }, ..close })
    }
}

impl Journal {
    pub fn note_reason(&self, key: ChannelKey, reason: &str) {
        self.note(key, |notes| notes.reason = reason.chars().take(MAX_REASON_CHARS).collect());
    }

    pub fn note_late_close(&self, key: ChannelKey, late: &LateClose, wallet: &Wallet) {
        let state = self.state();
        let close = state.closes.get(&key).filter(|_| state.lost_splices().contains_key(&key));
        let Some(known) = close.map(|it| it.capacity) else { return };
        drop(state);
        let sequel = Sequel {
            confirmed: (late.tx.compute_txid(), late.height),
            capacity: late.capacity.unwrap_or(known),
            recovered: late.swept + total(late.tx.output.iter().filter(|it| wallet.owns(it))),
        };
        self.note(key, |notes| notes.sequel = Some(sequel));
    }

    fn note(&self, key: ChannelKey, change: impl FnOnce(&mut Notes)) {
        let before = self.state().notes.get(&key).cloned().unwrap_or_default();
        let mut notes = before.clone();
        change(&mut notes);
        if notes != before && self.allows(Level::FOUR) {
            self.record(Record::Noted(key, notes));
        }
    }
}
