//! What a supervisor refuses at its start.

use std::future::pending;

use picket_config::HostId;
use picket_store::Waiting;

use crate::fixture::Cluster;

#[tokio::test]
async fn empty_disks_found_nothing_without_init() {
    let mut cluster = Cluster::new();
    HostId::ALL.into_iter().for_each(|host| cluster.start(host));
    cluster.waits(HostId::ALL[0], Waiting::EmptyDisk).await;
    cluster.configs.iter().for_each(|config| picket_store::init(config).unwrap());
    cluster.healthy().await;
    let refusal = picket_store::init(&cluster.configs[0]).unwrap_err();
    assert!(refusal.to_string().contains("already holds a store member"), "{refusal}");
}

#[tokio::test]
async fn another_clusters_store_is_named() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    picket_store::init(&theirs.configs[0]).unwrap();
    let mut config = ours.configs[0].clone();
    config.data_dir = theirs.configs[0].data_dir.clone();
    let refusal = picket_store::supervise(config, pending()).await.unwrap_err().to_string();
    assert!(refusal.contains(&theirs.configs[0].cluster.id), "{refusal}");
}
