//! The parent's word: a file in memory that the parent holds, and each child has as standard input.
//!
//! A child writes it without waiting for the parent, so a stalled parent holds nothing up.
//! It also keeps a count there, which stands still if it hangs.

use std::fs::File;
use std::io::{self, Seek, stdin};
use std::os::fd::AsFd;
use std::os::unix::fs::FileExt;
use std::time::Duration;

use anyhow::{Context, Result};
use nix::sys::memfd::{MFdFlags, memfd_create};
use picket_consensus::Memory;

use crate::sealed;

pub const BEAT: Duration = Duration::from_millis(100);
const BEATS_AT: u64 = 2_048;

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

    /// A task for the thread that runs the member.
    pub fn keep_beating(&self) -> io::Result<impl Future<Output = ()> + use<>> {
        let file = self.0.try_clone()?;
        Ok(async move {
            for count in 1_u64.. {
                _ = file.write_all_at(&count.to_le_bytes(), BEATS_AT);
                tokio::time::sleep(BEAT).await;
            }
        })
    }

    pub fn beats(&self) -> u64 {
        let mut count = [0; 8];
        _ = self.0.read_at(&mut count, BEATS_AT);
        u64::from_le_bytes(count)
    }
}
