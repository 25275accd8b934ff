//! A stock LDK payer learns the node's channels and fees from gossip alone.

use picket_lab::{Scenario, Setup};
use picket_peers::{Event, Outcome, Payment, PeerIndex, Presence, Routing, Step};
use picket_testbed::isolated;

/// Pays by a route from the payer's graph as soon as that has one, and returns the fee offered.
fn pay_from_gossip(scenario: &Scenario, from: usize, to: usize) -> u64 {
    let paid = scenario.eventually("a route from gossip", || {
        let payment =
            Payment { routing: Routing::FromGossip, ..scenario.payment(from, to, 50_000) };
        (scenario.outcome(scenario.send(payment)) == Outcome::Settled).then_some(payment.id)
    });
    scenario.wait_for("the offer", |seen| match seen.event {
        Event::Payment(id, Step::Offered { fee_msat, .. }) if id == paid => Some(fee_msat),
        _ => None,
    })
}

#[test]
fn a_payer_finds_routes_from_gossip_before_and_after_a_takeover() {
    isolated(|| {
        let mut setup = Setup::with_peers(8);
        setup.peers[..2].iter_mut().for_each(|peer| peer.follows_gossip = true);
        let scenario = Scenario::start(setup);
        // This payer leaves before the channels are deep enough to be announced.
        scenario.swarm.set_presence(PeerIndex(1), Presence::Offline);
        for to in 2..8 {
            assert_eq!(pay_from_gossip(&scenario, 0, to), 6_000);
        }

        scenario.take_over();
        scenario.swarm.set_presence(PeerIndex(1), Presence::Online);
        for to in 2..8 {
            assert_eq!(pay_from_gossip(&scenario, 1, to), 6_000);
        }
        scenario.assert_safe();
    });
}
