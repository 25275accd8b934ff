//! Segments that no host has, and that the operator has given up.

use std::collections::BTreeMap;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::archive::{Archive, Error};
use crate::entry::{self, Entry};
use crate::state::{Change, History};
use crate::summary::Summary;
use crate::{Books, Kind, Line};

/// A segment that is written off. Only a penalty ever looks for it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Its number.
    pub segment: u64,
    /// When it was written off.
    pub unix_ms: u64,
    /// What makes the books add up without it.
    pub change_msat: i64,
    /// The hash of the segment before it, for which nothing else vouches any more.
    pub(crate) previous: Option<[u8; 32]>,
}

impl Loss {
    pub(crate) fn line(&self) -> Line {
        let note = format!("segment {}", self.segment);
        Line { note, ..Line::new(self.unix_ms, Kind::LostHistory, self.change_msat) }
    }
}

pub(crate) fn losses(bytes: &[u8]) -> impl Iterator<Item = Loss> {
    entry::decode(bytes).filter_map(|entry| match entry {
        Entry::WrittenOff(loss) => Some(loss),
        _ => None,
    })
}

/// Those that `catalog` and the entries that are not sealed yet record.
pub(crate) fn all_losses(
    catalog: &[Arc<Summary>],
    history: &History,
) -> impl Iterator<Item = Loss> {
    let sealed = catalog.iter().flat_map(|summary| summary.losses.iter().copied());
    sealed.chain(losses(&history.open))
}

impl Archive {
    /// The losses that would write off every segment of which each host now says that it has no good
    /// copy. `owned_msat` gives what the books must add up to as of `history`.
    pub fn write_off(
        &self,
        history: &History,
        unix_ms: u64,
        owned_msat: impl FnOnce(&Books) -> i64,
    ) -> Result<Vec<Loss>, Error> {
        let (mut lost, mut hashes) = (Vec::new(), BTreeMap::new());
        let mut unrecorded = Vec::new();
        // The hash below each gap is logged for good, so this host's word for it is not enough.
        let steps = self.steps_trusting(history, |number| self.agreed(number).map(Some));
        for step in steps.filter_map(|(_, step)| step) {
            // A summary outlives its segment.
            let checked = step.and_then(|(summary, found)| {
                let tip = summary.tip;
                if found.is_none() && !self.seems_sound(&summary) {
                    self.read(tip, history).inspect_err(|_| unrecorded.extend(&summary.losses))?;
                }
                Ok(tip)
            });
            match checked {
                Ok(tip) => _ = hashes.insert(tip.number, tip.hash),
                Err(Error::Lost(segment)) => lost.push(segment),
                Err(error) => return Err(error),
            }
        }
        let loss = |segment: u64| {
            let previous = hashes.get(&(segment - 1)).copied();
            Loss { segment, unix_ms, change_msat: 0, previous }
        };
        // An earlier write-off whose record is in a lost segment is logged again.
        let again = unrecorded.into_iter().map(|it| Loss { unix_ms, change_msat: 0, ..it });
        let mut losses = Vec::from_iter(lost.into_iter().map(loss).chain(again));
        losses.sort_unstable_by_key(|loss| loss.segment);
        let mut after = Some(history.clone());
        for entry in losses.iter().copied().map(Entry::WrittenOff) {
            History::apply(&mut after, Change::Add(entry));
        }
        let books = self.books(&after.unwrap_or_default(), 0..u64::MAX)?;
        let change_msat = owned_msat(&books) - books.total_msat();
        if let Some(last) = losses.last_mut() {
            last.change_msat = change_msat;
        } else if change_msat != 0 && books.has_undone_unknown_block {
            // Its lines may be part of an earlier write-off's sum, and nothing has reversed them.
            let earlier = all_losses(&self.catalog(history)?, history).last();
            losses.extend(earlier.map(|it| Loss { unix_ms, change_msat, ..it }));
        }
        Ok(losses)
    }

    /// When a segment was last written off.
    pub fn written_off_unix_ms(&self, history: &History) -> Result<Option<u64>, Error> {
        let (folded, catalog) = (self.folded(history)?, self.catalog(history)?);
        let all = folded.losses().iter().copied().chain(all_losses(&catalog, history));
        Ok(all.map(|loss| loss.unix_ms).max())
    }
}
