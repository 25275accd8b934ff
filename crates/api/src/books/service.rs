//! The calls behind `export`, `balance`, `actions`, `failures` and `coins`.

use std::cmp::Reverse;
use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use picket_history::{Action, FAILURES_KEPT, Failed, Limit, Line, Reason};
use strum::VariantArray;
use tokio::sync::Mutex;
use tokio::time::{Interval, MissedTickBehavior};
use tonic::{Request, Status};

use super::Accounts;
use super::names::name;
use crate::instance::Instance;
use crate::lnd::{Answer, address, confirmations};
use crate::proto::picket::books_server::Books;
use crate::proto::picket::*;

/// The most actions or failures in one answer.
const MAX_ROWS: u32 = 500_000;

/// A count stops the workers for a moment, so any number of readers get one in this time at most.
const COUNT_EVERY: Duration = Duration::from_millis(200);

pub struct Bookkeeper {
    instance: Arc<Instance>,
    counts: Mutex<Interval>,
}

impl Bookkeeper {
    pub fn new(instance: Arc<Instance>) -> Self {
        let mut counts = tokio::time::interval(COUNT_EVERY);
        counts.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self { instance, counts: counts.into() }
    }
}

#[tonic::async_trait]
impl Books for Bookkeeper {
    async fn export(&self, request: Request<Period>) -> Answer<Statement> {
        let period = span(Some(request.into_inner()));
        let make = move |node: &dyn crate::Node| {
            let super::Statement { books, worth, in_transit_msat } =
                node.accounts().statement(period.clone())?;
            let before = books.lines.iter().filter(|line| line.unix_ms < period.start);
            let within = books.lines.iter().filter(|line| period.contains(&line.unix_ms));
            Ok(Statement {
                before_msat: books.earlier_msat + before.map(|line| line.change_msat).sum::<i64>(),
                lines: within.map(book_line).collect(),
                books_msat: books.total_msat(),
                wallet_msat: worth.wallet_msat,
                channels_msat: worth.channels_msat,
                unswept_msat: worth.unswept_msat,
                in_transit_msat,
            })
        };
        self.counts.lock().await.tick().await;
        Ok(self.instance.active()?.query(make).await?.into())
    }

    async fn list_actions(&self, request: Request<ActionQuery>) -> Answer<ActionList> {
        let ActionQuery { period, limit, token, call } = request.into_inner();
        let (period, limit) = (span(period), checked_limit(limit)?);
        let wanted = move |action: &Action| {
            let is_its = |token: &String| {
                action.token == *token || action.token.split(':').any(|it| it == token)
            };
            token.as_ref().is_none_or(is_its)
                && call.as_ref().is_none_or(|call| action.call.eq_ignore_ascii_case(call))
        };
        let found = self
            .instance
            .active()?
            .query(move |node| node.accounts().actions(period, limit, &wanted));
        let actions = found.await?.into_iter().map(|(action, answer)| {
            let Action { unix_ms, token, call, request, .. } = action;
            let (answered, error) = (answer.is_some(), answer.and_then(|answer| answer.error));
            ListedAction { unix_ms, token, call, request, answered, error }
        });
        Ok(ActionList { actions: actions.collect() }.into())
    }

    async fn list_failures(&self, request: Request<FailureQuery>) -> Answer<FailureList> {
        let (query, active) = (request.into_inner(), self.instance.active()?);
        let (reasons, limit) = (parse_reasons(&query.reasons)?, checked_limit(query.limit)?);
        let view = active.view().await?;
        let find =
            move |node: &dyn crate::Node| Ok(failures(node.accounts(), &query, &reasons, limit));
        let mut list = active.read(find).await?;
        let alias = |scid: Option<u64>| Some(view.alias_of(&view.with_scid(scid?)?.peer));
        for row in &mut list.rows {
            row.from_alias = alias(row.from).unwrap_or_default();
            row.to_alias = alias(row.to).unwrap_or_default();
        }
        Ok(list.into())
    }

    async fn write_off_history(&self, _: Request<WriteOffRequest>) -> Answer<WriteOff> {
        let done = self.instance.active()?.change(|node| node.accounts().write_off()).await?;
        let change_msat = done.losses.iter().map(|loss| loss.change_msat).sum();
        let files = done.runs.iter().map(|run| run.file_name()).collect();
        Ok(WriteOff { segments: done.segments().collect(), change_msat, files }.into())
    }

    async fn book_deposit(&self, request: Request<MissedDeposit>) -> Answer<MissedDeposit> {
        let (missed, active) = (request.into_inner(), self.instance.active()?);
        active.change(move |node| node.accounts().book_deposit(missed.amount_msat)).await?;
        Ok(missed.into())
    }

    async fn list_coins(&self, _: Request<CoinQuery>) -> Answer<CoinList> {
        let mut purse = self.instance.active()?.read(|node| node.accounts().purse()).await?;
        purse.coins.sort_by_key(|coin| (Reverse(coin.output.value), coin.outpoint));
        let coins = purse.coins.iter().map(|coin| ListedCoin {
            outpoint: coin.outpoint.to_string(),
            amount_sat: coin.output.value.to_sat(),
            address: address(&coin.output, &self.instance.config),
            confirmations: confirmations(coin.height.map(|height| height.0), &purse),
            reserved: coin.is_reserved,
        });
        Ok(CoinList { coins: coins.collect(), sweeping_sat: purse.sweeping().to_sat() }.into())
    }
}

fn span(period: Option<Period>) -> Range<u64> {
    let Period { since_unix_ms, until_unix_ms } = period.unwrap_or_default();
    since_unix_ms..until_unix_ms.unwrap_or(u64::MAX)
}

fn checked_limit(limit: u32) -> Result<usize, Status> {
    let refusal = || Status::invalid_argument(format!("a limit is from 1 to {MAX_ROWS}"));
    (1..=MAX_ROWS).contains(&limit).then_some(limit as usize).ok_or_else(refusal)
}

fn book_line(line: &Line) -> BookLine {
    BookLine {
        unix_ms: line.unix_ms,
        kind: name(line.kind),
        change_msat: line.change_msat,
        moved_msat: line.moved_msat,
        channel: line.scid,
        reference: line.reference.map(hex::encode),
        note: line.note.clone(),
    }
}

fn parse_reasons(words: &[String]) -> Result<Vec<Reason>, Status> {
    let means = |word: &String, reason: &Reason| {
        *word == name(reason) || word == "ours" && reason.is_ours()
    };
    if let Some(word) = words.iter().find(|word| !Reason::VARIANTS.iter().any(|it| means(word, it)))
    {
        let known = Vec::from_iter(Reason::VARIANTS.iter().map(name)).join(", ");
        return Err(Status::invalid_argument(format!(
            "{word:?} is not a reason; try ours, {known}"
        )));
    }
    let is_meant = |reason: &Reason| words.is_empty() || words.iter().any(|it| means(it, reason));
    Ok(Reason::VARIANTS.iter().copied().filter(is_meant).collect())
}

/// Single failures, oldest first, or sums of them, with the most fees missed first.
fn failures(
    accounts: &dyn Accounts,
    query: &FailureQuery,
    reasons: &[Reason],
    limit: usize,
) -> FailureList {
    let (period, is_summary) = (span(query.period), query.by_from || query.by_to || query.by_limit);
    let (mut latest, mut sums) = (VecDeque::new(), HashMap::new());
    let (mut kept, mut oldest) = (0, u64::MAX);
    accounts.visit_failures(&mut |failed| {
        (kept, oldest) = (kept + 1, oldest.min(failed.unix_ms));
        let Failed { unix_ms, incoming_scid, outgoing_scid, reason, .. } = *failed;
        let is_wanted = period.contains(&unix_ms)
            && reasons.contains(&reason)
            && query.from.is_none_or(|scid| scid == incoming_scid)
            && query.to.is_none_or(|scid| scid == outgoing_scid);
        if is_wanted && is_summary {
            // A payer can name any number of channels that do not exist.
            let by_to = query.by_to && reason != Reason::UnknownChannel;
            let key = (
                query.by_from.then_some(incoming_scid),
                by_to.then_some(outgoing_scid),
                reason,
                failed.limit,
            );
            add(sums.entry(key).or_insert_with(|| empty(key, unix_ms)), failed);
        } else if is_wanted {
            latest.push_back(*failed);
            latest.drain(..latest.len().saturating_sub(limit));
        }
    });
    let mut rows: Vec<_> = sums.into_values().collect();
    rows.sort_by_key(|row| (Reverse((row.fee_msat, row.count)), row.from, row.to));
    rows.extend(latest.iter().map(|failed| {
        let key =
            (Some(failed.incoming_scid), Some(failed.outgoing_scid), failed.reason, failed.limit);
        let mut row = empty(key, failed.unix_ms);
        add(&mut row, failed);
        row
    }));
    let is_cut_short = kept == FAILURES_KEPT && period.start < oldest && latest.len() < limit;
    FailureList { rows, kept_since_unix_ms: is_cut_short.then_some(oldest) }
}

fn empty(
    (from, to, reason, limit): (Option<u64>, Option<u64>, Reason, Option<Limit>),
    unix_ms: u64,
) -> FailedForwards {
    let (to, ours) = (to.filter(|scid| *scid != 0), reason.is_ours());
    FailedForwards {
        first_unix_ms: unix_ms,
        from,
        to,
        reason: name(reason),
        ours,
        limit: limit.map(name),
        remedy: limit.map(|it| it.remedy().into()),
        ..Default::default()
    }
}

/// The amounts are whatever a payer wrote in an onion.
fn add(row: &mut FailedForwards, failed: &Failed) {
    row.last_unix_ms = row.last_unix_ms.max(failed.unix_ms);
    row.count += 1;
    row.amount_msat = row.amount_msat.saturating_add(failed.amount_msat);
    row.largest_msat = row.largest_msat.max(failed.amount_msat);
    row.fee_msat = row.fee_msat.saturating_add(failed.fee_msat);
}
