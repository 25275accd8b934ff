//! Answers ARP requests for the address while it is claimed.
//!
//! The address is not on the interface where they arrive, so the kernel answers only if
//! `arp_ignore` is 0, and many hosts set it otherwise.

use std::sync::Weak;
use std::sync::atomic::Ordering;
use std::time::Duration;

use picket_log::Gate;

use super::Shared;

/// How often the thread looks whether the address has been dropped.
const LOOK_EVERY: Duration = Duration::from_millis(500);

pub(super) fn answer(shared: &Weak<Shared>, gate: &Gate) {
    while let Some(shared) = shared.upgrade() {
        if let Some(request) = shared.packets.next_request(LOOK_EVERY)
            && shared.claimed.load(Ordering::Acquire)
            && let Some(pass) = gate.enter()
            && let Err(error) = shared.packets.reply(pass, &request)
        {
            tracing::debug!(%error, "an ARP request was not answered");
        }
    }
}
