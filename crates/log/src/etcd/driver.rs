//! Carrying the protocol's calls out, and their answers back.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Notify, mpsc};
use tokio::task::AbortHandle;
use tokio::time::{Interval, MissedTickBehavior, interval, timeout};

use super::client::{Connection, EtcdResult, is_over_a_limit};
use crate::OtherHost;
use crate::protocol::{Answer, Call, CallId, Request, TICK};

/// These limits bound the calls under way. The protocol never waits for them to run out.
const WRITE_TIMEOUT: Duration = Duration::from_secs(6);
const READ_TIMEOUT: Duration = Duration::from_secs(15);
const REPORT_TIMEOUT: Duration = Duration::from_secs(1);
const QUEUED_ANSWERS: usize = 64;

pub(super) struct Driver {
    /// Ends a wait for answers early.
    pub wake: Arc<Notify>,
    connections: Vec<Connection>,
    others: Vec<Arc<dyn OtherHost>>,
    answers: mpsc::Receiver<(CallId, Answer)>,
    answer_sender: mpsc::Sender<(CallId, Answer)>,
    watch: Option<AbortHandle>,
    tick: Interval,
}

impl Driver {
    pub fn new(connections: Vec<Connection>, others: Vec<Arc<dyn OtherHost>>) -> Self {
        let (answer_sender, answers) = mpsc::channel(QUEUED_ANSWERS);
        let mut tick = interval(TICK);
        tick.set_missed_tick_behavior(MissedTickBehavior::Delay);
        Self {
            wake: Arc::default(),
            connections,
            others,
            answers,
            answer_sender,
            watch: None,
            tick,
        }
    }

    /// Waits for an answer, a wake-up or the next tick.
    pub async fn next(&mut self) -> Option<(CallId, Answer)> {
        tokio::select! {
            biased;
            answer = self.answers.recv() => answer,
            () = self.wake.notified() => None,
            _ = self.tick.tick() => None,
        }
    }

    pub fn make(&mut self, Call { id, request }: Call) {
        match request {
            Request::Write(txn) => {
                let connection = self.connections[id.to].clone();
                self.spawn(id, WRITE_TIMEOUT, async move { connection.write(&txn).await });
            }
            Request::Read(range) => {
                self.spawn(id, READ_TIMEOUT, self.connections[id.to].clone().read(range));
            }
            Request::Report => {
                let report = self.others[id.to].report();
                let answer = async { Ok(report.await.map_or(Answer::Failed, Answer::Report)) };
                self.spawn(id, REPORT_TIMEOUT, answer);
            }
            Request::Watch { after_revision } => {
                self.stop_watching();
                let (connection, sender) =
                    (self.connections[id.to].clone(), self.answer_sender.clone());
                let watch = async move {
                    let ended =
                        connection.watch(after_revision, |answer| sender.send((id, answer))).await;
                    ended.map(|()| Answer::Failed)
                };
                self.watch = Some(self.spawn(id, Duration::MAX, watch));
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
        call: impl Future<Output = EtcdResult<Answer>> + Send + 'static,
    ) -> AbortHandle {
        let sender = self.answer_sender.clone();
        let task = tokio::spawn(async move {
            let answer = timeout(limit, call).await.unwrap_or(Ok(Answer::Failed));
            let answer = answer.unwrap_or_else(|error| {
                if is_over_a_limit(&error) {
                    tracing::error!(member = id.to, %error, "the store refuses a call; restore etcd's stock limits");
                } else {
                    tracing::debug!(member = id.to, %error, "a call to the store failed");
                }
                Answer::Failed
            });
            // The receiver is gone only when the runtime is about to go too.
            _ = sender.send((id, answer)).await;
        });
        task.abort_handle()
    }
}
