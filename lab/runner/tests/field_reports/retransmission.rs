//! A takeover between any two messages of a payment closes nothing and loses nothing.

use std::sync::Arc;

use parking_lot::Mutex;
use picket_lab::Scenario;
use picket_peers::{
    Answer, Direction, Message, Outcome, Payment, PaymentId, PeerIndex, Place, Routing, Script,
    Verdict,
};
use picket_testbed::isolated;

/// On each channel: an add, a settlement or failure, and four each of signatures and revocations.
pub const MESSAGES: usize = 10;

/// A payment whose messages stop at one point on one of its channels.
pub struct Stopped {
    pub payment: PaymentId,
    pub expected: Outcome,
    pub peer: PeerIndex,
}

/// One payment for each message boundary, at each end, settled and failed, on its own two peers.
/// Returns once all have reached their boundary.
pub fn stop_at_every_boundary(scenario: &Scenario, routing: Routing) -> Vec<Stopped> {
    let endings = [(Answer::Settle, Outcome::Settled), (Answer::Fail, Outcome::FailedByReceiver)];
    let cases = endings.into_iter().flat_map(|ending| {
        [0, 1].into_iter().flat_map(move |end| (0..MESSAGES).map(move |at| (ending, end, at)))
    });
    let reached = Arc::new(Mutex::new(0));
    let stopped = cases.enumerate().map(|(case, ((answer, expected), end, boundary))| {
        let (peer, reached, mut seen) = (PeerIndex(2 * case + end), reached.clone(), 0);
        let script: Script = Box::new(move |_, message| {
            seen += usize::from(is_update(message));
            if is_update(message) && seen == boundary + 1 {
                *reached.lock() += 1;
                return Verdict::Withhold;
            }
            Verdict::Pass
        });
        scenario.swarm.set_script(peer, Some(script));
        let payment =
            Payment { answer, routing, ..scenario.payment(2 * case, 2 * case + 1, 10_000) };
        Stopped { payment: scenario.send(payment), expected, peer }
    });
    let stopped: Vec<Stopped> = stopped.collect();
    scenario.eventually("every boundary", || (*reached.lock() == stopped.len()).then_some(()));
    stopped
}

/// The peers that [`stop_at_every_boundary`] needs.
pub const PEERS: usize = 2 * 2 * 2 * MESSAGES;

fn is_update(message: &Message) -> bool {
    (128..=135).contains(&message.kind())
}

/// lnd #4085 and LDK #3615: a restart between two steps of one update ended in a force close.
#[test]
fn a_takeover_at_every_message_boundary() {
    take_over_at_every_boundary(Routing::Direct);
}

#[test]
fn a_takeover_at_every_message_boundary_of_an_introduction_node() {
    take_over_at_every_boundary(Routing::Blinded(Place::Introduction));
}

#[test]
fn a_takeover_at_every_message_boundary_of_a_later_blinded_hop() {
    take_over_at_every_boundary(Routing::Blinded(Place::Later));
}

fn take_over_at_every_boundary(routing: Routing) {
    isolated(|| {
        let scenario = Scenario::with_peers(PEERS);
        let stopped = stop_at_every_boundary(&scenario, routing);
        scenario.take_over();
        for Stopped { payment, expected, .. } in stopped {
            assert_eq!(scenario.outcome(payment), expected, "{payment:?}");
        }
        scenario.assert_safe();
        crate::assert_no_error_sent(&scenario);
    });
}

/// Peer 0 loses everything from the node's first signature or revocation on, until a takeover.
/// `provoke` makes the node send both. They must come again in the same order.
fn lose_both(
    expected: [&'static str; 2],
    provoke: fn(&Scenario, &dyn Fn(usize)) -> Vec<PaymentId>,
) {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let sent = Arc::new(Mutex::new(Vec::new()));
        let noted = sent.clone();
        let script: Script = Box::new(move |direction, message| {
            let mut noted = noted.lock();
            let lost = noted.len() < 2;
            match (direction, message) {
                (Direction::ToNode, _) => return Verdict::Pass,
                (_, Message::CommitmentSigned(_)) => noted.push("signature"),
                (_, Message::RevokeAndACK(_)) => noted.push("revocation"),
                _ => return Verdict::Pass,
            }
            if lost { Verdict::Drop } else { Verdict::Pass }
        });
        scenario.swarm.set_script(PeerIndex(0), Some(script));
        let wait_for =
            |n| scenario.eventually("the node", || (sent.lock().len() >= n).then_some(()));
        let payments = provoke(&scenario, &wait_for);
        wait_for(2);

        scenario.take_over();
        for payment in payments {
            assert_eq!(scenario.outcome(payment), Outcome::Settled);
        }
        assert_eq!(sent.lock()[..4], [expected, expected].concat());
        scenario.assert_safe();
    });
}

/// bolts #794 and lnd #4799: a fixed order of retransmission made signatures invalid.
#[test]
fn a_lost_revocation_and_then_signature_come_again_in_that_order() {
    lose_both(["revocation", "signature"], |scenario, _| {
        vec![scenario.send(scenario.payment(0, 1, 10_000))]
    });
}

#[test]
fn a_lost_signature_and_then_revocation_come_again_in_that_order() {
    lose_both(["signature", "revocation"], |scenario, wait_for| {
        let towards_the_peer = scenario.send(scenario.payment(1, 0, 10_000));
        wait_for(1);
        vec![towards_the_peer, scenario.send(scenario.payment(0, 1, 20_000))]
    });
}
