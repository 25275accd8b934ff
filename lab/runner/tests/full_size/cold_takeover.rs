//! A cold takeover: an instance with nothing in memory takes over while every peer
//! reconnects and retransmits.

use picket_lab::{Measure, Node};
use picket_testbed::isolated;

use crate::{assert_holds, full_channels, run, sleep_until};

/// The store stops as a burst begins, so that all of the burst is sent and none of it committed.
/// Then all three instances die.
const FAULTS: &str = "
    { at_s = 30, target = 'store_majority', action = 'freeze', for_s = 2.6 },
    { at_s = 32.5, target = 'active', action = 'kill', for_s = 1 },
    { at_s = 32.5, target = 'standby', action = 'kill', for_s = 1 },
    { at_s = 32.5, target = 'standby', action = 'kill', for_s = 1 }";

#[test]
fn a_new_process_loads_full_channels_and_serves_while_all_peers_retransmit() {
    isolated(|| {
        let workload = full_channels::workload(FAULTS).expecting(Measure::Takeovers, Some(1.0));
        let mut crowded = Vec::new();
        let report = run(workload, Node::default(), |cluster, start| {
            sleep_until(start, 29);
            crowded = full_channels::crowded(cluster);
            // The last burst may fill another.
            sleep_until(start, 39);
            crowded.extend(full_channels::crowded(cluster));
        });
        assert_holds(&report);
        full_channels::assert_resumed(&report, &crowded);

        let kills = &report.faults[1..];
        assert!(kills[0].hosts != kills[1].hosts && kills[1].hosts != kills[2].hosts);
        assert!(kills[0].updates_in_flight >= report.run.channels);
        let took_over = kills[0].struck_s + kills[0].takeovers_after_s[0];
        let loading = took_over - kills[0].clock_start_s;
        println!("from the start of a process to its epoch: {loading:.3} s");
    });
}
