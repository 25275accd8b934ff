//! The high-water mark and any halt, on the host's own disk: a line of JSON, and its SHA-256.

use std::fs::{self, File};
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use ring::digest::{SHA256, digest};

use crate::Error;
use crate::format::{from_json, to_json};
use crate::protocol::Remembered;

const SECTOR_BYTES: usize = 512;

pub(super) struct MarkFile {
    path: PathBuf,
    saved: Remembered,
    /// Why the latest save failed.
    pub fault: Option<String>,
}

impl MarkFile {
    /// Reads the file, or creates it on a new disk or in place of a damaged one.
    pub fn open(path: PathBuf) -> Result<Self, Error> {
        let mut file = Self { path, saved: Remembered::default(), fault: None };
        file.load().map_err(|source| Error::MarkFile { path: file.path.clone(), source })?;
        Ok(file)
    }

    fn load(&mut self) -> io::Result<()> {
        let bytes = match fs::read(&self.path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return self.write(&self.saved);
            }
            bytes => bytes?,
        };
        let json = bytes.split(|&byte| byte == b'\n').next().unwrap_or_default();
        if bytes == with_checksum(json) {
            self.saved = from_json(json).ok_or(io::Error::other("a newer version wrote it"))?;
        } else if let Some(Remembered { mark, halt, .. }) = from_json(&bytes) {
            // Releases before 0.4.0 wrote the JSON alone.
            self.saved = Remembered { unchecked_mark: mark, halt, ..Remembered::default() };
        } else {
            let set_aside = self.path.with_added_extension("damaged");
            tracing::error!(
                path = %self.path.display(),
                kept_as = %set_aside.display(),
                "the mark file is damaged; rebuilding it from the store and the other hosts"
            );
            fs::rename(&self.path, set_aside)?;
            self.write(&self.saved)?;
        }
        Ok(())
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
        let written = match self.overwrite(&remembered).unwrap_or(false) {
            true => Ok(()),
            false => self.write(&remembered),
        };
        let describe =
            |error| format!("it cannot save its mark in {}: {error}", self.path.display());
        self.fault = written.as_ref().err().map(describe);
        match written {
            Ok(()) => self.saved = remembered,
            Err(error) => {
                tracing::error!(path = %self.path.display(), %error, "cannot save the mark")
            }
        }
    }

    /// One sector changes whole or not at all, at a quarter of the cost of replacing the file. Returns
    /// whether that was possible.
    fn overwrite(&self, remembered: &Remembered) -> io::Result<bool> {
        let (file, bytes) =
            (File::options().write(true).open(&self.path)?, with_checksum(&to_json(remembered)));
        let fits = bytes.len() <= SECTOR_BYTES && file.metadata()?.len() == bytes.len() as u64;
        if fits {
            file.write_all_at(&bytes, 0)?;
            file.sync_data()?;
        }
        Ok(fits)
    }

    fn write(&self, remembered: &Remembered) -> io::Result<()> {
        let draft = self.path.with_added_extension("new");
        let mut file = File::create(&draft)?;
        file.write_all(&with_checksum(&to_json(remembered)))?;
        file.sync_all()?;
        fs::rename(draft, &self.path)?;
        File::open(std::path::absolute(&self.path)?.parent().unwrap_or(&self.path))?.sync_all()
    }
}

fn with_checksum(json: &[u8]) -> Vec<u8> {
    [json, b"\n", hex::encode(digest(&SHA256, json)).as_bytes(), b"\n"].concat()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Epoch, HolderId, Mark, Sequence};

    const MARK: Mark =
        Mark { epoch: Epoch(3), holder: HolderId([0xab; 8]), sequence: Sequence(9041) };

    #[test]
    fn any_flipped_bit_sets_the_file_aside() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("mark");
        let remembered = Remembered { mark: Some(MARK), ..Remembered::default() };
        MarkFile::open(path.clone()).unwrap().save(remembered.clone());
        assert_eq!(*MarkFile::open(path.clone()).unwrap().saved(), remembered);
        let sound = fs::read(&path).unwrap();
        for at in 0..sound.len() {
            let mut damaged = sound.clone();
            damaged[at] ^= 1 << (at % 8);
            fs::write(&path, &damaged).unwrap();
            assert_eq!(*MarkFile::open(path.clone()).unwrap().saved(), Remembered::default());
            assert_eq!(fs::read(folder.path().join("mark.damaged")).unwrap(), damaged);
        }
    }

    #[test]
    fn a_failed_save_is_reported_until_one_succeeds() {
        let folder = tempfile::tempdir().unwrap();
        let mut file = MarkFile::open(folder.path().join("mark")).unwrap();
        let remembered = Remembered { mark: Some(MARK), ..Remembered::default() };
        fs::remove_dir_all(&folder).unwrap();
        file.save(remembered.clone());
        assert!(file.fault.is_some());
        fs::create_dir(&folder).unwrap();
        file.save(remembered);
        assert_eq!(file.fault, None);
    }

    #[test]
    fn each_saved_mark_is_read_back_whatever_its_length() {
        let folder = tempfile::tempdir().unwrap();
        let path = folder.path().join("mark");
        let mut file = MarkFile::open(path.clone()).unwrap();
        for sequence in [98, 99, 100, 101, 7] {
            let mark = Some(Mark { sequence: Sequence(sequence), ..MARK });
            file.save(Remembered { mark, ..Remembered::default() });
            assert_eq!(MarkFile::open(path.clone()).unwrap().saved().mark, mark);
        }
    }

    #[test]
    fn a_mark_with_no_checksum_opens_as_unchecked() {
        let file = tempfile::NamedTempFile::new().unwrap();
        let mark = r#"{"epoch":3,"holder":"abababababababab","sequence":9041}"#;
        fs::write(&file, format!(r#"{{"version":1,"mark":{mark},"halt":null}}"#)).unwrap();
        let expected = Remembered { unchecked_mark: Some(MARK), ..Remembered::default() };
        assert_eq!(*MarkFile::open(file.path().into()).unwrap().saved(), expected);
    }
}
