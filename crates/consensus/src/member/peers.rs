//! Sessions with the other members, and what passes on them beside Raft.

use picket_kv::{MemberId, Members, PerMember, Phase};
use picket_sabotage::sabotaged;
use raft::Progress;
use raft::prelude::Message;
use raft::prelude::MessageType::MsgHeartbeat;

use super::Member;
use super::replication::is_support;
use crate::comparison::Sample;
use crate::disk::{member_id, raft_id};
use crate::doubt::Word;
use crate::frame::{Body, Missing, Report, Sender};
use crate::lineage::Origin;
use crate::recovery::Reply;
use crate::{CrashVector, Damage, Effect, Frame, SessionId};

impl Member {
    /// A connection with `peer` is up, and replaces any other. Its number must be above zero.
    /// Returns `false` if a later one is up already. No effect that was polled before this call may
    /// be sent on it, and each that is polled after it must be.
    pub fn handle_connected(&mut self, peer: MemberId, session: SessionId) -> bool {
        if peer == self.id() || !self.sessions.open(peer, session) {
            return false;
        }
        if !sabotaged("no_ending_sessions") {
            self.node.raft.msgs.retain(|message| message.to != raft_id(peer));
            self.syncing.discard_messages(peer);
            self.effects.retain(|effect| !matches!(effect, Effect::Send(to, _) if *to == peer));
        }
        if !sabotaged("no_voiding_acks") {
            self.void_acknowledgements(peer);
        }
        if !sabotaged("vote_outlives_session") && self.is_named() {
            self.void_vote(peer);
        }
        self.pacts.handle_session(peer);
        self.doubts.handle_session(peer);
        self.comparison.forget(peer);
        self.early_parts.retain(|(leader, _)| *leader != peer);
        self.early_image.take_if(|(leader, ..)| *leader == peer);
        self.contradicted_by.take_if(|leader| *leader == peer);
        self.effects.push(Effect::Send(peer, Frame(Body::Hello, self.sender_for(peer), None)));
        true
    }

    /// A connection has ended.
    pub fn handle_disconnected(&mut self, peer: MemberId, session: SessionId) {
        if self.sessions.close(peer, session) {
            self.leading.stop_sending(peer);
            if member_id(self.node.raft.leader_id) == Some(peer) {
                self.election.lose_leader();
            }
        }
    }

    /// More of a long frame has come. A leader's heartbeats wait behind it, so this stands for one,
    /// unless the frame takes seconds and the rest could commit without that leader.
    pub fn handle_progress(&mut self, peer: MemberId, session: SessionId) {
        let is_heard = self.sessions.is_greeted(peer) && self.sessions.hear(peer, session);
        let raft = &self.node.raft;
        if is_heard && raft.leader_id == raft_id(peer) && self.works_with(peer) {
            let rest = self.heard().without(peer);
            if self.pace_of(self.id(), self.voters(), rest).is_some()
                && self.election.gives_up_on(peer, self.now)
            {
                return;
            }
            let (msg_type, from, to, term) = (MsgHeartbeat, raft.leader_id, raft.id, raft.term);
            self.step(peer, Message { msg_type, from, to, term, ..Message::default() });
        }
    }

    /// A frame has come. Those of one session must come in order, with none left out.
    pub fn handle_frame(&mut self, peer: MemberId, session: SessionId, frame: Frame) {
        let Frame(body, sender, origin) = frame;
        self.election.note_whole_frame(peer);
        let (word, vector) = match sender {
            _ if self.is_of_other_founding(&sender) => return,
            Sender::Unknown => return,
            Sender::OfThree(word) => (word, CrashVector::default()),
            Sender::Named(word, vector, ..) => (word, vector),
        };
        let (generation, voters) = sender.seat();
        if self.damage.is_some()
            || !self.pacts.meet_machine(peer, generation)
            || !self.sessions.hear(peer, session)
        {
            return;
        }
        if matches!(sender, Sender::Named(..)) {
            self.name_process();
        }
        (self.generations[peer.index()], self.rosters[peer.index()]) = (generation, Some(voters));
        let may_follow = self.recovery.may_follow(&voters);
        (self.words[peer.index()], self.vectors[peer.index()]) = (Some(word), vector);
        if self.vectors[self.id().index()].meet(peer, vector.of(peer), matches!(body, Body::Hello))
        {
            self.pacts.handle_successor(peer);
        }
        match body {
            Body::Hello => {
                self.recovery.handle_greeting(peer);
                self.ask();
                self.report();
                self.node.ping();
            }
            Body::Ask(question) => {
                let answer = self.recovery.answer(question, self.standing(), self.pacts.held(peer));
                self.send(peer, Body::Tell(answer));
            }
            Body::Tell(answer) => {
                self.handle_answer(Reply { from: peer, answer, word, vector, generation, voters })
            }
            Body::Report(report) => {
                self.compare_reigns(peer, origin);
                self.handle_report(peer, report, word);
            }
            // Nobody would ask for that part again.
            Body::NextPart if !self.works_with(peer) => self.void_acknowledgements(peer),
            _ if !self.works_with(peer) => {}
            Body::Raft(message) => {
                if let Some(message) = message.unpack(peer, self.id())
                    && if is_support(&message) { self.is_seated(peer) } else { may_follow }
                    && !self.finds_rival(peer, &message, origin)
                {
                    self.weigh(peer, word, &message);
                    self.step(peer, message);
                }
            }
            Body::Propose { term, data } => {
                if term == self.node.raft.term && self.takes_proposals() && self.is_seated(peer) {
                    self.propose(data);
                }
            }
            Body::Lead => self.consider_passing_lead(peer),
            Body::Part(_) if !may_follow => {}
            Body::Part(part) => {
                self.weigh_leader(word, part.term);
                self.handle_part(peer, part);
            }
            Body::NextPart => self.send_part(peer),
        }
    }

    /// Whether Raft may pass between this member and `peer`.
    pub(super) fn works_with(&self, peer: MemberId) -> bool {
        self.phase() != Phase::Asking && !self.pacts.ignores(peer) && self.contradicted_by.is_none()
    }

    /// The other members that are heard from, and what they last said.
    pub(super) fn reports(&self) -> impl Iterator<Item = (MemberId, Report)> {
        self.others().iter().filter_map(|peer| Some((peer, self.sessions.report(peer)?)))
    }

    pub(super) fn ask(&mut self) {
        if let Some(question) = self.recovery.question() {
            self.peers().iter().for_each(|peer| self.send(peer, Body::Ask(question)));
        }
    }

    pub(super) fn report(&mut self) {
        let (phase, standing) = (self.phase(), self.standing());
        let origin = self.sound(Origin::of(self.image())).flatten();
        for peer in self.peers().filter(|it| self.sessions.is_greeted(it)).iter() {
            let rest = self.others().without(peer);
            let agreeing = rest.filter(|id| self.comparison.agrees_with(id));
            let report = Report {
                phase,
                standing,
                is_leaving: self.leaving.is_some(),
                sync_ticks: self.syncing.sync_ticks(),
                missing: self.missing_among(rest),
                pledge: self.pacts.pledge(peer, &self.recovery, standing),
                sample: Sample::of(self.image()),
                agrees_with_quorum: agreeing.count() >= self.members().minority(),
            };
            self.send_with(peer, Body::Report(report), origin);
        }
    }

    /// Those whose support does not count together with `peer`'s.
    pub(super) fn rivals_of(&self, peer: MemberId, is_vote: bool) -> Members {
        let named = |id: MemberId| (id, &self.vectors[id.index()]);
        self.peers().filter(|id| CrashVector::voids(named(peer), named(id), is_vote))
    }

    /// Comes before a vote or an acknowledgement of `peer`'s is counted: see [`CrashVector`].
    pub(super) fn void_rival_support(&mut self, peer: MemberId, is_vote: bool) {
        for rival in self.rivals_of(peer, is_vote).iter() {
            if is_vote {
                self.void_vote(rival);
            } else {
                // A fresh start would have a leader probe two members in turn while their link is down.
                let committed = self.node.raft.raft_log.committed;
                let progress = self.node.raft.mut_prs().get_mut(raft_id(rival));
                let progress = progress.expect("Raft tracks all five seats");
                progress.matched = progress.matched.min(committed);
            }
        }
    }

    fn void_vote(&mut self, peer: MemberId) {
        let tally = self.node.raft.mut_prs();
        let kept = tally.votes().clone().into_iter().filter(|(voter, _)| *voter != raft_id(peer));
        tally.reset_votes();
        kept.for_each(|(voter, vote)| tally.record_vote(voter, vote));
    }

    /// Has a leader find out afresh what `peer` holds, and count nothing that it said before.
    pub(super) fn void_acknowledgements(&mut self, peer: MemberId) {
        self.leading.stop_sending(peer);
        let raft = &mut self.node.raft;
        let fresh = Progress::new(raft.raft_log.last_index() + 1, raft.max_inflight);
        *raft.mut_prs().get_mut(raft_id(peer)).expect("Raft tracks all five seats") = fresh;
    }

    fn missing_among(&self, rest: Members) -> Missing {
        let mut silences = PerMember::default();
        rest.iter().for_each(|id| silences[id.index()] = self.sessions.missing(id));
        match silences.into_iter().flatten().next() {
            None => Missing::None,
            Some(silence) if !self.is_named() => Missing::Third(silence),
            Some(_) => Missing::Each(silences),
        }
    }

    fn handle_answer(&mut self, reply: Reply) {
        let phase = self.phase();
        self.pacts.inherit(phase, reply.answer.promise(reply.from));
        self.recovery.handle_answer(reply, self.pacts.own());
        if phase == Phase::Asking {
            self.adopt_floor();
        }
    }

    fn handle_report(&mut self, peer: MemberId, report: Report, word: Word) {
        self.sessions.set_report(peer, report);
        for id in self.others().without(peer).iter() {
            self.sessions.inherit_silence(id, report.missing.of(id).unwrap_or(0));
        }
        let (before, ignored) = (self.pacts.clone(), self.ignored());
        self.pacts.handle_pledge(self.id(), peer, report.pledge);
        self.pacts.keep_fitting(&self.voters());
        if report.pledge.promises() {
            self.doubts.handle_promise(peer, word);
        }
        if self.pacts.own().is_none() {
            ignored.iter().for_each(|id| self.void_acknowledgements(id));
        }
        if self.pacts != before {
            self.report();
        }
        self.say_goodbye_to(peer);

        self.comparison.compare(peer, report.sample);
        if self.is_outvoted() {
            self.damage = Some(Damage::Outvoted);
        }
    }
}
