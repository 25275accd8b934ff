//! Arbiters keep the files that a host lacks, so that each file is on three machines.
//!
//! They get them encrypted, byte for byte, so a host reads any block from an arbiter as it would from
//! another host. No tag is needed, since each reader has a hash from the log.

mod replaced;
mod vault;

use std::io;

use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher, StreamCipherSeek};
use ring::hmac;

pub use self::replaced::stands_in;
pub use self::vault::Vault;
use crate::run::{Blocks, Run};
use crate::{Archive, Error, History, Standing, Tip, disk};

/// An arbiter's disk and link carry commits too, above all while a host is away.
const PIECE_BYTES: usize = 256 << 10;

/// Encrypts deposits. Only the hosts have it.
#[derive(Clone)]
pub struct Key(hmac::Key);

impl Key {
    /// From a secret that serves nothing else.
    pub fn new(secret: &[u8; 32]) -> Self {
        Self(hmac::Key::new(hmac::HMAC_SHA256, secret))
    }

    /// Encrypts or decrypts the bytes at `offset` of a file. Each name has a stream of its own, and has
    /// a hash of the file in it, so no stream serves two texts.
    pub fn apply(&self, name: &str, offset: u64, bytes: &mut [u8]) {
        let key = hmac::sign(&self.0, name.as_bytes());
        let mut cipher = ChaCha20::new(key.as_ref().into(), &Default::default());
        cipher.seek(offset);
        cipher.apply_keystream(bytes);
    }
}

/// A file to deposit.
#[derive(Clone, Debug, PartialEq)]
pub enum Deposit {
    /// A segment that is not folded yet.
    Segment(Tip),
    /// A run, or a manifest.
    Run(Run),
}

impl Deposit {
    /// What the arbiters call it.
    pub fn name(&self) -> String {
        match self {
            Self::Segment(tip) => format!("{:010}-{}.segment", tip.number, disk::label(&tip.hash)),
            Self::Run(run) => run.file_name(),
        }
    }
}

/// The name that an arbiter's file has, or will have once it is whole.
pub fn whole_name(name: &str) -> &str {
    name.strip_suffix(vault::PART).unwrap_or(name)
}

/// The number of the segment that has this name, if one has.
pub fn segment_number(name: &str) -> Option<u64> {
    name.strip_suffix(".segment")?.split_once('-')?.0.parse().ok()
}

impl History {
    /// The segments that the log carries, oldest first.
    pub fn unsaved_tips(&self) -> impl Iterator<Item = Tip> {
        self.unsaved.iter().map(|segment| segment.tip())
    }
}

impl Archive {
    /// The runs that were made after segment `base` was folded.
    pub fn runs_since(&self, history: &History, base: u64) -> Result<Vec<Deposit>, Error> {
        let folded = self.folded(history)?;
        let parts = folded.all_parts().iter().filter(|part| part.standing == Standing::Sound);
        let runs = parts.filter(|part| part.made_at > base).map(|part| &part.run);
        let manifest = history.manifest().filter(|_| history.folded() > base);
        Ok(manifest.into_iter().chain(runs).cloned().map(Deposit::Run).collect())
    }

    /// All that a host may lack: the unfolded segments that have left the log, and the runs since the base.
    pub fn files_since_base(&self, history: &History) -> Result<Vec<Deposit>, Error> {
        // All three hosts were there when the conversion began.
        let count = history.tip().number - history.folded() - history.unconverted_segments();
        let tips =
            self.walk(history).take(count as usize).flatten().map(|(summary, _)| summary.tip);
        let saved = tips.filter(|tip| tip.number <= history.saved_segments());
        Ok(saved.map(Deposit::Segment).chain(self.runs_since(history, history.base())?).collect())
    }

    /// Gives `put` the file's size, and each piece with its offset: verified, and then encrypted.
    pub fn deposit(
        &self,
        history: &History,
        file: &Deposit,
        key: &Key,
        mut put: impl FnMut(u64, u64, Vec<u8>) -> io::Result<()>,
    ) -> io::Result<()> {
        let (name, mut offset) = (file.name(), 0);
        let mut send = |size, mut piece: Vec<u8>| {
            let start = offset;
            offset += piece.len() as u64;
            key.apply(&name, start, &mut piece);
            put(size, start, piece)
        };
        match file {
            Deposit::Segment(tip) => {
                let segment = self.read(*tip, history).map_err(io::Error::other)?;
                let size = segment.bytes().len() as u64;
                segment.bytes().chunks(PIECE_BYTES).try_for_each(|piece| send(size, piece.into()))
            }
            Deposit::Run(run) => {
                let mut piece = Vec::new();
                run.pointers(self.shelf()).try_for_each(|block| {
                    let block = block.map_err(io::Error::other)?;
                    piece.extend(&*self.shelf().get(run, &block).map_err(io::Error::other)?);
                    match piece.len() >= PIECE_BYTES || block == run.root {
                        true => send(run.bytes(), std::mem::take(&mut piece)),
                        false => Ok(()),
                    }
                })
            }
        }
    }
}
