//! `splice` and `channels --splices`.

use anyhow::Result;

use super::channels::open_channels;
use super::output::{Printer, row};
use super::session::Session;
use crate::proto::lnrpc::{Channel, PendingSplice};
use crate::proto::picket::{SpliceRequest, Spliced};
use crate::short_id;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("what").required(true).multiple(true))]
pub struct Splice {
    /// A short channel id (103x1x0) or a channel point (TXID:0)
    channel: String,
    /// Add this much from the wallet, which pays the fee on top
    #[arg(long = "in", value_name = "SAT", group = "what", conflicts_with_all = ["out", "to"])]
    added: Option<u64>,
    /// Take this much out of our balance, which pays the fee on top
    #[arg(long, value_name = "SAT", group = "what")]
    out: Option<u64>,
    /// Pay it to this address instead of the wallet
    #[arg(long, value_name = "ADDRESS", requires = "out")]
    to: Option<String>,
    /// Pay this fee rate instead of the estimate. With no amount, raise the pending splice to it
    #[arg(long, value_name = "SAT_PER_VB", group = "what")]
    fee_rate: Option<f64>,
}

impl Splice {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let Self { channel, added: in_sat, out: out_sat, to: address, fee_rate: sat_per_vb } = self;
        let request =
            SpliceRequest { channel: channel.clone(), in_sat, out_sat, address, sat_per_vb };
        let listed = "`picket channels --splices` or `picket transactions` lists the splice";
        let Spliced { txid, stage } =
            session.spend_as(listed, request, async |to, it| to.splice(it).await).await?;
        printer.print(["channel", "stage", "txid"], [row![channel, stage, txid]])
    }
}

/// That of the version which counts.
pub fn stage(channel: &Channel) -> Option<&str> {
    channel.pending_splices.iter().map(|it| &*it.stage).rfind(|stage| *stage != "replaced")
}

pub async fn list(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let channels = open_channels(&mut session).await?;
    let row = |(channel, it): (&Channel, &PendingSplice)| {
        row![
            short_id::format(channel.chan_id),
            it.stage,
            if it.initiator { "us" } else { "peer" },
            it.change_sat,
            it.capacity,
            it.sat_per_kw.map(|rate| f64::from(rate) / 250.0),
            it.txid
        ]
    };
    let all = channels.iter().flat_map(|of| of.pending_splices.iter().map(move |it| (of, it)));
    let columns = ["channel", "stage", "by", "change_sat", "capacity_sat", "sat_per_vb", "txid"];
    printer.print(columns, all.map(row))
}
