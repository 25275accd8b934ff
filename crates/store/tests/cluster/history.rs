//! Whether what clients saw of one key could have happened in a single order.
//!
//! Every write is a compare-and-swap to a value that is never used again and names the one before
//! it. So the only possible order is that of the chain, and no search is needed.

use std::collections::{BTreeMap, HashSet};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

/// The default stands for the key's absence.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Value {
    pub version: u64,
    id: u64,
    previous_id: u64,
}

impl Value {
    pub fn next(self) -> Value {
        Value { version: self.version + 1, id: rand::random(), previous_id: self.id }
    }
}

#[derive(Clone, Copy, Debug)]
pub enum Outcome {
    Read(Value),
    Committed(Value),
    Refused { tried: Value, found: Value },
    Unknown(Value),
}

#[derive(Clone, Copy, Debug)]
pub struct Operation {
    pub began: Instant,
    pub ended: Instant,
    pub outcome: Outcome,
}

pub fn check(history: &[Operation]) -> Result<(), String> {
    let mut chain = BTreeMap::from([(0, Value::default())]);
    for operation in history {
        if let Some(value) = seen(operation)
            && *chain.entry(value.version).or_insert(value) != value
        {
            return Err(format!("version {} has two values: {operation:?}", value.version));
        }
    }
    for (before, value) in chain.values().zip(chain.values().skip(1)) {
        if value.previous_id != before.id {
            return Err(format!("{value:?} does not follow {before:?}"));
        }
    }
    let took_effect: HashSet<_> = chain.into_values().collect();

    let mut ends: Vec<_> =
        history.iter().filter_map(|it| Some((it.ended, seen(it)?.version))).collect();
    ends.sort();
    for place in 1..ends.len() {
        ends[place].1 = ends[place].1.max(ends[place - 1].1);
    }
    for operation in history {
        let earlier = &ends[..ends.partition_point(|(ended, _)| *ended < operation.began)];
        let known = earlier.last().map_or(0, |(_, version)| *version);
        let is_possible = match operation.outcome {
            Outcome::Read(value) => value.version >= known,
            Outcome::Committed(value) => value.version > known,
            Outcome::Unknown(value) => value.version > known || !took_effect.contains(&value),
            Outcome::Refused { tried, found } => {
                found.version >= known
                    && found.id != tried.previous_id
                    && !took_effect.contains(&tried)
            }
        };
        if !is_possible {
            return Err(format!("version {known} had been seen before {operation:?}"));
        }
    }
    Ok(())
}

fn seen(operation: &Operation) -> Option<Value> {
    match operation.outcome {
        Outcome::Read(value) | Outcome::Committed(value) => Some(value),
        Outcome::Refused { found, .. } => Some(found),
        Outcome::Unknown(_) => None,
    }
}

#[test]
fn lost_writes_stale_reads_and_false_refusals_are_caught() {
    use Outcome::{Committed, Read, Refused, Unknown};
    let start = Instant::now();
    let in_turn = |outcomes: &[Outcome]| {
        let at = |second| start + Duration::from_secs(second);
        let operation = |(turn, &outcome): (u64, _)| Operation {
            began: at(2 * turn),
            ended: at(2 * turn + 1),
            outcome,
        };
        check(&(0..).zip(outcomes).map(operation).collect::<Vec<_>>())
    };
    let none = Value::default();
    let (one, rival) = (none.next(), none.next());
    in_turn(&[
        Unknown(one),
        Read(none),
        Refused { tried: rival, found: one },
        Committed(one.next()),
    ])
    .unwrap();
    in_turn(&[Committed(one), Committed(rival)]).unwrap_err();
    in_turn(&[Committed(one), Read(none)]).unwrap_err();
    in_turn(&[Committed(one), Unknown(rival), Committed(rival.next())]).unwrap_err();
    in_turn(&[Refused { tried: one, found: none }]).unwrap_err();
    in_turn(&[Committed(one), Refused { tried: one, found: one }]).unwrap_err();
}
