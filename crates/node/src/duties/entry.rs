//! Keeps the tunnel's routes in place, and tells it who has the lease and which hosts have lost their uplink.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use nix::errno::Errno;
use picket_config::HostId;
use picket_entry::Lease;
use picket_log::{Offline, Status, Time};
use picket_succession::{Seen, Uplinks};

use crate::instance::Instance;

/// The lease is looked at this often, and the rest at one look in so many.
const LOOK_EVERY: Duration = Duration::from_millis(25);
const LOOKS: usize = 10;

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
        for _ in 0..LOOKS {
            let has_arbiters = !instance.config.cluster.arbiters.is_empty();
            tunnel.set_lease(lease(&instance.member.status(), has_arbiters));
            sleep(LOOK_EVERY);
        }
    }
}

/// With arbiters, a holder can renew where this host cannot see it.
fn lease(status: &Status, has_arbiters: bool) -> Lease {
    let holds = |host: &HostId| status.head.as_ref().is_some_and(|it| it.host == host.to_string());
    match HostId::ALL.iter().position(holds) {
        _ if has_arbiters && status.offline == Some(Offline::NoQuorum) => Lease::Beyond,
        _ if status.misses_holder && (status.has_probed || !has_arbiters) => Lease::MayPass,
        holder => holder.map_or(Lease::MayPass, Lease::RenewedBy),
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

#[cfg(test)]
mod tests {
    use picket_format::Level;
    use picket_log::{Epoch, Head, HolderId, Sequence};

    use super::*;

    #[test]
    fn with_arbiters_only_a_probe_shows_that_the_holder_has_stopped_renewing() {
        let head = Head {
            level: Level::NEWEST,
            epoch: Epoch(1),
            host: HostId::ALL[2].to_string(),
            holder: HolderId([0; 8]),
            sequence: Sequence(0),
            start: Sequence(0),
            lease_ms: 500,
            renewed_ms: 0,
            hash: Default::default(),
            released: None,
        };
        let renewed = Status { head: Some(head), ..Status::default() };
        let missed = Status { misses_holder: true, ..renewed.clone() };
        let probed = Status { has_probed: true, ..missed.clone() };
        let cut_off = Status { offline: Some(Offline::NoQuorum), ..missed.clone() };
        for (status, without, with) in [
            (Status::default(), Lease::MayPass, Lease::MayPass),
            (renewed, Lease::RenewedBy(2), Lease::RenewedBy(2)),
            (missed, Lease::MayPass, Lease::RenewedBy(2)),
            (probed, Lease::MayPass, Lease::MayPass),
            (cut_off, Lease::MayPass, Lease::Beyond),
        ] {
            assert_eq!([false, true].map(|it| lease(&status, it)), [without, with], "{status:?}");
        }
    }
}
