//! The place of the one tool that answers a kind of question.
//!
//! An empty seat is no consent. Only the operator releases the node from a tool, or, if the
//! settings say so, the tool's own hang-up.

use std::sync::Arc;
use std::time::Duration;

use picket_mesh::Caller;
use picket_router::Tool;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard, mpsc, watch};
use tonic::{Request, Status, Streaming};

use crate::Node;
use crate::callers::{Line, VERDICT_WITHIN};
use crate::instance::Instance;
use crate::streams::HUNG_UP;

const GIVE_WAY_WITHIN: Duration = VERDICT_WITHIN.saturating_add(Duration::from_millis(100));
const LAST_WORD_WITHIN: Duration = Duration::from_millis(200);
const DISMISS_EVERY: Duration = Duration::from_millis(20);
pub const UNSEATED: &str = "this tool did not answer, and another has its seat";

pub struct Seat<T> {
    tool: Tool,
    /// Locked by that tool. The next one finds here what it left.
    left: Arc<Mutex<T>>,
    /// Each tool that waits for the seat has a receiver.
    rivals: watch::Sender<()>,
    pub(super) rival_came: Notify,
    dismissal: Notify,
}

impl<T: Default> Seat<T> {
    pub fn new(tool: Tool) -> Self {
        let (left, rivals, rival_came, dismissal) = Default::default();
        Self { tool, left, rivals, rival_came, dismissal }
    }

    /// Seats the caller if the holder, if any, gives way. Also returns its line and its answers.
    pub(super) async fn take<A>(
        &self,
        request: Request<A>,
        refusal: &str,
    ) -> Result<(OwnedMutexGuard<T>, Line, A), Status> {
        let (headers, mut extensions, answers) = request.into_parts();
        let line =
            Line::new(extensions.remove::<Caller>().expect("the listener adds it"), &headers);
        let _waiting = self.rivals.subscribe();
        self.rival_came.notify_waiters();
        let left = tokio::time::timeout(GIVE_WAY_WITHIN, self.left.clone().lock_owned()).await;
        Ok((left.map_err(|_| Status::already_exists(refusal))?, line, answers))
    }

    /// Ends once a rival has come, and the holder has proved to be frozen.
    pub(super) async fn until_frozen(&self, instance: &Instance, holder: &Line) {
        loop {
            self.rival_came.notified().await;
            if holder.is_frozen(instance).await {
                return;
            }
        }
    }

    /// Dismisses the holder, if any, and has the node go on without a tool.
    pub async fn release(&self, node: &dyn Node) {
        let dismiss = async {
            loop {
                self.dismissal.notify_waiters();
                tokio::time::sleep(DISMISS_EVERY).await;
            }
        };
        tokio::select! {
            _empty = self.left.lock() => node.release(self.tool),
            never = dismiss => never,
        }
        tracing::warn!(tool = ?self.tool, "the operator has released a tool");
    }

    /// Ends the holder's stream when the operator releases it.
    pub(super) async fn dismissed(&self) -> Status {
        self.dismissal.notified().await;
        Status::aborted("the operator has released this tool")
    }

    /// The holder calls this once the node knows that it has left, and before it gives up the seat.
    pub(super) fn note_end(&self, instance: &Instance, end: &Result<End, Status>) {
        let releases = instance.member.choices().settings().tools.release_on_hang_up;
        let why = match end {
            Ok(End::HungUp) if releases => {
                tracing::info!(tool = ?self.tool, "a tool has hung up, which releases it");
                return instance.active().iter().for_each(|it| it.node.release(self.tool));
            }
            Ok(End::HungUp) => "it hung up",
            Ok(End::CutOff) => "it was cut off",
            Err(status) => status.message(),
        };
        tracing::warn!(tool = ?self.tool, why, "a tool has left, and stays required");
    }

    pub(super) fn has_rival(&self) -> bool {
        self.rivals.receiver_count() > 0
    }
}

/// How a tool's stream has ended, if not with an error of the conversation's.
pub(super) enum End {
    HungUp,
    CutOff,
}

impl End {
    /// That of `answers`, which have no more messages.
    pub async fn of<A>(answers: &mut Streaming<A>) -> Self {
        match answers.trailers().await {
            Ok(Some(trailers)) if trailers.contains_key(HUNG_UP) => Self::HungUp,
            _ => Self::CutOff,
        }
    }

    /// Comes once no more `questions` can be sent. The last answers, and word of a hang-up, may be
    /// just behind that.
    pub async fn unheard<Q>(questions: &mpsc::Sender<Q>) -> Self {
        questions.closed().await;
        tokio::time::sleep(LAST_WORD_WITHIN).await;
        Self::CutOff
    }
}
