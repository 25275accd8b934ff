//! The parent's word: a file in memory that the parent holds, and each child has as standard input.
//!
//! A child writes it without waiting for the parent, so a stalled parent holds nothing up.

use std::fs::File;
use std::io::{self, Seek, stdin};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;

use anyhow::{Context, Result};
use nix::sys::memfd::{MFdFlags, memfd_create};
use picket_consensus::Memory;

use crate::sealed;

pub struct MemoryFile(pub File);

impl MemoryFile {
    pub fn create() -> Result<Self> {
        let memory = Self(memfd_create("picket-store", MFdFlags::MFD_CLOEXEC)?.into());
        memory.write(Memory::default())?;
        Ok(memory)
    }

    pub fn inherit() -> Result<(Self, Memory)> {
        let mut file = File::from(stdin().as_fd().try_clone_to_owned()?);
        let memory = file.rewind().and_then(|()| sealed::read(&file));
        Ok((Self(file), memory.context("a member is started by `picket store`, not by hand")?))
    }

    /// One small write, which a process that is killed makes whole or not at all.
    pub fn write(&self, memory: Memory) -> io::Result<()> {
        self.0.write_all_at(&sealed::encode(&memory), 0)
    }
}
