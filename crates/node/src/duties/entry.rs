//! Keeps the tunnel's routes in place, and tells it which hosts have lost their uplink.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use nix::errno::Errno;
use picket_log::Time;
use picket_succession::{Seen, Uplinks};

use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Returns only if the cluster has no `[entry]`, may not have one yet, or has lost the tunnel's device.
pub fn keep(instance: &Instance) -> Result<()> {
    let Some(tunnel) = &instance.entry.tunnel else { return Ok(()) };
    let mut uplinks = Uplinks::default();
    loop {
        if let Some(head) = instance.member.status().head {
            crate::entry::check_level(&head.level.into())?;
        }
        if let Err(error) = tunnel.restore_routes() {
            if error.raw_os_error() == Some(Errno::ENODEV as i32) {
                bail!(
                    "another program has deleted the tunnel's device, so no peer's packet can pass"
                );
            }
            tracing::error!(%error, "cannot keep the tunnel's routes");
        }
        let seen = seen_by_host(instance);
        tunnel.set_uplinks(uplinks.judge(Time::now(), seen.each_ref().map(Option::as_ref)));
        sleep(LOOK_EVERY);
    }
}

/// Each host's latest tests, if it answers.
pub(super) fn seen_by_host(instance: &Instance) -> [Option<Seen>; 3] {
    let record = instance.health.reach.lock();
    let [next, last] = record.others().each_ref().map(|other| other.answer().cloned());
    let mut all = [Some(record.own()), next, last];
    all.rotate_right(instance.config.host.index());
    all
}

/// Whether the active's own host drops its tunnel's packets. So it does until the sessions are restored.
pub(super) fn is_tunnel_blocked(instance: &Instance) -> bool {
    let floating = instance.active.get().and_then(|active| active.floating.as_ref());
    floating.is_some_and(|it| it.is_claimed())
        && instance.entry.tunnel.as_ref().is_some_and(|tunnel| tunnel.is_blocked())
}
