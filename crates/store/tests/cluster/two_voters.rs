//! Faults while a member is being removed or replaced.

use std::fs;
use std::time::Duration;

use picket_store::Waiting;
use tokio::time::sleep;

use crate::fixture::{Cluster, eventually};

#[tokio::test]
async fn a_voter_returns_to_a_promotion_that_was_logged_without_it() {
    let mut cluster = Cluster::new().found().await;
    let [leader, voter, learner] = cluster.roles().await;
    cluster.write(leader, "new").await;
    cluster.kill_host(learner).await;
    cluster.wipe(learner);
    // Its supervisor is frozen before etcd starts, so that the test can ask for the promotion.
    let go = cluster.config(learner).store_dir().join("go");
    let wait = format!("until [ \"$1\" = --version -o -e {go:?} ]; do sleep 0.05; done");
    cluster.wrap_etcd(learner, &format!("{wait}; exec etcd \"$@\""));
    cluster.start(learner);
    cluster.until(learner, "a learner", |report| report.pid.is_some()).await;
    let frozen = cluster.freeze_supervisor(learner).await;
    fs::write(go, "").unwrap();
    let learning = async || cluster.client(learner).await.status().await.ok();
    let learner_id =
        eventually("the learner to serve", learning).await.header().unwrap().member_id();

    let mut client = cluster.client(leader).await;
    cluster.write(leader, "new").await;
    cluster.kill_host(voter).await;
    client.member_promote(learner_id).await.unwrap_err();
    drop(frozen);
    cluster.start(voter);
    cluster.assert_all_read("new").await;
}

/// To a disk from before the removal, the removed member is still a voter.
#[tokio::test]
async fn an_old_disk_makes_no_quorum_with_a_removed_member() {
    let mut cluster = Cluster::new().found().await;
    let (ids, [remembers, forgets, removed]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.write(remembers, "old").await;
    cluster.assert_all_read("old").await;
    cluster.back_up(forgets).await;
    cluster.signal_member(removed, libc::SIGSTOP).await;
    let frozen = cluster.freeze_supervisor(removed).await;
    cluster.client(remembers).await.member_remove(ids[removed.index()]).await.unwrap();
    cluster.write(remembers, "new").await;

    cluster.kill_host(forgets).await;
    cluster.restore(forgets);
    cluster.start(forgets);
    cluster.waits(forgets, Waiting::ForHost(removed)).await;
    drop(frozen);
    cluster.signal_member(removed, libc::SIGCONT).await;
    cluster.assert_all_read("new").await;
}

/// Its supervisor died before it could remove the member that its admission did without.
#[tokio::test]
async fn a_member_that_was_done_without_is_removed_even_if_it_has_since_won_an_election() {
    let mut cluster = Cluster::new().found().await;
    let (ids, [absent, admitted, _]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.kill_host(admitted).await;
    fs::write(cluster.config(admitted).store_dir().join("evict"), absent.to_string()).unwrap();
    cluster.start(admitted);
    cluster.replaced(absent, ids).await;
}

#[tokio::test]
async fn a_member_that_was_done_without_stays_while_the_quorum_needs_it() {
    let mut cluster = Cluster::new().found().await;
    let (ids, [admitted, absent, partner]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.kill_host(partner).await;
    fs::write(cluster.config(admitted).store_dir().join("evict"), absent.to_string()).unwrap();
    cluster.kill_member(admitted).await;
    cluster.write(admitted, "old").await;
    sleep(Duration::from_secs(1)).await;
    cluster.write(absent, "new").await;
    cluster.start(partner);
    cluster.replaced(absent, ids).await;
}

#[tokio::test]
async fn an_operator_can_let_an_empty_disk_be_the_second_voter() {
    let mut cluster = Cluster::new().found().await;
    let (ids, [remembers, wiped, removed]) = (cluster.member_ids().await, cluster.roles().await);
    cluster.kill_host(removed).await;
    cluster.client(remembers).await.member_remove(ids[removed.index()]).await.unwrap();
    cluster.write(remembers, "new").await;
    cluster.kill_host(wiped).await;
    cluster.wipe(wiped);
    cluster.start(wiped);
    cluster.waits(wiped, Waiting::EmptyDisk).await;
    picket_store::override_wait(cluster.config(wiped), &cluster.mesh).await.unwrap();
    assert_eq!(cluster.read(wiped).await, "new");
    cluster.start(removed);
    cluster.assert_all_read("new").await;
}
