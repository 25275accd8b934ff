//! The lab's own view of the cluster: the store as it reads it, and the packets that reach it.

mod auditor;
mod contents;
mod flows;
mod framing;
mod members;
mod positions;
mod queues;
mod replica;
mod streams;
mod superseded;
mod tap;
mod timeline;
mod uncommitted;

use std::collections::HashMap;
use std::net::SocketAddrV4;
use std::sync::Arc;
use std::sync::mpsc::{self, Sender};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use parking_lot::{Mutex, MutexGuard};
use picket_config::Config;
use picket_log::{Observed, Observer, Sequence};
use tokio::runtime::Runtime;
use tokio::sync::watch;

use self::auditor::{Auditor, Evidence};
use self::flows::Flows;
pub use self::queues::Queued;
use self::queues::Queues;
use self::replica::Replica;
use self::tap::Tap;
pub(crate) use self::timeline::Timeline;
use crate::findings::StreamContents;
use crate::patience::{Ticker, wait_until};
use crate::{Audit, CommittedChannel, EpochSeen, Host, SentMessage};

/// How long the peers have to report a message before it would have been judged.
const AUDIT_LAG: Duration = Duration::from_secs(1);
/// How long the audit waits for a store that has no quorum.
const PATIENCE: Duration = Duration::from_secs(30);

/// Where the hosts are.
pub(crate) enum Origin {
    /// On this machine, with the times at which each host's instances started.
    Started([Arc<Mutex<Vec<Instant>>>; 3]),
    Attached {
        wire_delay: Duration,
    },
}

/// Reads the tap's ring. It has a thread of its own, so that a busy audit cannot overflow it.
struct Capture {
    tap: Tap,
    flows: Flows,
    queues: Arc<Mutex<Queues>>,
    evidence: Sender<Evidence>,
    /// When each host last sent data to a peer.
    last_heard: [Option<Instant>; 3],
    /// When data last left by each host for each address.
    last_left: HashMap<(Host, SocketAddrV4), Instant>,
    /// What each host has sent on each of its connections.
    spoken: HashMap<(Host, SocketAddrV4, Instant), Spoken>,
    /// When the first data of each connection left.
    greetings: Vec<Instant>,
}

/// When the first data arrived, and the last by way of each host.
struct Spoken {
    first: Instant,
    last: [Option<Instant>; 3],
}

impl Capture {
    fn drain(&mut self) {
        let mut packets = Vec::new();
        let dropped = self.tap.drain(|packet| packets.extend(self.flows.follow(packet)));
        self.tap.answers.drain(..).for_each(|answer| self.queues.lock().hear(answer));
        for sent in packets.iter().filter(|sent| sent.kind == flows::Kind::PeerData) {
            self.last_heard[sent.host.index()] = Some(sent.at);
            self.last_left.insert((sent.by, sent.to), sent.at);
            let span = self.spoken.entry((sent.host, sent.to, sent.connected));
            let span = span.or_insert(Spoken { first: sent.at, last: [None; 3] });
            span.last[sent.by.index()] = Some(sent.at);
            self.greetings.extend(sent.is_first.then_some(sent.at));
        }
        let missed = match dropped {
            Ok(0) => None,
            Ok(count) => Some(format!("the capture fell behind and missed {count} packets")),
            Err(error) => Some(format!("the capture failed: {error}")),
        };
        let positions = std::mem::take(&mut self.flows.positions);
        let seen = [Evidence::Packets(packets), Evidence::Positions(positions)];
        for evidence in missed.map(Evidence::Missed).into_iter().chain(seen) {
            self.evidence.send(evidence).ok();
        }
    }

    /// Takes in every packet that has arrived so far.
    fn catch_up(&mut self) {
        self.tap.settle();
        self.drain();
    }
}

pub(crate) struct View {
    timeline: Arc<Mutex<Timeline>>,
    capture: Arc<Mutex<Capture>>,
    auditor: Arc<Mutex<Auditor>>,
    evidence: Sender<Evidence>,
    hurry: watch::Sender<()>,
    _threads: (Observer, Runtime, [Ticker; 2], Option<Ticker>),
}

impl View {
    /// `is_picket` says that the log's records are Picket's.
    pub(crate) fn start(config: &Config, origin: Origin, is_picket: bool) -> Result<Self> {
        let store = picket_store::store_options(config)?;
        let timeline = Arc::new(Mutex::new(Timeline::new(Instant::now())));
        let (log, records) = mpsc::channel();
        let (seen, mut counted) = (timeline.clone(), Sequence::default());
        let observer = Observer::start(&store, move |at, observed| {
            match &observed {
                Observed::Head(head) => {
                    let batches = head.sequence.0.saturating_sub(counted.0);
                    counted = head.sequence;
                    let mut seen = seen.lock();
                    seen.framing_bytes += batches * framing::of_batch(head);
                    seen.saw_head(head, at);
                }
                // A reload repeats records.
                Observed::Record { sequence, bytes, .. } if *sequence > counted => {
                    let mut seen = seen.lock();
                    seen.log_bytes += bytes.len() as u64;
                    seen.framing_bytes += framing::of_record(bytes);
                }
                _ => {}
            }
            log.send(observed).ok();
        })?;
        let hurry = watch::Sender::new(());
        let pollers = members::poll(config, &timeline, &hurry)?;

        let (evidence, collected) = mpsc::channel();
        let flows = Flows::new(config);
        let queues = Queues::new(Host::ALL.map(|host| config.ip(host)));
        let (delaying, asking) = match origin {
            Origin::Started(_) => (crate::net::delaying_devices(), None),
            Origin::Attached { .. } => {
                let asking = queues.ask().context("cannot time the hosts, which needs CAP_NET_RAW");
                (Vec::new(), Some(asking?))
            }
        };
        let queues = Arc::new(Mutex::new(queues));
        let capture = Capture {
            tap: flows.tap(&delaying)?,
            flows,
            queues: queues.clone(),
            evidence: evidence.clone(),
            last_heard: [None; 3],
            last_left: HashMap::new(),
            spoken: HashMap::new(),
            greetings: Vec::new(),
        };
        let capture = Arc::new(Mutex::new(capture));
        let replica = Replica::new(records, is_picket);
        let auditor = Arc::new(Mutex::new(Auditor::new(
            timeline.clone(),
            queues,
            origin,
            collected,
            replica,
        )));
        let (capturing, auditing) = (capture.clone(), auditor.clone());
        let tickers = [
            Ticker::start("capture", Duration::from_millis(10), move || capturing.lock().drain())?,
            Ticker::start("audit", Duration::from_millis(50), move || {
                auditing.lock().advance(AUDIT_LAG)
            })?,
        ];
        Ok(Self {
            timeline,
            capture,
            auditor,
            evidence,
            hurry,
            _threads: (observer, pollers, tickers, asking),
        })
    }

    pub(crate) fn timeline(&self) -> MutexGuard<'_, Timeline> {
        self.timeline.lock()
    }

    pub(crate) fn wait_for_epoch_after(&self, epoch: u64, patience: Duration) -> Option<EpochSeen> {
        let next = || self.timeline().epochs.iter().find(|seen| seen.epoch > epoch).copied();
        wait_until(patience, || next().is_some());
        next()
    }

    pub(crate) fn last_heard(&self, host: Host) -> Option<Instant> {
        self.capture.lock().last_heard[host.index()]
    }

    /// Each host by which data has left, and where that went, with the latest last.
    pub(crate) fn ways_out(&self) -> Vec<(Host, SocketAddrV4)> {
        let mut ways = Vec::from_iter(self.capture.lock().last_left.clone());
        ways.sort_by_key(|(_, at)| *at);
        ways.into_iter().map(|(way, _)| way).collect()
    }

    pub(crate) fn senders(&self) -> Vec<(Host, [Instant; 2])> {
        let mut capture = self.capture.lock();
        capture.catch_up();
        let queues = capture.queues.lock();
        let span = |&Spoken { first, last }| {
            let left = Host::ALL.map(|by| last[by.index()].map(|at| queues.left(by, at)));
            [first, left.into_iter().flatten().max().unwrap_or(first)]
        };
        capture.spoken.iter().map(|(&(host, ..), spoken)| (host, span(spoken))).collect()
    }

    pub(crate) fn queued(&self, by: Host) -> Vec<Queued> {
        self.capture.lock().queues.lock().queued(by).to_vec()
    }

    pub(crate) fn greetings(&self) -> Vec<Instant> {
        self.capture.lock().greetings.clone()
    }

    pub(crate) fn witness(&self, message: SentMessage) {
        self.evidence.send(Evidence::Message(message)).ok();
    }

    /// Brings the audit up to `now`, and says whether the store let it.
    fn catch_up(&self, now: Instant) -> (MutexGuard<'_, Auditor>, bool) {
        self.capture.lock().catch_up();
        let mut auditor = self.auditor.lock();
        let caught_up = wait_until(PATIENCE, || {
            auditor.advance(Duration::ZERO);
            auditor.judged_until >= Some(now)
        });
        (auditor, caught_up)
    }

    pub(crate) fn stream_contents(&self) -> StreamContents {
        let mut capture = self.capture.lock();
        capture.catch_up();
        capture.flows.contents.found.clone()
    }

    pub(crate) fn audit(&self) -> Audit {
        let now = Instant::now();
        self.hurry.send_replace(());
        let (auditor, caught_up) = self.catch_up(now);
        let mut audit = auditor.audit.clone();
        if caught_up && !wait_until(PATIENCE, || self.timeline().rewrites_known_until >= now) {
            audit.blind_spots.push("the store did not say whether a batch was written over".into());
        }
        for batch in &self.timeline().rewritten {
            audit.uncommitted.add(|| format!("batch {batch} was committed, and then written over"));
        }
        audit.uncommitted.include(self.stream_contents().conflicts);
        if auditor.expects_peer_data() && self.capture.lock().last_heard == [None; 3] {
            audit.blind_spots.push("the capture saw no data from a host to a peer".into());
        }
        if let count @ 1.. = auditor.unjudged(now) {
            audit
                .blind_spots
                .push(format!("the store could not be read to judge {count} packets and messages"));
        }
        audit
    }

    pub(crate) fn committed_revocations(&self) -> HashMap<[u8; 32], u64> {
        self.auditor.lock().replica.revocations()
    }

    pub(crate) fn resting_sessions(&self) -> usize {
        self.catch_up(Instant::now()).0.replica.routes.offered().count()
    }

    pub(crate) fn committed_channels(&self) -> Result<Vec<CommittedChannel>> {
        let (auditor, caught_up) = self.catch_up(Instant::now());
        ensure!(caught_up, "the store has not served its latest state for {PATIENCE:?}");
        ensure!(auditor.replica.is_readable(), "the lab cannot read another node's records");
        Ok(auditor.replica.channels())
    }
}
