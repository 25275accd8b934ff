//! `balance`, `export`, `transactions`, `coins`, `actions` and `failures`.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Result, ensure};

use super::money::unix_time;
use super::output::{Printer, row, timestamp};
use super::session::Session;
use crate::proto::lnrpc::{GetTransactionsRequest, Transaction};
use crate::proto::picket::*;
use crate::short_id;

#[derive(clap::Args)]
pub struct Span {
    /// From this UTC date or time (2026-01-31, 2026-01-31T12:00:00), or this long ago (7d)
    #[arg(long, value_name = "WHEN", value_parser = unix_time)]
    since: Option<Duration>,
    /// Up to, and not including, this moment
    #[arg(long, value_name = "WHEN", value_parser = unix_time)]
    until: Option<Duration>,
}

#[derive(clap::Args)]
pub struct Export {
    #[command(flatten)]
    span: Span,
    /// Print one total for each kind of line
    #[arg(long)]
    summary: bool,
}

#[derive(clap::Args)]
pub struct WriteOff {
    /// Declare that no copy of the lost segments is to be had
    #[arg(long, required = true)]
    accept_data_loss: bool,
}

#[derive(clap::Args)]
pub struct BookDeposit {
    /// The sum of the deposits that the export lacks, in millisatoshis
    amount_msat: u64,
}

#[derive(clap::Args)]
pub struct Actions {
    #[command(flatten)]
    span: Span,
    /// Only those made with a token of this kind or id
    #[arg(long)]
    token: Option<String>,
    /// Only this call, such as Withdraw or UpdateChannelPolicy
    #[arg(long)]
    call: Option<String>,
    /// Show the newest so many
    #[arg(long, default_value_t = 1000)]
    limit: u32,
}

#[derive(clap::Args)]
pub struct Failures {
    #[command(flatten)]
    span: Span,
    /// Only those that came in on this channel
    #[arg(long, value_name = "CHANNEL", value_parser = scid)]
    from: Option<u64>,
    /// Only those that were to leave on this channel
    #[arg(long, value_name = "CHANNEL", value_parser = scid)]
    to: Option<u64>,
    /// Only for these reasons, such as no-balance or downstream. `ours` is all that this node refused
    #[arg(long, value_delimiter = ',')]
    reason: Vec<String>,
    /// Add them up by reason and limit, with the most fees missed first
    #[arg(long, value_name = "BY", num_args = 0..=1, default_missing_value = "limit")]
    summary: Option<By>,
    /// Show the newest so many
    #[arg(long, default_value_t = 1000, conflicts_with = "summary")]
    limit: u32,
}

#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum By {
    /// Over all channels
    Limit,
    /// The outgoing channel
    To,
    /// The incoming channel
    From,
    /// Both
    Pair,
}

fn scid(text: &str) -> Result<u64, &'static str> {
    short_id::parse(text).ok_or("expected a short channel id, such as 103x1x0")
}

impl Span {
    fn period(&self) -> Result<Period> {
        let since = self.since.unwrap_or_default();
        ensure!(self.until.is_none_or(|until| until > since), "--until must be after --since");
        let ms = |time: Duration| time.as_millis() as u64;
        Ok(Period { since_unix_ms: ms(since), until_unix_ms: self.until.map(ms) })
    }
}

impl Statement {
    fn owned_msat(&self) -> i64 {
        self.wallet_msat + self.channels_msat + self.unswept_msat + self.in_transit_msat
    }

    fn check(&self) -> Result<()> {
        let (books, owned) = (self.books_msat, self.owned_msat());
        ensure!(
            books == owned,
            "the books add up to {books} msat, but the wallet and the channels hold {owned}; \
             this is a fault in Picket, so please report it with `picket export --json`"
        );
        Ok(())
    }
}

pub async fn balance(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let no_lines = Period { since_unix_ms: u64::MAX, until_unix_ms: None };
    let now = session.books.export(no_lines).await?.into_inner();
    let columns = [
        "wallet_msat",
        "channels_msat",
        "unswept_msat",
        "in_transit_msat",
        "balance_msat",
        "books_msat",
    ];
    let row = row![
        now.wallet_msat,
        now.channels_msat,
        now.unswept_msat,
        now.in_transit_msat,
        now.owned_msat(),
        now.books_msat
    ];
    printer.print(columns, [row])?;
    now.check()
}

impl Export {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let statement = session.books.export(self.span.period()?).await?.into_inner();
        let mut balance_msat = statement.before_msat;
        if self.summary {
            let mut kinds = BTreeMap::<&str, (u64, i64, i64)>::new();
            for line in &statement.lines {
                let sum = kinds.entry(&line.kind).or_default();
                *sum = (sum.0 + 1, sum.1 + line.change_msat, sum.2 + line.moved_msat);
            }
            let last = kinds.keys().next_back().copied();
            let rows = kinds.into_iter().map(|(kind, (lines, change_msat, moved_msat))| {
                balance_msat += change_msat;
                // The node never owned the sum of only some kinds.
                let at_the_end = (Some(kind) == last).then_some(balance_msat);
                row![kind, lines, change_msat, moved_msat, at_the_end]
            });
            printer.print(["kind", "lines", "change_msat", "moved_msat", "balance_msat"], rows)?;
        } else {
            let rows = statement.lines.iter().map(|line| {
                balance_msat += line.change_msat;
                let (channel, note) = (
                    line.channel.map(short_id::format),
                    Some(&line.note).filter(|it| !it.is_empty()),
                );
                row![
                    timestamp(line.unix_ms),
                    line.kind,
                    line.change_msat,
                    line.moved_msat,
                    balance_msat,
                    channel,
                    line.reference,
                    note
                ]
            });
            let columns = [
                "time",
                "kind",
                "change_msat",
                "moved_msat",
                "balance_msat",
                "channel",
                "reference",
                "note",
            ];
            printer.print(columns, rows)?;
        }
        statement.check()
    }
}

/// More than a block can hold.
const TRANSACTIONS_AT_ONCE: u32 = 20_000;

/// Cuts a full `page` back to whole blocks, and asks for the rest. An offset would shift as transactions confirm.
fn next_page(
    request: GetTransactionsRequest,
    page: &mut Vec<Transaction>,
) -> Option<GetTransactionsRequest> {
    let is_full = page.len() == request.max_transactions as usize;
    let newest = page.first().filter(|_| is_full)?.block_height;
    page.retain(|tx| tx.block_height != newest);
    // The unconfirmed ones have height 0, and come last.
    Some(match newest {
        0 => {
            let start_height = page.first().map_or(request.start_height, |tx| tx.block_height + 1);
            GetTransactionsRequest { start_height, ..Default::default() }
        }
        start_height => GetTransactionsRequest { start_height, ..request },
    })
}

pub async fn transactions(span: Span, mut session: Session, printer: Printer<'_>) -> Result<()> {
    let Period { since_unix_ms, until_unix_ms } = span.period()?;
    let unix_ms = |tx: &Transaction| tx.time_stamp as u64 * 1000;
    let period = since_unix_ms..until_unix_ms.unwrap_or(u64::MAX);
    let row = |tx: &Transaction| {
        let block = (tx.num_confirmations > 0).then(|| (timestamp(unix_ms(tx)), tx.block_height));
        let ((time, height), fee) = (block.unzip(), Some(tx.total_fees).filter(|fee| *fee > 0));
        // An earlier release gives the kind only as the label.
        let kind = if tx.kind.is_empty() { &tx.label } else { &tx.kind };
        let label = Some(&tx.label).filter(|label| *label != kind);
        row![time, height, kind, tx.amount, fee, tx.tx_hash, label]
    };
    let first =
        GetTransactionsRequest { max_transactions: TRANSACTIONS_AT_ONCE, ..Default::default() };
    let (mut rows, mut next) = (Vec::new(), Some(first));
    while let Some(request) = next {
        let mut page =
            session.lnd.get_transactions(request.clone()).await?.into_inner().transactions;
        next = next_page(request, &mut page);
        rows.extend(page.iter().rev().filter(|tx| period.contains(&unix_ms(tx))).map(row));
    }
    printer.print(["time", "height", "kind", "amount_sat", "fee_sat", "txid", "label"], rows)
}

pub async fn write_off(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let done = session.books.write_off_history(WriteOffRequest {}).await?.into_inner();
    for segment in &done.unverified_segments {
        eprintln!(
            "Warning: segment {segment} is kept unverified, since its hash is lost too. Compare its \
             file with a backup, or its period with your exported reports."
        );
    }
    let segments = Vec::from_iter(done.segments.iter().map(u64::to_string)).join(" ");
    printer.print(
        ["segments", "change_msat", "files"],
        [row![segments, done.change_msat, done.files.join(" ")]],
    )
}

impl BookDeposit {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        session.books.book_deposit(MissedDeposit { amount_msat: self.amount_msat }).await?;
        balance(session, printer).await
    }
}

pub async fn coins(mut session: Session, printer: Printer<'_>) -> Result<()> {
    let coins = session.books.list_coins(CoinQuery {}).await?.into_inner().coins.into_iter();
    let rows =
        coins.map(|it| row![it.outpoint, it.amount_sat, it.confirmations, it.reserved, it.address]);
    printer.print(["outpoint", "amount_sat", "confirmations", "reserved", "address"], rows)
}

impl Actions {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let Self { span, token, call, limit } = self;
        let query = ActionQuery { period: Some(span.period()?), limit, token, call };
        let actions = session.books.list_actions(query).await?.into_inner().actions;
        let rows = actions.into_iter().map(|action| {
            let outcome = match (action.answered, &action.error) {
                (false, _) => "unknown",
                (true, None) => "ok",
                (true, Some(_)) => "error",
            };
            row![
                timestamp(action.unix_ms),
                action.token,
                action.call,
                outcome,
                action.request,
                action.error
            ]
        });
        printer.print(["time", "token", "call", "outcome", "request", "error"], rows)
    }
}

impl Failures {
    pub async fn run(self, mut session: Session, printer: Printer<'_>) -> Result<()> {
        let Self { span, from, to, reason: reasons, summary, limit } = self;
        let [by_from, by_to] =
            [By::From, By::To].map(|side| summary.is_some_and(|by| by == side || by == By::Pair));
        let query = FailureQuery {
            period: Some(span.period()?),
            limit,
            from,
            to,
            reasons,
            by_from,
            by_to,
            by_limit: summary.is_some(),
        };
        let list = session.books.list_failures(query).await?.into_inner();
        if let Some(unix_ms) = list.kept_since_unix_ms {
            eprintln!("failures before {} are no longer kept", timestamp(unix_ms));
        }
        let rows = list.rows.into_iter();
        let channels =
            |it: &FailedForwards| [it.from, it.to].map(|scid| scid.map(short_id::format));
        if summary.is_some() {
            let rows = rows.map(|it| {
                let ([from, to], [first, last]) =
                    (channels(&it), [it.first_unix_ms, it.last_unix_ms].map(timestamp));
                row![
                    from,
                    to,
                    it.reason,
                    it.count,
                    it.amount_msat,
                    it.largest_msat,
                    it.fee_msat,
                    first,
                    last,
                    it.from_alias,
                    it.to_alias,
                    it.limit,
                    it.remedy
                ]
            });
            let columns = [
                "from",
                "to",
                "reason",
                "count",
                "amount_msat",
                "largest_msat",
                "fee_msat",
                "first",
                "last",
                "from_alias",
                "to_alias",
                "limit",
                "remedy",
            ];
            printer.print(columns, rows)
        } else {
            let rows = rows.map(|it| {
                let [from, to] = channels(&it);
                row![
                    timestamp(it.last_unix_ms),
                    from,
                    to,
                    it.amount_msat,
                    it.fee_msat,
                    it.ours,
                    it.reason,
                    it.from_alias,
                    it.to_alias,
                    it.limit
                ]
            });
            let columns = [
                "time",
                "from",
                "to",
                "amount_msat",
                "fee_msat",
                "ours",
                "reason",
                "from_alias",
                "to_alias",
                "limit",
            ];
            printer.print(columns, rows)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pages_of_any_size_list_each_transaction_once() {
        let heights = [5, 5, 6, 8, 8, 9, 0, 0, 0];
        for max_transactions in 3..=10 {
            let first = GetTransactionsRequest { max_transactions, ..Default::default() };
            let (mut listed, mut next) = (Vec::new(), Some(first));
            while let Some(request) = next {
                let wanted = heights.iter().filter(|it| **it == 0 || **it >= request.start_height);
                let wanted = wanted.take(request.max_transactions.wrapping_sub(1) as usize + 1);
                let mut page = Vec::from_iter(
                    wanted.map(|it| Transaction { block_height: *it, ..Default::default() }),
                );
                page.reverse();
                next = next_page(request, &mut page);
                listed.extend(page.iter().rev().map(|tx| tx.block_height));
            }
            assert_eq!(listed, heights);
        }
    }
}
