//! Elections that the supervisors call.

use std::time::{Duration, Instant};

use crate::fixture::Cluster;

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
