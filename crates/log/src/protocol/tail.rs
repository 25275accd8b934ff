//! Following the log by reads and watches, which are hints.
//!
//! Any member may answer, however stale, and a watch may drop or repeat events. What they bring
//! is committed and is checked against the hash chain, but only a write proves it the latest.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use super::reader::{Found, Reader};
use super::{Answer, CallId, Description, Outbox, Pair, Request};
use crate::format::identity::Identity;
use crate::{Epoch, Error, Head, Sequence, Time, keys};

/// How long one member has to describe the log before the next is asked too.
const DESCRIBE_PATIENCE: Duration = Duration::from_millis(50);
/// After this long with no new head, the watched member may have stalled: ask another.
const QUIET: Duration = Duration::from_millis(300);
/// How long a member has to send a page before another is asked too,
const PAGE_PATIENCE: Duration = Duration::from_millis(500);
/// and the most that is added to that because the last page was slow.
const SLOW_PAGE_PATIENCE: Duration = Duration::from_secs(2);
const PAGE_BYTES: u64 = 4 << 20;
const PAGE_BATCHES: std::ops::RangeInclusive<u64> = 16..=4096;
/// Batches that a watch brings during a load are kept up to this, and otherwise read later.
const EARLY_BYTES: usize = 16 << 20;
/// The member on this host.
const NEAREST: usize = 0;
const RELOAD_DELAY: Duration = Duration::from_millis(500);

/// What a follower of the log sees, in the log's order.
#[derive(Clone, Debug)]
pub enum Observed {
    /// Forget all records: those that follow begin at a checkpoint's mark.
    Reset,
    /// A record from the earlier checkpoints that a partial one keeps. All come straight after a reset.
    /// Only their images count, and the record with which each partial checkpoint
    /// [began](crate::Log::begin_partial_checkpoint), which is also the last of these.
    Kept(Vec<u8>),
    /// A committed record.
    Record {
        /// The epoch that wrote it.
        epoch: Epoch,
        /// The batch that completed it.
        sequence: Sequence,
        /// Its bytes.
        bytes: Vec<u8>,
    },
    /// A committed head, after the records that it covers.
    Head(Head),
}

/// A read of batches that is under way.
struct Page {
    call: CallId,
    first: Sequence,
    sent: Time,
}

pub(crate) struct Tail {
    pub description: Description,
    pub observed: VecDeque<Observed>,
    /// Why the last load failed, until one succeeds.
    pub damage: Option<String>,
    pub identity: Identity,
    key: [u8; 32],
    members: usize,
    reader: Option<Reader>,
    /// The last head that the reader was checked against.
    verified: Option<Head>,
    unread: BTreeMap<Sequence, Vec<u8>>,
    unread_bytes: usize,
    /// The watch. Pages are asked of its member too.
    watch: Option<CallId>,
    describing: Vec<CallId>,
    next_member: usize,
    describe_at: Time,
    /// It outlasts the watch, whose news wait behind it on a slow link.
    page: Option<Page>,
    /// Pages that are no longer waited for, but are read if they come.
    late_pages: Vec<Page>,
    page_batches: u64,
    page_patience: Duration,
    /// Pages in a row that lacked the next batch.
    misses: u32,
    /// Whether pages are asked only of the nearest member.
    spares_link: bool,
}

impl Tail {
    pub fn new(cluster: &str, key: &[u8; 32], members: usize) -> Self {
        Self {
            description: Description::default(),
            observed: VecDeque::new(),
            damage: None,
            identity: Identity::new(cluster, key),
            key: *key,
            members,
            reader: None,
            verified: None,
            unread: BTreeMap::new(),
            unread_bytes: 0,
            watch: None,
            describing: Vec::new(),
            next_member: 0,
            describe_at: Time::default(),
            page: None,
            late_pages: Vec::new(),
            page_batches: *PAGE_BATCHES.start(),
            page_patience: PAGE_PATIENCE,
            misses: 0,
            spares_link: false,
        }
    }

    /// Whether every record up to the described head has been handed out.
    pub fn is_loaded(&self) -> bool {
        self.reader.is_some()
            && self.verified == self.description.head
            && self.description.is_whole()
    }

    /// Whether the load has reached a head, if not the newest.
    pub fn has_loaded(&self) -> bool {
        self.verified.is_some()
    }

    /// Whether it has yet to hear from the store, or to reach a head that the store has.
    pub fn is_loading(&self) -> bool {
        self.reader.is_none() || self.description.head.is_some() && !self.has_loaded()
    }

    /// The last batch read.
    pub fn sequence(&self) -> Sequence {
        Sequence(self.reader.as_ref().map_or(0, |reader| reader.next.0.saturating_sub(1)))
    }

    /// Whether a whole record has been read after this batch.
    pub fn has_record_after(&self, sequence: Sequence) -> bool {
        self.reader.as_ref().is_some_and(|reader| reader.recorded > sequence)
    }

    pub(super) fn found(&self) -> Found {
        self.reader.as_ref().unwrap_or(&Reader::new(&self.key, Sequence(1))).found()
    }

    /// Turns to `member`, which is known to have a newer head.
    pub fn catch_up_from(&mut self, now: Time, member: usize) {
        (self.next_member, self.describe_at) = (member, now);
    }

    /// Says whether the nearest member is fetching the same batches. Reading them from another would
    /// halve the link for both, and the quorum may be waiting for that member.
    pub fn spare_link(&mut self, spares_link: bool) {
        self.spares_link = spares_link;
    }

    fn may_read_from(&self, member: usize) -> bool {
        !self.spares_link || member == NEAREST
    }

    /// Forgets the log, because the store holds another.
    pub fn start_over(&mut self) {
        (self.reader, self.verified, self.watch, self.page) = (None, None, None, None);
        self.description = Description::default();
        self.describing.clear();
        self.late_pages.clear();
        self.unread.clear();
        (self.unread_bytes, self.misses) = (0, 0);
    }

    pub fn advance(&mut self, now: Time, outbox: &mut Outbox) {
        if let Some(page) = self.page.take_if(|page| now.since(page.sent) > self.page_patience) {
            self.page_patience *= 2;
            self.leave(now, page.call.to);
            self.late_pages.push(page);
        }
        if now >= self.describe_at {
            self.describing.push(outbox.send(self.next_member, Request::Read(keys::description())));
            self.next_member = (self.next_member + 1) % self.members;
            self.describe_at = now + DESCRIBE_PATIENCE;
        }
        if let (Some(reader), Some(head), Some(watch), None) =
            (&self.reader, &self.description.head, self.watch, &self.page)
            && reader.next <= head.sequence
        {
            if !self.may_read_from(watch.to) {
                return self.leave(now, watch.to);
            }
            let end = Sequence(reader.next.0 + self.page_batches);
            let read = Request::Read(keys::batch(reader.next)..keys::batch(end));
            self.page =
                Some(Page { call: outbox.send(watch.to, read), first: reader.next, sent: now });
        }
    }

    pub fn handle(
        &mut self,
        now: Time,
        call: CallId,
        answer: Answer,
        outbox: &mut Outbox,
    ) -> Result<(), Error> {
        let is_watch = self.watch == Some(call);
        let awaited = self.page.take_if(|page| page.call == call);
        let is_awaited = awaited.is_some();
        let page = awaited.or_else(|| self.late_pages.extract_if(.., |it| it.call == call).next());
        let is_description = self.describing.contains(&call);
        self.describing.retain(|other| *other != call);
        match (answer, page) {
            (Answer::Changed(pairs), _) if is_watch => self.handle_changes(now, pairs)?,
            (Answer::Read { pairs, .. }, Some(page)) => self.handle_page(now, page, pairs),
            (Answer::Read { revision, pairs }, _) if is_description => {
                let follow_it = self.handle_description(now, call.to, pairs)?;
                if follow_it {
                    let watch = Request::Watch { after_revision: revision };
                    self.watch = Some(outbox.send(call.to, watch));
                    self.read_on(now);
                }
            }
            (Answer::Failed, _) if is_watch || is_awaited => self.leave(now, call.to),
            _ => {}
        }
        Ok(())
    }

    /// Looks for another member to follow, unless the watch has moved on from `member` already.
    fn leave(&mut self, now: Time, member: usize) {
        if self.watch.is_none_or(|watch| watch.to == member) {
            (self.watch, self.describe_at) = (None, now);
        }
    }

    /// Returns whether to follow the member that answered from here on.
    fn handle_description(
        &mut self,
        now: Time,
        member: usize,
        pairs: Vec<Pair>,
    ) -> Result<bool, Error> {
        let known = self.description.head.clone();
        let its_head = pairs.iter().find(|(key, _)| key == keys::HEAD);
        let its_last = its_head.and_then(|(_, head)| Head::parse(head)).map(|head| head.sequence);
        for (key, value) in pairs {
            self.description.learn(&self.identity, &key, &value)?;
        }
        let start = self.description.head.as_ref().map_or(Sequence(1), |head| head.start);
        if !self.reader.as_mut().is_some_and(|reader| reader.can_go_on(start)) {
            (self.reader, self.verified) = (Some(Reader::new(&self.key, start)), None);
            self.misses = 0;
            self.observed.push_back(Observed::Reset);
        }
        // A member that has yet to get the next batch can neither send it nor show it to be lost.
        let last = self.description.head.as_ref().map(|head| head.sequence);
        let next = self.reader.as_ref().map(|reader| reader.next);
        if (its_last < next || !self.may_read_from(member)) && next <= last {
            return Ok(false);
        }
        self.describe_at = now + QUIET;
        Ok(self.watch.is_none() || self.description.head != known)
    }

    fn handle_changes(&mut self, now: Time, pairs: Vec<Pair>) -> Result<(), Error> {
        for (key, value) in pairs {
            match keys::sequence_of(&key) {
                Some(_) if self.unread_bytes > EARLY_BYTES => {}
                Some(sequence) => self.keep(sequence, value),
                None => {
                    self.description.learn(&self.identity, &key, &value)?;
                    self.read_on(now);
                }
            }
            if self.watch.is_none() {
                return Ok(());
            }
        }
        self.describe_at = if self.description.is_whole() { now + QUIET } else { now };
        Ok(())
    }

    fn handle_page(&mut self, now: Time, page: Page, pairs: Vec<Pair>) {
        let page_bytes: u64 = pairs.iter().map(|(_, value)| value.len() as u64).sum();
        let fitting =
            (pairs.len() as u64 * PAGE_BYTES / page_bytes.max(1)).min(self.page_batches * 4);
        self.page_batches = fitting.clamp(*PAGE_BATCHES.start(), *PAGE_BATCHES.end());
        if self.needs(page.first) {
            self.page_patience = PAGE_PATIENCE + (2 * now.since(page.sent)).min(SLOW_PAGE_PATIENCE);
        }
        for (key, value) in pairs {
            if let Some(sequence) = keys::sequence_of(&key) {
                self.keep(sequence, value);
            }
        }
        self.read_on(now);
        if !self.needs(page.first) {
            self.misses = 0;
            return;
        }
        // The batch was trimmed, which a fresh description will show, or this member is stale.
        self.misses += 1;
        self.leave(now, page.call.to);
        if self.misses as usize > 2 * self.members {
            self.give_up_load(now, format!("batch {} is missing", page.first));
        }
    }

    /// Whether `sequence` is the batch to read next.
    fn needs(&self, sequence: Sequence) -> bool {
        self.reader.as_ref().is_some_and(|reader| reader.next == sequence)
    }

    fn keep(&mut self, sequence: Sequence, value: Vec<u8>) {
        self.unread_bytes += value.len();
        self.unread_bytes -= self.unread.insert(sequence, value).map_or(0, |repeat| repeat.len());
    }

    /// Reads the batches at hand, as far as the head.
    fn read_on(&mut self, now: Time) {
        let (Some(reader), Some(head)) = (&mut self.reader, &self.description.head) else { return };
        while let Some(entry) = self.unread.first_entry()
            && *entry.key() <= reader.next.min(head.sequence)
        {
            let (sequence, value) = entry.remove_entry();
            self.unread_bytes -= value.len();
            if sequence == reader.next
                && let Err(damage) = reader.read(&value, &mut self.observed)
            {
                return self.give_up_load(now, damage);
            }
        }
        if reader.next <= head.sequence || self.verified.as_ref() == Some(head) {
            return;
        }
        if !reader.ends_at(head) {
            return self.give_up_load(now, "the head does not match the batches".into());
        }
        self.observed.push_back(Observed::Head(head.clone()));
        (self.verified, self.damage) = (Some(head.clone()), None);
        self.page_patience = PAGE_PATIENCE;
    }

    fn give_up_load(&mut self, now: Time, damage: String) {
        tracing::warn!(damage, "loading the log again, from another member");
        self.next_member =
            self.watch.map_or(self.next_member, |watch| (watch.to + 1) % self.members);
        self.start_over();
        (self.damage, self.describe_at) = (Some(damage), now + RELOAD_DELAY);
    }
}

#[cfg(test)]
mod tests;
