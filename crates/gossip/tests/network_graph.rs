//! Our gossip, read by LDK's graph and router, which check every signature.

use std::sync::Arc;
use std::time::SystemTime;

use bitcoin::constants::ChainHash;
use bitcoin::hashes::Hash;
use bitcoin::{Amount, Network, OutPoint, Script, Txid};
use lightning::ln::msgs::{self, RoutingMessageHandler};
use lightning::routing::gossip::{NetworkGraph, P2PGossipSync};
use lightning::routing::router::{PaymentParameters, RouteParameters, find_route};
use lightning::routing::scoring::FixedPenaltyScorer;
use lightning::routing::utxo::UtxoLookup;
use lightning::types::features::NodeFeatures;
use lightning::util::logger::{Logger, Record};
use picket_channel::*;
use picket_gossip::{
    Announcement, Catalog, Listing, PeerProfile, PeerUpdate, Profile, Reader, Request, Update,
    is_announceable,
};
use rand::{Rng, SeedableRng};

const CHAIN: ChainHash = ChainHash::REGTEST;

struct Quiet;

impl Logger for Quiet {
    fn log(&self, _: Record) {}
}

type Graph = P2PGossipSync<Arc<NetworkGraph<Arc<Quiet>>>, Arc<dyn UtxoLookup>, Arc<Quiet>>;

fn keys(seed: u8) -> Keys {
    Keys::from_seed(&[seed; 32])
}

fn now() -> u32 {
    SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() as u32
}

fn scid(block: u32, index: u32) -> ShortChannelId {
    ShortChannelId::new(Height(block), index, 0)
}

/// Node 0's end and node `peer`'s end of a ready, public channel.
fn open(peer: u8, scid: ShortChannelId) -> [Channel; 2] {
    let (nodes, limits) = ([keys(0), keys(peer)], Limits::default());
    let [ours, theirs] = nodes.each_ref().map(|keys| Env {
        keys,
        limits: &limits,
        chain_hash: CHAIN,
        height: Height(0),
        feerate: Feerate::FLOOR,
        least_feerate: Feerate::FLOOR,
        peak_feerate: Feerate::FLOOR,
        max_onions: usize::MAX,
        consent: &|_, _| Ok(()),
        level: picket_format::Level::NEWEST,
        unix_ms: 0,
        may_pay: &|_| true,
        channel_with: &|_| None,
        close_script: Script::new(),
    });
    let (key, fx) = (ChannelKey(scid.0), &mut Effects::default());
    let last = |fx: &mut Effects| decode(&fx.messages.pop().unwrap()).unwrap();
    let proposal = Proposal {
        capacity: Amount::from_sat(900_000),
        push: Msat::ZERO,
        public: true,
        zero_conf: false,
    };
    let mut funder = Opening::propose(&ours, key, nodes[1].node_id(), proposal, fx).unwrap();
    let Message::OpenChannel(open) = last(fx) else { unreachable!() };
    let mut fundee = Opening::accept(&theirs, key, nodes[0].node_id(), &open, fx).unwrap();
    funder.handle(&ours, last(fx), fx).unwrap();
    funder.fund(&ours, OutPoint::new(Txid::hash(&scid.0.to_be_bytes()), 0), fx).unwrap();
    let Ok(Progress::Funded(mut b)) = fundee.handle(&theirs, last(fx), fx) else { unreachable!() };
    let Ok(Progress::Funded(mut a)) = funder.handle(&ours, last(fx), fx) else { unreachable!() };
    a.funding_confirmed(&ours, scid, fx);
    b.handle(&theirs, last(fx), fx).unwrap();
    b.funding_confirmed(&theirs, scid, fx);
    a.handle(&ours, last(fx), fx).unwrap();
    [*a, *b]
}

fn update(scid: ShortChannelId, timestamp: u32) -> Update {
    Update {
        inbound: (0, 0),
        scid,
        timestamp,
        public: true,
        disabled: false,
        expiry_delta: 80,
        htlc_minimum: Msat(1),
        htlc_maximum: Msat(900_000_000),
        base_msat: 1_000,
        rate_ppm: 100,
    }
}

fn signatures_of(channel: &Channel, keys: &Keys) -> msgs::AnnouncementSignatures {
    let announcement = Announcement::of(channel, keys, CHAIN).unwrap();
    read(&announcement.signatures(keys, channel.id())[2..]).unwrap()
}

fn update_of(peer: u8, update: Update) -> msgs::ChannelUpdate {
    read(&update.sign(&keys(peer), CHAIN, keys(0).node_id())[2..]).unwrap()
}

/// Node 0's end of a channel whose announcement `peer` has signed.
fn announced(peer: u8, scid: ShortChannelId) -> Channel {
    let [mut ours, theirs] = open(peer, scid);
    let announcement = Announcement::of(&ours, &keys(0), CHAIN).unwrap();
    let proof = announcement.verify(&ours, &signatures_of(&theirs, &keys(peer))).unwrap();
    ours.record_announcement(proof, &mut Effects::default());
    ours
}

fn listing(peer: u8, scid: ShortChannelId, timestamp: u32) -> Option<Listing> {
    let (channel, node) = (announced(peer, scid), (&keys(0), CHAIN));
    let theirs = update_of(peer, update(scid, timestamp));
    let theirs = PeerUpdate::verify(&theirs, &channel, node, None, now()).unwrap();
    Listing::new(&channel, update(scid, timestamp), Some(&theirs))
}

/// Channels with peers 1 to 6, in blocks 101 to 106, updated that many minutes ago.
fn catalog() -> Catalog {
    let mut catalog = Catalog::default();
    for peer in 1..=6 {
        let id = scid(100 + u32::from(peer), 1);
        catalog.set(id, listing(peer, id, now() - 60 * u32::from(peer)));
    }
    let profile =
        Profile { alias: "é".repeat(20), addresses: vec!["10.0.0.1:9735".parse().unwrap()] };
    let mut features = NodeFeatures::empty();
    features.set_variable_length_onion_required();
    catalog.set_node(now(), profile.sign(&keys(0), features, now()));
    catalog
}

fn drain(reader: &mut Reader, catalog: &Catalog) -> Vec<Vec<u8>> {
    let (keys, mut messages) = (keys(0), Vec::new());
    while reader.is_behind(catalog.revision()) {
        messages.extend(reader.step(catalog, (&keys, CHAIN)));
    }
    messages
}

fn answer(catalog: &Catalog, request: Request) -> Vec<Vec<u8>> {
    let mut reader = Reader::default();
    reader.request(request, CHAIN);
    drain(&mut reader, catalog)
}

fn filter(first_timestamp: u32, timestamp_range: u32) -> Request {
    Request::Filter(msgs::GossipTimestampFilter {
        chain_hash: CHAIN,
        first_timestamp,
        timestamp_range,
    })
}

fn kinds(messages: &[Vec<u8>]) -> Vec<u16> {
    messages.iter().map(|message| u16::from_be_bytes([message[0], message[1]])).collect()
}

fn learn(messages: &[Vec<u8>]) -> Graph {
    let graph = Arc::new(NetworkGraph::new(Network::Regtest, Arc::new(Quiet)));
    let graph = Graph::new(graph, None, Arc::new(Quiet));
    for (kind, message) in kinds(messages).into_iter().zip(messages) {
        let body = &message[2..];
        let result = match kind {
            256 => graph.handle_channel_announcement(None, &read(body).unwrap()),
            257 => graph.handle_node_announcement(None, &read(body).unwrap()),
            258 => graph.handle_channel_update(None, &read(body).unwrap()),
            _ => continue,
        };
        result.unwrap();
    }
    graph
}

#[test]
fn a_payer_finds_a_route_through_the_node_from_gossip_alone() {
    let graph = learn(&answer(&catalog(), filter(0, u32::MAX)));
    let graph = graph.network_graph();
    for (payer, payee) in [(1, 2), (3, 4), (5, 6), (6, 1)] {
        let payee = PaymentParameters::from_node_id(keys(payee).node_id().key(), 40);
        let wanted = RouteParameters::from_payment_params_and_value(payee, 5_000_000);
        let (payer, scorer) = (keys(payer).node_id().key(), FixedPenaltyScorer::with_penalty(0));
        let route =
            find_route(&payer, &wanted, graph, None, &Quiet, &scorer, &(), &[0; 32]).unwrap();
        assert_eq!(route.paths[0].hops[0].pubkey, keys(0).node_id().key());
        assert_eq!(route.get_total_fees(), 1_500);
    }
    let view = graph.read_only();
    let node = view.node(&keys(0).node_id().key().into()).unwrap();
    let announced = node.announcement_info.as_ref().unwrap();
    assert_eq!(announced.alias().to_string(), "é".repeat(16));
    assert_eq!(announced.addresses()[0].to_string(), "10.0.0.1:9735");
}

#[test]
fn a_subscriber_gets_its_range_of_timestamps_and_then_each_change() {
    let (mut catalog, mut reader) = (catalog(), Reader::default());
    assert_eq!(answer(&catalog, filter(u32::MAX, 0)), [[0; 0]; 0]);
    reader.request(filter(now() - 150, u32::MAX), CHAIN);
    assert_eq!(kinds(&drain(&mut reader, &catalog)), [256, 258, 258, 257, 256, 258, 258]);
    catalog.set(scid(106, 1), listing(6, scid(106, 1), now()));
    assert_eq!(kinds(&drain(&mut reader, &catalog)), [256, 258, 258]);
    catalog
        .set_node(now() + 9, Profile::default().sign(&keys(0), NodeFeatures::empty(), now() + 9));
    assert_eq!(kinds(&drain(&mut reader, &catalog)), [257]);
}

#[test]
fn an_alias_is_announced_without_the_characters_over_which_readers_drop_it() {
    let profile = Profile { alias: "a\tb 🏴\u{200d}☠\u{2028}".into(), addresses: Vec::new() };
    let signed = profile.sign(&keys(0), NodeFeatures::empty(), 10);
    let alias = read::<msgs::NodeAnnouncement>(&signed[2..]).unwrap().contents.alias.0;
    assert_eq!(str::from_utf8(&alias).unwrap().trim_end_matches('\0'), "ab 🏴☠");
}

#[test]
fn an_update_that_we_make_passes_any_filter() {
    let (mut catalog, mut reader) = (catalog(), Reader::default());
    let list = |catalog: &mut Catalog, peer: u8, mark: fn(Listing) -> Listing| {
        let id = scid(100 + u32::from(peer), 1);
        catalog.set(id, listing(peer, id, now()).map(mark));
    };
    list(&mut catalog, 1, Listing::into_news);
    reader.request(filter(now() + 600, u32::MAX), CHAIN);
    assert_eq!(drain(&mut reader, &catalog).len(), 0);
    list(&mut catalog, 2, Listing::into_news);
    // The peers' own updates follow.
    [2, 3].into_iter().for_each(|peer| list(&mut catalog, peer, |it| it));
    assert_eq!(kinds(&drain(&mut reader, &catalog)), [256, 258, 257]);
}

#[test]
fn a_peers_update_that_lnd_would_hold_against_us_is_not_passed_on() {
    let (id, node) = (scid(101, 1), (&keys(0), CHAIN));
    let channel = announced(1, id);
    for (timestamp, records, updates) in [(9, &[1, 0][..], 2), (9, &[1], 1), (0, &[], 1)] {
        let mut theirs = update_of(1, update(id, timestamp));
        theirs.contents.excess_data = records.to_vec();
        let digest = bitcoin::hashes::sha256d::Hash::hash(&encode(&theirs)[2 + 64..]);
        theirs.signature = curve::sign(digest.to_byte_array(), &keys(1).node_secret());
        let theirs = PeerUpdate::verify(&theirs, &channel, node, None, now()).unwrap();
        let mut catalog = Catalog::default();
        catalog.set(id, Listing::new(&channel, update(id, now()), Some(&theirs)));
        assert_eq!(answer(&catalog, filter(0, u32::MAX)).len(), 1 + updates, "{records:?}");
    }
}

#[test]
fn a_query_by_id_is_answered_for_the_channels_that_are_listed() {
    let mut catalog = catalog();
    catalog.set(scid(102, 1), None);
    let short_channel_ids = vec![scid(101, 1).0, scid(102, 1).0, scid(500, 1).0];
    let query = msgs::QueryShortChannelIds { chain_hash: CHAIN, short_channel_ids };
    let messages = answer(&catalog, Request::Channels(query.clone()));
    assert_eq!(kinds(&messages), [256, 258, 258, 257, 262]);
    assert_eq!(learn(&messages).network_graph().read_only().channels().len(), 1);
    let foreign = msgs::QueryShortChannelIds { chain_hash: ChainHash::BITCOIN, ..query };
    assert_eq!(kinds(&answer(&catalog, Request::Channels(foreign))), [262]);
}

#[test]
fn replies_to_a_range_query_cover_it_in_order_and_fit_in_a_message() {
    let (mut catalog, channel) = (Catalog::default(), announced(1, scid(1, 1)));
    let ids: Vec<_> = (0..20_000).map(|index| scid(100 + index / 3_000, index)).collect();
    ids.iter().for_each(|&id| catalog.set(id, Listing::new(&channel, update(id, 0), None)));

    for (first_blocknum, number_of_blocks) in [(0, u32::MAX), (101, 4), (7, 1), (u32::MAX, 9)] {
        let query = msgs::QueryChannelRange { chain_hash: CHAIN, first_blocknum, number_of_blocks };
        let (messages, end) =
            (answer(&catalog, Request::Range(query.clone())), query.end_blocknum());
        assert!(messages.iter().all(|message| message.len() <= 65_535));
        let replies: Vec<msgs::ReplyChannelRange> =
            messages.iter().map(|message| read(&message[2..]).unwrap()).collect();
        let mut covered = first_blocknum;
        for (index, reply) in replies.iter().enumerate() {
            assert!(reply.first_blocknum <= covered);
            covered = reply.first_blocknum + reply.number_of_blocks;
            let blocks = reply.first_blocknum..covered;
            assert!(reply.short_channel_ids.iter().all(|id| blocks.contains(&((id >> 40) as u32))));
            assert_eq!(reply.sync_complete, index + 1 == replies.len());
        }
        assert_eq!(covered, end);
        let expected = ids.iter().filter(|id| (first_blocknum..end).contains(&id.block().0));
        let listed = replies.iter().flat_map(|reply| &reply.short_channel_ids);
        assert!(listed.eq(expected.map(|id| &id.0)));
    }
}

#[test]
fn a_channel_is_announced_from_its_sixth_confirmation() {
    let [channel, _] = open(1, scid(100, 1));
    assert_eq!([104, 105].map(|tip| is_announceable(&channel, Height(tip))), [false, true]);
}

#[test]
fn only_a_peers_own_fresh_and_signed_gossip_is_believed() {
    let (id, node) = (scid(100, 1), (&keys(0), CHAIN));
    let [ours, theirs] = open(1, id);
    let mut swapped = signatures_of(&theirs, &keys(1));
    swapped.bitcoin_signature = swapped.node_signature;
    assert_eq!(Announcement::of(&ours, node.0, CHAIN).unwrap().verify(&ours, &swapped), None);

    let verify = |update: &_, last| PeerUpdate::verify(update, &ours, node, last, 5_000);
    let first = verify(&update_of(1, update(id, 10)), None).unwrap();
    assert_eq!(first.update(), update(id, 10));
    assert_eq!(verify(&update_of(1, update(id, 10)), Some(&first)), None);
    assert_eq!(verify(&update_of(1, update(id, 9_000)), None), None);
    let mut forged = update_of(1, update(id, 11));
    forged.contents.fee_base_msat += 1;
    assert_eq!(verify(&forged, None), None);

    let signed = Profile::default().sign(&keys(1), NodeFeatures::empty(), 10);
    let mut announcement: msgs::NodeAnnouncement = read(&signed[2..]).unwrap();
    let believed = |announcement: &_, peer, last| {
        PeerProfile::verify(announcement, keys(peer).node_id(), last).is_some()
    };
    assert!(believed(&announcement, 1, 9));
    assert!(!believed(&announcement, 1, 10) && !believed(&announcement, 2, 9));
    announcement.contents.timestamp += 1;
    assert!(!believed(&announcement, 1, 9));
}

#[test]
fn a_peers_update_for_us_alone_never_hides_its_update_for_the_network() {
    let (id, node) = (scid(100, 1), (&keys(0), CHAIN));
    let [ours, _] = open(1, id);
    let verify = |update, last: Option<&PeerUpdate>| {
        PeerUpdate::verify(&update_of(1, update), &ours, node, last, 5_000)
    };
    for private in [update(scid(16_000_000, 7), 10), Update { public: false, ..update(id, 10) }] {
        let first = verify(private, None).unwrap();
        let public = verify(update(id, 10), Some(&first)).unwrap();
        assert_eq!(verify(Update { timestamp: 11, ..private }, Some(&public)), None);
    }
}

#[test]
fn an_update_is_replaced_when_it_changes_or_ages_even_if_the_clock_went_back() {
    let last = update(scid(1, 1), 1_000);
    let timestamp = |next: Update| next.succeeding(Some(&last)).map(|next| next.timestamp);
    assert_eq!(timestamp(Update { timestamp: 90_000, ..last }), None);
    assert_eq!(timestamp(Update { timestamp: 700_000, ..last }), Some(700_000));
    assert_eq!(timestamp(Update { timestamp: 5, disabled: true, ..last }), Some(1_001));
}

#[test]
fn gossip_with_a_value_that_ldk_refuses_is_ignored_unless_it_is_cut_short() {
    let mut no_flags = encode(&update_of(1, update(scid(100, 1), 10)));
    no_flags[2 + 64 + 32 + 8 + 4] = 0;
    let mut odd_host = Profile::default().sign(&keys(1), NodeFeatures::empty(), 10);
    odd_host.truncate(odd_host.len() - 2);
    odd_host.extend(b"\x00\x07\x05\x03a:b\x26\x07");
    for (kind, bytes) in [(258, no_flags), (257, odd_host)] {
        let whole = picket_gossip::decode(kind, &bytes[2..]);
        assert!(matches!(whole, Ok(picket_gossip::Message::Unused)), "{whole:?}");
        assert!(picket_gossip::decode(kind, &bytes[2..100]).is_err());
    }
}

#[test]
fn random_requests_never_panic() {
    let (catalog, mut rng) = (catalog(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let mut answered = 0;
    for _ in 0..20_000 {
        let mut body = CHAIN.as_bytes().to_vec();
        let byte = |rng: &mut rand_chacha::ChaCha8Rng| {
            [0, 0, 1, 9, 255, rng.random()][rng.random_range(0..6)]
        };
        body.extend((0..rng.random_range(0..20)).map(|_| byte(&mut rng)));
        if let Ok(picket_gossip::Message::Request(request)) =
            picket_gossip::decode(rng.random_range(256..266), &body)
        {
            answered += answer(&catalog, request).len();
        }
    }
    assert!(answered > 0);
}
