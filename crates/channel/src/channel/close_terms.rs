//! What the operator chooses of a close by agreement: where our balance goes, and the fee rate.

use std::ops::RangeInclusive;

use bitcoin::{Amount, Script, ScriptBuf};
use serde::{Deserialize, Serialize};

use super::{Channel, Closure, is_close_script};
use crate::{Effects, Env, Event, Feerate, Side};

/// How far from the chosen fee we go, a satoshi a round, while a peer that names no range comes to
/// it. LND comes a tenth nearer each round, so this is enough for a fee 800 times off.
const HAGGLING: Amount = Amount::from_sat(64);
/// Of a close whose two scripts are as long as a taproot one.
const MOST_WEIGHT: u64 = 772;
/// What a peer can add to that, with the longest `OP_RETURN` for its script.
const PADDING_WEIGHT: u64 = 4 * (83 - 34);

/// The operator's wishes. The default is a close to the wallet, at the estimate.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct CloseOrder {
    /// Where our balance goes.
    pub script: Option<ScriptBuf>,
    /// What the close pays. Without `option_simple_close` only a funder chooses that, and only once.
    pub feerate: Option<Feerate>,
}

/// What is kept of a [`CloseOrder`], beside the script of our `shutdown`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct CloseTerms {
    /// Whether the operator chose that script, so that it need not be the wallet's.
    pub is_delivered: bool,
    /// The chosen rate.
    pub feerate: Option<Feerate>,
}

impl Channel {
    /// Starts a cooperative close as ordered, or says why not. An order may be repeated, and
    /// with a higher rate it raises a simple close.
    pub fn shutdown_as(
        &mut self,
        order: &CloseOrder,
        env: &Env,
        effects: &mut Effects,
    ) -> Result<(), &'static str> {
        let can_raise = self.session.closing.is_negotiated;
        let may_pay = self.terms.funder == Side::Local || can_raise || self.has_simple_close();
        let feerate = order.feerate.filter(|_| may_pay);
        let has_begun = self.shutdown.is_some() || self.is_closed();
        let bound = self.shutdown.as_ref().or(self.terms.local.upfront_script.as_ref());
        let script = order.script.as_ref().filter(|script| bound != Some(script));
        let is_delivered = script.is_some() || self.close_terms.is_delivered;
        if script.is_none() && (feerate.is_none() || feerate == self.close_terms.feerate) {
            self.shutdown(env, effects);
            return Ok(());
        } else if has_begun && script.is_some() {
            return Err("its close has begun, and the address cannot change");
        } else if self.closure().is_some_and(|it| !matches!(it, Closure::Cooperative(_))) {
            return Err("its close is on the chain already, or was forced");
        } else if has_begun && !can_raise {
            return Err("its close has begun, and the fee rate can change only while the peer is \
                        connected and both sides offer `option_simple_close`");
        } else if has_begun && feerate.is_some_and(|rate| !self.is_raise(rate)) {
            return Err("a raise must add at least 1 sat/vB to the close that is agreed");
        } else if self.delivery_script().is_some_and(|it| !(env.may_pay)(it)) {
            return Err("the spending policy does not allow the address that its close pays");
        } else if self.stopped {
            return Err("its peer claims that our state is old");
        } else if script.is_some() && bound.is_some() {
            return Err("it was bound to another address when it opened");
        } else if script.is_some_and(|script| !is_close_script(script)) {
            return Err("a close can only pay a segwit address");
        } else if feerate.is_some_and(|rate| {
            rate.fee(MOST_WEIGHT) + self.terms.local.dust_limit > self.worth().floor()
        }) {
            return Err("at that fee rate the fee would take our whole balance");
        }
        self.emit(Event::CloseTerms(CloseTerms { is_delivered, feerate }), effects);
        if has_begun {
            (self.session.closing.is_done, self.session.closing.is_raising) = (false, true);
            if self.is_closed() {
                self.propose_close(env, effects);
            }
        }
        let close_script = script.map_or(env.close_script, ScriptBuf::as_script);
        self.shutdown(&Env { close_script, ..*env }, effects);
        Ok(())
    }

    /// The most by which `order` raises the fee that the operator has chosen so far.
    pub fn fee_added_by(&self, order: &CloseOrder) -> Amount {
        let most = |rate: Feerate| rate.fee(MOST_WEIGHT + PADDING_WEIGHT) + HAGGLING;
        let [new, old] =
            [order.feerate, self.close_terms.feerate].map(|it| it.map_or(Amount::ZERO, most));
        new.checked_sub(old).unwrap_or_default()
    }

    /// Where a cooperative close pays us, if that was promised or chosen and need not be the wallet.
    pub fn delivery_script(&self) -> Option<&Script> {
        let chosen = self.shutdown.as_deref().filter(|_| self.close_terms.is_delivered);
        chosen.or(self.terms.local.upfront_script.as_deref())
    }

    /// The chosen rate, as far as `closing_signed` can follow it.
    pub(super) fn funders_rate(&self) -> Option<Feerate> {
        self.close_terms.feerate.filter(|_| self.terms.funder == Side::Local)
    }

    /// `fees`, with room to haggle if they are the one that the operator chose.
    pub(super) fn with_room(
        &self,
        fees: RangeInclusive<Amount>,
        limits: RangeInclusive<Amount>,
    ) -> RangeInclusive<Amount> {
        if self.funders_rate().is_none() {
            return fees;
        }
        let least = fees.start().checked_sub(HAGGLING).unwrap_or_default();
        least.max(*limits.start())..=(*fees.end() + HAGGLING).min(*limits.end())
    }
}
