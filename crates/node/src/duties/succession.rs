//! Each instance's judge gets the evidence, and its placement is carried out. The rules are in
//! `picket_succession`.

use std::sync::Arc;
use std::thread::sleep;

use picket_config::{Cluster, HostId};
use picket_entry::Lease;
use picket_format::Level;
use picket_log::{Cause, GateState, Offline, Report, Status, Time};
use picket_succession::timers::{ASK_EVERY, LOOK_EVERY};
use picket_succession::{Seen, Turn, Yield, place};

use crate::instance::Instance;

/// What this host tells the others of its tests.
pub fn seen(instance: &Instance) -> Seen {
    let mut seen = instance.health.judge.lock().seen(Time::now(), instance.config.host.index());
    seen.is_hot = instance.member.status().is_hot();
    seen
}

/// What this host tells the others' logs. A new process is not ready before it has made a test.
pub fn report(instance: &Instance) -> Report {
    let report = instance.member.report();
    Report { ready: report.ready && !seen(instance).tests.is_empty(), ..report }
}

pub(super) fn start(instance: &Arc<Instance>) {
    instance.health.judge.lock().own = instance.config.host.index();
    for (other, host) in instance.config.host.others().into_iter().enumerate() {
        let node = instance.clone();
        instance.runtime.spawn(async move {
            loop {
                let asked = Time::now();
                let seen = node.hosts.ask_patiently(other, "/seen").await.ok();
                node.health.judge.lock().handle_answer(Time::now(), asked, host.index(), seen);
                tokio::time::sleep(ASK_EVERY).await;
            }
        });
    }
    instance.spawn("judge", keep);
}

fn keep(instance: &Arc<Instance>) {
    let (tunnel, mut was_fit, mut has_yielded) = (instance.entry.tunnel.as_ref(), true, false);
    let has_address = tunnel.is_some() || instance.config.cluster.floating_address.is_some();
    let keeps_streams = has_address && instance.config.node.resume_sessions;
    loop {
        sleep(LOOK_EVERY);
        tunnel
            .inspect(|it| it.set_lease(lease(&instance.member.status(), &instance.config.cluster)));
        let (relays, active) = (tunnel.map(|it| it.measures()), instance.active.get());
        let (mut judge, now) = (instance.health.judge.lock(), Time::now());
        judge.relays = relays;
        if let Some(log) = active.map(|active| &active.journal.log) {
            let turn =
                judge.turn.get_or_insert_with(|| Turn::new(now, &instance.member.takeovers()));
            turn.is_cheap = keeps_streams && log.level().allows(Level::FOUR);
            let is_parked = log.gate().state() != GateState::Open;
            judge.parked_since = is_parked.then(|| judge.parked_since.unwrap_or(now));
        }
        let placement = place(now, judge.own, judge.turn, &judge.judge(now));
        let (is_fit, trial) = (judge.is_fit(now), judge.poll_trial(now));
        drop(judge);

        tunnel.inspect(|it| it.set_placement(placement));
        if std::mem::replace(&mut was_fit, is_fit) != is_fit {
            tracing::warn!(is_fit, "what this host reaches has changed");
            instance.member.set_eligible(is_fit);
        }
        trial.map(|trial| instance.runtime.spawn(super::trials::run(instance.clone(), trial)));
        if let Some((active, Yield { count, to })) = active.zip(placement.lease)
            && !std::mem::replace(&mut has_yielded, true)
        {
            let to = to.map(|host| HostId::ALL[host].to_string());
            let reason = instance.health.latest_trouble();
            tracing::warn!(to, ?count, reason, "handing over to a host that can do better");
            active.hand_over(Cause::Unreachable, to);
        }
    }
}

/// With arbiters, a holder can renew where this host cannot see it.
fn lease(status: &Status, cluster: &Cluster) -> Lease {
    let has_arbiters = !cluster.arbiter_ids().is_empty();
    let holds = |host: &HostId| status.head.as_ref().is_some_and(|it| it.host == host.to_string());
    match HostId::ALL.iter().position(holds) {
        _ if has_arbiters && status.offline == Some(Offline::NoQuorum) => Lease::Beyond,
        _ if status.misses_holder && (status.has_probed || !has_arbiters) => Lease::MayPass,
        holder => holder.map_or(Lease::MayPass, Lease::RenewedBy),
    }
}

#[cfg(test)]
mod tests {
    use picket_config::{Machine, MemberId, init};
    use picket_log::{Epoch, Head, HolderId, Sequence};

    use super::*;

    #[test]
    fn with_arbiters_only_a_probe_shows_that_the_holder_has_stopped_renewing() {
        let [three, five] = [(); 2].map(|()| {
            let (folder, hosts) =
                (tempfile::tempdir().unwrap(), [1, 2, 3].map(|n| [127, 0, 0, n].into()));
            let args = init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1");
            init::write(&args).unwrap()[0].cluster.clone()
        });
        // They were added later, so no file lists them.
        let mut roster = five.machines().roster();
        for (id, address) in MemberId::ARBITERS.into_iter().zip(["127.0.0.4", "127.0.0.5"]) {
            let machine = Machine::new(id, address.parse().unwrap(), None);
            roster.place(&picket_kv::Seat { machine, generation: Default::default() });
        }
        roster.voters.version += 1;
        five.machines().learn(&roster);
        let head = Head {
            level: Level::NEWEST,
            epoch: Epoch(1),
            host: HostId::ALL[2].to_string(),
            holder: HolderId([0; 8]),
            sequence: Sequence(0),
            start: Sequence(0),
            lease_ms: 500,
            renewed_ms: 0,
            hash: Default::default(),
            released: None,
        };
        let renewed = Status { head: Some(head), ..Status::default() };
        let missed = Status { misses_holder: true, ..renewed.clone() };
        let probed = Status { has_probed: true, ..missed.clone() };
        let cut_off = Status { offline: Some(Offline::NoQuorum), ..missed.clone() };
        for (status, without, with) in [
            (Status::default(), Lease::MayPass, Lease::MayPass),
            (renewed, Lease::RenewedBy(2), Lease::RenewedBy(2)),
            (missed, Lease::MayPass, Lease::RenewedBy(2)),
            (probed, Lease::MayPass, Lease::MayPass),
            (cut_off, Lease::MayPass, Lease::Beyond),
        ] {
            assert_eq!([&three, &five].map(|it| lease(&status, it)), [without, with], "{status:?}");
        }
    }
}
