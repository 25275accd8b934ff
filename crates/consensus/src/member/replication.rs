//! Driving raft-rs. A vote or an acknowledgement leaves only when the disk has what it promises.

use picket_kv::{MemberId, Members, Phase};
use picket_sabotage::sabotaged;
use raft::StateRole;
use raft::prelude::Message;
use raft::prelude::MessageType::{
    MsgAppend, MsgAppendResponse, MsgHeartbeat, MsgHeartbeatResponse, MsgReadIndex,
    MsgRequestPreVote, MsgRequestPreVoteResponse, MsgRequestVote, MsgRequestVoteResponse,
    MsgSnapshot, MsgTimeoutNow,
};

use super::Member;
use crate::change;
use crate::disk::{member_id, raft_id};
use crate::election::Awaited;
use crate::frame::{Body, RaftMessage};
use crate::lineage::{Descent, Origin};
use crate::log::{size_bytes, snapshot_at};
use crate::transfer::Part;
use crate::{Effect, Entry, HardState, Image, LogId, Write, WriteNumber};

impl Member {
    /// This write and all before it are on the disk.
    pub fn handle_synced(&mut self, number: WriteNumber) {
        self.syncing.finish(number);
        self.node.on_persist_ready(number.0);
        self.report_applied();
        self.count_early_votes();
        for (leader, part) in std::mem::take(&mut self.early_parts) {
            self.handle_part(leader, part);
        }
    }

    pub(super) fn count_early_votes(&mut self) {
        if self.syncing.is_idle() {
            for (voter, vote) in std::mem::take(&mut self.syncing.early_votes) {
                if self.works_with(voter) {
                    self.step(voter, vote);
                }
            }
        }
    }

    pub(super) fn step(&mut self, peer: MemberId, mut message: Message) {
        let theirs = LogId { term: message.log_term, index: message.index };
        let (kind, term) = (message.msg_type, message.term);
        let is_current = term >= self.node.raft.term;
        if is_current && [MsgAppend, MsgHeartbeat, MsgSnapshot].contains(&kind) {
            self.election.wait_for(Awaited::Heartbeat);
        }
        let is_allowed = match kind {
            MsgRequestVote | MsgRequestPreVote
                if !self.recovery.admits(theirs) && !sabotaged("no_floor_for_votes") =>
            {
                false
            }
            MsgRequestPreVote => self.considers_pre_vote(peer, term, theirs),
            // A candidate asks for votes while it syncs its own, and counts none before that.
            MsgRequestVoteResponse
                if is_current && (!self.syncing.is_idle() || self.spoils_election(peer)) =>
            {
                self.syncing.early_votes.retain(|(voter, _)| *voter != peer);
                return self.syncing.early_votes.push((peer, message));
            }
            MsgTimeoutNow => self.may_stand(),
            MsgReadIndex => self.is_leader(),
            MsgAppend if is_current && self.finds_fork(peer, &message) => false,
            MsgAppend => self.syncing.unsynced_bytes() < self.settings.unsynced_bytes,
            MsgAppendResponse | MsgHeartbeatResponse => {
                self.leading.hear_follower(peer);
                true
            }
            _ => true,
        };
        if !is_allowed {
            return;
        }
        if kind == MsgAppendResponse && self.is_leader() && self.spoils_quorum(peer) {
            // It then supports nothing, and nor does a rejection.
            if !message.reject {
                message.index = message.index.min(self.node.raft.raft_log.committed);
            }
        } else if [MsgAppendResponse, MsgRequestVoteResponse].contains(&kind)
            && self.voters().members().contains(peer)
        {
            self.void_rival_support(peer, kind == MsgRequestVoteResponse);
        }
        let vote = |raft: &raft::Raft<_>| (raft.term, raft.vote);
        let before = vote(&self.node.raft);
        // It fails only for messages that members do not send.
        _ = self.node.step(message);
        if kind != MsgSnapshot {
            self.follow_log();
        }
        self.tend_doubt();
        let raft = &self.node.raft;
        if vote(raft) != before
            && raft.leader_id == raft::INVALID_ID
            && raft.vote != raft::INVALID_ID
        {
            self.election.wait_for(Awaited::Outcome);
        }
    }

    pub(super) fn handle_part(&mut self, peer: MemberId, part: Part) {
        let term = part.term;
        if term < self.node.raft.term {
            return;
        }
        // Each image that waits for the disk is another copy of the store in memory. So no more of this
        // one is asked for yet.
        if self.syncing.is_installing() {
            self.early_parts.retain(|_| !part.is_first);
            return self.early_parts.push((peer, part));
        }
        self.send(peer, Body::NextPart);
        let Some(image) = self.receiving.take(part) else { return };
        self.early_image = None;
        match self.is_loading() && self.descent_of(&image) != Descent::Direct {
            true => self.early_image = Some((peer, term, image)),
            false => self.handle_image(peer, term, image),
        }
    }

    pub(super) fn handle_image(&mut self, peer: MemberId, term: u64, image: Image) {
        let mut message = Message { msg_type: MsgSnapshot, term, ..Message::default() };
        (message.from, message.to) = (raft_id(peer), self.node.raft.id);
        message.set_snapshot(snapshot_at(image.at(), self.voters()));
        // Entries that are committed but not yet applied must not be applied on top of the image.
        self.advance();
        let is_current = term >= self.node.raft.term && self.works_with(peer);
        if is_current && !self.refuses_image(peer, term, &image) {
            self.step(peer, message);
            self.advance_with(Some(image));
        }
    }

    pub(super) fn advance(&mut self) {
        self.advance_with(None);
    }

    fn advance_with(&mut self, mut arrived: Option<Image>) {
        while self.node.has_ready() && self.damage.is_none() {
            let mut ready = self.node.ready();
            let number = WriteNumber(ready.number());
            let image = (!ready.snapshot().is_empty())
                .then(|| arrived.take().expect("a snapshot is stepped with its image"));
            if let Some(image) = &image {
                self.install(image.clone());
            }
            self.node.mut_store().append(ready.entries());
            // A leader's messages leave before its own write, so that the syncs overlap.
            let early = ready.take_messages();
            let mut late = ready.take_persisted_messages();
            for read in ready.take_read_states() {
                self.clients.set_read_index(&read.request_ctx, read.index);
            }
            let write = ready.must_sync().then(|| {
                let raft = &self.node.raft;
                let (vote, commit) = (member_id(raft.vote), raft.raft_log.committed);
                self.syncing.begin(number, raft.term, ready.entries().iter().map(size_bytes).sum());
                if image.is_some() {
                    self.syncing.begin_installing(number);
                }
                let entries = ready.entries().iter().map(Entry::from).collect();
                Write { number, image, entries, hard: HardState { term: raft.term, vote, commit } }
            });
            self.node.advance_append_async(ready);
            let at_once: Vec<_> = late.extract_if(.., |it| promises_nothing(it)).collect();
            early.into_iter().chain(at_once).for_each(|message| self.send_raft(message));
            self.effects.extend(write.map(Effect::Write));
            late.into_iter().for_each(|message| self.syncing.hold(message));
            self.apply_committed();
            if self.syncing.is_idle() {
                self.node.on_persist_ready(number.0);
            }
            self.report_applied();
        }
    }

    fn install(&mut self, image: Image) {
        self.comparison.note(&image);
        self.clients.end_watches();
        self.clients.fail_writes_before(u64::MAX);
        self.syncing.discard_image();
        self.syncing.durable.last = self.syncing.durable.last.min(image.at());
        self.node.mut_store().install(image);
        self.follow_image();
        self.follow_log();
    }

    /// Lets go of all that waited for the disk.
    pub(super) fn release_synced(&mut self) {
        let (log, store) = (&self.node.raft.raft_log, self.node.store());
        if log.persisted >= store.base().index {
            let term = log.term(log.persisted).expect("the log holds it");
            self.syncing.durable.last = LogId { term, index: log.persisted };
        }
        let phase = self.phase();
        if !self.is_loading() {
            self.recovery.handle_durable(self.syncing.durable);
        }
        if phase != self.phase() {
            self.report();
        }
        while let Some(message) = self.syncing.pop_message() {
            self.send_raft(message);
        }
        self.effects.extend(self.syncing.pop_image().map(Effect::Save));

        let applied = self.node.raft.raft_log.applied.min(self.image().at().index);
        let kept_bytes = self.settings.kept_log_bytes;
        // A member that is being sent an image will need the entries after it.
        let needed_after = self.leading.oldest_image().unwrap_or(applied);
        self.node.mut_store().trim(applied.min(needed_after), kept_bytes);
        self.node.mut_store().trim(applied, kept_bytes.saturating_mul(8));
    }

    fn send_raft(&mut self, message: Message) {
        let to = member_id(message.to).expect("Raft tracks all five seats");
        if message.msg_type == MsgSnapshot {
            self.send_image(to);
        } else if self.leads(to) || self.works_with(to) && is_support(&message) {
            let author = self.author_before(&message).map(Origin::Author);
            self.send_with(to, Body::Raft(RaftMessage::pack(message)), author);
        }
    }

    /// To raft-rs, nothing is applied before it is on this member's own disk.
    pub(super) fn report_applied(&mut self) {
        let log = &self.node.raft.raft_log;
        let applied = self.image().at().index.min(log.persisted).max(log.applied);
        self.node.advance_apply_to(applied);
    }

    pub(super) fn may_stand(&self) -> bool {
        // raft-rs panics if it stands between taking a snapshot and hearing that it was applied.
        let log = &self.node.raft.raft_log;
        let is_installing = log.applied + 1 < log.first_index();
        let is_current = self.recovery.admits(self.standing().last)
            || (self.phase() != Phase::Asking && sabotaged("no_floor_for_standing"));
        let counts = change::counts(&self.voters(), self.id(), self.settings.generation);
        counts
            && is_current
            && self.recovery.may_lead()
            && !is_installing
            && !self.has_said_goodbye()
    }

    /// A member that hears its leader helps nobody to depose it. Of two that stand at once with
    /// equal logs, the lower number goes on. One that could commit nothing gets only one turn.
    fn considers_pre_vote(&mut self, peer: MemberId, term: u64, theirs: LogId) -> bool {
        let own = self.standing();
        if self.is_leader() || self.election.trusts_leader() {
            return false;
        }
        if term <= own.term || theirs < own.last {
            return true;
        }
        let could_win = |id, voters| self.pace_of(id, voters, Members::FIVE).is_some();
        let is_standing = self.node.raft.state == StateRole::PreCandidate;
        let goes_first = is_standing
            && (term, theirs) == (own.term + 1, own.last)
            && self.id() < peer
            && could_win(self.id(), self.voters());
        let is_hopeless = self.rosters[peer.index()].is_some_and(|it| !could_win(peer, it));
        if goes_first || is_hopeless && self.election.has_backed(peer) {
            return false;
        }
        if self.election.back(peer, term) {
            if is_standing {
                self.node.raft.become_follower(own.term, raft::INVALID_ID);
            }
            self.election.wait_for(Awaited::Outcome);
        }
        true
    }
}

/// What goes to a leader or a candidate. A member gives it to any, since its own roster may be the old one.
pub(super) fn is_support(message: &Message) -> bool {
    let votes = [MsgRequestVoteResponse, MsgRequestPreVoteResponse];
    votes.contains(&message.msg_type)
        || [MsgAppendResponse, MsgHeartbeatResponse, MsgReadIndex].contains(&message.msg_type)
}

/// These need not wait for the disk, so a slow disk does not make its member look dead.
fn promises_nothing(message: &Message) -> bool {
    match message.msg_type {
        MsgHeartbeatResponse | MsgRequestPreVote | MsgRequestPreVoteResponse | MsgReadIndex => true,
        MsgRequestVote => true,
        MsgAppendResponse if message.reject => true,
        // Made just before the lead was lost, and dropped for that.
        MsgSnapshot => true,
        _ => sabotaged("no_waiting_for_sync"),
    }
}
