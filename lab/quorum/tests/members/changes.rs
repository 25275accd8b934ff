//! The members change while the store commits.

use picket_consensus::Order;
use picket_consensus::change::Refusal;
use picket_kv::{Change, MemberId, Members, Phase, Size, Waiting};
use picket_quorum::{Disk, Stop, ms};

use crate::doubt::takes_notice;
use crate::fixture::{A_WHILE, FOR_GOOD, Store, put};

const HOSTS: [MemberId; 3] = MemberId::ALL;

/// At level 2, and sure.
fn store(seed: u64, members: Members) -> Store {
    let mut store = Store::new(seed, |settings| settings.members = members);
    store.quorum.raise_level();
    assert!(takes_notice(&mut store, HOSTS[0]));
    store.wait(ms(100));
    store
}

fn add(store: &Store) -> Change {
    Change::AddArbiters(MemberId::ARBITERS.map(|id| store.quorum.successor(id)))
}

fn replace(store: &Store, id: MemberId) -> Change {
    Change::Replace(store.quorum.successor(id))
}

/// A leader that is to go first passes the lead on.
fn begin(store: &mut Store, change: &Change) {
    let has_begun = (0..50).any(|_| {
        store.wait(ms(10));
        store.quorum.change(change).is_ok()
    });
    assert!(has_begun, "{:?}", store.quorum.change(change));
}

fn finish(store: &mut Store, change: impl Fn(&Store) -> Change) {
    begin(store, &change(store));
    store.heals();
}

#[test]
fn a_store_of_three_grows_to_survive_two_and_shrinks_to_do_without_the_arbiters() {
    let ([a, b, c], store) = (HOSTS, &mut store(0, Members::THREE));
    let backups = [a, b].map(|id| store.quorum.back_up(id));
    finish(store, add);
    [a, b].into_iter().for_each(|id| store.quorum.stop(id, Stop::PowerLoss, Disk::Old, ms(900)));
    backups.into_iter().for_each(|backup| store.quorum.put_back(backup));
    store.commits_within(c, ms(400));
    store.heals();

    finish(store, |_| Change::RemoveArbiters);
    for id in MemberId::ARBITERS.into_iter().chain([a]) {
        store.quorum.stop(id, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    }
    store.commits_within(c, ms(400));
    assert!(!takes_notice(store, c));
}

#[test]
fn any_machine_is_replaced_dead_or_alive_with_no_pause_and_no_doubt() {
    for members in [Members::THREE, Members::FIVE] {
        let store = &mut store(1, members);
        for (id, is_dead) in members.iter().flat_map(|id| [(id, false), (id, true)]) {
            if is_dead {
                store.quorum.stop(id, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
                store.wait(A_WHILE);
            }
            begin(store, &replace(store, id));
            let other = members.without(id).iter().next().unwrap();
            store.commits_within(other, ms(30));
            store.heals();
            assert!(!takes_notice(store, other));
        }
    }
}

#[test]
#[should_panic(expected = "known bug listed-3")]
fn a_store_of_three_outlasts_a_failure_while_a_sound_host_is_replaced() {
    let store = &mut store(1, Members::THREE);
    let leader = store.leader();
    let [replaced, failing] = leader.others();
    begin(store, &replace(store, replaced));
    store.quorum.stop_regardless(failing, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    assert!(store.time_to_commit(leader, ms(10_000)).is_some(), "known bug listed-3");
}

#[test]
fn a_change_whose_leader_loses_power_at_any_moment_is_finished_or_never_began() {
    let mut outcomes = std::collections::BTreeSet::new();
    for (kind, after) in (0..3).flat_map(|kind| (0..24).map(move |it| (kind, ms(it * it) / 4))) {
        let members = [Members::THREE, Members::FIVE, Members::FIVE][kind];
        let store = &mut store(after.as_micros() as u64, members);
        let leader = store.leader();
        let other = Members::THREE.without(leader).iter().next().unwrap();
        begin(store, &[add(store), Change::RemoveArbiters, replace(store, other)][kind]);
        store.wait(after);
        store.quorum.stop(store.leader(), Stop::PowerLoss, Disk::Old, ms(500));
        store.heals();
        assert!(!takes_notice(store, other));
        outcomes.insert((kind, store.quorum.roster().voters.version));
    }
    let finished = [(0, 3), (1, 2), (2, 2)];
    assert_eq!(Vec::from_iter(outcomes.into_iter().filter(|it| it.1 > 0)), finished);
}

#[test]
fn a_step_that_reached_no_other_log_is_undone() {
    let store = &mut store(2, Members::THREE);
    let leader = store.leader();
    store.quorum.hang_up_on(leader, ms(1_000));
    assert_eq!(store.quorum.change(&add(store)), Err(Refusal::Needs(leader.others()[0])));
    store.heals();

    let leader = store.leader();
    store.quorum.cut_off(leader, ms(1_500));
    assert_eq!(store.quorum.change(&replace(store, leader.others()[0])), Ok(()));
    store.heals();
    assert_eq!(store.quorum.roster().voters.version, 0);
    // The first leader counts that seat again.
    store.quorum.stop(leader.others()[1], Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    store.commits_within(leader, ms(400));
}

#[test]
fn a_replaced_machine_makes_no_quorum_and_gives_no_floor() {
    let ([a, b, c], store) = (HOSTS, &mut store(3, Members::THREE));
    let backup = store.quorum.back_up(a);
    finish(store, |it| replace(it, c));
    store.quorum.bring_back(c, FOR_GOOD);
    assert_eq!(store.time_to_commit(c, ms(1_500)), None);
    store.quorum.stop(a, Stop::PowerLoss, Disk::Old, ms(100));
    store.quorum.put_back(backup);
    assert_eq!(store.time_to_commit(b, A_WHILE), None);
    store.quorum.stop(b, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    store.waits(a, Waiting::RosterMissing);
}

#[test]
fn a_member_that_has_read_only_the_end_of_its_log_knows_that_there_are_five() {
    let ([a, b, c], store) = (HOSTS, &mut store(4, Members::THREE));
    finish(store, add);
    let term = store.quorum.status(a).unwrap().term;
    for id in MemberId::ARBITERS.into_iter().chain([c]) {
        store.quorum.stop(id, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    }
    for id in [a, b] {
        store.quorum.slow_load(id, FOR_GOOD, 0);
        store.quorum.stop(id, Stop::Crash, Disk::Sound, ms(10));
    }
    store.wait(A_WHILE);
    assert_eq!(store.quorum.status(a).unwrap().term, term, "two hosts held an election");
}

#[test]
fn a_change_that_is_premature_outdated_or_risky_is_refused() {
    let three = &mut Store::new(5, |_| {});
    assert_eq!(three.quorum.change(&add(three)), Err(Refusal::Level));
    let three = &mut store(5, Members::THREE);
    assert_eq!(three.quorum.change(&Change::RemoveArbiters), Err(Refusal::Outdated));
    let [away, other] = three.leader().others();
    let once = replace(three, other);
    finish(three, |_| once.clone());
    assert_eq!(three.quorum.change(&once), Err(Refusal::Outdated));
    three.quorum.stop(away, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    three.wait(ms(500));
    for change in [add(three), replace(three, other)] {
        assert_eq!(three.quorum.change(&change), Err(Refusal::Needs(away)));
    }

    let five = &mut store(5, Members::FIVE);
    five.quorum.stop(away, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    five.wait(ms(500));
    assert_eq!(five.quorum.change(&Change::RemoveArbiters), Err(Refusal::Needs(away)));
}

#[test]
fn arbiters_that_never_come_have_no_vote_and_can_be_removed() {
    let store = &mut store(6, Members::THREE);
    store.quorum.cut_off(MemberId::ARBITERS[1], FOR_GOOD);
    begin(store, &add(store));
    store.wait(A_WHILE);
    assert_eq!(store.quorum.roster().voters.size, Size::Three);
    finish(store, |_| Change::RemoveArbiters);
    assert_eq!(store.quorum.members(), Members::THREE);
}

/// The arbiters are out of reach for `A_WHILE` and a second more.
fn put_back_from_before_the_arbiters(with_settings: bool) -> Store {
    let mut store = store(7, Members::THREE);
    let backups = HOSTS.map(|id| store.quorum.back_up(id));
    finish(&mut store, add);
    store.write(HOSTS[0], put("key", "new"));
    store.wait(ms(100));
    if with_settings {
        store.quorum.expect_loss();
    }
    MemberId::ARBITERS.into_iter().for_each(|id| store.quorum.cut_off(id, A_WHILE + ms(1_000)));
    for id in HOSTS {
        store.quorum.stop_regardless(id, Stop::PowerLoss, Disk::Old, ms(100));
    }
    HOSTS.into_iter().filter(|_| with_settings).for_each(|id| store.quorum.forget_roster(id));
    backups.into_iter().for_each(|backup| store.quorum.put_back(backup));
    store.wait(A_WHILE);
    store
}

#[test]
fn three_hosts_from_before_the_arbiters_wait_for_them() {
    let store = &mut put_back_from_before_the_arbiters(false);
    for id in HOSTS {
        let status = store.quorum.status(id).unwrap();
        assert_eq!((status.phase, status.waiting), (Phase::Asking, Some(Waiting::RosterMissing)));
        assert!(store.quorum.order(id, Order::AcceptDataLoss).is_err());
    }
    store.heals();
    assert_eq!(store.value(HOSTS[1], "key").unwrap(), "new");
}

#[test]
fn with_their_settings_put_back_too_they_stop_once_an_arbiter_is_heard() {
    let store = &mut put_back_from_before_the_arbiters(true);
    store.wait(A_WHILE);
    HOSTS.into_iter().for_each(|id| store.waits(id, Waiting::RosterMissing));
}

#[test]
#[should_panic(expected = "known bug former-members-run-again")]
fn they_also_wait_until_then() {
    let store = put_back_from_before_the_arbiters(true);
    let has_resumed = |id| store.quorum.status(id).unwrap().phase == Phase::Whole;
    assert!(!HOSTS.into_iter().any(has_resumed), "known bug former-members-run-again");
}

#[test]
fn two_replaced_machines_give_no_floor_although_one_was_wiped() {
    let ([a, b, c], store) = (HOSTS, &mut store(8, Members::THREE));
    let backup = store.quorum.back_up(a);
    [c, b].into_iter().for_each(|id| finish(store, |it| replace(it, id)));
    store.quorum.stop_regardless(a, Stop::PowerLoss, Disk::Old, ms(500));
    store.quorum.put_back(backup);
    [c, b].into_iter().for_each(|id| store.quorum.bring_back(id, FOR_GOOD));
    store.quorum.stop_regardless(b, Stop::PowerLoss, Disk::Wiped, ms(100));
    store.wait(A_WHILE);
    let phase = store.quorum.status(a).unwrap().phase;
    assert_eq!(phase, Phase::Asking);
}

#[test]
#[should_panic(expected = "known bug former-members-run-again")]
fn nor_do_they_if_the_host_that_stayed_has_lost_its_settings_too() {
    let ([a, b, c], store) = (HOSTS, &mut store(8, Members::THREE));
    let backups = HOSTS.map(|id| store.quorum.back_up(id));
    [c, b].into_iter().for_each(|id| finish(store, |it| replace(it, id)));
    [c, b].into_iter().for_each(|id| store.quorum.bring_back(id, FOR_GOOD));
    store.quorum.expect_loss();
    for (id, backup) in HOSTS.into_iter().zip(backups) {
        store.quorum.stop_regardless(id, Stop::PowerLoss, Disk::Old, ms(500));
        store.quorum.put_back(backup);
        store.quorum.forget_roster(id);
    }
    store.wait(A_WHILE);
    assert_eq!(
        store.quorum.status(a).unwrap().phase,
        Phase::Asking,
        "known bug former-members-run-again"
    );
}

#[test]
fn a_change_that_would_rest_on_a_stalled_disk_is_refused() {
    for (members, is_leaders) in
        [Members::THREE, Members::FIVE].map(|it| [(it, false), (it, true)]).concat()
    {
        let store = &mut store(3, members);
        let leader = store.leader();
        let stalled = HOSTS.into_iter().max_by_key(|id| (*id == leader) == is_leaders).unwrap();
        store.quorum.hang_disk(stalled, FOR_GOOD);
        store.commits_within(leader, ms(50));
        store.wait(ms(1_500));
        let other = stalled.others()[0];
        let change =
            if members == Members::FIVE { Change::RemoveArbiters } else { replace(store, other) };
        assert_eq!(store.quorum.change(&change), Err(Refusal::Needs(stalled)));
        // The stalled machine itself can go.
        begin(store, &replace(store, stalled));
        store.commits_within(other, ms(300));
    }
}

#[test]
fn the_only_member_that_both_others_hear_is_not_replaced() {
    let store = &mut store(4, Members::THREE);
    let leader = store.leader();
    let [a, b] = leader.others();
    store.quorum.stall(a, b, FOR_GOOD);
    store.wait(A_WHILE);
    assert_eq!(store.quorum.change(&replace(store, leader)), Err(Refusal::Needs(a)));
}
