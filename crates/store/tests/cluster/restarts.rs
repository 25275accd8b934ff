//! Restarts while a host is missing: the parent's word, the goodbye, the pact and the two waits.

use nix::sys::signal::Signal;
use picket_config::HostId;
use picket_store::Waiting;

use crate::fixture::{ALL, Cluster, member};

async fn until_vouched(cluster: &Cluster, host: HostId, witness: HostId) {
    cluster.until_status(witness, "a pact", |it| it.vouches_for.contains(&member(host))).await;
}

/// Leaves every host stopped, and "new" on the disks of the first two. The second's backup lacks it.
async fn commit_on_two_disks() -> (Cluster, [HostId; 3]) {
    let mut cluster = Cluster::running().await;
    let [remembers, forgets, lags] = cluster.healthy().await;
    cluster.back_up(forgets);
    cluster.kill_host(lags).await;
    cluster.write(remembers, "new").await;
    cluster.kill_host(remembers).await;
    cluster.kill_host(forgets).await;
    (cluster, [remembers, forgets, lags])
}

#[tokio::test]
async fn a_frozen_leader_is_replaced_and_follows_when_it_wakes() {
    let cluster = Cluster::running().await;
    let [leader, other, _] = cluster.healthy().await;
    cluster.signal(leader, Signal::SIGSTOP);
    cluster.write(other, "new").await;
    cluster.signal(leader, Signal::SIGCONT);
    cluster.holds(leader, "new").await;
    cluster.all_hold("new").await;
}

#[tokio::test]
async fn killed_members_restart_on_their_parents_word_with_a_host_missing() {
    let mut cluster = Cluster::running().await;
    let [gone, a, b] = cluster.healthy().await;
    cluster.kill_host(gone).await;
    cluster.write(a, "new").await;
    tokio::join!(cluster.kill_member(a), cluster.kill_member(b));
    cluster.holds(a, "new").await;
    cluster.write(b, "newer").await;
}

#[tokio::test]
async fn a_member_that_hangs_is_replaced_on_its_parents_word() {
    let mut cluster = Cluster::running().await;
    let [gone, hung, other] = cluster.healthy().await;
    cluster.kill_host(gone).await;
    cluster.signal_member(hung, Signal::SIGSTOP);
    cluster.write(other, "new").await;
    cluster.holds(hung, "new").await;
}

#[tokio::test]
async fn a_pause_of_the_whole_host_kills_no_member() {
    let cluster = Cluster::running().await;
    let pid = cluster.report(ALL[0]).await.unwrap().pid;
    cluster.signal(ALL[0], Signal::SIGSTOP);
    tokio::time::sleep(std::time::Duration::from_secs(4)).await;
    cluster.signal(ALL[0], Signal::SIGCONT);
    cluster.write(ALL[1], "new").await;
    cluster.all_hold("new").await;
    assert_eq!(cluster.report(ALL[0]).await.unwrap().pid, pid);
}

#[tokio::test]
async fn a_host_that_said_goodbye_restarts_beside_its_witness_alone() {
    let mut cluster = Cluster::running().await;
    let [leaver, a, b] = cluster.healthy().await;
    cluster.stop(leaver).await;
    cluster.write(a, "new").await;
    let vouches = cluster.report(a).await.unwrap().status.unwrap().vouches_for;
    cluster.kill_host(if vouches.contains(&member(leaver)) { b } else { a }).await;
    cluster.start(leaver);
    cluster.holds(leaver, "new").await;
}

#[tokio::test]
async fn the_two_that_are_left_reboot_in_turn_at_once() {
    let mut cluster = Cluster::running().await;
    let [gone, a, b] = cluster.healthy().await;
    cluster.kill_host(gone).await;
    for (host, head) in [(a, "first"), (b, "second"), (a, "third")] {
        cluster.write(host, head).await;
        cluster.stop(host).await;
        cluster.start(host);
        cluster.holds(host, head).await;
        cluster.until(host, "health", picket_store::Report::is_healthy).await;
    }
    cluster.start(gone);
    cluster.all_hold("third").await;
}

/// A pact takes most of a minute to make, so this one test has both its gain and its price.
#[tokio::test]
async fn a_pact_outlasts_each_hosts_power_and_disk_and_only_an_operator_ends_it_without_a_witness()
{
    let mut cluster = Cluster::running().await;
    let [away, a, b] = cluster.healthy().await;
    cluster.back_up(b);
    cluster.signal(away, Signal::SIGSTOP);
    cluster.write(a, "new").await;
    let losses = [Cluster::wipe, Cluster::restore];
    for ((host, witness), lose_disk) in [(a, b), (b, a)].into_iter().zip(losses) {
        until_vouched(&cluster, witness, host).await;
        until_vouched(&cluster, host, witness).await;
        cluster.kill_host(host).await;
        lose_disk(&cluster, host);
        cluster.start(host);
        cluster.holds(host, "new").await;
    }

    until_vouched(&cluster, a, b).await;
    cluster.kill_host(b).await;
    cluster.signal(away, Signal::SIGCONT);
    let report = cluster.waits(a, Waiting::Pact { witness: member(b) }).await;
    assert!(report.to_string().contains("`picket store confirm witness-is-off`"));
    cluster.serves_nothing(away).await;
    cluster.command(a, "confirm witness-is-off").unwrap();
    cluster.holds(away, "new").await;
}

#[tokio::test]
async fn an_old_disk_beside_a_lagging_one_waits_for_the_host_that_remembers() {
    let (mut cluster, [remembers, forgets, lags]) = commit_on_two_disks().await;
    cluster.restore(forgets);
    cluster.start(forgets);
    cluster.start(lags);
    let report = cluster.waits(forgets, Waiting::Unvouched { missing: member(remembers) }).await;
    assert!(report.to_string().contains("`picket store confirm disk-not-restored`"));
    cluster.serves_nothing(lags).await;
    cluster.start(remembers);
    cluster.all_hold("new").await;
}

#[tokio::test]
async fn three_hosts_that_restart_together_keep_the_write_that_one_disk_has() {
    for lose_disk in [Cluster::wipe, Cluster::restore] {
        let (mut cluster, [_, forgets, _]) = commit_on_two_disks().await;
        lose_disk(&cluster, forgets);
        ALL.into_iter().for_each(|host| cluster.start(host));
        cluster.all_hold("new").await;
    }
}

#[tokio::test]
async fn an_operator_ends_the_wait_for_sound_disks_and_loses_nothing() {
    let (mut cluster, [gone, a, b]) = commit_on_two_disks().await;
    cluster.start(a);
    cluster.start(b);
    for host in [b, a] {
        cluster.waits(host, Waiting::Unvouched { missing: member(gone) }).await;
        cluster.command(host, "confirm witness-is-off").unwrap_err();
        cluster.command(host, "confirm disk-not-restored").unwrap();
    }
    cluster.holds(b, "new").await;
    cluster.write(b, "newer").await;
    cluster.start(gone);
    cluster.all_hold("newer").await;
}

/// The lost-quorum runbook at its worst: one host is gone for good, and another's disk is empty.
#[tokio::test]
async fn an_operator_can_go_on_from_one_disk() {
    let (mut cluster, [gone, wiped, lags]) = commit_on_two_disks().await;
    cluster.wipe(wiped);
    cluster.start(wiped);
    cluster.start(lags);
    for host in [wiped, lags] {
        cluster.waits(host, Waiting::Unvouched { missing: member(gone) }).await;
    }
    let status = cluster.command(wiped, "status").unwrap_err();
    let advice = status.lines().find(|line| line.contains("its disk is empty or new"));
    assert!(advice.is_some_and(|advice| !advice.contains("confirm")), "{status}");
    assert!(cluster.command(wiped, "confirm disk-not-restored").unwrap_err().contains("empty"));
    assert!(cluster.command(wiped, "override").unwrap_err().contains("--accept-data-loss"));
    for host in [wiped, lags] {
        cluster.command(host, "override --accept-data-loss").unwrap();
    }
    cluster.holds(wiped, "old").await;
    cluster.write(wiped, "other").await;
    cluster.start(gone);
    cluster.all_hold("other").await;
}
