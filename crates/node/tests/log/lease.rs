//! Who holds the lease, through cuts, stalls, deaths and handovers.

use std::time::{Duration, Instant};

use nix::sys::signal::Signal::{SIGCONT, SIGSTOP};
use picket_log::*;

use crate::fixture::{Cluster, commit, timings, wait_until};

fn causes(handle: &Handle) -> Vec<Cause> {
    handle.takeovers().iter().map(|takeover| takeover.cause).collect()
}

#[test]
fn a_write_that_arrives_after_the_takeover_is_fenced_out() {
    let cluster = Cluster::start();
    let old = cluster.instance(0);
    let old_log = old.lead();
    let new = cluster.instance(1).wait_hot();
    commit(&old_log, b"committed");
    old.relay.requests_flow.send_replace(false);
    let held = Held::new(old_log.append(b"late"), ());

    let new_log = new.lead();
    assert!(old_log.gate().enter().is_none());
    old.relay.requests_flow.send_replace(true);
    assert_eq!(old_log.wait_ended(), Ended::Superseded(Epoch(2)));
    assert!(old_log.gate().release(held).is_err());
    assert!(new_log.memory_survived());
    assert_eq!(causes(&new.handle), [Cause::FirstStart, Cause::LeaseExpired]);
    assert!(new.handle.takeovers()[1].outage_ms.unwrap() >= timings().lease.as_millis() as u64);

    commit(&new_log, b"next");
    let cold = cluster.instance(2);
    wait_until("the load", || cold.records() == [&b"committed"[..], b"next"]);
}

#[test]
fn a_stalled_store_parks_the_holder_and_costs_no_takeover() {
    let cluster = Cluster::start();
    let holder = cluster.instance(0);
    let log = holder.lead();
    let standby = cluster.instance(1).wait_hot();
    [0, 1].into_iter().for_each(|member| cluster.signal(member, SIGSTOP));
    let record = vec![5; 100_000];
    let position = log.append(&record);
    wait_until("the gate to go offline", || log.gate().state() == GateState::Offline);
    holder.wait_offline(|reason| *reason == Offline::NoQuorum);
    standby.wait_offline(|reason| *reason == Offline::NoQuorum);

    [0, 1].into_iter().for_each(|member| cluster.signal(member, SIGCONT));
    wait_until("the output", || log.gate().release(Held::new(position, ())).is_ok());
    commit(&log, b"next");
    wait_until("each record, once", || standby.records() == [&record[..], b"next"]);
    assert_eq!(causes(&standby.handle), [Cause::FirstStart]);
}

#[test]
fn a_new_instance_denies_the_quorum_only_after_it_has_waited_for_one() {
    let cluster = Cluster::start();
    [0, 1].into_iter().for_each(|member| cluster.signal(member, SIGSTOP));
    let started = Instant::now();
    let instance = cluster.instance(0);
    instance.wait_offline(|reason| *reason == Offline::NoQuorum);
    assert!(started.elapsed() >= Duration::from_secs(2));
    assert!(!instance.handle.report().ready);
}

#[test]
fn writes_and_standbys_go_round_whichever_member_is_frozen() {
    let cluster = Cluster::start();
    let holder = cluster.instance(0);
    let log = holder.lead();
    let standby = cluster.instance(1).wait_hot();
    for member in 0..3 {
        cluster.signal(member, SIGSTOP);
        commit(&log, &[member as u8]);
        wait_until("the standby", || standby.records().len() == member + 1);
        cluster.signal(member, SIGCONT);
    }
    assert_eq!(causes(&standby.handle), [Cause::FirstStart]);
}

#[test]
fn a_parent_releases_its_dead_childs_lease_and_no_other() {
    let cluster = Cluster::start();
    let an_hour =
        Timings { lease: Duration::from_secs(3600), longest_lease: Duration::MAX, ..timings() };
    let old = cluster.instance_with(0, |options| options.timings = an_hour);
    let _log = old.lead();
    let new = cluster.instance(1).wait_hot();
    let parent = Releaser::connect(&cluster.store()).unwrap();
    wait_until("a refusal", || parent.release_dead(HolderId::random()).is_ok_and(|had_it| !had_it));
    assert_eq!(new.handle.status().head.unwrap().released, None);

    old.relay.requests_flow.send_replace(false);
    wait_until("the release", || parent.release_dead(old.holder).is_ok());
    new.lead();
    assert_eq!(causes(&new.handle), [Cause::FirstStart, Cause::Crash]);
}

#[test]
fn a_handover_goes_to_the_named_host() {
    let cluster = Cluster::start();
    let old = cluster.instance(0);
    let log = old.lead();
    let (other, named) = (cluster.instance(1).wait_hot(), cluster.instance(2).wait_hot());
    log.hand_over(Cause::Handover, Some("host-2"));
    assert_eq!(log.wait_ended(), Ended::HandedOver);
    assert!(log.gate().enter().is_none());
    assert_eq!(named.lead().epoch(), Epoch(2));
    wait_until("the history", || causes(&other.handle) == [Cause::FirstStart, Cause::Handover]);
}

#[test]
fn two_instances_with_one_name_make_one_holder() {
    let cluster = Cluster::start();
    let twins =
        [0, 1].map(|host| cluster.instance_with(host, |options| options.host = "twin".into()));
    wait_until("one holder and one standby", || {
        let roles = twins.each_ref().map(|twin| twin.handle.status().role);
        let heads = twins.each_ref().map(|twin| twin.handle.status().head.map(|head| head.holder));
        roles.contains(&Role::Active) && roles.contains(&Role::Standby) && heads[0] == heads[1]
    });
    assert_eq!(causes(&twins[0].handle), [Cause::FirstStart]);
}
