//! The writes that are on their way to the disk, and what waits for them.

use std::collections::VecDeque;

use picket_kv::MemberId;
use raft::prelude::Message;

use crate::disk::raft_id;
use crate::recovery::Standing;
use crate::settings::{SECOND, Ticks};
use crate::{Image, WriteNumber};

struct Unsynced {
    number: WriteNumber,
    term: u64,
    size_bytes: u64,
}

pub(super) struct Syncing {
    /// A term and a log that the disk is sure to have reached.
    pub durable: Standing,
    /// How much has been applied since the last image was saved or installed.
    pub unsaved_bytes: u64,
    /// Votes that have come before this member's own is synced.
    pub early_votes: Vec<(MemberId, Message)>,
    unsynced: VecDeque<Unsynced>,
    unsynced_bytes: u64,
    messages: VecDeque<(WriteNumber, Message)>,
    image: Option<(WriteNumber, Image)>,
    /// The write that brought the last image of a leader's.
    installed_by: Option<WriteNumber>,
    /// The time since a sync last ended, or since the disk was last idle.
    waited: Ticks,
    last_sync: Ticks,
}

impl Syncing {
    pub fn new(durable: Standing) -> Self {
        Self {
            durable,
            unsaved_bytes: 0,
            early_votes: Vec::new(),
            unsynced: VecDeque::new(),
            unsynced_bytes: 0,
            messages: VecDeque::new(),
            image: None,
            installed_by: None,
            waited: 0,
            last_sync: 0,
        }
    }

    pub fn begin(&mut self, number: WriteNumber, term: u64, size_bytes: u64) {
        if self.is_idle() {
            self.waited = 0;
        }
        self.unsynced_bytes += size_bytes;
        self.unsynced.push_back(Unsynced { number, term, size_bytes });
    }

    pub fn begin_installing(&mut self, number: WriteNumber) {
        self.installed_by = Some(number);
    }

    /// Whether a leader's image has yet to reach the disk.
    pub fn is_installing(&self) -> bool {
        self.installed_by >= Some(self.oldest())
    }

    pub fn finish(&mut self, number: WriteNumber) {
        while let Some(write) = self.unsynced.pop_front_if(|write| write.number <= number) {
            self.unsynced_bytes -= write.size_bytes;
            self.durable.term = write.term;
        }
        // A sync that happens to span one tick is not a slow one.
        self.last_sync = std::mem::take(&mut self.waited).saturating_sub(1);
    }

    pub fn tick(&mut self) {
        self.waited = self.waited.saturating_add(1);
        // One stall must not slow every election until the next write.
        if self.is_idle() {
            self.last_sync = self.last_sync.min(SECOND);
        }
    }

    /// How long the last sync took, or the one under way if that is longer.
    pub fn sync_ticks(&self) -> Ticks {
        self.last_sync.max(if self.is_idle() { 0 } else { self.waited.saturating_sub(1) })
    }

    pub fn is_idle(&self) -> bool {
        self.unsynced.is_empty()
    }

    pub fn unsynced_bytes(&self) -> u64 {
        self.unsynced_bytes
    }

    /// Keeps `message` until every write begun so far is synced.
    pub fn hold(&mut self, message: Message) {
        self.messages.push_back((self.latest(), message));
    }

    /// Keeps `image` likewise, so that the disk never has an image that is ahead of its log.
    pub fn hold_image(&mut self, image: Image) {
        (self.image, self.unsaved_bytes) = (Some((self.latest(), image)), 0);
    }

    pub fn discard_image(&mut self) {
        (self.image, self.unsaved_bytes) = (None, 0);
    }

    pub fn discard_messages(&mut self, peer: MemberId) {
        self.messages.retain(|(_, message)| message.to != raft_id(peer));
        self.early_votes.retain(|(voter, _)| *voter != peer);
    }

    pub fn pop_message(&mut self) -> Option<Message> {
        let oldest = self.oldest();
        Some(self.messages.pop_front_if(|(write, _)| *write < oldest)?.1)
    }

    pub fn pop_image(&mut self) -> Option<Image> {
        let oldest = self.oldest();
        Some(self.image.take_if(|(write, _)| *write < oldest)?.1)
    }

    fn latest(&self) -> WriteNumber {
        self.unsynced.back().map(|write| write.number).unwrap_or_default()
    }

    fn oldest(&self) -> WriteNumber {
        self.unsynced.front().map_or(WriteNumber(u64::MAX), |write| write.number)
    }
}
