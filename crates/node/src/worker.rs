//! A worker thread: it gives one shard its sockets, its mail, the time and the log.

use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_format::Level;
use picket_log::{Gate, GateState, Held, Log, Position};
use picket_router::{Connection, Now, Output, Shard, Store};
use picket_transport::floating::{Bequest, Floating};
use picket_transport::{ConnId, Endpoint, Event};
use slotmap::{Key, KeyData};

use crate::active::Active;
use crate::feed::Feed;
use crate::health::Space;
use crate::workers::{Readers, Task};

/// How often a worker that has stopped reading looks again.
const HELD_BACK: Duration = Duration::from_millis(2);

pub struct Worker {
    shard: Shard,
    endpoint: Endpoint,
    inbox: Receiver<Task>,
    active: Active,
    feed: Arc<Feed>,
    gate: Gate,
    /// This shard's latest record. All that the shard says follows from records up to it.
    logged: Position,
    /// The level whose features the endpoint offers.
    level: Level,
    /// A halt drops its turn's messages, so no session is offered to a successor again.
    has_halted: bool,
    now: Now,
    last_turn: Instant,
}

impl Worker {
    pub fn new(
        shard: Shard,
        endpoint: Endpoint,
        inbox: Receiver<Task>,
        active: Active,
        feed: Arc<Feed>,
    ) -> Self {
        let gate = active.journal.log.gate();
        let (logged, now, last_turn) = (Position::default(), Now::default(), Instant::now());
        Self {
            shard,
            endpoint,
            inbox,
            active,
            feed,
            gate,
            logged,
            level: Level::OLDEST_LIVE,
            has_halted: false,
            now,
            last_turn,
        }
    }

    pub fn run(mut self) -> ! {
        let (mut resumed, mut read) = (Vec::new(), false);
        let (mut tasks, mut replies, mut looks) = (Vec::new(), Vec::new(), Vec::new());
        let mut readers: Readers = Readers::new();
        self.follow_level();
        self.endpoint.resume(|peer| self.shard.updates_under_way((*peer).into()), &mut resumed);
        loop {
            self.advance_time();
            self.follow_level();
            let (log, space) = (&self.active.journal.log, self.active.disks.of_quorum());
            let stream_bytes = self.active.floating.as_ref().map_or(0, Floating::stream_bytes);
            self.active
                .journal
                .set_measured_bytes(self.active.workers.directory.state_bytes() + stream_bytes);
            self.shard.set_prompt_help(self.active.errands.are_prompt());
            self.shard.set_store(Store {
                is_slow: log.is_store_slow(),
                is_congested: must_wait(log),
                is_short_of_room: log.is_short_of_room() || space >= Space::Scarce,
                spare_bytes: log.spare_state_bytes(),
            });
            self.handle_events(resumed.drain(..), read);
            // What comes meanwhile is the next turn's, or a busy sender could keep this one from ending.
            tasks.extend(self.inbox.try_iter());
            for task in tasks.drain(..) {
                match task {
                    Task::Mail(mail) => {
                        self.active.workers.note_delivered(mail.len());
                        mail.into_iter().for_each(|mail| self.shard.handle_mail(mail));
                    }
                    Task::Job(job) => replies.push(job(&mut self.shard)),
                    Task::Look(look) => looks.push(look),
                    Task::Read(read) => readers.push(read),
                    Task::Visit(visit) => visit(&self.shard, &mut self.endpoint),
                    Task::UplinkReturned(outage) => {
                        self.endpoint.uplink_returned(outage);
                        self.shard.handle_uplink_returned(outage);
                    }
                }
            }
            let output = self.finish_turn();
            self.carry_out(output);
            self.endpoint.rest(|peer| {
                self.shard.memo_if_at_rest((*peer).into()).filter(|_| !self.has_halted)
            });
            replies.drain(..).for_each(|reply| reply());
            looks.drain(..).for_each(|look| look(&self.shard));
            readers.serve(|read| read(&self.shard));

            let busiest = || self.shard.busiest_peers().iter().map(|peer| peer.key()).collect();
            self.endpoint.follow_address(busiest);

            sleep(self.shard.shortest_turn().saturating_sub(self.last_turn.elapsed()));
            read = !must_wait(&self.active.journal.log)
                && !self.active.workers.are_backed_up()
                && space != Space::Spent;
            let patience =
                if readers.are_waiting() { Duration::ZERO } else { self.shard.patience() };
            self.endpoint.wait(if read { patience } else { HELD_BACK }, read);
        }
    }

    fn handle_events(&mut self, resumed: impl Iterator<Item = Event>, read: bool) {
        let mut has_heard = false;
        let mut handle = |endpoint: &mut Endpoint, event: Event| {
            has_heard |= matches!(event, Event::Message { .. });
            if let Some(_blamed) = crate::crashes::admit(&event, &self.shard, endpoint) {
                handle_event(&mut self.shard, endpoint, event);
            }
        };
        resumed.for_each(|event| handle(&mut self.endpoint, event));
        self.endpoint.serve(read, handle);
        if has_heard {
            self.active.workers.note_heard();
        }
    }

    /// Logs the turn, with what it has read from its streams and what it sends on them.
    fn finish_turn(&mut self) -> Output {
        let Self { shard, endpoint, active: Active { journal, .. }, logged, has_halted, .. } = self;
        let is_loaded = shard.is_loaded();
        shard.decide_turn();
        *has_halted |= shard.is_halting();
        endpoint.stir(shard.stirred().map(conn_id));
        endpoint.begin_streams();
        shard.offer_messages(|connection, bytes| endpoint.place(conn_id(connection), bytes));
        let advances = endpoint.advance(|peer| {
            let (memo, notes) = shard.bequest((*peer).into()).filter(|_| !*has_halted)?;
            Some(Bequest { memo, notes })
        });
        let is_awaited = advances.is_awaited();
        let output = shard.log_turn(advances.encode(), |record, history, how| {
            *logged = advances.log(|| journal.append_turn(record, history, how.is_barrier));
            if (how.will_sign || is_awaited) && !is_loaded {
                journal.log.hurry();
            }
        });
        endpoint.release(*logged);
        shard.hush(endpoint.hush());
        output
    }

    fn follow_level(&mut self) {
        let level = self.shard.settings().level.get();
        if std::mem::replace(&mut self.level, level) != level {
            self.endpoint.offer(picket_router::features(level));
            if level >= Level::FOUR && self.endpoint.log_streams() {
                self.shard.log_streams();
            }
        }
    }

    fn advance_time(&mut self) {
        let previous = std::mem::replace(&mut self.last_turn, Instant::now());
        if self.gate.state() == GateState::Open {
            self.now.online += self.last_turn - previous;
        } else {
            self.now.parked += self.last_turn - previous;
        }
        let time = picket_history::clock::read();
        (self.now.unix_ms, self.now.passed_unix_ms) = (time.unix_ms, time.passed_unix_ms);
        self.shard.advance(self.now);
    }

    fn carry_out(&mut self, output: Output) {
        let log = &self.active.journal.log;
        self.active.journal.note_revoked(self.logged, output.revoked);
        if let Some(stale) = output.halt {
            tracing::error!(
                reason = stale.reason,
                "halting the cluster, unless this instance has been superseded"
            );
            log.halt_if_current(&stale.reason, stale.evidence());
            return;
        }
        if !output.messages.is_empty()
            && self.logged > self.gate.committed()
            && !self.shard.is_loaded()
        {
            log.hurry();
        }
        self.active.workers.post(output.mail);
        if !output.events.is_empty() {
            self.feed.uncommitted.lock().push((self.logged, output.events));
        }
        self.active.errands.offer(output.errands);
        output.payments.into_iter().for_each(|hash| drop(self.active.workers.payments.send(hash)));
        output.chain.into_iter().for_each(|request| self.active.chain.send(request));
        for (connection, message) in output.messages {
            self.endpoint.send(conn_id(connection), Held::new(self.logged, message));
        }
        for connection in output.disconnects {
            self.endpoint.close(conn_id(connection));
        }
        for (peer, addresses) in output.dials {
            match addresses {
                Some(addresses) => self.endpoint.keep_connected(peer.key(), addresses),
                None => self.endpoint.forget(&peer.key()),
            }
        }
    }
}

fn handle_event(shard: &mut Shard, endpoint: &Endpoint, event: Event) {
    let offered = |conn| endpoint.offered_on(conn);
    match event {
        Event::Connected { conn, peer, address, inbound, dialled, features } => {
            let connection = Connection(conn.data().as_ffi());
            shard.handle_connected(peer.into(), connection, address, inbound, features);
            offered(conn).into_iter().for_each(|it| shard.handle_offered(peer.into(), it));
            if let Some(dialled) = dialled.and_then(picket_channel::PeerAddress::new) {
                shard.handle_reached(peer.into(), &dialled);
            }
        }
        Event::Resumed { conn, peer, address, inbound, memo, notes, features } => {
            let connection = Connection(conn.data().as_ffi());
            shard.handle_resumed(
                peer.into(),
                (connection, address, inbound),
                features,
                (&memo, &notes),
            );
            offered(conn).into_iter().for_each(|it| shard.handle_offered(peer.into(), it));
        }
        Event::Outdated { peer } => shard.handle_outdated(peer.into()),
        Event::Message { peer, bytes, .. } => shard.handle_message(peer.into(), &bytes),
        Event::BackedUp { peer, backed_up, .. } => shard.handle_backed_up(peer.into(), backed_up),
        Event::Disconnected { peer, by_us, .. } => shard.handle_disconnected(peer.into(), by_us),
    }
}

/// Whether the log can take no more work for now, be it new input or what waits in line.
fn must_wait(log: &Log) -> bool {
    log.is_congested() || log.is_pressed_for_room()
}

fn conn_id(connection: Connection) -> ConnId {
    KeyData::from_ffi(connection.0).into()
}
