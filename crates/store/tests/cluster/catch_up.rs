//! Members that have fallen behind, or have lost their seats.

use std::time::Duration;

use picket_config::{HostId, Service};
use tokio::task::JoinSet;

use crate::fixture::{Cluster, eventually};

/// The sum of a member's metrics that begin like this.
async fn total(cluster: &Cluster, host: HostId, metric: &str) -> f64 {
    let address = cluster.config(host).listen(Service::EtcdClient);
    let page = cluster.mesh.get(address, "/metrics", Duration::from_secs(10)).await.unwrap();
    let page = String::from_utf8(page.into()).unwrap();
    let counts = page.lines().filter(|l| l.starts_with(metric));
    counts.map(|line| line.rsplit(' ').next().unwrap().parse::<f64>().unwrap()).sum()
}

/// Left alone, etcd 3.4 would send the old leader a megabyte or more for each entry that it must drop.
#[tokio::test]
async fn a_deposed_leader_catches_up_without_a_search_through_its_uncommitted_entries() {
    const UNCOMMITTED: usize = 300;
    let mut cluster = Cluster::new().found().await;
    let [deposed, a, b] = cluster.roles().await;
    let client = cluster.client(deposed).await;
    cluster.write(deposed, "old").await;

    tokio::join!(cluster.kill_member(a), cluster.kill_member(b));
    let mut writes = JoinSet::new();
    for mut client in vec![client; UNCOMMITTED] {
        writes.spawn(async move { client.put("lost", "", None).await });
    }
    tokio::time::sleep(Duration::from_millis(300)).await;
    cluster.kill_host(deposed).await;

    // A second successor starts its search at the end of a log that is longer than the old leader's.
    cluster.write(a, "new").await;
    let mut client = cluster.client(a).await;
    for size in [vec![1; UNCOMMITTED], vec![100_000; 12]].concat() {
        eventually("a write", async || client.put("filler", vec![0; size], None).await.ok()).await;
    }
    let [a, b] = [a, b].map(|host| cluster.until(host, "an answer", |r| r.is_healthy()));
    let vitals = <[_; 2]>::from(tokio::join!(a, b)).map(|report| report.vitals.unwrap());
    let first = usize::from(vitals[1].is_leader);
    let mut client = cluster.client(deposed.others()[first]).await;
    client.move_leader(vitals[1 - first].member_id).await.unwrap();
    tokio::time::sleep(Duration::from_secs(2)).await;

    cluster.start(deposed);
    cluster.assert_all_read("new").await;
    let received_mb =
        total(&cluster, deposed, "etcd_network_peer_received_bytes_total").await / 1e6;
    assert!(received_mb < UNCOMMITTED as f64 / 2.0, "it was sent {received_mb:.0} MB");
    println!("it was sent {received_mb:.0} MB");
}

/// They would block its stream, and with it the leader when that member is removed.
#[tokio::test]
async fn a_new_leader_sends_no_entries_to_a_silent_host() {
    let cluster = Cluster::new().found().await;
    let (ids, [first, second, silent]) = (cluster.member_ids().await, cluster.roles().await);
    tokio::time::sleep(Duration::from_millis(500)).await;
    cluster.signal_member(silent, libc::SIGSTOP).await;
    let _frozen = cluster.freeze_supervisor(silent).await;
    let mut client = cluster.client(first).await;
    for _ in 0..12 {
        eventually("a write", async || client.put("filler", vec![0; 100_000], None).await.ok())
            .await;
    }
    let moves = async || client.move_leader(ids[second.index()]).await.ok();
    eventually("a new leader", moves).await;
    tokio::time::sleep(Duration::from_secs(2)).await;
    let sent = format!("etcd_network_peer_sent_bytes_total{{To=\"{:x}\"}}", ids[silent.index()]);
    let sent_kb = total(&cluster, second, &sent).await / 1e3;
    assert!(sent_kb > 0.0 && sent_kb < 100.0, "it was sent {sent_kb:.0} KB");
}

/// etcd serves clients only once it has announced itself. A snapshot often cuts that off, and the
/// next try is 7 s later.
#[tokio::test]
async fn a_learner_gets_its_vote_before_it_serves_clients() {
    let mut cluster = Cluster::new().found().await;
    let [leader, wiped, _] = cluster.roles().await;
    cluster.write(leader, "new").await;
    let old_id = cluster.member_ids().await[wiped.index()];
    cluster.kill_host(wiped).await;
    cluster.wipe(wiped);
    cluster.hide_from_clients(wiped);
    cluster.start(wiped);

    let mut client = cluster.client(leader).await;
    eventually("three voters", async || {
        let list = client.member_list().await.ok()?;
        let voters = list.members().iter().filter(|m| !m.is_learner() && m.id() != old_id);
        (voters.count() == 3).then_some(())
    })
    .await;
    assert_eq!(cluster.report(wiped).await.unwrap().vitals, None);
}

/// A removed etcd that runs can take seconds to exit. One that is stopped never does.
#[tokio::test]
async fn a_removed_member_is_replaced_without_waiting_for_it_to_exit() {
    let cluster = Cluster::new().found().await;
    let (ids, [leader, removed, _]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.write(leader, "new").await;
    cluster.signal_member(removed, libc::SIGSTOP).await;
    cluster.client(leader).await.member_remove(ids[removed.index()]).await.unwrap();
    cluster.replaced(removed, ids).await;
    cluster.assert_all_read("new").await;
}
