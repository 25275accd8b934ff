//! Writes a lost manifest again, from memory, from its spare copy or from the runs on this disk.

use std::cmp::Reverse;
use std::fs::File;

use strum::VariantArray;

use crate::manifest::{Manifest, ManifestTable};
use crate::run::{Blocks, Memory, Run, TableId};
use crate::{Archive, Error, History};

/// Only the manifest vouches for the runs, so each host keeps it twice.
const SPARE: &str = "spare-manifest";

impl Archive {
    pub(crate) fn keep_spare(&self, file: &Run) -> Result<(), Error> {
        if self.spare(file).is_some() {
            return Ok(());
        }
        let mut bytes = Vec::new();
        for block in file.pointers(self.shelf()) {
            bytes.extend(&*self.shelf().get(file, &block?)?);
        }
        self.disk.write_named(SPARE, &bytes).map_err(|source| self.failed(source))
    }

    fn spare(&self, file: &Run) -> Option<Manifest> {
        let (path, file) = (self.disk.folder.join(SPARE), file.clone());
        self.disk.reading(move || Ok(Manifest::read(&file, &File::open(path)?).ok())).ok()?
    }

    /// Returns whether it has. A guess is kept only if it has the root that the log vouches for.
    pub(crate) fn relist(&self, history: &History) -> bool {
        let Some(file) = history.manifest().filter(|file| !self.shelf().seems_sound(file)) else {
            return false;
        };
        let is_right = |guess: &Manifest| {
            Memory::default().add::<ManifestTable>(1, file.label.last, guess.clone().into_rows())
                == *file
        };
        let remembered = self.folded(history).ok().map(|folded| folded.manifest());
        let guess = remembered
            .or_else(|| self.spare(file))
            .or_else(|| self.guess_manifest(history))
            .filter(is_right);
        guess.is_some_and(|guess| self.keep_manifest(guess, file.label.last).is_ok())
    }

    /// It is right unless history was archived, written off or rewritten.
    fn guess_manifest(&self, history: &History) -> Option<Manifest> {
        let mut guess =
            Manifest { tip: Manifest::tip_of(history.manifest()?)?, ..Manifest::default() };
        for table in TableId::VARIANTS.iter().filter(|table| **table != TableId::Manifest) {
            let (mut runs, mut last) = (self.shelf().runs_of(*table).ok()?, history.folded());
            runs.sort_by_key(|run| (Reverse(run.label.last), run.label.first));
            for run in runs {
                if run.label.last == last {
                    let made_at = std::mem::replace(&mut last, run.label.first.saturating_sub(1));
                    guess.runs.insert(run.label, (run, made_at));
                }
            }
        }
        Some(guess)
    }
}
