//! A store of five members goes on through any two failures, and stops safely at three.

use picket_consensus::doubt::{Doubts, Word};
use picket_consensus::recovery::Recovery;
use picket_consensus::{Damage, LogId, Memory, Order};
use picket_kv::{MemberId, Members, Phase, Request, Response, Waiting};
use picket_quorum::{Disk, Stop, ms};

use crate::doubt::takes_notice;
use crate::fixture::{A_WHILE, FOR_GOOD, Store, put};

/// Runs `test` with each ordered pair of members in the first two roles, on a store that is sure.
fn with_every_pair(test: impl Fn(&mut Store, [MemberId; 5])) {
    let all = Members::FIVE;
    let pairs = all.iter().flat_map(|a| all.without(a).iter().map(move |b| [a, b]));
    for (seed, [a, b]) in (0..).zip(pairs) {
        let store = &mut Store::new(seed, |settings| settings.members = all);
        assert!(takes_notice(store, a), "only disks speak for a new store");
        let roles = Vec::from_iter([a, b].into_iter().chain(all.without(a).without(b).iter()));
        test(store, roles.try_into().unwrap());
    }
}

/// The same with the leader in the first role.
fn with_leader_first(test: impl Fn(&mut Store, [MemberId; 5])) {
    with_every_pair(|store, mut roles| {
        roles.sort_by_key(|id| *id != store.leader());
        test(store, roles);
    });
}

fn switch_off<const N: usize>(store: &mut Store, ids: [MemberId; N]) {
    ids.into_iter().for_each(|id| store.quorum.stop(id, Stop::PowerLoss, Disk::Sound, FOR_GOOD));
}

fn cut(store: &mut Store, id: MemberId, from: &[MemberId], length_ms: u64) {
    for peer in from {
        store.quorum.stall(id, *peer, ms(length_ms));
        store.quorum.stall(*peer, id, ms(length_ms));
    }
}

fn phase(store: &Store, id: MemberId) -> Phase {
    store.quorum.status(id).unwrap().phase
}

#[test]
fn any_two_restart_together_on_any_disks_with_no_loss_and_no_doubt() {
    with_every_pair(|store, [a, b, through, ..]| {
        for how in [Stop::PowerLoss, Stop::Reboot, Stop::Crash] {
            for disk in [Disk::Sound, Disk::Old, Disk::Wiped, Disk::Founded] {
                [a, b].into_iter().for_each(|id| store.quorum.stop(id, how, disk, ms(600)));
                store.commits_within(through, ms(400));
                store.heals();
            }
        }
        assert!(!takes_notice(store, a));
    });
}

#[test]
fn any_two_are_cut_off_together_or_apart() {
    with_every_pair(|store, [a, b, rest @ ..]| {
        for apart_ms in [0, 1_500] {
            cut(store, a, &[b], apart_ms);
            [a, b].into_iter().for_each(|id| cut(store, id, &rest, 1_500));
            store.commits_within(rest[0], ms(400));
            store.wait(ms(600));
            assert_eq!([a, b].map(|id| store.quorum.status(id).unwrap().leader), [None; 2]);
            store.heals();
        }
    });
}

#[test]
fn with_one_gone_for_good_each_other_is_rebuilt_in_turn() {
    with_every_pair(|store, [gone, rest @ ..]| {
        switch_off(store, [gone]);
        for id in rest {
            store.quorum.stop(id, Stop::PowerLoss, Disk::Wiped, ms(0));
            store.wait(ms(1_500));
            assert_eq!(phase(store, id), Phase::Whole);
        }
        assert!(!takes_notice(store, rest[0]));
    });
}

#[test]
fn an_earlier_process_helps_to_commit_nothing() {
    with_leader_first(|store, [leader, wiped, late, d, e]| {
        cut(store, leader, &[d, e], 3_000);
        store.quorum.stall(leader, late, ms(80));
        let write = store.send(leader, Request::Write(put("key", "on two disks")));
        store.wait(ms(10));
        cut(store, leader, &[wiped], 3_000);
        wipe_at_once(store, wiped);
        store.wait(ms(60));
        assert_ne!(phase(store, wiped), Phase::Asking);
        store.wait(ms(20));
        assert_eq!(store.responses(write), []);
    });
}

/// Its connections close, so the next process is dialled without delay.
fn wipe_at_once(store: &mut Store, wiped: MemberId) {
    store.quorum.stop(wiped, Stop::Crash, Disk::Sound, FOR_GOOD);
    store.quorum.stop(wiped, Stop::PowerLoss, Disk::Wiped, ms(0));
}

#[test]
fn an_earlier_process_elects_nobody() {
    [0, 3_000].into_iter().for_each(vote_around_a_restart);
}

/// The candidate does not hear the voter's next process for `unaware_ms`.
fn vote_around_a_restart(unaware_ms: u64) {
    with_leader_first(|store, [leader, candidate, wiped, late, e]| {
        store.wait(ms(1_000));
        for (peer, length_ms) in [(late, 80), (e, 3_000)] {
            store.quorum.stall(candidate, peer, ms(length_ms));
        }
        let term = |store: &Store, id| store.quorum.status(id).unwrap().term;
        let before = term(store, leader);
        store.send(candidate, Request::Lead);
        store.wait(ms(0));
        store.quorum.stall(candidate, leader, ms(3_000));
        store.wait(ms(10));
        assert_eq!(term(store, wiped), before + 1, "it has voted");
        cut(store, candidate, &[wiped], unaware_ms);
        wipe_at_once(store, wiped);
        store.wait(ms(80));
        assert_eq!(term(store, late), term(store, candidate), "it has voted");
        assert_ne!(
            store.quorum.status(candidate).unwrap().leader,
            Some(candidate),
            "it is elected"
        );
    });
}

/// Only a candidate that is still reading its disk can get a sure floor between two votes.
#[test]
fn a_candidate_that_counted_an_unsure_vote_gives_notice() {
    let [id, voter, _] = MemberId::ALL;
    let mut recovery = Recovery::new(id, Members::FIVE, LogId::default(), Memory::default());
    let mut doubts = Doubts::default();
    doubts.handle_supporter(voter, Word::default(), &mut recovery);
    doubts.handle_not_leading(true);
    recovery.set_sure(true);
    assert!(doubts.is_notice_due(&recovery), "the loss is hidden");
}

#[test]
fn three_that_lose_power_resume_in_doubt_once_all_are_back() {
    with_every_pair(|store, [a, b, last, ..]| {
        switch_off(store, [last]);
        [a, b].into_iter().for_each(|id| store.quorum.stop(id, Stop::PowerLoss, Disk::Old, ms(50)));
        store.waits(a, Waiting::Unvouched { missing: last });
        store.quorum.restart(last);
        store.heals();
        assert!(takes_notice(store, a), "the loss is hidden");
        assert!(!takes_notice(store, a));
    });
}

#[test]
fn with_two_gone_a_crash_a_goodbye_or_a_pact_needs_no_operator_and_raises_no_doubt() {
    with_every_pair(|store, [gone, also_gone, a, b, c]| {
        switch_off(store, [gone, also_gone]);
        let stops = [Stop::Reboot, Stop::Crash, Stop::PowerLoss, Stop::PowerLoss, Stop::PowerLoss];
        for (id, how) in [a, b, c, c, a].into_iter().zip(stops) {
            store.quorum.stop(id, how, Disk::Old, ms(100));
            store.wait(A_WHILE);
            store.commits_within(id, ms(100));
        }
        [gone, also_gone].into_iter().for_each(|id| store.quorum.restart(id));
        store.heals();
        assert!(!takes_notice(store, gone));
    });
}

#[test]
fn a_pact_ends_when_one_that_was_gone_returns_in_place_of_a_witness() {
    with_every_pair(|store, [gone, away, witness, a, _]| {
        switch_off(store, [gone]);
        store.quorum.cut_off(away, A_WHILE + ms(500));
        store.wait(A_WHILE);
        assert!(store.quorum.status(a).unwrap().pact_with.is_some());
        switch_off(store, [witness]);
        store.commits_within(a, ms(1_000));
        assert!(!takes_notice(store, a));
    });
}

#[test]
fn a_third_power_loss_before_a_pact_waits_for_an_operator_whose_word_is_reported() {
    for order in [Order::DiskNotRestored, Order::AcceptDataLoss] {
        with_every_pair(|store, [restarted, hidden, gone, a, b]| {
            switch_off(store, [gone]);
            cut(store, hidden, &[restarted, a], 100_000);
            store.quorum.stop(restarted, Stop::PowerLoss, Disk::Sound, ms(0));
            store.wait(A_WHILE);
            assert!(store.quorum.order(restarted, order).unwrap_err().contains("still runs"));
            switch_off(store, [hidden]);
            store.waits(restarted, Waiting::Unvouched { missing: gone.min(hidden) });
            store.quorum.order(restarted, order).unwrap();
            assert!(takes_notice(store, b), "the loss is hidden");
        });
    }
}

#[test]
fn three_empty_disks_wait_and_two_members_take_no_order() {
    with_every_pair(|store, [a, b, c, d, e]| {
        for id in [a, b, c] {
            store.quorum.stop_regardless(id, Stop::PowerLoss, Disk::Wiped, ms(0));
        }
        store.waits(a, Waiting::DataMissing);
        switch_off(store, [b, c, e]);
        store.waits(d, Waiting::Alone);
        assert!(store.quorum.order(a, Order::AcceptDataLoss).is_err());
    });
}

#[test]
fn an_arbiter_gives_the_lead_even_to_hosts_with_slow_disks() {
    with_every_pair(|store, _| {
        let ([host, ..], [arbiter, _]) = (MemberId::ALL, MemberId::ARBITERS);
        for leader in [arbiter, host] {
            store.wait(ms(1_100));
            (0..9).for_each(|_| store.commits_within(host, ms(500)));
            store.send(leader, Request::Lead);
            store.wait(ms(900));
            assert_eq!(store.leader(), leader);
            MemberId::ALL.into_iter().for_each(|id| store.quorum.slow_disk(id, ms(80), FOR_GOOD));
        }
    });
}

#[test]
fn far_and_slow_arbiters_slow_no_write_even_if_one_has_led() {
    with_every_pair(|store, _| {
        let ([host, ..], [arbiter, _]) = (MemberId::ALL, MemberId::ARBITERS);
        for leader in [arbiter, host] {
            store.wait(ms(1_100));
            store.commits_within(host, ms(500));
            store.send(leader, Request::Lead);
            store.wait(ms(500));
            assert_eq!(store.leader(), leader);
            for id in MemberId::ARBITERS {
                store.quorum.move_away(id, ms(30));
                store.quorum.slow_disk(id, ms(400), FOR_GOOD);
            }
        }
        (0..50).for_each(|_| store.commits_within(host, ms(10)));
    });
}

#[test]
fn two_members_whose_states_have_gone_astray_alike_are_outvoted() {
    with_every_pair(|store, [a, b, sound, ..]| {
        assert_eq!(store.write(sound, put("key", "right")), Response::Committed);
        store.wait(ms(50));
        store.quorum.expect_loss();
        for id in [a, b] {
            store.quorum.stop(id, Stop::Crash, Disk::Sound, ms(10));
            store.quorum.forge(id, b"right", b"wrong");
        }
        store.heals();
        store.quorum.damage.sort_by_key(|(id, _)| *id);
        assert_eq!(store.quorum.damage, [a.min(b), a.max(b)].map(|id| (id, Damage::Outvoted)));
        assert_eq!(store.value(a, "key").unwrap(), "right");
    });
}

#[test]
fn a_member_that_cannot_win_holds_up_no_election() {
    with_leader_first(|store, [hopeless, lost, gateway, a, b]| {
        [hopeless, lost].into_iter().for_each(|id| cut(store, id, &[a, b], 60_000));
        store.commits_within(gateway, ms(100));
        store.wait(A_WHILE);
        switch_off(store, [lost]);
        store.commits_within(a, ms(1_000));
    });
}

#[test]
fn a_leader_that_needs_a_hung_disk_passes_the_lead_and_does_not_get_it_back() {
    with_leader_first(|store, [leader, hung, gateway, a, b]| {
        cut(store, leader, &[a, b], 60_000);
        store.quorum.hang_disk(hung, FOR_GOOD);
        store.commits_within(gateway, ms(2_000));
        for _ in 0..12 {
            store.send(leader, Request::Lead);
            store.wait(ms(250));
            store.commits_within(leader, ms(50));
        }
    });
}

#[test]
fn a_member_that_has_met_only_the_leader_slows_no_commit() {
    with_leader_first(|store, [leader, stranger, lost, a, b]| {
        switch_off(store, [lost]);
        cut(store, stranger, &[a, b], 60_000);
        store.quorum.stop(stranger, Stop::Crash, Disk::Sound, ms(10));
        store.wait(ms(500));
        (0..30).for_each(|_| store.commits_within(leader, ms(10)));
    });
}

/// Only the third host has a working instance.
#[test]
#[should_panic(expected = "known bug ledger-2")]
fn a_host_that_only_the_arbiters_reach_can_write() {
    let store = &mut Store::new(0, |settings| settings.members = Members::FIVE);
    let [leader, _, third] = MemberId::ALL;
    store.wait(ms(1_000));
    store.ask(leader, Request::Lead);
    store.wait(ms(100));
    assert_eq!(store.leader(), leader);
    cut(store, third, &third.others(), 3_600_000);
    assert!(store.time_to_commit(third, ms(10_000)).is_some(), "known bug ledger-2");
}

#[test]
fn a_leader_that_only_the_arbiters_reach_gives_way_and_does_not_draw_the_lead_back() {
    for (seed, alone) in (0..12).zip(MemberId::ALL.into_iter().cycle()) {
        let store = &mut Store::new(seed, |settings| settings.members = Members::FIVE);
        store.wait(ms(1_000));
        store.ask(alone, Request::Lead);
        store.wait(ms(100));
        assert_eq!(store.leader(), alone);
        cut(store, alone, &alone.others(), 3_600_000);
        store.commits_within(alone.others()[0], ms(4_000));
        for host in MemberId::ALL.repeat(3) {
            store.ask(alone, Request::Lead);
            store.wait(ms(700));
            store.commits_within(host, ms(100));
        }
    }
}
