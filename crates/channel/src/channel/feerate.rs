//! The fee rate of commitments: the one that we set as funder, and those that we take.

use bitcoin::Amount;

use super::Channel;
use crate::commitment::{funder_cost, weight};
use crate::limits::{DUST_BESIDE_UPDATE, MIN_HTLCS};
use crate::{Env, Feerate, Limits, Msat, Side, Terms};

/// As in LND and Eclair. An anchor pays the rest, and only if the channel has to close.
const USUAL_CAP: Feerate = Feerate(2_500);
/// Eclair closes a channel whose funder sets over ten times the rate that it would set itself. In a
/// spike that limit is at least this, and it is never under [`USUAL_CAP`].
const CAP: Feerate = Feerate(25_000);
/// It does so on a fall too. So a rate over the usual cap is at most this multiple of today's,
/// which leaves room for estimates that differ.
const SENT_MULTIPLE: u32 = 4;
/// A peer may set this much whatever our estimate is, which may be stale or missing.
const ALWAYS_TAKEN: Feerate = Feerate(125_000);
const TAKEN_MULTIPLE: u32 = 10;
/// A first commitment is raised to half the estimate only with a tenth of our balance.
const OPENING_FEE_DIVISOR: u64 = 10;
/// At most this part of the capacity is kept back for the fee of the peer's free slots.
const CROSSING_DIVISOR: u64 = 20;
/// LDK has failed its excess dust back by this many calls of [`Channel::age_held_feerate`].
const HELD_TICKS: u8 = 4;
/// After a reconnection, LND can read a signature before the `channel_ready` that went ahead of it.
/// It then never signs back, so a fee rate waits for this many calls of [`Channel::age_readiness`].
pub(super) const FRESH_TICKS: u8 = 4;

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

/// BOLT 2's buffer: if we could not pay for one more HTLC at twice the rate, a rise in fees would
/// leave the channel unusable in both directions.
fn spike_cost(feerate: Feerate, outputs: usize) -> Amount {
    funder_cost(Feerate(feerate.0.saturating_mul(2)), outputs + 1)
}

impl Limits {
    /// The slots of a channel that we fund. By default [`Terms::fee_buffer`] covers the fee of all.
    pub(crate) fn htlcs_as_funder(&self, capacity: Amount) -> u16 {
        let each = funder_cost(USUAL_CAP, 1) - funder_cost(USUAL_CAP, 0);
        let covered =
            ((capacity / CROSSING_DIVISOR).to_sat() / each.to_sat()).max(MIN_HTLCS.into());
        self.max_htlcs.unwrap_or(covered.min(self.htlcs_for(capacity).into()) as u16)
    }
}

impl Terms {
    /// What we keep above our reserve as funder, after an offer that makes so many HTLC `outputs`,
    /// while the peer has so many HTLCs `incoming`. It lets the rate double, up to the usual cap.
    pub fn fee_buffer(
        &self,
        capacity: Amount,
        feerate: Feerate,
        outputs: usize,
        incoming: usize,
    ) -> Amount {
        let followed = Feerate(feerate.0.saturating_mul(2)).min(USUAL_CAP).max(feerate);
        spike_cost(feerate, outputs).max(self.crossed_cost(capacity, followed, outputs, incoming))
    }

    /// What a commitment costs us if the peer fills its slots before it hears of our update. LND
    /// and Core Lightning give up a channel whose funder cannot pay for that.
    fn crossed_cost(
        &self,
        capacity: Amount,
        feerate: Feerate,
        outputs: usize,
        incoming: usize,
    ) -> Amount {
        let free = usize::from(self.local.max_accepted_htlcs).saturating_sub(incoming);
        let capped = funder_cost(feerate, outputs) + capacity / CROSSING_DIVISOR;
        funder_cost(feerate, outputs + free).min(capped)
    }
}

impl Channel {
    /// Whether [`Channel::sign`] would send `update_fee`.
    pub fn owes_feerate(&self, env: &Env) -> bool {
        self.terms.funder == Side::Local
            && self.can_sign()
            && self.next_feerate(env) != self.remote.feerate
    }

    /// Counts a second for which dust has held back a pressing rise. Returns whether it is now owed.
    ///
    /// A second does not count if one signature went unanswered all through it, since the peer then
    /// had no chance to fail anything. Nothing answers a revocation, so neither does one in which a
    /// ping `awaits_pong` and no commitment was made. A busy channel always counts.
    pub fn age_held_feerate(&mut self, env: &Env, awaits_pong: bool) -> bool {
        let is_held = self.is_live() && self.pauses_dust(env, Msat::ZERO);
        let (number, is_awaiting) = (self.remote_number(), self.awaits_revocation());
        let is_stalled = self.session.held_at.replace((number, is_awaiting)).is_some_and(
            |(before, was_awaiting)| {
                before == number && (was_awaiting && is_awaiting || awaits_pong)
            },
        );
        self.session.held_ticks =
            if is_held { self.session.held_ticks.saturating_add((!is_stalled).into()) } else { 0 };
        self.session.held_ticks >= HELD_TICKS
    }

    /// Counts a second or more in which the peer has had our `channel_ready`.
    pub fn age_readiness(&mut self) {
        self.session.fresh_ticks = self.session.fresh_ticks.saturating_sub(self.is_live().into());
    }

    /// Whether dust held back a pressing rise at the last tick.
    pub fn is_rise_held(&self) -> bool {
        self.session.held_ticks > 0
    }

    /// Whether an `offer` of dust must wait for a pressing rise, which it would hold back.
    pub(super) fn pauses_dust(&self, env: &Env, offer: Msat) -> bool {
        self.due_feerate(env).is_some_and(|due| self.is_pressing(env, due))
            && self.dust_anywhere() + offer > DUST_BESIDE_UPDATE
    }

    /// Whether a rise cannot wait for dust to end, as the mempool or the peer may refuse the old rate.
    fn is_pressing(&self, env: &Env, due: Feerate) -> bool {
        let current = self.remote.feerate;
        due > current && (current < env.least_feerate || due.0 / 2 >= current.0)
    }

    /// The rate of our next signature.
    pub(super) fn next_feerate(&self, env: &Env) -> Feerate {
        if self.terms.funder == Side::Remote {
            return self.local.feerate;
        }
        let may_go = |due: &Feerate| {
            self.dust_anywhere() <= DUST_BESIDE_UPDATE
                || self.session.held_ticks >= HELD_TICKS && self.is_pressing(env, *due)
        };
        self.due_feerate(env).filter(may_go).unwrap_or(self.remote.feerate)
    }

    /// As funder, follows the market when it has risen by a tenth or stayed under half, as far as we
    /// can pay. A signed rate cannot be taken back, and a peer's mempool may empty later than ours.
    fn due_feerate(&self, env: &Env) -> Option<Feerate> {
        let current = self.remote.feerate;
        let is_changing = self.local.feerate != current
            || self.remote.signed_feerate.is_some_and(|signed| signed != current);
        let is_fresh = self.session.fresh_ticks > 0 && self.local.number.0 == 0;
        let is_held = self.is_shutting_down() || self.is_pausing();
        if self.terms.funder == Side::Remote || is_changing || is_fresh || is_held {
            return None;
        }
        let is_worthwhile = |rate: &Feerate| {
            !(current.0 / 2..=current.0 + current.0 / 10).contains(&rate.0)
                || current < env.least_feerate.min(*rate)
        };
        let wanted = env.wanted_feerate().max(env.peak_feerate.min(current));
        let target = env.bearable(wanted, self.terms.local.max_accepted_htlcs);
        let most = Feerate(env.wanted_feerate().0.saturating_mul(SENT_MULTIPLE)).max(USUAL_CAP);
        let target = Some(target).filter(|rate| is_worthwhile(rate) && *rate <= most)?;

        let contents = self.planned_contents();
        let outputs = self.most_outputs(contents.htlcs.iter().map(|htlc| htlc.amount));
        let (incoming, _) = contents.offered_by(Side::Remote);
        // The cost may depend on a funding's capacity.
        let pays = |cost: &dyn Fn(Amount) -> Amount| {
            self.backings().all(|it| {
                it.balance(&contents, Side::Local)
                    >= Msat::from(it.reserve(Side::Local) + cost(it.capacity))
            })
        };
        let is_payable = |rate| pays(&|_| funder_cost(rate, outputs + 1));
        if target < current {
            return is_payable(target).then_some(target);
        }
        // Only the mempool's minimum is worth the margin for HTLCs that cross the update.
        let least = env.least_feerate.min(target);
        let from = if is_payable(least) { least.max(current) } else { current };
        let rate = highest(from, target, |rate| {
            is_payable(rate)
                && pays(&|capacity| self.terms.crossed_cost(capacity, rate, outputs, incoming))
        });
        Some(rate).filter(|rate| is_worthwhile(rate) && self.bears(env, *rate, None))
    }
}

/// The highest rate up to `most` that `suits`, as all below it do, but no less than `least`.
fn highest(
    Feerate(mut least): Feerate,
    Feerate(mut most): Feerate,
    suits: impl Fn(Feerate) -> bool,
) -> Feerate {
    while least < most {
        let middle = (least + most).div_ceil(2);
        if suits(Feerate(middle)) { least = middle } else { most = middle - 1 }
    }
    Feerate(least)
}
