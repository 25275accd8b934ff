//! The fee rate of commitments: the one that we set as funder, and those that we take.

use bitcoin::Amount;

use super::Channel;
use crate::commitment::{funder_cost, weight};
use crate::{Env, Feerate, Side};

/// As in LND and Eclair. An anchor pays the rest, and only if the channel has to close.
const USUAL_CAP: Feerate = Feerate(2_500);
/// Eclair closes a channel whose funder asks for more than 100 sat/vB.
const CAP: Feerate = Feerate(25_000);
/// A peer may set this much whatever our estimate is, which may be stale or missing.
const ALWAYS_TAKEN: Feerate = Feerate(125_000);
const TAKEN_MULTIPLE: u32 = 10;
/// A first commitment is raised to half the estimate only with a tenth of our balance.
const OPENING_FEE_DIVISOR: u64 = 10;

impl Env<'_> {
    /// The rate for a commitment that we fund, on which the peer may fill so many `slots` at our
    /// cost. Some peers close a channel whose commitment their mempool would not take.
    pub(crate) fn commitment_feerate(&self, slots: u16) -> Feerate {
        self.bearable(self.wanted_feerate(), slots)
    }

    /// What the market asks of a commitment at present.
    pub fn wanted_feerate(&self) -> Feerate {
        self.feerate.min(USUAL_CAP).max(self.least_feerate)
    }

    /// The rate for the first commitment. Core Lightning refuses a channel that starts under half
    /// its lowest estimate, though it takes a lower rate afterwards.
    pub(crate) fn opening_feerate(&self, slots: u16, balance: Amount) -> Feerate {
        let affordable = balance.to_sat() / OPENING_FEE_DIVISOR * 1000 / weight(0);
        let half = Feerate(affordable.min(self.feerate.0.div_ceil(2).into()) as u32);
        self.bearable(half, slots).max(self.commitment_feerate(slots))
    }

    fn bearable(&self, wanted: Feerate, slots: u16) -> Feerate {
        let bearable = self.limits.max_dust_and_fee_sat * 1000 / weight(slots.into());
        wanted.min(Feerate(bearable.min(CAP.0.into()) as u32)).max(Feerate::FLOOR)
    }

    /// Why a funder may not set `feerate`, if no market could explain it.
    pub(crate) fn objection_to(&self, feerate: Feerate) -> Option<String> {
        let most = Feerate(self.feerate.0.saturating_mul(TAKEN_MULTIPLE)).max(ALWAYS_TAKEN);
        (feerate > most).then(|| format!("a fee rate of {feerate} is over the limit of {most}"))
    }
}

impl Channel {
    /// Whether [`Channel::sign`] would send `update_fee`.
    pub fn owes_feerate(&self, env: &Env) -> bool {
        self.terms.funder == Side::Local
            && self.can_sign()
            && self.next_feerate(env) != self.remote.feerate
    }

    /// As funder, follows the market when it has risen by a tenth or stayed under half, as far as we
    /// can pay. A signed rate cannot be taken back, and a peer's mempool may empty later than ours.
    pub(super) fn next_feerate(&self, env: &Env) -> Feerate {
        if self.terms.funder == Side::Remote {
            return self.local.feerate;
        }
        let current = self.remote.feerate;
        let wanted = env.wanted_feerate().max(env.peak_feerate.min(current));
        let target = env.bearable(wanted, self.terms.local.max_accepted_htlcs);
        let near_enough = (current.0 / 2..=current.0 + current.0 / 10).contains(&target.0)
            && current >= env.least_feerate.min(target);
        if near_enough || self.local.feerate != current || self.is_shutting_down() {
            return current;
        }
        let contents = self.planned_contents();
        let outputs = self.most_outputs(contents.htlcs.iter().map(|htlc| htlc.amount));
        let floor = self.terms.local.reserve + funder_cost(target, outputs + 1);
        let is_borne = target < current || self.bears(env, target, None);
        if contents.local >= floor.into() && is_borne { target } else { current }
    }
}
