//! Keeps the tunnel's routes in place, and tells it which hosts have lost their uplink.

use std::thread::sleep;
use std::time::Duration;

use anyhow::{Result, bail};
use nix::errno::Errno;
use picket_succession::Seen;

use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// So many tests in a row, which take two seconds.
const FAILED_TESTS: usize = 4;

/// Returns only if the cluster has no `[entry]`, may not have one yet, or has lost the tunnel's device.
pub fn keep(instance: &Instance) -> Result<()> {
    let Some(tunnel) = &instance.entry.tunnel else { return Ok(()) };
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
        tunnel.set_uplinks(lack_uplinks(seen_by_host(instance).each_ref().map(Option::as_ref)));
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

/// Peers that no host reaches say nothing of any host.
fn lack_uplinks(hosts: [Option<&Seen>; 3]) -> [bool; 3] {
    let shares = hosts.map(|seen| {
        let tests = seen.into_iter().flat_map(|seen| &seen.tests).take(FAILED_TESTS);
        tests.filter_map(|(_, test)| test.peers).collect::<Vec<_>>()
    });
    let all = |shares: &[f32], such: fn(&f32) -> bool| {
        shares.len() == FAILED_TESTS && shares.iter().all(such)
    };
    let is_any_up = shares.iter().any(|shares| all(shares, |&share| share > 0.0));
    shares.map(|shares| is_any_up && all(&shares, |&share| share == 0.0))
}

#[cfg(test)]
mod tests {
    use picket_succession::Test;

    use super::*;

    #[test]
    fn a_host_lacks_its_uplink_if_it_keeps_failing_where_another_succeeds() {
        let seen = |shares: [f32; FAILED_TESTS]| {
            let test = |share| (Duration::ZERO, Test { peers: Some(share), ..Test::default() });
            Seen { tests: shares.map(test).into(), ..Seen::default() }
        };
        let [up, down, failing] = [[1.0; 4], [0.0; 4], [0.0, 0.0, 0.0, 1.0]].map(seen);
        assert_eq!(lack_uplinks([&up, &down, &failing].map(Some)), [false, true, false]);
        assert_eq!(lack_uplinks([None, Some(&down), Some(&failing)]), [false; 3]);
    }
}
