//! The active's watch over itself.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_api::shared::Outage;
use picket_log::{GateState, Offline, Time};
use picket_succession::Complaints;

use super::{entry, stalls};
use crate::health::{Following, Screen, Space, Stillness, Watch};
use crate::instance::Instance;

const TICK: Duration = Duration::from_millis(100);
/// A shorter wait for the store is not worth a line in `picket history`.
const SHORTEST_OUTAGE: Duration = Duration::from_secs(1);
/// Until then, not having found its chain source yet is no error to log.
const QUIET_START: Duration = Duration::from_secs(2);

/// A time in which nothing is forwarded.
struct Stop {
    began: Instant,
    began_unix_ms: u64,
    lacked_room: bool,
}

pub fn keep(instance: &Arc<Instance>, screen: &Screen) {
    let (active, health) = (instance.active.wait(), &instance.health);
    instance.spawn("stalls", stalls::watch);

    let began = Instant::now();
    let mut following = Following::new(began, *health.grace.lock());
    let mut watch = Watch::new(&active.workers);
    let (gate, mut stop, mut was_troubled) = (active.journal.log.gate(), None, false);
    let mut chain_thread = Stillness::default();
    let (mut calm, mut longest_calm) = (Duration::ZERO, Duration::ZERO);
    let mut worked_until = Duration::ZERO;
    loop {
        sleep(TICK);
        following.stillness = chain_thread.tick(TICK, health.threads.cpu_time("chain"));
        let elsewhere = health.others_heights.lock().iter().copied().max().flatten();
        let pulse = active.chain.pulse();
        let verdict = following.judge(Instant::now(), &pulse, elsewhere);
        screen.overrule(verdict.overruled);
        *health.grace.lock() = verdict.grace;
        watch.tick(TICK, &active.workers);

        // A full store leaves the gate open, with nothing new to let through.
        let is_full = instance.member.status().offline == Some(Offline::StoreFull);
        let (is_open, space) = (gate.state() == GateState::Open, health.disks.of_quorum());
        note_stop(instance, &mut stop, is_open, is_full || space == Space::Spent);
        if !is_open || is_full {
            following.excuse();
            health.excuse();
            health.judge.lock().complaints = Complaints::default();
            continue;
        }

        let (stuck, starved) = (watch.stuck_for(), watch.starved_share());
        let seen = health.judge.lock().seen(Time::now(), instance.config.host.index());
        let (flaps, is_stalled) = (seen.flaps(), seen.is_stalled());
        let (is_behind, is_stuck) = (verdict.should_yield, watch.is_hung());
        let is_calm = verdict.trouble.is_none() && stuck.is_none() && starved.is_none() && !flaps;
        let is_blocked = entry::is_tunnel_blocked(instance);
        calm = if is_calm && !is_stalled && !is_blocked { calm + TICK } else { Duration::ZERO };
        longest_calm = longest_calm.max(calm);
        let follows = following.is_level() && pulse.has_source && pulse.obstacle.is_none();
        if let Some(at) = watch.worked_at().filter(|_| is_calm && follows) {
            worked_until = at.min(pulse.at).saturating_duration_since(began);
        }
        let found =
            Complaints { is_behind, is_stuck, cpu_share: starved, longest_calm, worked_until };
        let stalled = is_stalled.then(|| "its connections with most peers are stalled".into());
        let blocked = "this host's firewall drops peers' packets on the device picket-tun0";
        let stalled = is_blocked.then(|| blocked.into()).or(stalled);
        let astray = "this host's firewall or routing rules keep peers' packets from the device \
                      picket-out0, so a takeover would reset all connections";
        let is_astray = active.floating.as_ref().is_some_and(|it| it.is_astray());
        let stalled = is_astray.then(|| astray.into()).or(stalled);
        let stuck = stuck.map(|wait| format!("a worker has been stuck for {} s", wait.as_secs()));
        let flapping = flaps.then(|| "it keeps losing its peers or its chain source".into());
        let starved = starved.map(|share| {
            format!("it is starved of CPU: its workers get {:.0}% of a core each", share * 100.0)
        });
        let cramped = active.journal.log.is_short_of_room();
        let cramped = cramped.then(|| "the store is nearly full, so new forwards fail".into());
        let cramped = space.trouble().or(cramped);
        health.set_trouble(
            verdict.trouble.or(cramped).or(stuck).or(flapping).or(stalled).or(starved),
        );
        health.judge.lock().complaints = found;

        let trouble = health.trouble().filter(|_| began.elapsed() >= QUIET_START);
        match (&trouble, std::mem::replace(&mut was_troubled, trouble.is_some())) {
            (Some(reason), false) => tracing::error!(reason, "the active is unhealthy"),
            (None, true) => tracing::info!("the active is healthy again"),
            _ => {}
        }
    }
}

fn note_stop(instance: &Instance, stop: &mut Option<Stop>, is_open: bool, lacks_room: bool) {
    if is_open && !lacks_room {
        if let Some(outage) = stop.take().and_then(|stop| stop.so_far(instance)) {
            instance.shared.note_outage(instance.active.wait(), outage);
        }
        return;
    }
    let stop = stop.get_or_insert_with(|| Stop {
        began: Instant::now(),
        began_unix_ms: picket_history::clock::unix_ms(),
        lacked_room: false,
    });
    stop.lacked_room |= lacks_room;
    // A takeover counts the time since the last renewal by itself, but one more may yet come.
    if let Some(outage) = stop.so_far(instance).filter(|_| is_open || !stop.lacked_room) {
        instance.outages.note(outage);
    }
}

impl Stop {
    fn so_far(&self, instance: &Instance) -> Option<Outage> {
        let length = Some(self.began.elapsed()).filter(|length| *length >= SHORTEST_OUTAGE)?;
        let outage_ms = length.as_millis() as u64;
        Some(Outage {
            epoch: instance.active.wait().journal.log.epoch().0,
            host: instance.config.host.to_string(),
            cause: if self.lacked_room { "store-full" } else { "no-quorum" }.into(),
            at_unix_ms: self.began_unix_ms + outage_ms,
            outage_ms,
        })
    }
}
