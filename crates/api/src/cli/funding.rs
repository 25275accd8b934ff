//! `open --psbt`, `open --skip-absent` and `fund`.

use std::fs::File;
use std::io::{Read, Write};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};

use super::output::{Printer, row};
use super::paying::is_cut_off;
use super::session::Session;
use crate::funding::unarmor;
use crate::proto::lnrpc::funding_transition_msg::Trigger;
use crate::proto::lnrpc::{FundingShimCancel, FundingTransitionMsg};
use crate::proto::picket::{FundRequest, OpenManyRequest, ProposeRequest};

/// More than any request may hold, even in hex.
const MAX_FILE_BYTES: u64 = 16 << 20;

#[derive(clap::Args)]
pub struct Fund {
    /// The signed PSBT or transaction: binary, base64 or hex
    #[arg(required_unless_present = "cancel")]
    file: Option<PathBuf>,
    /// Only check it. It need not be signed yet
    #[arg(long, conflicts_with = "no_publish")]
    check: bool,
    /// Get the peers' commitments, and leave the broadcast to you
    #[arg(long)]
    no_publish: bool,
    /// Give up an opening that waits for its transaction instead
    #[arg(long, value_name = "PENDING_ID", conflicts_with_all = ["file", "check", "no_publish"])]
    cancel: Option<String>,
}

impl Fund {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let Self { file, check, no_publish, cancel } = self;
        let Some(file) = file else {
            let pending_chan_id = hex::decode(cancel.as_deref().unwrap_or_default())
                .context("a pending id has 64 hex digits")?;
            let trigger = Some(Trigger::ShimCancel(FundingShimCancel { pending_chan_id }));
            session.lnd.funding_state_step(FundingTransitionMsg { trigger }).await?;
            return printer.print(["pending_id", "stage"], [row![cancel, "cancelled"]]);
        };
        let mut saved = Vec::new();
        File::open(&file)
            .and_then(|it| it.take(MAX_FILE_BYTES).read_to_end(&mut saved))
            .with_context(|| format!("cannot read {}", file.display()))?;
        ensure!((saved.len() as u64) < MAX_FILE_BYTES, "{} is too large", file.display());
        let request = FundRequest { transaction: unarmor(saved), check, no_publish };
        let opened = match session.operator.fund_channels(request).await {
            Err(status) if is_cut_off(&status) => bail!(
                "cannot tell ({}). Do not broadcast the transaction. Run this command again, which \
                 is safe, to learn how it went",
                status.message()
            ),
            answer => answer?.into_inner().opened,
        };
        let stage = match (check, no_publish) {
            (true, _) => "checked; do not broadcast",
            (_, true) => "ready for broadcast",
            _ => "opening",
        };
        let rows = opened.iter().map(|it| row![it.channel_point, stage]);
        printer.print(["channel_point", "stage"], rows)
    }
}

pub async fn propose(
    mut session: Session,
    printer: Printer<'_>,
    request: ProposeRequest,
    path: &Path,
) -> Result<()> {
    let failed = || format!("cannot create {}", path.display());
    let mut file = File::create_new(path).with_context(failed)?;
    let proposed = session.operator.propose_channels(request.clone()).await;
    let proposed = proposed.inspect_err(|_| drop(std::fs::remove_file(path)))?.into_inner();
    file.write_all(&proposed.psbt).with_context(failed)?;
    let rows = request.channels.iter().zip(proposed.channels).map(|(asked, it)| {
        let given = |text| it.left_out.is_none().then_some(text);
        let (address, id) = (given(it.address), given(hex::encode(it.pending_id)));
        row![address, asked.capacity_sat, asked.peer, id, it.left_out]
    });
    printer.print(["address", "amount_sat", "peer", "pending_id", "left_out"], rows)
}

pub async fn open_present(
    mut session: Session,
    printer: Printer<'_>,
    request: OpenManyRequest,
) -> Result<()> {
    let opened = session.spend(request.clone(), async |to, it| to.open_present(it).await).await?;
    let rows = request.channels.iter().zip(opened.channels);
    let rows = rows.map(|(asked, it)| row![it.channel_point, asked.peer, it.left_out]);
    printer.print(["channel_point", "peer", "left_out"], rows)
}
