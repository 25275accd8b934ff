//! Keeps each enrolled tower up to date, from a thread of its own. While none is active, standbys do.
//!
//! A forward does nothing for a tower. The shards are looked at between turns, and only for one that has
//! answered. What is found leaves once it has committed.

use std::collections::HashSet;
use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use picket_api::proto::picket::Tower;
use picket_config::tower::{Enrolment, ensure_apart};
use picket_router::Shard;
use picket_tower::{Link, News};
use tracing::{debug, info, warn};

use crate::active::Active;
use crate::background;
use crate::instance::Instance;
use crate::replica::{Replica, Visits};

const TELL_EVERY: Duration = Duration::from_millis(200);
const OFFLINE_EVERY: Duration = Duration::from_secs(5);
/// Each time, all final closes may be read. The first also leaves a takeover alone.
const FIRST_PRUNING_AFTER: Duration = Duration::from_secs(60);
const PRUNE_EVERY: Duration = Duration::from_secs(60 * 60);

/// Starts a thread for each tower, which ends once that is no longer enrolled.
pub fn keep(instance: &Arc<Instance>) {
    instance.active.wait();
    let mut feeders = Vec::<(Enrolment, JoinHandle<()>)>::new();
    loop {
        feeders.retain(|(_, thread)| !thread.is_finished());
        for tower in &instance.shared.choices().towers {
            if feeders.iter().all(|(fed, _)| fed != tower) {
                let (instance, own) = (instance.clone(), tower.clone());
                let thread = thread::Builder::new().name("tower".into());
                let thread = thread.spawn(move || feed(&instance, &own));
                feeders.push((tower.clone(), thread.expect("the system can start a thread")));
            }
        }
        sleep(TELL_EVERY);
    }
}

/// An active that stops, or is lost with the quorum, leaves its last secrets untold. A standby has
/// only what has committed, and a tower takes no harm from one that is behind.
pub fn keep_while_offline(instance: &Instance, visits: &Visits) {
    while instance.active.get().is_none() {
        sleep(TELL_EVERY);
        let choices = instance.shared.choices();
        if choices.towers.is_empty() || instance.member.status().offline.is_none() {
            continue;
        }
        thread::scope(|scope| {
            for tower in &choices.towers {
                scope.spawn(move || {
                    if let Err(error) = stand_in(instance, visits, tower) {
                        let (tower, fault) = (tower.endpoint().to_string(), format!("{error:#}"));
                        debug!(tower, fault, "a tower is not being kept up to date");
                    }
                });
            }
        });
        sleep(OFFLINE_EVERY);
    }
}

fn stand_in(instance: &Instance, visits: &Visits, tower: &Enrolment) -> Result<()> {
    let (config, runtime) = (&instance.config, &instance.runtime);
    ensure_apart(&tower.address, config)?;
    let mut link = runtime.block_on(Link::open(tower, config))?;
    loop {
        let ((reply, answer), held, keys) = (mpsc::channel(), link.held(), config.keys()?);
        let look = move |replica: &Replica| {
            let (mut news, is_all) =
                held.lacks(replica.router.links().map(|it| &it.channel), &keys);
            news.iter_mut().for_each(|it| it.date(&replica.chain));
            reply.send((news, is_all)).ok();
        };
        visits.lock().push(Box::new(look));
        // It waits for as long as the log loads, and for good once this instance is active.
        let (news, is_all) = answer.recv()?;
        ensure!(is_enrolled(instance, tower), "it has been removed");
        runtime.block_on(link.tell(news, None))?;
        if is_all {
            return Ok(());
        }
    }
}

/// How far behind each enrolled tower is, when the node is at block `tip`.
pub fn standing(instance: &Instance, tip: u64) -> Vec<Tower> {
    let of = |tower: &Enrolment| instance.health.towers.standing(tower, tip);
    instance.shared.choices().towers.iter().map(of).collect()
}

fn is_enrolled(instance: &Instance, tower: &Enrolment) -> bool {
    instance.shared.choices().towers.contains(tower)
}

fn feed(instance: &Instance, tower: &Enrolment) {
    let (name, towers) = (tower.endpoint().to_string(), &instance.health.towers);
    towers.begin(tower);
    while is_enrolled(instance, tower) {
        if let Err(error) = follow(instance, instance.active.wait(), tower) {
            let fault = format!("{error:#}");
            if towers.note_failure(tower, fault.clone()) {
                warn!(tower = name, fault, "a tower is not being kept up to date");
            }
            sleep(TELL_EVERY);
        }
    }
    towers.end(tower);
    info!(tower = name, "a tower is no longer enrolled");
}

fn follow(instance: &Instance, active: &Active, tower: &Enrolment) -> Result<()> {
    let (config, runtime) = (&instance.config, &instance.runtime);
    let (keys, mut link) = (config.keys()?, runtime.block_on(Link::open(tower, config))?);
    let (mut prune_at, mut machines) = (Instant::now() + FIRST_PRUNING_AFTER, None);
    let mut pruning: Option<JoinHandle<Vec<News>>> = None;
    loop {
        // Its machine may have been made an arbiter since.
        let now = config.cluster.machines().version();
        if machines.replace(now) != Some(now) {
            ensure_apart(&tower.address, config)?;
        }
        let (began, held, keys) = (Instant::now(), link.held(), keys.clone());
        let look = move |shard: &mut Shard| {
            held.lacks(shard.state().links().map(|link| &link.channel), &keys)
        };
        let (news, are_all): (Vec<_>, Vec<_>) =
            runtime.block_on(active.workers.ask_each(look)).into_iter().unzip();
        let (mut news, is_all) = (news.concat(), !are_all.contains(&false));
        if news.iter().any(|it| matches!(it, News::Channel(..))) {
            active.chain.with_state(|chain| news.iter_mut().for_each(|it| it.date(chain)));
        }
        news.extend(
            pruning.take_if(|it| it.is_finished()).into_iter().flat_map(|it| it.join()).flatten(),
        );
        if !news.is_empty() {
            runtime.block_on(active.journal.confirm_change(()));
        }
        if !is_enrolled(instance, tower) {
            return Ok(());
        }
        let as_of = is_all.then_some(began);
        let report = runtime.block_on(link.tell(news, as_of))?;
        instance.health.towers.note_answer(tower, as_of, report);
        if prune_at <= began && pruning.is_none() {
            prune_at = began + PRUNE_EVERY;
            pruning = Some(find_ended(instance, active, &link));
        }
        if is_all {
            sleep(TELL_EVERY.saturating_sub(began.elapsed()));
        }
    }
}

/// Finds the tower's channels whose closes the history has as final. That the store lacks one is no reason to
/// drop it, since the store may be old.
fn find_ended(instance: &Instance, active: &Active, link: &Link) -> JoinHandle<Vec<News>> {
    let keys = |shard: &mut Shard| Vec::from_iter(shard.state().links().map(|it| it.channel.key()));
    let live = instance.runtime.block_on(active.workers.ask_each(keys)).concat();
    let mut gone = HashSet::<_>::from_iter(link.held().keys());
    live.iter().for_each(|key| _ = gone.remove(key));
    let historian = instance.history.clone();
    thread::spawn(move || {
        if gone.is_empty() {
            return Vec::new();
        }
        let history = historian.snapshot();
        background::give_way();
        let closes =
            picket_chain::final_closes(&historian.archive, &history, |it| gone.contains(&it));
        // Other duties report a gap in the history.
        closes.unwrap_or_default().into_keys().map(News::Ended).collect()
    })
}
