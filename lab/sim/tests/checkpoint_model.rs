//! A model check of partial checkpoints: whichever record is the last to commit, a load gives the
//! state that all records give. It shares no code with the product, and a batch is one record.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use stateright::{Checker, Model, Property};

const CHANNELS: [u8; 2] = [0, 1];
const MOST_RECORDS: usize = 9;

/// One rule of the design, left out.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    NothingOutdated,
    ChangesCountedFromTheFinish,
    SuccessorKeeps,
    OnlyTheLastKept,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Record {
    Image(u8, u8),
    Step(u8),
    Removed(u8),
    Mark { kept: Vec<Range<usize>>, outdated: BTreeSet<u8> },
    Finish { mark: usize },
}

type Heights = BTreeMap<u8, u8>;

fn apply(heights: &mut Heights, record: &Record) {
    match *record {
        Record::Image(channel, height) => _ = heights.insert(channel, height),
        Record::Step(channel) => _ = heights.entry(channel).and_modify(|height| *height += 1),
        Record::Removed(channel) => _ = heights.remove(&channel),
        Record::Mark { .. } | Record::Finish { .. } => {}
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    log: Vec<Record>,
    heights: Heights,
    // The rest is the holder's memory.
    changed: BTreeSet<u8>,
    series: Vec<Range<usize>>,
    /// The running checkpoint's mark, and the channels that it has yet to image.
    running: Option<(usize, BTreeSet<u8>)>,
}

impl State {
    fn append(&mut self, record: Record) {
        apply(&mut self.heights, &record);
        self.log.push(record);
    }

    fn load(&self) -> Heights {
        let finished =
            |it: &Record| if let Record::Finish { mark } = it { Some(*mark) } else { None };
        let (start, mut heights) = (self.log.iter().rev().find_map(finished), Heights::new());
        if let Some(start) = start
            && let Record::Mark { kept, .. } = &self.log[start]
        {
            for at in kept.iter().cloned().flatten().chain([start]) {
                match &self.log[at] {
                    image @ Record::Image(..) => apply(&mut heights, image),
                    Record::Mark { outdated, .. } => heights.retain(|it, _| !outdated.contains(it)),
                    _ => {}
                }
            }
        }
        self.log[start.unwrap_or(0)..].iter().for_each(|record| apply(&mut heights, record));
        heights
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    OpenOrStep(u8),
    Remove(u8),
    Mark { is_partial: bool },
    ImageOrFinish,
    TakeOver,
}

struct Checkpoints(Option<Flaw>);

impl Model for Checkpoints {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        if state.log.len() < MOST_RECORDS {
            actions.extend(CHANNELS.map(Action::OpenOrStep));
            actions.extend(CHANNELS.map(Action::Remove));
            actions.extend([false, true].map(|is_partial| Action::Mark { is_partial }));
            actions.extend([Action::ImageOrFinish, Action::TakeOver]);
        }
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, has) = (before.clone(), |flaw| self.0 == Some(flaw));
        match action {
            Action::OpenOrStep(channel) => {
                let is_open = state.heights.contains_key(&channel);
                state.append(if is_open {
                    Record::Step(channel)
                } else {
                    Record::Image(channel, 0)
                });
                state.changed.insert(channel);
            }
            Action::Remove(channel) => {
                state.heights.get(&channel)?;
                state.append(Record::Removed(channel));
                state.changed.insert(channel);
            }
            Action::Mark { is_partial } => {
                if is_partial && (state.running.is_some() || state.series.is_empty()) {
                    return None;
                }
                let mut outdated = std::mem::take(&mut state.changed);
                let all = || state.heights.keys().copied().collect();
                state.running =
                    Some((state.log.len(), if is_partial { outdated.clone() } else { all() }));
                outdated.retain(|_| is_partial && !has(Flaw::NothingOutdated));
                state.series.retain(|_| is_partial);
                state.append(Record::Mark { kept: state.series.clone(), outdated });
            }
            Action::ImageOrFinish => match state.running.as_mut()?.1.pop_first() {
                Some(channel) => {
                    let image = before.heights.get(&channel).map(|it| Record::Image(channel, *it));
                    state.log.extend(image);
                }
                None => {
                    let (mark, _) = state.running.take()?;
                    state.append(Record::Finish { mark });
                    state.series.retain(|_| !has(Flaw::OnlyTheLastKept));
                    state.series.push(mark..state.log.len());
                    state.changed.retain(|_| !has(Flaw::ChangesCountedFromTheFinish));
                }
            },
            Action::TakeOver => {
                let is_running = state.running.take().is_some();
                state.series.retain(|_| has(Flaw::SuccessorKeeps) && !is_running);
                state.changed.clear();
            }
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("a load is right", |_, state: &State| state.load() == state.heights)]
    }
}

fn holds(flaw: Option<Flaw>) -> bool {
    Checkpoints(flaw).checker().spawn_dfs().join().discoveries().is_empty()
}

#[test]
fn a_load_gives_the_latest_state() {
    assert!(holds(None));
}

#[test]
fn each_rule_is_needed() {
    use Flaw::*;
    let flaws = [NothingOutdated, ChangesCountedFromTheFinish, SuccessorKeeps, OnlyTheLastKept];
    assert_eq!(flaws.map(|flaw| holds(Some(flaw))), [false; 4]);
}
