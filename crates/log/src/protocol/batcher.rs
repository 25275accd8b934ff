//! Turning the queue into batches, and deleting those that a checkpoint has made needless.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use super::Pair;
use super::queue::{LogSize, Piece};
use super::reader::Found;
use super::trim::Trim;
use crate::format::batch::{Anchor, Cipher, Finished, Header, Link, Span};
use crate::{Extent, Head, Position, Sequence, keys};

/// A batch, and what a head that covers it must say.
#[derive(Clone)]
pub(super) struct Sealed {
    pub sequence: Sequence,
    pub start: Sequence,
    pub hash: Link,
    /// Where it ends in the queue's stream.
    pub position: Position,
    value: Arc<Vec<u8>>,
}

impl Sealed {
    pub fn size_bytes(&self) -> usize {
        self.value.len()
    }

    pub fn pair(&self) -> Pair {
        (keys::batch(self.sequence), self.value.to_vec())
    }
}

pub(super) struct Batcher {
    cipher: Cipher,
    /// For each unfinished checkpoint's mark: its batch, `stored_bytes` before that, and what it keeps.
    anchors: BTreeMap<Position, (Sequence, u64, Vec<Span>)>,
    /// What a partial checkpoint would keep.
    series: Vec<Span>,
    /// The bytes of the batches that this holder found, and of its own.
    stored_bytes: u64,
    /// Those of them that no load reads.
    trimmed_bytes: u64,
    image_bytes: u64,
    trim: Trim,
}

impl Batcher {
    pub fn new(key: &[u8; 32], Found { size, start, kept }: Found) -> Self {
        Self {
            cipher: Cipher::new(key),
            anchors: BTreeMap::new(),
            series: Vec::new(),
            stored_bytes: size.since_start_bytes,
            trimmed_bytes: 0,
            image_bytes: size.image_bytes,
            trim: Trim::new(start, kept),
        }
    }

    pub fn size(&self) -> LogSize {
        let since_start_bytes = self.stored_bytes - self.trimmed_bytes;
        LogSize { since_start_bytes, image_bytes: self.image_bytes }
    }

    /// Seals `piece` as the batch after `head`.
    pub fn seal(&mut self, piece: &Piece, mut head: Head) -> Sealed {
        head.sequence.0 += 1;
        let anchor = match piece.begins {
            None => Anchor::None,
            Some(Extent::Whole) => Anchor::Whole(head.hash),
            Some(Extent::Partial) => Anchor::Partial(head.hash, self.series.clone()),
        };
        if let Some(kept) = anchor.kept() {
            self.anchors.insert(piece.from, (head.sequence, self.stored_bytes, kept.to_vec()));
        }
        let finished = piece.finishes.and_then(|finish| {
            self.anchors = self.anchors.split_off(&finish.mark);
            let (start, bytes_before, kept) = self.anchors.remove(&finish.mark)?;
            (head.start, self.image_bytes) = (start, finish.image_bytes);
            Some((bytes_before, kept))
        });
        let finishes = finished
            .is_some()
            .then_some(Finished { start: head.start, image_bytes: self.image_bytes });
        let header = Header { epoch: head.epoch, holder: head.holder, anchor, finishes };
        let (value, hash) = self.cipher.seal(head.sequence, head.hash, header, &piece.bytes);
        self.stored_bytes += value.len() as u64;
        let Head { sequence, start, .. } = head;
        if let Some((bytes_before, kept)) = finished {
            self.trimmed_bytes = bytes_before - kept.iter().map(|span| span.bytes).sum::<u64>();
            self.trim.expect(start, kept.clone());
            let bytes = self.stored_bytes - bytes_before;
            self.series = kept;
            self.series.push(Span { first: start, last: sequence, link: hash, bytes });
        }
        Sealed { sequence, start, hash, position: piece.to, value: Arc::new(value) }
    }

    /// Has the next write delete all that is needless, since an earlier one may not commit.
    pub fn trim_afresh(&mut self) {
        self.trim.start_afresh();
    }

    /// The next keys to delete, given the start in the committed head.
    pub fn trim(&mut self, start: Sequence) -> Option<Range<String>> {
        self.trim.next(start)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::VecDeque;

    use super::super::queue::Queue;
    use super::super::stream::Packed;
    use super::super::{Reader, Room};
    use super::*;
    use crate::{Epoch, HolderId, Observed};

    const KEY: [u8; 32] = [1; 32];
    const QUOTA_BYTES: u64 = 16 << 20;
    const RECORD_BYTES: usize = 64 << 10;
    /// A state of 3 MB, which is well within a quarter of the quota.
    const IMAGES: usize = 48;

    /// What one holder leaves to the next.
    struct Store {
        head: Head,
        batches: BTreeMap<String, Vec<u8>>,
    }

    impl Store {
        /// Its log has just grown long enough for a checkpoint.
        fn new() -> Self {
            let head = Head {
                level: picket_format::Level::NEWEST,
                epoch: Epoch(0),
                host: "host-1".into(),
                holder: HolderId([0; 8]),
                sequence: Sequence(0),
                start: Sequence(1),
                lease_ms: 500,
                renewed_ms: 0,
                hash: Link::default(),
                released: None,
            };
            let mut store = Self { head, batches: BTreeMap::new() };
            let (mut queue, mut batcher) = store.take_over();
            while !queue.needs_checkpoint() {
                store.append(&mut queue, &mut batcher);
            }
            store
        }

        fn room(&self) -> Room {
            let sizes = self.batches.iter().map(|(key, value)| (key.len() + value.len()) as u64);
            Room { size_bytes: sizes.sum(), quota_bytes: QUOTA_BYTES }
        }

        fn take_over(&mut self) -> (Queue, Batcher) {
            let mut reader = Reader::new(&KEY, self.head.start);
            for value in self.batches.values() {
                reader.read(value, &mut VecDeque::new()).unwrap();
            }
            assert!(reader.ends_at(&self.head));
            self.head.epoch.0 += 1;
            self.head.holder = HolderId(self.head.epoch.0.to_be_bytes());
            let mut queue = Queue::default();
            (queue.size, queue.room) = (reader.found().size, Some(self.room()));
            queue.state_bytes = Some((IMAGES * RECORD_BYTES) as u64);
            (queue, Batcher::new(&KEY, reader.found()))
        }

        fn append(&mut self, queue: &mut Queue, batcher: &mut Batcher) {
            queue.push(Packed::Short(&vec![0; RECORD_BYTES]));
            self.commit(queue, batcher);
        }

        fn commit(&mut self, queue: &mut Queue, batcher: &mut Batcher) {
            let batch = batcher.seal(&queue.take(2 * RECORD_BYTES), self.head.clone());
            let Sealed { sequence, start, hash, .. } = batch;
            self.head = Head { sequence, start, hash, ..self.head.clone() };
            self.batches.extend([batch.pair()]);
            while let Some(needless) = batcher.trim(start) {
                self.batches.retain(|key, _| !needless.contains(key));
            }
            (queue.size, queue.room) = (batcher.size(), Some(self.room()));
        }

        /// A holder that logs nothing but a checkpoint, if one is due, and lives for so many images.
        fn serve(&mut self, images: usize) {
            let (mut queue, mut batcher) = self.take_over();
            if queue.needs_checkpoint() {
                let mark = queue.mark(Extent::Whole);
                (0..images).for_each(|_| self.append(&mut queue, &mut batcher));
                if images == IMAGES {
                    queue.finish(mark, (IMAGES * RECORD_BYTES) as u64);
                    self.commit(&mut queue, &mut batcher);
                }
            }
        }
    }

    /// A load reads one batch for each two checkpoints, until there are no more of those.
    #[test]
    fn a_load_that_checkpoints_outrun_reads_no_kept_batch_twice_unless_one_is_whole() {
        use Extent::{Partial, Whole};
        for (last, expected) in [(Partial, &[0, 1, 2, 3, 4, 5][..]), (Whole, &[5])] {
            let mut store = Store::new();
            let (mut queue, mut batcher) = store.take_over();
            let (mut reader, mut seen) = (Reader::new(&KEY, Sequence(2)), VecDeque::new());
            let mut read = |reader: &mut Reader, store: &Store| {
                assert!(reader.can_go_on(store.head.start));
                reader.read(&store.batches[&keys::batch(reader.next)], &mut seen).unwrap();
            };
            for (number, extent) in (0..).zip([Whole, Partial, Partial, Partial, Partial, last]) {
                store.append(&mut queue, &mut batcher);
                let mark = queue.mark(extent);
                queue.push(Packed::Short(&[number]));
                queue.finish(mark, 1);
                store.commit(&mut queue, &mut batcher);
                if number % 2 == 1 && number < 5 {
                    (0..2).for_each(|_| read(&mut reader, &store));
                }
            }
            while !reader.ends_at(&store.head) {
                read(&mut reader, &store);
            }
            let mut records = Vec::new();
            for observed in seen {
                match observed {
                    Observed::Kept(bytes) | Observed::Record { bytes, .. } => records.extend(bytes),
                    _ => records.clear(),
                }
            }
            assert_eq!((&records[..], store.batches.len()), (expected, expected.len()));
            assert_eq!(reader.found().size.since_start_bytes, batcher.size().since_start_bytes);
        }
    }

    /// Whether the log is trimmed by a holder that stays, after so many died late in the checkpoint.
    fn is_trimmed_after(takeovers: usize) -> bool {
        let mut store = Store::new();
        (0..takeovers).for_each(|_| store.serve(IMAGES - 1));
        store.serve(IMAGES);
        !store.take_over().0.is_short_of_room() && store.room().size_bytes < QUOTA_BYTES / 4
    }

    #[test]
    fn a_small_store_has_room_for_a_checkpoint_beside_two_that_were_abandoned() {
        assert_eq!([0, 1, 2].map(is_trimmed_after), [true; 3]);
    }

    #[test]
    #[should_panic(expected = "known bug disks 2")]
    fn a_small_store_gets_its_checkpoint_after_three_takeovers_within_it() {
        assert!(is_trimmed_after(3), "known bug disks 2");
    }
}
