//! Channels and transactions that only claim to belong to a funding output.

use bitcoin::{Amount, FeeRate};
use picket_channel::ChannelKey;
use picket_onchain::Enforcer;

use crate::host::KEY;
use crate::world::{CAPACITY, PEER, US, World};

#[test]
fn a_channel_that_names_anothers_output_has_no_part_in_its_close() {
    let (mut world, impostor) = (World::open(false), ChannelKey(8));
    world.select(impostor);
    world.push = Amount::ZERO;
    world.fund_with(Amount::from_sat(100_000), |world, _| world.funding);
    world.hosts[US].act(|channel, env, effects| channel.shutdown(env, effects));
    world.deliver_to(PEER);
    world.hosts[PEER].force_close();
    assert!(world.channel(PEER).may_have_agreed_close());
    world.hosts.iter_mut().for_each(|host| host.outbox.clear());

    world.select(KEY);
    world.hosts[US].act(|channel, env, effects| channel.shutdown(env, effects));
    world.exchange();
    world.until("the close", |world| world.spender(world.funding).is_some());
    world.settle();
    world.chain.mine_with(Vec::new()).unwrap();
    world.mine(0);
    world.hosts[PEER].take_over();
    world.confirm(world.funding);
    let closes = world.hosts[PEER].closes();
    assert!(closes[&KEY].confirmed.is_some() && closes[&impostor].confirmed.is_none());
}

#[test]
fn a_commitment_that_a_source_has_made_up_is_not_raised() {
    let world = World::open(false);
    let enforcer = Enforcer::new(world.channel(US).clone(), world.hosts[US].keys.clone());
    let is_raised = |more_sat| {
        let mut tx = world.commitment_of(PEER);
        tx.output[2].value += Amount::from_sat(more_sat);
        enforcer.raise(&tx, FeeRate::BROADCAST_MIN).is_some()
    };
    assert_eq!([0, 1, CAPACITY].map(is_raised), [true, false, false]);
}
