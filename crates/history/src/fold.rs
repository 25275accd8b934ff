//! Folds the oldest segments into runs, and merges runs.
//!
//! A step is a pure function of what the log has committed, and segment numbers alone say what it
//! merges. So every host makes the same files, and a step that was cut short is simply done again.
//! Converting the history of level 1 is the same, with a backlog.

use std::ops::RangeInclusive;

use itertools::{Itertools, process_results};
use strum::VariantArray;

use crate::archive::{Archive, Error};
use crate::entry::{self, Entry};
use crate::manifest::{Folded, Manifest, ManifestTable, Part, Segments, Standing};
use crate::run::{self, Blocks, Memory, Place, Pointer, Run, Table, TableId, Verified};
use crate::sealed::Sealed;
use crate::segment::{SEGMENT_BYTES, Segment};
use crate::shelf::Draft;
use crate::state::{Adopted, History};

/// How many segments a step folds, and how many runs of one size make one of the next.
pub const FOLD_SEGMENTS: u64 = 8;
/// The large tables are merged up to this many segments, which bounds the room that a step needs.
pub const ERA_SEGMENTS: u64 = 512;

/// Runs take at most this many times the room of their segments, as each forward has three rows.
const MOST_GROWTH: u64 = 4;

/// A step sorts so many rows at a time. All of its rows at once would take 40 MB.
const SORTED_ROWS: usize = 1 << 14;

type FoldTables = fn(&mut Step) -> Result<(), Error>;

/// Each adds one run to each of its tables.
const TABLES: &[FoldTables] = &[
    // One line for each file in `tables`.
    crate::tables::actions::fold,
    crate::tables::books::fold,
    crate::tables::closes::fold,
    |step| step.add::<Segments>(Vec::from_iter(step.read.iter().map(Segment::tip))),
    crate::tables::pruning::fold,
    crate::tables::own::fold,
    crate::tables::ledger::fold,
];

/// The making of the next manifest.
pub struct Step<'a> {
    archive: &'a Archive,
    history: &'a History,
    before: &'a Folded<'a>,
    /// Its segments, but for any that are written off.
    read: &'a [Segment],
    manifest: Manifest,
}

impl<'a> Step<'a> {
    /// The numbers of the segments that it folds.
    pub fn segments(&self) -> RangeInclusive<u64> {
        self.before.last_segment() + 1..=self.before.last_segment() + FOLD_SEGMENTS
    }

    /// Their entries, in the log's order.
    pub fn entries(&self) -> impl Iterator<Item = (Place, Entry)> + use<'a> {
        self.read.iter().flat_map(|read| {
            let places = (0..).map(|entry| Place { segment: read.tip().number, entry });
            places.zip(entry::decode(read.entries()))
        })
    }

    /// The rows that those give in a table, one segment after another.
    pub fn rows<T: run::Folded>(&self) -> impl Iterator<Item = T::Row> + use<'a, T> {
        self.read
            .iter()
            .flat_map(|segment| run::fold::<T>([(segment.tip().number, segment.entries())]))
    }

    /// Those of its segments that are written off, with what the log knows of each.
    pub(crate) fn written_off(&self) -> impl Iterator<Item = (u64, Option<&Sealed>)> {
        let is_unread = |number: &u64| self.read.iter().all(|it| it.tip().number != *number);
        self.segments().filter(is_unread).map(|number| (number, self.history.sealed(number)))
    }

    /// All that is older.
    pub fn before(&self) -> &'a Folded<'a> {
        self.before
    }

    /// The first segment of the run that it makes for a table.
    pub(crate) fn first_merged(&self, table: TableId) -> u64 {
        self.before.due_runs(table).next().map_or(*self.segments().start(), |run| run.label.first)
    }

    /// Adds `rows` to a table, and merges them with the runs that are due.
    pub fn add<T: Table>(&mut self, rows: impl IntoIterator<Item = T::Row>) -> Result<(), Error> {
        self.add_keeping::<T>(rows, |_| Ok(true))
    }

    /// The same, but the new run has only the rows to `keep`, which is asked in the order of their keys.
    pub fn add_keeping<T: Table>(
        &mut self,
        rows: impl IntoIterator<Item = T::Row>,
        keep: impl FnMut(&T::Row) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        let (first, last) = self.segments().into_inner();
        let mut blocks = WithFresh(Memory::default(), self.before.blocks());
        let mut fresh = vec![blocks.0.add::<T>(first, last, [])];
        for batch in &rows.into_iter().chunks(SORTED_ROWS) {
            fresh.push(blocks.0.add::<T>(first, last, run::sorted::<T>(batch.collect())));
        }

        let inputs = Vec::from_iter(self.before.due_runs(T::ID).chain(&fresh));
        self.merge::<T>(&inputs, &blocks, keep)
    }

    /// Replaces an older run, which this step does not merge, by its rows to `keep`.
    pub fn rewrite<T: Table>(
        &mut self,
        run: &Run,
        keep: impl FnMut(&T::Row) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        assert!(self.before.due_runs(T::ID).all(|due| due != run), "{} is merged", run.label);
        self.merge::<T>(&[run], self.before.blocks(), keep)
    }

    fn merge<T: Table>(
        &mut self,
        inputs: &[&Run],
        blocks: &dyn Blocks,
        mut keep: impl FnMut(&T::Row) -> Result<bool, Error>,
    ) -> Result<(), Error> {
        let (first, last) = (inputs[0].label.first, inputs[inputs.len() - 1].label.last);
        let rows = run::merge::<T>(inputs.iter().copied(), blocks)
            .filter_map(|row| row.and_then(|row| Ok(keep(&row)?.then_some(row))).transpose());
        let merged = process_results(rows, |rows| self.archive.draft::<T>(first, last, rows));
        let merged = self.archive.keep(merged??)?;
        inputs.iter().for_each(|run| _ = self.manifest.runs.remove(&run.label));
        self.manifest.runs.insert(merged.label, (merged, *self.segments().end()));
        Ok(())
    }
}

/// How many segments the run covers that ends with segment `last`, when it is made.
fn merged_segments(table: TableId, last: u64) -> u64 {
    let largest = FOLD_SEGMENTS.pow(last.trailing_zeros() / FOLD_SEGMENTS.ilog2());
    match table {
        TableId::Penalty | TableId::Forwards | TableId::ByChannel => largest.min(ERA_SEGMENTS),
        _ => largest,
    }
}

/// The runs of a step's own segments, which reach the disk only as part of a merge, and all others.
struct WithFresh<'a>(Memory, &'a dyn Blocks);

impl Blocks for WithFresh<'_> {
    fn get(&self, run: &Run, block: &Pointer) -> Result<Verified, Error> {
        self.0.get(run, block).or_else(|_| self.1.get(run, block))
    }
}

impl Folded<'_> {
    /// Those of a table that the next step merges.
    fn due_runs(&self, table: TableId) -> impl Iterator<Item = &Run> {
        let (parts, last) = (self.parts(table), self.last_segment() + FOLD_SEGMENTS);
        let first = last + 1 - merged_segments(table, last);
        let stays = |part: &Part| part.run.label.first < first || part.standing != Standing::Sound;
        parts.rsplit(stays).next().unwrap_or_default().iter().map(|part| &part.run)
    }

    /// The room that the next step needs, at most.
    pub fn next_step_bytes(&self) -> u64 {
        let merged = TableId::VARIANTS.iter().flat_map(|table| self.due_runs(*table));
        merged.map(Run::bytes).sum::<u64>() + MOST_GROWTH * FOLD_SEGMENTS * SEGMENT_BYTES as u64
    }
}

impl History {
    /// Whether there are enough segments for a step. Only saved ones count, since those are committed.
    pub fn is_fold_due(&self) -> bool {
        self.is_folding() && self.folded() + FOLD_SEGMENTS <= self.saved_segments()
    }
}

impl Archive {
    /// Does the step that is due, if any, and syncs its files. Nothing reads them until the log has
    /// adopted it.
    pub fn fold(&self, history: &History) -> Result<Option<Adopted>, Error> {
        if !history.is_fold_due() {
            return Ok(None);
        }
        let (before, last) = (&self.folded(history)?, history.folded() + FOLD_SEGMENTS);
        // Any later segment may say that one of these is written off, so all must be known.
        let catalog = self.catalog(history)?;
        let due = || catalog.iter().take_while(|summary| summary.tip.number <= last);
        let read: Vec<_> = due().map(|summary| self.read(summary.tip, history)).try_collect()?;
        let mut manifest = self.fold_tables(history, before, &read)?;
        manifest.losses.extend(due().flat_map(|summary| &summary.losses));
        let manifest = self.keep_manifest(manifest, last)?;
        Ok(Some(Adopted { previous: history.manifest_root(), manifest }))
    }

    pub(crate) fn fold_tables(
        &self,
        history: &History,
        before: &Folded,
        read: &[Segment],
    ) -> Result<Manifest, Error> {
        let mut step = Step { archive: self, history, before, read, manifest: before.manifest() };
        step.manifest.tip = read.last().map_or(step.manifest.tip, Segment::tip);
        TABLES.iter().try_for_each(|fold| fold(&mut step))?;
        Ok(step.manifest)
    }

    pub(crate) fn keep_manifest(&self, manifest: Manifest, last: u64) -> Result<Run, Error> {
        self.keep(self.draft::<ManifestTable>(1, last, manifest.into_rows())?)
    }

    fn draft<T: Table>(
        &self,
        first: u64,
        last: u64,
        rows: impl Iterator<Item = T::Row>,
    ) -> Result<(Draft, Run), Error> {
        let mut draft = self.shelf().draft().map_err(|source| self.failed(source))?;
        let run = run::write::<T>(first, last, rows, &mut draft);
        Ok((draft, run.map_err(|source| self.failed(source))?))
    }

    fn keep(&self, (draft, run): (Draft, Run)) -> Result<Run, Error> {
        self.shelf().keep(draft, &run).map_err(|source| self.failed(source))?;
        Ok(run)
    }
}
