//! The calls behind `export`, `balance`, `actions`, `failures` and `coins`.

use std::cmp::Reverse;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use picket_history::{Action, Line};
use tokio::sync::Mutex;
use tokio::time::{Interval, MissedTickBehavior};
use tonic::{Request, Status};

use super::failures;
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
        let (period, reasons) = (span(query.period), failures::parse_reasons(&query.reasons)?);
        let (limit, view) = (checked_limit(query.limit)?, active.view().await?);
        let find = move |node: &dyn crate::Node| {
            Ok(failures::find(node.accounts(), period, &query, &reasons, limit))
        };
        let mut list = active.read(find).await?;
        failures::name_peers(&mut list.rows, &view);
        Ok(list.into())
    }

    async fn get_overview(&self, _: Request<OverviewQuery>) -> Answer<Overview> {
        let active = self.instance.active()?;
        Ok(active.overview.get(active).await?.into())
    }

    async fn write_off_history(&self, _: Request<WriteOffRequest>) -> Answer<WriteOff> {
        let done = self.instance.active()?.change(|node| node.accounts().write_off()).await?;
        let change_msat = done.losses.iter().map(|loss| loss.change_msat).sum();
        let files = done.runs.iter().map(|run| run.file_name()).collect();
        Ok(WriteOff {
            segments: done.segments().collect(),
            change_msat,
            files,
            unverified_segments: done.unverified,
        }
        .into())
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
