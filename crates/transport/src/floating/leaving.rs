//! A handover brings as many sessions to rest as it can. Safety rests on none of these waits.

use std::sync::atomic::Ordering::SeqCst;
use std::thread::sleep;
use std::time::{Duration, Instant};

use super::Floating;
use super::keeper::Notice;

/// How long a peer has to finish a flight of messages that it has begun.
const FINISHING: Duration = Duration::from_millis(15);
/// The longest wait for each later stage.
const PATIENCE: Duration = Duration::from_millis(150);
const LOOK_EVERY: Duration = Duration::from_micros(500);

/// How near the instance is to handing over.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Stage {
    #[default]
    Serving,
    /// Sessions that rest are no longer read.
    Finishing,
    /// None is read, and the last output is on its way.
    Draining,
    /// The address is gone, so what the kernel holds unread is all that it will acknowledge.
    Gone,
}

impl Floating {
    /// Gives up the address for good, after bringing sessions to rest and logging the input that
    /// they have not read. Call it just before the lease is released. It takes about two commits.
    pub fn leave(&self) {
        let shared = &self.0.shared;
        if !shared.resumes || !self.is_claimed() || shared.is_leaving.swap(true, SeqCst) {
            return;
        }
        self.enter(Stage::Finishing);
        sleep(FINISHING);
        self.enter(Stage::Draining);
        wait_until(|| self.have_all_settled(Stage::Draining));
        let (done, removed) = crossbeam_channel::bounded(0);
        drop(self.0.notices.send(Notice::Leaving(done)));
        // While the address is here, a successor finds the input that it misses, and resets.
        _ = removed.recv_timeout(PATIENCE);
        self.enter(Stage::Gone);
        wait_until(|| self.have_all_settled(Stage::Gone));
        shared.tunnelled.iter().for_each(|it| it.carrier.tunnel.flush());
    }

    pub(crate) fn stage(&self) -> Stage {
        *self.0.shared.stage.read()
    }

    /// Says that a worker has nothing left to do in `stage`, or with `None` that it has.
    pub(crate) fn note_settled(&self, worker: usize, stage: Option<Stage>) {
        self.0.shared.settled.lock().insert(worker, stage);
    }

    fn enter(&self, stage: Stage) {
        *self.0.shared.stage.write() = stage;
        self.0.shared.wake_workers();
    }

    fn have_all_settled(&self, stage: Stage) -> bool {
        let shared = &self.0.shared;
        let settled = shared.settled.lock().values().filter(|at| **at == Some(stage)).count();
        settled == shared.wakers.lock().len()
    }
}

fn wait_until(is_done: impl Fn() -> bool) {
    let deadline = Instant::now() + PATIENCE;
    while !is_done() && Instant::now() < deadline {
        sleep(LOOK_EVERY);
    }
}
