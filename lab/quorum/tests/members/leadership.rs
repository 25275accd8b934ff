//! How quickly the store has a leader, and what slow disks cost.

use picket_kv::{Request, Response};
use picket_quorum::{Disk, Stop, ms};

use crate::fixture::{FOR_GOOD, in_every_order, put};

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
fn a_member_gets_the_lead_when_it_asks() {
    in_every_order(|store, [asker, ..]| {
        store.wait(ms(1_000));
        store.ask(asker, Request::Lead);
        store.wait(ms(30));
        assert_eq!(store.leader(), asker);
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
