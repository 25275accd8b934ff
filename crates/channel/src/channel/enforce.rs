//! Ending a channel on chain, and what BOLT 5 needs to read from it.

use bitcoin::secp256k1::SecretKey;

use super::view::View;
use super::{Channel, Closure, LocalCommitment, SignedFunding};
use crate::commitment::{Commitment, Keyring, funding_digest, with_signatures};
use crate::htlc::IncomingStage;
use crate::{CommitmentNumber, Effects, Event, HtlcId, Keys, Outcome, RetiredHtlc, curve};

impl Channel {
    /// Closes the channel, so that our commitment is never revoked and may be broadcast once the
    /// event has committed. Does nothing if the channel is closed or stopped.
    ///
    /// The caller knows the reason, and sends the [`error`](crate::error).
    pub fn force_close(&mut self, effects: &mut Effects) {
        if !self.stopped {
            self.close(Closure::Forced, effects);
        }
    }

    /// Lets our commitment take the place of another close, which has not confirmed. No update can
    /// have followed that, so the commitment is not revoked.
    pub fn force_instead(&mut self, effects: &mut Effects) {
        if !self.stopped && self.closure().is_some_and(|it| *it != Closure::Forced) {
            self.emit(Event::Closed(Closure::Forced), effects);
        }
    }

    /// Closes the channel because its funding output was spent. Does nothing if it is closed.
    pub fn closed_on_chain(&mut self, effects: &mut Effects) {
        self.close(Closure::OnChain, effects);
    }

    pub(super) fn close(&mut self, closure: Closure, effects: &mut Effects) {
        if !self.is_closed() {
            self.disconnected();
            self.emit(Event::Closed(closure), effects);
        }
    }

    /// Gives an outgoing HTLC of a closed channel the outcome that the chain has made final. Does
    /// nothing if it is unknown or resolved.
    pub fn resolve_on_chain(&mut self, id: HtlcId, outcome: Outcome, effects: &mut Effects) {
        if self.is_closed() && self.outgoing_htlc(id).is_some_and(|htlc| !htlc.resolved) {
            self.emit(Event::ResolvedOnChain(id, outcome), effects);
        }
    }

    /// Our commitment with both signatures. There is none while the channel is open, when it
    /// could still be revoked, or stopped, when it may have been.
    pub fn local_commitment(&self, keys: &Keys) -> Option<LocalCommitment> {
        if !self.is_closed() || self.stopped {
            return None;
        }
        let SignedFunding { funding, signature, htlc_signatures } = &*self.in_force;
        let keyring = Keyring::new(&self.terms, funding, &keys.channel(self.key));
        let commitment = self.commitment(&keyring, &self.contents(View::Local));
        let unsigned = commitment.transaction.clone();
        let ours = curve::sign(funding_digest(funding, &unsigned), &keyring.secrets.funding);
        let signed = with_signatures(funding, unsigned, ours, (*signature).into());
        let htlc_signatures = htlc_signatures.iter().map(|&each| each.into()).collect();
        Some(LocalCommitment { commitment, signed, htlc_signatures })
    }

    /// The peer's one or two unrevoked commitments, oldest first.
    pub fn remote_commitments(&self, keys: &Keys) -> Vec<Commitment> {
        let keyring = Keyring::new(&self.terms, self.funding(), &keys.channel(self.key));
        let views =
            [Some(View::RemoteOldest), self.awaits_revocation().then_some(View::RemoteNewest)];
        let build = |view| self.commitment(&keyring, &self.contents(view));
        views.into_iter().flatten().map(build).collect()
    }

    /// The secret of the peer's commitment `number`, if that is revoked.
    pub fn revocation_secret(&self, number: CommitmentNumber) -> Option<SecretKey> {
        self.remote.revocations.get(number)
    }

    /// The secrets of all the peer's revoked commitments.
    pub fn revocations(&self) -> &crate::Revocations {
        &self.remote.revocations
    }

    /// The HTLC outputs of revoked commitments that are also in an unrevoked one, and so have had
    /// no [`Notice::Retired`](crate::Notice::Retired) yet.
    pub fn unretired_htlcs(&self) -> Vec<RetiredHtlc> {
        let Some(last) = self.remote.revocations.next().0.checked_sub(1) else {
            return Vec::new();
        };
        let (last, dust_limit) = (CommitmentNumber(last), self.terms.remote.dust_limit);
        let incoming =
            self.incoming.iter().filter(|htlc| htlc.stage != IncomingStage::RemovalAcked);
        let incoming = incoming.filter_map(|htlc| htlc.retired(last, dust_limit));
        incoming
            .chain(self.outgoing.iter().filter_map(|htlc| htlc.retired(last, dust_limit)))
            .collect()
    }
}
