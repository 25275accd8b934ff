//! An operator's statement is refused where the store can tell that it is false.

use std::fs;

use nix::sys::signal::Signal;
use picket_config::Config;
use picket_kv::Request;
use picket_store::Waiting;

use crate::fixture::{ALL, Cluster, ask, copy, eventually, member};

#[tokio::test]
async fn a_backup_that_is_copied_in_under_a_member_with_an_empty_disk_is_known_to_be_old() {
    let mut cluster = Cluster::running().await;
    let [missing, restored, _] = ALL;
    // The member notes its count of writes a moment later, and by that a copy over the top is noticed.
    cluster.until(restored, "a second to pass", |report| report.is_lasting).await;
    cluster.back_up(restored);
    cluster.write(missing, "new").await;
    cluster.kill_host(missing).await;
    cluster.kill_host(restored).await;
    cluster.wipe(restored);
    cluster.start(restored);
    let unvouched = Waiting::Unvouched { missing: member(missing) };
    let mut pid = cluster.waits(restored, unvouched).await.pid;

    // The image alone is just what `init` writes.
    let (from, to) = (cluster.backup(restored), cluster.config(restored).store_dir());
    for part in ["raft/image", "raft"] {
        copy(&from.join(part), &to.join(part));
        let is_next = |it: &picket_store::Report| it.pid != pid && it.waiting() == Some(unvouched);
        pid = cluster.until(restored, "the next member", is_next).await.pid;
        let refusal = cluster.command(restored, "confirm disk-not-restored").unwrap_err();
        assert!(refusal.contains("known to be empty or old"), "{refusal}");
    }
    cluster.start(missing);
    cluster.all_hold("new").await;
}

#[tokio::test]
async fn init_under_a_member_whose_disk_was_wiped_leaves_its_parents_word() {
    let mut cluster = Cluster::running().await;
    let [missing, wiped, lagging] = ALL;
    cluster.kill_host(lagging).await;
    cluster.write(wiped, "new").await;
    cluster.kill_host(missing).await;
    cluster.wipe(wiped);
    cluster.start(lagging);
    let pid = cluster.waits(wiped, Waiting::DataMissing).await.pid;
    cluster.command(wiped, "init").unwrap();
    let next = cluster.until(wiped, "the next member", |it| it.pid != pid && it.is_lasting).await;
    assert_eq!(next.waiting(), Some(Waiting::DataMissing));
    cluster.start(missing);
    cluster.all_hold("new").await;
}

#[tokio::test]
async fn a_frozen_host_is_not_taken_for_one_that_is_off() {
    let mut cluster = Cluster::running().await;
    let [frozen, restarted, _] = ALL;
    cluster.signal(frozen, Signal::SIGSTOP);
    cluster.kill_host(restarted).await;
    cluster.start(restarted);
    cluster.waits(restarted, Waiting::Unvouched { missing: member(frozen) }).await;
    for order in ["confirm disk-not-restored", "override --accept-data-loss"] {
        assert!(cluster.command(restarted, order).unwrap_err().contains("still runs"));
    }
    cluster.signal(frozen, Signal::SIGCONT);
    cluster.all_hold("old").await;
}

#[tokio::test]
async fn a_member_that_cannot_load_its_disk_is_not_taken_for_one_that_is_off() {
    let mut cluster = Cluster::running().await;
    let [failed, restarted, _] = ALL;
    cluster.kill_host(failed).await;
    fs::create_dir(cluster.config(failed).store_dir().join("raft/image.new")).unwrap();
    cluster.start(failed);
    cluster.until(failed, "its failure", |report| report.problem.is_some()).await;
    cluster.kill_host(restarted).await;
    cluster.start(restarted);
    cluster.waits(restarted, Waiting::Unvouched { missing: member(failed) }).await;
    let refusal = cluster.command(restarted, "override --accept-data-loss").unwrap_err();
    assert!(refusal.contains("still runs"), "{refusal}");
}

#[tokio::test]
async fn a_frozen_host_that_only_the_other_reaches_is_not_taken_for_one_that_is_off() {
    let mut cluster = Cluster::running().await;
    // The test calls as the first host, which the changed file must still name.
    let [other, restarted, frozen] = ALL;
    cluster.signal(frozen, Signal::SIGSTOP);
    cluster.kill_host(restarted).await;
    let Config { path, .. } = cluster.config(restarted);
    let address = cluster.config(frozen).ip(frozen).to_string();
    let astray = fs::read_to_string(path).unwrap().replace(&address, &format!("{address}0"));
    fs::write(path, astray).unwrap();
    cluster.start(restarted);
    cluster.waits(restarted, Waiting::Unvouched { missing: member(frozen) }).await;
    cluster.until_status(other, "its silence", |status| status.hears.len() == 1).await;
    let refusal = cluster.command(restarted, "confirm disk-not-restored").unwrap_err();
    assert!(refusal.contains(&format!("{other} reaches it")), "{refusal}");
}

#[tokio::test]
async fn a_dead_link_between_two_healthy_members_fails_the_status() {
    let cluster = Cluster::running().await;
    let [hub, one, other] = ALL;
    let Config { path, .. } = cluster.config(one);
    let address = cluster.config(other).ip(other).to_string();
    let sound = fs::read_to_string(path).unwrap();
    // Its parent vouches for the next process, which calls the wrong address.
    fs::write(path, sound.replace(&address, &format!("{address}0"))).unwrap();
    let pid = cluster.report(one).await.unwrap().pid;
    nix::sys::signal::kill(nix::unistd::Pid::from_raw(pid as i32), Signal::SIGKILL).unwrap();
    eventually("the link to be named", async || {
        ask(cluster.client(hub), Request::Lead).await;
        let said = cluster.command(hub, "status").err()?;
        said.contains(&format!("{one} does not hear {other}")).then_some(())
    })
    .await;
}
