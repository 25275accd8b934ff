//! What a close by agreement asks of the spending policy.

use bitcoin::ScriptBuf;
use picket_api::Failure;
use picket_channel::{ChannelKey, CloseOrder, Msat};
use picket_router::{InDoubt, Shard};

use super::{Ties, refused};

impl Ties {
    /// Requires that `to` is the wallet's, or that the policy allows it.
    pub(super) fn check_payee(&self, to: &ScriptBuf) -> Result<(), Failure> {
        self.0.shared.guard.check_payee(to).map_err(refused)
    }

    /// The same of an address that a channel was bound to when it opened, unless its close has begun.
    pub(super) fn check_bound_address(&self, key: ChannelKey) -> Result<(), Failure> {
        let bound = self.on_owner(key, move |shard| {
            let channel = &shard.state().link(key)?.channel;
            let is_open = !channel.is_shutting_down() && !channel.is_closed();
            channel.terms().local.upfront_script.clone().filter(|_| is_open)
        })?;
        bound.iter().try_for_each(|to| self.check_payee(to)).map_err(|failure| match failure {
            Failure::Refused(why) => refused(format!(
                "by agreement the channel can close only to the address that it was opened with, \
                 and {why}. A forced close pays the wallet"
            )),
            other => other,
        })
    }
}

/// [`Shard::close_as_ordered`], if the policy allows its address and has room for the fee that it chooses.
pub fn close_within_policy(
    shard: &mut Shard,
    key: ChannelKey,
    order: &CloseOrder,
) -> Result<Result<(), String>, InDoubt> {
    let guard = shard.settings().guard.clone();
    let added_fee = |shard: &Shard| {
        shard.state().link(key).map_or(Msat::ZERO, |it| it.channel.fee_added_by(order).into())
    };
    let fee = added_fee(shard);
    let allowed = order.script.iter().try_for_each(|to| guard.check_payee(to));
    let charge = match allowed.and_then(|()| guard.charge(shard.chain().height, fee)) {
        Ok(charge) => charge,
        Err(refusal) => return Ok(Err(refusal.to_string())),
    };
    let begun = shard.close_as_ordered(key, order);
    // What the order would still add, the channel has not taken.
    guard.refund(charge, fee.saturating_sub(added_fee(shard)));
    Ok(begun?.map_err(Into::into))
}
