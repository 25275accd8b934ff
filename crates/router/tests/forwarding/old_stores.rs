//! After the store is put back, a doubt about an HTLC ends only on evidence about that HTLC.

use std::time::Duration;

use picket_channel::{FailureCode, Height, HtlcId, Msat, Outcome, Path, Preimage};
use picket_onchain::Finding;
use picket_router::own::{HOME, NewInvoice, Order, Refused, Status};

use crate::doubt::{restart_in_doubt, restart_in_doubt_after};
use crate::fixture::*;
use crate::own::{AMOUNT, EXPIRY, HALF, statuses, to_node, to_receiver};

/// The receiver knows it.
const PREIMAGE: Preimage = Preimage([2; 32]);
const FINAL: Height = TIP.plus(5);
const LONG_AFTER: Height = TIP.plus(3_000);
const DUST: Msat = Msat(100_000);

fn alerts(node: &Fixture) -> usize {
    node.shards[HOME].unknown_outcomes().len()
}

fn end(node: &mut Fixture, preimage: Option<Preimage>) -> Result<(), Refused> {
    let ended = node.at_home(|shard| shard.end_payment(PREIMAGE.hash(), preimage));
    node.wait(2);
    ended
}

/// The chain has nothing left to sweep of the receiver's channel. Says whether that is forgotten.
fn sweep(node: &mut Fixture) -> bool {
    for key in Vec::from_iter(node.shards[RECEIVER].state().links().map(|it| it.channel.key())) {
        node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Resolved));
    }
    node.wait(2);
    node.shards[RECEIVER].state().links().len() == 0
}

/// Runs what `start` begins for each number of steps. For each record that this has logged, `finish`
/// gets such a node, and the length of the log up to that record.
pub fn at_each_step_and_record(start: impl Fn() -> Fixture, finish: impl Fn(Fixture, usize)) {
    for steps in 0.. {
        for kept in 0.. {
            let mut node = start();
            let records = node.log.len() + kept;
            if !(0..steps).all(|_| node.step()) {
                return assert!(steps >= 5, "only {steps} steps");
            }
            if records > node.log.len() {
                break;
            }
            finish(node, records);
        }
    }
}

fn paying() -> Fixture {
    let mut node = Fixture::new();
    node.send(PREIMAGE.hash(), &to_receiver(&node, AMOUNT)).unwrap();
    node
}

#[test]
fn no_payment_is_both_paid_and_failed_wherever_the_store_is_put_back() {
    let closes = [Fixture::close_by_peer, Fixture::close_by_node];
    for (close_by, is_away) in closes.into_iter().flat_map(|it| [(it, false), (it, true)]) {
        at_each_step_and_record(paying, |mut node, records| {
            let mut close = close_by(&node, RECEIVER);
            let was_paid = !node.peers[RECEIVER].received.is_empty();
            node.put_back(records);
            if !is_away {
                node.connect(PAYER);
            }
            for tip in [TIP, FINAL, Height(EXPIRY.0 - 1)] {
                node.mine(&close, tip);
            }
            sweep(&mut node);
            let is_claimed = close.claim(AMOUNT, PREIMAGE, EXPIRY);
            node.mine(&close, LONG_AFTER);
            node.take_over_at(LONG_AFTER);
            node.wait(2);
            node.mine(&close, LONG_AFTER);
            let is_paid = was_paid || is_claimed;
            if statuses(&node).is_empty() {
                assert!(!is_claimed);
                if is_away {
                    node.wait(91);
                } else {
                    assert!(!sweep(&mut node));
                }
                assert_eq!(alerts(&node), 1);
                end(&mut node, is_paid.then_some(PREIMAGE)).unwrap();
            }
            let [status] = statuses(&node)[..] else { panic!("not one outcome") };
            assert_eq!(status == Status::Succeeded(PREIMAGE), is_paid);
            assert!(sweep(&mut node));
            assert_eq!(alerts(&node), 0);
        });
    }
}

/// The store is put back to before a payment succeeded. Also gives the receiver's latest commitment.
fn with_a_lost_success(is_offered: bool) -> (Fixture, Close) {
    let mut node = paying();
    while is_offered && node.peers[RECEIVER].received.is_empty() {
        node.step();
    }
    let records = node.log.len();
    node.settle();
    let close = node.close_by_peer(RECEIVER);
    node.put_back(records);
    (node, close)
}

#[test]
fn a_close_by_an_agreement_that_the_store_has_lost_fails_no_payment() {
    for is_offered in [false, true] {
        let (mut node, close) = with_a_lost_success(is_offered);
        node.mine(&close.by_agreement(), LONG_AFTER);
        let key = node.key(RECEIVER);
        node.turn(RECEIVER, |shard| shard.vouch(key).unwrap());
        assert!(!sweep(&mut node));
        assert_eq!((statuses(&node), alerts(&node)), (vec![], 1));
        assert_eq!(node.send(PREIMAGE.hash(), &to_receiver(&node, HALF)), Err(Refused::InFlight));
    }
}

#[test]
fn a_payment_stays_in_doubt_when_a_reorganisation_renames_its_channel() {
    for is_offered in [false, true] {
        let (mut node, close) = with_a_lost_success(is_offered);
        let key = node.key(RECEIVER);
        node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Confirmed(scid(5))));
        node.wait(2);
        node.mine(&close, LONG_AFTER);
        assert!(!sweep(&mut node));
        assert_eq!((statuses(&node), alerts(&node)), (vec![], 1));
        end(&mut node, Some(PREIMAGE)).unwrap();
        assert_eq!(statuses(&node), [Status::Succeeded(PREIMAGE)]);
    }
}

#[test]
fn the_operator_cannot_fail_a_payment_that_may_yet_be_claimed() {
    let mut node = paying();
    let records = node.log.len();
    node.peers[RECEIVER].holds = true;
    node.settle();
    let refusal = |node: &mut Fixture, preimage| end(node, preimage).unwrap_err().to_string();
    assert!(refusal(&mut node, None).contains("no payment"));
    let close = node.close_by_peer(RECEIVER);
    node.put_back(records);
    for (tip, why) in [(TIP, "not final"), (EXPIRY, "may be claimed")] {
        node.mine(&close, tip);
        assert!(refusal(&mut node, None).contains(why));
    }
    assert!(refusal(&mut node, Some(Preimage([3; 32]))).contains("not the preimage"));
    node.mine(&close, EXPIRY.plus(1));
    end(&mut node, None).unwrap();
    assert!(matches!(statuses(&node)[..], [Status::Failed(_)]));
}

fn begin(node: &mut Fixture) -> Result<u64, Refused> {
    let order = Order { hash: PREIMAGE.hash(), amount: AMOUNT, request: "an invoice".into() };
    node.at_home(|shard| shard.begin_payment(order, Duration::from_secs(60)))
}

/// The store is put back to before a payment's attempt, which the receiver may hold.
fn with_a_lost_attempt(holds: bool) -> (Fixture, Close) {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = holds;
    begin(&mut node).unwrap();
    let records = node.log.len();
    node.send(PREIMAGE.hash(), &to_receiver(&node, AMOUNT)).unwrap();
    node.settle();
    let close = node.close_by_peer(RECEIVER);
    node.put_back(records);
    node.checkpoint();
    node.take_over();
    node.connect(PAYER);
    node.wait(91);
    (node, close)
}

#[test]
fn a_payment_whose_attempt_the_store_has_lost_is_neither_failed_nor_made_again() {
    for preimage in [None, Some(PREIMAGE)] {
        let (mut node, close) = with_a_lost_attempt(false);
        node.mine(&close, LONG_AFTER);
        assert!(!sweep(&mut node));
        assert_eq!((statuses(&node), alerts(&node)), (vec![], 1));
        assert_eq!(begin(&mut node), Err(Refused::InFlight));
        assert_eq!(node.send(PREIMAGE.hash(), &to_receiver(&node, AMOUNT)), Err(Refused::InFlight));
        end(&mut node, preimage).unwrap();
        assert_eq!(node.ended()[0].amount_msat, preimage.map_or(0, |_| AMOUNT.0));
        assert!(sweep(&mut node) && alerts(&node) == 0);
    }
}

fn to_payer(node: &Fixture) -> Path {
    let mut path = to_receiver(node, AMOUNT);
    (path.hops[0].node, path.hops[0].scid) = (node.channel(PAYER).peer(), scid(PAYER));
    path
}

#[test]
fn a_close_that_fails_its_offered_attempt_fails_no_payment_that_a_lost_state_may_have_paid() {
    for was_retried in [true, false] {
        let (mut node, hash) = (Fixture::new(), PREIMAGE.hash());
        node.peers[RECEIVER].holds = true;
        begin(&mut node).unwrap();
        node.send(hash, &to_receiver(&node, AMOUNT)).unwrap();
        node.settle();
        let (records, mut close) = (node.log.len(), node.close_by_peer(RECEIVER));
        assert!(close.spend(AMOUNT, None, EXPIRY));
        node.mine(&close, LONG_AFTER);
        let mut second = to_payer(&node);
        second.hops[0].expiry = LONG_AFTER.plus(EXPIRY.0 - TIP.0);
        if was_retried {
            node.send(hash, &second).unwrap();
            node.settle();
            assert_eq!(statuses(&node), [Status::Succeeded(PREIMAGE)]);
        }
        node.put_back(records);
        node.mine(&close, LONG_AFTER);
        node.wait(91);
        assert_eq!((statuses(&node), alerts(&node)), (vec![], 1));
        assert_eq!(begin(&mut node), Err(Refused::InFlight));
        assert_eq!(node.send(hash, &second), Err(Refused::InFlight));
        if was_retried {
            end(&mut node, Some(PREIMAGE)).unwrap();
        } else {
            node.connect(PAYER);
            node.wait(2);
        }
        let [status] = statuses(&node)[..] else { panic!("not one outcome") };
        assert_eq!(status == Status::Succeeded(PREIMAGE), was_retried);
    }
}

#[test]
fn a_waiting_attempt_is_not_sent_while_a_lost_state_may_have_paid_over_another_channel() {
    for was_retried in [false, true] {
        let (mut node, hash) = (Fixture::new(), PREIMAGE.hash());
        let order = Order { hash, amount: AMOUNT, request: String::new() };
        node.at_home(|shard| shard.begin_payment(order, Duration::from_secs(600))).unwrap();
        node.hang_up(PAYER);
        node.send(hash, &to_payer(&node)).unwrap();
        let records = node.log.len();
        node.wait(30);
        if was_retried {
            node.send(hash, &to_receiver(&node, AMOUNT)).unwrap();
            node.settle();
        }
        node.put_back(records);
        node.connect(PAYER);
        node.wait(91);
        assert_eq!(
            (node.peers[PAYER].received.len(), statuses(&node), alerts(&node)),
            (0, vec![], 1)
        );
        if was_retried {
            end(&mut node, Some(PREIMAGE)).unwrap();
        } else {
            node.connect(RECEIVER);
        }
        node.wait(3);
        assert_eq!(statuses(&node), [Status::Succeeded(PREIMAGE)]);
        assert_eq!(node.peers[PAYER].received.len() + node.peers[RECEIVER].received.len(), 1);
    }
}

#[test]
fn one_that_waits_for_an_absent_peer_raises_the_alert_and_can_be_ended() {
    for preimage in [None, Some(PREIMAGE)] {
        let mut node = Fixture::new();
        node.hang_up(PAYER);
        node.send(PREIMAGE.hash(), &to_payer(&node)).unwrap();
        restart_in_doubt(&mut node);
        node.connect(RECEIVER);
        node.wait(91);
        assert_eq!((statuses(&node), alerts(&node)), (vec![], 1));
        end(&mut node, preimage).unwrap();
        node.connect(PAYER);
        node.wait(3);
        let [status] = statuses(&node)[..] else { panic!("not one outcome") };
        assert_eq!(status == Status::Succeeded(PREIMAGE), preimage.is_some());
        assert_eq!((node.peers[PAYER].received.len(), alerts(&node)), (0, 0));
    }
}

#[test]
fn so_does_one_that_was_offered_to_an_absent_peer_but_only_that_peer_or_a_close_ends_it() {
    let mut node = paying();
    node.peers[RECEIVER].holds = true;
    node.settle();
    restart_in_doubt(&mut node);
    node.connect(PAYER);
    node.wait(91);
    assert_eq!((statuses(&node), alerts(&node)), (vec![], 1));
    assert!(end(&mut node, None).unwrap_err().to_string().contains("may still claim it"));
    node.connect(RECEIVER);
    node.wait(3);
    assert_eq!((statuses(&node), alerts(&node)), (vec![], 0));
}

#[test]
fn its_claim_on_chain_completes_it() {
    let (mut node, mut close) = with_a_lost_attempt(true);
    assert!(close.claim(AMOUNT, PREIMAGE, FINAL));
    node.mine(&close, FINAL);
    assert_eq!(statuses(&node), [Status::Succeeded(PREIMAGE)]);
}

#[test]
fn a_payment_between_attempts_fails_once_every_peer_has_agreed() {
    let mut node = Fixture::new();
    begin(&mut node).unwrap();
    restart_in_doubt(&mut node);
    for peer in [PAYER, RECEIVER] {
        assert_eq!(statuses(&node), []);
        node.connect(peer);
        node.wait(2);
    }
    assert!(matches!(statuses(&node)[..], [Status::Failed(_)]));
}

#[test]
fn an_absent_peer_holds_a_payment_that_fails_elsewhere_unless_it_is_newer_than_the_doubt() {
    let mut node = paying();
    node.peers[RECEIVER].holds = true;
    node.settle();
    restart_in_doubt(&mut node);
    node.connect(RECEIVER);
    node.settle();
    let failed = Outcome::Failed(FailureCode::TemporaryNodeFailure.into());
    node.as_peer(RECEIVER, |channel, _, fx| assert!(channel.settle(HtlcId(0), failed, fx)));
    node.wait(91);
    assert_eq!((statuses(&node), alerts(&node)), (vec![], 1));
    end(&mut node, None).unwrap();
    begin(&mut node).unwrap();
    node.take_over();
    assert!(matches!(statuses(&node)[..], [Status::Failed(_), Status::Failed(_)]));
}

/// A forward with 500 blocks is accepted, and waits for the receiver.
fn forwarding() -> Fixture {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    node.hang_up(RECEIVER);
    node.pay(Payment { final_blocks: 500, ..Payment::new(2) });
    node.settle();
    node.connect(RECEIVER);
    node
}

#[test]
fn a_forward_waits_for_as_long_as_a_lost_state_may_have_offered_it_and_no_longer() {
    for claims in [false, true] {
        at_each_step_and_record(forwarding, |mut node, records| {
            let [close, mut claimed] = [(); 2].map(|()| node.close_by_peer(RECEIVER));
            let has_htlc = claimed.claim(Payment::new(2).amount, PREIMAGE, TIP.plus(499));
            node.put_back(records);
            node.connect(PAYER);
            node.mine(&close, Height(FINAL.0 - 1));
            assert_eq!(node.peers[PAYER].outcomes, []);
            node.mine(&close, FINAL);
            assert_eq!(node.peers[PAYER].outcomes.is_empty(), has_htlc);
            node.mine(&close, TIP.plus(300));
            assert_eq!(sweep(&mut node), !has_htlc);
            node.mine(if claims { &claimed } else { &close }, TIP.plus(499));
            node.mine(if claims { &claimed } else { &close }, TIP.plus(577));
            node.wait(12);
            let [outcome] = &node.peers[PAYER].outcomes[..] else { panic!("not one outcome") };
            assert_eq!(*outcome == Outcome::Fulfilled(PREIMAGE), claims && has_htlc);
            node.mine(&claimed, TIP.plus(578));
            assert!(sweep(&mut node));
        });
    }
}

#[test]
#[should_panic(expected = "known bug closed-sibling-holds-forwards")]
fn a_forward_that_was_never_offered_fails_soon_although_its_next_peer_stays_away_in_doubt() {
    let mut node = forwarding();
    restart_in_doubt(&mut node);
    node.connect(PAYER);
    node.wait(200);
    assert_eq!(node.peers[PAYER].outcomes.len(), 1, "known bug closed-sibling-holds-forwards");
}

/// Its channel is as new as the payment, so the copy has no channel to doubt for it.
#[test]
#[should_panic(expected = "known bug stale-2")]
fn a_payment_that_began_after_the_copy_was_made_is_not_made_again() {
    let mut node = Fixture::new();
    let copy = node.log.len();
    node.open_twin();
    let mut path = to_receiver(&node, AMOUNT);
    path.hops[0].scid = scid(TWIN);
    node.send(PREIMAGE.hash(), &path).unwrap();
    node.settle();
    assert!(node.ended().iter().any(|entry| entry.amount_msat > 0));
    node.peers[RECEIVER].twin = None;
    node.put_back(copy);
    [PAYER, RECEIVER].into_iter().for_each(|peer| node.connect(peer));
    node.wait(5);
    let again = node.send(PREIMAGE.hash(), &to_receiver(&node, AMOUNT));
    assert!(again.is_err(), "known bug stale-2");
}

/// A payment is held, with a part of each amount on the receiver's channel and then the payer's.
fn holding(parts: &[Msat]) -> Fixture {
    let (mut node, total) = (Fixture::new(), parts.iter().copied().sum());
    let new = NewInvoice { amount: Some(total), hold: Some(PREIMAGE.hash()), ..Default::default() };
    let invoice = node.sign(new);
    let invoice = node.at_home(|shard| shard.add_invoice(invoice)).unwrap();
    for (peer, amount) in [RECEIVER, PAYER].into_iter().zip(parts) {
        node.offer(
            peer,
            invoice.hash,
            &Path { total, ..to_node(&node, &invoice, *amount) },
            |_| (),
        );
    }
    node.settle();
    node
}

fn settle(node: &mut Fixture) -> Result<(), Refused> {
    let settled = node.at_home(|shard| shard.settle_invoice(PREIMAGE));
    node.wait(1);
    settled
}

#[test]
fn a_held_payment_is_settled_only_with_its_money_wherever_the_store_is_put_back() {
    let cancelling = || {
        let mut node = holding(&[AMOUNT]);
        node.at_home(|shard| shard.cancel_invoice(PREIMAGE.hash()));
        node
    };
    let held = holding(&[AMOUNT]).log.len();
    for close_by in [Fixture::close_by_peer, Fixture::close_by_node] {
        at_each_step_and_record(cancelling, |mut node, records| {
            let mut close = close_by(&node, RECEIVER);
            node.put_back(records - 1);
            node.mine(&close, TIP);
            let (raised, settled) = (alerts(&node), settle(&mut node));
            let has_htlc = close.claim(AMOUNT, PREIMAGE, TIP);
            let is_held = records - 1 == held;
            let is_paid = node.ended().iter().any(|entry| entry.amount_msat > 0);
            assert_eq!(is_paid, is_held && has_htlc);
            let is_gone = is_held && !has_htlc;
            assert_eq!(
                (settled, raised),
                if is_gone { (Err(Refused::Gone), 1) } else { (Ok(()), 0) }
            );
        });
    }
}

#[test]
#[should_panic(expected = "known bug held-payments")]
fn a_held_payment_is_settled_after_a_power_loss_although_its_payer_stays_away() {
    let mut node = holding(&[AMOUNT]);
    restart_in_doubt(&mut node);
    assert_eq!(settle(&mut node), Ok(()), "known bug held-payments");
}

#[test]
fn a_successor_settles_nothing_on_a_closed_channel_before_the_chain_has_said_how_it_closed() {
    let mut node = holding(&[AMOUNT]);
    let (records, key) = (node.log.len(), node.key(RECEIVER));
    node.at_home(|shard| shard.cancel_invoice(PREIMAGE.hash()));
    node.settle();
    let close = node.close_by_peer(RECEIVER);
    node.put_back(records);
    node.turn(RECEIVER, |shard| shard.vouch(key).unwrap());
    node.mine(&close, TIP);
    node.take_over();
    assert!(matches!(settle(&mut node), Err(Refused::Unsure(_))));
    node.mine(&close, TIP);
    assert_eq!(settle(&mut node), Err(Refused::Gone));
}

#[test]
fn a_part_that_is_gone_keeps_the_rest_from_being_settled_unless_it_is_dust_or_given_up() {
    for small in [DUST, HALF] {
        let mut node = holding(&[small, AMOUNT]);
        let records = node.log.len();
        node.send(Preimage([4; 32]).hash(), &to_receiver(&node, AMOUNT)).unwrap();
        node.settle();
        let close = node.close_by_peer(RECEIVER);
        node.put_back(records);
        node.connect(PAYER);
        node.mine(&close, TIP);
        if small != DUST {
            assert_eq!(settle(&mut node), Err(Refused::Gone));
            let key = node.key(RECEIVER);
            node.turn(RECEIVER, |shard| shard.vouch(key).unwrap());
        }
        settle(&mut node).unwrap();
        assert_eq!(node.peers[PAYER].outcomes, [Outcome::Fulfilled(PREIMAGE)]);
        assert_eq!((node.ended()[0].amount_msat, alerts(&node)), (AMOUNT.0, 0));
        assert!(sweep(&mut node));
    }
}

#[test]
fn a_held_back_close_prevents_settling_only_while_no_commitment_has_confirmed() {
    for close_by in [Fixture::close_by_peer, Fixture::close_by_node] {
        let mut node = holding(&[AMOUNT]);
        node.hang_up(RECEIVER);
        let (key, last_batch) = (node.key(RECEIVER), node.log.len());
        node.turn(RECEIVER, |shard| shard.force_close(key, "asked"));
        restart_in_doubt_after(&mut node, last_batch);
        let close = close_by(&node, RECEIVER);
        node.mine(&close, FINAL);
        node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Closed(None)));
        assert!(matches!(settle(&mut node), Err(Refused::Unsure(_))));
        assert!(node.shards[RECEIVER].state().link(key).unwrap().is_close_withheld());
        node.mine(&close, FINAL);
        settle(&mut node).unwrap();
        assert_eq!(node.channel(RECEIVER).incoming().next().unwrap().preimage(), Some(PREIMAGE));
    }
}

/// The commands take "in flight" to mean that another caller goes on with the search.
#[test]
#[should_panic(expected = "known bug watchman 2")]
fn a_payment_that_a_doubt_holds_is_taken_up_by_its_repeat() {
    let (mut node, _) = with_a_lost_attempt(true);
    assert!(begin(&mut node).is_ok(), "known bug watchman 2");
}
