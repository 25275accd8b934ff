//! Closes and claims that the operator raises by hand.

use bitcoin::{FeeRate, OutPoint, Txid};
use picket_chain::Hurried;
use picket_onchain::CloseKind;

use crate::host::KEY;
use crate::world::{CAPACITY, PEER, US, World, with_and_without_takeovers};

fn raise(world: &mut World, what: impl Into<Hurried>, sat_vb: u32) -> Result<Txid, String> {
    world.settle();
    let rate = FeeRate::from_sat_per_vb_u32(sat_vb);
    let raised = world.hosts[US].service().bump(what, rate).map_err(|why| why.to_string())?;
    world.until("its broadcast", |world| world.chain.transaction(raised).unwrap().is_some());
    Ok(raised)
}

fn channel(world: &World) -> Hurried {
    Hurried { channel: Some(world.channel(US).key()), ..world.funding.into() }
}

fn await_spender(world: &mut World, output: OutPoint) -> bitcoin::Transaction {
    world.until("a spend", |world| world.spender(output).is_some());
    world.spender(output).unwrap().tx
}

#[test]
fn a_close_by_agreement_confirms_at_the_chosen_rate_which_never_falls() {
    with_and_without_takeovers(|mut world| {
        world.hosts[US].act(|channel, env, effects| channel.shutdown(env, effects));
        world.exchange();
        world.set_fees(1, 30, 1);
        let funding = world.funding;
        let close = await_spender(&mut world, funding).compute_txid();
        let child = raise(&mut world, close, 20).unwrap();
        world.block();
        assert!(raise(&mut world, close, 10).unwrap_err().contains("already"));
        assert!(raise(&mut world, close, 3_000).unwrap_err().contains("may cost 50000 at most"));
        assert_eq!(world.chain.transaction(child).unwrap().unwrap().height, None);
        raise(&mut world, child, 30).unwrap();
        world.block();
        assert!(world.is_mined(funding));
        world.set_fees(1, 1, 1);
        world.audit(CloseKind::Cooperative, 0, 10_000);
    });
}

#[test]
fn a_forced_close_and_then_its_sweep_are_raised_by_their_channel() {
    let mut world = World::open(true);
    world.hosts[PEER].crash();
    world.set_fees(1, 30, 1);
    world.hosts[US].force_close();
    let (funding, channel) = (world.funding, channel(&world));
    let close = await_spender(&mut world, funding);
    world.block();
    assert!(!world.is_mined(funding));
    raise(&mut world, channel, 30).unwrap();
    world.block();
    assert!(world.is_mined(funding));

    assert!(raise(&mut world, channel, 30).unwrap_err().contains("locked until block"));
    let ours = close.output.iter().map(|it| it.value.to_sat()).filter(|it| *it < CAPACITY / 2);
    let ours = World::output(&close, ours.max().unwrap());
    world.mine(world.channel(US).terms().local.delay.into());
    await_spender(&mut world, ours);
    assert!(raise(&mut world, ours, 3_000).unwrap_err().contains("at most"));
    assert!(raise(&mut world, OutPoint { vout: 9, ..ours }, 30).is_err());
    raise(&mut world, ours, 30).unwrap();
    assert_eq!(world.rate_paid_for(ours), 30);
    world.block();
    assert!(world.is_mined(ours));
    world.set_fees(1, 1, 1);
    world.audit(CloseKind::LocalForce, 0, 25_000);
}

#[test]
fn a_claim_that_was_raised_too_little_goes_on_rising_and_meets_its_deadline() {
    with_and_without_takeovers(|mut world| {
        let payment = world.lock_in(PEER, 200_000, 40);
        let theirs = world.commitment_of(PEER);
        world.hosts[PEER].crash();
        world.reveal(&payment);
        world.set_fees(1, 300, 1);
        world.chain.mine_with(vec![theirs.clone()]).unwrap();
        world.mine(0);
        let htlc = World::output(&theirs, 200_000);
        await_spender(&mut world, htlc);
        raise(&mut world, htlc, 100).unwrap();
        world.block();
        assert!((101..300).contains(&world.rate_paid_for(htlc)));
        world.confirm_by([htlc], payment.expiry);
    });
}

#[test]
fn a_raise_takes_no_coin_from_another_claim() {
    let mut world = World::open(false);
    let first = world.funding;
    world.open_others(1, bitcoin::Amount::from_sat(CAPACITY));
    let (second, other) = (world.funding, channel(&world));
    world.hosts[PEER].crash();
    world.set_fees(1, 300, 1);
    world.hosts[US].force_close();
    world.select(KEY);
    world.hosts[US].force_close();
    [first, second].into_iter().for_each(|funding| drop(await_spender(&mut world, funding)));
    let child = raise(&mut world, other, 5).unwrap();
    let refusal = raise(&mut world, Hurried { channel: Some(KEY), ..first.into() }, 50);
    assert!(refusal.unwrap_err().contains("free coins"));
    world.settle();
    assert!(world.chain.transaction(child).unwrap().is_some());
}
