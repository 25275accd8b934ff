//! The end of a turn: sign what is owed, log the record, and only then give out what follows from it.

use std::mem;

use picket_channel::{NodeId, Signing};
use picket_history::Entry;
use picket_suspects::{Suspect, blame};

use super::Shard;
use crate::schedule::Job;
use crate::{Connection, Output, Record};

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
        self.stir_and_finish_turn(|_| (), append)
    }

    /// As [`finish_turn`](Self::finish_turn), and first gives `stir` the connections that are no
    /// longer [at rest](Self::memo_if_at_rest). The log must say so ahead of the turn's record.
    pub fn stir_and_finish_turn(
        &mut self,
        stir: impl FnOnce(&mut dyn Iterator<Item = Connection>),
        append: impl FnOnce(&[u8], Vec<Entry>, Logging),
    ) -> Output {
        self.serve_line();
        self.serve_gossip();
        self.order_page();
        stir(&mut self.stirred());
        self.turn.changed.clear();
        let record = self.turn.record.take();
        if !record.bytes().is_empty() {
            let history = mem::take(&mut self.turn.history);
            let how =
                Logging { will_sign: !self.turn.signings.is_empty(), is_barrier: record.closes };
            self.directory.log_changes(self.id, &record, || append(record.bytes(), history, how));
        }
        self.finish_signings();
        self.serve_onion_messages();
        if self.admission.storage.note_logged(record.bytes().len(), self.settings.state_bytes) {
            self.measure_state();
        }
        self.publish();
        self.keep_silent();
        mem::take(&mut self.turn.output)
    }

    /// Whom a crash is put down to that comes of work for `peer`.
    pub fn suspect(&self, peer: NodeId) -> Suspect {
        if self.has_real_channel(peer) { Suspect::Peer(peer.0) } else { Suspect::Strangers }
    }

    pub(super) fn finish_signings(&mut self) {
        for (peer, signing) in mem::take(&mut self.turn.signings) {
            self.send_all(peer, [signing.finish()]);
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
