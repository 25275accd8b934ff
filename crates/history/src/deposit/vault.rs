//! An arbiter's side: files that it cannot read, under the names that it was given.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use crate::shelf::{file_in, read_range};

/// Ends the name of a file that is not whole. Nobody wants that name, so the active removes it in time.
pub(super) const PART: &str = ".part";

/// The deposits in one folder.
pub struct Vault(pub PathBuf);

impl Vault {
    /// The name of each file.
    pub fn list(&self) -> io::Result<Vec<String>> {
        match fs::read_dir(&self.0) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Vec::new()),
            files => files?.map(|file| Ok(file?.file_name().to_string_lossy().into())).collect(),
        }
    }

    /// Those bytes of a file, or as many as it has.
    pub fn read(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        read_range(&file_in(&self.0, name)?, bytes)
    }

    /// Syncs the next piece of a file of `size`, which gets its name with its last piece. After an
    /// error, begin again with the first.
    pub fn put(&self, name: &str, size: u64, offset: u64, piece: &[u8]) -> io::Result<()> {
        let (path, part) = (file_in(&self.0, name)?, self.0.join(format!("{name}{PART}")));
        fs::create_dir_all(&self.0)?;
        let file = File::options().write(true).create(true).truncate(offset == 0).open(&part)?;
        if file.metadata()?.len() != offset {
            return Err(io::Error::other("the piece does not follow on the one before"));
        }
        file.write_all_at(piece, offset)?;
        file.sync_all()?;
        if offset + piece.len() as u64 == size {
            fs::rename(part, path)?;
            self.0.ancestors().take(2).try_for_each(|folder| File::open(folder)?.sync_all())?;
        }
        Ok(())
    }

    /// Deletes a file.
    pub fn remove(&self, name: &str) -> io::Result<()> {
        fs::remove_file(file_in(&self.0, name)?)
    }
}
