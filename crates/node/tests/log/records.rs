//! What is committed reaches standbys, successors and observers, whole and in order.

use std::sync::mpsc;
use std::time::Duration;

use picket_log::protocol::BATCH_BYTES;
use picket_log::*;

use crate::fixture::{Cluster, commit, timings, wait_until};

#[test]
fn records_of_any_size_reach_a_hot_standby_a_cold_one_and_an_observer() {
    let cluster = Cluster::start();
    let first = cluster.instance(0);
    let log = first.lead();
    let hot = cluster.instance(1).wait_hot();
    let records: Vec<_> = [0, 1, 200, 5 << 20, 70_000, 3]
        .map(|size| (0..size).map(|at| (at % 251) as u8).collect())
        .into();
    records.iter().for_each(|record: &Vec<u8>| _ = log.append(record));
    wait_until("the hot standby, with nobody hurrying", || hot.records() == records);

    let cold = cluster.instance(2);
    wait_until("the cold standby", || cold.records() == records);
    let (sender, observed) = mpsc::channel();
    let observer = Observer::start(&cluster.store(), move |_, event| {
        if let Observed::Record { bytes, .. } = event {
            _ = sender.send(bytes);
        }
    })
    .unwrap();
    assert!(observed.iter().take(records.len()).eq(records));
    assert_eq!(observer.read_head(Duration::from_secs(30)).unwrap().unwrap().holder, first.holder);
}

#[test]
fn the_head_is_readable_and_the_records_are_not() {
    let cluster = Cluster::start();
    let first = cluster.instance(0);
    commit(&first.lead(), b"a revocation secret");
    let everything = cluster.read(String::new().."~".into());
    let everything: String =
        everything.iter().map(|item| String::from_utf8_lossy(&item.value)).collect();
    assert!(
        everything.contains(&format!("v5 epoch=1 holder=host-0/{} seq=1 from=1", first.holder))
    );
    assert!(!everything.contains("revocation"));
}

#[test]
fn a_backlog_goes_in_larger_batches_and_arrives_whole() {
    let cluster = Cluster::start();
    let patient = |options: &mut Options| options.timings.resend = Duration::from_millis(450);
    let first = cluster.instance_with(0, patient);
    let log = first.lead();
    let standby = cluster.instance(1).wait_hot();
    let record: Vec<u8> = (0..32 * BATCH_BYTES).map(|at| (at % 251) as u8).collect();
    commit(&log, &record);
    wait_until("the standby", || !standby.records().is_empty());
    assert!(standby.records() == [record]);
    assert!(first.handle.status().head.unwrap().sequence.0 < 32);
}

#[test]
fn a_checkpoint_trims_the_log_and_a_cold_start_begins_at_its_mark() {
    let cluster = Cluster::start();
    let first = cluster.instance(0);
    let log = first.lead();
    while !log.wants_checkpoint() {
        commit(&log, &[1; 200_000]);
    }
    let checkpoint = log.begin_checkpoint();
    commit(&log, b"image");
    log.finish_checkpoint(checkpoint, 5);
    assert!(!log.wants_checkpoint());
    commit(&log, b"event");
    wait_until("the trim", || cluster.read(keys::BATCHES.into()..keys::PROBE.into()).len() <= 3);

    let cold = cluster.instance(1);
    log.hand_over(Cause::Handover, None);
    assert!(!cold.lead().wants_checkpoint());
    assert_eq!(cold.records(), [b"image", b"event"]);
}

#[test]
fn a_record_torn_by_a_takeover_is_dropped_whole() {
    let cluster = Cluster::start();
    let first = cluster.instance(0);
    let log = first.lead();
    let second = cluster.instance(1).wait_hot();
    commit(&log, b"before");
    first.relay.answers_flow.send_replace(false);
    // One write lands unanswered. It is either a renewal or the record's first part.
    log.append(&vec![9; 20 << 20]);
    assert!(log.is_congested());
    log.hand_over(Cause::Handover, None);
    first.relay.answers_flow.send_replace(true);
    commit(&second.lead(), b"after");
    assert!(second.handle.status().head.unwrap().sequence > Sequence(2));

    let third = cluster.instance(2);
    wait_until("the load", || third.records().last().is_some_and(|last| last == b"after"));
    assert_eq!(third.records(), [&b"before"[..], b"after"]);
}

#[test]
fn a_full_store_stops_records_but_neither_the_lease_nor_a_takeover() {
    let mut cluster = Cluster::start();
    cluster.set_quota(16);
    let first = cluster.instance(0);
    let log = first.lead();
    let standby = cluster.instance(1).wait_hot();
    // With both others to vouch for it, the holder outlasts a restart of all the members.
    cluster.instance(2).wait_hot().handle.set_eligible(false);
    let mut records = Vec::new();
    wait_until("a store that is full but for the lease's room", || {
        if log.gate().committed() == log.tail() {
            records.push(vec![records.len() as u8; 100_000]);
            log.append(records.last().unwrap());
        }
        records.len() > 161 && first.handle.status().offline == Some(Offline::StoreFull)
    });
    assert!(log.is_short_of_room());
    std::thread::sleep(2 * timings().lease);
    assert!(log.gate().state() == GateState::Open && log.gate().committed() < log.tail());
    assert_eq!(standby.handle.takeovers().len(), 1);

    cluster.set_quota(32);
    wait_until("every record, once", || standby.records() == records);
    wait_until("the gate to open", || log.gate().state() == GateState::Open);
    assert_eq!((first.handle.status().offline, standby.handle.takeovers().len()), (None, 1));

    log.append(&vec![1; 20 << 20]);
    first.wait_offline(|reason| *reason == Offline::StoreFull);
    first.relay.requests_flow.send_replace(false);
    assert_eq!(standby.lead().epoch(), Epoch(2));
}
