//! What a channel may have at stake until its splice is in the chain.
//!
//! The peer can hang so much on an unconfirmed splice that, up to Bitcoin Core 30, nothing of ours can
//! raise or replace it. No commitment then confirms until fees fall, and the pending HTLCs can be lost.

use bitcoin::Amount;

use crate::channel::Channel;
use crate::splice::demand;
use crate::{Msat, Unfit};

/// A peer can take as much from any channel, by padding or pinning its commitment.
const SHARE_OF_CAPACITY: u64 = 20;
const LEAST: Amount = Amount::from_sat(1_000_000);

impl Channel {
    /// The most that the node may have to claim on chain, each way, while a splice bounds that.
    pub fn most_at_stake(&self) -> Option<Msat> {
        (self.is_splicing() && self.splices().confirmed.is_none()).then(|| self.stake_for_splice())
    }

    fn stake_for_splice(&self) -> Msat {
        (self.funding().capacity / SHARE_OF_CAPACITY).max(LEAST).into()
    }

    /// Whether the pending HTLCs let a splice begin. A replacement puts no more at risk than there is.
    pub(super) fn check_stake(&self) -> Result<(), Unfit> {
        let ours = self.outgoing().filter(|it| !it.is_resolved()).map(|it| it.amount).sum::<Msat>();
        let theirs = self.incoming().filter(|it| !it.is_settled() || it.preimage().is_some());
        let (pending, most) = (ours.max(theirs.map(|it| it.amount).sum()), self.stake_for_splice());
        demand!(
            pending <= most || !self.candidates().is_empty(),
            "HTLCs of {} sat are pending one way, and a splice allows {}; try again once they have ended",
            pending.floor().to_sat(),
            most.floor().to_sat()
        );
        Ok(())
    }
}
