//! Taking clients' requests, and applying what is committed.

use std::ops::Range;

use bytes::Bytes;
use picket_kv::{Freshness, LARGEST_TXN_BYTES, Request, Response, Revision, Voters};
use raft::prelude::{Entry, Message, MessageType};

use super::Member;
use super::doubting::vouch;
use crate::command::Command;
use crate::frame::Body;
use crate::log::size_bytes;
use crate::{Call, ClientId, Damage, LogId, level_in};

impl Member {
    /// A client's request has come.
    pub fn handle_request(&mut self, call: Call, request: Request) {
        let is_empty = self.image().at().index == 0;
        match request {
            // The answer would have to wait for the disk, and another member's need not.
            Request::Write(_) | Request::Read(_, Freshness::Latest) if self.is_loading() => {
                self.clients.respond(call, Response::Failed);
            }
            Request::Write(txn) if txn.size_bytes() > LARGEST_TXN_BYTES => {
                self.clients.respond(call, Response::TooLarge);
            }
            Request::Write(txn) => {
                let quota = self.settings.quota_bytes;
                let room_bytes = if txn.may_use_reserve { quota } else { quota - quota / 8 };
                self.clients.add_write(call, txn, room_bytes);
            }
            // An empty disk must not pass for an empty store.
            Request::Read(_, Freshness::Local) | Request::Watch { .. } if is_empty => {
                self.clients.respond(call, Response::Failed);
            }
            Request::Read(range, Freshness::Local) => self.read(call, &range),
            Request::Read(range, Freshness::Latest) => {
                if let Some(context) = self.clients.add_read(call, range) {
                    self.node.read_index(context.into());
                }
            }
            Request::Watch { range, after } => self.watch(call, range, after),
            Request::Unwatch => {
                self.clients.end_watch(call.client);
                self.respond_with_status(call);
            }
            Request::Status => self.respond_with_status(call),
            Request::Lead => {
                if let Some(leader) = self.leader().filter(|leader| *leader != self.id()) {
                    self.send(leader, Body::Lead);
                }
                self.respond_with_status(call);
            }
        }
    }

    /// Changes [`Settings::quota_bytes`](crate::Settings::quota_bytes).
    pub fn set_quota(&mut self, bytes: u64) {
        self.settings.quota_bytes = bytes;
    }

    /// A client's connection has ended. Its writes may still commit.
    pub fn handle_client_gone(&mut self, client: ClientId) {
        self.clients.end_watch(client);
    }

    /// Raft drops a read for which it has no leader, or whose leader has committed nothing yet.
    pub(super) fn ask_leader_for_reads(&mut self) {
        if let Some(context) = self.clients.unanswered_read() {
            self.node.read_index(context.into());
        }
    }

    pub(super) fn takes_proposals(&self) -> bool {
        self.is_leader()
            && self.node.raft.lead_transferee.is_none()
            && self.syncing.unsynced_bytes() < self.settings.unsynced_bytes
    }

    pub(super) fn propose(&mut self, data: Bytes) {
        self.propose_under(self.voters(), data);
    }

    pub(super) fn propose_under(&mut self, voters: Voters, data: Bytes) {
        let Some((mut command, _)) = Command::decode(&data) else { return };
        vouch(&mut command.txn);
        let data = command.into_entry(
            self.settings.incarnation,
            level_in(Some(self.image()), &[]),
            voters,
        );
        let entries = vec![Entry { data, ..Entry::default() }].into();
        let (msg_type, from) = (MessageType::MsgPropose, self.node.raft.id);
        let proposal = Message { msg_type, from, entries, ..Message::default() };
        self.node.raft.step(proposal).expect("it takes proposals");
    }

    pub(super) fn send_writes(&mut self) {
        let Some(leader) = self.leader() else { return };
        let term = self.node.raft.term;
        let is_reachable = leader != self.id() && self.works_with(leader);
        while (is_reachable || self.takes_proposals())
            && let Some(data) = self.clients.send_write(term)
        {
            match is_reachable {
                true => self.send(leader, Body::Propose { term, data }),
                false => self.propose(data),
            }
        }
    }

    /// A committed entry is on a quorum's disks. This member's need not be one of them, so a slow disk
    /// holds up neither the leader's answers nor a follower's watchers.
    pub(super) fn apply_committed(&mut self) {
        let mut budget = self.apply_budget();
        while self.image().at().index < self.node.raft.raft_log.committed
            && budget > 0
            && let Some(entry) = self.node.store().entry(self.image().at().index + 1).cloned()
        {
            let applied = self.apply(&entry);
            if self.sound(applied).is_none() {
                return;
            }
            self.comparison.note(&self.node.store().applied);
            self.syncing.unsaved_bytes += size_bytes(&entry);
            budget = budget.saturating_sub(size_bytes(&entry));
        }
        self.follow_image();
        let image = self.image();
        let period_bytes = self.settings.save_every_bytes.max(image.size_bytes());
        if self.syncing.unsaved_bytes > period_bytes.min(self.settings.save_within_bytes) {
            self.syncing.hold_image(image.clone());
        }
        for (call, range) in self.clients.take_ready_reads(self.image().at().index) {
            self.read(call, &range);
        }
    }

    fn apply(&mut self, entry: &Entry) -> Result<(), Damage> {
        let image = &mut self.node.mut_store().applied;
        image.advance_to(LogId { term: entry.term, index: entry.index });
        self.clients.fail_writes_before(entry.term);
        if entry.data.is_empty() {
            return Ok(());
        }
        let (Command { tag, room_bytes, txn }, _) =
            Command::decode(&entry.data).ok_or(Damage::Entry(entry.index))?;
        let size_before = image.size_bytes();
        let response = image.apply(&txn, room_bytes)?;
        if response == Response::Committed {
            self.clients.announce(Revision(entry.index), &txn.puts);
        }
        let has_grown = image.size_bytes() > size_before && !txn.may_use_reserve;
        let has_shrunk = image.size_bytes() + 1_024 < size_before;
        self.is_full = response == Response::Full || (self.is_full && !has_grown && !has_shrunk);
        self.clients.finish_write(tag, response);
        Ok(())
    }

    fn read(&mut self, call: Call, range: &Range<String>) {
        if let Some(response) = self.sound(self.image().read(range)) {
            self.clients.respond(call, response);
        }
    }

    fn watch(&mut self, call: Call, range: Range<String>, after: Revision) {
        self.clients.end_watch(call.client);
        let Some(missed) = self.sound(self.image().changes(&range, after)).flatten() else {
            return self.clients.respond(call, Response::Failed);
        };
        if !missed.is_empty() {
            self.clients.respond(call, Response::Changed(missed));
        }
        self.clients.watch(call, range, after);
    }

    fn respond_with_status(&mut self, call: Call) {
        self.clients.respond(call, Response::Status(self.status()));
    }
}
