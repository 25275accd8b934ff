//! Every write commits only if the head is exactly the one that its writer knows.
//!
//! The head holds the epoch and is never the same twice. So a superseded writer cannot commit,
//! and of any number of copies of one write at most one does.

use std::ops::Range;

use picket_format::Level;
use picket_kv::Guard;
use picket_sabotage::sabotaged;

use super::Pair;
use crate::{Cause, Epoch, Head, HolderId, Release, Sequence, keys};

/// One transaction. There is no way to build one without the fence.
#[derive(Clone, Debug)]
#[non_exhaustive]
pub struct Txn {
    /// The head that the store must have, byte for byte, or `None` for an empty store.
    pub expected_head: Option<Vec<u8>>,
    /// What it puts, in order.
    pub puts: Vec<Pair>,
    /// The keys that it deletes.
    pub delete: Option<Range<String>>,
    /// Keys that must not exist.
    pub absent: Vec<String>,
    /// Whether it may use the room that a nearly full store keeps back.
    pub may_use_reserve: bool,
}

impl Txn {
    /// Puts `puts` if the head is `expected`, and leaves the head as it is.
    pub(crate) fn fenced(expected: Option<&Head>, puts: Vec<Pair>) -> Self {
        let expected_head = expected.map(|head| head.to_string().into());
        Self { expected_head, puts, delete: None, absent: Vec::new(), may_use_reserve: true }
    }

    /// Replaces `expected` by `next`. The head goes last, so that a watcher has the rest by then.
    ///
    /// If the store holds what would follow `expected`, then its head has gone back. Nothing commits,
    /// so nothing is written over.
    pub(crate) fn swap(expected: Option<&Head>, next: &Head, mut puts: Vec<Pair>) -> Self {
        if next.level > expected.map(|head| head.level).unwrap_or_default() {
            puts.push((keys::LEVEL.into(), next.level.to_string().into()));
        }
        puts.push((keys::HEAD.into(), next.to_string().into()));
        let (epoch, sequence) = expected.map_or((0, 0), |head| (head.epoch.0, head.sequence.0));
        let absent = vec![keys::batch(Sequence(sequence + 1)), keys::epoch(Epoch(epoch + 1))];
        Self { absent, ..Self::fenced(expected, puts) }
    }

    /// Keeps it from committing while the store says that it may have lost a write.
    pub(crate) fn forbid_doubt(&mut self) {
        if !sabotaged("doubt_unheeded") {
            self.absent.push(keys::DOUBT.into());
            let is_heeded = !sabotaged("weighed_doubt_unheeded");
            self.absent.extend(is_heeded.then(|| keys::DOUBT_WEIGHED.into()));
        }
    }

    /// Keeps it from committing unless the store's leader vouches that any loss would have been reported.
    pub(crate) fn forbid_gap(&mut self) {
        self.absent.extend((!sabotaged("gap_unheeded")).then(|| keys::REPORTS_DOUBT.into()));
    }

    /// Sets the store's notice apart from any later one. One copy commits at most. The head stays,
    /// since a new one would make a witness of an instance that has just started.
    pub(crate) fn weigh_doubt(head: &Head, round: u64) -> Self {
        let marks = [keys::DOUBT_WEIGHED.into(), keys::doubt_round(round)];
        Self {
            delete: Some(keys::only(keys::DOUBT)),
            absent: vec![keys::doubt_round(round)],
            ..Self::fenced(Some(head), marks.map(|key| (key, Vec::new())).into())
        }
    }

    /// Has it take away the notices up to that of `round`, and not commit after a later one.
    pub(crate) fn dispel_doubt(&mut self, round: u64) {
        self.delete = Some(keys::DOUBT.into()..keys::EPOCHS.into());
        if !sabotaged("later_doubt_dispelled") {
            self.absent.extend([keys::DOUBT.into(), keys::doubt_round(round + 1)]);
        }
    }

    /// Changes nothing that matters. Its commit proves that the store takes writes, and that
    /// `expected` was the latest head at some time after it was sent.
    pub(crate) fn probe(expected: Option<&Head>) -> Self {
        Self::fenced(expected, vec![(keys::PROBE.into(), Vec::new())])
    }

    /// Releases the lease in `head` if it is that of `dead`, a process that can no longer send.
    pub fn release_dead(head: &Head, dead: HolderId) -> Option<Self> {
        let released = Some(Release { cause: Cause::Crash, to: None, stop: None });
        (head.holder == dead && head.released.is_none())
            .then(|| Self::swap(Some(head), &Head { released, ..head.clone() }, Vec::new()))
    }

    /// Raises `head` to the oldest live level, if it is below that, and changes nothing else. It makes
    /// no witness: an instance that has joined at `head` has ended.
    pub(crate) fn raise_stopped(head: &Head) -> Option<Self> {
        let next = Head { level: Level::OLDEST_LIVE, ..head.clone() };
        (head.level < next.level).then(|| Self::swap(Some(head), &next, Vec::new()))
    }

    /// The same, as the store takes it.
    pub fn for_store(&self) -> picket_kv::Txn {
        let guard =
            Guard { key: keys::HEAD.into(), expected: self.expected_head.clone().map(Into::into) };
        let (guard, absent) = self.is_fenced().then(|| (guard, self.absent.clone())).unzip();
        picket_kv::Txn {
            guard,
            absent: absent.unwrap_or_default(),
            delete: self.delete.clone(),
            puts: self
                .puts
                .iter()
                .map(|(key, value)| (key.clone(), value.clone().into()))
                .collect(),
            may_use_reserve: self.may_use_reserve,
        }
    }

    /// Whether the store must compare the head. Only a sabotaged build ever says no.
    pub fn is_fenced(&self) -> bool {
        !(sabotaged("no_fence") && self.is_batch_of_even_epoch())
    }

    /// Odd epochs keep their fence: a resent write must not break a test's set-up, and a successor
    /// must not write over the damage.
    fn is_batch_of_even_epoch(&self) -> bool {
        let expected = self.expected_head.as_deref().and_then(Head::parse);
        expected.is_some_and(|head| head.epoch.0.is_multiple_of(2))
            && self.puts.iter().any(|(key, _)| key.starts_with(keys::BATCHES))
    }

    /// The bytes of the keys and values that it puts.
    pub fn size_bytes(&self) -> usize {
        self.puts.iter().map(|(key, value)| key.len() + value.len()).sum()
    }
}
