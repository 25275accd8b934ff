//! The writes that a leader makes by itself, by the rules of [`crate::doubt`].

use bytes::Bytes;
use picket_kv::{DOUBT_KEY, GAP_KEY, MemberId, REPORTS_DOUBT_KEY, Txn};
use raft::StateRole;
use raft::prelude::Message;
use raft::prelude::MessageType::{MsgAppend, MsgHeartbeat};

use super::Member;
use crate::doubt::{Doubts, Word};

impl Member {
    /// Whether this leader's notice has yet to clear it, or a member that it covers. A successor
    /// would count on that one, and give notice again.
    pub(super) fn is_clearing(&self) -> bool {
        let awaits = |peer: MemberId| {
            self.doubts.covers(peer)
                && self.is_seated(peer)
                && self.sessions.is_greeted(peer)
                && self.words[peer.index()].is_some_and(|word| !word.is_sure)
        };
        !self.recovery.is_sure() || self.others().iter().any(awaits)
    }

    /// Comes before `message` is stepped.
    pub(super) fn weigh(&mut self, peer: MemberId, word: Word, message: &Message) {
        if [MsgAppend, MsgHeartbeat].contains(&message.msg_type) {
            self.weigh_leader(word, message.term);
        } else if [StateRole::Candidate, StateRole::Leader].contains(&self.node.raft.state)
            && self.is_seated(peer)
        {
            self.doubts.handle_supporter(peer, word, &mut self.recovery);
        }
    }

    pub(super) fn weigh_leader(&mut self, word: Word, term: u64) {
        if term >= self.node.raft.term {
            Doubts::handle_leader(word, &mut self.recovery);
        }
    }

    /// Comes after every step, and before any client's write is proposed.
    pub(super) fn tend_doubt(&mut self) {
        if !self.is_leader() {
            self.has_declared = false;
            return self.doubts.handle_not_leading(self.node.raft.state == StateRole::Candidate);
        }
        self.record_reign();
        if self.doubts.is_notice_due(&self.recovery) {
            self.node.raft.abort_leader_transfer();
            let covers = self.peers().filter(|peer| self.sessions.is_greeted(peer));
            self.doubts.handle_notice(self.standing().last.index + 1, covers);
            self.put(DOUBT_KEY);
        }
        self.doubts.handle_commit(self.node.raft.raft_log.committed, &mut self.recovery);

        let all_report = self.others().iter().all(|peer| self.words[peer.index()].is_some());
        if all_report && !self.has_declared && !self.is_loading() && self.takes_proposals() {
            self.has_declared = true;
            if self.image().put_at(REPORTS_DOUBT_KEY).is_none() {
                self.put(REPORTS_DOUBT_KEY);
            }
        }
    }

    fn put(&mut self, key: &str) {
        let txn = Txn { puts: vec![(key.into(), Bytes::new())], ..Txn::default() };
        let data = self.clients.own_write(txn);
        self.propose(data);
    }
}

/// Answers a write that asks whether a loss would have been reported: see [`REPORTS_DOUBT_KEY`].
pub(super) fn vouch(txn: &mut Txn) {
    if let Some(key) = txn.absent.iter_mut().find(|key| *key == REPORTS_DOUBT_KEY) {
        *key = GAP_KEY.into();
    }
}
