//! Tells the member what has happened, and carries out what it asks.

use std::collections::HashMap;
use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_config::Machines;
use picket_consensus::tally::Tally;
use picket_consensus::{ClientId, Effect, Frame, Member, Order, SessionId, TICK};
use picket_format::{ClusterLevel, Level};
use picket_kv::{MemberId, PerMember, Reply};
use tokio::select;
use tokio::sync::mpsc::Receiver;
use tokio::time::{MissedTickBehavior, interval};

use super::outbox::Outbox;
use super::{Event, QUEUED_EVENTS};
use crate::disk::{Threads, Trouble, raise_level};
use crate::memory::MemoryFile;
use crate::parent::Stop;
use crate::{Report, Wish};

const LASTING: Duration = Duration::from_secs(1);

pub enum Ending {
    Left,
    Reverted(MemberId),
    Trouble(Trouble),
}

pub struct Driver<'a> {
    member: Member,
    machines: Machines,
    memory: &'a MemoryFile,
    disk: Threads,
    sessions: PerMember<Option<(SessionId, Level, Outbox<Frame>)>>,
    level: ClusterLevel,
    tally: Arc<Mutex<Tally>>,
    clients: HashMap<ClientId, Outbox<Reply>>,
    /// What each host is set to, as last heard.
    quotas: [u64; 3],
    report: Arc<Mutex<Report>>,
    state: String,
    state_since: Instant,
}

impl<'a> Driver<'a> {
    pub fn new(
        member: Member,
        machines: Machines,
        memory: &'a MemoryFile,
        disk: Threads,
        level: ClusterLevel,
        tally: Arc<Mutex<Tally>>,
        report: Arc<Mutex<Report>>,
    ) -> Self {
        let ((sessions, clients, state), state_since) = (Default::default(), Instant::now());
        let own = member.status();
        let quotas = MemberId::ALL.map(|id| if id == own.id { own.quota_bytes } else { 0 });
        Self {
            member,
            machines,
            memory,
            disk,
            sessions,
            level,
            tally,
            clients,
            quotas,
            report,
            state,
            state_since,
        }
    }

    pub async fn run(mut self, mut inbox: Receiver<Event>, mut stop: Stop) -> Ending {
        let mut ticks = interval(TICK);
        ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
        let mut events = Vec::new();
        loop {
            select! {
                _ = inbox.recv_many(&mut events, QUEUED_EVENTS) => {}
                _ = ticks.tick() => {
                    self.member.handle_tick();
                    self.disk.set_awaited(self.member.is_state_awaited());
                    self.publish();
                }
                () = stop.asked() => self.member.handle_order(Order::Leave).expect("it may always leave"),
            }
            if let Break(ending) = self.turn(&mut events) {
                return ending;
            }
        }
    }

    fn turn(&mut self, events: &mut Vec<Event>) -> ControlFlow<Ending> {
        self.member.handle_roster(self.machines.version());
        events.drain(..).try_for_each(|event| self.handle(event))?;
        let effects = self.member.poll();
        self.member.roster().inspect(|roster| self.machines.learn(roster));
        effects.into_iter().try_for_each(|effect| self.perform(effect))
    }

    fn handle(&mut self, event: Event) -> ControlFlow<Ending> {
        match event {
            Event::Connected(peer, session, reads, outbox) => {
                if reads >= self.level.get() && self.member.handle_connected(peer, session) {
                    self.sessions[peer.index()] = Some((session, reads, outbox));
                }
            }
            Event::Reverted(peer) => return Break(Ending::Reverted(peer)),
            Event::Quota(peer, bytes) => {
                // Each member holds what any other lets in, so a lower quota would only stop the node.
                self.quotas[peer.index()] = bytes;
                self.member.set_quota(self.quotas.into_iter().fold(0, u64::max));
            }
            Event::Frame(peer, session, frame) => self.member.handle_frame(peer, session, *frame),
            Event::Progress(peer, session) => self.member.handle_progress(peer, session),
            Event::Disconnected(peer, session) => self.end_session(peer, session),
            Event::ClientCame(client, outbox) => _ = self.clients.insert(client, outbox),
            Event::Request(call, request) => self.member.handle_request(call, request),
            Event::ClientGone(client) => {
                self.clients.remove(&client);
                self.member.handle_client_gone(client);
            }
            Event::Order(order, answer) => {
                let outcome = self.member.handle_order(order);
                tracing::warn!(?order, ?outcome, "an operator gave an order");
                _ = answer.send(outcome);
            }
            Event::Change(Wish { change, is_trial: true }, answer) => {
                _ = answer.send(self.member.check_change(&self.machines.roster(), &change));
            }
            Event::Change(Wish { change, .. }, answer) => {
                let outcome = self.member.handle_change(&self.machines.roster(), &change);
                tracing::warn!(?change, ?outcome, "an operator asked for a change of members");
                _ = answer.send(outcome);
            }
            Event::Synced(number) => self.member.handle_synced(number),
            Event::Loaded(image, entries) => {
                raise_level(&self.level, Some(&image), &entries);
                self.member.handle_loaded(image, entries);
            }
            Event::SetAside(reason) => self.report.lock().set_aside = reason,
            Event::Trouble(trouble) => return Break(Ending::Trouble(trouble)),
        }
        Continue(())
    }

    fn perform(&mut self, effect: Effect) -> ControlFlow<Ending> {
        match effect {
            Effect::Remember(memory) => {
                if let Err(error) = self.memory.write(memory) {
                    return Break(Ending::Trouble(error.into()));
                }
            }
            Effect::Send(peer, frame) => {
                self.tally.lock().note_sent(peer);
                if let Some((session, reads, outbox)) = &self.sessions[peer.index()]
                    && !(*reads >= self.level.get() && outbox.push(frame))
                {
                    self.end_session(peer, *session);
                }
            }
            Effect::Respond(call, response) => {
                let reply = Reply { id: call.number, response };
                if self.clients.get(&call.client).is_some_and(|outbox| !outbox.push(reply)) {
                    self.clients.remove(&call.client);
                }
            }
            Effect::Write(write) => {
                raise_level(&self.level, write.image.as_ref(), &write.entries);
                self.disk.write(write);
            }
            Effect::Save(image) => self.disk.save(image),
            Effect::Damaged(damage) => return Break(Ending::Trouble(damage.into())),
            Effect::Stop => {
                let witness = self.member.status().pact_with.map(tracing::field::display);
                tracing::info!(witness, "the member leaves");
                return Break(Ending::Left);
            }
        }
        Continue(())
    }

    fn end_session(&mut self, peer: MemberId, session: SessionId) {
        self.sessions[peer.index()].take_if(|(current, ..)| *current == session);
        self.member.handle_disconnected(peer, session);
    }

    fn publish(&mut self) {
        let mut report = self.report.lock();
        (report.status, report.is_loading) = (Some(self.member.status()), self.member.is_loading());
        report.contradicted_by = self.member.contradicted_by();
        report.logged_version = self.member.logged_version();
        report.witnesses = self.member.witnesses();
        (report.members, report.roster) = (self.machines.members(), self.machines.checked_roster());
        let state = report.to_string();
        if state != self.state {
            tracing::info!("the member is {state}");
            (self.state, self.state_since, report.is_lasting) = (state, Instant::now(), false);
        } else if !report.is_lasting && self.state_since.elapsed() >= LASTING {
            report.is_lasting = true;
            if report.waiting().is_some() || report.contradicted_by.is_some() {
                tracing::warn!("the member is still {state}");
            }
        }
    }
}
