//! The books are checked against the channels after every turn of every test. These tests add the
//! forwards that do not end as their ledger line assumes, and what operators are told of each step.

use picket_channel::{FailureCode, HtlcId, Msat, Outcome, Source};
use picket_history::{Booking, Books, Change, Entry, Kind, Reason};
use picket_onchain::Finding;
use picket_router::own::Status;
use picket_router::{HtlcStep, Item, Record, Shard, Stock};

use crate::fixture::*;
use crate::own::{statuses, to_receiver};

/// Follows a fixture's log.
#[derive(Default)]
pub struct Reader {
    records: usize,
    fees_msat: i64,
    bookings: Vec<Booking>,
    /// The chain books the rest of a channel that has been removed.
    is_done: bool,
}

pub fn check(node: &mut Fixture) {
    let reader = &mut node.books;
    // A test may trim the log.
    reader.is_done |= reader.records > node.log.len();
    for record in node.log.iter().skip(std::mem::replace(&mut reader.records, node.log.len())) {
        for item in Record::decode(record).unwrap() {
            match item {
                Item::History(Change::Add(Entry::Forward(it))) => {
                    reader.fees_msat += it.fee_msat as i64
                }
                Item::History(Change::Add(Entry::Booking(it))) => reader.bookings.push(it),
                Item::Removed(_) => reader.is_done = true,
                _ => {}
            }
        }
    }
    let books = Books::of(reader.bookings.iter().cloned());
    let all = Stock::join(node.shards.iter().map(Shard::stock).collect());
    let gains = all.channels.iter().map(|(_, now, first)| now.0 as i64 - first.0 as i64);
    let is_stranded = |it: Source| books.stranded.contains(&(it.channel.0, it.htlc.0));
    // The chain books those.
    let spliced_msat = all.spliced.values().map(|it| it.to_sat() * 1000).sum::<i64>();
    let gain = gains.sum::<i64>() - spliced_msat + all.in_transit_msat(is_stranded);
    assert!(reader.is_done || gain == books.total_msat() + reader.fees_msat, "{all:?} {books:?}");
}

#[test]
fn a_forward_that_a_close_cuts_off_at_any_step_is_booked_however_the_chain_decides_it() {
    let payment = Payment::new(2);
    let outcomes = [
        Outcome::Fulfilled(payment.preimage),
        Outcome::Failed(FailureCode::PermanentChannelFailure.into()),
    ];
    for (outcome, takeovers) in outcomes.iter().flat_map(|it| [0, 1, 2].map(|when| (it, when))) {
        let mut credits = 0;
        for steps in 0.. {
            let mut node = Fixture::new();
            node.pay(payment);
            if !(0..steps).all(|_| node.step()) {
                break;
            }
            let key = node.key(RECEIVER);
            node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Spent));
            node.hang_up(RECEIVER);
            for when in 1..=2 {
                if when == takeovers {
                    node.take_over();
                    node.connect(PAYER);
                }
                node.settle();
            }
            let finding = Finding::HtlcResolved(HtlcId(0), outcome.clone());
            node.turn(RECEIVER, |shard| shard.handle_finding(key, finding));
            node.settle();
            let lines = Books::of(node.books.bookings).lines;
            assert!(
                lines.iter().all(|it| (it.kind, it.change_msat) == (Kind::HtlcCredit, 5_000_000))
            );
            credits += lines.len();
        }
        // The fixture delivers mail last, so the first takeover loses every unsigned preimage.
        let is_never_collected = takeovers == 1 && matches!(outcome, Outcome::Failed(_));
        assert_eq!(credits == 0, is_never_collected, "{outcome:?}, {takeovers}");
    }
}

#[test]
fn a_payment_that_a_close_cuts_off_is_booked_if_it_succeeded_although_the_chain_fails_its_htlc() {
    let (hash, amount) = (Payment::new(2).preimage.hash(), Msat(183_001));
    for takes_over in [false, true] {
        let mut cut_off = 0;
        for steps in 0.. {
            let mut node = Fixture::new();
            node.send(hash, &to_receiver(&node, amount)).unwrap();
            if !(0..steps).all(|_| node.step()) {
                break;
            }
            let key = node.key(RECEIVER);
            node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Spent));
            node.hang_up(RECEIVER);
            node.settle();
            if takes_over {
                node.take_over();
            }
            let failed = Outcome::Failed(FailureCode::PermanentChannelFailure.into());
            let finding = Finding::HtlcResolved(HtlcId(0), failed);
            node.turn(RECEIVER, |shard| shard.handle_finding(key, finding));
            node.settle();
            let is_paid = matches!(statuses(&node)[..], [Status::Succeeded(_)]);
            let lines = Books::of(node.books.bookings).lines;
            let count = |kind| lines.iter().filter(|it| it.kind == kind).count();
            assert_eq!(count(Kind::Payment), usize::from(is_paid), "{steps}, {takes_over}");
            cut_off += count(Kind::HtlcCredit);
        }
        assert!(cut_off > 0);
    }
}

#[test]
fn each_step_of_a_forward_is_told_once_and_a_refusal_with_its_reason() {
    let mut node = Fixture::new();
    let mut steps = |payment| {
        node.pay(payment);
        node.settle();
        Vec::from_iter(node.events.drain(..).map(|event| event.step))
    };
    let paid = Payment::new(2);
    let [HtlcStep::Offered(HtlcId(0), legs), settled] = steps(paid)[..] else { panic!() };
    assert_eq!((legs.incoming.0, legs.outgoing.0), (paid.amount + paid.fee, paid.amount));
    assert_eq!(legs.incoming.1, legs.outgoing.1.plus(paid.delta));
    assert_eq!(settled, HtlcStep::Resolved(HtlcId(0), Some(paid.preimage)));

    let failed =
        [HtlcStep::Resolved(HtlcId(1), None), HtlcStep::Failed(legs, 0, Reason::Downstream)];
    assert_eq!(steps(Payment::new(3))[1..], failed);
    let refusals = [
        (Payment { fee: Msat(1), ..paid }, 0x100c, Reason::FeeTooLow),
        (Payment { scid: scid(7), ..paid }, 0x400a, Reason::UnknownChannel),
    ];
    for (payment, code, reason) in refusals {
        let [HtlcStep::Failed(_, told, why)] = steps(payment)[..] else { panic!() };
        assert_eq!((told, why), (code, reason));
    }
}

also_with_lifted_limits!(
    a_forward_that_a_close_cuts_off_at_any_step_is_booked_however_the_chain_decides_it,
);
