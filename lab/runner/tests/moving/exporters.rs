//! The real exporter on the hub's database, and a stand-in for the states that have no database.

use std::fs;
use std::path::Path;
use std::process::Command;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::SecretKey;
use picket_channel::{Keys, Msat, Preimage, curve};
use picket_import::fixture::{self, Record};
use picket_import::proto::{Receipt, Request, SignedReceipt, Stage};
use picket_lab::executable;
use picket_router::own::NewInvoice;
use prost::Message;

use crate::site::Site;

fn run(program: &str, arguments: &[&Path]) {
    assert!(Command::new(program).args(arguments).status().unwrap().success());
}

/// Unpacks the hub's LND, and returns how to run the exporter on it.
pub fn real(site: &Site) -> Vec<String> {
    let folder = site.folder.path().join("lnd");
    fs::create_dir(&folder).unwrap();
    run("tar", &["-xf".as_ref(), &fixture::path("lnd.tar.xz"), "-C".as_ref(), &folder]);
    let (program, lnd) = (executable("picket-lnd-export").unwrap(), folder.display());
    vec![
        program.display().to_string(),
        format!("--lnddir={lnd}"),
        format!("--wallet-unlock-password-file={lnd}/password"),
        format!("--rpcserver=unix://{lnd}/none"),
        "--only-database".into(),
    ]
}

/// A shell's `script`, in which `"$@"` runs the exporter, and `$PPID` is `picket import`.
pub fn within(script: &str, exporter: &[String]) -> Vec<String> {
    [&["sh", "-c", script, "sh"].map(String::from), exporter].concat()
}

/// Gives out the fixture's `state`, such as `hub.old`, whose peers are all to be found at `peers`.
pub fn stand_in(site: &Site, state: &str, peers: &Site) -> Vec<String> {
    let mut records = site.records(&format!("{state}.state"));
    for record in &mut records {
        if let Record::Peer(peer) = record {
            let addresses = peers.configs[0].peer_addresses();
            peer.addresses = addresses.iter().map(ToString::to_string).collect();
        }
    }
    giving(site, site.records(&format!("{}.keys", state.trim_end_matches(".old"))), records)
}

/// Gives out these exports, and reports whatever mark it is asked for.
pub fn giving(site: &Site, keys: Vec<Record>, state: Vec<Record>) -> Vec<String> {
    let [request, verb, answer] =
        ["request", "verb", "answer"].map(|name| site.folder.path().join(name));
    run("mkfifo", &[&verb, &answer]);
    let script = format!("cat > {request:?}; printf $1 > {verb:?}; cat {answer:?}");
    let Record::NodeKey(node) = &keys[1] else { panic!("the node's key follows the header") };
    let (secret, mut digest) = (SecretKey::from_slice(&node.secret).unwrap(), Vec::new());
    let to = site.configs[0].destination().unwrap();
    let [keys, state] = [keys, state].map(|it| fixture::seal(&fixture::sign(&it, &secret), &to));
    let mut serve = move |verb: &str, request: Request| {
        let stage = match verb {
            "keys" => return keys.clone(),
            "state" => return state.clone(),
            "mark" => {
                digest = request.digest;
                Stage::Marked
            }
            "finish" => Stage::Final,
            _ => Stage::Unmarked,
        };
        let Request { challenge, cluster_id, attempt, .. } = request;
        let (stage, digest) = (stage.into(), digest.clone());
        let receipt = Receipt { challenge, stage, cluster_id, attempt, digest }.encode_to_vec();
        let hash = sha256::Hash::hash(&[b"picket receipt 1\n", &receipt[..]].concat());
        let signature = curve::sign(hash.to_byte_array(), &secret).serialize_compact().into();
        SignedReceipt { receipt, signature }.encode_to_vec()
    };
    std::thread::spawn(move || {
        while let Ok(verb) = fs::read_to_string(&verb) {
            let request = Request::decode(&fs::read(&request).unwrap()[..]).unwrap();
            fs::write(&answer, serve(&verb, request)).unwrap();
        }
    });
    within(&script, &[])
}

/// A new invoice for a hash that LND has paid. The fixture's own have expired.
pub fn paid_invoice(site: &Site) -> String {
    let preimage = site.records("hub.state").into_iter().find_map(|record| match record {
        Record::Paid(paid) => Some(Preimage(paid.preimage.try_into().unwrap())),
        _ => None,
    });
    let invoice = NewInvoice { amount: Some(Msat(1000)), preimage, ..NewInvoice::default() };
    let (payee, unix_s) = (Keys::from_seed(&[1; 32]), picket_history::clock::own_unix_ms() / 1000);
    invoice.sign(&payee, bitcoin::Network::Regtest, unix_s, [0; 32]).unwrap().request
}
