//! Revoked commitments. The cheat is a host that runs on an old copy of its channel.

use bitcoin::OutPoint;
use picket_channel::{Channel, FailureCode, Outcome};
use picket_onchain::CloseKind;
use picket_onchain::deadlines::REORG;

use crate::closes::USUAL_FEES;
use crate::world::{CAPACITY, PEER, US, World, with_and_without_takeovers};

const PEERS_SHARE: i64 = CAPACITY as i64 / 2;

fn cheat(world: &mut World, old: Channel) -> bitcoin::Transaction {
    world.hosts[PEER].channel = Some(old);
    world.hosts[PEER].force_close();
    world.confirm(world.funding)
}

/// Waits until we have taken every output of `tx` that is not an anchor.
fn confirm_penalties(world: &mut World, tx: &bitcoin::Transaction) {
    for output in tx
        .output
        .iter()
        .filter(|output| output.script_pubkey.is_p2wsh() && output.value.to_sat() > 330)
    {
        world.confirm(World::output(tx, output.value.to_sat()));
    }
}

#[test]
fn the_first_commitment_is_punished_after_many_payments() {
    with_and_without_takeovers(|mut world| {
        let old = world.channel(PEER).clone();
        (0..40).for_each(|_| world.pay(PEER, 10_000));
        let revoked = cheat(&mut world, old);
        confirm_penalties(&mut world, &revoked);
        world.audit(CloseKind::Breach, PEERS_SHARE, USUAL_FEES);
    });
}

#[test]
fn htlc_outputs_are_taken_whether_retired_or_still_pending() {
    with_and_without_takeovers(|mut world| {
        let retired = [world.lock_in(US, 10_000, 500), world.lock_in(PEER, 20_000, 500)];
        let (pending, _) = (world.lock_in(US, 40_000, 500), world.lock_in(PEER, 80_000, 500));
        let old = world.channel(PEER).clone();
        retired.iter().for_each(|payment| world.reveal(payment));
        world.exchange();
        let later = world.lock_in(US, 160_000, 500);
        let revoked = cheat(&mut world, old);
        confirm_penalties(&mut world, &revoked);
        world.mine(5);
        for payment in [pending, later] {
            assert!(matches!(world.outcome(&payment), Some(Outcome::Failed(_))));
        }
        world.audit(CloseKind::Breach, PEERS_SHARE, USUAL_FEES);
    });
}

#[test]
fn a_gap_in_the_history_spares_only_its_own_htlcs_and_only_while_it_lasts() {
    let mut world = World::open(false);
    let in_gap = cheat_behind_a_gap(&mut world);
    (0..3).for_each(|_| world.block());
    world.mine(REORG + 10);
    assert!(!world.hosts[US].is_resolved, "the channel was forgotten");
    assert!(world.spender(in_gap).is_none());

    *world.hosts[US].ties.has_gap.lock() = false;
    for _ in 0..40 {
        if world.spender(in_gap).is_some() {
            return;
        }
        std::thread::sleep(std::time::Duration::from_millis(250));
        world.mine(1);
    }
    panic!("the history was not asked again");
}

/// The peer has cheated with two HTLCs, and a gap hides the one whose output is returned.
fn cheat_behind_a_gap(world: &mut World) -> OutPoint {
    let payments = [10_000, 20_000].map(|sat| world.lock_in(US, sat, 500));
    let old = world.channel(PEER).clone();
    for payment in &payments {
        world.reveal(payment);
        world.exchange();
    }
    *world.hosts[US].ties.has_gap.lock() = true;
    let revoked = cheat(world, old);
    let [in_gap, after_gap] = [10_000, 20_000].map(|sat| World::output(&revoked, sat));
    world.hosts[PEER].crash();
    world.confirm(after_gap);
    in_gap
}

#[test]
fn a_reorganisation_may_swap_one_revoked_commitment_for_another() {
    let mut world = World::open(false);
    let [first, second] = [10_000, 20_000].map(|sat| {
        let payment = world.lock_in(US, sat, 500);
        let mut old = world.channel(PEER).clone();
        world.reveal(&payment);
        world.exchange();
        old.force_close(&mut Default::default());
        old.local_commitment(&world.hosts[PEER].keys).unwrap().signed
    });
    world.hosts[PEER].crash();
    world.chain.mine_with(vec![first.clone()]).unwrap();
    world.until("a penalty", |world| world.spender(World::output(&first, 10_000)).is_some());
    world.chain.reorg(1, vec![second.clone()]).unwrap();
    world.confirm(World::output(&second, 20_000));
}

#[test]
fn second_stage_transactions_made_while_nobody_led_are_punished() {
    with_and_without_takeovers(|mut world| {
        let (claimed, timed_out) =
            (world.lock_in(US, 10_000, 500), world.lock_in(PEER, 20_000, 20));
        let old = world.channel(PEER).clone();
        world.reveal(&timed_out);
        world.exchange();
        world.hosts[US].crash();

        let revoked = cheat(&mut world, old);
        world.reveal(&claimed);
        let success = world.confirm(World::output(&revoked, 10_000));
        world.mine_to(timed_out.expiry);
        let timeout = world.confirm(World::output(&revoked, 20_000));
        world.mine(100);

        world.hosts[US].take_over();
        [revoked, success, timeout].iter().for_each(|tx| confirm_penalties(&mut world, tx));
        assert_eq!(world.outcome(&claimed), Some(&Outcome::Fulfilled(claimed.preimage)));
        world.audit(CloseKind::Breach, PEERS_SHARE, USUAL_FEES);
    });
}

#[test]
fn an_htlc_whose_twins_are_on_a_revoked_commitment_is_failed_once_they_are_taken() {
    let mut world = World::open(false);
    let twin = |world: &mut World| {
        world.payments = 0;
        world.lock_in(US, 50_000, 500)
    };
    let earlier = [(); 2].map(|()| twin(&mut world));
    let old = world.channel(PEER).clone();
    for payment in earlier {
        let failed = Outcome::Failed(FailureCode::TemporaryNodeFailure.into());
        world.hosts[PEER].act(|channel, _, fx| assert!(channel.settle(payment.id, failed, fx)));
    }
    world.exchange();
    let pending = twin(&mut world);
    cheat(&mut world, old);
    (0..8).for_each(|_| world.block());
    assert!(matches!(world.outcome(&pending), Some(Outcome::Failed(_))));
    world.audit(CloseKind::Breach, PEERS_SHARE, USUAL_FEES);
}
