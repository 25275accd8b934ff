//! What a fee spike can cost, as `docs/internals/attacks.md` bounds it, and what nothing prevents.

use bitcoin::{Amount, FeeRate};
use picket_onchain::deadlines::{CONFIRM, GRACE};
use picket_simchain::Service;

use crate::world::{CAPACITY, DEPOSIT, PEER, Payment, US, World};

/// Whether an HTLC of `sat` is taken back in a spike, beside `padding` small ones of the peer's.
fn is_taken_back(mut world: World, sat: u64, padding: usize, sat_vb: u64) -> bool {
    let payment = world.lock_in(US, sat, 20);
    world.offer_all(PEER, &vec![(1_000, 100); padding]);
    world.exchange();
    let htlc = World::output(&world.commitment_of(US), sat);
    world.hosts[PEER].crash();
    world.set_fees(1, sat_vb, sat_vb);
    world.mine_to(payment.expiry.plus(GRACE));
    world.hosts[US].force_close();
    (0..CONFIRM / 2).for_each(|_| world.block());
    world.is_mined(htlc)
}

#[test]
fn an_htlc_that_is_worth_its_fees_is_taken_back_in_a_spike() {
    assert!(is_taken_back(World::open(false), 1_000_000, 0, 400));
}

#[test]
#[should_panic(expected = "known bug edge 1")]
fn an_htlc_on_a_padded_commitment_is_taken_back() {
    assert!(is_taken_back(World::open(false), 1_000_000, 450, 50), "known bug edge 1");
}

#[test]
#[should_panic(expected = "known bug edge 2")]
fn a_small_htlc_is_taken_back() {
    assert!(is_taken_back(World::open(false), 20_000, 0, 100), "known bug edge 2");
}

#[test]
#[should_panic(expected = "known bug edge 5")]
fn an_htlc_is_taken_back_in_a_spike_that_the_reserve_does_not_cover() {
    let mut world = World::open(false);
    world.withdraw((world.hosts[US].wallet() - Amount::from_sat(210_000)).to_sat(), None).unwrap();
    world.block();
    assert!(is_taken_back(world, 1_000_000, 0, 400), "known bug edge 5");
}

#[test]
#[should_panic(expected = "known bug edge 31")]
fn a_withdrawal_that_leaves_no_change_can_be_bumped() {
    let mut world = World::new(false);
    world.set_fees(1, 50, 1);
    let txid = world.withdraw(DEPOSIT - 300, Some(1)).unwrap();
    world.scatter(1, 1_000_000);
    let child = world.hosts[US].service().bump(txid, FeeRate::from_sat_per_vb_u32(50));
    assert!(child.is_ok(), "known bug edge 31: {child:?}");
}

#[test]
#[should_panic(expected = "known bug listed 18")]
fn an_htlc_is_taken_back_although_no_source_passes_anything_on() {
    let (mut world, payment) = with_an_unanswered_htlc();
    (0..2).for_each(|source| world.chain.set_service(source, Service::CutOff).unwrap());
    world.hosts[US].force_close();
    assert!(has_closed_within_the_gap(&world, &payment), "known bug listed 18");
}

#[test]
#[should_panic(expected = "known bug listed 19")]
fn an_htlc_is_taken_back_while_every_host_is_off() {
    let (mut world, payment) = with_an_unanswered_htlc();
    world.hosts[US].crash();
    assert!(has_closed_within_the_gap(&world, &payment), "known bug listed 19");
}

fn with_an_unanswered_htlc() -> (World, Payment) {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 1_000_000, 20);
    world.hosts[PEER].crash();
    (world, payment)
}

/// Mines until the HTLC's source would have expired too.
fn has_closed_within_the_gap(world: &World, payment: &Payment) -> bool {
    world.chain.mine(payment.expiry.plus(80).0 - world.height().0).unwrap();
    world.is_mined(world.funding)
}

#[test]
#[should_panic(expected = "known bug crash-loop")]
fn known_bug_a_close_that_is_set_aside_gets_no_claim() {
    // The notes hold for the whole process, so no other test may have this key.
    let (key, notes) = (picket_channel::ChannelKey(666), tempfile::NamedTempFile::new().unwrap());
    let now = std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let crash = format!("{now} {}\n", picket_suspects::Suspect::Close(key.0));
    std::fs::write(&notes, crash.repeat(6)).unwrap();
    picket_suspects::Notes::adopt(notes.path().into());
    let mut world = World::new(false);
    world.select(key);
    world.funding = world.fund_with(Amount::from_sat(CAPACITY), |world, output| {
        bitcoin::OutPoint::new(world.chain.fund(vec![output]).unwrap().compute_txid(), 0)
    });
    world.mine(6);
    world.hosts[PEER].crash();
    world.chain.mine_with(vec![world.commitment_of(PEER)]).unwrap();
    world.mine(1);
    world.settle();
    assert!(!world.chain.mempool().unwrap().is_empty(), "known bug crash-loop");
}
