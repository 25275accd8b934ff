//! Founding, and what a start refuses.

use std::fs;
use std::net::TcpStream;

use picket_config::Service;
use picket_kv::{Client, Request, Response};
use picket_log::keys::HEAD;
use picket_store::Waiting;

use crate::fixture::{ALL, Cluster, ask, copy};

#[tokio::test]
async fn empty_disks_found_nothing_without_init() {
    let mut cluster = Cluster::new();
    ALL.into_iter().for_each(|host| cluster.start(host));
    cluster.waits(ALL[0], Waiting::NotFounded).await;
    assert!(cluster.command(ALL[0], "status").unwrap_err().contains("picket store init"));
    cluster.command(ALL[0], "override --accept-data-loss").unwrap_err();
    cluster.serves_nothing(ALL[0]).await;

    cluster.configs.iter().for_each(|config| picket_store::init(config).unwrap());
    cluster.write(ALL[0], "first").await;
    cluster.all_hold("first").await;
    assert!(cluster.command(ALL[0], "init").unwrap_err().contains("already holds a store member"));
    assert!(cluster.command(ALL[0], "status").unwrap().contains("leader"));
    assert_eq!(cluster.command(ALL[0], "head").unwrap().matches("first").count(), 3);
}

#[tokio::test]
async fn disks_that_are_founded_on_keys_serve_those_of_the_latest_generation() {
    let mut cluster = Cluster::new();
    for (host, (generation, head)) in ALL.into_iter().zip([(3, "early"), (8, "late"), (8, "late")])
    {
        picket_store::found(cluster.config(host), generation, [(HEAD.into(), head.into())])
            .unwrap();
        cluster.start(host);
    }
    cluster.all_hold("late").await;
}

#[tokio::test]
async fn init_on_one_wiped_host_never_founds_a_second_cluster() {
    let mut cluster = Cluster::running().await;
    cluster.kill_host(ALL[0]).await;
    cluster.wipe(ALL[0]);
    cluster.command(ALL[0], "init").unwrap();
    cluster.start(ALL[0]);
    cluster.all_hold("old").await;
}

#[tokio::test]
async fn init_leaves_the_folder_of_etcd_alone() {
    let cluster = Cluster::new();
    let store = cluster.configs[0].store_dir();
    fs::create_dir_all(store.join("etcd")).unwrap();
    assert!(cluster.command(ALL[0], "init").unwrap_err().contains("picket migrate"));
    assert_eq!(fs::read_dir(store).unwrap().count(), 1);
}

#[tokio::test]
async fn another_clusters_or_hosts_store_is_named() {
    let (ours, theirs) = (Cluster::new(), Cluster::new());
    for (owner, name) in
        [(&theirs.configs[0], &*theirs.configs[0].cluster.id), (&ours.configs[1], "host-2")]
    {
        picket_store::init(owner).unwrap();
        fs::create_dir_all(&ours.configs[0].data_dir).unwrap();
        copy(&owner.store_dir(), &ours.configs[0].store_dir());
        assert!(ours.command(ALL[0], "").unwrap_err().contains(name));
    }
}

#[tokio::test]
async fn a_second_parent_is_refused() {
    let cluster = Cluster::running().await;
    assert!(cluster.command(ALL[0], "").unwrap_err().contains("already runs"));
}

#[tokio::test]
async fn another_clusters_client_is_refused_and_idle_callers_lock_nobody_out() {
    let (mut cluster, theirs) = (Cluster::running().await, Cluster::new());
    let config = cluster.config(ALL[2]).clone();
    let client = |tls: picket_config::Tls| {
        Client::new(config.listen(Service::StoreClient), tls.mutual_client)
    };
    let stranger = client(theirs.configs[0].tls().unwrap());
    assert!(stranger.call(Request::Status).await.is_err());

    let ports = [Service::StoreClient, Service::StorePeer].repeat(300).into_iter();
    let _idle: Vec<_> =
        ports.map(|port| TcpStream::connect(config.listen(port)).unwrap()).collect();
    let status = ask(&client(config.tls().unwrap()), Request::Status).await;
    assert!(matches!(status, Response::Status(_)));
    cluster.kill_host(ALL[0]).await;
    cluster.start(ALL[0]);
    cluster.all_hold("old").await;
}

/// The runbook for a host that is replaced by one at a new address.
#[tokio::test]
async fn a_host_moves_to_a_new_address() {
    let mut cluster = Cluster::running().await;
    let (old, moved) = (cluster.configs[0].ip(ALL[2]).to_string(), ALL[2]);
    cluster.kill_host(moved).await;
    cluster.wipe(moved);
    cluster.edit_settings(|text| text.replace(&old, &format!("{old}0")));
    let config = picket_config::Config::load(&cluster.config(moved).path).unwrap();
    let authority = config.path.ancestors().nth(2).unwrap().join("ca.key");
    picket_config::certify::issue(&config, &authority).unwrap();
    cluster.clients[2] =
        Client::new(config.listen(Service::StoreClient), config.tls().unwrap().mutual_client);
    cluster.configs[2] = config;
    for host in moved.others() {
        cluster.stop(host).await;
        cluster.start(host);
        cluster.write(host, "new").await;
        cluster.until(host, "health", picket_store::Report::is_healthy).await;
    }
    cluster.start(moved);
    cluster.all_hold("new").await;
}

/// The member is scripted, because a real one reads a test's disk in no time.
#[tokio::test(flavor = "multi_thread")]
async fn head_does_not_call_a_disk_empty_that_is_still_being_read() {
    use picket_config::Service;
    use picket_kv::{Ask, CLIENT_PROTOCOL, Reply, Response, link};

    let cluster = Cluster::new();
    let config = cluster.config(ALL[0]);
    let tls = config.tls().unwrap();
    let loading = picket_store::Report { is_loading: true, ..Default::default() };
    let report = axum::routing::get(async move || axum::Json(loading));
    let routes = axum::Router::new().route("/v2/report", report);
    tokio::spawn(picket_mesh::serve(config.listen(Service::StoreMesh), &tls, routes).unwrap());
    let port = tokio::net::TcpListener::bind(config.listen(Service::StoreClient)).await.unwrap();
    tokio::spawn(async move {
        let (tcp, _) = port.accept().await.unwrap();
        let (mut reader, mut writer) =
            link::accept(tcp, tls.mutual_server, CLIENT_PROTOCOL).await.unwrap();
        while let Ok(Ask { id, .. }) = reader.receive().await {
            writer.send(&Reply { id, response: Response::Failed }).await.unwrap();
        }
    });
    let (Ok(text) | Err(text)) = cluster.command(ALL[0], "head");
    assert!(text.contains("still reading its disk") && !text.contains("empty"), "{text}");
}
