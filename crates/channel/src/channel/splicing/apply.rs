//! The only code that changes what a channel knows of splices.

use std::mem;

use bitcoin::{SignedAmount, Txid};

use super::{LOUD, Past, Splices, Talk, UNSPLICED};
use crate::channel::apply::OUT_OF_ORDER;
use crate::channel::{Channel, SignedFunding};
use crate::splice::{CommitmentSignatures, Construction, Step};
use crate::{Notice, Replaced, ShortChannelId, Side, Splice};

impl Channel {
    pub(in crate::channel) fn apply_splice(&mut self, step: &Step, notices: &mut Vec<Notice>) {
        assert!(!self.is_closed(), "{OUT_OF_ORDER}");
        let splices = self.splices.get_or_insert_with(|| UNSPLICED.clone().into());
        let (before, was_quiet) = (splices.progress(), splices.is_quiet());
        splices.apply(step, notices);
        if *step == Step::Interrupted {
            splices.has_paused = false;
        } else if was_quiet && !splices.is_quiet() {
            splices.has_paused = true;
            notices.push(Notice::PauseEnded);
        }
        let agreed = splices.locked.filter(|(txid, _)| splices.peer_locked == Some(*txid));
        if let Some((txid, scid)) = agreed {
            self.put_in_force(txid, scid);
            notices.push(Notice::Spliced);
        }
        if self.splices().progress() != before {
            notices.push(Notice::Candidates);
        }
        self.splices.take_if(|splices| **splices == UNSPLICED);
    }

    /// The peer has revoked its commitment, on every transaction for which we had signed it.
    pub(in crate::channel) fn forget_built(&mut self) {
        self.splices.iter_mut().for_each(|splices| splices.built.clear());
        self.splices.take_if(|splices| **splices == UNSPLICED);
    }

    /// Replaces the funding with a candidate for which we have the peer's signatures.
    pub(super) fn put_in_force(&mut self, txid: Txid, scid: ShortChannelId) {
        let change = self.spliced();
        let splices = self.splices.as_deref_mut().expect(OUT_OF_ORDER);
        if splices.unfinished().is_some() {
            splices.resume();
        }
        let candidates = mem::take(&mut splices.candidates);
        let rivals = candidates.iter().map(Splice::txid).filter(|it| *it != txid).collect();
        let mut last = candidates.into_iter().find(|it| it.txid() == txid).expect(OUT_OF_ORDER);
        let CommitmentSignatures { signature, htlc_signatures } =
            last.commitment.take().expect(OUT_OF_ORDER);
        *self.in_force = SignedFunding { funding: last.funding, signature, htlc_signatures };
        self.balance = self.balance.changed(last.ours.change);
        self.announcement = None;

        let (old, until) = (self.scid.replace(scid).expect(OUT_OF_ORDER), scid.block());
        let mut replaced = splices.past.take().map(|past| past.replaced).unwrap_or_default();
        replaced.push(Replaced { funding: last.spends, scid: old, until });
        let change = change.checked_add(last.ours.change).unwrap_or(SignedAmount::MAX);
        splices.past = Some(Past { change, replaced, last, rivals });
        (splices.confirmed, splices.locked, splices.peer_locked) = (None, None, None);
        splices.built.clear();
    }
}

impl Splices {
    fn apply(&mut self, step: &Step, notices: &mut Vec<Notice>) {
        match step {
            Step::Ordered(order) => self.order = Some(order.clone()),
            Step::Withdrawn(reason) => {
                self.order = None;
                notices.push(Notice::SpliceFailed(reason.clone()));
            }
            Step::Held => self.quiet.is_held = true,
            Step::StfuSent(initiator) => self.quiet.sent = Some(*initiator),
            Step::StfuHeard(initiator) => self.quiet.heard = Some(*initiator),
            Step::Asked => self.talk = Talk::Asked,
            Step::Begun(plan) => self.talk = Talk::Building(Construction::new(plan.clone()).into()),
            Step::Moved(heard) => {
                let Talk::Building(construction) = &mut self.talk else { panic!("{OUT_OF_ORDER}") };
                construction.apply(heard);
            }
            Step::Built(splice) => {
                self.talk = Talk::None;
                self.built.push((splice.txid(), splice.ours.change.to_sat()));
                self.candidates.push(Splice::clone(splice));
            }
            Step::Committed(signatures) => self.signing().commitment = Some(signatures.clone()),
            Step::Witnessed(witnesses) => self.signing().witnesses = Some(witnesses.clone()),
            Step::Given(signature) => {
                self.signing().given = Some(*signature);
                self.fill_order();
            }
            Step::Taken(signatures) => self.signing().taken = Some(signatures.clone()),
            Step::Finished => {
                self.fill_order();
                self.signing().is_finished = true;
                self.resume();
            }
            Step::Aborted | Step::Ended => {
                self.candidates.pop_if(|it| !it.may_confirm());
                self.resume();
                if *step == Step::Aborted {
                    self.talk = Talk::Aborting;
                }
            }
            Step::Interrupted => {
                self.order.iter_mut().for_each(|order| order.tries = order.tries.saturating_add(1));
                (self.quiet, self.talk) = (LOUD, Talk::None);
            }
            Step::Stalled => self.stalls += 1,
            Step::Resigned(all) => {
                assert_eq!(all.len(), self.candidates.len(), "{OUT_OF_ORDER}");
                for (candidate, signatures) in self.candidates.iter_mut().zip(all) {
                    candidate.commitment = Some(signatures.clone());
                }
            }
            Step::Confirmed(confirmed) => self.confirmed = *confirmed,
            Step::Locked => self.locked = self.confirmed,
            Step::PeerLocked(txid) => self.peer_locked = Some(*txid),
        }
    }

    fn signing(&mut self) -> &mut Splice {
        self.candidates.last_mut().filter(|it| !it.is_finished).expect(OUT_OF_ORDER)
    }

    fn fill_order(&mut self) {
        if self.signing().initiator == Side::Local {
            self.order = None;
        }
    }

    fn resume(&mut self) {
        (self.quiet, self.talk, self.stalls) = (LOUD, Talk::None, 0);
    }

    /// Changes whenever the wallet or the chain has something new to do for a candidate.
    fn progress(&self) -> Option<(Txid, bool, bool)> {
        self.candidates.last().map(|it| (it.txid(), it.may_confirm(), it.is_finished))
    }
}
