//! `picket splice`, and what is shown of a spliced channel.

use bitcoin::{Amount, SignedAmount};
use picket_api::model::{Snapshot, Splices, Stage, Version};
use picket_api::proto::lnrpc::ChanBackupExportRequest;
use picket_channel::{Feerate, Height, Replaced, ShortChannelId, Side};
use serde_json::json;

use crate::fixture::*;

/// The first channel has been spliced once, and the first of two versions of another is in a block.
fn splice(snapshot: &mut Snapshot) {
    let channel = &mut snapshot.channels[0];
    let replaced = vec![Replaced {
        funding: channel.funding,
        scid: channel.scid.unwrap(),
        until: Height(950),
    }];
    (channel.funding.outpoint, channel.scid) = (funding(7), Some(ShortChannelId(scid(7))));
    let version = |index: u64| Version {
        txid: funding(index).txid,
        initiator: Side::Local,
        capacity: Amount::from_sat(1_050_000),
        change: SignedAmount::from_sat(50_000),
        feerate: Feerate(250 * index as u32),
        may_confirm: true,
        awaits_peer: false,
    };
    let [gained, gained_on_chain] = [-9_000, 41_000].map(SignedAmount::from_sat);
    let (versions, mined) = (vec![version(8), version(9)], Some(funding(8).txid));
    let splices = Splices { replaced, versions, ordered: None, mined, gained, gained_on_chain };
    channel.splices = Some(splices.into());
}

fn spliced() -> Cluster {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().edit = Some(splice);
    cluster
}

#[test]
fn a_pending_splice_is_listed_and_its_amount_moves_with_its_block() {
    let cluster = spliced();
    assert_eq!(cluster.json("channels")[0]["splice"], "confirming");
    let rows = cluster.json("channels --splices");
    let shown = |at: usize| json!([rows[at]["stage"], rows[at]["sat_per_vb"], rows[at]["by"]]);
    assert_eq!(
        [0, 1].map(shown),
        [json!(["confirming", 8.0, "us"]), json!(["replaced", 9.0, "us"])]
    );
    assert_eq!(cluster.json("wallet")[0]["in_channels_sat"], 599_000 + 50_000);
}

#[test]
fn an_old_name_serves_for_everything_but_another_splice() {
    let cluster = spliced();
    cluster.wait(cluster.lnd(0).export_all_channel_backups(ChanBackupExportRequest {})).unwrap();
    for old in [funding(0).to_string(), ShortChannelId(scid(0)).to_string()] {
        cluster.picket(&format!("vouch {old}")).unwrap();
        let refusal = cluster.picket(&format!("splice {old} --out 20000")).unwrap_err();
        assert!(refusal.contains(&format!("is now {}", ShortChannelId(scid(7)))), "{refusal}");
    }
    assert_eq!(cluster.world.lock().count("splice"), 0);
    assert_eq!(
        cluster.json(&format!("splice {} --in 20000", funding(7)))[0]["stage"],
        "unconfirmed"
    );
}

#[test]
fn a_splice_with_a_bad_amount_or_address_does_nothing() {
    let cluster = Cluster::start(&[Stage::Active]);
    let mainnet = bitcoin::Address::p2wsh(bitcoin::Script::new(), bitcoin::Network::Bitcoin);
    for (options, error) in [
        ("--in 0".into(), "from 1 sat"),
        ("--fee-rate 0".into(), "positive number"),
        (format!("--out 5000 --to {mainnet}"), "not an address on regtest"),
    ] {
        let refusal = cluster.picket(&format!("splice {} {options}", funding(0))).unwrap_err();
        assert!(refusal.contains(error), "{refusal}");
    }
    assert_eq!(cluster.world.lock().count("splice"), 0);
}
