//! Signed messages, payments to several addresses, and the small calls of an operator's week.

use base64::Engine;
use base64::engine::general_purpose::URL_SAFE;
use bitcoin::secp256k1::SecretKey;
use bitcoin::secp256k1::ecdh::SharedSecret;
use bitcoin::{Address, Network, Script};
use lightning::util::message_signing::sign;
use picket_api::model::Stage;
use picket_api::proto::lnrpc::state_client::StateClient;
use picket_api::proto::lnrpc::*;
use picket_api::proto::routerrpc::RouteFeeRequest;
use picket_api::proto::routerrpc::router_client::RouterClient;
use picket_api::proto::signrpc::signer_client::SignerClient;
use picket_api::proto::signrpc::{KeyDescriptor, KeyLocator, SharedKeyRequest};
use picket_router::own;

use crate::dispatch::across_a_takeover;
use crate::fixture::*;
use crate::rest::call;

fn paying(addresses: u8) -> SendManyRequest {
    let to = |number| Address::p2wsh(Script::from_bytes(&[number]), Network::Regtest).to_string();
    let addr_to_amount = (0..addresses).map(|number| (to(number), 5_000)).collect();
    SendManyRequest { addr_to_amount, ..Default::default() }
}

#[test]
fn a_signature_is_valid_only_for_its_message_and_from_a_known_node() {
    let cluster = Cluster::start(&[Stage::Active]);
    let request = SignMessageRequest { msg: "hello".into(), single_hash: false };
    let ours = cluster.wait(cluster.lnd(1).sign_message(request)).unwrap().signature;
    let by = |number: u8| sign(b"hello", &SecretKey::from_slice(&[number + 1; 32]).unwrap());
    let verify = |msg: &str, signature| {
        let request = VerifyMessageRequest { msg: msg.into(), signature };
        let answer = cluster.wait(cluster.lnd(1).verify_message(request)).unwrap();
        (answer.valid, answer.pubkey)
    };
    assert_eq!(verify("hello", ours.clone()), (true, node_id(0).to_string()));
    assert_eq!(verify("hello", by(1)), (true, node_id(1).to_string()));
    assert_eq!(verify("hello", by(9)), (false, node_id(9).to_string()));
    assert!(!verify("hullo", ours).0);
    for bad in ["", "y", "é", &"y".repeat(104)] {
        assert_eq!(verify("hello", bad.into()), (false, String::new()));
    }
}

#[test]
fn a_shared_key_is_made_only_with_the_nodes_own_or_a_tools_and_not_for_a_reader() {
    let cluster = Cluster::start(&[]);
    let derive = |token, key_loc, key_desc| {
        let request = SharedKeyRequest { ephemeral_pubkey: node_id(4).0.into(), key_loc, key_desc };
        let mut signer = SignerClient::new(cluster.connect(1, token));
        let answer = cluster.wait(signer.derive_shared_key(request));
        answer.map(|it| it.shared_key).map_err(|status| status.code())
    };
    let as_admin = |key_loc, key_desc| derive(cluster.admin_token(), key_loc, key_desc);
    let at = |key_family, key_index| Some(KeyLocator { key_family, key_index });
    let described =
        |key_loc, key: &[u8]| Some(KeyDescriptor { key_loc, raw_key_bytes: key.into() });

    let id = cluster.configs[0].keys().unwrap().node_id();
    let theirs = SharedSecret::new(&id.parse().unwrap(), &SecretKey::from_slice(&[5; 32]).unwrap());
    for answer in [as_admin(None, None), as_admin(None, described(at(6, 0), &id.0))] {
        assert_eq!(answer.unwrap(), theirs.secret_bytes());
    }
    for answer in [
        as_admin(at(0, 0), None),
        as_admin(at(9, 0), None),
        as_admin(at(21, -1), None),
        as_admin(at(21, 0), described(at(6, 0), &[])),
        as_admin(None, described(at(21, 0), &id.0)),
        as_admin(None, described(at(6, 1), &[])),
        as_admin(None, described(at(6, 0), &node_id(1).0)),
    ] {
        assert_eq!(answer, Err(tonic::Code::Unimplemented));
    }
    let of_tool = |family, index| as_admin(None, described(at(family, index), &[])).unwrap();
    let all = [of_tool(21, 0), of_tool(21, 1), of_tool(22, 0), theirs.secret_bytes().into()];
    assert_eq!(std::collections::HashSet::from(all.clone()).len(), all.len());
    assert_eq!(as_admin(at(21, 0), None).unwrap(), all[0]);
    let reader = std::fs::read(&cluster.configs[0].files.readonly_token).unwrap();
    assert_eq!(derive(reader, None, None), Err(tonic::Code::PermissionDenied));
}

#[test]
fn a_payment_to_several_addresses_is_bounded_and_never_repeated() {
    let cluster = Cluster::start(&[]);
    let mut negative = paying(2);
    *negative.addr_to_amount.values_mut().next().unwrap() = -1;
    for request in [paying(0), paying(101), negative] {
        let refusal = cluster.wait(cluster.lnd(1).send_many(request)).unwrap_err();
        assert_eq!(refusal.code(), tonic::Code::InvalidArgument);
    }
    let pay = || cluster.wait(cluster.lnd(1).send_many(paying(100)));
    let error = across_a_takeover(&cluster, pay).unwrap_err();
    assert!(error.message().contains("may have taken effect"), "{error}");
    assert_eq!(cluster.world.lock().count("withdraw"), 1);
}

#[test]
fn a_standby_gives_the_state_the_aliases_and_the_cost_of_a_route() {
    let cluster = Cluster::start(&[Stage::Active, Stage::Closed]);
    let mut states = StateClient::new(cluster.connect(1, cluster.admin_token()));
    let mut states = cluster.wait(states.subscribe_state(SubscribeStateRequest {})).unwrap();
    let first = cluster.runtime.block_on(states.message()).unwrap().unwrap();
    assert_eq!(first.state(), WalletState::ServerActive);

    let listed = cluster.wait(cluster.lnd(1).list_aliases(ListAliasesRequest {})).unwrap();
    assert_eq!(listed.alias_maps, [AliasMap { base_scid: scid(0), aliases: vec![u64::MAX] }]);

    let mut router = RouterClient::new(cluster.connect(1, cluster.admin_token()));
    let request =
        RouteFeeRequest { dest: node_id(1).0.into(), amt_sat: 1_000, ..Default::default() };
    let cost = cluster.wait(router.estimate_route_fee(request)).unwrap();
    assert_eq!((cost.routing_fee_msat, cost.time_lock_delay), (0, 580));
}

#[test]
fn a_shop_finds_its_invoice_by_hash_or_by_secret_however_old_it_is() {
    let cluster = Cluster::start(&[]);
    let other = crate::subscriptions::any_invoice();
    let (hash, secret) = (picket_channel::PaymentHash([1; 32]), [2; 32]);
    let mut all = Vec::from_iter((1..=10_002).map(|index| own::Invoice { index, ..other.clone() }));
    (all[1].hash, all[1].secret) = (hash, secret);
    cluster.world.lock().till.invoices = all;
    let shop = crate::macaroons::named(&cluster, "shop invoice").unwrap();
    let look_up = |field: &str, bytes: &[u8]| {
        let query = format!("{field}={}", URL_SAFE.encode(bytes));
        let (status, found) = call(&cluster, &shop, &format!("GET /v2/invoices/lookup?{query}"));
        (status, found["add_index"].as_str().map(str::to_owned))
    };
    for (field, bytes) in [("payment_hash", hash.0), ("payment_addr", secret)] {
        assert_eq!(look_up(field, &bytes), (200, Some("2".into())));
        assert_eq!(look_up(field, &[9; 32]), (404, None));
        assert_eq!(look_up(field, &[9; 31]), (400, None));
    }
    assert_eq!(look_up("set_id", &secret), (404, None));
    assert_eq!(call(&cluster, &shop, "GET /v2/invoices/lookup").0, 400);
}

#[test]
fn a_withdrawal_is_found_by_its_id() {
    let cluster = Cluster::start(&[]);
    let [sent, other, unknown] = [1, 2, 3].map(|version| bitcoin::Transaction {
        version: bitcoin::transaction::Version(version),
        input: vec![bitcoin::TxIn::default()],
        ..bitcoin::constants::genesis_block(Network::Regtest).txdata.remove(0)
    });
    let record = |tx| picket_history::Transaction {
        raw: bitcoin::consensus::serialize(tx),
        kind: picket_history::Kind::Withdrawal,
        amount_sat: -7,
        fee_sat: None,
        own_inputs: Vec::new(),
        own_outputs: Vec::new(),
    };
    cluster.world.lock().accounts.unconfirmed = [&other, &sent, &other].map(record).into();
    let find = |txid: String| {
        call(&cluster, &cluster.admin_token(), &format!("GET /v2/wallet/tx?txid={txid}"))
    };
    let txid = sent.compute_txid().to_string();
    assert_eq!(find(txid.clone()).1["tx_hash"], txid);
    assert_eq!([unknown.compute_txid().to_string(), "zz".into()].map(|it| find(it).0), [404, 400]);
}
