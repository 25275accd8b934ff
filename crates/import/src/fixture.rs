//! For tests: the exports of a small real node, and a writer that seals them for any cluster.

use std::path::PathBuf;

use bitcoin::secp256k1::SecretKey;
use picket_channel::{Keys, curve};
use prost::Message;

use crate::frames::{FIRST_LINE, Tally};
pub use crate::proto::record::Record;
use crate::{Destination, census, fields, proto, read_keys};

/// The format's descriptors.
pub const DESCRIPTORS: &[u8] = include_bytes!(concat!(env!("OUT_DIR"), "/protos.bin"));

/// Where the fixture keeps a file, such as `hub.census`.
pub fn path(name: &str) -> PathBuf {
    [env!("CARGO_MANIFEST_DIR"), "fixtures", name].into_iter().collect()
}

/// That file's contents. The exports are not encrypted.
pub fn bytes(name: &str) -> Vec<u8> {
    std::fs::read(path(name)).unwrap_or_else(|error| panic!("{name}: {error}"))
}

/// The records of an export such as `hub.state`, without its end, and addressed to `destination`.
pub fn records(name: &str, destination: &Destination) -> Vec<Record> {
    let whole = bytes(name);
    let mut rest = whole.strip_prefix(FIRST_LINE).unwrap();
    let next = || match proto::Record::decode_length_delimited(&mut rest).unwrap().record? {
        Record::End(_) => None,
        Record::Header(header) => {
            let cluster_id = destination.cluster_id.clone();
            Some(Record::Header(proto::Header { cluster_id, ..header }))
        }
        other => Some(other),
    };
    std::iter::from_fn(next).collect()
}

/// The key of `node`, which is `hub`, `a` or `b`.
pub fn node_secret(node: &str, destination: &Destination) -> SecretKey {
    match &records(&format!("{node}.keys"), destination)[1] {
        Record::NodeKey(key) => fields::secret(&key.secret).unwrap(),
        _ => panic!("the node's key follows the header"),
    }
}

/// An export such as `hub.keys`, as the exporter would write it for `destination`.
pub fn export(name: &str, destination: &Destination) -> Vec<u8> {
    let secret = node_secret(name.split_once('.').unwrap().0, destination);
    seal(&sign(&records(name, destination), &secret), destination)
}

/// The keys of a cluster with `seed` into which `node` has moved.
pub fn keys(node: &str, seed: &[u8; 32], destination: &Destination) -> Keys {
    let file = export(&format!("{node}.keys"), destination);
    read_keys(&file[..], destination, Keys::from_seed(seed)).unwrap()
}

/// The text of an export with these records, and an end that agrees with them.
pub fn sign(records: &[Record], node_secret: &SecretKey) -> Vec<u8> {
    let frame = |record| proto::Record { record: Some(record) }.encode_length_delimited_to_vec();
    let (mut text, mut tally) = (FIRST_LINE.to_vec(), Tally::new());
    for record in records {
        let frame = frame(record.clone());
        tally.add(record, &frame);
        text.extend(frame);
    }
    let signature = curve::sign(tally.signed(), node_secret).serialize_compact().into();
    let end = proto::End { records: tally.records, digest: tally.digest().into(), signature };
    [text, frame(Record::End(end))].concat()
}

/// Encrypts that text.
pub fn seal(text: &[u8], destination: &Destination) -> Vec<u8> {
    age::encrypt(&destination.recipient(), text).unwrap()
}

/// The hub's census.
pub fn census() -> proto::Census {
    Message::decode(&bytes("hub.census")[census::FIRST_LINE.len()..]).unwrap()
}

/// The file of a census.
pub fn census_file(census: &proto::Census) -> Vec<u8> {
    [&census::FIRST_LINE[..], &census.encode_to_vec()].concat()
}
