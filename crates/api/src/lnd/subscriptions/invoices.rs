//! Streams of invoices. They are read by index from committed state, so a client that resumes
//! anywhere misses nothing and gets nothing twice, and a slow one only falls behind.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures_util::stream::{self, StreamExt, TryStreamExt};
use picket_channel::PaymentHash;
use picket_router::own::{self, InvoiceState};
use tokio::sync::{Semaphore, SemaphorePermit};
use tonic::{Request, Status};

use super::{Events, advance};
use crate::lnd::invoices::{invoice, shown_to};
use crate::proto::lnrpc::{Invoice, InvoiceSubscription};
use crate::{Changes, Failure, Only, Page, Payments};

/// The most invoices that a stream holds at once.
const BATCH: u64 = 1_000;
/// The same for a stream that has no place among the [`LARGE_BATCHES`].
const SMALL_BATCH: u64 = 16;
/// A stream that is not read keeps its batch, so only a few may hold a large one.
static LARGE_BATCHES: Semaphore = Semaphore::const_new(16);

/// The last index of each kind that has been sent.
struct Cursor {
    payments: Arc<dyn Payments>,
    changes: Changes,
    added: u64,
    settled: u64,
    place: Option<SemaphorePermit<'static>>,
}

/// Each invoice once as it was added, and once more when it is paid. An index of 0 stands for now.
/// One that was cancelled, or paid before the stream's first `settle_index`, comes once, as it is.
pub async fn all(
    payments: Arc<dyn Payments>,
    request: Request<InvoiceSubscription>,
) -> Result<Events<Invoice>, Status> {
    let (shown, from) = (shown_to(&request), request.into_inner());
    let changes = payments.changes();
    let counters = payments.counters().await?;
    let start = |name: &str, given: u64, last: u64| match given {
        0 => Ok(last),
        _ if given <= last => Ok(given),
        _ => Err(Status::out_of_range(format!(
            "this node's last {name} is {last}; the indices of another node, or of LND before a move, do not apply"
        ))),
    };
    let added = start("add_index", from.add_index, counters.invoices)?;
    let settled = start("settle_index", from.settle_index, counters.receipts)?;
    let batches = stream::try_unfold(
        Cursor { payments, changes, added, settled, place: None },
        async |mut cursor| {
            let batch = cursor.next().await?.into_iter().map(|own| Ok(invoice(&own)));
            Ok::<_, Status>(Some((stream::iter(batch), cursor)))
        },
    );
    Ok(batches.try_flatten().map_ok(shown).boxed())
}

impl Cursor {
    /// No invoice is sent as paid before all that were added by then, so a client's highest indices are right.
    async fn next(&mut self) -> Result<Vec<own::Invoice>, Failure> {
        self.place = None;
        let last = loop {
            let last = self.payments.counters().await?;
            if (last.invoices, last.receipts) != (self.added, self.settled) {
                break last;
            }
            self.changes.any().await;
        };
        let is_far_behind =
            last.invoices > self.added + SMALL_BATCH || last.receipts > self.settled + SMALL_BATCH;
        self.place = is_far_behind.then(|| LARGE_BATCHES.try_acquire().ok()).flatten();
        let most = if self.place.is_some() { BATCH } else { SMALL_BATCH };
        let mut batch = Vec::new();
        if self.added < last.invoices {
            let indices = advance(&mut self.added, last.invoices, most);
            let added = self.payments.invoices(page(indices, Only::Any, most)).await?;
            batch.extend(added.into_iter().map(|it| match &it.state {
                // Its payment is told in its turn.
                InvoiceState::Paid(receipt) if receipt.index > self.settled => {
                    own::Invoice { state: InvoiceState::Open, ..it }
                }
                _ => it,
            }));
        }
        if self.added == last.invoices && self.settled < last.receipts {
            let receipts = advance(&mut self.settled, last.receipts, most);
            batch.extend(self.paid(receipts).await?);
        }
        Ok(batch)
    }

    /// The invoices with these receipts. The history has them in order of adding, and is read from its end.
    async fn paid(&self, receipts: RangeInclusive<u64>) -> Result<Vec<own::Invoice>, Failure> {
        let count = receipts.clone().count();
        let (mut found, mut until, mut limit) = (BTreeMap::new(), self.added, count as u64);
        while found.len() < count {
            let paid = self.payments.invoices(page(1..=until, Only::Paid, limit)).await?;
            // The rest is in history that is written off.
            let Some(first) = paid.first() else { break };
            (until, limit) = (first.index - 1, BATCH.min(limit * 8));
            found.extend(paid.into_iter().filter_map(|it| match &it.state {
                InvoiceState::Paid(receipt) if receipts.contains(&receipt.index) => {
                    Some((receipt.index, it))
                }
                _ => None,
            }));
        }
        Ok(found.into_values().collect())
    }
}

fn page(indices: RangeInclusive<u64>, only: Only, limit: u64) -> Page {
    Page { indices, created_unix_s: 0..=u64::MAX, only, limit: limit as usize, from_end: true }
}

/// One invoice as it is, or once it is added, and after each change, until it is paid or cancelled.
pub fn single(payments: Arc<dyn Payments>, hash: PaymentHash) -> Events<Invoice> {
    let start = (payments.changes(), payments, None);
    let states = stream::try_unfold(start, move |(mut changes, payments, last)| async move {
        while last.as_ref().is_none_or(|state: &InvoiceState| !state.is_final()) {
            match payments.invoice(hash).await?.filter(|now| Some(&now.state) != last.as_ref()) {
                Some(now) => {
                    return Ok(Some((invoice(&now), (changes, payments, Some(now.state)))));
                }
                None => changes.of(hash).await,
            }
        }
        Ok(None)
    });
    states.boxed()
}
