//! The place of the one tool that answers a kind of question.

use std::sync::Arc;
use std::time::Duration;

use picket_mesh::Caller;
use tokio::sync::{Mutex, Notify, OwnedMutexGuard, watch};
use tonic::{Request, Status};

use crate::callers::{Line, VERDICT_WITHIN};
use crate::instance::Instance;

const GIVE_WAY_WITHIN: Duration = VERDICT_WITHIN.saturating_add(Duration::from_millis(100));
pub const UNSEATED: &str = "this tool did not answer, and another has its seat";

#[derive(Default)]
pub struct Seat<T> {
    /// Locked by that tool. The next one finds here what it left.
    left: Arc<Mutex<T>>,
    /// Each tool that waits for the seat has a receiver.
    rivals: watch::Sender<()>,
    pub(super) rival_came: Notify,
}

impl<T> Seat<T> {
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

    pub(super) fn has_rival(&self) -> bool {
        self.rivals.receiver_count() > 0
    }
}
