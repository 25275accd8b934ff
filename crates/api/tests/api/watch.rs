//! Health, metrics, alert rules and the page.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_api::model::Stage;
use picket_api::shared::Outage;
use picket_config::{HostId, Service};
use picket_log::{Cause, Offline};
use picket_store::Report;
use picket_testbed::isolated;

use crate::fixture::*;

/// The page's document once Chromium has run its script, which must have shown `expected`.
fn browse(url: &str, expected: &str) -> String {
    let mut page = String::new();
    // The page reports what answered within a second, which on a busy machine may be nobody.
    for _ in 0..5 {
        let profile = tempfile::tempdir().unwrap();
        let mut chromium = crate::browser::chromium(profile.path(), "");
        chromium.args(["--virtual-time-budget=2500", "--dump-dom", url]);
        page = String::from_utf8(chromium.output().expect("chromium is installed").stdout).unwrap();
        if page.contains(expected) && !page.contains("class=\"bad\">unreachable") {
            return page;
        }
    }
    panic!("the page never showed {expected:?}: {page}");
}

/// Starts a store member on host 2 that gives this report, at first that of a whole one.
fn start_member(cluster: &Cluster) -> Arc<Mutex<Report>> {
    let whole = serde_json::json!({ "status": {
        "id": 2, "version": "", "phase": "whole", "term": 1, "leader": 1, "revision": 1,
        "is_lagging": false, "size_bytes": 0, "quota_bytes": 1, "is_full": false, "sync_ms": 0,
        "hears": [1, 3], "vouches_for": [], "differs_from": [],
    }});
    let report = Arc::new(Mutex::new(serde_json::from_value::<Report>(whole).unwrap()));
    let (given, config) = (report.clone(), &cluster.configs[1]);
    let give = axum::routing::get(async move || axum::Json(given.lock().clone()));
    let (routes, tls) = (axum::Router::new().route("/v2/report", give), config.tls().unwrap());
    let _entered = cluster.runtime.enter();
    tokio::spawn(picket_mesh::serve(config.listen(Service::StoreMesh), &tls, routes).unwrap());
    report
}

/// On a busy machine the member may miss its deadline.
fn await_standby_check(cluster: &Cluster, code: u16, text: &str) {
    let is_it = |answer: (u16, String)| answer.0 == code && answer.1.contains(text);
    assert!((0..30).any(|_| is_it(cluster.get(1, "/health/standby"))), "never {code} {text}");
}

#[test]
fn the_gate_for_the_next_host_needs_a_whole_member_and_room_on_the_disk() {
    let cluster = Cluster::start(&[]);
    await_standby_check(&cluster, 503, "its store member does not answer");
    let report = start_member(&cluster);
    await_standby_check(&cluster, 200, "standby");
    cluster.world.lock().health.disk = Some("it is short of disk space".into());
    await_standby_check(&cluster, 503, "short of disk space");
    cluster.world.lock().health.disk = None;
    report.lock().status.as_mut().unwrap().is_lagging = true;
    await_standby_check(&cluster, 503, "its store member is voting, behind");
}

#[test]
fn health_is_told_by_status_code() {
    let cluster = Cluster::start(&[]);
    start_member(&cluster);
    await_standby_check(&cluster, 200, "standby");
    let codes = |host| {
        ["live", "ready", "active", "standby"]
            .map(|name| cluster.get(host, &format!("/health/{name}")).0)
    };
    assert_eq!([codes(0), codes(1)], [[200, 200, 200, 503], [200, 200, 503, 200]]);
    cluster.world.lock().offline = Some(Offline::NoQuorum);
    assert_eq!([codes(0), codes(1)], [[200, 503, 503, 503]; 2]);
    assert!(cluster.get(1, "/health/ready").1.contains("no quorum"));
}

#[test]
fn an_active_whose_store_is_full_is_unhealthy_by_every_sign() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().is_store_full = true;
    for path in ["/health/ready", "/health/active"] {
        let (code, text) = cluster.get(0, path);
        assert!(code == 503 && text.contains("the store is full"), "{code} {text}");
    }
    assert!(cluster.get(0, "/metrics").1.contains("picket_unhealthy 1"));
    assert!(cluster.picket("status").unwrap_err().contains("the store is full"));
}

#[test]
fn alerts_stay_in_the_metrics_while_the_node_is_slow_to_answer() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().alerts.push("the wallet is below its reserve".into());
    let shows_alert = || cluster.get(0, "/metrics").1.contains("picket_alerts 1");
    assert!((0..20).any(|_| shows_alert()));
    cluster.world.lock().stuck = Some(HostId::ALL[0]);
    let began = Instant::now();
    while !cluster.get(0, "/status.json").1.contains("its alerts are") {
        assert!(began.elapsed() < Duration::from_secs(30), "their age is never told");
        std::thread::sleep(Duration::from_millis(20));
    }
    assert!(shows_alert());
    assert!(cluster.get(0, "/status.json").1.contains("below its reserve"));
}

#[test]
fn a_node_that_has_never_answered_is_not_said_to_have_no_alerts() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().stuck = Some(HostId::ALL[0]);
    assert!(!cluster.get(0, "/metrics").1.contains("picket_alerts"));
    assert!(cluster.get(0, "/status.json").1.contains("its alerts are not known"));
}

#[test]
fn status_on_a_cut_off_host_finds_the_active_behind_other_callers() {
    let finds_active = |_| {
        let cluster = Cluster::start(&[]);
        cluster.cut_off(1);
        // A store member that never answers makes each survey take as long as one may.
        let silent =
            std::net::TcpListener::bind(cluster.configs[0].listen(Service::StoreMesh)).unwrap();
        std::thread::scope(|scope| {
            for line in ["status --host 1", "status --host 3"] {
                scope.spawn(|| cluster.picket(line));
            }
            let _surveys = [silent.accept().unwrap(), silent.accept().unwrap()];
            cluster.picket("status").is_ok()
        })
    };
    // On a busy machine a host may miss its own deadline.
    assert!((0..5).any(finds_active));
}

#[test]
fn no_epoch_is_exported_before_one_is_known() {
    let cluster = Cluster::start(&[]);
    assert!(cluster.get(1, "/metrics").1.contains("picket_epoch 1"));
    cluster.world.lock().has_no_head = true;
    assert!(!cluster.get(1, "/metrics").1.contains("picket_epoch"));
}

#[test]
fn a_host_that_lacks_history_is_ready_but_shuts_the_gate_for_the_next_host_and_says_so() {
    let cluster = Cluster::start(&[]);
    start_member(&cluster);
    cluster.world.lock().health.history.runs.missing = 1;
    await_standby_check(&cluster, 503, "yet to copy");
    cluster.world.lock().health.history =
        picket_history::Holding { missing: 7, ..Default::default() };
    await_standby_check(&cluster, 503, "copy 7 of");
    assert_eq!(cluster.get(1, "/health/ready").0, 200);
    assert_eq!(cluster.get(0, "/health/active").0, 200);
    assert!(cluster.get(1, "/metrics").1.contains("picket_history_missing 7"));
    assert!(cluster.get(1, "/status.json").1.contains("copy 7 of"));
}

#[test]
fn the_page_shows_roles_and_takeovers_and_keeps_text_as_text() {
    isolated(|| {
        let cluster = Cluster::start(&[Stage::Active; 2]);
        cluster.world.lock().take_over(HostId::ALL[2], Cause::LeaseExpired);
        cluster.world.lock().alerts.push(HOSTILE.into());
        let page = browse(&cluster.url(0, "/"), "Active on host-3");
        assert!(page.contains("0 of 2 channels"), "{page}");
        assert_eq!(page.matches(">standby<").count(), 2, "{page}");
        assert!(page.contains("<td>host-3</td><td>lease-expired</td><td>612 ms</td>"), "{page}");
        assert_eq!(page.matches("<circle").count(), 2, "{page}");
        assert!(page.contains("=&lt;img src=x") && !page.contains("<img"), "{page}");

        let (host, cause) = ("host-3".into(), "no-quorum".into());
        let outage = Outage { epoch: 2, host, cause, at_unix_ms: 300_000, outage_ms: 120_000 };
        cluster.world.lock().outages.push(outage);
        cluster.world.lock().health.trouble = Some("it is blind".into());
        let page = browse(&cluster.url(0, "/"), "class=\"bad\">host-3 is active, but it is blind");
        assert!(page.contains("<td>no-quorum</td><td>120,000 ms</td>"), "{page}");
        assert!(!page.contains("class=\"good\">active"), "{page}");

        cluster.world.lock().offline = Some(Offline::Halted(HOSTILE.into()));
        let page = browse(&cluster.url(0, "/"), "No instance is active");
        assert!(page.contains("halt: =&lt;img src=x") && !page.contains("<img"), "{page}");
    });
}

#[test]
fn the_status_says_which_host_cannot_unseal_its_seed() {
    let cluster = Cluster::start(&[]);
    cluster.stop_host(2);
    let says_so = || cluster.get(0, "/status.json").1.contains("cannot unseal");
    assert!(!says_so());
    let _sealed = picket_api::SealedHealth::serve(&cluster.configs[2]).unwrap();
    crate::fixture::eventually(says_so);
}
