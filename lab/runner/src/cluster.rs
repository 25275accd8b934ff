//! The chain, the hosts and the peers, started and joined together.

use std::collections::HashMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::path::PathBuf;
use std::process::{Child, Command};
use std::sync::Arc;
use std::sync::mpsc::Receiver;
use std::time::Duration;
use std::{env, thread};

use anyhow::{Context, Result, bail, ensure};
use picket_config::{Config, Service};
use picket_peers::{
    Addressing, ChannelInfo, ChannelSpec, Content, Event, Observation, PeerSpec, Received, Swarm,
};
use picket_simchain::Client;
use picket_testbed::{
    Attach, CHAIN_ADDRESS, CommittedChannel, CorePlan, Entry, Fault, Host, Layout, PeerPath,
    SentMessage, Testbed,
};
use tempfile::TempDir;

use crate::load::ledger::FEERATE_PER_KW;
use crate::machine;
use crate::sharing::Sharing;

const RELAY_PAUSE: Duration = Duration::from_millis(1);

/// Which node runs, and where.
#[derive(Clone, Debug, Default, clap::Args)]
pub struct Node {
    /// The `picket` executable [default: the one beside this program]
    #[arg(long, value_name = "FILE")]
    pub picket: Option<PathBuf>,
    /// Run this program in place of `picket node`, to compare the two
    #[arg(long, value_name = "FILE")]
    pub other_node: Option<PathBuf>,
    /// Deliberate faults to switch on, in a build that has them
    #[arg(long, value_name = "NAMES")]
    pub sabotage: Option<String>,
    /// Whether the instances reach the store through a [`picket_testbed::Relay`].
    #[arg(skip)]
    pub relays_store: bool,
    /// The format level of a new cluster, if not the newest.
    #[arg(skip)]
    pub level: Option<picket_format::Level>,
    /// Keep the node to this many cores
    #[arg(long, value_name = "N", value_parser = clap::value_parser!(u16).range(1..))]
    pub node_cores: Option<u16>,
    /// Keep the hosts' configuration, data and logs in this new folder
    #[arg(long, value_name = "FOLDER")]
    pub keep: Option<PathBuf>,
    /// Use hosts that already run on other machines: the folder that `picket init` wrote
    #[arg(long, value_name = "FOLDER", requires_all = ["chain", "peers_address"])]
    #[arg(conflicts_with_all = ["picket", "other_node", "sabotage", "node_cores", "keep"])]
    pub attach: Option<PathBuf>,
    /// With --attach: where `picket-lab chain` listens
    #[arg(long, value_name = "IP:PORT", requires = "attach")]
    pub chain: Option<SocketAddr>,
    /// With --attach: this machine's address, at which the hosts can dial the peers
    #[arg(long, value_name = "IP", requires = "attach")]
    pub peers_address: Option<Ipv4Addr>,
    /// With --attach: the faults, with Unix times [default: infer one from each takeover]
    #[arg(long, value_name = "FILE", requires = "attach")]
    pub fault_log: Option<PathBuf>,
    /// With --attach: the longest that a packet takes from a host to this machine [default: 20]
    #[arg(long, value_name = "MS", requires = "attach")]
    pub wire_delay_ms: Option<u64>,
}

/// What a [`Cluster`] starts with.
#[derive(Clone, Default)]
pub struct Setup {
    /// The node under test.
    pub node: Node,
    /// The peers.
    pub peers: Vec<PeerSpec>,
    /// The channels that they open.
    pub channels: Vec<ChannelSpec>,
    /// Whether the chain passes for mainnet. The node then takes no channel before a copy is checked.
    pub mainnet: bool,
    /// Whether the cluster has a floating address.
    pub floating_address: bool,
    /// The hosts' network, disks and cores.
    pub layout: Layout,
    /// Whether the peers' round trips apply to packets, so that TCP's own timers are real.
    pub delays_packets: bool,
    /// By peer, the share of its packets that its path then loses, and whether that drops ICMP.
    pub flaws: Vec<(f64, bool)>,
    /// Whether the hosts keep their default limits on channels.
    pub default_limits: bool,
    /// The history that they start with.
    pub heritage: Option<picket_testbed::Heritage>,
    /// Or else one to make up for them.
    pub age: Option<crate::Age>,
    /// The faults to come. Disks can delay, lose or roll back writes only if one here needs that.
    pub faults: Vec<Fault>,
    /// Seeds the peers and the choice among a fault's candidates.
    pub seed: u64,
    /// Whether the peers report every message's bytes.
    pub reports_wire: bool,
    /// The open files that the peers may use, if not all that the machine allows.
    pub peers_open_files: Option<u64>,
    /// How long a payer waits for a connection or a slot, if not the peers' default.
    pub payers_patience: Option<Duration>,
}

/// Three hosts, their peers and their chain. Dropping it stops them all.
pub struct Cluster {
    /// The peers.
    pub swarm: Arc<Swarm>,
    /// The hosts.
    pub testbed: Arc<Testbed>,
    /// The chain.
    pub chain: Client,
    /// The channels of the [`Setup`], in its order.
    pub channels: Vec<ChannelInfo>,
    /// As [`Node::peers_address`].
    pub peers_address: Option<Ipv4Addr>,
    /// Whether another program runs in Picket's place, whose books the lab cannot read.
    pub(crate) runs_other_node: bool,
    _chain_process: Option<ChainProcess>,
    _scratch: TempDir,
}

impl Cluster {
    /// Starts everything and opens the channels. From the start, `observe` gets all that the peers
    /// see, on a thread of its own.
    pub fn start(setup: Setup, observe: impl FnMut(Observation) + Send + 'static) -> Result<Self> {
        let open_files = setup.peers_open_files.map_or_else(machine::open_files, Ok)?;
        let scratch = TempDir::new()?;
        let chain_process = setup.node.chain.is_none().then(ChainProcess::start).transpose()?;
        let chain = Client::connect(setup.node.chain.unwrap_or(CHAIN_ADDRESS))?;
        if setup.mainnet {
            chain.become_mainnet()?;
        }
        // The node refuses channels until it has seen a block.
        chain.mine(1)?;
        let sharing = Sharing::here(setup.node.attach.is_none());
        let cores = plan_cores(&setup)?;
        let testbed = start_hosts(&setup, &scratch, sharing, cores.clone())
            .context("the hosts did not start")?;
        let testbed = Arc::new(testbed);

        let addressing = match (setup.node.peers_address, picket_testbed::peer_address(0).ip()) {
            (Some(address), _) => Addressing::PortEach { address },
            (None, IpAddr::V4(first)) => Addressing::AddressEach { first },
            (None, IpAddr::V6(_)) => unreachable!("the lab's network is IPv4"),
        };
        let defaults =
            picket_peers::Options::new(testbed.node_id(), testbed.node_addresses(), addressing);
        let options = picket_peers::Options {
            threads: sharing.peer_threads,
            seed: setup.seed,
            open_files,
            feerate_per_kw: FEERATE_PER_KW,
            network: chain.network()?,
            reports_wire: setup.reports_wire,
            network_delays: setup.delays_packets,
            patience: setup.payers_patience.unwrap_or(defaults.patience),
            ..defaults
        };
        let (swarm, observations) = sharing.start_peers(|| {
            cores.others.confine_this_thread()?;
            anyhow::Ok(Swarm::start(options, setup.peers, chain.clone())?)
        })?;
        let swarm = Arc::new(swarm);
        relay(observations, &swarm, &testbed, observe);

        let patience =
            Duration::from_secs(60) + Duration::from_millis(20) * setup.channels.len() as u32;
        let channels = swarm.open_channels(&setup.channels, patience)?;
        Ok(Self {
            swarm,
            testbed,
            chain,
            channels,
            peers_address: setup.node.peers_address,
            runs_other_node: setup.node.other_node.is_some(),
            _chain_process: chain_process,
            _scratch: scratch,
        })
    }

    /// The channels as the committed log has them, in the order of [`Cluster::channels`].
    pub fn committed(&self) -> Result<Vec<Option<CommittedChannel>>> {
        let committed = self.testbed.committed_channels()?;
        let by_id: HashMap<_, _> = committed.iter().map(|c| (c.channel_id, *c)).collect();
        Ok(self.channels.iter().map(|info| by_id.get(&info.channel_id).copied()).collect())
    }

    /// These metrics of the active instance, if it exports them all. No check may rest on them.
    pub fn metrics(&self, names: &[String]) -> Option<Vec<f64>> {
        let text = self.watch(self.testbed.epochs().last()?.host, "metrics")?;
        let value = |name: &String| {
            text.lines().find_map(|line| line.strip_prefix(name)?.strip_prefix(' ')?.parse().ok())
        };
        names.iter().map(value).collect()
    }

    /// Whether a host passes a health check, such as `standby`.
    pub fn passes(&self, host: Host, check: &str) -> bool {
        self.watch(host, &format!("health/{check}")).is_some()
    }

    /// A page of a host's health port, unless it is an error.
    pub(crate) fn watch(&self, host: Host, path: &str) -> Option<String> {
        let address =
            Config::load(&self.testbed.config_path(host)).ok()?.address(host, Service::Health);
        let config =
            ureq::Agent::config_builder().proxy(None).timeout_global(Some(Duration::from_secs(2)));
        let request = config.build().new_agent().get(format!("http://{address}/{path}"));
        request.call().ok()?.body_mut().read_to_string().ok()
    }
}

fn plan_cores(setup: &Setup) -> Result<CorePlan> {
    match (setup.layout.cores, setup.node.node_cores) {
        (None, None) => Ok(CorePlan::default()),
        (None, Some(count)) => CorePlan::shared(count.into()),
        (Some(count), None) => CorePlan::separate(count),
        (Some(_), Some(_)) => bail!("--node-cores cannot stand beside the workload's `cores`"),
    }
}

fn start_hosts(
    setup: &Setup,
    scratch: &TempDir,
    sharing: Sharing,
    cores: CorePlan,
) -> Result<Testbed> {
    let node = setup.node.clone();
    if let Some(cluster) = node.attach {
        ensure!(
            setup.faults.is_empty(),
            "with --attach, faults come from outside: remove [[faults]]"
        );
        ensure!(
            setup.layout == Layout::default(),
            "with --attach, the hosts are as you set them up: remove [hosts]"
        );
        ensure!(setup.age.is_none(), "with --attach, the hosts have their own past: remove [age]");
        ensure!(
            setup.flaws.iter().all(|flaws| *flaws == (0.0, false)),
            "with --attach, the network is as it is: remove loss_share and ignores_icmp_share"
        );
        let wire_delay = Duration::from_millis(node.wire_delay_ms.unwrap_or(20));
        return Testbed::attach(Attach { cluster, wire_delay, fault_log: node.fault_log });
    }
    let folder = node.keep.unwrap_or_else(|| scratch.path().into());
    let picket = node.picket.map_or_else(|| executable("picket"), Ok)?;
    let sabotage = node.sabotage.map(|names| ("PICKET_SABOTAGE".into(), names));
    let entry = setup.layout.entry.or(setup.floating_address.then_some(Entry::Segment));
    let path = |(index, peer): (usize, &PeerSpec)| {
        let (loss_share, drops_icmp) = setup.flaws.get(index).copied().unwrap_or_default();
        PeerPath { round_trip: peer.round_trip, loss_share, drops_icmp }
    };
    let past = setup.age.map(|age| age.build(&folder.with_extension("past"))).transpose()?;
    Testbed::start(picket_testbed::Options {
        heritage: past.map(|past| past.heritage).or(setup.heritage.clone()).or(setup
            .node
            .level
            .map(picket_testbed::Heritage::of_level)
            .transpose()?),
        mainnet: setup.mainnet,
        picket: Some(picket),
        other_node: node.other_node,
        environment: sabotage.into_iter().collect(),
        cores,
        niceness: sharing.hosts_niceness,
        layout: Layout { entry, ..setup.layout },
        paths: setup.peers.iter().enumerate().filter(|_| setup.delays_packets).map(path).collect(),
        relays_store: node.relays_store,
        default_limits: setup.default_limits,
        faults: setup.faults.clone(),
        seed: setup.seed,
        ..picket_testbed::Options::new(folder, picket_simchain::rpc_url(CHAIN_ADDRESS))
    })
}

/// Shows each message from the node to the audit of the store, and passes every observation on.
fn relay(
    observations: Receiver<Observation>,
    swarm: &Arc<Swarm>,
    testbed: &Arc<Testbed>,
    mut observe: impl FnMut(Observation) + Send + 'static,
) {
    let (swarm, testbed) = (Arc::downgrade(swarm), Arc::downgrade(testbed));
    thread::spawn(move || {
        // Taking them in batches spares the peers from waking this thread for each.
        let batches = observations.iter().flat_map(|first| {
            thread::sleep(RELAY_PAUSE);
            [first].into_iter().chain(observations.try_iter())
        });
        for observation in batches {
            if let Event::Received(received) = &observation.event
                && let Some((swarm, testbed)) = swarm.upgrade().zip(testbed.upgrade())
                && let Some((channel_id, content)) = binding_content(received, &swarm)
            {
                let (left, delivered) = (observation.at, std::time::Instant::now());
                testbed.witness(SentMessage { channel_id, content, left, delivered });
            }
            observe(observation);
        }
    });
}

/// What a message commits the node to, and on which channel.
fn binding_content(
    message: &Received,
    swarm: &Swarm,
) -> Option<([u8; 32], picket_testbed::Content)> {
    use picket_testbed::Content as Binding;
    let content = match message.content {
        Content::Signature { commitment } => Binding::Signature(commitment),
        Content::Revocation { commitment } => Binding::Revocation(commitment),

        Content::Add { htlc_id, payment } => Binding::Forward { htlc_id, hash: payment?.hash().0 },
        Content::Fulfill { htlc_id } | Content::Fail { htlc_id } => Binding::Settlement(htlc_id),
        _ => return None,
    };
    Some((swarm.channel(message.channel?)?.channel_id, content))
}

/// The program `name` beside this one. A test's executable is one folder further down.
pub fn executable(name: &str) -> Result<PathBuf> {
    let this = env::current_exe()?;
    let mut candidates = this.ancestors().skip(1).take(2).map(|folder| folder.join(name));
    let missing = || format!("there is no `{name}` beside {}; run `make build`", this.display());
    candidates.find(|path| path.is_file()).with_context(missing)
}

struct ChainProcess(Child);

impl ChainProcess {
    fn start() -> Result<Self> {
        let mut command = Command::new(executable("picket-lab")?);
        // The next port serves the same chain, for hosts that are given several sources.
        let second = SocketAddr::new(CHAIN_ADDRESS.ip(), CHAIN_ADDRESS.port() + 1);
        command.args(["chain", "--listen", &CHAIN_ADDRESS.to_string()]);
        command.args(["--listen", &second.to_string()]);
        command.args(["--block-ms", &(crate::BLOCK_INTERVAL * 1e3).to_string()]);
        Ok(Self(command.spawn().context("the chain did not start")?))
    }
}

impl Drop for ChainProcess {
    fn drop(&mut self) {
        self.0.kill().and_then(|()| self.0.wait()).ok();
    }
}
