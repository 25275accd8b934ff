//! The cluster under test.

use std::collections::HashMap;
use std::fmt::Write;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use bitcoin::secp256k1::PublicKey;
use parking_lot::Mutex;
use picket_config::Config;

use crate::hosts::{self, Hosts, TEND_EVERY};
use crate::injector::Injector;
use crate::net::Net;
use crate::outside::Outside;
use crate::patience::{Ticker, wait_until};
use crate::view::{Origin, Timeline, View};
use crate::{
    Attach, Audit, CommittedChannel, EpochSeen, Fault, Host, MemberId, Options, Outage,
    SentMessage, Service, Struck, Usage, availability, protection, sandbox,
};

/// How long a new cluster may take to have all its members and an active instance.
const START_PATIENCE: Duration = Duration::from_secs(60);

enum Site {
    Here { _tending: [Ticker; 2], injector: Arc<Injector>, net: Net },
    Elsewhere(Mutex<Outside>),
}

/// A running cluster and the lab's view of it. Dropping it leaves nothing running.
pub struct Testbed {
    site: Site,
    view: Arc<View>,
    cluster: PathBuf,
    config: Config,
    node_id: PublicKey,
}

impl Testbed {
    /// Sets up three hosts and returns once an instance is active. The chain must be listening.
    pub fn start(options: Options) -> Result<Self> {
        ensure!(sandbox::is_inside(), "a testbed needs `enter` or `isolated` first");
        let net = Net::start(&options.layout, &options.paths, options.seed)?;
        let hosts = Hosts::install(&options)?;
        let config = Config::load(&hosts::config_path(&options.folder, Host::ALL[0]))?;
        options.heritage.iter().try_for_each(|heritage| hosts.inherit(heritage, &config))?;
        let origin = Origin::Started(Host::ALL.map(|host| hosts.instance_births(host)));
        let view = Arc::new(View::start(&config, origin, options.other_node.is_none())?);
        let injector = Arc::new(Injector::new(hosts, view.clone(), options.seed));
        let (tended, asked) = (injector.clone(), injector.clone());
        let _tending = [
            Ticker::start("hosts", TEND_EVERY, move || tended.tend())?,
            Ticker::start("protection", protection::ASK_EVERY, move || asked.note_protection())?,
        ];
        Self::ready(Site::Here { _tending, injector, net }, view, options.folder, config)
    }

    /// Watches hosts on other machines, and returns once an instance is active.
    pub fn attach(attach: Attach) -> Result<Self> {
        let config = Config::load(&hosts::config_path(&attach.cluster, Host::ALL[0]))?;
        let outside = Outside::new(attach.fault_log)?;
        let view = View::start(&config, Origin::Attached { wire_delay: attach.wire_delay }, true)?;
        Self::ready(Site::Elsewhere(Mutex::new(outside)), Arc::new(view), attach.cluster, config)
    }

    fn ready(site: Site, view: Arc<View>, cluster: PathBuf, config: Config) -> Result<Self> {
        let node_id = config.keys()?.node_id().key();
        let testbed = Self { site, view, cluster, config, node_id };
        let members = testbed.members();
        let is_up = || {
            let timeline = testbed.view.timeline();
            let serving = members.iter().all(|id| timeline.members[id.index()].served.is_some());
            let is_reached = testbed.net().is_none_or(Net::is_ready);
            serving
                && is_reached
                && timeline.store_leader().is_some()
                && !timeline.epochs.is_empty()
        };
        wait_until(START_PATIENCE, || is_up() || !testbed.notes().is_empty());
        if !is_up() {
            let why = testbed.notes().pop().unwrap_or(format!("{START_PATIENCE:?} passed"));
            bail!("the cluster did not start: {why}\n{}", testbed.log_tails(5));
        }
        Ok(testbed)
    }

    fn injector(&self) -> Option<&Arc<Injector>> {
        match &self.site {
            Site::Here { injector, .. } => Some(injector),
            Site::Elsewhere(_) => None,
        }
    }

    fn net(&self) -> Option<&Net> {
        match &self.site {
            Site::Here { net, .. } => Some(net),
            Site::Elsewhere(_) => None,
        }
    }

    fn hosts(&self) -> Option<&Hosts> {
        self.injector().map(|injector| &injector.hosts)
    }

    /// The relay between instances and store, if [`Options::relays_store`] asked for one.
    pub fn relay(&self) -> Option<&crate::Relay> {
        self.hosts()?.relay.as_ref()
    }

    /// The node's public key.
    pub fn node_id(&self) -> PublicKey {
        self.node_id
    }

    /// The addresses that peers dial: the cluster's one, or else every host's.
    pub fn node_addresses(&self) -> Vec<SocketAddr> {
        let port = self.config.ports.of(picket_config::Service::Peers);
        let floating = self.config.cluster.floating_address.map(|floating| floating.ip);
        match self.net().and_then(Net::address).map(Into::into).or(floating) {
            Some(one) => vec![SocketAddr::new(one, port)],
            None => Host::ALL.map(|host| (self.config.ip(host), port).into()).into(),
        }
    }

    /// By each peer's address, the host at which its latest connection enters, as its packets show.
    pub fn entries(&self) -> HashMap<IpAddr, Host> {
        let peer = |host, to: SocketAddr| self.net().map_or(to.ip(), |it| it.peer_behind(host, to));
        self.view.ways_out().into_iter().map(|(host, to)| (peer(host, to.into()), host)).collect()
    }

    /// For each connection to a peer and each host that sent data on it, by whichever relay: that host's
    /// address, when its first data arrived, and by when its last had left.
    pub fn senders(&self) -> Vec<(IpAddr, [Instant; 2])> {
        let address = |host: Host| self.config.address(host, picket_config::Service::Health).ip();
        self.view.senders().into_iter().map(|(host, span)| (address(host), span)).collect()
    }

    /// By each host's address, what waited in a queue on its way from there. Only attached hosts have any.
    pub fn queued(&self) -> [(IpAddr, Vec<crate::Queued>); 3] {
        Host::ALL.map(|host| (self.config.ip(host), self.view.queued(host)))
    }

    /// When each of those connections had its first data. One that is resumed counts once.
    pub fn greetings(&self) -> Vec<Instant> {
        self.view.greetings()
    }

    /// One for each machine.
    pub fn members(&self) -> picket_config::Members {
        self.config.member().members()
    }

    /// Starts the machine whose `picket.toml` `picket members` has written. The lab's view then follows the
    /// roster, with the certificate of host 1, which must not be replaced.
    pub fn start_newcomer(&self, config: &Path) -> Result<crate::Newcomer> {
        picket_store::follow_roster(self.config.member(), || {})?;
        self.hosts().context("attached machines are not the lab's to start")?.start_newcomer(config)
    }

    /// A machine's `picket.toml`.
    pub fn config_path(&self, host: impl Into<MemberId>) -> PathBuf {
        hosts::config_path(&self.cluster, host)
    }

    /// `picket ARGUMENTS --config FILE` for a host, to run from the lab.
    pub fn command(&self, host: impl Into<MemberId>, arguments: &[&str]) -> Command {
        let mut command = Command::new(self.hosts().map_or(Path::new("picket"), Hosts::picket));
        command.args(arguments).arg("--config").arg(self.config_path(host));
        command
    }

    /// Says when the load starts, so that disks are remembered as `old_disk` faults need them.
    pub fn begin_load(&self, start: Instant) {
        match &self.site {
            Site::Here { injector, .. } => injector.hosts.begin_load(start),
            Site::Elsewhere(outside) => outside.lock().begin_load(start),
        }
    }

    /// What the router has done with the cluster's address, in order.
    pub fn routing(&self) -> Vec<(Instant, crate::Routing)> {
        self.net().map(Net::routing).unwrap_or_default()
    }

    /// Starts or stops the losses on [`Options::paths`].
    pub fn set_paths_lossy(&self, are_lossy: bool) {
        self.net().inspect(|net| net.set_lossy(are_lossy));
    }

    /// Resolves the faults' targets together and strikes now. Each is undone after its `for_s`.
    ///
    /// # Panics
    /// On attached hosts, which only their own operator can strike.
    pub fn inject(&self, faults: &[Fault]) -> Vec<Struck> {
        self.inject_again(faults, &[])
    }

    /// As [`Testbed::inject`], while the earlier faults with the ids in `again` strike their hosts
    /// once more. Those come last in the result.
    pub fn inject_again(&self, faults: &[Fault], again: &[usize]) -> Vec<Struck> {
        self.injector().expect("attached hosts are struck from outside").inject(faults, again)
    }

    /// Undoes a fault early.
    pub fn undo(&self, id: usize) {
        self.injector().inspect(|injector| injector.undo(|other| other == id));
    }

    /// Undoes every fault that is still in force.
    pub fn end_faults(&self) {
        self.injector().inspect(|injector| injector.undo(|_| true));
    }

    /// Every fault so far, as it stands now.
    pub fn faults(&self) -> Vec<Struck> {
        match &self.site {
            Site::Here { injector, .. } => injector.faults(),
            Site::Elsewhere(outside) => outside.lock().faults(&self.view),
        }
    }

    /// When the faults left no majority and instance available, in order. Inferred faults excuse
    /// nothing.
    pub fn outages(&self) -> Vec<Outage> {
        match &self.site {
            Site::Elsewhere(outside) if !outside.lock().is_told() => Vec::new(),
            _ => availability::outages(&self.faults(), self.members(), Instant::now()),
        }
    }

    /// Every epoch seen, in order.
    pub fn epochs(&self) -> Vec<EpochSeen> {
        self.view.timeline().epochs.clone()
    }

    /// The latest epoch seen.
    pub fn epoch(&self) -> EpochSeen {
        *self.view.timeline().epochs.last().expect("an instance became active")
    }

    /// The host of the latest epoch's holder.
    pub fn active(&self) -> Host {
        self.epoch().host
    }

    /// The host of the store's leader, or of its last one, unless that is an arbiter.
    pub fn store_leader(&self) -> Option<Host> {
        self.view.timeline().store_leader().and_then(Host::of)
    }

    /// Waits for an epoch later than `epoch`.
    pub fn wait_for_epoch_after(&self, epoch: u64, patience: Duration) -> Result<EpochSeen> {
        self.view.wait_for_epoch_after(epoch, patience).with_context(|| {
            format!("epoch {epoch} did not end within {patience:?}\n{}", self.log_tails(10))
        })
    }

    /// Waits until every store member serves a linearizable read, as only a caught-up voter does.
    pub fn wait_for_members(&self, patience: Duration) -> Result<()> {
        let now = Some(Instant::now());
        let serve = || {
            self.members().iter().all(|id| self.view.timeline().members[id.index()].served >= now)
        };
        ensure!(
            wait_until(patience, serve),
            "a store member does not serve\n{}",
            self.log_tails(10)
        );
        Ok(())
    }

    /// The process id of a host's instance or store member, if it is running.
    pub fn worker(&self, host: impl Into<MemberId>, service: Service) -> Option<u32> {
        self.hosts()?.worker(host.into(), service)
    }

    /// Stops a service with `SIGTERM` and waits for it to end. It starts again a second later, as
    /// `program` if one is given.
    pub fn restart(
        &self,
        host: impl Into<MemberId>,
        service: Service,
        program: Option<&Path>,
    ) -> Result<()> {
        self.hosts().context("attached hosts are run from outside")?.restart(
            host.into(),
            service,
            program,
        )
    }

    /// All that a service has printed.
    pub fn log(&self, host: impl Into<MemberId>, service: Service) -> String {
        self.hosts().map(|hosts| hosts.log(host.into(), service)).unwrap_or_default()
    }

    /// The last lines that each service printed.
    pub fn log_tails(&self, lines: usize) -> String {
        let mut tails = String::new();
        for (host, service) in
            self.members().iter().flat_map(|host| Service::ALL.map(|it| (host, it)))
        {
            let log = self.log(host, service);
            for line in log.lines().skip(log.lines().count().saturating_sub(lines)) {
                writeln!(tails, "{host} {}: {line}", service.name()).ok();
            }
        }
        tails
    }

    /// Takes the hosts' history out of the page cache, and no other file.
    pub fn evict_history(&self) -> Result<()> {
        let hosts = self.hosts().context("attached hosts are run from outside")?;
        Host::ALL.into_iter().try_for_each(|host| hosts.evict_history(host))
    }

    /// What the cluster has used so far.
    pub fn usage(&self) -> Usage {
        let instances =
            self.hosts().map(|hosts| hosts.measure(self.epochs().last().map(|it| it.host)));
        let timeline = self.view.timeline();
        let Timeline { peak_store_bytes, log_bytes, framing_bytes, .. } = *timeline;
        Usage { peak_store_bytes, log_bytes, framing_bytes, ..instances.unwrap_or_default() }
    }

    /// Hands a message to the audit. It is cheap; call it as messages are delivered.
    pub fn witness(&self, message: SentMessage) {
        self.view.witness(message);
    }

    /// Judges everything that has left the hosts so far. Before a `safety_only` fault, call it
    /// for the last time: afterwards the store's word is worthless.
    pub fn audit(&self) -> Audit {
        let mut audit = self.view.audit();
        if let Site::Elsewhere(outside) = &self.site {
            audit.blind_spots.extend(outside.lock().problem.clone());
        }
        audit
    }

    /// Judges all that the node has sent in its streams. This holds after a `safety_only` fault too.
    pub fn stream_contents(&self) -> crate::StreamContents {
        self.view.stream_contents()
    }

    /// The node's channels as committed now.
    pub fn committed_channels(&self) -> Result<Vec<CommittedChannel>> {
        self.view.committed_channels()
    }

    /// By channel id, how many of the peer's commitments the log shows as revoked. It needs no
    /// quorum, and is empty for another node's log.
    pub fn committed_revocations(&self) -> HashMap<[u8; 32], u64> {
        self.view.committed_revocations()
    }

    /// How many sessions the committed log shows at rest.
    pub fn resting_sessions(&self) -> usize {
        self.view.resting_sessions()
    }

    /// What the report should mention, such as a service that exited by itself.
    pub fn notes(&self) -> Vec<String> {
        self.hosts().map(Hosts::notes).unwrap_or_default()
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        if std::thread::panicking() {
            eprintln!("{}", self.log_tails(20));
        }
        self.end_faults();
    }
}
