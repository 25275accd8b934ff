//! `TrackPayments`. Payments are read by index, so the end of each is told once, however soon it comes.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures_util::stream::{self, StreamExt, TryStreamExt};
use picket_router::own::{Payment, Status as Standing};
use tonic::Status;

use super::Events;
use crate::instance::Instance;
use crate::lnd::payments::payment;
use crate::proto::lnrpc;
use crate::{Changes, Failure, Only, Page, Payments};

/// The most new payments that a stream reads at once.
const BATCH: u64 = 100;

struct Cursor {
    payments: Arc<dyn Payments>,
    changes: Changes,
    /// The last index that has been told.
    told: u64,
    /// Those in flight, by index and as they were last told.
    open: BTreeMap<u64, Payment>,
}

/// Each payment that is in flight or begins later, as it is and after each change.
pub async fn all(
    instance: Arc<Instance>,
    only_ends: bool,
) -> Result<Events<lnrpc::Payment>, Status> {
    let payments = instance.active()?.node.payments();
    let changes = payments.changes();
    let (open, told) = in_flight(&*payments).await?;
    let first = Vec::from_iter(open.values().cloned());
    let start = (Cursor { payments, changes, told, open }, instance);
    let later = stream::try_unfold(start, async |(mut cursor, instance)| {
        let news = cursor.next().await?;
        // A payment moves balances, and its subscriber reads them next.
        if news.iter().any(|it| it.preimage().is_some()) {
            instance.active()?.note_change();
        }
        Ok::<_, Status>(Some((news, (cursor, instance))))
    });
    let tell = move |mut news: Vec<Payment>| {
        news.retain(|it| !(only_ends && is_in_flight(it)));
        stream::iter(Vec::from_iter(news.iter().map(payment).map(Ok)))
    };
    Ok(stream::iter([Ok(first)]).chain(later).map_ok(tell).try_flatten().boxed())
}

impl Cursor {
    async fn next(&mut self) -> Result<Vec<Payment>, Failure> {
        loop {
            let (mut open, last) = in_flight(&*self.payments).await?;
            let mut news = Vec::new();
            for (index, before) in &self.open {
                let now = match open.remove(index) {
                    None => self.payments.payment(before.order.hash, Some(*index)).await?,
                    still_open => still_open,
                };
                news.extend(now.filter(|now| now != before));
            }
            if self.told < last {
                let indices = super::advance(&mut self.told, last, BATCH);
                news.extend(self.payments.payments(page(indices, Only::Any)).await?.0);
            }
            self.open.extend(news.iter().map(|it| (it.index, it.clone())));
            self.open.retain(|_, it| is_in_flight(it));
            if !news.is_empty() || self.told < last {
                return Ok(news);
            }
            self.changes.any().await;
        }
    }
}

fn is_in_flight(payment: &Payment) -> bool {
    payment.status() == Standing::InFlight
}

/// With the last index of any payment.
async fn in_flight(payments: &dyn Payments) -> Result<(BTreeMap<u64, Payment>, u64), Failure> {
    let (open, last) = payments.payments(page(0..=u64::MAX, Only::Open)).await?;
    Ok((open.into_iter().filter(is_in_flight).map(|it| (it.index, it)).collect(), last))
}

fn page(indices: RangeInclusive<u64>, only: Only) -> Page {
    Page { indices, created_unix_s: 0..=u64::MAX, only, limit: usize::MAX, from_end: false }
}
