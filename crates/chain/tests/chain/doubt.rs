//! A force close from a state that may be old is not the first to show that state.

use picket_onchain::deadlines::GRACE;
use picket_onchain::{CloseKind, ToChain};

use crate::closes::USUAL_FEES;
use crate::host::KEY;
use crate::world::{PEER, US, World};

/// A close for an expired HTLC is in the log, with the child that pays for it.
fn with_a_logged_close(has_left: bool) -> World {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 500_000, 20);
    world.mine_to(payment.expiry.plus(GRACE));
    world.set_fees(1, 30, 30);
    world.settle();
    *world.hosts[US].ties.is_store_stalled.lock() = !has_left;
    world.hosts[US].force_close();
    world.until_closing();
    world.set_fees(1, 1_000, 30);
    world.block();
    let has_child = |state: &picket_chain::State| state.balance().unconfirmed.to_sat() > 0;
    world.until("a child", |world| world.hosts[US].service().with_state(has_child));
    world.settle();
    assert_eq!(world.spender(world.funding).is_some(), has_left);
    world.hosts[US].crash();
    world.hosts[US].is_in_doubt = true;
    world.hosts[US].take_over_with_a_new_gate();
    world
}

#[test]
fn a_withheld_commitment_leaves_neither_alone_nor_with_its_child_until_it_is_released() {
    let mut world = with_a_logged_close(false);
    (0..2).for_each(|_| world.block());
    world.settle();
    assert!(world.spender(world.funding).is_none());
    assert_eq!(world.hosts[US].service().needs().withheld_closes, 1);

    world.hosts[US].service().send(ToChain::Release(KEY));
    world.until("our commitment", |world| world.spender(world.funding).is_some());
    assert_eq!(world.hosts[US].service().needs().withheld_closes, 0);
}

#[test]
fn a_withheld_commitment_that_is_out_already_is_raised() {
    let mut world = with_a_logged_close(true);
    world.set_fees(1, 100, 100);
    world.confirm_by([world.funding], world.height().plus(8));
}

#[test]
fn the_peers_commitment_ends_a_withheld_close() {
    let mut world = with_a_logged_close(false);
    world.lower_fees(1);
    // An overdue claim pays the highest estimate of any source, and a successor has no old one.
    world.hosts[US].take_over();
    world.until("the close", |world| world.hosts[US].service().needs().withheld_closes == 1);
    // We raise it, but not from the bid for ours, which no block has seen.
    let coin = world.only_coin();
    world.hosts[PEER].force_close();
    world.until("our child", |world| world.spender(coin).is_some());
    world.confirm(world.funding);
    let is_known =
        |world: &World| world.hosts[US].evidence.clone().flatten().is_some_and(|it| it.is_known);
    world.until("the report of the close", is_known);
    world.audit(CloseKind::RemoteForce, 0, USUAL_FEES);
}

#[test]
fn a_successor_reports_that_a_close_has_not_confirmed() {
    let mut world = with_a_logged_close(false);
    world.hosts[US].crash();
    world.hosts[US].evidence = None;
    world.hosts[US].take_over();
    world.until("the report", |world| world.hosts[US].evidence == Some(None));
}

#[test]
fn the_books_add_up_after_a_close_by_an_agreement_that_the_store_has_lost() {
    for host in [US, PEER] {
        let mut world = World::open(false);
        let old = world.channel(host).clone();
        world.pay(US, 100_000);
        world.hosts[PEER].act(|channel, env, effects| channel.shutdown(env, effects));
        world.exchange();
        world.until("the close", |world| world.spender(world.funding).is_some());
        world.hosts[host].crash();
        world.hosts[host].channel = Some(old);
        world.hosts[host].take_over();
        world.confirm(world.funding);
        world.until("its report", |world| matches!(world.hosts[host].evidence, Some(Some(_))));
        let (books, wallet) = (world.hosts[host].books(), world.hosts[host].wallet());
        assert_eq!(books.total_msat(), wallet.to_sat() as i64 * 1000);
    }
}
