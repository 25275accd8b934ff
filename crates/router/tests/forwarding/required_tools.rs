//! Tools come, are cut off and are released at random, for any time and across takeovers. While one
//! is required, nothing passes without its word.

use std::collections::HashSet;
use std::sync::mpsc::Receiver;

use picket_channel::{FailureCode, PaymentHash};
use picket_router::{Intercepted, Ruling, Tool};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::fixture::*;
use crate::interceptor::{rule, seat_tool, take_over_with_tools};
use crate::waiting::payment;

const SEEDS: u64 = 40;
const STEPS: u8 = 60;

#[derive(Clone, Copy, Default, PartialEq)]
enum Seat {
    #[default]
    Released,
    Taken,
    Empty,
}

impl Seat {
    fn cut_off(&mut self) {
        if *self == Self::Taken {
            *self = Self::Empty;
        }
    }

    fn release(&mut self) {
        if *self == Self::Empty {
            *self = Self::Released;
        }
    }
}

/// What the node must do, by the rules alone.
#[derive(Default)]
struct Model {
    interceptor: Seat,
    acceptor: Seat,
    questions: Option<Receiver<Intercepted>>,
    open: Vec<Intercepted>,
    asked: HashSet<PaymentHash>,
    resumed: HashSet<PaymentHash>,
    /// How many forwards have passed with a ruling, and how many without.
    passed: [usize; 2],
}

impl Model {
    fn act(&mut self, node: &mut Fixture, rng: &mut impl Rng, step: u8) {
        match rng.random_range(0..14) {
            0 => (self.interceptor, self.questions) = (Seat::Taken, Some(seat_tool(node))),
            1 => {
                node.turn(PAYER, |shard| shard.set_interceptor(None));
                self.interceptor.cut_off();
            }
            2 => {
                node.turn(PAYER, |shard| drop(shard.applicants()));
                self.acceptor = Seat::Taken;
            }
            3 if self.acceptor == Seat::Taken => {
                node.turn(PAYER, |shard| shard.miss_acceptor());
                self.acceptor.cut_off();
            }
            4 => {
                let seats = [
                    (Tool::Interceptor, &mut self.interceptor),
                    (Tool::Acceptor, &mut self.acceptor),
                ];
                for (tool, seat) in seats.into_iter().filter(|_| rng.random()) {
                    node.turn(PAYER, |shard| shard.release(tool));
                    seat.release();
                }
            }
            5 => {
                take_over_with_tools(node);
                [&mut self.interceptor, &mut self.acceptor].into_iter().for_each(Seat::cut_off);
            }
            6 | 7 => node.wait(*[1, 4, 20, 100].choose(rng).unwrap()),
            8 | 9 if !self.open.is_empty() => {
                let question = self.open.swap_remove(rng.random_range(0..self.open.len()));
                let fail = Ruling::Fail(FailureCode::TemporaryChannelFailure.into());
                let ruling = if rng.random() { Ruling::Resume } else { fail };
                self.resumed.extend((ruling == Ruling::Resume).then_some(question.hash));
                rule(node, &question, ruling);
            }
            10 if self.acceptor != Seat::Released => {
                let (peer, open) = (node.channel(PAYER).peer(), node.open_channel(step.into()));
                assert!(!node.accepts_opening(peer, &open), "a channel has passed unasked");
            }
            _ => node.pay(payment(step, 5_000)),
        }
        node.settle();
    }

    fn check(&mut self, node: &mut Fixture) {
        for question in self.questions.iter().flat_map(Receiver::try_iter) {
            self.asked.insert(question.hash);
            self.open.push(question);
        }
        for hash in node.peers[RECEIVER].received.drain(..) {
            let is_free = self.interceptor == Seat::Released && !self.asked.contains(&hash);
            assert!(is_free || self.resumed.contains(&hash), "a forward has passed with no ruling");
            self.passed[usize::from(is_free)] += 1;
        }
        let missing = [Tool::Interceptor, Tool::Acceptor].map(|it| node.shards[PAYER].misses(it));
        assert_eq!(missing, [self.interceptor, self.acceptor].map(|it| it == Seat::Empty));
    }
}

#[test]
fn nothing_passes_without_the_word_of_a_required_tool_whatever_becomes_of_it() {
    let mut passed = [0; 2];
    for seed in 0..SEEDS {
        println!("seed {seed}");
        let (mut node, mut rng) = (Fixture::new(), ChaCha8Rng::seed_from_u64(seed));
        let mut model = Model::default();
        for step in 0..STEPS {
            model.act(&mut node, &mut rng, step);
            model.check(&mut node);
        }
        passed = [0, 1].map(|kind| passed[kind] + model.passed[kind]);
    }
    assert!(!passed.contains(&0), "{passed:?}");
}
