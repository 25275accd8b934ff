//! Replays the log in step with the linearizable reads, and judges what left the hosts before each.
//!
//! A read that began at time T and returned batch B proves that nothing after B was committed at
//! T. So whatever left before T must follow from the state at B.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::{Duration, Instant};

use bitcoin::hex::DisplayHex;
use parking_lot::Mutex;

use super::Origin;
use super::flows::Emission;
use super::positions::{Position, Positions};
use super::queues::Queues;
use super::replica::Replica;
use super::superseded::{self, Starts};
use super::timeline::Timeline;
use crate::{Audit, EpochSeen, SentMessage};

pub(super) enum Evidence {
    Packets(Vec<Emission>),
    Positions(Vec<Position>),
    Message(SentMessage),
    Missed(String),
}

pub(super) struct Auditor {
    timeline: Arc<Mutex<Timeline>>,
    queues: Arc<Mutex<Queues>>,
    origin: Origin,
    evidence: Receiver<Evidence>,
    packets: VecDeque<Emission>,
    /// By when they left, then by order of arrival.
    messages: BTreeMap<(Instant, u64), SentMessage>,
    arrivals: u64,
    positions: Positions,
    pub(super) replica: Replica,
    pub(super) audit: Audit,
    /// Everything that left before this has been judged.
    pub(super) judged_until: Option<Instant>,
}

impl Auditor {
    pub(super) fn new(
        timeline: Arc<Mutex<Timeline>>,
        queues: Arc<Mutex<Queues>>,
        origin: Origin,
        evidence: Receiver<Evidence>,
        replica: Replica,
    ) -> Self {
        let wire_delay = match origin {
            Origin::Started(_) => Duration::ZERO,
            Origin::Attached { wire_delay } => wire_delay,
        };
        Self {
            timeline,
            queues,
            origin,
            evidence,
            packets: VecDeque::new(),
            messages: BTreeMap::new(),
            arrivals: 0,
            positions: Positions::new(wire_delay),
            replica,
            audit: Audit::default(),
            judged_until: None,
        }
    }

    /// Uses the reads that are at least `lag` old. Evidence that comes later than that is judged
    /// against a later state, which can hide a fault but never invents one.
    pub(super) fn advance(&mut self, lag: Duration) {
        self.collect();
        loop {
            let bound = self.timeline.lock().bounds.front().copied();
            let Some(bound) = bound.filter(|bound| bound.began.elapsed() >= lag) else { return };
            if !self.replica.advance(bound.sequence, &mut self.audit.uncommitted) {
                return;
            }
            let epochs = {
                let mut timeline = self.timeline.lock();
                timeline.bounds.pop_front();
                timeline.epochs.clone()
            };
            self.judge_packets(bound.began, &epochs);
            self.positions.judge(bound.began, &epochs, self.replica.offered(), &mut self.audit);
            while let Some(entry) =
                self.messages.first_entry().filter(|it| it.key().0 <= bound.began)
            {
                let message = entry.remove();
                self.judge_message(message, bound.began, &epochs);
            }
            self.audit.reads += 1;
            self.judged_until = Some(bound.began);
        }
    }

    fn collect(&mut self) {
        for evidence in self.evidence.try_iter() {
            match evidence {
                Evidence::Packets(packets) => self.packets.extend(packets),
                Evidence::Positions(positions) => self.positions.extend(positions),
                Evidence::Message(message) => {
                    self.arrivals += 1;
                    self.messages.insert((message.left, self.arrivals), message);
                }
                Evidence::Missed(what) => self.audit.blind_spots.push(what),
            }
        }
    }

    /// Whether a capture with no data for a peer is blind. The lab's own hosts may have had no peers.
    pub(super) fn expects_peer_data(&self) -> bool {
        self.arrivals > 0 || matches!(self.origin, Origin::Attached { .. })
    }

    /// How much that left before `moment` has not been judged.
    pub(super) fn unjudged(&self, moment: Instant) -> usize {
        let packets = self.packets.iter().filter(|packet| packet.at < moment);
        packets.count() + self.messages.range(..(moment, 0)).count()
    }

    fn judge_packets(&mut self, until: Instant, epochs: &[EpochSeen]) {
        let births = match &self.origin {
            Origin::Started(births) => births.each_ref().map(|births| births.lock().clone()),
            Origin::Attached { .. } => Default::default(),
        };
        let starts = |sent: &Emission| match self.origin {
            Origin::Started(_) => Starts::Known(&births[sent.host.index()]),
            Origin::Attached { wire_delay } => {
                let queued = sent.at - self.queues.lock().left(sent.by, sent.at);
                Starts::Unknown { wire_delay, queued }
            }
        };
        while let Some(sent) = self.packets.pop_front_if(|sent| sent.at <= until) {
            self.audit.packets_checked += 1;
            if let Some(why) = superseded::judge(&sent, epochs, starts(&sent)) {
                let Emission { kind, host, by, to, .. } = sent;
                let host =
                    if by == host { host.to_string() } else { format!("{host} through {by}") };
                self.audit.superseded.add(|| format!("{kind:?} from {host} to {to}, {why}"));
            }
        }
    }

    fn judge_message(&mut self, message: SentMessage, read_began: Instant, epochs: &[EpochSeen]) {
        let SentMessage { channel_id, content, left, delivered } = message;
        let next_epoch = epochs.get(epochs.partition_point(|seen| seen.committed_after < left));
        self.audit.on_the_wire +=
            u64::from(next_epoch.is_some_and(|next| next.committed_by < delivered));
        if !self.replica.is_readable() {
            return;
        }
        self.audit.messages_checked += 1;
        if !self.replica.covers(channel_id, content) {
            let (channel, after) = (channel_id.as_hex(), read_began - left);
            self.audit.uncommitted.add(|| {
                format!(
                    "{content} on channel {channel} was not committed {after:.1?} after it left"
                )
            });
        }
    }
}
