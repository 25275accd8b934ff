//! The fault schedule, and the readings that must be taken while the cluster is still whole.

use std::collections::{BTreeMap, HashMap};
use std::sync::mpsc::Sender;

use picket_testbed::{Audit, Host, Struck, Usage, peer_address};

use super::{Clock, Input, audit};
use crate::record::{Balances, Fault};
use crate::{Cluster, Seconds, Workload};

/// How long before data is destroyed the books are read.
const READING_TIME: Seconds = 0.5;
/// How often to ask for faults that the lab did not cause.
const OUTSIDE_POLL: Seconds = 0.005;

pub struct Readings {
    pub usage_at_start: Usage,
    /// At the end of the load, or before data was destroyed.
    pub usage_at_end: Usage,
    pub before_data_loss: Option<(anyhow::Result<Balances>, Audit)>,
    /// As [`crate::record::Record::entries`].
    pub entries: Vec<(Seconds, Vec<Option<Host>>)>,
}

/// Strikes each fault at its time, and ends them all with the load.
pub fn strike(
    cluster: &Cluster,
    workload: &Workload,
    clock: Clock,
    inputs: &Sender<Input>,
) -> Readings {
    let testbed = &cluster.testbed;
    testbed.begin_load(clock.0);
    clock.sleep_until(0.0);
    testbed.set_paths_lossy(true);
    let usage_at_start = testbed.usage();
    let (mut before_data_loss, mut usage_at_end) = (None, None);
    let (mut first_strikes, mut entries) = (HashMap::new(), Vec::new());
    for strikes in schedule(workload).chunk_by(|a, b| a.0 == b.0) {
        let at_s = strikes[0].0;
        let (again, new): (Vec<_>, Vec<_>) =
            strikes.iter().map(|strike| strike.1).partition(|it| first_strikes.contains_key(it));
        let again: Vec<_> = again.iter().map(|index| first_strikes[index]).collect();
        let faults: Vec<_> = new.iter().map(|&index| workload.faults[index]).collect();
        if before_data_loss.is_none() && faults.iter().any(|fault| fault.safety_only) {
            clock.sleep_until(at_s - READING_TIME);
            let balances = audit::read_books(cluster, clock);
            clock.sleep_until(at_s);
            usage_at_end = Some(testbed.usage());
            before_data_loss = Some((balances, testbed.audit()));
        }
        clock.sleep_until(at_s);
        let mut struck = testbed.inject_again(&faults, &again);
        struck.truncate(faults.len());
        first_strikes.extend(new.into_iter().zip(struck.iter().map(|struck| struck.id)));
        if !struck.is_empty() {
            inputs.send(Input::Struck(struck)).ok();
            let (hosts, peers) =
                (testbed.entries(), workload.peers.iter().map(|it| it.count).sum());
            let entry = |peer| hosts.get(&peer_address(peer).ip()).copied();
            entries.push((at_s, (0..peers).map(entry).collect()));
        }
    }
    // On attached hosts, faults come from outside.
    let mut known = testbed.faults().len();
    while workload.faults.is_empty() && clock.now() < workload.duration_s {
        clock.sleep_until(workload.duration_s.min(clock.now() + OUTSIDE_POLL));
        for struck in testbed.faults().split_off(known) {
            known += 1;
            inputs.send(Input::Struck(vec![struck])).ok();
        }
    }
    clock.sleep_until(workload.duration_s);
    let usage_at_end = usage_at_end.unwrap_or_else(|| testbed.usage());
    testbed.set_paths_lossy(false);
    testbed.end_faults();
    Readings { usage_at_start, usage_at_end, before_data_loss, entries }
}

/// Waits for the faults' hosts to come back, for as long as the drain might have lasted.
pub fn await_protection(cluster: &Cluster, workload: &Workload, clock: Clock) {
    let is_awaited = || cluster.testbed.faults().iter().any(|struck| struck.protected.is_none());
    while is_awaited() && clock.now() < workload.duration_s + workload.drain_s {
        clock.sleep_until(clock.now() + OUTSIDE_POLL);
    }
}

/// Each strike's time and its fault's index, in order. None is repeated once the load has ended.
fn schedule(workload: &Workload) -> Vec<(Seconds, usize)> {
    let strikes = workload.faults.iter().enumerate().flat_map(|(index, fault)| {
        let in_time = |at_s: &f64| *at_s == fault.at_s || *at_s < workload.duration_s;
        fault.strikes_s().filter(in_time).map(move |at_s| (at_s, index))
    });
    let mut strikes: Vec<_> = strikes.collect();
    strikes.sort_by(|a, b| a.0.total_cmp(&b.0));
    strikes.dedup();
    strikes
}

/// The faults as the record keeps them, with later strikes folded into the first.
pub fn recorded(strikes: &[Struck], clock: Clock) -> Vec<Fault> {
    let mut faults = BTreeMap::<usize, Fault>::new();
    for struck in strikes {
        let strike = one_strike(struck, clock);
        let Some(first) = struck.repeats.and_then(|first| faults.get_mut(&first)) else {
            faults.insert(struck.id, strike);
            continue;
        };
        (first.undone, first.protected) = (strike.undone, strike.protected);
        first.silences |= strike.silences;
        first.notes.extend(strike.notes);
    }
    faults.into_values().collect()
}

pub fn one_strike(struck: &Struck, clock: Clock) -> Fault {
    Fault {
        asked: struck.fault,
        at: clock.seconds(struck.at),
        in_force: clock.seconds(struck.at + struck.onset),
        undone: struck.ended.map(|at| clock.seconds(at)),
        protected: struck.protected.map(|at| clock.seconds(at)),
        hosts: struck.machines.clone(),
        silences: struck.silences_connections,
        notes: struck.notes.clone(),
    }
}
