//! Finds a block: on this host's disk, or on another machine's. No read writes, or waits for a write.

use std::collections::VecDeque;
use std::io::{self, ErrorKind};
use std::sync::mpsc;

use parking_lot::Mutex;

use super::Shelf;
use crate::run::{Blocks, Cause, Pointer, Run, Verified};
use crate::{Error, Interest};

/// What a scan reads at once. Each read costs a thread here, or a round trip.
const AHEAD_BYTES: u64 = 256 << 10;
/// A scan passes over index blocks, which it has read before.
const MOST_SKIPPED_BYTES: u64 = 32 << 10;
const MOST_SCANS: usize = 24;

/// Bytes of a file, unverified, and how far a reader has got in them.
struct Stretch {
    root: [u8; 32],
    offset: u64,
    bytes: Vec<u8>,
    reached: u64,
}

impl Stretch {
    fn block(&self, block: &Pointer) -> Option<Verified> {
        let rest = self.bytes.get((block.offset - self.offset) as usize..)?;
        block.verify(rest.get(..block.length as usize)?.to_vec())
    }
}

/// The latest reads, oldest first.
#[derive(Default)]
pub(super) struct ReadAhead(Mutex<VecDeque<Stretch>>);

impl ReadAhead {
    /// The read that `block` follows on, if any.
    fn take(&self, run: &Run, block: &Pointer) -> Option<Stretch> {
        let mut all = self.0.lock();
        let place = all.iter().rposition(|Stretch { root, reached, .. }| {
            *root == run.root.hash
                && (*reached..reached + MOST_SKIPPED_BYTES).contains(&block.offset)
        });
        all.remove(place?)
    }

    /// Gives `block` if `stretch` has it, and then keeps the rest.
    fn serve(&self, stretch: Stretch, block: &Pointer) -> Option<Verified> {
        let verified = stretch.block(block)?;
        let mut all = self.0.lock();
        if all.len() == MOST_SCANS {
            all.pop_front();
        }
        all.push_back(Stretch { reached: block.offset + u64::from(block.length), ..stretch });
        Some(verified)
    }
}

impl Blocks for Shelf {
    fn get(&self, run: &Run, block: &Pointer) -> Result<Verified, Error> {
        if Interest::current().has_ended() {
            return Err(Error::Abandoned);
        }
        let earlier = self.read_ahead.take(run, block);
        let length = u64::from(block.length).max(if earlier.is_some() { AHEAD_BYTES } else { 0 });
        if let Some(verified) = earlier.and_then(|it| self.read_ahead.serve(it, block)) {
            return Ok(verified);
        }

        let (name, Pointer { offset, .. }, root) = (run.file_name(), *block, run.root.hash);
        let mut cause = Cause::Lost;
        let mut take = |copy: io::Result<Vec<u8>>| {
            if copy.as_ref().is_err_and(|why| why.kind() != ErrorKind::NotFound) {
                cause = Cause::Unavailable;
            }
            self.read_ahead.serve(Stretch { root, offset, bytes: copy.ok()?, reached: 0 }, block)
        };
        let own = self.read(&name, offset..offset + length);
        // Taking stock finds a missing file or a hung disk by itself.
        let error = own.as_ref().err().map(io::Error::kind);
        if let Some(verified) = take(own) {
            return Ok(verified);
        } else if !matches!(error, Some(ErrorKind::NotFound | ErrorKind::TimedOut)) {
            self.findings.lock().suspect(run);
        }

        // Asking all at once keeps a silent one from costing time.
        let (sender, copies) = mpsc::channel();
        for source in self.others.sources() {
            let sender = sender.clone();
            source.ask(&name, offset..offset + length, Box::new(move |it| _ = sender.send(it)));
        }
        drop(sender);
        copies.into_iter().find_map(take).ok_or_else(|| run.gap(cause))
    }
}
