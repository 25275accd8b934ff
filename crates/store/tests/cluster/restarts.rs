//! Members and hosts that come back, with and without their data.

use std::fs;
use std::net::{IpAddr, Ipv4Addr};

use picket_config::HostId;
use picket_store::{Grounds, Waiting};

use crate::fixture::{Cluster, signal};

/// Waits until the other supervisors have seen `host` get further than it is now.
async fn advance(cluster: &Cluster, host: HostId) {
    for _ in 0..10 {
        cluster.write(host, "new").await;
        tokio::time::sleep(std::time::Duration::from_millis(100)).await;
    }
}

#[tokio::test]
async fn killed_members_restart_on_their_supervisors_word_with_a_host_missing() {
    let mut cluster = Cluster::new().found().await;
    let [leader, follower, missing] = cluster.roles().await;
    cluster.kill_host(missing).await;
    cluster.write(leader, "new").await;
    tokio::join!(cluster.kill_member(leader), cluster.kill_member(follower));
    assert_eq!(cluster.read(follower).await, "new");
    assert_eq!(cluster.report(leader).await.unwrap().grounds, Some(Grounds::Vouched));
}

#[tokio::test]
async fn a_majority_of_hosts_restarts_beside_the_survivor() {
    let mut cluster = Cluster::new().found().await;
    let [leader, follower, _] = cluster.roles().await;
    cluster.write(leader, "new").await;
    cluster.kill_host(leader).await;
    cluster.kill_host(follower).await;
    cluster.start(leader);
    cluster.start(follower);
    cluster.assert_all_read("new").await;
}

#[tokio::test]
async fn one_of_two_voters_restarts_with_the_third_host_missing() {
    let mut cluster = Cluster::new().found().await;
    let (ids, [leader, follower, missing]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.kill_host(missing).await;
    cluster.client(leader).await.member_remove(ids[missing.index()]).await.unwrap();
    cluster.write(leader, "new").await;
    cluster.kill_host(follower).await;
    cluster.start(follower);
    assert_eq!(cluster.read(follower).await, "new");
    assert_eq!(cluster.report(follower).await.unwrap().grounds, Some(Grounds::SafePartner));
}

#[tokio::test]
async fn a_restarted_host_keeps_its_member() {
    let mut cluster = Cluster::new().found().await;
    let (ids, [leader, follower, _]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.kill_host(leader).await;
    cluster.write(follower, "new").await;
    cluster.start(leader);
    cluster.assert_all_read("new").await;
    assert_eq!(cluster.member_ids().await, ids);
}

#[tokio::test]
async fn a_disk_swapped_under_a_living_supervisor_is_replaced() {
    let cluster = Cluster::new().found().await;
    for (host, lose_disk) in HostId::ALL.into_iter().zip([Cluster::restore, Cluster::wipe]) {
        let ids = cluster.member_ids().await;
        cluster.back_up(host).await;
        advance(&cluster, host).await;
        cluster.signal_member(host, libc::SIGSTOP).await;
        lose_disk(&cluster, host);
        cluster.kill_member(host).await;
        cluster.replaced(host, ids).await;
        cluster.assert_all_read("new").await;
    }
}

/// The copy is newer than the supervisor's last sighting of the member.
#[tokio::test]
async fn a_disk_swapped_for_a_recent_copy_is_not_vouched_for() {
    let mut cluster = Cluster::new().found().await;
    let [leader, swapped, missing] = cluster.roles().await;
    cluster.kill_host(missing).await;
    let pid = cluster.signal_member(swapped, libc::SIGSTOP).await;
    let frozen = cluster.freeze_supervisor(swapped).await;
    cluster.copy_disk(swapped);
    signal(pid, libc::SIGCONT);
    cluster.write(leader, "new").await;
    cluster.restore(swapped);
    cluster.kill_host(leader).await;
    signal(pid, libc::SIGKILL);
    drop(frozen);
    cluster.waits(swapped, Waiting::ForHost(swapped.others()[0])).await;
}

#[tokio::test]
async fn a_member_that_keeps_dying_gives_way_to_one_with_a_lesser_log() {
    let mut cluster = Cluster::new().found().await;
    let [most, broken, least] = cluster.roles().await;
    cluster.kill_host(least).await;
    cluster.write(most, "new").await;
    cluster.kill_host(broken).await;
    cluster.kill_host(most).await;
    let database = cluster.config(broken).store_dir().join("etcd/member/snap/db");
    fs::write(database, [0xAA; 1 << 16]).unwrap();
    HostId::ALL.into_iter().for_each(|host| cluster.start(host));
    cluster.assert_all_read("new").await;
}

#[tokio::test]
async fn a_host_that_returns_with_an_old_disk_is_replaced() {
    let mut cluster = Cluster::new().found().await;
    let (ids, [leader, ..]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.back_up(leader).await;
    advance(&cluster, leader).await;
    cluster.kill_host(leader).await;
    cluster.restore(leader);
    cluster.start(leader);
    cluster.replaced(leader, ids).await;
    cluster.assert_all_read("new").await;
}

#[tokio::test]
async fn a_member_that_cannot_open_its_database_is_replaced() {
    let mut cluster = Cluster::new().found().await;
    let (ids, [leader, follower, _]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.write(leader, "new").await;
    cluster.kill_host(follower).await;
    let database = cluster.config(follower).store_dir().join("etcd/member/snap/db");
    fs::write(database, [0xAA; 1 << 16]).unwrap();
    cluster.start(follower);
    cluster.replaced(follower, ids).await;
    cluster.assert_all_read("new").await;
}

#[tokio::test]
async fn init_on_one_wiped_host_never_founds_a_second_cluster() {
    let mut cluster = Cluster::new().found().await;
    let (ids, [leader, wiped, missing]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.write(leader, "new").await;
    cluster.kill_host(missing).await;
    cluster.kill_host(wiped).await;
    cluster.wipe(wiped);
    picket_store::init(cluster.config(wiped)).unwrap();
    cluster.start(wiped);
    cluster.waits(wiped, Waiting::ForFounders).await;
    cluster.start(missing);
    cluster.replaced(wiped, ids).await;
    cluster.assert_all_read("new").await;
}

/// The runbook for a host that is replaced by one at a new address.
#[tokio::test]
async fn a_host_moves_to_a_new_address() {
    let mut cluster = Cluster::new().found().await;
    let (ids, [first, second, moved]) = (cluster.member_ids().await, HostId::ALL);
    cluster.write(first, "new").await;
    cluster.kill_host(moved).await;
    cluster.wipe(moved);
    let IpAddr::V4(old) = cluster.config(moved).ip(moved) else { unreachable!() };
    for config in &mut cluster.configs {
        config.cluster.hosts[moved.index()] = Ipv4Addr::from_bits(old.to_bits() + 100).into();
    }
    let authority_key = cluster.config(moved).path.with_file_name("../ca.key");
    picket_config::certify::issue(cluster.config(moved), &authority_key).unwrap();
    cluster.start(moved);
    cluster.replaced(moved, ids).await;
    for host in [first, second] {
        cluster.kill_host(host).await;
        cluster.start(host);
        cluster.healthy().await;
    }
    cluster.assert_all_read("new").await;
}
