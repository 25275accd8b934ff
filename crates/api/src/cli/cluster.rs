//! `status`, `history` and `handover`.

use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use picket_config::HostId;
use tonic::Code;

use super::output::{Printer, printable, row, timestamp};
use super::session::Session;
use crate::proto::picket::{Cluster, Empty, HandoverRequest, Host, Takeover};

const HANDOVER_WITHIN: Duration = Duration::from_secs(15);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct Handover {
    /// The standby that should take over (1, 2 or 3)
    #[arg(long, value_name = "HOST")]
    to: Option<HostId>,
}

pub async fn status(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let cluster = ask(&mut session).await?;
    let row = |host: &Host| {
        let known = Some(host).filter(|host| !host.version.is_empty());
        let alerts = host.activity.iter().flat_map(|activity| activity.alerts.clone());
        let notes = [host.reason.clone()].into_iter().chain(alerts).filter(|note| !note.is_empty());
        row![
            host.name,
            host.address,
            host.role,
            known.map(|host| host.epoch),
            known.map(|host| host.lag_batches),
            known.map(|host| host.quorum),
            known.map(|host| host.eligible),
            host.store,
            known.map(|host| &host.version),
            notes.collect::<Vec<_>>().join("; "),
        ]
    };
    let columns = [
        "host", "address", "role", "epoch", "lag", "quorum", "reach", "store", "version", "reason",
    ];
    printer.print(columns, cluster.hosts.iter().map(row))?;
    active_of(&cluster).map(drop)
}

pub async fn history(mut session: Session, printer: Printer<'_>) -> Result<()> {
    print_takeovers(printer, &ask(&mut session).await?.takeovers)
}

impl Handover {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let epoch = session.operator.get_epoch(Empty {}).await?.into_inner().epoch;
        let request = HandoverRequest { epoch, to: self.to.map(|to| to.to_string()) };
        // The active may exit before its answer leaves, so only a refusal is final.
        if let Err(status) = session.operator.handover(request).await
            && matches!(status.code(), Code::FailedPrecondition | Code::Unauthenticated)
        {
            return Err(status.into());
        }

        let started = Instant::now();
        loop {
            match ask(&mut session).await {
                Ok(cluster) if active_of(&cluster).is_ok_and(|active| active.epoch > epoch) => {
                    let later = cluster.takeovers.partition_point(|past| past.epoch <= epoch);
                    if later < cluster.takeovers.len() {
                        return print_takeovers(printer, &cluster.takeovers[later..]);
                    }
                }
                Ok(_) => {}
                Err(_) => session = session.reopen().await?,
            }
            ensure!(
                started.elapsed() < HANDOVER_WITHIN,
                "no other instance has taken over after {HANDOVER_WITHIN:?}; see `picket status`"
            );
            tokio::time::sleep(LOOK_AGAIN_AFTER).await;
        }
    }
}

async fn ask(session: &mut Session) -> Result<Cluster> {
    Ok(session.operator.status(Empty {}).await?.into_inner())
}

fn active_of(cluster: &Cluster) -> Result<&Host> {
    let active = cluster.hosts.iter().filter(|host| host.role == "active");
    active.max_by_key(|host| host.epoch).with_context(|| {
        let offline = |host: &&Host| !host.version.is_empty() && !host.reason.is_empty();
        let reason = cluster.hosts.iter().find(offline).map(|host| format!(": {}", host.reason));
        format!("no instance is active{}", printable(&reason.unwrap_or_default()))
    })
}

fn print_takeovers(printer: Printer<'_>, takeovers: &[Takeover]) -> Result<()> {
    let row = |t: &Takeover| row![t.epoch, timestamp(t.at_unix_ms), t.host, t.cause, t.outage_ms];
    printer.print(["epoch", "time", "host", "cause", "outage_ms"], takeovers.iter().map(row))
}
