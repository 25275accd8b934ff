//! A routed address need not wait for an epoch, since any relay passes packets to any active.
//!
//! An instance that misses the relay which has the address names an *heir*. A relay that two hosts
//! name asks for the address at once, and whichever instance is or becomes active adopts that claim.
//! It does so even if the missed relay is back, since a move that is called off may still happen.

use std::time::Duration;

use picket_log::Time;
use picket_succession::timers::LOOK_EVERY;

use crate::HOSTS;

/// A host that has died names nobody any more.
const NAMED_FOR: Duration = LOOK_EVERY.saturating_mul(3);

/// One relay's claim to the address.
#[derive(Default)]
pub(crate) struct Claim {
    /// When each host's last greeting came, if it named this relay.
    named: [Option<Time>; HOSTS],
    /// When it was made, and who was meant to ask then.
    made: Option<(Time, [bool; HOSTS])>,
}

impl Claim {
    /// `asking` is the active's last known decision. Any later one ends the claim.
    pub fn handle_greeting(&mut self, now: Time, host: usize, names: bool, asking: [bool; HOSTS]) {
        self.named[host] = names.then_some(now);
        self.made.take_if(|(_, before)| *before != asking);
        if self.named.iter().flatten().filter(|&&at| now < at + NAMED_FOR).count() > HOSTS / 2 {
            self.made = Some((now, asking));
        }
    }

    /// Whether it stands, if no active has decided for `patience`.
    pub fn stands(&self, now: Time, patience: Duration) -> bool {
        self.made.is_some_and(|(at, _)| now < at + patience)
    }
}
