//! `picket import`. Each step can be run again if it dies.

mod exporter;
mod marking;
mod reading;

use std::time::{Duration, Instant};

use anyhow::Result;
use itertools::Itertools;
use tokio::time::sleep;
use tonic::{Response, Status};

use self::exporter::Exporter;
use super::output::{Printer, printable, row};
use super::paying::is_cut_off;
use super::session::Session;
use crate::access::Access;
use crate::moving::{Request, Standing};
use crate::proto::picket::{Empty, ImportStatus};

/// How long a call is repeated while no instance is active.
const PATIENCE: Duration = Duration::from_secs(60);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
pub struct Import {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Write LND's keys to this host's imported.keys, which you then copy to the other two
    Keys(Exporter),
    /// Take in the channels' old HTLCs and the paid hashes. LND may be running
    History(Exporter),
    /// Read the stopped LND and prove every channel. LND can still be started, after `undo`
    Prove(reading::Prove),
    /// Mark LND's database so that LND cannot start, and hear what the peers say of the channels
    Try(marking::Try),
    /// Make the mark final and go live. LND can never run again
    Commit(Exporter),
    /// Void the import, and then remove the mark so that LND can start
    Undo(Exporter),
    /// Show how far the move has come
    Status {
        /// List the channels
        #[arg(long)]
        channels: bool,
    },
}

impl Import {
    pub fn access(&self) -> Access {
        if matches!(self.step, Step::Status { .. }) { Access::Read } else { Access::Admin }
    }

    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let session = &mut session;
        match self.step {
            Step::Keys(exporter) => return reading::keys(session, &exporter, printer).await,
            Step::History(exporter) => reading::history(session, &exporter).await?,
            Step::Prove(prove) => prove.run(session).await?,
            Step::Try(trial) => trial.run(session).await?,
            Step::Commit(exporter) => marking::commit(session, &exporter).await?,
            Step::Undo(exporter) => marking::undo(session, &exporter).await?,
            Step::Status { channels: true } => return list(status(session).await?, printer),
            Step::Status { channels: false } => {}
        }
        summarize(status(session).await?, printer)
    }
}

fn list(status: ImportStatus, printer: Printer) -> Result<()> {
    let rows = status.channels.into_iter();
    printer.print(
        ["channel_point", "peer", "local_msat", "state", "reason"],
        rows.map(|it| row![it.channel_point, it.peer, it.local_msat, it.state, it.reason]),
    )
}

fn summarize(status: ImportStatus, printer: Printer) -> Result<()> {
    let ImportStatus { phase, advice, revoked_states, payments, channels } = status;
    let states = channels.iter().map(|it| &it.state).sorted().dedup_with_count();
    let states = states.map(|(count, state)| format!("{count} {state}")).join(", ");
    let local_sat = channels.iter().map(|it| it.local_msat).sum::<u64>() / 1000;
    eprintln!("{}", printable(&format!("The move is {phase}: {advice}.")));
    printer.print(
        ["phase", "channels", "local_sat", "revoked_states", "payments", "states"],
        [row![phase, channels.len(), local_sat, revoked_states, payments, states]],
    )
}

async fn status(session: &mut Session) -> Result<ImportStatus> {
    patiently(async || session.operator.get_import(Empty {}).await).await
}

/// Returns once the step has committed.
async fn take(session: &mut Session, request: Request) -> Result<Standing> {
    let step = request.wrap();
    let answer = patiently(async || session.operator.import(step.clone()).await).await?;
    Ok(postcard::from_bytes(&answer.opaque)?)
}

async fn patiently<T>(mut call: impl AsyncFnMut() -> Result<Response<T>, Status>) -> Result<T> {
    let began = Instant::now();
    loop {
        match call().await {
            Err(status) if is_cut_off(&status) && began.elapsed() < PATIENCE => {}
            answer => return Ok(answer?.into_inner()),
        }
        sleep(LOOK_AGAIN_AFTER).await;
    }
}
