//! What must hold in every state.

use stateright::{Model, Property};

use crate::protocol::{Act, Step, World};
use crate::state::{End, FROM_A_HALT, Offer, State, Unit};

pub const ONE_CONTENT: &str = "no place in our stream gets two contents";
pub const ACKS_COMMITTED: &str = "no ACK passes the committed input of an offered session";
pub const ONCE: &str = "no input is skipped or takes effect twice";
pub const NOTHING_NEW: &str = "a store that lacks output which the peer has sends nothing new";
pub const HALT_LOGS_NOTHING: &str = "a halting turn logs neither output nor position";
pub const CRASHES_ONCE: &str = "input that has crashed an instance crashes no successor";
pub const KEPT: &str = "without an old store, no connection ends that the log has promised to keep";
pub const SETTLES: &str = "without an old store, all input is acknowledged and all output arrives";
/// It shows that the others are not kept by doing nothing.
pub const CARRIES_ON: &str = "the last successor gets new output to the peer";

impl Model for World {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![self.first_state()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        self.steps(state, steps);
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        self.take(state, step)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_CONTENT, |_, it: &State| !it.has_two_contents),
            Property::always(ACKS_COMMITTED, |_, it: &State| {
                let log = it.active.committed;
                it.loss.is_some() || !log.offer.is_held() || it.acked <= log.position
            }),
            Property::always(ONCE, |_, it: &State| {
                let effects = it.active.committed.effects;
                effects[0] <= 1 && effects.is_sorted_by(|earlier, later| earlier >= later)
            }),
            Property::always(NOTHING_NEW, |_, it: &State| {
                !(it.has_sent_new && it.loss.is_some_and(|loss| loss.has_reached_peer))
            }),
            Property::always(HALT_LOGS_NOTHING, |world: &World, it: &State| {
                let log = it.active.committed;
                !world.input[..log.position.into()].contains(&Unit::Proof)
                    && !log.output.contains(&FROM_A_HALT)
            }),
            Property::always(CRASHES_ONCE, |_, it: &State| it.crashes <= 1),
            Property::always(KEPT, |world, it: &State| it.loss.is_some() || is_kept(world, it)),
            Property::always(SETTLES, |world, it: &State| it.loss.is_some() || settles(world, *it)),
            Property::sometimes(CARRIES_ON, |world: &World, it: &State| {
                let mut arrived = it.wire[..it.ack().next.into()].iter();
                it.active.committed.offer == world.design && arrived.any(|it| *it > world.takeovers)
            }),
        ]
    }
}

fn is_kept(world: &World, state: &State) -> bool {
    let is_streamed = world.start == Offer::Stream;
    match state.ended {
        None | Some(End::Suspect) => true,
        Some(End::NotOffered) => !is_streamed || state.withdrawals > 0,
        Some(End::OutputGap) => state.ack().next < state.active.committed.unlogged_to,
        Some(End::InputGap) => !state.promised.is_held(),
        Some(End::Mismatch | End::Doubt) => false,
    }
}

/// Runs on with no more faults, and with only what both ends would send again: neither the relay's
/// copy nor any other old packet helps.
fn settles(world: &World, mut it: State) -> bool {
    use {Act::*, Step::*};
    loop {
        let (before, active) = (it, it.active);
        let output = (active.sends_from..world.may_leave(&active)).map(Arrive);
        let is_own_echo = it.echo == world.timestamp(&it);
        let ack = Hear { ack: it.ack(), is_own_echo, is_replayed: false };
        let acts = [Receive, Read, LogInput, ack, Clear].map(Active);
        for step in [GiveUp, Commit, Echo].into_iter().chain(output).chain(acts) {
            it = world.take(&it, step).unwrap_or(it);
        }
        if it.ended.is_some() || it.active.is_halted || it.active.is_dead {
            return true;
        }
        if it == before {
            let log = it.active.committed;
            return usize::from(it.acked) == world.input.len()
                && !log.effects[..world.input.len()].contains(&0)
                && it.ack().next == log.end;
        }
    }
}
