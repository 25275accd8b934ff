//! The production rules for recovery and pacts, over a small Raft, in every order of steps.
//!
//! In each state no write is lost, no term is led twice, and the store resumes once the faults end.
//! All restarts and pacts at once are too many to search, so each test takes a few, often after an
//! opening. What the model leaves out is in `journal/store-model.md`.

mod cluster;
mod five;
mod forks;
mod host;
mod plan;
mod promises;
mod reading;
mod rosters;
mod search;

use picket_consensus::pact::Pact;
use picket_kv::{MemberId, Members};

use self::cluster::Action::{self, BackUp, Crash, PowerLoss, Promise, Send, Stand, Write};
use self::cluster::Request::{Ask, Pledge, Vote};
use self::cluster::Timing::{LateReply, Prompt};
use self::host::{Disk, Log};
use self::search::Bounds;

/// It leads at first.
const A: MemberId = MemberId::ALL[0];
const B: MemberId = MemberId::ALL[1];
const C: MemberId = MemberId::ALL[2];

const NONE: Bounds = Bounds {
    elections: 0,
    writes: 0,
    crashes: 0,
    power_losses: 0,
    pacts: 0,
    delayed: 0,
    unsynced: 0,
    reconnections: 0,
    backups: 0,
    orders: 0,
};
/// A restart of each kind, around a write or an election.
const WRITE: Bounds = Bounds { writes: 1, crashes: 1, power_losses: 1, ..NONE };
const ELECTION: Bounds = Bounds { writes: 0, elections: 1, ..WRITE };

/// Each pair's first member has made a pact with the second, which holds it.
fn pacts(pairs: &[(MemberId, MemberId)]) -> Vec<Action> {
    let pact =
        |&(id, witness)| [Promise(id, Pact::with([witness])), Send(id, witness, Pledge, Prompt)];
    pairs.iter().flat_map(pact).collect()
}

fn first_disk() -> Option<Disk> {
    Some(Disk { term: 1, vote: None, log: Log::default().and(1) })
}

#[test]
fn a_pact_at_any_moment() {
    Bounds { pacts: 1, ..WRITE }.check_after(&[]);
}

#[test]
fn a_pact_and_two_power_losses() {
    Bounds { writes: 1, power_losses: 2, ..NONE }.check_after(&pacts(&[(B, C)]));
}

#[test]
fn a_pact_and_an_election() {
    ELECTION.check_after(&pacts(&[(C, A)]));
}

#[test]
fn a_pact_and_a_late_message() {
    let bounds = Bounds { crashes: 0, delayed: 1, reconnections: 1, ..WRITE };
    bounds.check_after(&pacts(&[(C, A)]));
}

#[test]
fn a_pact_and_an_operator() {
    Bounds { orders: 1, ..WRITE }.check_after(&pacts(&[(C, A)]));
}

#[test]
fn two_that_witness_each_other() {
    WRITE.check_after(&pacts(&[(A, B), (B, A)]));
}

#[test]
fn an_election() {
    ELECTION.check_after(&[]);
}

#[test]
fn a_follower_that_has_not_synced() {
    Bounds { unsynced: 1, ..WRITE }.check_after(&[]);
}

#[test]
fn a_floor_that_names_an_entry_that_is_gone() {
    let opening = [Write(A), PowerLoss(B, None), Action::Connect(A, B), Action::Connect(B, C)];
    let opening = [&opening[..], &[Send(B, A, Ask, Prompt), Send(B, C, Ask, Prompt)]].concat();
    Bounds { power_losses: 3, ..NONE }.check_after(&opening);
}

#[test]
fn a_term_that_only_two_disks_know() {
    let opening = [Stand(B), Send(B, C, Vote, Prompt), Crash(B, None), PowerLoss(C, first_disk())];
    Bounds { power_losses: 2, ..NONE }.check_after(&opening);
}

#[test]
fn a_backup_with_a_vote_that_was_since_forgotten() {
    let vote = [Stand(B), Send(B, C, Vote, LateReply), BackUp(C)];
    let opening = [&vote[..], &[PowerLoss(B, None), PowerLoss(C, first_disk())]].concat();
    Bounds { elections: 1, crashes: 1, ..NONE }.check_after(&opening);
}

#[test]
fn both_copies_of_a_write_are_emptied_or_founded_again() {
    let emptied = [A, B].map(|id| PowerLoss(id, Some(Disk::default())));
    let opening = [&doubt::WRITTEN[..], &emptied].concat();
    Bounds { crashes: 1, power_losses: 2, ..NONE }.check_wait_after(&opening);
}

/// Any disks forget, also two at once.
mod doubt {
    use super::cluster::Action::{Connect, Sync};
    use super::cluster::Cluster;
    use super::cluster::Request::Append;
    use super::*;

    /// A write has committed on A and B, and C lags.
    pub const WRITTEN: [Action; 3] = [Write(A), Sync(A), Send(A, B, Append(2), Prompt)];

    /// Two lose power and come back with `disk`, and each gets a floor from the others.
    fn power_cut(ids: [MemberId; 2], disk: Option<Disk>) -> Vec<Action> {
        let asks = |id: MemberId| id.others().map(|peer| Send(id, peer, Ask, Prompt));
        let sessions = [Connect(A, B), Connect(A, C), Connect(B, C)];
        [&ids.map(|id| PowerLoss(id, disk))[..], &sessions, ids.map(asks).as_flattened()].concat()
    }

    #[test]
    fn one_copy_of_a_write_goes_back_under_its_parent_and_the_other_without() {
        let lost = [Crash(A, first_disk()), PowerLoss(B, first_disk())];
        Bounds { elections: 2, ..NONE }.check_doubt_after(&[&WRITTEN[..], &lost].concat());
    }

    #[test]
    fn both_copies_go_back_before_the_witness_has_the_write() {
        let lost = power_cut([A, B], first_disk());
        let opening = [&WRITTEN[..], &pacts(&[(B, C)]), &lost].concat();
        Bounds { elections: 1, ..NONE }.check_doubt_after(&opening);
    }

    #[test]
    #[should_panic(expected = "known bug core 19")]
    fn both_copies_go_back_with_their_memories() {
        let mut cluster = Cluster::new(Members::THREE, true);
        let earlier = cluster.clone();
        WRITTEN.into_iter().for_each(|action| cluster.take(action));
        [A, B].into_iter().for_each(|id| cluster.revert(id, &earlier));
        let vote = [Connect(B, C), Stand(B), Send(B, C, Vote, Prompt)];
        let commit = [Send(B, C, Append(2), Prompt), Sync(B)];
        vote.into_iter().chain(commit).for_each(|action| cluster.take(action));
        assert!(!cluster.hides_a_loss, "known bug core 19");
    }

    #[test]
    fn a_pact_after_both_copies_went_back() {
        let lost = power_cut([A, B], first_disk());
        let opening = [&WRITTEN[..], &lost, &pacts(&[(B, C)]), &[PowerLoss(B, None)]].concat();
        Bounds { elections: 1, ..NONE }.check_doubt_after(&opening);
    }

    #[test]
    fn two_go_back_behind_a_leader_that_has_cleared_them_once() {
        let cleared =
            [Append(1), Append(2), Append(2)].map(|it| [B, C].map(|to| Send(A, to, it, Prompt)));
        let elected = [Stand(B), Send(B, C, Vote, Prompt), Send(B, C, Append(3), Prompt), Sync(B)];
        let old = Disk { term: 1, vote: None, log: Log::default().and(1).and_notice(1) };
        let (first, second) = (power_cut([B, C], None), power_cut([B, C], Some(old)));
        let opening = [&first[..], cleared.as_flattened(), &elected, &second].concat();
        Bounds { writes: 1, elections: 1, ..NONE }.check_doubt_after(&opening);
    }
}

/// These are for `make simulate`.
mod large {
    use super::*;

    #[test]
    #[ignore = "takes a minute or more"]
    fn any_two_restarts_on_any_disks_hide_no_loss() {
        ELECTION.check_doubt_after(&doubt::WRITTEN);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn two_pacts_at_any_moment() {
        Bounds { pacts: 2, ..WRITE }.check_after(&[]);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn a_pact_and_three_restarts() {
        Bounds { pacts: 1, power_losses: 2, ..WRITE }.check_after(&[]);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn two_witnesses_and_three_restarts() {
        Bounds { power_losses: 2, ..WRITE }.check_after(&pacts(&[(A, B), (B, A)]));
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn a_pact_at_any_moment_and_an_election() {
        Bounds { pacts: 1, ..ELECTION }.check_after(&[]);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn a_pact_at_any_moment_and_a_late_message() {
        Bounds { pacts: 1, delayed: 1, ..WRITE }.check_after(&[]);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn a_write_and_an_election() {
        Bounds { elections: 1, ..WRITE }.check_after(&[]);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn four_restarts() {
        Bounds { crashes: 2, power_losses: 2, unsynced: 1, ..WRITE }.check_after(&[]);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn two_pacts_with_one_witness_and_three_restarts() {
        Bounds { power_losses: 2, ..WRITE }.check_after(&pacts(&[(B, A), (C, A)]));
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn two_witnesses_and_an_election() {
        ELECTION.check_after(&pacts(&[(A, B), (B, A)]));
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn a_backup_at_any_moment() {
        Bounds { backups: 1, ..ELECTION }.check_after(&[]);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn an_operator_at_any_moment() {
        Bounds { pacts: 1, orders: 1, power_losses: 2, ..WRITE }.check_after(&[]);
    }
}
