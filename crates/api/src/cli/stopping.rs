//! `stop` and `start`, by the rules of [`picket_log::protocol::stop`]. Each can be run again if it dies.

use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use picket_log::Receipt;
use tokio::time::sleep;
use tonic::Code;

use super::cluster::{active_of, ask, print_takeovers};
use super::outlook;
use super::output::{Printer, printable, row};
use super::receipt::{Contents, Key, ReceiptFile};
use super::session::Session;
use crate::planned_stop::OVERTAKEN;
use crate::proto::picket::start_request::With;
use crate::proto::picket::{Cluster, Empty, Host, StartRequest, StopRequest, Stopped};

const PATIENCE: Duration = Duration::from_secs(30);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(200);

#[derive(clap::Args)]
pub struct Stop {
    /// Where to write the receipt, off the hosts. Never copy it, or let a backup do so
    #[arg(long, value_name = "FILE")]
    receipt: PathBuf,
}

#[derive(clap::Args)]
#[group(required = true, multiple = false)]
pub struct Start {
    /// The file that `picket stop` wrote, which is destroyed. A copy can lose every channel
    #[arg(long, value_name = "FILE")]
    receipt: Option<PathBuf>,
    /// Start without it, which puts every channel in doubt
    #[arg(long)]
    receipt_lost: bool,
}

/// Looks at the cluster again and again, through whichever host answers.
struct Watch {
    began: Instant,
    /// Why the command is not done yet.
    obstacle: String,
}

impl Watch {
    fn new() -> Self {
        Self { began: Instant::now(), obstacle: "the active has not stopped".into() }
    }

    async fn next(&mut self, session: &mut Session) -> Result<Cluster> {
        while self.began.elapsed() < PATIENCE {
            sleep(LOOK_AGAIN_AFTER).await;
            match ask(session).await {
                Ok(cluster) => match active_of(&cluster) {
                    Err(why) if stopped(&cluster).next().is_none() => {
                        self.obstacle = why.to_string()
                    }
                    _ => return Ok(cluster),
                },
                Err(error) => self.obstacle = format!("{error:#}"),
            }
        }
        bail!("{}", printable(&self.obstacle))
    }
}

fn stopped(cluster: &Cluster) -> impl Iterator<Item = (&Host, &Stopped)> + Clone {
    cluster.hosts.iter().filter_map(|host| Some((host, host.stopped.as_ref()?)))
}

impl Stop {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let file = ReceiptFile::take(&self.receipt, &session.config)?;
        let (kept, cluster) = (file.read()?, ask(&mut session).await?);
        ensure!(
            kept.as_ref().is_none_or(|kept| matches!(kept.key, Key::Receipt { .. })),
            "that file is left from a `picket start`; run that again first"
        );
        let (held, next) = match stopped(&cluster).next() {
            None => (request_stop(&mut session, &file, kept).await?, outlook::shutdown(&cluster)),
            Some((_, stop)) => {
                let kept = kept.filter(|kept| kept.key.stop().to_string() == stop.id);
                (
                    kept.context("the cluster is already stopped, with another receipt")?,
                    outlook::shutdown_if_stopped(&cluster),
                )
            }
        };
        let stop = await_stop(&mut session, &file, &held).await?;
        eprintln!(
            "The cluster is stopped, and {next}. It does not watch the chain \
             until you run `picket start --receipt {}`. Never copy that file. {}.",
            file.path.display(),
            stop.risks()
        );
        let row = row![held.epoch, stop.block_height, stop.deadline, stop.closing_channels];
        printer.print(["epoch", "block_height", "deadline", "closing_channels"], [row])
    }
}

/// The receipt is on the disk before any host hears of it.
async fn request_stop(
    session: &mut Session,
    file: &ReceiptFile,
    kept: Option<Contents>,
) -> Result<Contents> {
    let held = match kept {
        Some(kept) => kept,
        None => {
            let active = session.operator.get_epoch(Empty {}).await?.into_inner();
            let new = Contents {
                cluster: session.config.cluster.id.clone(),
                epoch: active.epoch,
                holder: active.holder,
                key: Key::Receipt { receipt: Receipt(rand::random()) },
            };
            file.create(&new)?;
            new
        }
    };
    let request = StopRequest { holder: held.holder.clone(), stop: held.key.stop().to_string() };
    // The answer may be lost though the stop goes ahead, so only a refusal is final.
    if let Err(status) = session.operator.stop(request).await
        && matches!(status.code(), Code::FailedPrecondition | Code::Unimplemented)
    {
        file.delete()?;
        return Err(status.into());
    }
    Ok(held)
}

async fn await_stop(session: &mut Session, file: &ReceiptFile, held: &Contents) -> Result<Stopped> {
    let (mut watch, id) = (Watch::new(), held.key.stop().to_string());
    loop {
        let cluster = watch.next(session).await;
        let cluster =
            cluster.map_err(|why| anyhow!("{why}. Keep the receipt, and run this again"))?;
        match stopped(&cluster).find(|(_, stop)| stop.id == id) {
            Some((_, stop)) if stop.confirmed => return Ok(stop.clone()),
            Some(_) => {
                watch.obstacle = "the cluster is stopped, but the store has not confirmed that it \
                                  lost nothing, so `picket start` may put every channel in doubt"
                    .into();
            }
            None if active_of(&cluster).is_ok_and(|active| active.epoch != held.epoch) => {
                file.delete()?;
                bail!(OVERTAKEN);
            }
            None => {}
        }
    }
}

impl Start {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let open = |path: PathBuf| {
            let file = ReceiptFile::take(&path, &session.config)?;
            let held = file.read()?.with_context(|| {
                format!(
                    "there is no {}; see `picket status`, and `picket start --help`",
                    path.display()
                )
            })?;
            file.sync().map(|()| (file, held))
        };
        let mut kept = self.receipt.map(open).transpose()?;
        let (mut watch, mut turn) = (Watch::new(), 0);
        let cluster = loop {
            let cluster = watch.next(&mut session).await;
            let cluster = cluster
                .map_err(|why| anyhow!("{why}. The start is not finished; run this again"))?;
            if active_of(&cluster).is_ok() {
                break cluster;
            }
            let (host, stop) = stopped(&cluster).cycle().nth(turn).expect("it runs or is stopped");
            turn += 1;
            let with = match kept.as_ref().map(|(_, held)| held.key) {
                Some(key) if key.stop().to_string() != stop.id => bail!(
                    "that receipt is from another stop, or was changed. Use the latest one, as it \
                     was written. If this is it, the hosts' disks are old: see \"Put the newest \
                     data back\" in the runbooks"
                ),
                Some(Key::Receipt { receipt }) => With::Receipt(receipt.to_string()),
                Some(Key::Ticket { ticket, .. }) => With::Ticket(ticket.to_string()),
                None => With::LostStop(stop.id.clone()),
            };
            let request = StartRequest { with: Some(with), seen_ms: stop.seen_ms };
            match (take_step(&session, host, request).await, &mut kept) {
                (Ok(Some(ticket)), Some((file, held))) => {
                    *held = file.trade(held, ticket.parse()?)?
                }
                (Ok(_), _) => {}
                (Err(error), _) => watch.obstacle = format!("{}: {error:#}", host.name),
            }
        };
        if let Some((file, held)) = kept {
            file.delete()?;
            ensure!(
                matches!(held.key, Key::Ticket { .. }),
                "the cluster runs without that receipt, which is void and now deleted. If the stop \
                 succeeded and nobody has started it, its disks are old: see \"Put the newest data \
                 back\" in the runbooks"
            );
        } else {
            ensure!(turn > 0, "the cluster is not stopped");
        }
        let started = cluster.takeovers.into_iter().rfind(|takeover| takeover.cause == "stop");
        if started.as_ref().is_some_and(|takeover| takeover.in_doubt) {
            eprintln!("Every channel is in doubt until its peer reconnects: see the runbooks.");
        }
        print_takeovers(printer, started.as_slice())
    }
}

async fn take_step(like: &Session, host: &Host, request: StartRequest) -> Result<Option<String>> {
    let mut session = like.with(host.name.parse().map_err(anyhow::Error::msg)?).await?;
    let started = session.operator.start(request).await;
    Ok(started.map_err(|status| anyhow!("{}", status.message()))?.into_inner().ticket)
}
