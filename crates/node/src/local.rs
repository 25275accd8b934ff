//! `picket local`: all three hosts on this machine's loopback, to try things on.

use std::env;
use std::fs::File;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};

use anyhow::{Context, Result, bail};
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use picket_config::{Config, HostId, Service, init};
use picket_format::Level;
use signal_hook::consts::{SIGCHLD, SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;

/// Other Lightning programs on this machine take the standard port on every address.
const PEERS_PORT: u16 = 9745;

/// Run a three-host regtest cluster on this machine until Ctrl-C. It keeps its state for next time
#[derive(clap::Args)]
pub struct Args {
    /// Holds the hosts' configuration, data and logs
    #[arg(long, value_name = "DIR", default_value = "picket-local")]
    dir: PathBuf,
    /// A regtest bitcoind, as http://user:password@IP:PORT, or `-` for standard input. Needed the first time only
    #[arg(long, value_name = "URL")]
    chain: Option<String>,
}

pub fn run(args: Args) -> Result<()> {
    let configs = configure(&args)?;
    picket_migrate::migrate_all(&configs)?;
    let mut signals = Signals::new([SIGCHLD, SIGHUP, SIGINT, SIGTERM])?;
    let mut services = Vec::new();
    // A new disk has level 1 too, until the first instance founds the log.
    let is_old = |it| picket_store::level_on_disk(it).is_some_and(|it| it < Level::OLDEST_LIVE);
    let is_old = configs.iter().any(is_old);
    for name in ["store", "node"] {
        if name == "node" && is_old {
            crate::upgrade::stopped::raise(&configs[0])?;
        }
        for config in &configs {
            let log = config.path.with_file_name(format!("{name}.log"));
            services.push((start(config, name, &log)?, log));
        }
    }
    for config in &configs {
        println!("{}: page at http://{}", config.host, config.listen(Service::Health));
    }
    println!("\nIn another terminal:\n  export PICKET_CONFIG={}", configs[0].path.display());
    println!("  picket status\n  picket handover\n\nCtrl-C stops the cluster.");

    let mut failed = None;
    while failed.is_none() && signals.wait().all(|signal| signal == SIGCHLD) {
        let ended = |(child, _): &mut (Child, _)| !matches!(child.try_wait(), Ok(None));
        failed = services.iter_mut().position(ended);
    }
    // The instances go first, so that the active still has a store in which to release its lease.
    for (child, _) in services.iter_mut().rev() {
        if child.try_wait()?.is_none() {
            kill(Pid::from_raw(child.id().try_into()?), Signal::SIGTERM)?;
            child.wait()?;
        }
    }
    let Some(log) = failed.map(|index| &services[index].1) else { return Ok(()) };
    let text = std::fs::read_to_string(log)?;
    bail!("a service stopped; {} ends with: {}", log.display(), text.lines().last().unwrap_or(""))
}

fn configure(args: &Args) -> Result<[Config; 3]> {
    let [a, b, c] = HostId::ALL.map(|host| args.dir.join(host.to_string()).join("picket.toml"));
    let load = || Ok([Config::load(&a)?, Config::load(&b)?, Config::load(&c)?]);
    if a.exists() {
        if args.chain.is_some() {
            println!("The cluster exists, so it keeps the chain that its picket.toml files name.");
        }
        return load();
    }
    let chain = args
        .chain
        .as_ref()
        .context("a new cluster needs --chain: the URL of a regtest bitcoind")?;
    let hosts =
        picket_config::loopback::claim().context("cannot choose addresses for the hosts")?;
    let configs = init::write(&init::Args::regtest(&args.dir, hosts, chain))?;
    for config in &configs {
        let settings = std::fs::read_to_string(&config.path)?;
        let ports = format!("[ports]\npeers = {PEERS_PORT}\n");
        std::fs::write(&config.path, settings.replace("[ports]\n", &ports))?;
        picket_store::init(config)?;
    }
    load()
}

fn start(config: &Config, service: &str, log: &Path) -> Result<Child> {
    let mut command = Command::new(env::current_exe()?);
    command.arg(service).arg("--config").arg(&config.path).process_group(0);
    command.stderr(File::options().create(true).append(true).open(log)?);
    // SAFETY: `prctl` is one system call, which is safe between `fork` and `exec`.
    unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGTERM)?)) };
    command.spawn().with_context(|| format!("cannot start `picket {service}`"))
}
