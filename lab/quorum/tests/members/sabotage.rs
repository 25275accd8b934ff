//! Each rule of the members', removed, fails a test. Run with `--features sabotage`.

use std::collections::BTreeSet;
use std::path::Path;
use std::process::Command;
use std::{env, fs};

use picket_kv::Members;

const LOST: &str = "not true that no write is lost";
const LED_TWICE: &str = "not true that no term is led twice";
const STUCK: &str = "not true that the store resumes";
const HIDDEN: &str = "not true that no loss is hidden";
const BOTH_COPIES: &str =
    "model::doubt::one_copy_of_a_write_goes_back_under_its_parent_and_the_other_without";
const FORKS: &str =
    "model::forks::no_image_replaces_a_write_that_it_lacks_and_none_is_refused_without_cause";
const STORM: &str = "sabotage::storm";

/// Each fault, a test that it must fail, and what that test must then say.
macro_rules! caught {
    ($($fault:ident: $test:expr, $violation:expr;)*) => {
        const FAULTS: &[&str] = &[$(stringify!($fault)),*];
        $(#[test]
        fn $fault() {
            assert_caught(stringify!($fault), $test, $violation);
        })*
    };
}

caught! {
    answers_of_any_age: "model::five::the_copies_of_a_write_forget_in_turn_while_a_third_asks", LOST;
    any_author: "forks::old_disks_from_a_clean_stop_neither_overwrite_the_newest_nor_append_to_it", "panicked";
    any_promise_is_sure: "model::doubt::a_pact_after_both_copies_went_back", HIDDEN;
    any_quorum_answers: "model::five::two_followers_are_put_back_around_a_write", LOST;
    disk_keeps_vote: "model::a_backup_with_a_vote_that_was_since_forgotten", LED_TWICE;
    five_before_hosts_know:
        "model::rosters::large::two_hosts_are_put_back_at_any_moments_once_there_are_five", LOST;
    forgotten_is_kept: FORKS, "it is overwritten";
    founding_hides_loss: "model::both_copies_of_a_write_are_emptied_or_founded_again", LOST;
    greeting_is_meeting: "model::five::a_dead_process_greets_a_member_that_has_answered_its_successor", LOST;
    image_overwrites_fork:
        "forks::writes_that_were_given_up_are_set_aside_before_an_image_replaces_them", "left: []";
    last_reign_tells:
        "model::forks::a_log_that_has_taken_another_historys_entries_is_not_overwritten", "it is overwritten";
    leader_decides_fork: "forks::one_old_disk_does_not_displace_the_two_newest", "Forked";
    led_before_commit:
        "model::rosters::a_host_that_has_worked_with_the_new_machine_is_put_back_and_meets_the_old_one", LOST;
    lowered_floor_is_sure: BOTH_COPIES, HIDDEN;
    majority_decides_fork: "forks::two_old_disks_do_not_outvote_the_newest", "Outvoted";
    minority_answers: "model::five::a_follower_is_put_back_while_a_message_is_late", LOST;
    no_asking_again: "model::a_floor_that_names_an_entry_that_is_gone", STUCK;
    no_asking_both: "model::a_follower_that_has_not_synced", LOST;
    no_count_of_losses: "waits::two_empty_disks_wait_and_three_are_no_store", "right: None";
    no_ending_sessions: "sessions::a_frame_of_a_replaced_session_does_not_count", "is heard";
    no_fence_first: "model::a_follower_that_has_not_synced", LOST;
    no_floor_for_standing: STORM, "commit";
    no_floor_for_votes: STORM, "commit";
    no_fork_check: "waits::a_host_that_returns_with_writes_that_were_given_up_is_rebuilt", "panicked";
    no_ignoring: "model::a_pact_and_two_power_losses", LOST;
    no_inherited_pact: "model::a_pact_and_two_power_losses", LOST;
    no_joint_roster:
        "model::rosters::arbiters_are_removed_around_an_election", LOST;
    no_letting_go: "model::a_pact_and_two_power_losses", LOST;
    no_notice: BOTH_COPIES, HIDDEN;
    no_raising_term: "model::an_election", LED_TWICE;
    no_record_checksum: STORM, "panicked";
    no_reign_is_kept:
        "forks::a_disk_of_0_5_0_is_kept_unless_its_keys_show_that_the_image_has_all_of_it", "it is overwritten";
    no_spending_vote: "model::an_election", LED_TWICE;
    no_tally: "reverts::a_reverted_machine_learns_so_from_one_that_has_heard_it_since", "a committed write";
    no_voiding_acks: STORM, "panicked";
    no_waiting_for_sync: STORM, "a quorum could";
    old_ack_counts: "model::five::a_follower_is_put_back_while_a_message_is_late", LOST;
    old_leader_leaves_no_gap:
        "doubt::a_leader_that_never_heard_0_5_0_sees_in_the_log_that_it_led", "the gap is hidden";
    old_machine_lets_go:
        "model::rosters::the_old_machine_comes_back_during_a_pact_with_the_new_one", LOST;
    old_notice_clears: "model::doubt::two_go_back_behind_a_leader_that_has_cleared_them_once", HIDDEN;
    old_vote_counts: "model::five::a_voter_is_put_back_during_an_election", LED_TWICE;
    one_witness_of_two: "model::five::pacts::one_is_made_at_any_moment_with_or_without_the_leader", LOST;
    operator_makes_sure: "doubt::an_operators_word_is_reported", "the loss is hidden";
    outdated_log_is_followed: "model::rosters::two_of_them_hear_of_the_arbiters_only_once_one_leads", LOST;
    outdated_log_leads: "model::rosters::two_of_them_hear_of_the_arbiters_only_once_one_leads", LOST;
    outdated_logs_give_floor:
        "model::rosters::three_hosts_that_know_of_the_arbiters_are_put_back_from_before_them", LOST;
    override_ends_pact: "waits::an_override_ends_no_pact", "a quorum could";
    pact_before_floor: "model::a_pact_at_any_moment", LOST;
    parent_forgets_pact: "model::a_pact_at_any_moment", LOST;
    parent_trusts_disk: "model::a_follower_that_has_not_synced", LOST;
    promise_passes_to_new_machine:
        "model::rosters::the_old_machine_makes_a_pact_with_a_process_that_never_met_the_new_one", LOST;
    promise_serves_twice: "model::five::pacts::a_second_restart_finds_the_first_promise", LOST;
    read_tag_reused:
        "requests::late_heartbeat_answers_do_not_let_a_deposed_leader_serve_a_read", "is stale";
    reign_is_kept_whole: FORKS, "it is overwritten";
    reigns_uncompared:
        "forks::old_disks_from_a_clean_stop_do_not_outvote_the_newest_after_a_slow_start", "Outvoted";
    retired_machine_answers:
        "model::rosters::a_replaced_host_comes_back_to_one_that_is_put_back_from_before", LOST;
    retired_machine_counts:
        "model::rosters::one_of_three_is_replaced_around_an_election_and_the_step_may_never_commit", LOST;
    roster_of_own_disk:
        "model::rosters::a_host_is_put_back_from_before_the_arbiters", LOST;
    signatures_unread: "forks::a_member_that_is_loading_appends_nothing_of_another_history", "it is overwritten";
    step_before_commit:
        "model::rosters::arbiters_are_removed_around_an_election", LOST;
    step_before_own_commit:
        "model::rosters::an_addition_is_undone_while_its_last_step_waits_in_another_log", LOST;
    successor_repeats_promise: "model::five::pacts::the_next_process_makes_the_same_one", LOST;
    sure_while_behind: BOTH_COPIES, HIDDEN;
    terms_tell: FORKS, "it is overwritten";
    unfit_pact:
        "model::rosters::a_pact_of_three_is_still_held_once_there_are_five", LOST;
    unmet_process_counts: "model::five::a_member_that_gave_a_floor_crashes_and_forgets_that_it_did", LOST;
    unripe_pact: "model::a_pact_at_any_moment", LOST;
    unsure_leader_counts: BOTH_COPIES, HIDDEN;
    unsure_supporter_counts: BOTH_COPIES, HIDDEN;
    unsure_vote_forgotten: "five::a_candidate_that_counted_an_unsure_vote_gives_notice", "the loss is hidden";
    vacant_seat_counts:
        "model::rosters::one_of_three_is_replaced_while_another_loses_power_at_any_step", STUCK;
    vote_outlives_session: "five::an_earlier_process_elects_nobody", "it is elected";
    whole_before_term: "model::a_term_that_only_two_disks_know", LED_TWICE;
    witnesses_of_two_pacts: "model::five::pacts::a_witness_never_hears_that_the_other_has_let_go", LOST;
}

/// The model shows that these rules are needed, and this that the members apply them.
#[test]
fn the_members_void_an_earlier_process_s_support() {
    assert_caught(
        "old_ack_counts",
        "five::an_earlier_process_helps_to_commit_nothing",
        "a quorum could",
    );
    assert_caught("old_vote_counts", "five::an_earlier_process_elects_nobody", "a quorum could");
}

/// Each fault needs a process of its own, because the switch is read once.
#[track_caller]
fn assert_caught(fault: &str, test: &str, violation: &str) {
    let mut tests = Command::new(env::current_exe().unwrap());
    tests.env("PICKET_SABOTAGE", fault).args([test, "--exact", "--include-ignored"]);
    let output = tests.output().unwrap();
    let verdict = String::from_utf8_lossy(&output.stdout);
    assert!(!output.status.success() && verdict.contains(violation), "{fault}: {verdict}");
}

/// The rarest fault that is left to this shows in about one seed of 150.
#[test]
#[ignore = "the other tests run it with a fault, which ends it early"]
fn storm() {
    (0..5_000).for_each(|seed| _ = picket_quorum::storm::run(seed, Members::THREE).unwrap());
}

#[test]
fn every_switch_is_listed() {
    let mut paths = vec![Path::new(env!("CARGO_MANIFEST_DIR")).join("../../crates/consensus/src")];
    let mut switches = BTreeSet::new();
    while let Some(path) = paths.pop() {
        if path.is_dir() {
            paths.extend(fs::read_dir(path).unwrap().map(|entry| entry.unwrap().path()));
        } else {
            let source = fs::read_to_string(path).unwrap();
            let uses = source.split("sabotaged(\"").skip(1);
            switches.extend(uses.map(|rest| rest.split('"').next().unwrap().to_owned()));
        }
    }
    assert_eq!(Vec::from_iter(switches), FAULTS);
}
