//! The cases in which the store waits, and the orders that end each wait.

use picket_consensus::{Damage, Order};
use picket_kv::{MemberId, Response, Waiting};
use picket_quorum::{Disk, Stop, ms};

use crate::fixture::{A_WHILE, FOR_GOOD, in_every_order, put};

#[test]
fn two_hosts_lost_at_once_wait_for_the_missing_one_or_an_operator() {
    in_every_order(|store, [missing, restarted, other]| {
        store.quorum.stop(missing, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.quorum.stop(restarted, Stop::PowerLoss, Disk::Sound, ms(0));
        store.waits(restarted, Waiting::Unvouched { missing });
        assert!(store.quorum.order(restarted, Order::WitnessIsOff).is_err());
        assert!(store.quorum.order(other, Order::DiskNotRestored).is_err());
        store.quorum.order(restarted, Order::DiskNotRestored).unwrap();
        store.commits_within(other, ms(300));
        store.quorum.restart(missing);
        store.heals();
    });
}

#[test]
fn nobody_can_assert_that_an_empty_disk_was_not_restored() {
    in_every_order(|store, [missing, wiped, _]| {
        store.quorum.stop(missing, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.quorum.stop(wiped, Stop::PowerLoss, Disk::Wiped, ms(0));
        store.waits(wiped, Waiting::Unvouched { missing });
        assert!(store.quorum.order(wiped, Order::DiskNotRestored).is_err());
    });
}

#[test]
fn a_host_that_was_cut_off_cannot_stand_in_for_a_lost_witness() {
    in_every_order(|store, [cut_off, witness, bound]| {
        store.quorum.cut_off(cut_off, A_WHILE + ms(100));
        store.wait(A_WHILE);
        store.quorum.stop(witness, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.waits(bound, Waiting::Pact { witness });
        store.quorum.order(bound, Order::WitnessIsOff).unwrap();
        store.commits_within(cut_off, ms(300));
    });
}

#[test]
fn a_parent_that_knows_of_a_write_keeps_its_member_from_going_on_without_it() {
    in_every_order(|store, [missing, wiped, lagging]| {
        store.quorum.stop(lagging, Stop::Crash, Disk::Sound, FOR_GOOD);
        store.commits_within(wiped, ms(300));
        store.wait(ms(20));
        store.quorum.stop(missing, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.quorum.stop(wiped, Stop::Crash, Disk::Wiped, ms(0));
        store.quorum.restart(lagging);
        store.waits(wiped, Waiting::DataMissing);
        store.quorum.restart(missing);
        store.heals();
    });
}

#[test]
fn two_empty_disks_wait_and_three_are_no_store() {
    in_every_order(|store, [a, b, c]| {
        for id in [a, b] {
            store.quorum.stop_regardless(id, Stop::PowerLoss, Disk::Wiped, ms(0));
        }
        store.waits(a, Waiting::DataMissing);
        store.quorum.order(a, Order::AcceptDataLoss).unwrap();
        store.heals();

        for id in [a, b, c] {
            store.quorum.stop_regardless(id, Stop::PowerLoss, Disk::Wiped, ms(0));
        }
        store.waits(a, Waiting::NotFounded);
        assert!(store.quorum.order(a, Order::AcceptDataLoss).is_err());
    });
}

#[test]
fn a_host_that_returns_with_writes_that_were_given_up_is_rebuilt() {
    for lost_writes in [2, 30] {
        in_every_order(|store, [missing, wiped, lagging]| {
            store.quorum.stop(lagging, Stop::Crash, Disk::Sound, FOR_GOOD);
            store.commits_within(missing, ms(300));
            for _ in 0..lost_writes {
                assert_eq!(store.write(missing, put("key", "lost")), Response::Committed);
            }
            store.wait(ms(20));
            store.quorum.stop(missing, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
            store.quorum.stop(wiped, Stop::PowerLoss, Disk::Wiped, ms(0));
            store.quorum.restart(lagging);
            store.waits(wiped, Waiting::Unvouched { missing });

            store.quorum.expect_loss();
            store.quorum.order(wiped, Order::AcceptDataLoss).unwrap();
            store.commits_within(lagging, ms(300));
            store.quorum.restart(missing);
            store.heals();
            assert_eq!(store.quorum.damage, [(missing, Damage::Forked)]);
            assert_eq!(store.value(missing, "key"), None);
        });
    }
}

#[test]
fn an_override_ends_no_pact() {
    in_every_order(|store, [third, witness, bound]| {
        store.quorum.cut_off(third, A_WHILE + ms(100));
        store.wait(A_WHILE);
        store.quorum.cut_off(witness, ms(5_000));
        store.waits(bound, Waiting::Pact { witness });
        let outcome = store.quorum.order(bound, Order::AcceptDataLoss);
        store.time_to_commit(third, ms(500));

        // The witness still runs, and would vouch for a disk that lacks any such commit.
        store.quorum.cut_off(third, ms(3_000));
        store.quorum.stop(bound, Stop::PowerLoss, Disk::Wiped, ms(0));
        store.commits_within(witness, ms(2_500));
        store.heals();
        assert!(outcome.unwrap_err().contains("witness-is-off"));
    });
}

#[test]
fn no_order_is_taken_while_the_third_member_hears_the_missing_one() {
    in_every_order(|store, [missing, restarted, _]| {
        store.quorum.stall(missing, restarted, ms(4_000));
        store.quorum.stall(restarted, missing, ms(4_000));
        store.quorum.stop(restarted, Stop::PowerLoss, Disk::Sound, ms(0));
        store.waits(restarted, Waiting::Unvouched { missing });
        for order in [Order::DiskNotRestored, Order::WitnessIsOff, Order::AcceptDataLoss] {
            assert!(store.quorum.order(restarted, order).unwrap_err().contains("still runs"));
        }
        store.heals();
    });
}

/// No fix can pass this and lose no write: `journal/bugs/core-9.md`.
#[test]
#[should_panic(expected = "known bug core 9")]
fn two_hosts_go_on_whenever_they_are_up() {
    in_every_order(|store, [missing, restarted, other]| {
        store.quorum.stop(missing, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.quorum.stop(restarted, Stop::PowerLoss, Disk::Sound, ms(0));
        assert!(store.time_to_commit(other, ms(10_000)).is_some(), "known bug core 9");
    });
}

/// The same after a clean shutdown of all: `journal/bugs/curator-5.md`.
#[test]
#[should_panic(expected = "known bug curator 5")]
fn two_hosts_go_on_after_a_shutdown_from_which_the_third_cannot_start() {
    in_every_order(|store, [full, first, last]| {
        store.quorum.stop(full, Stop::Reboot, Disk::Sound, FOR_GOOD);
        for host in [first, last] {
            store.wait(ms(1_000));
            store.quorum.stop(host, Stop::Reboot, Disk::Sound, FOR_GOOD);
        }
        store.wait(ms(10_000));
        [first, last].into_iter().for_each(|host| store.quorum.restart(host));
        let goes_on = store.time_to_commit(last, ms(10_000)).is_some();
        store.quorum.restart(full);
        store.heals();
        assert!(goes_on, "known bug curator 5");
    });
}

/// Nor this: `journal/bugs/store-5.md`.
#[test]
#[should_panic(expected = "known bug store 5")]
fn the_wait_for_two_disks_ends_when_they_are_back() {
    in_every_order(|store, [a, b, other]| {
        let volumes = [a, b].map(|id| store.quorum.back_up(id));
        for id in [a, b] {
            store.quorum.stop_regardless(id, Stop::PowerLoss, Disk::Wiped, ms(0));
        }
        store.waits(a, Waiting::DataMissing);
        for (id, volume) in [a, b].into_iter().zip(volumes) {
            store.quorum.stop_regardless(id, Stop::Crash, Disk::Sound, FOR_GOOD);
            store.quorum.put_back(volume);
            store.quorum.restart(id);
        }
        assert!(store.time_to_commit(other, ms(10_000)).is_some(), "known bug store 5");
    });
}

#[test]
#[should_panic(expected = "known bug new-store-waits-for-an-override")]
fn a_new_store_outlasts_one_wiped_disk_beside_one_that_was_never_written() {
    let ([wiped, _, unwritten], mut quorum) =
        (MemberId::ALL, picket_quorum::Quorum::new(0, |_, _| {}));
    let founding = quorum.back_up(unwritten);
    quorum.hang_disk(unwritten, ms(1_000));
    quorum.run_until(ms(500)).unwrap();
    quorum.add_load(wiped);
    quorum.run_until(ms(600)).unwrap();
    assert_eq!(quorum.commits(), 1);
    quorum.stop(unwritten, Stop::PowerLoss, Disk::Sound, ms(500));
    // None of the writes that hung reaches its disk.
    quorum.put_back(founding);
    quorum.stop(wiped, Stop::PowerLoss, Disk::Wiped, ms(500));
    quorum.run_until(ms(5_000)).unwrap();
    assert!(quorum.is_healthy());
    assert!(!quorum.marks.contains_key("overrides"), "known bug new-store-waits-for-an-override");
}
