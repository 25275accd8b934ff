//! Fields of LND's calls that would give a wrong result if they were ignored.

use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Secp256k1, SecretKey};
use lightning::bolt11_invoice::{Currency, InvoiceBuilder};
use picket_api::model::Stage;
use picket_api::proto::lnrpc::*;
use picket_api::proto::routerrpc::router_client::RouterClient;
use picket_api::proto::routerrpc::{BuildRouteRequest, SendPaymentRequest, SendToRouteRequest};
use picket_channel::Msat;
use picket_history::Forward;
use tonic::Code;

use crate::fixture::*;

#[test]
fn the_forwarding_history_is_filtered_by_channel_before_it_is_paged() {
    let cluster = Cluster::start(&[Stage::Active; 3]);
    let forward = |(ends, amount_msat): ([u64; 2], u64)| {
        let [incoming_scid, outgoing_scid] = ends.map(scid);
        Forward { unix_ms: 5_000, incoming_scid, outgoing_scid, amount_msat, fee_msat: 1 }
    };
    let all = [[0, 1], [1, 0], [0, 2], [2, 1]].into_iter().zip(0..);
    cluster.world.lock().forwards = all.map(forward).collect();
    let list = |incoming: &[u64], outgoing: &[u64], index_offset| {
        let [incoming_chan_ids, outgoing_chan_ids] =
            [incoming, outgoing].map(|ids| ids.iter().copied().map(scid).collect());
        let request = ForwardingHistoryRequest {
            incoming_chan_ids,
            outgoing_chan_ids,
            index_offset,
            ..Default::default()
        };
        let events = cluster.wait(cluster.lnd(0).forwarding_history(request)).unwrap();
        Vec::from_iter(events.forwarding_events.iter().map(|event| event.amt_out_msat))
    };
    assert_eq!(list(&[], &[], 0), [0, 1, 2, 3]);
    assert_eq!(list(&[0], &[], 0), [0, 2]);
    assert_eq!(list(&[0, 1], &[1], 0), [0]);
    assert_eq!(list(&[], &[1], 1), [3]);
}

#[test]
fn what_cannot_be_honoured_is_refused() {
    let cluster = Cluster::start(&[Stage::Active]);
    let (mut lnd, min_confs) = (cluster.lnd(0), 100);
    let addr = cluster.wait(lnd.new_address(NewAddressRequest::default())).unwrap().address;
    let mut router = RouterClient::new(cluster.connect(0, cluster.admin_token()));
    let records = || [(65_537, vec![1])].into();
    let refusals = [
        cluster
            .wait(lnd.send_coins(SendCoinsRequest {
                addr,
                amount: 10_000,
                min_confs,
                ..Default::default()
            }))
            .err(),
        cluster
            .wait(
                lnd.batch_open_channel(BatchOpenChannelRequest { min_confs, ..Default::default() }),
            )
            .err(),
        cluster
            .wait(router.build_route(BuildRouteRequest {
                first_hop_custom_records: records(),
                ..Default::default()
            }))
            .err(),
        cluster
            .wait(router.send_to_route_v2(SendToRouteRequest {
                first_hop_custom_records: records(),
                ..Default::default()
            }))
            .err(),
    ];
    assert_eq!(refusals.map(|it| it.map(|it| it.code())), [Some(Code::Unimplemented); 4]);
    let other = WalletBalanceRequest { account: "imported".into(), min_confs: 0 };
    assert_eq!(cluster.wait(lnd.wallet_balance(other)).unwrap_err().code(), Code::NotFound);
}

#[test]
fn a_wrong_smallest_htlc_does_not_hold_up_the_largest() {
    let cluster = Cluster::start(&[Stage::Active]);
    let request = PolicyUpdateRequest {
        global: true,
        time_lock_delta: 80,
        max_htlc_msat: 5_000_000,
        min_htlc_msat_specified: true,
        ..Default::default()
    };
    let answer = cluster.wait(cluster.lnd(0).update_channel_policy(request)).unwrap();
    assert_eq!(answer.failed_updates.len(), 1);
    let bounds = cluster.world.lock().last_bounds.unwrap();
    assert_eq!((bounds.min, bounds.max), (None, Some(Msat(5_000_000))));
}

#[test]
fn an_invoice_with_no_payment_secret_is_decoded_but_not_paid() {
    let cluster = Cluster::start(&[Stage::Active]);
    let unsigned = InvoiceBuilder::new(Currency::Regtest)
        .description("blinded".into())
        .payment_hash(Hash::from_byte_array([3; 32]))
        .duration_since_epoch(Duration::from_secs(1))
        .min_final_cltv_expiry_delta(40)
        .amount_milli_satoshis(1_234_000);
    let key = SecretKey::from_slice(&[2; 32]).unwrap();
    let sign = |digest: &_| Ok::<_, ()>(Secp256k1::new().sign_ecdsa_recoverable(digest, &key));
    let pay_req = unsigned.build_raw().unwrap().sign(sign).unwrap().to_string();
    let asked = PayReqString { pay_req: pay_req.clone() };
    let said = cluster.wait(cluster.lnd(0).decode_pay_req(asked)).unwrap();
    assert_eq!((said.num_satoshis, said.cltv_expiry, said.expiry), (1_234, 40, 3_600));
    assert_eq!(said.destination, node_id(1).to_string());
    let mut router = RouterClient::new(cluster.connect(0, cluster.admin_token()));
    let request = SendPaymentRequest { payment_request: pay_req, ..Default::default() };
    let refusal = cluster.wait(router.send_payment_v2(request)).unwrap_err();
    assert!(refusal.message().contains("cannot pay"), "{refusal}");
}
