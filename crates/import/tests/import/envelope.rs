//! What is refused before any record is believed.

use bitcoin::constants::ChainHash;
use picket_channel::Keys;
use picket_import::fixture::{Record, seal, sign};
use picket_import::{Destination, Header, Kind, proto, read_keys};

use crate::{SEED, destination};

fn node() -> Keys {
    Keys::from_seed(&[3; 32])
}

fn text(change: impl FnOnce(&mut Header, &mut Vec<Record>)) -> Vec<u8> {
    let mut header = Header {
        kind: Kind::Keys.into(),
        genesis_hash: ChainHash::REGTEST.to_bytes().into(),
        node_id: node().node_id().0.into(),
        cluster_id: destination().cluster_id,
        ..Header::default()
    };
    let secret = node().node_secret();
    let mut records = vec![Record::NodeKey(proto::NodeKey { secret: secret[..].into() })];
    change(&mut header, &mut records);
    records.insert(0, Record::Header(header));
    sign(&records, &secret)
}

fn read(file: &[u8]) -> Result<Keys, String> {
    read_keys(file, &destination(), Keys::from_seed(&SEED)).map_err(|error| format!("{error:#}"))
}

#[test]
fn each_fault_of_the_envelope_is_named() {
    let (sound, sealed) = (text(|_, _| ()), |text: &[u8]| seal(text, &destination()));
    assert_eq!(read(&sealed(&sound)).unwrap().node_id(), node().node_id());

    let other_key = Record::NodeKey(proto::NodeKey { secret: vec![9; 32] });
    let stranger = Keys::from_seed(&SEED).node_id().0;
    let texts = [
        ([b"picket export 2\n", &sound[16..]].concat(), "another version"),
        ([b"picket census 1\n", &sound[16..]].concat(), "not an export"),
        ([&sound[..16], &[0x81, 0x80, 0x80, 0x08]].concat(), "larger than 16 MiB"),
        ([&sound[..16], &[0xff; 11]].concat(), "larger than 16 MiB"),
        ([&sound[..16], &[2, 15 << 3 | 2, 0]].concat(), "something unknown"),
        ([&sound[..16], &[4, 1 << 3 | 2, 2, 15 << 3, 1]].concat(), "something unknown"),
        (sound[..sound.len() - 1].into(), "cut short"),
        ([&sound[..], &[0]].concat(), "more follows its end"),
        (text(|header, _| header.cluster_id.push(0)), "another cluster"),
        (text(|header, _| header.genesis_hash.reverse()), "another network"),
        (text(|header, _| header.kind = 4), "does not belong"),
        (text(|header, _| header.node_id = stranger.into()), "has not signed it"),
        (text(|_, records| records.clear()), "no export of keys"),
        (text(|_, records| records.push(other_key.clone())), "out of order"),
        (text(|_, records| records.push(Record::Paid(Default::default()))), "does not belong"),
        (text(|_, records| records[0] = other_key.clone()), "does not give its id"),
    ];
    let elsewhere = Destination::new(&[2; 32], "cluster", ChainHash::REGTEST);
    let files = [
        (seal(&sound, &elsewhere), "another cluster"),
        (sound.clone(), "not an export"),
        (Vec::new(), "not an export"),
        (sealed(&sound).split_last().unwrap().1.into(), "damaged or cut short"),
    ];
    for (file, expected) in texts.map(|(text, it)| (sealed(&text), it)).into_iter().chain(files) {
        let refusal = read(&file).err().unwrap_or_default();
        assert!(refusal.contains(expected), "{refusal:?} lacks {expected:?}");
    }
}

/// Anybody can encrypt to the cluster.
#[test]
fn no_byte_can_change_without_the_nodes_key() {
    let sound = text(|_, _| ());
    for index in 0..sound.len() {
        let mut text = sound.clone();
        text[index] ^= 1;
        assert!(read(&seal(&text, &destination())).is_err(), "byte {index}");
    }
}
