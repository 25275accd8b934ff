//! Four hubs have a payment under way at nearly every moment, and cannot be dialled.

use super::*;

const HUBS: &str = "[[peers]]
    class = 'hub'
    count = 4
    channels = 8
    capacity_sat = { fixed = 50_000_000 }
    node_share = { fixed = 0.5 }
    rtt_ms = 30
    send_weight = 1
    receive_weight = 1
    non_dialable_share = 1
    redial_s = { fixed = 0.5 }
    silence_timeout_s = 60";

fn outlast_takeovers(layout: &str) {
    const EVERY_KIND: &str = "duration_s = 22
        phases = [{ until_s = 22, rate_per_s = 60 }]
        faults = [{ at_s = 3, target = 'active', action = 'kill', for_s = 0.5 },
            { at_s = 8, target = 'active', action = 'handover' },
            { at_s = 13, target = 'active', action = 'freeze', for_s = 1 },
            { at_s = 18, target = 'active_host', action = 'power_loss', for_s = 2 }]";
    isolated(|| {
        let report = run(&small(&[layout, EVERY_KIND, HUBS].join("\n")), &Options::default());
        println!("{report}");
        assert_safe(&report);
        assert_eq!(report.measured[&Measure::ConnectionsEndedShare], Some(0.0));
        assert_eq!(report.measured[&Measure::FailedByNode], Some(0.0));
        assert!(report.measured[&Measure::Takeovers] >= Some(4.0));
    });
}

#[test]
fn connections_outlast_every_kind_of_takeover() {
    outlast_takeovers("hosts = { entry = 'routed', move_s = 1 }");
}

#[test]
fn so_they_do_at_a_floating_address() {
    outlast_takeovers("floating_address = true");
}

/// With so long a round trip, each crash finds updates that have left and are not acknowledged.
fn crashes() -> String {
    let rate = "phases = [{ until_s = 8, rate_per_s = 60 }]\nduration_s = 8";
    [KILLS, rate, &HUBS.replace("rtt_ms = 30", "rtt_ms = 150")].join("\n")
}

#[test]
fn an_update_that_is_sent_again_with_other_bytes_is_caught() {
    let (switches, by) = ("remake_differently,ignore_tags", Measure::ConflictingSegments);
    caught(Level::FOUR, switches, &crashes(), by, "used twice");
}

#[test]
fn its_tag_keeps_such_an_update_from_being_sent() {
    isolated(|| assert_safe(&run_with(Level::FOUR, "remake_differently", &crashes())));
}
