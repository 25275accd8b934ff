//! What a host refuses of a planned stop, and what it says during one.

use picket_api::Unwatched;
use picket_channel::Height;
use picket_config::HostId;
use picket_log::{Cause, Offline, Stop, StopId};

use crate::fixture::*;

#[test]
fn a_receipt_that_the_node_has_run_past_serves_neither_a_stop_nor_a_start_and_is_deleted() {
    for (command, complaint) in [("stop", "a takeover came first"), ("start", "is void")] {
        let (cluster, folder) = (Cluster::start(&[]), tempfile::tempdir().unwrap());
        let receipt = folder.path().join("receipt");
        cluster.picket(&format!("stop --receipt {}", receipt.display())).unwrap();
        let mut world = cluster.world.lock();
        (world.stop, world.offline) = (None, None);
        world.take_over(HostId::ALL[2], Cause::LeaseExpired);
        world.takeovers[1].holder = picket_log::HolderId::random();
        drop(world);
        let error = cluster.picket(&format!("{command} --receipt {}", receipt.display()));
        assert!(error.unwrap_err().contains(complaint));
        assert!(cluster.world.lock().stop.is_none() && !receipt.exists());
    }
}

#[test]
fn a_second_command_leaves_a_receipt_that_is_in_use_alone() {
    let (cluster, folder) = (Cluster::start(&[]), tempfile::tempdir().unwrap());
    let receipt = folder.path().join("receipt");
    cluster.picket(&format!("stop --receipt {}", receipt.display())).unwrap();
    let first = std::fs::File::open(folder.path()).unwrap();
    first.try_lock().unwrap();
    for command in ["stop", "start"] {
        let error = cluster.picket(&format!("{command} --receipt {}", receipt.display()));
        assert!(error.unwrap_err().contains("is at work"));
    }
}

#[test]
fn a_stopped_cluster_names_its_deadline_and_the_command_to_run() {
    let cluster = Cluster::start(&[]);
    let mut world = cluster.world.lock();
    world.stop = Some(Stop { id: StopId([1; 16]), is_confirmed: true, ticket: None });
    (world.offline, world.health.source_height) = (Some(Offline::Stopped), Some(Height(500)));
    world.health.unwatched = Unwatched { deadline: Some(Height(530)), ..Default::default() };
    drop(world);
    let (code, ready) = cluster.get(1, "/health/ready");
    assert_eq!(code, 503);
    for said in [ready, cluster.picket("status").unwrap_err()] {
        for part in ["does not watch the chain", "picket start --receipt", "block 530, 30 from now"]
        {
            assert!(said.contains(part), "{said}");
        }
    }
    let metrics = cluster.get(1, "/metrics").1;
    assert!(metrics.contains("\npicket_stopped 1") && metrics.contains("stopped_blocks_left 30"));
}

#[test]
fn a_host_that_has_yet_to_learn_of_revocations_starts_nothing() {
    use picket_api::proto::picket::{StartRequest, operator_client, start_request};
    let cluster = Cluster::start(&[]);
    cluster.world.lock().is_loading = true;
    let mut operator =
        operator_client::OperatorClient::new(cluster.connect(1, cluster.admin_token()));
    let with = Some(start_request::With::LostStop(StopId([1; 16]).to_string()));
    let refusal = cluster.wait(operator.start(StartRequest { with, seen_ms: 0 })).unwrap_err();
    assert!(refusal.message().contains("has not loaded"), "{refusal}");
}
