//! Keeps the local network told where the address is, for as long as it is claimed.
//!
//! The address is not on the interface where requests arrive, so the kernel answers them only if
//! `arp_ignore` is 0, and the packet filter drops those answers. And a router that has missed an
//! announcement may not ask for hours.

use std::io;
use std::sync::Weak;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use picket_log::{Gate, Pass};

use super::Shared;

const ANNOUNCE_EVERY: Duration = Duration::from_secs(1);

pub(super) fn keep_told(shared: &Weak<Shared>, gate: &Gate) {
    let (mut due, mut was_failing) = (Instant::now(), false);
    while let Some(shared) = shared.upgrade() {
        if Instant::now() >= due {
            due = Instant::now() + ANNOUNCE_EVERY;
            let outcome = announce(&shared, gate);
            if let Err(error) = &outcome
                && !was_failing
            {
                tracing::error!(%error, "cannot announce the floating address; trying each second");
            }
            was_failing = outcome.is_err();
        }
        let left = due.saturating_duration_since(Instant::now()) + Duration::from_millis(1);
        if let Some(request) = shared.packets.next_request(left)
            && let Some(pass) = enter(&shared, gate)
            && let Err(error) = shared.packets.reply(pass, &request)
        {
            tracing::debug!(%error, "an ARP request was not answered");
        }
    }
}

fn announce(shared: &Shared, gate: &Gate) -> io::Result<()> {
    if shared.packets.follow_link()? {
        tracing::info!("the interface that leads to the floating address has changed");
    }
    enter(shared, gate).map_or(Ok(()), |pass| shared.packets.announce(pass))
}

fn enter<'a>(shared: &Shared, gate: &'a Gate) -> Option<Pass<'a>> {
    shared.claimed.load(Ordering::Acquire).then(|| gate.enter())?
}
