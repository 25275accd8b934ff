//! `forwards`. A day can have 19 million, so they come in columns, and a row allocates nothing.

use std::fmt::Write;
use std::io;
use std::ops::Range;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use itertools::izip;

use super::money::unix_time;
use super::output::{Printer, Rows, row, timestamp};
use super::session::Session;
use crate::proto::lnrpc::{ForwardColumns, ForwardingEvent, ForwardingHistoryRequest};
use crate::short_id;

const FORWARDS_PER_PAGE: u32 = 100_000;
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
        let span = self.since..self.until.unwrap_or(Duration::MAX);
        let in_columns = !rows.is_table();
        let fetch = |index_offset| {
            let request = ForwardingHistoryRequest {
                // LND's call takes whole seconds, so it is asked for more and the rest is left out here.
                start_time: self.since.as_secs(),
                end_time: self.until.map_or(0, |until| until.as_secs() + 1),
                index_offset,
                num_max_events: FORWARDS_PER_PAGE,
                in_columns,
                peer_alias_lookup: true,
                ..Default::default()
            };
            let mut lnd = session.lnd.clone();
            tokio::spawn(async move { lnd.forwarding_history(request).boxed().await })
        };
        let (mut offset, mut next) = (0, Some(fetch(0)));
        while let Some(page) = next {
            let page = page.await??.into_inner();
            let is_full = page.last_offset_index - offset == FORWARDS_PER_PAGE;
            offset = page.last_offset_index;
            ensure!(
                offset < u32::MAX,
                "the period has over four billion forwards; ask for it in parts"
            );
            next = is_full.then(|| fetch(offset));
            print_events(&mut rows, page.forwarding_events, &span)?;
            print_columns(&mut rows, page.columns.unwrap_or_default(), &span)?;
        }
        Ok(rows.finish()?)
    }
}

fn print_events(
    rows: &mut Rows<7>,
    events: Vec<ForwardingEvent>,
    span: &Range<Duration>,
) -> io::Result<()> {
    let mut within =
        events.iter().filter(|it| span.contains(&Duration::from_nanos(it.timestamp_ns)));
    within.try_for_each(|event| {
        rows.push(row![
            timestamp(event.timestamp_ns / 1_000_000),
            short_id::format(event.chan_id_in),
            short_id::format(event.chan_id_out),
            event.amt_out_msat,
            event.fee_msat,
            event.peer_alias_in,
            event.peer_alias_out,
        ])
    })
}

fn print_columns(
    rows: &mut Rows<7>,
    page: ForwardColumns,
    span: &Range<Duration>,
) -> io::Result<()> {
    let channel = |(scid, alias)| [short_id::format(scid), alias].map(|it| rows.field(it.into()));
    let channels = Vec::from_iter(izip!(page.chan_ids, page.peer_aliases).map(channel));
    let (mut unix_ms, mut time, quote) = (0_u64, String::new(), rows.quote());
    for (elapsed_ms, from, to, amount_msat, fee_msat) in
        izip!(page.elapsed_ms, page.incoming, page.outgoing, page.amt_out_msat, page.fee_msat)
    {
        unix_ms = unix_ms.wrapping_add_signed(elapsed_ms);
        let moment = Duration::from_millis(unix_ms);
        if span.contains(&moment) {
            time.clear();
            _ = write!(
                time,
                "{quote}{}{quote}",
                humantime::format_rfc3339_millis(UNIX_EPOCH + moment)
            );
            let [[from, from_alias], [to, to_alias]] = [from, to].map(|it| &channels[it as usize]);
            let [mut amount, mut fee] = [itoa::Buffer::new(); 2];
            let (amount, fee) = (amount.format(amount_msat), fee.format(fee_msat));
            rows.push_fields([&time, from, to, amount, fee, from_alias, to_alias])?;
        }
    }
    Ok(())
}
