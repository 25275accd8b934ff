//! What a channel is worth to us, for the books.

use bitcoin::Amount;

use super::Channel;
use super::view::View;
use crate::commitment::Contents;
use crate::{CommitmentNumber, Msat, Outcome, OutgoingHtlc, Side};

impl OutgoingHtlc {
    /// Whether the peer has signed for its payment, which takes it out of the channel's
    /// [worth](Channel::worth).
    pub fn is_paid(&self) -> bool {
        matches!(self.removal, Some(Outcome::Fulfilled(_)))
    }
}

impl Channel {
    /// Our balance before any fee. An HTLC belongs to the side that offered it until it is paid.
    pub fn worth(&self) -> Msat {
        let won = self.incoming.iter().filter(|htlc| htlc.preimage().is_some());
        let paid = self.outgoing.iter().filter(|htlc| htlc.is_paid());
        self.balance + won.map(|htlc| htlc.amount).sum() - paid.map(|htlc| htlc.amount).sum()
    }

    /// Its worth before any payment.
    pub fn first_worth(&self) -> Msat {
        match self.terms.funder {
            Side::Local => Msat::from(self.terms.first_capacity) - self.terms.pushed,
            Side::Remote => self.terms.pushed,
        }
    }

    /// The most that it can cost if its funding never confirms, or does so too late for an HTLC.
    pub fn on_trust(&self) -> Amount {
        let is_unused = self.counters.incoming_htlcs + self.counters.outgoing_htlcs == 0;
        let is_at_stake = self.scid.is_none() && !(self.is_closed() && is_unused);
        if self.terms.is_zero_conf() && is_at_stake {
            self.funding().capacity
        } else {
            Amount::ZERO
        }
    }

    /// What an unrevoked commitment settles.
    pub fn contents_of(&self, owner: Side, number: CommitmentNumber) -> Option<Contents> {
        let views = [View::Local, View::RemoteOldest, View::RemoteNewest];
        let mut all = views.into_iter().map(|view| self.contents(view));
        all.find(|contents| (contents.owner, contents.number) == (owner, number))
    }
}
