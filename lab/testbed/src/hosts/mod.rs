//! The hosts and arbiters on this machine: their networks, disks and services.

mod births;
mod clock;
pub(crate) mod heritage;
mod meter;
mod network;
pub(crate) mod newcomer;
mod process;
mod strike;
mod unit;

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{env, fs};

use anyhow::{Context, Result, ensure};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard, RwLock};
use picket_config::{Config, MemberConfig, Members};

use self::meter::Meter;
pub(crate) use self::network::{Stack, on_own_thread};
use self::unit::{Launch, Unit};
use crate::address::{
    BALANCER_ADDRESS, FLOATING_ADDRESS, ROUTED_ADDRESS, SUBNET_PREFIX, host_address,
};
use crate::disk::Disk;
use crate::{Entry, Host, Layout, MemberId, Options, Relay, Service, Usage, relay, tool};

struct Machine {
    config: MemberConfig,
    stack: RwLock<Stack>,
    // Before `disk`, so that the processes are gone when it is unmounted.
    // An arbiter's `picket node` is never started.
    units: Mutex<[Unit; 2]>,
    disk: Disk,
}

/// The hosts that the testbed started.
pub(crate) struct Hosts {
    machines: Vec<Machine>,
    pub(crate) relay: Option<Relay>,
    picket: PathBuf,
    layout: Layout,
    meter: Mutex<Meter>,
    notes: Mutex<Vec<String>>,
}

impl Hosts {
    /// Does what the installation guide asks of an operator, up to starting the services.
    pub(crate) fn install(options: &Options) -> Result<Self> {
        let picket = options.picket.clone().map_or_else(picket_beside_us, Ok)?;
        let layout = options.layout;
        let folder = std::path::absolute(&options.folder)?;
        let addresses = Host::ALL.map(|host| host_address(host).to_string()).join(",");
        let mut init = Command::new(&picket);
        init.arg("init").arg("--out").arg(&folder);
        init.args(["--hosts", &addresses, "--data-dir", "data", "--network"]);
        match options.mainnet {
            true => init
                .args([
                    "mainnet",
                    "--waive=one-chain-source,plain-rpc,no-arbiters,no-generation-id",
                ])
                .args(["--no-spending-policy", "--unseal-command"])
                .arg(crate::key_service(&folder)?),
            false => init.arg("regtest"),
        };
        init.args(["--chain", &options.chain_url]).args(entry_flags(&layout).split(' '));
        if layout.has_arbiters {
            init.args([
                "--arbiters",
                &MemberId::ARBITERS.map(|it| host_address(it).to_string()).join(","),
            ]);
        }
        tool::run(&mut init, "")?;

        let mut relay = options.relays_store.then(Relay::new).transpose()?;
        let machines = layout.members().iter().map(|host| {
            if !options.default_limits {
                fix_channel_terms(&config_path(&folder, host))?;
            }
            allow_for_distance(&config_path(&folder, host), &layout)?;
            let config = MemberConfig::load(&config_path(&folder, host))?;
            let mut units = Service::ALL.map(|service| {
                let other = options.other_node.clone().filter(|_| service == Service::Node);
                Unit::new(Launch {
                    service,
                    supervises: other.is_none(),
                    program: other.unwrap_or_else(|| picket.clone()),
                    config: config.path.clone(),
                    log: config.path.with_file_name(format!("{}.log", service.name())),
                    environment: options.environment.clone(),
                    cores: match (service, Host::of(host)) {
                        (Service::Node, Some(host)) => {
                            options.cores.instances[host.index()].clone()
                        }
                        _ => options.cores.others.clone(),
                    },
                    niceness: options.niceness,
                })
            });
            let disk = Disk::new(&config.data_dir, &options.faults, layout.sync_time)?;
            let stack = Stack::plug_in(host, &layout)?;
            if let Some(relay) = relay.as_mut().filter(|_| !config.is_arbiter()) {
                let address = (host_address(host), relay::PORT);
                relay.serve(
                    &Config::load(&config.path)?,
                    stack.enter(|| Ok(TcpListener::bind(address)?))?,
                )?;
                units[Service::Node as usize].launch.config = relayed_copy(&config.path)?;
            }
            let mut found = Command::new(&picket);
            found.args(["store", "init", "--config"]).arg(&config.path);
            stack.enter(|| tool::run(&mut found, ""))?;
            Ok(Machine { config, stack: RwLock::new(stack), units: Mutex::new(units), disk })
        });
        let machines = machines.collect::<Result<_>>()?;
        Ok(Self {
            machines,
            relay,
            picket,
            layout,
            meter: Mutex::default(),
            notes: Mutex::default(),
        })
    }

    pub(crate) fn members(&self) -> Members {
        self.layout.members()
    }

    fn machine(&self, host: impl Into<MemberId>) -> &Machine {
        &self.machines[host.into().index()]
    }

    fn unit(&self, host: impl Into<MemberId>, service: Service) -> MappedMutexGuard<'_, Unit> {
        MutexGuard::map(self.machine(host).units.lock(), |units| &mut units[service as usize])
    }

    /// Starts what should run, and samples what does. Call it several times a second.
    pub(crate) fn tend(&self, active: Option<Host>) {
        for host in self.members().iter() {
            Service::ALL
                .into_iter()
                .filter(|it| it.runs_on(host))
                .for_each(|service| self.tend_unit(host, service));
            if let Err(error) = self.machine(host).disk.remember_if_due() {
                self.note(format!("cannot remember the disk of {host}: {error:#}"));
            }
        }
        self.measure(active);
    }

    fn tend_unit(&self, host: MemberId, service: Service) {
        let name = service.name();
        let stack = self.machine(host).stack.read();
        let mut unit = self.unit(host, service);
        match unit.tend(&stack) {
            Ok(None) => {}
            Ok(Some(status)) => self.note(format!("`picket {name}` on {host} ended ({status})")),
            Err(error) => self.note(format!("cannot run `picket {name}` on {host}: {error:#}")),
        }
        // A process caught while it starts or ends has no clock to set; the next round retries.
        unit.set_clocks().ok();
    }

    fn note(&self, note: String) {
        let mut notes = self.notes.lock();
        if !notes.contains(&note) {
            notes.push(note);
        }
    }

    pub(crate) fn notes(&self) -> Vec<String> {
        self.notes.lock().clone()
    }

    /// The instances' use of CPU and memory so far.
    pub(crate) fn measure(&self, active: Option<Host>) -> Usage {
        let instances = Host::ALL.map(|host| (host, self.unit(host, Service::Node).workers()));
        let mut meter = self.meter.lock();
        for (host, pids) in instances {
            pids.into_iter().for_each(|pid| meter.sample(pid, Some(host) == active));
        }
        meter.usage()
    }

    pub(crate) fn begin_load(&self, start: Instant) {
        self.machines.iter().for_each(|machine| machine.disk.begin_load(start));
    }

    /// When each instance on a host started.
    pub(crate) fn instance_births(&self, host: Host) -> Arc<Mutex<Vec<Instant>>> {
        self.unit(host, Service::Node).births.clone()
    }

    pub(crate) fn worker(&self, host: MemberId, service: Service) -> Option<u32> {
        self.unit(host, service).workers().first().map(|pid| pid.as_raw() as u32)
    }

    pub(crate) fn log(&self, host: MemberId, service: Service) -> String {
        let path = self.unit(host, service).launch.log.clone();
        String::from_utf8_lossy(&fs::read(path).unwrap_or_default()).into_owned()
    }

    /// Sends `SIGTERM` and waits for the service to end. It starts again, as `program` if given.
    pub(crate) fn restart(
        &self,
        host: MemberId,
        service: Service,
        program: Option<&Path>,
    ) -> Result<()> {
        let mut unit = self.unit(host, service);
        if let Some(program) = program {
            unit.launch.program = program.to_owned();
        }
        let leader = unit.terminate();
        drop(unit);
        let name = service.name();
        ensure!(leader.is_none_or(process::wait_dead), "`picket {name}` on {host} ignored SIGTERM");
        Ok(())
    }

    pub(crate) fn health_address(&self, host: Host) -> std::net::SocketAddr {
        (host_address(host), self.machine(host).config.ports.of(picket_config::Service::Health))
            .into()
    }

    pub(crate) fn picket(&self) -> &Path {
        &self.picket
    }
}

impl Drop for Hosts {
    fn drop(&mut self) {
        self.machines.clear();
        self.members().iter().for_each(|host| _ = Stack::unplug(host));
    }
}

/// How often [`Hosts::tend`] should be called.
pub(crate) const TEND_EVERY: Duration = Duration::from_millis(100);

pub(crate) fn config_path(cluster: &Path, host: impl Into<MemberId>) -> PathBuf {
    cluster.join(host.into().to_string()).join("picket.toml")
}

/// What `picket init` is told of how peers' packets arrive.
fn entry_flags(layout: &Layout) -> String {
    let translated = if layout.translated { " --translated" } else { "" };
    match layout.entry {
        None => "--no-floating-address".into(),
        Some(Entry::Segment) => format!("--floating-address={FLOATING_ADDRESS}/{SUBNET_PREFIX}"),
        Some(Entry::Routed) => {
            format!("--entry=routed --entry-address={ROUTED_ADDRESS}{translated}")
        }
        Some(Entry::Anycast) => format!("--entry=anycast --entry-address={ROUTED_ADDRESS}"),
        Some(Entry::Proxy) => format!("--entry=proxy --entry-address={BALANCER_ADDRESS}"),
        Some(Entry::Own) => "--entry=own".into(),
    }
}

/// Writes a configuration beside `original` in which the store's port is the relay's.
fn relayed_copy(original: &Path) -> Result<PathBuf> {
    let mut config: toml::Table = fs::read_to_string(original)?.parse()?;
    let port = relay::PORT;
    config.insert("ports".into(), toml::toml! { store_client = port }.into());
    let path = original.with_file_name("relayed.toml");
    fs::write(&path, config.to_string())?;
    Ok(path)
}

/// Workloads fix the same terms for channels of every size. A release that writes no `[channels]`
/// has them built in, and each refuses the keys that its file does not name.
fn fix_channel_terms(config: &Path) -> Result<()> {
    let text = fs::read_to_string(config)?;
    let mut terms = toml::Table::try_from(picket_channel::Limits::uniform())?;
    terms.retain(|key, _| text.contains(key));
    Ok(fs::write(config, text.replace("[channels]\n", &format!("[channels]\n{terms}")))?)
}

/// The manual has an operator keep `store.failover_ms` above three round trips between machines.
fn allow_for_distance(config: &Path, layout: &Layout) -> Result<()> {
    let least = layout.longest_round_trip() * 3;
    if least >= MemberConfig::load(config)?.store.failover() {
        let setting = format!("[store]\nfailover_ms = {}\n", least.as_millis() + 1);
        fs::write(config, fs::read_to_string(config)?.replace("[store]\n", &setting))?;
    }
    Ok(())
}

/// Cargo puts tests one folder below the programs.
fn picket_beside_us() -> Result<PathBuf> {
    let executable = env::current_exe()?;
    let mut candidates = executable.ancestors().skip(1).take(2).map(|folder| folder.join("picket"));
    candidates.find(|path| path.is_file()).with_context(|| {
        format!("there is no `picket` beside {}; `make build` puts it there", executable.display())
    })
}
