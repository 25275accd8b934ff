//! A model check of what the node may say of one HTLC on a channel in doubt. It shares no code with the router.
//!
//! The HTLC goes through its stages, and the store is put back to any of them. Any commitment that the peer
//! still has may confirm, and be replaced until it is final. Blocks pass without end.

use stateright::{Checker, Model, Property};

const NOT_PAID_AND_FAILED: &str = "no payment of ours is both paid and failed";
const SETTLED_WITH_MONEY: &str = "no held payment is settled without its money";
const NEVER_SILENT: &str = "after a final close, the node can end the payment or raises an alert";
const FAILS: &str = "a payment fails";
const SETTLES: &str = "a held payment is settled";

/// One rule of the design, left out.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    TimeEndsDoubt,
    NoOutputMeansFailed,
    FirstConfirmationFails,
    AnyCloseAllowsSettling,
    NoAlert,
}

struct Node(Option<Flaw>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Stage {
    Unoffered,
    /// The peer has a commitment with it, and has not revoked the one without.
    Signed,
    LockedIn,
    Paid,
    Failed,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    is_ours: bool,
    logged: Stage,
    real: Stage,
    /// The stage of the commitment that has confirmed.
    close: Option<Stage>,
    is_final: bool,
    is_claimed: bool,
    /// Whether the node has said that it was paid.
    told: Option<bool>,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Confirm(Stage),
    Bury,
    Claim,
    Tell(bool),
}

impl State {
    fn has_output(&self) -> bool {
        matches!(self.close, Some(Stage::Signed | Stage::LockedIn))
    }

    fn is_known(&self) -> bool {
        self.close == Some(self.logged)
            || (self.close, self.logged) == (Some(Stage::Unoffered), Stage::Signed)
    }
}

impl Node {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// What the node may say. It fails an HTLC with a known output by taking that back.
    fn answer(&self, state: &State) -> Option<bool> {
        state.close?;
        if !state.is_ours {
            return (state.is_known() || self.has(Flaw::AnyCloseAllowsSettling)).then_some(true);
        }
        let is_unpaid = state.is_known()
            || self.has(Flaw::TimeEndsDoubt)
            || self.has(Flaw::NoOutputMeansFailed) && !state.has_output();
        let fails = is_unpaid && (state.is_final || self.has(Flaw::FirstConfirmationFails));
        (state.is_claimed || fails).then_some(state.is_claimed)
    }
}

impl Model for Node {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        use Stage::*;
        let stages = [Unoffered, Signed, LockedIn, Paid, Failed];
        let starts = [(true, 0), (true, 1), (true, 2), (false, 2)];
        let from = |(is_ours, at): (bool, usize)| {
            stages.into_iter().skip(at).map(move |real| {
                let (close, is_final, is_claimed, told) = Default::default();
                State { is_ours, logged: stages[at], real, close, is_final, is_claimed, told }
            })
        };
        starts.into_iter().flat_map(from).collect()
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        if !state.is_final && !state.is_claimed {
            steps.push(Step::Confirm(state.real));
            steps.extend((state.real == Stage::Signed).then_some(Step::Confirm(Stage::Unoffered)));
        }
        steps.extend(state.close.map(|_| Step::Bury));
        let is_taken_back = state.told == Some(false) && state.is_known() && state.is_final;
        steps
            .extend((state.is_ours && state.has_output() && !is_taken_back).then_some(Step::Claim));
        steps.extend(self.answer(state).filter(|_| state.told.is_none()).map(Step::Tell));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut state = state.clone();
        match step {
            Step::Confirm(stage) => state.close = Some(stage),
            Step::Bury => state.is_final = true,
            Step::Claim => state.is_claimed = true,
            Step::Tell(is_paid) => state.told = Some(is_paid),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NOT_PAID_AND_FAILED, |_, it: &State| {
                it.told != Some(false) || !it.is_claimed && it.real != Stage::Paid
            }),
            Property::always(SETTLED_WITH_MONEY, |_, it: &State| {
                it.is_ours || it.told.is_none() || it.real != Stage::Failed
            }),
            Property::always(NEVER_SILENT, |node: &Self, it: &State| {
                let alerts = !it.is_known() && !node.has(Flaw::NoAlert);
                !it.is_final || alerts || node.answer(it).is_some()
            }),
            Property::sometimes(FAILS, |_, it: &State| it.told == Some(false)),
            Property::sometimes(SETTLES, |_, it: &State| !it.is_ours && it.told.is_some()),
        ]
    }
}

fn broken(flaw: Option<Flaw>) -> Vec<&'static str> {
    let found = Node(flaw).checker().spawn_bfs().join().discoveries();
    assert!(found.contains_key(FAILS) && found.contains_key(SETTLES));
    let promises = [NOT_PAID_AND_FAILED, SETTLED_WITH_MONEY, NEVER_SILENT];
    promises.into_iter().filter(|name| found.contains_key(name)).collect()
}

#[test]
fn only_evidence_about_an_htlc_ends_its_doubt_and_each_rule_is_needed() {
    assert_eq!(broken(None), [""; 0]);
    for flaw in [Flaw::TimeEndsDoubt, Flaw::NoOutputMeansFailed, Flaw::FirstConfirmationFails] {
        assert_eq!(broken(Some(flaw)), [NOT_PAID_AND_FAILED]);
    }
    assert_eq!(broken(Some(Flaw::AnyCloseAllowsSettling)), [SETTLED_WITH_MONEY]);
    assert_eq!(broken(Some(Flaw::NoAlert)), [NEVER_SILENT]);
}
