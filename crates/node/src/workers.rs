//! How other threads reach the shards.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use picket_channel::PaymentHash;
use picket_log::Time;
use picket_router::{Directory, Mail, Shard, ShardId};
use picket_transport::{Endpoint, Waker};
use tokio::sync::{broadcast, oneshot};

/// With this much mail undelivered, no worker reads from its peers. That bounds the inboxes.
const MAX_UNDELIVERED_MAIL: usize = 16_384;
/// With this much, even mail that can wait wakes its worker, so that it never stops the reading.
const MAX_WAITING_MAIL: usize = MAX_UNDELIVERED_MAIL / 16;
/// A caller that falls further behind than this looks at its payment again.
const UNREAD_CHANGES: usize = 1024;
/// What readers may add to a turn, beyond the one that passes this.
const READING_PER_TURN: Duration = Duration::from_millis(1);

/// Runs on a worker, within a turn. What it returns runs once that turn's record is in the log.
pub type Job = Box<dyn FnOnce(&mut Shard) -> Box<dyn FnOnce()> + Send>;

/// Runs on a worker, with its connections.
pub type Visit = Box<dyn FnOnce(&Shard, &mut Endpoint) + Send>;

/// Runs between two turns, when the shard is just what the log says.
pub type Look = Box<dyn FnOnce(&Shard) + Send>;

pub enum Task {
    Mail(Vec<Mail>),
    Job(Job),
    Look(Look),
    /// A look that waits in the worker's [`Readers`].
    Read(Look),
    Visit(Visit),
    /// Peers can be reached again after an outage.
    UplinkReturned(Duration),
}

/// The reads that wait for a worker. Any number of streams can ask at once, so they get only a share
/// of its time, and all other tasks pass them.
pub struct Readers<T = Look>(VecDeque<T>);

impl<T> Readers<T> {
    pub fn new() -> Self {
        Self(VecDeque::new())
    }

    pub fn push(&mut self, read: T) {
        self.0.push_back(read);
    }

    pub fn are_waiting(&self) -> bool {
        !self.0.is_empty()
    }

    /// Has `run` do the oldest, and then more until the turn's share is spent.
    pub fn serve(&mut self, mut run: impl FnMut(T)) {
        let mut began = None;
        while began.is_none_or(|it: Instant| it.elapsed() < READING_PER_TURN)
            && let Some(read) = self.0.pop_front()
        {
            began.get_or_insert_with(Instant::now);
            run(read);
        }
    }
}

#[derive(Clone)]
pub struct Workers {
    pub directory: Arc<Directory>,
    /// Each change to a payment or an invoice of the node's own, once it is in the log.
    pub payments: broadcast::Sender<PaymentHash>,
    inboxes: Arc<[(Sender<Task>, Arc<Waker>)]>,
    undelivered: Arc<AtomicUsize>,
    /// When a worker last read a message from a peer.
    heard_ns: Arc<AtomicU64>,
}

impl Workers {
    /// Also returns each worker's end of its inbox.
    pub fn new(
        directory: Arc<Directory>,
        wakers: impl Iterator<Item = Arc<Waker>>,
    ) -> (Self, Vec<Receiver<Task>>) {
        let open = |waker| {
            let (sender, receiver) = channel();
            ((sender, waker), receiver)
        };
        let (inboxes, receivers): (Vec<_>, _) = wakers.map(open).unzip();
        let payments = broadcast::Sender::new(UNREAD_CHANGES);
        (
            Self {
                directory,
                payments,
                inboxes: inboxes.into(),
                undelivered: Arc::default(),
                heard_ns: Arc::default(),
            },
            receivers,
        )
    }

    /// Runs `job` on a shard, and does not wait.
    pub fn tell(&self, shard: ShardId, job: impl FnOnce(&mut Shard) + Send + 'static) {
        let suspect = picket_suspects::current();
        let job = move |shard: &mut Shard| {
            let _blamed = suspect.map(picket_suspects::blame);
            job(shard);
            Box::new(|| ()) as Box<dyn FnOnce()>
        };
        self.send(shard, Task::Job(Box::new(job)));
    }

    /// Runs `look` on a shard after its next turn, and does not wait.
    pub fn look(&self, shard: ShardId, look: impl FnOnce(&Shard) + Send + 'static) {
        self.send(shard, Task::Look(Box::new(look)));
    }

    /// Starts `job` on a shard now. The answer comes when its changes are in the log, perhaps
    /// uncommitted: pass it through `Journal::confirm` before
    /// it leaves the node.
    pub fn ask<T: Send + 'static, J: FnOnce(&mut Shard) -> T + Send + 'static>(
        &self,
        shard: ShardId,
        job: J,
    ) -> impl Future<Output = T> + use<T, J> {
        let (reply, answer) = oneshot::channel();
        let suspect = picket_suspects::current();
        let job = move |shard: &mut Shard| {
            let _blamed = suspect.map(picket_suspects::blame);
            let result = job(shard);
            Box::new(move || drop(reply.send(result))) as Box<dyn FnOnce()>
        };
        self.send(shard, Task::Job(Box::new(job)));
        async { answer.await.expect("workers run until the process ends") }
    }

    /// As [`ask`](Self::ask), for what changes nothing and may wait behind the node's work.
    pub async fn read<T: Send + 'static>(
        &self,
        shard: ShardId,
        read: impl FnOnce(&Shard) -> T + Send + 'static,
    ) -> T {
        let ((reply, answer), suspect) = (oneshot::channel(), picket_suspects::current());
        let read = move |shard: &Shard| {
            let _blamed = suspect.map(picket_suspects::blame);
            if !reply.is_closed() {
                reply.send(read(shard)).ok();
            }
        };
        self.send(shard, Task::Read(Box::new(read)));
        answer.await.expect("workers run until the process ends")
    }

    /// [`ask`](Self::ask)s every shard, side by side.
    pub async fn ask_each<T: Send + 'static>(
        &self,
        job: impl Fn(&mut Shard) -> T + Clone + Send + 'static,
    ) -> Vec<T> {
        let asked: Vec<_> = self.shards().map(|shard| self.ask(shard, job.clone())).collect();
        let mut answers = Vec::new();
        for answer in asked {
            answers.push(answer.await);
        }
        answers
    }

    /// Runs `visit` on every worker, and returns the answers if all come `within` that time.
    pub fn visit_each<T: Send + 'static>(
        &self,
        within: Duration,
        visit: impl Fn(&Shard, &mut Endpoint) -> T + Clone + Send + 'static,
    ) -> Option<Vec<T>> {
        let ((reply, answers), began) = (channel(), Instant::now());
        for shard in self.shards() {
            let (reply, visit) = (reply.clone(), visit.clone());
            let visit: Visit = Box::new(move |shard, it| drop(reply.send(visit(shard, it))));
            self.send(shard, Task::Visit(visit));
        }
        let next = |_| answers.recv_timeout(within.saturating_sub(began.elapsed())).ok();
        self.shards().map(next).collect()
    }

    pub fn announce_uplink(&self, outage: Duration) {
        self.shards().for_each(|shard| self.send(shard, Task::UplinkReturned(outage)));
    }

    pub fn note_heard(&self) {
        self.heard_ns.store(Time::now().ns, Relaxed);
    }

    pub fn last_heard(&self) -> Time {
        Time { ns: self.heard_ns.load(Relaxed) }
    }

    pub fn shards(&self) -> std::ops::Range<ShardId> {
        0..self.inboxes.len()
    }

    /// Delivers a turn's mail, with at most one wake-up for each shard that it names.
    pub fn post(&self, mut mail: Vec<(ShardId, Mail)>) {
        let undelivered = self.undelivered.fetch_add(mail.len(), Relaxed) + mail.len();
        mail.sort_by_key(|(shard, _)| *shard);
        while let Some(&(shard, _)) = mail.last() {
            let first = mail.partition_point(|(other, _)| *other < shard);
            let bundle: Vec<_> = mail.drain(first..).map(|(_, mail)| mail).collect();
            if undelivered < MAX_WAITING_MAIL && bundle.iter().all(Mail::can_wait) {
                self.leave(shard, Task::Mail(bundle));
            } else {
                self.send(shard, Task::Mail(bundle));
            }
        }
    }

    pub fn note_delivered(&self, count: usize) {
        self.undelivered.fetch_sub(count, Relaxed);
    }

    pub fn are_backed_up(&self) -> bool {
        self.undelivered.load(Relaxed) > MAX_UNDELIVERED_MAIL
    }

    fn send(&self, shard: ShardId, task: Task) {
        self.leave(shard, task);
        self.inboxes[shard].1.wake().expect("a worker can be woken");
    }

    /// The worker finds `task` at its next turn, which is within a second.
    fn leave(&self, shard: ShardId, task: Task) {
        self.inboxes[shard].0.send(task).expect("workers run until the process ends");
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_turn_serves_no_more_readers_once_their_share_is_spent_and_each_is_served_in_order() {
        let (mut readers, mut turns) = (Readers::new(), Vec::new());
        (0..3).for_each(|number| readers.push(number));
        while readers.are_waiting() {
            let mut served = Vec::new();
            readers.serve(|number| {
                served.push(number);
                std::thread::sleep(READING_PER_TURN);
            });
            turns.push(served);
        }
        assert_eq!(turns, [[0], [1], [2]]);
    }
}
