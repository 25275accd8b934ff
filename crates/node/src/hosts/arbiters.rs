//! What an instance asks of the arbiters, which keep the history that a host lacks.

use std::io::{self, ErrorKind};
use std::ops::Range;

use picket_history::deposit::{Deposit, Key, segment_number};
use picket_history::{Archive, History, MOST_READ_BYTES, Reply, Source};
use picket_store::Deposits;
use tokio::runtime::Handle;

use super::io_error;

#[derive(Clone)]
pub struct Arbiter {
    pub files: Deposits,
    pub key: Key,
    pub runtime: Handle,
}

impl Arbiter {
    pub fn list(&self) -> io::Result<Vec<String>> {
        self.runtime.block_on(self.files.list()).map_err(io::Error::other)
    }

    pub fn remove(&self, name: &str) -> io::Result<()> {
        self.runtime.block_on(self.files.remove(name)).map_err(io::Error::other)
    }

    pub fn put(&self, archive: &Archive, history: &History, file: &Deposit) -> io::Result<()> {
        let name = file.name();
        archive.deposit(history, file, &self.key, |size, offset, piece| {
            let put = self.files.put(&name, size, offset, piece);
            self.runtime.block_on(put).map_err(io::Error::other)
        })
    }

    /// Fails unless all of a sound copy could be read too.
    pub fn has_same(
        &self,
        archive: &Archive,
        history: &History,
        file: &Deposit,
    ) -> io::Result<bool> {
        let (name, mut is_same) = (file.name(), true);
        archive.deposit(history, file, &self.key, |_, offset, piece| {
            let read = self.files.read(&name, offset..offset + piece.len() as u64);
            is_same &= self.runtime.block_on(read).map_err(io_error)? == piece;
            Ok(())
        })?;
        Ok(is_same)
    }

    /// Its file for that segment.
    pub async fn segment(self, number: u64) -> io::Result<Vec<u8>> {
        let names = self.files.list().await.map_err(io::Error::other)?;
        let name = names.iter().find(|name| segment_number(name) == Some(number));
        self.read(name.ok_or(ErrorKind::NotFound)?, 0..MOST_READ_BYTES).await
    }

    async fn read(&self, name: &str, bytes: Range<u64>) -> io::Result<Vec<u8>> {
        let mut read = Vec::from(self.files.read(name, bytes.clone()).await.map_err(io_error)?);
        self.key.apply(name, bytes.start, &mut read);
        Ok(read)
    }
}

impl Source for Arbiter {
    fn ask(&self, name: &str, bytes: Range<u64>, reply: Reply) {
        let (this, name) = (self.clone(), name.to_owned());
        self.runtime.spawn(async move { reply(this.read(&name, bytes).await) });
    }
}
