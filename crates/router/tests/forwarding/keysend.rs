//! Payments with no invoice.

use picket_channel::{Height, Hop, Outcome, Path, Preimage, Sealed};
use picket_router::own::{HOME, NewInvoice};

use crate::fixture::*;
use crate::holding::cut_at_each_step;
use crate::own::{AMOUNT, HALF, INCORRECT_DETAILS, START, assert_book_is_empty, balances};

const PREIMAGE: Preimage = Preimage([9; 32]);
const INVALID_PAYLOAD: u16 = 0x4016;

fn accepting() -> Fixture {
    Fixture::configured(|settings| settings.accepts_keysend = true)
}

fn offer(node: &mut Fixture, change: fn(&mut Path)) -> Sealed {
    let hop =
        Hop { node: node.node_id(), scid: scid(RECEIVER), amount: AMOUNT, expiry: TIP.plus(20) };
    let records = vec![(34_349_334, b"hello".into()), (Path::KEYSEND, PREIMAGE.0.into())];
    let mut path = Path { hops: vec![hop], total: AMOUNT, records, ..Path::default() };
    change(&mut path);
    node.offer(RECEIVER, PREIMAGE.hash(), &path, |_| ())
}

/// Does the node's part.
fn vet(node: &mut Fixture) {
    for hash in node.shards[HOME].waiting_keysends() {
        let is_new = node.ended().iter().all(|entry| entry.hash != hash.0);
        node.at_home(|shard| shard.decide_keysend(hash, is_new));
    }
}

fn finish(node: &mut Fixture) {
    node.settle();
    vet(node);
    node.settle();
}

fn refusal(node: &mut Fixture, change: fn(&mut Path)) -> u16 {
    let (sealed, before) = (offer(node, change), node.ended());
    finish(node);
    assert_eq!(node.ended(), before);
    let Some(Outcome::Failed(failure)) = node.peers[RECEIVER].outcomes.pop() else { panic!() };
    sealed.read(&failure).code
}

#[test]
fn a_takeover_after_any_step_receives_a_keysend_once() {
    for is_vetted in [false, true] {
        let start = || {
            let mut node = accepting();
            (0..2).for_each(|_| _ = offer(&mut node, |_| ()));
            if is_vetted {
                node.settle();
                vet(&mut node);
                offer(&mut node, |_| ());
            }
            node
        };
        cut_at_each_step(start, |node| {
            finish(node);
            assert_eq!(refusal(node, |_| ()), INCORRECT_DETAILS);
            assert_eq!(balances(node), [START, START + AMOUNT]);
            assert_eq!(node.channel(RECEIVER).incoming().len(), 0);
            assert_eq!(Vec::from_iter(node.ended().iter().map(|it| it.amount_msat)), [AMOUNT.0]);
            assert_book_is_empty(node);
        });
    }
}

#[test]
fn a_keysend_needs_the_setting() {
    let mut node = Fixture::configured(|it| it.accepts_keysend = false);
    assert_eq!(refusal(&mut node, |_| ()), INVALID_PAYLOAD);
}

#[test]
fn a_keysend_that_cannot_be_taken_leaves_no_invoice() {
    let mut node = accepting();
    assert_eq!(refusal(&mut node, |path| path.records[1].1[0] ^= 1), INVALID_PAYLOAD);
    assert_eq!(
        refusal(&mut node, |path| path.hops[0].expiry = Height(TIP.0 + 19)),
        INCORRECT_DETAILS
    );
    let in_parts = |path: &mut Path| (path.secret, path.hops[0].amount) = (Some([1; 32]), HALF);
    assert_eq!(refusal(&mut node, in_parts), INCORRECT_DETAILS);
    offer(&mut node, |_| ());
    node.wait(32);
    assert!(matches!(node.peers[RECEIVER].outcomes[..], [Outcome::Failed(_)]), "never vetted");
    assert_book_is_empty(&node);
}

#[test]
fn a_keysend_that_the_node_has_no_room_or_history_for_may_be_tried_again() {
    let troubles: [fn(&mut Fixture); 3] = [
        |node| {
            node.at_home(|shard| shard.reconfigure(|it| it.state_bytes = 0));
            vet(node);
        },
        |node| node.at_home(|shard| shard.drop_keysend(PREIMAGE.hash())),
        |node| node.wait(32),
    ];
    for trouble in troubles {
        let mut node = accepting();
        offer(&mut node, |_| ());
        node.settle();
        trouble(&mut node);
        node.settle();
        assert_eq!(node.refusals(), [picket_channel::FailureCode::TemporaryNodeFailure]);
    }
}

#[test]
fn a_keysend_waits_for_a_tip_that_is_trusted() {
    let mut node = accepting();
    offer(&mut node, |_| ());
    for (is_fresh, due) in [(false, vec![]), (true, vec![Outcome::Fulfilled(PREIMAGE)])] {
        node.at_home(|shard| shard.set_chain(view(TIP, is_fresh)));
        finish(&mut node);
        assert_eq!(node.peers[RECEIVER].outcomes, due);
    }
}

#[test]
fn a_keysend_settles_no_hold_invoice_whether_open_or_cancelled() {
    let mut node = accepting();
    let invoice = node.sign(NewInvoice { hold: Some(PREIMAGE.hash()), ..Default::default() });
    node.at_home(|shard| shard.add_invoice(invoice)).unwrap();
    assert_eq!(refusal(&mut node, |_| ()), INCORRECT_DETAILS);
    node.at_home(|shard| shard.cancel_invoice(PREIMAGE.hash()));
    assert_eq!(refusal(&mut node, |_| ()), INCORRECT_DETAILS);
}

#[test]
fn a_burst_of_keysends_waits_for_as_long_as_the_history_keeps_answering() {
    let _lifted = lift_limits();
    let mut node = accepting();
    node.open_twin();
    for (batch, peer) in [PAYER, RECEIVER, RECEIVER].into_iter().enumerate() {
        for number in 0..350_u16 {
            let mut preimage = Preimage([batch as u8; 32]);
            preimage.0[..2].copy_from_slice(&number.to_be_bytes());
            let (amount, expiry) = (picket_channel::Msat(1_000), TIP.plus(80));
            let hops = vec![Hop { node: node.node_id(), scid: scid(peer), amount, expiry }];
            let records = vec![(Path::KEYSEND, preimage.0.into())];
            let path = Path { hops, total: amount, records, ..Path::default() };
            node.offer(peer, preimage.hash(), &path, |_| ());
        }
        node.wait(2);
        let Peer { channel, twin, .. } = &mut node.peers[RECEIVER];
        std::mem::swap(channel, &mut twin.as_mut().unwrap().channel);
    }
    for left in [1_050, 1_049, 1_048] {
        let waiting = node.shards[HOME].waiting_keysends();
        assert_eq!(waiting.len(), left);
        node.at_home(|shard| shard.decide_keysend(waiting[0], true));
        node.wait(25);
    }
    assert_eq!(node.refusals(), []);
}
