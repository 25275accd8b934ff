//! Keeps the tunnel's routes in place, and tells it which hosts have lost their uplink.

use std::thread::sleep;
use std::time::Duration;

use picket_format::BelowLevel;
use picket_succession::{Other, Seen};

use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// So many tests in a row, which take two seconds.
const FAILED_TESTS: usize = 4;

/// Returns only if the cluster has no `[entry]`, or may not have one yet.
pub fn keep(instance: &Instance) -> Result<(), BelowLevel> {
    let Some(tunnel) = &instance.entry.tunnel else { return Ok(()) };
    loop {
        if let Some(head) = instance.member.status().head {
            crate::entry::check_level(&head.level.into())?;
        }
        if let Err(error) = tunnel.restore_routes() {
            tracing::error!(%error, "cannot keep the tunnel's routes");
        }
        let record = instance.health.reach.lock();
        let (own, others) = (record.own(), record.others());
        drop(record);
        let [next, last] = others.each_ref().map(Other::answer);
        let mut lacking = lack_uplinks([Some(&own), next, last]);
        lacking.rotate_right(instance.config.host.index());
        tunnel.set_uplinks(lacking);
        sleep(LOOK_EVERY);
    }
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
