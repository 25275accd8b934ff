//! `forwards`. A day can have 19 million, so they come in columns, and a row allocates nothing.

use std::collections::{HashMap, VecDeque};
use std::io;
use std::ops::Range;
use std::rc::Rc;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures_util::FutureExt;
use itertools::izip;

use super::money::unix_time;
use super::output::{Printer, Rows, row, timestamp};
use super::session::Session;
use crate::proto::lnrpc::{ForwardColumns, ForwardingEvent, ForwardingHistoryRequest};
use crate::short_id;

const FORWARDS_PER_PAGE: u32 = 100_000;
/// The node reads two at a time, while a third is on its way.
const PAGES_AHEAD: usize = 3;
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
        let (mut pages, mut texts) = (VecDeque::from([(0, fetch(0))]), Texts::default());
        let mut offsets = (FORWARDS_PER_PAGE..u32::MAX).step_by(FORWARDS_PER_PAGE as usize);
        while let Some((offset, page)) = pages.pop_front() {
            let page = page.await??.into_inner();
            ensure!(
                page.last_offset_index < u32::MAX,
                "the period has over four billion forwards; ask for it in parts"
            );
            if page.last_offset_index - offset == FORWARDS_PER_PAGE {
                let ahead = offsets.by_ref().take(PAGES_AHEAD - pages.len());
                pages.extend(ahead.map(|offset| (offset, fetch(offset))));
            } else {
                pages.clear();
            }
            print_events(&mut rows, page.forwarding_events, &span)?;
            print_columns(&mut rows, page.columns.unwrap_or_default(), &span, &mut texts)?;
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

/// What many rows share.
#[derive(Default)]
struct Texts {
    /// The fields of a short id and its alias.
    channels: HashMap<(u64, String), Rc<[String; 2]>>,
    /// The latest time, and its second.
    time: (String, Option<u64>),
}

impl Texts {
    fn time(&mut self, unix_ms: u64, quote: &str) -> &str {
        let (text, unix_s) = &mut self.time;
        if unix_s.replace(unix_ms / 1_000) != *unix_s {
            *text = format!("{quote}{}{quote}", timestamp(unix_ms));
        }
        text.truncate(text.len() - "000Z".len() - quote.len());
        text.extend([100, 10, 1].map(|place| char::from(b'0' + (unix_ms / place % 10) as u8)));
        text.extend(["Z", quote]);
        text
    }
}

fn print_columns(
    rows: &mut Rows<7>,
    page: ForwardColumns,
    span: &Range<Duration>,
    texts: &mut Texts,
) -> io::Result<()> {
    let fields = |(scid, alias): &(u64, String)| {
        Rc::new([short_id::format(*scid), alias.clone()].map(|it| rows.field(it.into())))
    };
    let channel = |key| texts.channels.entry(key).or_insert_with_key(fields).clone();
    let channels = Vec::from_iter(izip!(page.chan_ids, page.peer_aliases).map(channel));
    let (mut unix_ms, quote) = (0_u64, rows.quote());
    for (elapsed_ms, from, to, amount_msat, fee_msat) in
        izip!(page.elapsed_ms, page.incoming, page.outgoing, page.amt_out_msat, page.fee_msat)
    {
        unix_ms = unix_ms.wrapping_add_signed(elapsed_ms);
        let moment = Duration::from_millis(unix_ms);
        if span.contains(&moment) {
            let time = texts.time(unix_ms, quote);
            let [[from, from_alias], [to, to_alias]] = [from, to].map(|it| &*channels[it as usize]);
            let [mut amount, mut fee] = [itoa::Buffer::new(); 2];
            let (amount, fee) = (amount.format(amount_msat), fee.format(fee_msat));
            rows.push_fields([time, from, to, amount, fee, from_alias, to_alias])?;
        }
    }
    Ok(())
}
