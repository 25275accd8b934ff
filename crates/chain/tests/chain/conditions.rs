//! Calls that the service makes only if they are still wanted when it comes to them.

use bitcoin::{Address, Amount, Network, Script};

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
