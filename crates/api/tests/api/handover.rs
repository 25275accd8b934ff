//! A planned handover finishes the calls in progress, and later ones go to the successor.

use std::net::TcpStream;
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use picket_api::model::Stage;
use picket_api::proto::picket::HandoverRequest;
use picket_api::proto::picket::operator_client::OperatorClient;
use picket_config::{HostId, Service};
use picket_log::Cause;

use crate::fixture::*;

const OLD: HostId = HostId::ALL[0];

fn wait_until(cluster: &Cluster, holds: impl Fn(&World) -> bool) {
    let started = Instant::now();
    while !holds(&cluster.world.lock()) {
        assert!(started.elapsed() < Duration::from_secs(10), "it never happened");
        sleep(Duration::from_millis(1));
    }
}

fn withdrawal(cluster: &Cluster, host: u8) -> String {
    let address = cluster.json("wallet address")[0]["address"].as_str().unwrap().to_owned();
    format!("wallet send {address} 5000 --host {host}")
}

/// Runs `line` across a handover after which host 1 exits. Its first call is in progress when host 1
/// closes its port, and `goes_on` for so long. Also returns how long that call was held up in all.
fn across_a_handover(
    cluster: &Cluster,
    line: &str,
    goes_on: Duration,
) -> (Result<String, String>, Duration) {
    let mut operator = OperatorClient::new(cluster.connect(2, cluster.admin_token()));
    cluster.world.lock().stuck = Some(OLD);
    scope(|scope| {
        let started = Instant::now();
        let calling = scope.spawn(|| cluster.picket(line));
        wait_until(cluster, |world| !world.calls.is_empty());
        let request = HandoverRequest { epoch: 1, to: Some("host-3".into()) };
        cluster.wait(operator.handover(request)).unwrap();
        while TcpStream::connect(cluster.configs[0].listen(Service::Api)).is_ok() {
            assert!(started.elapsed() < Duration::from_secs(10), "the port stays open");
            sleep(Duration::from_millis(1));
        }
        let closed = Instant::now();
        wait_until(cluster, |world| world.takeovers.len() > 1 || closed.elapsed() >= goes_on);
        if cluster.world.lock().takeovers.len() == 1 {
            cluster.world.lock().stuck = None;
            wait_until(cluster, |world| world.takeovers.len() > 1);
        }
        let held = started.elapsed();
        scope.spawn(|| cluster.stop_api(0));
        let outcome = calling.join().unwrap();
        cluster.world.lock().stuck = None;
        (outcome, held)
    })
}

/// A handover waits for a call until it is 500 ms old. So this is set up anew, whatever the outcome,
/// if a busy machine has held the call up for nearly that.
fn finish_across_a_handover(set_up: impl Fn() -> (Cluster, String)) -> Cluster {
    let attempt = |_| {
        let (cluster, line) = set_up();
        let (outcome, held) = across_a_handover(&cluster, &line, Duration::from_millis(200));
        assert!(cluster.world.lock().count("withdraw") <= 1);
        (held < Duration::from_millis(450)).then_some((cluster, outcome))
    };
    let (cluster, outcome) = (0..100).find_map(attempt).expect("every handover was slow");
    outcome.unwrap();
    cluster
}

#[test]
fn a_withdrawal_in_progress_is_finished_first_whichever_host_was_asked() {
    for host in [1, 2] {
        let cluster = finish_across_a_handover(|| {
            let cluster = Cluster::start(&[]);
            let send = withdrawal(&cluster, host);
            (cluster, send)
        });
        assert_eq!(cluster.world.lock().count("withdraw"), 1);
    }
}

#[test]
fn a_withdrawal_that_hangs_neither_stops_the_handover_nor_is_made_again() {
    for host in [1, 2] {
        let cluster = Cluster::start(&[]);
        let send = withdrawal(&cluster, host);
        let error = across_a_handover(&cluster, &send, Duration::MAX).0.unwrap_err();
        assert!(error.contains("may have taken effect"), "{error}");
        assert_eq!(cluster.world.lock().count("withdraw"), 1);
    }
}

#[test]
fn a_command_of_several_calls_goes_on_at_another_host() {
    let cluster = finish_across_a_handover(|| {
        let mut cluster = Cluster::start(&[Stage::Active]);
        cluster.operator_host = 0;
        (cluster, "wallet".into())
    });
    let mut calls = cluster.world.lock().calls.clone();
    calls.retain(|(name, _)| *name != "activity");
    assert_eq!(calls[..2], [("wallet", OLD), ("snapshot", HostId::ALL[2])]);
    assert!(calls[2..].iter().all(|call| call.0 != "wallet" && call.1 == HostId::ALL[2]));
}

#[test]
fn a_withdrawal_that_no_active_has_started_waits_for_the_successor() {
    let obstacles: [fn(&Cluster); 2] = [
        |cluster| cluster.stop_api(0),
        |cluster| cluster.world.lock().offline = Some(picket_log::Offline::NoQuorum),
    ];
    for obstruct in obstacles {
        let cluster = Cluster::start(&[]);
        let send = withdrawal(&cluster, 2);
        obstruct(&cluster);
        scope(|scope| {
            let calling = scope.spawn(|| cluster.picket(&send));
            sleep(Duration::from_millis(300));
            cluster.world.lock().take_over(HostId::ALL[2], Cause::Handover);
            cluster.world.lock().offline = None;
            calling.join().unwrap().unwrap();
        });
        assert_eq!(cluster.world.lock().calls, [("withdraw", HostId::ALL[2])]);
    }
}
