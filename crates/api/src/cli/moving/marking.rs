//! The steps that change the mark in LND's database. Picket's log always allows that first.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use bitcoin::hashes::{Hash, sha256};
use picket_config::Config;
use picket_import::proto::{self, Stage};
use picket_router::moving::{Phase, Progress, Refusal};
use tokio::time::sleep;

use super::{Exporter, LOOK_AGAIN_AFTER, PATIENCE, Session, status, take};
use crate::moving::{Request, Standing};

const FINISH: &str = "finish";
const UNDO: &str = "undo";
const ALREADY_FINAL: &str = "LND's mark is final, so this store has forgotten a commit. If the node \
    has ever been live, only `picket recover` is safe. If not, prove, try and commit again";
const EARLIER_COINS: &str = "If the hosts were set up anew, the wallet does not show the coins from before. \
    They are still the seed's: keep that, and get them with `picket recover wallet`";

/// What lets the exporter do `verb` to this attempt's mark, so that nobody does it by hand.
fn permit(config: &Config, verb: &str, attempt: &[u8]) -> Result<proto::Request> {
    let permit = config.seed()?.derive(&format!("import/{verb}/{}", hex::encode(attempt))).into();
    Ok(proto::Request { attempt: attempt.into(), permit, ..Default::default() })
}

#[derive(clap::Args)]
pub struct Try {
    /// Wait so long for the peers. The node goes on listening afterwards
    #[arg(long, value_name = "SECONDS", default_value_t = 30)]
    wait: u64,
    #[command(flatten)]
    exporter: Exporter,
}

impl Try {
    pub async fn run(self, session: &mut Session) -> Result<()> {
        match take(session, Request::Look).await?.progress {
            Progress { phase: Phase::Trial, .. } => {}
            Progress { phase: Phase::Proved, attempt: Some(attempt) } => {
                let hash = |verb| {
                    let permit = permit(&session.config, verb, &attempt.id)?.permit;
                    anyhow::Ok(sha256::Hash::hash(&permit).to_byte_array().into())
                };
                let request = proto::Request {
                    attempt: attempt.id.into(),
                    digest: attempt.digest.into(),
                    finish_permit_hash: hash(FINISH)?,
                    undo_permit_hash: hash(UNDO)?,
                    ..Default::default()
                };
                let receipt = unless_final(&session.config, &self.exporter, "mark", request)?;
                take(session, Request::Try(receipt)).await?;
            }
            Progress { phase, .. } => bail!(Refusal::Phase(phase)),
        }
        let began = Instant::now();
        while began.elapsed() < Duration::from_secs(self.wait) {
            let status = status(session).await?;
            if status.phase != Phase::Trial.name()
                || status.channels.iter().all(|it| it.state != "unheard")
            {
                break;
            }
            sleep(LOOK_AGAIN_AFTER).await;
        }
        Ok(())
    }
}

/// The exporter refuses another attempt's mark. But if that is final, a store that was put back
/// has forgotten the attempt, and the mark serves as well.
fn unless_final(
    config: &Config,
    exporter: &Exporter,
    verb: &str,
    request: proto::Request,
) -> Result<Vec<u8>> {
    // The exporter may have finished this very attempt, and only its answer be lost.
    let own = (verb == FINISH).then(|| request.attempt.clone());
    let receipt = exporter.receipt(config, verb, request).or_else(|error| {
        let found = exporter.receipt(config, "receipt", Default::default()).ok();
        let found = found.filter(|(_, receipt)| receipt.stage() == Stage::Final);
        if found.as_ref().is_some_and(|(_, it)| Some(&it.attempt) != own.as_ref()) {
            eprintln!("{ALREADY_FINAL}. {EARLIER_COINS}.");
        }
        found.ok_or(error)
    });
    Ok(receipt?.0)
}

pub async fn commit(session: &mut Session, exporter: &Exporter) -> Result<()> {
    let phase = take(session, Request::Look).await?.progress.phase;
    if matches!(phase, Phase::Trial | Phase::Committing) {
        // An exporter that cannot be reached must not leave the move past undoing.
        let (receipt, mark) = exporter.receipt(&session.config, "receipt", Default::default())?;
        if phase == Phase::Committing && mark.stage() == Stage::Final {
            take(session, Request::Finish(receipt)).await?;
        }
    }
    let progress = take(session, Request::Commit).await?.progress;
    if let Progress { phase: Phase::Committing, attempt: Some(attempt) } = progress {
        let request = permit(&session.config, FINISH, &attempt.id)?;
        let receipt = unless_final(&session.config, exporter, FINISH, request)?;
        take(session, Request::Finish(receipt)).await?;
    }
    let began = Instant::now();
    while status(session).await?.phase != Phase::Live.name() {
        ensure!(began.elapsed() < PATIENCE, "no host has gone live yet; see `picket status`");
        sleep(LOOK_AGAIN_AFTER).await;
    }
    eprintln!(
        "Destroy every backup and copy of LND's database: starting one can lose the channels."
    );
    Ok(())
}

pub async fn undo(session: &mut Session, exporter: &Exporter) -> Result<()> {
    let seen = take(session, Request::Look).await?.progress;
    let (bytes, mark) = exporter.receipt(&session.config, "receipt", Default::default())?;
    let Standing { progress, refuted, .. } = take(session, Request::Undo(seen, bytes)).await?;
    ensure!(mark.stage() != Stage::Final, ALREADY_FINAL);
    if mark.stage() != Stage::Unmarked {
        let request = permit(&session.config, UNDO, &mark.attempt)?;
        let (bytes, after) = exporter.receipt(&session.config, UNDO, request)?;
        ensure!(after.stage() == Stage::Unmarked, "the mark is still there; run this again");
        if progress.phase == Phase::Committing {
            take(session, Request::Undo(progress, bytes)).await?;
        }
    }
    if let Some(channel) = refuted {
        eprintln!(
            "In a trial, the peer of channel {channel} proved a database old. Never start LND on \
             that one while a newer one exists. See \"A refuted database\" in the guide to moving in."
        );
    } else {
        eprintln!("Start LND now, and give it back its reserve with `picket wallet send`.");
    }
    if seen.attempt.is_none() {
        eprintln!("{EARLIER_COINS}.");
    }
    Ok(())
}
