//! Carrying the protocol's calls out, and their answers back.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use picket_kv::Client;
use tokio::sync::mpsc;
use tokio::task::AbortHandle;
use tokio::time::{Interval, MissedTickBehavior, interval, timeout};

use super::bell::Bell;
use crate::OtherHost;
use crate::protocol::{Answer, Call, CallId, Request, TICK};

/// These limits bound the calls under way. The protocol never waits for them to run out.
const WRITE_TIMEOUT: Duration = Duration::from_secs(6);
const READ_TIMEOUT: Duration = Duration::from_secs(15);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const QUEUED_ANSWERS: usize = 64;

pub(super) struct Driver {
    /// Ends a wait for answers early.
    pub wake: Arc<Bell>,
    clients: Vec<Client>,
    others: Vec<Arc<dyn OtherHost>>,
    answers: mpsc::Receiver<(CallId, Answer)>,
    answer_sender: mpsc::Sender<(CallId, Answer)>,
    watch: Option<AbortHandle>,
    tick: Interval,
}

impl Driver {
    pub fn new(clients: Vec<Client>, others: Vec<Arc<dyn OtherHost>>) -> io::Result<Self> {
        let (answer_sender, answers) = mpsc::channel(QUEUED_ANSWERS);
        let mut tick = interval(TICK);
        tick.set_missed_tick_behavior(MissedTickBehavior::Delay);
        let wake = Arc::new(Bell::new()?);
        Ok(Self { wake, clients, others, answers, answer_sender, watch: None, tick })
    }

    /// Waits for an answer, a wake-up or the next tick.
    pub async fn next(&mut self) -> Option<(CallId, Answer)> {
        tokio::select! {
            biased;
            answer = self.answers.recv() => answer,
            () = self.wake.rung() => None,
            _ = self.tick.tick() => None,
        }
    }

    pub fn make(&mut self, Call { id, request }: Call) {
        match request.for_store() {
            None => {
                let report = self.others[id.to].report();
                self.spawn(id, REPORT_TIMEOUT, async { report.await.map(Answer::Report) });
            }
            Some(picket_kv::Request::Watch { range, after }) => {
                self.stop_watching();
                let mut watch = self.clients[id.to].watch(range, after);
                let sender = self.answer_sender.clone();
                self.watch = Some(self.spawn(id, Duration::MAX, async move {
                    loop {
                        let changed = picket_kv::Response::Changed(watch.next().await?);
                        sender.send((id, changed.into())).await.ok()?;
                    }
                }));
            }
            Some(asked) => {
                let limit =
                    if matches!(request, Request::Write(_)) { WRITE_TIMEOUT } else { READ_TIMEOUT };
                let response = self.clients[id.to].call(asked);
                self.spawn(id, limit, async {
                    let failed = |error: &_| tracing::debug!(%error, "a call to the store failed");
                    response.await.inspect_err(failed).ok().map(Answer::from)
                });
            }
        }
    }

    pub fn stop_watching(&mut self) {
        if let Some(watch) = self.watch.take() {
            watch.abort();
        }
    }

    fn spawn(
        &self,
        id: CallId,
        limit: Duration,
        call: impl Future<Output = Option<Answer>> + Send + 'static,
    ) -> AbortHandle {
        let sender = self.answer_sender.clone();
        let task = tokio::spawn(async move {
            let answer = timeout(limit, call).await.ok().flatten().unwrap_or(Answer::Failed);
            // The receiver is gone only when the runtime is about to go too.
            _ = sender.send((id, answer)).await;
        });
        task.abort_handle()
    }
}
