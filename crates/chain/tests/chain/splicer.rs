//! Takes a splice from its order to the mempool.

use bitcoin::FeeRate;
use picket_chain::Resize;
use picket_channel::Splice;

use crate::host::KEY;
use crate::world::{PEER, US, World, eventually};

pub fn order(world: &mut World, host: usize, resize: Resize, sat_per_vb: u64) {
    let rate = FeeRate::from_sat_per_vb(sat_per_vb);
    let order = world.hosts[host].service().plan_splice(KEY, resize, rate).unwrap();
    world.hosts[host].act(|channel, env, effects| channel.splice(env, order, effects).unwrap());
}

/// Returns once the splice is in the mempool.
pub fn splice(world: &mut World, host: usize, resize: Resize, sat_per_vb: u64) -> Splice {
    let known = world.channel(US).candidates().len();
    order(world, host, resize, sat_per_vb);
    let splice = eventually("both signatures", || {
        world.exchange();
        world.hosts.iter_mut().for_each(|host| host.pump());
        let signed =
            |host| world.channel(host).candidates().get(known).filter(|it| it.signed().is_some());
        signed(PEER).and(signed(US)).cloned()
    });
    world.exchange();
    world.until("the splice", |world| world.chain.transaction(splice.txid()).unwrap().is_some());
    splice
}
