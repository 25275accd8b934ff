//! The signatures of a splice: first the commitments on its new funding, and then the transaction.
//!
//! Ours on the transaction gives the old funding away. So it is made only after the event that
//! holds the peer's signatures on our new commitment, and waits like any message for that to commit.

use bitcoin::{Txid, Witness};
use lightning::ln::msgs::{CommitmentSigned, TxSignatures};

use super::judging::check_payees;
use crate::channel::Channel;
use crate::channel::signatures::commitment_signed;
use crate::channel::view::View;
use crate::splice::{PeerSignatures, Step, demand};
use crate::{Effects, Env, Side, Splice, Unfit, Violation, curve};

/// A successor's policy allows nothing for a moment, and so late an abort makes LDK close the channel.
const TICKS_FOR_THE_POLICY: u16 = 5;

impl Channel {
    /// Signs the peer's present commitment as a spend of the transaction that was just built. The
    /// peer may answer with `tx_signatures`, after which it cannot let us abort. So the wallet signs first.
    pub(super) fn send_first_commitment(&mut self, env: &Env, effects: &mut Effects) {
        let keyring = self.keyring(env);
        let is_ready = |it: &&Splice| it.witnesses.is_some() && self.is_live();
        let Some(splice) = self.splices().unfinished().filter(is_ready) else { return };
        let contents = self.backing_of(splice).contents(&self.contents(View::RemoteNewest));
        let keyring = keyring.for_funding(&self.terms, &splice.funding);
        let commitment = self.commitment(&keyring, &contents);
        effects.messages.push(commitment_signed(&self.terms, &keyring, &commitment));
    }

    /// Takes the peer's signatures on ours. Nothing is revoked for them.
    pub(in crate::channel) fn on_first_commitment(
        &mut self,
        env: &Env,
        signed: &CommitmentSigned,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        let keyring = self.keyring(env);
        let Some(splice) = self.splices().unfinished() else {
            return Err(Violation::Warn("a signature came while the channel is quiet".into()));
        };
        let verified = self.verify_on(splice, &keyring, &self.contents(View::Local), signed);
        match (verified, &splice.commitment) {
            (Ok(signatures), None) => {
                self.step(Step::Committed(signatures), effects);
                self.give_signatures(env, effects);
            }
            (Err(violation), None) => self.abort(&violation.to_string(), effects),
            // BOLT 2 can be read to ask for it again on each connection.
            (Ok(_), Some(_)) => {}
            (Err(violation), Some(_)) => return Err(Violation::Warn(violation.to_string())),
        }
        Ok(())
    }

    /// The splice whose coins wait for the chain service: the peer's for a look, and
    /// [ours](Splice::inputs_of) for the wallet's signatures.
    pub fn awaits_witnesses(&self) -> Option<&Splice> {
        self.splices().unfinished().filter(|it| it.witnesses.is_none() && !self.is_closed())
    }

    /// Takes the witnesses of our coins, in their order. They may be made at once, as they leave
    /// only with our own signature.
    pub fn witness_splice(
        &mut self,
        env: &Env,
        txid: Txid,
        witnesses: Vec<Witness>,
        effects: &mut Effects,
    ) -> Result<(), Unfit> {
        let splice = self.awaits_witnesses().filter(|it| it.txid() == txid);
        demand!(splice.is_some(), "{txid} does not wait for the wallet");
        splice.map_or(Ok(()), |it| it.check_witnesses(Side::Local, &witnesses))?;
        self.step(Step::Witnessed(witnesses), effects);
        self.send_first_commitment(env, effects);
        self.give_signatures(env, effects);
        Ok(())
    }

    /// Ends that splice, as one of its coins will not do.
    pub fn refuse_splice(&mut self, txid: Txid, reason: &str, effects: &mut Effects) {
        let Some(splice) = self.awaits_witnesses().filter(|it| it.txid() == txid) else { return };
        if splice.initiator == Side::Local {
            self.step(Step::Withdrawn(reason.into()), effects);
        }
        match self.is_live() {
            true => self.abort(reason, effects),
            false => self.step(Step::Ended, effects),
        }
    }

    /// Sends `tx_signatures` for the first time, if we have all that they need and it is our turn.
    pub(super) fn give_signatures(&mut self, env: &Env, effects: &mut Effects) {
        if let Some(splice) = self.due_to_sign(env).filter(|it| check_payees(env, &it.ours).is_ok())
        {
            let signature = curve::sign(splice.digest(), &env.keys.channel(self.key).funding);
            self.step(Step::Given(signature.into()), effects);
            let given = self.splices().unfinished();
            effects.messages.extend(given.and_then(|it| it.signatures_message(self.id())));
        }
        if self.splices().unfinished().is_some_and(|it| it.given.is_some() && it.taken.is_some()) {
            self.step(Step::Finished, effects);
        }
    }

    fn due_to_sign(&self, env: &Env) -> Option<&Splice> {
        let splice = self.splices().unfinished()?;
        let is_first = (splice.added_by(Side::Local), env.keys.node_id())
            < (splice.added_by(Side::Remote), self.peer);
        let is_safe = splice.commitment.is_some() && self.is_live();
        let is_due = splice.witnesses.is_some() && (is_first || splice.taken.is_some());
        (is_safe && is_due && splice.given.is_none()).then_some(splice)
    }

    /// Gives a signature that the policy has held back, or in the end gives the splice up.
    pub(super) fn retry_signatures(&mut self, env: &Env, effects: &mut Effects) {
        match self.due_to_sign(env).map(|it| check_payees(env, &it.ours)) {
            Some(Ok(())) => self.give_signatures(env, effects),
            Some(Err(Unfit(reason))) if self.session.paused_ticks >= TICKS_FOR_THE_POLICY => {
                self.abort(&reason, effects);
            }
            _ => {}
        }
    }

    pub(super) fn on_tx_signatures(
        &mut self,
        env: &Env,
        theirs: TxSignatures,
        effects: &mut Effects,
    ) -> Result<(), Violation> {
        // The chain can be quicker than a peer that repeats them.
        let Some(splice) = self.splices().unfinished().filter(|it| it.taken.is_none()) else {
            return Ok(());
        };
        let checked = splice.check_shared(&theirs).and_then(|shared| {
            demand!(splice.commitment.is_some(), "`tx_signatures` came before the commitment");
            // Once ours have left, the splice stays a candidate whatever these are.
            if !splice.may_confirm() {
                splice.check_witnesses(Side::Remote, &theirs.witnesses)?;
                // A peer may repeat its part of the first version, at that one's rate.
                splice.check_padding(&theirs.witnesses, self.candidates()[0].feerate)?;
            }
            Ok(PeerSignatures { shared, witnesses: theirs.witnesses })
        });
        match checked {
            Ok(signatures) => {
                self.step(Step::Taken(signatures), effects);
                self.give_signatures(env, effects);
            }
            Err(Unfit(reason)) if splice.may_confirm() => return Err(Violation::Fail(reason)),
            Err(Unfit(reason)) => self.abort(&reason, effects),
        }
        Ok(())
    }
}
