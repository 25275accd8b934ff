//! Changes of members. A leader may take each step at any moment at which the rules allow it.

use picket_consensus::pact::Pact;
use picket_kv::{MemberId, Members};

use super::cluster::Action::{self, *};
use super::cluster::Request::{Append, Ask, Pledge, Vote};
use super::five::{D, E, asks, put_back, sends};
use super::plan::{Goal, Plan};
use super::search::{Bounds, Forgetting};
use super::{A, B, C, NONE};

const ADD: Plan = Plan(Members::THREE, &[Goal::Five]);
const ADD_AND_UNDO: Plan = Plan(Members::THREE, &[Goal::Five, Goal::Three]);
const REMOVE: Plan = Plan(Members::FIVE, &[Goal::Three]);
const REPLACE_OF_THREE: Plan = Plan(Members::THREE, &[Goal::Replace(C)]);
const REPLACE_OF_FIVE: Plan = Plan(Members::FIVE, &[Goal::Replace(E)]);

#[track_caller]
fn check(plan: Plan, bounds: Bounds, opening: &[&[Action]], script: &[Action]) {
    bounds.check(plan, &opening.concat(), script, Forgetting::Minority);
}

/// The first leader has taken a step for each of these lengths of its log, and these have it.
fn stepped(lengths: impl IntoIterator<Item = u8>, followers: &[MemberId]) -> Vec<Action> {
    let step = |len| [vec![Step(A, false), Sync(A)], sends(A, Append(len), followers)].concat();
    lengths.into_iter().flat_map(step).collect()
}

/// The arbiters have caught up, and do not vote yet.
fn joined() -> Vec<Action> {
    let floors = [D, E].map(|id| asks(id, &[A, B, C][..2])).concat();
    let rest = vec![Connect(C, D), Connect(C, E), Connect(D, E)];
    [stepped([2], &[B, C]), floors, rest, sends(A, Append(2), &[D, E])].concat()
}

#[test]
fn one_of_three_is_replaced_while_another_loses_power_at_any_step() {
    for id in [A, B] {
        check(REPLACE_OF_THREE, NONE, &[], &[PowerLoss(id, None)]);
    }
}

#[test]
fn one_of_three_is_replaced_around_an_election_and_the_step_may_never_commit() {
    for id in [B, C] {
        check(REPLACE_OF_THREE, NONE, &[], &[Stand(id), Swap(C), Swap(C)]);
    }
}

#[test]
fn a_replaced_host_comes_back_to_one_that_is_put_back_from_before() {
    let done = [stepped(2..=3, &[B]), vec![Swap(C)], asks(C, &[A, B]), vec![Write(A)]].concat();
    check(REPLACE_OF_THREE, NONE, &[&done], &[put_back(A), Swap(C)]);
}

#[test]
fn a_witness_of_three_is_replaced() {
    let script = [Promise(A, Pact::with([C])), Swap(C), Write(A), put_back(A), Swap(C)];
    check(REPLACE_OF_THREE, NONE, &[], &script);
}

/// The third host's successor is whole.
fn replaced() -> Vec<Action> {
    [stepped(2..=3, &[B]), vec![Swap(C)], asks(C, &[A, B]), sends(A, Append(3), &[C])].concat()
}

#[test]
fn the_old_machine_comes_back_during_a_pact_with_the_new_one() {
    let pact = [vec![Promise(B, Pact::with([C]))], sends(B, Pledge, &[C]), vec![Swap(C), Write(A)]];
    check(REPLACE_OF_THREE, NONE, &[&replaced(), &pact.concat()], &[put_back(B), Swap(C)]);
}

#[test]
fn the_old_machine_makes_a_pact_with_a_process_that_never_met_the_new_one() {
    let write = [vec![Write(A), Sync(A)], sends(A, Append(4), &[C])].concat();
    let goodbye = [vec![Promise(B, Pact::with([A]))], sends(B, Pledge, &[A])].concat();
    let rebooted = [goodbye, vec![PowerLoss(B, None)], asks(B, &[A])].concat();
    let pact = [vec![Swap(C), Connect(B, C), Promise(C, Pact::with([B]))], sends(C, Pledge, &[B])];
    check(
        REPLACE_OF_THREE,
        NONE,
        &[&replaced(), &rebooted, &write, &pact.concat()],
        &[Swap(C), put_back(C)],
    );
}

#[test]
fn a_witness_of_five_is_replaced_and_its_successor_lets_go() {
    let pact = [vec![Promise(B, Pact::with([D, E]))], sends(B, Pledge, &[D, E])].concat();
    let done = [stepped(2..=3, &[C, D]), vec![Swap(E)], asks(E, &[A, C, D])].concat();
    let ended = [vec![Connect(B, E), Release(B)], sends(B, Pledge, &[E]), sends(E, Pledge, &[B])];
    let write = [sends(A, Append(3), &[E]), vec![Write(A), Sync(A)], sends(A, Append(4), &[B, C])];
    let opening = [&pact[..], &done, &ended.concat(), &write.concat(), &[put_back(B), Swap(E)]];
    check(REPLACE_OF_FIVE, NONE, &opening, &[]);
}

#[test]
fn arbiters_are_added_around_an_election() {
    check(ADD, NONE, &[&joined()], &[Stand(B)]);
}

#[test]
fn arbiters_are_removed_around_an_election() {
    check(REMOVE, NONE, &[], &[Stand(C)]);
}

#[test]
fn an_addition_is_undone_while_its_last_step_waits_in_another_log() {
    let rival = [stepped([3], &[B, C, D, E]), stepped([4], &[]), vec![Stand(B)]].concat();
    check(ADD_AND_UNDO, NONE, &[&joined(), &rival, &sends(B, Vote, &[C, D])], &[]);
}

#[test]
fn a_host_is_put_back_from_before_the_arbiters() {
    let write = [stepped([4], &[D, E]), vec![Write(A), Sync(A)], sends(A, Append(5), &[D, E])];
    check(ADD, NONE, &[&joined(), &stepped([3], &[B, C]), &write.concat(), &[put_back(A)]], &[]);
}

#[test]
fn two_hosts_are_put_back_as_soon_as_there_are_five() {
    let asked = [vec![put_back(A), put_back(B)], asks(A, &[B, C]), asks(B, &[C])].concat();
    check(ADD, NONE, &[&joined(), &stepped([3], &[B, C, D]), &stepped([4], &[B, D]), &asked], &[]);
}

#[test]
fn a_host_that_has_worked_with_the_new_machine_is_put_back_and_meets_the_old_one() {
    let begun = [stepped([2], &[B]), vec![Swap(C)], asks(C, &[A, B])].concat();
    let worked = [Hurry(A, Members::from_iter([C]))];
    check(REPLACE_OF_THREE, NONE, &[&begun, &worked], &[put_back(A), Swap(C)]);
}

#[test]
fn a_pact_of_three_is_still_held_once_there_are_five() {
    let pact = [vec![Promise(B, Pact::with([C]))], sends(B, Pledge, &[C])].concat();
    let five = [stepped([3], &[B, C, D, E]), pact, stepped([4], &[D, E])].concat();
    let unbound = [vec![PowerLoss(B, None)], asks(B, &[A, D, E]), vec![Write(A), Sync(A)]].concat();
    check(ADD, NONE, &[&joined(), &five, &unbound, &sends(A, Append(5), &[B, D])], &[put_back(B)]);
}

/// All three hosts are put back from before the arbiters. Of those, only `holders` have the last write.
#[track_caller]
fn check_before_arbiters(holders: &[MemberId], then: &[&[Action]]) {
    let five = [stepped([3], &[B, C, D, E]), stepped([4], &[D, E]), vec![Write(A), Sync(A)]];
    let lost = [sends(A, Append(5), holders), [A, B, C].map(put_back).into()];
    let pairs = Members::THREE.iter().flat_map(|a| Members::FIVE.iter().map(move |b| (a, b)));
    let connected = pairs.filter(|(a, b)| a < b).map(|(a, b)| Connect(a, b)).collect();
    let opening = [joined(), five.concat(), lost.concat(), connected, then.concat()].concat();
    NONE.check(ADD, &opening, &[], Forgetting::BeforeChange);
}

fn hosts_ask_each_other() -> Vec<Action> {
    [A, B, C].map(|id| sends(id, Ask, &id.others())).concat()
}

#[test]
fn three_hosts_that_know_of_the_arbiters_are_put_back_from_before_them() {
    let asked = [sends(C, Ask, &[D, E]), hosts_ask_each_other()].concat();
    check_before_arbiters(&[B, E], &[&[A, B, C].map(Hear), &asked]);
}

#[test]
fn two_of_them_hear_of_the_arbiters_only_once_one_leads() {
    let elected = [vec![Stand(A)], sends(A, Vote, &[B])].concat();
    check_before_arbiters(&[D, E], &[&hosts_ask_each_other(), &elected, &[Hear(A), Hear(B)]]);
}

#[test]
fn word_of_a_roster_that_comes_before_its_entry_stalls_nothing() {
    check(REPLACE_OF_THREE, NONE, &[], &[put_back(A), Hear(A), Hear(B)]);
}

/// These are for `make simulate`.
mod large {
    use super::*;

    #[test]
    #[ignore = "takes a minute or more"]
    fn two_hosts_are_put_back_at_any_moments_once_there_are_five() {
        check(
            ADD,
            NONE,
            &[&joined(), &[Hurry(A, Members::from_iter([B, D, E]))]],
            &[put_back(A), put_back(B)],
        );
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn one_of_three_is_replaced_around_any_restart_or_election() {
        for bounds in [
            Bounds { elections: 1, ..NONE },
            Bounds { crashes: 1, ..NONE },
            Bounds { power_losses: 1, ..NONE },
        ] {
            check(REPLACE_OF_THREE, bounds, &[], &[Swap(C), Swap(C)]);
        }
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn one_is_put_back_at_any_step_of_an_addition_or_a_removal() {
        for id in [A, B] {
            check(ADD, NONE, &[&joined()], &[put_back(id)]);
            check(REMOVE, NONE, &[], &[put_back(id)]);
        }
    }
}
