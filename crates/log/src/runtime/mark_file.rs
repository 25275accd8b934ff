//! The high-water mark and any halt, on the host's own disk.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;

use crate::Error;
use crate::format::{from_json, to_json};
use crate::protocol::Remembered;

pub(super) struct MarkFile {
    path: PathBuf,
    saved: Remembered,
}

impl MarkFile {
    /// Reads the file, or creates it on a new disk.
    pub fn open(path: PathBuf) -> Result<Self, Error> {
        let mut file = Self { path, saved: Remembered::default() };
        let opened = match fs::read(&file.path) {
            Ok(bytes) => from_json(&bytes)
                .map(|saved| file.saved = saved)
                .ok_or_else(|| io::Error::other("it is damaged, or of a newer version")),
            Err(error) if error.kind() == io::ErrorKind::NotFound => file.write(&file.saved),
            Err(error) => Err(error),
        };
        opened.map_err(|source| Error::MarkFile { path: file.path.clone(), source })?;
        Ok(file)
    }

    pub fn saved(&self) -> &Remembered {
        &self.saved
    }

    /// A failure is reported and no more: the mark is a second line of defence, and memory and
    /// the other hosts still have it.
    pub fn save(&mut self, remembered: Remembered) {
        if remembered == self.saved {
            return;
        }
        match self.write(&remembered) {
            Ok(()) => self.saved = remembered,
            Err(error) => {
                tracing::error!(path = %self.path.display(), %error, "cannot save the mark")
            }
        }
    }

    fn write(&self, remembered: &Remembered) -> io::Result<()> {
        let draft = self.path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&to_json(remembered))?;
        file.sync_all()?;
        fs::rename(draft, &self.path)?;
        File::open(std::path::absolute(&self.path)?.parent().unwrap_or(&self.path))?.sync_all()
    }
}
