//! The restarts after which the store goes on by itself.

use picket_kv::{MemberId, Response};
use picket_quorum::{Disk, Quorum, Stop, ms};

use crate::fixture::{A_WHILE, FOR_GOOD, Store, in_every_order, put};

const DISKS: [Disk; 3] = [Disk::Sound, Disk::Old, Disk::Wiped];

#[test]
fn all_three_restart_and_one_disk_has_forgotten() {
    for disk in DISKS {
        in_every_order(|store, [a, b, c]| {
            for (id, disk) in [(a, disk), (b, Disk::Sound), (c, Disk::Sound)] {
                store.quorum.stop(id, Stop::PowerLoss, disk, ms(0));
            }
            store.commits_within(a, ms(300));
            store.heals();
        });
    }
}

#[test]
fn with_one_host_just_gone_a_second_reboots_on_its_goodbye() {
    for disk in DISKS {
        in_every_order(|store, [gone, rebooted, witness]| {
            store.quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
            store.quorum.stop(rebooted, Stop::Reboot, disk, FOR_GOOD);
            store.wait(A_WHILE);
            store.quorum.restart(rebooted);
            store.commits_within(witness, ms(300));
        });
    }
}

#[test]
fn with_one_host_just_gone_a_second_member_crashes_and_its_parent_vouches() {
    in_every_order(|store, [gone, crashed, other]| {
        store.quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.quorum.stop(crashed, Stop::Crash, Disk::Wiped, ms(0));
        store.commits_within(other, ms(400));
    });
}

#[test]
fn with_one_host_long_gone_the_other_two_lose_power_in_turn() {
    in_every_order(|store, [gone, a, b]| {
        store.quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.wait(A_WHILE);
        for (id, disk) in [a, b, b, a, b, a].into_iter().zip(DISKS.into_iter().cycle()) {
            store.quorum.stop(id, Stop::PowerLoss, disk, ms(1_100));
            store.wait(ms(1_100));
            store.commits_within(id, ms(300));
            store.wait(ms(150));
        }
        store.quorum.restart(gone);
        store.heals();
    });
}

#[test]
fn a_rolling_reboot_pauses_writes_only_for_a_moment() {
    in_every_order(|store, order| {
        for id in order {
            store.quorum.stop(id, Stop::Reboot, Disk::Sound, ms(500));
            for _ in 0..30 {
                store.commits_within(id.others()[0], ms(50));
            }
            store.heals();
        }
    });
}

#[test]
fn by_default_a_pact_is_in_force_after_a_minute() {
    let mut quorum = Quorum::new(1, |_, _| {});
    let [gone, a, b] = MemberId::ALL;
    quorum.run_until(ms(500)).unwrap();
    quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    quorum.run_until(ms(60_000)).unwrap();
    assert_eq!([a, b].map(|id| quorum.status(id).unwrap().vouches_for), [[b], [a]]);
}

#[test]
fn a_goodbye_binds_its_member_only_until_it_is_whole_again() {
    in_every_order(|store, [cut_off, rebooted, witness]| {
        store.quorum.cut_off(cut_off, ms(1_500));
        store.quorum.stop(rebooted, Stop::Reboot, Disk::Sound, ms(300));
        store.wait(ms(1_200));
        store.quorum.stop(witness, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.commits_within(rebooted, ms(600));
    });
}

/// The write commits on the followers' disks, so the leader's parent knows nothing of it.
#[test]
fn a_witness_that_crashed_as_leader_vouches_only_once_it_has_what_it_committed() {
    in_every_order(|store, _| {
        let witness = store.leader();
        let [leaving, third] = witness.others();
        store.quorum.slow_disk(witness, ms(400), ms(100));
        store.quorum.stall(third, leaving, ms(100));
        store.wait(ms(1));
        store.quorum.stop(leaving, Stop::Reboot, Disk::Wiped, ms(0));
        while store.quorum.status(leaving).unwrap().pact_with.is_none() {
            store.wait(ms(1) / 20);
        }
        assert_eq!(store.write(witness, put("key", "kept")), Response::Committed);
        store.quorum.cut_off(third, A_WHILE);
        store.quorum.stop(witness, Stop::Crash, Disk::Sound, ms(0));
        store.wait(A_WHILE);
        store.heals();
        assert_eq!(store.value(witness, "key").unwrap(), "kept");
    });
}

#[test]
fn a_pact_outlasts_a_crash_of_both_its_members() {
    in_every_order(|store, [gone, a, b]| {
        store.quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.wait(A_WHILE);
        [a, b].into_iter().for_each(|id| store.quorum.stop(id, Stop::Crash, Disk::Sound, ms(0)));
        store.commits_within(a, ms(300));
        store.wait(ms(500));
        store.quorum.stop(b, Stop::PowerLoss, Disk::Sound, ms(0));
        store.commits_within(a, ms(2_000));
        store.quorum.restart(gone);
        store.heals();
    });
}

#[test]
fn an_image_that_comes_while_another_is_being_synced_is_taken_straight_afterwards() {
    for seed in 0..12 {
        let store = &mut Store::new(seed, |settings| settings.kept_log_bytes = 500);
        let leader = store.leader();
        let [slow, gone] = leader.others();
        store.quorum.hang_disk(slow, ms(2_000));
        for _ in 0..2 {
            store.quorum.hang_up_on(slow, ms(600));
            (0..30).for_each(|_| store.commits_within(leader, ms(10)));
            store.wait(ms(500));
        }
        let images = |store: &Store| store.quorum.marks["images sent to a member"];
        let before = images(store);
        store.quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.commits_within(leader, ms(1_000));
        assert_eq!(images(store), before + 1);
    }
}

#[test]
fn a_goodbye_passes_over_a_member_whose_disk_hangs() {
    in_every_order(|store, [hung, rebooted, sound]| {
        store.quorum.hang_disk(hung, FOR_GOOD);
        store.commits_within(sound, ms(7_000));
        store.wait(A_WHILE);
        store.quorum.stop(rebooted, Stop::Reboot, Disk::Sound, FOR_GOOD);
        store.wait(A_WHILE);
        store.quorum.stop(hung, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.quorum.restart(rebooted);
        store.commits_within(sound, ms(1_000));
    });
}
