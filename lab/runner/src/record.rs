//! What the peers, the chain and the lab's view of the store saw in one run. The judge reads
//! nothing else.

use std::collections::BTreeMap;

use picket_peers::{Answer, Disconnect, Outcome};
use picket_testbed::{Host, Lack, Routing, Tally};

use crate::counters::Counters;
use crate::load::ledger::Route;
use crate::load::population::Population;
use crate::units::Span;
use crate::workload::{Measure, Workload};
use crate::{Msat, Seconds};

#[derive(Debug)]
pub struct Record {
    pub workload: Workload,
    pub population: Population,
    /// For a part: the name of its run, and that run's limits.
    pub met: Option<(u64, BTreeMap<Measure, f64>)>,
    /// When the drain ended.
    pub end: Seconds,
    /// Every payment that was not skipped, samples included, in the order of their start.
    pub payments: Vec<Payment>,
    pub skipped: usize,
    /// How many of them were timed again in a control run, if there was one.
    pub twins: Option<usize>,
    pub faults: Vec<Fault>,
    pub samples: Vec<Sample>,
    /// By peer, in order.
    pub connections: Vec<Vec<Connection>>,
    /// For the `at_s` of each fault, by peer, the host at which its connection entered.
    pub entries: Vec<(Seconds, Vec<Option<Host>>)>,
    pub cheats: Vec<Cheat>,
    /// When no store majority and instance could reach each other and the peers, in order.
    pub unavailable: Vec<(Span, Lack)>,
    /// The epochs that began after set-up, and the host of each.
    pub takeovers: Vec<(Seconds, Host)>,
    /// What the router did with the cluster's address.
    pub routing: Vec<(Seconds, Routing)>,
    /// The node's own account of its takeovers, and of its work. No check reads either.
    pub logged_phases: Vec<LoggedPhase>,
    pub counters: Counters,
    /// What the stale-state checks found.
    pub breaches: BTreeMap<Measure, Tally>,
    /// Force closes by either side, by channel.
    pub closes: Vec<(Seconds, usize)>,
    /// Taken after the drain, or just before the first `safety_only` fault.
    pub balances: Option<Balances>,
    pub costs: Costs,
    /// Faults and cheats that did not take effect.
    pub ineffective: Vec<String>,
    pub notes: Vec<String>,
    /// The last that each host's services said. No check reads it.
    pub logs: Vec<String>,
}

impl Record {
    /// A record of nothing yet.
    pub fn new(workload: Workload, population: Population) -> Self {
        Self {
            end: workload.duration_s + workload.drain_s,
            connections: vec![Vec::new(); population.peers.len()],
            workload,
            population,
            payments: Vec::new(),
            met: None,
            skipped: 0,
            twins: None,
            faults: Vec::new(),
            samples: Vec::new(),
            entries: Vec::new(),
            cheats: Vec::new(),
            unavailable: Vec::new(),
            takeovers: Vec::new(),
            routing: Vec::new(),
            logged_phases: Vec::new(),
            counters: Counters::default(),
            breaches: BTreeMap::new(),
            closes: Vec::new(),
            balances: None,
            costs: Costs::default(),
            ineffective: Vec::new(),
            notes: Vec::new(),
            logs: Vec::new(),
        }
    }

    /// The start of the first `safety_only` fault. Most checks cover only what came before.
    pub fn cutoff(&self) -> Option<Seconds> {
        self.faults.iter().find(|fault| fault.asked.safety_only).map(|fault| fault.at)
    }

    pub fn before_cutoff(&self, moment: Seconds) -> bool {
        self.cutoff().is_none_or(|cutoff| moment < cutoff)
    }

    /// The end of the load, or the cutoff if that came first.
    pub fn covered_load_end(&self) -> Seconds {
        self.workload.duration_s.min(self.cutoff().unwrap_or(f64::INFINITY))
    }

    /// How much of `span` the cluster spent with one of the `lacks`.
    pub fn lacking(&self, span: Span, lacks: &[Lack]) -> Seconds {
        let outages = self.unavailable.iter().filter(|(_, lack)| lacks.contains(lack));
        outages.fold(0.0, |sum, (outage, _)| sum + outage.shared_with(span))
    }

    /// The payments that the checks cover, with their index.
    pub fn covered_payments(&self) -> impl Iterator<Item = (usize, &Payment)> {
        let cutoff = self.cutoff();
        self.payments.iter().enumerate().filter(move |(_, payment)| {
            cutoff.is_none_or(|cutoff| payment.ended_at().is_some_and(|at| at < cutoff))
        })
    }

    /// The workload's own payments, without the samples.
    pub fn load(&self) -> impl Iterator<Item = &Payment> {
        self.payments.iter().filter(|payment| payment.sample.is_none())
    }

    /// The payer and the receiver.
    pub fn peers_of(&self, route: Route) -> [usize; 2] {
        [route.from, route.to].map(|channel| self.population.channels[channel].peer)
    }

    /// When `peer` cheated, if it did.
    pub fn cheated(&self, peer: usize) -> Option<Seconds> {
        let mut cheats = self.cheats.iter();
        cheats.find(|cheat| self.population.channels[cheat.channel].peer == peer).map(|c| c.at)
    }

    /// Whether either side has force-closed `channel`.
    pub fn is_closed(&self, channel: usize) -> bool {
        self.closes.iter().any(|(_, closed)| *closed == channel)
    }

    pub fn involves_cheater(&self, route: Route) -> bool {
        self.peers_of(route).iter().any(|peer| self.cheated(*peer).is_some())
    }

    /// Whether `peer` was neither offline by churn, slow nor cheating at any time in `span`.
    pub fn healthy(&self, peer: usize, span: Span) -> bool {
        let slow = self.population.peers[peer].slow && span.from <= self.workload.duration_s;
        !slow && self.present(peer, span)
    }

    /// Whether `peer` was neither offline by churn nor cheating at any time in `span`.
    pub fn present(&self, peer: usize, span: Span) -> bool {
        !self.population.peers[peer].is_away(span)
            && self.cheated(peer).is_none_or(|at| span.until < at)
    }

    /// From a payment's scheduled time to its end, or to the end of the run.
    pub fn life(&self, payment: &Payment) -> Span {
        Span::new(payment.scheduled, payment.ended_at().unwrap_or(self.end))
    }

    pub fn between_healthy_peers(&self, payment: &Payment) -> bool {
        self.peers_of(payment.route).iter().all(|peer| self.healthy(*peer, self.life(payment)))
    }
}

#[derive(Clone, Debug)]
pub struct Payment {
    pub route: Route,
    /// The outgoing channel in its onion. The route has the one that it arrived on.
    pub named: usize,
    pub intent: Answer,
    /// The index in `samples`, for a payment that is not part of the load.
    pub sample: Option<usize>,
    /// Its place among the load's arrivals, skipped ones included.
    pub attempt: Option<usize>,
    /// What its [legs](Payment::legs) would have taken without the faults.
    pub usual: [Seconds; 2],
    pub scheduled: Seconds,
    /// When the harness got round to it.
    pub started: Option<Seconds>,
    pub offered: Option<Seconds>,
    /// When the payer sent the message that locks it in.
    pub accepted: Option<Seconds>,
    /// When the first signature that covers it reached the receiver. Like `accepted`, this is
    /// taken at the socket, so that no simulated delay lies between the two.
    pub arrived: Option<Seconds>,
    /// The node's last wait for a revocation on the outgoing channel, before `arrived`.
    pub last_round: Option<Span>,
    /// How many HTLCs for it the receiver got signed.
    pub forwards: u32,
    /// When the receiver's hold began.
    pub held: Option<Seconds>,
    /// When the receiver answered, and whether it settled.
    pub answered: Option<(Seconds, bool)>,
    pub ended: Option<(Seconds, Outcome)>,
}

impl Payment {
    pub fn new(route: Route, intent: Answer, scheduled: Seconds) -> Self {
        Self {
            route,
            named: route.to,
            intent,
            sample: None,
            attempt: None,
            usual: [0.0; 2],
            scheduled,
            started: None,
            offered: None,
            accepted: None,
            held: None,
            forwards: 0,
            arrived: None,
            last_round: None,
            answered: None,
            ended: None,
        }
    }

    /// Names it in a reason.
    pub fn describe(&self, id: usize) -> String {
        let Route { from, to, .. } = self.route;
        format!("payment {id} (at {:.3} s, channel {from} to {to})", self.scheduled)
    }

    pub fn ended_at(&self) -> Option<Seconds> {
        self.ended.map(|(at, _)| at)
    }

    pub fn outcome(&self) -> Option<Outcome> {
        self.ended.map(|(_, outcome)| outcome)
    }

    pub fn settled_at(&self) -> Option<Seconds> {
        self.ended_at().filter(|_| self.outcome() == Some(Outcome::Settled))
    }

    /// Whether it ended as its receiver intended.
    pub fn completed(&self) -> bool {
        match self.intent {
            Answer::Settle => self.outcome() == Some(Outcome::Settled),
            Answer::Fail | Answer::Probe => self.outcome() == Some(Outcome::FailedByReceiver),
        }
    }

    /// Its way to the receiver and its answer's way back, if it ended as the receiver intended.
    pub fn legs(&self) -> Option<[Span; 2]> {
        let (answered, ended) = (self.answered?.0, self.ended_at().filter(|_| self.completed())?);
        Some([Span::new(self.scheduled, self.held.unwrap_or(answered)), Span::new(answered, ended)])
    }

    /// The payer's whole wait, less the time that the receiver held it.
    pub fn wait_less_hold(&self) -> Option<Seconds> {
        let held = self.answered.zip(self.held).map_or(0.0, |((until, _), from)| until - from);
        Some(self.ended_at()? - self.scheduled - held)
    }
}

/// A fault as it struck. One that repeats lasts from its first strike to the end of its last.
#[derive(Clone, Debug)]
pub struct Fault {
    pub asked: picket_testbed::Fault,
    pub at: Seconds,
    /// When it had certainly taken hold, a moment after `at`.
    pub in_force: Seconds,
    pub undone: Option<Seconds>,
    /// When, after that, its hosts voted and could take over.
    pub protected: Option<Seconds>,
    pub hosts: Vec<picket_testbed::MemberId>,
    /// It drops the packets of the active's connections.
    pub silences: bool,
    pub notes: Vec<String>,
}

impl Fault {
    /// Names it for a reader, in the workload's words.
    pub fn describe(&self) -> String {
        let fields = serde_json::to_value(self.asked).unwrap_or_default();
        // A target that names its host is a table with one key.
        let kind = fields["target"].as_object().and_then(|table| table.keys().next());
        let kind = kind.map_or("?", String::as_str);
        let [action, target] = ["action", "target"].map(|key| fields[key].as_str().unwrap_or(kind));
        let hosts: Vec<String> = self.hosts.iter().map(ToString::to_string).collect();
        let length = self.asked.for_s.map_or_else(String::new, |s| format!(" for {s} s"));
        let times =
            self.asked.repeat.map(|it| format!(", {} times every {} s", it.times, it.every_s));
        format!("{action} of {target} ({}){length}{}", hosts.join(", "), times.unwrap_or_default())
    }
}

/// A phase of a takeover, as the successor logged it.
#[derive(Debug)]
pub struct LoggedPhase {
    pub name: String,
    pub connections: usize,
    /// When the takeover began.
    pub began: Seconds,
    /// When half of the connections had passed the phase, when 90% had, and the last.
    pub ends: [Seconds; 3],
}

/// A channel that is asked to forward after the faults that share one `at_s`. If that is below
/// zero, it is a rehearsal before the load, which shows what the payment usually takes.
#[derive(Clone, Copy, Debug)]
pub struct Sample {
    pub at_s: Seconds,
    pub channel: usize,
    /// Whether it pays or is paid, balances permitting.
    pub pays: bool,
}

/// A connection, while it was its peer's current one.
#[derive(Clone, Copy, Debug)]
pub struct Connection {
    pub used: Span,
    pub dialed_by_peer: bool,
    pub end: Option<Disconnect>,
}

#[derive(Clone, Debug)]
pub struct Cheat {
    pub at: Seconds,
    pub channel: usize,
    /// When the node's penalty for the last of the cheater's outputs confirmed, if that was
    /// within the contest delay.
    pub punished: Option<Seconds>,
}

/// The node's and the peers' books, read during `taken`.
#[derive(Clone, Debug)]
pub struct Balances {
    pub taken: Span,
    /// By channel.
    pub channels: Vec<Books>,
}

/// One channel in both sides' books.
#[derive(Clone, Copy, Debug)]
pub struct Books {
    pub node: View,
    pub peer: View,
}

impl Books {
    /// Whether either side sees it so.
    pub fn has(self, view: View) -> bool {
        self.node == view || self.peer == view
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum View {
    /// No HTLC is pending, and this much is the node's.
    Idle(Msat),
    Busy,
    Closed,
    Unknown,
}

/// What the run used, measured from outside the node.
#[derive(Clone, Debug, Default)]
pub struct Costs {
    pub node_cpu: Option<Seconds>,
    /// The part of that which its curve operations account for.
    pub crypto_floor: Option<Seconds>,
    pub node_rss_bytes: Option<u64>,
    pub store_bytes: Option<u64>,
    pub store_written_bytes: u64,
    pub store_framing_bytes: u64,
    pub signatures_checked: u64,
    pub messages_checked: u64,
    /// Messages of a superseded instance that were on the wire before its successor's epoch.
    pub messages_on_the_wire: u64,
    pub bytes_compared: u64,
    pub early_acks: u64,
    pub lab_cpu: Seconds,
    pub set_up: Seconds,
    pub audit: Seconds,
}
