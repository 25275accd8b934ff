//! On the active, has the arbiters keep the files that a host lacks, and no others.
//!
//! A file goes to them before the log names it. This also makes up for an arbiter that was away, full
//! or replaced. None of it stops the node: two copies are then left, and an alert.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::io;
use std::thread::sleep;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use picket_history::deposit::{Deposit, segment_number, stands_in, whole_name};
use picket_history::{Adopted, History};

use crate::hosts::Arbiter;
use crate::instance::Instance;

const CHECK_EVERY: Duration = Duration::from_secs(2);
const READ_BACK_EVERY: Duration = Duration::from_secs(24 * 60 * 60);

/// The last segment of the step that the log was last about to adopt, and its runs' names.
/// Nothing is removed without this lock.
static PENDING: Mutex<(u64, BTreeSet<String>)> = Mutex::new((0, BTreeSet::new()));

/// Deposits the files of `step` before the log adopts it, and returns how many arbiters hold them all.
pub fn secure(instance: &Instance, history: &History, step: &Adopted) -> usize {
    let files = instance.history.archive.runs_since(&history.after(step), history.folded());
    let Ok(files) = files else { return 0 };
    *PENDING.lock() = (step.manifest.label.last, files.iter().map(Deposit::name).collect());
    let holds_all = |arbiter: &&Arbiter| supply(instance, arbiter, &files).all(|it| it.is_ok());
    instance.hosts.arbiters().iter().filter(holds_all).count()
}

/// Gives an arbiter each of `files` that it lacks, as the outcomes are asked for.
pub fn supply<'a>(
    instance: &'a Instance,
    arbiter: &'a Arbiter,
    files: &'a [Deposit],
) -> impl Iterator<Item = Result<(), String>> + 'a {
    let (archive, history) = (&instance.history.archive, instance.history.snapshot());
    let held = arbiter.list().map(HashSet::<_>::from_iter);
    files.iter().map(move |file| match &held {
        Ok(held) if held.contains(&file.name()) => Ok(()),
        Ok(_) => arbiter.put(archive, &history, file).map_err(|why| why.to_string()),
        Err(why) => Err(why.to_string()),
    })
}

pub fn keep(instance: &Instance) {
    instance.active.wait();
    let (archive, mut lagged_at) = (&instance.history.archive, None);
    loop {
        sleep(CHECK_EVERY);
        let (arbiters, history) = (instance.hosts.arbiters(), instance.history.snapshot());
        let is_away = || instance.hosts.history_held().contains(&None);
        let lags = !arbiters.is_empty() && (history.base() < history.folded() || is_away());
        // A host is behind for a moment at every step.
        let earlier = std::mem::replace(&mut lagged_at, lags.then_some(history.base()));
        let files = match lags && earlier == lagged_at {
            true => archive.files_since_base(&history).map_err(|why| why.to_string()),
            false => Ok(Vec::new()),
        };
        let shortfall = |arbiter: &Arbiter| {
            // It is tried again, and costs only room meanwhile.
            _ = clear_out(instance, arbiter);
            let supplied = files
                .as_ref()
                .map_err(String::clone)
                .and_then(|files| supply(instance, arbiter, files).collect::<Result<(), _>>());
            let name = arbiter.files.arbiter;
            supplied.err().map(|why| format!("{name} does not keep all that a host lacks: {why}"))
        };
        let shortfalls = Vec::from_iter(arbiters.iter().filter_map(shortfall));
        *instance.health.undeposited.lock() = shortfalls;
    }
}

/// Reads each deposit back once a day, and removes one that differs, so that it is given again.
pub fn scrub(instance: &Instance) {
    instance.active.wait();
    let (archive, mut read_at) = (&instance.history.archive, HashMap::<_, Instant>::new());
    loop {
        sleep(CHECK_EVERY);
        read_at.retain(|_, time| time.elapsed() < READ_BACK_EVERY);
        for arbiter in instance.hosts.arbiters() {
            let (id, mut due) = (arbiter.files.arbiter, arbiter.list().unwrap_or_default());
            due.retain(|name| !read_at.contains_key(&(id, name.clone())));
            if due.is_empty() {
                continue;
            }
            let history = instance.history.snapshot();
            let files = archive.files_since_base(&history).unwrap_or_default();
            for file in files.iter().filter(|file| due.contains(&file.name())) {
                let (name, began) = (file.name(), Instant::now());
                match arbiter.has_same(archive, &history, file) {
                    Ok(true) => _ = read_at.insert((id, name), began),
                    Ok(false) => {
                        tracing::warn!(file = name, "{id} has a damaged file of the history");
                        _ = arbiter.remove(&name);
                    }
                    Err(_) => {}
                }
                // Its disk and its link carry commits too.
                sleep(4 * began.elapsed());
            }
        }
    }
}

/// Removes the files that are replaced, or that all three hosts have held. Those with HTLCs wait until
/// this arbiter has their successors.
fn clear_out(instance: &Instance, arbiter: &Arbiter) -> io::Result<()> {
    let mut names = arbiter.list()?;
    let (pending, history) = (PENDING.lock(), instance.history.snapshot());
    let runs =
        instance.history.archive.runs_since(&history, history.base()).map_err(io::Error::other)?;
    let unadopted = pending.1.iter().filter(|_| pending.0 > history.folded()).cloned();
    let wanted = HashSet::<_>::from_iter(runs.iter().map(Deposit::name).chain(unadopted));
    let lacking = &wanted - &HashSet::from_iter(names.iter().cloned());
    names.retain(|name| {
        !is_wanted(whole_name(name), &wanted, &history) && !stands_in(name, &lacking)
    });
    if !names.is_empty() {
        instance.runtime.block_on(instance.active.wait().journal.confirm(()));
    }
    names.iter().try_for_each(|name| arbiter.remove(name))
}

fn is_wanted(name: &str, runs: &HashSet<String>, history: &History) -> bool {
    runs.contains(name) || segment_number(name).is_some_and(|number| number > history.folded())
}
