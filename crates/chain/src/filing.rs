//! Moves final closes out of the state, which every start loads and every checkpoint repeats, and
//! into the history.

use std::collections::BTreeMap;

use picket_channel::ChannelKey;
use picket_history::{Archive, Entry, Error, History};

use crate::fundings::Fundings;
use crate::node::Journal;
use crate::state::{Close, Record};

/// Level 1 kept every close, so a node that has just left it may have far more.
const CLOSES_PER_RECORD: usize = 1_000;

/// Files the closes of channels that have been forgotten. A resolved channel is forgotten only once no
/// reorganisation can reach its last spend.
pub(crate) fn file_closes(journal: &Journal, fundings: &Fundings) {
    let state = journal.state();
    // Opening the books names past transactions by these closes.
    if !state.books.is_open {
        return;
    }
    let is_final = |(key, close): &(&ChannelKey, &Close)| {
        close.is_resolved && !fundings.contains(**key) && !state.fundings.contains_key(key)
    };
    let filed = |(key, close): (&ChannelKey, &Close)| {
        let mut close = postcard::to_stdvec(close).expect("a close is plain data");
        close.extend(state.notes.get(key).into_iter().flat_map(|notes| notes.reason.bytes()));
        (*key, Entry::Closed { channel: key.0, close })
    };
    let (keys, entries): (Vec<_>, _) =
        state.closes.iter().filter(is_final).take(CLOSES_PER_RECORD).map(filed).unzip();
    drop(state);
    if !keys.is_empty() {
        journal.record_with(Record::Filed(keys), entries);
    }
}

impl Close {
    /// That of an [`Entry::Closed`]. From level 4 its reason follows it.
    pub fn filed(bytes: &[u8]) -> Close {
        let (close, reason) = postcard::take_from_bytes(bytes).expect("a verified close decodes");
        Close { reason: String::from_utf8_lossy(reason).into(), ..close }
    }
}

/// The closes that have left the state. Read [`State::closes`](crate::State::closes) before taking
/// `history`, so that one which moves meanwhile is not missed.
pub fn final_closes(
    archive: &Archive,
    history: &History,
    is_wanted: impl Fn(ChannelKey) -> bool,
) -> Result<BTreeMap<ChannelKey, Close>, Error> {
    let mut closes = BTreeMap::new();
    archive.closes(history, |channel, close| {
        if is_wanted(ChannelKey(channel)) {
            closes.insert(ChannelKey(channel), Close::filed(close));
        }
    })?;
    Ok(closes)
}
