//! Connections between members: ordered, delayed, stalled and broken, as TCP's are.

use std::time::Duration;

use picket_consensus::tally::{Count, Counts};
use picket_consensus::{Frame, SessionId, TICK};
use picket_kv::{MemberId, PerMember};
use rand::Rng;

use crate::host::{Host, Process, ProcessId};
use crate::{Disk, Event, Quorum, Stop, ms};

const DIAL_EVERY: Duration = ms(30);
const PROGRESS_EVERY: Duration = ms(20);
const TELL_EVERY: Duration = ms(500);
const SILENCE: Duration = ms(1_000);

pub(crate) struct Packet {
    connection: usize,
    content: Content,
}

enum Content {
    /// With the sender's counts, and the version of the roster that it knows.
    Open(Counts, u32),
    Frame(Box<Frame>),
    /// Some more of a frame that is slow to pass.
    Progress,
    Close,
}

struct Connection {
    ends: [ProcessId; 2],
    /// For each end: its number for the connection, once it has seen it open.
    sessions: [Option<SessionId>; 2],
    /// For each end: how many frames it has received.
    counts: [Option<Count>; 2],
    /// For each end: when the last packet sent to it arrives.
    arrivals: [Duration; 2],
}

/// A process's current connection with one other member.
#[derive(Clone, Copy, Default)]
pub(crate) struct Link {
    connection: Option<usize>,
    heard: Duration,
    next_dial: Duration,
}

#[derive(Default)]
pub(crate) struct Network {
    connections: Vec<Connection>,
    /// What one member sends to another arrives no sooner than this.
    pub stalled_until: PerMember<PerMember<Duration>>,
    /// The most that a packet is delayed by, beyond a tenth of a millisecond.
    pub jitter: Duration,
    /// What each member's place adds to the delay of all its links.
    pub distances: PerMember<Duration>,
    /// How long each member's links take for each byte that it sends.
    pub byte_times: PerMember<Duration>,
}

impl Quorum {
    pub(crate) fn send_frame(&mut self, from: ProcessId, to: MemberId, frame: Frame) {
        if let Some(connection) = self.link(from, to).connection {
            self.process(from).tally.note_sent(to);
            self.send(from, connection, Content::Frame(Box::new(frame)));
        }
    }

    pub(crate) fn receive(&mut self, at: ProcessId, Packet { connection, content }: Packet) {
        let (now, session) = (self.now, SessionId(self.next_serial()));
        let is_retired = self.is_retired(at.member);
        let Connection { ends, sessions, counts, .. } = &mut self.network.connections[connection];
        let end = usize::from(ends[1] == at);
        let peer = ends[1 - end].member;
        let Host { process, known_roster, .. } = &mut self.hosts[at.member.index()];
        let process = process.as_mut().expect("it runs");
        let (member, link) = (&mut process.member, &mut process.links[peer.index()]);
        let session = *sessions[end].get_or_insert(session);
        let is_current = link.connection == Some(connection);
        match content {
            Content::Open(theirs, roster) => {
                let Ok(count) = process.tally.compare(peer, &theirs) else {
                    self.history
                        .require(process.is_reverted, "a sound process takes itself for reverted");
                    return self.stop_regardless(at.member, Stop::PowerLoss, Disk::Sound, ms(10));
                };
                counts[end] = Some(count);
                if !is_retired {
                    *known_roster = roster.max(*known_roster);
                    member.handle_roster(*known_roster);
                }
                assert!(member.handle_connected(peer, session), "each session is the latest");
                link.heard = now;
                if let Some(old) = link.connection.replace(connection) {
                    self.send(at, old, Content::Close);
                }
            }
            Content::Frame(frame) => {
                link.heard = if is_current { now } else { link.heard };
                counts[end].iter_mut().for_each(|count| process.tally.note_received(peer, count));
                member.handle_frame(peer, session, *frame);
            }
            Content::Progress => {
                link.heard = if is_current { now } else { link.heard };
                member.handle_progress(peer, session);
            }
            Content::Close if is_current => self.hang_up(at, peer),
            Content::Close => {}
        }
    }

    /// Ends silent connections, and has the lower number dial.
    pub(crate) fn tend_links(&mut self, id: ProcessId) {
        for peer in self.machines().without(id.member).iter() {
            let (now, link) = (self.now, *self.link(id, peer));
            if link.connection.is_some() {
                if now > link.heard + SILENCE {
                    self.hang_up(id, peer);
                }
            } else if id.member < peer && now >= link.next_dial {
                self.link(id, peer).next_dial = now + DIAL_EVERY;
                self.dial(id, peer);
            }
        }
    }

    /// Between greetings, word of a roster travels slowly, so that the members' other rules are tried too.
    /// No retired machine is told, since it would stop.
    pub(crate) fn exchange_rosters(&mut self, id: ProcessId) {
        let is_due = self.now.as_millis() % TELL_EVERY.as_millis() < TICK.as_millis();
        for peer in self.machines().without(id.member).iter().filter(|_| is_due) {
            if self.link(id, peer).connection.is_some() && !self.is_retired(id.member) {
                let theirs = self.hosts[peer.index()].known_roster;
                let own = &mut self.hosts[id.member.index()].known_roster;
                *own = theirs.max(*own);
            }
        }
    }

    pub(crate) fn dial(&mut self, from: ProcessId, to: MemberId) {
        let stalled = &self.network.stalled_until;
        let (a, b) = (from.member.index(), to.index());
        let is_clear = self.now >= stalled[a][b].max(stalled[b][a]);
        let Some(other) = self.hosts[b].process_id().filter(|_| is_clear) else { return };
        let ends = [from, other];
        let connection = self.network.connections.len();
        let arrivals = [self.now; 2];
        self.network.connections.push(Connection {
            ends,
            sessions: [None; 2],
            counts: [None; 2],
            arrivals,
        });
        // An end that has been held up may see its connections open in any order.
        if self.network.jitter > ms(1) && self.rng.random_ratio(1, 10) {
            self.network.connections[connection].arrivals[1] = self.now + self.draw(ms(300));
        }
        for (end, peer) in [(from, to), (other, from.member)] {
            let counts = self.process(end).tally.counts(peer);
            let open = Content::Open(counts, self.hosts[end.member.index()].known_roster);
            self.send(end, connection, open);
        }
    }

    pub(crate) fn hang_up(&mut self, id: ProcessId, peer: MemberId) {
        if let Some(connection) = self.forget_link(id, peer) {
            self.send(id, connection, Content::Close);
        }
    }

    /// Ends a connection at one end, and returns it.
    pub(crate) fn forget_link(&mut self, id: ProcessId, peer: MemberId) -> Option<usize> {
        let connection = self.link(id, peer).connection.take()?;
        let Connection { ends, sessions, .. } = &self.network.connections[connection];
        let session = sessions[usize::from(ends[1] == id)].expect("it was open");
        self.process(id).member.handle_disconnected(peer, session);
        Some(connection)
    }

    fn link(&mut self, id: ProcessId, peer: MemberId) -> &mut Link {
        &mut self.process(id).links[peer.index()]
    }

    pub(crate) fn process(&mut self, id: ProcessId) -> &mut Process {
        self.hosts[id.member.index()].process.as_mut().expect("it runs")
    }

    fn send(&mut self, from: ProcessId, connection: usize, content: Content) {
        let sent = self.now + Duration::from_micros(100) + self.draw(self.network.jitter);
        let byte_time = self.network.byte_times[from.member.index()];
        let passing = match &content {
            Content::Frame(frame) if !byte_time.is_zero() => {
                let bytes = postcard::to_stdvec(frame).expect("a frame can be encoded").len();
                byte_time * bytes as u32
            }
            _ => Duration::ZERO,
        };
        let Connection { ends, arrivals, .. } = &mut self.network.connections[connection];
        let end = usize::from(ends[0] == from);
        let to = ends[end];
        let sent = sent
            + [from, to]
                .map(|it| self.network.distances[it.member.index()])
                .iter()
                .sum::<Duration>();
        let stall = self.network.stalled_until[from.member.index()][to.member.index()];
        arrivals[end] = arrivals[end].max(sent).max(stall) + passing;
        let arrival = arrivals[end];
        for step in (1..).map(|count| PROGRESS_EVERY * count).take_while(|step| *step < passing) {
            let packet = Packet { connection, content: Content::Progress };
            self.at(arrival - passing + step, Event::Packet(to, packet));
        }
        self.at(arrival, Event::Packet(to, Packet { connection, content }));
    }
}
