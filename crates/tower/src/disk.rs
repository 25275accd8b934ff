//! One file of records, which is appended to, and written afresh once it has doubled.
//!
//! Each record has a checksum and ends in the only zero byte that it has. So a damaged one hides no other,
//! and a torn end is just one more. With a key, each is encrypted, and has zeros for its checksum.

use std::fs::{self, DirBuilder, File, OpenOptions};
use std::io::{ErrorKind, Write};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bitcoin::hashes::{Hash, sha256};
use picket_config::tower::DiskKey;
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::protocol::encode;

const FILE: &str = "records-1";
const ENCRYPTED: [u8; 8] = [0; 8];
const DRAFT: &str = "draft";
/// Keeps a small file from being written afresh all the time.
const SLACK_BYTES: u64 = 1 << 20;

pub struct Disk {
    folder: PathBuf,
    key: Option<DiskKey>,
    _lock: File,
    /// `None` until the first write, and after one that failed.
    file: Option<File>,
    room_bytes: u64,
}

impl Disk {
    /// Takes `folder` for this process. Returns its sound records, and how many others it has.
    pub fn open<T: DeserializeOwned>(
        folder: &Path,
        key: Option<DiskKey>,
    ) -> Result<(Disk, Vec<T>, usize)> {
        let unusable = || format!("cannot use {}", folder.display());
        DirBuilder::new().recursive(true).mode(0o700).create(folder).with_context(unusable)?;
        let lock = File::open(folder).with_context(unusable)?;
        lock.try_lock().with_context(|| format!("another tower runs in {}", folder.display()))?;
        let mut bytes = match fs::read(folder.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Vec::new(),
            read => read.with_context(unusable)?,
        };
        let frames = bytes.split_mut(|byte| *byte == 0).filter(|frame| !frame.is_empty());
        let read = Vec::from_iter(frames.map(|it| unframe(it, key.as_ref())));
        let damaged = read.iter().filter(|it| it.is_none()).count();
        let disk = Disk { folder: folder.into(), key, _lock: lock, file: None, room_bytes: 0 };
        Ok((disk, read.into_iter().flatten().collect(), damaged))
    }

    /// Whether the file has all that it was last given.
    pub fn is_whole(&self) -> bool {
        self.file.is_some()
    }

    /// Syncs the `new` records, or else `all`, which must include what those say.
    pub fn write<T: Serialize>(&mut self, new: &[T], all: impl FnOnce() -> Vec<T>) -> Result<()> {
        let written = self.try_write(new, all);
        written
            .inspect_err(|_| _ = fs::remove_file(self.folder.join(DRAFT)))
            .with_context(|| format!("cannot write in {}", self.folder.display()))
    }

    fn try_write<T: Serialize>(&mut self, new: &[T], all: impl FnOnce() -> Vec<T>) -> Result<()> {
        let bytes = frames(new, self.key.as_ref());
        let room = self.room_bytes.checked_sub(bytes.len() as u64);
        if let Some((mut file, room)) = self.file.take().zip(room) {
            file.write_all(&bytes)?;
            file.sync_data()?;
            (self.file, self.room_bytes) = (Some(file), room);
            return Ok(());
        }
        let (bytes, draft) = (frames(&all(), self.key.as_ref()), self.folder.join(DRAFT));
        let mut file =
            OpenOptions::new().write(true).create(true).truncate(true).mode(0o600).open(&draft)?;
        file.write_all(&bytes)?;
        file.sync_all()?;
        fs::rename(draft, self.folder.join(FILE))?;
        File::open(&self.folder)?.sync_all()?;
        (self.file, self.room_bytes) = (Some(file), bytes.len() as u64 + SLACK_BYTES);
        Ok(())
    }
}

fn checksum(bytes: &[u8]) -> [u8; 8] {
    *sha256::Hash::hash(bytes).as_byte_array().first_chunk().expect("it has 32 bytes")
}

fn frames(records: &[impl Serialize], key: Option<&DiskKey>) -> Vec<u8> {
    let frame = |bytes: Vec<u8>| match key {
        Some(key) => (ENCRYPTED, key.encrypt(bytes)),
        None => (checksum(&bytes), bytes),
    };
    let frames = records.iter().map(|it| postcard::to_stdvec_cobs(&frame(encode(it))));
    frames.flat_map(|it| it.expect("it is plain data")).collect()
}

/// A plain record is read with a key too. The first write encrypts it.
fn unframe<T: DeserializeOwned>(frame: &mut [u8], key: Option<&DiskKey>) -> Option<T> {
    let bytes = match postcard::from_bytes_cobs::<([u8; 8], Vec<u8>)>(frame).ok()? {
        (ENCRYPTED, bytes) => key?.decrypt(bytes)?,
        (sum, bytes) => (sum == checksum(&bytes)).then_some(bytes)?,
    };
    postcard::from_bytes(&bytes).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    type Record = (u8, Vec<u8>);

    #[test]
    fn any_damaged_byte_or_torn_end_loses_only_the_records_that_it_touches() {
        let folder = tempfile::tempdir().unwrap();
        let records = Vec::from_iter((0..5_u8).map(|number| (number, vec![0, 7, 0, number])));
        let (mut disk, ..) = Disk::open::<Record>(folder.path(), None).unwrap();
        disk.write(&[], || records[..2].to_vec()).unwrap();
        disk.write(&records[2..], || unreachable!()).unwrap();
        drop(disk);
        let sound = fs::read(folder.path().join(FILE)).unwrap();
        let read = |bytes: &[u8]| {
            fs::write(folder.path().join(FILE), bytes).unwrap();
            Disk::open::<Record>(folder.path(), None).unwrap().1
        };
        assert_eq!(read(&sound), records);
        for at in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[at] ^= 0x10;
            let kept = read(&damaged);
            assert!(kept.len() >= 3 && kept.iter().all(|it| records.contains(it)), "{at}");
            let whole = sound[..at].iter().filter(|byte| **byte == 0).count();
            let kept = read(&sound[..at]);
            assert!(kept.len() >= whole && records.starts_with(&kept), "{at}");
        }
    }

    #[test]
    fn the_file_grows_with_what_it_holds_and_not_with_the_writes() {
        let folder = tempfile::tempdir().unwrap();
        let (mut disk, ..) = Disk::open::<Record>(folder.path(), None).unwrap();
        for number in 0..50_u8 {
            let record = [(number, vec![1_u8; 100_000])];
            disk.write(&record, || record.to_vec()).unwrap();
            assert!(fs::metadata(folder.path().join(FILE)).unwrap().len() < SLACK_BYTES + 210_000);
        }
        assert!(Disk::open::<Record>(folder.path(), None).is_err(), "two towers share a folder");
        drop(disk);
        assert_eq!(Disk::open::<Record>(folder.path(), None).unwrap().1.last().unwrap().0, 49);
    }
}
