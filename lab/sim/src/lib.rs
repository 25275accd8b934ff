//! A deterministic simulation of the cluster. A seed replays a run exactly.
//!
//! The log, the lease, the gate and the decision to yield are the production code, and with [`Workload::Payments`] so are
//! the router and the channels. The clocks, the kernel and the network are fakes, and so is the store
//! unless the workload says otherwise. Each run injects faults, heals them, and then demands that all work finishes.

mod apps;
mod arbiters;
mod audit;
mod faults;
mod kernel;
mod links;
mod members;
mod outage;
mod planned_stop;
mod process;
mod schedule;
mod store;
mod world;
mod yielding;
mod zones;

use std::collections::BTreeMap;
use std::fmt;
use std::ops::Range;

use picket_kv::Members;
use picket_quorum::storm;
use rayon::prelude::*;

use crate::apps::{Counters, Payments};
use crate::faults::Weather;
pub use crate::outage::Outage;
use crate::world::World;

/// What the node and its peers do.
#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Workload {
    /// A small application with no cryptography of its own, for many seeds.
    Counters,
    /// Forwarding over Lightning channels, under the shipped limits.
    Payments,
    /// The same with the limits lifted, so that none holds an HTLC back from a fault.
    Lifted,
    /// The payments with a second channel to each peer that soon runs dry, and tight limits on peers.
    Siblings,
    /// The same, with half of the forwards along blinded paths.
    Blinded,
    /// The payments, with siblings and partial checkpoints in some seeds, on connections that successors carry on.
    Streams,
    /// The payments while both sides splice the channels. In half of the seeds successors carry connections on.
    Splices,
    /// The counters, with frequent checkpoints that are mostly partial.
    Partial,
    /// The same for the payments, with a second channel to each peer.
    PartialPayments,
    /// The counters, over the store's production members in place of a fake store.
    Together,
    /// The same, and then a planned stop of all three hosts.
    Stops,
    /// The counters over five production members, and then the loss of two machines.
    TogetherOfFive,
    /// The counters, with a relay on each host that sends for the active.
    Zones,
    /// No node: the store's members alone, under dense faults.
    Store,
    /// The same with five members. In odd seeds the faults strike only two at a time.
    StoreOfFive,
    /// The same while arbiters come and go, and machines are replaced and return.
    StoreChanging,
    /// Three or five members under cuts and bad disks that never heal, beside a sound quorum.
    StoreLasting,
}

/// A broken promise.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Violation {
    /// Something left an instance after a later epoch was committed.
    Superseded,
    /// Something left before its record was committed.
    Uncommitted,
    /// One place on a connection got two different messages.
    TwoContents,
    /// The store took a write that does not continue the log.
    BrokenLog(String),
    /// A new holder's state differs from the committed log's.
    StaleResume,
    /// Leadership moved although only the store misbehaved.
    Flapped,
    /// An instance wrote to a store that had lost committed writes.
    UsedOldStore,
    /// An epoch began without doubt, although only disks spoke for the store.
    Undoubted,
    /// A write was sent past a barrier before the last had committed.
    Overlapped,
    /// An epoch began although the cluster was stopped.
    RanWhileStopped,
    /// An instance failed, halted or reported a fork without cause.
    FalseAlarm(String),
    /// A peer saw the node contradict itself, or a payment went wrong.
    Peer(String),
    /// The store's members broke a promise of their own.
    Store(String),
    /// An assertion failed. Its message is printed.
    Panic,
    /// Work was left after the faults had healed.
    Stuck(String),
}

/// What some runs did, to show that they reached the rare branches.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Coverage {
    /// How often each thing happened.
    pub counts: BTreeMap<&'static str, u64>,
    /// Changes with any committed byte and its time.
    pub fingerprint: u64,
}

impl Coverage {
    fn note(&mut self, what: &'static str) {
        *self.counts.entry(what).or_default() += 1;
    }

    fn merge(mut self, other: Self) -> Self {
        for (what, count) in other.counts {
            *self.counts.entry(what).or_default() += count;
        }
        self.fingerprint ^= other.fingerprint;
        self
    }
}

/// A run that broke a promise.
#[derive(Clone, Debug)]
pub struct Failure {
    /// The seed that replays it.
    pub seed: u64,
    /// When, in simulated time.
    pub at_ms: u64,
    /// What.
    pub violation: Violation,
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "seed {} at {} ms: {:?}", self.seed, self.at_ms, self.violation)
    }
}

/// Runs the seeds on all cores, and stops at the lowest that fails.
pub fn run(workload: Workload, seeds: Range<u64>) -> Result<Coverage, Failure> {
    let run_one = |seed| match workload {
        Workload::Counters => World::<Counters>::new(seed).run(),
        Workload::Payments => World::<Payments>::new(seed).run(),
        Workload::Lifted => World::<Payments>::in_weather(seed, |schedule| {
            schedule.lifts_limits = true;
            Weather::draw(schedule)
        })
        .run(),
        Workload::Partial => World::<Counters>::in_weather(seed, |schedule| {
            schedule.keeps_checkpoints = true;
            Weather::draw(schedule)
        })
        .run(),
        Workload::PartialPayments => World::<Payments>::in_weather(seed, |schedule| {
            (schedule.keeps_checkpoints, schedule.has_siblings) = (true, true);
            Weather::draw(schedule)
        })
        .run(),
        Workload::Siblings | Workload::Blinded => World::<Payments>::in_weather(seed, |schedule| {
            schedule.has_siblings = true;
            schedule.has_blinded = matches!(workload, Workload::Blinded);
            Weather::draw(schedule)
        })
        .run(),
        Workload::Streams => World::<Payments>::in_weather(seed, |schedule| {
            schedule.logs_streams = true;
            [schedule.has_siblings, schedule.keeps_checkpoints] =
                [(); 2].map(|()| schedule.one_in(2));
            schedule.has_blinded = schedule.has_siblings && schedule.one_in(2);
            Weather::draw(schedule)
        })
        .run(),
        Workload::Splices => World::<Payments>::in_weather(seed, |schedule| {
            schedule.has_splices = true;
            [schedule.logs_streams, schedule.keeps_checkpoints] =
                [(); 2].map(|()| schedule.one_in(2));
            Weather::draw(schedule)
        })
        .run(),
        Workload::Together => World::<Counters>::new(seed).on_members().run(),
        Workload::Stops => World::<Counters>::new(seed).on_members().run_to_stop(),
        Workload::TogetherOfFive => {
            World::<Counters>::new(seed).on(Members::FIVE).run_to(World::lose_machines)
        }
        Workload::Zones => World::<Counters>::new(seed).in_zones().run_to(World::use_every_relay),
        Workload::Store => weigh(seed, storm::run(seed, Members::THREE)),
        Workload::StoreOfFive => weigh(seed, storm::run(seed, Members::FIVE)),
        Workload::StoreChanging => weigh(seed, storm::run_changing(seed)),
        Workload::StoreLasting => weigh(seed, storm::run_lasting(seed)),
    };
    let run_one = |seed| {
        let violation = Violation::Panic;
        std::panic::catch_unwind(|| run_one(seed)).unwrap_or(Err(Failure {
            seed,
            at_ms: 0,
            violation,
        }))
    };
    let mut total = Coverage::default();
    for first in seeds.clone().step_by(1_000) {
        let chunk = first..seeds.end.min(first.saturating_add(1_000));
        for outcome in chunk.into_par_iter().map(run_one).collect::<Vec<_>>() {
            total = total.merge(outcome?);
        }
    }
    Ok(total)
}

fn weigh(seed: u64, outcome: storm::Outcome) -> Result<Coverage, Failure> {
    match outcome {
        Ok(counts) => Ok(Coverage { fingerprint: counts["writes committed"], counts }),
        Err((at, broken)) => {
            Err(Failure { seed, at_ms: at.as_millis() as u64, violation: Violation::Store(broken) })
        }
    }
}
