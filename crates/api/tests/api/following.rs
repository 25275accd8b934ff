//! `OpenChannel` and `CloseChannel`.

use bitcoin::hashes::Hash;
use picket_api::model::{Closing, Progress, Stage};
use picket_api::proto::lnrpc::close_status_update::Update as Close;
use picket_api::proto::lnrpc::open_status_update::Update as Open;
use picket_api::proto::lnrpc::*;
use picket_channel::{CloseOrder, Feerate};
use picket_config::HostId;
use picket_log::Cause;
use tonic::Code;

use crate::dispatch::across_a_takeover;
use crate::fixture::*;

const OPENING: Progress =
    Progress { stage: Stage::Opening, htlcs: 2, closing: None, confirmed: None };

fn opening() -> OpenChannelRequest {
    let node_pubkey = node_id(1).0.into();
    OpenChannelRequest { node_pubkey, local_funding_amount: 1_000_000, ..Default::default() }
}

fn point() -> Option<ChannelPoint> {
    let funding_txid_bytes = funding(0).txid.to_byte_array().into();
    Some(ChannelPoint { funding_txid_bytes, ..Default::default() })
}

fn closing() -> CloseChannelRequest {
    CloseChannelRequest { channel_point: point(), ..Default::default() }
}

fn start(stage: Stage) -> Cluster {
    let cluster = Cluster::start(&[stage]);
    cluster.world.lock().is_opening_welcome = true;
    cluster.world.lock().progress = Some(Progress { stage, ..OPENING });
    cluster
}

#[test]
fn an_opening_is_followed_until_it_can_be_used_or_has_failed() {
    for end in [Stage::Active, Stage::Closed] {
        let cluster = start(Stage::Opening);
        let mut updates = cluster.wait(cluster.lnd(1).open_channel(opening())).unwrap();
        let mut next = || cluster.runtime.block_on(updates.message()).map(|it| it?.update);
        let txid = funding(0).txid.to_byte_array().into();
        assert_eq!(
            next().unwrap(),
            Some(Open::ChanPending(PendingUpdate { txid, output_index: 0 }))
        );
        cluster.world.lock().progress = Some(Progress { stage: end, ..OPENING });
        let open = Some(Open::ChanOpen(ChannelOpenUpdate { channel_point: point() }));
        let due = if end == Stage::Active { Ok(open) } else { Err(Code::Aborted) };
        assert_eq!(next().map_err(|it| it.code()), due);
    }
}

#[test]
fn a_close_is_followed_until_a_block_has_whichever_transaction() {
    let cluster = start(Stage::Active);
    let address = bitcoin::Address::p2wsh(bitcoin::Script::new(), bitcoin::Network::Regtest);
    let (delivery_address, script) = (address.to_string(), Some(address.script_pubkey()));
    let request =
        CloseChannelRequest { delivery_address, sat_per_vbyte: 3, no_wait: true, ..closing() };
    let mut updates = cluster.wait(cluster.lnd(1).close_channel(request)).unwrap();
    let ordered = Some(Closing::ByAgreement(CloseOrder { script, feerate: Some(Feerate(750)) }));
    assert_eq!(cluster.world.lock().last_closing.take(), ordered);
    let mut next = || cluster.runtime.block_on(updates.message()).unwrap()?.update;
    assert_eq!(next(), Some(Close::CloseInstant(InstantUpdate { num_pending_htlcs: 2 })));

    let [ours, theirs] = [7, 8].map(|number| funding(number).txid);
    let sent = Progress { stage: Stage::Closed, closing: Some(ours), ..OPENING };
    cluster.world.lock().progress = Some(sent);
    let txid = ours.to_byte_array().into();
    assert_eq!(next(), Some(Close::ClosePending(PendingUpdate { txid, output_index: 0 })));
    cluster.world.lock().progress = Some(Progress { confirmed: Some(theirs), ..sent });
    let closing_txid = theirs.to_byte_array().into();
    assert_eq!(next(), Some(Close::ChanClose(ChannelCloseUpdate { closing_txid, success: true })));
    assert_eq!(next(), None);

    cluster.picket(&format!("close {} --to {address} --fee-rate 3", funding(0))).unwrap();
    assert_eq!(cluster.world.lock().last_closing, ordered);
}

#[test]
fn a_field_that_cannot_be_honoured_opens_and_closes_nothing() {
    let cluster = start(Stage::Active);
    let mut lnd = cluster.lnd(0);
    for (request, reason) in [
        (OpenChannelRequest { funding_shim: Some(FundingShim::default()), ..opening() }, "PSBT"),
        (OpenChannelRequest { fund_max: true, ..opening() }, "not both"),
        (OpenChannelRequest { close_address: "x".into(), ..opening() }, "not an address"),
        (OpenChannelRequest { use_fee_rate: true, fee_rate: 1 << 32, ..opening() }, "32 bits"),
        (OpenChannelRequest { outpoints: vec![Default::default()], ..opening() }, "transaction id"),
        (OpenChannelRequest { remote_max_htlcs: 5, ..opening() }, "other terms"),
        (OpenChannelRequest { commitment_type: 7, ..opening() }, "anchors"),
        (OpenChannelRequest { local_funding_amount: -1, ..opening() }, "an amount is"),
        (OpenChannelRequest { sat_per_vbyte: 1, target_conf: 6, ..opening() }, "one fee rate"),
        (OpenChannelRequest { node_pubkey_string: node_id(2).to_string(), ..opening() }, "two"),
    ] {
        let refusal = cluster.wait(lnd.open_channel(request)).unwrap_err();
        assert!(refusal.message().contains(reason), "{refusal}");
    }
    for (request, reason) in [
        (CloseChannelRequest { force: true, sat_per_vbyte: 3, ..closing() }, "forced"),
        (CloseChannelRequest { max_fee_per_vbyte: 3, ..closing() }, "no limit"),
        (CloseChannelRequest { sat_per_vbyte: u64::MAX, ..closing() }, "at most"),
        (CloseChannelRequest { delivery_address: "x".into(), ..closing() }, "not an address"),
        (CloseChannelRequest::default(), "not a transaction id"),
    ] {
        let refusal = cluster.wait(lnd.close_channel(request)).unwrap_err();
        assert!(refusal.message().contains(reason), "{refusal}");
    }
    assert_eq!(["open", "close"].map(|call| cluster.world.lock().count(call)), [0; 2]);
}

#[test]
fn a_standby_repeats_no_opening_or_close_that_a_takeover_has_cut() {
    let calls: [fn(&Cluster) -> Option<tonic::Status>; 3] = [
        |cluster| cluster.wait(cluster.lnd(1).open_channel(opening())).err(),
        |cluster| cluster.wait(cluster.lnd(1).open_channel_sync(opening())).err(),
        |cluster| cluster.wait(cluster.lnd(1).close_channel(closing())).err(),
    ];
    for call in calls {
        let cluster = start(Stage::Active);
        let error = across_a_takeover(&cluster, || call(&cluster)).unwrap();
        assert!(error.message().contains("may have taken effect"), "{error}");
        assert!(cluster.world.lock().calls.iter().all(|(_, host)| *host == HostId::ALL[0]));
    }
}

#[test]
fn the_stream_of_an_opening_does_not_ask_for_a_repeat() {
    let cluster = start(Stage::Opening);
    let mut updates = cluster.wait(cluster.lnd(1).open_channel(opening())).unwrap();
    cluster.runtime.block_on(updates.message()).unwrap();
    cluster.world.lock().take_over(HostId::ALL[2], Cause::LeaseExpired);
    let end = cluster.runtime.block_on(updates.message()).unwrap_err();
    assert!(end.message().ends_with("do not repeat the call"), "{end}");
}

#[test]
fn a_peer_that_is_not_in_the_graph_has_the_features_that_it_offered() {
    let cluster = Cluster::start(&[Stage::Active]);
    cluster.world.lock().edit =
        Some(|it| it.peers.values_mut().for_each(|it| it.features = vec![0, 0, 8]));
    let peers = cluster.wait(cluster.lnd(0).list_peers(ListPeersRequest::default())).unwrap().peers;
    assert_eq!(peers[0].features[&19].name, "wumbo-channels");
    let request = NodeInfoRequest {
        pub_key: node_id(1).to_string(),
        include_channels: false,
        ..Default::default()
    };
    let node = cluster.wait(cluster.lnd(0).get_node_info(request)).unwrap().node.unwrap();
    assert_eq!(node.features, peers[0].features);
}

#[test]
fn a_target_raises_a_close_that_has_begun_or_else_only_follows_it() {
    for refuses_raises in [false, true] {
        let cluster = start(Stage::Closed);
        cluster.world.lock().refuses_raises = refuses_raises;
        let request = CloseChannelRequest { target_conf: 6, no_wait: true, ..closing() };
        cluster.wait(cluster.lnd(0).close_channel(request)).unwrap();
        let last = cluster.world.lock().last_closing.take();
        let Some(Closing::ByAgreement(CloseOrder { script: None, feerate })) = last else {
            panic!("{last:?}")
        };
        assert_eq!(feerate.is_none(), refuses_raises);

        let request = CloseChannelRequest { sat_per_vbyte: 9, no_wait: true, ..closing() };
        assert_eq!(cluster.wait(cluster.lnd(0).close_channel(request)).is_err(), refuses_raises);
    }
}
