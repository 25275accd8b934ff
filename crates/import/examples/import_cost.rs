//! Times the reading and proving of a large node, made of copies of the fixture's channel with `a`.
//!
//! `cargo run --release -p picket-import --example import_cost -- CHANNELS REVOKED_STATES_OF_EACH`

use std::time::Instant;

use anyhow::Result;
use bitcoin::constants::ChainHash;
use bitcoin::hashes::Hash;
use bitcoin::{Amount, OutPoint, Txid};
use lightning::ln::msgs::{AnnouncementSignatures, ChannelAnnouncement};
use picket_channel::commitment::*;
use picket_channel::*;
use picket_gossip::{Announcement, Update};
use picket_import::fixture::{self, Record};
use picket_import::{Census, Destination, Export, ProvedChannel, proto, read_keys};
use rayon::prelude::*;
use tempfile::NamedTempFile;

const CHAIN: ChainHash = ChainHash::REGTEST;
const SEED: [u8; 32] = [7; 32];
const HTLCS_PER_STATE: usize = 4;

/// The channel that is copied, with both of its ends.
struct Original {
    record: proto::Channel,
    proved: ProvedChannel,
    nodes: [Keys; 2],
}

impl Original {
    fn copy(&self, index: u32, states: u64) -> (proto::Channel, proto::Revoked) {
        let (mut record, mut parts) = (self.record.clone(), self.proved.channel.parts().unwrap());
        let old = parts.funding.outpoint;
        let funding = OutPoint::new(Txid::hash(&index.to_be_bytes()), old.vout);
        let [(hub, ours), (peer, theirs)] = self.nodes.clone().map(|node| {
            let (id, secrets) = (node.node_secret(), node.channel(node.imported_key(old).unwrap()));
            (node.with_imported(id, [(funding, secrets.clone())].into()), secrets)
        });
        let scid = ShortChannelId::new(Height(1_000), index, old.vout as u16);
        let secret = |number| theirs.commitment_secret(CommitmentNumber(number));
        let bits = (0..48).rev().filter(|bit| states >> bit & 1 == 1);
        let roots =
            Vec::from_iter(bits.map(|bit| secret((states >> bit << bit) - 1).secret_bytes()));
        (parts.funding.outpoint, parts.scid) = (funding, scid);
        parts.revocations = Revocations::of(CommitmentNumber(states), roots.clone()).unwrap();
        [parts.point, parts.next_point] =
            [states, states + 1].map(|it| curve::public_key(&secret(it)).into());
        let (terms, keyring) =
            (parts.terms.clone(), Keyring::new(&parts.terms, &parts.funding, &ours));
        let contents = self.proved.channel.contents_of(Side::Local, parts.local_number).unwrap();
        let point = curve::public_key(&ours.commitment_secret(parts.local_number));
        let unsigned = Commitment::derive(&terms, &keyring, &contents, point).transaction;
        parts.signature = curve::sign(funding_digest(&parts.funding, &unsigned), &theirs.funding);
        let channel = Channel::imported(&hub, parts.clone()).unwrap();

        record.terms.as_mut().unwrap().funding = Some(funding.into());
        (record.scid, record.aliases, record.remote_number) = (scid.0, Vec::new(), states);
        record.signature = parts.signature.serialize_compact().into();
        (record.point, record.next_point) = (parts.point.0.into(), parts.next_point.0.into());
        record.roots = roots.iter().map(Vec::from).collect();
        let signed =
            Announcement::of(&channel, &hub, CHAIN).unwrap().signatures(&peer, channel.id());
        let signed: AnnouncementSignatures = read(&signed[2..]).unwrap();
        record.announcement = encode(&ChannelAnnouncement {
            node_signature_1: signed.node_signature,
            node_signature_2: signed.node_signature,
            bitcoin_signature_1: signed.bitcoin_signature,
            bitcoin_signature_2: signed.bitcoin_signature,
            ..read(&record.announcement).unwrap()
        })
        .split_off(2);
        let update = Update { scid, ..self.proved.update.unwrap() };
        record.local_update = update.sign(&hub, CHAIN, peer.node_id()).split_off(2);
        record.remote_update = update.sign(&peer, CHAIN, hub.node_id()).split_off(2);

        let evidence = record.evidence.as_mut().unwrap();
        [evidence.local_txid, evidence.remote_txid] = [Side::Local, Side::Remote]
            .map(|side| channel.commitment_id(&keyring, side)[..].into());
        evidence.next_revocation_number = states;
        evidence.last_peer_secret = secret(states - 1)[..].into();
        let next = evidence.next.as_mut().unwrap();
        let (amount, expiry) = (Msat(next.amount_msat), Height(next.expiry));
        let (direction, hash) = (Direction::Outgoing, PaymentHash([0; 32]));
        let htlc = Htlc { direction, id: HtlcId(0), amount, hash, expiry };
        next.txid = channel.next_commitment_id(&keyring, htlc).unwrap()[..].into();

        let (commitments, rows) = history(&channel, &keyring);
        let (terms, roots) = (record.terms.clone(), record.roots.clone());
        (record, proto::Revoked { terms, first: 0, commitments, roots, rows })
    }
}

/// Every revoked commitment has the same few HTLCs.
fn history(
    channel: &Channel,
    keyring: &Keyring,
) -> (Vec<proto::RevokedCommitment>, Vec<proto::RetiredHtlc>) {
    let (last, sat) = (channel.remote_number().0 - 1, 50_000);
    let (amount, direction) = (Amount::from_sat(sat), Direction::Outgoing);
    let range = [0, last].map(CommitmentNumber);
    let htlc = RetiredHtlc {
        direction,
        hash160: [0; 20],
        expiry: Height(0),
        first: range[0],
        last: range[1],
    };
    let commitment = |number| {
        let secret = channel.revocation_secret(number).unwrap();
        let built = RevokedCommitment::new(channel.terms(), keyring, number, &secret);
        proto::RevokedCommitment {
            txid: built.txid(amount, amount, &[(&htlc, amount); HTLCS_PER_STATE])[..].into(),
            htlcs: vec![proto::HtlcOutput { row: 0, amount_sat: sat }; HTLCS_PER_STATE],
            amounts: Some(proto::Amounts { ours_sat: sat, theirs_sat: sat }),
            scripts_hash: Vec::new(),
        }
    };
    let row = proto::RetiredHtlc { hash160: vec![0; 20], last, ..Default::default() };
    ((0..=last).map(CommitmentNumber).map(commitment).collect(), vec![row])
}

fn timed<T>(what: &str, work: impl FnOnce() -> T) -> T {
    let (began, result) = (Instant::now(), work());
    println!("{what}: {:.3} s", began.elapsed().as_secs_f64());
    result
}

fn main() -> Result<()> {
    let argument =
        |index, default| std::env::args().nth(index).map_or(Ok(default), |it| it.parse());
    let (channels, states): (u32, u32) = (argument(1, 4_000)?, argument(2, 100)?);
    let (to, file) = (Destination::new(&[1; 32], "cluster", CHAIN), NamedTempFile::new()?);
    let nodes = ["hub", "a"].map(|node| fixture::keys(node, &SEED, &to));
    let (mut census, peer) = (fixture::census(), nodes[1].node_id());
    let parsed = |census: &_| Census::parse(&fixture::census_file(census));
    std::fs::write(&file, fixture::export("hub.state", &to))?;
    let all = Export::open(file.path(), &to, &nodes[0])?.prove(&parsed(&census)?, !0)?.channels;
    let proved = all.into_iter().find(|it| it.channel.peer() == peer).unwrap();

    let funding = Some(proved.channel.funding().outpoint.into());
    let is_it = |terms: &Option<proto::Terms>| terms.as_ref().unwrap().funding == funding;
    let [mut keys, mut state] = ["hub.keys", "hub.state"].map(|it| fixture::records(it, &to));
    let (mut secrets, mut record) = Default::default();
    for found in keys.drain(2..).chain(state.drain(1..)) {
        match found {
            Record::ChannelKeys(it) if it.funding == funding => secrets = it,
            Record::Channel(it) if is_it(&it.terms) => record = it,
            _ => {}
        }
    }
    let seen = census.channels.drain(..).find(|it| is_it(&it.terms)).unwrap();
    let original = Original { record, proved, nodes };
    let copies = (0..channels).into_par_iter().map(|index| original.copy(index, states.into()));
    let (copies, revoked): (Vec<_>, Vec<_>) = copies.unzip();
    for copy in copies {
        let (terms, funding) = (copy.terms.clone(), copy.terms.clone().unwrap().funding);
        keys.push(Record::ChannelKeys(proto::ChannelKeys { funding, ..secrets.clone() }));
        census.channels.push(proto::CensusChannel { terms, scid: copy.scid, ..seen });
        state.push(Record::Channel(copy));
    }
    state.extend(revoked.into_iter().map(Record::Revoked));
    let node_secret = original.nodes[0].node_secret();
    let [keys, state] =
        [keys, state].map(|it| fixture::seal(&fixture::sign(&it, &node_secret), &to));
    std::fs::write(&file, &state)?;

    println!(
        "{channels} channels of {states} revoked states: {} + {} bytes",
        keys.len(),
        state.len()
    );
    let keys = timed("keys", || read_keys(&keys[..], &to, Keys::from_seed(&SEED)))?;
    let export = timed("envelope", || Export::open(file.path(), &to, &keys))?;
    let proved = timed("channels", || anyhow::Ok(export.prove(&parsed(&census)?, !0)?))?;
    let past = timed("history", || export.history().collect::<Result<Vec<_>>>())?;
    assert_eq!([proved.channels.len(), past.len()], [channels as usize; 2]);
    Ok(())
}
