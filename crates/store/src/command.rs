//! The `picket store` command.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::future::join_all;
use picket_config::{ConfigArg, MemberConfig, MemberId, Service};
use picket_consensus::Order;
use picket_kv::{Freshness, Request, Response};
use picket_log::keys::HEAD;
use picket_mesh::{Client, Error};
use tokio::time::timeout;

use crate::{Report, member, mesh, parent};

const READ_WITHIN: Duration = Duration::from_secs(3);

/// Run this machine's member of the store
#[derive(clap::Args)]
pub struct Args {
    /// The host's settings.
    #[command(flatten)]
    pub config: ConfigArg,
    #[command(subcommand)]
    command: Option<Command>,
}

impl Args {
    /// Whether they start the member's parent.
    pub fn is_service(&self) -> bool {
        self.command.is_none()
    }

    /// Whether they ask what to weigh before a fact is confirmed.
    pub fn is_weighing(&self) -> bool {
        matches!(self.command, Some(Command::Confirm { fact: None }))
    }
}

#[derive(clap::Subcommand)]
enum Command {
    /// Found this machine's part of a new cluster. Run once on each machine, before the first start
    Init,
    /// Show the members, and why any of them waits
    Status {
        /// Print JSON
        #[arg(long)]
        json: bool,
    },
    /// Show each member's copy of the head of the log. It needs no quorum
    Head,
    /// End this machine's wait, by stating what the store cannot find out for itself
    ///
    /// With no fact it changes nothing. It then shows who waits, and what waiting risks: the pending
    /// HTLCs and the nearest deadline that the hosts last knew.
    Confirm {
        #[command(subcommand)]
        fact: Option<Fact>,
    },
    /// Go on from the best log among the members that answer, whatever it lacks
    ///
    /// This is for when a missing host or disk is lost for good. By running it you also state that
    /// any missing host is powered off. If that held the only copy of a write, the write is lost.
    /// The node then refuses the store if any host remembers the write, and halts if a peer proves it.
    Override {
        /// Confirm that committed writes may be lost
        #[arg(long)]
        accept_data_loss: bool,
    },
    #[command(hide = true)]
    Member,
}

#[derive(clap::Subcommand)]
enum Fact {
    /// This machine's disk was not restored, replaced or rolled back, and the missing host is off
    ///
    /// If both are true, nothing is lost.
    DiskNotRestored,
    /// The missing host, which `picket store status` names as this one's witness, is powered off
    ///
    /// If that is true, nothing is lost.
    WitnessIsOff,
}

/// Runs the command.
pub fn run(args: Args) -> Result<()> {
    let config = MemberConfig::load(&args.config.path)?;
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let outcome = runtime.block_on(dispatch(&config, args.command));
    // A disk that hangs must not keep the process alive.
    runtime.shutdown_background();
    outcome
}

async fn dispatch(config: &MemberConfig, command: Option<Command>) -> Result<()> {
    match command {
        None => parent::run(config).await,
        Some(Command::Member) => member::run(config).await,
        Some(Command::Init) => {
            ensure!(
                config.generation == Default::default(),
                "this machine joins a cluster that has a store already; just start `picket store`"
            );
            crate::init(config.clone())?;
            println!(
                "{} founds the store once `picket store` runs on all {}.",
                config.id,
                if config.members().count() == 3 { "three" } else { "five" }
            );
            Ok(())
        }
        Some(Command::Status { json }) => status(config, json).await,
        Some(Command::Head) => heads(config).await,
        Some(Command::Confirm { fact: None }) => {
            _ = status(config, false).await;
            bail!(
                "nothing was confirmed, since you named no fact. Waiting risks the pending HTLCs, \
                 and a false word can lose whole channels; see `picket store confirm --help`"
            )
        }
        Some(Command::Confirm { fact: Some(Fact::DiskNotRestored) }) => {
            order(config, Order::DiskNotRestored).await
        }
        Some(Command::Confirm { fact: Some(Fact::WitnessIsOff) }) => {
            order(config, Order::WitnessIsOff).await
        }
        Some(Command::Override { accept_data_loss }) => {
            ensure!(
                accept_data_loss,
                "this can lose committed writes; read `picket store override --help`, \
                 then add --accept-data-loss"
            );
            order(config, Order::AcceptDataLoss).await
        }
    }
}

async fn order(config: &MemberConfig, order: Order) -> Result<()> {
    let client = Client::new(&config.tls()?);
    match mesh::order(config, &client, order).await {
        Err(Error::Refused(_, _, refusal)) => bail!("{refusal}; see `picket store status`"),
        outcome => outcome?,
    }
    println!("{}'s member goes on. Follow it with `picket store status`.", config.id);
    Ok(())
}

/// Fails unless all are healthy, so that a script can wait on it between restarts.
async fn status(config: &MemberConfig, json: bool) -> Result<()> {
    let reports = crate::reports(config, &Client::new(&config.tls()?)).await;
    let (hosts, width) = (reports.iter(), name_width(config));
    if json {
        let named: BTreeMap<_, _> = hosts.map(|(h, r)| (h.to_string(), r.as_ref().ok())).collect();
        println!("{}", serde_json::to_string_pretty(&named)?);
    } else {
        println!("{:<width$}{:<9}{:>12}{:>9}  STATE", "HOST", "VERSION", "INDEX", "SIZE");
        for (host, report) in hosts {
            let row = report.as_ref().map_or_else(|error| format!("{:32}{error}", ""), row);
            println!("{:width$}{row}", host.to_string());
        }
    }
    crate::ensure_linked(&reports)?;
    let healthy =
        reports.iter().filter(|(_, it)| it.as_ref().is_ok_and(Report::is_healthy)).count();
    ensure!(healthy == reports.len(), "{healthy} of {} members are in a quorum", reports.len());
    Ok(())
}

fn name_width(config: &MemberConfig) -> usize {
    config.members().iter().map(|id| id.to_string().len()).fold(0, usize::max) + 2
}

fn row(report: &Report) -> String {
    let Some(status) = &report.status else { return format!("{:32}{report}", "") };
    let (version, index, megabytes) = (&status.version, status.revision.0, status.size_bytes >> 20);
    format!("{version:<9}{index:>12}{megabytes:>6} MB  {report}")
}

/// Fails if no member answers.
async fn heads(config: &MemberConfig) -> Result<()> {
    ensure!(!config.is_arbiter(), "an arbiter may not read the log; run this on a host");
    let heads = join_all(config.members().iter().map(|id| head(config, id))).await;
    let width = name_width(config);
    println!("{:<width$}{:>12}  HEAD", "HOST", "INDEX");
    for (host, head) in config.members().iter().map(|id| id.to_string()).zip(&heads) {
        match head {
            Ok((index, head)) => println!("{host:width$}{index:>12}  {head}"),
            Err(error) => println!("{host:width$}{:12}  {error}", ""),
        }
    }
    ensure!(heads.iter().any(Result::is_ok), "no member gave its head");
    Ok(())
}

async fn head(config: &MemberConfig, host: MemberId) -> Result<(u64, String)> {
    let address = config.address(host, Service::StoreClient);
    let client = picket_kv::Client::new(address.clone(), config.tls()?.mutual_client);
    let read = client.call(Request::Read(HEAD.into()..format!("{HEAD}\0"), Freshness::Local));
    let answer = timeout(READ_WITHIN, read).await;
    match answer.with_context(|| format!("no answer from {address}"))?? {
        Response::Read { revision, items, .. } => {
            let head = items.first().map(|item| item.value.escape_ascii().to_string());
            Ok((revision.0, head.unwrap_or_else(|| "none: no instance has written yet".into())))
        }
        _ => match mesh::ask_report(config, &Client::new(&config.tls()?), host).await? {
            report if report.has_empty_disk() => bail!("its disk is empty"),
            report => bail!("not known yet: it is {report}"),
        },
    }
}
