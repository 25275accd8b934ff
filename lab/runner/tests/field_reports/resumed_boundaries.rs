//! A takeover between any two messages of a payment, on connections that the successor resumes.

use picket_format::Level;
use picket_lab::{Node, Scenario, Setup, executable};
use picket_peers::{ClosureKind, Event};
use picket_testbed::isolated;

use crate::retransmission::{PEERS, Stopped, stop_at_every_boundary};

/// The payer between its offer and its signature, and the receiver after its answer.
const UNSIGNED: usize = 2 * 2;

/// It first waits until so many sessions are `resting`, if it is told.
fn take_over_at_every_boundary(node: Node, resting: Option<usize>) -> (Scenario, Vec<Stopped>) {
    let scenario =
        Scenario::start(Setup { node, floating_address: true, ..Setup::with_peers(PEERS) });
    let stopped = stop_at_every_boundary(&scenario, Default::default());
    match resting {
        Some(resting) => scenario.while_at_rest(resting, || scenario.take_over()),
        None => scenario.take_over(),
    };
    stopped.iter().for_each(|stopped| scenario.swarm.resume(stopped.peer));
    (scenario, stopped)
}

fn connections_ended((scenario, stopped): (Scenario, Vec<Stopped>)) -> usize {
    for Stopped { payment, expected, .. } in stopped {
        assert_eq!(scenario.outcome(payment), expected, "{payment:?}");
    }
    scenario.assert_safe();
    crate::assert_no_error_sent(&scenario);
    scenario
        .history()
        .iter()
        .filter(|seen| matches!(seen.event, Event::Disconnected { .. }))
        .count()
}

fn at_level_3() -> Node {
    Node { level: Some(Level::THREE), ..Node::default() }
}

#[test]
fn a_takeover_at_any_message_boundary_keeps_every_connection() {
    isolated(|| {
        assert_eq!(connections_ended(take_over_at_every_boundary(Node::default(), None)), 0)
    });
}

fn sabotaged(switch: &str, node: Node) -> Node {
    let picket = Some(executable("picket-sabotaged").unwrap());
    Node { picket, sabotage: Some(switch.into()), ..node }
}

#[test]
fn a_successor_that_forgets_unsigned_updates_ends_their_connections_and_closes_no_channel() {
    isolated(|| {
        let after = take_over_at_every_boundary(sabotaged("forget_heard", Node::default()), None);
        assert!(connections_ended(after) > 0);
    });
}

#[test]
fn at_level_3_only_peers_with_an_unsigned_update_are_disconnected() {
    isolated(|| {
        let after = take_over_at_every_boundary(at_level_3(), Some(PEERS - UNSIGNED));
        assert_eq!(connections_ended(after), UNSIGNED);
    });
}

#[test]
fn resuming_those_too_closes_their_channels() {
    isolated(|| {
        let node = sabotaged("always_at_rest", at_level_3());
        let (scenario, _) = take_over_at_every_boundary(node, Some(PEERS));
        scenario.wait_for("a force close", |seen| match &seen.event {
            Event::ChannelClosed(_, closure) => (closure.kind == ClosureKind::ByNode).then_some(()),
            _ => None,
        });
    });
}
