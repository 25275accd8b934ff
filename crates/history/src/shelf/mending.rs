//! Checks every block of a file, and replaces the bad ones. Each may come from a different machine.

use std::cell::Cell;
use std::fs::File;
use std::os::unix::fs::FileExt;

use super::Shelf;
use crate::Error;
use crate::run::{Blocks, Cause, Gap, Pointer, Run, Verified};

struct Mending<'a> {
    shelf: &'a Shelf,
    file: &'a File,
    replaced: Cell<u64>,
}

impl Blocks for Mending<'_> {
    fn get(&self, run: &Run, block: &Pointer) -> Result<Verified, Error> {
        self.shelf.disk.writing(|| self.file.get(run, block)).or_else(|_| {
            let sound = self.shelf.get(run, block)?;
            self.shelf.writing(|| self.file.write_all_at(&sound, block.offset))?;
            self.replaced.update(|count| count + 1);
            Ok(sound)
        })
    }
}

impl Shelf {
    /// Reads all of a run's file, and mends it. After each block it calls `pace` with that block's size.
    pub fn scrub(&self, run: &Run, pace: impl FnMut(u64)) -> Result<(), Error> {
        let file = self.writing(|| File::options().read(true).write(true).open(self.path(run)));
        let outcome = file.and_then(|file| self.mend(&file, run, pace));
        self.findings.lock().note(run, outcome.as_ref().err());
        outcome
    }

    /// Goes on past blocks that are lost everywhere, so that the others get their third copy.
    pub(super) fn mend(
        &self,
        file: &File,
        run: &Run,
        mut pace: impl FnMut(u64),
    ) -> Result<(), Error> {
        let (blocks, mut outcome) = (Mending { shelf: self, file, replaced: Cell::new(0) }, Ok(()));
        for block in run.pointers(&blocks) {
            match block.and_then(|block| blocks.get(run, &block)) {
                Ok(sound) => pace(sound.len() as u64),
                Err(error) if is_loss(&error) => outcome = Err(error),
                Err(error) => return Err(error),
            }
        }
        if let blocks @ 1.. = blocks.replaced.get() {
            tracing::warn!(file = run.file_name(), blocks, "mended a damaged file of the history");
            self.writing(|| file.sync_all())?;
        }
        outcome
    }
}

pub(super) fn is_loss(error: &Error) -> bool {
    matches!(error, Error::Gap(Gap { cause: Cause::Lost, .. }))
}
