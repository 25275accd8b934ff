//! What `channel_reestablish` says of splices, and what is sent again for them.

use bitcoin::Txid;
use lightning::ln::msgs::{
    ChannelReestablish, FundingLocked, FundingLockedFlags, NextFunding, NextFundingFlag,
};

use super::{LOUD, Talk};
use crate::channel::Channel;
use crate::effects::require;
use crate::splice::Step;
use crate::{Effects, Env, Violation};

impl Channel {
    /// Forgets what belonged to the last connection, ahead of our `channel_reestablish`.
    pub(in crate::channel) fn interrupt_splices(&mut self, effects: &mut Effects) {
        let splices = self.splices();
        if splices.quiet != LOUD || splices.talk != Talk::None || splices.has_paused {
            self.step(Step::Interrupted, effects);
        }
        self.lock_on_connecting(effects);
    }

    /// Whether the channel has a candidate, or has had one that took force.
    pub(in crate::channel) fn has_spliced(&self) -> bool {
        !self.candidates().is_empty() || self.last_splice().is_some()
    }

    /// The transaction for which we lack the peer's `tx_signatures`.
    pub(in crate::channel) fn next_funding(&self) -> Option<NextFunding> {
        let splice = self.splices().unfinished().filter(|it| it.taken.is_none())?;
        let mut next = NextFunding { txid: splice.txid(), retransmit_flags: 0 };
        if splice.commitment.is_none() {
            next.retransmit(NextFundingFlag::CommitmentSigned);
        }
        Some(next)
    }

    /// The last funding that we have called deep enough, for a peer that splices.
    pub(in crate::channel) fn funding_locked(&self, may_splice: bool) -> Option<FundingLocked> {
        let is_told = self.has_spliced() || may_splice && self.usable_id().is_some();
        let in_force = is_told.then_some(self.funding().outpoint.txid)?;
        let txid = self.splices().locked.map_or(in_force, |(txid, _)| txid);
        let mut locked = FundingLocked { txid, retransmit_flags: 0 };
        if self.terms.public && (txid != in_force || self.announcement.is_none()) {
            locked.retransmit(FundingLockedFlags::AnnouncementSignatures);
        }
        Some(locked)
    }

    /// A splice leaves the commitments' numbers as they are. So the only sign that our state has lost
    /// one is that the peer names a funding that we do not know.
    pub(in crate::channel) fn check_known(&self, txid: Txid) -> Result<(), Violation> {
        let splices = self.splices();
        let is_built =
            splices.built.iter().any(|it| it.0 == txid) || splices.candidate(txid).is_some();
        if is_built { Ok(()) } else { self.check_signed(txid) }
    }

    /// Or that it has seen one confirm which we have never signed.
    fn check_signed(&self, txid: Txid) -> Result<(), Violation> {
        let splices = self.splices();
        let is_signed = match splices.candidate(txid) {
            Some(candidate) => candidate.may_confirm(),
            None => {
                self.known_fundings().any(|it| it.outpoint.txid == txid)
                    || splices.past.iter().any(|it| it.rivals.contains(&txid))
            }
        };
        let claim = || format!("the peer claims that the channel was spliced by {txid}");
        is_signed.then_some(()).ok_or_else(|| Violation::ClaimedBehind(claim()))
    }

    pub(in crate::channel) fn compare_splices(
        &self,
        theirs: &ChannelReestablish,
    ) -> Result<(), Violation> {
        theirs.my_current_funding_locked.iter().try_for_each(|it| self.check_signed(it.txid))?;
        if let (Some(ours), Some(theirs)) = (self.next_funding(), &theirs.next_funding) {
            require!(ours.txid == theirs.txid, "the two sides are signing different splices");
        }
        Ok(())
    }

    /// Sends what the peer lacks. That must precede the commitments that are sent again.
    pub(in crate::channel) fn resume_splices(
        &mut self,
        env: &Env,
        theirs: &ChannelReestablish,
        effects: &mut Effects,
    ) {
        if let Some(locked) = &theirs.my_current_funding_locked {
            self.hear_locked(locked.txid, effects);
        }
        let Some(next) = &theirs.next_funding else {
            // It has not had our signatures and asks for none, so it has forgotten the transaction.
            if self.splices().unfinished().is_some_and(|it| !it.may_confirm()) {
                self.abort("the splice was cut short", effects);
            }
            return;
        };
        let mut known = self.candidates().iter().chain(self.last_splice());
        let Some(splice) = known.find(|it| it.txid() == next.txid) else {
            return self.abort("the splice was cut short", effects);
        };
        let signatures = splice.signatures_message(self.id());
        if !splice.is_finished && next.should_retransmit(NextFundingFlag::CommitmentSigned) {
            self.send_first_commitment(env, effects);
        }
        effects.messages.extend(signatures);
        self.give_signatures(env, effects);
    }
}
