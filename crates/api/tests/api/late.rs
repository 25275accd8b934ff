//! No call moves money once its caller may have given up.

use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use picket_api::model::Stage;
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_api::proto::lnrpc::*;
use picket_api::proto::{invoicesrpc, picket, routerrpc, walletrpc};
use picket_config::HostId;
use picket_log::Cause;
use tokio::task::JoinHandle;
use tonic::{Code, Status};

use crate::fixture::*;
use crate::macaroons::{named, timeout, with};
use crate::relay::Relay;

type Call = BoxFuture<'static, Result<(), Status>>;

fn call(
    to: &Connection,
    path: &'static str,
    message: impl prost::Message + 'static,
) -> (&'static str, Call) {
    let mut grpc = tonic::client::Grpc::new(to.clone());
    let answer = async move {
        grpc.ready().await.unwrap();
        let codec = tonic_prost::ProstCodec::<_, picket::Empty>::default();
        grpc.server_streaming(tonic::Request::new(message), path.parse().unwrap(), codec)
            .await
            .map(drop)
    };
    (path, answer.boxed())
}

fn withdrawal() -> SendCoinsRequest {
    let addr = bitcoin::Address::p2wsh(bitcoin::Script::new(), bitcoin::Network::Regtest);
    SendCoinsRequest { addr: addr.to_string(), amount: 5_000, ..Default::default() }
}

/// One of each kind, but for openings.
fn calls(to: &Connection) -> Vec<(&'static str, Call)> {
    let (payment_hash, txid) = (vec![3; 32], funding(0).txid.to_string());
    let hop = Hop {
        chan_id: scid(0),
        pub_key: node_id(1).to_string(),
        amt_to_forward_msat: 1_000,
        expiry: 600,
        ..Default::default()
    };
    let route = Route {
        hops: vec![hop],
        total_amt_msat: 1_000,
        total_time_lock: 600,
        ..Default::default()
    };
    let along = routerrpc::SendToRouteRequest {
        payment_hash: payment_hash.clone(),
        route: Some(route),
        ..Default::default()
    };
    let pay = routerrpc::SendPaymentRequest {
        dest: node_id(1).0.into(),
        payment_hash: payment_hash.clone(),
        amt: 1_000,
        ..Default::default()
    };
    let point = ChannelPoint { funding_txid_str: txid.clone(), ..Default::default() };
    let force =
        CloseChannelRequest { channel_point: Some(point), force: true, ..Default::default() };
    let close = picket::CloseRequest { channel: funding(0).to_string(), ..Default::default() };
    let outpoint = Some(OutPoint { txid_str: txid.clone(), ..Default::default() });
    let bump = walletrpc::BumpFeeRequest { outpoint, sat_per_vbyte: 9, ..Default::default() };
    let withdraw = picket::WithdrawRequest {
        address: withdrawal().addr,
        amount_sat: 5_000,
        sat_per_vb: None,
        ..Default::default()
    };
    let (channel, out_sat) = (close.channel.clone(), Some(5_000));
    let splice = picket::SpliceRequest { channel, out_sat, ..Default::default() };
    vec![
        call(to, "/picket.Operator/Splice", splice),
        call(to, "/lnrpc.Lightning/SendCoins", withdrawal()),
        call(to, "/lnrpc.Lightning/CloseChannel", force),
        call(to, "/routerrpc.Router/SendPaymentV2", pay),
        call(to, "/routerrpc.Router/SendToRoute", along.clone()),
        call(to, "/routerrpc.Router/SendToRouteV2", along),
        call(
            to,
            "/invoicesrpc.Invoices/CancelInvoice",
            invoicesrpc::CancelInvoiceMsg { payment_hash },
        ),
        call(to, "/walletrpc.WalletKit/BumpFee", bump),
        call(to, "/picket.Operator/Bump", picket::BumpRequest { txid, sat_per_vb: 9.0 }),
        call(to, "/picket.Operator/CloseChannel", close.clone()),
        call(to, "/picket.Operator/CloseChannelOnTerms", close),
        call(to, "/picket.Operator/Withdraw", withdraw),
    ]
}

#[test]
fn no_call_that_arrives_after_its_caller_has_gone_silent_moves_money() {
    let cluster = Cluster::start(&[Stage::Active]);
    for host in [0, 1] {
        let (mut relay, url) = Relay::before(&cluster, host);
        let connection = cluster.connect_at(url, host, cluster.admin_token());
        cluster.wait(LightningClient::new(connection.clone()).get_info(GetInfoRequest {})).unwrap();
        let (before, effects) = (relay.received(), cluster.world.lock().effects);
        relay.pass_only(before);
        let calls =
            Vec::from_iter(calls(&connection).into_iter().map(|it| cluster.runtime.spawn(it.1)));
        cluster.runtime.block_on(relay.until_received(before + 500));
        std::thread::sleep(Duration::from_millis(300));
        relay.pass_only(relay.received());
        std::thread::sleep(Duration::from_millis(300));
        assert_eq!(cluster.world.lock().effects, effects);
        calls.iter().for_each(|call| call.abort());
    }
}

#[test]
fn no_call_moves_money_if_its_macaroon_is_revoked_while_it_waits() {
    let cluster = Cluster::start(&[Stage::Active]);
    let revoked = cluster.world.lock().choices.clone();
    let connection = cluster.connect(0, named(&cluster, "tool admin").unwrap());
    let valid = cluster.world.lock().choices.clone();
    for (path, call) in calls(&connection) {
        let (world, revoked) = (cluster.world.clone(), revoked.clone());
        cluster.world.lock().choices = valid.clone();
        cluster.world.lock().before_effect = Some(Box::new(move || world.lock().choices = revoked));
        let refusal = cluster.runtime.block_on(call).expect_err(path);
        assert_eq!(refusal.code(), Code::Unauthenticated, "{path}: {refusal}");
        assert_eq!(cluster.world.lock().effects, 0, "{path}");
    }
}

#[test]
fn a_withdrawal_that_the_node_comes_to_after_its_caller_has_hung_up_is_not_made() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().stuck = Some(HostId::ALL[0]);
    let mut lnd = cluster.lnd(0);
    let mut first = lnd.clone();
    let first = cluster.runtime.spawn(async move { first.send_coins(withdrawal()).await });
    cluster.await_calls(1);
    first.abort();
    cluster.runtime.block_on(first).unwrap_err();
    // The repeat's `PING` is answered behind the cancellation.
    let repeat = cluster.runtime.spawn(async move { lnd.send_coins(withdrawal()).await });
    cluster.await_calls(2);
    std::thread::sleep(Duration::from_millis(300));
    cluster.world.lock().stuck = None;
    cluster.runtime.block_on(repeat).unwrap().unwrap();
    cluster.stop_api(0);
    assert_eq!(cluster.world.lock().effects, 1);
}

#[test]
fn a_withdrawal_that_the_node_comes_to_after_its_deadline_says_that_it_did_nothing() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().renewed_ms = 1_900;
    for (wanted_ms, effects) in [("0", 0), ("15000", 1)] {
        let delay = || std::thread::sleep(Duration::from_millis(100));
        cluster.world.lock().before_effect = Some(Box::new(delay));
        let mut copy = tonic::Request::new(withdrawal());
        copy.metadata_mut().insert("picket-passed-on", "1 0".parse().unwrap());
        copy.metadata_mut().insert("picket-wanted-ms", wanted_ms.parse().unwrap());
        let answer = cluster.wait(cluster.lnd(0).send_coins(copy));
        let is_unstarted = answer.is_err_and(|it| it.metadata().contains_key("picket-unstarted"));
        assert_eq!((is_unstarted, cluster.world.lock().effects), (effects == 0, effects));
    }
}

/// Has a `SendToRouteV2` reach host 1, which never answers. Its successor may know of the attempt.
fn unanswered(
    cluster: &Cluster,
    to: &Connection,
    is_known: bool,
) -> JoinHandle<Result<(), Status>> {
    cluster.world.lock().till.loses_answer = Some(is_known);
    cluster.world.lock().till.network = Some(|_, _| Ok(picket_channel::Preimage([0; 32])));
    let call = calls(to).into_iter().find(|(path, _)| path.ends_with("/SendToRouteV2"));
    let call = cluster.runtime.spawn(call.unwrap().1);
    eventually(|| cluster.world.lock().count("send") == 1);
    call
}

#[test]
fn a_refusal_of_a_standbys_repeat_is_no_refusal_of_its_first_copy() {
    for successor in [1, 2] {
        let cluster = Cluster::start(&[Stage::Active]);
        let revoked = cluster.world.lock().choices.clone();
        let connection = cluster.connect(1, named(&cluster, "tool admin").unwrap());
        let call = unanswered(&cluster, &connection, true);
        cluster.world.lock().choices = revoked;
        cluster.world.lock().take_over(HostId::ALL[successor], Cause::Handover);
        let error = cluster.runtime.block_on(call).unwrap().unwrap_err();
        assert_eq!(error.code(), Code::Unavailable, "{error}");
    }
}

#[test]
fn a_standby_follows_an_attempt_through_a_takeover_for_a_silent_caller_and_begins_none() {
    let case = |is_known| {
        let cluster = Cluster::start(&[Stage::Active]);
        let (relay, url) = Relay::before(&cluster, 1);
        let call =
            unanswered(&cluster, &cluster.connect_at(url, 1, cluster.admin_token()), is_known);
        relay.pass_only(relay.received());
        // Until then its last answer counts.
        std::thread::sleep(Duration::from_secs(5));
        let recorded = cluster.world.lock().accounts.entries.len();
        cluster.world.lock().take_over(HostId::ALL[2], Cause::Handover);
        assert_eq!(cluster.runtime.block_on(call).unwrap().is_ok(), is_known);
        let world = cluster.world.lock();
        assert!(world.effects == 1 && world.accounts.entries.len() <= recorded + 2);
    };
    std::thread::scope(|scope| drop([true, false].map(|it| scope.spawn(move || case(it)))));
}

#[test]
fn an_opening_waits_for_a_slow_peer_only_while_its_caller_answers() {
    let cluster = Cluster::start(&[]);
    cluster.world.lock().is_peer_slow = true;
    cluster.world.lock().is_opening_welcome = true;
    let open = |host| {
        let (relay, mut lnd) = Relay::to(&cluster, host);
        let (node_pubkey, local_funding_amount) = (node_id(1).0.into(), 1_000_000);
        let request =
            OpenChannelRequest { node_pubkey, local_funding_amount, ..Default::default() };
        (relay, cluster.runtime.spawn(async move { lnd.open_channel_sync(request).await }))
    };
    let present = [0, 1].map(open);
    cluster.await_calls(2);
    let silent = [0, 1].map(open);
    cluster.await_calls(4);
    silent.iter().for_each(|(relay, _)| relay.pass_only(relay.received()));
    eventually(|| cluster.world.lock().count("give_up") >= 2);
    cluster.world.lock().is_peer_slow = false;
    let opened = |(_relay, call): (_, JoinHandle<Result<_, _>>)| {
        cluster.runtime.block_on(call).unwrap().is_ok()
    };
    assert_eq!((present.map(opened), silent.map(opened)), ([true; 2], [false; 2]));
}

fn bump(to: &Connection) -> Call {
    calls(to).into_iter().find(|(path, _)| path.ends_with("/Bump")).unwrap().1
}

async fn set_fees(mut lnd: Lnd) -> Result<(), Status> {
    let change = PolicyUpdateRequest { global: true, time_lock_delta: 80, ..Default::default() };
    lnd.update_channel_policy(change).await.map(drop)
}

#[test]
fn a_silent_callers_changes_hold_up_no_other() {
    let cluster = Cluster::start(&[Stage::Active]);
    let (mut relay, url) = Relay::before(&cluster, 0);
    let connection = cluster.connect_at(url, 0, cluster.admin_token());
    cluster.wait(LightningClient::new(connection.clone()).get_info(GetInfoRequest {})).unwrap();
    let before = relay.received();
    relay.pass_only(before);
    for _ in 0..30 {
        cluster.runtime.spawn(bump(&connection));
    }
    cluster.runtime.block_on(relay.until_received(before + 30 * 80));
    let passed = relay.received();
    relay.pass_only(passed);
    // Its answer to the host's `PING` is kept back.
    cluster.runtime.block_on(relay.until_received(passed + 1));
    let change = set_fees(cluster.lnd(0));
    let soon = async { tokio::time::timeout(Duration::from_secs(15), change).await };
    cluster.runtime.block_on(soon).expect("it has waited behind them").unwrap();
}

#[test]
fn a_commands_stamp_is_no_sign_that_it_still_waits() {
    let cluster = Cluster::start(&[]);
    let (mut relay, mut lnd) = Relay::to(&cluster, 0);
    let answer = cluster.runtime.block_on(lnd.get_info(GetInfoRequest {})).unwrap();
    let mut stamped = tonic::Request::new(withdrawal());
    let stamp = answer.metadata().get("picket-stamp").unwrap();
    stamped.metadata_mut().insert("picket-stamp", stamp.clone());
    let before = relay.received();
    relay.pass_only(before);
    let call = cluster.runtime.spawn(async move { lnd.send_coins(stamped).await });
    cluster.runtime.block_on(relay.until_received(before + 120));
    std::thread::sleep(Duration::from_millis(300));
    relay.pass_only(relay.received());
    cluster.runtime.block_on(call).unwrap().unwrap_err();
    assert_eq!(cluster.world.lock().effects, 0);
}

/// A proxy answers each `PING` itself, so only this tells the node when its client gives up.
#[test]
fn a_withdrawal_does_not_start_after_the_timeout_of_its_macaroon() {
    let cluster = Cluster::start(&[]);
    let file = with(&named(&cluster, "tool admin").unwrap(), &timeout(2));
    let delay = || std::thread::sleep(Duration::from_millis(2_100));
    cluster.world.lock().before_effect = Some(Box::new(delay));
    let mut lnd = LightningClient::new(cluster.connect(0, file));
    let refusal = cluster.wait(lnd.send_coins(withdrawal())).unwrap_err();
    assert_eq!((refusal.code(), cluster.world.lock().effects), (Code::Unauthenticated, 0));
}

/// The client here is the proxy. What it passes on has waited longer than its own client's timeout.
#[test]
#[should_panic(expected = "known bug edge 24")]
fn a_withdrawal_that_was_held_up_before_a_proxy_is_not_made() {
    let cluster = Cluster::start(&[]);
    let mut late = tonic::Request::new(withdrawal());
    late.set_timeout(Duration::from_secs(5));
    std::thread::sleep(Duration::from_secs(5));
    cluster.wait(cluster.lnd(0).send_coins(late)).ok();
    assert_eq!(cluster.world.lock().effects, 0, "known bug edge 24");
}

#[test]
fn a_bump_keeps_its_place_in_a_slow_line_while_its_caller_answers() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().stuck = Some(HostId::ALL[0]);
    let first = cluster.runtime.spawn(set_fees(cluster.lnd(0)));
    cluster.await_calls(1);
    let bump = cluster.runtime.spawn(bump(&cluster.connect(0, cluster.admin_token())));
    // Longer than one answer to a `PING` counts.
    std::thread::sleep(Duration::from_secs(6));
    let last = cluster.runtime.spawn(set_fees(cluster.lnd(0)));
    std::thread::sleep(Duration::from_millis(500));
    cluster.world.lock().stuck = None;
    for call in [first, bump, last] {
        cluster.runtime.block_on(call).unwrap().unwrap();
    }
    let calls = cluster.world.lock().calls.clone();
    assert_eq!(calls.iter().rfind(|it| matches!(it.0, "bump" | "set_fees")).unwrap().0, "set_fees");
}

/// Such a timeout does not end these calls once they have begun, since `lncli` waits on them.
#[test]
fn no_close_or_payment_starts_after_the_timeout_of_its_macaroon() {
    let cluster = Cluster::start(&[Stage::Active]);
    let file = named(&cluster, "tool admin").unwrap();
    for method in ["/lnrpc.Lightning/CloseChannel", "/routerrpc.Router/SendPaymentV2"] {
        let connection = cluster.connect(0, with(&file, &timeout(2)));
        let delay = || std::thread::sleep(Duration::from_millis(2_100));
        cluster.world.lock().before_effect = Some(Box::new(delay));
        let (_, call) = calls(&connection).into_iter().find(|it| it.0 == method).unwrap();
        let code = cluster.runtime.block_on(call).map_err(|it| it.code());
        assert_eq!((code, cluster.world.lock().effects), (Err(Code::Unauthenticated), 0));
    }
}

#[test]
fn a_payment_that_will_not_end_holds_up_no_other_change_for_long() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().till.never_ends = true;
    let end =
        picket::EndPaymentRequest { payment_hash: vec![3; 32], failed: true, ..Default::default() };
    let end = call(&cluster.connect(0, cluster.admin_token()), "/picket.Operator/EndPayment", end);
    let end = cluster.runtime.spawn(end.1);
    cluster.await_calls(1);
    let change = set_fees(cluster.lnd(0));
    let soon = async { tokio::time::timeout(Duration::from_secs(30), change).await };
    cluster.runtime.block_on(soon).expect("it has waited behind that").unwrap();
    let error = cluster.runtime.block_on(end).unwrap().unwrap_err();
    assert!(error.message().contains("may still take effect"), "{error}");
}

#[test]
#[should_panic(expected = "known bug mixed 2")]
fn a_standby_follows_an_attempt_through_a_takeover_after_the_timeout_of_its_macaroon() {
    let cluster = Cluster::start(&[Stage::Active]);
    let file = with(&named(&cluster, "tool admin").unwrap(), &timeout(6));
    let call = unanswered(&cluster, &cluster.connect(1, file), true);
    std::thread::sleep(Duration::from_secs(6));
    cluster.world.lock().take_over(HostId::ALL[2], Cause::Handover);
    cluster.runtime.block_on(call).unwrap().expect("known bug mixed 2");
}

#[test]
#[should_panic(expected = "known bug patron 4")]
fn a_bump_that_a_standby_passed_on_keeps_its_place_in_a_slow_line() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().stuck = Some(HostId::ALL[0]);
    cluster.runtime.spawn(set_fees(cluster.lnd(0)));
    cluster.await_calls(1);
    let bump = cluster.runtime.spawn(bump(&cluster.connect(1, cluster.admin_token())));
    // Until then the standby would pass on another copy.
    std::thread::sleep(Duration::from_secs(13));
    let mut world = cluster.world.lock();
    (world.renewed_ms, world.stuck) = (13_000, None);
    drop(world);
    cluster.runtime.block_on(bump).unwrap().expect("known bug patron 4");
}
