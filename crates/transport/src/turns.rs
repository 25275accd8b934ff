//! Whose socket is read next.
//!
//! Readable connections wait in one line for each class, and a poll serves a fixed number from
//! each. However many strangers shout, they take only their share of a worker.

use std::collections::VecDeque;

use crate::ConnId;

#[derive(Clone, Copy)]
pub enum Class {
    /// Peers that the node keeps connected.
    Kept,
    /// Kept peers in mid-handshake.
    Opening,
    /// Callers that have not sent `init` yet. Kept peers are among them.
    Caller,
    Stranger,
}

const TURNS_PER_POLL: [usize; 4] = [32, 16, 16, 2];

#[derive(Default)]
pub struct Turns([VecDeque<ConnId>; 4]);

impl Turns {
    pub fn join(&mut self, class: Class, conn: ConnId) {
        self.0[class as usize].push_back(conn);
    }

    pub fn is_empty(&self) -> bool {
        self.0.iter().all(VecDeque::is_empty)
    }

    pub fn has_waiting(&self, class: Class) -> bool {
        !self.0[class as usize].is_empty()
    }

    /// Takes this poll's share from the front of each line, and for handshakes that of `polls`.
    pub fn next_round(&mut self, polls: usize) -> Vec<ConnId> {
        let [kept, opening, caller, stranger] = TURNS_PER_POLL;
        let lines = self.0.iter_mut().zip([kept, opening * polls, caller * polls, stranger]);
        lines.flat_map(|(line, share)| line.drain(..share.min(line.len()))).collect()
    }
}
