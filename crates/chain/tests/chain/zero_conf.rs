//! The funding of a channel that is in use before it confirms.

use bitcoin::{Amount, OutPoint, Transaction};
use picket_history::Kind;
use picket_onchain::deadlines::{FINAL, FUNDING, LATE, REORG};
use picket_onchain::{CloseKind, Standing};
use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::host::KEY;
use crate::random::for_each_seed;
use crate::world::{CAPACITY, DEPOSIT, PEER, US, World};

/// We have paid the peer over it.
pub fn in_use(mut world: World) -> World {
    world.zero_conf = true;
    world.fund();
    world.exchange();
    world.pay(US, 30_000);
    world
}

#[test]
fn a_reorganisation_before_the_usual_depth_only_moves_the_short_id() {
    let mut world = in_use(World::new(true));
    world.confirm(world.funding_input());
    world.mine(1);
    world.chain.reorg(2, Vec::new()).unwrap();
    world.mine(0);
    world.pay(PEER, 10_000);
    assert_eq!(world.channel(US).scid(), None);
    world.confirm(world.funding_input());
    let mined = world.height();
    world.mine(4);
    assert_eq!(world.channel(US).scid(), None);
    world.mine(1);
    assert_eq!(world.channel(US).scid().map(|scid| scid.block()), Some(mined));
    assert!(!world.channel(US).is_closed());
}

#[test]
fn a_channel_that_is_closed_before_its_funding_confirms_is_claimed_afterwards() {
    let mut world = in_use(World::new(true));
    let alias = world.channel(US).alias();
    world.hosts[US].force_close();
    world.mine(0);
    let names = Vec::from_iter(world.hosts[US].closes().values().map(|close| close.scid));
    assert_eq!(names, [Some(alias)], "the ledger knows it by its alias");
    world.confirm(world.funding_input());
    let place = world.hosts[US].closes().into_values().next().unwrap().scid.unwrap();
    assert_eq!(place.block(), world.height());
    world.audit(CloseKind::LocalForce, -30_000, 10_000);
}

/// The peer has been paid 300,000 sat over a channel whose funding, which is returned, no mempool has.
pub fn on_trust() -> (World, Transaction) {
    let mut world = World::new(false);
    (world.zero_conf, world.push) = (true, Amount::ZERO);
    let funding = sign_only(&mut world);
    world.exchange();
    world.pay(US, 300_000);
    world.mine(0);
    (world, funding)
}

/// Opens a channel, and returns its funding, which is not broadcast.
fn sign_only(world: &mut World) -> Transaction {
    let mut funding = None;
    world.funding = world.fund_with(Amount::from_sat(CAPACITY), |_, output| {
        let tx = funding.insert(picket_simchain::faucet::transaction(vec![output]));
        OutPoint::new(tx.compute_txid(), 0)
    });
    funding.unwrap()
}

/// As [`on_trust`], but the mempool has had the funding, and a rival has confirmed.
fn taken_back() -> (World, Transaction) {
    let (world, funding) = on_trust();
    seen_and_taken_back(world, funding)
}

fn seen_and_taken_back(mut world: World, funding: Transaction) -> (World, Transaction) {
    world.chain.broadcast(vec![funding.clone()]).unwrap().remove(0).unwrap();
    let is_known = |state: &picket_chain::State| state.knows_coins_of(KEY);
    world.until("its coins", |world| world.hosts[PEER].service().with_state(is_known));
    world.hosts[US].crash();
    world.hosts[PEER].take_over_from_a_checkpoint();
    take_back(&mut world, &funding);
    (world, funding)
}

pub fn take_back(world: &mut World, funding: &Transaction) {
    let mut rival = funding.clone();
    rival.output[0].script_pubkey = bitcoin::ScriptBuf::new().to_p2wsh();
    world.chain.mine_with(vec![rival]).unwrap();
    world.mine(0);
}

fn lost_msat(world: &World) -> i64 {
    let lines = world.hosts[PEER].books().lines.into_iter();
    lines.filter(|it| it.kind == Kind::Lost).map(|it| it.change_msat).sum()
}

/// Has the peer close, and requires that its balance reaches its wallet.
fn assert_swept(world: &mut World) {
    world.hosts[PEER].force_close();
    world.until("the close", |world| world.spender(world.funding).is_some());
    world.mine(1);
    world.mine(world.channel(PEER).terms().local.delay.into());
    world.block();
    assert!(world.hosts[PEER].wallet().to_sat() > DEPOSIT + 290_000);
    assert_eq!(lost_msat(world), 0);
}

#[test]
fn a_funding_that_is_late_stops_its_channel_until_it_confirms() {
    let (mut world, funding) = on_trust();
    world.mine(LATE - 1);
    assert_eq!(world.hosts[PEER].standing, Standing::Sound);
    world.hosts[PEER].take_over();
    world.mine(1);
    assert_eq!(world.hosts[PEER].standing, Standing::Missing);
    world.chain.mine_with(vec![funding]).unwrap();
    world.mine(0);
    assert_eq!(
        (world.hosts[PEER].standing, world.channel(PEER).closure()),
        (Standing::Sound, None)
    );
}

#[test]
fn a_funding_that_was_given_up_is_booked_as_a_loss_until_it_confirms() {
    let (mut world, funding) = on_trust();
    let pending = world.lock_in(PEER, 5_000, 100);
    let alias = world.channel(PEER).alias();
    world.hosts[US].crash();
    world.mine(FUNDING);
    world.mine(1);
    world.hosts[PEER].take_over_from_a_checkpoint();
    world.mine(1);
    assert!(!world.hosts[PEER].is_resolved && world.channel(PEER).is_closed());
    assert_eq!(world.outcome(&pending), None, "it could still be claimed");
    let lost = world.hosts[PEER].books().lines.into_iter().filter(|it| it.kind == Kind::Lost);
    assert_eq!(
        Vec::from_iter(lost.map(|it| (it.change_msat, it.scid))),
        [(-300_000_000, Some(alias.0))]
    );
    world.chain.mine_with(vec![funding]).unwrap();
    assert_swept(&mut world);
}

#[test]
fn a_funding_that_is_taken_back_stops_its_channel_at_once_and_is_dropped_in_the_end() {
    let (mut world, _) = taken_back();
    let named = |world: &World| world.hosts[PEER].service().with_state(|it| it.taken_back());
    assert_eq!((world.hosts[PEER].standing, named(&world)), (Standing::TakenBack, 1));
    world.mine(FINAL - 2);
    assert!(!world.channel(PEER).is_closed());
    world.hosts[PEER].take_over();
    world.mine(1);
    world.mine(0);
    assert!(world.channel(PEER).is_closed());
    assert_eq!((lost_msat(&world), named(&world)), (-300_000_000, 1));
    world.mine(REORG);
    assert_eq!((world.hosts[PEER].is_resolved, named(&world)), (false, 0));
    world.mine(FUNDING - REORG);
    world.until("the channel to be dropped", |world| world.hosts[PEER].is_resolved);
    assert_eq!(world.hosts[PEER].books().total_msat(), DEPOSIT as i64 * 1000);
}

#[test]
fn a_funding_that_is_taken_back_is_named_although_its_channel_gained_nothing() {
    let mut world = World::new(false);
    (world.zero_conf, world.push) = (true, Amount::ZERO);
    let funding = sign_only(&mut world);
    let (mut world, _) = seen_and_taken_back(world, funding);
    world.mine(FINAL);
    world.mine(1);
    world.mine(1);
    assert_eq!(world.hosts[PEER].service().with_state(|it| it.taken_back()), 1);
    world.mine(REORG);
    world.until("the channel to be dropped", |world| world.hosts[PEER].is_resolved);
}

#[test]
fn a_funding_that_was_taken_back_is_swept_if_a_reorganisation_confirms_it() {
    for depth in [1, FINAL + 1] {
        let (mut world, funding) = taken_back();
        world.mine(depth - 1);
        world.chain.reorg(depth, vec![funding]).unwrap();
        world.mine(0);
        assert_eq!(world.hosts[PEER].standing, Standing::Sound);
        assert_swept(&mut world);
    }
}

#[test]
fn a_push_reaches_the_wallet_although_its_funding_was_given_up() {
    let mut world = World::new(false);
    let funding = sign_only(&mut world);
    world.hosts[US].crash();
    world.mine(0);
    world.mine(FUNDING);
    world.hosts[PEER].take_over_from_a_checkpoint();
    world.mine(1);
    assert!(!world.hosts[PEER].is_resolved && world.channel(PEER).is_closed());
    world.chain.mine_with(vec![funding]).unwrap();
    assert_swept(&mut world);
}

#[test]
fn only_the_latest_pushes_whose_fundings_were_given_up_are_kept() {
    let mut world = World::new(false);
    for key in (100..=356).map(picket_channel::ChannelKey) {
        world.select(key);
        sign_only(&mut world);
        if key.0 == 100 {
            world.mine(0);
            world.mine(1);
        }
    }
    world.hosts[US].crash();
    world.mine(0);
    world.mine(FUNDING);
    world.until("one to be dropped", |world| world.hosts[PEER].is_resolved);
    world.mine(1);
    let kept = world.hosts[PEER].closes().into_keys().map(|key| key.0);
    assert!(kept.eq(101..=356));
}

#[test]
fn a_funding_of_ours_that_the_wallet_has_given_up_fails_its_htlcs_and_is_listed_as_closed() {
    let (mut world, _) = on_trust();
    let pending = world.lock_in(US, 5_000, 100);
    world.hosts[PEER].crash();
    world.mine(FUNDING);
    world.until("the channel to be dropped", |world| world.hosts[US].is_resolved);
    assert!(matches!(world.outcome(&pending), Some(picket_channel::Outcome::Failed(_))));
    world.hosts[US].take_over();
    world.mine(1);
    let kinds = Vec::from_iter(world.hosts[US].closes().values().map(|it| it.progress.kind));
    assert_eq!(kinds, [Some(CloseKind::NeverFunded)]);
}

/// That final close takes it off every host's list, where it would look like one that the store has lost.
#[test]
fn an_unused_channel_whose_funding_is_given_up_leaves_a_final_close_only_if_it_was_trusted() {
    for is_trusted in [true, false] {
        let mut world = World::new(false);
        (world.zero_conf, world.push) = (is_trusted, Amount::ZERO);
        sign_only(&mut world);
        world.exchange();
        world.hosts[US].crash();
        world.mine(0);
        world.mine(FUNDING);
        world.until("the channel to be dropped", |world| world.hosts[PEER].is_resolved);
        world.hosts[PEER].take_over();
        world.mine(1);
        let kinds = Vec::from_iter(world.hosts[PEER].closes().values().map(|it| it.progress.kind));
        assert_eq!(kinds, Vec::from_iter(is_trusted.then_some(Some(CloseKind::NeverFunded))));
    }
}

#[test]
fn whenever_a_funding_confirms_the_balance_reaches_the_wallet() {
    for_each_seed(4, |seed| {
        let (mut rng, (mut world, funding)) = (ChaCha8Rng::seed_from_u64(seed), on_trust());
        world.hosts[US].crash();
        let mut delays = [0, LATE, FUNDING];
        delays.shuffle(&mut rng);
        for (delay, is_last) in delays.into_iter().zip([false, false, true]) {
            world.mine(delay);
            match rng.random_range(0..4) {
                0 => world.hosts[PEER].force_close(),
                1 => world.hosts[PEER].take_over(),
                2 => world.hosts[PEER].take_over_from_a_checkpoint(),
                _ => {}
            }
            world.mine(1);
            assert!(!world.hosts[PEER].is_resolved, "seed {seed}");
            world.chain.mine_with(vec![funding.clone()]).unwrap();
            let depth = rng.random_range(1..9);
            world.mine(depth - 1);
            if !is_last {
                world.chain.reorg(depth, Vec::new()).unwrap();
                world.chain.clear_mempool().unwrap();
                world.mine(0);
            }
        }
        assert_swept(&mut world);
    });
}

#[test]
fn a_closed_channel_counts_among_the_funds_once_the_peers_funding_is_in_a_block() {
    let mut world = in_use(World::new(false));
    let limbo = |world: &World| world.hosts[PEER].service().with_state(|state| state.limbo());
    let balance = world.channel(PEER).balances().local.floor();
    world.hosts[PEER].force_close();
    world.mine(0);
    assert_eq!((world.hosts[PEER].closes().len(), limbo(&world).to_sat()), (1, 0));
    world.confirm(world.funding_input());
    world.mine(0);
    assert_eq!(limbo(&world), balance);
}

#[test]
fn our_own_funding_is_raised_in_time_for_an_htlc() {
    let world = World::new(false);
    world.set_fees(1, 30, 1);
    let mut world = in_use(world);
    let payment = world.lock_in(US, 1_000_000, 20);
    let htlc = World::output(&world.commitment_of(US), 1_000_000);
    world.hosts[PEER].crash();
    world.mine_to(payment.expiry.plus(2));
    world.hosts[US].force_close();
    world.confirm_by([htlc], payment.expiry.plus(24));
}

#[test]
fn our_own_funding_is_missing_as_soon_as_it_has_lost_its_coin() {
    let mut world = in_use(World::new(false));
    world.funding_input();
    world.chain.reorg(1, Vec::new()).unwrap();
    world.mine(0);
    assert_eq!(world.hosts[US].standing, Standing::Missing);
    world.mine(1);
    assert_eq!(world.hosts[US].standing, Standing::Sound);
}

#[test]
#[should_panic(expected = "known bug route-7")]
fn a_channel_in_use_answers_to_its_place_from_the_first_confirmation() {
    let mut world = in_use(World::new(false));
    world.confirm(world.funding_input());
    assert!(world.channel(PEER).scid().is_some(), "known bug route-7");
}

#[test]
#[should_panic(expected = "known bug listed 11")]
fn known_bug_a_funding_that_no_mempool_showed_is_taken_back_unseen() {
    let (mut world, funding) = on_trust();
    take_back(&mut world, &funding);
    assert!(world.hosts[PEER].standing.is_missing(), "known bug listed 11");
}

#[test]
fn a_peers_channel_needs_the_reserve_as_soon_as_it_is_trusted() {
    let (world, _) = on_trust();
    assert!(world.hosts[PEER].service().reserve_with(0).unwrap() > Amount::ZERO);
}
