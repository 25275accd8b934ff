//! Calls that the service makes only if they are still wanted when it comes to them.

use std::sync::{Arc, OnceLock};

use bitcoin::{Address, Amount, Network, Script, TxOut};
use picket_chain::Handle;
use picket_onchain::ToChain;
use picket_simchain::{Client, Service, faucet};

use crate::host::KEY;
use crate::world::*;

#[test]
fn a_withdrawal_is_judged_by_the_service_itself_and_not_made_unless_it_is_wanted() {
    let world = World::new(false);
    let (service, caller) = (world.hosts[US].service(), std::thread::current().id());
    let to = Address::p2wsh(Script::new(), Network::Regtest);
    let reserved = || service.with_state(|state| state.balance().reserved);
    let before = reserved();
    let until_queued = service.provided(move || std::thread::current().id() == caller);
    until_queued.withdraw(&to, Amount::from_sat(10_000), None).unwrap_err();
    assert_eq!(reserved(), before);
    service.provided(|| true).withdraw(&to, Amount::from_sat(10_000), None).unwrap();
    assert!(reserved() > before);
}

#[test]
fn a_funding_waits_for_no_source_once_it_is_found_to_be_wanted() {
    let world = World::new(false);
    let script_pubkey = Script::new().to_p2wsh();
    let output = TxOut { value: Amount::from_sat(CAPACITY), script_pubkey };
    world.offer_address(US, output.clone());
    let (tx, chain) = (faucet::transaction(vec![output]), Client::new(world.chain.address()));
    let service = world.hosts[US].service().provided(move || {
        (0..2).all(|source| chain.set_service(source, Service::WarmingUp).is_ok())
    });
    service.hand(tx.clone(), true).ok();
    assert!(service.with_state(|state| state.outside().handed(&tx.compute_txid()).is_some()));
}

#[test]
fn calls_that_never_cease_keep_no_block_from_being_read() {
    let mut world = World::new(false);
    let caller = Arc::new(OnceLock::<Handle>::new());
    let again = Arc::downgrade(&caller);
    let service = world.hosts[US].service().provided(move || {
        again.upgrade().inspect(|it| it.wait().send(ToChain::Release(KEY)));
        false
    });
    caller.get_or_init(|| service).send(ToChain::Release(KEY));
    world.mine(1);
}
