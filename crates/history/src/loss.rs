//! Segments and runs that no host has, and that the operator has given up.

use std::cell::RefCell;
use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::archive::{Archive, Error};
use crate::entry::{self, Entry};
use crate::run::{Blocks, Cause, Gap, Run};
use crate::state::{Change, History};
use crate::{Books, Kind, Line};

/// A segment that is written off. Only a penalty ever looks for it again.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Loss {
    /// Its number. For a write-off of runs, it is the last that they cover.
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

/// What to log, in this order, to go on without what is lost.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct WriteOff {
    /// Empty if nothing is lost.
    pub losses: Vec<Loss>,
    /// The runs that lack a block.
    pub runs: Vec<Run>,
    /// The segments that it keeps although no hash vouches for them.
    pub unverified: Vec<u64>,
}

impl WriteOff {
    /// What to log, in one record.
    pub fn changes(&self) -> Vec<Change> {
        let roots = Vec::from_iter(self.runs.iter().map(|run| run.root.hash));
        let of_runs = (!roots.is_empty()).then_some(Change::RunsWrittenOff(roots));
        let entries = self.losses.iter().copied().map(Entry::WrittenOff);
        entries.map(Change::Add).chain(of_runs).collect()
    }

    /// The segments that it writes off whole.
    pub fn segments(&self) -> impl Iterator<Item = u64> {
        let all = self.losses.iter().map(|loss| loss.segment);
        all.filter(|segment| self.runs.iter().all(|run| run.label.last != *segment))
    }
}

impl Archive {
    /// What would write off everything of which each host now says that it has no good copy.
    /// `owned_msat` gives what the books must add up to as of `history`.
    pub fn write_off(
        &self,
        history: &History,
        unix_ms: u64,
        owned_msat: impl FnOnce(&Books) -> i64,
    ) -> Result<WriteOff, Error> {
        self.relist(history);
        let runs = self.lost_runs(history)?;
        let last = runs.iter().map(|run| run.label.last).max();
        let of_runs = last.map(|segment| Loss { segment, unix_ms, change_msat: 0, previous: None });
        let mut write_off = WriteOff { runs, ..self.lost_segments(history, unix_ms)? };
        write_off.losses.splice(..0, of_runs);

        let mut after = Some(history.clone());
        write_off.changes().into_iter().for_each(|change| History::apply(&mut after, change));
        let books = self.books(&after.unwrap_or_default(), Books::NO_LINES)?;
        let change_msat = owned_msat(&books) - books.total_msat();
        if let Some(last) = write_off.losses.last_mut() {
            last.change_msat = change_msat;
        } else if change_msat != 0 && books.has_undone_unknown_block {
            // Its lines may be part of an earlier write-off's sum, and nothing has reversed them.
            let earlier = self.all_losses(history)?.pop();
            write_off.losses.extend(earlier.map(|it| Loss { unix_ms, change_msat, ..it }));
        }
        Ok(write_off)
    }

    /// When history was last written off.
    pub fn written_off_unix_ms(&self, history: &History) -> Result<Option<u64>, Error> {
        Ok(self.all_losses(history)?.iter().map(|loss| loss.unix_ms).max())
    }

    fn all_losses(&self, history: &History) -> Result<Vec<Loss>, Error> {
        let mut all = self.folded(history)?.losses().to_vec();
        self.catalog(history)?.iter().for_each(|summary| all.extend(&summary.losses));
        all.extend(losses(&history.open));
        Ok(all)
    }

    /// Only those are read that this host lacks, or in which any host has met damage.
    fn lost_runs(&self, history: &History) -> Result<Vec<Run>, Error> {
        let is_loss = |error: &Error| matches!(error, Error::Gap(Gap { cause: Cause::Lost, .. }));
        let (shelf, mut lost) = (self.shelf(), Vec::new());
        let doubted = self.others.flawed_runs();
        let is_lost = |run: &Run| {
            let is_doubted = !shelf.seems_sound(run) || doubted.contains(&run.root.hash);
            let read = |block: Result<_, _>| shelf.get(run, &block?).map(drop);
            match is_doubted.then(|| run.pointers(shelf).try_for_each(read)) {
                Some(Err(error)) => is_loss(&error).then_some(true).ok_or(error),
                _ => Ok(false),
            }
        };
        let folded = match self.folded(history) {
            Err(error) if is_loss(&error) => {
                return Ok(Vec::from_iter(history.manifest().cloned()));
            }
            folded => folded?,
        };
        for run in folded.runs() {
            lost.extend(is_lost(run)?.then(|| run.clone()));
        }
        Ok(lost)
    }

    fn lost_segments(&self, history: &History, unix_ms: u64) -> Result<WriteOff, Error> {
        let (mut lost, mut hashes) = (Vec::new(), BTreeMap::new());
        let (mut unrecorded, unverified) = (Vec::new(), RefCell::new(Vec::new()));
        // The hash below each gap is logged for good, so this host's word for it is not enough.
        let steps = self.steps_trusting(history, |number| {
            self.agreed(number).inspect(|_| unverified.borrow_mut().push(number)).map(Some)
        });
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
        Ok(WriteOff { losses, runs: Vec::new(), unverified: unverified.take() })
    }
}
