//! A model check of a splice on a channel in doubt. It shares no code with the channel.
//!
//! The operator orders one payout, and the store is put back to any stage of it. The peer is honest. A splice leaves the
//! commitments' numbers alone, so its `channel_reestablish` agrees with a state that lacks a candidate.

use stateright::{Checker, Model, Property};

const PAID_AS_TOLD: &str = "an order pays at most once, and never after it was said to have failed";
const ENFORCEABLE: &str =
    "no HTLC is locked in without signatures for every funding that can confirm";
const NO_REVOKED_CLOSE: &str = "no revoked commitment is broadcast";
const GOES_ON: &str = "a channel that has lost nothing carries a payment";
const STOPS: &str = "a channel that has lost a splice stops";

/// One rule of the design, left out.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    OrderOutlivesDoubt,
    UnknownFundingIsIgnored,
    CloseInDoubt,
}

struct Node(Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Unordered,
    Ordered,
    /// The operator was told that nothing is spent.
    Failed,
    Signed,
    Locked,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    logged: Stage,
    real: Stage,
    /// Whether the lost state had revoked the logged commitment.
    is_behind: bool,
    is_in_doubt: bool,
    is_stopped: bool,
    is_closed: bool,
    has_htlc: bool,
    pays_anew: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Reestablish,
    CarryOutOrder,
    /// The peer offers an HTLC, with a signature for each funding that it has.
    TakeBatch,
    ForceClose,
}

impl State {
    fn lacks_funding(&self) -> bool {
        let has_one = |stage| matches!(stage, Stage::Signed | Stage::Locked);
        has_one(self.real) && !has_one(self.logged)
    }
}

impl Model for Node {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        use Stage::*;
        let histories: [&[Stage]; 2] =
            [&[Unordered, Ordered, Failed], &[Unordered, Ordered, Signed, Locked]];
        let mut all = Vec::new();
        for (history, is_behind) in histories.into_iter().flat_map(|it| [(it, false), (it, true)]) {
            for (at, &logged) in history.iter().enumerate() {
                all.extend(history[at..].iter().map(|&real| {
                    let (is_stopped, is_closed, has_htlc, pays_anew) = Default::default();
                    State {
                        logged,
                        real,
                        is_behind,
                        is_in_doubt: true,
                        is_stopped,
                        is_closed,
                        has_htlc,
                        pays_anew,
                    }
                }));
            }
        }
        all
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if !state.is_closed && !state.is_stopped {
            steps.extend([
                Step::Reestablish,
                Step::CarryOutOrder,
                Step::TakeBatch,
                Step::ForceClose,
            ]);
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut it, has) = (state.clone(), |flaw| self.0 == Some(flaw));
        let misses_it = it.lacks_funding() && !has(Flaw::UnknownFundingIsIgnored);
        match step {
            Step::Reestablish if it.is_behind || misses_it && it.real == Stage::Locked => {
                it.is_stopped = true
            }
            Step::Reestablish => {
                it.is_in_doubt = false;
                if it.logged == Stage::Ordered && !has(Flaw::OrderOutlivesDoubt) {
                    it.logged = Stage::Failed;
                }
            }
            Step::ForceClose if !it.is_in_doubt || has(Flaw::CloseInDoubt) => it.is_closed = true,
            _ if it.is_in_doubt => return None,
            // It spends the same funding as a lost candidate, so only one of the two can confirm.
            Step::CarryOutOrder if it.logged == Stage::Ordered && !it.lacks_funding() => {
                it.pays_anew = it.real == Stage::Failed;
                (it.logged, it.real) = (Stage::Signed, Stage::Signed);
            }
            Step::TakeBatch if misses_it => it.is_stopped = true,
            Step::TakeBatch => it.has_htlc = true,
            _ => return None,
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PAID_AS_TOLD, |_, it: &State| !it.pays_anew),
            Property::always(ENFORCEABLE, |_, it: &State| !(it.has_htlc && it.lacks_funding())),
            Property::always(NO_REVOKED_CLOSE, |_, it: &State| !(it.is_closed && it.is_behind)),
            Property::sometimes(GOES_ON, |_, it: &State| it.has_htlc && it.real == Stage::Signed),
            Property::sometimes(STOPS, |_, it: &State| it.is_stopped),
        ]
    }
}

fn broken(flaw: Option<Flaw>) -> Vec<&'static str> {
    let found = Node(flaw).checker().spawn_bfs().join().discoveries();
    assert!(found.contains_key(GOES_ON) && found.contains_key(STOPS));
    let promises = [PAID_AS_TOLD, ENFORCEABLE, NO_REVOKED_CLOSE];
    promises.into_iter().filter(|name| found.contains_key(name)).collect()
}

#[test]
fn a_lost_splice_costs_at_most_the_channel_and_each_rule_is_needed() {
    assert_eq!(broken(None), [""; 0]);
    assert_eq!(broken(Some(Flaw::OrderOutlivesDoubt)), [PAID_AS_TOLD]);
    assert_eq!(broken(Some(Flaw::UnknownFundingIsIgnored)), [ENFORCEABLE]);
    assert_eq!(broken(Some(Flaw::CloseInDoubt)), [NO_REVOKED_CLOSE]);
}
