//! The figures that every run reports and none is judged by.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::waits::Spending;
use crate::judge::service::{self, Service};
use crate::judge::{late_share, own_through_ms, percentile};
use crate::record::{Payment, Record};
use crate::units::Span;

/// The median, the 99th percentile and the worst of some times.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Spread {
    pub p50: Option<f64>,
    pub p99: Option<f64>,
    pub worst: Option<f64>,
}

impl Spread {
    pub fn by(mut at_share: impl FnMut(f64) -> Option<f64>) -> Self {
        Self { p50: at_share(0.5), p99: at_share(0.99), worst: at_share(1.0) }
    }

    /// An endless time is none.
    pub fn of(mut values: Vec<f64>) -> Self {
        Self::by(|share| percentile(&mut values, share).filter(|it| it.is_finite()))
    }
}

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Totals {
    pub channels: usize,
    pub peers: usize,
    pub attempts: usize,
    pub skipped: usize,
    /// The attempts that were timed again in a control run, if there was one.
    pub control_twins: Option<usize>,
    pub late_share: f64,
    pub attempts_per_s: f64,
    pub settlements_per_s: f64,
    /// How many seconds of the run were served, and why the others were not.
    pub seconds: BTreeMap<Service, usize>,
    /// The payer's whole wait, from the scheduled time.
    pub wait_ms: Spread,
    /// The time through the node, less its waits for the next peer's revocation.
    pub own_through_ms: Spread,
    /// Of all payments between healthy peers, and over the load.
    #[serde(skip_deserializing)]
    pub time_spent: Spending,
    pub signatures_checked: u64,
    pub messages_checked: u64,
    pub superseded_messages_on_the_wire: u64,
    /// Bytes that the node sent again, and that were compared with the first sending.
    pub bytes_compared: u64,
    /// Times when it had acknowledged input that a successor would lack.
    pub early_acks: u64,
    pub store_bytes_per_attempt: Option<f64>,
    /// Heads, keys and the like, beside those bytes of records.
    pub store_framing_bytes_per_attempt: Option<f64>,
    /// The active instance's CPU time over that of its curve operations alone.
    pub node_cpu_to_crypto_floor: Option<f64>,
    /// The mean number of cores that the lab's process used, its peers included.
    pub lab_cpu_cores: f64,
    pub machine_cores: usize,
    pub set_up_s: f64,
    pub drain_s: f64,
    pub audit_s: f64,
}

impl Totals {
    pub(crate) fn of(record: &Record) -> Self {
        let (costs, duration) = (&record.costs, record.workload.duration_s);
        let attempts = record.load().count();
        let per_attempt = |bytes| (attempts > 0).then(|| bytes as f64 / attempts as f64);
        let settled = record.load().filter_map(Payment::settled_at).filter(|at| *at <= duration);
        let waits = record.load().filter_map(|p| Some((p.ended_at()? - p.scheduled) * 1e3));
        let mut seconds = BTreeMap::new();
        service::by_second(record).into_iter().for_each(|it| *seconds.entry(it).or_default() += 1);
        let healthy = record.load().filter(|it| record.between_healthy_peers(it));
        let timed = healthy.map(|it| (it, it.wait_less_hold().unwrap_or(f64::INFINITY)));
        let load = Span::new(0.0, duration);
        Self {
            seconds,
            time_spent: Spending::of(record, timed.collect(), load, load),
            channels: record.population.channels.len(),
            peers: record.population.peers.len(),
            attempts,
            skipped: record.skipped,
            control_twins: record.twins,
            late_share: late_share(record),
            attempts_per_s: attempts as f64 / duration,
            settlements_per_s: settled.count() as f64 / duration,
            wait_ms: Spread::of(waits.collect()),
            own_through_ms: Spread::of(own_through_ms(record)),
            signatures_checked: costs.signatures_checked,
            messages_checked: costs.messages_checked,
            superseded_messages_on_the_wire: costs.messages_on_the_wire,
            bytes_compared: costs.bytes_compared,
            early_acks: costs.early_acks,
            store_bytes_per_attempt: per_attempt(costs.store_written_bytes),
            store_framing_bytes_per_attempt: per_attempt(costs.store_framing_bytes),
            node_cpu_to_crypto_floor: costs
                .node_cpu
                .zip(costs.crypto_floor)
                .map(|(cpu, floor)| cpu / floor),
            lab_cpu_cores: costs.lab_cpu / record.end,
            machine_cores: std::thread::available_parallelism().map_or(0, usize::from),
            set_up_s: costs.set_up,
            drain_s: record.end - duration,
            audit_s: costs.audit,
        }
    }
}

/// One second of the run.
#[derive(Debug, Serialize, Deserialize)]
pub struct Second {
    pub service: Service,
    pub attempted: usize,
    pub completed: usize,
    /// Of the payments scheduled in this second, less their holds.
    pub wait_ms: Spread,
}

pub fn timeline(record: &Record) -> Vec<Second> {
    let mut seconds = vec![(0, 0, Vec::new()); record.end.ceil() as usize];
    for payment in record.load() {
        if let Some((attempted, _, waits)) = seconds.get_mut(payment.scheduled as usize) {
            *attempted += 1;
            waits.extend(payment.wait_less_hold().map(|wait| wait * 1e3));
        }
        let completed_at = payment.ended_at().filter(|_| payment.completed());
        if let Some((_, completed, _)) = completed_at.and_then(|at| seconds.get_mut(at as usize)) {
            *completed += 1;
        }
    }
    let second = |((attempted, completed, waits), service)| Second {
        service,
        attempted,
        completed,
        wait_ms: Spread::of(waits),
    };
    seconds.into_iter().zip(service::by_second(record)).map(second).collect()
}
