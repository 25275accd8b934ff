//! `picket splice`, and what is shown of a spliced channel.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, SignedAmount, Txid};
use picket_api::model::{Snapshot, Splices, Stage, Version};
use picket_api::proto::lnrpc::*;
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
        is_spoilt: false,
    };
    let [gained, gained_on_chain] = [-9_000, 41_000].map(SignedAmount::from_sat);
    let (versions, mined) = (vec![version(8), version(9)], Some(funding(8).txid));
    let splices = Splices { replaced, versions, ordered: None, mined, gained, gained_on_chain };
    channel.splices = Some(splices.into());
}

fn pending(snapshot: &mut Snapshot) -> &mut Splices {
    splice(snapshot);
    snapshot.channels[0].splices.as_mut().unwrap()
}

fn spliced() -> Cluster {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().edit = Some(splice);
    cluster
}

#[test]
fn a_pending_splice_is_listed() {
    let cluster = spliced();
    assert_eq!(cluster.json("channels")[0]["splice"], "confirming");
    let rows = cluster.json("channels --splices");
    let shown = |at: usize| json!([rows[at]["stage"], rows[at]["sat_per_vb"], rows[at]["by"]]);
    assert_eq!(
        [0, 1].map(shown),
        [json!(["confirming", 8.0, "us"]), json!(["replaced", 9.0, "us"])]
    );
    assert_eq!(cluster.json("wallet")[0]["in_channels_sat"], 599_000);
}

#[test]
fn lnds_balance_has_what_a_splice_adds_as_pending_and_lacks_what_a_mined_one_takes() {
    let balance = |edit: fn(&mut Snapshot)| {
        let cluster = Cluster::start(&[Stage::Active]);
        cluster.world.lock().edit = Some(edit);
        let it = cluster.wait(cluster.lnd(0).channel_balance(ChannelBalanceRequest {})).unwrap();
        [it.balance, it.pending_open_balance]
    };
    assert_eq!(balance(splice), [599_000, 50_000]);
    let unmined = balance(|snapshot| {
        let splices = pending(snapshot);
        (splices.mined, splices.gained_on_chain) = (None, splices.gained);
    });
    assert_eq!(unmined, [599_000, 50_000]);
    let taken = balance(|it| pending(it).gained_on_chain = SignedAmount::from_sat(-59_000));
    assert_eq!(taken, [549_000, 0]);
}

#[test]
fn an_order_whose_transaction_is_built_is_listed_and_answered_as_one_that_cannot_lapse() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().edit = Some(|snapshot| {
        let splices = pending(snapshot);
        let built = Version { txid: Txid::all_zeros(), may_confirm: false, ..splices.versions[0] };
        (splices.versions, splices.mined) = (vec![built], None);
    });
    assert_eq!(cluster.json("channels --splices")[0]["stage"], "signing");
    assert_eq!(cluster.json(&format!("splice {} --in 20000", funding(7)))[0]["stage"], "signing");
}

#[test]
fn forwards_from_before_a_splice_go_by_the_channels_new_id() {
    let cluster = spliced();
    let forward = |incoming_scid| picket_history::Forward {
        unix_ms: 1,
        incoming_scid,
        outgoing_scid: scid(1),
        amount_msat: 1_000,
        fee_msat: 1,
    };
    cluster.world.lock().forwards = [scid(0), scid(2), scid(7)].map(forward).into();
    let request =
        ForwardingHistoryRequest { incoming_chan_ids: vec![scid(7)], ..Default::default() };
    let history = cluster.wait(cluster.lnd(0).forwarding_history(request)).unwrap();
    assert_eq!(
        Vec::from_iter(history.forwarding_events.iter().map(|it| it.chan_id_in)),
        [scid(7); 2]
    );
}

#[test]
fn an_old_name_serves_for_everything_but_another_splice() {
    let cluster = spliced();
    cluster.wait(cluster.lnd(0).export_all_channel_backups(ChanBackupExportRequest {})).unwrap();
    let channels = cluster.wait(cluster.lnd(0).list_channels(ListChannelsRequest::default()));
    let ids = channels.unwrap().channels.remove(0).alias_scids;
    assert_eq!(ids[1..], [scid(0)]);
    let ids = ids.into_iter().map(|id| ShortChannelId(id).to_string());
    for old in ids.chain([funding(0).to_string()]) {
        cluster.picket(&format!("vouch {old}")).unwrap();
        let refusal = cluster.picket(&format!("splice {old} --out 20000")).unwrap_err();
        assert!(refusal.contains(&format!("is now {}", ShortChannelId(scid(7)))), "{refusal}");
    }
    assert_eq!(cluster.world.lock().count("splice"), 0);
    for new in [funding(7).to_string(), ShortChannelId(scid(7)).to_string()] {
        let txid = Txid::all_zeros().to_string();
        assert_eq!(cluster.json(&format!("splice {new} --in 20000"))[0]["txid"], txid);
    }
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
