//! The node's own invoices and payments.

use std::time::Duration;

use picket_channel::{
    Failure, FailureCode, Fault, Height, Hop, HtlcId, Msat, NewHtlc, Outcome, Path, Preimage,
    ShortChannelId,
};
use picket_history::OwnKind;
use picket_onchain::Finding;
use picket_router::own::{self, HOME, Invoice, Order, Reason, Refused, Status};
use picket_router::{Item, Record};

use crate::fixture::*;
use crate::take_over_and_reconnect;

pub const AMOUNT: Msat = Msat(6_000_000);
pub const HALF: Msat = Msat(3_000_000);
pub const START: Msat = Msat(500_000_000);
pub const EXPIRY: Height = TIP.plus(80);
/// The receiver knows this one, and not the other.
pub const KNOWN: Preimage = Preimage([2; 32]);
pub const UNKNOWN: Preimage = Preimage([3; 32]);
pub const INCORRECT_DETAILS: u16 = 0x400f;

pub fn to_receiver(node: &Fixture, amount: Msat) -> Path {
    let node = node.channel(RECEIVER).peer();
    let hops = vec![Hop { node, scid: scid(RECEIVER), amount, expiry: EXPIRY }];
    Path { hops, secret: Some([1; 32]), total: AMOUNT, ..Path::default() }
}

pub fn to_node(node: &Fixture, invoice: &Invoice, amount: Msat) -> Path {
    let hops = vec![Hop { node: node.node_id(), scid: scid(PAYER), amount, expiry: EXPIRY }];
    Path { hops, secret: Some(invoice.secret), total: AMOUNT, ..Path::default() }
}

pub fn round_loop(node: &Fixture, invoice: &Invoice) -> Path {
    let mut path = to_node(node, invoice, AMOUNT);
    let first = to_receiver(node, AMOUNT + Msat(1_000)).hops[0];
    path.hops.insert(0, Hop { expiry: EXPIRY.plus(40), ..first });
    path
}

pub fn balances(node: &Fixture) -> [Msat; 2] {
    [PAYER, RECEIVER].map(|peer| node.channel(peer).balances().local)
}

fn payments(node: &Fixture) -> Vec<own::Payment> {
    let ended = node.ended().into_iter().filter(|entry| entry.kind == OwnKind::Payment);
    ended.map(own::Payment::from).collect()
}

pub fn statuses(node: &Fixture) -> Vec<Status> {
    payments(node).iter().map(own::Payment::status).collect()
}

pub fn assert_book_is_empty(node: &Fixture) {
    let book = node.shards[HOME].state().own();
    assert!(book.invoices.is_empty() && book.payments.is_empty(), "{book:?}");
}

/// Runs `start`, and then `finish` after each number of steps with a takeover there, once from the
/// whole log and once from a checkpoint.
pub fn with_a_takeover_at_each_step<T>(
    start: impl Fn(&mut Fixture) -> T,
    finish: impl Fn(Fixture, T),
) {
    for steps in 0.. {
        for is_trimmed in [false, true] {
            let mut node = Fixture::new();
            let started = start(&mut node);
            if !(0..steps).all(|_| node.step_round_loop()) {
                return assert!(steps > 20, "only {steps} steps");
            }
            if is_trimmed {
                node.checkpoint();
            }
            take_over_and_reconnect(&mut node);
            while node.step_round_loop() {}
            assert_book_is_empty(&node);
            assert_eq!(node.ledger(), []);
            finish(node, started);
        }
    }
}

/// What a peer reads of the failure of one HTLC to the node.
pub fn refusal(
    node: &mut Fixture,
    invoice: &Invoice,
    path: &Path,
    tamper: fn(&mut NewHtlc),
) -> Fault {
    let sealed = node.offer(PAYER, invoice.hash, path, tamper);
    node.settle();
    match node.peers[PAYER].outcomes.pop() {
        Some(Outcome::Failed(failure)) => sealed.read(&failure),
        other => panic!("not failed: {other:?}"),
    }
}

#[test]
fn a_takeover_after_any_step_sends_each_payment_once() {
    let start = |node: &mut Fixture| {
        for preimage in [KNOWN, UNKNOWN] {
            node.send(preimage.hash(), &to_receiver(node, AMOUNT)).unwrap();
        }
    };
    with_a_takeover_at_each_step(start, |mut node, ()| {
        assert_eq!(node.peers[RECEIVER].received, [KNOWN.hash(), UNKNOWN.hash()]);
        assert_eq!(balances(&node), [START, START - AMOUNT]);
        assert_eq!(statuses(&node), [Status::Succeeded(KNOWN), Status::Failed(Reason::Error)]);
        let fault = payments(&node)[1].attempts[0].fault().cloned();
        assert_eq!(fault, Some(Fault { from: Some(1), code: 0x2002, data: Vec::new() }));
        assert_eq!(node.send(UNKNOWN.hash(), &to_receiver(&node, AMOUNT)), Ok((3, 3)));
    });
}

#[test]
fn a_takeover_after_any_step_receives_both_parts_once() {
    let start = |node: &mut Fixture| {
        let invoice = node.invoice(Some(AMOUNT));
        for peer in [PAYER, RECEIVER] {
            node.offer(peer, invoice.hash, &to_node(node, &invoice, HALF), |_| ());
        }
        invoice
    };
    with_a_takeover_at_each_step(start, |node, invoice| {
        for peer in &node.peers {
            assert_eq!(peer.outcomes, [Outcome::Fulfilled(invoice.preimage)]);
        }
        assert_eq!(balances(&node), [START + HALF; 2]);
        let amounts: Vec<_> = node.ended().iter().map(|entry| entry.amount_msat).collect();
        assert_eq!(amounts, [AMOUNT.0]);
    });
}

#[test]
fn a_takeover_after_any_step_of_a_loop_costs_its_fee_once() {
    let start = |node: &mut Fixture| {
        node.peers[RECEIVER].holds = true;
        let invoice = node.invoice(Some(AMOUNT));
        node.send(invoice.hash, &round_loop(node, &invoice)).unwrap();
        invoice
    };
    with_a_takeover_at_each_step(start, |node, invoice| {
        assert_eq!(balances(&node), [START + AMOUNT, START - AMOUNT - Msat(1_000)]);
        assert_eq!(statuses(&node), [Status::Succeeded(invoice.preimage)]);
        let ended = node.ended().into_iter().map(|e| (e.amount_msat, e.fee_msat, e.is_circular));
        assert_eq!(ended.collect::<Vec<_>>(), [(AMOUNT.0, 0, true), (AMOUNT.0, 1_000, true)]);
    });
}

#[test]
fn a_repeated_call_gets_the_attempt_that_it_made_and_nothing_exceeds_the_total() {
    let (mut node, hash) = (Fixture::new(), KNOWN.hash());
    node.peers[RECEIVER].holds = true;
    let [most, rest, more] = [4_000_000, 2_000_000, 2_000_001].map(|m| to_receiver(&node, Msat(m)));
    assert_eq!(node.send(hash, &most), Ok((1, 1)));
    take_over_and_reconnect(&mut node);
    assert_eq!(node.send(hash, &most), Ok((1, 1)));
    assert_eq!(node.send(hash, &more), Err(Refused::InFlight));
    assert_eq!(
        node.send(hash, &Path { secret: Some([9; 32]), ..rest.clone() }),
        Err(Refused::Mismatch)
    );
    assert_eq!(node.send(hash, &rest), Ok((1, 2)));
    assert_eq!(node.send(hash, &rest), Ok((1, 2)));
    node.settle();
    assert_eq!(node.channel(RECEIVER).balances().pending, AMOUNT);
}

/// A peer can hold them and take them in a spike, like forwards. Small HTLCs may total 296,000 sat.
#[test]
fn the_parts_of_our_own_payment_keep_to_their_channels_limits() {
    let mut node =
        Fixture::configured(|settings| settings.limits.max_unclaimable_sat = Some(296_000));
    node.peers[RECEIVER].holds = true;
    let total = Msat(300_000_000);
    let part = Path { total, ..to_receiver(&node, Msat(total.0 / 4)) };
    (0..4).for_each(|call| _ = node.send_as(call, KNOWN.hash(), &part));
    node.wait(11);
    let held = node.channel(RECEIVER).balances().pending;
    assert_eq!(held, Msat(225_000_000));
}

#[test]
fn a_copy_of_a_call_is_no_second_part_and_a_new_call_on_the_same_route_is() {
    let mut node = Fixture::new();
    let half = to_receiver(&node, HALF);
    assert_eq!(node.send_as(7, KNOWN.hash(), &half), Ok((1, 1)));
    node.take_over();
    assert_eq!(node.send_as(7, KNOWN.hash(), &half), Ok((1, 1)));
    assert_eq!(node.send_as(8, KNOWN.hash(), &half), Ok((1, 2)));
}

#[test]
fn a_payment_lasts_between_attempts_until_its_caller_its_time_or_its_instance_ends() {
    let mut node = Fixture::new();
    let order = Order { hash: UNKNOWN.hash(), amount: AMOUNT, request: String::new() };
    let begin = |node: &mut Fixture| {
        node.at_home(|shard| shard.begin_payment(order.clone(), Duration::from_secs(5)))
    };
    let endings: [fn(&mut Fixture); 3] = [
        |node| node.at_home(|shard| shard.give_up_payment(UNKNOWN.hash(), 1, Reason::NoRoute)),
        |node| node.wait(6),
        Fixture::take_over,
    ];
    for end in endings {
        begin(&mut node).unwrap();
        node.send(order.hash, &to_receiver(&node, AMOUNT)).unwrap();
        node.settle();
        assert_eq!(begin(&mut node), Err(Refused::InFlight));
        end(&mut node);
    }
    let reasons = [Reason::NoRoute, Reason::Timeout, Reason::Error];
    assert_eq!(statuses(&node), reasons.map(Status::Failed));
}

#[test]
fn a_search_that_outlived_its_payment_neither_ends_nor_joins_the_next() {
    let (mut node, hash) = (Fixture::new(), KNOWN.hash());
    let begin = |node: &mut Fixture| {
        let order = Order { hash, amount: AMOUNT, request: String::new() };
        node.at_home(|shard| shard.begin_payment(order, Duration::from_secs(5))).unwrap()
    };
    let attempt = |node: &mut Fixture, index| {
        let path = to_receiver(node, AMOUNT);
        let sealed = path.seal(hash, [index as u8; 32]).unwrap();
        node.at_home(|shard| shard.continue_payment(hash, index, index, path, sealed))
    };
    let first = begin(&mut node);
    node.wait(6);
    assert_eq!(attempt(&mut node, first), Err(Refused::GivenUp));
    let second = begin(&mut node);
    assert_eq!(attempt(&mut node, first), Err(Refused::GivenUp));
    node.at_home(|shard| shard.give_up_payment(hash, first, Reason::Timeout));
    attempt(&mut node, second).unwrap();
    node.settle();
    assert_eq!(statuses(&node), [Status::Failed(Reason::Timeout), Status::Succeeded(KNOWN)]);
}

#[test]
fn a_repeat_takes_up_the_payment_that_a_takeover_left_without_a_caller() {
    let (mut node, hash) = (Fixture::new(), KNOWN.hash());
    let begin = |node: &mut Fixture, request: &str| {
        let order = Order { hash, amount: AMOUNT, request: request.into() };
        node.at_home(|shard| shard.begin_payment(order, Duration::from_secs(60)))
    };
    let half = to_receiver(&node, HALF);
    let attempt = |node: &mut Fixture, call| {
        let (path, sealed) = (half.clone(), half.seal(hash, [call as u8; 32]).unwrap());
        node.at_home(|shard| shard.continue_payment(hash, 1, call, path, sealed))
    };
    assert_eq!(begin(&mut node, "invoice"), Ok(1));
    assert_eq!(attempt(&mut node, 7), Ok((1, 1)));
    node.take_over();
    assert_eq!(attempt(&mut node, 8), Err(Refused::GivenUp));
    assert_eq!(begin(&mut node, "another invoice"), Err(Refused::InFlight));
    assert_eq!(begin(&mut node, "invoice"), Ok(1));
    assert_eq!(begin(&mut node, "invoice"), Err(Refused::InFlight));
    assert_eq!([7, 8].map(|call| attempt(&mut node, call)), [Ok((1, 1)), Ok((1, 2))]);
    assert_eq!(node.shards[HOME].state().own().payments[&hash].attempts.len(), 2);
}

#[test]
fn an_invoice_outlives_a_wall_clock_that_is_briefly_ahead() {
    let mut node = Fixture::new();
    let invoice = node.invoice(Some(AMOUNT));
    node.wait(1);
    node.wait_with_clock_ahead(2, Duration::from_secs(2 * 3600));
    node.offer(PAYER, invoice.hash, &to_node(&node, &invoice, AMOUNT), |_| ());
    node.settle();
    assert_eq!(node.peers[PAYER].outcomes, [Outcome::Fulfilled(invoice.preimage)]);
}

#[test]
fn a_successor_whose_clock_is_ahead_cancels_no_invoice() {
    let mut node = Fixture::new();
    let hash = node.invoice(Some(AMOUNT)).hash;
    node.clock_ahead = Duration::from_secs(2 * 3600);
    take_over_and_reconnect(&mut node);
    for (seconds, is_open) in [(599, true), (1, false)] {
        node.wait(seconds);
        assert_eq!(node.shards[HOME].state().own().invoices.contains_key(&hash), is_open);
    }
}

#[test]
fn an_outage_is_not_taken_for_a_step_of_the_wall_clock() {
    let mut node = Fixture::new();
    let hash = node.invoice(Some(AMOUNT)).hash;
    let is_open = |node: &Fixture| node.shards[HOME].state().own().invoices.contains_key(&hash);
    node.wait(1);
    node.park(590);
    node.wait_with_clock_ahead(2, Duration::from_secs(2 * 3600));
    assert!(is_open(&node));
    node.wait(10);
    assert!(!is_open(&node));
}

#[test]
fn a_failure_names_the_node_that_made_it() {
    let mut node = Fixture::new();
    let mut unknown_channel = to_receiver(&node, AMOUNT);
    unknown_channel.hops[0].scid = ShortChannelId(1);
    let too_much = Path { total: START, ..to_receiver(&node, START) };
    node.peers[RECEIVER].failure_bytes = Some(292);
    for path in [unknown_channel, too_much, to_receiver(&node, AMOUNT)] {
        node.send(UNKNOWN.hash(), &path).unwrap();
        node.settle();
    }
    node.peers[RECEIVER].holds = true;
    let never_added = node.sign_invoice(None);
    node.send(never_added.hash, &round_loop(&node, &never_added)).unwrap();
    while node.step_round_loop() {}

    let said = |payment: own::Payment| payment.attempts[0].fault().map(|f| (f.from, f.code));
    let said: Vec<_> = payments(&node).into_iter().filter_map(said).collect();
    assert_eq!(said, [(Some(0), 0x400a), (Some(0), 0x1007), (Some(1), 0), (Some(2), 0x400f)]);
    assert_eq!(statuses(&node)[3], Status::Failed(Reason::IncorrectDetails));
}

#[test]
fn the_chain_decides_a_payment_whose_channel_has_closed() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    for preimage in [KNOWN, UNKNOWN] {
        node.send(preimage.hash(), &to_receiver(&node, AMOUNT)).unwrap();
    }
    node.settle();
    node.hang_up(RECEIVER);
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Spent));
    node.take_over();
    node.wait(200);
    assert_eq!(statuses(&node), []);

    let timeout = Outcome::Failed(Failure::Local(FailureCode::PermanentChannelFailure));
    for (id, outcome) in [(0, Outcome::Fulfilled(KNOWN)), (1, timeout)] {
        let finding = Finding::HtlcResolved(HtlcId(id), outcome);
        node.turn(RECEIVER, |shard| shard.handle_finding(key, finding));
    }
    node.take_over();
    node.settle();
    assert_eq!(statuses(&node), [Status::Succeeded(KNOWN), Status::Failed(Reason::Error)]);
    node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Resolved));
    assert_eq!(node.shards[RECEIVER].state().links().len(), 0);
}

#[test]
fn a_receipt_is_claimed_though_its_channel_closes_before_the_preimage_gets_there() {
    let mut node = Fixture::new();
    let invoice = node.invoice(Some(AMOUNT));
    node.offer(RECEIVER, invoice.hash, &to_node(&node, &invoice, AMOUNT), |_| ());
    while node.ended().is_empty() {
        assert!(node.step());
    }
    let preimage = |node: &Fixture| node.channel(RECEIVER).incoming().next().unwrap().preimage();
    assert_eq!(preimage(&node), None);
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Spent));
    node.take_over();
    node.settle();
    assert_eq!(preimage(&node), Some(invoice.preimage));
}

#[test]
fn a_receipt_holds_under_a_successor_that_would_not_have_taken_the_htlc() {
    let mut node = Fixture::new();
    let [first, second] = [(); 2].map(|()| node.invoice(Some(AMOUNT)));
    node.offer(RECEIVER, first.hash, &to_node(&node, &first, AMOUNT), |_| ());
    while node.ended().is_empty() {
        assert!(node.step());
    }
    node.reconfigure(|settings| settings.limits.max_unclaimable_sat = Some(0));
    take_over_and_reconnect(&mut node);
    node.settle();
    assert_eq!(node.peers[RECEIVER].outcomes, [Outcome::Fulfilled(first.preimage)]);
    let path = to_node(&node, &second, AMOUNT);
    assert_eq!(refusal(&mut node, &second, &path, |_| ()).code, 0x2002);
}

#[test]
fn every_htlc_that_pays_no_open_invoice_gets_the_same_answer() {
    let mut node = Fixture::new();
    let [open, paid, cancelled] = [(); 3].map(|()| node.invoice(Some(AMOUNT)));
    let never_added = node.sign_invoice(Some(AMOUNT));
    node.offer(RECEIVER, paid.hash, &to_node(&node, &paid, AMOUNT), |_| ());
    node.at_home(|shard| shard.cancel_invoice(cancelled.hash));
    node.settle();
    let [dear, cheap] = [AMOUNT.0 + 1, HALF.0 - 1].map(|msat| node.invoice(Some(Msat(msat))));

    let good = to_node(&node, &open, AMOUNT);
    let mut near = good.clone();
    near.hops[0].expiry = TIP.plus(79);
    let mut cases = vec![
        (&open, Path { secret: None, ..good.clone() }),
        (&open, Path { secret: Some(paid.secret), ..good.clone() }),
        (&open, near),
    ];
    let others = [&paid, &cancelled, &never_added, &dear, &cheap];
    cases.extend(others.map(|invoice| (invoice, to_node(&node, invoice, AMOUNT))));
    let data = [&AMOUNT.0.to_be_bytes()[..], &TIP.0.to_be_bytes()].concat();
    let same = Fault { from: Some(1), code: INCORRECT_DETAILS, data };
    for (invoice, path) in cases {
        assert_eq!(refusal(&mut node, invoice, &path, |_| ()), same, "{path:?}");
    }

    assert_eq!(refusal(&mut node, &open, &good, |htlc| htlc.expiry.0 -= 1).code, 18);
    assert_eq!(refusal(&mut node, &open, &good, |htlc| htlc.amount.0 -= 1).code, 19);
    let unknown_field = Path { records: vec![(65_536, vec![1])], ..good.clone() };
    assert_eq!(refusal(&mut node, &open, &unknown_field, |_| ()).code, 0x4016);
    node.wait(600);
    assert_eq!(refusal(&mut node, &open, &good, |_| ()), same, "expired");
    assert_book_is_empty(&node);
    assert_eq!(balances(&node), [START, START + AMOUNT]);
}

/// CVE-2020-26896: LND answered such an HTLC from its invoices, on chain.
#[test]
fn a_forward_with_the_hash_of_an_invoice_never_gets_its_preimage() {
    let mut node = Fixture::new();
    let invoice = Invoice { hash: UNKNOWN.hash(), preimage: UNKNOWN, ..node.sign_invoice(None) };
    node.at_home(|shard| shard.add_invoice(invoice)).unwrap();
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(3));
    node.settle();
    let key = node.key(PAYER);
    node.turn(PAYER, |shard| shard.handle_finding(key, Finding::Spent));
    node.take_over();
    node.wait(2);
    assert_eq!(node.peers[RECEIVER].received, [UNKNOWN.hash()]);
    assert_eq!(node.channel(PAYER).incoming().next().unwrap().preimage(), None);
    assert_eq!(node.ended(), []);
}

#[test]
fn parts_that_never_add_up_are_failed_and_the_invoice_stays_open() {
    let mut node = Fixture::new();
    let invoice = node.invoice(None);
    let half = to_node(&node, &invoice, HALF);
    let sealed = node.offer(RECEIVER, invoice.hash, &half, |_| ());
    node.wait(100);
    let other_total = Path { total: HALF, ..half.clone() };
    assert_eq!(refusal(&mut node, &invoice, &other_total, |_| ()).code, INCORRECT_DETAILS);
    assert_eq!(node.peers[RECEIVER].outcomes, []);
    node.wait(30);
    let [Outcome::Failed(failure)] = &node.peers[RECEIVER].outcomes[..] else { panic!() };
    assert_eq!(sealed.read(failure).code, 23);

    node.offer(PAYER, invoice.hash, &other_total, |_| ());
    node.settle();
    assert_eq!(balances(&node), [START + HALF, START]);
}

#[test]
fn a_part_on_a_closed_channel_does_not_count() {
    let mut node = Fixture::new();
    let invoice = node.invoice(Some(AMOUNT));
    let half = to_node(&node, &invoice, HALF);
    node.offer(RECEIVER, invoice.hash, &half, |_| ());
    node.settle();
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Spent));
    node.offer(PAYER, invoice.hash, &half, |_| ());
    node.wait(2);
    assert_eq!((node.ended(), &node.peers[PAYER].outcomes), (vec![], &vec![]));
}

#[test]
fn nothing_is_received_on_a_stale_tip_which_may_hide_an_expiry() {
    for (tip, is_paid) in [(TIP, true), (TIP.plus(1), false)] {
        let mut node = Fixture::new();
        let invoice = node.invoice(Some(AMOUNT));
        node.at_home(|shard| shard.set_chain(view(TIP, false)));
        node.offer(RECEIVER, invoice.hash, &to_node(&node, &invoice, AMOUNT), |_| ());
        node.wait(5);
        assert_eq!(node.peers[RECEIVER].outcomes, []);
        node.at_home(|shard| shard.set_chain(view(tip, true)));
        node.wait(1);
        let [outcome] = &node.peers[RECEIVER].outcomes[..] else { panic!("still pending") };
        assert_eq!(*outcome == Outcome::Fulfilled(invoice.preimage), is_paid);
    }
}

#[test]
fn an_invoice_is_paid_once_even_if_two_payments_come_on_a_stale_tip() {
    let mut node = Fixture::new();
    let invoice = node.invoice(Some(AMOUNT));
    node.at_home(|shard| shard.set_chain(view(TIP, false)));
    for _ in 0..2 {
        node.offer(RECEIVER, invoice.hash, &to_node(&node, &invoice, AMOUNT), |_| ());
        node.wait(1);
    }
    node.at_home(|shard| shard.set_chain(view(TIP, true)));
    node.wait(1);
    let outcomes = node.peers[RECEIVER].outcomes.iter();
    let paid = outcomes.map(|outcome| *outcome == Outcome::Fulfilled(invoice.preimage));
    assert_eq!(paid.collect::<Vec<_>>(), [false, true]);
}

#[test]
fn open_invoices_and_pending_payments_have_a_bound() {
    let mut node = Fixture::configured(|settings| settings.state_bytes = 256 << 10);
    let refused = (0..100).find_map(|_| {
        let invoice = node.sign_invoice(None);
        node.at_home(|shard| shard.add_invoice(invoice)).err()
    });
    assert_eq!(refused, Some(Refused::NoRoom("invoices")));
    let path = to_receiver(&node, AMOUNT);
    let refused = (0..100).find_map(|n| node.send(Preimage([n; 32]).hash(), &path).err());
    assert_eq!(refused, Some(Refused::NoRoom("payments")));
    node.wait(601);
    assert_book_is_empty(&node);
}

#[test]
fn a_store_that_is_short_of_room_may_lack_disk_and_not_quota() {
    let mut node = Fixture::new();
    let store = picket_router::Store { is_short_of_room: true, ..Default::default() };
    node.at_home(|shard| shard.set_store(store));
    let path = to_receiver(&node, AMOUNT);
    let refusal = node.send(Preimage([2; 32]).hash(), &path).unwrap_err().to_string();
    assert!(refusal.contains("quota or its disks"), "{refusal}");
}

/// A hop fails a small attempt and keeps its onion. That, or the secret, which any token can read,
/// would buy it the preimage of a larger one.
#[test]
fn a_hop_cannot_buy_the_preimage_of_a_loop_for_less_than_the_loop_carries() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    let invoice = node.invoice(None);
    node.send(invoice.hash, &round_loop(&node, &invoice)).unwrap();
    node.settle();
    take_over_and_reconnect(&mut node);
    let cheap = Path { total: HALF, ..to_node(&node, &invoice, HALF) };
    assert_eq!(refusal(&mut node, &invoice, &cheap, |_| ()).code, INCORRECT_DETAILS);
    while node.step_round_loop() {}
    assert_eq!(balances(&node), [START + AMOUNT, START - AMOUNT - Msat(1_000)]);
}

#[test]
fn no_loop_is_sent_for_an_invoice_whose_preimage_is_out() {
    let mut node = Fixture::new();
    let invoice = node.invoice(Some(AMOUNT));
    node.offer(PAYER, invoice.hash, &to_node(&node, &invoice, AMOUNT), |_| ());
    node.settle();
    node.send(invoice.hash, &round_loop(&node, &invoice)).unwrap();
    node.settle();
    assert_eq!(node.peers[RECEIVER].received, []);
    assert_eq!(statuses(&node), [Status::Failed(Reason::IncorrectDetails)]);

    let probe = Path { secret: Some([9; 32]), ..round_loop(&node, &invoice) };
    node.send(UNKNOWN.hash(), &probe).unwrap();
    node.settle();
    assert_eq!(node.peers[RECEIVER].received, [UNKNOWN.hash()]);
}

#[test]
fn in_doubt_a_claim_of_a_known_htlc_pays_nothing_else_of_its_hash() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(2));
    node.settle();
    node.hang_up(RECEIVER);
    node.pay(Payment::new(2));
    node.send(KNOWN.hash(), &to_receiver(&node, AMOUNT)).unwrap();
    node.settle();
    node.log.push(Record::of(&Item::Doubt).bytes().to_vec());
    node.take_over();
    node.connect(PAYER);

    let (key, paid) = (node.key(RECEIVER), Outcome::Fulfilled(KNOWN));
    for finding in [Finding::Spent, Finding::HtlcResolved(HtlcId(0), paid.clone())] {
        node.turn(RECEIVER, |shard| shard.handle_finding(key, finding));
        node.wait(5);
    }
    assert_eq!((statuses(&node), &node.peers[PAYER].outcomes[..]), (vec![], &[paid][..]));
}

also_with_lifted_limits!(
    a_takeover_after_any_step_sends_each_payment_once,
    a_takeover_after_any_step_receives_both_parts_once,
    a_takeover_after_any_step_of_a_loop_costs_its_fee_once,
    a_repeated_call_gets_the_attempt_that_it_made_and_nothing_exceeds_the_total,
    a_copy_of_a_call_is_no_second_part_and_a_new_call_on_the_same_route_is,
    a_payment_lasts_between_attempts_until_its_caller_its_time_or_its_instance_ends,
    a_repeat_takes_up_the_payment_that_a_takeover_left_without_a_caller,
    the_chain_decides_a_payment_whose_channel_has_closed,
    a_receipt_is_claimed_though_its_channel_closes_before_the_preimage_gets_there,
    a_receipt_holds_under_a_successor_that_would_not_have_taken_the_htlc,
    a_forward_with_the_hash_of_an_invoice_never_gets_its_preimage,
    a_hop_cannot_buy_the_preimage_of_a_loop_for_less_than_the_loop_carries,
    in_doubt_a_claim_of_a_known_htlc_pays_nothing_else_of_its_hash,
);

#[test]
fn peers_are_expected_back_for_90_s_after_each_outage_of_the_nodes_own() {
    let outages: [fn(&mut Fixture); 3] = [
        take_over_and_reconnect,
        |node| node.park(6),
        |node| node.at_home(|shard| shard.handle_uplink_returned(Duration::from_secs(6))),
    ];
    let mut node = Fixture::new();
    for outage in outages {
        outage(&mut node);
        let expected = [0, 89, 1].map(|seconds| {
            node.wait(seconds);
            node.at_home(|shard| shard.is_reconnecting())
        });
        assert_eq!(expected, [true, true, false]);
    }
}

#[test]
fn a_payment_to_the_node_that_expires_too_far_ahead_is_refused() {
    for (final_blocks, most) in [(80, 2_016), (5_000, 6_008)] {
        let mut node = Fixture::new();
        let invoice = node.sign(own::NewInvoice { final_blocks, ..Default::default() });
        let invoice = node.at_home(|shard| shard.add_invoice(invoice)).unwrap();
        let mut path = to_node(&node, &invoice, AMOUNT);
        for blocks in [400_000_000, most + 1] {
            path.hops[0].expiry = TIP.plus(blocks);
            assert_eq!(refusal(&mut node, &invoice, &path, |_| ()).code, INCORRECT_DETAILS);
        }
        path.hops[0].expiry = TIP.plus(most);
        node.offer(PAYER, invoice.hash, &path, |_| ());
        node.settle();
        assert_eq!(node.peers[PAYER].outcomes, [Outcome::Fulfilled(invoice.preimage)]);
    }
}

#[test]
fn open_invoices_are_found_by_their_indices_after_a_cancellation_and_a_takeover() {
    let mut node = Fixture::new();
    let added = [(); 5].map(|()| node.invoice(None));
    node.at_home(|shard| shard.cancel_invoice(added[2].hash));
    node.take_over();
    let book = node.shards[picket_router::own::HOME].state().own();
    let found = |first: usize, last: usize| {
        Vec::from_iter(book.invoices_in(added[first].index..=added[last].index).map(|it| it.hash))
    };
    assert_eq!(found(1, 4), [1, 3, 4].map(|it| added[it].hash));
    assert_eq!(found(4, 1), []);
}
