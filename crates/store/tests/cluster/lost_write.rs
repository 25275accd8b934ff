//! A write is on two disks, and one of them forgets it.

use std::path::Path;
use std::sync::mpsc::Sender;
use std::time::Duration;

use axum::Json;
use axum::routing::get;
use picket_config::{HostId, Service};
use picket_store::testimony::{self, Testimony};
use picket_store::{Grounds, Waiting};
use serde_json::{Value, json};
use tokio::process::{Child, Command};
use tokio::time::timeout;

use crate::fixture::{Cluster, eventually, signal};

struct Cast {
    remembers: HostId,
    forgets: HostId,
    lags: HostId,
}

/// Leaves every host stopped, and "new" committed on two disks. A backup of one predates it.
async fn commit_on_two_disks() -> (Cluster, Cast) {
    let mut cluster = Cluster::new().found().await;
    let [remembers, forgets, lags] = cluster.roles().await;
    cluster.write(remembers, "first").await;
    cluster.swap(remembers, "first", "old").await;
    cluster.assert_all_read("old").await;
    cluster.back_up(forgets).await;
    cluster.kill_host(lags).await;
    cluster.swap(remembers, "old", "new").await;
    cluster.kill_host(remembers).await;
    cluster.kill_host(forgets).await;
    (cluster, Cast { remembers, forgets, lags })
}

fn bare_etcd(cluster: &Cluster, host: HostId) -> Child {
    let config = cluster.config(host);
    let client_url = config.url(host, Service::EtcdClient);
    let mut etcd = Command::new("etcd");
    etcd.arg("--data-dir").arg(config.store_dir().join("etcd"));
    etcd.args(["--listen-client-urls", &client_url, "--advertise-client-urls", &client_url]);
    etcd.args(["--listen-peer-urls", &config.url(host, Service::EtcdPeer)]);
    etcd.args([
        "--experimental-peer-skip-client-san-verification",
        "--logger=zap",
        "--log-level=error",
    ]);
    for side in ["--", "--peer-"] {
        etcd.arg(format!("{side}trusted-ca-file")).arg(&config.files.ca_certificate);
        etcd.arg(format!("{side}cert-file")).arg(&config.files.certificate);
        etcd.arg(format!("{side}key-file")).arg(&config.files.key);
    }
    etcd.kill_on_drop(true).spawn().unwrap()
}

#[tokio::test]
async fn bare_etcd_loses_the_write() {
    let (cluster, Cast { forgets, lags, .. }) = commit_on_two_disks().await;
    cluster.restore(forgets);
    let _members = [forgets, lags].map(|host| bare_etcd(&cluster, host));
    assert_eq!(cluster.read(lags).await, "old");
}

#[tokio::test]
async fn supervisors_wait_for_the_host_that_remembers() {
    let (mut cluster, Cast { remembers, forgets, lags }) = commit_on_two_disks().await;
    cluster.restore(forgets);
    cluster.start(forgets);
    cluster.start(lags);
    tokio::join!(
        cluster.waits(forgets, Waiting::ForHost(remembers)),
        cluster.waits(lags, Waiting::ForHost(remembers))
    );
    cluster.start(remembers);
    cluster.assert_all_read("new").await;
}

/// A backup that was taken between the member's first vote and the removal of its marker.
fn restore_as_if_still_founding(cluster: &Cluster, host: HostId) {
    cluster.restore(host);
    std::fs::write(cluster.config(host).store_dir().join("founding"), "").unwrap();
}

#[tokio::test]
async fn three_hosts_that_restart_together_keep_the_write() {
    for lose_disk in [Cluster::restore, restore_as_if_still_founding, Cluster::wipe] {
        let (mut cluster, Cast { remembers, forgets, lags }) = commit_on_two_disks().await;
        lose_disk(&cluster, forgets);
        for host in [forgets, lags, remembers] {
            cluster.start(host);
        }
        cluster.assert_all_read("new").await;
    }
}

/// An etcd that starts goes through its log's past memberships again, and shows each on its peer port.
#[tokio::test]
async fn a_list_of_two_members_from_the_past_admits_nobody() {
    let (mut cluster, Cast { remembers, forgets, lags }) = commit_on_two_disks().await;
    cluster.restore(forgets);
    let real_etcd = cluster.config(remembers).store.etcd.clone();
    cluster.wrap_etcd(remembers, r#"[ "$1" = --version ] && exec etcd "$1"; exec sleep 1000"#);
    for host in HostId::ALL {
        cluster.start(host);
    }
    let held = eventually("one member to be held back", async || {
        let started = async |host| Some(cluster.report(host).await?.pid.is_some());
        let started = [started(remembers).await?, started(forgets).await?, started(lags).await?];
        match started {
            [true, true, false] => Some(lags),
            [true, false, true] => Some(forgets),
            _ => None,
        }
    })
    .await;

    let config = cluster.config(remembers);
    let mut two = Vec::new();
    for host in [remembers, held] {
        let address = config.address(host, Service::StoreMesh);
        let member: Value =
            cluster.mesh.get_json(address, "/v1/member", Duration::from_secs(9)).await.unwrap();
        let url = config.url(host, Service::EtcdPeer);
        two.push(json!({ "id": member["log"]["member_id"], "peerURLs": [url] }));
    }
    let router = axum::Router::new().route("/members", get(async || Json(two)));
    let address = config.listen(Service::EtcdPeer);
    let port = tokio::spawn(picket_mesh::serve(address, &config.tls().unwrap(), router).unwrap());
    cluster.waits(held, Waiting::HeldBack).await;

    port.abort();
    cluster.kill_host(remembers).await;
    cluster.configs[remembers.index()].store.etcd = real_etcd;
    cluster.start(remembers);
    cluster.assert_all_read("new").await;
}

/// Stands in for a supervisor with the least log, which has started with a log of `last_term` by
/// the time that `asker` announces a start.
fn rival(cluster: &Cluster, host: HostId, asker: HostId, last_term: u64) {
    let (mesh, address) = (cluster.mesh.clone(), cluster.config(asker).listen(Service::StoreMesh));
    let member = async move || {
        let asker: Option<Value> =
            mesh.get_json(address, "/v1/member", Duration::from_secs(9)).await.ok();
        let is_told = asker.is_some_and(|asker| asker["trust"] == "vouched");
        let (trust, term) = if is_told { ("vouched", last_term) } else { ("unvouched", 1) };
        let end = json!({ "term": term, "index": 3 });
        let log = json!({ "member_id": 1, "end": end, "term": term, "vote": 0 });
        Json(json!({ "log": log, "trust": trust, "founding": "no", "failing": false }))
    };
    let rival = axum::Router::new()
        .route("/v1/report", get(async || Json(json!({}))))
        .route("/v1/member", get(member));
    let config = cluster.config(host);
    let address = config.listen(Service::StoreMesh);
    tokio::spawn(picket_mesh::serve(address, &config.tls().unwrap(), rival).unwrap());
}

/// The rival looks stopped until it is told of a start, as if it had decided in the same instant.
#[tokio::test]
async fn two_supervisors_that_each_count_on_the_other_staying_stopped_do_not_both_start() {
    let (mut cluster, Cast { remembers, forgets, lags }) = commit_on_two_disks().await;
    rival(&cluster, forgets, lags, 1);
    cluster.start(remembers);
    cluster.start(lags);
    cluster.waits(lags, Waiting::HeldBack).await;
}

/// The other two may have committed since the first survey, and now count on this member's staying
/// stopped.
#[tokio::test]
async fn the_most_advanced_log_announces_its_start_too() {
    let (mut cluster, Cast { remembers, forgets, lags }) = commit_on_two_disks().await;
    for host in [forgets, lags] {
        rival(&cluster, host, remembers, 99);
    }
    cluster.start(remembers);
    cluster.waits(remembers, Waiting::HeldBack).await;
}

/// Stands in for an instance that holds epoch 1, with `head` as its last acknowledged write.
fn holder(
    cluster: &Cluster,
    host: HostId,
    head: &str,
) -> tokio::task::JoinHandle<std::io::Result<()>> {
    let account =
        Testimony { epoch: 1, witness: true, held_head: Some(head.to_owned()), active: false };
    let router = axum::Router::new().route(testimony::PATH, get(async || Json(account)));
    let config = cluster.config(host);
    let address = config.listen(Service::NodeMesh);
    tokio::spawn(picket_mesh::serve(address, &config.tls().unwrap(), router).unwrap())
}

#[tokio::test]
async fn a_holder_vouches_for_a_disk_that_has_its_head() {
    let (mut cluster, Cast { remembers, forgets, lags }) = commit_on_two_disks().await;
    holder(&cluster, remembers, "new");
    cluster.start(forgets);
    cluster.start(lags);
    assert_eq!(cluster.read(lags).await, "new");
    assert_eq!(cluster.report(forgets).await.unwrap().grounds, Some(Grounds::Holder));
    cluster.start(remembers);
    cluster.assert_all_read("new").await;
}

#[tokio::test]
async fn a_holder_does_not_vouch_for_disks_that_lack_its_head() {
    let (mut cluster, Cast { remembers, forgets, lags }) = commit_on_two_disks().await;
    holder(&cluster, remembers, "new");
    cluster.restore(forgets);
    cluster.start(forgets);
    cluster.start(lags);
    for _ in 0..2 {
        cluster.waits(forgets, Waiting::ForHost(remembers)).await;
    }
}

#[tokio::test]
async fn a_holder_vouches_for_an_old_disk_beside_the_member_that_has_its_head() {
    let mut cluster = Cluster::new().found().await;
    let (ids, [remembers, forgets, lost]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.write(remembers, "first").await;
    cluster.back_up(forgets).await;
    cluster.kill_host(lost).await;
    cluster.swap(remembers, "first", "new").await;
    cluster.kill_host(forgets).await;

    holder(&cluster, lost, "new");
    cluster.restore(forgets);
    cluster.start(forgets);
    assert_eq!(cluster.read(forgets).await, "new");
    cluster.start(lost);
    cluster.replaced(lost, ids).await;
    cluster.kill_host(remembers).await;
    assert_eq!(cluster.read(lost).await, "new");
}

/// Freezes the supervisor once it has admitted its member. etcd starts when the file `go` exists.
async fn admit_and_freeze(cluster: &mut Cluster, host: HostId, go: &Path) -> Sender<()> {
    let wait = format!("until [ -e '{}' ]; do sleep 0.05; done", go.display());
    cluster.wrap_etcd(host, &format!(r#"[ "$1" = --version ] || {wait}; exec etcd "$@""#));
    cluster.start(host);
    cluster.until(host, "its admission", |report| report.pid.is_some()).await;
    cluster.freeze_supervisor(host).await
}

/// The absent member returns before its removal, which the frozen supervisor never gets to.
#[tokio::test]
async fn a_member_that_won_terms_with_forgotten_votes_overwrites_nothing() {
    let mut cluster = Cluster::new().found().await;
    let [absent, forgets, cut_off] = cluster.roles().await;
    cluster.write(absent, "first").await;
    // A log shows an entry as committed only from the next one on.
    cluster.swap(absent, "first", "second").await;
    cluster.swap(absent, "second", "old").await;
    cluster.assert_all_read("old").await;
    cluster.back_up(forgets).await;
    cluster.signal_member(cut_off, libc::SIGSTOP).await;
    for _ in 0..3 {
        tokio::join!(cluster.kill_member(absent), cluster.kill_member(forgets));
        cluster.read(absent).await;
    }
    cluster.kill_host(absent).await;
    cluster.kill_host(forgets).await;
    cluster.kill_member(cut_off).await;

    holder(&cluster, absent, "old");
    cluster.restore(forgets);
    let go = cluster.config(forgets).path.with_file_name("go");
    let _frozen = admit_and_freeze(&mut cluster, forgets, &go).await;
    std::fs::write(go, "").unwrap();
    cluster.swap(cut_off, "old", "new").await;
    let _returned = bare_etcd(&cluster, absent);
    // It has applied entries that the others lack, so it can serve only by winning an election.
    let read = async |host| timeout(Duration::from_secs(8), cluster.read(host)).await.ok();
    assert_ne!(read(absent).await.as_deref(), Some("old"));
    assert_eq!(read(cut_off).await.as_deref(), Some("new"));
}

/// Only etcd runs while the two are alone, so no supervisor's haste can be what keeps them apart.
#[tokio::test]
async fn an_old_disk_makes_no_quorum_with_a_silent_member_that_wakes() {
    let mut cluster = Cluster::new().found().await;
    let [remembers, forgets, lags] = cluster.roles().await;
    cluster.write(remembers, "first").await;
    cluster.swap(remembers, "first", "old").await;
    cluster.assert_all_read("old").await;
    cluster.back_up(forgets).await;
    let go = cluster.config(lags).path.with_file_name("go");
    cluster.kill_host(lags).await;
    let silent = admit_and_freeze(&mut cluster, lags, &go).await;
    cluster.swap(remembers, "old", "new").await;
    cluster.kill_host(forgets).await;

    holder(&cluster, lags, "new");
    cluster.restore(forgets);
    let vouched = admit_and_freeze(&mut cluster, forgets, &go).await;
    let pid = cluster.signal_member(remembers, libc::SIGSTOP).await;
    std::fs::write(go, "").unwrap();
    let read = timeout(Duration::from_secs(5), cluster.read(lags)).await;
    assert_eq!(read.ok(), None);

    signal(pid, libc::SIGCONT);
    drop((silent, vouched));
    cluster.assert_all_read("new").await;
}

/// A leader that is cut off still logs what it is sent, and the holder's next write names its head.
#[tokio::test]
async fn a_holder_does_not_vouch_for_a_log_that_only_names_its_head() {
    let mut cluster = Cluster::new().found().await;
    let [deposed, forgets, remembers] = cluster.roles().await;
    cluster.write(deposed, "first").await;
    cluster.swap(deposed, "first", "old").await;
    cluster.assert_all_read("old").await;
    cluster.back_up(forgets).await;
    for follower in [forgets, remembers] {
        cluster.signal_member(follower, libc::SIGSTOP).await;
    }
    cluster.try_swap(deposed, "new", "newer").await;
    cluster.kill_host(deposed).await;
    tokio::join!(cluster.kill_member(forgets), cluster.kill_member(remembers));
    cluster.swap(remembers, "old", "new").await;
    cluster.kill_host(remembers).await;
    cluster.kill_host(forgets).await;

    holder(&cluster, remembers, "new");
    cluster.restore(forgets);
    cluster.start(forgets);
    cluster.start(deposed);
    for _ in 0..2 {
        cluster.waits(forgets, Waiting::ForHost(remembers)).await;
    }
    cluster.start(remembers);
    cluster.assert_all_read("new").await;
}

/// The lost-quorum runbook, at its worst: one host is gone for good and another disk is empty.
#[tokio::test]
async fn an_operator_can_go_on_from_one_disk() {
    let (mut cluster, Cast { remembers, forgets, lags }) = commit_on_two_disks().await;
    cluster.wipe(forgets);
    // It is still starting when the second override is given.
    cluster.wrap_etcd(remembers, r#"[ "$1" = --version ] || sleep 3; exec etcd "$@""#);
    for (host, reason) in [(remembers, Waiting::ForHost(forgets)), (forgets, Waiting::EmptyDisk)] {
        cluster.start(host);
        cluster.waits(host, reason).await;
        picket_store::override_wait(cluster.config(host), &cluster.mesh).await.unwrap();
    }
    assert_eq!(cluster.read(forgets).await, "new");
    cluster.wipe(lags);
    cluster.start(lags);
    cluster.assert_all_read("new").await;
    assert!(picket_store::override_wait(cluster.config(lags), &cluster.mesh).await.is_err());
}
