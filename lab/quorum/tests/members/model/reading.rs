//! A member that still reads its disk repeats its promise, also to a new process of its witness.

use picket_kv::{MemberId, Members};

use super::cluster::Action::{self, Crash, PowerLoss, ReadSlowly, Sync, Write};
use super::cluster::Request::Append;
use super::five::{D, asks, pact, put_back, sends};
use super::search::{Bounds, Forgetting};
use super::{A, B, C, NONE, pacts};

const A_WRITE: Bounds = Bounds { writes: 1, ..NONE };
const AN_ELECTION: Bounds = Bounds { elections: 1, ..NONE };

/// B has promised `witness`, and has crashed. Only A and B have the last write.
fn reading(witness: MemberId) -> Vec<Action> {
    let written = [vec![Write(A), Sync(A)], sends(A, Append(2), &[B])].concat();
    [written, pacts(&[(B, witness)]), vec![ReadSlowly(B), Crash(B, None)]].concat()
}

#[test]
fn the_witness_crashes_and_then_the_member_is_put_back() {
    for witness in [A, C] {
        let script = [Crash(witness, None), put_back(B)];
        A_WRITE.check(Members::THREE, &reading(witness), &script, Forgetting::Minority);
    }
}

/// These are for `make simulate`.
mod large {
    use super::*;

    #[test]
    #[ignore = "takes a minute or more"]
    fn any_member_crashes_and_any_loses_power_on_any_disk() {
        Bounds { crashes: 1, power_losses: 1, ..NONE }.check_after(&reading(C));
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn two_that_witness_each_other_lose_power_in_turn() {
        let first = vec![Write(A), ReadSlowly(B), PowerLoss(B, None)];
        let opening = [pacts(&[(A, B), (B, A)]), first, asks(B, &[A])].concat();
        let script = [PowerLoss(A, None), put_back(B)];
        AN_ELECTION.check(Members::THREE, &opening, &script, Forgetting::Minority);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn no_loss_is_hidden_if_both_copies_go_back() {
        AN_ELECTION.check(Members::THREE, &reading(A), &[A, B].map(put_back), Forgetting::AnyDisks);
    }

    #[test]
    #[ignore = "takes a minute or more"]
    fn one_of_two_witnesses_crashes_meanwhile() {
        let written = [vec![Write(A)], sends(A, Append(2), &[B, D])].concat();
        let opening = [written, pact(B, [A, C]), vec![ReadSlowly(B), Crash(B, None)]].concat();
        NONE.check(Members::FIVE, &opening, &[Crash(A, None), put_back(B)], Forgetting::Minority);
    }
}
