//! Finding routes, and learning from attempts.

use std::time::Duration;

use bitcoin::OutPoint;
use lightning::routing::gossip::NetworkGraph;
use lightning::routing::router::{PaymentParameters, RouteParameters, find_route};
use lightning::routing::scoring::FixedPenaltyScorer;
use lightning::util::logger::{Logger, Record};
use lightning::util::ser::Writeable;
use picket_channel::{Fault, Height, Msat, Preimage};
use picket_graph::{Channel, Edge, Funding, Policy, Query, Route};
use rand::{Rng, SeedableRng};

use crate::fixture::*;

const AMOUNT: Msat = Msat(100_000_000);
const EXPIRY: Height = Height(1_000);
const NOW: Duration = Duration::from_secs(1_800_000_000);
const TEMPORARY_CHANNEL_FAILURE: u16 = 0x1007;

fn policy(rate_ppm: u32) -> Policy {
    Policy { expiry_delta: 40, max_htlc: CAPACITY.into(), rate_ppm, ..Policy::default() }
}

/// Channel `n` joins the `n`th pair, and both ends charge its rate. Ours have the numbers 101 and
/// 104, and are with the nodes 1 and 4, which charge 10 ppm on them.
fn network(channels: &[(u32, u32, u32)]) -> Instance {
    let instance = Instance::new();
    for (&(one, two, rate_ppm), number) in channels.iter().zip(0..) {
        add(&instance, number, [one, two], policy(rate_ppm));
    }
    instance
}

fn add(instance: &Instance, number: u32, ends: [u32; 2], policy: Policy) {
    let mut ends = ends.map(id);
    ends.sort();
    let funding = Funding::Unspent(OutPoint::null(), CAPACITY);
    let channel = Channel { ends, policies: [Some(policy); 2], funding, heard_at: 0 };
    instance.network.write(|graph| graph.insert(scid(number), channel));
}

fn query(target: u32) -> Query {
    let edge = |from, to| Edge {
        pair: [from, to].map(id),
        scid: scid(100 + from + to),
        policy: policy(10),
        inbound: (0, 0),
    };
    let edges = vec![edge(US, 1), edge(1, US), edge(US, 4), edge(4, US)];
    Query { edges, ..Query::new(id(US), id(target), AMOUNT, EXPIRY) }
}

/// Out by node 1, and back by node 4.
fn rebalance() -> Query {
    Query { first_hops: [scid(101)].into(), last_hop: Some(id(4)), ..query(US) }
}

/// A cheap way round by node 2, and a dear one by node 3.
fn diamond() -> Instance {
    network(&[(1, 2, 100), (2, 4, 100), (1, 3, 2_000), (3, 4, 2_000)])
}

fn channels(route: Option<Route>) -> Option<Vec<u32>> {
    Some(route?.hops.iter().map(|hop| hop.scid.block().0 - 1).collect())
}

#[test]
fn a_loop_pays_each_node_for_its_outgoing_channel() {
    let route = diamond().network.find_route(&rebalance(), NOW).unwrap();
    let htlcs = route.hops.iter().map(|hop| (hop.node, hop.amount.0 - AMOUNT.0, hop.expiry.0));
    let expected = [(1, 21_001, 1_120), (2, 11_000, 1_080), (4, 1_000, 1_040), (US, 0, 1_000)];
    assert_eq!(Vec::from_iter(htlcs), expected.map(|(node, fee, at)| (id(node), fee, at)));
    assert!((0.3..1.0).contains(&route.chance));
}

#[test]
fn each_limit_of_a_query_holds() {
    let instance = diamond();
    let find = |query| channels(instance.network.find_route(&query, NOW));
    let (cheap, dear) = (Some(vec![101, 0, 1, 104]), Some(vec![101, 2, 3, 104]));
    assert_eq!(find(Query { fee_limit: Msat(21_001), ..rebalance() }), cheap);
    assert_eq!(find(Query { fee_limit: Msat(21_000), ..rebalance() }), None);
    assert_eq!(find(Query { max_expiry: Height(1_120), ..rebalance() }), cheap);
    assert_eq!(find(Query { max_expiry: Height(1_119), ..rebalance() }), None);
    assert_eq!(find(Query { ignored_nodes: [id(2)].into(), ..rebalance() }), dear);
    assert_eq!(find(Query { ignored_pairs: [[2, 4].map(id)].into(), ..rebalance() }), dear);
    assert_eq!(find(Query { ignored_pairs: [[4, 2].map(id)].into(), ..rebalance() }), cheap);
    assert_eq!(find(Query { last_hop: None, ..rebalance() }), cheap);
    assert_eq!(find(Query { first_hops: [].into(), ..rebalance() }), cheap);
    assert_eq!(find(Query { amount: CAPACITY.into(), ..rebalance() }), None);
    assert_eq!(find(Query { amount: Msat(u64::MAX), ..rebalance() }), None);
    assert_eq!(find(query(9)), None);

    let build = |nodes: &[u32]| {
        instance.network.build_route(
            &query(US),
            &Vec::from_iter(nodes.iter().copied().map(id)),
            NOW,
        )
    };
    assert_eq!(channels(build(&[1, 3, 4, US]).ok()), dear);
    assert_eq!(build(&[1, 4, US]), Err(1));
}

#[test]
fn a_tight_fee_limit_finds_the_long_cheap_way() {
    let instance = network(&[(1, 2, 0), (2, 5, 0), (5, 6, 0), (6, 4, 0), (1, 7, 0), (7, 4, 50)]);
    add(&instance, 9, [8, 1], policy(0));
    let mut query = Query { target: id(4), source: id(8), edges: Vec::new(), ..query(4) };
    assert_eq!(channels(instance.network.find_route(&query, NOW)), Some(vec![9, 4, 5]));
    // The limit bites only at the last step, when the short way has been settled on.
    add(&instance, 10, [9, 8], policy(0));
    add(&instance, 11, [10, 9], policy(0));
    add(&instance, 12, [11, 10], policy(0));
    add(&instance, 13, [11, 12], policy(100));
    add(&instance, 14, [12, 13], policy(0));
    (query.source, query.fee_limit) = (id(13), Msat(10_000));
    let found = channels(instance.network.find_route(&query, NOW));
    assert_eq!(found, Some(vec![14, 13, 12, 11, 10, 9, 0, 1, 2, 3]));
}

#[test]
fn inbound_fees_are_paid_and_a_discount_stops_at_free() {
    for (inbound, fee) in [((5, 0), 10_005), ((0, -40), 6_000), ((0, -500), 0)] {
        let instance = network(&[(2, 3, 100)]);
        add(&instance, 1, [1, 2], Policy { inbound, ..policy(0) });
        let query = Query::new(id(1), id(3), AMOUNT, EXPIRY);
        let route = instance.network.find_route(&query, NOW).unwrap();
        assert_eq!(route.hops[0].amount - AMOUNT, Msat(fee));
    }
}

#[test]
fn a_dear_node_is_chosen_where_its_inbound_discount_makes_it_the_cheapest() {
    let query = Query::new(id(1), id(4), AMOUNT, EXPIRY);
    for (rate_ppm, best) in [(-1_000, vec![0, 1]), (-8_900, vec![3, 2])] {
        let instance = network(&[(1, 3, 0), (3, 4, 2_000), (2, 4, 9_000)]);
        add(&instance, 3, [1, 2], Policy { inbound: (0, rate_ppm), ..policy(0) });
        assert_eq!(channels(instance.network.find_route(&query, NOW)), Some(best));
    }
}

#[test]
fn a_failure_rules_out_as_much_on_its_channel_until_time_passes() {
    let network = diamond().network;
    let first = network.find_route(&rebalance(), NOW).unwrap();
    let fault = Fault { from: Some(2), code: TEMPORARY_CHANNEL_FAILURE, data: Vec::new() };
    network.learn(&first.hops, &Err(fault), NOW);
    let by = |query, after_s| network.find_route(&query, NOW + Duration::from_secs(after_s));
    let second = by(rebalance(), 0).unwrap();
    assert_eq!(second.hops[1].node, id(3));
    assert_eq!(by(Query { uses_history: false, ..rebalance() }, 0), Some(first.clone()));
    assert_eq!(
        by(Query { amount: Msat(1_000_000), ..rebalance() }, 0).unwrap().hops[1].node,
        id(2)
    );
    // The scorer remembers after the pair is no longer shunned.
    assert_eq!(by(rebalance(), 120).unwrap().hops, second.hops);
    assert_eq!(by(rebalance(), 30 * 24 * 3600).unwrap().hops, first.hops);

    network.learn(&second.hops, &Ok(Preimage([0; 32])), NOW);
    let history = network.history();
    let of = |pair: [u32; 2]| history.iter().find(|it| it.0 == pair.map(id)).unwrap().1;
    assert_eq!(of([2, 4]).failure.unwrap().amount, first.hops[2].amount);
    assert_eq!(of([3, 4]).success.unwrap().amount, second.hops[2].amount);
}

#[test]
fn a_channel_that_its_scores_rule_out_is_still_the_last_resort() {
    let query = Query { first_hops: [scid(101)].into(), ..query(2) };
    let failure = Err(Fault { from: Some(1), code: 0x100e, data: Vec::new() });
    for (outcome, times, after_s) in [(Ok(Preimage([0; 32])), 1_000, 0), (failure, 1, 60)] {
        let network = network(&[(1, 2, 100)]).network;
        let hops = network.find_route(&query, NOW).unwrap().hops;
        (0..times).for_each(|_| network.learn(&hops, &outcome, NOW));
        let again = network.find_route(&query, NOW + Duration::from_secs(after_s));
        assert_eq!(channels(again), Some(vec![101, 0]), "after {outcome:?}");
    }
}

#[test]
fn a_new_fee_in_a_failure_is_paid_next_time_if_it_is_signed() {
    for is_signed in [true, false] {
        let (mut world, mut instance) = (World::new(4, &[Program::Lnd]), Instance::new());
        instance.run(&world, 5);
        let now = Duration::from_secs(unix_s().into());
        let query = Query { first_hops: [scid(101)].into(), last_hop: Some(id(1)), ..query(2) };
        let first = instance.network.find_route(&query, now).unwrap();
        let (listing, end) = (world.listing(0), usize::from(id(1) > id(2)));
        listing.change(end, |update| update.fee_base_msat += 500);
        listing.updates[end].contents.fee_base_msat += u32::from(!is_signed);
        let update = listing.updates[end].encode();
        let data = [AMOUNT.0.encode(), (update.len() as u16).encode(), update].concat();
        instance.network.learn(&first.hops, &Err(Fault { from: Some(1), code: 0x100c, data }), now);
        let second = instance.network.find_route(&query, now);
        let more = second.map(|route| route.hops[0].amount - first.hops[0].amount);
        assert_eq!(more, is_signed.then_some(Msat(500)));
    }
}

struct Quiet;

impl Logger for Quiet {
    fn log(&self, _: Record) {}
}

/// LDK's router, with no penalties, gives the least fee. Ours must find a route within that.
#[test]
fn no_route_that_ldk_finds_is_missed() {
    const NODES: u32 = 150;
    let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(17);
    let mut world = World::new(0, &[Program::Lnd]);
    let theirs = NetworkGraph::new(bitcoin::Network::Regtest, &Quiet);
    let pair = |rng: &mut rand_chacha::ChaCha8Rng| {
        let first = rng.random_range(0..NODES);
        [first, (first + rng.random_range(1..NODES)) % NODES].map(|node| 1 + node)
    };
    for number in 0..400 {
        let mut listing = Listing::new(number, pair(&mut rng));
        theirs.update_channel_from_announcement_no_lookup(&listing.announcement).unwrap();
        for end in [0, 1] {
            listing.change(end, |update| {
                update.fee_base_msat = rng.random_range(0..2_000);
                update.fee_proportional_millionths = rng.random_range(0..1_000);
                update.htlc_maximum_msat = rng.random_range(1..1_000_000_000);
                update.channel_flags |= if rng.random_ratio(1, 10) { 2 } else { 0 };
            });
            theirs.update_channel(&listing.updates[end]).unwrap();
        }
        world.open(listing);
    }
    let mut instance = Instance::new();
    instance.run(&world, 5);
    let (mut found, mut equal) = (0, 0);
    for _ in 0..300 {
        let ([from, to], amount) = (pair(&mut rng).map(id), rng.random_range(1_000..300_000_000));
        let payee = PaymentParameters::from_node_id(to.key(), 40)
            .with_max_path_count(1)
            .with_max_channel_saturation_power_of_half(0);
        let mut wish = RouteParameters::from_payment_params_and_value(payee, amount);
        wish.max_total_routing_fee_msat = None;
        let scorer = FixedPenaltyScorer::with_penalty(0);
        let route = find_route(&from.key(), &wish, &theirs, None, &Quiet, &scorer, &(), &[0; 32]);
        let Ok(fee) = route.map(|route| route.get_total_fees()) else { continue };
        let query = Query { fee_limit: Msat(fee), ..Query::new(from, to, Msat(amount), EXPIRY) };
        let ours = instance.network.find_route(&query, NOW).expect("a route as cheap as LDK's");
        found += 1;
        equal += u32::from(ours.hops[0].amount.0 == amount + fee);
    }
    assert!(found > 200 && equal > found * 9 / 10, "{equal} of {found} cost the same");
}

#[test]
fn a_loop_that_names_neither_end_is_found() {
    let query = Query { first_hops: [].into(), last_hop: None, ..rebalance() };
    let found = channels(diamond().network.find_route(&query, NOW)).unwrap();
    assert!([[101, 0, 1, 104], [104, 1, 0, 101]].iter().any(|it| found == it), "{found:?}");
}
