//! Those of BOLT 4.

use std::sync::Arc;

use bitcoin::secp256k1::PublicKey;

use super::*;
use crate::Path;
use crate::blinding::PathKey;
use crate::extras::{ATTRIBUTION, FULFILLMENT_PAYLOAD};
use crate::onion::{Peeled, SharedSecret};
use crate::reply::Reply;

fn json(name: &str) -> Value {
    serde_json::from_str(&load(name)).unwrap()
}

fn secret_key(hex: &Value) -> SecretKey {
    SecretKey::from_slice(&bytes::<32>(string(hex))).unwrap()
}

fn point(hex: &Value) -> Point {
    Point(bytes(string(hex)))
}

fn htlc(vector: &Value, onion: &Value, amount: Msat, expiry: Height) -> AddHtlc {
    AddHtlc {
        channel_id: ChannelId::ALL,
        id: HtlcId(0),
        amount,
        hash: PaymentHash(bytes(string(&vector["generate"]["associated_data"]))),
        expiry,
        onion: Arc::new(Onion(bytes(string(onion)))),
        onion_key: None,
        path_key: None,
        signals: Default::default(),
    }
}

/// The outgoing channel, amount and expiry.
type Forwarded = Result<(u64, u64, u32), Failure>;

/// Has a node read `add`, and makes that the HTLC which it passes on.
fn forward(secret: &Value, add: &mut AddHtlc) -> (Forwarded, Option<Blinding>) {
    let env = Env {
        keys: &Keys::from_seed(&[0; 32]),
        limits: &Limits::default(),
        chain_hash: bitcoin::constants::ChainHash::REGTEST,
        height: Height(7),
        feerate: Feerate::FLOOR,
        least_feerate: Feerate::FLOOR,
        peak_feerate: Feerate::FLOOR,
        max_onions: usize::MAX,
        consent: &|_, _| Ok(()),
        close_script: bitcoin::Script::new(),
        level: picket_format::Level::THREE,
        unix_ms: 0,
        may_pay: &|_| true,
        channel_with: &|_| None,
    };
    add.onion_key = PublicKey::from_slice(&add.onion.0[1..34]).ok();
    let Peeled { route, blinding, .. } = onion::peel(&secret_key(secret), add, None, &env);
    add.path_key = blinding.as_ref().and_then(|it| it.next_key?.parse());
    let route = match route {
        Route::Forward { scid, amount, expiry, onion } => {
            (add.amount, add.expiry, add.onion) = (amount, expiry, onion);
            Ok((scid.0, amount.0, expiry.0))
        }
        Route::Receive { .. } | Route::Keysend { .. } => {
            panic!("the vector's payment secret is not ours")
        }
        Route::Reject(failure) => Err(failure),
    };
    (route, blinding)
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn each_hop_peels_the_test_onion() {
    let vector = json("bolt04-onion-test.json");
    let mut add = htlc(&vector, &vector["onion"], Msat(10_000), Height(0));
    let secrets = vector["decode"].as_array().unwrap().iter();
    let routes = Vec::from_iter(secrets.map(|secret| forward(secret, &mut add).0));
    let hops = [(1, 15_000, 1_500), (2, 14_000, 1_400), (3, 12_500, 1_250), (4, 10_000, 1_000)];
    assert_eq!(routes[..4], hops.map(Ok));
    assert_eq!(routes[4], Err(FailureCode::IncorrectPaymentDetails(add.amount, Height(7)).into()));
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn a_failure_wrapped_by_each_hop_matches_the_test_packet() {
    let text = load("bolt04-onion-error-test.json");
    let vector: Value = serde_json::from_str(&text).unwrap();
    let mut failure = Failure::Local(FailureCode::TemporaryNodeFailure);
    for hop in vector["generate"]["hops"].as_array().unwrap().iter().rev() {
        let secret = SharedSecret(bytes(string(&hop["hop_shared_secret"])));
        failure = Failure::Downstream(failure.wrap(&secret));
    }
    assert_eq!(failure, Failure::Downstream(hex::decode(string(&vector["errorpacket"])).unwrap()));
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn each_hop_forwards_the_blinded_payment() {
    let vector = json("bolt04-blinded-payment-onion-test.json");
    let hops = vector["decrypt"]["hops"].as_array().unwrap();
    let mut add = htlc(&vector, &hops[0]["onion"], Msat(110_125), Height(749_150));
    let forwards = [
        (10, 110_125, 749_150),
        (1, 100_125, 749_100),
        (2, 100_010, 749_025),
        (3, 100_000, 749_000),
    ];
    for (pair, expected) in hops.windows(2).zip(forwards) {
        assert_eq!(forward(&pair[0]["node_privkey"], &mut add).0, Ok(expected));
        assert_eq!(add.path_key.map(Point::from), pair[0].get("next_path_key").map(point));
        assert_eq!(add.onion.0, bytes(string(&pair[1]["onion"])));
    }
    let (route, blinding) = forward(&hops[4]["node_privkey"], &mut add);
    assert_eq!(route, Err(blinding.expect("the payee reads the onion").failure()));
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn each_hop_unblinds_its_part_of_the_test_path() {
    let vector = json("bolt04-route-blinding-test.json");
    for hop in vector["unblind"]["hops"].as_array().unwrap() {
        let secret = secret_key(&hop["node_privkey"]);
        let key = PathKey::new(point(&hop["path_key"]).key(), &secret);
        assert_eq!(key.blind(&secret), secret_key(&hop["blinded_privkey"]));
        assert_eq!(key.next(), point(&hop["next_path_key"]).parse());
        let all = vector["route"]["hops"].as_array().unwrap().iter();
        let opened =
            all.filter_map(|it| key.open(&hex::decode(string(&it["encrypted_data"])).unwrap()));
        assert_eq!(Vec::from_iter(opened.map(hex::encode)), [string(&hop["decrypted_data"])]);
    }
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn attribution_data_matches_at_each_hop_of_a_failure_and_of_both_successes() {
    let text = load("bolt04-attribution.md").replace(":\n", ": ");
    let all = |name: &str| Vec::from_iter(fields(&text, name).map(|it| hex::decode(it).unwrap()));
    let equations = text.replace(" = ", ": ");
    let mut failure =
        Failure::Downstream(hex::decode(field(&equations, "raw_error_packet")).unwrap());
    let secrets =
        Vec::from_iter(fields(&equations, "shared_secret").map(|it| SharedSecret(bytes(it))));
    let [mut failed, mut paid, mut with_payload] = Default::default();
    for (node, hold) in (0..5).rev().zip(1..) {
        let reply = |received| Reply { secret: &secrets[hold], hold: Some(hold as u32), received };
        let (packet, extras) = reply(&failed).failure(&failure);
        assert_eq!(packet, all(&format!("error packet for node {node}"))[0]);
        failure = Failure::Downstream(packet);
        [failed, paid, with_payload] =
            [extras, reply(&paid).fulfillment(), reply(&with_payload).fulfillment()];
        let data = all(&format!("attribution data for node {node}"));
        assert_eq!(
            [&failed, &paid, &with_payload].map(|it| it.get(ATTRIBUTION).unwrap()),
            data[..]
        );
        let payload = &all(&format!("fulfillment payload for node {node}"))[0];
        let whole = Extras::new([(ATTRIBUTION, &data[2][..]), (FULFILLMENT_PAYLOAD, payload)]);
        // The payload begins at the payee.
        assert!(node == 4 || with_payload == whole);
        with_payload = whole;
    }
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn a_payment_of_ours_reaches_the_payee_from_each_node_of_the_test_path() {
    let vector = json("bolt04-blinded-payment-onion-test.json");
    let route = &vector["generate"]["blinded_route"];
    let mut field = format!(
        "{:08x}{:08x}{:04x}{:036x}{}04",
        10_100,
        251,
        150,
        0,
        string(&route["first_path_key"])
    );
    for (index, hop) in route["hops"].as_array().unwrap().iter().enumerate() {
        let node = if index == 0 { &route["first_node_id"] } else { &hop["blinded_node_id"] };
        let data = string(&hop["encrypted_data"]);
        field += &format!("{}{:02x}{data}", string(node), data.len() / 2);
    }
    let mut blinded = BlindedPath::read(&hex::decode(field).unwrap());
    let nodes = &vector["decrypt"]["hops"].as_array().unwrap()[1..];
    let secret = |index: usize| secret_key(&nodes[index]["node_privkey"]);
    let (total, tip) = (Msat(100_000), Height(749_000));
    for first in 0..4 {
        let (path, scid) = (blinded.unwrap(), ShortChannelId(1));
        let Toll { base_msat, rate_ppm, expiry_delta } = path.toll;
        let (amount, expiry) =
            (total + Msat((base_msat + rate_ppm / 10).into()), tip.plus(expiry_delta.into()));
        let hop = Hop { node: path.introduction(), scid, amount, expiry };
        let hops = vec![hop, Hop { amount: total, expiry: tip, ..hop }];
        let mut add = htlc(&vector, &nodes[0]["onion"], amount, expiry);
        add.onion = Path { hops, total, ..Default::default() }
            .seal_to(Some(&path), add.hash, [1; 32])
            .unwrap()
            .onion;
        let read = nodes[first..].iter().map(|node| forward(&node["node_privkey"], &mut add).1);
        // The last time the payee is the introduction node, and no blinded hop.
        assert_eq!(read.flatten().count(), if first == 3 { 0 } else { 4 - first });
        assert!((total..total + Msat(3)).contains(&add.amount) && add.expiry == tip);
        blinded =
            path.without_us(&secret(first), |_| Some(curve::public_key(&secret(first + 1)).into()));
    }
    assert_eq!(blinded, None);
}
