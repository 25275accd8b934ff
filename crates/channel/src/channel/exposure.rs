//! What a commitment gives to miners, as its fee and as HTLCs too small for an output.

use bitcoin::Amount;

use super::Channel;
use super::backing::Backing;
use super::view::View;
use crate::commitment::{Contents, funder_cost};
use crate::limits::MAX_HTLCS;
use crate::opening::DUST_LIMIT_SAT;
use crate::{Env, Feerate, Msat, Outcome, Side};

/// The most room that is left for HTLCs of the peer's that cross ours. It covers all its slots at
/// the usual dust limits and fee rates; at higher ones, covering them would stop every offer.
const MAX_CROSSING: Amount = Amount::from_sat(MAX_HTLCS as u64 * DUST_LIMIT_SAT);

impl Channel {
    /// An HTLC below this is left out of one side's commitments, or of both.
    pub fn dust_limit(&self) -> Amount {
        self.terms.dust_limit()
    }

    pub(super) fn is_dust(&self, amount: Msat) -> bool {
        amount.floor() < self.dust_limit()
    }

    /// Every HTLC that is in a commitment or on its way into one.
    fn amounts(&self) -> impl Iterator<Item = Msat> {
        (self.incoming.iter().map(|htlc| htlc.amount))
            .chain(self.outgoing.iter().map(|htlc| htlc.amount))
            .chain(self.session.adds.iter().map(|add| add.amount))
            .chain(self.session.offers.iter().map(|htlc| htlc.amount))
    }

    /// The most dust that the peer can count, whichever of our messages it has read.
    pub(super) fn dust_anywhere(&self) -> Msat {
        self.amounts().filter(|&amount| self.is_dust(amount)).sum()
    }

    /// Whether dust and fee stay within the limit at `feerate`, with `offer` added, and whatever
    /// the peer adds meanwhile. Like LND, it counts an HTLC until it has left every commitment.
    pub(super) fn bears(&self, env: &Env, feerate: Feerate, offer: Option<Msat>) -> bool {
        let (terms, session) = (&self.terms, &self.session);
        let output_fee = funder_cost(feerate, 1) - funder_cost(feerate, 0) + Amount::ONE_SAT;
        let amounts = self.amounts().chain(offer);
        let least_dust = terms.local.dust_limit.min(terms.remote.dust_limit);
        let cost = |amount: Msat| match (self.is_dust(amount), amount.floor() >= least_dust) {
            (true, true) => amount.max(output_fee.into()),
            (true, false) => amount,
            (false, _) => output_fee.into(),
        };
        let taken = self.incoming.len() + session.adds.len();
        let free = usize::from(terms.local.max_accepted_htlcs).saturating_sub(taken) as u64;
        let each = output_fee.max(terms.local.dust_limit).max(terms.remote.dust_limit);
        let fixed = funder_cost(feerate, 0) + (each * free).min(MAX_CROSSING);
        amounts.map(cost).sum::<Msat>() + fixed.into()
            <= Amount::from_sat(env.limits.max_dust_and_fee_sat).into()
    }

    /// What the last commitment that we signed for the peer pays to neither side. The peer can
    /// broadcast it for the rest of the channel's life, and no penalty gets that part back.
    pub fn remote_burn(&self) -> Msat {
        let contents = self.contents(View::RemoteNewest);
        let burn = |capacity: Amount, contents: &Contents| {
            let balances = [Side::Local, Side::Remote].map(|it| contents.payout(&self.terms, it));
            let htlcs = contents.untrimmed(&self.terms).map(|htlc| htlc.amount.floor());
            capacity - self.terms.remote_payout(balances, htlcs)
        };
        let candidates =
            self.backings().skip(1).map(|it| burn(it.capacity, &it.contents(&contents)));
        candidates.fold(burn(self.funding().capacity, &contents), Amount::max).into()
    }

    /// What the peer would lose to a penalty, if each undecided HTLC went against it, on the
    /// funding where that is least.
    pub fn remote_stake(&self) -> Msat {
        self.backings().map(|it| self.remote_stake_with(it)).min().expect("one is in force")
    }

    pub(super) fn remote_stake_with(&self, backing: Backing) -> Msat {
        let owed = self.incoming.iter().filter(|h| !h.is_settled() || h.preimage().is_some());
        let paid =
            self.outgoing.iter().filter(|h| matches!(h.removal, Some(Outcome::Fulfilled(_))));
        let theirs =
            Msat::from(self.funding().capacity) - self.balance + paid.map(|it| it.amount).sum();
        backing.shift(theirs, Side::Remote).saturating_sub(owed.map(|htlc| htlc.amount).sum())
    }
}
