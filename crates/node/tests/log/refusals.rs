//! In doubt an instance stays offline, and says why.

use std::process::Command;
use std::time::Duration;

use picket_log::*;

use crate::fixture::{Cluster, Instance, commit, timings, wait_until};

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
    // With no other host to ask, the holder outlasts a restart of all the members.
    let holder = cluster.instance_with(0, |options| options.others.clear());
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
    assert_eq!(cluster.head().epoch, Epoch(1));
}

#[test]
fn after_members_restart_together_nothing_queued_commits_and_the_next_epoch_is_in_doubt() {
    let mut cluster = Cluster::start();
    let holder = cluster.instance(0);
    let log = holder.lead();
    commit(&log, b"before");
    let witness = cluster.instance(1).wait_hot();
    cluster.stop_members();
    log.append(b"a force close");
    cluster.start_members();

    let successor = witness.lead();
    assert!(!successor.memory_survived());
    assert_eq!(witness.records(), [b"before"]);
    commit(&successor, b"in doubt");
    let third = cluster.instance(2).wait_hot();
    successor.hand_over(Cause::Handover, None);
    assert!(third.lead().memory_survived());
}

#[test]
fn while_the_members_run_an_instance_that_saw_nothing_and_hears_nobody_is_not_in_doubt() {
    let cluster = with_no_holder();
    assert!(cluster.instance(1).lead().memory_survived());
}

#[test]
fn with_an_old_head_and_no_marks_no_batch_is_written_over() {
    let cluster = Cluster::start();
    let holder = cluster.instance(0);
    let log = holder.lead();
    commit(&log, b"old");
    let old_head = cluster.head();
    commit(&log, b"new");
    let newer = cluster.read(keys::only(&keys::batch(Sequence(2))));
    cluster.tamper(keys::HEAD, Some(old_head.to_string().as_bytes()));
    assert_eq!(log.wait_ended(), Ended::Forked);

    let newcomer = cluster.instance_with(1, |options| options.others.clear());
    newcomer.wait_offline(|reason| reason.to_string().contains("newer than its head"));
    assert_eq!(cluster.head(), old_head);
    assert_eq!(cluster.read(keys::only(&keys::batch(Sequence(2)))), newer);
}

/// Gives a host the mark file of 0.3.0, with a batch that the store lacks.
fn write_unchecked_mark(cluster: &Cluster, host: usize) {
    let mark = Mark { sequence: Sequence(9), ..Mark::from(&cluster.head()) };
    let file = serde_json::json!({ "version": 1, "mark": mark, "halt": null });
    std::fs::write(cluster.mark_path(host), file.to_string()).unwrap();
}

#[test]
fn a_flipped_digit_in_a_mark_halts_nothing_and_is_repaired() {
    let cluster = Cluster::start();
    let holder = cluster.instance(0);
    let log = holder.lead();
    commit(&log, b"first");
    let is_saved = |host| {
        std::fs::read_to_string(cluster.mark_path(host)).unwrap().contains(r#""sequence":1}"#)
    };
    wait_until("the holder's mark", || is_saved(0));
    let sound = std::fs::read_to_string(cluster.mark_path(0)).unwrap();
    std::fs::write(cluster.mark_path(1), sound.replace(r#""sequence":1"#, r#""sequence":9"#))
        .unwrap();
    write_unchecked_mark(&cluster, 2);

    let standbys = [1, 2].map(|host| cluster.instance(host).wait_hot());
    wait_until("both marks to be rebuilt", || is_saved(1) && is_saved(2));
    std::thread::sleep(Duration::from_secs(1));
    commit(&log, b"still running");
    log.hand_over(Cause::Handover, Some("host-2"));
    assert_eq!(standbys[1].lead().epoch(), Epoch(2));
}

/// A cluster whose only holder has left, and cannot be asked.
fn with_no_holder() -> Cluster {
    let cluster = Cluster::start();
    let holder = cluster.instance(0);
    let log = holder.lead();
    commit(&log, b"first");
    log.hand_over(Cause::Shutdown, None);
    log.wait_ended();
    cluster.forget(0);
    cluster
}

#[test]
fn with_no_holder_one_unchecked_mark_waits_for_an_operator() {
    let cluster = with_no_holder();
    write_unchecked_mark(&cluster, 1);
    let doubter = cluster.instance(1);
    doubter.wait_offline(|reason| matches!(reason, Offline::MarkInDoubt(_)));
    clear_halts(&cluster.store()).unwrap();
    assert_eq!(doubter.lead().epoch(), Epoch(2));
}

#[test]
fn one_unchecked_mark_is_outvoted_by_two_hosts_and_not_by_one() {
    let cluster = with_no_holder();
    write_unchecked_mark(&cluster, 1);
    let (doubter, second) = (cluster.instance(1), cluster.instance(2));
    second.wait_offline(|reason| matches!(reason, Offline::MarkInDoubt(_)));
    let _third = cluster.instance(0);
    wait_until("a takeover", || cluster.head().epoch == Epoch(2));
    wait_until("the doubt to end", || doubter.handle.report().unchecked_mark.is_none());
}

#[test]
fn two_unchecked_marks_are_proof_that_no_operator_overrules() {
    let cluster = with_no_holder();
    [1, 2].into_iter().for_each(|host| write_unchecked_mark(&cluster, host));
    let hosts = [1, 2].map(|host| cluster.instance(host));
    hosts.iter().for_each(|host| host.wait_offline(|why| matches!(why, Offline::StoreBehind(_))));
    clear_halts(&cluster.store()).unwrap();
    std::thread::sleep(Duration::from_secs(1));
    assert_eq!(cluster.head().epoch, Epoch(1));
}

#[test]
fn a_changed_or_missing_batch_is_noticed() {
    let cluster = Cluster::start();
    let holder = cluster.instance(0);
    let log = holder.lead();
    [b"a", b"b", b"c"].iter().for_each(|record| commit(&log, *record));
    let says = |text: &'static str| move |reason: &Offline| reason.to_string().contains(text);
    cluster.tamper(&keys::batch(Sequence(2)), Some(b"forged"));
    cluster.instance(1).wait_offline(says("batch 2 fails verification"));
    cluster.tamper(&keys::batch(Sequence(2)), None);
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
    assert!(restarted.lead().memory_survived());
}

#[test]
fn a_proof_against_the_latest_state_halts_the_cluster_and_nothing_queued_commits() {
    let cluster = Cluster::start();
    let holder = cluster.instance(0);
    let log = holder.lead();
    let standby = cluster.instance(1).wait_hot();
    log.halt_if_current("proven behind", b"lost".into());
    log.append(b"a force close");
    assert_eq!(log.wait_ended(), Ended::Halted("proven behind".into()));
    standby.wait_offline(|reason| matches!(reason, Offline::Halted(_)));
    assert!(standby.records().is_empty());
}

/// Shows a proof to the first host's holder once it is cut off and superseded. Returns the successor.
fn prove_to_a_superseded_holder(cluster: &Cluster) -> (Log, Instance) {
    let holder = cluster.instance(0);
    let log = holder.lead();
    let standby = cluster.instance(1).wait_hot();
    holder.relay.requests_flow.send_replace(false);
    let successor = standby.lead();
    commit(&successor, b"later");
    log.halt_if_current("proven behind", b"later".into());
    assert!(!matches!(log.wait_ended(), Ended::Halted(_)));
    assert_eq!(holder.handle.report().halt, None);
    (successor, standby)
}

/// A state that has what a proof shows once its last record is the evidence.
struct Last(Vec<u8>);

impl Replica for Last {
    fn reset(&mut self) {}

    fn apply(&mut self, record: &[u8]) -> Result<(), BoxError> {
        self.0 = record.to_vec();
        Ok(())
    }

    fn lacks(&self, evidence: &[u8]) -> bool {
        self.0 != evidence
    }
}

#[test]
fn a_proof_against_a_superseded_holder_halts_nobody() {
    let cluster = Cluster::start();
    let (successor, _instance) = prove_to_a_superseded_holder(&cluster);
    successor.hand_over(Cause::Handover, None);
    assert_eq!(successor.wait_ended(), Ended::HandedOver);
    let restarted = Member::start(Options {
        store: cluster.store(),
        host: "host-0".into(),
        holder: HolderId::random(),
        mark_path: cluster.mark_path(0),
        timings: timings(),
        others: Vec::new(),
        unix_ms: picket_history::clock::own_unix_ms,
    });
    let following = std::thread::spawn(|| restarted.unwrap().follow(&mut Last(Vec::new())));
    wait_until("a takeover", || following.is_finished());
    assert_eq!(following.join().unwrap().unwrap().epoch(), Epoch(3));
}

#[test]
fn a_superseded_holders_proof_halts_a_successor_that_is_as_far_behind() {
    let cluster = Cluster::start();
    let (successor, _instance) = prove_to_a_superseded_holder(&cluster);
    // The fixture's state lacks whatever it is shown.
    let _restarted = cluster.instance(0);
    wait_until("the halt", || cluster.head().released.is_some());
    assert_eq!(successor.wait_ended(), Ended::Halted("proven behind".into()));
}
