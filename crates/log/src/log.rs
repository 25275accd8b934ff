//! The application's side of an epoch.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock};

use picket_format::{ClusterLevel, Level};

use crate::format::head::is_host_name;
use crate::priority::Mutex;
use crate::protocol::queue::{Leave, Queue};
use crate::{
    Callback, Cause, Ended, Epoch, Extent, Gate, Position, Release, Stop, StopId, Takeover,
};

/// Keeps a halt's record within any store's limit on a request.
const LONGEST_REASON_BYTES: usize = 2_000;

/// Appends records under one epoch. Clones share the log, and any thread may use one.
#[derive(Clone)]
pub struct Log(Arc<Shared>);

struct Shared {
    epoch: Epoch,
    level: ClusterLevel,
    memory_survived: bool,
    follows_stop: bool,
    follows_stall: bool,
    gate: Gate,
    queue: Mutex<Queue>,
    gauges: Gauges,
    congested_from_bytes: usize,
    wake: Callback,
    ended: OnceLock<Ended>,
}

/// What workers ask at every turn. They need not take the queue's lock for it.
#[derive(Default)]
struct Gauges {
    congested: AtomicBool,
    store_slow: AtomicBool,
    short_of_room: AtomicBool,
    pressed_for_room: AtomicBool,
    /// Zero until the quota is known, and then one more than the figure.
    spare_state_bytes: AtomicUsize,
    /// As last given.
    state_bytes: AtomicU64,
}

/// The mark at which a checkpoint began. Dropping it abandons the checkpoint.
#[derive(Debug)]
pub struct Checkpoint(Arc<Position>);

impl Log {
    pub(crate) fn new(
        won: &Takeover,
        level: Level,
        follows_stall: bool,
        gate: Gate,
        congested_from_bytes: usize,
        wake: Callback,
    ) -> Self {
        Self(Arc::new(Shared {
            epoch: won.epoch,
            level: level.into(),
            memory_survived: won.memory_survived,
            follows_stop: won.cause == Cause::Stop,
            follows_stall,
            gate,
            queue: Mutex::default(),
            gauges: Gauges::default(),
            congested_from_bytes,
            wake,
            ended: OnceLock::new(),
        }))
    }

    pub(crate) fn with_queue<T>(&self, action: impl FnOnce(&mut Queue) -> T) -> T {
        let mut queue = self.0.queue.lock();
        let result = action(&mut queue);
        let is_long = queue.waiting_bytes() >= self.0.congested_from_bytes;
        let gauges = &self.0.gauges;
        gauges.congested.store(is_long || queue.is_full, SeqCst);
        gauges.store_slow.store(queue.is_store_slow, Relaxed);
        gauges.short_of_room.store(queue.is_short_of_room(), Relaxed);
        gauges.pressed_for_room.store(queue.is_pressed_for_room(), Relaxed);
        gauges.spare_state_bytes.store(queue.spare_state_bytes().map_or(0, |it| it + 1), Relaxed);
        result
    }

    pub(crate) fn set_ended(&self, ended: Ended) {
        self.0.ended.get_or_init(|| ended);
    }

    /// The epoch held.
    pub fn epoch(&self) -> Epoch {
        self.0.epoch
    }

    /// The format level that has committed. Append nothing that needs a higher one.
    pub fn level(&self) -> &ClusterLevel {
        &self.0.level
    }

    /// Has the next write raise the cluster's [level](Self::level), for good. Every process of the
    /// cluster that reads less then stops.
    pub fn raise_level(&self, to: Level) {
        assert!(to <= Level::NEWEST, "no successor of this release could read the head");
        self.with_queue(|queue| queue.wanted_level = queue.wanted_level.max(to));
    }

    /// False if the store's members restarted with only their disks to speak for the log, and those
    /// may be old. An application that must act on this records it in its first
    /// append: later holders are told true again once that has committed.
    pub fn memory_survived(&self) -> bool {
        self.0.memory_survived
    }

    /// Whether this epoch ends a planned stop.
    pub fn follows_stop(&self) -> bool {
        self.0.follows_stop
    }

    /// Whether the last holder's lease ran out on a host that kept running. It is only a hint.
    pub fn follows_stall(&self) -> bool {
        self.0.follows_stall
    }

    /// The gate for this epoch's output.
    pub fn gate(&self) -> Gate {
        self.0.gate.clone()
    }

    /// Adds one record of any size, which a successor gets whole or not at all. It never blocks,
    /// and the record is sent within about 20 ms. Records commit in the order of their positions.
    pub fn append(&self, record: &[u8]) -> Position {
        let record = record.into();
        self.with_queue(|queue| queue.push(record))
    }

    /// As [`append`](Self::append), and no later batch is sent until the one that ends this record has committed.
    /// So if it commits ahead of a notice of doubt, it is in the last batch that does.
    pub fn append_barrier(&self, record: &[u8]) -> Position {
        let record = record.into();
        self.with_queue(|queue| {
            queue.push(record);
            queue.add_barrier();
            queue.tail()
        })
    }

    /// Sends what was appended now, because output waits for it.
    pub fn hurry(&self) {
        if self.with_queue(Queue::hurry) {
            (self.0.wake)();
        }
    }

    /// As [`hurry`](Self::hurry), and lets what was appended use the room that a full store keeps
    /// back. Only for records that protect funds. Returns the position of the last one.
    pub fn insist(&self) -> Position {
        let tail = self.with_queue(|queue| {
            queue.vital_to = queue.tail();
            queue.vital_to
        });
        self.hurry();
        tail
    }

    /// Keeps what is appended from now on out of the batch that takes the last append. It is then sent
    /// only after that one has committed.
    pub fn end_batch(&self) {
        self.with_queue(Queue::end_batch);
    }

    /// The position of the last append.
    pub fn tail(&self) -> Position {
        self.0.queue.lock().tail()
    }

    /// Whether the store is falling behind, or full. Stop taking in work while it is: nothing else bounds
    /// the queue. The gate's subscribers are woken when it ends.
    pub fn is_congested(&self) -> bool {
        self.0.gauges.congested.load(SeqCst)
    }

    /// Whether a whole batch waits already. More records then commit no sooner for being appended
    /// now, and only delay what follows them.
    pub fn is_behind(&self) -> bool {
        self.0.queue.lock().is_behind()
    }

    /// Whether a recent commit took too long for the usual lease.
    pub fn is_store_slow(&self) -> bool {
        self.0.gauges.store_slow.load(Relaxed)
    }

    /// Whether the store is nearly full. Take on nothing new while it is: the room that is left is
    /// for finishing what was begun, and for on-chain work.
    pub fn is_short_of_room(&self) -> bool {
        self.0.gauges.short_of_room.load(Relaxed)
    }

    /// Whether the room that is left is needed for what waits, or to finish a checkpoint. Read no
    /// input while it is.
    pub fn is_pressed_for_room(&self) -> bool {
        self.0.gauges.pressed_for_room.load(Relaxed)
    }

    /// While the log [is pressed for room](Self::is_pressed_for_room): the bytes of images to append
    /// now, whatever their usual pace.
    pub fn image_ration_bytes(&self) -> Option<usize> {
        self.0.queue.lock().image_ration_bytes()
    }

    /// By how much the state may grow now, once the quota is known.
    pub fn spare_state_bytes(&self) -> Option<usize> {
        self.0.gauges.spare_state_bytes.load(Relaxed).checked_sub(1)
    }

    /// Says how large the state is now, which a checkpoint must have room for.
    pub fn set_state_bytes(&self, bytes: u64) {
        let given = &self.0.gauges.state_bytes;
        if given.swap(bytes, Relaxed) != bytes {
            self.with_queue(|queue| queue.state_bytes = Some(given.load(Relaxed)));
        }
    }

    /// Whether the log since its start has grown long for the size of the last checkpoint's images.
    pub fn wants_checkpoint(&self) -> bool {
        self.0.queue.lock().wants_checkpoint()
    }

    /// Whether the log is so long that a checkpoint must not wait for a quiet moment.
    pub fn needs_checkpoint(&self) -> bool {
        self.0.queue.lock().needs_checkpoint()
    }

    /// Marks a point from which a later load may start. Append an image of everything after it,
    /// at any pace, and then finish the checkpoint.
    pub fn begin_checkpoint(&self) -> Checkpoint {
        self.with_queue(|queue| self.mark(queue, Extent::Whole))
    }

    /// Whether this holder's latest checkpoint is finished, so that the next can keep it.
    pub fn may_checkpoint_partly(&self) -> bool {
        self.0.queue.lock().may_be_partial()
    }

    /// The checkpoint that is due sooner than [`wants_checkpoint`](Self::wants_checkpoint) says,
    /// given the bytes of images that a partial one could leave out.
    pub fn next_checkpoint(&self, unchanged_bytes: u64) -> Option<Extent> {
        self.0.queue.lock().next_in_series(unchanged_bytes)
    }

    /// Begins a checkpoint that keeps the one before, if it [may](Self::may_checkpoint_partly). The
    /// record `outdated` must name all that has changed since that one's mark, and only that needs an image.
    pub fn begin_partial_checkpoint(&self, outdated: &[u8]) -> Checkpoint {
        let record = outdated.into();
        self.with_queue(|queue| {
            let checkpoint = self.mark(queue, Extent::Partial);
            queue.push(record);
            checkpoint
        })
    }

    fn mark(&self, queue: &mut Queue, extent: Extent) -> Checkpoint {
        let mark = Arc::new(queue.mark(extent));
        queue.checkpoint = Arc::downgrade(&mark);
        Checkpoint(mark)
    }

    /// Says that the records since the mark rebuild the whole state, with those that it keeps. Once they
    /// are committed all others are deleted, so whatever has no image by now is lost. A whole checkpoint
    /// would take `image_bytes`.
    pub fn finish_checkpoint(&self, checkpoint: Checkpoint, image_bytes: u64) {
        self.with_queue(|queue| queue.finish(*checkpoint.0, image_bytes));
    }

    /// Parks, then releases the lease. The host named `to` has a second to go first.
    /// Returns at once; see [`wait_ended`](Self::wait_ended).
    pub fn hand_over(&self, cause: Cause, to: Option<&str>) {
        assert_ne!(cause, Cause::Halt, "a halt needs its reason: use Log::halt");
        let to = to.filter(|to| is_host_name(to)).map(str::to_owned);
        self.release(Release { cause, to, stop: None });
    }

    /// Parks, then releases the lease to nobody until an operator [starts](crate::protocol::stop) the
    /// log again. No other holder may ever be given `id`. Returns at once.
    pub fn stop(&self, id: StopId) {
        let stop = Some(Stop { id, is_confirmed: false, ticket: None });
        self.release(Release { cause: Cause::Stop, to: None, stop });
    }

    fn release(&self, release: Release) {
        self.leave(Leave { release, halt_reason: None, evidence: None });
    }

    /// Parks, and stops every host until an operator clears the halt. Returns at once.
    pub fn halt(&self, reason: &str) {
        self.leave_halting(reason, None);
    }

    /// For proof that this instance's state is old. It parks for good at once, but halts the others
    /// only if the latest committed state [lacks](crate::Replica::lacks) `evidence` too.
    pub fn halt_if_current(&self, reason: &str, evidence: Vec<u8>) {
        self.leave_halting(reason, Some(evidence));
    }

    fn leave_halting(&self, reason: &str, evidence: Option<Vec<u8>>) {
        let reason = reason[..reason.floor_char_boundary(LONGEST_REASON_BYTES)].to_owned();
        let release = Release { cause: Cause::Halt, to: None, stop: None };
        self.leave(Leave { release, halt_reason: Some(reason), evidence });
    }

    /// The first request stands, unless a later one outranks it.
    fn leave(&self, leave: Leave) {
        let mut queue = self.0.queue.lock();
        if queue.leave.as_ref().is_none_or(|earlier| leave.rank() > earlier.rank()) {
            queue.leave = Some(leave);
            drop(queue);
            (self.0.wake)();
        }
    }

    /// Blocks until the epoch is over. The process must then exit: its memory holds state that
    /// was never committed.
    pub fn wait_ended(&self) -> Ended {
        self.0.ended.wait().clone()
    }
}
