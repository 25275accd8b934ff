//! The BOLTs' test vectors, read from `../shared/bolt-vectors` beside the repository. `make test`
//! runs them where that folder exists, and CI requires it.

mod onions;

use std::path::Path;

use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::secp256k1::SecretKey;
use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::{Amount, OutPoint, Transaction};
use serde_json::Value;

use crate::channel::{sign_commitment, verify_commitment};
use crate::commitment::{
    Commitment, CommitmentKeys, Contents, Htlc, Keyring, funding_digest, with_signatures,
};
use crate::revocations::Revocations;
use crate::*;

const BOLT_3: &str = "bolt03-appendices-b-to-f.md";

fn load(name: &str) -> String {
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../shared/bolt-vectors").join(name);
    std::fs::read_to_string(&path).unwrap_or_else(|error| panic!("{}: {error}", path.display()))
}

/// What follows `name: ` on each line that has it.
fn fields<'a>(text: &'a str, name: &'a str) -> impl Iterator<Item = &'a str> {
    let value = move |line: &'a str| line.strip_prefix(name)?.strip_prefix(": ");
    text.lines().map(|line| line.trim().trim_start_matches("INTERNAL: ")).filter_map(value)
}

fn field<'a>(text: &'a str, name: &'a str) -> &'a str {
    fields(text, name).next().unwrap_or_else(|| panic!("the vectors have no {name}"))
}

fn bytes<const LENGTH: usize>(text: &str) -> [u8; LENGTH] {
    *hex::decode(text.trim_start_matches("0x")).unwrap().first_chunk().unwrap()
}

fn string(value: &Value) -> &str {
    value.as_str().unwrap()
}

/// The channel of appendix C, as its `remote` side sees it. That is the side whose keys the
/// appendix gives in full, and whose signatures the vectors list.
fn signing_side(text: &str, dust_limit: u64) -> (Terms, Funding, ChannelSecrets) {
    let secret = |name| SecretKey::from_slice(&bytes::<32>(field(text, name))).unwrap();
    let side = |funding, payment| ChannelSecrets {
        funding: secret(funding),
        revocation_base: secret("remote_revocation_basepoint_secret"),
        payment: secret(payment),
        delayed_payment_base: secret("local_delayed_payment_basepoint_secret"),
        htlc_base: secret(payment),
        commitment_seed: [0; 32],
    };
    let party = |secrets: &ChannelSecrets| Party {
        keys: secrets.public_keys().1,
        dust_limit: Amount::from_sat(dust_limit),
        reserve: Amount::ZERO,
        delay: field(text, "local_delay").parse().unwrap(),
        htlc_minimum: Msat::ZERO,
        max_accepted_htlcs: 483,
        max_in_flight: Msat(u64::MAX),
        upfront_script: None,
    };
    let ours = side("remote_funding_privkey", "remote_payment_basepoint_secret");
    let theirs = side("local_funding_privkey", "local_payment_basepoint_secret");
    let funding = Funding {
        outpoint: OutPoint::new(field(text, "funding_tx_id").parse().unwrap(), 0),
        capacity: Amount::from_sat(field(text, "funding_amount_satoshi").parse().unwrap()),
        local_key: ours.public_keys().0,
        remote_key: theirs.public_keys().0,
    };
    let terms = Terms {
        id: ChannelId::of_funding(funding.outpoint),
        first_capacity: funding.capacity,
        funder: Side::Remote,
        pushed: Msat::ZERO,
        public: false,
        alias_only: false,
        minimum_depth: 1,
        local: party(&ours),
        remote: party(&theirs),
    };
    (terms, funding, ours)
}

fn appendix_htlc(text: &str, index: u64) -> Htlc {
    let get = |name| field(text, &format!("htlc {index} {name}")).to_owned();
    let is_ours = get("direction") == "remote->local";
    Htlc {
        direction: if is_ours { Direction::Outgoing } else { Direction::Incoming },
        id: HtlcId(index),
        amount: Msat(get("amount_msat").parse().unwrap()),
        hash: Preimage(bytes(&get("payment_preimage"))).hash(),
        expiry: Height(get("expiry").parse().unwrap()),
    }
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn anchor_commitments_and_their_signatures_match_appendix_f() {
    let text = load(BOLT_3);
    let json = text.split("```yaml").nth(1).and_then(|rest| rest.split("```").next()).unwrap();
    let cases: Vec<Value> = serde_json::from_str(json).unwrap();
    assert!(cases.len() >= 9);
    for case in cases {
        let (name, number) = (string(&case["Name"]), |key: &str| case[key].as_u64().unwrap());
        let (terms, funding, secrets) = signing_side(&text, number("DustLimitSatoshis"));
        let htlcs: &[u64] = match case["UseTestHtlcs"].as_bool().unwrap() {
            true if name.contains("same amount") => &[1, 5, 6],
            true => &[0, 1, 2, 3, 4],
            false => &[],
        };
        let htlcs: Vec<_> = htlcs.iter().map(|&index| appendix_htlc(&text, index)).collect();
        let contents = Contents {
            owner: Side::Remote,
            number: CommitmentNumber(field(&text, "commitment_number").parse().unwrap()),
            feerate: Feerate(number("FeePerKw") as u32),
            local: Msat(number("RemoteBalance")),
            remote: Msat(number("LocalBalance")),
            htlcs,
        };
        let point = Point(bytes(field(&text, "local_per_commitment_point"))).key();
        let keyring = Keyring::new(&terms, &funding, &secrets);
        let commitment = Commitment::derive(&terms, &keyring, &contents, point);
        let (ours, htlc_signatures) = sign_commitment(&terms, &keyring, &commitment);

        let funder_key = SecretKey::from_slice(&bytes::<32>(field(&text, "local_funding_privkey")));
        let unsigned = commitment.transaction.clone();
        let theirs = curve::sign(funding_digest(&funding, &unsigned), &funder_key.unwrap());
        let signed = with_signatures(&funding, unsigned, ours, theirs);
        assert_eq!(serialize_hex(&signed), string(&case["ExpectedCommitmentTxHex"]), "{name}");
        assert_eq!(terms.commitment_number(&signed), Some(contents.number));

        let expected = case["HtlcDescs"].as_array().unwrap();
        assert_eq!(expected.len(), commitment.htlcs.len(), "{name}");
        for ((output, signature), expected) in
            commitment.htlcs.iter().zip(&htlc_signatures).zip(expected)
        {
            let spend: Transaction = deserialize_hex(string(&expected["ResolutionTxHex"])).unwrap();
            assert_eq!(commitment.htlc_transaction(output).compute_txid(), spend.compute_txid());
            assert_eq!(spend.input[0].witness.last(), Some(output.script.as_bytes()));
            assert_eq!(*signature, string(&expected["RemoteSigHex"]).parse::<Signature>().unwrap());
        }

        // The other side builds the same transaction from the same keys, and accepts them all.
        let (local, remote) = (terms.remote.clone(), terms.local.clone());
        let mirrored = Terms { funder: Side::Local, local, remote, ..terms };
        let funding =
            Funding { local_key: funding.remote_key, remote_key: funding.local_key, ..funding };
        let keyring = Keyring::new(&mirrored, &funding, &secrets);
        verify_commitment(&keyring, &commitment, &ours, &htlc_signatures).unwrap();
    }
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn an_onion_message_is_peeled_hop_by_hop() {
    use crate::onion_message::peel;
    let text = load("bolt04-blinded-onion-message-onion-test.json");
    let vector: serde_json::Value = serde_json::from_str(&text).unwrap();
    let hops = vector["decrypt"]["hops"].as_array().unwrap();
    let part = |hop: usize, name: &str| hex::decode(hops[hop][name].as_str().unwrap()).unwrap();
    let peeled = |hop| {
        let secret = SecretKey::from_slice(&part(hop, "privkey")).unwrap();
        peel(secret, &part(hop, "onion_message")[2..])
    };
    for hop in 0..3 {
        let next = Next::Node(crate::Point(part(hop, "next_node_id").try_into().unwrap()));
        assert_eq!(peeled(hop), Some((next, part(hop + 1, "onion_message"))));
    }
    assert_eq!(peeled(3), None, "it ends there");
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn the_secret_store_matches_appendix_d() {
    let text = load(BOLT_3);
    let section =
        text.split("## Storage Tests").nth(1).unwrap().split("# Appendix E").next().unwrap();
    let cases: Vec<_> = section.split("name: ").skip(1).collect();
    assert!(cases.len() >= 9);
    for case in cases {
        let (mut store, mut stored) = (Revocations::default(), Vec::new());
        for (secret, verdict) in fields(case, "secret").map(bytes).zip(fields(case, "output")) {
            assert_eq!(store.accepts(&secret), verdict == "OK", "{case}");
            if verdict == "OK" {
                store.push(secret);
                stored.push(secret);
            }
            let derived = (0..).map_while(|number| store.get(CommitmentNumber(number)));
            assert_eq!(derived.map(|key| key.secret_bytes()).collect::<Vec<_>>(), stored);
        }
    }
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn a_keyring_gives_the_same_commitment_secrets_near_and_far() {
    let text = load(BOLT_3);
    let (terms, funding, mut secrets) = signing_side(&text, 546);
    secrets.commitment_seed = [7; 32];
    let numbers = (0..130).chain(4_090..4_100).map(CommitmentNumber).chain([CommitmentNumber::MAX]);
    for near in numbers.clone() {
        let keyring = Keyring::near(&terms, &funding, &secrets, near);
        assert!(keyring.is_near(near));
        for number in numbers.clone() {
            assert_eq!(keyring.commitment_secret(number), secrets.commitment_secret(number));
        }
    }
}

#[test]
#[ignore = "needs ../shared/bolt-vectors"]
fn keys_derived_from_either_sides_secrets_match_appendix_e() {
    let text = load(BOLT_3);
    let (mut terms, funding, mut secrets) = signing_side(&text, 546);
    let base = SecretKey::from_slice(&bytes::<32>(field(&text, "base_secret"))).unwrap();
    (secrets.revocation_base, secrets.htlc_base, secrets.delayed_payment_base) = (base, base, base);
    (terms.local.keys, terms.remote.keys) = (secrets.public_keys().1, secrets.public_keys().1);
    // The secret with index 0 is the seed itself.
    secrets.commitment_seed = bytes(field(&text, "per_commitment_secret"));
    let key = |name| Point(bytes(field(&text, name))).key();
    let point = key("per_commitment_point");
    let keyring = Keyring::new(&terms, &funding, &secrets);
    for keys in [
        CommitmentKeys::local(&keyring, CommitmentNumber::MAX, point, true),
        CommitmentKeys::remote(&keyring, point, true),
    ] {
        let htlc = keys.htlc.unwrap();
        assert_eq!([keys.delayed, htlc.owner, htlc.other], [key("localpubkey"); 3]);
        assert_eq!(keys.revocation, key("revocationpubkey"));
    }
}
