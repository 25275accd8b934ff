//! What LND's calls answer.

use std::sync::Arc;

use bitcoin::Amount;
use picket_api::model::{Fees, Stage};
use picket_api::proto::lnrpc::*;
use picket_chain::Close;
use picket_channel::{ChannelKey, Height, ShortChannelId, Side};
use picket_onchain::{CloseKind, Progress};
use tonic::Code;

use crate::fixture::*;

const EVERY_STAGE: [Stage; 6] =
    [Stage::Active, Stage::Inactive, Stage::Opening, Stage::Closed, Stage::Closed, Stage::InDoubt];

#[test]
fn a_channels_parts_add_up_as_in_lnd() {
    let cluster = Cluster::start(&EVERY_STAGE);
    let list = |request| cluster.wait(cluster.lnd(0).list_channels(request)).unwrap().channels;
    let all = list(ListChannelsRequest::default());
    assert_eq!(all.iter().map(|c| c.chan_id).collect::<Vec<_>>(), [0, 1, 5].map(scid));
    let c = &all[0];
    let parts = (c.local_balance, c.remote_balance, c.unsettled_balance, c.commit_fee);
    assert_eq!(parts, (599_000, 389_999, 10_000, 340));
    assert_eq!((c.local_chan_reserve_sat, c.remote_chan_reserve_sat), (10_000, 20_000));
    assert_eq!((c.uptime, c.lifetime), (60, 90));

    assert_eq!(list(ListChannelsRequest { active_only: true, ..Default::default() }), all[..1]);
    assert_eq!(list(ListChannelsRequest { inactive_only: true, ..Default::default() }), all[1..]);
    assert_eq!(list(ListChannelsRequest { private_only: true, ..Default::default() }), all[1..2]);
    assert_eq!(
        list(ListChannelsRequest { peer: node_id(6).0.to_vec(), ..Default::default() }),
        all[2..]
    );

    let balance = cluster.wait(cluster.lnd(0).channel_balance(ChannelBalanceRequest {})).unwrap();
    assert_eq!(balance.local_balance.unwrap().msat, 3 * 599_000_500);
    assert_eq!(balance.unsettled_local_balance.unwrap().sat, 30_000);
    assert_eq!(balance.pending_open_balance, 599_000);
}

#[test]
fn a_closed_channel_that_its_peer_has_not_funded_holds_nothing_in_limbo() {
    let cluster = Cluster::start(&[Stage::Closed; 2]);
    cluster.world.lock().edit = Some(|snapshot| {
        snapshot
            .channels
            .iter_mut()
            .for_each(|channel| Arc::make_mut(&mut channel.terms).funder = Side::Remote);
        snapshot.channels[0].scid = None;
    });
    let pending =
        cluster.wait(cluster.lnd(0).pending_channels(PendingChannelsRequest::default())).unwrap();
    assert_eq!((pending.pending_open_channels.len(), pending.total_limbo_balance), (1, 600_000));
}

#[test]
fn an_opening_by_psbt_is_pending_once_from_when_its_peer_is_asked_to_sign() {
    let cluster = Cluster::start(&[Stage::Opening]);
    cluster.world.lock().edit = Some(|snapshot| {
        let (capacity, push) = (Amount::from_sat(50_000), picket_channel::Msat::ZERO);
        let proposal = picket_channel::Proposal { capacity, push, public: true, zero_conf: false };
        let unsigned = |funding| picket_api::model::SigningOpening {
            peer: node_id(1),
            proposal,
            funding,
            adds: push,
        };
        snapshot.unsigned = [0, 7].map(funding).map(unsigned).into();
    });
    let pending = cluster.json("channels --pending");
    let points = pending.as_array().unwrap().iter().map(|it| it["channel_point"].as_str().unwrap());
    assert_eq!(Vec::from_iter(points), [0, 7].map(|it| funding(it).to_string()));
    assert_eq!(pending[1]["stage"], "opening");
}

pub fn confirmed_close(index: u64, kind: CloseKind, is_resolved: bool) -> Close {
    let [limbo, recovered, capacity] = [70, 30, 1_000_000].map(Amount::from_sat);
    Close {
        peer: node_id(1),
        funding: funding(index),
        scid: Some(ShortChannelId(scid(index))),
        capacity,
        funder: Side::Local,
        balance: limbo + recovered,
        since: Height(480),
        confirmed: Some((funding(99).txid, Height(490))),
        progress: Progress { kind: Some(kind), limbo, recovered, matures: Some(Height(634)) },
        is_resolved,
        reason: String::new(),
    }
}

#[test]
fn a_closing_channel_is_in_exactly_one_list() {
    let cluster = Cluster::start(&EVERY_STAGE);
    for (index, is_resolved) in [(4, false), (9, true)] {
        let close = confirmed_close(index, CloseKind::Breach, is_resolved);
        cluster.world.lock().closes.insert(ChannelKey(index), close);
    }
    let pending = cluster.json("channels --pending");
    for (row, (index, stage)) in
        [(2, "opening"), (3, "closing"), (4, "sweeping")].iter().enumerate()
    {
        assert_eq!(pending[row]["channel_point"], funding(*index).to_string());
        assert_eq!(pending[row]["stage"], *stage);
    }
    let pending =
        cluster.wait(cluster.lnd(0).pending_channels(PendingChannelsRequest::default())).unwrap();
    assert_eq!(pending.total_limbo_balance, 599_000 + 70);
    assert_eq!(pending.pending_force_closing_channels[0].blocks_til_maturity, 134);
    let htlc = &pending.pending_force_closing_channels[0].pending_htlcs[0];
    assert_eq!((htlc.amount, htlc.stage, htlc.blocks_til_maturity), (10_000, 1, -3));

    let closed = |request| cluster.wait(cluster.lnd(0).closed_channels(request)).unwrap().channels;
    let [only] = &closed(ClosedChannelsRequest::default())[..] else { panic!("one is settled") };
    assert_eq!((only.chan_id, only.close_type()), (scid(9), ClosureType::BreachClose));
    assert_eq!(closed(ClosedChannelsRequest { cooperative: true, ..Default::default() }), []);

    // Unfunded channels can claim more between them than the total can hold.
    cluster.world.lock().closes.values_mut().for_each(|close| close.progress.limbo = Amount::MAX);
    let pending =
        cluster.wait(cluster.lnd(0).pending_channels(PendingChannelsRequest::default())).unwrap();
    assert_eq!(pending.total_limbo_balance, i64::MAX);
}

#[test]
fn each_policy_is_at_its_own_end_of_an_edge() {
    let cluster = Cluster::start(&[Stage::Active; 8]);
    let graph =
        cluster.wait(cluster.lnd(0).describe_graph(ChannelGraphRequest::default())).unwrap();
    assert_eq!((graph.nodes.len(), graph.edges.len()), (9, 7));
    for edge in graph.edges {
        assert!(edge.node1_pub < edge.node2_pub);
        let rates = [edge.node1_policy, edge.node2_policy].map(|p| p.unwrap().fee_rate_milli_msat);
        assert_eq!(
            rates,
            if edge.node1_pub == node_id(0).to_string() { [100, 777] } else { [777, 100] }
        );
    }
}

#[test]
fn a_policy_change_is_checked_and_read_back_at_once() {
    let cluster = Cluster::start(&EVERY_STAGE);
    let update = |request| cluster.wait(cluster.lnd(1).update_channel_policy(request));
    let good = |index| PolicyUpdateRequest {
        chan_point: Some(ChannelPoint {
            funding_txid_str: funding(index).txid.to_string(),
            ..Default::default()
        }),
        base_fee_msat: 5,
        fee_rate: 0.000_249,
        time_lock_delta: 144,
        ..Default::default()
    };
    for bad in [
        PolicyUpdateRequest { time_lock_delta: 18, ..good(0) },
        PolicyUpdateRequest { time_lock_delta: 65_536 + 80, ..good(0) },
        PolicyUpdateRequest { base_fee_msat: -1, ..good(0) },
        PolicyUpdateRequest { fee_rate: f64::NAN, ..good(0) },
        PolicyUpdateRequest { fee_rate_ppm: 1, ..good(0) },
        PolicyUpdateRequest { chan_point: None, ..good(0) },
    ] {
        assert_eq!(update(bad).unwrap_err().code(), Code::InvalidArgument);
    }
    for (request, reason) in [(good(2), UpdateFailure::Pending), (good(3), UpdateFailure::NotFound)]
    {
        assert_eq!(update(request).unwrap().failed_updates[0].reason(), reason);
    }
    assert!(cluster.world.lock().fees.is_empty());

    let inbound_fee = Some(InboundFee { base_fee_msat: 1, fee_rate_ppm: 0 });
    for partly in [
        PolicyUpdateRequest { max_htlc_msat: 1_000_000_001, ..good(0) },
        PolicyUpdateRequest { inbound_fee, ..good(0) },
    ] {
        let failed = update(partly).unwrap().failed_updates;
        assert_eq!(failed[0].reason(), UpdateFailure::InvalidParameter);
        assert_eq!(cluster.world.lock().fees.remove(&ChannelKey(0)).unwrap().rate_ppm, 249);
    }

    let discount = Some(InboundFee { base_fee_msat: -1, fee_rate_ppm: -2 });
    for (inbound_fee, set) in [(discount, Some((-1, -2))), (None, None)] {
        assert_eq!(
            update(PolicyUpdateRequest { inbound_fee, ..good(0) }).unwrap().failed_updates,
            []
        );
        assert_eq!(cluster.world.lock().last_inbound, set);
    }
    let set = Fees { base_msat: 5, rate_ppm: 249, expiry_delta: 144 };
    assert_eq!(cluster.world.lock().fees, [(ChannelKey(0), set)].into());
    let report = cluster.wait(cluster.lnd(2).fee_report(FeeReportRequest {})).unwrap();
    assert_eq!(
        report.channel_fees.iter().map(|c| c.fee_per_mil).collect::<Vec<_>>(),
        [249, 100, 100]
    );
}

#[test]
fn a_pass_over_the_channels_does_not_read_them_all_for_each() {
    let cluster = Cluster::start(&[Stage::Active; 50]);
    let (mut lnd, began) = (cluster.lnd(1), std::time::Instant::now());
    for index in 0..50 {
        let funding_txid_str = funding(index).txid.to_string();
        let request = PolicyUpdateRequest {
            chan_point: Some(ChannelPoint { funding_txid_str, ..Default::default() }),
            fee_rate_ppm: 321,
            time_lock_delta: 80,
            ..Default::default()
        };
        cluster.wait(lnd.update_channel_policy(request)).unwrap();
        let report = cluster.wait(lnd.fee_report(FeeReportRequest {})).unwrap().channel_fees;
        assert_eq!(report.iter().filter(|it| it.fee_per_mil == 321).count() as u64, index + 1);
    }
    let reads = cluster.world.lock().calls.iter().filter(|(call, _)| *call == "snapshot").count();
    assert!(reads as u64 <= 1 + began.elapsed().as_secs(), "{reads}");
}

#[test]
fn a_confirmed_close_by_agreement_is_not_listed_as_forced() {
    let cluster = Cluster::start(&[Stage::Closed]);
    let close = confirmed_close(0, CloseKind::Cooperative, false);
    cluster.world.lock().closes.insert(ChannelKey(0), close);
    let pending =
        cluster.wait(cluster.lnd(0).pending_channels(PendingChannelsRequest::default())).unwrap();
    assert_eq!(pending.pending_force_closing_channels, []);
    let [close] = &pending.waiting_close_channels[..] else { panic!("it is in one list") };
    assert_eq!(close.closing_txid, funding(99).txid.to_string());
    assert_eq!((close.close_height, close.blocks_til_close_confirmed), (490, 89));
    assert_eq!(close.channel.as_ref().unwrap().local_balance, close.limbo_balance);
    assert_eq!(cluster.json("channels --pending")[0]["stage"], "sweeping");
}

#[test]
fn a_close_that_is_held_back_is_not_listed_as_under_way() {
    let cluster = Cluster::start(&[Stage::Closed; 2]);
    cluster.world.lock().edit = Some(|snapshot| snapshot.channels[1].is_close_withheld = true);
    let pending = cluster.json("channels --pending");
    assert_eq!([&pending[0]["stage"], &pending[1]["stage"]], ["closing", "in-doubt"]);
}

/// gRPC's clients take messages of 4 MB by default, which stands here for any bound.
#[test]
#[should_panic(expected = "known bug listed 22")]
fn known_bug_the_closed_channels_of_an_old_node_are_one_message_of_any_size() {
    let cluster = Cluster::start(&[]);
    let listed = |count| {
        let close = |index| (ChannelKey(index), confirmed_close(0, CloseKind::LocalForce, true));
        cluster.world.lock().closes = (0..count).map(close).collect();
        let answer = cluster.wait(cluster.lnd(0).closed_channels(ClosedChannelsRequest::default()));
        answer.map(|it| it.channels.len()).map_err(|status| status.code())
    };
    assert_eq!(listed(100), Ok(100));
    assert_eq!(listed(20_000), Ok(20_000), "known bug listed 22");
}

#[test]
fn a_close_on_a_funding_that_a_splice_had_replaced_is_listed_by_that_funding() {
    let cluster = Cluster::start(&[Stage::Closed]);
    cluster.world.lock().closes.insert(ChannelKey(0), confirmed_close(7, CloseKind::Breach, false));
    cluster.world.lock().edit = Some(|snapshot| {
        let old = picket_channel::Funding { outpoint: funding(7), ..snapshot.channels[0].funding };
        let (scid, until) = (ShortChannelId(scid(7)), Height(400));
        let replaced = vec![picket_channel::Replaced { funding: old, scid, until }];
        let splices = picket_api::model::Splices { replaced, ..Default::default() };
        snapshot.channels[0].splices = Some(splices.into());
    });
    let row = &cluster.json("channels --pending")[0];
    assert_eq!([&row["channel"], &row["channel_point"]], ["107x1x0", &funding(7).to_string()]);
    let raised = cluster.json("wallet bump 107x1x0 --fee-rate 9");
    assert_eq!(raised[0]["child_txid"], funding(0).txid.to_string());
}

#[test]
fn an_unconfirmed_close_is_listed_by_the_splice_that_a_block_holds_and_dated_by_its_htlcs() {
    let cluster = Cluster::start(&[Stage::Closed]);
    let mut close = confirmed_close(7, CloseKind::LocalForce, false);
    (close.confirmed, close.progress) = Default::default();
    close.balance = bitcoin::Amount::from_sat(50_000);
    cluster.world.lock().closes.insert(ChannelKey(0), close);
    cluster.world.lock().edit = Some(|snapshot| {
        let channel = &mut snapshot.channels[0];
        (channel.splices, channel.is_forced) = (Some(Default::default()), true);
        channel.htlcs[0].direction = picket_channel::Direction::Outgoing;
    });
    let row = &cluster.json("channels --pending")[0];
    assert_eq!(row["channel_point"], funding(7).to_string());
    assert_eq!([&row["local_sat"], &row["limbo_sat"]], [49_000; 2], "we pay for the commitment");
    assert!(row["returns"].as_str().unwrap().contains("HTLCs after block 1044"), "{row}");
}
