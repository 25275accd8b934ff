//! A second record of each segment's hash, for when the segment after it is lost.
//!
//! The file has a slot for each segment: the hash, and then its complement. A slot that is damaged
//! or was never written says nothing. It is not synced, since each check writes what it lacks.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Seek, SeekFrom};
use std::os::unix::fs::FileExt;
use std::path::Path;

use crate::segment::Tip;

const NAME: &str = "hashes";
const SLOT_BYTES: usize = 64;

fn slot(hash: [u8; 32]) -> Vec<u8> {
    [hash, hash.map(|byte| !byte)].concat()
}

fn offset(number: u64) -> u64 {
    number.saturating_mul(SLOT_BYTES as u64)
}

pub(crate) fn read(folder: &Path, number: u64) -> io::Result<[u8; 32]> {
    let mut bytes = [0; SLOT_BYTES];
    File::open(folder.join(NAME))?.read_exact_at(&mut bytes, offset(number))?;
    let hash = *bytes.first_chunk().expect("a slot is longer");
    (slot(hash) == bytes).then_some(hash).ok_or(ErrorKind::InvalidData.into())
}

/// Writes the slots that do not say this yet.
pub(crate) fn record(folder: &Path, tips: &[Tip]) -> io::Result<()> {
    let path = folder.join(NAME);
    // The slots of folded segments are not read.
    let start = tips.iter().map(|tip| offset(tip.number)).min().unwrap_or(u64::MAX);
    let mut before = Vec::new();
    _ = File::open(&path).and_then(|mut file| {
        file.seek(SeekFrom::Start(start))?;
        file.read_to_end(&mut before)
    });
    for Tip { number, hash } in tips {
        let (slot, offset) = (slot(*hash), offset(*number));
        if !before.get((offset - start) as usize..).is_some_and(|rest| rest.starts_with(&slot)) {
            fs::create_dir_all(folder)?;
            let file = File::options().write(true).create(true).truncate(false).open(&path)?;
            file.write_all_at(&slot, offset)?;
        }
    }
    Ok(())
}
