//! Idle connections and greedy callers lock out neither the operator nor a load balancer.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::time::Duration;

use futures_util::StreamExt;
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_api::proto::lnrpc::*;
use picket_config::{HostId, Service};
use tonic::Code;

use crate::fixture::*;

/// More than a port holds.
const CROWD: usize = 300;
/// Less than the time after which a silent caller is dropped anyway.
const SOON: Duration = Duration::from_secs(8);

fn dial(cluster: &Cluster, service: Service) -> TcpStream {
    let stream = TcpStream::connect_timeout(&cluster.configs[0].listen(service), SOON).unwrap();
    stream.set_read_timeout(Some(SOON)).unwrap();
    stream
}

fn is_live(mut stream: &TcpStream) -> bool {
    let mut answer = [0; 1024];
    stream.write_all(b"HEAD /health/live HTTP/1.1\r\n\r\n").is_ok()
        && stream.read(&mut answer).is_ok()
        && answer.starts_with(b"HTTP/1.1 200")
}

#[test]
fn silent_callers_make_way_on_the_health_port_and_displace_no_load_balancer() {
    let cluster = Cluster::start(&[]);
    let balancer = dial(&cluster, Service::Health);
    assert!(is_live(&balancer));
    let crowd: Vec<_> = (0..CROWD).map(|_| dial(&cluster, Service::Health)).collect();
    assert!(is_live(&dial(&cluster, Service::Health)));
    assert!(is_live(&balancer));
    assert!(!is_live(&crowd[0]), "the port holds any number of connections");
}

#[test]
fn idle_callers_with_or_without_a_token_make_way_for_the_operator() {
    let cluster = Cluster::start(&[]);
    for token in [Vec::new(), cluster.admin_token()] {
        let call_once = |_| {
            let mut lnd = LightningClient::new(cluster.connect(0, token.clone()));
            assert_eq!(cluster.wait(lnd.get_info(GetInfoRequest {})).is_err(), token.is_empty());
            lnd
        };
        let _crowd: Vec<_> = (0..CROWD).map(call_once).collect();
        assert_eq!(cluster.json("status --host 1")[0]["role"], "active");
    }
}

#[test]
fn dials_that_wait_hold_up_no_other_call() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().stuck = Some(HostId::ALL[0]);
    let addr = LightningAddress { pubkey: node_id(1).to_string(), host: "127.0.0.1:1".into() };
    for mut lnd in vec![cluster.lnd(0); 40] {
        let request = ConnectPeerRequest { addr: Some(addr.clone()), ..Default::default() };
        cluster.runtime.spawn(async move { lnd.connect_peer(request).await });
    }
    cluster.await_calls(40);
    cluster.picket("wallet address --host 1").unwrap();
}

#[test]
fn a_readers_unfinished_requests_are_refused_and_keep_no_operator_out() {
    let cluster = Cluster::start(&[]);
    let readonly = std::fs::read(&cluster.configs[0].files.readonly_token).unwrap();
    let grpc = tonic::client::Grpc::new(cluster.connect(0, readonly));
    let large = ListChannelsRequest { peer: vec![0; 4_000_000], ..Default::default() };
    let calls = (0..40).map(|_| {
        let endless =
            futures_util::stream::iter([large.clone()]).chain(futures_util::stream::pending());
        let (mut grpc, path) = (grpc.clone(), "/lnrpc.Lightning/ListChannels".parse().unwrap());
        cluster.runtime.spawn(async move {
            grpc.ready().await.unwrap();
            let codec = tonic_prost::ProstCodec::<_, ListChannelsResponse>::default();
            grpc.client_streaming(tonic::Request::new(endless), path, codec).await
        })
    });
    let first = async { tokio::time::timeout(SOON, futures_util::future::select_all(calls)).await };
    let (refused, ..) = cluster.runtime.block_on(first).expect("160 MB are held");
    assert_eq!(refused.unwrap().unwrap_err().code(), Code::ResourceExhausted);
    cluster.wait(cluster.lnd(0).list_channels(large)).unwrap();
}

#[test]
fn readers_of_the_health_port_share_their_questions_to_the_store() {
    let cluster = Cluster::start(&[]);
    let store = std::net::TcpListener::bind(cluster.configs[0].listen(Service::StoreMesh)).unwrap();
    let asked = std::sync::Arc::new(());
    let counted = asked.clone();
    std::thread::spawn(move || store.incoming().map(|_| counted.clone()).collect::<Vec<_>>());
    let began = std::time::Instant::now();
    let read = |path| {
        let mut stream = dial(&cluster, Service::Health);
        stream.write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes()).unwrap();
        stream
    };
    for mut stream in Vec::from_iter(["/status.json", "/metrics"].repeat(100).into_iter().map(read))
    {
        stream.read_to_end(&mut Vec::new()).unwrap();
    }
    let questions = std::sync::Arc::strong_count(&asked) as u128 - 2;
    assert!((1..=2 + began.elapsed().as_millis() / 20).contains(&questions), "{questions}");
}

#[test]
fn idle_callers_do_not_evict_the_channel_acceptor() {
    let cluster = Cluster::start(&[]);
    let mut tool = cluster.lnd(0);
    let _questions = cluster.wait(tool.channel_acceptor(futures_util::stream::pending())).unwrap();
    let call_once = |_| {
        let mut lnd = cluster.lnd(0);
        cluster.wait(lnd.get_info(GetInfoRequest {})).unwrap();
        lnd
    };
    let _crowd: Vec<_> = (0..CROWD).map(call_once).collect();
    let rival = cluster.wait(cluster.lnd(0).channel_acceptor(futures_util::stream::pending()));
    assert_eq!(rival.unwrap_err().code(), Code::AlreadyExists);
}

#[test]
fn an_opening_or_a_withdrawal_starts_at_once_or_is_refused() {
    let cluster = Cluster::start(&[]);
    let addr = cluster.json("wallet address")[0]["address"].as_str().unwrap().to_owned();
    cluster.world.lock().stuck = Some(HostId::ALL[0]);
    let peer = LightningAddress { pubkey: node_id(1).to_string(), host: "127.0.0.1:1".into() };
    for mut lnd in (0..128).map(|_| cluster.lnd(0)) {
        let request = ConnectPeerRequest { addr: Some(peer.clone()), ..Default::default() };
        cluster.runtime.spawn(async move { lnd.connect_peer(request).await });
    }
    cluster.await_calls(128);
    let open = || {
        let node_pubkey = hex::decode(&peer.pubkey).unwrap();
        let channel =
            BatchOpenChannel { node_pubkey, local_funding_amount: 1_000_000, ..Default::default() };
        let request = BatchOpenChannelRequest { channels: vec![channel], ..Default::default() };
        let mut lnd = cluster.lnd(0);
        let answer = async { tokio::time::timeout(SOON, lnd.batch_open_channel(request)).await };
        cluster.runtime.block_on(answer).expect("it waits for no place").unwrap_err()
    };
    assert!(open().message().contains("the peer said"), "{}", open());

    for mut lnd in (0..64).map(|_| cluster.lnd(0)) {
        let request = SendCoinsRequest { addr: addr.clone(), amount: 5_000, ..Default::default() };
        cluster.runtime.spawn(async move { lnd.send_coins(request).await });
    }
    cluster.await_calls(128 + 64);
    assert!(open().message().contains("nothing was done"), "{}", open());
}

#[test]
fn lists_of_invoices_wait_for_their_turn_before_they_cost_the_node_anything() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().is_history_endless = true;
    let mut lnd = cluster.lnd(0);
    for mut lnd in vec![lnd.clone(); 50] {
        cluster
            .runtime
            .spawn(async move { lnd.list_invoices(ListInvoiceRequest::default()).await });
    }
    cluster.await_calls(2);
    cluster.wait(lnd.wallet_balance(WalletBalanceRequest::default())).unwrap();
    assert_eq!(cluster.world.lock().count("invoices"), 2);
}

#[test]
fn an_error_that_quotes_a_long_field_comes_back_through_a_standby() {
    let cluster = Cluster::start(&[]);
    let request = NodeInfoRequest { pub_key: "é".repeat(100_000), ..Default::default() };
    let refusal = cluster.wait(cluster.lnd(1).get_node_info(request)).unwrap_err();
    assert_eq!(refusal.code(), Code::InvalidArgument);
}

#[test]
fn a_reader_that_hangs_up_at_a_standby_ends_no_other_readers_stream() {
    use futures_util::FutureExt;
    let cluster = Cluster::start(&[]);
    let readonly = std::fs::read(&cluster.configs[0].files.readonly_token).unwrap();
    let reader = || LightningClient::new(cluster.connect(1, readonly.clone()));
    let mut other = cluster.wait(reader().subscribe_peer_events(PeerEventSubscription {})).unwrap();
    for _ in 0..40 {
        let calls = vec![reader(); 100].into_iter().map(|mut lnd| {
            async move { lnd.subscribe_peer_events(PeerEventSubscription {}).await }.boxed()
        });
        drop(cluster.runtime.block_on(futures_util::future::select_all(calls)));
    }
    assert!(other.message().now_or_never().is_none());
}

#[test]
fn requests_with_lists_count_for_what_they_take_once_decoded() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().stuck = Some(HostId::ALL[0]);
    let (pub_key, ignored_pairs) = (node_id(1).to_string(), vec![NodePair::default(); 500_000]);
    let request = QueryRoutesRequest { pub_key, amt: 1, ignored_pairs, ..Default::default() };
    let calls = (0..8).map(|_| {
        let (mut lnd, request) = (cluster.lnd(0), request.clone());
        cluster.runtime.spawn(async move { lnd.query_routes(request).await })
    });
    let calls = futures_util::future::select_all(calls);
    let first = cluster.runtime.block_on(async { tokio::time::timeout(SOON, calls).await });
    assert_eq!(
        first.expect("190 MB are held").0.unwrap().unwrap_err().code(),
        Code::ResourceExhausted
    );
}

#[test]
fn a_change_far_larger_than_any_invoice_is_refused_before_it_is_decoded() {
    let cluster = Cluster::start(&[]);
    let request =
        Invoice { route_hints: vec![RouteHint::default(); 200_000], ..Default::default() };
    let refusal = cluster.wait(cluster.lnd(0).add_invoice(request)).unwrap_err();
    assert_eq!(refusal.code(), Code::ResourceExhausted);
    assert!(cluster.world.lock().accounts.entries.is_empty());
}

#[test]
fn a_change_with_more_fields_than_any_needs_is_refused_before_it_is_decoded() {
    let cluster = Cluster::start(&[]);
    let channels = vec![BatchOpenChannel::default(); 100_000];
    let request = BatchOpenChannelRequest { channels, ..Default::default() };
    let refusal = cluster.wait(cluster.lnd(0).batch_open_channel(request)).unwrap_err();
    assert_eq!(refusal.code(), Code::ResourceExhausted, "{refusal}");
    let fees = format!("fees {} --rate-ppm 1", ["1x1x1"; 100_000].join(" "));
    assert!(cluster.picket(&fees).unwrap_err().contains("at most 65536 fields"));
    assert!(cluster.world.lock().accounts.entries.is_empty());
}
