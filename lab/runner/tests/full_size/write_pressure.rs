//! Write pressure: bursts on every channel must not stall the store into a takeover.
//!
//! The members' snapshots and trimming come by themselves at this rate.

use picket_lab::{Measure, Node};
use picket_testbed::{Host, Service, isolated};

use crate::{assert_holds, full_channels, run, sleep_until};

#[test]
fn full_channels_and_slow_disks_cause_no_takeover() {
    isolated(|| {
        let slow_disks = "
            { at_s = 10, target = 'store_majority', action = 'slow_disk', sync_ms = 200, for_s = 6 },
            { at_s = 30, target = 'store_leader', action = 'slow_disk', sync_ms = 400, for_s = 4 }";
        let workload = full_channels::workload(slow_disks)
            .expecting(Measure::Takeovers, Some(0.0))
            .expecting(Measure::NodeRssMb, Some(1_000.0))
            .expecting(Measure::StoreMb, Some(1_000.0));
        let mut crowded = Vec::new();
        let report = run(workload, Node::default(), |cluster, start| {
            sleep_until(start, 39);
            crowded = full_channels::crowded(cluster);
            for host in Host::ALL {
                let logs = [Service::Node, Service::Store]
                    .map(|service| cluster.testbed.log(host, service))
                    .concat();
                assert!(!logs.contains("over the limit") && !logs.contains("store is full"));
            }
        });
        assert_holds(&report);
        full_channels::assert_resumed(&report, &crowded);
    });
}
