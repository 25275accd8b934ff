//! What a file held at some moment, kept page by page as it is overwritten.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::{io, iter};

const PAGE: u64 = 4096;
static ZEROES: [u8; PAGE as usize] = [0; PAGE as usize];

pub(super) struct Preimage {
    length: u64,
    /// `None` stands for zeroes, which is what a preallocated log is written over.
    pages: BTreeMap<u64, Option<Box<[u8]>>>,
}

impl Preimage {
    /// The file as it is now.
    pub(super) fn of(file: &File) -> io::Result<Self> {
        Ok(Self { length: file.metadata()?.len(), pages: BTreeMap::new() })
    }

    /// Call this before `bytes` of the file are overwritten or cut off.
    pub(super) fn preserve(&mut self, file: &File, bytes: Range<u64>) -> io::Result<()> {
        let end = bytes.end.min(self.length);
        for start in (bytes.start / PAGE * PAGE..end).step_by(PAGE as usize) {
            if let Entry::Vacant(entry) = self.pages.entry(start) {
                let mut page = ZEROES;
                file.read_at(&mut page, start)?;
                entry.insert((page != ZEROES).then(|| page.into()));
            }
        }
        Ok(())
    }

    /// The bytes that [`Preimage::restore`] changes.
    pub(super) fn changed(&self) -> impl Iterator<Item = Range<u64>> {
        self.pages.keys().map(|&start| start..start + PAGE).chain(iter::once(self.length..u64::MAX))
    }

    /// Undoes every later change, in the file or in a copy of it.
    pub(super) fn restore(&self, file: &File) -> io::Result<()> {
        for (&start, page) in &self.pages {
            file.write_all_at(page.as_deref().unwrap_or(&ZEROES), start)?;
        }
        file.set_len(self.length)
    }
}
