//! The calls that show and change the spending policy.

pub mod rules;

use anyhow::{Context, Result};
use bitcoin::Network;
use picket_format::{ClusterLevel, Level};
use picket_spending::{Policy, Request};
use tonic::Status;

use crate::input::parse_address;
use crate::instance::Instance;
use crate::proto::picket::{Approval, Loosening, SpendingChange, SpendingPolicy};
use crate::shared::Choices;

pub(crate) async fn show(instance: &Instance) -> Result<SpendingPolicy, Status> {
    let (choices, used) = instance.active()?.read(|node| node.spending()).await?;
    let Some(policy) = &choices.spending else { return Ok(SpendingPolicy::default()) };
    let describe = |it: &Request| Loosening {
        id: it.id.clone(),
        what: it.what.clone(),
        approved: it.is_approved,
        due_height: it.due(policy).map(|height| height.0),
    };
    Ok(SpendingPolicy {
        limit_sat: Some(policy.limit_sat),
        used_sat: used.0.div_ceil(1000),
        addresses: policy.addresses.iter().map(|it| it.assume_checked_ref().to_string()).collect(),
        delay_blocks: policy.delay_blocks,
        key: policy.key.map(|key| key.to_string()),
        requests: choices.requests.all().iter().map(describe).collect(),
    })
}

pub(crate) async fn change(
    instance: &Instance,
    change: SpendingChange,
) -> Result<SpendingPolicy, Status> {
    let level = ClusterLevel::from(instance.level()).require(Level::FOUR, "a spending policy");
    level.map_err(|refusal| Status::failed_precondition(refusal.to_string()))?;
    for address in change.allow.iter().chain(&change.disallow) {
        parse_address(address, &instance.config)?;
    }
    let network = instance.config.network.bitcoin();
    choose(instance, move |choices| {
        let changed = (!change.remove).then(|| changed(choices.spending.take(), change, network));
        choices.spending = changed.transpose()?;
        Ok(())
    })
    .await
}

fn changed(old: Option<Policy>, change: SpendingChange, network: Network) -> Result<Policy> {
    let SpendingChange { limit_sat, allow, disallow, delay_blocks, key, remove: _ } = change;
    let mut policy = (old.or(limit_sat.map(Policy::new)))
        .context("the node has no spending policy, and a first one needs a limit")?;
    policy.limit_sat = limit_sat.unwrap_or(policy.limit_sat);
    policy.delay_blocks = delay_blocks.unwrap_or(policy.delay_blocks);
    if let Some(key) = key {
        policy.key = Some(key.parse().ok().context("a key is a public one, of 66 hex digits")?);
    }
    for address in allow {
        policy.addresses.insert(address.parse()?);
    }
    for address in disallow {
        // A mistyped one must not pass for a tightening.
        let was_allowed = policy.addresses.remove(&address.parse()?);
        anyhow::ensure!(was_allowed, "{address} is not among the policy's addresses");
    }
    policy.check(network)?;
    Ok(policy)
}

pub(crate) async fn approve(
    instance: &Instance,
    Approval { id, signature }: Approval,
) -> Result<SpendingPolicy, Status> {
    choose(instance, move |Choices { spending, requests, .. }| {
        requests.approve(&id, &signature, spending.as_ref().context("there is no spending policy")?)
    })
    .await
}

pub(crate) async fn approve_with_seed(
    instance: &Instance,
    id: String,
) -> Result<SpendingPolicy, Status> {
    choose(instance, move |choices| choices.requests.approve_with_seed(&id)).await
}

/// Makes `what` a loosening if the policy has a key. It can be too urgent to wait for a delay.
pub(crate) async fn require_key(instance: &Instance, what: String) -> Result<(), Status> {
    if instance.member.credentials().spending.as_ref().is_some_and(|it| it.key.is_some()) {
        instance.active()?.change(|node| node.permit(what)).await?;
    }
    Ok(())
}

pub(crate) async fn cancel(instance: &Instance, id: String) -> Result<SpendingPolicy, Status> {
    choose(instance, move |choices| choices.requests.cancel(&id)).await
}

async fn choose(
    instance: &Instance,
    change: impl FnOnce(&mut Choices) -> Result<()> + Send + 'static,
) -> Result<SpendingPolicy, Status> {
    instance.active()?.change(|node| node.choose(Box::new(change))).await?;
    show(instance).await
}
