//! Elections that the supervisors call.

use std::time::{Duration, Instant};

use crate::fixture::{Cluster, eventually};

/// etcd's own timeout is set far out, so that only a supervisor can have caused the election.
async fn cluster_without_timeouts() -> Cluster {
    let mut cluster = Cluster::new().found().await;
    for host in picket_config::HostId::ALL {
        cluster.kill_host(host).await;
        cluster.configs[host.index()].store.election_ms = 50_000;
        // It is slow to listen, as on a busy host.
        cluster.wrap_etcd(host, r#"[ "$1" = --version ] || sleep 0.3; exec etcd "$@""#);
        cluster.start(host);
        cluster.healthy().await;
    }
    cluster
}

#[tokio::test]
async fn a_stopped_leader_is_replaced_before_etcd_would_notice() {
    let cluster = cluster_without_timeouts().await;
    for _ in 0..3 {
        let [leader, follower, _] = cluster.roles().await;
        cluster.write(follower, "old").await;
        let began = Instant::now();
        cluster.signal_member(leader, libc::SIGSTOP).await;
        cluster.write(follower, "new").await;
        assert!(began.elapsed() < Duration::from_secs(40));
        cluster.signal_member(leader, libc::SIGCONT).await;
        cluster.assert_all_read("new").await;
        cluster.until(leader, "it to follow", |r| r.vitals.is_some_and(|v| !v.is_leader)).await;
    }
}

/// A member that starts with no leader in reach votes, but serves no client and names no leader.
#[tokio::test]
async fn a_member_that_is_still_starting_helps_to_replace_the_leader() {
    let cluster = cluster_without_timeouts().await;
    let [leader, starting, follower] = cluster.roles().await;
    cluster.signal_member(starting, libc::SIGSTOP).await;
    cluster.write(follower, "old").await;
    let began = Instant::now();
    cluster.signal_member(starting, libc::SIGKILL).await;
    cluster.signal_member(leader, libc::SIGSTOP).await;
    cluster.write(follower, "new").await;
    assert!(began.elapsed() < Duration::from_secs(40));
    cluster.signal_member(leader, libc::SIGCONT).await;
    cluster.assert_all_read("new").await;
}

#[tokio::test]
async fn a_restarted_member_with_the_most_advanced_log_stands_before_it_serves() {
    let mut cluster = cluster_without_timeouts().await;
    let [leader, lagging, wiped] = cluster.roles().await;
    cluster.kill_host(lagging).await;
    cluster.write(leader, "new").await;
    cluster.kill_host(leader).await;
    cluster.kill_host(wiped).await;
    cluster.wipe(wiped);
    let began = Instant::now();
    [leader, lagging, wiped].into_iter().for_each(|host| cluster.start(host));
    assert_eq!(cluster.read(leader).await, "new");
    assert!(began.elapsed() < Duration::from_secs(40));
}

#[tokio::test]
async fn a_leader_that_restarts_stands_while_its_follower_still_names_it() {
    let mut cluster = cluster_without_timeouts().await;
    let (ids, [leader, follower, lost]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.kill_host(lost).await;
    // It goes through this change again when it starts.
    cluster.client(leader).await.member_remove(ids[lost.index()]).await.unwrap();
    cluster.write(leader, "old").await;
    let began = Instant::now();
    cluster.kill_member(leader).await;
    cluster.write(follower, "new").await;
    assert!(began.elapsed() < Duration::from_secs(40));
}

#[tokio::test]
async fn a_member_that_serves_no_client_stands_after_refusing_its_vote() {
    let mut cluster = cluster_without_timeouts().await;
    let [leader, hidden, lagging] = cluster.roles().await;
    cluster.kill_host(hidden).await;
    cluster.hide_from_clients(hidden);
    cluster.start(hidden);
    cluster.until(hidden, "a start", |report| report.pid.is_some()).await;
    cluster.signal_member(lagging, libc::SIGSTOP).await;
    // More than the stopped member's sockets hold.
    let mut client = cluster.client(leader).await;
    for _ in 0..20 {
        eventually("a write", async || client.put("filler", vec![0; 1 << 20], None).await.ok())
            .await;
    }
    cluster.write(leader, "new").await;
    cluster.kill_host(leader).await;
    let began = Instant::now();
    cluster.signal_member(lagging, libc::SIGCONT).await;
    // etcd 3.4.16 holds all reads for two election timeouts if one comes during an election.
    cluster.swap(lagging, "new", "newer").await;
    assert_eq!(cluster.read(lagging).await, "newer");
    assert!(began.elapsed() < Duration::from_secs(40));
}
