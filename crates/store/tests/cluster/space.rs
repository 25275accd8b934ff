//! A store or a disk that fills up.

use std::fs;
use std::process::Command;

use picket_config::HostId;
use picket_history::{Change, Entry, History};
use picket_kv::Response;

use crate::fixture::{ALL, Cluster, ask, eventually, picket, put};

/// The full-store runbook.
#[tokio::test]
async fn a_full_store_resumes_under_a_larger_quota() {
    let mut cluster = Cluster::running().await;
    let value = vec![0; 1 << 20];
    for (from, to) in [("#quota_mb = 4096", "quota_mb = 16"), ("quota_mb = 16", "quota_mb = 32")] {
        cluster.edit_settings(|text| text.replace(from, to));
        for host in ALL {
            cluster.stop(host).await;
            cluster.start(host);
            cluster.healthy().await;
        }
        cluster.commit(ALL[0], put(to, value.clone())).await;
        let mut count = 0;
        eventually("a full store", async || {
            count += 1;
            let write = put(&format!("{to} {count}"), value.clone());
            (ask(cluster.client(ALL[0]), write).await == Response::Full).then_some(())
        })
        .await;
        cluster.until(ALL[0], "the notice", |it| it.to_string().contains("store full")).await;
    }
}

/// Starts a host on a file system of 40 MB that only it sees. Returns a path to a file on it.
fn start_on_small_disk(cluster: &mut Cluster, host: HostId) -> String {
    let script = r#"mount -t tmpfs -o size=40m none "$1" && "$0" store init && exec "$0" store"#;
    let data = cluster.config(host).data_dir.clone();
    fs::create_dir_all(&data).unwrap();
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).args([&picket(), &data]);
    cluster.start_by(host, &mut command);
    format!("/proc/{}/root{}/filler", cluster.parent(host).unwrap(), data.display())
}

#[tokio::test]
async fn a_disk_that_is_too_small_for_the_store_is_named_and_the_others_go_on() {
    let mut cluster = Cluster::new();
    for host in ALL[0].others() {
        let pairs = (0..30).map(|key| (key.to_string(), vec![0; 1 << 20].into()));
        picket_store::found(cluster.config(host), 1, pairs).unwrap();
        cluster.start(host);
    }
    start_on_small_disk(&mut cluster, ALL[0]);
    cluster.until(ALL[0], "the cause", |it| it.to_string().contains("disk is full")).await;
    cluster.write(ALL[1], "new").await;
}

#[tokio::test]
async fn a_lack_of_inodes_is_named() {
    let mut cluster = Cluster::new();
    // The one that is left lets the member get as far as the files of its log.
    let script = r#"mount -t tmpfs -o size=400m,nr_inodes=64 none "$1" && "$0" store init &&
        mkdir -p "$1/store/raft/log" && ! seq -f "$1/%g" 64 | xargs touch && rm "$1/1" &&
        exec "$0" store"#;
    let data = cluster.config(ALL[0]).data_dir.clone();
    fs::create_dir_all(&data).unwrap();
    let mut command = Command::new("unshare");
    command.args(["--map-root-user", "--mount", "sh", "-c", script]).args([&picket(), &data]);
    cluster.start_by(ALL[0], &mut command);
    let report = cluster.until(ALL[0], "the failure", |it| it.problem.is_some()).await.to_string();
    assert!(report.contains("No space left") || report.contains("disk is full"), "{report}");
}

/// All three fill at once, as equal disks with equal contents do.
#[tokio::test]
async fn full_disks_are_named_and_lose_nothing() {
    let mut cluster = Cluster::new();
    let fillers = ALL.map(|host| start_on_small_disk(&mut cluster, host));
    cluster.write(ALL[0], "old").await;
    fillers.iter().for_each(|filler| _ = fs::write(filler, vec![1; 40 << 20]).unwrap_err());

    let mut committed = 0;
    let value = |count: u8| vec![count; 300_000];
    let write =
        async |count: u8| ask(cluster.client(ALL[0]), put(&count.to_string(), value(count))).await;
    while write(committed).await == Response::Committed {
        committed += 1;
    }
    let is_named = async || cluster.command(ALL[0], "status").unwrap_err().contains("disk is full");
    eventually("the cause", async || is_named().await.then_some(())).await;

    fillers.iter().for_each(|filler| fs::remove_file(filler).unwrap());
    cluster.all_hold("old").await;
    assert!(committed > 0);
    for host in ALL {
        assert_eq!(cluster.report(host).await.unwrap().set_aside, None);
        for count in 0..committed {
            assert!(cluster.read(host, &count.to_string()).await.unwrap() == value(count));
        }
    }
}

#[tokio::test]
async fn a_host_that_still_has_an_earlier_quota_works_with_the_largest() {
    let mut cluster = Cluster::running().await;
    let replaced = ALL[0];
    cluster.kill_host(replaced).await;
    let path = &cluster.config(replaced).path;
    let text = fs::read_to_string(path).unwrap();
    fs::write(path, text.replace("#quota_mb = 4096", "quota_mb = 16")).unwrap();
    cluster.start(replaced);
    cluster.healthy().await;
    for key in 0..17 {
        cluster.commit(replaced, put(&key.to_string(), vec![0; 1 << 20])).await;
    }
}

#[tokio::test]
async fn a_member_keeps_a_sound_segment_of_history_where_its_instance_has_run() {
    let cluster = Cluster::running().await;
    let (config, host) = (cluster.config(ALL[0]), ALL[1]);
    let mut history = Some(History::default());
    let entry = Entry::RetiredHtlc { channel: 0, htlc: vec![0; 1 << 20] };
    History::apply(&mut history, Change::Add(entry));
    let (_, parcel) = history.unwrap().parcels().next().unwrap();
    let client = picket_mesh::Client::new(&config.tls().unwrap());
    let hand_over = async |parcel| {
        let outcome = picket_store::hand_over_segment(config, &client, host, parcel).await;
        outcome.map_err(|error| error.to_string())
    };
    assert!(hand_over(parcel.clone()).await.unwrap_err().contains("no instance has run"));

    let node = cluster.config(host).node_dir();
    fs::create_dir_all(&node).unwrap();
    fs::write(node.join("mark"), "").unwrap();
    let mut damaged = parcel.clone();
    damaged[1_000] ^= 1;
    assert!(hand_over(damaged).await.unwrap_err().contains("does not match"));
    assert!(!node.join("history").exists());

    hand_over(parcel.clone()).await.unwrap();
    let file = fs::read(node.join("history/0000000001.segment")).unwrap();
    assert!(file.len() > 1 << 20 && parcel.ends_with(&file));
}

#[tokio::test]
async fn the_log_of_a_small_state_does_not_fill_a_small_disk() {
    let mut cluster = Cluster::new();
    ALL.into_iter().for_each(|host| _ = start_on_small_disk(&mut cluster, host));
    for _ in 0..200 {
        cluster.commit(ALL[0], put("key", vec![0; 256 << 10])).await;
    }
}
