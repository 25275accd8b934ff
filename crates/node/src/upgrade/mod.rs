//! `picket upgrade`: the steps before and after the restarts of a rolling upgrade.

mod access;
mod leftovers;
pub mod stopped;

use std::net::{TcpStream, ToSocketAddrs};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use picket_api::HOST_PATH;
use picket_api::cli::{self, Common};
use picket_api::proto::picket::Host;
use picket_channel::Height;
use picket_config::{CREDENTIAL, Config, ConfigArg, Files, HostId, MemberConfig, Sealed, Service};
use picket_format::Level;
use picket_log::{Head, Observed, Observer};
use picket_store::Report;

use self::leftovers::Leftovers;

const STORE_WITHIN: Duration = Duration::from_secs(30);
const INSTANCE_WITHIN: Duration = Duration::from_secs(5);
const PORT_WITHIN: Duration = Duration::from_secs(2);
const READY_WITHIN: Duration = Duration::from_secs(15);
const LOOK_EVERY: Duration = Duration::from_millis(200);

/// Check a host before its restart in a rolling upgrade, or finish the upgrade
#[derive(clap::Subcommand)]
pub enum Step {
    /// Check that this machine can restart on this release. It changes nothing
    ///
    /// Run it with the new program, as root, while the cluster runs.
    Check(Check),
    /// Raise the cluster's format level, which turns on this release's new features
    ///
    /// It is refused until both services on every host run this release. Afterwards no host can go
    /// back to an older one.
    Finish(Common),
    /// Bring a stopped cluster from format level 1 or 2 to level 3, from which this release runs
    ///
    /// Run it on one host, with this release's `picket-store` running on every machine, and no
    /// `picket-node`. Afterwards no host can go back to a release before 0.8.0.
    Stopped(ConfigArg),
}

#[derive(clap::Args)]
pub struct Check {
    #[command(flatten)]
    config: ConfigArg,
    /// For a cluster that once ran 0.3.0 or earlier: the chain's height when it stopped doing so.
    /// Lists the channels that should be closed because of what those releases signed
    #[arg(long, value_name = "HEIGHT")]
    migrated_at: Option<u32>,
}

pub fn run(step: Step) -> Result<()> {
    match step {
        Step::Check(args) => check(args),
        Step::Finish(common) => cli::run(cli::Command::FinishUpgrade(common)),
        Step::Stopped(config) => {
            let level =
                stopped::raise(&config.load()?)?.context("no instance has ever been active")?;
            println!("The cluster is at format level {level}. Start `picket-node` on every host.");
            Ok(())
        }
    }
}

fn check(args: Check) -> Result<()> {
    let member = MemberConfig::load(&args.config.path)?;
    if member.has_bind() {
        member.ensure_can_listen()?;
    }
    member.ensure_mounted(&member.store_dir())?;
    member.ensure_mounted(&member.node_dir())?;
    let Files { ca_certificate, certificate, key, .. } = &member.files;
    access::check(
        &member.store_dir(),
        [&member.path, ca_certificate, certificate, key].map(AsRef::as_ref),
    )?;
    if member.is_arbiter() {
        picket_store::check_cluster(member.clone())?;
        check_others(&member)?;
        println!("{} can restart on this release.", member.id);
        return Ok(());
    }
    let mut config = args.config.load()?;
    picket_chain::drop_twins(&mut config.chain);
    picket_migrate::refuse_old_folder(&config)?;
    config.check_floating_certificate()?;
    check_secrets(&config)?;
    access::check(&config.store_dir(), [&*config.waivers_path()])?;
    let risks = config.unwaived(picket_config::lacks_generation_id())?;
    ensure!(risks.is_empty(), "this release would take no new channel:\n{}", risks.join("\n"));
    crate::fencing::check(&config).context("run this check as root; if you did, mend the host")?;
    picket_store::check_cluster(&config)?;
    check_others(&member)?;
    let (head, leftovers) = read_log(&config)?;
    ensure!(
        head.level >= Level::OLDEST_LIVE,
        "the cluster is at format level {}, and a rolling upgrade starts from level 3; run `picket \
         upgrade finish` on 0.8.0 first",
        head.level
    );
    picket_chain::probe_most(&config.chain, config.network.bitcoin(), &leftovers.landmark())
        .context("this host could not follow the chain")?;
    if config.entry.is_some() {
        crate::entry::check_level(&config, &head.level.into())?;
    }
    leftovers.admit(&config)?;

    let was_migrated =
        ["etcd", "etcd.unused"].iter().any(|it| config.store_dir().join(it).exists());
    if let Some(height) = args.migrated_at.or(was_migrated.then_some(u32::MAX)) {
        let channels = leftovers.funded_by_peers_until(Height(height));
        if !channels.is_empty() {
            println!(
                "Releases up to 0.3.0 signed any fee rate, so the peers that funded these channels \
                 may be able to give our balance to miners. Close them by agreement, with `picket \
                 close`. `--migrated-at HEIGHT` leaves out those that were opened later."
            );
            channels.iter().for_each(|funding| println!("{funding}"));
        }
    }
    let held_back: Vec<_> = leftovers.held_back_closes().iter().map(ToString::to_string).collect();
    ensure!(
        held_back.is_empty(),
        "this release would hold back the force closes of these channels, which are in doubt, and \
         their HTLCs could be lost; let them confirm first, or see `picket vouch --help`:\n{}",
        held_back.join("\n")
    );
    println!(
        "{} can restart on this release, which reads format level {}. The cluster is at level {}.",
        config.host,
        Level::NEWEST,
        head.level
    );
    Ok(())
}

fn check_secrets(config: &Config) -> Result<()> {
    let Files { seed, imported_keys, admin_token, readonly_token, .. } = &config.files;
    let credentials = config.chain.iter().flat_map(|chain| chain.files());
    let files = [seed, imported_keys, admin_token, readonly_token].into_iter().chain(credentials);
    access::check(&config.store_dir(), files.map(AsRef::as_ref))?;
    config
        .chain
        .iter()
        .try_for_each(|chain| chain.credentials().and(chain.authorities()).map(drop))?;
    crate::unsealing::check(config)?;
    match config.keys() {
        Err(error) if error.is::<Sealed>() && config.files.unseal_command.is_empty() => Err(error
            .context(format!(
                "with a credential, run `sudo systemd-run --pipe --quiet -p \
                 LoadCredentialEncrypted={CREDENTIAL} picket upgrade check`"
            ))),
        keys => keys.map(drop),
    }
}

/// A restart beside a member that is away or behind, or with no instance to take over, would stop the node.
fn check_others(config: &MemberConfig) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let client = picket_mesh::Client::new(&config.tls()?);
    let reports = runtime.block_on(picket_store::reports(config, &client));
    picket_store::ensure_linked(&reports)?;
    let own = reports.iter().find(|(id, _)| *id == config.id).and_then(|(_, it)| it.as_ref().ok());
    ensure!(
        picket_store::is_founded(config.clone()) || own.is_some_and(Report::has_empty_disk),
        "`data_dir`: {} does not hold this machine's store, so a restart would begin with an empty \
         disk. If the disk is lost, start `picket-store`, and check again",
        config.data_dir.display()
    );
    let listens = |(id, _): &(_, _)| {
        let address = config.address(*id, Service::StorePeer).to_string();
        let mut places = address.to_socket_addrs().into_iter().flatten();
        places.any(|at| TcpStream::connect_timeout(&at, PORT_WITHIN).is_ok())
    };
    ensure!(
        reports.iter().all(|(_, it)| it.is_err()) || reports.iter().any(listens),
        "`ports.store_peer`: no store member listens on that port. To change it, stop all hosts"
    );
    let ask = |host| -> Result<Host, _> {
        let instance = config.address(host, Service::NodeMesh);
        runtime.block_on(client.get_json(instance, HOST_PATH, INSTANCE_WITHIN))
    };
    let is_no_obstacle = |other: Host| {
        other.protects != Some(false) || ask(config.id).is_ok_and(|own| is_no_fitter(&own, &other))
    };
    for (host, report) in reports.into_iter().filter(|(id, _)| *id != config.id) {
        let report =
            report.with_context(|| format!("bring back the store member of {host} first"))?;
        ensure!(report.is_healthy(), "wait for the store member of {host}, which is {report}");
        let version = report.status.map(|status| status.version).unwrap_or_default();
        ensure!(
            rolls_from(&version),
            "{host} runs {version}, and a rolling upgrade is from 0.8.0 only; the changelog has the steps"
        );
        if config.is_arbiter() || HostId::of(host).is_none() {
            continue;
        }
        let began = Instant::now();
        // One that has just restarted needs a moment.
        while !is_no_obstacle(
            ask(host).with_context(|| format!("bring back picket-node on {host} first"))?,
        ) {
            ensure!(
                began.elapsed() < READY_WITHIN,
                "{host} is not ready; `picket status` says why"
            );
            sleep(LOOK_EVERY);
        }
    }
    if !config.is_arbiter() && ask(config.id).is_ok_and(|own| own.role == "active") {
        let began = Instant::now();
        let hosts = || Vec::from_iter(HostId::ALL.into_iter().flat_map(|it| ask(it.into())));
        while cli::has_no_fit_standby(&hosts()) {
            ensure!(
                began.elapsed() < READY_WITHIN,
                "no standby reaches the peers and the chain; `picket status` says why"
            );
            sleep(LOOK_EVERY);
        }
    }
    Ok(())
}

/// Then this host's restart takes nothing away, and may be the cure.
fn is_no_fitter(own: &Host, other: &Host) -> bool {
    own.protects == Some(false)
        && own.eligible <= other.eligible
        && own.reason.is_empty() <= other.reason.is_empty()
}

fn rolls_from(version: &str) -> bool {
    version.split('.').map_while(|part| part.parse::<u32>().ok()).ge([0, 8])
}

/// Reads the log as an instance of this release would, at least up to what has committed by now.
fn read_log(config: &Config) -> Result<(Head, Leftovers)> {
    let (sink, observed) = mpsc::channel();
    let observer =
        Observer::start(&picket_store::store_options(config)?, move |_, it| _ = sink.send(it))?;
    let latest = observer.read_head(STORE_WITHIN)?.context("no instance has ever been active")?;
    let mut leftovers = Leftovers::default();
    loop {
        match observed.recv_timeout(STORE_WITHIN) {
            Ok(Observed::Head(head)) if !latest.is_after(&head) => return Ok((head, leftovers)),
            Ok(Observed::Head(_)) => {}
            Ok(Observed::Reset) => leftovers = Leftovers::default(),
            Ok(Observed::Kept(bytes)) => leftovers.apply_kept(&bytes)?,
            Ok(Observed::Record { sequence, bytes, .. }) => leftovers.apply(sequence, &bytes)?,
            Err(RecvTimeoutError::Timeout) => bail!("the store stopped answering"),
            Err(RecvTimeoutError::Disconnected) => bail!("the log cannot be read, as said above"),
        }
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_short_disk_is_not_the_fault_of_a_host_that_has_no_chain() {
        let unready = super::Host { protects: Some(false), ..Default::default() };
        let short = super::Host { eligible: true, ..unready.clone() };
        let blind = super::Host { reason: "no source".into(), ..unready };
        assert!(!super::is_no_fitter(&short, &blind) && super::is_no_fitter(&blind, &blind));
    }

    #[test]
    fn a_seed_that_only_a_credential_opens_gets_the_manuals_command() {
        let (folder, hosts) =
            (tempfile::tempdir().unwrap(), [1, 2, 3].map(|n| [127, 0, 0, n].into()));
        let mut args =
            picket_config::init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1");
        args.seal = true;
        let [written, ..] = picket_config::init::write(&args).unwrap();
        let refusal = super::check_secrets(&super::Config::load(&written.path).unwrap());
        let refusal = refusal.unwrap_err().to_string();
        let command = refusal.split('`').nth(1).unwrap();
        assert!(command.starts_with("sudo systemd-run") && !command.contains("--uid"), "{refusal}");
        assert!(include_str!("../../../../docs/operating/seed.md").contains(command));
    }

    #[test]
    fn a_rolling_upgrade_is_from_the_last_release_on() {
        let verdicts = ["0.7.0", "", "0.8.0", "0.10.1", "1.0.0"].map(super::rolls_from);
        assert_eq!(verdicts, [false, false, true, true, true]);
    }
}
