//! A workload's `[hosts]`: where the hosts stand, and what they are made of.

use std::ops::RangeInclusive;
use std::time::Duration;

use picket_kv::Members;
use serde::Deserialize;

use crate::{Host, MemberId};

/// How the peers' packets reach the cluster. In all but the first, each host has its own subnet.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Entry {
    /// [`crate::FLOATING_ADDRESS`], on the Ethernet segment that the hosts share.
    Segment,
    /// [`crate::ROUTED_ADDRESS`], which a router sends to one host.
    Routed,
    /// [`crate::ROUTED_ADDRESS`], whose flows a router spreads over all hosts that ask for it.
    Anycast,
    /// A TCP proxy at [`crate::BALANCER_ADDRESS`].
    Proxy,
    /// The hosts' own addresses.
    Own,
}

/// The default is three hosts on one segment, as fast as this machine, with no address that moves.
#[derive(Clone, Copy, Debug, Default, PartialEq, Deserialize)]
#[serde(try_from = "Table")]
pub struct Layout {
    /// How the peers' packets arrive.
    pub entry: Option<Entry>,
    /// How long a routed address takes to move, or the proxy or an anycast router to give a host up.
    pub move_time: Duration,
    /// Whether the network rewrites a routed address to its holder's own.
    pub translated: bool,
    /// Of hosts 1 and 2, 1 and 3, and 2 and 3.
    pub round_trips: [Duration; 3],
    /// From any host to any other.
    pub bits_per_s: Option<f64>,
    /// What a sync takes, in place of this machine's own.
    pub sync_time: Option<Duration>,
    /// Cores of its own for each instance.
    pub cores: Option<usize>,
    /// Whether the store has two more members.
    pub has_arbiters: bool,
    /// From an arbiter to any other machine, if not the longest between hosts.
    pub arbiters_round_trip: Option<Duration>,
}

impl Layout {
    /// Whether each host has a subnet of its own.
    pub(crate) fn has_zones(&self) -> bool {
        self.entry.is_some_and(|entry| entry != Entry::Segment)
    }

    pub(crate) fn has_slow_links(&self) -> bool {
        self.bits_per_s.is_some() || !self.longest_round_trip().is_zero()
    }

    pub(crate) fn round_trip(&self, one: MemberId, other: MemberId) -> Duration {
        match Host::of(one.max(other)) {
            Some(_) => self.round_trips[one.index() + other.index() - 1],
            None => self.arbiters_round_trip.unwrap_or(self.longest_round_trip()),
        }
    }

    pub(crate) fn longest_round_trip(&self) -> Duration {
        self.round_trips.into_iter().chain(self.arbiters_round_trip).max().unwrap_or_default()
    }

    /// One for each machine.
    pub fn members(&self) -> Members {
        if self.has_arbiters { Members::FIVE } else { Members::THREE }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    entry: Option<Entry>,
    move_s: Option<f64>,
    #[serde(default)]
    translated: bool,
    rtt_ms: Option<RoundTrips>,
    mbit_s: Option<f64>,
    sync_ms: Option<f64>,
    cores: Option<usize>,
    arbiters: Option<i64>,
    arbiter_rtt_ms: Option<f64>,
}

#[derive(Deserialize)]
#[serde(untagged, expecting = "rtt_ms must be one number, or three: of hosts 1-2, 1-3 and 2-3")]
enum RoundTrips {
    Same(f64),
    Each(Vec<f64>),
}

impl TryFrom<Table> for Layout {
    type Error = String;

    fn try_from(table: Table) -> Result<Self, String> {
        let Table {
            entry,
            move_s,
            translated,
            rtt_ms,
            mbit_s,
            sync_ms,
            cores,
            arbiters,
            arbiter_rtt_ms,
        } = table;
        let has_arbiters = match arbiters.unwrap_or(0) {
            0 => false,
            2 => true,
            other => return Err(format!("arbiters is {other}, and must be 0 or 2")),
        };
        if arbiter_rtt_ms.is_some() && !has_arbiters {
            return Err("arbiter_rtt_ms needs `arbiters = 2`".into());
        }
        if move_s.is_some() && !matches!(entry, Some(Entry::Routed | Entry::Anycast | Entry::Proxy))
        {
            return Err("move_s needs an entry that is `routed`, `anycast` or `proxy`".into());
        }
        if translated && entry != Some(Entry::Routed) {
            return Err("translated needs an entry that is `routed`".into());
        }
        let [a, b, c] = match rtt_ms.unwrap_or(RoundTrips::Same(0.0)) {
            RoundTrips::Same(all) => [all; 3],
            RoundTrips::Each(each) => each.try_into().map_err(|each: Vec<_>| {
                format!("rtt_ms lists {} numbers, and there are three pairs of hosts", each.len())
            })?,
        };
        let milliseconds = |field, value| {
            within(field, value, 0.0..=10_000.0).map(|ms| Duration::from_secs_f64(ms / 1e3))
        };
        let [a, b, c] = [a, b, c].map(|ms| milliseconds("rtt_ms", ms));
        let mbit_s = mbit_s.map(|it| within("mbit_s", it, 0.1..=1e6)).transpose()?;
        cores.map(|it| within("cores", it as f64, 1.0..=1_024.0)).transpose()?;
        let move_s = within("move_s", move_s.unwrap_or(0.0), 0.0..=3_600.0)?;
        Ok(Self {
            entry,
            move_time: Duration::from_secs_f64(move_s),
            translated,
            round_trips: [a?, b?, c?],
            bits_per_s: mbit_s.map(|it| it * 1e6),
            sync_time: sync_ms.map(|ms| milliseconds("sync_ms", ms)).transpose()?,
            cores,
            has_arbiters,
            arbiters_round_trip: arbiter_rtt_ms
                .map(|ms| milliseconds("arbiter_rtt_ms", ms))
                .transpose()?,
        })
    }
}

/// `value`, or else an error that names its field.
pub fn within(field: &str, value: f64, range: RangeInclusive<f64>) -> Result<f64, String> {
    let (least, most) = (range.start(), range.end());
    let error = || format!("{field} is {value}, and must be from {least} to {most}");
    range.contains(&value).then_some(value).ok_or_else(error)
}
