//! This instance's state as Prometheus metrics. `monitoring/alerts.yml` holds rules for them.

use std::sync::atomic::AtomicU64;

use picket_channel::curve::Operation;
use picket_log::{Offline, Role, Takeover};
use picket_store::{Report, Waiting};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::registry::Registry;

use crate::proto::picket::{Activity, Entry, LastKnown, Stopped, TakeoverCost, Tower};
use crate::verdict::HealthVerdict;

pub struct Metrics(Registry);

impl Metrics {
    pub fn empty() -> Self {
        Metrics(Registry::with_prefix("picket"))
    }

    fn new(is_sealed: bool) -> Self {
        let mut metrics = Metrics::empty();
        metrics.gauge("sealed", "Whether this host cannot unseal its seed", is_sealed);
        metrics
    }

    pub fn encode(&self) -> String {
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &self.0).expect("a string has room");
        text
    }

    pub fn gauge(&mut self, name: &str, help: &str, value: impl Into<u64>) {
        self.0.register(name, help, ConstGauge::new(value.into() as f64));
    }

    /// An unknown `value` is left out.
    fn measure(&mut self, name: &str, help: &str, value: Option<f64>) {
        value.into_iter().for_each(|value| self.0.register(name, help, ConstGauge::new(value)));
    }

    fn counter(&mut self, name: &str, help: &str, value: u64) {
        self.0.register(name, help, ConstCounter::new(value));
    }

    fn seconds(&mut self, name: &str, help: &str, total_us: u64) {
        self.0.register(name, help, ConstCounter::new(total_us as f64 / 1e6));
    }
}

/// `takeover`, counted from the start of an outage that ran into it, though the lease was renewed meanwhile.
pub fn with_outage(mut takeover: Takeover, outages: &[crate::shared::Outage]) -> Takeover {
    const MOST_GAP_MS: u64 = 2_000;
    let renewed_at = takeover.at_unix_ms.saturating_sub(takeover.outage_ms.unwrap_or_default());
    let last = outages.iter().rfind(|it| it.epoch + 1 == takeover.epoch.0);
    if let Some(outage) = last.filter(|it| it.at_unix_ms + MOST_GAP_MS >= renewed_at) {
        let length = takeover.at_unix_ms.saturating_sub(outage.at_unix_ms) + outage.outage_ms;
        takeover.outage_ms = takeover.outage_ms.max(Some(length));
    }
    takeover
}

pub fn render(
    verdict: &HealthVerdict,
    store: Option<&Report>,
    others_voting: u64,
    arbiters: &[Option<Report>],
    takeover: Option<&Takeover>,
    activity: Option<&Activity>,
) -> String {
    let mut metrics = Metrics::new(false);
    add_member(&mut metrics, verdict);
    add_last_known(&mut metrics, LastKnown::of(verdict));
    add_health(&mut metrics, verdict);
    add_entry(&mut metrics, &verdict.health.entry.clone().unwrap_or_default());
    add_store(&mut metrics, store);
    let hosts_voting = others_voting + u64::from(store.is_some_and(Report::is_healthy));
    metrics.gauge("store_hosts_voting", "Hosts whose members answer it, and vote", hosts_voting);
    add_arbiters(&mut metrics, arbiters);
    let outage_ms = takeover.and_then(|takeover| takeover.outage_ms);
    let help = "Time from the last service of the previous epoch to the start of this one";
    metrics.measure("last_outage_seconds", help, outage_ms.map(|ms| ms as f64 / 1e3));
    if let Some(activity) = activity {
        add_activity(&mut metrics, activity);
        activity.takeover_cost.iter().for_each(|it| add_takeover(&mut metrics, it, outage_ms));
        add_towers(&mut metrics, &activity.towers);
    }
    metrics.encode()
}

pub fn render_sealed() -> String {
    Metrics::new(true).encode()
}

fn add_member(m: &mut Metrics, verdict: &HealthVerdict) {
    let status = &verdict.status;
    m.gauge("active", "Whether this instance holds the lease", status.role == Role::Active);
    m.gauge("standby", "Whether it is a standby in touch with the store", verdict.is_standing_by());
    m.gauge("quorum", "Whether it lately saw the store commit", status.quorum);
    m.gauge("offline", "Whether it refuses work", status.offline.is_some());
    let is_stopped = status.offline == Some(Offline::Stopped);
    m.gauge("stopped", "Whether the cluster waits for `picket start`", is_stopped);
    let heights = Stopped::of(verdict).and_then(|stop| stop.deadline.zip(stop.block_height));
    let left = heights.map_or(f64::INFINITY, |(deadline, tip)| deadline.saturating_sub(tip).into());
    let help = "Blocks until the stopped cluster misses an HTLC's deadline";
    m.0.register("stopped_blocks_left", help, ConstGauge::new(left));
    m.gauge("eligible", "Whether it reaches peers and the chain", status.eligible);
    if let Some(head) = &status.head {
        m.gauge("epoch", "The newest epoch that it has seen", head.epoch.0);
    }
    m.gauge("lag_batches", "Committed batches that it has not applied", status.lag_batches);

    let counters = status.counters;
    m.counter("commits", "Transactions committed", counters.commits);
    m.seconds("commit_seconds", "Time that those took", counters.commit_time_us);
    m.counter("written_bytes", "Bytes written to the store", counters.written_bytes);
    m.counter("parkings", "Times that the lease could not be renewed in time", counters.parkings);
}

fn add_last_known(m: &mut Metrics, known: Option<LastKnown>) {
    m.gauge("quorum_lost", "Whether it refuses work for want of a quorum", known.is_some());
    let Some(LastKnown { age_s, htlcs, deadline, blocks_left, .. }) = known else { return };
    let help = "Since it last saw the store commit, or infinite if it cannot date what it knows";
    m.measure("last_known_age_seconds", help, Some(age_s.map_or(f64::INFINITY, |it| it as f64)));
    m.measure("last_known_htlcs", "HTLCs in flight then, both ways", htlcs.map(|it| it as f64));
    let never = htlcs.filter(|_| deadline.is_none()).map(|_| f64::INFINITY);
    let help = "Blocks from now until the nearest of their deadlines";
    m.measure("last_known_blocks_left", help, blocks_left.map(f64::from).or(never));
}

fn add_health(m: &mut Metrics, verdict: &HealthVerdict) {
    let health = &verdict.health;
    m.gauge(
        "unhealthy",
        "Whether it refuses work, fails at it, or as a standby would",
        verdict.reason().is_some(),
    );
    let set_aside = picket_suspects::alerts().count() as u64;
    m.gauge("inputs_set_aside", "Senders that this host shuns for crashing it", set_aside);
    m.gauge("warnings", "Things to put right on this host", health.warnings.len() as u64);
    m.gauge("unfenced", "Whether it lacks its packet filter, or may", health.unfenced.is_some());
    let faults = health.source_faults.len() as u64;
    m.gauge("chain_source_faults", "Calls that keep failing at its chain sources", faults);
    let history = &health.history;
    let (missing, lost) =
        (history.missing + history.runs.missing, history.lost + history.runs.lost);
    m.gauge("history_missing", "Files of history that it has yet to check or copy", missing);
    m.gauge("history_missing_bytes", "What is left of those", history.missing_bytes());
    m.gauge("history_bytes", "The size of all that it should hold", history.bytes());
    m.gauge("history_folded_segments", "Segments that are folded into runs", history.folded);
    m.gauge("history_unfolded_segments", "Saved segments that are not folded", history.segments);
    m.gauge("history_lost", "Files of history that are lost on all three hosts", lost);
    let left = ConstGauge::new(health.disk_full_in.map_or(f64::INFINITY, |it| it.as_secs_f64()));
    m.0.register(
        "disk_full_seconds",
        "Time until the history leaves its disk short of space",
        left,
    );
    let short = health.undeposited.len() as u64;
    m.gauge("history_undeposited", "Arbiters that do not keep all that a host lacks", short);
    m.gauge("history_unwritable", "Whether its disk keeps no history", history.fault.is_some());
    m.counter("log_lines_lost", "Lines that never reached standard error", health.lost_log_lines);
}

fn add_entry(m: &mut Metrics, entry: &Entry) {
    m.gauge(
        "entry_dark",
        "Whether it is active, and peers' packets enter at no host",
        entry.is_dark(),
    );
    let unfit = entry.hosts.iter().filter(|host| !host.defect.is_empty()).count() as u64;
    m.gauge("entry_unfit_hosts", "Hosts through which peers could not reach it", unfit);
    m.counter("entry_slow_moves", "Moves that took over 10 s", entry.slow_moves);
    let moving_s = entry.moving_ms.unwrap_or_default().div_ceil(1_000);
    m.gauge("entry_moving_seconds", "How long the routed address has been on its way", moving_s);
}

fn add_store(m: &mut Metrics, store: Option<&Report>) {
    m.gauge(
        "store_voting",
        "Whether this host's member votes",
        store.is_some_and(Report::is_healthy),
    );
    let Some(report) = store else { return };
    m.gauge(
        "store_set_aside",
        "Whether it has set a damaged disk aside",
        report.set_aside.is_some(),
    );
    let Some(status) = &report.status else { return };
    m.gauge("store_leader", "Whether it leads the store", report.is_leader());
    m.gauge("store_unheard", "Members that it does not hear", report.unheard().count() as u64);
    m.gauge("store_size_bytes", "The size of its keys and values", status.size_bytes);
    m.gauge("store_quota_bytes", "The size at which it refuses writes", status.quota_bytes);
    m.gauge("store_term", "Its Raft term", status.term);
    m.gauge("store_index", "The last entry that it has applied", status.revision.0);
    let sync = ConstGauge::new(status.sync_ms as f64 / 1e3);
    m.0.register("store_sync_seconds", "How long its disk now takes to sync", sync);
    let differs = !status.differs_from.is_empty();
    m.gauge("store_differs", "Whether its state differs from another member's", differs);
    let waiting = status.waiting.filter(|_| report.is_lasting);
    m.gauge(
        "store_awaits_disk_confirmation",
        "Whether it waits because nothing vouches for its disk",
        matches!(waiting, Some(Waiting::Unvouched { .. })),
    );
    m.gauge(
        "store_awaits_witness",
        "Whether it waits for the witness of its pact",
        matches!(waiting, Some(Waiting::Pact { .. })),
    );
    m.gauge(
        "store_data_missing",
        "Whether it waits because the disks that answer may lack a write",
        matches!(waiting, Some(Waiting::DataMissing | Waiting::RosterMissing)),
    );
}

/// They serve no metrics of their own.
fn add_arbiters(m: &mut Metrics, arbiters: &[Option<Report>]) {
    let count =
        |such: fn(&Report) -> bool| arbiters.iter().flatten().filter(|it| such(it)).count() as u64;
    m.gauge("arbiters", "Arbiters that the cluster has", arbiters.len() as u64);
    m.gauge("arbiters_voting", "Those that answer this host, and vote", count(Report::is_healthy));
    let cut_off = count(|it| it.unheard().count() > 0);
    m.gauge("arbiters_cut_off", "Those that do not hear every member", cut_off);
    let set_aside = count(|it| it.set_aside.is_some());
    m.gauge("arbiters_set_aside", "Those that have set a damaged disk aside", set_aside);
    let waiting = count(|it| it.is_lasting && it.waiting().is_some_and(|it| it != Waiting::Alone));
    m.gauge("arbiters_waiting", "Those that wait for a missing machine or an operator", waiting);
}

/// They serve no metrics of their own.
fn add_towers(m: &mut Metrics, towers: &[Tower]) {
    let [lag, blocks]: [Family<_, Gauge<f64, AtomicU64>>; 2] = Default::default();
    for tower in towers {
        let name = [("tower", tower.name.clone())];
        lag.get_or_create(&name).set(tower.lag_ms as f64 / 1e3);
        blocks.get_or_create(&name).set(tower.blocks_behind.map_or(f64::INFINITY, |it| it as f64));
    }
    m.gauge("towers", "Towers that are enrolled", towers.len() as u64);
    let behind = towers.iter().filter(|it| it.is_behind).count() as u64;
    m.gauge("towers_behind", "Those that could leave a cheat unpunished", behind);
    m.0.register("tower_lag_seconds", "Time since it last had all of the peers' secrets", lag);
    m.0.register("tower_lag_blocks", "Blocks that it has yet to read", blocks);
}

fn add_takeover(m: &mut Metrics, cost: &TakeoverCost, outage_ms: Option<u64>) {
    m.gauge("takeover_payments", "Payments that were in flight at the takeover", cost.payments);
    m.gauge("takeover_payments_failed", "Those of them that this node failed", cost.failed);
    for (percent, ms) in TakeoverCost::PERCENTS.into_iter().zip(&cost.ended_after_ms) {
        let help = "Time from the start of the outage until this share of them had ended";
        let wait = outage_ms.map(|outage_ms| (outage_ms + ms) as f64 / 1e3);
        m.measure(&format!("takeover_wait_p{percent}_seconds"), help, wait);
    }
}

impl TakeoverCost {
    /// The shares of the payments that `ended_after_ms` speaks of.
    pub const PERCENTS: [u64; 3] = [50, 90, 99];
}

fn add_activity(m: &mut Metrics, activity: &Activity) {
    m.gauge("channels", "Channels that are not closed", activity.channels);
    m.gauge("active_channels", "Channels that can forward now", activity.active_channels);
    m.gauge("connected_peers", "Connected peers", activity.connected_peers);
    m.gauge("pending_htlcs", "HTLCs in flight, both ways", activity.pending_htlcs);
    m.gauge("waiting_forwards", "Forwards waiting for a channel", activity.waiting_forwards);
    m.gauge("wallet_shortfall_sat", "What the fee reserve lacks", activity.wallet_shortfall_sat);
    m.gauge("block_height", "The chain's tip", activity.block_height);
    m.gauge("chain_healthy", "Whether the tip is recent enough to forward", activity.chain_healthy);
    m.gauge("alerts", "Matters that wait for an operator", activity.alerts.len() as u64);
    let closes = activity.closes.unwrap_or_default();
    m.gauge("closes_agreed", "Closes by agreement in the last 6 blocks", closes.agreed);
    m.gauge("closes_forced_by_us", "Our commitments in those blocks", closes.forced_by_us);
    m.gauge("closes_forced_by_peers", "Peers' commitments in those blocks", closes.forced_by_peers);
    m.gauge("cheats", "Revoked commitments of channels that are not settled", closes.cheats);
    let used = activity.spending_used_percent;
    m.gauge("spending_policy", "Whether the node has a spending policy", used.is_some());
    m.gauge("spending_used_percent", "How much of its limit is used", used.unwrap_or_default());
    m.gauge("spending_requests", "Requests to loosen it", activity.spending_requests);
    for operation in Operation::ALL {
        let name = format!("curve_{}_operations", operation.name());
        m.counter(
            &name,
            "Curve operations of this kind for channels and gossip",
            operation.count(),
        );
    }
    m.counter("sessions_resumed", "Connections kept at the takeover", activity.sessions_resumed);
    m.counter("sessions_reset", "Connections reset at the takeover", activity.sessions_reset);
    m.counter("forwards_offered", "Forwards offered to the next peer", activity.offered);
    m.seconds("forward_wait_seconds", "Time that those waited for a channel", activity.waited_us);
    m.counter("forwards_settled", "Forwards that were paid", activity.settled);
    m.counter(
        "forwards_failed_downstream",
        "Forwards a later node failed",
        activity.failed_downstream,
    );
    m.counter("forwards_failed_here", "Forwards that this node failed", activity.failed_here);
    let [forwards, fees]: [Family<_, Counter>; 2] = Default::default();
    for refusals in &activity.refusals {
        let limit = [("limit", refusals.limit.clone())];
        forwards.get_or_create(&limit).inc_by(refusals.forwards);
        fees.get_or_create(&limit).inc_by(refusals.fee_msat);
    }
    m.0.register("forwards_refused", "Forwards that a limit refused", forwards);
    m.0.register("refused_fees_msat", "The fees that those offered", fees);
    let (forwards, seconds) =
        (Family::<_, Counter>::default(), Family::<_, Counter<f64>>::default());
    for held_up in &activity.held_up {
        let limit = [("limit", held_up.limit.clone())];
        forwards.get_or_create(&limit).inc_by(held_up.forwards);
        seconds.get_or_create(&limit).inc_by(held_up.waited_us as f64 / 1e6);
    }
    m.0.register("forwards_held_up", "Forwards that went on after a limit held them up", forwards);
    m.0.register("held_up_seconds", "Time that those waited", seconds);
}
