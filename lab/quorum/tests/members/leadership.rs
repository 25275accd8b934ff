//! How quickly the store has a leader, and what slow disks cost.

use picket_kv::{MemberId, Members, Request, Response};
use picket_quorum::{Disk, Stop, ms};

use crate::fixture::{A_WHILE, FOR_GOOD, Store, in_every_order, put};

#[test]
fn a_silent_leader_is_replaced_within_150_ms_and_a_crashed_one_within_50() {
    for (how, most) in [(Stop::PowerLoss, ms(150)), (Stop::Crash, ms(50))] {
        in_every_order(|store, _| {
            let leader = store.leader();
            store.quorum.stop(leader, how, Disk::Sound, FOR_GOOD);
            store.commits_within(leader.others()[1], most);
        });
    }
}

#[test]
fn an_election_ends_on_two_slow_disks() {
    in_every_order(|store, _| {
        let leader = store.leader();
        leader.others().into_iter().for_each(|id| store.quorum.slow_disk(id, ms(400), FOR_GOOD));
        store.quorum.stop(leader, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        // The two votes, the leader's first entry, and the write.
        store.commits_within(leader.others()[0], ms(3 * 400 + 200));
    });
}

#[test]
fn one_slow_disk_slows_no_commit_even_if_it_is_the_leaders() {
    in_every_order(|store, [slow, ..]| {
        store.quorum.slow_disk(slow, ms(90), FOR_GOOD);
        for _ in 0..50 {
            store.commits_within(slow, ms(10));
        }
    });
}

#[test]
fn a_leader_whose_disk_has_stopped_passes_the_lead_on() {
    in_every_order(|store, _| {
        let leader = store.leader();
        store.quorum.slow_disk(leader, FOR_GOOD, FOR_GOOD);
        for _ in 0..300 {
            store.commits_within(leader.others()[0], ms(50));
        }
        assert_ne!(store.leader(), leader);
    });
}

#[test]
fn a_leader_whose_disk_has_stopped_passes_the_lead_on_over_a_cut_link_or_to_a_slow_disk() {
    for is_cut in [true, false] {
        in_every_order(|store, _| {
            let leader = store.leader();
            let [near, far] = leader.others();
            match is_cut {
                true => store.quorum.stall(far, leader, FOR_GOOD),
                false => [near, far]
                    .into_iter()
                    .for_each(|id| store.quorum.slow_disk(id, ms(60), FOR_GOOD)),
            }
            store.quorum.slow_disk(leader, FOR_GOOD, FOR_GOOD);
            store.time_to_commit(near, ms(10));
            store.wait(ms(3_000));
            store.commits_within(near, ms(300));
            assert_ne!(store.leader(), leader);
        });
    }
}

#[test]
fn a_leader_that_needs_its_own_slow_disk_passes_the_lead_to_one_that_does_not() {
    in_every_order(|store, _| {
        let leader = store.leader();
        let [near, far] = leader.others();
        store.quorum.stall(far, leader, FOR_GOOD);
        store.quorum.slow_disk(leader, ms(1_200), FOR_GOOD);
        store.time_to_commit(near, ms(10));
        store.wait(ms(2_000));
        store.commits_within(near, ms(50));
    });
}

#[test]
fn a_leader_on_a_very_slow_disk_keeps_the_lead_while_a_host_is_gone() {
    in_every_order(|store, _| {
        let leader = store.leader();
        let term = store.quorum.status(leader).unwrap().term;
        store.quorum.stop(leader.others()[0], Stop::PowerLoss, Disk::Sound, FOR_GOOD);
        store.quorum.slow_disk(leader, ms(2_500), FOR_GOOD);
        (0..2).for_each(|_| store.commits_within(leader, ms(5_100)));
        assert_eq!(store.quorum.status(leader).unwrap().term, term);
    });
}

#[test]
fn an_image_passes_a_slow_link_while_a_host_is_gone() {
    let [gone, wiped, leader] = MemberId::ALL;
    let mut store = Store::new(0, |settings| settings.frame_bytes = 10_000);
    for key in 0..12 {
        store.write(leader, put(&key.to_string(), &"x".repeat(15_000)));
    }
    store.quorum.stop(gone, Stop::PowerLoss, Disk::Sound, FOR_GOOD);
    store.wait(A_WHILE);
    // A part takes longer than a member may be silent.
    store.quorum.limit_links(40_000);
    store.quorum.stop(wiped, Stop::PowerLoss, Disk::Wiped, ms(0));
    store.commits_within(leader, ms(12_000));
    assert_eq!(store.quorum.marks["images sent to a member"], 1);
}

#[test]
fn a_write_that_takes_long_to_pass_a_slow_link_causes_no_election() {
    in_every_order(|store, _| {
        let leader = store.leader();
        let term = store.quorum.status(leader).unwrap().term;
        store.quorum.limit_links(2_500_000);
        let batch = put("batch", &"x".repeat(1_500_000));
        assert_eq!(store.write(leader, batch), Response::Committed);
        store.wait(ms(500));
        assert_eq!(store.quorum.status(leader).unwrap().term, term);
    });
}

/// Its host sends 1 Mbit/s in all, and a slow store's largest batch is on its way.
#[test]
fn a_leader_with_a_thin_link_holds_the_others_up_for_under_three_seconds() {
    in_every_order(|store, _| {
        let thin = store.leader();
        store.quorum.limit_sending(thin, 62_500);
        store.send(thin, Request::Write(put("batch", &"x".repeat(1_500_000))));
        store.wait(ms(100));
        store.commits_within(thin.others()[0], ms(2_900));
        store.send(thin, Request::Lead);
        store.wait(ms(1_000));
        store.commits_within(thin.others()[1], ms(50));
    });
}

#[test]
#[should_panic(expected = "known bug votes-4")]
fn a_second_leader_with_a_thin_link_is_given_up_as_soon() {
    let mut store = Store::new(0, |_| {});
    let times = [(); 2].map(|()| {
        store.wait(ms(30_000));
        let thin = store.leader();
        store.quorum.limit_sending(thin, 62_500);
        store.send(thin, Request::Write(put("batch", &"x".repeat(1_500_000))));
        store.wait(ms(100));
        let time = store.time_to_commit(thin.others()[0], ms(8_000));
        store.quorum.limit_sending(thin, 100_000_000);
        time
    });
    assert!(times[0].is_some());
    assert!(times[1].is_some(), "known bug votes-4");
}

/// Each takes 3 s to pass.
#[test]
fn where_all_links_are_thin_large_writes_cost_one_election_and_none_without_a_spare_member() {
    for has_spare in [true, false] {
        in_every_order(|store, _| {
            let first = store.leader();
            if !has_spare {
                store.quorum.stop(first.others()[0], Stop::PowerLoss, Disk::Sound, FOR_GOOD);
                store.wait(ms(1_000));
            }
            store.quorum.limit_links(100_000);
            let commits = |_: &u8| {
                let call =
                    store.send(store.leader(), Request::Write(put("a", &"x".repeat(300_000))));
                store.wait(ms(8_000));
                store.responses(call).contains(&Response::Committed)
            };
            let committed = Vec::from_iter((0..4).filter(commits));
            assert_eq!(committed, Vec::from_iter(u8::from(has_spare)..4));
        });
    }
}

#[test]
fn a_member_whose_disk_takes_long_over_an_image_is_sent_no_other() {
    let [slow, other, _] = MemberId::ALL;
    let mut store = Store::new(0, |settings| settings.kept_log_bytes = 2_000);
    store.quorum.stop(slow, Stop::PowerLoss, Disk::Wiped, ms(0));
    store.quorum.slow_disk(slow, ms(45_000), ms(1_000));
    for _ in 0..50 {
        store.commits_within(other, ms(300));
        store.wait(ms(1_000));
    }
    store.heals();
    assert_eq!(store.quorum.marks["images sent to a member"], 1);
}

#[test]
fn a_member_gets_the_lead_when_it_asks() {
    in_every_order(|store, [asker, ..]| {
        store.wait(ms(1_000));
        store.ask(asker, Request::Lead);
        store.wait(ms(30));
        assert_eq!(store.leader(), asker);
    });
}

#[test]
fn a_leader_with_slow_links_passes_the_lead_on_although_writes_keep_coming() {
    in_every_order(|store, _| {
        let far = store.leader();
        let write_for = |store: &mut Store, length_ms: u64| {
            for _ in 0..length_ms / 10 {
                store.send(far.others()[0], Request::Write(put("load", "1")));
                store.wait(ms(10));
            }
        };
        for delay_ms in (10..=650).step_by(10) {
            store.quorum.move_away(far, ms(delay_ms));
            write_for(store, 50);
        }
        assert_eq!(store.leader(), far);
        for _ in 0..16 {
            store.send(far.others()[0], Request::Lead);
            write_for(store, 250);
        }
        store.commits_within(far.others()[0], ms(50));
        assert_eq!(store.leader(), far.others()[0]);
    });
}

#[test]
fn a_member_that_was_cut_off_does_not_depose_the_leader() {
    in_every_order(|store, _| {
        let leader = store.leader();
        let term = store.quorum.status(leader).unwrap().term;
        store.quorum.stall(leader, leader.others()[0], ms(3_000));
        store.wait(ms(3_000));
        assert_eq!(store.write(leader, put("key", "value")), Response::Committed);
        store.heals();
        assert_eq!(store.quorum.status(leader).unwrap().term, term);
    });
}

#[test]
fn members_that_are_far_apart_elect_a_leader_and_keep_it() {
    for members in [Members::THREE, Members::FIVE] {
        for round_trip_ms in [80, 110, 150, 240, 330, 450] {
            let store = &mut Store::new(round_trip_ms, |settings| settings.members = members);
            store.quorum.stop(store.leader(), Stop::PowerLoss, Disk::Sound, FOR_GOOD);
            members.iter().for_each(|id| store.quorum.move_away(id, ms(round_trip_ms) / 4));
            let up = members.iter().find(|id| store.quorum.status(*id).is_some()).unwrap();
            store.commits_within(up, ms(7_000));
            let term = store.quorum.status(up).unwrap().term;
            (0..10).for_each(|_| store.commits_within(up, ms(3 * round_trip_ms)));
            assert_eq!(store.quorum.status(up).unwrap().term, term);
        }
    }
}
