//! What the lab has seen of the store, and when.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

use picket_log::{Cause, Head, HolderId, Sequence};

use crate::{EpochSeen, Host, MemberId};

/// The result of a linearizable read: no batch after `sequence` was committed at `began`.
#[derive(Clone, Copy)]
pub(super) struct Bound {
    pub(super) began: Instant,
    pub(super) sequence: Sequence,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct MemberSeen {
    /// The start of the last linearizable read that it served, as only a caught-up voter does.
    pub(crate) served: Option<Instant>,
}

struct Lease {
    holder: HolderId,
    /// The holder's takeover on the lab's clock, late by the quickest commit.
    origin: Instant,
    /// When the holder sent its last renewal, counted from its takeover.
    renewed: Duration,
    released: Option<Cause>,
}

pub(crate) struct Timeline {
    pub(crate) epochs: Vec<EpochSeen>,
    pub(crate) members: picket_kv::PerMember<MemberSeen>,
    pub(crate) peak_store_bytes: u64,
    pub(crate) log_bytes: u64,
    pub(crate) framing_bytes: u64,
    /// One for each of `epochs`.
    leases: Vec<Lease>,
    pub(super) latest: Option<Head>,
    /// Bounds that the audit has not used yet.
    pub(super) bounds: VecDeque<Bound>,
    /// Batches that were committed more than once.
    pub(super) rewritten: BTreeSet<Sequence>,
    /// `rewritten` has all that were written over before this.
    pub(super) rewrites_known_until: Instant,
    /// The Raft term and the host of the last known leader.
    leader: Option<(u64, MemberId)>,
    last_read_began: Instant,
}

impl Timeline {
    /// `since` must be before anything that the audit will judge.
    pub(super) fn new(since: Instant) -> Self {
        Self {
            epochs: Vec::new(),
            members: Default::default(),
            peak_store_bytes: 0,
            log_bytes: 0,
            framing_bytes: 0,
            leases: Vec::new(),
            latest: None,
            bounds: VecDeque::new(),
            rewritten: BTreeSet::new(),
            rewrites_known_until: since,
            leader: None,
            last_read_began: since,
        }
    }

    pub(super) fn saw_head(&mut self, head: &Head, at: Instant) {
        let Ok(host) = head.host.parse::<Host>() else { return };
        let renewed = Duration::from_millis(head.renewed_ms);
        let origin = at.checked_sub(renewed).unwrap_or(at);
        let released = head.released.as_ref().map(|release| release.cause);
        match self.place_of(head) {
            Ok(index) => {
                let lease = &mut self.leases[index];
                lease.origin = lease.origin.min(origin);
                lease.renewed = lease.renewed.max(renewed);
                lease.released = lease.released.or(released);
            }
            Err(index) => {
                // An epoch that the reads skipped lies within the bounds of the one after it.
                let (committed_after, committed_by) = (self.epochs.get(index))
                    .map_or((self.last_read_began, at), |next| {
                        (next.committed_after, next.committed_by)
                    });
                let epoch = head.epoch.0;
                self.epochs.insert(index, EpochSeen { epoch, host, committed_after, committed_by });
                self.leases.insert(index, Lease { holder: head.holder, origin, renewed, released });
            }
        }
        if self.latest.as_ref().is_none_or(|latest| head.is_after(latest)) {
            self.latest = Some(head.clone());
        }
    }

    /// Where `epochs` has the term of `head`, or else where that belongs. A quorum of old disks can
    /// lose an epoch, whose number then has a second holder, after all that came before.
    fn place_of(&self, head: &Head) -> Result<usize, usize> {
        let same =
            || (0..self.epochs.len()).rev().filter(|&it| self.epochs[it].epoch == head.epoch.0);
        same().find(|&it| self.leases[it].holder == head.holder).ok_or_else(|| {
            match same().next() {
                Some(_) => self.epochs.len(),
                None => self
                    .epochs
                    .iter()
                    .rposition(|it| it.epoch < head.epoch.0)
                    .map_or(0, |it| it + 1),
            }
        })
    }

    /// Takes the result of a linearizable read. `known` is the latest head seen before it began.
    pub(super) fn read(
        &mut self,
        member: MemberId,
        began: Instant,
        known: Option<&Head>,
        head: Option<&Head>,
    ) {
        // A store that has gone back in time proves nothing about what was committed.
        if known.is_some_and(|known| head.is_none_or(|head| known.is_after(head))) {
            return;
        }
        self.members[member.index()].served = Some(began);
        if let Some(head) = head {
            self.saw_head(head, Instant::now());
        }
        // A slow read may end after a later one that already showed the next epoch.
        if began > self.last_read_began {
            self.last_read_began = began;
            self.bounds.extend(head.map(|head| Bound { began, sequence: head.sequence }));
        }
    }

    pub(super) fn saw_status(&mut self, status: &picket_kv::Status) {
        self.peak_store_bytes = self.peak_store_bytes.max(status.size_bytes);
        // Terms begin again in a store that was founded anew, so the last leader's word always counts.
        if let Some(leader) = status.leader
            && self
                .leader
                .is_none_or(|(term, host)| status.term >= term || host.index() == status.id.index())
        {
            self.leader = Some((status.term, leader));
        }
    }

    /// The store's leader, or its last one.
    pub(crate) fn store_leader(&self) -> Option<MemberId> {
        self.leader.map(|(_, host)| host)
    }

    /// When the holder of `epochs[index]` sent its last committed renewal, and why its lease was
    /// released, if it was.
    pub(crate) fn end_of(&self, index: usize) -> (Instant, Option<Cause>) {
        let Lease { origin, renewed, released, .. } = self.leases[index];
        (origin + renewed, released)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMBER: MemberId = MemberId::ARBITERS[0];

    fn head(epoch: u64, sequence: u64) -> Head {
        Head {
            level: picket_format::Level::NEWEST,
            epoch: picket_log::Epoch(epoch),
            host: format!("host-{epoch}"),
            holder: HolderId([0; 8]),
            sequence: Sequence(sequence),
            start: Sequence(1),
            lease_ms: 500,
            renewed_ms: 0,
            hash: Default::default(),
            released: None,
        }
    }

    #[test]
    fn a_stale_read_bounds_nothing() {
        let start = Instant::now();
        let mut timeline = Timeline::new(start);
        let began = start + Duration::from_millis(1);
        timeline.read(MEMBER, began, Some(&head(1, 9)), Some(&head(1, 8)));
        assert!(timeline.bounds.is_empty() && timeline.members[MEMBER.index()].served.is_none());
        timeline.read(MEMBER, began, Some(&head(1, 9)), Some(&head(1, 9)));
        assert_eq!(timeline.bounds[0].sequence, Sequence(9));
    }

    #[test]
    fn an_epoch_that_old_disks_lost_can_be_held_again() {
        let start = Instant::now();
        let mut timeline = Timeline::new(start);
        let holder = HolderId([1; 8]);
        let again = Head { host: "host-1".into(), holder, ..head(2, 2) };
        for head in [head(1, 1), head(2, 2), head(3, 3), again.clone(), head(3, 4), again] {
            timeline.saw_head(&head, start);
        }
        let holders = timeline.epochs.iter().map(|seen| (seen.epoch, seen.host.index() + 1));
        assert_eq!(Vec::from_iter(holders), [(1, 1), (2, 2), (3, 3), (2, 1)]);
    }

    #[test]
    fn an_epoch_that_the_reads_skipped_shares_the_bounds_of_the_next() {
        let start = Instant::now();
        let ms = |count| start + Duration::from_millis(count);
        let mut timeline = Timeline::new(start);
        timeline.read(MEMBER, ms(10), None, Some(&head(1, 1)));
        timeline.saw_head(&head(3, 3), ms(900));
        timeline.saw_head(&head(2, 2), ms(950));
        let bounds = |seen: &EpochSeen| (seen.epoch, seen.committed_after, seen.committed_by);
        let later: Vec<_> = timeline.epochs[1..].iter().map(bounds).collect();
        assert_eq!(later, [(2, ms(10), ms(900)), (3, ms(10), ms(900))]);
    }
}
