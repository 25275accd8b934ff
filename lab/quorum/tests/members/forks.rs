//! Disks with different histories: none is overwritten, and only an override decides between them.

use picket_consensus::{Damage, Order};
use picket_kv::{MemberId, Response, Waiting};
use picket_quorum::{Disk, Stop, ms};

use crate::fixture::{FOR_GOOD, Store, in_every_order, put};

fn write(store: &mut Store, through: MemberId, count: usize, value: &str) {
    store.commits_within(through, ms(1_000));
    for _ in 0..count {
        assert_eq!(store.write(through, put("key", value)), Response::Committed);
    }
    store.wait(ms(20));
}

fn stop_all(store: &mut Store) {
    for id in MemberId::ALL {
        store.quorum.stop(id, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    }
}

fn start_all(store: &mut Store) {
    MemberId::ALL.into_iter().for_each(|id| store.quorum.restart(id));
}

/// Old disks are put on all hosts and run into later terms. Then the `newest` get theirs back.
fn fork(store: &mut Store, newest: &[MemberId], old_writes: usize) {
    let any = MemberId::ALL[0];
    let old = MemberId::ALL.map(|id| store.quorum.back_up(id));
    write(store, any, 30, "newest");
    stop_all(store);
    let backups: Vec<_> = newest.iter().map(|id| store.quorum.back_up(*id)).collect();
    store.quorum.expect_loss();
    old.into_iter().for_each(|backup| store.quorum.put_back(backup));
    start_all(store);
    write(store, any, old_writes, "old");
    stop_all(store);
    backups.into_iter().for_each(|backup| store.quorum.put_back(backup));
    start_all(store);
    store.wait(ms(1_000));
}

#[test]
fn one_old_disk_does_not_displace_the_two_newest() {
    in_every_order(|store, [old, a, b]| {
        fork(store, &[a, b], 5);
        assert_eq!(store.quorum.damage, []);
        assert_eq!(store.time_to_commit(old, ms(500)), None);
        assert!(store.quorum.status(a).unwrap().differs_from.contains(&old));

        store.quorum.stop(old, Stop::PowerLoss, Disk::Wiped, ms(0));
        store.heals();
        assert_eq!(store.value(old, "key").unwrap(), "newest");
    });
}

#[test]
fn two_old_disks_do_not_outvote_the_newest() {
    in_every_order(|store, [newest, a, b]| {
        fork(store, &[newest], 5);
        assert_eq!(store.quorum.damage, []);

        for old in [a, b] {
            store.quorum.stop_regardless(old, Stop::PowerLoss, Disk::Wiped, FOR_GOOD);
        }
        store.quorum.stop(newest, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        start_all(store);
        store.waits(newest, Waiting::DataMissing);
        for id in [newest, a] {
            store.quorum.order(id, Order::AcceptDataLoss).unwrap();
        }
        store.heals();
        assert_eq!(store.value(a, "key").unwrap(), "newest");
    });
}

#[test]
#[should_panic(expected = "known bug ops 7")]
fn an_old_store_that_has_outgrown_the_newest_disk_does_not_overwrite_it() {
    let store = &mut Store::new(0, |settings| {
        (settings.kept_log_bytes, settings.save_every_bytes) = (500, 500);
    });
    fork(store, &[MemberId::ALL[0]], 100);
    let is_kept = !store.quorum.is_healthy() || !store.quorum.damage.is_empty();
    assert!(is_kept, "known bug ops 7");
}

#[test]
fn writes_that_were_given_up_are_set_aside_before_an_image_replaces_them() {
    let [missing, wiped, lagging] = MemberId::ALL;
    for seed in 0..8 {
        let store = &mut Store::new(seed, |settings| settings.kept_log_bytes = 500);
        store.quorum.stop(lagging, Stop::Crash, Disk::Sound, FOR_GOOD);
        write(store, missing, 2, "given up");
        store.quorum.stop(missing, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.quorum.stop(wiped, Stop::PowerLoss, Disk::Wiped, ms(0));
        store.quorum.restart(lagging);
        store.waits(wiped, Waiting::Unvouched { missing });
        store.quorum.expect_loss();
        store.quorum.order(wiped, Order::AcceptDataLoss).unwrap();
        write(store, lagging, 50, "later");
        store.quorum.restart(missing);
        store.heals();
        assert_eq!(store.quorum.damage, [(missing, Damage::Forked)]);
    }
}

#[test]
fn founding_a_wiped_disk_does_not_hide_its_loss() {
    for disks in [[Disk::Founded, Disk::Wiped], [Disk::Founded; 2]] {
        in_every_order(|store, [lagging, a, b]| {
            store.quorum.stop(lagging, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
            write(store, a, 1, "confirmed");
            for (id, disk) in [a, b].into_iter().zip(disks) {
                store.quorum.stop_regardless(id, Stop::PowerLoss, disk, ms(0));
            }
            store.waits(a, Waiting::Unvouched { missing: lagging });
            assert!(store.quorum.order(a, Order::DiskNotRestored).is_err());
            store.quorum.restart(lagging);
            store.waits(lagging, Waiting::DataMissing);
        });
    }
}
