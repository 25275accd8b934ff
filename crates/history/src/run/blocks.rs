//! Where a reader gets blocks. "I do not have it" is never "there is none".

use std::collections::HashMap;
use std::ops::Deref;

use super::stored::Children;
use super::{Label, Pointer, Run, Table};
use crate::{Error, segment};

/// The blocks of runs: on this host's disk, or on another's. It has no answer for "absent".
pub trait Blocks {
    /// That block of `run`, or else an [`Error::Gap`].
    fn get(&self, run: &Run, block: &Pointer) -> Result<Verified, Error>;
}

/// A block's bytes, which only [`Pointer::verify`] gives.
#[derive(Clone, Debug)]
pub struct Verified(Vec<u8>);

impl Deref for Verified {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.0
    }
}

impl Pointer {
    /// The block, if `bytes` are it.
    pub fn verify(&self, bytes: Vec<u8>) -> Option<Verified> {
        (segment::hash(&bytes) == self.hash).then_some(Verified(bytes))
    }
}

/// Rows that a question needs and cannot have.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{label} {cause}")]
pub struct Gap {
    /// The run that they are in.
    pub label: Label,
    /// Why not.
    pub cause: Cause,
}

/// Why there is a [`Gap`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Cause {
    /// No good copy is in reach.
    #[error(
        "is missing or damaged here and on every host in reach; \
         see `picket status`, and bring back a host that has it"
    )]
    Unavailable,
    /// Every host has answered, and none has a good copy.
    #[error(
        "is missing or damaged on all three hosts; \
         put back a copy of its file on any of them, or see `picket write-off-history --help`"
    )]
    Lost,
}

impl Run {
    /// The error for a block of it that cannot be had.
    pub fn gap(&self, cause: Cause) -> Error {
        Error::Gap(Gap { label: self.label, cause })
    }

    /// Every block, in the file's order. Together they are the whole file. Only index blocks are read,
    /// and an error stands for one of those with all that is below it.
    pub fn pointers<'a>(
        &'a self,
        blocks: &'a dyn Blocks,
    ) -> impl Iterator<Item = Result<Pointer, Error>> + 'a {
        let mut ahead = vec![(self.root, false)];
        std::iter::from_fn(move || {
            loop {
                let (pointer, is_next) = ahead.pop()?;
                if is_next {
                    return Some(Ok(pointer));
                }
                let Children { are_leaves, pointers } = match blocks.get(self, &pointer) {
                    Ok(block) => postcard::from_bytes(&block).expect("a verified index decodes"),
                    Err(gap) => return Some(Err(gap)),
                };
                ahead.push((pointer, true));
                ahead.extend(pointers.into_iter().rev().map(|child| (child, are_leaves)));
            }
        })
    }
}

/// Runs in memory.
#[derive(Clone, Default)]
pub struct Memory {
    /// Each one's file, by its root's hash.
    pub files: HashMap<[u8; 32], Vec<u8>>,
}

impl Memory {
    /// Keeps sorted `rows` as the run of segments `first` to `last`.
    pub fn add<T: Table>(
        &mut self,
        first: u64,
        last: u64,
        rows: impl IntoIterator<Item = T::Row>,
    ) -> Run {
        let mut file = Vec::new();
        let run = super::write::<T>(first, last, rows, &mut file).expect("memory takes it");
        file.shrink_to_fit();
        self.files.insert(run.root.hash, file);
        run
    }
}

impl Blocks for Memory {
    fn get(&self, run: &Run, block: &Pointer) -> Result<Verified, Error> {
        let file = self.files.get(&run.root.hash);
        let bytes =
            file.and_then(|it| it.get(block.offset as usize..)?.get(..block.length as usize));
        bytes.and_then(|bytes| block.verify(bytes.to_vec())).ok_or_else(|| run.gap(Cause::Lost))
    }
}
