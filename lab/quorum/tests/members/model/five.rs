//! Five members. Their sessions alone multiply the states too far for any member to restart at any
//! time. So a script names the faults and their order, and the search puts each at every moment.

use picket_consensus::pact::Pact;
use picket_kv::{MemberId, Members};

use super::cluster::Action::{self, *};
use super::cluster::Request::{self, Append, Ask, Pledge, Vote};
use super::cluster::Timing::Prompt;
use super::search::{Bounds, Forgetting};
use super::{A, B, C, NONE, first_disk};

pub const D: MemberId = MemberId::ARBITERS[0];
pub const E: MemberId = MemberId::ARBITERS[1];

#[track_caller]
fn check(bounds: Bounds, opening: &[&[Action]], script: &[Action]) {
    bounds.check(Members::FIVE, &opening.concat(), script, Forgetting::Minority);
}

#[track_caller]
fn check_doubt(bounds: Bounds, opening: &[&[Action]], script: &[Action]) {
    bounds.check(Members::FIVE, &opening.concat(), script, Forgetting::AnyDisks);
}

pub fn sends(from: MemberId, request: Request, to: &[MemberId]) -> Vec<Action> {
    to.iter().map(|to| Send(from, *to, request, Prompt)).collect()
}

/// A new process reaches these, and asks each.
pub fn asks(id: MemberId, peers: &[MemberId]) -> Vec<Action> {
    let ask = |&peer: &MemberId| [Connect(id.min(peer), id.max(peer)), Send(id, peer, Ask, Prompt)];
    peers.iter().flat_map(ask).collect()
}

/// The leader has synced a write, and so have these.
fn written(followers: &[MemberId]) -> Vec<Action> {
    [vec![Write(A), Sync(A)], sends(A, Append(2), followers)].concat()
}

pub fn pact(id: MemberId, witnesses: [MemberId; 2]) -> Vec<Action> {
    [vec![Promise(id, Pact::with(witnesses))], sends(id, Pledge, &witnesses)].concat()
}

pub fn put_back(id: MemberId) -> Action {
    PowerLoss(id, first_disk())
}

#[test]
fn one_member_of_any_kind_restarts_on_any_disk_around_a_write() {
    check(Bounds { writes: 1, power_losses: 1, ..NONE }, &[], &[]);
}

#[test]
fn a_follower_is_put_back_while_a_message_is_late() {
    check(Bounds { delayed: 1, ..NONE }, &[&written(&[])], &[put_back(B)]);
}

#[test]
fn two_followers_are_put_back_around_a_write() {
    let opening = [written(&[B]), vec![put_back(B)], asks(B, &[D, E])].concat();
    check(NONE, &[&opening], &[put_back(C)]);
}

#[test]
fn a_follower_and_the_leader_are_put_back_around_a_write() {
    let unsynced = [vec![Write(A)], sends(A, Append(2), &[B, C])].concat();
    check(NONE, &[&unsynced, &[put_back(B)], &asks(B, &[D, E])], &[put_back(A)]);
}

#[test]
fn a_voter_is_put_back_during_an_election() {
    check(NONE, &[&[Stand(B)], &sends(B, Vote, &[C]), &[put_back(C)], &asks(C, &[A])], &[]);
}

#[test]
fn a_member_that_gave_a_floor_crashes_and_forgets_that_it_did() {
    check(NONE, &[&written(&[B]), &[put_back(B)], &asks(B, &[C, D, E])], &[Crash(C, None)]);
}

#[test]
fn a_dead_process_greets_a_member_that_has_answered_its_successor() {
    check(NONE, &[&written(&[B]), &[put_back(B)]], &[GreetLate(B, C)]);
}

#[test]
fn the_copies_of_a_write_forget_in_turn_while_a_third_asks() {
    let first = [put_back(B), put_back(C)];
    let recovered = [asks(C, &[A, D, E]), sends(A, Append(2), &[C]), vec![put_back(A)]].concat();
    check(NONE, &[&written(&[B, C]), &first, &asks(B, &[C]), &recovered], &[]);
}

#[test]
fn all_copies_of_a_write_lose_power_and_two_are_put_back() {
    let cut = [put_back(A), put_back(B), PowerLoss(C, None)];
    let begun = [A, B, C].map(|id| asks(id, &[D, E])).concat();
    check(NONE, &[&written(&[B, C]), &cut, &begun], &[]);
}

#[test]
fn all_copies_of_a_write_are_put_back() {
    let meet = [Connect(A, B), Connect(A, C), Connect(B, C)];
    let begun = [A, B, C].map(|id| asks(id, &[D, E])).concat();
    let floors = [sends(A, Ask, &[B, C, D, E]), sends(B, Ask, &[A, C, D, E])].concat();
    let lost = [written(&[B, C]), [A, B, C].map(put_back).into()].concat();
    check_doubt(NONE, &[&lost, &meet, &begun, &floors, &[Stand(D)], &sends(D, Vote, &[E])], &[]);
}

#[test]
fn an_operator_confirms_a_disk_while_two_others_are_off() {
    let cut = [A, B, C].map(|id| PowerLoss(id, None));
    let opening = [&written(&[B, C])[..], &cut, &asks(C, &[D, E]), &[DiskNotRestored(C)]];
    check(NONE, &opening, &[]);
}

mod pacts {
    use super::*;

    #[test]
    fn one_is_made_at_any_moment_with_or_without_the_leader() {
        for witnesses in [[A, C], [C, D]] {
            check(NONE, &[&[Write(A)]], &[Promise(B, Pact::with(witnesses)), put_back(B)]);
        }
    }

    #[test]
    fn the_leader_makes_one() {
        check(NONE, &[&[Write(A)]], &[Promise(A, Pact::with([B, C])), put_back(A)]);
    }

    /// The second process is bound by nothing, and has helped a commit that the witnesses lack.
    fn after_an_unbound_process() -> Vec<Action> {
        let restarted = [pact(B, [D, E]), vec![PowerLoss(B, None)], asks(B, &[D, E])].concat();
        [restarted, vec![Connect(A, B), Connect(B, C)], written(&[B, C])].concat()
    }

    #[test]
    fn a_second_restart_finds_the_first_promise() {
        check(NONE, &[&after_an_unbound_process()], &[put_back(B)]);
    }

    #[test]
    fn the_next_process_makes_the_same_one() {
        check(NONE, &[&after_an_unbound_process()], &[Promise(B, Pact::with([D, E])), put_back(B)]);
    }

    #[test]
    fn a_witness_never_hears_that_the_other_has_let_go() {
        let ended = |with: [MemberId; 2]| {
            let release =
                [Release(B), Send(B, with[0], Pledge, Prompt), Send(with[0], B, Pledge, Prompt)];
            [pact(B, with), release.into()].concat()
        };
        let script = [Promise(B, Pact::with([D, E])), put_back(B)];
        check(NONE, &[&ended([D, E]), &ended([C, D]), &written(&[B, C])], &script);
    }
}

/// These are for `make simulate`.
mod large {
    use super::*;

    #[test]
    #[ignore = "takes a minute or more"]
    fn two_are_put_back_at_any_moments_of_a_write() {
        for pair in [[B, B], [B, A], [A, B], [B, C]] {
            check(NONE, &[&written(&[B])], &pair.map(put_back));
        }
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn two_are_put_back_at_any_moments_of_an_election() {
        let voted = [vec![Stand(B)], sends(B, Vote, &[C]), vec![put_back(C)], asks(C, &[A, D, E])];
        check(NONE, &[&voted.concat()], &[put_back(D)]);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn a_witness_crashes_at_any_moment_of_a_pact() {
        let script = [Promise(B, Pact::with([A, C])), Crash(A, None), put_back(B)];
        check(NONE, &[&[Write(A)], &sends(A, Append(2), &[D])], &script);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn the_three_copies_of_a_write_are_put_back_at_any_moments() {
        check(NONE, &[&written(&[B, C]), &[put_back(B)], &asks(B, &[D, E])], &[C, A].map(put_back));
    }
}
