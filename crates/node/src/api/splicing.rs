//! The operator's splices, from the wallet's plan to our signature.

use std::thread::sleep;
use std::time::{Duration, Instant};

use bitcoin::{FeeRate, Txid};
use picket_api::{Consent, Failure};
use picket_chain::Resize;
use picket_channel::{Channel, ChannelKey, Contribution, Msat, Unfit};
use picket_router::Shard;

use super::control::LOOK_EVERY;
use super::raising::check_raise_of_splice;
use super::{Ties, refused};

/// A negotiation takes some ten round trips.
const SIGNED_WITHIN: Duration = Duration::from_secs(30);

impl Ties {
    /// See [`picket_api::Node::splice`].
    pub(super) fn order_splice(
        &self,
        key: ChannelKey,
        resize: Option<Resize>,
        rate: Option<FeeRate>,
        consent: Consent,
    ) -> Result<Option<Txid>, Failure> {
        self.ensure_live()?;
        let look = move |shard: &mut Shard| {
            let channel = shard.spliceable(key, matches!(resize, Some(Resize::In(_))))?;
            check_raise_of_splice(channel.candidates().last().map(|it| it.feerate), rate)?;
            Ok((what_to_plan(channel, resize, rate.is_some())?, channel.splice_base()))
        };
        let (resize, base) = self.on_owner(key, look)?.map_err(|Unfit(it)| not_spliced(it))?;
        let order = self.active().chain.plan_splice(key, resize, rate).map_err(not_spliced)?;
        let planned = order.clone();
        let begin = move |shard: &mut Shard| {
            consent.take()?;
            let guard = shard.settings().guard.clone();
            let charge =
                guard.charge(shard.chain().height, order.fee().into()).map_err(not_spliced)?;
            let refund = move || guard.refund(charge, Msat::ZERO);
            let outcome = shard.splice(key, base, order).inspect_err(|_| refund());
            Ok((outcome.map_err(not_spliced)?, refund))
        };
        let drop_plan = || _ = self.active().chain.drop_plan(key, planned.clone());
        let (outcome, refund) = self.on_owner(key, begin).flatten().inspect_err(|_| drop_plan())?;
        let began = Instant::now();
        while outcome.get().is_none() && began.elapsed() < SIGNED_WITHIN {
            sleep(LOOK_EVERY);
        }
        let outcome = outcome.get().cloned();
        // The turn that set it has then been logged.
        self.committed(self.active().workers.ask_each(|_| ()))?;
        if let Some(Err(_)) = outcome {
            refund();
            drop_plan();
        }
        outcome.transpose().map_err(not_spliced)
    }
}

/// A new splice never replaces one of ours, and a higher fee changes none of its amounts. The peer's
/// is replaced only if the operator `has_rate`, and so knows of it.
fn what_to_plan(
    channel: &Channel,
    resize: Option<Resize>,
    has_rate: bool,
) -> Result<Resize, Unfit> {
    let (pending, nothing) = (channel.candidates(), Contribution::default());
    let refusal = match (resize, pending.iter().map(|it| &it.ours).find(|it| **it != nothing)) {
        (Some(resize), None) if pending.is_empty() || has_rate => return Ok(resize),
        (None, Some(Contribution { change, outputs, .. })) => {
            return Ok(match (change.to_unsigned(), outputs.first()) {
                (Err(_), Some(paid)) => Resize::Out(paid.value, Some(paid.script_pubkey.clone())),
                (added, _) => Resize::In(added.unwrap_or_default()),
            });
        }
        (Some(_), Some(_)) => "its last splice is pending; see `picket channels --splices`",
        (None, None) if pending.is_empty() => "it has no pending splice to raise",
        (_, None) => {
            "a splice of the peer's is pending; to replace it, give an amount and a fee rate"
        }
    };
    Err(Unfit(refusal.into()))
}

fn not_spliced(reason: impl std::fmt::Display) -> Failure {
    refused(format!("the channel was not spliced: {reason:#}"))
}
