//! Invoices with blinded paths, in LND's form.

use bitcoin::bech32::{ByteIterExt, Fe32};
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::{Secp256k1, SecretKey};
use lightning::bolt11_invoice::{Currency, InvoiceBuilder, RawTaggedField, TaggedField};
use lightning::types::features::Bolt11InvoiceFeatures;
use picket_api::proto::lnrpc::PayReqString;

use super::*;

/// For 1,000 sat, with a path of two hops and 100 blocks from this node at each of these base fees.
fn invoice(introduction: u8, fees: &[u32]) -> String {
    signed_by(98, introduction, fees)
}

fn signed_by(payee: u8, introduction: u8, fees: &[u32]) -> String {
    let builder = InvoiceBuilder::new(Currency::Regtest)
        .description(String::new())
        .payment_hash(Hash::from_byte_array([3; 32]))
        .duration_since_epoch(Duration::from_millis(clock::unix_ms()))
        .amount_milli_satoshis(1_000_000);
    let mut raw = builder.build_raw().unwrap();
    let mut flags = vec![0; 33];
    [8, 15, 17, 24, 262].into_iter().for_each(|bit| flags[bit / 8] |= 1 << (bit % 8));
    raw.data
        .tagged_fields
        .push(TaggedField::Features(Bolt11InvoiceFeatures::from_le_bytes(flags)).into());
    raw.data.tagged_fields.extend(fees.iter().map(|fee| {
        let terms = [&fee.to_be_bytes()[..], &[0, 0, 0, 0, 0, 100], &[0; 8], &[1; 8], &[0; 2]];
        let hops =
            [&node_id(7).0[..], &[2], &node_id(introduction).0, &[1, 5], &node_id(8).0, &[1, 6]];
        let data =
            Vec::from_iter([terms.concat(), hops.concat()].concat().into_iter().bytes_to_fes());
        let head =
            [20, data.len() / 32, data.len() % 32].map(|it| Fe32::try_from(it as u8).unwrap());
        RawTaggedField::UnknownSemantics([&head[..], &data].concat())
    }));
    let key = SecretKey::from_slice(&[payee + 1; 32]).unwrap();
    let sign = |digest: &_| Ok::<_, ()>(Secp256k1::new().sign_ecdsa_recoverable(digest, &key));
    raw.sign(sign).unwrap().to_string()
}

#[test]
fn its_paths_are_tried_in_turn_from_the_cheapest_and_within_the_fee_limit() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().till.network =
        Some(|_, _| Err(Fault { from: Some(1), code: 0xc018, data: Vec::new() }));
    let payment_request = invoice(1, &[2_000, 9_000, 1_000]);
    start(&cluster, SendPaymentRequest { payment_request, fee_limit_sat: 5, ..Default::default() });
    while cluster.world.lock().count("end") == 0 {
        std::thread::sleep(Duration::from_millis(10));
    }
    let sent = attempts(&cluster, 2).into_iter().map(|(_, path)| {
        (path.fee().0, path.hops[0].expiry.0 - path.hops[1].expiry.0, path.hops[1].scid.0)
    });
    assert_eq!(Vec::from_iter(sent), [(1_000, 100, 3), (2_000, 100, 1)]);
    assert_eq!(cluster.world.lock().till.reason, Some(Reason::NoRoute));
}

#[test]
fn it_is_decoded_and_dated_and_a_dead_end_at_this_node_is_named() {
    let (cluster, request) = (Cluster::start(&[Stage::Active]), invoice(0, &[7]));
    let asked = PayReqString { pay_req: request.clone() };
    let [path] = &cluster.wait(cluster.lnd(0).decode_pay_req(asked)).unwrap().blinded_paths[..]
    else {
        panic!()
    };
    assert_eq!((path.base_fee_msat, path.total_cltv_delta), (7, 100));
    assert_eq!(path.blinded_path.as_ref().unwrap().blinded_hops[1].encrypted_data, [6]);
    assert!(cluster.picket(&format!("pay {request}")).unwrap_err().contains("lead to no peer"));
    assert!(
        Order { hash: PaymentHash([3; 32]), amount: Msat(1), request }.dated_unix_s().is_some()
    );
}

#[test]
fn a_repeat_for_one_that_was_paid_says_so_although_its_path_is_gone() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().till.on_success = Some(|_| {});
    let refusal = cluster.picket(&format!("pay {}", invoice(0, &[7]))).unwrap_err();
    assert!(refusal.contains("already paid"), "{refusal}");
}

#[test]
fn one_that_a_peer_has_signed_with_its_own_key_is_paid_only_by_its_paths() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().till.network = Some(|_, _| PAID);
    let payment_request = signed_by(1, 1, &[1_000]);
    start(&cluster, SendPaymentRequest { payment_request, fee_limit_sat: 5, ..Default::default() });
    let hops = attempts(&cluster, 1).remove(0).1.hops;
    let hops = Vec::from_iter(hops.iter().map(|hop| (hop.node, hop.scid.0)));
    assert_eq!(hops, [(node_id(1), scid(0)), (node_id(1), 1)]);
}
