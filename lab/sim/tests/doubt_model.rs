//! A model check of doubt, with several writes in flight. It shares no code with `picket-log`.
//!
//! A holder is cut off with its member, which goes on taking its writes. Another host wins an epoch and revokes the
//! holder's states. That host and the third then lose all of it, and start again. The writes that the member took
//! commit ahead of the store's notice, and every later one meets the notice.

use stateright::{Checker, Model, Property};

const DEPTH: usize = 3;
const MOST_WRITES: usize = 5;

const DOUBT_STANDS: &str = "no notice of a real loss is dispelled";
const NO_REVOKED_CLOSE: &str = "no close that the lost epoch never saw is broadcast";
const DOUBT_ENDS: &str = "a notice with no loss behind it is dispelled";
const CLOSE_LEAVES: &str = "a close is broadcast";

/// One rule of the design, left out.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    TwoWritesMakeAWitness,
    NoBarrier,
    CloseLeavesWithItsCommit,
    LastCloseStands,
}

struct Cluster(Option<Flaw>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    /// Whether each write that was sent closes a channel.
    closes: Vec<bool>,
    /// How many were in flight when each was sent.
    behind: Vec<usize>,
    committed: usize,
    /// How many the holder knows to have committed.
    learnt: usize,
    /// How many had committed when another host took over.
    cut_at: Option<usize>,
    /// How many had been sent when the store's notice became due.
    notice_at: Option<usize>,
    /// How many had committed when that other host's present process joined.
    joined_at: Option<usize>,
    is_dispelled: bool,
    /// The latest write whose close has been broadcast.
    broadcast: Option<usize>,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    Send {
        closes: bool,
    },
    Commit,
    Learn,
    TakeOverElsewhere,
    /// Two members restart. If another host had taken over, so does its instance, with nothing left of that.
    Restart,
    Join,
    Dispel,
    Broadcast(usize),
    /// A successor that is in doubt lets this write's close stand.
    BroadcastInDoubt(usize),
}

impl Model for Cluster {
    type State = State;
    type Action = Step;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, steps: &mut Vec<Step>) {
        use Step::*;
        steps.extend([false, true].map(|closes| Send { closes }));
        steps.extend([Commit, Learn, TakeOverElsewhere, Restart, Join, Dispel]);
        let closes = (0..state.committed).filter(|it| state.closes[*it]);
        steps.extend(closes.flat_map(|it| [Broadcast(it), BroadcastInDoubt(it)]));
    }

    fn next_state(&self, state: &State, step: Step) -> Option<State> {
        let (mut it, has) = (state.clone(), |flaw| self.0 == Some(flaw));
        let in_flight = &state.closes[it.learnt..];
        let needed = if has(Flaw::TwoWritesMakeAWitness) {
            2
        } else {
            2 + it.behind[..it.learnt].last().unwrap_or(&0)
        };
        match step {
            Step::Send { closes }
                if it.closes.len() < MOST_WRITES
                    && in_flight.len() < DEPTH
                    && (!in_flight.contains(&true) || has(Flaw::NoBarrier)) =>
            {
                it.closes.push(closes);
                it.behind.push(in_flight.len());
            }
            Step::Commit
                if it.committed < it.notice_at.or(it.cut_at).unwrap_or(it.closes.len()) =>
            {
                it.committed += 1
            }
            Step::Learn if it.learnt < it.committed => it.learnt += 1,
            Step::TakeOverElsewhere if it.notice_at.is_none() => it.cut_at = Some(it.committed),
            Step::Restart if it.notice_at.is_none() => {
                it.notice_at = Some(it.closes.len());
                it.joined_at.take_if(|_| it.cut_at.is_some());
            }
            Step::Join => it.joined_at = Some(it.committed),
            Step::Dispel
                if it.notice_at? == it.learnt && it.committed - it.joined_at? >= needed =>
            {
                it.is_dispelled = true
            }
            Step::Broadcast(write)
                if write + usize::from(!has(Flaw::CloseLeavesWithItsCommit)) < it.learnt =>
            {
                it.broadcast = it.broadcast.max(Some(write))
            }
            Step::BroadcastInDoubt(write)
                if write + 1 < it.committed || has(Flaw::LastCloseStands) =>
            {
                it.broadcast = it.broadcast.max(Some(write))
            }
            _ => return None,
        }
        Some(it)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(DOUBT_STANDS, |_, it: &State| !it.is_dispelled || it.cut_at.is_none()),
            Property::always(NO_REVOKED_CLOSE, |_, it: &State| {
                it.broadcast.zip(it.cut_at).is_none_or(|(write, cut_at)| write < cut_at)
            }),
            Property::sometimes(DOUBT_ENDS, |_, it: &State| it.is_dispelled),
            Property::sometimes(CLOSE_LEAVES, |_, it: &State| it.broadcast.is_some()),
        ]
    }
}

fn broken(flaw: Option<Flaw>) -> Vec<&'static str> {
    let checker = Cluster(flaw).checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    assert!([DOUBT_ENDS, CLOSE_LEAVES].iter().all(|it| checker.discovery(it).is_some()));
    [DOUBT_STANDS, NO_REVOKED_CLOSE]
        .into_iter()
        .filter(|it| checker.discovery(it).is_some())
        .collect()
}

#[test]
fn a_lost_epoch_is_never_overlooked_and_each_rule_is_needed() {
    assert_eq!(broken(None), [""; 0]);
    assert_eq!(broken(Some(Flaw::TwoWritesMakeAWitness)), [DOUBT_STANDS]);
    for flaw in [Flaw::NoBarrier, Flaw::CloseLeavesWithItsCommit, Flaw::LastCloseStands] {
        assert_eq!(broken(Some(flaw)), [NO_REVOKED_CLOSE]);
    }
}
