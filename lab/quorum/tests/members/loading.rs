//! Members that take part from the end of their log, while a slow disk is still being read.

use picket_consensus::lineage::Descent;
use picket_kv::{Freshness, MemberId, Members, Phase, Request, Response};
use picket_quorum::{Disk, Stop, ms};

use crate::fixture::{A_WHILE, FOR_GOOD, Store, in_every_order, put};

const LOAD: std::time::Duration = ms(15_000);

fn after_some_writes(test: impl Fn(&mut Store, [MemberId; 3])) {
    in_every_order(|store, ids| {
        (0..6).for_each(|_| store.commits_within(ids[0], ms(300)));
        store.wait(ms(100));
        test(store, ids);
    });
}

fn lose_power(store: &mut Store, id: MemberId) {
    store.quorum.slow_load(id, LOAD, 3);
    store.quorum.stop(id, Stop::PowerLoss, Disk::Sound, ms(0));
}

#[test]
fn a_member_that_the_quorum_needs_helps_to_commit_but_serves_nobody_and_is_not_whole() {
    after_some_writes(|store, [gone, loading, other]| {
        store.quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.wait(A_WHILE);
        lose_power(store, loading);
        store.commits_within(other, ms(2_000));
        assert_eq!(store.write(other, put("key", "new")), Response::Committed);
        let read = Request::Read("key".into().."kez".into(), Freshness::Local);
        assert_eq!(store.ask(loading, read), Response::Failed);
        assert_eq!(store.quorum.status(loading).unwrap().phase, Phase::Behind);
        store.wait(LOAD);
        assert_eq!(store.value(loading, "key").unwrap(), "new");
        store.quorum.restart(gone);
        store.heals();
    });
}

#[test]
fn two_that_are_loading_bring_the_third_a_write_that_it_missed() {
    after_some_writes(|store, [lagging, a, b]| {
        store.quorum.stop(lagging, Stop::Crash, Disk::Sound, FOR_GOOD);
        store.wait(ms(300));
        assert_eq!(store.write(a, put("key", "new")), Response::Committed);
        [a, b].into_iter().for_each(|id| lose_power(store, id));
        store.quorum.restart(lagging);
        store.commits_within(lagging, ms(500));
        assert_eq!(store.value(lagging, "key").unwrap(), "new");
        store.wait(LOAD);
        store.heals();
    });
}

#[test]
fn an_empty_disk_waits_for_an_image_until_its_leader_has_one() {
    after_some_writes(|store, [wiped, a, b]| {
        assert_eq!(store.write(a, put("key", "new")), Response::Committed);
        store.wait(ms(100));
        [a, b].into_iter().for_each(|id| lose_power(store, id));
        store.quorum.stop(wiped, Stop::PowerLoss, Disk::Wiped, ms(0));
        assert_eq!(store.time_to_commit(wiped, ms(1_000)), None);
        store.wait(LOAD);
        store.heals();
        assert_eq!(store.value(wiped, "key").unwrap(), "new");
    });
}

/// Whether a member that has missed more than the log keeps helps to commit soon after it returns.
fn stands_in_after_a_long_absence(load: std::time::Duration, is_upgraded_now: bool) -> bool {
    let store = &mut Store::new(0, |settings| {
        settings.kept_log_bytes = 500;
        if is_upgraded_now {
            settings.descent_by_keys = |_, _| Ok(Descent::Direct);
        }
    });
    let leader = store.leader();
    let [lagging, gone] = leader.others();
    (0..6).for_each(|_| store.commits_within(leader, ms(300)));
    store.wait(ms(100));
    store.quorum.stop(lagging, Stop::Reboot, Disk::Sound, FOR_GOOD);
    store.wait(A_WHILE);
    if is_upgraded_now {
        for id in [gone, leader] {
            store.quorum.stop(id, Stop::Crash, Disk::Sound, FOR_GOOD);
        }
        store.quorum.expect_loss();
        MemberId::ALL.into_iter().for_each(|id| store.quorum.age(id));
        [gone, leader].into_iter().for_each(|id| store.quorum.restart(id));
        store.wait(A_WHILE);
    }
    (0..200).for_each(|_| store.commits_within(leader, ms(300)));
    store.quorum.slow_load(lagging, load, 3);
    store.quorum.restart(lagging);
    store.wait(ms(5_000));
    store.quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    let stands_in = store.time_to_commit(leader, ms(2_000)).is_some();
    store.wait(load);
    store.commits_within(leader, ms(2_000));
    stands_in
}

#[test]
fn a_member_that_needs_an_image_helps_to_commit_once_it_has_read_its_disk() {
    for is_upgraded_now in [false, true] {
        assert!(stands_in_after_a_long_absence(ms(3_000), is_upgraded_now));
    }
}

#[test]
fn a_member_that_needs_an_image_helps_to_commit_while_it_reads_its_disk() {
    assert!(stands_in_after_a_long_absence(LOAD, false));
}

#[test]
#[should_panic(expected = "known bug vault 2")]
fn a_member_with_a_disk_of_0_5_0_that_needs_an_image_helps_to_commit_while_it_reads_its_disk() {
    assert!(stands_in_after_a_long_absence(LOAD, true), "known bug vault 2");
}

#[test]
fn a_member_that_is_loading_can_witness_a_goodbye() {
    after_some_writes(|store, [gone, loading, other]| {
        store.quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.quorum.slow_load(loading, ms(3_000), 3);
        store.quorum.stop(loading, Stop::Reboot, Disk::Sound, ms(0));
        store.wait(ms(1_200));
        store.commits_within(other, ms(300));
        store.quorum.stop(other, Stop::Reboot, Disk::Sound, ms(0));
        store.wait(ms(1_500));
        store.commits_within(other, ms(1_000));
    });
}

#[test]
fn a_member_that_is_loading_finishes_that_to_say_goodbye() {
    after_some_writes(|store, [gone, loading, other]| {
        store.quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.quorum.slow_load(loading, ms(1_200), 3);
        store.quorum.stop(loading, Stop::Crash, Disk::Sound, ms(0));
        store.wait(ms(200));
        store.quorum.stop(loading, Stop::Reboot, Disk::Sound, ms(0));
        store.wait(ms(2_500));
        store.commits_within(other, ms(1_000));
    });
}

/// With one host gone, the others lose power in turn, and the first again after `pause`.
fn goes_on_after_three_power_losses(pause: std::time::Duration) -> bool {
    let store = &mut Store::new(0, |_| {});
    let other = store.leader();
    let [gone, loading] = other.others();
    (0..6).for_each(|_| store.commits_within(other, ms(300)));
    store.quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    store.wait(A_WHILE);
    lose_power(store, loading);
    store.commits_within(other, ms(2_000));
    store.quorum.stop(other, Stop::PowerLoss, Disk::Sound, ms(0));
    store.commits_within(other, ms(5_000));
    store.wait(pause);
    lose_power(store, loading);
    store.time_to_commit(other, LOAD * 2).is_some()
}

#[test]
fn a_member_that_has_read_its_disk_repeats_its_promise_to_a_new_witness() {
    assert!(goes_on_after_three_power_losses(LOAD));
}

#[test]
fn a_member_that_reads_its_disk_repeats_its_promise_to_a_new_witness() {
    assert!(goes_on_after_three_power_losses(ms(1_000)));
}

#[test]
fn a_host_hurries_to_load_unless_another_host_has_the_state() {
    let [loading, second, third] = MemberId::ALL;
    let store = &mut Store::new(0, |settings| settings.members = Members::FIVE);
    (0..6).for_each(|_| store.commits_within(loading, ms(300)));
    lose_power(store, loading);
    for (lost, is_awaited) in [(second, false), (third, true)] {
        store.quorum.stop(lost, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.wait(ms(1_000));
        assert_eq!(store.quorum.is_state_awaited(loading), is_awaited);
    }
}
