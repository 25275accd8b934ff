//! The manifest: the run that lists all others. The log holds its root, so a reader never lists a folder.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use serde::{Deserialize, Serialize};
use strum::VariantArray;

use crate::archive::{Archive, Error};
use crate::loss::Loss;
use crate::run::{Blocks, Label, Memory, Run, Table, TableId};
use crate::segment::Tip;
use crate::state::{Folding, History};

pub(crate) struct ManifestTable;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Row {
    Tip(Tip),
    /// With the last segment of the step that made it.
    Run(Run, u64),
    /// With its place among the losses.
    Loss(u64, Loss),
}

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Key {
    Tip(u64, [u8; 32]),
    Run(Label),
    Loss(u64),
}

impl Table for ManifestTable {
    const ID: TableId = TableId::Manifest;
    type Key = Key;
    type Row = Row;
    type Sums = ();

    fn key(row: &Row) -> Key {
        match row {
            Row::Tip(tip) => Key::Tip(tip.number, tip.hash),
            Row::Run(run, _) => Key::Run(run.label),
            Row::Loss(place, _) => Key::Loss(*place),
        }
    }

    fn sums(_: &Row) {}
}

/// The hash of each segment that was folded. It tells this history's files from another's.
pub(crate) struct Segments;

impl Table for Segments {
    const ID: TableId = TableId::Segments;
    type Key = u64;
    type Row = Tip;
    type Sums = ();

    fn key(row: &Tip) -> u64 {
        row.number
    }

    fn sums(_: &Tip) {}
}

/// A manifest's rows. They follow from the segments alone, so every host makes the same.
#[derive(Clone, Default)]
pub(crate) struct Manifest {
    /// The last segment that was folded, and not written off.
    pub(crate) tip: Tip,
    pub(crate) runs: BTreeMap<Label, (Run, u64)>,
    pub(crate) losses: Vec<Loss>,
}

impl Manifest {
    pub(crate) fn read(file: &Run, blocks: &dyn Blocks) -> Result<Self, Error> {
        let mut manifest = Self::default();
        for row in file.all::<ManifestTable>(blocks) {
            match row? {
                Row::Tip(tip) => manifest.tip = tip,
                Row::Run(run, made_at) => _ = manifest.runs.insert(run.label, (run, made_at)),
                Row::Loss(_, loss) => manifest.losses.push(loss),
            }
        }
        Ok(manifest)
    }

    /// The tip of the manifest in `file`, which is not read.
    pub(crate) fn tip_of(file: &Run) -> Option<Tip> {
        let Key::Tip(number, hash) = file.span::<ManifestTable>()?.first else { return None };
        Some(Tip { number, hash })
    }

    pub(crate) fn into_rows(self) -> impl Iterator<Item = Row> {
        let losses = (0..).zip(self.losses).map(|(place, loss)| Row::Loss(place, loss));
        let runs = self.runs.into_values().map(|(run, made_at)| Row::Run(run, made_at));
        [Row::Tip(self.tip)].into_iter().chain(runs).chain(losses)
    }

    /// Stands in for one that is written off. Each table has an empty run with its root, which is
    /// therefore written off too.
    fn instead_of(file: &Run) -> Self {
        let tables = TableId::VARIANTS.iter().filter(|table| **table != TableId::Manifest);
        let empty = |table: &TableId| {
            let mut run = file.clone();
            (run.label.table, run.rows) = (*table, 0);
            (run.label, (run, file.label.last))
        };
        Self { runs: tables.map(empty).collect(), ..Self::default() }
    }
}

/// A run that the manifest lists.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Part {
    /// The run.
    pub run: Run,
    /// The last segment of the step that made it. That is later than its own, if it was rewritten.
    pub made_at: u64,
    /// What the log says of it.
    pub standing: Standing,
}

/// Whether a run's rows are still to be had.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Standing {
    /// Every host should hold it.
    Sound,
    /// Its rows have left for the operator's files. Only its [span](Run::span) remains.
    Archived,
    /// Some or all of its blocks are lost, and the operator has given them up.
    WrittenOff,
}

/// A manifest, with what the log says of its runs.
#[derive(Default)]
pub(crate) struct Listing {
    file: Option<Run>,
    is_written_off: bool,
    archived: u64,
    written_off: usize,
    tip: Tip,
    /// By label.
    parts: Vec<Part>,
    losses: Vec<Loss>,
}

impl Listing {
    fn read(file: &Run, folding: &Folding, blocks: &dyn Blocks) -> Result<Self, Error> {
        let Folding { archived, ref written_off, .. } = *folding;
        let is_written_off = written_off.contains(&file.root.hash);
        let Manifest { tip, runs, losses } = match is_written_off {
            true => Manifest::instead_of(file),
            false => Manifest::read(file, blocks)?,
        };
        let part = |(run, made_at): (Run, u64)| {
            let standing = match run.label.table {
                _ if written_off.contains(&run.root.hash) => Standing::WrittenOff,
                TableId::Forwards | TableId::ByChannel if run.label.last <= archived => {
                    Standing::Archived
                }
                _ => Standing::Sound,
            };
            Part { run, made_at, standing }
        };
        let (file, parts) = (Some(file.clone()), runs.into_values().map(part).collect());
        Ok(Self {
            file,
            is_written_off,
            archived,
            written_off: written_off.len(),
            tip,
            parts,
            losses,
        })
    }

    fn is_for(&self, folding: &Folding) -> bool {
        (&self.file, self.archived, self.written_off)
            == (&folding.manifest, folding.archived, folding.written_off.len())
    }
}

/// The segments that are folded, as of one position in the log. A query reads these runs, and then the
/// later segments.
pub struct Folded<'a> {
    listing: Arc<Listing>,
    blocks: &'a dyn Blocks,
}

impl<'a> Folded<'a> {
    /// With nothing folded.
    pub(crate) fn empty() -> Self {
        static NO_BLOCKS: LazyLock<Memory> = LazyLock::new(Memory::default);
        Self { listing: Arc::default(), blocks: &*NO_BLOCKS }
    }

    /// Another manifest than that of `history`.
    pub(crate) fn read(
        file: &Run,
        history: &History,
        blocks: &'a dyn Blocks,
    ) -> Result<Self, Error> {
        let folding = history.folding.clone().unwrap_or_default();
        Ok(Self { listing: Listing::read(file, &folding, blocks)?.into(), blocks })
    }

    /// One of which the log says nothing.
    pub(crate) fn unlogged(file: &Run, blocks: &'a dyn Blocks) -> Result<Self, Error> {
        Self::read(file, &History::default(), blocks)
    }

    /// The last of them, or 0.
    pub fn last_segment(&self) -> u64 {
        self.listing.file.as_ref().map_or(0, |file| file.label.last)
    }

    /// That table's runs, oldest first. They cover each folded segment exactly once.
    pub fn parts(&self, table: TableId) -> &[Part] {
        let parts = &self.listing.parts;
        let rest = &parts[parts.partition_point(|part| part.run.label.table < table)..];
        &rest[..rest.partition_point(|part| part.run.label.table == table)]
    }

    /// Those of all tables.
    pub fn all_parts(&self) -> &[Part] {
        &self.listing.parts
    }

    /// Where their blocks are.
    pub fn blocks(&self) -> &'a dyn Blocks {
        self.blocks
    }

    /// The write-offs of segments that were logged in these.
    pub fn losses(&self) -> &[Loss] {
        &self.listing.losses
    }

    /// Every run that a host must hold, the manifest first, and then those that guard funds.
    pub fn runs(&self) -> impl Iterator<Item = &Run> {
        let sound = self.listing.parts.iter().filter(|part| part.standing == Standing::Sound);
        let file = self.listing.file.iter().filter(|_| !self.listing.is_written_off);
        file.chain(sound.map(|part| &part.run))
    }

    /// Whether that very segment was folded into these runs, and so all before it.
    pub(crate) fn includes(&self, tip: Tip) -> Result<bool, Error> {
        Ok(self.segment(tip.number)? == Some(tip))
    }

    /// The segment that was folded under that number, unless it or the record of it is written off.
    pub(crate) fn segment(&self, number: u64) -> Result<Option<Tip>, Error> {
        let mut parts = self.parts(TableId::Segments).iter();
        match parts.find(|part| number <= part.run.label.last) {
            Some(part) => match part.run.get::<Segments>(self.blocks, &number) {
                Err(_) if part.standing == Standing::WrittenOff => Ok(None),
                found => found,
            },
            None => Ok(None),
        }
    }

    pub(crate) fn manifest(&self) -> Manifest {
        let runs = self
            .listing
            .parts
            .iter()
            .map(|part| (part.run.label, (part.run.clone(), part.made_at)));
        Manifest { tip: self.listing.tip, runs: runs.collect(), losses: self.losses().into() }
    }
}

impl Archive {
    /// The runs of `history`. The first call for a manifest reads it.
    pub fn folded(&self, history: &History) -> Result<Folded<'_>, Error> {
        let blocks = self.shelf();
        let (Some(file), Some(folding)) = (history.manifest(), &history.folding) else {
            return Ok(Folded { listing: Arc::default(), blocks });
        };
        let mut listing = self.listing.lock().clone();
        if !listing.is_for(folding) {
            listing = Listing::read(file, folding, blocks)?.into();
            *self.listing.lock() = listing.clone();
            self.summaries.lock().retain(|number, _| *number > history.folded());
        }
        Ok(Folded { listing, blocks })
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_manifest_has_its_golden_bytes() {
        picket_golden::check::<(super::Key, super::Row)>(include_str!("../golden/manifest.txt"));
    }
}
