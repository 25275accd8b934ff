//! The incoming side of a forward: hand it over once, and settle it as the outgoing side says.

use std::collections::HashSet;
use std::time::Duration;

use picket_channel::{
    Carrier, ChannelKey, Extras, Failure, FailureCode, NewHtlc, Outcome, Route, ShortChannelId,
    Source,
};
use picket_history::Entry;
use picket_sabotage::sabotaged;

use super::Shard;
use crate::admission::{Cause, Decision, Origin};
use crate::mail::{Forward, Letter, Settle};
use crate::own::{self, Part};

impl Shard {
    /// After a takeover: routes what was accepted and never offered on, and repeats the outcomes
    /// that incoming channels may not have logged.
    pub(crate) fn resume_payments(&mut self, busy: &[ChannelKey], forwarded: &HashSet<Source>) {
        let mut accepted = Vec::new();
        let mut outcomes = Vec::new();
        for (&key, link) in busy.iter().map(|key| (key, &self.state.links[key])) {
            let open = link.channel.incoming().filter(|h| h.is_locked_in() && !h.is_settled());
            accepted.extend(open.map(|htlc| Source { channel: key, htlc: htlc.id }));
            outcomes.extend(link.outcomes.iter().map(|(s, outcome)| (key, *s, outcome.clone())));
        }
        for source in accepted {
            if !forwarded.contains(&source) || sabotaged("forward_twice") {
                let was_asked = self.state.links[&source.channel].asked.contains(&source.htlc);
                let origin = if was_asked { Origin::Asked } else { Origin::Inherited };
                self.admission.receive(source, self.now.online, origin);
            }
        }
        for (key, source, outcome) in outcomes {
            self.report_outcome(key, source, outcome);
        }
    }

    /// Acts on the onions of the channel's HTLCs that now have room, and fails those that get none.
    pub(super) fn route_admitted(&mut self, key: ChannelKey) {
        let held = self.admission.unrouted(key).filter(|id| self.is_held_by_doubt(key, *id));
        let held = Vec::from_iter(held);
        held.iter().for_each(|id| _ = self.collect_lost_forward(key, *id));
        let pending = self.pending_of_limited_peer(key).unwrap_or_default();
        for (htlc, decision) in
            self.admit(key, |it, context| it.admit_incoming(context, &held, pending))
        {
            let source = Source { channel: key, htlc };
            let failed = |failure| Settle::here(source, Outcome::Failed(failure));
            match decision {
                Decision::Route(waited) => match self.destination(source, waited) {
                    Ok((shard, letter)) => self.post(shard, letter),
                    Err(failure) => self.settle_discreetly(failed(failure), None),
                },
                Decision::Settle(preimage) => {
                    self.settle(Settle::here(source, Outcome::Fulfilled(preimage)))
                }
                // It may have been given no room to wait in, and its failure says nothing of a path.
                Decision::Fail(failure, cause) => self.settle_for(failed(failure), Some(cause)),
            }
        }
        self.log_questions(key);
    }

    fn destination(
        &self,
        source: Source,
        waited: Duration,
    ) -> Result<(crate::ShardId, Letter), Failure> {
        let link = self.state.link(source.channel).expect("a locked-in HTLC has a channel");
        let channel = &link.channel;
        let incoming = channel.incoming_htlc(source.htlc).expect("a locked-in HTLC is listed");
        let is_replay = |onion| self.directory.replays.lock().is_replay(onion, source);
        let part = |meant, total| {
            let scid = channel.scid().unwrap_or(channel.alias());
            Part { source, scid, amount: incoming.amount, expiry: incoming.expiry, meant, total }
        };
        match incoming.route().expect("an HTLC is routed before it is settled") {
            Route::Reject(failure) => Err(failure.clone()),
            &Route::Receive { meant, total } => {
                Ok((own::HOME, Letter::Receive(incoming.hash, part(meant, total), incoming.mark())))
            }
            &Route::Keysend { meant, preimage } if self.settings.accepts_keysend => {
                Ok((own::HOME, Letter::Keysend(preimage, part(meant, meant))))
            }
            Route::Keysend { .. } => Err(FailureCode::InvalidOnionPayload.into()),
            Route::Forward { .. } if channel.is_closed() => {
                Err(FailureCode::PermanentChannelFailure.into())
            }
            Route::Forward { .. }
                if self.is_unfunded(source.channel)
                    || incoming.onion_mark().is_some_and(is_replay) =>
            {
                Err(FailureCode::TemporaryChannelFailure.into())
            }
            Route::Forward { scid, amount, expiry, onion } => {
                let (shard, key) =
                    self.directory.find(*scid).ok_or(FailureCode::UnknownNextPeer)?;
                let extra = picket_channel::Msat(sabotaged("overpay").into());
                let (next_key, names_node) =
                    incoming.blinding().map(|it| (it.next_key, it.names_node)).unwrap_or_default();
                let path_key = next_key.map(Extras::with_path_key).unwrap_or_default();
                let htlc = NewHtlc {
                    source,
                    source_amount: incoming.amount + extra,
                    amount: *amount + extra,
                    hash: incoming.hash,
                    expiry: *expiry,
                    onion: onion.clone(),
                    extras: path_key.and(&channel.extras(Carrier::PeerAdd, source.htlc)),
                };
                let inbound_fees = link.inbound_fees.honoured(self.now.unix_s());
                let forward = Forward {
                    waited,
                    names_node,
                    inbound_fees,
                    ..Forward::new(htlc, incoming.expiry, *scid)
                };
                Ok((shard, Letter::Forward(key, forward)))
            }
        }
    }

    /// Gives an incoming HTLC its outcome, unless it has one. Either way the outcome is then in
    /// the log ahead of the acknowledgement.
    pub(super) fn settle(&mut self, settle: Settle) {
        self.settle_for(settle, None);
    }

    pub(super) fn settle_for(&mut self, settle: Settle, cause: Option<Cause>) {
        self.observe_settling(&settle, cause);
        let Settle { source, mut outcome, mut extras, scid, keeper } = settle;
        let key = source.channel;
        self.fit_failure(key, &mut outcome, &mut extras);
        let line = self.ledger_line(source, scid);
        // Behind a backlog the signature may be seconds away.
        let may_reveal = self.scheduler.has_backlog() && self.turn.signings.is_empty();
        let settled = self.decide(key, |channel, env, effects| {
            let is_settled = channel.settle_with(source.htlc, outcome.clone(), &extras, effects);
            if is_settled && may_reveal {
                channel.reveal(env, source.htlc, effects);
            }
            is_settled
        });
        match outcome {
            _ if settled != Some(true) => {}
            Outcome::Fulfilled(_) => {
                if let Some(line) = line {
                    self.stats.settled += 1;
                    self.remember(Entry::Forward(line));
                } else {
                    self.book_receipt(source);
                }
                self.enforce(key);
            }
            Outcome::Failed(Failure::Local(_) | Failure::WithUpdate(..)) => {
                self.stats.failed_here += 1;
                self.stats.inherited_failed += u64::from(self.is_inherited(source));
            }
            Outcome::Failed(_) => self.stats.failed_downstream += 1,
        }
        self.remove_if_finished(key);
        if let Some((shard, outgoing)) = keeper {
            self.post(shard, Letter::Acknowledge(outgoing, source));
        }
    }

    fn ledger_line(
        &self,
        source: Source,
        outgoing: Option<ShortChannelId>,
    ) -> Option<picket_history::Forward> {
        let channel = self.channel(source.channel)?;
        let incoming = channel.incoming_htlc(source.htlc)?;
        let Route::Forward { amount, .. } = incoming.route()? else { return None };
        Some(picket_history::Forward {
            unix_ms: self.now.unix_ms,
            incoming_scid: channel.usable_id()?.0,
            outgoing_scid: outgoing?.0,
            amount_msat: amount.0,
            fee_msat: incoming.amount.saturating_sub(*amount).0,
        })
    }
}
