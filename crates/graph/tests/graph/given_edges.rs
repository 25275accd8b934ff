//! Routes over channels that the graph lacks: our own, and those of route hints.

use std::time::Duration;

use lightning::util::ser::Writeable;
use picket_channel::{Fault, Height, Msat, Path, PaymentHash};
use picket_graph::{Edge, Ending, Policy, Query};

use crate::fixture::*;

const AMOUNT: Msat = Msat(100_000_000);
const TEMPORARY_CHANNEL_FAILURE: u16 = 0x1007;
const FEE_INSUFFICIENT: u16 = 0x100c;

fn now() -> Duration {
    Duration::from_secs(unix_s().into())
}

fn edge(channel: u32, pair: [u32; 2], base_msat: u32) -> Edge {
    let max_htlc = CAPACITY.into();
    let policy = Policy { expiry_delta: 40, max_htlc, base_msat, ..Policy::default() };
    Edge { pair: pair.map(id), scid: scid(channel), policy, inbound: (0, 0) }
}

fn query(target: u32, edges: [Edge; 2]) -> Query {
    Query { edges: edges.into(), ..Query::new(id(US), id(target), AMOUNT, Height(1_000)) }
}

#[test]
fn an_inbound_discount_brings_a_route_within_the_fee_limit() {
    let instance = Instance::new();
    let discounted = Edge { inbound: (-950, 0), ..edge(0, [US, 1], 0) };
    let query = query(2, [discounted, edge(1, [1, 2], 1_000)]);
    let route = instance.network.find_route(&query, now()).unwrap();
    assert_eq!(route.hops[0].amount - AMOUNT, Msat(50));
    let limited =
        instance.network.find_route(&Query { fee_limit: Msat(50), ..query.clone() }, now());
    assert_eq!(limited.unwrap().hops, route.hops);
    assert_eq!(instance.network.find_route(&Query { fee_limit: Msat(49), ..query }, now()), None);
}

#[test]
fn no_inbound_discount_is_taken_where_a_blinded_path_begins() {
    let discounted = Edge { inbound: (-950, 0), ..edge(0, [US, 1], 0) };
    let ending = Ending::Blinded([(scid(1), 200)].into());
    let query = Query { ending, ..query(2, [discounted, edge(1, [1, 2], 1_000)]) };
    let route = Instance::new().network.find_route(&query, now()).unwrap();
    assert_eq!(route.hops[0].amount - AMOUNT, Msat(1_000));
}

#[test]
fn a_full_channel_does_not_rule_out_another_to_the_same_peer() {
    let (instance, now) = (Instance::new(), now());
    let query = query(1, [0, 1].map(|channel| edge(channel, [US, 1], 0)));
    let first = instance.network.find_route(&query, now).unwrap();
    let fault = Fault { from: Some(0), code: TEMPORARY_CHANNEL_FAILURE, data: Vec::new() };
    instance.network.learn(&first.hops, &Err(fault), now);
    let second = instance.network.find_route(&query, now).unwrap();
    assert_ne!(second.hops[0].scid, first.hops[0].scid);
}

#[test]
fn a_hinted_channel_that_has_raised_its_fee_is_used_at_the_new_fee() {
    let (instance, now) = (Instance::new(), now());
    let hinted = |base_msat| query(2, [edge(0, [US, 1], 0), edge(1, [1, 2], base_msat)]);
    assert!(instance.network.find_route(&hinted(2_000), now).is_some());
    let first = instance.network.find_route(&hinted(1_000), now).unwrap();
    let fault = raise_fee(&mut Listing::new(1, [1, 2]));
    instance.network.learn(&first.hops, &Err(fault.clone()), now);
    for base_msat in [1_000, 2_000] {
        let route = instance.network.find_route(&hinted(base_msat), now).unwrap();
        assert_eq!(route.hops[0].amount - AMOUNT, Msat(2_000));
    }
    // Another part was sent at the old fee.
    instance.network.learn(&first.hops, &Err(fault.clone()), now);
    let second = instance.network.find_route(&hinted(1_000), now).unwrap();
    // Terms that were met explain nothing.
    instance.network.learn(&second.hops, &Err(fault), now);
    assert_eq!(instance.network.find_route(&hinted(1_000), now), None);
}

/// Node 1 asks 2 sat for the channel to node 2, in a later update.
fn raise_fee(listing: &mut Listing) -> Fault {
    let end = usize::from(id(1) > id(2));
    listing.change(end, |it| (it.fee_base_msat, it.fee_proportional_millionths) = (2_000, 0));
    let update = listing.updates[end].encode();
    let data = [AMOUNT.0.encode(), (update.len() as u16).encode(), update].concat();
    Fault { from: Some(1), code: FEE_INSUFFICIENT, data }
}

#[test]
fn a_hint_is_overruled_by_a_fee_that_gossip_has_already_brought() {
    let (mut world, mut instance, now) = (World::new(4, &[Program::Lnd]), Instance::new(), now());
    let fault = raise_fee(world.listing(0));
    instance.run(&world, 5);
    let query = query(2, [edge(100, [US, 1], 0), edge(0, [1, 2], 1_000)]);
    let query = Query { last_hop: Some(id(1)), ..query };
    let first = instance.network.find_route(&query, now).unwrap();
    assert_eq!(first.hops[0].amount - AMOUNT, Msat(1_000));
    instance.network.learn(&first.hops, &Err(fault), now);
    let second = instance.network.find_route(&query, now).unwrap();
    assert_eq!(second.hops[0].amount - AMOUNT, Msat(2_000));
}

#[test]
fn a_hop_that_always_blames_its_terms_is_shunned_in_the_end() {
    for signs_anew in [false, true] {
        let (instance, now, mut listing) = (Instance::new(), now(), Listing::new(1, [1, 2]));
        let discounted = Edge { inbound: (-500, 0), ..edge(0, [US, 1], 0) };
        let query = query(2, [discounted, edge(1, [1, 2], 1_000)]);
        let mut fault = raise_fee(&mut listing);
        let is_shunned = (0..100).any(|_| {
            let Some(route) = instance.network.find_route(&query, now) else { return true };
            instance.network.learn(&route.hops, &Err(fault.clone()), now);
            if signs_anew {
                fault = raise_fee(&mut listing);
            }
            false
        });
        assert!(is_shunned, "signs anew: {signs_anew}");
    }
}

#[test]
fn a_discount_that_has_ended_is_not_tried_again_and_again() {
    let (instance, now) = (Instance::new(), now());
    let discounted = Edge { inbound: (-500, 0), ..edge(0, [US, 1], 0) };
    let mut query = query(2, [discounted, edge(1, [1, 2], 2_000)]);
    query.edges.extend([edge(2, [US, 3], 0), edge(3, [3, 2], 3_000)]);
    // It signs the terms that the hint gave.
    let fault = raise_fee(&mut Listing::new(1, [1, 2]));
    let next = || instance.network.find_route(&query, now).unwrap().hops;
    let refused = std::iter::repeat_with(next).take_while(|hops| hops[0].node == id(1));
    let refusals = refused.inspect(|hops| instance.network.learn(hops, &Err(fault.clone()), now));
    assert_eq!(refusals.take(100).count(), 2);
}

#[test]
fn two_parts_that_meet_a_raised_fee_behind_an_inbound_fee_are_both_excused() {
    for (inbound_msat, fee_msat) in [(-500, 1_500), (5_000, 7_000)] {
        let (instance, now) = (Instance::new(), now());
        let way_in = Edge { inbound: (inbound_msat, 0), ..edge(0, [US, 1], 0) };
        let query = query(2, [way_in, edge(1, [1, 2], 1_000)]);
        let first = instance.network.find_route(&query, now).unwrap();
        let fault = raise_fee(&mut Listing::new(1, [1, 2]));
        (0..2).for_each(|_| instance.network.learn(&first.hops, &Err(fault.clone()), now));
        let second = instance.network.find_route(&query, now).unwrap();
        assert_eq!(second.hops[0].amount - AMOUNT, Msat(fee_msat));
    }
}

#[test]
fn a_closed_channel_of_other_nodes_hides_no_other_of_theirs_until_several_have_failed() {
    let (instance, now) = (Instance::new(), now());
    let mut query = query(2, [edge(0, [US, 1], 0), edge(1, [1, 2], 1)]);
    query.edges.extend((2..9).map(|channel| edge(channel, [1, 2], channel)));
    let mut tried = Vec::new();
    while let Some(route) = instance.network.find_route(&query, now) {
        tried.push(route.hops[1].scid);
        let unknown_next_peer = Fault { from: Some(1), code: 0x400a, data: Vec::new() };
        instance.network.learn(&route.hops, &Err(unknown_next_peer), now);
    }
    assert_eq!(tried, [1, 2, 3, 4].map(scid));
}

#[test]
fn a_node_that_says_that_it_is_down_is_not_routed_through_for_a_minute_but_can_be_paid() {
    for (down, place) in [(1, 1), (4, 2)] {
        let (instance, now) = (Instance::new(), now());
        let mut query = query(2, [edge(0, [US, 3], 0), edge(1, [3, 2], 200_000)]);
        query.edges.extend([edge(2, [US, 1], 0), edge(3, [1, 4], 0), edge(4, [3, 4], 0)]);
        query.edges.extend((10..20).flat_map(|n| [edge(n, [down, n], 0), edge(10 + n, [n, 2], 0)]));
        let find = |query: &Query, now| instance.network.find_route(query, now).unwrap().hops;
        let first = find(&query, now);
        assert_eq!(first[place - 1].node, id(down));
        let temporary_node_failure = Fault { from: Some(place), code: 0x2002, data: Vec::new() };
        instance.network.learn(&first, &Err(temporary_node_failure), now);
        assert_eq!(Vec::from_iter(find(&query, now).iter().map(|it| it.node)), [3, 2].map(id));
        assert_eq!(find(&Query { target: id(down), ..query.clone() }, now).len(), place);
        assert_eq!(find(&query, now + Duration::from_secs(60)).len(), first.len());
    }
}

/// From node 3 the payee is five hops away for nothing, two for 50 sat, and one for 90.
#[test]
fn a_large_record_takes_the_cheapest_route_that_fits_its_onion() {
    let mut query = query(2, [edge(0, [US, 1], 0), edge(1, [1, 3], 0)]);
    let free = [3, 4, 5, 6, 7, 2];
    query.edges.extend(free.windows(2).map(|it| edge(10 + it[0], [it[0], it[1]], 0)));
    query.edges.extend([edge(2, [3, 8], 50_000), edge(3, [8, 2], 0), edge(4, [3, 2], 90_000)]);
    for (bytes, fee_limit, hops) in [
        (900, u64::MAX, Some(7)),
        (950, u64::MAX, Some(4)),
        (950, 50_000, Some(4)),
        (1_100, u64::MAX, Some(3)),
        (1_100, 50_000, None),
        (1_200, u64::MAX, None),
    ] {
        let mut path = Path { records: vec![(70_000, vec![0; bytes])], ..Path::default() };
        let query = Query { fee_limit: Msat(fee_limit), ..query.clone() }.ending_in(&path);
        let found = Instance::new().network.find_route(&query, now()).map(|it| it.hops);
        assert_eq!(found.as_ref().map(Vec::len), hops, "{bytes} bytes for {fee_limit} msat");
        (path.hops, path.total) = (found.unwrap_or_default(), AMOUNT);
        assert_eq!(path.seal(PaymentHash([0; 32]), [1; 32]).is_ok(), hops.is_some());
    }
}

#[test]
fn a_blinded_path_that_does_not_fit_the_onion_gives_way_to_a_dearer_one() {
    let mut query = query(2, [edge(0, [US, 1], 0), edge(1, [1, 2], 0)]);
    query.edges.push(edge(2, [1, 2], 5_000));
    query.ending = Ending::Blinded([(scid(1), 1_301), (scid(2), 1_300)].into());
    assert_eq!(Instance::new().network.find_route(&query, now()).unwrap().hops[1].scid, scid(2));
}
