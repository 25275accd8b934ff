//! Questions to folded history get the answers that a scan of all entries gives.

mod archiving;
mod books;
#[path = "../common/mod.rs"]
mod common;
mod ledger;
mod others;
mod own;
mod penalty;
mod put_back;

use std::path::PathBuf;
use std::{fs, io};

use picket_history::run::{Run, TableId};
use picket_history::{Archive, Change, Entry, History, OtherHosts};
use tempfile::TempDir;

/// Two hosts that have nothing.
struct Empty;

impl OtherHosts for Empty {
    fn copies(&self, _: u64) -> Box<dyn Iterator<Item = io::Result<Vec<u8>>> + '_> {
        Box::new((0..2).map(|_| Err(io::ErrorKind::NotFound.into())))
    }
}

struct Host {
    folder: TempDir,
    archive: Archive,
    history: History,
}

impl Host {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let archive = Archive::new(folder.path().into(), Box::new(Empty));
        Self { folder, archive, history: History::default() }
    }

    fn restart(&mut self) {
        self.archive = Archive::new(self.folder.path().into(), Box::new(Empty));
    }

    fn apply(&mut self, change: Change) {
        let mut history = Some(std::mem::take(&mut self.history));
        History::apply(&mut history, change);
        self.history = history.unwrap();
    }

    fn add(&mut self, entry: Entry) {
        self.apply(Change::Add(entry));
    }

    /// Fills segments up to that one.
    fn seal(&mut self, number: u64) {
        while self.history.tip().number < number {
            self.add(Entry::RetiredHtlc { channel: 0, htlc: vec![0xff; 1 << 20] });
        }
    }

    /// The same, and folds all that is due.
    fn fold(&mut self, number: u64) {
        for number in self.history.tip().number..=number {
            self.seal(number);
            if number.is_multiple_of(8) {
                self.history = common::fold_all(&self.archive, self.history.clone());
            }
        }
        self.history = common::fold_all(&self.archive, self.history.clone());
    }

    fn runs(&self, table: TableId) -> Vec<Run> {
        let folded = self.archive.folded(&self.history).unwrap();
        folded.parts(table).iter().map(|part| part.run.clone()).collect()
    }

    /// Each file, with its bytes.
    fn back_up(&self) -> Vec<(PathBuf, Vec<u8>)> {
        let folders = [self.folder.path().into(), self.archive.shelf().folder()];
        let paths =
            folders.into_iter().flat_map(fs::read_dir).flatten().flatten().map(|it| it.path());
        paths.filter_map(|path| fs::read(&path).ok().map(|bytes| (path, bytes))).collect()
    }

    fn put_back(&mut self, backup: &[(PathBuf, Vec<u8>)]) {
        fs::create_dir_all(self.archive.shelf().folder()).unwrap();
        backup.iter().for_each(|(path, bytes)| fs::write(path, bytes).unwrap());
        self.restart();
    }

    /// Loses a table's run, counted from its oldest.
    fn lose(&mut self, table: TableId, place: usize) -> Run {
        let run = self.runs(table).remove(place);
        fs::remove_file(self.archive.shelf().path(&run)).unwrap();
        self.restart();
        run
    }

    /// Loses a segment and writes it off, at 9 s. It gives what the file had.
    fn write_off(&mut self, number: u64) -> Vec<u8> {
        let path = self.folder.path().join(format!("{number:010}.segment"));
        let bytes = fs::read(&path).unwrap();
        fs::remove_file(path).unwrap();
        self.restart();
        for loss in self.archive.write_off(&self.history, 9000, |_| 0).unwrap().losses {
            self.add(Entry::WrittenOff(loss));
        }
        bytes
    }
}
