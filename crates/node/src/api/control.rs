//! The operator's changes that take several turns or several shards.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use bitcoin::{OutPoint, TxOut};
use picket_api::model::{PolicyChange, PolicyInForce};
use picket_channel::{ChannelKey, NodeId, PeerAddress};
use picket_onchain::Batch;
use picket_router::{OpenRequest, Paused, Shard, ShardId};

use super::{CHANNELS_PER_TURN, snapshot};
use crate::workers::Workers;

pub const LOOK_EVERY: Duration = Duration::from_millis(20);
/// How long the other peers wait for one that may be left out. They then have 30 s to sign, and a
/// caller that lost its answer is told that all is over within a minute.
const ABSENT_AFTER: Duration = Duration::from_secs(10);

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
    Some(PolicyInForce { funding: link.channel.funding().outpoint, policy, bounds: link.bounds() })
}

/// An opening that a shard has begun.
#[derive(Clone, Copy)]
pub struct Begun {
    peer: NodeId,
    owner: ShardId,
    pub key: ChannelKey,
}

impl Begun {
    pub fn cancel(self, workers: &Workers) {
        workers.tell(self.owner, move |shard| shard.cancel_open(self.key));
    }
}

fn batch_of(channels: usize) -> Option<Batch> {
    (channels > 1).then(|| Batch { key: ChannelKey(rand::random()), channels })
}

async fn begin(
    workers: &Workers,
    requests: Vec<OpenRequest>,
    open: fn(&mut Shard, OpenRequest) -> ChannelKey,
) -> Vec<Begun> {
    let (batch, mut begun) = (batch_of(requests.len()), Vec::new());
    for request in requests {
        let (peer, owner) = (request.peer, workers.directory.shard_of_peer(&request.peer));
        let key = workers.ask(owner, move |shard| open(shard, OpenRequest { batch, ..request }));
        begun.push(Begun { peer, owner, key: key.await });
    }
    begun
}

/// Proposes channels, and leaves those that are accepted paused.
pub async fn propose(
    workers: &Workers,
    requests: Vec<OpenRequest>,
    skips_absent: bool,
    is_wanted: &dyn Fn() -> bool,
) -> Result<Vec<Result<(Begun, TxOut), String>>, String> {
    let (all, began) = (begin(workers, requests, Shard::open_and_pause).await, Instant::now());
    loop {
        let (mut answers, mut failure) = (Vec::new(), None);
        let is_late = skips_absent && began.elapsed() >= ABSENT_AFTER;
        for &begun in &all {
            if !is_wanted() {
                begun.cancel(workers);
            }
            let answer = match workers.ask(begun.owner, move |shard| shard.paused(begun.key)).await
            {
                Some(Paused::Accepted(output, _)) => Ok((begun, output)),
                Some(Paused::Failed(reason)) => Err(reason),
                Some(_) if !is_late => continue,
                _ => Err("the peer did not answer".into()),
            };
            if let Err(reason) = &answer {
                begun.cancel(workers);
                failure.get_or_insert_with(|| none_opened(begun.peer, reason));
            }
            answers.push(answer);
        }
        let is_over = answers.len() == all.len();
        let is_hopeless = !skips_absent || is_over && answers.iter().all(Result::is_err);
        if let Some(failure) = failure.filter(|_| is_hopeless) {
            all.iter().for_each(|begun| begun.cancel(workers));
            return Err(failure);
        } else if is_over {
            return Ok(answers);
        }
        tokio::time::sleep(LOOK_EVERY).await;
    }
}

fn none_opened(peer: NodeId, reason: &str) -> String {
    format!("no channel was opened; {peer}: {reason}")
}

/// Opens every channel whose peer accepts, or none.
pub async fn open_present(
    workers: &Workers,
    requests: Vec<OpenRequest>,
    is_wanted: &dyn Fn() -> bool,
) -> Result<Vec<Result<OutPoint, String>>, String> {
    let answers = propose(workers, requests, true, is_wanted).await?;
    let present = Vec::from_iter(answers.iter().flatten().map(|(begun, _)| *begun));
    let batch = batch_of(present.len());
    for &Begun { owner, key, .. } in &present {
        workers.ask(owner, move |shard| shard.resume_from_wallet(key, batch)).await;
    }
    let mut fundings = finish(workers, &present, is_wanted).await?.into_iter();
    let mut next = |_| fundings.next().expect("each that is present has one");
    Ok(answers.into_iter().map(|answer| answer.map(&mut next)).collect())
}

/// Opens every channel or none.
pub async fn open(
    workers: &Workers,
    requests: Vec<OpenRequest>,
    is_wanted: &dyn Fn() -> bool,
) -> Result<Vec<OutPoint>, String> {
    finish(workers, &begin(workers, requests, Shard::open).await, is_wanted).await
}

async fn finish(
    workers: &Workers,
    begun: &[Begun],
    is_wanted: &dyn Fn() -> bool,
) -> Result<Vec<OutPoint>, String> {
    let mut failure = None;
    loop {
        let (mut fundings, mut is_over) = (Vec::new(), true);
        for &Begun { peer, owner, key } in begun {
            if failure.is_some() || !is_wanted() {
                workers.tell(owner, move |shard| shard.cancel_open(key));
            }
            match workers.ask(owner, move |shard| shard.open_outcome(key)).await {
                Some(Ok(funding)) => fundings.push(funding),
                Some(Err(reason)) if begun.len() == 1 => return Err(reason),
                Some(Err(reason)) => {
                    failure.get_or_insert_with(|| none_opened(peer, &reason));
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
