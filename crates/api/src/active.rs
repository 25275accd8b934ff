//! The attached node, with its answers kept for a moment so that a burst of calls costs it one.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::{Duration, Instant};

use bitcoin::OutPoint;
use picket_router::{OpenRequest, Tool};
use picket_suspects::{contain, on_behalf};
use tokio::sync::{Mutex, OnceCell, Semaphore, watch};

use crate::books::KeptOverview;
use crate::consent::Lapse;
use crate::lnd::{Feeds, Seat};
use crate::model::{PolicyChange, View};
use crate::proto::picket::Activity;
use crate::{Consent, Failure, Node, QueryLane};

/// Each peer must answer before any channel of the transaction can be funded.
const MAX_OPENINGS: usize = 100;
const KEEP_VIEW: Duration = Duration::from_secs(1);
const KEEP_ACTIVITY: Duration = Duration::from_millis(250);
/// Threads for each kind of blocking call, so that no kind can hold up another.
const READS: usize = 16;
/// Each may keep a core busy. With one, a long export would hold up every report.
const QUERIES: usize = 2;
const LISTS: usize = 2;
const CHANGES: usize = 16;
const WAITS_FOR_PEERS: usize = 128;
const SPENDS: usize = 64;

pub struct Active {
    pub node: Arc<dyn Node>,
    pub since: Instant,
    reading: Arc<Semaphore>,
    /// For the reads of calls that move money, which no reader may hold up.
    preparing: Arc<Semaphore>,
    querying: QueryLane,
    listing: Arc<Semaphore>,
    changing: Arc<Semaphore>,
    waiting: Arc<Semaphore>,
    spending: Arc<Semaphore>,
    /// Counts changes made through the API. A caller always reads its own.
    changes: Arc<AtomicU64>,
    view: Kept<View>,
    measuring: Kept<()>,
    activity: watch::Sender<Option<Activity>>,
    pub acceptor: Seat<crate::lnd::Open>,
    pub interceptor: Seat<()>,
    pub feeds: Feeds,
    pub overview: KeptOverview,
    /// A permit serves once, and a repeat of the call must not be told that a stop under way is refused.
    pub stop_permitted: OnceCell<()>,
}

/// A value, when it was read, and after how many changes.
type Kept<T> = Arc<Mutex<Option<(Arc<T>, Instant, u64)>>>;

impl Active {
    pub fn new(node: Arc<dyn Node>) -> Self {
        let (changes, view, measuring, activity) = Default::default();
        let [reading, preparing, listing, changing, waiting, spending] =
            [READS, READS, LISTS, CHANGES, WAITS_FOR_PEERS, SPENDS]
                .map(|threads| Arc::new(Semaphore::new(threads)));
        Self {
            node,
            since: Instant::now(),
            reading,
            preparing,
            querying: QueryLane::new(QUERIES),
            listing,
            changing,
            waiting,
            spending,
            changes,
            view,
            measuring,
            activity,
            acceptor: Seat::new(Tool::Acceptor),
            interceptor: Seat::new(Tool::Interceptor),
            feeds: Feeds::default(),
            overview: KeptOverview::default(),
            stop_permitted: OnceCell::new(),
        }
    }

    pub async fn view(&self) -> Result<Arc<View>, Failure> {
        self.kept(&self.view, KEEP_VIEW, |node| node.snapshot().map(View::new)).await
    }

    /// Brings [`latest_activity`](Self::latest_activity) up to date, even if the caller hangs up.
    pub async fn measure_activity(&self) {
        let (since, latest) = (self.since, self.activity.clone());
        let read = move |node: &dyn Node| {
            let activity = node.activity()?;
            let sampled_us = since.elapsed().as_micros() as u64;
            latest.send_replace(Some(Activity { sampled_us, ..activity }));
            Ok(())
        };
        _ = self.kept(&self.measuring, KEEP_ACTIVITY, read).await;
    }

    /// The last counts and alerts that the node gave, and their age.
    pub fn latest_activity(&self) -> Option<(Activity, Duration)> {
        let activity = self.activity.borrow().clone()?;
        let age = self.since.elapsed().saturating_sub(Duration::from_micros(activity.sampled_us));
        Some((activity, age))
    }

    /// Runs a blocking call at once, for a caller that makes one at a time. It finishes even if the
    /// caller hangs up.
    pub async fn run<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn Node) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let node = self.node.clone();
        let answer = tokio::task::spawn_blocking(on_behalf(move || call(&*node))).await;
        answer.unwrap_or(Err(Failure::Uncommitted))
    }

    async fn run_in<T: Send + 'static>(
        &self,
        lane: &Arc<Semaphore>,
        call: impl FnOnce(&dyn Node) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let place = lane.clone().acquire_owned().await.expect("a lane is never closed");
        self.run(move |node| (call(node), place).0).await
    }

    pub async fn read<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn Node) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let lane = if Consent::of_call().is_ok() { &self.preparing } else { &self.reading };
        self.run_in(lane, call).await
    }

    /// Reads a page of invoices or payments, and makes an `answer` of it. Until its turn has come
    /// it holds neither memory nor a thread.
    pub async fn list<P: Send + 'static, T: Send + 'static>(
        &self,
        page: impl Future<Output = Result<P, Failure>>,
        answer: impl FnOnce(P) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let place = self.listing.clone().acquire_owned().await.expect("a lane is never closed");
        let page = page.await?;
        self.run(move |_| (Ok(answer(page)), place).0).await
    }

    /// A read of the history. It stops if the caller hangs up.
    pub async fn query<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn Node) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let node = self.node.clone();
        self.querying.run(move || call(&*node)).await
    }

    /// Runs a call that may wait for the graph. A panic fails only this call: it can leave no
    /// more than a route's score half changed.
    pub async fn with_network<T: Send + 'static>(
        &self,
        call: impl FnOnce(&picket_graph::Network) -> T + Send + 'static,
    ) -> Result<T, Failure> {
        let bug = || Failure::Refused("this call has met a bug, which the node's log shows".into());
        self.read(move |node| contain(|| call(&node.network())).ok_or_else(bug)).await
    }

    pub async fn change<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn Node) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        self.run_in(&self.changing, self.counted(call)).await
    }

    /// A change that waits for a peer.
    pub async fn change_with_peer<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn Node) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        self.run_in(&self.waiting, self.counted(call)).await
    }

    /// An opening or a withdrawal. It never queues, since a caller that lost its answer is told by
    /// when it must have begun.
    pub async fn spend<T: Send + 'static>(
        &self,
        call: impl FnOnce(&dyn Node) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        let place = self.spending.clone().try_acquire_owned().map_err(|_| {
            Failure::Refused(format!(
                "{SPENDS} openings and withdrawals are under way; nothing was done"
            ))
        })?;
        let call = self.counted(call);
        self.run(move |node| (call(node), place).0).await
    }

    /// Makes the next read show what has happened so far.
    pub fn note_change(&self) {
        self.changes.fetch_add(1, SeqCst);
    }

    fn counted<T, F: FnOnce(&dyn Node) -> T>(
        &self,
        call: F,
    ) -> impl FnOnce(&dyn Node) -> T + use<T, F> {
        let changes = self.changes.clone();
        move |node| {
            let outcome = call(node);
            changes.fetch_add(1, SeqCst);
            outcome
        }
    }

    /// Amends the kept view instead of dropping it. Tools change one channel at a time, and read
    /// in between.
    pub async fn set_policies(&self, changes: Vec<PolicyChange>) -> Result<(), Failure> {
        let view = self.view.clone();
        self.run_in(&self.changing, move |node| {
            let outcome = node.set_policies(changes);
            let mut slot = view.blocking_lock();
            let in_force = outcome.inspect_err(|_| *slot = None)?;
            if let Some((view, ..)) = &mut *slot {
                in_force.into_iter().for_each(|each| Arc::make_mut(view).amend(each));
            }
            Ok(())
        })
        .await
    }

    /// Opens channels with one transaction. It gives up if the caller may have left.
    pub async fn open(
        &self,
        mut requests: Vec<OpenRequest>,
        outlay: picket_onchain::Outlay,
    ) -> Result<Vec<OutPoint>, Failure> {
        requests.iter_mut().for_each(|request| request.choices.outlay = outlay.clone());
        self.open_with(requests.len(), |node, is_wanted| node.open(requests, is_wanted)).await
    }

    /// Runs a call that opens so many `channels`, and can ask whether its caller is still there.
    pub async fn open_with<T: Send + 'static>(
        &self,
        channels: usize,
        call: impl FnOnce(&dyn Node, &dyn Fn() -> bool) -> Result<T, Failure> + Send + 'static,
    ) -> Result<T, Failure> {
        if !(1..=MAX_OPENINGS).contains(&channels) {
            return Err(Failure::Refused(format!("open 1 to {MAX_OPENINGS} channels at a time")));
        }
        let consent = Consent::of_call()?;
        self.spend(move |node| {
            consent.take()?;
            let opened = call(node, &|| consent.check().is_ok());
            opened.map_err(|failure| match (failure, consent.check()) {
                (Failure::Refused(reason), Err(Lapse::Caller)) => Failure::Refused(format!(
                    "{reason}. An opening waits for a peer only while its caller answers HTTP/2 \
                     PINGs, or for 5 s over HTTP/1"
                )),
                (Failure::Refused(reason), Err(Lapse::Credential(why))) => Failure::Refused(
                    format!("{reason}. An opening ends with its caller's credential, and {why}"),
                ),
                (other, _) => other,
            })
        })
        .await
    }

    /// The lock travels with the blocking call, so callers that give up cannot pile up reads.
    async fn kept<T: Send + Sync + 'static>(
        &self,
        kept: &Kept<T>,
        keep_for: Duration,
        read: impl FnOnce(&dyn Node) -> Result<T, Failure> + Send + 'static,
    ) -> Result<Arc<T>, Failure> {
        let changes = self.changes.load(SeqCst);
        let mut slot = kept.clone().lock_owned().await;
        if let Some((value, read_at, after_changes)) = &*slot
            && read_at.elapsed() < keep_for
            && *after_changes >= changes
        {
            return Ok(value.clone());
        }
        let changes = self.changes.load(SeqCst);
        self.run(move |node| {
            *slot = None;
            let value = Arc::new(read(node)?);
            *slot = Some((value.clone(), Instant::now(), changes));
            Ok(value)
        })
        .await
    }
}
