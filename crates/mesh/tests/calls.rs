//! Calls between hosts, and who is turned away.

use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use axum::routing::{get, post};
use axum::{Json, Router};
use picket_config::{Config, HostId, Service, certify, init};
use picket_mesh::{Bytes, Client, Error, StatusCode};
use tempfile::TempDir;
use tokio::net::TcpStream;

const PATIENCE: Duration = Duration::from_secs(30);

fn cluster(hosts: [IpAddr; 3]) -> (TempDir, [Config; 3]) {
    let folder = tempfile::tempdir().unwrap();
    let args = init::Args::regtest(folder.path(), hosts, "http://192.0.2.9");
    (folder, init::write(&args).unwrap())
}

fn hosts() -> [IpAddr; 3] {
    picket_config::loopback::claim().unwrap()
}

fn serve(config: &Config) -> SocketAddr {
    let router = Router::new()
        .route("/echo", post(async |body: Bytes| body))
        .route("/double", post(async |Json(number): Json<u32>| Json(2 * number)))
        .route("/never", get(std::future::pending::<()>));
    let address = config.listen(Service::NodeMesh);
    tokio::spawn(picket_mesh::serve(address, &config.tls().unwrap(), router).unwrap());
    address
}

#[tokio::test]
async fn hosts_exchange_json_and_bytes_within_a_deadline() {
    let (_folder, [server, caller, _]) = cluster(hosts());
    let (to, client) = (serve(&server), Client::new(&caller.tls().unwrap()));
    assert_eq!(client.post_json::<u32>(to, "/double", &21, PATIENCE).await.unwrap(), 42);
    let large = vec![7; 8 << 20];
    assert_eq!(client.post(to, "/echo", large.clone(), PATIENCE).await.unwrap(), large);
    let missing = client.get(to, "/missing", PATIENCE).await;
    assert!(matches!(missing, Err(Error::Refused(_, StatusCode::NOT_FOUND, _))));
    let late = client.get(to, "/never", Duration::from_millis(100)).await;
    assert!(matches!(late, Err(Error::Unreachable(..))));
}

#[tokio::test]
async fn each_side_turns_away_another_clusters_certificate() {
    let hosts = hosts();
    let ((_ours, [server, ..]), (_theirs, [_, stranger, _])) = (cluster(hosts), cluster(hosts));
    let (ours, theirs) = (serve(&server), serve(&stranger));
    let client = Client::new(&server.tls().unwrap());
    assert!(matches!(
        client.post(theirs, "/echo", "", PATIENCE).await,
        Err(Error::Unreachable(..))
    ));

    // This caller trusts the server, so only the server can be the one that refuses.
    let mut tls = server.tls().unwrap();
    let mut settings = rustls::ClientConfig::clone(&tls.mutual_client);
    let foreign = stranger.tls().unwrap().mutual_client;
    settings.client_auth_cert_resolver = foreign.client_auth_cert_resolver.clone();
    settings.resumption = rustls::client::Resumption::disabled();
    tls.mutual_client = settings.into();
    let refused = Client::new(&tls).post(ours, "/echo", "", PATIENCE).await;
    assert!(matches!(refused, Err(Error::Unreachable(..))));
    client.post(ours, "/echo", "", PATIENCE).await.unwrap();
}

#[tokio::test]
async fn a_machine_that_was_replaced_at_another_address_is_turned_away() {
    let (_folder, [mut server, kept, retired]) = cluster(hosts());
    server.cluster.hosts[2] = "192.0.2.4".parse().unwrap();
    let to = serve(&server);
    let [kept, retired] = [kept, retired].map(|host| Client::new(&host.tls().unwrap()));
    kept.post(to, "/echo", "", PATIENCE).await.unwrap();
    assert!(matches!(retired.post(to, "/echo", "", PATIENCE).await, Err(Error::Unreachable(..))));
}

#[tokio::test]
async fn a_further_address_that_becomes_a_hosts_lets_no_machine_pass_for_that_host() {
    let (folder, [mut kept, _, mut retired]) = cluster(hosts());
    let balancer = hosts()[0];
    retired.cluster.api_names = vec![balancer.to_string().parse().unwrap()];
    certify::issue(&retired, &folder.path().join("ca.key")).unwrap();
    kept.cluster.hosts[2] = balancer.into();
    let retired = retired.tls().unwrap();
    let called = Client::new(&retired).post(serve(&kept), "/echo", "", PATIENCE).await;

    let at = kept.address(HostId::ALL[2], Service::NodeMesh);
    tokio::spawn(picket_mesh::serve(at, &retired, Router::new()).unwrap());
    let answered = Client::new(&kept.tls().unwrap()).post(at, "/echo", "", PATIENCE).await;
    assert_eq!([called, answered].map(|it| matches!(it, Err(Error::Unreachable(..)))), [true; 2]);
}

/// Its successor has a new certificate, for the same address.
#[tokio::test]
async fn a_machine_that_was_replaced_at_the_same_address_is_turned_away() {
    let (folder, [server, _, mut host]) = cluster(hosts());
    let (to, retired) = (serve(&server), host.tls().unwrap());
    let mut roster = server.cluster.machines().roster();
    let seat = roster.successor(host.member().seat().machine);
    host.generation = seat.generation;
    certify::issue(&host, &folder.path().join("ca.key")).unwrap();
    let is_served = async |tls| Client::new(tls).post(to, "/echo", "", PATIENCE).await.is_ok();
    let successor = host.tls().unwrap();
    assert_eq!([is_served(&retired).await, is_served(&successor).await], [true, false]);

    roster.place(&seat);
    roster.voters.version += 1;
    server.cluster.machines().learn(&roster);
    assert_eq!([is_served(&retired).await, is_served(&successor).await], [false, true]);
}

#[tokio::test]
async fn silent_strangers_hold_few_descriptors_and_keep_no_host_out() {
    let (_folder, [server, known, newcomer]) = cluster(hosts());
    let to = serve(&server);
    let [known, newcomer] = [known, newcomer].map(|host| Client::new(&host.tls().unwrap()));
    known.post(to, "/echo", "", PATIENCE).await.unwrap();
    let slow_call = tokio::spawn(async move { known.get(to, "/never", PATIENCE).await });

    let (mut strangers, soon) = (Vec::new(), Duration::from_secs(5));
    for _ in 0..600 {
        strangers.push(TcpStream::connect(to).await.unwrap());
    }
    newcomer.post(to, "/echo", "", soon).await.unwrap();
    let is_held = |stranger: &&TcpStream| {
        stranger.try_read(&mut [0]).is_err_and(|error| error.kind() == ErrorKind::WouldBlock)
    };
    let held = strangers.iter().filter(is_held).count();
    assert!(held <= 256, "the port holds {held} strangers");
    assert!(!slow_call.is_finished(), "a stranger displaced a host");
}

#[tokio::test]
async fn an_arbiter_is_called_by_name_and_gets_through_no_port_that_is_for_hosts() {
    let (folder, hosts) = (tempfile::tempdir().unwrap(), hosts());
    let arbiters = ["localhost", "192.0.2.5"].map(|it| it.parse().unwrap()).into();
    let args =
        init::Args { arbiters, ..init::Args::regtest(folder.path(), hosts, "http://192.0.2.9") };
    let [host, ..] = init::write(&args).unwrap();
    let arbiter =
        picket_config::MemberConfig::load(&folder.path().join("arbiter-4/picket.toml")).unwrap();
    let (of_host, of_arbiter) = (host.tls().unwrap(), arbiter.tls().unwrap());
    let serve = |address, tls: &std::sync::Arc<rustls::ServerConfig>| {
        let routes = axum::Router::new().route("/", axum::routing::get(""));
        tokio::spawn(picket_mesh::serve_to(address, tls.clone(), routes).unwrap());
    };
    for (service, tls, admits) in [
        (Service::StoreMesh, &of_host.members_server, true),
        (Service::NodeMesh, &of_host.mutual_server, false),
    ] {
        serve(host.listen(service), tls);
        let answer = Client::new(&of_arbiter).get(host.listen(service), "/", PATIENCE).await;
        assert_eq!(answer.is_ok(), admits);
    }
    // Every host's certificate has this name too.
    for (tls, is_its_own) in [(&of_arbiter, true), (&of_host, false)] {
        let free = std::net::TcpListener::bind("127.0.0.1:0").unwrap().local_addr().unwrap();
        serve(free, &tls.members_server);
        let mut called = host.member_address(arbiter.id, Service::StoreMesh);
        called.port = free.port();
        assert_eq!(Client::new(&of_host).get(called, "/", PATIENCE).await.is_ok(), is_its_own);
    }
}

/// See `journal/bugs/units-4.md`.
#[tokio::test]
#[should_panic(expected = "known bug units 4")]
async fn so_is_one_that_was_rebuilt_without_a_quorum() {
    let (folder, [server, _, host]) = cluster(hosts());
    let (to, lost) = (serve(&server), host.tls().unwrap());
    certify::issue(&host, &folder.path().join("ca.key")).unwrap();
    let is_served = async |tls| Client::new(tls).post(to, "/echo", "", PATIENCE).await.is_ok();
    let rebuilt = host.tls().unwrap();
    assert!(is_served(&rebuilt).await);
    assert!(!is_served(&lost).await, "known bug units 4");
}
