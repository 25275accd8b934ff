//! What a channel may have at stake until its splice is in the chain.
//!
//! The peer can hang so much on an unconfirmed splice that, up to Bitcoin Core 30, nothing of ours can
//! raise or replace it. No commitment then confirms until fees fall, and the pending HTLCs can be lost.
//! So a peer that sets a splice's fee rate gets no more to take than dust already gives it, unless the
//! operator trusts it.

use bitcoin::{Amount, Txid};

use crate::channel::Channel;
use crate::splice::demand;
use crate::{Env, Limits, Msat, Side, Splice, Unfit};

/// For a splice that the operator has chosen or allowed.
const SHARE_OF_CAPACITY: u64 = 20;
const LEAST: Amount = Amount::from_sat(1_000_000);

impl Channel {
    /// The most that the node may have to claim on chain, each way, while a splice bounds that.
    pub fn most_at_stake(&self, limits: &Limits) -> Option<Msat> {
        let splices = self.splices();
        let is_asked =
            self.leader().map_or(splices.quiet.heard == Some(true), |it| it == Side::Remote);
        let is_ours = !is_asked && self.candidates().iter().all(Splice::is_ours_alone);
        let is_bounded = self.is_splicing() && splices.confirmed.is_none();
        is_bounded.then(|| self.stake(limits, is_ours || self.has_mined_splice()))
    }

    /// Takes which candidate is in a block, if any is. Only a reorganisation can then let it be pinned.
    pub fn splice_mined(&mut self, txid: Option<Txid>) {
        self.session.mined = txid.map(Box::new);
    }

    /// Whether one is, as far as this instance has heard.
    pub fn has_mined_splice(&self) -> bool {
        self.session.mined.as_ref().is_some_and(|it| self.splices().candidate(**it).is_some())
    }

    fn stake(&self, limits: &Limits, is_out_of_peers_hands: bool) -> Msat {
        let capacity = self.least_capacity();
        let allowed = Msat::from((capacity / SHARE_OF_CAPACITY).max(LEAST));
        match is_out_of_peers_hands || limits.lets_splice(self.peer) {
            true => allowed,
            false => allowed.min(limits.dust_for(capacity)),
        }
    }

    /// Whether the pending HTLCs allow another candidate, which [`is_ours`](Splice::is_ours_alone) or
    /// not. A replacement is refused only if it is less safe than what it replaces.
    pub(super) fn check_stake(&self, env: &Env, is_ours: bool) -> Result<(), Unfit> {
        let ours = self.outgoing().filter(|it| !it.is_resolved()).map(|it| it.amount).sum::<Msat>();
        let theirs = self.incoming().filter(|it| !it.is_settled() || it.preimage().is_some());
        let pending = ours.max(theirs.map(|it| it.amount).sum());
        let most = self.stake(env.limits, is_ours);
        let is_no_safer = |it: &Splice| self.stake(env.limits, it.is_ours_alone()) <= most;
        demand!(
            pending <= most || self.candidates().iter().any(is_no_safer),
            "HTLCs of {} sat are pending one way, and this splice allows {}; try again once they \
             have ended",
            pending.floor().to_sat(),
            most.floor().to_sat()
        );
        Ok(())
    }
}
