//! The workload file. `docs/internals/lab.md` describes every field.

mod dist;
mod expect;
mod limits;

use std::collections::BTreeMap;
use std::path::Path;
use std::str::FromStr;

use anyhow::Context;
use picket_testbed::{Action, Entry, Fault, Layout};
use serde::Deserialize;

pub(crate) use self::dist::Dist;
pub use self::expect::Measure;
use crate::Seconds;
use crate::load::seed::Seed;

/// One run: its peers, load, faults and expectations. Every value has been checked.
#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Workload {
    #[serde(default)]
    pub(crate) name: String,
    #[serde(default)]
    pub(crate) about: String,
    pub(crate) tier: Option<Tier>,
    pub(crate) seed: Seed,
    pub(crate) duration_s: Seconds,
    pub(crate) drain_s: Seconds,
    /// How long the cluster idles between the set-up and the load.
    #[serde(default)]
    pub(crate) warm_up_s: Seconds,
    /// Another way to write the entry `segment`.
    floating_address: Option<bool>,
    #[serde(default)]
    pub(crate) hosts: Layout,
    pub(crate) age: Option<crate::Age>,
    #[serde(default)]
    pub(crate) default_limits: bool,
    pub(crate) peers: Vec<PeerClass>,
    pub(crate) phases: Vec<Phase>,
    #[serde(default)]
    pub(crate) popularity: Popularity,
    pub(crate) payments: Payments,
    #[serde(default)]
    pub(crate) cheats: Vec<Cheats>,
    #[serde(default)]
    pub(crate) faults: Vec<Fault>,
    #[serde(default)]
    pub(crate) expect: BTreeMap<Measure, f64>,
    /// How many channels are sampled at each fault. Only scaling changes it.
    #[serde(skip, default = "sampled_channels")]
    pub(crate) sampled_channels: usize,
    /// What this process plays of it, if not all.
    #[serde(skip)]
    pub(crate) part: Option<crate::Part>,
}

fn sampled_channels() -> usize {
    300
}

/// A scaled run samples no fewer, however small it is.
const FEWEST_SAMPLED: usize = 30;
/// Nor has a class fewer peers. A sampled channel of the nearest class needs a partner in it, also
/// after a cheat, or a far peer's return would be charged to the node.
const FEWEST_PEERS: usize = 4;

#[derive(Clone, Copy, Debug, Deserialize, serde::Serialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Tier {
    Brief,
    Headroom,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct PeerClass {
    pub class: String,
    pub count: usize,
    pub channels: usize,
    pub capacity_sat: Dist,
    pub node_share: Dist,
    pub rtt_ms: f64,
    #[serde(default)]
    pub jitter_ms: f64,
    pub send_weight: f64,
    pub receive_weight: f64,
    #[serde(default)]
    pub non_dialable_share: f64,
    pub redial_s: Dist,
    pub silence_timeout_s: Seconds,
    #[serde(default)]
    pub second_connection: SecondConnection,
    pub churn: Option<Churn>,
    pub slow_read: Option<SlowRead>,
    #[serde(default)]
    pub loss_share: f64,
    #[serde(default)]
    pub ignores_icmp_share: f64,
    #[serde(default = "all_slots")]
    pub max_htlcs: u16,
}

fn all_slots() -> u16 {
    picket_peers::MAX_HTLCS
}

#[derive(Clone, Copy, Debug, Default, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum SecondConnection {
    #[default]
    Replace,
    Refuse,
    RefuseIfItDialed,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Churn {
    pub share: f64,
    pub up_s: Dist,
    pub down_s: Dist,
    #[serde(default)]
    pub silent_share: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct SlowRead {
    pub share: f64,
    pub bytes_per_s: f64,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Phase {
    pub until_s: Seconds,
    pub rate_per_s: f64,
    pub ramp_to_per_s: Option<f64>,
    pub burst: Option<Burst>,
    pub fail_share: Option<f64>,
    pub probe_share: Option<f64>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Burst {
    pub size: usize,
    pub spread_ms: f64,
    pub every_s: Option<Seconds>,
}

#[derive(Clone, Debug, Default, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Popularity {
    #[serde(default)]
    pub zipf: f64,
    pub hot_set: Option<HotSet>,
    pub move_every_s: Option<Seconds>,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct HotSet {
    pub side: HotSide,
    pub share: f64,
    pub channels: usize,
    pub class: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum HotSide {
    In,
    Out,
    Both,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Payments {
    pub amount_sat: Dist,
    #[serde(default)]
    pub fail_share: f64,
    #[serde(default)]
    pub probe_share: f64,
    #[serde(default)]
    pub blinded_share: f64,
    #[serde(default = "no_hold")]
    pub hold_ms: Dist,
}

fn no_hold() -> Dist {
    Dist::fixed(0.0)
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Cheats {
    pub at_s: Seconds,
    pub class: String,
    pub peers: usize,
    pub states_back: u64,
}

impl Workload {
    /// Reads and checks a workload file.
    pub fn read(path: &Path) -> anyhow::Result<Self> {
        let parsed = std::fs::read_to_string(path).map_err(Into::into).and_then(|s| s.parse());
        parsed.with_context(|| format!("cannot use the workload {}", path.display()))
    }

    /// The workload in `text`, with the top-level keys in `overrides` replaced.
    pub fn with_overrides(text: &str, overrides: &str) -> anyhow::Result<Self> {
        let mut table: toml::Table = text.parse()?;
        table.extend(overrides.parse::<toml::Table>()?);
        table.to_string().parse()
    }

    /// The same workload with `share` of its peers, channels, cheats, rates, samples and age.
    pub fn scaled(mut self, share: f64) -> Self {
        let scale = |count: usize| (count as f64 * share).ceil() as usize;
        for class in &mut self.peers {
            class.count = scale(class.count).max(class.count.min(FEWEST_PEERS));
            class.channels = scale(class.channels).max(class.count);
        }
        for phase in &mut self.phases {
            phase.rate_per_s *= share;
            phase.ramp_to_per_s = phase.ramp_to_per_s.map(|rate| rate * share);
            phase.burst.iter_mut().for_each(|burst| burst.size = scale(burst.size));
        }
        self.popularity.hot_set.iter_mut().for_each(|hot| hot.channels = scale(hot.channels));
        self.cheats.iter_mut().for_each(|cheats| cheats.peers = scale(cheats.peers));
        for count in self.age.iter_mut().flat_map(|it| [&mut it.attempts, &mut it.closed_channels])
        {
            *count = scale(*count as usize) as u64;
        }
        self.sampled_channels = scale(self.sampled_channels).max(FEWEST_SAMPLED);
        self.expect.entry(Measure::CompletedPerS).and_modify(|rate| *rate *= share);
        if share < 1.0 {
            self.name += &format!(" (scaled to {share})");
        }
        self
    }

    /// What one part plays. Only the whole has a rate to reach.
    pub(crate) fn in_part(mut self, part: crate::Part) -> Self {
        self.cheats.iter_mut().for_each(|cheats| cheats.peers = part.share(cheats.peers));
        self.sampled_channels = part.share(self.sampled_channels).max(FEWEST_SAMPLED);
        Self { part: Some(part), ..self.expecting(Measure::CompletedPerS, None) }
    }

    /// The same workload with another `limit` for `measure`, or none.
    pub fn expecting(mut self, measure: Measure, limit: Option<f64>) -> Self {
        self.expect.remove(&measure);
        self.expect.extend(limit.map(|limit| (measure, limit)));
        self
    }

    /// The number of channels.
    pub fn channels(&self) -> usize {
        self.peers.iter().map(|class| class.channels).sum()
    }

    /// Whether it expects `outage_p50_s` or `outage_p99_s`.
    pub(crate) fn measures_outage(&self) -> bool {
        [Measure::OutageP50S, Measure::OutageP99S, Measure::OutageElsewhereP50S]
            .iter()
            .any(|it| self.expect.contains_key(it))
    }

    /// Whether it expects a figure of the wait that faults add to its payments.
    pub(crate) fn measures_payments(&self) -> bool {
        [Measure::PaymentsP50S, Measure::PaymentsP99S, Measure::PaymentsOver10S]
            .iter()
            .any(|it| self.expect.contains_key(it))
    }

    /// Whether the peers' round trips apply to packets: what it expects or loses needs TCP's own timers.
    pub(crate) fn delays_packets(&self) -> bool {
        let loses = |fault: &Fault| matches!(fault.action, Action::LosePackets { .. });
        self.measures_outage()
            || self.measures_payments()
            || self.peers.iter().any(|it| it.loss_share + it.ignores_icmp_share > 0.0)
            || self.faults.iter().any(loses)
    }

    pub(crate) fn class_index(&self, name: &str) -> usize {
        self.peers.iter().position(|class| class.class == name).expect("class names are checked")
    }

    /// The shares of attempts that are failed and that are probes, during `phase`.
    pub(crate) fn shares(&self, phase: &Phase) -> (f64, f64) {
        let Payments { fail_share, probe_share, .. } = self.payments;
        (phase.fail_share.unwrap_or(fail_share), phase.probe_share.unwrap_or(probe_share))
    }
}

impl FromStr for Workload {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Self> {
        /// Read first, since a mistake in it explains others, such as a fault on an arbiter.
        #[derive(Deserialize)]
        struct HostsAlone {
            #[serde(rename = "hosts")]
            _hosts: Option<Layout>,
        }
        toml::from_str::<HostsAlone>(text)?;
        let mut workload: Self = toml::from_str(text)?;
        limits::check(&workload).map_err(anyhow::Error::msg)?;
        if workload.floating_address == Some(true) {
            workload.hosts.entry = Some(Entry::Segment);
        }
        workload.faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        workload.cheats.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        Ok(workload)
    }
}

/// A small workload for tests, with the top-level keys in `overrides` replaced.
#[cfg(test)]
pub(crate) fn example(overrides: &str) -> Workload {
    Workload::with_overrides(include_str!("example.toml"), overrides).unwrap()
}
