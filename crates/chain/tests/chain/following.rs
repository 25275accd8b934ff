//! Sources, fundings, and the gate.

use std::time::Duration;

use bitcoin::{Amount, Network, OutPoint, ScriptBuf, TxOut};
use picket_channel::Closure;
use picket_onchain::{ToChain, Watch};
use picket_simchain::{Sender, Service};

use crate::host::KEY;
use crate::world::{DEPOSIT, PEER, US, World, eventually};

fn is_fresh(world: &World) -> bool {
    world.hosts[US].view().is_some_and(|view| view.is_fresh)
}

#[test]
fn a_funding_is_confirmed_at_its_depth_and_not_before() {
    let mut world = World::new(true);
    world.fund();
    world.confirm(world.funding_input());
    let mined = world.height();
    world.mine(1);
    assert_eq!(world.channel(US).scid(), None);
    world.mine(1);
    assert_eq!(world.channel(US).scid().map(|scid| scid.block()), Some(mined));
}

#[test]
fn sources_that_give_no_estimates_are_still_followed() {
    let mut world = World::new(false);
    (0..2).for_each(|at| world.chain.set_service(at, Service::WithoutEstimates).unwrap());
    world.mine(1);
    assert!(is_fresh(&world));
}

#[test]
fn a_funding_with_the_wrong_amount_or_script_never_confirms() {
    let mut world = World::new(false);
    let output = |sat, script: &[u8]| TxOut {
        value: Amount::from_sat(sat),
        script_pubkey: ScriptBuf::from_bytes(script.into()).to_p2wsh(),
    };
    let tx =
        world.chain.fund(vec![output(99_999, b"agreed"), output(100_000, b"another")]).unwrap();
    for (host, vout) in [(US, 0), (PEER, 1)] {
        let outpoint = OutPoint::new(tx.compute_txid(), vout);
        let watch = Watch {
            key: KEY,
            outpoint,
            output: output(100_000, b"agreed"),
            worth: picket_channel::Msat::ZERO,
            funder: picket_channel::Side::Remote,
            depth: 3,
            scid: None,
        };
        world.hosts[host].service().send(ToChain::Watch(Box::new(watch)));
    }
    // Neither host has a channel, so any finding about one would panic.
    world.mine(10);
}

#[test]
fn a_channel_that_is_never_funded_is_dropped_without_a_broadcast() {
    let mut world = World::new(false);
    *world.hosts[US].ties.is_store_stalled.lock() = true;
    world.fund();
    world.hosts[US].crash();
    world.mine(1);
    world.mine(1_000);
    world.hosts[PEER].take_over();
    world.mine(1_016);
    world.until("the peer to give up", |world| world.hosts[PEER].is_resolved);
    world.hosts[PEER].service().wait_for_review();
    assert!(world.hosts[PEER].service().with_state(|state| state.closes().is_empty()));
    assert!(world.chain.broadcasts().unwrap().iter().all(|sent| sent.from == Sender::Lab));
}

#[test]
fn a_reorganisation_that_moves_a_confirmed_funding_closes_the_channel() {
    let mut world = World::open(false);
    world.chain.reorg(3, Vec::new()).unwrap();
    world.mine(1);
    assert_eq!(world.channel(US).closure(), Some(&Closure::Forced));
}

#[test]
fn a_deposit_follows_a_reorganisation() {
    let mut world = World::new(false);
    world.chain.reorg(1, Vec::new()).unwrap();
    world.mine(0);
    assert_eq!(world.hosts[US].wallet(), Amount::ZERO);
    world.mine(1);
    assert_eq!(world.hosts[US].wallet().to_sat(), DEPOSIT);
}

#[test]
fn one_good_source_is_enough() {
    let mut world = World::open(false);
    for service in [Service::WarmingUp, Service::StuckAt(5)] {
        world.chain.set_service(0, service).unwrap();
        world.mine(20);
        world.until("a fresh view", is_fresh);
    }
    world.hosts[US].force_close();
    world.confirm(world.funding);
}

#[test]
fn the_view_goes_stale_when_every_source_lags_or_is_down() {
    let mut world = World::new(false);
    for service in [Service::StuckAt(world.height().0), Service::WarmingUp] {
        (0..2).for_each(|endpoint| world.chain.set_service(endpoint, service).unwrap());
        world.chain.mine(13).unwrap();
        world.until("a stale view", |world| !is_fresh(world));
        world.chain.set_service(1, Service::Normal).unwrap();
        world.until("a fresh view", is_fresh);
    }
}

#[test]
fn a_commitment_is_broadcast_only_once_the_log_has_committed() {
    let mut world = World::open(false);
    *world.hosts[US].ties.is_store_stalled.lock() = true;
    world.hosts[US].force_close();
    (0..3).for_each(|_| world.mine(1));
    assert!(world.spender(world.funding).is_none());
    *world.hosts[US].ties.is_store_stalled.lock() = false;
    picket_chain::Node::flush(&*world.hosts[US].ties);
    world.confirm(world.funding);
}

#[test]
fn a_parked_instance_makes_no_call() {
    let mut world = World::new(false);
    world.hosts.iter_mut().for_each(|host| host.ties.keeper.lock().park());
    // Calls that had left before may still be arriving.
    eventually("silence", || {
        let before = world.chain.requests().unwrap().len();
        std::thread::sleep(Duration::from_secs(1));
        (world.chain.requests().unwrap().len() == before).then_some(())
    });
    world.hosts.iter().for_each(|host| host.ties.keeper.lock().open_until(picket_log::Time::NEVER));
    world.mine(1);
}

#[test]
fn a_probe_names_the_cause() {
    let world = World::new(false);
    let mut endpoints = world.hosts[US].options.endpoints[..1].to_vec();
    let cause = |endpoints: &[_], network| {
        format!("{:#}", picket_chain::probe(endpoints, network).unwrap_err())
    };
    picket_chain::probe(&endpoints, Network::Regtest).unwrap();
    assert!(cause(&endpoints, Network::Signet).contains("`network` is signet"));
    world.chain.set_service(0, Service::StuckAt(1)).unwrap();
    assert!(cause(&endpoints, Network::Regtest).contains("behind"));
    endpoints[0].credentials_file = None;
    assert!(cause(&endpoints, Network::Regtest).contains("credentials"));
}

#[test]
fn a_broadcast_that_got_no_answer_is_sent_again_without_waiting_for_a_block() {
    let mut world = World::open(false);
    let set = |world: &World, service| {
        (0..2).for_each(|endpoint| world.chain.set_service(endpoint, service).unwrap())
    };
    *world.hosts[US].ties.is_store_stalled.lock() = true;
    world.hosts[US].force_close();
    world.mine(1);
    set(&world, Service::WarmingUp);
    *world.hosts[US].ties.is_store_stalled.lock() = false;
    picket_chain::Node::flush(&*world.hosts[US].ties);
    std::thread::sleep(Duration::from_millis(500));
    set(&world, Service::Normal);
    world.confirm(world.funding);
}

#[test]
fn a_block_with_a_huge_witness_is_followed() {
    let mut world = World::new(false);
    let script_pubkey = world.hosts[US].service().new_address().unwrap().script_pubkey();
    let output = bitcoin::TxOut { value: Amount::from_sat(DEPOSIT), script_pubkey };
    let mut tx = picket_simchain::faucet::transaction(vec![output]);
    tx.input[0].witness = bitcoin::Witness::from_slice(&[[0; 0]; 500_001]);
    world.chain.mine_with(vec![tx]).unwrap();
    world.mine(0);
    assert_eq!(world.hosts[US].wallet().to_sat(), 2 * DEPOSIT);
}
