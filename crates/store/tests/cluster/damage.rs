//! Disks that are damaged, emptied or swapped, and rebuild themselves.

use std::fs;
use std::os::unix::fs::symlink;
use std::path::PathBuf;
use std::process::Command;
use std::time::Duration;

use picket_config::HostId;
use picket_log::keys::HEAD;
use picket_store::{Report, Waiting};
use tokio::time::sleep;

use crate::fixture::{ALL, Cluster, copy, member, picket};

const LOG: &str = "raft/log/0000000000000001.raftlog";

/// Flips a bit of `text` where it is first stored in `file`.
fn flip(file: PathBuf, text: &str) {
    let mut bytes = fs::read(&file).unwrap();
    let place = bytes.windows(text.len()).position(|window| window == text.as_bytes()).unwrap();
    bytes[place] ^= 1;
    fs::write(file, bytes).unwrap();
}

/// The host's own disk holds the head again: it survives a restart of all with another disk wiped,
/// and that disk is given no damage.
async fn assert_rebuilt(cluster: &mut Cluster, host: HostId, head: &str) {
    cluster.all_hold(head).await;
    for host in ALL {
        cluster.kill_host(host).await;
    }
    cluster.wipe(host.others()[0]);
    ALL.into_iter().for_each(|host| cluster.start(host));
    cluster.all_hold(head).await;
}

async fn assert_set_aside(cluster: &Cluster, host: HostId, file: &str) {
    let report = cluster.until(host, "the damage", |report| report.set_aside.is_some()).await;
    assert!(report.to_string().contains(file), "{report}");
    fs::remove_dir_all(cluster.config(host).store_dir().join("damaged")).unwrap();
    cluster.until(host, "the notice to end", |report| report.set_aside.is_none()).await;
}

#[tokio::test]
async fn a_flipped_bit_in_a_stopped_members_log_is_named_and_repaired() {
    // The value is in an entry, and the key in what raft-engine reads to find the entries.
    for text in ["the head", "state"] {
        let mut cluster = Cluster::running().await;
        let [host, ..] = cluster.healthy().await;
        cluster.write(host, "the head").await;
        sleep(Duration::from_millis(500)).await;
        cluster.stop(host).await;
        flip(cluster.config(host).store_dir().join(LOG), text);
        cluster.start(host);
        assert_set_aside(&cluster, host, "raft/log").await;
        assert_rebuilt(&mut cluster, host, "the head").await;
    }
}

#[tokio::test]
async fn a_flipped_bit_in_an_image_is_named_and_repaired() {
    for text in ["the head", "cluster "] {
        let mut cluster = Cluster::new();
        for config in &cluster.configs {
            picket_store::found(config, 1, [(HEAD.into(), "the head".into())]).unwrap();
        }
        flip(cluster.configs[0].store_dir().join("raft/image"), text);
        ALL.into_iter().for_each(|host| cluster.start(host));
        assert_set_aside(&cluster, ALL[0], "raft/image").await;
        assert_rebuilt(&mut cluster, ALL[0], "the head").await;
    }
}

/// None runs yet. Returns the first host's `store/raft`.
fn with_a_damaged_image() -> (Cluster, PathBuf) {
    let cluster = Cluster::new();
    for config in &cluster.configs {
        picket_store::found(config, 1, [(HEAD.into(), "the head".into())]).unwrap();
    }
    let raft = cluster.configs[0].store_dir().join("raft");
    flip(raft.join("image"), "the head");
    (cluster, raft)
}

#[tokio::test]
#[should_panic(expected = "known bug executor-1")]
async fn a_damaged_disk_is_set_aside_although_it_is_a_mount() {
    let (mut cluster, raft) = with_a_damaged_image();
    let script = r#"mount --bind "$1" "$1" && exec "$0" store"#;
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).args([&picket(), &raft]);
    cluster.start_by(ALL[0], &mut command);
    let has_tried = |it: &Report| it.problem.is_some() || it.set_aside.is_some();
    let report = cluster.until(ALL[0], "the attempt", has_tried).await;
    assert!(report.set_aside.is_some(), "known bug executor-1: {report}");
}

#[tokio::test]
async fn no_volume_is_awaited_after_a_link_to_one_was_set_aside() {
    let (mut cluster, raft) = with_a_damaged_image();
    let volume = tempfile::tempdir_in("/dev/shm").unwrap();
    fs::copy(raft.join("image"), volume.path().join("image")).unwrap();
    fs::remove_dir_all(&raft).and_then(|()| symlink(&volume, &raft)).unwrap();
    cluster.start(ALL[0]);
    let has_loaded = |it: &Report| it.set_aside.is_some() && it.status.is_some();
    cluster.until(ALL[0], "the damage", has_loaded).await;
    let member = cluster.config(ALL[0]).member();
    assert_eq!(member.missing_volume(&member.store_dir()), None);
}

#[tokio::test]
async fn a_disk_that_cannot_be_read_is_set_aside_only_once_the_others_have_its_data() {
    let mut cluster = Cluster::running().await;
    let [lasting, passing, _] = ALL;
    let image = |host| cluster.config(host).store_dir().join("raft/image");
    let images = [lasting, passing].map(image);
    for (host, image) in [lasting, passing].into_iter().zip(&images) {
        cluster.kill_host(host).await;
        fs::rename(image, image.with_extension("kept")).unwrap();
        // Its first page gives the error of a bad sector.
        symlink("/proc/self/mem", image).unwrap();
        cluster.start(host);
    }
    sleep(Duration::from_secs(4)).await;
    for host in [lasting, passing] {
        cluster.until(host, "the cause", |it| it.to_string().contains("failed: the disk")).await;
        assert!(!cluster.config(host).store_dir().join("damaged").exists());
    }
    fs::rename(images[1].with_extension("kept"), &images[1]).unwrap();
    cluster.waits(passing, Waiting::Unvouched { missing: member(lasting) }).await;
    cluster.kill_host(lasting).await;
    cluster.command(passing, "confirm disk-not-restored").unwrap();
    cluster.start(lasting);
    assert_set_aside(&cluster, lasting, "raft/image").await;
    assert_rebuilt(&mut cluster, lasting, "old").await;
}

/// Every checksum on that disk is right, so only a comparison can tell.
#[tokio::test]
async fn a_member_whose_state_differs_is_outvoted_and_rebuilt() {
    let mut cluster = Cluster::new();
    for (host, head) in ALL.into_iter().zip(["astray", "right", "right"]) {
        picket_store::found(cluster.config(host), 1, [(HEAD.into(), head.into())]).unwrap();
        cluster.start(host);
    }
    assert_set_aside(&cluster, ALL[0], "differs").await;
    assert_rebuilt(&mut cluster, ALL[0], "right").await;
}

#[tokio::test]
async fn a_folder_that_changes_under_a_running_member_is_noticed_and_rebuilt() {
    let changes: [fn(&Cluster, HostId); 4] = [
        Cluster::wipe,
        |cluster, host| fs::remove_file(cluster.config(host).store_dir().join(LOG)).unwrap(),
        |cluster, host| copy(&cluster.backup(host), &cluster.config(host).store_dir()),
        |cluster, host| {
            cluster.back_up(host);
            cluster.restore(host);
        },
    ];
    for change in changes {
        let mut cluster = Cluster::running().await;
        let [host, ..] = cluster.healthy().await;
        cluster.back_up(host);
        cluster.write(host, "new").await;
        sleep(Duration::from_millis(500)).await;
        let pid = cluster.report(host).await.unwrap().pid;
        change(&cluster, host);
        cluster.until(host, "a new member", |report| report.pid != pid).await;
        assert_rebuilt(&mut cluster, host, "new").await;
    }
}

#[tokio::test]
async fn two_empty_disks_wait_for_an_operator() {
    let mut cluster = Cluster::running().await;
    for host in ALL {
        cluster.kill_host(host).await;
    }
    ALL[1..].iter().for_each(|host| cluster.wipe(*host));
    ALL.into_iter().for_each(|host| cluster.start(host));
    for host in ALL {
        cluster.waits(host, Waiting::DataMissing).await;
    }
    cluster.serves_nothing(ALL[0]).await;
    for host in &ALL[..2] {
        cluster.command(*host, "override --accept-data-loss").unwrap();
    }
    cluster.all_hold("old").await;
}
