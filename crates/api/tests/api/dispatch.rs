//! Tokens, and getting a call to the active instance.

use std::net::TcpListener;
use std::time::{Duration, Instant};

use futures_util::future::try_join_all;
use picket_api::model::{Fees, Stage};
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_api::proto::lnrpc::*;
use picket_api::proto::picket::VouchRequest;
use picket_api::proto::picket::operator_client::OperatorClient;
use picket_api::proto::picket::{Empty, WithdrawRequest};
use picket_config::{HostId, Service};
use picket_log::{Cause, Offline};
use tonic::Code;

use crate::fixture::*;
use crate::relay::Relay;

#[test]
fn a_call_needs_a_token_and_a_change_the_admins() {
    let cluster = Cluster::start(&[Stage::Active]);
    let readonly = std::fs::read(&cluster.configs[0].files.readonly_token).unwrap();
    let saved_by_an_editor = [b"\xef\xbb\xbf", &cluster.admin_token()[..], b"\r\n"].concat();
    let change = PolicyUpdateRequest { global: true, time_lock_delta: 80, ..Default::default() };
    for (token, reading, changing) in [
        (Vec::new(), Some(Code::Unauthenticated), Some(Code::Unauthenticated)),
        (readonly[..32].to_vec(), Some(Code::Unauthenticated), Some(Code::Unauthenticated)),
        (readonly, None, Some(Code::PermissionDenied)),
        (saved_by_an_editor, None, None),
    ] {
        assert_eq!(cluster.world.lock().count("set_fees"), 0);
        let mut lnd = LightningClient::new(cluster.connect(1, token));
        assert_eq!(cluster.wait(lnd.get_info(GetInfoRequest {})).err().map(|e| e.code()), reading);
        let changed = cluster.wait(lnd.update_channel_policy(change.clone()));
        assert_eq!(changed.err().map(|e| e.code()), changing);
    }
}

#[test]
fn any_other_call_is_unimplemented_and_an_oversized_one_refused() {
    let cluster = Cluster::start(&[]);
    let mut grpc = tonic::client::Grpc::new(cluster.connect(0, cluster.admin_token()));
    let mut call = |path: &'static str, peer| {
        let request = ListChannelsRequest { peer, ..Default::default() };
        let codec = tonic_prost::ProstCodec::<_, ListChannelsResponse>::default();
        let answer = cluster.wait(async {
            grpc.ready().await.unwrap();
            grpc.unary(tonic::Request::new(request), path.parse().unwrap(), codec).await
        });
        answer.unwrap_err().code()
    };
    assert_eq!(call("/lnrpc.Lightning/AbandonChannel", Vec::new()), Code::Unimplemented);
    assert_eq!(call("/walletrpc.WalletKit/DeriveKey", Vec::new()), Code::Unimplemented);
    assert_eq!(call("/lnrpc.Lightning/ListChannels", vec![0; 5 << 20]), Code::ResourceExhausted);
}

#[test]
fn the_calls_behind_bos_report_are_answered() {
    let cluster = Cluster::start(&[Stage::Active]);
    let mut grpc = tonic::client::Grpc::new(cluster.connect(0, cluster.admin_token()));
    let mut refusal = |path: &'static str| {
        let codec = tonic_prost::ProstCodec::<_, Empty>::default();
        let answer = cluster.wait(async {
            grpc.ready().await.unwrap();
            grpc.unary(tonic::Request::new(Empty {}), path.parse().unwrap(), codec).await
        });
        answer.err().map(|status| status.code())
    };
    assert_eq!(refusal("/lnrpc.Lightning/GetInfo"), None);
    assert_eq!(refusal("/walletrpc.WalletKit/PendingSweeps"), None);
    assert_eq!(refusal("/lnrpc.Lightning/ExportAllChannelBackups"), None);
}

#[test]
fn a_standby_passes_on_answers_and_errors_alike() {
    let cluster = Cluster::start(&[Stage::Active]);
    let ask = |chan_id| {
        cluster
            .wait(cluster.lnd(2).get_chan_info(ChanInfoRequest { chan_id, ..Default::default() }))
    };
    assert_eq!(ask(scid(0)).unwrap().capacity, 1_000_000);
    let error = ask(1).unwrap_err();
    assert_eq!((error.code(), error.message()), (Code::NotFound, "edge not found"));
    assert!(cluster.world.lock().calls.iter().all(|(_, host)| *host == HostId::ALL[0]));
}

/// Lets `call` reach a node that never answers, and then has host 3 take over.
pub fn across_a_takeover<T: Send>(cluster: &Cluster, call: impl FnOnce() -> T + Send) -> T {
    cluster.world.lock().stuck = Some(HostId::ALL[0]);
    std::thread::scope(|scope| {
        let calling = scope.spawn(call);
        while cluster.world.lock().calls.is_empty() && !calling.is_finished() {
            std::thread::sleep(Duration::from_millis(5));
        }
        cluster.world.lock().take_over(HostId::ALL[2], Cause::LeaseExpired);
        calling.join().unwrap()
    })
}

#[test]
fn a_read_that_a_silent_active_swallowed_is_answered_by_its_successor() {
    let cluster = Cluster::start(&[Stage::Active]);
    let mut lnd = cluster.lnd(1);
    let info = across_a_takeover(&cluster, || cluster.wait(lnd.get_info(GetInfoRequest {})));
    assert_eq!(info.unwrap().num_active_channels, 1);
    assert_eq!(cluster.world.lock().calls.last(), Some(&("snapshot", HostId::ALL[2])));
}

#[test]
fn a_payment_of_unknown_outcome_is_not_made_again() {
    let cluster = Cluster::start(&[]);
    let address = cluster.json("wallet address")[0]["address"].as_str().unwrap().to_owned();
    let send = format!("wallet send {address} 5000 --host 2");
    let error = across_a_takeover(&cluster, || cluster.picket(&send)).unwrap_err();
    assert!(error.contains("may have taken effect"), "{error}");
    assert_eq!(cluster.world.lock().count("withdraw"), 1);
}

#[test]
fn a_splice_is_not_sent_again_after_a_takeover_and_says_how_to_find_out() {
    let cluster = Cluster::start(&[Stage::Active]);
    let splice = format!("splice {} --out 5000 --host 2", funding(0));
    let error = across_a_takeover(&cluster, || cluster.picket(&splice)).unwrap_err();
    assert!(
        error.contains("cannot tell") && error.contains("`picket channels --splices`"),
        "{error}"
    );
    assert!(cluster.world.lock().count("splice") <= 1);
}

#[test]
fn a_withdrawal_that_cannot_tell_says_how_to_find_out() {
    let cluster = Cluster::start(&[]);
    let address = cluster.json("wallet address")[0]["address"].as_str().unwrap().to_owned();
    let send = format!("wallet send {address} 5000 --host 2");
    let error = across_a_takeover(&cluster, || cluster.picket(&send)).unwrap_err();
    assert!(error.contains("cannot tell") && error.contains("`picket transactions`"), "{error}");
}

#[test]
fn a_withdrawal_that_arrives_after_its_callers_stamp_has_expired_spends_nothing() {
    let cluster = Cluster::start(&[]);
    let address = cluster.json("wallet address")[0]["address"].as_str().unwrap().to_owned();
    let delays: [fn(&mut World); 3] = [
        |world| world.renewed_ms += 15_001,
        |world| world.take_over(HostId::ALL[2], Cause::LeaseExpired),
        |world| world.renewed_ms += 14_000,
    ];
    for (host, delay) in delays.into_iter().enumerate() {
        let mut operator = OperatorClient::new(cluster.connect(host, cluster.admin_token()));
        let answer = cluster.runtime.block_on(operator.get_epoch(Empty {})).unwrap();
        let request = WithdrawRequest {
            address: address.clone(),
            amount_sat: 5000,
            sat_per_vb: None,
            ..Default::default()
        };
        let mut request = tonic::Request::new(request);
        request
            .metadata_mut()
            .insert("picket-stamp", answer.metadata().get("picket-stamp").unwrap().clone());
        delay(&mut cluster.world.lock());
        assert_eq!(cluster.wait(operator.withdraw(request)).is_ok(), host == 2);
    }
    assert_eq!(cluster.world.lock().count("withdraw"), 1);
}

#[test]
fn a_withdrawal_that_arrives_after_an_lnd_client_has_given_up_spends_nothing() {
    let cluster = Cluster::start(&[]);
    let addr = cluster.json("wallet address")[0]["address"].as_str().unwrap().to_owned();
    let request = SendCoinsRequest { addr, amount: 5_000, ..Default::default() };
    for host in [0, 1] {
        let (mut relay, mut lnd) = Relay::to(&cluster, host);
        cluster.wait(lnd.get_info(GetInfoRequest {})).unwrap();
        let before = relay.received();
        relay.pass_only(before);
        let (mut caller, late) = (lnd.clone(), request.clone());
        let call = cluster.runtime.spawn(async move { caller.send_coins(late).await });
        cluster.runtime.block_on(relay.until_received(before + request.addr.len()));
        std::thread::sleep(Duration::from_millis(300));
        let with_request = relay.received();
        call.abort();
        cluster.runtime.block_on(relay.until_received(with_request + 1));

        // The request arrives, and the news that its caller has given up is slower still.
        relay.pass_only(with_request);
        std::thread::sleep(Duration::from_millis(300));
        relay.pass_only(usize::MAX);
        cluster.wait(lnd.send_coins(request.clone())).unwrap();
        assert_eq!(cluster.world.lock().count("withdraw"), host + 1);
    }
}

#[test]
fn a_change_that_may_have_started_is_not_made_again() {
    let cluster = Cluster::start(&[Stage::Active]);
    let change = || cluster.picket("fees --all --rate-ppm 9 --host 2");
    let error = across_a_takeover(&cluster, change).unwrap_err();
    assert!(error.contains("may have taken effect"), "{error}");
    assert!(cluster.world.lock().calls.iter().all(|(_, host)| *host == HostId::ALL[0]));
}

#[test]
fn a_change_that_expires_while_it_waits_its_turn_is_refused() {
    let cluster = Cluster::start(&[Stage::Active]);
    let change = PolicyUpdateRequest { global: true, time_lock_delta: 80, ..Default::default() };
    let mut copy = tonic::Request::new(change.clone());
    copy.metadata_mut().insert("picket-passed-on", "1 0".parse().unwrap());
    let (mut first, mut second) = (cluster.lnd(0), cluster.lnd(0));
    cluster.world.lock().stuck = Some(HostId::ALL[0]);
    std::thread::scope(|scope| {
        scope.spawn(|| cluster.wait(first.update_channel_policy(change)).unwrap());
        cluster.await_calls(1);
        let queued = scope.spawn(|| cluster.wait(second.update_channel_policy(copy)));
        std::thread::sleep(Duration::from_millis(300));
        cluster.world.lock().renewed_ms = 2_001;
        cluster.world.lock().stuck = None;
        assert_eq!(queued.join().unwrap().unwrap_err().code(), Code::Unavailable);
    });
    assert_eq!(cluster.world.lock().count("set_fees"), 1);
}

#[test]
fn a_stream_ends_when_its_host_is_cut_off() {
    let cluster = Cluster::start(&[]);
    let mut lnd = cluster.lnd(0);
    let mut questions =
        cluster.wait(lnd.channel_acceptor(futures_util::stream::pending())).unwrap();
    cluster.world.lock().offline = Some(Offline::NoQuorum);
    let end = async { tokio::time::timeout(Duration::from_secs(10), questions.message()).await };
    let end = cluster.runtime.block_on(end).expect("the stream goes on");
    assert_eq!(end.unwrap_err().code(), Code::Unavailable);
}

#[test]
fn a_change_that_was_passed_on_long_ago_is_refused() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().take_over(HostId::ALL[0], Cause::LeaseExpired);
    cluster.world.lock().renewed_ms = 9_000;
    let arrive = |stamp: &str| {
        let change =
            PolicyUpdateRequest { global: true, time_lock_delta: 80, ..Default::default() };
        let mut copy = tonic::Request::new(change);
        copy.metadata_mut().insert("picket-passed-on", stamp.parse().unwrap());
        cluster.wait(cluster.lnd(0).update_channel_policy(copy)).err().map(|error| error.code())
    };
    assert_eq!([arrive("2 6999"), arrive("1 9000")], [Some(Code::Unavailable); 2]);
    assert_eq!(cluster.world.lock().count("set_fees"), 0);
    assert_eq!(arrive("2 7000"), None);
}

#[test]
fn an_unanswered_change_is_sent_again_only_once_its_first_copy_would_be_refused() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.stop_api(0);
    let port = TcpListener::bind(cluster.configs[0].listen(Service::Api)).unwrap();
    std::thread::scope(|scope| {
        let calling = scope.spawn(|| cluster.picket("fees --all --rate-ppm 9 --host 2"));
        drop(port.accept().unwrap());
        port.set_nonblocking(true).unwrap();
        std::thread::sleep(Duration::from_millis(500));
        assert!(port.accept().is_err(), "it was sent again at once");
        cluster.world.lock().renewed_ms = 2_001;
        port.set_nonblocking(false).unwrap();
        drop(port.accept().unwrap());
        cluster.world.lock().take_over(HostId::ALL[2], Cause::LeaseExpired);
        calling.join().unwrap().unwrap();
    });
}

#[test]
fn two_changes_at_once_to_different_fees_both_hold() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.picket("channels").unwrap();
    cluster.world.lock().stuck = Some(HostId::ALL[0]);
    std::thread::scope(|scope| {
        for change in ["fees --all --rate-ppm 9", "fees --all --base-msat 7"] {
            scope.spawn(|| cluster.picket(change).unwrap());
        }
        std::thread::sleep(Duration::from_millis(500));
        cluster.world.lock().stuck = None;
    });
    let fees = Vec::from_iter(cluster.world.lock().fees.values().copied());
    assert_eq!(fees, [Fees { rate_ppm: 9, base_msat: 7, ..DEFAULT_FEES }]);
}

#[test]
fn an_offline_cluster_says_why_and_serves_nothing_from_its_cache() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.wait(cluster.lnd(0).get_info(GetInfoRequest {})).unwrap();
    cluster.world.lock().offline = Some(Offline::NoQuorum);
    let [mut holder, mut standby] = [0, 1].map(|host| cluster.lnd(host));
    let both = async {
        tokio::join!(holder.get_info(GetInfoRequest {}), standby.get_info(GetInfoRequest {}))
    };
    for error in <[_; 2]>::from(cluster.runtime.block_on(both)).map(Result::unwrap_err) {
        assert_eq!(error.code(), Code::Unavailable);
        assert_eq!(error.message(), Offline::NoQuorum.to_string());
    }
}

#[test]
fn twelve_thousand_calls_cost_the_node_one_snapshot_a_second() {
    let cluster = Cluster::start(&[Stage::Active]);
    let (lnd, started) = (cluster.lnd(1), Instant::now());
    let request = ChanInfoRequest { chan_id: scid(0), ..Default::default() };
    let calls = (0..12_000).map(|_| async { lnd.clone().get_chan_info(request.clone()).await });
    cluster.runtime.block_on(try_join_all(calls)).unwrap();
    let snapshots = cluster.world.lock().count("snapshot") as u64;
    assert!(snapshots <= started.elapsed().as_secs() + 1, "{snapshots} snapshots");
    println!("12,000 calls through a standby took {:?}", started.elapsed());
}

#[test]
fn a_flood_of_urgent_calls_is_answered_and_takes_little_of_a_store_with_no_room() {
    let cluster = Cluster::start(&[Stage::Active]);
    let mut operator = OperatorClient::new(cluster.connect(0, cluster.admin_token()));
    let mut records_of = |calls, is_pressed_for_room| {
        cluster.world.lock().accounts.is_pressed_for_room = is_pressed_for_room;
        let before = cluster.world.lock().accounts.entries.len();
        for _ in 0..calls {
            let request = VouchRequest { channel: "x".repeat(2_000) };
            assert_eq!(
                cluster.wait(operator.vouch(request)).unwrap_err().code(),
                Code::InvalidArgument
            );
        }
        (cluster.world.lock().accounts.entries.len() - before) / 2
    };
    assert_eq!([records_of(40, true), records_of(20, false), records_of(1, true)], [16, 20, 1]);
}

#[test]
fn a_change_logs_nothing_until_the_store_has_room_and_reads_go_on() {
    let cluster = Cluster::start(&[Stage::Active]);
    let change = PolicyUpdateRequest { global: true, time_lock_delta: 80, ..Default::default() };
    for host in [0, 1] {
        let logged = cluster.world.lock().accounts.entries.len();
        cluster.world.lock().accounts.is_pressed_for_room = true;
        let mut lnd = LightningClient::new(cluster.connect(host, cluster.admin_token()));
        cluster.wait(lnd.get_info(GetInfoRequest {})).unwrap();
        let make_room = async {
            tokio::time::sleep(Duration::from_millis(300)).await;
            let accounts = &mut cluster.world.lock().accounts;
            accounts.is_pressed_for_room = false;
            assert_eq!(accounts.entries.len(), logged);
        };
        let both = async { tokio::join!(lnd.update_channel_policy(change.clone()), make_room).0 };
        cluster.wait(both).unwrap();
    }
}

#[test]
fn a_command_goes_on_from_a_host_that_reaches_no_active_instance() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().cut_off = Some(HostId::ALL[cluster.operator_host]);
    cluster.picket("fees --all --rate-ppm 9").unwrap();
    assert_eq!(cluster.world.lock().count("set_fees"), 1);
}
