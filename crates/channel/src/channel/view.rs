//! What each commitment holds, worked out from the stages of the HTLCs.

use std::ops::RangeInclusive;

use super::{Balances, Channel};
use crate::commitment::{Contents, Htlc};
use crate::htlc::{IncomingStage as In, OutgoingStage as Out};
use crate::{CommitmentNumber, Direction, Feerate, Msat, Outcome, Side};

/// One of the commitments that exist or are about to.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum View {
    /// Ours.
    Local,
    /// The next of ours, without the peer's unsigned updates.
    LocalNext,
    /// The peer's oldest unrevoked one.
    RemoteOldest,
    /// The last that we signed, which is the oldest once the peer has answered.
    RemoteNewest,
    /// The next that we sign, without our unsent updates.
    RemoteNext,
}

impl View {
    /// The stages at which an HTLC is in the commitment. Before them it has yet to be added, and
    /// after them it has been removed and its value has gone to whoever won it.
    fn stages(self) -> (RangeInclusive<In>, RangeInclusive<Out>) {
        match self {
            View::Local => (In::Received..=In::RemovalAcked, Out::LockedIn..=Out::LockedIn),
            View::LocalNext => (In::Received..=In::RemovalSigned, Out::Acked..=Out::LockedIn),
            View::RemoteOldest => {
                (In::LockedIn..=In::RemovalSigned, Out::Acked..=Out::RemovalSigned)
            }
            View::RemoteNewest => (In::Signed..=In::LockedIn, Out::Signed..=Out::Removed),
            View::RemoteNext => (In::Received..=In::LockedIn, Out::Signed..=Out::LockedIn),
        }
    }
}

impl Channel {
    fn heading(&self, view: View) -> (Side, CommitmentNumber, Feerate) {
        let (local, remote) = (&self.local, &self.remote);
        // A new rate goes into the fundee's commitment first, and the funder's follows it.
        let agreed = if self.terms.funder == Side::Local { remote.feerate } else { local.feerate };
        match view {
            View::Local => (Side::Local, local.number, local.feerate),
            View::LocalNext => (Side::Local, local.number.next(), agreed),
            View::RemoteOldest => (Side::Remote, remote.revocations.next(), remote.feerate),
            View::RemoteNewest => (
                Side::Remote,
                self.remote_number(),
                remote.signed_feerate.unwrap_or(remote.feerate),
            ),
            View::RemoteNext => (Side::Remote, self.remote_number().next(), agreed),
        }
    }

    pub(super) fn contents(&self, view: View) -> Contents {
        let (owner, number, feerate) = self.heading(view);
        let (incoming_stages, outgoing_stages) = view.stages();
        let mut htlcs = Vec::with_capacity(self.incoming.len() + self.outgoing.len() + 1);
        let mut local = self.balance;
        for htlc in &self.incoming {
            if incoming_stages.contains(&htlc.stage) {
                let crate::IncomingHtlc { id, amount, hash, expiry, .. } = *htlc;
                htlcs.push(Htlc { direction: Direction::Incoming, id, amount, hash, expiry });
            } else if htlc.stage > *incoming_stages.end() && htlc.preimage().is_some() {
                local += htlc.amount;
            }
        }
        for htlc in &self.outgoing {
            if outgoing_stages.contains(&htlc.stage) {
                let crate::OutgoingHtlc { id, amount, hash, expiry, .. } = *htlc;
                htlcs.push(Htlc { direction: Direction::Outgoing, id, amount, hash, expiry });
                local -= amount;
            } else if matches!(htlc.removal, Some(Outcome::Fulfilled(_))) {
                local -= htlc.amount;
            }
        }
        let pending = htlcs.iter().map(|htlc| htlc.amount).sum();
        let remote = Msat::from(self.funding().capacity) - local - pending;
        Contents { owner, number, feerate, local, remote, htlcs }
    }

    /// How our current commitment divides the capacity.
    pub fn balances(&self) -> Balances {
        let contents = self.contents(View::Local);
        Balances {
            local: contents.local,
            remote: contents.remote,
            pending: contents.htlcs.iter().map(|htlc| htlc.amount).sum(),
            funder_cost: contents.funder_cost(&self.terms),
            feerate: contents.feerate,
        }
    }
}
