//! Tells operators what becomes of each HTLC. Nothing waits for it.

use std::sync::atomic::Ordering::SeqCst;

use picket_channel::{
    ChannelKey, Failure, FailureCode, Height, HtlcId, Msat, Outcome, Preimage, Route,
    ShortChannelId, Source,
};
use picket_history::{Limit, Reason};
use serde::{Deserialize, Serialize};

use super::Shard;
use crate::EventNote;
use crate::admission::{Cause, Grounds, Losses};
use crate::mail::Settle;

/// A step of a forward, or of a payment from or to this node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HtlcEvent {
    /// When.
    pub unix_ms: u64,
    /// The incoming HTLC, unless this node is the payer.
    pub incoming: Option<Source>,
    /// The outgoing channel, by any of its names, unless this node is the payee or the onion is bad.
    pub outgoing: Option<ShortChannelId>,
    /// What happened.
    pub step: HtlcStep,
    /// The limit that refused it, if one did.
    pub limit: Option<Limit>,
}

/// What happened to an HTLC. Stored by variant position: add new variants only at the end.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HtlcStep {
    /// It was offered, under this id.
    Offered(HtlcId, Legs),
    /// The outgoing HTLC with this id was paid, or failed.
    Resolved(HtlcId, Option<Preimage>),
    /// The incoming HTLC of a forward was failed, with this BOLT 4 code if the failure is ours.
    Failed(Legs, u16, Reason),
    /// An incoming HTLC that pays this node was accepted.
    Received(Preimage),
    /// Such an HTLC was failed, with this BOLT 4 code.
    Declined(Legs, u16),
}

/// The amount and the expiry on each side. Zero where there is no HTLC.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Legs {
    /// Incoming.
    pub incoming: (Msat, Height),
    /// Outgoing.
    pub outgoing: (Msat, Height),
}

impl Shard {
    fn observe(
        &mut self,
        source: Source,
        outgoing: Option<ShortChannelId>,
        step: HtlcStep,
        limit: Option<Limit>,
    ) {
        let incoming = (!source.is_own()).then_some(source);
        let event = HtlcEvent { unix_ms: self.now.unix_ms, incoming, outgoing, step, limit };
        if self.directory.logs_events.load(SeqCst) {
            self.turn.record.push(&EventNote::Happened(event).item());
        }
        self.turn.output.events.push(event);
    }

    /// The channel has just signed for as many HTLCs as there are expiries of incoming ones.
    pub(super) fn observe_offers(&mut self, key: ChannelKey, source_expiries: &[Height]) {
        let Some(channel) = self.state.link(key).map(|link| &link.channel) else { return };
        let older = channel.outgoing().len().saturating_sub(source_expiries.len());
        let offers = channel.outgoing().skip(older).zip(source_expiries);
        let offers = Vec::from_iter(offers.map(|(htlc, source_expiry)| {
            let incoming = (!htlc.source.is_own()).then_some((htlc.source_amount, *source_expiry));
            let legs = Legs {
                incoming: incoming.unwrap_or_default(),
                outgoing: (htlc.amount, htlc.expiry),
            };
            (htlc.source, HtlcStep::Offered(htlc.id, legs))
        }));
        let scid = channel.usable_id();
        offers.into_iter().for_each(|(source, step)| self.observe(source, scid, step, None));
    }

    pub(super) fn observe_resolved(
        &mut self,
        key: ChannelKey,
        id: HtlcId,
        source: Source,
        outcome: &Outcome,
    ) {
        let preimage = match outcome {
            Outcome::Fulfilled(preimage) => Some(*preimage),
            Outcome::Failed(_) => None,
        };
        let scid = self.channel(key).and_then(|channel| channel.usable_id());
        self.observe(source, scid, HtlcStep::Resolved(id, preimage), None);
    }

    /// Why the channel dropped an onion a moment ago.
    fn why_unwanted(&self, key: ChannelKey) -> Cause {
        let is_closing = self.channel(key).is_some_and(|channel| channel.is_shutting_down());
        if is_closing { Reason::IncomingLimit.into() } else { self.admission.storage.why_dropped() }
    }

    /// An incoming HTLC is about to get its outcome, unless it has one.
    pub(super) fn observe_settling(&mut self, settle: &Settle, mut cause: Option<Cause>) {
        let source = settle.source;
        let htlc = self.channel(source.channel).and_then(|it| it.incoming_htlc(source.htlc));
        let Some((htlc, route)) = htlc.and_then(|htlc| Some((htlc, htlc.route()?))) else { return };
        let mut legs = Legs { incoming: (htlc.amount, htlc.expiry), ..Legs::default() };
        let (outgoing, is_for_us) = match route {
            Route::Forward { scid, amount, expiry, .. } => {
                legs.outgoing = (*amount, *expiry);
                (Some(*scid), false)
            }
            Route::Reject(Failure::Local(FailureCode::TemporaryChannelFailure)) => {
                cause = Some(self.why_unwanted(source.channel));
                (None, false)
            }
            Route::Reject(Failure::Local(code)) => {
                (None, *code != FailureCode::InvalidOnionPayload)
            }
            Route::Reject(_) => (None, false),
            Route::Receive { .. } | Route::Keysend { .. } => (None, true),
        };
        let failure = match &settle.outcome {
            Outcome::Failed(failure) => failure,
            Outcome::Fulfilled(preimage) if is_for_us => {
                return self.observe(source, None, HtlcStep::Received(*preimage), None);
            }
            Outcome::Fulfilled(_) => return,
        };
        let is_replay = |onion| self.directory.replays.lock().is_replay(onion, source);
        let (code, reason) = match (failure, settle.keeper) {
            (Failure::Local(_), Some(_)) => (0, Reason::OnChain),
            (Failure::Downstream(_), _) | (_, Some(_)) => (0, Reason::Downstream),
            (Failure::Malformed { code, .. }, None) => (*code, Reason::BadOnion),
            (Failure::Local(code) | Failure::WithUpdate(code, _), None) => {
                let reason = htlc.onion_mark().is_some_and(is_replay).then_some(Reason::BadOnion);
                (code.number(), reason.unwrap_or(Grounds::from(*code).1.reason))
            }
        };
        // An interceptor may give the payer any failure.
        let reason = cause.map_or(reason, |it| it.reason);
        if let Some(limit) = cause.and_then(|it| it.limit).filter(|_| !is_for_us) {
            let fee = outgoing.map(|_| legs.incoming.0.saturating_sub(legs.outgoing.0));
            let loss = Losses::one(fee.unwrap_or_default(), self.now.online);
            self.admission.losses.entry(limit).or_default().add(loss);
        }
        let step = if is_for_us {
            HtlcStep::Declined(legs, code)
        } else {
            HtlcStep::Failed(legs, code, reason)
        };
        self.observe(source, outgoing, step, cause.and_then(|it| it.limit));
    }
}
