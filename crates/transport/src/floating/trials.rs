//! Finds out from each peer's own TCP segments whether a restored connection is whole.
//!
//! *Our stream* is whole if the peer acknowledges exactly the byte at which the log says that it
//! ends. Nothing is sent before that, so even a log that is wrongly trusted reuses no nonce.
//!
//! *The peer's stream* is whole if it ends where the log says, or once the peer sends the missing
//! bytes again. It never will if the predecessor's kernel acknowledged them, and no segment tells
//! that apart from a slow retransmission. After a stall it is the likelier, so nobody waits to see.
//!
//! A logged [stream](super::streams) has lost no input, and its [`Evidence`] judges its output.

use std::collections::HashMap;
use std::io::{self, Read};
use std::net::{Ipv4Addr, SocketAddrV4};
use std::os::fd::AsFd;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use etherparse::{Ipv4HeaderSlice, TcpHeaderSlice, TcpOptionElement};
use mio::Waker;
use nix::poll::{PollFd, PollFlags, poll};
use picket_log::{Gate, GateState};
use socket2::Socket;

use super::agenda::{Agenda, Due};
use super::evidence::{Evidence, Report, SHORTEST_UPDATE_BYTES};
use super::hurrying::Errors;
use super::packets::sniffer;
use super::repair::{Negotiated, Timestamps};
use super::routes::Route;
use super::{Passage, Shared};
use crate::ConnId;
use crate::backoff::doublings;
use crate::socket::Offsets;
use crate::tunnel::{COPY_MARK, is_after};

/// Linux answers a stray segment at most twice a second.
const PROBE_AGAIN_AFTER: Duration = Duration::from_millis(550);
/// What jitter may add to a round trip, during which older segments may still arrive.
const STRAGGLERS: Duration = Duration::from_millis(50);
/// With a few round trips, the time by which a peer that was hurried has retransmitted.
const SLOW_AFTER: Duration = Duration::from_millis(300);
const SLOW_AFTER_ROUND_TRIPS: u32 = 4;
/// The time to send again bytes that a peer has shown to be missing.
const LOST_AFTER: Duration = Duration::from_secs(6);
/// A stream's peer has only to be heard, which a few lost packets do not delay this long.
const STREAM_SLOW_AFTER: Duration = Duration::from_secs(5);
/// A peer that answers no probe would get no reset either, so waiting for it delays nothing.
const UNHEARD_AFTER: Duration = Duration::from_secs(20);
/// A segment that acknowledges something further off than this is not of this connection.
const PLAUSIBLE_BYTES: u32 = 1 << 24;
const REVIEW_EVERY_MS: u8 = 3;
/// Probes sent before answers are looked at again.
const PROBES_PER_TURN: usize = 64;
/// A successor does not know how long the outage was. This is enough for about three seconds.
const LEAST_DOUBLINGS: u32 = 3;
/// Room for the longest IP and TCP headers.
const HEADER_BYTES: usize = 120;

/// A connection as it was restored.
#[derive(Clone, Copy)]
pub(crate) struct Subject {
    pub route: Route,
    pub offsets: Offsets,
    pub tcp: Negotiated,
    pub timestamps: Timestamps,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum SessionVerdict {
    /// Our stream is whole, so output may leave.
    MaySend,
    /// Dialling the peer would probably be quicker than waiting for it.
    Slow,
    /// Both streams are whole. This or one of the next two comes last.
    Whole,
    /// The peer never showed that they are.
    Lost,
    /// The peer has received more than the log knows of, or lacks something. It has been reset.
    Broken,
}

/// What a worker is told.
pub(crate) type Ruling = (ConnId, SessionVerdict);

/// A worker's way to say that a payment waits for a trial.
#[derive(Clone, Default)]
pub(crate) struct Demand(Arc<AtomicBool>);

impl Demand {
    pub fn raise(self) {
        self.0.store(true, Relaxed);
    }
}

pub(crate) struct SessionTrial {
    pub demand: Demand,
    subject: Subject,
    conn: ConnId,
    /// The connection's. Another may soon have its ports, so nothing is sent or judged after its end.
    life: Weak<()>,
    worker: (Sender<Ruling>, Arc<Waker>),
    /// The first probe and the latest.
    probed: Option<(Instant, Instant)>,
    probes: usize,
    /// When the peer first showed that it has sent more than the log has.
    gap_since: Option<Instant>,
    /// When a stream's peer was last seen to be reading its way through the logged output.
    reading_at: Option<Instant>,
    may_send: bool,
    /// For a stream, whether the peer has sent its next bytes again, and so needs no hurrying.
    is_input_whole: bool,
    /// Whether more than a ping of the peer has come.
    has_spoken: bool,
    is_hurried: bool,
    is_slow: bool,
    /// For a stream.
    evidence: Option<Evidence>,
}

/// What matters in a segment from the peer.
#[derive(Clone, Copy)]
struct Segment {
    sequence: u32,
    data_bytes: u32,
    acknowledged: u32,
    /// The end of its furthest SACK block, and the timestamp that it echoes.
    selected: Option<u32>,
    echo: Option<u32>,
    /// A relay kept it, so the peer may have received more since.
    is_copy: bool,
    is_full: bool,
}

impl Subject {
    fn timestamp(&self) -> Option<u32> {
        self.tcp.has_timestamps().then(|| self.timestamps.now())
    }
}

impl SessionTrial {
    /// A stream comes with the logged output that its peer may lack.
    pub fn new(
        (subject, unacknowledged): (Subject, Option<&[u8]>),
        (conn, life): (ConnId, Weak<()>),
        worker: (Sender<Ruling>, Arc<Waker>),
    ) -> Self {
        let [may_send, is_input_whole, has_spoken, is_hurried, is_slow] = [false; 5];
        Self {
            demand: Demand::default(),
            subject,
            conn,
            life,
            worker,
            probed: None,
            probes: 0,
            gap_since: None,
            reading_at: None,
            may_send,
            is_input_whole,
            has_spoken,
            is_hurried,
            is_slow,
            evidence: unacknowledged.map(|it| Evidence::new(it.to_vec(), subject.offsets.sent)),
        }
    }

    /// Returns the last verdict, if this settles it.
    fn hear(&mut self, segment: Segment, now: Instant) -> Option<SessionVerdict> {
        let Offsets { sent, received } = self.subject.offsets;
        let beyond = segment.acknowledged.wrapping_sub(sent) as i32;
        if beyond.unsigned_abs() > PLAUSIBLE_BYTES {
            return None;
        }
        self.has_spoken |= segment.data_bytes >= SHORTEST_UPDATE_BYTES;
        let before = received.wrapping_sub(segment.sequence);
        if self.evidence.is_some() {
            self.is_input_whole |= before < segment.data_bytes;
            return self.hear_stream(segment, now);
        }
        self.is_input_whole |= before == 0 || before < segment.data_bytes;
        if before.cast_signed() < 0 {
            self.gap_since.get_or_insert(now);
        }
        if !self.may_send && !segment.is_copy {
            match beyond {
                0 => {
                    self.may_send = true;
                    self.tell(SessionVerdict::MaySend);
                }
                ..0 if !self.has_no_stragglers(now) => {}
                _ => return Some(SessionVerdict::Broken),
            }
        }
        (self.may_send && self.is_input_whole).then_some(SessionVerdict::Whole)
    }

    /// Whether a segment that comes `now` was sent after the predecessor's last had reached the peer.
    fn has_no_stragglers(&self, now: Instant) -> bool {
        self.probed
            .is_some_and(|(first, _)| now >= first + self.subject.tcp.round_trip() + STRAGGLERS)
    }

    fn hear_stream(&mut self, segment: Segment, now: Instant) -> Option<SessionVerdict> {
        let Subject { tcp, timestamps, .. } = self.subject;
        let is_answer = match tcp.has_timestamps() {
            true => segment.echo.is_some_and(|echo| timestamps.includes(echo)),
            false => self.probed.is_some_and(|(first, _)| now >= first + tcp.round_trip() / 2),
        };
        let Segment { acknowledged, selected, is_copy, is_full, .. } = segment;
        let (is_fresh, is_final) = (is_answer && !is_copy, self.has_no_stragglers(now) && !is_copy);
        let report = Report { acknowledged, selected, is_fresh, is_final, is_full };
        let evidence = self.evidence.as_mut()?;
        if evidence.shows_reading(report) {
            self.reading_at = Some(now);
        }
        let verdict = evidence.handle_report(report);
        if verdict == Some(SessionVerdict::Whole) {
            self.tell(SessionVerdict::MaySend);
        }
        verdict
    }

    fn has_ended(&self) -> bool {
        self.life.strong_count() == 0
    }

    /// Returns the last verdict, if time has run out.
    fn review(&mut self, now: Instant, follows_stall: bool) -> Option<SessionVerdict> {
        if self.has_ended() {
            return Some(SessionVerdict::Lost);
        }
        let waited = now - self.reading_at.max(Some(self.probed?.0))?;
        let least = if self.evidence.is_some() { STREAM_SLOW_AFTER } else { SLOW_AFTER };
        let patience = least + SLOW_AFTER_ROUND_TRIPS * self.subject.tcp.round_trip();
        // The predecessor's last keepalive may have used up the answer to the first probe.
        let unheard = if self.may_send { Duration::ZERO } else { PROBE_AGAIN_AFTER };
        if waited > patience + unheard {
            self.find_slow();
        }
        // A peer that cannot be dialled calls again only once it has been reset.
        let is_in_vain = follows_stall && self.may_send;
        let has_lasted = |since| waited.min(now.saturating_duration_since(since)) > LOST_AFTER;
        let is_over = self.gap_since.is_some_and(has_lasted) || waited > UNHEARD_AFTER;
        (waited > patience && (is_in_vain || is_over)).then_some(SessionVerdict::Lost)
    }

    fn find_slow(&mut self) {
        if !std::mem::replace(&mut self.is_slow, true) {
            self.tell(SessionVerdict::Slow);
        }
    }

    /// Nothing tells of a session at rest whether its peer is busy.
    fn is_urgent(&self) -> bool {
        self.evidence.as_ref().is_none_or(|it| !it.is_idle())
            || self.has_spoken
            || self.demand.0.load(Relaxed)
    }

    /// They save the round trip in which an answer would show that the peer has sent in vain. A
    /// session at rest may have lost input, and nothing can hurry that.
    fn errors(&self, passage: Passage) -> Option<Errors> {
        let Passage::Open { dark_for, .. } = passage else { return None };
        let Subject { route, offsets: Offsets { received, .. }, tcp, .. } = self.subject;
        let (round_trip, count) = (tcp.round_trip(), doublings(dark_for, tcp.round_trip()));
        (self.evidence.is_some() && !self.is_input_whole).then_some(Errors {
            route,
            received,
            count,
            round_trip,
        })
    }

    fn needs_probe(&self, now: Instant) -> bool {
        let again = PROBE_AGAIN_AFTER.max(self.subject.tcp.round_trip() + STRAGGLERS);
        !self.has_ended() && self.probed.is_none_or(|(_, last)| now >= last + again)
    }

    fn tell(&self, verdict: SessionVerdict) {
        _ = self.worker.0.send((self.conn, verdict));
        drop(self.worker.1.wake());
    }
}

/// The trials of one takeover, at one of our addresses.
pub(super) struct Court {
    inner: Option<Ipv4Addr>,
    trials: HashMap<Route, SessionTrial>,
    /// Gets a copy of each segment for the address, and so is open only while trials last.
    sniffer: Socket,
    shared: Arc<Shared>,
    gate: Gate,
}

impl Court {
    /// Call it before the address is claimed, so that no segment is missed.
    pub fn open_all(shared: &Arc<Shared>, gate: &Gate) -> io::Result<Vec<Self>> {
        let (mut left, mut courts) = (std::mem::take(&mut *shared.trials.lock()), Vec::new());
        while let Some(first) = left.first().map(|trial| trial.subject.route) {
            let trials = left.extract_if(.., |trial| trial.subject.route.inner == first.inner);
            courts.push(Self {
                inner: first.inner,
                trials: trials.map(|trial| (trial.subject.route, trial)).collect(),
                sniffer: sniffer(shared.packets.local(first))?,
                shared: shared.clone(),
                gate: gate.clone(),
            });
        }
        Ok(courts)
    }

    pub fn run(mut self) {
        let (mut agenda, mut was_open) = (Agenda::new(), false);
        self.report_last_inputs();
        while !self.trials.is_empty() {
            let (now, passage) = (Instant::now(), self.shared.passage(self.inner));
            if passage == Passage::Lost || self.gate.state() == GateState::Offline {
                return self.trials.values().for_each(|trial| trial.tell(SessionVerdict::Lost));
            }
            if !passage.is_open() {
                // No peer's time runs while it cannot be heard.
                self.trials.values_mut().for_each(|it| (it.probed, it.is_hurried) = (None, false));
            }
            // A probe that a parked gate kept back would be repeated only half a second later.
            let may_probe = passage.is_open() && self.gate.state() == GateState::Open;
            let has_opened = may_probe && !was_open;
            was_open = passage.is_open() && (was_open || may_probe);
            let due = self.trials.values().filter(|it| it.needs_probe(now));
            let due = due.map(|trial| Due {
                name: trial.subject.route,
                is_urgent: trial.is_urgent(),
                round_trip: trial.subject.tcp.round_trip(),
            });
            // Errors come first: a probe that a payment needs is sent on demand.
            let has_room = !has_opened && self.shared.hurrying.is_over();
            let due = if may_probe { agenda.next(due, has_room, now) } else { Vec::new() };
            for routes in due.chunks(PROBES_PER_TURN) {
                routes.iter().for_each(|route| self.probe(route, passage));
                self.shared.tunnelled.iter().for_each(|it| it.carrier.tunnel.flush());
                self.hear_all();
            }
            if has_opened {
                let idle = self.trials.values().filter(|it| it.probed.is_none() || !it.is_urgent());
                let errors = idle.filter_map(|it| it.errors(passage));
                errors.for_each(|errors| self.shared.hurry_idle(errors, &self.gate));
            }
            let review_at = now + Duration::from_millis(REVIEW_EVERY_MS.into());
            while Instant::now() < review_at {
                _ = poll(
                    &mut [PollFd::new(self.sniffer.as_fd(), PollFlags::POLLIN)],
                    REVIEW_EVERY_MS,
                );
                self.hear_all();
            }
            self.trials.retain(|_, trial| {
                trial.review(now, self.shared.follows_stall).map(|last| trial.tell(last)).is_none()
            });
        }
    }

    /// The ACK of the predecessor's last input may never have left. Such a peer heeds only errors that
    /// quote an earlier byte, and only before that ACK, so they [wait](crate::tunnel) ahead of all else.
    fn report_last_inputs(&self) {
        let last_inputs = Vec::from_iter(self.shared.routes.lock().last_inputs());
        let may_have_backed_off = |trial: &SessionTrial| match self.shared.passage(self.inner) {
            Passage::Open { dark_for, .. } => {
                doublings(dark_for, trial.subject.tcp.round_trip()) > 0
            }
            _ => true,
        };
        for (route, start) in last_inputs {
            if self.trials.get(&route).is_some_and(may_have_backed_off)
                && let Some(pass) = self.gate.enter()
            {
                _ = self.shared.packets.hurry(pass, route, start, LEAST_DOUBLINGS);
            }
        }
    }

    /// A probe that the gate keeps back counts as lost, so that trials always end.
    fn probe(&mut self, route: &Route, passage: Passage) {
        let now = Instant::now();
        let Some(trial) = self.trials.get_mut(route).filter(|it| it.needs_probe(now)) else {
            return;
        };
        let (offsets, timestamp) = (trial.subject.offsets, trial.subject.timestamp());
        // Linux answers data however often it comes. Other kernels may echo no repeat of it.
        if !resend(trial, Evidence::poll_probe, &self.shared, &self.gate) || trial.probed.is_some()
        {
            // A peer echoes only the timestamp of a segment that is in its window.
            if let Some(pass) = self.gate.enter().filter(|_| trial.evidence.is_some()) {
                let Offsets { sent, received } = offsets;
                _ = self.shared.packets.acknowledge(pass, *route, (sent, received), timestamp);
            }
            if let Some(pass) = self.gate.enter() {
                _ = self.shared.packets.provoke(
                    pass,
                    *route,
                    (Some(offsets), timestamp),
                    trial.probes,
                );
            }
        }
        if trial.probed.is_none() {
            self.shared.phases.note(super::Phase::Probed, 1);
            if let Some(Errors { received, count, .. }) = trial.errors(passage)
                && trial.is_urgent()
                && let Some(pass) = self.gate.enter()
            {
                _ = self.shared.packets.hurry(pass, *route, received, count);
            }
        }
        trial.probes += 1;
        trial.probed = Some((trial.probed.map_or(now, |(first, _)| first), now));
    }

    fn hurry(&self, subject: Subject) -> Option<()> {
        let Subject { route, offsets: Offsets { sent, received }, tcp, .. } = subject;
        let Passage::Open { dark_for, .. } = self.shared.passage(self.inner) else { return None };
        let packets = &self.shared.packets;
        // The predecessor's last acknowledgement may never have left.
        packets
            .acknowledge(self.gate.enter()?, route, (sent, received), subject.timestamp())
            .ok()?;
        let doublings = doublings(dark_for, tcp.round_trip()).max(LEAST_DOUBLINGS);
        packets.hurry(self.gate.enter()?, route, received, doublings).ok()
    }

    fn hear_all(&mut self) {
        let mut packet = [0; HEADER_BYTES];
        while let Ok(length) = self.sniffer.read(&mut packet) {
            let Some((route, segment)) = parse(&packet[..length], self.inner) else { continue };
            let Some(trial) = self.trials.get_mut(&route).filter(|it| !it.has_ended()) else {
                continue;
            };
            let Some(last) = trial.hear(segment, Instant::now()) else {
                if trial.probed.is_some() {
                    resend(trial, Evidence::poll_output, &self.shared, &self.gate);
                }
                if trial.may_send && self.shared.follows_stall {
                    trial.find_slow();
                }
                if trial.may_send && !std::mem::replace(&mut trial.is_hurried, true) {
                    let subject = trial.subject;
                    self.hurry(subject);
                }
                continue;
            };
            // Our socket's own reset would have the wrong sequence number.
            if let Some(pass) = self.gate.enter().filter(|_| last == SessionVerdict::Broken) {
                _ = self.shared.packets.reset(pass, route, segment.acknowledged);
            }
            trial.tell(last);
            let has_sent_more = trial.evidence.is_some()
                && last == SessionVerdict::Whole
                && !trial.is_input_whole
                && is_after(segment.sequence, trial.subject.offsets.received);
            if let Some(trial) = self.trials.remove(&route).filter(|_| has_sent_more) {
                self.hurry(trial.subject);
            }
        }
    }
}

/// Sends what is due of a stream's logged output, and says whether anything was.
fn resend(
    trial: &mut SessionTrial,
    poll: fn(&mut Evidence) -> (u32, &[u8]),
    shared: &Shared,
    gate: &Gate,
) -> bool {
    let (Some(evidence), subject) = (&mut trial.evidence, trial.subject) else { return false };
    let (mut sequence, output) = poll(evidence);
    for data in output.chunks(subject.tcp.segment_bytes()) {
        if let Some(pass) = gate.enter() {
            let numbers = (sequence, subject.offsets.received);
            _ = shared.packets.resend(pass, subject.route, numbers, subject.timestamp(), data);
        }
        sequence = sequence.wrapping_add(data.len() as u32);
    }
    !output.is_empty()
}

fn parse(packet: &[u8], inner: Option<Ipv4Addr>) -> Option<(Route, Segment)> {
    let ip = Ipv4HeaderSlice::from_slice(packet).ok()?;
    let tcp = TcpHeaderSlice::from_slice(&packet[ip.slice().len()..]).ok()?;
    let remote = SocketAddrV4::new(ip.source_addr(), tcp.source_port());
    let (mut selected, mut echo) = (None, None);
    for option in tcp.options_iterator().flatten() {
        match option {
            TcpOptionElement::Timestamp(_, ours) => echo = Some(ours),
            TcpOptionElement::SelectiveAcknowledgement(first, others) => {
                let ends = others.into_iter().flatten().chain([first]).map(|(_, end)| end);
                selected = ends.reduce(|one, other| if is_after(one, other) { one } else { other });
            }
            _ => {}
        }
    }
    let segment = Segment {
        selected,
        echo,
        sequence: tcp.sequence_number(),
        data_bytes: u32::from(ip.payload_len().ok()?).checked_sub(tcp.slice().len() as u32)?,
        acknowledged: tcp.acknowledgment_number(),
        is_copy: ip.ttl() == COPY_MARK,
        is_full: tcp.window_size() == 0,
    };
    let is_ordinary = tcp.ack() && !tcp.syn() && !tcp.rst();
    is_ordinary.then_some((Route { inner, local_port: tcp.destination_port(), remote }, segment))
}
