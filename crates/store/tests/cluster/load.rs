//! Images, trimming and watchers beside a steady writer.

use std::process::Command;
use std::time::{Duration, Instant};

use bytes::Bytes;
use picket_config::{HostId, Service};
use picket_kv::{Ask, CLIENT_PROTOCOL, Reply, Request, Response, Revision, link};

use crate::fixture::{Cluster, ask, put};

/// Commits through `host`, one at a time over 100 keys, and returns how long each took, in order.
async fn commit_times(
    cluster: &Cluster,
    host: HostId,
    bytes: usize,
    count: usize,
) -> Vec<Duration> {
    let (value, mut times) = (Bytes::from(vec![7; bytes]), Vec::new());
    for number in 0..count {
        let began = Instant::now();
        cluster.commit(host, put(&format!("load/{}", number % 100), value.clone())).await;
        times.push(began.elapsed());
    }
    times.sort();
    let [p50, p99, longest] = [count / 2, count * 99 / 100, count - 1].map(|place| times[place]);
    println!("{count} of {bytes} bytes: p50 {p50:.2?}, p99 {p99:.2?}, longest {longest:.2?}");
    times
}

#[tokio::test]
async fn images_are_saved_and_sent_under_load_and_the_disk_stays_bounded() {
    let mut cluster = Cluster::running().await;
    let [leader, other, wiped] = cluster.healthy().await;
    commit_times(&cluster, leader, 2 << 10, 500).await;
    let saving = commit_times(&cluster, leader, 256 << 10, 1_400).await;
    cluster.kill_host(wiped).await;
    cluster.wipe(wiped);
    cluster.start(wiped);
    let sending = commit_times(&cluster, leader, 256 << 10, 200).await;
    // Far above what it takes, because other tests share the disk and the cores.
    assert!(saving.into_iter().chain(sending).all(|time| time < Duration::from_secs(2)));

    // 400 MB were written, and 25 MB are live.
    let du = Command::new("du").arg("-sm").arg(cluster.config(other).store_dir()).output().unwrap();
    let megabytes = String::from_utf8(du.stdout).unwrap();
    let megabytes: u64 = megabytes.split_whitespace().next().unwrap().parse().unwrap();
    assert!(megabytes < 300, "{megabytes} MB");

    cluster.write(leader, "new").await;
    for host in cluster.healthy().await {
        cluster.kill_host(host).await;
    }
    [leader, other, wiped].into_iter().for_each(|host| cluster.start(host));
    cluster.all_hold("new").await;
    assert!(cluster.read(wiped, "load/99").await.unwrap() == vec![7; 256 << 10]);
}

#[tokio::test]
async fn a_watcher_that_does_not_read_is_dropped_and_holds_nobody_up() {
    let cluster = Cluster::running().await;
    let [leader, follower, _] = cluster.healthy().await;
    let (range, after) = ("load/".to_owned().."load0".to_owned(), Revision(0));
    let config = cluster.config(follower);
    let (address, tls) = (config.listen(Service::StoreClient), config.tls().unwrap().mutual_client);
    let (mut slow, mut asking) = link::connect(address, tls, CLIENT_PROTOCOL).await.unwrap();
    let request = Request::Watch { range: range.clone(), after };
    asking.send(&Ask { id: 0, request }).await.unwrap();
    let mut keen = cluster.client(follower).watch(range, after);
    assert!(matches!(ask(cluster.client(follower), Request::Status).await, Response::Status(_)));

    let watching = async {
        for _ in 0..100 {
            assert_eq!(keen.next().await.unwrap().len(), 1);
        }
    };
    tokio::join!(commit_times(&cluster, leader, 1 << 20, 100), watching);
    for _ in 0..100 {
        if slow.receive::<Reply>().await.is_err() {
            return;
        }
    }
    panic!("the member kept everything for a watcher that did not read");
}
