//! The hosts compare their tests, and an active that serves badly hands over. `picket_succession`
//! decides when, and to whom.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_log::{Cause, GateState, Report, Time};
use picket_succession::{Complaints, Seen, Situation, Yield, decide, hold, long_hold};

use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(25);
const ASK_EVERY: Duration = Duration::from_millis(400);
/// An uplink that flaps is taken to be up for this long after a peer has answered.
const UP_FOR: Duration = Duration::from_millis(200);
/// A trial takes the standby's cores for a moment, which may be shared with whatever starves us.
const TRIALS_APART: Duration = Duration::from_secs(10);
const TRIAL_COUNTS_FOR: Duration = Duration::from_secs(3);

/// What this host tells the others of its tests.
pub fn seen(instance: &Instance) -> Seen {
    let is_hot = instance.member.status().is_hot();
    instance.health.reach.lock().tests.seen(Time::now(), is_hot)
}

/// What this host tells the others' logs. A new process is not ready before it has made a test.
pub fn report(instance: &Instance) -> Report {
    let is_tested = instance.health.reach.lock().tests.latest().is_some();
    let report = instance.member.report();
    Report { ready: report.ready && is_tested, ..report }
}

/// Keeps up with the other hosts' tests.
pub fn listen(instance: &Arc<Instance>) {
    for other in 0..2 {
        let node = instance.clone();
        instance.runtime.spawn(async move {
            loop {
                let asked = Time::now();
                let seen = node.hosts.ask_patiently(other, "/seen").await.ok();
                node.health.reach.lock().note_other(other, asked, seen);
                tokio::time::sleep(ASK_EVERY).await;
            }
        });
    }
}

/// Runs on a thread of its own.
pub(super) fn keep(instance: &Arc<Instance>, complaints: &Mutex<Complaints>) {
    let (active, began) = (instance.active.wait(), Instant::now());
    let (gate, takeovers) = (active.journal.log.gate(), instance.member.takeovers());
    let (hold, long_hold) = (hold(&takeovers), long_hold(&takeovers));
    instance.runtime.spawn(super::link_trials::keep(instance.clone()));
    let mut trial = None::<(Instant, [Option<f64>; 2])>;
    let mut parked = None;
    loop {
        sleep(LOOK_EVERY);
        let complaints = *complaints.lock();
        if let Some(ours) = complaints.cpu_share
            && (began.elapsed() >= hold || complaints.are_new(hold))
            && trial.is_none_or(|(at, _)| at.elapsed() >= TRIALS_APART)
        {
            let ask = |other| instance.hosts.ask(other, "/cpu-trial");
            let theirs = instance.runtime.block_on(async { tokio::join!(ask(0), ask(1)) }).into();
            tracing::info!(ours, ?theirs, "compared shares of a core with the standbys");
            trial = Some((Instant::now(), theirs));
        }
        let record = instance.health.reach.lock();
        let (own, mut others) = (record.own(), record.others());
        let has_no_peers = record.tests.latest().is_some_and(|test| test.peers.is_none());
        let is_uplink_up = has_no_peers || record.peer_answered_within(UP_FOR);
        drop(record);
        if let Some((_, shares)) = trial.filter(|(at, _)| at.elapsed() <= TRIAL_COUNTS_FOR) {
            [others[0].cpu_share, others[1].cpu_share] = shares;
        }
        parked = (gate.state() != GateState::Open).then(|| parked.unwrap_or_else(Instant::now));
        let link_trial = *instance.health.link_trial.lock();
        let link_trial = link_trial.filter(|(at, _)| Time::now().since(*at) <= TRIAL_COUNTS_FOR);
        let now = Situation {
            own,
            complaints,
            others,
            link_trial: link_trial.map(|(_, trial)| trial),
            is_relayed: instance.entry.tunnel.is_some(),
            is_mending: instance.entry.tunnel.as_ref().is_some_and(|tunnel| tunnel.is_mending()),
            parked_for: parked.map(|since: Instant| since.elapsed()),
            is_uplink_up,
            held_for: began.elapsed(),
            hold,
            long_hold,
        };
        if let Some(Yield { count, to }) = decide(&now) {
            let to = to.map(|other| instance.config.host.others()[other].to_string());
            let reason = instance.health.latest_trouble();
            tracing::warn!(to, ?count, reason, "handing over to a host that can do better");
            return active.hand_over(Cause::Unreachable, to);
        }
    }
}
