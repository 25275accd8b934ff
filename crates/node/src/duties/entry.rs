//! Keeps the tunnel's routes in place.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use nix::errno::Errno;

use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(250);

/// Returns only if the cluster has no `[entry]`, may not have its IPv6 address yet, or has lost the tunnel's device.
pub fn keep(instance: &Instance) -> Result<()> {
    let Some(tunnel) = &instance.entry.tunnel else { return Ok(()) };
    loop {
        if let Some(head) = instance.member.status().head {
            crate::entry::check_level(&instance.config, &head.level.into())?;
        }
        if let Err(error) = tunnel.restore_routes() {
            if error.raw_os_error() == Some(Errno::ENODEV as i32) {
                bail!(
                    "another program has deleted the tunnel's device, so no peer's packet can pass"
                );
            }
            tracing::error!(%error, "cannot keep the tunnel's routes");
        }
        sleep(LOOK_EVERY);
    }
}

/// Whether the active's own host drops its tunnel's packets. So it does until the sessions are restored.
pub(super) fn is_tunnel_blocked(instance: &Instance) -> bool {
    let floating = instance.active.get().and_then(|active| active.floating.as_ref());
    floating.is_some_and(|it| it.is_claimed())
        && instance.entry.tunnel.as_ref().is_some_and(|tunnel| tunnel.is_blocked())
}
