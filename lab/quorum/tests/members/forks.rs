//! Disks with different histories: none is overwritten, and only an override decides between them.

use picket_consensus::lineage::{Descent, REIGNS_KEPT};
use picket_consensus::{Damage, Image, Order};
use picket_kv::{Freshness, MemberId, Request, Response, Waiting};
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
    fork_and(store, newest, old_writes, |_| ());
}

fn fork_and(
    store: &mut Store,
    newest: &[MemberId],
    old_writes: usize,
    before_last_start: impl FnOnce(&mut Store),
) {
    let any = MemberId::ALL[0];
    let old = MemberId::ALL.map(|id| store.quorum.back_up(id));
    start_all(store);
    write(store, any, 30, "newest");
    stop_all(store);
    let backups: Vec<_> = newest.iter().map(|id| store.quorum.back_up(*id)).collect();
    store.quorum.expect_loss();
    old.into_iter().for_each(|backup| store.quorum.put_back(backup));
    start_all(store);
    write(store, any, old_writes, "old");
    stop_all(store);
    backups.into_iter().for_each(|backup| store.quorum.put_back(backup));
    before_last_start(store);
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

fn with_a_short_log(seed: u64) -> Store {
    Store::new(seed, |settings| (settings.kept_log_bytes, settings.save_every_bytes) = (500, 2_000))
}

/// It has stopped, and has its own last write.
#[track_caller]
fn assert_kept(store: &mut Store, newest: MemberId) {
    assert_eq!(store.quorum.damage, []);
    let read = Request::Read("key".into().."kez".into(), Freshness::Local);
    let Response::Read { items, .. } = store.ask(newest, read) else { panic!("no state") };
    assert_eq!(items[0].value, "newest", "it is overwritten");
    assert!(!store.quorum.status(newest).unwrap().differs_from.is_empty());
}

#[test]
fn an_old_store_that_has_outgrown_the_newest_disk_does_not_overwrite_it() {
    for (seed, newest) in (0..12).zip(MemberId::ALL.into_iter().cycle()) {
        let store = &mut with_a_short_log(seed);
        // The last start of every other run reads that disk only after the image has come.
        let load = (seed % 2 == 1).then_some(ms(500));
        fork_and(store, &[newest], 100, |store| {
            load.inspect(|length| store.quorum.slow_load(newest, *length, 1));
        });
        assert_kept(store, newest);
    }
}

/// Both histories begin with an election in the same term, at the same index.
#[test]
fn old_disks_from_a_clean_stop_neither_overwrite_the_newest_nor_append_to_it() {
    for (seed, newest) in (0..12).zip(MemberId::ALL.into_iter().cycle()) {
        let store = &mut if seed < 6 { with_a_short_log(seed) } else { Store::new(seed, |_| ()) };
        stop_all(store);
        fork(store, &[newest], 100);
        assert_kept(store, newest);
    }
}

#[test]
fn a_member_that_is_loading_appends_nothing_of_another_history() {
    for (seed, newest) in (0..12).zip(MemberId::ALL.into_iter().cycle()) {
        let store = &mut Store::new(seed, |_| ());
        stop_all(store);
        fork_and(store, &[newest], 100, |store| store.quorum.slow_load(newest, ms(500), 3));
        assert_kept(store, newest);
    }
}

/// Stands for the node's takeover records.
fn by_newest_value(later: &Image, earlier: &Image) -> Result<Descent, Damage> {
    let range = "key".into().."kez".into();
    let [later, earlier] = [later, earlier].map(|it| it.pairs(&range).next());
    let is_lost = earlier == Some(Ok(("key", b"newest"))) && later != earlier;
    Ok(if is_lost { Descent::Forked } else { Descent::Unknown })
}

#[test]
fn a_disk_of_0_5_0_is_kept_unless_its_keys_show_that_the_image_has_all_of_it() {
    let mut set_aside = 0;
    for (seed, newest) in (0..12).zip(MemberId::ALL.into_iter().cycle()) {
        let can_tell = seed % 2 == 0;
        let store = &mut Store::new(seed, |settings| {
            settings.kept_log_bytes = 500;
            if can_tell {
                settings.descent_by_keys = by_newest_value;
            }
        });
        fork_and(store, &[newest], 100, |store| {
            store.quorum.age(newest);
            store.quorum.slow_load(newest, ms(seed / 6 * 500), 3);
        });
        // A rival's append can stop it before any image comes.
        match can_tell || store.quorum.damage.is_empty() {
            true => assert_kept(store, newest),
            false => assert_eq!(store.quorum.damage, [(newest, Damage::Unproven)]),
        }
        set_aside += store.quorum.damage.len();
    }
    assert!(set_aside > 0);
}

/// By its reigns, the old store has kept all of the last one that both know.
#[test]
fn old_disks_that_0_5_0_has_led_since_do_not_overwrite_a_member_that_is_loading() {
    for (seed, newest) in (0..12).zip(MemberId::ALL.into_iter().cycle()) {
        let store = &mut Store::new(seed, |settings| {
            settings.kept_log_bytes = 5_000;
            settings.descent_by_keys = by_newest_value;
        });
        write(store, newest, 2, "shared");
        let shared = store.quorum.status(newest).unwrap().term;
        fork_and(store, &[newest], 400, |store| {
            for id in newest.others() {
                (shared + 1..shared + 10).for_each(|term| store.quorum.age_term(id, term));
            }
            store.quorum.slow_load(newest, ms(500), 3);
        });
        assert_kept(store, newest);
    }
}

#[test]
fn old_disks_from_a_clean_stop_do_not_append_to_a_disk_of_0_5_0() {
    for (seed, newest) in (0..12).zip(MemberId::ALL.into_iter().cycle()) {
        let store = &mut Store::new(seed, |_| ());
        stop_all(store);
        fork_and(store, &[newest], 100, |store| store.quorum.age(newest));
        assert_kept(store, newest);
    }
}

/// In the later runs the newest has read no write, so nothing tells it who made its entries.
#[test]
fn old_disks_from_a_clean_stop_do_not_outvote_the_newest_after_a_slow_start() {
    for (seed, newest) in (0..24).zip(MemberId::ALL.into_iter().cycle()) {
        let store = &mut Store::new(seed, |_| ());
        stop_all(store);
        fork_and(store, &[newest], if seed % 12 < 6 { 5 } else { 100 }, |store| {
            MemberId::ALL.into_iter().for_each(|id| store.quorum.slow_load(id, ms(500), 1_000));
            if seed >= 12 {
                store.quorum.slow_load(newest, ms(700), 0);
            }
        });
        store.wait(ms(2_000));
        assert_eq!(store.quorum.damage, []);
        assert!(!store.quorum.is_healthy());
    }
}

#[test]
fn a_member_that_has_missed_more_leaders_than_the_store_remembers_keeps_its_disk() {
    let [away, a, b] = MemberId::ALL;
    for (leaders, damage) in [(REIGNS_KEPT - 10, None), (REIGNS_KEPT + 10, Some(Damage::Unproven))]
    {
        let store = &mut with_a_short_log(0);
        store.quorum.expect_loss();
        write(store, away, 2, "before");
        store.quorum.stop(away, Stop::Crash, Disk::Sound, FOR_GOOD);
        for _ in 0..leaders {
            store.commits_within(a, ms(1_000));
            store.quorum.stop(store.leader(), Stop::Crash, Disk::Sound, ms(0));
            store.quorum.news.clear();
        }
        store.commits_within(b, ms(1_000));
        store.quorum.restart(away);
        store.heals();
        assert_eq!(store.quorum.damage, Vec::from_iter(damage.map(|it| (away, it))));
    }
}

#[test]
fn after_an_override_a_member_that_only_lagged_is_not_said_to_be_contradicted() {
    let [missing, wiped, other] = MemberId::ALL;
    let store = &mut with_a_short_log(0);
    store.quorum.stop(missing, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    write(store, other, 2, "kept");
    store.quorum.stop(wiped, Stop::PowerLoss, Disk::Wiped, ms(0));
    store.waits(wiped, Waiting::Unvouched { missing });
    store.quorum.order(wiped, Order::AcceptDataLoss).unwrap();
    write(store, other, 50, "later");
    store.quorum.restart(missing);
    store.heals();
    assert_eq!(store.quorum.damage, [(missing, Damage::Unproven)]);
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
