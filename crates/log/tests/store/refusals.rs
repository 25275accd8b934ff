//! In doubt an instance stays offline, and says why.

use std::process::Command;

use picket_log::*;

use crate::fixture::{Cluster, commit, wait_until};

#[test]
fn a_wrong_seed_and_another_clusters_store_are_named() {
    let cluster = Cluster::start();
    let _log = cluster.instance(0).lead();
    let wrong_seed = cluster.instance_with(1, |options| options.store.key = [8; 32]);
    assert!(matches!(wrong_seed.outcome(), Err(Error::WrongSeed)));
    let stranger = cluster.instance_with(2, |options| options.store.cluster = "other".into());
    assert!(
        matches!(stranger.outcome(), Err(Error::OtherCluster { found, .. }) if found == "test")
    );
}

#[test]
fn a_store_restored_from_an_old_copy_is_refused() {
    let mut cluster = Cluster::start();
    let (store, copy) = (cluster.folder.path().join("store"), cluster.folder.path().join("copy"));
    let holder = cluster.instance(0);
    let log = holder.lead();
    commit(&log, b"old");
    cluster.stop_members();
    assert!(Command::new("cp").arg("-a").args([&store, &copy]).status().unwrap().success());
    cluster.start_members();
    commit(&log, b"new");
    let witness = cluster.instance(1).wait_hot();
    wait_until("the standby", || witness.records().len() == 2);

    cluster.stop_members();
    std::fs::remove_dir_all(&store).unwrap();
    std::fs::rename(&copy, &store).unwrap();
    cluster.start_members();
    let is_behind =
        |reason: &Offline| matches!(reason, Offline::StoreBehind(mark) if mark.sequence.0 == 2);
    assert_eq!(log.wait_ended(), Ended::Forked);
    witness.wait_offline(is_behind);

    // A host with an empty disk learns it from the others, and a restarted one from its own disk.
    let newcomer = cluster.instance(2);
    newcomer.wait_offline(is_behind);
    cluster.instance_with(0, |options| options.others.clear()).wait_offline(is_behind);
    assert!(cluster.etcdctl(&["get", keys::HEAD]).contains("epoch=1 "));
}

#[test]
fn a_changed_or_missing_batch_is_noticed() {
    let cluster = Cluster::start();
    let holder = cluster.instance(0);
    let log = holder.lead();
    [b"a", b"b", b"c"].iter().for_each(|record| commit(&log, *record));
    let says = |text: &'static str| move |reason: &Offline| reason.to_string().contains(text);
    cluster.etcdctl(&["put", &keys::batch(Sequence(2)), "forged"]);
    cluster.instance(1).wait_offline(says("batch 2 fails verification"));
    cluster.etcdctl(&["del", &keys::batch(Sequence(2))]);
    cluster.instance(2).wait_offline(says("batch 2 is missing"));
}

#[test]
fn a_halt_stops_every_host_until_it_is_cleared() {
    let cluster = Cluster::start();
    let holder = cluster.instance(0);
    let log = holder.lead();
    let standby = cluster.instance(1).wait_hot();
    log.halt("a peer proved us behind");
    assert_eq!(log.wait_ended(), Ended::Halted("a peer proved us behind".into()));
    cluster.forget(0);
    standby.wait_offline(|reason| *reason == Offline::Halted("a peer proved us behind".into()));
    assert_eq!(clear_halts(&cluster.store()).unwrap().len(), 1);
    standby.lead();
    assert_eq!(standby.handle.takeovers()[1].cause, Cause::Halt);

    let restarted = cluster.instance(0).wait_hot();
    assert_eq!(restarted.handle.report().halt, None);
}

#[test]
fn a_halt_that_never_reached_the_store_comes_back_from_the_disk() {
    let cluster = Cluster::start();
    let holder = cluster.instance(0);
    let log = holder.lead();
    holder.relay.requests_flow.send_replace(false);
    log.halt("a peer proved us behind");
    assert!(matches!(log.wait_ended(), Ended::Halted(_)));

    let restarted = cluster.instance(0);
    restarted.wait_offline(|reason| matches!(reason, Offline::Halted(_)));
    wait_until("the store to record it", || !clear_halts(&cluster.store()).unwrap().is_empty());
    assert!(!restarted.lead().memory_survived());
}
