//! A source that is away, behind or refusing costs no money.

use std::collections::HashSet;
use std::time::Duration;

use bitcoin::{Amount, Block, Transaction};
use picket_chain::Resize;
use picket_channel::Limits;
use picket_onchain::deadlines::{CONFIRM, GRACE, LATE};
use picket_onchain::{Finding, Standing, ToChain};
use picket_simchain::Service;

use crate::adversary::{Game, play_with};
use crate::host::KEY;
use crate::liars::with_forgers;
use crate::random::for_each_seed;
use crate::splicer::splice;
use crate::splices::lock;
use crate::world::{CAPACITY, PEER, US, World};
use crate::zero_conf::{in_use, on_trust, take_back};

/// It has every block, and takes no transaction, for a reason that no fee would change.
const REFUSING: Service = Service::Reindexing(u32::MAX);

impl World {
    fn serve(&self, service: Service) {
        (0..2).for_each(|source| self.chain.set_service(source, service).unwrap());
    }

    fn stop_a_source(&self) {
        self.chain.set_service(1, Service::WarmingUp).unwrap();
    }

    /// So many `blocks` pass unseen. The sources then have all headers, and take the blocks one by one.
    fn catch_up_slowly(&mut self, blocks: u32, at_each: impl Fn(&mut World)) {
        let first = self.height().0;
        self.serve(Service::StuckAt(first));
        self.chain.mine(blocks).unwrap();
        for height in first..=first + blocks {
            self.serve(Service::StuckAt(height));
            self.until("a block", |it| it.hosts[US].view().is_some_and(|it| it.height.0 == height));
            at_each(self);
            self.settle();
        }
        self.serve(Service::Normal);
    }

    /// The sources refuse all for so many `blocks`.
    fn refuse_broadcasts(&mut self, blocks: u32, at_each: impl Fn(&mut World)) {
        self.serve(REFUSING);
        for _ in 0..blocks {
            at_each(self);
            self.block();
        }
        self.serve(Service::Normal);
    }
}

/// The fees of taking back an HTLC whose channel is closed at the start of an `outage`.
fn fees_after(outage: fn(&mut World, fn(&mut World))) -> u64 {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 1_500_000, 20);
    let htlc = World::output(&world.commitment_of(US), 1_500_000);
    world.hosts[PEER].crash();
    world.mine_to(payment.expiry.plus(GRACE));
    let before = world.hosts[US].wallet();
    outage(&mut world, |world| world.hosts[US].force_close());
    world.confirm_by([htlc], world.height().plus(3));
    (before - world.hosts[US].wallet()).to_sat()
}

#[test]
fn no_bid_rises_for_the_blocks_that_the_sources_catch_up_on() {
    let sat = fees_after(|world, close| world.catch_up_slowly(16, close));
    assert!(sat < 2_000, "{sat} sat");
}

#[test]
fn nor_if_each_of_those_blocks_has_another_active() {
    let sat = fees_after(|world, close| {
        world.catch_up_slowly(16, |world| {
            close(world);
            world.settle();
            world.hosts[US].take_over();
        });
    });
    assert!(sat < 4_000, "{sat} sat");
}

#[test]
fn nor_while_they_refuse_it_whoever_is_active() {
    let sat = fees_after(|world, close| {
        world.refuse_broadcasts(12, |world| {
            close(world);
            world.settle();
            world.hosts[US].take_over();
        });
    });
    assert!(sat < 2_000, "{sat} sat");
}

#[test]
fn a_bid_still_rises_while_they_stay_a_few_blocks_behind() {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 1_500_000, 20);
    world.hosts[PEER].crash();
    world.set_fees(1, 4, 1);
    let first = payment.expiry.plus(GRACE);
    world.mine_to(first);
    world.serve(Service::StuckAt(first.0));
    world.chain.mine(3).unwrap();
    world.settle();
    world.hosts[US].force_close();
    for height in (first.0..).take(16) {
        world.serve(Service::StuckAt(height));
        world.until("a block", |it| it.hosts[US].view().is_some_and(|it| it.height.0 == height));
        world.settle();
        world.chain.mine(1).unwrap();
    }
    assert!(world.is_mined(world.funding));
}

fn replay(seed: u64, fault: fn(&mut Game)) {
    play_with(seed, Game::new(seed, false, Limits::uniform()), false, fault);
}

#[test]
fn the_adversary_gains_nothing_with_one_of_two_sources_stopped() {
    for_each_seed(6, |seed| {
        replay(seed, |game| {
            game.world.stop_a_source();
            (1..2 * CONFIRM).for_each(|_| game.turn());
            game.world.serve(Service::Normal);
            game.world.until_agreed();
        })
    });
}

#[test]
fn nor_while_they_catch_up() {
    for_each_seed(6, |seed| replay(seed, |game| game.world.catch_up_slowly(4, |_| ())));
}

#[test]
fn nor_while_they_refuse_broadcasts() {
    for_each_seed(6, |seed| replay(seed, |game| game.world.refuse_broadcasts(3, |_| ())));
}

#[test]
fn a_channel_whose_funding_confirmed_with_a_source_away_is_closed_in_time() {
    let mut world = in_use(World::new(false));
    let payment = world.lock_in(US, 1_000_000, 20);
    let htlc = World::output(&world.commitment_of(US), 1_000_000);
    world.funding_input();
    world.hosts[PEER].crash();
    world.stop_a_source();
    world.mine_to(payment.expiry.plus(GRACE));
    world.hosts[US].force_close();
    world.confirm_by([htlc], world.height().plus(CONFIRM));
}

#[test]
fn with_a_source_away_a_funding_that_is_late_stops_its_channel() {
    let (mut world, funding) = on_trust();
    world.stop_a_source();
    world.mine(LATE);
    assert_eq!(world.hosts[PEER].standing, Standing::Missing);
    world.chain.mine_with(vec![funding]).unwrap();
    world.mine(0);
    assert_eq!(world.hosts[PEER].standing, Standing::Sound);
}

#[test]
fn so_does_one_that_is_taken_back_and_nothing_is_closed_or_booked() {
    let (mut world, funding) = on_trust();
    world.chain.broadcast(vec![funding.clone()]).unwrap().remove(0).unwrap();
    world.until("its coins", |it| it.hosts[PEER].service().with_state(|it| it.knows_coins_of(KEY)));
    world.hosts[US].crash();
    let books = world.hosts[PEER].books().total_msat();
    world.stop_a_source();
    take_back(&mut world, &funding);
    world.mine(10);
    assert_eq!(world.hosts[PEER].standing, Standing::TakenBack);
    assert!(!world.channel(PEER).is_closed() && world.hosts[PEER].books().total_msat() == books);
}

#[test]
fn a_splice_that_was_replaced_or_is_old_closes_nothing() {
    let mut world = World::open(false);
    let out = || Resize::Out(Amount::from_sat(100_000), None);
    let replaced = splice(&mut world, US, out(), 2);
    let old = splice(&mut world, US, out(), 8);
    lock(&mut world, &old);
    let last = splice(&mut world, US, out(), 2);
    lock(&mut world, &last);
    let [liar] = with_forgers(&mut world, 2);
    for splice in [replaced, old] {
        liar.invent(&world, 0, 1, vec![splice.signed().unwrap()]);
        world.until("the alert", |world| !world.hosts[US].service().source_faults().is_empty());
        world.settle();
        assert!(!world.channel(US).is_closed() && world.hosts[US].standing == Standing::Sound);
        liar.mend();
        world.until("its end", |world| world.hosts[US].service().source_faults().is_empty());
    }
}

#[test]
fn a_reorganisation_has_only_its_own_blocks_read_again() {
    let mut world = World::open(false);
    let revoked = world.commitment_of(PEER);
    world.pay(PEER, 10_000);
    world.hosts[PEER].crash();
    world.stop_a_source();
    world.mine(200);
    let fetched = |world: &World| {
        world.chain.requests().unwrap().iter().filter(|it| it.method == "getblock").count()
    };
    let before = fetched(&world);
    world.chain.mine_with(vec![world.commitment_of(US)]).unwrap();
    world.mine(0);
    world.chain.reorg(1, vec![revoked.clone()]).unwrap();
    world.mine(0);
    let theirs = World::output(&revoked, CAPACITY / 2);
    world.until("the penalty", |world| world.spender(theirs).is_some());
    assert!(fetched(&world) - before < 50);
}

/// A lead may be slow to come, or be read before the other source has been silent for long enough.
#[test]
fn a_successor_replaces_no_child_that_a_lead_has_confirmed() {
    replaces_no_child(|_| ());
    replaces_no_child(|_| std::thread::sleep(Duration::from_millis(250)));
}

fn replaces_no_child(on_its_way: fn(&mut Block)) {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 1_000_000, 10);
    world.hosts[PEER].crash();
    let [slow, silent] = with_forgers(&mut world, 0);
    silent.lies.lock().is_silent = true;
    world.mine_to(payment.expiry.plus(GRACE));
    world.hosts[US].force_close();
    world.settle();
    let commitment = world.confirm(world.funding).compute_txid();
    world.hosts[US].crash();
    world.set_fees(1, 8, 8);
    slow.lies.lock().tamper = Some(on_its_way);
    world.hosts[US].take_over();
    world.mine(0);
    world.settle();
    let heard = slow.lies.lock().overheard.clone();
    let spent = |tx: &Transaction| tx.input[0].previous_output;
    let anchor = heard.iter().map(spent).find(|it| it.txid == commitment).unwrap();
    let children = heard.iter().filter(|it| spent(it) == anchor).map(Transaction::compute_txid);
    assert_eq!(HashSet::<_>::from_iter(children).len(), 1);
}

#[test]
fn nothing_is_charged_to_a_policy_while_the_sources_catch_up() {
    let mut world = World::open(false);
    let (addresses, key) = Default::default();
    let policy = picket_spending::Policy { limit_sat: 100_000, addresses, delay_blocks: 144, key };
    let guard = &world.hosts[US].guard;
    guard.take_over(Default::default(), || ());
    guard.note_payments(Default::default(), Default::default());
    guard.set_policy(Some(policy));
    let stuck = Service::StuckAt(world.height().0);
    world.serve(stuck);
    world.chain.mine(200).unwrap();
    world.until("a stale view", |world| !world.hosts[US].view().unwrap().is_fresh);
    let withdraw = |world: &World| {
        let us = world.hosts[US].service();
        us.withdraw(&us.new_address().unwrap(), Amount::from_sat(50_000), None)
    };
    assert!(withdraw(&world).unwrap_err().to_string().contains("caught up"));
    world.serve(Service::Normal);
    world.mine(0);
    withdraw(&world).unwrap();
}

#[test]
fn a_close_that_one_source_showed_early_is_not_blamed_on_that_source() {
    let mut world = World::open(false);
    world.hosts[US].service().send(ToChain::Explain(KEY, Finding::UNSPENT.into()));
    world.chain.mine_with(vec![world.commitment_of(PEER)]).unwrap();
    world.until_closing();
    world.until_agreed();
    assert_eq!(world.hosts[US].closes()[&KEY].reason, "");
}
