//! The simulation catches each deliberate fault. Run with `--features sabotage`.

use std::ops::Range;
use std::process::Command;

/// Each fault needs a process of its own, because the switch is read once.
fn first_violation(fault: &str, workload: &str, seeds: Range<u32>) -> Option<String> {
    let mut sim = Command::new(env!("CARGO_BIN_EXE_picket-sim"));
    sim.env("PICKET_SABOTAGE", fault).args([
        workload,
        &format!("--count={}", seeds.len()),
        &format!("--seed={}", seeds.start),
    ]);
    let output = sim.output().unwrap();
    (!output.status.success()).then(|| String::from_utf8_lossy(&output.stdout).into())
}

#[track_caller]
fn assert_caught(fault: &str, workload: &str, violation: &str) {
    let verdict = first_violation(fault, workload, 0..200).expect("the fault went unnoticed");
    assert!(verdict.contains(violation), "{fault}: {verdict}");
}

#[test]
fn a_write_with_no_fence_breaks_the_log() {
    assert_caught("no_fence", "counters", "BrokenLog");
}

#[test]
fn output_released_before_its_commit_is_seen() {
    assert_caught("release_before_commit", "counters", "Uncommitted");
}

#[test]
fn writes_that_overlap_past_a_barrier_are_seen() {
    assert_caught("no_barrier", "counters", "Overlapped");
}

#[test]
fn a_holder_that_takes_an_early_write_for_a_fork_is_seen() {
    assert_caught("no_write_is_early", "counters", "FalseAlarm");
}

#[test]
fn resuming_one_batch_behind_is_seen() {
    assert_caught("resume_behind", "counters", "StaleResume");
}

#[test]
fn with_no_check_before_sending_a_superseded_instance_speaks() {
    assert_caught("no_send_check", "counters", "Superseded");
}

#[test]
fn with_no_kernel_timer_a_freeze_between_check_and_send_leaks() {
    assert_caught("no_kernel_timer", "counters", "Superseded");
}

#[test]
fn a_relay_that_goes_by_epochs_alone_is_seen() {
    assert_caught("no_permit_deadline", "zones", "Superseded");
}

#[test]
fn a_handover_that_recalls_no_permit_is_seen() {
    assert_caught("no_recall", "zones", "Superseded");
}

#[test]
fn a_takeover_that_overlooks_the_stores_doubt_is_seen() {
    assert_caught("doubt_unheeded", "together", "Undoubted");
}

#[test]
fn a_takeover_that_trusts_the_silence_of_0_5_0_is_seen() {
    assert_caught("gap_unheeded", "counters", "Undoubted");
}

#[test]
fn a_write_that_takes_a_later_notice_away_is_seen() {
    assert_caught("later_doubt_dispelled", "counters", "Undoubted");
}

#[test]
fn a_write_that_overlooks_a_notice_that_is_being_weighed_is_seen() {
    // It can also hide a doubt, which would end a run of all the seeds first.
    let verdict = |seed| first_violation("weighed_doubt_unheeded", "counters", seed..seed + 1);
    assert!((0..200).any(|seed| verdict(seed).is_some()), "the fault went unnoticed");
    let alarms = (0..2_000).filter_map(verdict).filter(|it| it.contains("FalseAlarm"));
    assert_eq!(alarms.take(10).count(), 10, "under one seed in 200 ends in the false alarm");
}

#[test]
fn a_start_that_trusts_the_pages_of_a_failed_sync_loses_a_write() {
    // It also loses votes and entries, and a run ends at whichever comes first.
    assert_caught("cache_is_trusted", "store", "Store(");
    let mut verdicts = (0..10)
        .filter_map(|run| first_violation("cache_is_trusted", "store", 200 * run..200 * (run + 1)));
    assert!(verdicts.any(|verdict| verdict.contains("lose a committed write")));
}

#[test]
fn a_halt_by_a_superseded_instance_is_seen() {
    assert_caught("any_proof_halts", "payments", "FalseAlarm");
}

#[test]
fn a_payment_forwarded_twice_is_seen() {
    assert_caught("forward_twice", "payments", "Peer");
}

#[test]
fn a_successor_that_repeats_a_preimage_is_seen() {
    // It takes about 30 seeds to meet one.
    let verdict =
        (0..1_000).find_map(|seed| first_violation("forget_revealed", "streams", seed..seed + 1));
    assert!(verdict.expect("the fault went unnoticed").contains("removed twice"));
}

#[test]
fn a_takeover_of_a_stopped_cluster_is_seen() {
    assert_caught("stop_unheeded", "stops", "RanWhileStopped");
}

#[test]
fn a_ticket_that_takes_a_notice_away_is_seen() {
    assert_caught("ticket_vouches", "stops", "Undoubted");
}

#[test]
fn a_partial_checkpoint_that_misses_a_change_is_seen() {
    // A later event may not fit the old image, which would end a run of all the seeds first.
    let verdict = |seed| first_violation("change_missed", "partial-payments", seed..seed + 1);
    assert!((0..200).filter_map(verdict).any(|verdict| verdict.contains("StaleResume")));
}

#[test]
fn trimming_a_checkpoint_that_is_kept_is_seen() {
    assert_caught("kept_trimmed", "partial", "no instance is active");
}
