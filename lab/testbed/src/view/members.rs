//! Asks each store member, over and over, for the head, its status and rewritten batches.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use etcd_client::{Client, ConnectOptions, GetOptions};
use parking_lot::Mutex;
use picket_config::Config;
use picket_log::{Head, Sequence, Takeover, keys};
use tokio::runtime::Runtime;
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval_at, timeout};

use super::timeline::Timeline;
use crate::Host;

/// The members take turns, so the store is read three times as often.
const READ_EVERY: Duration = Duration::from_millis(30);
const STATUS_EVERY: Duration = Duration::from_millis(100);
const REWRITES_EVERY: Duration = Duration::from_secs(1);
/// After this long the connection is dropped, so that TCP's back-off cannot outlast a fault.
const PATIENCE: Duration = Duration::from_secs(2);

/// Polls until the returned runtime is dropped. `hurry` has every question asked at once.
pub(super) fn poll(
    config: &Config,
    timeline: &Arc<Mutex<Timeline>>,
    hurry: &watch::Sender<()>,
) -> Result<Runtime> {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    let runtime = builder.worker_threads(1).thread_name("store-view").enable_all().build()?;
    let options = Some(picket_store::connect_options(&config.tls()?));
    for (host, endpoint) in Host::ALL.into_iter().zip(config.etcd_endpoints()) {
        for question in [Question::Head, Question::Status, Question::Rewrites] {
            let (endpoint, options, timeline) =
                (endpoint.clone(), options.clone(), timeline.clone());
            runtime.spawn(
                Poller { host, endpoint, options, question, timeline }.run(hurry.subscribe()),
            );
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
    host: Host,
    endpoint: String,
    options: Option<ConnectOptions>,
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
        let mut client = None;
        loop {
            tokio::select! {
                _ = turns.tick() => {}
                Ok(()) = hurry.changed() => {}
            }
            if !matches!(timeout(PATIENCE, self.ask(&mut client)).await, Ok(Ok(()))) {
                client = None;
                tokio::time::sleep(STATUS_EVERY).await;
            }
        }
    }

    async fn ask(&self, client: &mut Option<Client>) -> Result<()> {
        let client = match client {
            Some(client) => client,
            None => client.insert(Client::connect([&self.endpoint], self.options.clone()).await?),
        };
        match self.question {
            Question::Head => {
                let known = self.timeline.lock().latest.clone();
                let began = Instant::now();
                let reply = client.get(keys::HEAD, None).await?;
                let head = reply.kvs().first().and_then(|entry| Head::parse(entry.value()));
                self.timeline.lock().read(self.host, began, known.as_ref(), head.as_ref());
            }
            Question::Status => {
                let status = client.status().await?;
                let id = status.header().map_or(0, |header| header.member_id());
                let bytes = status.db_size().unsigned_abs();
                self.timeline.lock().saw_status(
                    self.host,
                    id,
                    status.raft_term(),
                    status.leader(),
                    bytes,
                );
            }
            Question::Rewrites => {
                let began = Instant::now();
                let start = self.timeline.lock().latest.as_ref().map(|head| head.start);
                // This read is linearizable, so the member's own copy is recent enough for the rest.
                let takeovers =
                    client.get(keys::EPOCHS, Some(GetOptions::new().with_prefix())).await?;
                for record in takeovers.kvs() {
                    let takeover: Takeover = serde_json::from_slice(record.value())?;
                    let first = Sequence(takeover.after.0 + 1);
                    if Some(first) < start {
                        continue;
                    }
                    let key_only = Some(GetOptions::new().with_serializable().with_keys_only());
                    let reply = client.get(keys::batch(first), key_only).await?;
                    if reply.kvs().iter().any(|batch| batch.version() > 1) {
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
