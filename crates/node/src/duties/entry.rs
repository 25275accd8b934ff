//! Keeps the tunnel's routes in place, and tells it who has the lease and which hosts have lost their uplink.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use nix::errno::Errno;
use picket_config::HostId;
use picket_entry::Lease;
use picket_log::{Head, Offline, Status, Time};
use picket_succession::{Seen, Uplinks};

use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A holder renews more often, even on a slow store.
const RENEWED_WITHIN: Duration = Duration::from_secs(2);

/// Returns only if the cluster has no `[entry]`, may not have one yet, or has lost the tunnel's device.
pub fn keep(instance: &Instance) -> Result<()> {
    let Some(tunnel) = &instance.entry.tunnel else { return Ok(()) };
    let (mut uplinks, mut renewals) = (Uplinks::default(), Renewals::default());
    loop {
        let status = instance.member.status();
        if let Some(head) = &status.head {
            crate::entry::check_level(&head.level.into())?;
        }
        let has_arbiters = !instance.config.cluster.arbiters.is_empty();
        tunnel.set_lease(renewals.judge(Time::now(), status, has_arbiters));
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

/// The last head, and when one last renewed the lease of the one before.
#[derive(Default)]
struct Renewals(Option<Head>, Option<Time>);

impl Renewals {
    fn judge(&mut self, now: Time, status: Status, has_arbiters: bool) -> Lease {
        let before = std::mem::replace(&mut self.0, status.head);
        match before.zip(self.0.as_ref()) {
            Some((old, new)) if old.epoch != new.epoch => self.1 = None,
            Some((old, new)) if old.renewed_ms != new.renewed_ms => self.1 = Some(now),
            _ => {}
        }
        let renewed =
            self.0.as_ref().filter(|_| self.1.is_some_and(|at| now < at + RENEWED_WITHIN));
        let holder =
            renewed.and_then(|head| HostId::ALL.iter().position(|it| it.to_string() == head.host));
        match holder {
            Some(host) => Lease::RenewedBy(host),
            None if has_arbiters && status.offline == Some(Offline::NoQuorum) => Lease::Beyond,
            None => Lease::MayPass,
        }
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
    use picket_log::{Epoch, HolderId, Sequence};

    use super::*;

    fn head(epoch: u64, host: usize, renewed_ms: u64) -> Status {
        let head = Head {
            level: Level::NEWEST,
            epoch: Epoch(epoch),
            host: HostId::ALL[host].to_string(),
            holder: HolderId([0; 8]),
            sequence: Sequence(0),
            start: Sequence(0),
            lease_ms: 500,
            renewed_ms,
            hash: Default::default(),
            released: None,
        };
        Status { head: Some(head), ..Status::default() }
    }

    fn at(ms: u64) -> Time {
        Time::default() + Duration::from_millis(ms)
    }

    #[test]
    fn a_lease_counts_as_renewed_for_two_seconds_after_its_own_epoch_has_moved_the_head() {
        let mut renewals = Renewals::default();
        for (ms, status, lease) in [
            (0, Status::default(), Lease::MayPass),
            (250, head(1, 2, 75), Lease::MayPass),
            (500, head(1, 2, 150), Lease::RenewedBy(2)),
            (2_499, head(1, 2, 150), Lease::RenewedBy(2)),
            (2_500, head(1, 2, 150), Lease::MayPass),
            (2_750, head(1, 2, 225), Lease::RenewedBy(2)),
            (3_000, head(2, 1, 0), Lease::MayPass),
            (3_250, head(2, 1, 75), Lease::RenewedBy(1)),
        ] {
            assert_eq!(renewals.judge(at(ms), status, false), lease, "at {ms} ms");
        }
    }

    #[test]
    fn only_with_arbiters_can_a_host_with_no_quorum_think_that_the_lease_is_beyond_it() {
        let judge = |offline, has_arbiters| {
            Renewals::default().judge(at(0), Status { offline, ..head(1, 2, 75) }, has_arbiters)
        };
        assert_eq!(judge(Some(Offline::NoQuorum), true), Lease::Beyond);
        assert_eq!(judge(Some(Offline::NoQuorum), false), Lease::MayPass);
        assert_eq!(judge(None, true), Lease::MayPass);
    }
}
