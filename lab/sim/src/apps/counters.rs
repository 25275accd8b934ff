//! The least application that can be caught acting on stale state.
//!
//! A peer asks for its counter's next height, and the node answers with a sum that includes a
//! number of its own choosing. Two sums at one height are two states signed at one height.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use picket_log::{Checkpoint, Extent, Log};
use rand::Rng;
use serde::{Deserialize, Serialize};

use super::{App, Input, PEERS};
use crate::audit::Audit;
use crate::links::LinkId;
use crate::process::{Io, Stamp};
use crate::schedule::Schedule;

#[derive(Default)]
pub struct Counters([Peer; PEERS]);

#[derive(Default)]
struct Peer {
    wanted: u64,
    known: Counter,
    is_connected: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Counter {
    height: u64,
    sum: u64,
}

#[derive(Serialize, Deserialize)]
enum Record {
    Image(usize, Counter),
    Step(usize, u32, #[serde(with = "serde_bytes")] Vec<u8>),
    Outdated(BTreeSet<usize>),
}

pub struct Node {
    state: BTreeMap<usize, Counter>,
    /// Each request's peer and connection, and the height that it asks for.
    requests: VecDeque<(usize, LinkId, u64)>,
    logged: Stamp,
    images_left: Vec<usize>,
    changed: BTreeSet<usize>,
}

impl Node {
    fn log(&mut self, record: &Record, io: &mut Io<Counters>) {
        let record = encode(record);
        Counters::apply(&mut self.state, &record);
        self.logged = io.append(&record);
    }
}

fn encode(value: &impl Serialize) -> Vec<u8> {
    postcard::to_stdvec(value).expect("writing to memory succeeds")
}

impl App for Counters {
    type State = BTreeMap<usize, Counter>;
    type Node = Node;

    const BATCH_BYTES: &[usize] = &[64, 1_000, 20_000];
    const LOAD_GAP_MS: u64 = 100;

    fn new(_: &mut Schedule) -> Self {
        Self::default()
    }

    fn apply(state: &mut Self::State, record: &[u8]) {
        match postcard::from_bytes(record).expect("records are whole") {
            Record::Image(peer, counter) => drop(state.insert(peer, counter)),
            Record::Step(peer, number, _) => drop(state.entry(peer).and_modify(|counter| {
                *counter =
                    Counter { height: counter.height + 1, sum: counter.sum + u64::from(number) };
            })),
            Record::Outdated(_) => {}
        }
    }

    fn apply_kept(state: &mut Self::State, record: &[u8]) {
        match postcard::from_bytes(record).expect("records are whole") {
            Record::Image(..) => Self::apply(state, record),
            Record::Step(..) => {}
            Record::Outdated(peers) => state.retain(|peer, _| !peers.contains(peer)),
        }
    }

    fn summary(state: &Self::State) -> Vec<u8> {
        encode(state)
    }

    fn take_over(&self, state: Self::State, _: &Log, _: &mut Schedule) -> Node {
        Node {
            state,
            requests: VecDeque::new(),
            logged: Stamp::default(),
            images_left: Vec::new(),
            changed: BTreeSet::new(),
        }
    }

    fn node_handle(node: &mut Node, peer: usize, link: LinkId, input: Input) {
        if let Input::Message(bytes) = input {
            let height = postcard::from_bytes(&bytes).expect("messages are whole");
            node.requests.push_back((peer, link, height));
        }
    }

    fn node_turn(node: &mut Node, io: &mut Io<Self>) -> Result<bool, String> {
        let Some((peer, link, height)) = node.requests.pop_front() else { return Ok(false) };
        if !node.state.contains_key(&peer) {
            node.log(&Record::Image(peer, Counter::default()), io);
            node.changed.insert(peer);
        }
        if height == node.state[&peer].height + 1 {
            let most_bytes = if io.schedule.one_in(40) { 12_000 } else { 100 };
            let filler = vec![0; io.schedule.rng.random_range(0..most_bytes)];
            node.log(&Record::Step(peer, io.schedule.rng.random(), filler), io);
            node.changed.insert(peer);
        }
        io.send(link, node.logged, encode(&node.state[&peer]));
        Ok(!node.requests.is_empty())
    }

    fn begin_checkpoint(
        node: &mut Node,
        extent: Extent,
        log: &Log,
        audit: &mut Audit<Self>,
    ) -> Checkpoint {
        let changed = std::mem::take(&mut node.changed);
        if extent == Extent::Partial {
            node.images_left = changed.iter().copied().collect();
            return audit.begin_partial(log, &encode(&Record::Outdated(changed)));
        }
        node.images_left = node.state.keys().copied().collect();
        log.begin_checkpoint()
    }

    fn continue_checkpoint(node: &mut Node, io: &mut Io<Self>) -> bool {
        if let Some(peer) = node.images_left.pop() {
            node.log(&Record::Image(peer, node.state[&peer]), io);
        }
        node.images_left.is_empty()
    }

    fn add_load(&mut self, schedule: &mut Schedule) -> (usize, Vec<Vec<u8>>) {
        let index = schedule.rng.random_range(0..PEERS);
        let peer = &mut self.0[index];
        if !peer.is_connected || peer.wanted > peer.known.height + 5 {
            return (index, Vec::new());
        }
        peer.wanted += 1;
        (index, vec![encode(&peer.wanted)])
    }

    fn peer_handle(
        &mut self,
        index: usize,
        input: Input,
        _: &mut Schedule,
    ) -> Result<Vec<Vec<u8>>, String> {
        let peer = &mut self.0[index];
        peer.is_connected = !matches!(input, Input::Disconnected);
        match input {
            Input::Connected => {
                return Ok((peer.known.height..=peer.wanted)
                    .map(|height| encode(&height))
                    .collect());
            }
            Input::Message(bytes) => {
                let told: Counter = postcard::from_bytes(&bytes).expect("messages are whole");
                let known = peer.known;
                if told.height == known.height && told != known {
                    return Err(format!("the node said {known:?}, and then {told:?}"));
                }
                // Only a superseded instance is behind, and the audit judges whether it may speak.
                if told.height > known.height {
                    peer.known = told;
                }
            }
            Input::Disconnected => {}
        }
        Ok(Vec::new())
    }

    fn check_finished(&self, committed: &Self::State) -> Result<(), String> {
        self.0.iter().enumerate().try_for_each(|(index, Peer { wanted, known, .. })| {
            let stored = committed.get(&index).copied().unwrap_or_default();
            let agrees = *known == stored && known.height == *wanted;
            agrees.then_some(()).ok_or_else(|| {
                format!("a peer wants {wanted} and knows {known:?}; the log has {stored:?}")
            })
        })
    }
}
