//! Group commit: records gather in one stream until the holder sends the next batch.
//!
//! Each record is its length and its bytes. A batch may end anywhere in the stream, and always
//! ends at a checkpoint's mark. A [`Position`] is an offset in the stream.

use std::collections::VecDeque;
use std::sync::Weak;

use bytes::BytesMut;
use picket_format::Level;
use picket_sabotage::sabotaged;

use super::Room;
use super::series::{Extent, Series};
use super::stream::{Packed, Stream};
use crate::{Position, Release};

/// Below this a log loads so fast that no checkpoint is worth its writes.
pub(super) const SMALLEST_LOG_BYTES: u64 = 16 << 20;
/// Up to this a log loads in about a second. Under heavy load 4,000 channels need that much,
/// because their images then hold thousands of onions.
pub(super) const QUICK_LOG_BYTES: u64 = 96 << 20;

/// What the application has handed over and the holder has not yet taken.
#[derive(Default)]
pub(crate) struct Queue {
    pub hurried: bool,
    /// The holder can send nothing now, and looks at the queue when it can.
    pub is_blocked: bool,
    /// The end of the last batch that has committed.
    pub stored: Position,
    pub is_store_slow: bool,
    /// A member has long been away, and a quorum may have to wait while it fetches the whole log.
    pub is_member_away: bool,
    /// The most that the next batch may hold, once the holder has said.
    pub batch_bytes: Option<usize>,
    /// As the store last reported it, with what was written since.
    pub room: Option<Room>,
    /// The store has turned a batch down, and has had no room for ordinary records since.
    pub is_full: bool,
    /// The records up to here may use the room that a full store keeps back.
    pub vital_to: Position,
    /// What a checkpoint would take now, if the application measures that.
    pub state_bytes: Option<u64>,
    /// Alive while a checkpoint is being written.
    pub checkpoint: Weak<Position>,
    pub leave: Option<Leave>,
    /// The format level that the next write brings the cluster to, unless it is there already.
    pub wanted_level: Level,
    stream: Stream,
    taken: Position,
    /// The ends of records that must commit before a later batch is sent.
    barriers: VecDeque<Position>,
    marks: VecDeque<(Position, Extent)>,
    /// Of the latest checkpoint, until the batch that finishes it is taken.
    unfinished: Option<Position>,
    series: Option<Series>,
    /// Other places at which a batch must end.
    ends: VecDeque<Position>,
    finish: Option<Finish>,
    pub(super) size: LogSize,
}

/// A request to give the lease up.
#[derive(Clone)]
pub(crate) struct Leave {
    pub release: Release,
    pub halt_reason: Option<String>,
    /// Set if the halt rests on a [proof](super::Proof).
    pub evidence: Option<Vec<u8>>,
}

impl Leave {
    /// A halt outranks a proof, and both a handover.
    pub fn rank(&self) -> (bool, bool) {
        (self.halt_reason.is_some(), self.evidence.is_none())
    }
}

/// How much a load has to read.
#[derive(Clone, Copy, Default)]
pub(super) struct LogSize {
    /// With the checkpoints that the start keeps.
    pub since_start_bytes: u64,
    pub image_bytes: u64,
}

#[derive(Clone, Copy)]
pub(super) struct Finish {
    pub mark: Position,
    pub image_bytes: u64,
    end: Position,
}

/// The contents of one batch.
pub(super) struct Piece {
    pub from: Position,
    pub to: Position,
    pub bytes: BytesMut,
    pub begins: Option<Extent>,
    pub finishes: Option<Finish>,
}

impl Queue {
    pub fn push(&mut self, record: Packed) -> Position {
        let mut length = [0; 10];
        let length =
            postcard::to_slice(&record.len(), &mut length).expect("10 bytes hold a length");
        self.stream.push(Packed::Short(length));
        self.stream.push(record);
        self.tail()
    }

    pub fn tail(&self) -> Position {
        Position(self.taken.0 + self.stream.len() as u64)
    }

    pub fn waiting_bytes(&self) -> usize {
        self.stream.len()
    }

    pub fn is_behind(&self) -> bool {
        self.batch_bytes.is_some_and(|batch_bytes| self.waiting_bytes() >= batch_bytes)
    }

    pub fn has_work(&self) -> bool {
        !self.stream.is_empty() || self.finish.is_some()
    }

    /// Asks for what waits to be sent at once. True if the holder must be woken to see that.
    pub fn hurry(&mut self) -> bool {
        self.has_work() && !std::mem::replace(&mut self.hurried, true) && !self.is_blocked
    }

    pub fn wants_checkpoint(&self) -> bool {
        // Images are a twelfth of all writes while that keeps the log quick.
        let wished_bytes = self.size.image_bytes.saturating_mul(12);
        self.is_longer_than(if self.is_member_away { 0 } else { wished_bytes })
    }

    pub fn needs_checkpoint(&self) -> bool {
        self.wants_checkpoint() && self.is_longer_than(self.room_bytes())
    }

    fn room_bytes(&self) -> u64 {
        self.room.map_or(u64::MAX, |room| room.quota_bytes / 8)
    }

    pub fn is_short_of_room(&self) -> bool {
        self.room.is_some_and(|room| room.is_short(self.next_image_bytes()))
    }

    pub fn spare_state_bytes(&self) -> Option<usize> {
        Some(self.room?.spare_state_bytes(self.unstored_bytes(), self.next_image_bytes()) as usize)
    }

    /// The state may be several times as large as its last image, or a small part of it.
    fn next_image_bytes(&self) -> u64 {
        self.state_bytes.unwrap_or(self.size.image_bytes)
    }

    /// At most what has been appended and is not yet in the store's size.
    pub fn unstored_bytes(&self) -> u64 {
        self.tail().0 - self.stored.0
    }

    pub fn is_pressed_for_room(&self) -> bool {
        let is_in_checkpoint =
            self.checkpoint.strong_count() > 0 || self.finish.is_some() || self.needs_checkpoint();
        let (bytes, image_bytes) = (self.unstored_bytes(), self.next_image_bytes());
        // With nothing waiting, input is read until the store turns it down and is known to be full.
        let is_pressed = |room: Room| {
            self.has_work() && !room.fits(bytes)
                || is_in_checkpoint && room.is_needed_for_images(bytes, image_bytes)
        };
        self.is_full || self.room.is_some_and(is_pressed)
    }

    /// Whatever waits will be let into the room that is kept for claims, so little may.
    pub fn image_ration_bytes(&self) -> Option<usize> {
        let room = self.room.filter(|_| self.is_pressed_for_room())?;
        Some(if self.is_full || self.has_work() { 0 } else { room.image_step_bytes() })
    }

    /// Whether the log has passed `wished_bytes`, as far as a quick load and the store allow that.
    /// Whatever they allow, images are at most a quarter of all writes.
    fn is_longer_than(&self, wished_bytes: u64) -> bool {
        let longest_bytes = self.room_bytes().clamp(QUICK_LOG_BYTES / 2, QUICK_LOG_BYTES);
        let limit_bytes = wished_bytes
            .clamp(SMALLEST_LOG_BYTES, longest_bytes)
            .max(self.size.image_bytes.saturating_mul(4));
        // A slow store has no room to spare for images, so the log may grow for a while.
        let limit_bytes = limit_bytes.saturating_mul(if self.is_store_slow { 4 } else { 1 });
        let LogSize { since_start_bytes, image_bytes } = self.size;
        // A checkpoint that cannot finish would take the room that is left for on-chain work.
        let is_due = |room: Room| {
            let has_shrunk = self.next_image_bytes() < image_bytes / 2;
            let image_bytes = if has_shrunk { self.next_image_bytes() } else { image_bytes };
            room.fits(self.unstored_bytes() + self.next_image_bytes())
                && since_start_bytes > limit_bytes.min(room.longest_log_bytes(image_bytes))
        };
        self.finish.is_none() && self.room.map_or(since_start_bytes > limit_bytes, is_due)
    }

    pub fn may_be_partial(&self) -> bool {
        self.series.is_some() && self.unfinished.is_none()
    }

    /// The checkpoint that the series calls for, while the store has ample room.
    pub fn next_in_series(&self, unchanged_bytes: u64) -> Option<Extent> {
        let whole_bytes = self.next_image_bytes();
        let partial_bytes = whole_bytes.saturating_sub(unchanged_bytes);
        let is_tight =
            self.room.is_some_and(|it| it.is_needed_for_images(partial_bytes, whole_bytes));
        let series =
            self.series.filter(|_| self.may_be_partial() && !self.is_store_slow && !is_tight);
        series?.due(self.tail(), partial_bytes, whole_bytes)
    }

    pub fn mark(&mut self, extent: Extent) -> Position {
        let mark = self.tail();
        match extent {
            Extent::Whole => self.series = Some(Series::new(mark)),
            Extent::Partial => assert!(self.may_be_partial(), "there is no checkpoint to keep"),
        }
        self.marks.pop_back_if(|(last, _)| *last == mark);
        self.marks.push_back((mark, extent));
        *self.unfinished.insert(mark)
    }

    pub fn add_barrier(&mut self) {
        self.barriers.retain(|it| *it > self.stored);
        self.barriers.push_back(self.tail());
    }

    /// Whether a batch that has been taken must commit before another is sent.
    pub fn is_at_barrier(&self) -> bool {
        self.barriers.iter().any(|it| self.stored < *it && *it <= self.taken)
            && !sabotaged("no_barrier")
    }

    pub fn end_batch(&mut self) {
        self.add_barrier();
        if !self.stream.is_empty() && self.ends.back() != Some(&self.tail()) {
            self.ends.push_back(self.tail());
        }
    }

    pub fn finish(&mut self, mark: Position, image_bytes: u64) {
        self.finish = Some(Finish { mark, image_bytes, end: self.tail() });
    }

    pub(super) fn take(&mut self, limit_bytes: usize) -> Piece {
        let from = self.taken;
        let begins = self.marks.pop_front_if(|(mark, _)| *mark == from).map(|(_, extent)| extent);
        let next_mark = self.marks.front().map_or(self.tail(), |(mark, _)| *mark);
        let to = next_mark.min(Position(from.0 + limit_bytes as u64));
        let to = self.ends.pop_front_if(|end| *end <= to).unwrap_or(to);
        let bytes = self.stream.split_to((to.0 - from.0) as usize);
        self.taken = to;
        self.hurried &= !self.stream.is_empty();
        let finishes = self.finish.take_if(|finish| finish.mark <= from && finish.end <= to);
        if let Some(finish) = finishes
            && self.unfinished.take_if(|mark| *mark == finish.mark).is_some()
        {
            self.series.iter_mut().for_each(|series| series.add(finish.mark, to));
        }
        Piece { from, to, bytes, begins, finishes }
    }
}

/// Splits the first whole record off `stream`, and returns it and the rest.
pub(super) fn split_record(stream: &[u8]) -> Option<(&[u8], &[u8])> {
    postcard::take_from_bytes(stream).ok()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn room(size_mb: u64, quota_mb: u64) -> Option<Room> {
        Some(Room { size_bytes: size_mb << 20, quota_bytes: quota_mb << 20 })
    }

    #[test]
    fn a_store_that_fills_up_stops_new_work_and_gets_each_checkpoint_that_fits() {
        for ((size_mb, log_mb, image_mb), expected) in [
            ((760, 760, 400), (false, false)),
            ((770, 770, 400), (false, true)),
            ((600, 600, 600), (true, false)),
            ((640, 640, 600), (true, true)),
            ((1_800, 50, 10), (true, true)),
            ((1_800, 500, 300), (true, false)),
        ] {
            let size = LogSize { since_start_bytes: log_mb << 20, image_bytes: image_mb << 20 };
            let queue = Queue { size, room: room(size_mb, 2_048), ..Queue::default() };
            assert_eq!((queue.is_short_of_room(), queue.needs_checkpoint()), expected);
        }
    }

    #[test]
    fn a_state_that_has_outgrown_its_last_image_counts_at_its_new_size() {
        let size = LogSize { since_start_bytes: 24 << 20, image_bytes: 1 << 20 };
        let queue = |mb: u64| Queue {
            size,
            room: room(24, 32),
            state_bytes: Some(mb << 20),
            ..Queue::default()
        };
        assert!(!queue(2).is_short_of_room() && queue(2).needs_checkpoint());
        assert!(queue(9).is_short_of_room() && !queue(9).needs_checkpoint());
    }

    #[test]
    fn a_state_that_has_shrunk_gets_its_checkpoint_and_takes_payments_again() {
        let size = LogSize { since_start_bytes: 11 << 20, image_bytes: 11 << 20 };
        let queue =
            Queue { size, room: room(11, 16), state_bytes: Some(1 << 20), ..Queue::default() };
        assert!(!queue.is_short_of_room() && queue.needs_checkpoint());
    }

    #[test]
    fn past_half_the_quota_a_checkpoint_has_the_store_to_itself_a_step_at_a_time() {
        let (mut queue, checkpoint) = (Queue::default(), std::sync::Arc::new(Position(0)));
        (queue.room, queue.checkpoint) = (room(16, 32), std::sync::Arc::downgrade(&checkpoint));
        assert_eq!((queue.is_pressed_for_room(), queue.image_ration_bytes()), (false, None));
        queue.push(Packed::Short(b"record"));
        assert_eq!((queue.is_pressed_for_room(), queue.image_ration_bytes()), (true, Some(0)));
        queue.take(100);
        queue.room = room(17, 32);
        assert_eq!(queue.image_ration_bytes(), Some(128 << 10));
        queue.is_full = true;
        assert_eq!(queue.image_ration_bytes(), Some(0));
        queue.is_full = false;
        drop(checkpoint);
        assert!(!queue.is_pressed_for_room());
        queue.size.since_start_bytes = 17 << 20;
        assert!(queue.needs_checkpoint() && queue.is_pressed_for_room());
    }

    #[test]
    fn input_stops_as_soon_as_what_waits_would_not_fit() {
        let mut queue = Queue { room: room(30, 32), ..Queue::default() };
        queue.push(Packed::Short(&vec![0; 1_000_000]));
        assert!(!queue.is_pressed_for_room());
        queue.take(500_000);
        queue.push(Packed::Short(&vec![0; 50_000]));
        assert!(queue.is_pressed_for_room());
    }

    #[test]
    fn a_store_with_no_room_takes_input_until_it_has_turned_some_down() {
        let mut queue = Queue { room: room(32, 32), ..Queue::default() };
        assert!(!queue.is_pressed_for_room());
        queue.push(Packed::Short(b"record"));
        assert!(queue.is_pressed_for_room());
    }

    #[test]
    fn the_state_may_grow_by_what_fits_in_the_log_and_in_two_images() {
        for (size_mb, state_mb, spare_mb) in [(1, 1, 7), (14, 1, 4), (14, 7, 0), (9, 8, 0)] {
            let state_bytes = Some(state_mb << 20);
            let queue = Queue { room: room(size_mb, 32), state_bytes, ..Queue::default() };
            assert_eq!(queue.spare_state_bytes(), Some(spare_mb << 20));
        }
    }

    #[test]
    fn a_large_image_has_the_store_to_itself_from_the_start() {
        let size = LogSize { since_start_bytes: 13 << 20, image_bytes: 1 << 20 };
        for (state_mb, is_pressed) in [(4, false), (8, true)] {
            let state_bytes = Some(state_mb << 20);
            let queue = Queue { size, room: room(13, 32), state_bytes, ..Queue::default() };
            assert_eq!((queue.needs_checkpoint(), queue.is_pressed_for_room()), (true, is_pressed));
        }
    }

    #[test]
    fn hurrying_wakes_an_idle_holder_once_and_leaves_word_for_one_that_is_writing() {
        let mut queue = Queue::default();
        assert!(!queue.hurry() && !queue.hurried);
        queue.push(Packed::Short(b"first"));
        assert!(queue.hurry() && !queue.hurry());
        queue.take(100);
        queue.is_blocked = true;
        queue.push(Packed::Short(b"second"));
        assert!(!queue.hurry() && queue.hurried);
    }

    #[test]
    fn the_log_is_long_for_its_images_only_while_it_loads_quickly() {
        for (image_mb, limit_mb) in [(0, 16), (1, 16), (3, 36), (8, 96), (24, 96), (50, 200)] {
            let wants_checkpoint = |since_start_bytes| {
                let size = LogSize { since_start_bytes, image_bytes: image_mb << 20 };
                Queue { size, ..Queue::default() }.wants_checkpoint()
            };
            assert!(!wants_checkpoint(limit_mb << 20) && wants_checkpoint((limit_mb << 20) + 1));
        }
    }

    #[test]
    fn a_wanted_checkpoint_may_wait_only_while_the_log_loads_quickly_and_has_room() {
        for (image_mb, quota_mb, limit_mb) in
            [(3, 2048, 96), (3, 128, 36), (1, 256, 32), (50, 2048, 200)]
        {
            let queue = |since_start_bytes| {
                let size = LogSize { since_start_bytes, image_bytes: image_mb << 20 };
                Queue { size, room: room(0, quota_mb), ..Queue::default() }
            };
            assert!(!queue(limit_mb << 20).needs_checkpoint());
            assert!(queue((limit_mb << 20) + 1).needs_checkpoint());
        }
    }

    #[test]
    fn the_log_is_behind_while_a_whole_batch_waits() {
        let mut queue = Queue { batch_bytes: Some(100), ..Queue::default() };
        queue.push(Packed::Short(&[0; 98]));
        assert!(!queue.is_behind());
        queue.push(Packed::Short(&[]));
        assert!(queue.is_behind());
        queue.take(100);
        assert!(!queue.is_behind());
    }

    #[test]
    fn a_small_store_keeps_a_shorter_log() {
        let size = LogSize { since_start_bytes: 49 << 20, image_bytes: 8 << 20 };
        let within = |mb: u64| Queue { size, room: room(0, mb), ..Queue::default() };
        assert!(within(128).wants_checkpoint() && !within(2048).wants_checkpoint());
    }

    #[test]
    fn what_follows_the_end_of_a_batch_never_shares_one_with_what_came_before() {
        for (limit_bytes, expected) in [(100, &[6, 8][..]), (4, &[4, 6, 8]), (3, &[3, 6, 8])] {
            let mut queue = Queue::default();
            queue.push(Packed::Short(b"close"));
            queue.end_batch();
            queue.push(Packed::Short(b"b"));
            let ends =
                std::iter::from_fn(|| queue.has_work().then(|| queue.take(limit_bytes).to.0));
            assert_eq!(Vec::from_iter(ends), expected);
        }
    }
}
