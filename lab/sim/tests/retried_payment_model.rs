//! A model check of a payment that a doubt finds in flight. It shares no code with the router.
//!
//! The payment makes attempts over two channels, one at a time. The store is copied at any moment, and put
//! back at any later one. Each peer then agrees, closes, or stays away. A forward that may move to a sibling
//! has the same steps.

use stateright::{Checker, Model, Property};

const PAID_ONCE: &str = "the payee is paid at most once";
const NOT_PAID_AND_FAILED: &str = "no payment is both paid and failed";
const GOES_ON: &str = "once no channel can hide an HTLC, the payment can go on";
const FAILS: &str = "a payment fails after a restore";
const PAYS: &str = "a payment is made after a restore";

/// One rule of the design, left out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// stale 2
    FreesAPaymentBetweenAttempts,
    /// tier 1
    AWaitingAttemptHeedsOnlyItsChannel,
    /// usher 1
    FreesAPaymentThatWasWhollyOffered,
    /// chase 2
    AnyCloseEndsDoubt,
    NoCloseEndsDoubt,
}

struct Node(Option<Flaw>);

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Attempt {
    #[default]
    None,
    Waiting(usize),
    Offered(usize),
}

/// What the store has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    attempt: Attempt,
    begun: u8,
    /// How many commitments each channel has had.
    versions: [u8; 2],
    /// Whether the caller was told that it is paid.
    told: Option<bool>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    log: Log,
    copy: Option<Log>,
    /// The attempt that the doubt found, once the store has been put back.
    found: Option<Attempt>,
    is_doubted: [bool; 2],
    /// The peers' side.
    versions: [u8; 2],
    is_closed: [bool; 2],
    /// Whether the peer claimed the HTLC that its close had, once that is decided.
    on_chain: [Option<bool>; 2],
    times_paid: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Step {
    Begin(usize),
    Offer(usize),
    /// The attempt fails here, unsent.
    Refuse,
    /// By message, or by a close that the log accounts for.
    Resolve(usize, bool),
    GiveUp,
    Copy,
    PutBack,
    Agree(usize),
    /// It is final at once. `doubted_htlc_model.rs` has the blocks in between.
    Close(usize),
}

impl State {
    fn is_known(&self, channel: usize) -> bool {
        self.log.versions[channel] == self.versions[channel]
    }

    /// The truth, which the node learns from the peer or from the close.
    fn may_hide(&self, channel: usize) -> bool {
        self.is_doubted[channel] && !(self.is_closed[channel] && self.is_known(channel))
    }

    fn is_usable(&self, channel: usize) -> bool {
        !self.is_doubted[channel] && !self.is_closed[channel]
    }
}

impl Node {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// Whether the payment may send, or fail.
    fn is_free(&self, state: &State) -> bool {
        let hides = |channel: usize| match self.0 {
            Some(Flaw::AnyCloseEndsDoubt) => state.is_doubted[channel] && !state.is_closed[channel],
            Some(Flaw::NoCloseEndsDoubt) => state.is_doubted[channel],
            _ => state.may_hide(channel),
        };
        match state.found {
            Some(Attempt::None) if self.has(Flaw::FreesAPaymentBetweenAttempts) => true,
            Some(Attempt::Waiting(own)) if self.has(Flaw::AWaitingAttemptHeedsOnlyItsChannel) => {
                !hides(own)
            }
            Some(Attempt::Offered(_)) if self.has(Flaw::FreesAPaymentThatWasWhollyOffered) => true,
            _ => !hides(0) && !hides(1),
        }
    }

    fn steps_of_payment(&self, state: &State) -> Vec<Step> {
        match state.log.attempt {
            _ if state.log.told.is_some() => Vec::new(),
            Attempt::Offered(on) if state.may_hide(on) => Vec::new(),
            Attempt::Offered(on) => vec![Step::Resolve(on, true), Step::Resolve(on, false)],
            _ if !self.is_free(state) => Vec::new(),
            Attempt::Waiting(on) if state.is_usable(on) => vec![Step::Offer(on), Step::Refuse],
            Attempt::Waiting(_) => vec![Step::Refuse],
            Attempt::None if state.log.begun < 3 => {
                vec![Step::Begin(0), Step::Begin(1), Step::GiveUp]
            }
            Attempt::None => vec![Step::GiveUp],
        }
    }
}

impl Model for Node {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        steps.extend(self.steps_of_payment(state));
        match (state.copy, state.found) {
            (None, None) => steps.push(Step::Copy),
            (Some(_), None) => steps.push(Step::PutBack),
            _ => {}
        }
        for channel in (0..2).filter(|it| !state.is_closed[*it]) {
            steps.push(Step::Close(channel));
            steps.extend(state.is_known(channel).then_some(Step::Agree(channel)));
        }
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let mut next = state.clone();
        let log = &mut next.log;
        match step {
            Step::Begin(on) => (log.attempt, log.begun) = (Attempt::Waiting(on), log.begun + 1),
            Step::Offer(on) => log.attempt = Attempt::Offered(on),
            Step::Refuse => log.attempt = Attempt::None,
            // The chain has decided it once, whatever state was lost since.
            Step::Resolve(on, is_paid) => {
                let decided = state.on_chain[on];
                if decided.is_some_and(|was_paid| was_paid != is_paid) {
                    return None;
                }
                next.on_chain[on] = state.is_closed[on].then_some(is_paid);
                next.times_paid += u8::from(is_paid && decided.is_none());
                (log.attempt, log.told) = (Attempt::None, is_paid.then_some(true));
            }
            Step::GiveUp => log.told = Some(false),
            Step::Copy => next.copy = Some(*log),
            Step::PutBack => {
                *log = next.copy.take()?;
                (next.found, next.is_doubted) = (Some(log.attempt), [true; 2]);
            }
            Step::Agree(channel) => next.is_doubted[channel] = false,
            Step::Close(channel) => next.is_closed[channel] = true,
        }
        if let Step::Offer(on) | Step::Resolve(on, _) = step
            && !state.is_closed[on]
        {
            next.versions[on] += 1;
            next.log.versions[on] += 1;
        }
        Some(next)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PAID_ONCE, |_, state: &State| state.times_paid <= 1),
            Property::always(NOT_PAID_AND_FAILED, |_, state: &State| {
                state.log.told != Some(false) || state.times_paid == 0
            }),
            Property::always(GOES_ON, |node: &Self, state: &State| {
                let is_waiting = state.log.told.is_some() || state.may_hide(0) || state.may_hide(1);
                is_waiting || !node.steps_of_payment(state).is_empty()
            }),
            Property::sometimes(FAILS, |_, state: &State| {
                state.found.is_some() && state.log.told == Some(false)
            }),
            Property::sometimes(PAYS, |_, state: &State| {
                state.found == Some(Attempt::Waiting(0)) && state.log.told == Some(true)
            }),
        ]
    }
}

#[test]
fn a_payment_that_a_doubt_finds_in_flight_is_never_repeated_or_wrongly_failed() {
    Node(None).checker().spawn_bfs().join().assert_properties();
}

#[test]
fn each_rule_is_needed() {
    for (flaw, broken) in [
        (Flaw::FreesAPaymentBetweenAttempts, NOT_PAID_AND_FAILED),
        (Flaw::AWaitingAttemptHeedsOnlyItsChannel, PAID_ONCE),
        (Flaw::FreesAPaymentThatWasWhollyOffered, NOT_PAID_AND_FAILED),
        (Flaw::AnyCloseEndsDoubt, PAID_ONCE),
        (Flaw::NoCloseEndsDoubt, GOES_ON),
    ] {
        let checked = Node(Some(flaw)).checker().spawn_bfs().join();
        assert!(checked.discovery(broken).is_some(), "{flaw:?}");
    }
}
