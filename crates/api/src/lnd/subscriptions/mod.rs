//! LND's streams of events. Most are the differences between two looks at committed state, so
//! they cost the workers nothing until someone subscribes, and no more for many than for one.

pub mod backups;
mod blocks;
mod channels;
mod graph;
pub mod invoices;
pub mod payments;
mod peers;
pub mod transactions;

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::hashes::Hash;
use futures_util::stream::{self, BoxStream, StreamExt, TryStreamExt};
use tokio::sync::{Mutex, broadcast};
use tonic::Status;

use super::{Answer, Lnd};
use crate::proto::lnrpc::ChannelPoint;

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// A feed rests for this many times as long as its last look took.
const REST: u32 = 9;
/// How many looks that found something a subscriber may fall behind.
const BACKLOG: usize = 64;

pub type Events<E> = BoxStream<'static, Result<E, Status>>;

#[derive(Default)]
pub struct Feeds {
    pub backups: backups::Backups,
    pub channels: Feed<channels::Channels>,
    pub peers: Feed<peers::Peers>,
    pub transactions: Feed<transactions::Transactions>,
    pub graph: Feed<graph::Topology>,
}

/// What the last look saw.
pub trait Watcher: Default + Send + 'static {
    type Event: Clone + Send + Sync;

    /// The events since the last look. Those of the first are not sent.
    fn look(&mut self, lnd: &Lnd) -> impl Future<Output = Result<Vec<Self::Event>, Status>> + Send;
}

type Round<E> = Result<Arc<[E]>, Status>;
type Slot<E> = Arc<Mutex<Option<broadcast::Sender<Round<E>>>>>;

/// One watcher, which runs for as long as it has a subscriber.
#[derive(Default)]
pub struct Feed<W: Watcher>(Slot<W::Event>);

impl<W: Watcher> Feed<W> {
    /// Every change after the answer is in the stream, unless it is undone before the next look.
    pub async fn subscribe(&self, lnd: &Lnd) -> Answer<Events<W::Event>> {
        let mut slot = self.0.lock().await;
        if slot.is_none() {
            let mut watcher = W::default();
            watcher.look(lnd).await?;
            tokio::spawn(watch(watcher, Lnd(lnd.0.clone()), self.0.clone()));
        }
        let rounds = slot.get_or_insert_with(|| broadcast::Sender::new(BACKLOG)).subscribe();
        let rounds = stream::try_unfold(rounds, async |mut rounds| {
            let round = rounds.recv().await.map_err(|_| too_slow())??;
            let events = (0..round.len()).map(move |place| Ok(round[place].clone()));
            Ok::<_, Status>(Some((stream::iter(events), rounds)))
        });
        Ok(rounds.try_flatten().boxed().into())
    }
}

async fn watch<W: Watcher>(mut watcher: W, lnd: Lnd, slot: Slot<W::Event>) {
    let mut took = Duration::ZERO;
    loop {
        tokio::time::sleep(LOOK_EVERY.max(took * REST)).await;
        let began = Instant::now();
        let round = watcher.look(&lnd).await;
        // A wait for a slow commit is no work to rest from.
        took = began.elapsed().min(Duration::from_secs(1));
        let mut slot = slot.lock().await;
        let sender = slot.as_ref().expect("only this task empties the slot");
        let is_over = round.is_err() || sender.receiver_count() == 0;
        if !round.as_ref().is_ok_and(Vec::is_empty) {
            _ = sender.send(round.map(Arc::from));
        }
        if is_over {
            return *slot = None;
        }
    }
}

/// The next indices after `sent`, up to `last` and at most `batch` of them.
fn advance(sent: &mut u64, last: u64, batch: u64) -> RangeInclusive<u64> {
    let before = std::mem::replace(sent, last.min(*sent + batch));
    before + 1..=*sent
}

pub fn too_slow() -> Status {
    Status::resource_exhausted(
        "this subscriber read too slowly, and has missed events; subscribe again",
    )
}

fn channel_point(funding: bitcoin::OutPoint) -> ChannelPoint {
    let funding_txid_bytes = funding.txid.to_byte_array().into();
    ChannelPoint { funding_txid_bytes, output_index: funding.vout, ..Default::default() }
}
