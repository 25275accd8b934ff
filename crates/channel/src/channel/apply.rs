//! The only code that changes a channel's durable state.

use super::{Channel, Closure, Local};
use crate::htlc::{Fate, IncomingStage as In, OutgoingStage as Out};
use crate::{
    AddedHtlc, Carrier, CommitmentNumber, Effects, Event, Extras, HtlcId, IncomingHtlc, Notice,
    Outcome, OutgoingHtlc, ReceivedHtlc,
};

pub(super) const OUT_OF_ORDER: &str =
    "an event was applied out of order: the log is not this channel's";

impl Channel {
    /// Applies one event from the log. It does no curve operation.
    ///
    /// # Panics
    /// If the event does not follow from this state. Going on would mean acting on a wrong one.
    pub fn apply(&mut self, event: &Event, notices: &mut Vec<Notice>) {
        let was_ready = self.is_ready();
        match event {
            Event::Signed { number, feerate, added } => {
                assert!(!self.awaits_revocation() && !self.is_closed(), "{OUT_OF_ORDER}");
                self.remote.signed_feerate = Some(*feerate);
                assert_eq!(*number, self.remote_number(), "{OUT_OF_ORDER}");
                self.revoked_last = false;
                self.apply_signed(*number, added);
            }
            Event::Accepted { number, feerate, added, removed, signature, htlc_signatures } => {
                assert!(*number == self.local.number.next() && !self.is_closed(), "{OUT_OF_ORDER}");
                self.local = Local { number: *number, feerate: *feerate };
                let signed = &mut self.in_force;
                (signed.signature, signed.htlc_signatures) = (*signature, htlc_signatures.clone());
                self.revoked_last = true;
                self.apply_accepted_incoming(added, notices);
                self.apply_accepted_outgoing(removed, notices);
            }
            Event::PeerRevoked { number, secret, next_point } => {
                let remote = &mut self.remote;
                assert_eq!(*number, remote.revocations.next(), "{OUT_OF_ORDER}");
                remote.revocations.push(*secret);
                remote.feerate = remote.signed_feerate.take().expect(OUT_OF_ORDER);
                remote.point = remote.next_point.replace(*next_point).expect(OUT_OF_ORDER);
                self.apply_revoked(*number, notices);
                self.forget_built();
            }
            Event::Settled { id, outcome } => {
                let index = self.incoming_index(*id).expect(OUT_OF_ORDER);
                self.incoming[index].fate = Fate::Settled(outcome.clone());
                self.extras.remove(&(Carrier::PeerAdd, *id));
                notices.push(Notice::Settled(*id));
            }
            Event::FundingConfirmed(scid) => {
                self.scid = Some(*scid);
                self.announcement = None;
            }
            Event::PeerReady { next_point, alias } => {
                self.remote.next_point = Some(*next_point);
                self.peer_alias = *alias;
            }
            Event::Announced(proof) => self.announcement = Some(proof.clone().into()),
            Event::Shutdown(script) => self.shutdown = Some(script.clone()),
            Event::CloseTerms(terms) => self.close_terms = *terms,
            Event::PeerShutdown(script) => self.peer_shutdown = Some(script.clone()),
            Event::Closed(closure) => {
                self.closure = Some(Box::new(closure.clone()));
                notices.extend(match closure {
                    Closure::Cooperative(signed) => Some(Notice::CooperativeClose(signed.clone())),
                    Closure::Forced => Some(Notice::ForceClosed),
                    Closure::OnChain => None,
                });
            }
            Event::ResolvedOnChain(id, outcome) => {
                let index = self.outgoing_index(*id).expect(OUT_OF_ORDER);
                self.outgoing[index].resolve(outcome, None, notices);
            }
            Event::Splice(event) => self.apply_splice(&event.0, notices),
            Event::Stopped(stopped) => self.stopped = *stopped,
            Event::Extras(carrier, id, extras) => {
                self.extras.insert((*carrier, *id), extras.clone());
            }
            Event::Blinded(id, it) => self.incoming_mut(*id).blinding = Some(it.clone()),
            Event::Held(id, hold) => self.incoming_mut(*id).hold = Some(*hold),
        }
        if self.is_ready() && !was_ready {
            notices.push(Notice::Ready);
        }
    }

    pub(super) fn incoming_mut(&mut self, id: HtlcId) -> &mut IncomingHtlc {
        let index = self.incoming_index(id).expect(OUT_OF_ORDER);
        &mut self.incoming[index]
    }

    pub(super) fn emit(&mut self, event: Event, effects: &mut Effects) {
        self.apply(&event, &mut effects.notices);
        effects.events.push(event);
    }

    pub(super) fn emit_extras(
        &mut self,
        carrier: Carrier,
        id: HtlcId,
        extras: &Extras,
        effects: &mut Effects,
    ) {
        if !extras.is_empty() {
            self.emit(Event::Extras(carrier, id, extras.clone()), effects);
        }
    }

    fn apply_signed(&mut self, number: CommitmentNumber, added: &[AddedHtlc]) {
        let is_held = self.holds_outcomes();
        for htlc in &mut self.incoming {
            match htlc.stage {
                In::Received => (htlc.stage, htlc.first) = (In::Signed, number),
                In::LockedIn if htlc.is_settled() && !is_held => htlc.stage = In::RemovalSigned,
                _ => {}
            }
        }
        for htlc in self.outgoing.iter_mut().filter(|htlc| htlc.stage == Out::Removed) {
            htlc.stage = Out::RemovalSigned;
        }
        for &AddedHtlc { source, source_amount, amount, hash, expiry } in added {
            self.outgoing.push(OutgoingHtlc {
                id: HtlcId(self.counters.outgoing_htlcs),
                source,
                source_amount,
                amount,
                hash,
                expiry,
                stage: Out::Signed,
                first: number,
                removal: None,
                resolved: false,
                onion: None,
            });
            self.counters.outgoing_htlcs += 1;
        }
    }

    fn apply_accepted_incoming(&mut self, added: &[ReceivedHtlc], notices: &mut Vec<Notice>) {
        for htlc in self.incoming.extract_if(.., |htlc| htlc.stage == In::RemovalAcked) {
            if htlc.preimage().is_some() {
                self.balance += htlc.amount;
                self.counters.received.accumulate(htlc.amount);
            }
            self.extras.remove(&(Carrier::OurRemoval, htlc.id));
            notices.push(Notice::Removed(htlc.id));
        }
        for htlc in added {
            self.incoming.push(IncomingHtlc {
                id: HtlcId(self.counters.incoming_htlcs),
                amount: htlc.amount,
                hash: htlc.hash,
                expiry: htlc.expiry,
                stage: In::Received,
                first: CommitmentNumber::MAX,
                secret: htlc.secret,
                fate: Fate::Open(htlc.route.clone()),
                blinding: None,
                hold: None,
            });
            self.counters.incoming_htlcs += 1;
        }
        release_if_empty(&mut self.incoming);
    }

    fn apply_accepted_outgoing(
        &mut self,
        removed: &[(HtlcId, Outcome)],
        notices: &mut Vec<Notice>,
    ) {
        for htlc in self.outgoing.iter_mut().filter(|htlc| htlc.stage == Out::Acked) {
            htlc.stage = Out::LockedIn;
        }
        for (id, outcome) in removed {
            let index = self.outgoing_index(*id).expect(OUT_OF_ORDER);
            let htlc = &mut self.outgoing[index];
            (htlc.stage, htlc.removal) = (Out::Removed, Some(outcome.clone()));
            // A failure is not final while the peer has a commitment on which it can still claim.
            if matches!(outcome, Outcome::Fulfilled(_)) {
                let extras = self.extras.get(&(Carrier::PeerRemoval, *id)).cloned();
                htlc.resolve(outcome, extras, notices);
            }
        }
    }

    fn apply_revoked(&mut self, number: CommitmentNumber, notices: &mut Vec<Notice>) {
        let dust_limit = self.terms.remote.dust_limit;
        for htlc in &mut self.incoming {
            match htlc.stage {
                In::Signed => {
                    htlc.stage = In::LockedIn;
                    notices.push(Notice::LockedIn(htlc.id));
                }
                In::RemovalSigned => {
                    htlc.stage = In::RemovalAcked;
                    notices.extend(htlc.retired(number, dust_limit).map(Notice::Retired));
                }
                _ => {}
            }
        }
        for mut htlc in self.outgoing.extract_if(.., |htlc| htlc.stage == Out::RemovalSigned) {
            let outcome = htlc.removal.take().expect("a removed HTLC has its outcome");
            if matches!(outcome, Outcome::Fulfilled(_)) {
                self.balance -= htlc.amount;
                self.counters.sent.accumulate(htlc.amount);
            }
            self.extras.remove(&(Carrier::OurAdd, htlc.id));
            htlc.resolve(&outcome, self.extras.remove(&(Carrier::PeerRemoval, htlc.id)), notices);
            notices.extend(htlc.retired(number, dust_limit).map(Notice::Retired));
        }
        for htlc in self.outgoing.iter_mut().filter(|htlc| htlc.stage == Out::Signed) {
            (htlc.stage, htlc.onion) = (Out::Acked, None);
        }
        release_if_empty(&mut self.outgoing);
    }
}

impl OutgoingHtlc {
    fn resolve(&mut self, outcome: &Outcome, extras: Option<Extras>, notices: &mut Vec<Notice>) {
        if !std::mem::replace(&mut self.resolved, true) {
            let OutgoingHtlc { id, source, amount, source_amount, .. } = *self;
            let (outcome, extras) = (outcome.clone(), extras.unwrap_or_default());
            notices.push(Notice::Resolved { id, source, outcome, extras, amount, source_amount });
        }
    }
}

/// Most channels are idle most of the time, and should not keep the memory of their busiest moment.
fn release_if_empty<T>(htlcs: &mut Vec<T>) {
    if htlcs.is_empty() {
        *htlcs = Vec::new();
    }
}
