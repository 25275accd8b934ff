//! Asks each store member, over and over, for the head, its status and rewritten batches.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use parking_lot::Mutex;
use picket_config::{Config, Service};
use picket_kv::{Client, Freshness, Item, Request, Response};
use picket_log::{Head, Sequence, Takeover, keys};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval_at, timeout};

use super::timeline::Timeline;
use crate::MemberId;

/// The members take turns, so the store is read three times as often.
const READ_EVERY: Duration = Duration::from_millis(30);
const STATUS_EVERY: Duration = Duration::from_millis(100);
const REWRITES_EVERY: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(2);

/// Polls until the returned runtime is dropped. `hurry` has every question asked at once.
pub(super) fn poll(
    config: &Config,
    timeline: &Arc<Mutex<Timeline>>,
    hurry: &watch::Sender<()>,
) -> Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).thread_name("store-view").enable_all().build()?;
    let (_inside, tls) = (runtime.enter(), config.tls()?.mutual_client);
    for host in config.member().members().iter() {
        let endpoint = config.whereabouts(host, Service::StoreClient);
        for question in [Question::Head, Question::Status, Question::Rewrites] {
            let (client, timeline) = (Client::new(endpoint.clone(), tls.clone()), timeline.clone());
            runtime.spawn(Poller { host, client, question, timeline }.run(hurry.subscribe()));
        }
    }
    Ok(runtime)
}

#[derive(Clone, Copy)]
enum Question {
    Head,
    Status,
    /// Whether an epoch's first batch was written twice. A superseded holder's late write goes to
    /// that key, and a successor without a fence would put the head right before any read saw it.
    Rewrites,
}

struct Poller {
    host: MemberId,
    client: Client,
    question: Question,
    timeline: Arc<Mutex<Timeline>>,
}

impl Poller {
    async fn run(self, mut hurry: watch::Receiver<()>) {
        let period = match self.question {
            Question::Head => READ_EVERY,
            Question::Status => STATUS_EVERY,
            Question::Rewrites => REWRITES_EVERY,
        };
        let first = Instant::now() + period * self.host.index() as u32 / 3;
        let mut turns = interval_at(first.into(), period);
        turns.set_missed_tick_behavior(MissedTickBehavior::Skip);
        loop {
            tokio::select! {
                _ = turns.tick() => {}
                Ok(()) = hurry.changed() => {}
            }
            if !matches!(timeout(PATIENCE, self.ask()).await, Ok(Ok(()))) {
                tokio::time::sleep(STATUS_EVERY).await;
            }
        }
    }

    async fn read(&self, range: Range<String>, freshness: Freshness) -> Result<Vec<Item>> {
        match self.client.call(Request::Read(range, freshness)).await? {
            Response::Read { items, .. } => Ok(items),
            other => bail!("{} answered {other:?}", self.host),
        }
    }

    async fn ask(&self) -> Result<()> {
        match self.question {
            Question::Head => {
                let known = self.timeline.lock().latest.clone();
                let began = Instant::now();
                let items = self.read(keys::only(keys::HEAD), Freshness::Latest).await?;
                let head = items.first().and_then(|item| Head::parse(&item.value));
                self.timeline.lock().read(self.host, began, known.as_ref(), head.as_ref());
            }
            Question::Status => {
                if let Response::Status(status) = self.client.call(Request::Status).await? {
                    self.timeline.lock().saw_status(&status);
                }
            }
            Question::Rewrites => {
                let began = Instant::now();
                let start = self.timeline.lock().latest.as_ref().map(|head| head.start);
                // This read is linearizable, so the member's own copy is recent enough for the rest.
                let takeovers =
                    self.read(keys::EPOCHS.into()..keys::HALTS.into(), Freshness::Latest).await?;
                for record in takeovers {
                    let takeover: Takeover = serde_json::from_slice(&record.value)?;
                    let first = Sequence(takeover.after.0 + 1);
                    if Some(first) < start {
                        continue;
                    }
                    let batch =
                        self.read(keys::only(&keys::batch(first)), Freshness::Local).await?;
                    if batch.iter().any(|batch| batch.puts > 1) {
                        self.timeline.lock().rewritten.insert(first);
                    }
                }
                let mut timeline = self.timeline.lock();
                timeline.rewrites_known_until = timeline.rewrites_known_until.max(began);
            }
        }
        Ok(())
    }
}
