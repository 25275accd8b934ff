//! A close that a reorganisation has taken out of the chain.

use picket_channel::Closure;

use crate::world::{PEER, US, World};

/// It may be valid, and yet relay nowhere.
#[test]
fn a_close_that_a_reorganisation_undoes_gives_way_at_a_deadline_unless_it_shows_our_state_old() {
    for is_old in [false, true] {
        let mut world = World::open(false);
        let payment = world.lock_in(US, 50_000, 20);
        let earlier = world.channel(US).clone();
        world.pay(US, 1_000);
        if is_old {
            world.hosts[US].channel = Some(earlier);
        }
        world.mine_to(payment.expiry.plus(2));
        world.hosts[PEER].force_close();
        world.confirm(world.funding);
        world.until("the close", |world| world.channel(US).is_closed());
        world.settle();
        world.chain.reorg(1, Vec::new()).unwrap();
        world.until_agreed();
        world.settle();
        let closure = if is_old { Closure::OnChain } else { Closure::Forced };
        world.until("the closure", |world| world.channel(US).closure() == Some(&closure));
    }
}
