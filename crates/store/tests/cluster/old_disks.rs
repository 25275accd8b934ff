//! Disks that the real 0.5.0 wrote, which record no reign.
//!
//! In the fixture, `old` has the three disks of a store that has committed [`OLD`], and `newest` its
//! third once it has also committed [`NEWEST`]. A later release ran `gone-back` and cleared its doubt,
//! before 0.5.0 committed [`OLD`] there.

use std::fs;
use std::process::Command;

use picket_config::HostId;
use picket_kv::{DOUBT_KEY, Freshness, GAP_KEY, Response};
use picket_log::keys::HEAD;

use crate::fixture::{ALL, Cluster, ask, copy, get, put};
use crate::rolling::take_doubt;

const OLD: &str = "v1 epoch=1 holder=host-1/5be1f0c29a7d4e68 seq=1 from=1 lease=500 at=1 \
    hash=cBVMpgmTnsBNJv32rGTMZw";
const NEWEST: &str = "v1 epoch=1 holder=host-1/5be1f0c29a7d4e68 seq=2 from=1 lease=500 at=2 \
    hash=cBVMpgmTnsBNJv32rGTMZw";

/// Gives stopped hosts the disks of `name`, and all hosts the id of that cluster.
fn put_in_place(cluster: &Cluster, name: &str, hosts: &[HostId]) {
    let fixture = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/cluster/fixtures/0.5.0.tar.xz");
    let scratch = tempfile::tempdir().unwrap();
    let unpacked = Command::new("tar").args(["-xf", fixture, "-C"]).arg(scratch.path()).status();
    assert!(unpacked.unwrap().success());
    let disks = scratch.path().join(name);
    let id = fs::read_to_string(disks.join("cluster-id")).unwrap();
    cluster.edit_settings(|text| text.replace(&cluster.configs[0].cluster.id, &id));
    for &host in hosts {
        cluster.wipe(host);
        copy(&disks.join(host.to_string()), &cluster.config(host).store_dir());
    }
}

async fn own_head(cluster: &Cluster, host: HostId) -> Vec<u8> {
    match ask(cluster.client(host), get(HEAD, Freshness::Local)).await {
        Response::Read { items, .. } => items[0].value.to_vec(),
        other => panic!("{other:?}"),
    }
}

#[tokio::test]
async fn a_snapshot_replaces_a_disk_of_0_5_0_only_if_it_has_all_of_its_log() {
    let (mut cluster, [other, _, host]) = (Cluster::new(), ALL);
    put_in_place(&cluster, "old", &ALL);
    ALL.into_iter().for_each(|host| cluster.back_up(host));
    put_in_place(&cluster, "newest", &[host]);
    cluster.start(host);
    let alone = cluster.until(host, "its term", |it| it.status.is_some()).await;
    let newest_term = alone.status.unwrap().term;
    cluster.kill_host(host).await;
    let store = cluster.config(host).store_dir();
    let newest = store.with_file_name("newest");
    fs::rename(&store, &newest).unwrap();

    for host in ALL {
        cluster.restore(host);
        cluster.start(host);
    }
    // With the later term, the newest disk would lead.
    loop {
        let [leader, ..] = cluster.healthy().await;
        let report = cluster.until(leader, "its term", |it| it.status.is_some()).await;
        if report.status.unwrap().term > newest_term {
            break;
        }
        cluster.kill_member(leader).await;
    }
    for _ in 0..40 {
        cluster.commit(other, put("filler", vec![0; 1 << 20])).await;
    }
    cluster.all_hold(OLD).await;

    // This one has only lagged.
    cluster.kill_host(host).await;
    cluster.restore(host);
    cluster.start(host);
    cluster.all_hold(OLD).await;
    assert!(!store.join("damaged").exists());

    cluster.kill_host(host).await;
    cluster.wipe(host);
    fs::rename(&newest, &store).unwrap();
    cluster.start(host);
    cluster.until(host, "a verdict", |it| it.contradicted_by.is_some() || it.is_healthy()).await;
    assert_eq!(own_head(&cluster, host).await, NEWEST.as_bytes(), "it is overwritten");
}

#[tokio::test]
async fn disks_that_0_5_0_last_led_start_in_doubt() {
    let mut cluster = Cluster::new();
    put_in_place(&cluster, "gone-back", &ALL);
    ALL.into_iter().for_each(|host| cluster.start(host));
    for key in [Some(DOUBT_KEY), Some(GAP_KEY), None] {
        assert_eq!(take_doubt(&cluster).await.as_deref(), key);
    }
}
