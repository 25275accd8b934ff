//! Signed messages in a file that has no name, and so ends with the process. The network's come to
//! 40 MB, and are read only to be passed on.

use std::collections::HashMap;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use picket_gossip::MAX_RELAYED_BYTES;

const MAX_FILE_BYTES: u32 = 256 << 20;
/// A slot is a multiple of this, so that a message's successor usually fits it.
const GRAIN_BYTES: u16 = 32;

pub(crate) struct Spool {
    folder: PathBuf,
    file: Option<File>,
    end: u32,
    /// The offsets of unused slots, by their size.
    free: HashMap<u16, Vec<u32>>,
    is_failing: bool,
}

/// Where one message is.
#[derive(Clone, Copy)]
pub(crate) struct Slot {
    offset: u32,
    pub length: u16,
}

impl Spool {
    pub fn new(folder: PathBuf) -> Self {
        Self { folder, file: None, end: 0, free: HashMap::new(), is_failing: false }
    }

    /// `None` if the message is too long, or there is no room.
    pub fn put(&mut self, message: &[u8]) -> Option<Slot> {
        if message.len() > MAX_RELAYED_BYTES {
            return None;
        }
        let written = self.write(message);
        if let (Err(error), false) = (&written, self.is_failing) {
            tracing::warn!(%error, "cannot keep more of the network's gossip, to pass it on");
        }
        self.is_failing |= written.is_err();
        written.ok()
    }

    fn write(&mut self, message: &[u8]) -> io::Result<Slot> {
        let file = match &mut self.file {
            Some(file) => file,
            none => none.insert(tempfile::tempfile_in(&self.folder)?),
        };
        let length = message.len() as u16;
        let size = length.next_multiple_of(GRAIN_BYTES);
        let free = self.free.entry(size).or_default();
        let offset = free.last().copied().unwrap_or(self.end);
        if offset >= MAX_FILE_BYTES {
            return Err(io::ErrorKind::FileTooLarge.into());
        }
        file.write_all_at(message, offset.into())?;
        if free.pop().is_none() {
            (self.end, self.is_failing) = (offset + u32::from(size), false);
        }
        Ok(Slot { offset, length })
    }

    pub fn get(&self, slot: Slot) -> Option<Vec<u8>> {
        let mut message = vec![0; slot.length.into()];
        self.file.as_ref()?.read_exact_at(&mut message, slot.offset.into()).ok()?;
        Some(message)
    }

    pub fn release(&mut self, slot: Slot) {
        self.free.entry(slot.length.next_multiple_of(GRAIN_BYTES)).or_default().push(slot.offset);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_message_that_is_replaced_for_ever_takes_two_slots() {
        let mut spool = Spool::new(std::env::temp_dir());
        let (other, mut last) = (spool.put(&[7; 30]).unwrap(), None);
        for length in (129..=160).cycle().take(500) {
            let body = vec![length as u8; length];
            let slot = spool.put(&body).unwrap();
            last.replace(slot).into_iter().for_each(|old| spool.release(old));
            assert_eq!(spool.get(slot).unwrap(), body);
        }
        assert_eq!((spool.end, spool.get(other).unwrap()), (32 + 2 * 160, vec![7; 30]));
        assert!(spool.put(&[0; MAX_RELAYED_BYTES + 1]).is_none());
    }
}
