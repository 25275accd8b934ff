//! Volumes that are mounted late. A link to another file system stands for each.

use std::fs;
use std::os::unix::fs::symlink;
use std::time::Duration;

use crate::fixture::{ALL, Cluster};

#[tokio::test]
async fn two_hosts_that_start_before_their_volumes_are_mounted_need_nobody() {
    let (mut cluster, [sound, late @ ..]) = (Cluster::new(), ALL);
    let volumes = late.map(|host| {
        (tempfile::tempdir_in("/dev/shm").unwrap(), cluster.config(host).data_dir.clone())
    });
    let mount = || {
        for (volume, folder) in &volumes {
            _ = fs::remove_dir_all(folder);
            symlink(volume, folder).unwrap();
        }
    };
    mount();
    for host in ALL {
        picket_store::init(cluster.config(host)).unwrap();
        cluster.start(host);
    }
    cluster.write(sound, "old").await;
    cluster.all_hold("old").await;
    for host in ALL {
        cluster.kill_host(host).await;
    }
    volumes.iter().for_each(|(_, folder)| fs::remove_file(folder).unwrap());
    let refusal = picket_store::init(cluster.config(late[0])).unwrap_err().to_string();
    assert!(refusal.contains("is not mounted"), "{refusal}");
    ALL.into_iter().for_each(|host| cluster.start(host));
    tokio::time::sleep(Duration::from_secs(1)).await;
    mount();
    cluster.all_hold("old").await;
}
