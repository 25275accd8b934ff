//! A workload's `[[faults]]`, and the record of one that struck.

use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::{Host, MemberId, within};

/// Whom a fault hits. Roles are resolved when it strikes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case", from = "Written")]
pub enum Target {
    /// The instance that holds the latest epoch.
    Active,
    /// Everything on that instance's host.
    ActiveHost,
    /// One of the other instances.
    Standby,
    /// Everything on one of the other hosts.
    StandbyHost,
    /// Everything on the host by which data last left for a peer.
    EntryHost,
    /// The store member that leads.
    StoreLeader,
    /// One of the other members.
    StoreFollower,
    /// The leader and one follower.
    StoreMajority,
    /// The instance on a given host, whatever its role.
    Instance(Host),
    /// The store member on a given host.
    Member(Host),
    /// Everything on a given host.
    Host(Host),
    /// The store member on an arbiter's machine.
    #[serde(rename = "member")]
    ArbiterMember(MemberId),
    /// Everything on an arbiter's machine.
    #[serde(rename = "host")]
    Arbiter(MemberId),
}

/// In a file, the arbiters are hosts 4 and 5.
#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
enum Written {
    Active,
    ActiveHost,
    Standby,
    StandbyHost,
    EntryHost,
    StoreLeader,
    StoreFollower,
    StoreMajority,
    Instance(Host),
    Member(MemberId),
    Host(MemberId),
}

impl From<Written> for Target {
    fn from(written: Written) -> Self {
        match written {
            Written::Active => Self::Active,
            Written::ActiveHost => Self::ActiveHost,
            Written::Standby => Self::Standby,
            Written::StandbyHost => Self::StandbyHost,
            Written::EntryHost => Self::EntryHost,
            Written::StoreLeader => Self::StoreLeader,
            Written::StoreFollower => Self::StoreFollower,
            Written::StoreMajority => Self::StoreMajority,
            Written::Instance(host) => Self::Instance(host),
            Written::Member(id) => Host::of(id).map_or(Self::ArbiterMember(id), Self::Member),
            Written::Host(id) => Self::whole_machine(id),
        }
    }
}

impl Target {
    /// Everything on a host or an arbiter.
    pub fn whole_machine(id: MemberId) -> Self {
        Host::of(id).map_or(Self::Arbiter(id), Self::Host)
    }

    /// The machine that it names, unless it is a role.
    pub fn machine(self) -> Option<MemberId> {
        match self {
            Self::Instance(host) | Self::Member(host) | Self::Host(host) => Some(host.into()),
            Self::ArbiterMember(id) | Self::Arbiter(id) => Some(id),
            _ => None,
        }
    }
}

/// One of the two services on a host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Service {
    /// `picket node` and its instance.
    Node,
    /// `picket store` and its member.
    Store,
}

impl Service {
    pub(crate) const ALL: [Service; 2] = [Service::Node, Service::Store];

    pub(crate) fn runs_on(self, machine: MemberId) -> bool {
        self == Self::Store || Host::of(machine).is_some()
    }

    /// Its subcommand, and its folder in the host's data directory.
    pub(crate) fn name(self) -> &'static str {
        match self {
            Self::Node => "node",
            Self::Store => "store",
        }
    }
}

/// What a partition separates its target from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Side {
    /// The other hosts, and any arbiters.
    Cluster,
    /// The peers and the chain.
    Peers,
    /// Both.
    All,
}

/// Which of the target's packets a partition drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Direction {
    /// All.
    Both,
    /// Those that it sends.
    Outbound,
    /// Those that it would receive.
    Inbound,
}

impl Side {
    pub(crate) fn includes(self, side: Side) -> bool {
        self == Self::All || self == side
    }
}

impl Direction {
    pub(crate) fn includes(self, direction: Direction) -> bool {
        self == Self::Both || self == direction
    }
}

/// What happens to the target.
#[derive(Clone, Copy, Debug, PartialEq, Serialize)]
#[serde(rename_all = "snake_case", tag = "action")]
pub enum Action {
    /// It dies and its connections close. Written data survives.
    Kill,
    /// It is not scheduled.
    Freeze,
    /// It dies, its connections go silent and its unsynced writes are lost.
    PowerLoss,
    /// Its host's services are stopped as at a shutdown, and then the host is off.
    Reboot,
    /// Its packets are dropped silently.
    Partition {
        /// The other end of the dropped packets.
        from: Side,
        /// Which way they travel.
        direction: Direction,
    },
    /// Some of its packets are dropped silently, at random.
    LosePackets {
        /// The other end of those packets.
        from: Side,
        /// Which way they travel.
        direction: Direction,
        /// How many of them are lost.
        share: f64,
    },
    /// It is killed and restarts with an empty data directory.
    WipeDisk,
    /// It is killed and restarts with an earlier data directory.
    OldDisk {
        /// How long before the fault the directory was in that state.
        age_s: f64,
    },
    /// Its syncs are slow.
    SlowDisk {
        /// Time added to each sync.
        sync_ms: f64,
    },
    /// The operator asks for a planned handover.
    Handover,
    /// Its wall clock jumps.
    ClockStep {
        /// Size of the jump; negative is back.
        step_s: f64,
    },
}

impl Action {
    /// Whether the target's process dies at once.
    pub fn kills(self) -> bool {
        matches!(self, Self::Kill | Self::PowerLoss | Self::WipeDisk | Self::OldDisk { .. })
    }

    /// Whether some of the target's packets still get through, so that it may serve on.
    pub fn is_partial(self) -> bool {
        match self {
            Self::LosePackets { .. } => true,
            Self::Partition { direction, .. } => direction != Direction::Both,
            _ => false,
        }
    }

    /// Whether the target cannot run while it lasts.
    pub(crate) fn stops(self) -> bool {
        self.kills() || matches!(self, Self::Freeze | Self::Reboot)
    }

    /// Whether the target comes back without data that it had synced.
    pub(crate) fn forgets(self) -> bool {
        matches!(self, Self::WipeDisk | Self::OldDisk { .. })
    }
}

/// How often a fault strikes its target.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Repeat {
    /// The number of strikes, the first included.
    pub times: u32,
    /// From the start of one strike to that of the next.
    pub every_s: f64,
}

/// One `[[faults]]` table.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "Table")]
pub struct Fault {
    /// Start, in seconds from the start of the load.
    pub at_s: f64,
    /// Whom it hits.
    pub target: Target,
    /// What it does.
    #[serde(flatten)]
    pub action: Action,
    /// Time until it is undone. Without one it lasts until [`crate::Testbed::end_faults`].
    pub for_s: Option<f64>,
    /// Whether it strikes again. The caller does that, with [`crate::Testbed::inject_again`].
    #[serde(skip_serializing_if = "Option::is_none")]
    pub repeat: Option<Repeat>,
    /// It destroys committed data, so only the safety checks apply from its start.
    pub safety_only: bool,
}

impl Fault {
    /// A fault for a test to inject now.
    pub fn new(target: Target, action: Action, for_s: f64) -> Self {
        Self { at_s: 0.0, target, action, for_s: Some(for_s), repeat: None, safety_only: false }
    }

    /// When each of its strikes starts.
    pub fn strikes_s(&self) -> impl Iterator<Item = f64> {
        let Repeat { times, every_s } = self.repeat.unwrap_or(Repeat { times: 1, every_s: 0.0 });
        (0..times).map(move |strike| self.at_s + f64::from(strike) * every_s)
    }

    /// The services that it hits on each of its hosts.
    pub(crate) fn services(&self) -> &'static [Service] {
        match self.target {
            _ if self.action == Action::Reboot => &Service::ALL,
            Target::Active | Target::Standby | Target::Instance(_) => &[Service::Node],
            Target::ActiveHost | Target::Host(_) | Target::Arbiter(_) => &Service::ALL,
            Target::StandbyHost | Target::EntryHost => &Service::ALL,
            _ => &[Service::Store],
        }
    }

    pub(crate) fn hits_whole_host(&self) -> bool {
        self.services() == Service::ALL
    }

    /// Whether the target's supervisor ends with it.
    pub(crate) fn ends_supervisor(&self) -> bool {
        matches!(self.action, Action::PowerLoss | Action::Reboot)
            || (self.action.kills() && self.hits_whole_host())
    }

    /// Which of the target's packets are at risk, and the share of those that is dropped.
    pub(crate) fn loss(&self) -> Option<(Side, Direction, f64)> {
        match self.action {
            Action::LosePackets { from, direction, share } => Some((from, direction, share)),
            _ => self.cut().map(|(side, direction)| (side, direction, 1.0)),
        }
    }

    /// Which of the target's packets are all dropped, so that no service is due by that way.
    pub(crate) fn cut(&self) -> Option<(Side, Direction)> {
        match self.action {
            Action::Partition { from, direction } => Some((from, direction)),
            Action::PowerLoss | Action::Reboot => Some((Side::All, Direction::Both)),
            Action::Freeze if self.hits_whole_host() => Some((Side::All, Direction::Both)),
            _ => None,
        }
    }
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Table {
    at_s: f64,
    target: Target,
    action: String,
    for_s: Option<f64>,
    repeat: Option<Repeat>,
    #[serde(default)]
    safety_only: bool,
    from: Option<Side>,
    direction: Option<Direction>,
    share: Option<f64>,
    age_s: Option<f64>,
    sync_ms: Option<f64>,
    step_s: Option<f64>,
}

impl TryFrom<Table> for Fault {
    type Error = String;

    fn try_from(mut table: Table) -> Result<Self, String> {
        let name = &table.action;
        let needs = |field: &str| format!("the action `{name}` needs `{field}`");
        let spans = [
            ("at_s", Some(table.at_s)),
            ("for_s", table.for_s),
            ("repeat.every_s", table.repeat.map(|repeat| repeat.every_s)),
            ("age_s", table.age_s),
            ("sync_ms", table.sync_ms),
            ("the size of step_s", table.step_s.map(f64::abs)),
        ];
        for (field, value) in spans {
            if value.is_some_and(|value| !(0.0..=4e9).contains(&value)) {
                return Err(format!("{field} must be from 0 to 4,000,000,000"));
            }
        }
        if table.repeat.is_some_and(|repeat| !(1..=10_000).contains(&repeat.times)) {
            return Err("repeat.times must be from 1 to 10,000".into());
        }
        let action = match name.as_str() {
            "kill" => Action::Kill,
            "freeze" => Action::Freeze,
            "power_loss" => Action::PowerLoss,
            "reboot" => Action::Reboot,
            "partition" => Action::Partition {
                from: table.from.take().ok_or_else(|| needs("from"))?,
                direction: table.direction.take().unwrap_or(Direction::Both),
            },
            "lose_packets" => Action::LosePackets {
                from: table.from.take().ok_or_else(|| needs("from"))?,
                direction: table.direction.take().unwrap_or(Direction::Both),
                share: within(
                    "share",
                    table.share.take().ok_or_else(|| needs("share"))?,
                    0.0..=1.0,
                )?,
            },
            "wipe_disk" => Action::WipeDisk,
            "old_disk" => {
                Action::OldDisk { age_s: table.age_s.take().ok_or_else(|| needs("age_s"))? }
            }
            "slow_disk" => {
                Action::SlowDisk { sync_ms: table.sync_ms.take().ok_or_else(|| needs("sync_ms"))? }
            }
            "handover" => Action::Handover,
            "clock_step" => {
                Action::ClockStep { step_s: table.step_s.take().ok_or_else(|| needs("step_s"))? }
            }
            _ => return Err(format!("unknown action `{name}`")),
        };
        let left_over = [
            ("from", table.from.is_some()),
            ("direction", table.direction.is_some()),
            ("share", table.share.is_some()),
            ("age_s", table.age_s.is_some()),
            ("sync_ms", table.sync_ms.is_some()),
            ("step_s", table.step_s.is_some()),
            ("for_s", action == Action::Handover && table.for_s.is_some()),
        ];
        if let Some((field, _)) = left_over.iter().find(|(_, present)| *present) {
            return Err(format!("the action `{name}` takes no `{field}`"));
        }
        let Table { at_s, target, for_s, repeat, safety_only, .. } = table;
        Ok(Self { at_s, target, action, for_s, repeat, safety_only })
    }
}

/// A fault that was injected.
#[derive(Clone, Debug)]
pub struct Struck {
    /// Its place in [`crate::Testbed::faults`].
    pub id: usize,
    /// The id of its fault's first strike, if this is a later one.
    pub repeats: Option<usize>,
    /// What was asked for.
    pub fault: Fault,
    /// The machines that its target resolved to.
    pub machines: Vec<MemberId>,
    /// Those of them that are hosts.
    pub hosts: Vec<Host>,
    /// When it started. Its clock starts no earlier.
    pub at: Instant,
    /// How long after `at` it was certainly in force; only payments offered later follow it.
    pub onset: Duration,
    /// When it was undone.
    pub ended: Option<Instant>,
    /// When, after that, each of its hosts voted and could take over.
    pub protected: Option<Instant>,
    /// Whether it left the active instance's peers with connections that nobody closed.
    pub silences_connections: bool,
    /// Why it did not take effect, which makes the run invalid. Some reasons appear only when
    /// the fault ends.
    pub no_effect: Option<String>,
    /// What it did, for the report.
    pub notes: Vec<String>,
}

impl Struck {
    pub(crate) fn new(id: usize, fault: Fault, machines: Vec<MemberId>, active: Host) -> Self {
        let hosts = Vec::from_iter(machines.iter().copied().filter_map(Host::of));
        let hits_active = hosts.contains(&active) && fault.services().contains(&Service::Node);
        let silences = fault.action != Action::Reboot
            && fault.cut().is_some_and(|(side, _)| side.includes(Side::Peers));
        Self {
            id,
            repeats: None,
            fault,
            machines,
            hosts,
            at: Instant::now(),
            onset: Duration::ZERO,
            ended: None,
            protected: None,
            silences_connections: hits_active && silences,
            no_effect: None,
            notes: Vec::new(),
        }
    }

    /// Every service that it hits, with its machine.
    pub(crate) fn victims(&self) -> impl Iterator<Item = (MemberId, Service)> {
        let services = self.fault.services();
        self.machines
            .iter()
            .flat_map(move |&host| services.iter().map(move |&service| (host, service)))
            .filter(|&(machine, service)| service.runs_on(machine))
    }

    pub(crate) fn hits(&self, host: impl Into<MemberId>, service: Service) -> bool {
        let host = host.into();
        self.victims().any(|victim| victim == (host, service))
    }

    pub(crate) fn is_in_force(&self, at: Instant) -> bool {
        self.at <= at && self.ended.is_none_or(|ended| at < ended)
    }
}
