//! A channel's part in splicing: its state, and what can be read from it.
//!
//! All of it is durable, also what BOLT 2 forgets with a connection. The next one logs that.

mod apply;
mod judging;
mod locking;
mod negotiation;
mod quiescence;
mod reconnection;
mod signing;
mod stake;

use bitcoin::amount::serde::as_sat;
use bitcoin::{SignedAmount, Txid};
use serde::{Deserialize, Serialize};

use super::Channel;
use crate::splice::{CommitmentSignatures, Construction, Order, SpliceMessage, Step};
use crate::{
    Contribution, Effects, Env, Event, Funding, Replaced, ShortChannelId, Splice, SpliceEvent,
    Violation,
};

/// All that a channel knows of splices. It is stored as it is, from format level 4.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splices {
    order: Option<Order>,
    quiet: Quiet,
    talk: Talk,
    /// Oldest first. Only the last can be unfinished.
    candidates: Vec<Splice>,
    /// On how many connections that one has stalled.
    stalls: u8,
    /// Each transaction on which we have signed the peer's present commitment, also if it was
    /// aborted, with the satoshis that our balance gained there.
    built: Vec<(Txid, i64)>,
    /// The candidate that is deep enough, and the last that each side has said so of.
    confirmed: Option<(Txid, ShortChannelId)>,
    locked: Option<(Txid, ShortChannelId)>,
    peer_locked: Option<Txid>,
    past: Option<Past>,
    /// Whether a pause that the peer knew of has ended on this connection.
    has_paused: bool,
}

/// How far the channel is on its way to quiescence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Quiet {
    is_held: bool,
    /// Each side's `stfu`, by whether it claimed to be the initiator.
    sent: Option<bool>,
    heard: Option<bool>,
}

/// What we wait for in a negotiation.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
enum Talk {
    None,
    /// `splice_ack` or `tx_ack_rbf`.
    Asked,
    Building(Box<Construction>),
    /// The echo of our `tx_abort`.
    Aborting,
}

/// What is kept of the splices that have taken force.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
struct Past {
    #[serde(with = "as_sat")]
    change: SignedAmount,
    /// All, as a pending forward may name the channel by any of their short ids.
    replaced: Vec<Replaced>,
    last: Splice,
    /// The other versions of that one.
    rivals: Vec<Txid>,
}

const LOUD: Quiet = Quiet { is_held: false, sent: None, heard: None };

static UNSPLICED: Splices = Splices {
    order: None,
    quiet: LOUD,
    talk: Talk::None,
    candidates: Vec::new(),
    stalls: 0,
    built: Vec::new(),
    confirmed: None,
    locked: None,
    peer_locked: None,
    past: None,
    has_paused: false,
};

impl Splices {
    fn unfinished(&self) -> Option<&Splice> {
        self.candidates.last().filter(|it| !it.is_finished)
    }

    fn candidate(&self, txid: Txid) -> Option<&Splice> {
        self.candidates.iter().find(|it| it.txid() == txid)
    }

    /// Whether the peer knows of a pause.
    fn is_quiet(&self) -> bool {
        self.quiet.sent.or(self.quiet.heard).is_some() || self.is_under_way()
    }

    /// Whether a transaction is being negotiated, signed or aborted.
    fn is_under_way(&self) -> bool {
        self.talk != Talk::None || self.unfinished().is_some()
    }
}

impl Channel {
    fn splices(&self) -> &Splices {
        self.splices.as_deref().unwrap_or(&UNSPLICED)
    }

    /// The transactions that may replace the [funding in force](Channel::funding), oldest first.
    /// Each spends it, so at most one confirms. Commitments are signed for all.
    pub fn candidates(&self) -> &[Splice] {
        &self.splices().candidates
    }

    /// What the next order would build on: the funding in force, and the candidate that it replaces.
    pub fn splice_base(&self) -> (Txid, Option<Txid>) {
        (self.funding().outpoint.txid, self.candidates().last().map(Splice::txid))
    }

    /// The splice that made the funding in force, if one did.
    pub fn last_splice(&self) -> Option<&Splice> {
        self.splices().past.as_ref().map(|past| &past.last)
    }

    /// The fundings that splices have replaced, oldest first.
    pub fn replaced(&self) -> &[Replaced] {
        self.splices().past.as_ref().map_or(&[], |past| &past.replaced)
    }

    /// The one of those that is this output.
    pub fn replaced_at(&self, output: bitcoin::OutPoint) -> Option<&Replaced> {
        self.replaced().iter().find(|it| it.funding.outpoint == output)
    }

    /// The funding with which the channel was opened.
    pub fn first_funding(&self) -> &Funding {
        self.replaced().first().map_or(self.funding(), |it| &it.funding)
    }

    /// What the splices that have taken force have added to our balance, in all.
    pub fn spliced(&self) -> SignedAmount {
        self.splices().past.as_ref().map_or(SignedAmount::ZERO, |past| past.change)
    }

    /// Our part of the splice that was [ordered](Channel::splice), until we have signed it or it
    /// has failed. Its coins must be kept for it.
    pub fn ordered_splice(&self) -> Option<&Contribution> {
        self.splices().order.as_ref().map(|order| &order.ours)
    }

    /// Whether a splice has begun, and has neither failed nor taken force.
    pub fn is_splicing(&self) -> bool {
        self.is_pausing() || !self.candidates().is_empty()
    }

    fn step(&mut self, step: Step, effects: &mut Effects) {
        self.emit(Event::Splice(SpliceEvent(step.into())), effects);
    }

    /// Logs the peer's signatures for each candidate, behind the commitment that they are on.
    pub(super) fn note_resigned(&mut self, all: Vec<CommitmentSignatures>, effects: &mut Effects) {
        if !all.is_empty() {
            self.step(Step::Resigned(all), effects);
        }
    }

    pub(super) fn on_splice_message(
        &mut self,
        env: &Env,
        message: SpliceMessage,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        match message {
            SpliceMessage::StartBatch(start) => self.on_start_batch(&start),
            SpliceMessage::Locked(it) => self.on_splice_locked(it.splice_txid, effects),
            SpliceMessage::Stfu(stfu) => self.on_stfu(stfu.initiator, effects),
            SpliceMessage::Abort(abort) => {
                self.on_abort(&abort.data, effects);
                Ok(())
            }
            // The peer sent it before it read our `tx_abort`.
            _ if self.splices().talk == Talk::Aborting => Ok(()),
            SpliceMessage::Signatures(theirs) => self.on_tx_signatures(env, theirs, effects),
            message => self.negotiate(env, message, effects),
        }
    }

    /// Takes the steps that waited for our turn to send.
    pub(super) fn advance_splices(&mut self, env: &Env, effects: &mut Effects) {
        if self.splices.is_some() && self.is_live() {
            self.send_splice_locked(effects);
            self.approach_quiescence(env, effects);
        }
        if !self.is_pausing() {
            (self.session.paused_ticks, self.session.is_stfu_refused) = (0, false);
        }
    }
}
