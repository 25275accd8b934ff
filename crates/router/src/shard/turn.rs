//! The end of a turn: sign what is owed, log the record, and only then give out what follows from it.

use std::mem;

use picket_channel::{NodeId, Signing};
use picket_history::Entry;
use picket_suspects::{Suspect, blame};

use super::Shard;
use crate::schedule::Job;
use crate::{Connection, Item, Output, Record};

/// What the present turn has decided so far.
#[derive(Default)]
pub(super) struct Turn {
    pub(super) record: Record,
    /// The history entries within `record`.
    pub(super) history: Vec<Entry>,
    /// Peers with a channel whose event is in `record`.
    pub(super) changed: Vec<NodeId>,
    /// Signatures to make once `record` is on its way.
    pub(super) signings: Vec<(NodeId, Signing)>,
    pub(super) output: Output,
}

/// How a turn's record is to be logged.
#[derive(Clone, Copy, Debug)]
pub struct Logging {
    /// Whether signatures follow. They are made after the append, so if that starts the commit, the two overlap.
    pub will_sign: bool,
    /// Whether no later batch may be sent until it has committed. [`State::doubt`](crate::State::doubt)
    /// counts on that for every close, or it would let a revoked commitment out.
    pub is_barrier: bool,
}

impl Shard {
    /// Signs what is owed (behind a backlog, a part of it), gives `append` the turn's record and the history
    /// entries within it (unless there is no record), and returns what follows from that record.
    pub fn finish_turn(&mut self, append: impl FnOnce(&[u8], Vec<Entry>, Logging)) -> Output {
        self.decide_turn();
        self.log_turn(None, append)
    }

    /// The first half of [`finish_turn`](Self::finish_turn). Where output is logged, it is then whole.
    pub fn decide_turn(&mut self) {
        self.serve_line();
        self.serve_gossip();
        self.order_page();
        if self.logs_streams {
            self.finish_output();
        }
    }

    /// Whether the turn has found proof that the state is old. None of its messages may be logged.
    pub fn is_halting(&self) -> bool {
        self.turn.output.halt.is_some()
    }

    /// Offers each message of the decided turn to `take`. The [`Output`] lacks those that it takes.
    pub fn offer_messages(&mut self, mut take: impl FnMut(Connection, &mut Vec<u8>) -> bool) {
        if !self.is_halting() {
            self.turn.output.messages.retain_mut(|(connection, bytes)| !take(*connection, bytes));
        }
    }

    /// The second half. The record also gets what the turn has done to its connections' `streams`.
    pub fn log_turn(
        &mut self,
        streams: Option<Vec<u8>>,
        append: impl FnOnce(&[u8], Vec<Entry>, Logging),
    ) -> Output {
        self.turn.changed.clear();
        let mut record = self.turn.record.take();
        self.turn.output.revoked = mem::take(&mut record.revoked);
        let state_bytes = record.bytes().len();
        streams.into_iter().for_each(|bytes| record.push(&Item::Endpoints(bytes)));
        if !record.bytes().is_empty() {
            let history = mem::take(&mut self.turn.history);
            let how =
                Logging { will_sign: !self.turn.signings.is_empty(), is_barrier: record.closes };
            self.directory.log_changes(self.id, &record, || append(record.bytes(), history, how));
        }
        if !self.logs_streams {
            self.finish_output();
        }
        if self.admission.storage.note_logged(state_bytes, self.settings.state_bytes) {
            self.measure_state();
        }
        self.publish();
        if !self.turn.output.payments.is_empty() {
            self.publish_spending();
        }
        mem::take(&mut self.turn.output)
    }

    fn finish_output(&mut self) {
        self.finish_signings();
        self.serve_onion_messages();
        self.keep_silent();
    }

    /// Whom a crash is put down to that comes of work for `peer`.
    pub fn suspect(&self, peer: NodeId) -> Suspect {
        if self.has_real_channel(peer) { Suspect::Peer(peer.0) } else { Suspect::Strangers }
    }

    pub(super) fn finish_signings(&mut self) {
        for (peer, signing) in mem::take(&mut self.turn.signings) {
            self.send_all(peer, signing.finish());
        }
    }

    fn serve_line(&mut self) {
        self.end_moments();
        loop {
            self.weigh_channels();
            while let Some(key) = self.scheduler.pop_touched() {
                self.line_up(key);
            }
            let Some((key, job)) = self.scheduler.next_job() else { return };
            // Also before a signature, which then covers more.
            self.take_in_unread(key);
            // Only now, because the check rations offers by how long this job has waited.
            self.scheduler.leave(key, job);
            if job == Job::Sign {
                let _blamed = self.channel(key).map(|it| blame(self.suspect(it.peer())));
                self.offer_and_sign(key);
            }
        }
    }
}
