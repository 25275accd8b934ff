//! Honest closes, and the HTLCs that they leave to the chain.

use bitcoin::absolute::LockTime;
use bitcoin::transaction::Version;
use bitcoin::{Amount, Transaction, TxIn, TxOut};
use picket_channel::commitment::funding_digest;
use picket_channel::{Failure, FailureCode, Message, Outcome, curve};
use picket_onchain::CloseKind;
use picket_simchain::Service;

use crate::host::KEY;
use crate::world::{CAPACITY, PEER, US, World, with_and_without_takeovers};

/// Covers the funding, the commitment, its anchors and a handful of claims at the lowest rate.
pub const USUAL_FEES: u64 = 5_000;

#[test]
fn a_cooperative_close_pays_the_wallet() {
    with_and_without_takeovers(|mut world| {
        world.pay(PEER, 70_000);
        world.hosts[US].act(|channel, env, effects| channel.shutdown(env, effects));
        world.exchange();
        world.confirm(world.funding);
        world.audit(CloseKind::Cooperative, 70_000, 500);
    });
}

#[test]
fn the_wallet_does_not_show_the_child_of_a_close_that_was_replaced() {
    let mut world = World::open(false);
    let before = world.hosts[US].wallet();
    world.hosts[PEER].act(|channel, env, effects| channel.shutdown(env, effects));
    world.set_fees(1, 500, 1);
    world.exchange();
    world.hosts[PEER].crash();
    world.until_closing();
    world.until("the close", |world| world.spender(world.funding).is_some());
    world.set_fees(1, 500, 20);
    world.mine(picket_onchain::deadlines::COOPERATIVE + 1);
    let unconfirmed = |world: &World| world.hosts[US].service().purse().unwrap().unconfirmed;
    world.until("the child", |world| !unconfirmed(world).is_empty());
    world.settle();

    let (funding, mut rival) =
        (world.channel(US).funding(), world.spender(world.funding).unwrap().tx);
    rival.output.iter_mut().for_each(|output| output.value -= Amount::from_sat(10_000));
    let mut signatures = [US, PEER].map(|host| {
        let key = world.hosts[host].keys.channel(KEY).funding;
        bitcoin::ecdsa::Signature::sighash_all(curve::sign(funding_digest(funding, &rival), &key))
    });
    if funding.local_key.0 > funding.remote_key.0 {
        signatures.reverse();
    }
    let mut witness = rival.input[0].witness.to_vec();
    witness.splice(1..3, signatures.map(|signature| signature.to_vec()));
    rival.input[0].witness = witness.into();
    world.chain.broadcast(vec![rival.clone()]).unwrap().remove(0).unwrap();
    world.block();
    assert_eq!(world.spender(world.funding).map(|it| (it.tx, it.height)), Some((rival, None)));
    let purse = world.hosts[US].service().purse().unwrap();
    assert!(purse.unconfirmed.is_empty() && purse.sweeping() == Amount::ZERO);
    let balance = world.hosts[US].service().with_state(|state| state.balance());
    let coins: Amount = purse.coins.iter().map(|coin| coin.output.value).sum();
    assert_eq!([balance.confirmed + balance.unconfirmed, coins], [before; 2]);
}

#[test]
fn the_coin_of_a_child_whose_commitment_was_replaced_stays_in_the_balance() {
    let (world, before) = replace_a_commitment_that_has_a_child(false);
    assert!(world.hosts[US].service().purse().unwrap().unconfirmed.is_empty());
    let balance = world.hosts[US].service().with_state(|state| state.balance());
    assert_eq!([balance.reserved, balance.unconfirmed], [before; 2]);
}

#[test]
fn that_coin_also_stays_if_the_broadcast_outlives_the_crash() {
    let (world, before) = replace_a_commitment_that_has_a_child(true);
    let unconfirmed = world.hosts[US].service().purse().unwrap().unconfirmed;
    let [sweep] = &unconfirmed[..] else { panic!("{unconfirmed:?}") };
    assert!(sweep.own_inputs.is_empty());
    let balance = world.hosts[US].service().with_state(|state| state.balance());
    let swept = Amount::from_sat(sweep.amount_sat as u64);
    assert_eq!(balance.confirmed + balance.unconfirmed, before + swept);
}

fn replace_a_commitment_that_has_a_child(arrives_late: bool) -> (World, Amount) {
    let mut world = World::open(false);
    let (theirs, before) = (world.commitment_of(PEER), world.hosts[US].wallet());
    world.hosts[PEER].crash();
    world.set_fees(1, 500, 20);
    world.mine(1);
    world.hosts[US].force_close();
    world.settle();
    world.set_fees(1, 500, 1);
    world.mine(1);
    // A broadcast that is under way outlives the crash.
    world.settle();
    world.hosts[US].crash();
    if !arrives_late {
        world.chain.clear_mempool().unwrap();
        world.chain.broadcast(vec![theirs.clone()]).unwrap().remove(0).unwrap();
    }
    (0..2).for_each(|source| world.chain.set_service(source, Service::CutOff).unwrap());
    world.hosts[US].take_over();
    if arrives_late {
        world.settle();
        world.chain.mine_with(vec![theirs]).unwrap();
    }
    (0..2).for_each(|_| world.block());
    (world, before)
}

/// LND sends no fee range, and comes down by a tenth each round.
#[test]
fn a_peer_that_asks_fifty_times_our_closing_fee_is_haggled_down() {
    let mut world = World::open(false);
    let [ours, theirs] = [US, PEER].map(|host| world.hosts[host].view().unwrap().close_script);
    let (funding, key) =
        (*world.channel(US).funding(), world.hosts[PEER].keys.channel(KEY).funding);
    let sign = |fee_sat| {
        let output =
            [(CAPACITY / 2 - fee_sat, &ours), (CAPACITY / 2, &theirs)].map(|(sat, script)| TxOut {
                value: Amount::from_sat(sat),
                script_pubkey: script.clone(),
            });
        let input = vec![TxIn { previous_output: funding.outpoint, ..TxIn::default() }];
        let close = Transaction {
            version: Version::TWO,
            lock_time: LockTime::ZERO,
            input,
            output: output.into(),
        };
        curve::sign(funding_digest(&funding, &close), &key)
    };
    world.hosts[US].act(|channel, env, effects| channel.shutdown(env, effects));
    world.deliver_to(PEER);
    world.deliver_to(US);
    world.hosts[US].act(|channel, env, effects| channel.sign(env, effects));

    let (mut asked, mut offered) = (8_500, 0);
    while !world.channel(US).is_closed() {
        let Message::ClosingSigned(mut offer) = world.sent_by(US) else { panic!("no offer") };
        assert!(offer.fee_satoshis > offered, "BOLT 2 wants each offer nearer than the last");
        offered = offer.fee_satoshis;
        (offer.fee_satoshis, offer.signature, offer.fee_range) = (asked, sign(asked), None);
        let answer = Message::ClosingSigned(offer);
        world.hosts[US].act(|channel, env, effects| channel.handle(env, answer, effects).unwrap());
        asked -= asked / 10;
    }
    world.confirm(world.funding);
    world.audit(CloseKind::Cooperative, 0, 500);
}

/// Each side has one HTLC that is claimed and one that times out, and we have one of dust.
fn close_with_every_kind_of_htlc(mut world: World, closer: usize, kind: CloseKind) {
    let (paid, unpaid) = (world.lock_in(US, 10_000, 60), world.lock_in(US, 20_000, 60));
    let (earned, _) = (world.lock_in(PEER, 40_000, 60), world.lock_in(PEER, 80_000, 60));
    let dust = world.lock_in(US, 300, 60);
    world.hosts[closer].force_close();
    let commitment = world.confirm(world.funding);
    for (payment, sat) in [(paid, 10_000), (earned, 40_000)] {
        world.reveal(&payment);
        world.confirm(World::output(&commitment, sat));
    }
    assert_eq!(world.outcome(&paid), Some(&Outcome::Fulfilled(paid.preimage)));
    assert_eq!(world.outcome(&dust), None, "the commitment is not final yet");
    world.mine(3);
    assert!(matches!(world.outcome(&dust), Some(Outcome::Failed(_))));

    world.mine_to(unpaid.expiry);
    world.confirm(World::output(&commitment, 20_000));
    world.mine(4);
    assert_eq!(world.outcome(&unpaid), None, "the timeout is not final yet");
    world.mine(1);
    assert!(matches!(world.outcome(&unpaid), Some(Outcome::Failed(_))));
    world.audit(kind, 40_000 - 10_000, USUAL_FEES);
}

#[test]
fn our_force_close_settles_every_kind_of_htlc() {
    with_and_without_takeovers(|world| {
        close_with_every_kind_of_htlc(world, US, CloseKind::LocalForce)
    });
}

#[test]
fn the_peers_force_close_settles_every_kind_of_htlc() {
    with_and_without_takeovers(|world| {
        close_with_every_kind_of_htlc(world, PEER, CloseKind::RemoteForce)
    });
}

#[test]
fn the_peer_may_use_the_older_of_its_two_commitments() {
    with_and_without_takeovers(|mut world| {
        let payment = world.offer(US, 50_000, 400);
        world.hosts[PEER].force_close();
        world.confirm(world.funding);
        world.mine(5);
        assert!(matches!(world.outcome(&payment), Some(Outcome::Failed(_))));
        world.audit(CloseKind::RemoteForce, 0, USUAL_FEES);
    });
}

#[test]
fn the_peer_may_use_the_newer_of_its_two_commitments() {
    with_and_without_takeovers(|mut world| {
        let payment = world.offer(US, 50_000, 40);
        world.deliver_to(PEER);
        world.hosts[PEER].force_close();
        let commitment = world.confirm(world.funding);
        world.mine_to(payment.expiry);
        assert_eq!(world.outcome(&payment), None);
        world.confirm(World::output(&commitment, 50_000));
        world.audit(CloseKind::RemoteForce, 0, USUAL_FEES);
    });
}

#[test]
fn a_reorganisation_may_swap_our_commitment_for_the_peers() {
    with_and_without_takeovers(|mut world| {
        let payment = world.lock_in(US, 50_000, 60);
        let mut theirs = world.channel(PEER).clone();
        theirs.force_close(&mut Default::default());
        let theirs = theirs.local_commitment(&world.hosts[PEER].keys).unwrap().signed;
        world.hosts[US].force_close();
        world.confirm(world.funding);
        world.mine(2);
        world.hosts[PEER].force_close();
        world.chain.reorg(3, vec![theirs.clone()]).unwrap();
        world.mine_to(payment.expiry);
        world.confirm(World::output(&theirs, 50_000));
        world.audit(CloseKind::RemoteForce, 0, USUAL_FEES);
    });
}

#[test]
fn a_timeout_that_a_reorganisation_replaces_with_the_preimage_is_never_failed_upstream() {
    with_and_without_takeovers(|mut world| {
        let payment = world.lock_in(US, 50_000, 30);
        world.hosts[US].force_close();
        let output = World::output(&world.confirm(world.funding), 50_000);
        world.set_fees(1, 1_000_000, 1);
        world.reveal(&payment);
        world.until("the peer's claim", |world| world.spender(output).is_some());
        let claim = world.spender(output).unwrap().tx;
        world.hosts[PEER].crash();

        world.mine_to(payment.expiry);
        let is_timeout =
            |tx: &bitcoin::Transaction| tx.lock_time.to_consensus_u32() == payment.expiry.0;
        let timeout = crate::world::eventually("our timeout", || {
            world.chain.broadcasts().unwrap().into_iter().map(|sent| sent.tx).find(is_timeout)
        });
        world.chain.mine_with(vec![timeout]).unwrap();
        world.mine(4);
        world.chain.reorg(5, vec![claim]).unwrap();
        world.set_fees(1, 1, 1);
        world.mine(1);
        assert_eq!(world.outcome(&payment), Some(&Outcome::Fulfilled(payment.preimage)));
        world.audit(CloseKind::LocalForce, -50_000, USUAL_FEES);
    });
}

#[test]
fn a_preimage_is_found_for_an_htlc_that_only_the_peers_commitment_has() {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 50_000, 40);
    let mut theirs = world.channel(PEER).clone();
    // The peer fails it and signs, which takes it off our commitment, and then uses its own.
    let failed = Outcome::Failed(Failure::Local(FailureCode::PermanentChannelFailure));
    world.hosts[PEER].act(|channel, env, effects| {
        channel.settle(payment.id, failed, effects);
        channel.sign(env, effects);
    });
    world.deliver_to(US);
    assert_eq!(world.channel(US).balances().pending.0, 0);
    theirs.settle(payment.id, Outcome::Fulfilled(payment.preimage), &mut Default::default());
    world.hosts[PEER].channel = Some(theirs);
    world.hosts[PEER].force_close();
    let commitment = world.confirm(world.funding);
    world.confirm(World::output(&commitment, 50_000));
    assert_eq!(world.outcome(&payment), Some(&Outcome::Fulfilled(payment.preimage)));
}

#[test]
fn a_preimage_is_reported_for_an_htlc_that_only_a_lost_state_offered() {
    let mut world = World::open(false);
    let old = world.channel(US).clone();
    let payment = world.lock_in(US, 50_000, 100);
    world.hosts[US].channel = Some(old);
    world.hosts[US].take_over();
    let paid = Outcome::Fulfilled(payment.preimage);
    world.hosts[PEER].act(|channel, _, fx| assert!(channel.settle(payment.id, paid.clone(), fx)));
    world.hosts[PEER].force_close();
    let commitment = world.confirm(world.funding);
    world.confirm(World::output(&commitment, 50_000));
    world.until("the preimage", |world| world.hosts[US].outcomes.values().any(|it| *it == paid));
}

#[test]
fn a_later_commitment_of_our_own_proves_the_state_old() {
    let mut world = World::open(false);
    let old = world.channel(US).clone();
    world.pay(US, 100_000);
    let mut later = world.channel(US).clone();
    later.force_close(&mut Default::default());
    let commitment = later.local_commitment(&world.hosts[US].keys).unwrap().signed;
    world.hosts[US].channel = Some(old);
    world.hosts[US].take_over();

    world.chain.broadcast(vec![commitment]).unwrap();
    world.block();
    world.until("the proof", |world| world.hosts[US].is_proven_old);
    world.mine(3);
    assert!(!world.hosts[PEER].is_proven_old);
}

#[test]
fn the_date_on_which_a_close_returns_takes_in_the_delay_after_an_htlcs_expiry() {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 300_000, 130);
    world.hosts[US].force_close();
    world.confirm(world.funding);
    let delay = world.channel(US).terms().local.delay.into();
    assert_eq!(world.hosts[US].closes()[&KEY].progress.matures, Some(payment.expiry.plus(delay)));
}
