//! Takes a splice from its order to the mempool.

use bitcoin::{FeeRate, TxOut};
use picket_chain::{Payees, Resize};
use picket_channel::{Splice, SpliceOrder};

use crate::host::KEY;
use crate::world::{PEER, US, World, eventually};

/// Gives a wallet of one coin two more, each of which can hold the reserve while others are spliced in.
pub fn split_coin(world: &mut World, host: usize) {
    let service = world.hosts[host].service();
    if service.purse().unwrap().coins.len() == 1 {
        let script_pubkey = service.new_address().unwrap().script_pubkey();
        let kept = vec![TxOut { value: service.reserve_with(0).unwrap(), script_pubkey }; 2];
        let txid = service.pay_out(Payees::Each(kept), Default::default()).unwrap();
        let split = eventually("the split", || world.chain.transaction(txid).unwrap());
        world.chain.mine_with(vec![split.tx]).unwrap();
        world.mine(0);
    }
}

fn plan(world: &mut World, host: usize, resize: Resize, sat_per_vb: u64) -> SpliceOrder {
    if matches!(resize, Resize::In(_)) {
        split_coin(world, host);
    }
    let rate = FeeRate::from_sat_per_vb(sat_per_vb);
    world.hosts[host].service().plan_splice(KEY, resize, rate).unwrap()
}

pub fn order(world: &mut World, host: usize, resize: Resize, sat_per_vb: u64) {
    let order = plan(world, host, resize, sat_per_vb);
    world.hosts[host].act(|channel, env, effects| channel.splice(env, order, effects).unwrap());
}

/// Returns once the splice is in the mempool.
pub fn splice(world: &mut World, host: usize, resize: Resize, sat_per_vb: u64) -> Splice {
    let order = plan(world, host, resize, sat_per_vb);
    carry_out(world, host, order)
}

/// The same for an order that the wallet has planned.
pub fn carry_out(world: &mut World, host: usize, order: SpliceOrder) -> Splice {
    let known = world.channel(US).candidates().len();
    world.hosts[host].act(|channel, env, effects| channel.splice(env, order, effects).unwrap());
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
