//! Moves final closes out of the state, which every start loads and every checkpoint repeats, and
//! into the history.

use std::collections::BTreeMap;

use picket_channel::ChannelKey;
use picket_format::Level;
use picket_history::{Archive, Entry, Error, History};

use crate::fundings::Fundings;
use crate::node::Journal;
use crate::state::{Close, Record};

/// Level 1 keeps every close, so a node that has just left it may have far more.
const CLOSES_PER_RECORD: usize = 1_000;

/// Files the closes of channels that have been forgotten. A resolved channel is forgotten only once no
/// reorganisation can reach its last spend.
pub(crate) fn file_closes(journal: &Journal, fundings: &Fundings) {
    let state = journal.state();
    // Opening the books names past transactions by these closes.
    if !journal.allows(Level::TWO) || !state.books.is_open {
        return;
    }
    let is_final = |(key, close): &(&ChannelKey, &Close)| {
        close.is_resolved && !fundings.contains(**key) && !state.fundings.contains_key(key)
    };
    let filed = |(key, close): (&ChannelKey, &Close)| {
        let close = postcard::to_stdvec(close).expect("a close is plain data");
        (*key, Entry::Closed { channel: key.0, close })
    };
    let (keys, entries): (Vec<_>, _) =
        state.closes.iter().filter(is_final).take(CLOSES_PER_RECORD).map(filed).unzip();
    drop(state);
    if !keys.is_empty() {
        journal.record_with(Record::Filed(keys), entries);
    }
}

/// The closes that have left the state. Read [`State::closes`](crate::State::closes) before taking
/// `history` and `level`, so that one which moves meanwhile is not missed.
pub fn final_closes(
    archive: &Archive,
    history: &History,
    level: Level,
    is_wanted: impl Fn(ChannelKey) -> bool,
) -> Result<BTreeMap<ChannelKey, Close>, Error> {
    let mut closes = BTreeMap::new();
    if level < Level::TWO {
        return Ok(closes);
    }
    archive.closes(history, |channel, close| {
        if is_wanted(ChannelKey(channel)) {
            let close = postcard::from_bytes(close).expect("a verified close decodes");
            closes.insert(ChannelKey(channel), close);
        }
    })?;
    Ok(closes)
}
