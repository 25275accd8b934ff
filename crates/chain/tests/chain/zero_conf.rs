//! The funding of a channel that is in use before it confirms.

use picket_channel::Outcome;
use picket_history::Kind;
use picket_onchain::CloseKind;
use picket_onchain::deadlines::FUNDING;

use crate::world::{PEER, US, World};

/// We have paid the peer over it.
fn in_use(mut world: World) -> World {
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
    world.audit(CloseKind::LocalForce, -30_000, 10_000);
}

#[test]
fn a_funding_that_never_confirms_fails_its_htlcs_and_is_booked_as_a_loss() {
    let world = World::new(false);
    *world.hosts[US].ties.is_store_stalled.lock() = true;
    let mut world = in_use(world);
    let pending = world.lock_in(PEER, 5_000, 100);
    let alias = world.channel(PEER).alias();
    world.hosts[US].crash();
    world.mine(1);
    world.mine(FUNDING);
    world.until("the peer to give up", |world| world.hosts[PEER].is_resolved);
    assert!(matches!(world.outcome(&pending), Some(Outcome::Failed(_))));
    let lost = world.hosts[PEER].books().lines.into_iter().filter(|it| it.kind == Kind::Lost);
    assert_eq!(
        Vec::from_iter(lost.map(|it| (it.change_msat, it.scid))),
        [(-30_000_000, Some(alias.0))]
    );
    world.hosts[PEER].take_over();
    world.mine(1);
    let kinds = Vec::from_iter(world.hosts[PEER].closes().values().map(|it| it.progress.kind));
    assert_eq!(kinds, [Some(CloseKind::NeverFunded)], "it is listed among the closed");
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
