//! The real 0.9.0 meets a store whose format level has been raised.

use std::process::Command;

use picket_config::{HostId, Service};
use picket_kv::{LEVEL_KEY, Waiting, link};

use crate::fixture::{ALL, Cluster, picket, put};
use crate::reverts::{Greeting, PROTOCOL};

fn last_release() -> Command {
    let mut command = Command::new(picket().with_file_name("picket-0.9.0"));
    command.arg("store");
    command
}

/// Runs 0.9.0 on a stopped member's disk, which it must refuse and leave as it is.
fn assert_disk_is_refused(cluster: &Cluster, host: HostId) {
    cluster.back_up(host);
    let mut start = Command::new("timeout");
    start.arg("30").arg(last_release().get_program()).arg("store");
    let output = start.env("PICKET_CONFIG", &cluster.config(host).path).output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("has format 6"), "{output:?}");
    let folders = [cluster.backup(host), cluster.config(host).store_dir()];
    assert!(Command::new("diff").arg("-r").args(folders).status().unwrap().success());
}

#[tokio::test]
async fn the_last_release_refuses_a_raised_disk_however_that_learnt_its_level() {
    let (mut cluster, [first, second, _]) = (Cluster::running().await, ALL);
    cluster.commit(first, put(LEVEL_KEY, "5")).await;
    cluster.write(first, "new").await;
    cluster.all_hold("new").await;
    cluster.kill_host(first).await;
    assert_disk_is_refused(&cluster, first);

    cluster.wipe(first);
    cluster.start(first);
    cluster.all_hold("new").await;
    cluster.healthy().await;
    cluster.kill_host(first).await;
    assert_disk_is_refused(&cluster, first);
    cluster.write(second, "newer").await;
}

#[tokio::test]
async fn a_member_of_the_last_release_is_cut_off_by_a_raise_and_keeps_its_disk() {
    let (mut cluster, [first, host, _]) = (Cluster::running().await, ALL);
    cluster.commit(first, put(LEVEL_KEY, "4")).await;
    cluster.stop(host).await;
    cluster.start_by(host, &mut last_release());
    cluster.healthy().await;

    cluster.commit(first, put(LEVEL_KEY, "5")).await;
    cluster.write(first, "new").await;
    cluster.waits(host, Waiting::Alone).await;
    cluster.kill_host(host).await;
    cluster.start_by(host, &mut last_release());
    cluster.until(host, "a lasting wait", |it| it.is_lasting && it.waiting().is_some()).await;
    cluster.serves_nothing(host).await;

    cluster.kill_host(host).await;
    cluster.start(host);
    cluster.all_hold("new").await;
    assert!(!cluster.config(host).store_dir().join("damaged").exists());
}

#[tokio::test]
async fn a_member_that_offers_no_level_is_not_greeted_once_the_store_is_raised() {
    let (mut cluster, [old, other, _]) = (Cluster::running().await, ALL);
    cluster.kill_host(old).await;
    let config = cluster.config(old);
    let is_greeted = async |offers: &[&str]| {
        let mut tls = config.tls().unwrap().mutual_client;
        let offers = offers.iter().map(|it| it.as_bytes().to_vec());
        std::sync::Arc::make_mut(&mut tls).alpn_protocols = offers.collect();
        let address = config.address(other, Service::StorePeer);
        let (mut reader, _writer) = link::connect(address, tls, PROTOCOL).await.unwrap();
        reader.receive::<Greeting>().await.is_ok()
    };
    assert!(is_greeted(&[]).await);
    cluster.commit(other, put(LEVEL_KEY, "2")).await;
    assert!(!is_greeted(&[]).await && is_greeted(&["picket-level-2"]).await);
}
