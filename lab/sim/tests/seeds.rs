//! Thousands of seeds keep every promise. `make simulate` runs a million.

use picket_sim::{Coverage, Workload, run};

fn pass(workload: Workload, count: u64) -> Coverage {
    let coverage =
        run(workload, 0..count).unwrap_or_else(|failure| panic!("{workload:?}, {failure}"));
    // About one seed in 200 loses a disk before the new store's first election has reached all.
    let overrides = coverage.counts.get("overrides in a new store").copied().unwrap_or_default();
    assert!(overrides <= count / 50, "{workload:?} needed {overrides} overrides");
    coverage
}

#[test]
fn the_log_keeps_its_promises_and_the_runs_reach_its_rare_branches() {
    let coverage = pass(Workload::Counters, 6_000);
    for branch in [
        "batches turned down while renewals had room",
        "checkpoints",
        "connections dropped while offline",
        "halts cleared",
        "holders told of a successor",
        "kills by the kernel timer",
        "raised levels",
        "notices of doubt that a holder dispelled",
        "stops between the gate's check and the send",
        "stores restored from an old copy",
        "superseded sends under lying clocks",
        "takeovers after a handover or halt",
        "takeovers after a parent's release",
        "takeovers after silence",
        "takeovers from an ineligible holder",
        "watches that dropped events",
        "writes refused by the fence",
        "writes sent before the last had committed",
        "writes that arrived late or again",
    ] {
        assert!(coverage.counts.contains_key(branch), "no run reached: {branch}");
    }
}

#[test]
fn the_members_keep_every_write_alone_and_under_the_log() {
    for (workload, seeds) in [(Workload::Store, 5_000), (Workload::Together, 600)] {
        let coverage = pass(workload, seeds);
        let doubts = coverage.counts.contains_key("takeovers with only disks to go by");
        assert!(doubts || matches!(workload, Workload::Store));
        for branch in [
            "errors at open",
            "flipped bits",
            "hung syncs",
            "images sent to a member",
            "old disks",
            "starts from the end of a log",
            "starts from the pages of a failed sync",
            "stops that a witness could vouch for",
            "torn writes",
            "wiped disks",
        ] {
            assert!(coverage.counts.contains_key(branch), "no run reached: {branch}");
        }
    }
}

#[test]
fn members_that_keep_changing_keep_every_write() {
    let counts = pass(Workload::StoreChanging, 600).counts;
    assert!(counts["changes of members"] > 2_000);
    assert!(counts["retired machines that came back"] > 1_000);
    let forgetful =
        ["old disks", "wiped disks", "disks founded again", "flipped bits"].map(|it| counts[it]);
    assert!(counts["rosters spared"] * 30 <= forgetful.iter().sum(), "{counts:?}");
}

#[test]
fn the_seeds_that_once_failed_pass() {
    use Workload::{Store, StoreChanging, StoreLasting, StoreOfFive};
    for (workload, seed) in [
        (Store, 7_021_555),
        (StoreOfFive, 8_005_344),
        (StoreOfFive, 8_006_372),
        (StoreChanging, 7_009_714),
        (StoreChanging, 8_001_382),
        (StoreChanging, 8_075_417),
        (StoreLasting, 8_017_717),
    ] {
        picket_sim::run(workload, seed..seed + 1).unwrap();
    }
}

#[test]
fn a_sound_quorum_commits_beside_faults_that_never_heal() {
    pass(Workload::StoreLasting, 400);
}

#[test]
fn five_members_keep_every_write_and_go_on_without_any_two() {
    let alone = pass(Workload::StoreOfFive, 1_500);
    let together = pass(Workload::TogetherOfFive, 300);
    assert_eq!(alone.counts["storms on two members of five"], 3 * 750);
    assert!(alone.counts["stops that a witness could vouch for"] > 100);
    assert!(together.counts["takeovers with two machines lost"] > 50);
    assert!(together.counts["takeovers with only disks to go by"] > 20);
}

#[test]
fn every_payment_ends_once_and_as_its_payee_intended() {
    for workload in [Workload::Payments, Workload::Lifted] {
        let coverage = pass(workload, 300);
        assert!(coverage.counts["payments settled"] > 3_000);
        assert!(coverage.counts["payments sent by the node"] > 500);
        assert!(coverage.counts["parts received"] > 500);
        assert!(coverage.counts["takeovers after silence"] > 100);
        assert!(coverage.counts["turns that left work in line"] > 300);
    }
}

#[test]
fn successors_carry_connections_on_in_mid_exchange_and_every_payment_ends_once() {
    let counts = pass(Workload::Streams, 300).counts;
    assert!(counts["payments settled"] > 2_000);
    assert!(counts["connections carried on"] > 500);
    assert!(counts["messages that a peer sent again"] > 500);
    assert!(counts["streams inherited with output"] > 500);
    assert!(counts["streams inherited with input that had no effect yet"] > 10);
    assert!(counts["streams inherited with a preimage ahead"] > 0);
}

#[test]
fn splices_take_force_under_payments_and_takeovers_and_every_balance_is_right() {
    let counts = pass(Workload::Splices, 150).counts;
    assert!(counts["payments settled"] > 1_000);
    assert!(counts["splices of the node's mined"] > 100);
    assert!(counts["splices of a peer's mined"] > 100);
    assert!(counts["turns with HTLCs on a peer's unconfirmed splice"] > 100);
    assert!(counts["splices mined among several versions"] > 30);
    assert!(counts["connections carried on"] > 100);
}

#[test]
fn no_payment_is_forwarded_twice_among_siblings_or_after_a_limit_refused_it() {
    let counts = pass(Workload::Siblings, 200).counts;
    assert!(counts["forwards over a sibling"] > 300);
    assert!(counts["forwards refused"] > 300);
    assert!(counts["payments settled"] > 1_000);
}

#[test]
fn every_blinded_payment_ends_once_and_no_failure_gives_its_path_away() {
    let counts = pass(Workload::Blinded, 200).counts;
    assert!(counts["blinded payments settled"] > 300);
    assert!(counts["blinded payments failed"] > 300);
    assert!(counts["raised levels"] > 10);
}

#[test]
fn a_load_from_partial_checkpoints_gives_the_latest_state() {
    for (workload, seeds) in [(Workload::Partial, 1_000), (Workload::PartialPayments, 100)] {
        assert!(pass(workload, seeds).counts["partial checkpoints"] > 3 * seeds);
    }
}

#[test]
fn a_planned_stop_leaves_doubt_only_where_no_receipt_covers_the_power_loss() {
    let coverage = pass(Workload::Stops, 200);
    for branch in [
        "holders that died before they stopped",
        "power losses after a receipt was presented",
        "starts with no doubt",
        "starts with the receipt lost",
    ] {
        assert!(coverage.counts.contains_key(branch), "no run reached: {branch}");
    }
}

#[test]
fn no_relay_sends_for_a_superseded_instance_and_few_of_the_actives_packets_are_dropped() {
    let counts = pass(Workload::Zones, 2_000).counts;
    assert!(counts["superseded packets whose permits had run out"] > 1_000);
    assert!(counts["superseded packets dropped before their permits ran out"] > 1_000);
    assert!(counts["takeovers after a parent's release"] > 100);
    assert!(counts["takeovers after a handover or halt"] > 100);
    assert!(
        counts["packets that a relay sent"]
            > 10 * counts["packets of the active that a relay dropped"]
    );
}

#[test]
fn a_holder_that_paces_a_slow_store_is_not_taken_for_dead() {
    run(Workload::Counters, 423_042..423_043).unwrap();
}

#[test]
fn a_holder_whose_batch_finds_no_room_is_not_taken_for_dead() {
    run(Workload::Counters, 18_384..18_385).unwrap();
}

#[test]
fn a_swap_that_commits_ahead_of_a_notice_does_not_dispel_it() {
    run(Workload::Together, 2_695..2_696).unwrap();
}

#[test]
fn a_seed_replays_exactly() {
    for workload in [Workload::Counters, Workload::Payments, Workload::Together, Workload::Store] {
        assert_eq!(pass(workload, 10), pass(workload, 10));
        assert_ne!(pass(workload, 1).fingerprint, run(workload, 1..2).unwrap().fingerprint);
    }
}
