//! Hold invoices. Each payment has two parts, which come on channels of different shards.

use picket_channel::{Height, Outcome, Preimage};
use picket_history::{Booking, Change, Entry, Kind};
use picket_onchain::Finding;
use picket_router::own::{HOME, Invoice, InvoiceState, NewInvoice, Refused, Status};
use picket_router::{Item, Record};

use crate::fixture::*;
use crate::own::{
    AMOUNT, EXPIRY, HALF, INCORRECT_DETAILS, START, assert_book_is_empty, balances, refusal,
    statuses, to_node, to_receiver,
};
use crate::take_over_and_reconnect;

/// The receiver knows it.
const PREIMAGE: Preimage = Preimage([8; 32]);
const LAST_TIP: Height = Height(EXPIRY.0 - 19);

fn add(node: &mut Fixture) -> Result<Invoice, Refused> {
    let (amount, hold) = (Some(AMOUNT), Some(PREIMAGE.hash()));
    let invoice = node.sign(NewInvoice { amount, hold, ..Default::default() });
    node.at_home(|shard| shard.add_invoice(invoice))
}

fn offered() -> Fixture {
    let mut node = Fixture::new();
    let invoice = add(&mut node).unwrap();
    for peer in [PAYER, RECEIVER] {
        node.offer(peer, invoice.hash, &to_node(&node, &invoice, HALF), |_| ());
    }
    node
}

fn held() -> Fixture {
    let mut node = offered();
    node.settle();
    assert_held(&node);
    node
}

fn settle(node: &mut Fixture) -> Result<(), Refused> {
    node.at_home(|shard| shard.settle_invoice(PREIMAGE))
}

fn cancel(node: &mut Fixture) {
    node.at_home(|shard| shard.cancel_invoice(PREIMAGE.hash()));
}

fn set_tip(node: &mut Fixture, tip: Height, is_fresh: bool) {
    (0..2).for_each(|id| node.turn(id, |shard| shard.set_chain(view(tip, is_fresh))));
}

fn invoice(node: &Fixture) -> Invoice {
    node.shards[HOME].state().own().invoices[&PREIMAGE.hash()].clone()
}

fn booked(node: &Fixture) -> Vec<(Kind, i64)> {
    let line = |item| match item {
        Item::History(Change::Add(Entry::Booking(Booking::Line(it)))) => {
            Some((it.kind, it.change_msat))
        }
        _ => None,
    };
    node.items().into_iter().filter_map(line).collect()
}

fn assert_held(node: &Fixture) {
    assert!(matches!(invoice(node).state, InvoiceState::Held(_)));
    assert_eq!(invoice(node).received(), AMOUNT);
    assert!(node.peers.iter().all(|peer| peer.outcomes.is_empty()));
    assert_eq!((node.ended(), booked(node)), (vec![], vec![]));
}

/// The history and the books have the payment once, or not at all.
fn assert_recorded(node: &Fixture, is_paid: bool) {
    assert_book_is_empty(node);
    let amounts = Vec::from_iter(node.ended().iter().map(|entry| entry.amount_msat));
    assert_eq!(amounts, [if is_paid { AMOUNT.0 } else { 0 }]);
    assert_eq!(booked(node), vec![(Kind::Receipt, HALF.0 as i64); 2 * usize::from(is_paid)]);
}

fn assert_told(node: &Fixture, peer: usize, is_paid: bool) {
    let [outcome] = &node.peers[peer].outcomes[..] else { panic!("not one outcome") };
    assert_eq!(*outcome == Outcome::Fulfilled(PREIMAGE), is_paid);
    assert!(!node.channel(peer).is_closed());
}

fn assert_ended(node: &Fixture, is_paid: bool) {
    assert_recorded(node, is_paid);
    [PAYER, RECEIVER].into_iter().for_each(|peer| assert_told(node, peer, is_paid));
    assert_eq!(balances(node), [if is_paid { START + HALF } else { START }; 2]);
}

/// Cuts what `start` began by a takeover after each step, from the log and from a checkpoint.
pub fn cut_at_each_step(start: impl Fn() -> Fixture, finish: impl Fn(&mut Fixture)) {
    for (steps, is_trimmed) in (0..).flat_map(|steps| [(steps, false), (steps, true)]) {
        let mut node = start();
        if !(0..steps).all(|_| node.step()) {
            return assert!(steps >= 8, "only {steps} steps");
        }
        if is_trimmed {
            node.checkpoint();
        }
        take_over_and_reconnect(&mut node);
        finish(&mut node);
    }
}

#[test]
fn a_payment_is_held_whole_after_a_takeover_at_any_step() {
    cut_at_each_step(offered, |node| {
        node.wait(2);
        assert_held(node);
        settle(node).unwrap();
        node.settle();
        assert_ended(node, true);
    });
}

#[test]
fn the_first_decision_stands_after_a_takeover_at_any_step() {
    for is_paid in [true, false] {
        let decide =
            |node: &mut Fixture, pays| if pays { settle(node).unwrap() } else { cancel(node) };
        let decided = || {
            let mut node = held();
            decide(&mut node, is_paid);
            node
        };
        cut_at_each_step(decided, |node| {
            [!is_paid, is_paid].into_iter().for_each(|pays| decide(node, pays));
            node.settle();
            assert_ended(node, is_paid);
        });
    }
}

#[test]
fn a_held_payment_outlasts_its_invoices_expiry_and_a_successors_limits_and_admits_no_other() {
    let mut node = held();
    let invoice = invoice(&node);
    let again = to_node(&node, &invoice, AMOUNT);
    assert_eq!(refusal(&mut node, &invoice, &again, |_| ()).code, INCORRECT_DETAILS);
    assert_eq!(add(&mut node), Err(Refused::Exists));
    node.reconfigure(|settings| settings.limits.max_unclaimable_sat = Some(0));
    take_over_and_reconnect(&mut node);
    node.wait(700);
    assert_held(&node);
    settle(&mut node).unwrap();
    node.settle();
    assert_ended(&node, true);
}

#[test]
fn half_of_a_payment_is_neither_held_nor_settled() {
    let mut node = Fixture::new();
    let added = add(&mut node).unwrap();
    node.offer(PAYER, added.hash, &to_node(&node, &added, HALF), |_| ());
    node.settle();
    settle(&mut node).unwrap();
    node.wait(130);
    assert_told(&node, PAYER, false);
    assert_eq!(invoice(&node), added);
}

#[test]
fn a_payment_is_held_until_18_blocks_before_its_first_expiry_and_closes_no_channel() {
    for (tip, is_paid) in [(LAST_TIP, true), (LAST_TIP.plus(1), false)] {
        let mut node = Fixture::new();
        let added = add(&mut node).unwrap();
        for (peer, more) in [(PAYER, 50), (RECEIVER, 0)] {
            node.offer(peer, added.hash, &to_node(&node, &added, HALF), |it| it.expiry.0 += more);
        }
        node.settle();
        set_tip(&mut node, tip, true);
        node.wait(1);
        if is_paid {
            settle(&mut node).unwrap();
            set_tip(&mut node, tip.plus(1), true);
            node.settle();
        }
        assert_ended(&node, is_paid);
    }
}

#[test]
fn a_successor_that_comes_too_late_settles_nothing() {
    let mut node = held();
    node.take_over_at(EXPIRY);
    settle(&mut node).unwrap();
    node.settle();
    assert_recorded(&node, false);
}

#[test]
fn a_part_whose_channel_closes_stays_held_and_ends_with_the_other() {
    for is_paid in [true, false] {
        let decided = || {
            let mut node = held();
            let key = node.key(RECEIVER);
            node.hang_up(RECEIVER);
            node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Spent));
            node.wait(2);
            assert_held(&node);
            set_tip(&mut node, LAST_TIP.plus(u32::from(!is_paid)), true);
            settle(&mut node).unwrap();
            node
        };
        cut_at_each_step(decided, |node| {
            node.settle();
            assert_recorded(node, is_paid);
            assert_told(node, PAYER, is_paid);
            let on_chain = node.channel(RECEIVER).incoming().next().unwrap();
            assert_eq!(on_chain.preimage(), is_paid.then_some(PREIMAGE));
            let key = node.key(RECEIVER);
            node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Resolved));
            assert_eq!(node.shards[RECEIVER].state().links().len(), 0);
        });
    }
}

#[test]
fn a_payment_waits_while_the_funding_of_a_part_is_out_of_the_chain() {
    use picket_onchain::Standing::{Missing, Shallow};
    for (gone, returns) in [(Finding::FundingLost, false), (Finding::Funding(Missing), true)] {
        let mut node = held();
        let key = node.key(RECEIVER);
        node.hang_up(RECEIVER);
        node.turn(RECEIVER, |shard| shard.handle_finding(key, gone));
        assert!(matches!(settle(&mut node), Err(Refused::Unsure(_))));
        if returns {
            node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Funding(Shallow)));
        } else {
            set_tip(&mut node, LAST_TIP.plus(1), true);
        }
        settle(&mut node).unwrap();
        node.settle();
        assert_recorded(&node, returns);
        assert_told(&node, PAYER, returns);
    }
}

#[test]
fn nothing_is_settled_on_a_stale_tip_or_in_doubt() {
    let mut node = held();
    set_tip(&mut node, TIP, false);
    assert!(matches!(settle(&mut node), Err(Refused::Unsure(_))));
    node.log.push(Record::of(&Item::Doubt).bytes().to_vec());
    node.take_over();
    for peer in [PAYER, RECEIVER] {
        assert!(matches!(settle(&mut node), Err(Refused::Unsure(_))));
        node.connect(peer);
        node.wait(1);
    }
    assert_held(&node);
    settle(&mut node).unwrap();
    node.settle();
    assert_ended(&node, true);
}

/// The payer has agreed on its channel's state, and the receiver stays away.
fn held_in_doubt() -> Fixture {
    let mut node = held();
    node.log.push(Record::of(&Item::Doubt).bytes().to_vec());
    node.take_over();
    node.connect(PAYER);
    node.wait(1);
    node
}

#[test]
fn a_peer_that_closes_a_channel_in_doubt_does_not_prevent_settling() {
    for is_taken_over in [false, true] {
        let mut node = held_in_doubt();
        let close = node.close_by_peer(RECEIVER);
        node.mine(&close, TIP);
        if is_taken_over {
            node.take_over();
            node.connect(PAYER);
            assert!(matches!(settle(&mut node), Err(Refused::Unsure(_))));
            node.mine(&close, TIP);
        }
        settle(&mut node).unwrap();
        node.settle();
        assert_recorded(&node, true);
        assert_eq!(node.channel(RECEIVER).incoming().next().unwrap().preimage(), Some(PREIMAGE));
    }
}

#[test]
fn a_doubt_raises_the_alert_for_the_36_blocks_before_it_cancels_a_payment() {
    let mut node = held_in_doubt();
    for (left, alerts) in [(37, [0, 0]), (36, [0, 1]), (1, [0, 1]), (0, [0, 0])] {
        // The second look comes after any cancellation.
        for _ in 0..2 {
            set_tip(&mut node, Height(LAST_TIP.0 + 1 - left), true);
            node.wait(1);
        }
        let raised = [PAYER, RECEIVER].map(|id| node.shards[id].blocked_closes().count());
        assert_eq!(raised, alerts, "with {left} blocks left");
    }
}

#[test]
fn the_preimage_may_be_bought_with_a_payment_of_the_same_hash() {
    let mut node = held();
    node.send(PREIMAGE.hash(), &to_receiver(&node, AMOUNT)).unwrap();
    node.settle();
    assert_eq!(statuses(&node), [Status::Succeeded(PREIMAGE)]);
    settle(&mut node).unwrap();
    node.settle();
    assert_eq!(balances(&node), [START + HALF, START - HALF]);
    assert!(node.ended().iter().all(|entry| !entry.is_circular));
}

#[test]
fn a_late_zero_conf_funding_blocks_settling_only_if_no_part_is_elsewhere() {
    use picket_onchain::Standing::{Missing, Sound};
    let mut node = crate::zero_conf::unconfirmed();
    let invoice = add(&mut node).unwrap();
    for peer in [PAYER, RECEIVER] {
        node.offer(peer, invoice.hash, &to_node(&node, &invoice, HALF), |_| ());
    }
    node.settle();
    let report = |node: &mut Fixture, peer, standing| {
        let key = node.key(peer);
        node.turn(peer, |shard| shard.handle_finding(key, Finding::Funding(standing)));
    };
    [PAYER, RECEIVER].into_iter().for_each(|peer| report(&mut node, peer, Missing));
    assert!(matches!(settle(&mut node), Err(Refused::Unsure(_))));
    report(&mut node, PAYER, Sound);
    settle(&mut node).unwrap();
    node.settle();
    assert_told(&node, PAYER, true);
}

#[test]
fn a_part_that_was_taken_back_is_not_counted_and_blocks_settling_unless_it_is_the_lesser() {
    use picket_onchain::Standing::TakenBack;
    let lost = [1_000_000, HALF.0, 5_000_000].map(picket_channel::Msat);
    for (lost, is_given_up) in lost.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        let mut node = crate::zero_conf::unconfirmed();
        let added = add(&mut node).unwrap();
        for (peer, amount) in [(PAYER, AMOUNT - lost), (RECEIVER, lost)] {
            node.offer(peer, added.hash, &to_node(&node, &added, amount), |_| ());
        }
        node.settle();
        let key = node.key(RECEIVER);
        node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Funding(TakenBack)));
        if is_given_up {
            node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::FundingLost));
        }
        assert_eq!(node.channel(RECEIVER).is_closed(), is_given_up);
        if lost >= HALF {
            assert!(matches!(settle(&mut node), Err(Refused::Unsure(_))));
            assert_held(&node);
            continue;
        }
        settle(&mut node).unwrap();
        assert_eq!(invoice(&node).received(), AMOUNT - lost);
        node.settle();
        assert_told(&node, PAYER, true);
        assert_eq!(booked(&node), [(Kind::Receipt, (AMOUNT - lost).0 as i64)]);
    }
}
