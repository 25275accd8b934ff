//! A member never gives up its log for a leader's that contradicts it.
//!
//! Two disks can hold different histories after an override, or after old disks were put back. Raft
//! would take the leader's. But neither a term nor a majority tells which is the true one, so the
//! member stops with its disk as it is. Only an override has settled the matter: the disk is then
//! set aside, and so kept. So is one of which the leader's image [cannot tell](crate::lineage).

use bytes::Bytes;
use picket_kv::{GAP_KEY, MemberId, REPORTS_DOUBT_KEY};
use picket_sabotage::sabotaged;
use raft::prelude::MessageType::MsgAppend;
use raft::prelude::{Entry, Message};

use super::Member;
use crate::command::author;
use crate::disk::FOUNDING_TERM;
use crate::lineage::{Descent, Lineage, Origin, REIGNS_KEPT, Reign, UNRECORDED_KEY};
use crate::{Damage, Image, LogId};

/// Takes a store that goes on without some of its data past every term that the missing host has seen.
pub(super) const TERMS_SKIPPED: u64 = 1_000_000;

impl Member {
    /// The member whose log contradicts what this one has committed. Until a new session with it
    /// begins, this one takes no part in Raft.
    pub fn contradicted_by(&self) -> Option<MemberId> {
        self.contradicted_by
    }

    /// Comes before a leader proposes anything else.
    pub(super) fn record_reign(&mut self) {
        let (term, log) = (self.node.raft.term, self.node.store());
        if std::mem::replace(&mut self.recorded_term, term) == term {
            return;
        }
        let unsynced = self.node.raft.raft_log.unstable_entries();
        let stored_end = unsynced.first().map_or(self.standing().last.index + 1, |it| it.index);
        let stored = (log.base().index + 1..stored_end).filter_map(|index| log.entry(index));
        let entries = stored.chain(unsynced);
        let last_write = entries.clone().rfind(|entry| !entry.data.is_empty());
        let after = last_write.map_or(log.base().index, |entry| entry.index);
        let before = entries.map(|it| it.term).rfind(|it| *it < term).unwrap_or(log.base().term);
        let follows_old_leader = match last_write {
            Some(write) => write.term != before || author(&write.data).is_none(),
            None if before == FOUNDING_TERM => false,
            None => !matches!(Reign::of(before, self.image()), Ok(Some(_))),
        };
        let txn = Reign { term, leader: self.settings.incarnation, after }.record(self.image());
        if let Some(mut txn) = self.sound(txn) {
            if follows_old_leader && !sabotaged("old_leader_leaves_no_gap") {
                txn.puts.extend([GAP_KEY, UNRECORDED_KEY].map(|key| (key.into(), Bytes::new())));
            }
            let data = self.clients.own_write(txn);
            self.propose(data);
        }
    }

    /// Who made the entry that an append follows, if this member knows.
    pub(super) fn author_before(&mut self, message: &Message) -> Option<u64> {
        let term = Some(message.log_term).filter(|_| message.msg_type == MsgAppend)?;
        if term == self.recorded_term {
            return Some(self.settings.incarnation);
        }
        self.author_of(term)?
    }

    /// Who led `term` in this member's history, if it can tell. A leader of 0.5.0 has no number.
    fn author_of(&mut self, term: u64) -> Option<Option<u64>> {
        if let Some(reign) = self.sound(Reign::of(term, self.image()))? {
            return Some(Some(reign.leader));
        }
        let write = self.committed_writes().find(|entry| entry.term <= term)?;
        (write.term == term && !sabotaged("signatures_unread")).then(|| author(&write.data))
    }

    /// Those that the log holds, newest first.
    fn committed_writes(&self) -> impl Iterator<Item = &Entry> {
        let log = self.node.store();
        let indexes = log.base().index + 1..=self.node.raft.raft_log.committed;
        indexes.rev().filter_map(|index| log.entry(index)).filter(|entry| !entry.data.is_empty())
    }

    /// The author of an entry is not always known, so reports are compared too.
    pub(super) fn compare_reigns(&mut self, peer: MemberId, theirs: Option<Origin>) {
        let own = self.sound(Origin::of(self.image())).flatten();
        let differs = theirs.is_some() && theirs != own && !sabotaged("reigns_uncompared");
        self.has_other_reigns[peer.index()] = differs;
        if let (Some(Origin::Reigns(own, _)), Some(Origin::Reigns(theirs, _))) = (own, theirs)
            && differs
            && own == theirs
            && self.leader() == Some(peer)
        {
            self.refuse(peer, self.node.raft.term);
        }
    }

    /// Whether an append follows an entry of a term that another process led here.
    pub(super) fn finds_rival(
        &mut self,
        leader: MemberId,
        append: &Message,
        origin: Option<Origin>,
    ) -> bool {
        let Some(Origin::Author(author)) = origin else { return false };
        let own = self.author_of(append.log_term);
        let is_rival = own.is_some_and(|own| own != Some(author)) && !sabotaged("any_author");
        is_rival && append.term >= self.node.raft.term && self.refuse(leader, append.term)
    }

    /// Whether a leader's append is of another history than this member's.
    pub(super) fn finds_fork(&mut self, leader: MemberId, append: &Message) -> bool {
        let previous = LogId { term: append.log_term, index: append.index };
        let entries = append.entries.iter().map(|it| LogId { term: it.term, index: it.index });
        [previous].into_iter().chain(entries).any(|id| self.contradicts(id, append.term))
            && self.refuse(leader, append.term)
    }

    /// Whether the image of the leader of `term` may lack something that this member has.
    pub(super) fn refuses_image(&mut self, leader: MemberId, term: u64, image: &Image) -> bool {
        if sabotaged("image_overwrites_fork") {
            return false;
        }
        let descent = match image.at().index > self.node.raft.raft_log.committed {
            _ if self.contradicts(image.at(), term) => Descent::Forked,
            true => self.descent_of(image),
            // Raft takes no such image.
            false => return false,
        };
        let is_unproven = descent == Descent::Unknown
            || self.is_overridden(term) && image.at().index > self.standing().last.index;
        if descent == Descent::Forked {
            return self.refuse(leader, term);
        }
        self.damage = self.damage.take().or(is_unproven.then_some(Damage::Unproven));
        is_unproven
    }

    /// Whether a quorum of others have another state than this member, although the log is the same. A
    /// member with no entry of the term that the others' logs end in may be on another fork.
    pub(super) fn is_outvoted(&self) -> bool {
        let own = self.standing();
        let outvoting = self.reports().filter(|(peer, report)| {
            let shares_log = [own.last.term, report.standing.last.term] == [own.term; 2];
            self.comparison.differs_from(*peer)
                && report.agrees_with_quorum
                && (!self.has_other_reigns[peer.index()] || sabotaged("majority_decides_fork"))
                && (shares_log || sabotaged("majority_decides_fork"))
        });
        outvoting.count() >= self.members().quorum()
    }

    pub(super) fn descent_of(&mut self, image: &Image) -> Descent {
        let descent = Lineage::of(image).and_then(|theirs| {
            if self.is_loading() {
                return Ok(self.descent_by_last_write(image, &theirs).unwrap_or(Descent::Unknown));
            }
            // Between disks that are only founded, the generation decides.
            if !self.image().at().is_past_founding() {
                return Ok(Descent::Direct);
            }
            let by_reigns = theirs.descent_from(&Lineage::of(self.image())?, REIGNS_KEPT);
            Ok(by_reigns.and((self.settings.descent_by_keys)(image, self.image())?))
        });
        self.sound(descent).unwrap_or(Descent::Unknown)
    }

    /// The next reign's record would count what a leader of 0.5.0 wrote in between as this one's. So
    /// all members must have had a later release by the time of the write, and none that has
    /// gone back may have led since.
    fn descent_by_last_write(&self, image: &Image, theirs: &Lineage) -> Option<Descent> {
        let write = self.committed_writes().next()?;
        let is_kept = image.put_at(REPORTS_DOUBT_KEY)? <= write.index
            && image.put_at(UNRECORDED_KEY).is_none_or(|index| index <= write.index)
            && theirs.reigns.last()?.term == theirs.term
            && theirs.keeps(write.term, author(&write.data)?, write.index);
        is_kept.then_some(Descent::Direct)
    }

    /// Stops for the leader of `term`, which has another history.
    fn refuse(&mut self, leader: MemberId, term: u64) -> bool {
        if sabotaged("no_fork_check") {
            return false;
        }
        match self.is_overridden(term) || sabotaged("leader_decides_fork") {
            true => self.damage = Some(Damage::Forked),
            false => self.contradicted_by = Some(leader),
        }
        true
    }

    /// The missing host may have seen more terms than those that went on without it.
    fn is_overridden(&self, term: u64) -> bool {
        let last = self.standing().last;
        term >= last.term + TERMS_SKIPPED / 2 && last.index > 1
    }

    /// Whether the leader of `term` contradicts this member, if its log has this entry.
    fn contradicts(&self, id: LogId, term: u64) -> bool {
        let log = &self.node.raft.raft_log;
        // A write that was given up may have committed without this member's hearing of it.
        let through = if self.is_overridden(term) { log.last_index() } else { log.committed };
        match log.term(id.index) {
            _ if id.index > through => false,
            Ok(term) if id.index >= self.node.store().base().index && term != 0 => term != id.term,
            _ => id.term > log.term(log.committed).unwrap_or(u64::MAX),
        }
    }
}
