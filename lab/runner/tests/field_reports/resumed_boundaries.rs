//! A takeover between any two messages of a payment, on connections that the successor resumes.

use picket_lab::{Node, Scenario, Setup, executable};
use picket_peers::{ClosureKind, Event};
use picket_testbed::isolated;

use crate::retransmission::{PEERS, Stopped, stop_at_every_boundary};

/// The payer between its offer and its signature, and the receiver after its answer.
const UNSIGNED: usize = 2 * 2;

fn take_over_at_every_boundary(node: Node, resting: usize) -> (Scenario, Vec<Stopped>) {
    let scenario =
        Scenario::start(Setup { node, floating_address: true, ..Setup::with_peers(PEERS) });
    let stopped = stop_at_every_boundary(&scenario, Default::default());
    scenario.while_at_rest(resting, || scenario.take_over());
    stopped.iter().for_each(|stopped| scenario.swarm.resume(stopped.peer));
    (scenario, stopped)
}

#[test]
fn only_peers_with_an_unsigned_update_are_disconnected() {
    isolated(|| {
        let (scenario, stopped) = take_over_at_every_boundary(Node::default(), PEERS - UNSIGNED);
        for Stopped { payment, expected, .. } in stopped {
            assert_eq!(scenario.outcome(payment), expected, "{payment:?}");
        }
        scenario.assert_safe();
        crate::assert_no_error_sent(&scenario);
        let history = scenario.history();
        let ended = history.iter().filter(|seen| matches!(seen.event, Event::Disconnected { .. }));
        assert_eq!(ended.count(), UNSIGNED);
    });
}

#[test]
fn resuming_those_too_closes_their_channels() {
    isolated(|| {
        let picket = Some(executable("picket-sabotaged").unwrap());
        let node = Node { picket, sabotage: Some("always_at_rest".into()), ..Node::default() };
        let (scenario, _) = take_over_at_every_boundary(node, PEERS);
        scenario.wait_for("a force close", |seen| match &seen.event {
            Event::ChannelClosed(_, closure) => (closure.kind == ClosureKind::ByNode).then_some(()),
            _ => None,
        });
    });
}
