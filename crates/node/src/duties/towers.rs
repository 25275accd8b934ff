//! Every host tells each enrolled tower what it knows to have committed, from a thread of its own,
//! with or without a quorum. A tower takes no harm from a host that is behind.
//!
//! The shards are looked at between turns, and only for a tower that has answered.

use std::sync::{Arc, mpsc};
use std::thread::{self, JoinHandle, sleep};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use picket_api::proto::picket::Tower;
use picket_channel::Keys;
use picket_config::tower::{Enrolment, ensure_apart};
use picket_router::Shard;
use picket_tower::{Held, Link, News};
use tracing::{debug, info, warn};

use crate::active::Active;
use crate::instance::Instance;
use crate::replica::{Replica, Visits};

const TELL_EVERY: Duration = Duration::from_millis(200);
/// A standby only makes up for an active that is gone, or that does not reach the tower.
const STANDBY_TELLS_EVERY: Duration = Duration::from_secs(5);

/// Starts a thread for each tower, which ends once that is no longer enrolled.
pub fn keep(instance: &Arc<Instance>, visits: &Visits) {
    let mut feeders = Vec::<(Enrolment, JoinHandle<()>)>::new();
    loop {
        feeders.retain(|(_, thread)| !thread.is_finished());
        for tower in &instance.shared.choices().towers {
            if feeders.iter().all(|(fed, _)| fed != tower) {
                let (instance, visits, own) = (instance.clone(), visits.clone(), tower.clone());
                let thread = thread::Builder::new().name("tower".into());
                let thread = thread.spawn(move || feed(&instance, &visits, &own));
                feeders.push((tower.clone(), thread.expect("the system can start a thread")));
            }
        }
        sleep(TELL_EVERY);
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

fn feed(instance: &Instance, visits: &Visits, tower: &Enrolment) {
    let (name, towers) = (tower.endpoint().to_string(), &instance.health.towers);
    let mut was_active = instance.active.get().is_some();
    // The enrolment itself must have committed.
    while instance.active.get().is_some_and(|it| !instance.shared.have_committed(it)) {
        sleep(TELL_EVERY);
    }
    towers.begin(tower);
    while is_enrolled(instance, tower) {
        let is_active = instance.active.get().is_some();
        if std::mem::replace(&mut was_active, is_active) != is_active {
            towers.begin(tower);
        }
        match follow(instance, visits, tower).map_err(|error| format!("{error:#}")) {
            Err(fault) if is_active && towers.note_failure(tower, fault.clone()) => {
                warn!(tower = name, fault, "a tower is not being kept up to date");
            }
            Err(fault) => debug!(tower = name, fault, "a tower is not being kept up to date"),
            Ok(()) => {}
        }
        rest(instance);
    }
    towers.end(tower);
    info!(tower = name, "a tower is no longer enrolled");
}

/// An active that stops, or is lost with the quorum, leaves its last secrets untold. So a standby's
/// rest ends when the node goes offline.
fn rest(instance: &Instance) {
    let is_offline = || instance.member.status().offline.is_some();
    let (began, was_offline) = (Instant::now(), is_offline());
    while {
        sleep(TELL_EVERY);
        instance.active.get().is_none()
            && began.elapsed() < STANDBY_TELLS_EVERY
            && is_offline() == was_offline
    } {}
}

/// The active goes on until a call fails. A standby ends once the tower has all that it has.
fn follow(instance: &Instance, visits: &Visits, tower: &Enrolment) -> Result<()> {
    let (config, runtime) = (&instance.config, &instance.runtime);
    let (keys, mut link) = (config.keys()?, runtime.block_on(Link::open(tower, config))?);
    let mut machines = None;
    loop {
        // Its machine may have been made an arbiter since.
        let now = config.cluster.machines().version();
        if machines.replace(now) != Some(now) {
            ensure_apart(&tower.address, config)?;
        }
        let (began, active) = (Instant::now(), instance.active.get());
        let (news, is_all) = match active {
            Some(active) => ask_shards(instance, active, link.held(), keys.clone()),
            None => ask_replica(instance, visits, link.held(), keys.clone())?,
        };
        if !is_enrolled(instance, tower) {
            return Ok(());
        }
        let as_of = active.filter(|_| is_all).map(|_| began);
        let landmark = active.and_then(|it| it.chain.with_state(picket_tower::landmark));
        let report = runtime.block_on(link.tell(news, as_of, landmark))?;
        instance.health.towers.note_answer(tower, as_of, report);
        match active {
            _ if !is_all => {}
            Some(_) => sleep(TELL_EVERY.saturating_sub(began.elapsed())),
            None => return Ok(()),
        }
    }
}

/// What the tower lacks of the secrets that have committed, and whether that is all.
fn ask_shards(instance: &Instance, active: &Active, held: Held, keys: Keys) -> (Vec<News>, bool) {
    let look =
        move |shard: &mut Shard| held.lacks(shard.state().links().map(|link| &link.channel), &keys);
    let (news, are_all): (Vec<_>, Vec<_>) =
        instance.runtime.block_on(active.workers.ask_each(look)).into_iter().unzip();
    let (mut news, uncommitted) = (news.concat(), active.journal.uncommitted_secrets());
    news.iter_mut().for_each(|it| it.withhold(&uncommitted));
    if news.iter().any(|it| matches!(it, News::Channel(..))) {
        active.chain.with_state(|chain| news.iter_mut().for_each(|it| it.date(chain)));
    }
    (news, !are_all.contains(&false))
}

/// The same of a standby, which has nothing else. It waits for as long as the log loads.
fn ask_replica(
    instance: &Instance,
    visits: &Visits,
    held: Held,
    keys: Keys,
) -> Result<(Vec<News>, bool)> {
    let (reply, answer) = mpsc::channel();
    visits.lock().push(Box::new(move |replica: &Replica| {
        let (mut news, is_all) = held.lacks(replica.router.links().map(|it| &it.channel), &keys);
        news.iter_mut().for_each(|it| it.date(&replica.chain));
        reply.send((news, is_all)).ok();
    }));
    loop {
        match answer.recv_timeout(TELL_EVERY) {
            Ok(found) => return Ok(found),
            Err(_) => ensure!(instance.active.get().is_none(), "this instance has taken over"),
        }
    }
}
