//! The streams of events, through a standby.

use std::time::Duration;

use bitcoin::hashes::Hash;
use picket_api::model::{Fees, Stage};
use picket_api::proto::chainrpc::BlockEpoch;
use picket_api::proto::chainrpc::chain_notifier_client::ChainNotifierClient;
use picket_api::proto::lnrpc::channel_event_update::UpdateType::{self, *};
use picket_api::proto::lnrpc::peer_event::EventType::*;
use picket_api::proto::lnrpc::*;
use picket_channel::{ChannelKey, Height, Keys};
use picket_config::HostId;
use picket_onchain::CloseKind;
use picket_router::own::{self, InvoiceState, NewInvoice, Receipt};
use tonic::{Code, Streaming};

use crate::fixture::*;
use crate::lnd::confirmed_close;

fn next<T>(cluster: &Cluster, stream: &mut Streaming<T>) -> tonic::Result<T> {
    let within = async { tokio::time::timeout(Duration::from_secs(30), stream.message()).await };
    Ok(cluster.runtime.block_on(within).expect("an event comes")?.expect("the stream goes on"))
}

#[test]
fn a_channels_life_is_told_once_and_in_order() {
    let cluster = Cluster::start(&[Stage::Active]);
    let subscribe = |host| {
        cluster
            .wait(cluster.lnd(host).subscribe_channel_events(ChannelEventSubscription {}))
            .unwrap()
    };
    let mut streams = [1, 2].map(subscribe);
    let mut step = |change: fn(&mut World), due: &[UpdateType]| {
        change(&mut cluster.world.lock());
        for stream in &mut streams {
            let told = due.iter().map(|_| next(&cluster, stream).unwrap().r#type());
            assert_eq!(told.collect::<Vec<_>>(), due);
        }
    };
    step(|world| world.stages.push(Stage::Opening), &[PendingOpenChannel]);
    step(|world| world.stages[1] = Stage::Active, &[OpenChannel, ActiveChannel]);
    step(|world| world.stages[1] = Stage::Closed, &[InactiveChannel]);
    step(
        |world| {
            _ = world.closes.insert(ChannelKey(1), confirmed_close(1, CloseKind::LocalForce, false))
        },
        &[ClosedChannel],
    );
    step(
        |world| world.closes.get_mut(&ChannelKey(1)).unwrap().is_resolved = true,
        &[FullyResolvedChannel],
    );
    let settles_between_looks = |world: &mut World| {
        world.stages.clear();
        world.closes.insert(ChannelKey(0), confirmed_close(0, CloseKind::LocalForce, true));
    };
    step(settles_between_looks, &[InactiveChannel, ClosedChannel, FullyResolvedChannel]);
    cluster.world.lock().take_over(HostId::ALL[1], picket_log::Cause::Handover);
    for stream in &mut streams {
        assert_eq!(next(&cluster, stream).unwrap_err().code(), Code::Unavailable);
    }
}

#[test]
fn peers_policies_and_transactions_are_told_as_they_change() {
    let cluster = Cluster::start(&[Stage::Active, Stage::Inactive, Stage::Active]);
    let mut lnd = cluster.lnd(1);
    let mut peers = cluster.wait(lnd.subscribe_peer_events(PeerEventSubscription {})).unwrap();
    let mut graph =
        cluster.wait(lnd.subscribe_channel_graph(GraphTopologySubscription {})).unwrap();
    let mut wallet =
        cluster.wait(lnd.subscribe_transactions(GetTransactionsRequest::default())).unwrap();
    let sent = bitcoin::constants::genesis_block(bitcoin::Network::Regtest).txdata.remove(0);
    let mut world = cluster.world.lock();
    // Channel 1 is private.
    world.stages = vec![Stage::Active, Stage::Active, Stage::Closed];
    world.fees = [0, 1].map(|key| (ChannelKey(key), Fees { rate_ppm: 5, ..DEFAULT_FEES })).into();
    world.accounts.unconfirmed.push(picket_history::Transaction {
        raw: bitcoin::consensus::serialize(&sent),
        kind: picket_history::Kind::Withdrawal,
        amount_sat: -7,
        fee_sat: None,
        own_inputs: Vec::new(),
        own_outputs: Vec::new(),
    });
    drop(world);

    for (number, kind) in [(3, PeerOffline), (2, PeerOnline)] {
        let event = next(&cluster, &mut peers).unwrap();
        assert_eq!((event.r#type(), event.pub_key), (kind, node_id(number).to_string()));
    }
    let update = next(&cluster, &mut graph).unwrap();
    let ([changed], [closed]) = (&update.channel_updates[..], &update.closed_chans[..]) else {
        panic!("{update:?}")
    };
    assert_eq!((changed.chan_id, &changed.advertising_node), (scid(0), &node_id(0).to_string()));
    assert_eq!(changed.routing_policy.unwrap().fee_rate_milli_msat, 5);
    assert_eq!(
        closed.chan_point.as_ref().unwrap().funding_txid_bytes,
        funding(2).txid.to_byte_array()
    );
    let told = next(&cluster, &mut wallet).unwrap();
    assert_eq!((told.tx_hash, told.amount), (sent.compute_txid().to_string(), -7));

    let earlier = GetTransactionsRequest { start_height: 5, ..Default::default() };
    let refused = cluster.wait(lnd.subscribe_transactions(earlier));
    assert_eq!(refused.unwrap_err().code(), Code::InvalidArgument);
}

#[test]
fn blocks_resume_from_a_known_one_and_follow_a_reorganisation() {
    let cluster = Cluster::start(&[]);
    let set_chain = |names: &[u8]| {
        let block = |(height, name): (_, &u8)| (Height(height), Hash::from_byte_array([*name; 32]));
        cluster.world.lock().blocks = (1..).zip(names).map(block).collect();
    };
    let block = |height, name| BlockEpoch { height, hash: vec![name; 32] };
    let mut notifier = ChainNotifierClient::new(cluster.connect(1, cluster.admin_token()));
    let mut subscribe = |from| cluster.wait(notifier.register_block_epoch_ntfn(from));
    set_chain(b"abc");
    let mut streams = [BlockEpoch::default(), block(1, b'a')].map(|it| subscribe(it).unwrap());
    assert_eq!(next(&cluster, &mut streams[1]).unwrap(), block(2, b'b'));
    set_chain(b"abxy");
    for stream in &mut streams {
        for due in [block(3, b'c'), block(3, b'x'), block(4, b'y')] {
            assert_eq!(next(&cluster, stream).unwrap(), due);
        }
    }
    assert_eq!(subscribe(block(3, b'c')).unwrap_err().code(), Code::OutOfRange);
    let no_hash = BlockEpoch { height: 3, hash: Vec::new() };
    assert_eq!(subscribe(no_hash).unwrap_err().code(), Code::InvalidArgument);
}

#[test]
fn a_backup_waits_until_it_has_every_channel_and_has_few_subscribers() {
    let cluster = Cluster::start(&[Stage::Active]);
    let subscribe =
        || cluster.wait(cluster.lnd(1).subscribe_channel_backups(ChannelBackupSubscription {}));
    let mut stream = subscribe().unwrap();
    let mut told = || {
        let all = next(&cluster, &mut stream).unwrap().multi_chan_backup.unwrap();
        (all.chan_points.len(), all.multi_chan_backup)
    };
    assert_eq!(told(), (1, vec![1]));
    let mut world = cluster.world.lock();
    world.stages.push(Stage::Opening);
    world.unlisted = 1;
    drop(world);
    assert_eq!(told(), (2, vec![2]));
    let _others = [(); 7].map(|()| subscribe().unwrap());
    assert_eq!(subscribe().unwrap_err().code(), Code::ResourceExhausted);
}

pub fn any_invoice() -> own::Invoice {
    let keys = Keys::from_seed(&[7; 32]);
    NewInvoice::default().sign(&keys, bitcoin::Network::Regtest, 9, [1; 32]).unwrap()
}

/// A client that has yet to see a payment has no `settle_index` to give.
#[test]
fn an_invoice_that_ended_while_its_client_was_away_is_not_left_open() {
    let cluster = Cluster::start(&[]);
    let receipt = Receipt { index: 1, unix_ms: 0, height: Height(1), parts: Vec::new() };
    let states = [InvoiceState::Open, InvoiceState::Paid(receipt), InvoiceState::Cancelled];
    let invoice = |(index, state)| own::Invoice { index, state, ..any_invoice() };
    cluster.world.lock().till.invoices = (1..).zip(states).map(invoice).collect();
    let from = InvoiceSubscription { add_index: 1, settle_index: 0 };
    let mut stream = cluster.wait(cluster.lnd(1).subscribe_invoices(from)).unwrap();
    let told = [(); 2].map(|()| next(&cluster, &mut stream).unwrap().state().as_str_name());
    assert_eq!(told, ["SETTLED", "CANCELED"]);
}

#[test]
fn invoices_resume_from_any_index_though_the_oldest_were_paid_last() {
    const COUNT: u64 = 1_100;
    let cluster = Cluster::start(&[]);
    let model = any_invoice();
    let paid = |index| {
        let receipt =
            Receipt { index: COUNT + 1 - index, unix_ms: 0, height: Height(1), parts: Vec::new() };
        own::Invoice { index, state: InvoiceState::Paid(receipt), ..model.clone() }
    };
    cluster.world.lock().till.invoices = (1..=COUNT).map(paid).collect();
    let subscribe = |add_index, settle_index| {
        cluster.wait(
            cluster.lnd(1).subscribe_invoices(InvoiceSubscription { add_index, settle_index }),
        )
    };
    for (added, settled) in [(1, 1), (COUNT, COUNT - 1)] {
        let mut stream = subscribe(added, settled).unwrap();
        // The last was paid first, before the stream begins, and so is not told as open.
        let adds = (added + 1..=COUNT).map(|index| (index, u64::from(index == COUNT)));
        for due in adds.chain((settled + 1..=COUNT).map(|index| (COUNT + 1 - index, index))) {
            let told = next(&cluster, &mut stream).unwrap();
            assert_eq!((told.add_index, told.settle_index), due);
            assert_eq!(told.r_preimage.is_empty(), !told.settled);
        }
    }
    assert_eq!(subscribe(1, COUNT + 1).unwrap_err().code(), Code::OutOfRange);
}

/// The operator's next call and next stream go through the same standby.
fn assert_the_standby_serves(cluster: &Cluster) {
    let mut lnd = cluster.lnd(1);
    let both = async {
        lnd.get_info(GetInfoRequest {}).await.unwrap();
        let from = InvoiceSubscription { add_index: 1, settle_index: 0 };
        lnd.subscribe_invoices(from).await.unwrap().into_inner().message().await.unwrap().unwrap();
    };
    let within = async { tokio::time::timeout(Duration::from_secs(20), both).await };
    cluster.runtime.block_on(within).expect("the standby answers");
}

fn with_invoices(count: u64) -> Cluster {
    let (cluster, model) = (Cluster::start(&[]), any_invoice());
    cluster.world.lock().till.invoices =
        (1..=count).map(|index| own::Invoice { index, ..model.clone() }).collect();
    cluster
}

/// A connection carries 200 calls at a time.
#[test]
fn many_subscribers_hold_up_no_other_call_through_their_standby() {
    let cluster = with_invoices(2);
    let mut streams = Vec::new();
    for mut lnd in [(); 2].map(|()| cluster.lnd(1)) {
        let subscribe = |_| cluster.wait(lnd.subscribe_peer_events(PeerEventSubscription {}));
        streams.extend((0..100).map(subscribe).map(Result::unwrap));
    }
    assert_the_standby_serves(&cluster);
}

/// What they leave unread counts against their connection's window.
#[test]
fn nor_do_subscribers_that_stop_reading() {
    let cluster = with_invoices(20_000);
    let from = InvoiceSubscription { add_index: 1, settle_index: 0 };
    let _unread = [(); 4].map(|()| cluster.wait(cluster.lnd(1).subscribe_invoices(from)).unwrap());
    std::thread::sleep(Duration::from_secs(2));
    assert_the_standby_serves(&cluster);
}

#[test]
fn only_a_few_unread_streams_hold_a_large_batch_of_invoices() {
    let cluster = with_invoices(2_000);
    let mut lnd =
        lightning_client::LightningClient::new(cluster.connect_deaf(0, cluster.admin_token()));
    let from = InvoiceSubscription { add_index: 1, settle_index: 0 };
    let _unread = [(); 30].map(|()| cluster.wait(lnd.subscribe_invoices(from)).unwrap());
    eventually(|| cluster.world.lock().till.pages.len() >= 30);
    assert!(cluster.world.lock().till.pages.iter().filter(|limit| **limit > 16).count() <= 16);
}

#[test]
fn the_event_of_a_close_counts_a_balance_that_is_not_swept_yet() {
    use picket_api::proto::lnrpc::channel_event_update::Channel::ClosedChannel;
    let cluster = Cluster::start(&[Stage::Closed]);
    let mut lnd = cluster.lnd(0);
    let mut stream =
        cluster.wait(lnd.subscribe_channel_events(ChannelEventSubscription {})).unwrap();
    let close = confirmed_close(0, CloseKind::RemoteForce, false);
    cluster.world.lock().closes.insert(ChannelKey(0), close);
    let event = next(&cluster, &mut stream).unwrap().channel;
    assert!(matches!(&event, Some(ClosedChannel(it)) if it.settled_balance == 100), "{event:?}");
}

#[test]
fn a_reader_does_not_learn_the_secret_of_an_unpaid_invoice_without_an_amount() {
    use picket_api::proto::invoicesrpc::lookup_invoice_msg::InvoiceRef;
    use picket_api::proto::invoicesrpc::{
        LookupInvoiceMsg, SubscribeSingleInvoiceRequest, invoices_client,
    };
    let cluster = Cluster::start(&[]);
    let [reader, shop] =
        ["a readonly", "b invoice"].map(|it| crate::macaroons::named(&cluster, it).unwrap());
    let fixed = Some(picket_channel::Msat(1));
    for (file, amount, is_shown) in
        [(&reader, None, false), (&reader, fixed, true), (&shop, None, true)]
    {
        let invoice = |index| own::Invoice { index, amount, ..any_invoice() };
        cluster.world.lock().till.invoices = (1..=2).map(invoice).collect();
        let connection = cluster.connect(1, file.clone());
        let mut lnd = lightning_client::LightningClient::new(connection.clone());
        let mut all =
            cluster.wait(lnd.list_invoices(ListInvoiceRequest::default())).unwrap().invoices;
        let r_hash = all[0].r_hash.clone();
        let named = PaymentHash { r_hash: r_hash.clone(), ..Default::default() };
        all.push(cluster.wait(lnd.lookup_invoice(named)).unwrap());
        let from = InvoiceSubscription { add_index: 1, settle_index: 0 };
        let mut invoices = invoices_client::InvoicesClient::new(connection);
        let invoice_ref = Some(InvoiceRef::PaymentHash(r_hash.clone()));
        let named = LookupInvoiceMsg { invoice_ref, ..Default::default() };
        all.push(cluster.wait(invoices.lookup_invoice_v2(named)).unwrap());
        let single = invoices.subscribe_single_invoice(SubscribeSingleInvoiceRequest { r_hash });
        let streams = [cluster.wait(lnd.subscribe_invoices(from)), cluster.wait(single)];
        all.extend(streams.map(|it| next(&cluster, &mut it.unwrap()).unwrap()));
        for it in all {
            assert_eq!([it.payment_addr.is_empty(), it.payment_request.is_empty()], [!is_shown; 2]);
        }
    }
}
