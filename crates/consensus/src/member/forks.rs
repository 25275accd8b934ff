//! A member never gives up its log for a leader's that contradicts it.
//!
//! Two disks can hold different histories after an override, or after old disks were put back. Raft
//! would take the leader's. But neither a term nor a majority tells which is the true one, so the
//! member stops with its disk as it is. Only an override has settled the matter: the disk is then
//! set aside, and so kept.

use picket_kv::MemberId;
use picket_sabotage::sabotaged;
use raft::prelude::Message;
use raft::prelude::MessageType::MsgSnapshot;

use super::Member;
use crate::{Damage, LogId};

/// Takes a store that goes on without some of its data past every term that the missing host has seen.
pub(super) const TERMS_SKIPPED: u64 = 1_000_000;

impl Member {
    /// The member whose log contradicts what this one has committed. Until a new session with it
    /// begins, this one takes no part in Raft.
    pub fn contradicted_by(&self) -> Option<MemberId> {
        self.contradicted_by
    }

    /// Whether a leader's append or image is of another history than this member's.
    pub(super) fn finds_fork(&mut self, leader: MemberId, message: &Message) -> bool {
        let (last, image) = (self.standing().last, message.get_snapshot().get_metadata());
        // The missing host may have seen more terms than those that went on without it.
        let is_overridden = message.term >= last.term + TERMS_SKIPPED / 2 && last.index > 1;
        // A write that was given up may have committed without this member's hearing of it.
        let through = if is_overridden { last.index } else { self.node.raft.raft_log.committed };
        let is_fork = if message.msg_type == MsgSnapshot {
            let may_lack_ours = is_overridden && image.index > last.index;
            let end = LogId { term: image.term, index: image.index };
            (may_lack_ours || self.contradicts(end, through)) && !sabotaged("image_overwrites_fork")
        } else {
            let previous = LogId { term: message.log_term, index: message.index };
            let entries = message.entries.iter().map(|it| LogId { term: it.term, index: it.index });
            [previous].into_iter().chain(entries).any(|id| self.contradicts(id, through))
        };
        if !is_fork || sabotaged("no_fork_check") {
            return false;
        }
        match is_overridden || sabotaged("leader_decides_fork") {
            true => self.damage = Some(Damage::Forked),
            false => self.contradicted_by = Some(leader),
        }
        true
    }

    /// Whether both others have another state than this member, although the log is the same. A
    /// member with no entry of the term that the others' logs end in may be on another fork.
    pub(super) fn is_outvoted(&self) -> bool {
        let own = self.standing();
        let outvoting = self.reports().filter(|(peer, report)| {
            let shares_log = [own.last.term, report.standing.last.term] == [own.term; 2];
            self.comparison.differs_from(*peer)
                && report.agrees_with_third
                && (shares_log || sabotaged("majority_decides_fork"))
        });
        outvoting.count() == 2
    }

    /// Whether a log with this entry differs from this member's, as far as the index `through`.
    fn contradicts(&self, id: LogId, through: u64) -> bool {
        let log = &self.node.raft.raft_log;
        match log.term(id.index) {
            _ if id.index > through => false,
            Ok(term) if id.index >= self.node.store().base().index && term != 0 => term != id.term,
            _ => id.term > log.term(log.committed).unwrap_or(u64::MAX),
        }
    }
}
