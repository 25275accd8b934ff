//! `forwards`. A day can have 19 million, so several pages are fetched and laid out at once.

use std::time::Duration;

use anyhow::{Result, bail, ensure};
use futures_util::{FutureExt, StreamExt, stream};
use serde_json::Value;

use super::money::unix_time;
use super::output::{Printer, timestamp};
use super::session::Session;
use crate::proto::lnrpc::{ForwardingEvent, ForwardingHistoryRequest};
use crate::short_id;

const FORWARDS_PER_PAGE: usize = 50_000;
pub const PAGES_AT_ONCE: usize = 8;
const COLUMNS: [&str; 7] =
    ["time", "from", "to", "amount_msat", "fee_msat", "from_alias", "to_alias"];

#[derive(clap::Args)]
pub struct Forwards {
    /// From this UTC date or time (2026-01-31, 2026-01-31T12:00:00), or this long ago (7d)
    #[arg(long, value_name = "WHEN", value_parser = unix_time, default_value = "1d")]
    since: Duration,
    /// Up to, and not including, this moment
    #[arg(long, value_name = "WHEN", value_parser = unix_time)]
    until: Option<Duration>,
}

impl Forwards {
    pub async fn run(self, session: Session, printer: Printer<'_>) -> Result<()> {
        ensure!(self.until.is_none_or(|until| until > self.since), "--until must be after --since");
        let mut rows = printer.begin(COLUMNS)?;
        let layout = rows.layout;
        let fetch = |index_offset| {
            let request = ForwardingHistoryRequest {
                // LND's call takes whole seconds, so it is asked for more and the rest is left out here.
                start_time: self.since.as_secs(),
                end_time: self.until.map_or(0, |until| until.as_secs() + 1),
                index_offset,
                num_max_events: FORWARDS_PER_PAGE as u32,
                peer_alias_lookup: true,
                ..Default::default()
            };
            let (mut lnd, span) =
                (session.lnd.clone(), self.since..self.until.unwrap_or(Duration::MAX));
            tokio::spawn(async move {
                let page = lnd.forwarding_history(request).boxed().await?;
                let events = page.into_inner().forwarding_events.into_iter();
                let is_last = events.len() < FORWARDS_PER_PAGE;
                let within =
                    events.filter(|it| span.contains(&Duration::from_nanos(it.timestamp_ns)));
                anyhow::Ok((layout.prepare(within.map(row)), is_last))
            })
        };
        let later = stream::iter(
            (0..u32::MAX - FORWARDS_PER_PAGE as u32).step_by(FORWARDS_PER_PAGE).skip(1),
        );
        let mut pages = stream::once(fetch(0)).chain(later.map(fetch).buffered(PAGES_AT_ONCE));
        while let Some(page) = pages.next().await {
            let (batch, is_last) = page??;
            rows.append(batch)?;
            if is_last {
                return Ok(rows.finish()?);
            }
        }
        bail!("the period has over four billion forwards; ask for it in parts")
    }
}

fn row(event: ForwardingEvent) -> [Value; 7] {
    [
        timestamp(event.timestamp_ns / 1_000_000).into(),
        short_id::format(event.chan_id_in).into(),
        short_id::format(event.chan_id_out).into(),
        event.amt_out_msat.into(),
        event.fee_msat.into(),
        event.peer_alias_in.into(),
        event.peer_alias_out.into(),
    ]
}
