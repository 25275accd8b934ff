//! What the node asks in return for a forward: a fee, and time to claim upstream.

use picket_channel::{FailureCode, Funding, Msat, Terms};
use serde::{Deserialize, Serialize};

use crate::Settings;
use crate::mail::Forward;

/// For this long after a change, payers who have not heard of it may still use the old policy.
const OLD_POLICY_GRACE_S: u32 = 600;
/// A tool that changes fees more often than this within the grace shortens it.
const OLD_POLICIES_KEPT: usize = 64;

fn is_in_grace(changed_unix_s: u32, unix_s: u32) -> bool {
    unix_s.abs_diff(changed_unix_s) < OLD_POLICY_GRACE_S
}

/// Adds one to the `old` policies, each with the time of its replacement, and drops those that are
/// no longer honoured at `unix_s`.
pub fn keep_old_policy<T>(old: &mut Vec<(T, u32)>, one: Option<(T, u32)>, unix_s: u32) {
    old.extend(one);
    old.retain(|(_, changed_unix_s)| is_in_grace(*changed_unix_s, unix_s));
    old.drain(..old.len().saturating_sub(OLD_POLICIES_KEPT));
}

/// The terms for forwarding out over one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// Charged on every forward.
    pub base_msat: u32,
    /// Charged in millionths of the amount.
    pub rate_ppm: u32,
    /// Blocks by which the incoming HTLC must outlast the outgoing one.
    pub expiry_delta: u16,
}

impl Policy {
    /// The fee for sending `amount` on.
    pub fn fee(&self, amount: Msat) -> Msat {
        let proportional = u128::from(amount.0) * u128::from(self.rate_ppm) / 1_000_000;
        Msat(u64::try_from(proportional + u128::from(self.base_msat)).unwrap_or(u64::MAX))
    }

    fn check(&self, forward: &Forward) -> Result<(), FailureCode> {
        let (htlc, source_expiry) = (&forward.htlc, forward.source_expiry);
        let outbound = i128::from(self.fee(htlc.amount).0);
        // As LND reckons it: on the amount with the outbound fee, and rounded towards zero.
        let inbound = |&(base, rate): &InboundFee| {
            i128::from(base) + i128::from(rate) * (i128::from(htlc.amount.0) + outbound) / 1_000_000
        };
        let due = outbound + forward.inbound_fees.iter().map(inbound).min().unwrap_or(0);
        // No discount lets more leave than came in.
        let offered_fee = htlc.source_amount.0.checked_sub(htlc.amount.0);
        if offered_fee.is_none_or(|fee| i128::from(fee) < due) {
            return Err(FailureCode::FeeInsufficient(htlc.source_amount));
        }
        if source_expiry < htlc.expiry.plus(self.expiry_delta.into()) {
            return Err(FailureCode::IncorrectCltvExpiry(htlc.expiry));
        }
        Ok(())
    }
}

/// What the operator lets a channel forward, within its terms.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Bounds {
    /// The smallest forward.
    pub min: Option<Msat>,
    /// The largest.
    pub max: Option<Msat>,
    /// None at all. Payments still come in over it.
    pub is_disabled: bool,
}

impl Bounds {
    /// The smallest and the largest forward over a channel with `terms` and `funding`.
    pub fn range(&self, terms: &Terms, funding: &Funding) -> (Msat, Msat) {
        let most = terms.remote.max_in_flight.min(funding.capacity.into());
        // A splice may have shrunk the channel since they were set, and BOLT 7 voids such an update.
        let max = self.max.map_or(most, |max| max.min(most));
        (self.min.map_or(terms.remote.htlc_minimum, |min| min.min(max)), max)
    }

    pub(crate) fn check(&self, amount: Msat) -> Result<(), FailureCode> {
        if self.is_disabled {
            Err(FailureCode::ChannelDisabled)
        } else if self.min.is_some_and(|min| amount < min) {
            Err(FailureCode::AmountBelowMinimum(amount))
        } else if self.max.is_some_and(|max| amount > max) {
            Err(FailureCode::TemporaryChannelFailure)
        } else {
            Ok(())
        }
    }
}

/// A channel's policy and those before it. `None` stands for the node's default.
#[derive(Clone, Debug, Default)]
pub(crate) struct Policies {
    pub(crate) current: Option<Policy>,
    pub(crate) previous: Option<Policy>,
    pub(crate) changed_unix_s: u32,
    /// Those before `previous`, each with the time of its replacement.
    pub(crate) earlier: Vec<(Option<Policy>, u32)>,
}

impl Policies {
    pub(crate) fn replace(&mut self, policy: Policy, unix_s: u32) {
        keep_old_policy(&mut self.earlier, Some((self.previous, self.changed_unix_s)), unix_s);
        self.previous = self.current.replace(policy);
        self.changed_unix_s = unix_s;
    }

    pub(crate) fn check(
        &self,
        settings: &Settings,
        unix_s: u32,
        forward: &Forward,
    ) -> Result<(), FailureCode> {
        let meets = |policy: Policy| policy.check(forward).is_ok();
        let meets_default = || {
            let mut former = settings.former_policies.iter();
            meets(settings.policy)
                || former.any(|(old, at)| is_in_grace(*at, unix_s) && meets(*old))
        };
        self.current.unwrap_or(settings.policy).check(forward).or_else(|code| {
            let old = self.earlier.iter().copied().chain([(self.previous, self.changed_unix_s)]);
            let old = old.filter(|(_, at)| is_in_grace(*at, unix_s)).map(|(old, _)| old);
            let is_met = old.chain([self.current]).any(|it| it.map_or_else(meets_default, meets));
            is_met.then_some(()).ok_or(code)
        })
    }
}

/// LND's base fee in msat and rate in millionths, added for forwards that come in over a channel.
pub type InboundFee = (i32, i32);

/// A channel's inbound fee, and those before it.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct InboundFees {
    pub(crate) current: InboundFee,
    /// Each with the time of its replacement.
    pub(crate) earlier: Vec<(InboundFee, u32)>,
}

impl InboundFees {
    pub(crate) fn replace(&mut self, fee: InboundFee, unix_s: u32) {
        keep_old_policy(&mut self.earlier, Some((self.current, unix_s)), unix_s);
        self.current = fee;
    }

    /// Those of which a payer may meet any. Empty if the channel has never had one.
    pub(crate) fn honoured(&self, unix_s: u32) -> Vec<InboundFee> {
        let earlier = self.earlier.iter().filter(|(_, at)| is_in_grace(*at, unix_s));
        let current = (*self != Self::default()).then_some(self.current);
        earlier.map(|(fee, _)| *fee).chain(current).collect()
    }
}
