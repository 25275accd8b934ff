//! The operator's changes that take several turns or several shards.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bitcoin::OutPoint;
use picket_api::model::{PolicyChange, PolicyInForce};
use picket_channel::{ChannelKey, NodeId, PeerAddress};
use picket_onchain::Batch;
use picket_router::{OpenRequest, Shard};

use super::{CHANNELS_PER_TURN, snapshot};
use crate::workers::Workers;

const LOOK_EVERY: Duration = Duration::from_millis(20);

pub async fn set_policies(workers: &Workers, changes: Vec<PolicyChange>) -> Vec<PolicyInForce> {
    let mut in_force = Vec::new();
    for part in changes.chunks(CHANNELS_PER_TURN) {
        let mut by_owner = BTreeMap::<_, Vec<_>>::new();
        for change in part {
            if let Some(owner) = workers.directory.shard_of_channel(change.key) {
                by_owner.entry(owner).or_default().push(*change);
            }
        }
        let ask = |(owner, changes): (_, Vec<_>)| {
            workers.ask(owner, |shard| {
                changes
                    .into_iter()
                    .filter_map(|change| set_policy(shard, change))
                    .collect::<Vec<_>>()
            })
        };
        for answer in by_owner.into_iter().map(ask).collect::<Vec<_>>() {
            in_force.extend(answer.await);
        }
    }
    in_force
}

fn set_policy(shard: &mut Shard, change: PolicyChange) -> Option<PolicyInForce> {
    shard.set_terms(change);
    let link = shard.state().link(change.key)?;
    let policy = snapshot::policies(shard, link).0;
    Some(PolicyInForce { funding: link.channel.terms().funding, policy, bounds: link.bounds() })
}

/// Opens every channel or none.
pub async fn open(
    workers: &Workers,
    requests: Vec<OpenRequest>,
    is_wanted: &dyn Fn() -> bool,
) -> Result<Vec<OutPoint>, String> {
    let channels = requests.len();
    let batch = (channels > 1).then(|| Batch { key: ChannelKey(rand::random()), channels });
    let mut begun = Vec::new();
    for request in requests {
        let (peer, owner) = (request.peer, workers.directory.shard_of_peer(&request.peer));
        let key = workers.ask(owner, move |shard| shard.open(OpenRequest { batch, ..request }));
        begun.push((peer, owner, key.await));
    }
    let mut failure = None;
    loop {
        let (mut fundings, mut is_over) = (Vec::new(), true);
        for &(peer, owner, key) in &begun {
            if failure.is_some() || !is_wanted() {
                workers.tell(owner, move |shard| shard.cancel_open(key));
            }
            match workers.ask(owner, move |shard| shard.open_outcome(key)).await {
                Some(Ok(funding)) => fundings.push(funding),
                Some(Err(reason)) if batch.is_none() => return Err(reason),
                Some(Err(reason)) => {
                    failure
                        .get_or_insert_with(|| format!("no channel was opened; {peer}: {reason}"));
                }
                None => is_over = false,
            }
        }
        if is_over {
            return failure.map_or(Ok(fundings), Err);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

pub async fn connect(
    workers: &Workers,
    peer: NodeId,
    address: PeerAddress,
    patience: Duration,
) -> Result<(), String> {
    let (owner, began) = (workers.directory.shard_of_peer(&peer), Instant::now());
    let failure = format!("{address} did not answer as that node in {} s", patience.as_secs());
    workers.tell(owner, move |shard| shard.dial(peer, address));
    while !workers.ask(owner, move |shard| shard.is_connected(peer)).await {
        if began.elapsed() >= patience {
            workers.tell(owner, move |shard| shard.stop_dialling(peer));
            return Err(failure);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
    Ok(())
}
