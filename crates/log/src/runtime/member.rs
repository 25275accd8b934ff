//! One process's life in the cluster: a standby on the caller's thread, then a holder on its own.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use parking_lot::Mutex;
use picket_kv::Client;
use tokio::runtime::Runtime;

use super::client::connect;
use super::driver::Driver;
use super::mark_file::MarkFile;
use super::store_state;
use crate::format::head::is_host_name;
use crate::protocol::{BATCH_BYTES, Config, Holder, Remembered, Room, Standby};
use crate::{
    BoxError, Ended, Error, Filter, Gatekeeper, KernelTimer, Log, Observed, Offline, Options,
    Report, Role, Status, Takeover, Takeovers, Time, priority,
};

const SAVE_MARK_EVERY: Duration = Duration::from_millis(250);
const SAVE_MARK_WITHIN: Duration = Duration::from_secs(5);
/// The thread that follows or writes the log publishes its view at every tick.
const VIEW_COUNTS_FOR: Duration = Duration::from_secs(2);

/// How far a load's fetching may run ahead of its applying.
const PAGES_AHEAD: usize = 4;

/// The application's state, built from committed records.
pub trait Replica: Send {
    /// Forgets everything. The records that follow begin at a checkpoint's mark, or at the
    /// beginning of the log.
    fn reset(&mut self);

    /// Applies the next committed record. An error ends [`Member::follow`].
    fn apply(&mut self, record: &[u8]) -> Result<(), BoxError>;

    /// Takes in all that one answer has brought, which in a load is megabytes. An application that
    /// writes partial checkpoints must provide this.
    fn apply_all(&mut self, observed: Vec<Observed>) -> Result<(), BoxError> {
        for observed in observed {
            match observed {
                Observed::Reset => self.reset(),
                Observed::Kept(_) => return Err("the log has a partial checkpoint".into()),
                Observed::Record { bytes, .. } => self.apply(&bytes)?,
                Observed::Head(_) => {}
            }
        }
        Ok(())
    }

    /// Called at every tick once the log is loaded, between records.
    fn tick(&mut self) {}

    /// Called with every record applied, before the status says that the log is stopped.
    fn stopped(&mut self) {}

    /// Whether the state lacks what was given to [`Log::halt_if_current`] on this host.
    fn lacks(&self, _evidence: &[u8]) -> bool {
        true
    }
}

/// One process's place in the cluster. Use it outside any Tokio runtime.
pub struct Member {
    filter: Option<Filter>,
    standby: Standby,
    driver: Driver,
    clients: Vec<Client>,
    handle: Handle,
    runtime: Runtime,
}

/// A view of a member for other threads.
#[derive(Clone)]
pub struct Handle(Arc<Shared>);

struct Shared {
    view: priority::Mutex<View>,
    eligible: AtomicBool,
    spares_link: AtomicBool,
    mark_file: Mutex<MarkFile>,
    /// Apart from the file, whose lock a hung disk may hold.
    mark_fault: Mutex<Option<String>>,
}

struct View {
    at: Time,
    status: Status,
    report: Report,
    remembered: Remembered,
    takeovers: Takeovers,
}

impl Member {
    /// Checks the options and reads the mark file. It does not wait for the store.
    pub fn start(options: Options) -> Result<Self, Error> {
        Self::start_founding_at(options, picket_format::Level::NEWEST)
    }

    /// The same, with the level of a log that this member begins.
    pub fn start_founding_at(
        options: Options,
        first_level: picket_format::Level,
    ) -> Result<Self, Error> {
        options.timings.check()?;
        if !is_host_name(&options.host) {
            let host = options.host;
            return Err(Error::Options(format!(
                "the host name {host:?} must be 1 to 63 letters, digits, '.', '_', ':' and '-'"
            )));
        }
        let mark_file = MarkFile::open(options.mark_path)?;
        let (runtime, clients) = connect(&options.store)?;
        let config = Config {
            cluster: options.store.cluster,
            key: options.store.key,
            host: options.host,
            holder: options.holder,
            members: clients.len(),
            other_hosts: options.others.len(),
            timings: options.timings,
            batch_bytes: BATCH_BYTES,
            first_level,
            unix_ms: options.unix_ms,
        };
        let standby = Standby::new(config, mark_file.saved().clone());
        let handle = Handle(Arc::new(Shared {
            view: priority::Mutex::new(View::of_standby(&standby)),
            eligible: AtomicBool::new(true),
            spares_link: AtomicBool::new(false),
            mark_file: Mutex::new(mark_file),
            mark_fault: Mutex::default(),
        }));
        let driver = runtime.block_on(async { Driver::new(clients.clone(), options.others) })?;
        runtime.spawn(keep_mark_saved(handle.clone()));
        Ok(Self { filter: None, standby, driver, clients, handle, runtime })
    }

    /// Puts the gate's sockets under `filter`.
    pub fn set_filter(&mut self, filter: Filter) {
        self.filter = Some(filter);
    }

    /// A view for other threads.
    pub fn handle(&self) -> Handle {
        self.handle.clone()
    }

    /// Blocks as a standby, and returns with an epoch won and every committed record applied.
    ///
    /// From then on the kernel kills the process if it stops running while its gate is open.
    pub fn follow(self, replica: &mut dyn Replica) -> Result<Log, Error> {
        let Self { filter, mut standby, mut driver, clients, handle, runtime } = self;
        let keeper = Gatekeeper::new(Box::new(KernelTimer::new()?.with(filter)));
        thread::scope(|scope| {
            let (pages, fetched) = mpsc::sync_channel(PAGES_AHEAD);
            let applier =
                scope.spawn(|| fetched.into_iter().try_for_each(|it| replica.apply_all(it)));
            let loaded = runtime.block_on(load(&mut standby, &mut driver, &handle, pages));
            let applied = applier.join().unwrap_or_else(|panic| std::panic::resume_unwind(panic));
            applied.map_err(Error::Replica).and(loaded)
        })?;
        runtime.block_on(stand_by(&mut standby, &mut driver, &handle, replica))?;
        driver.stop_watching();

        let wake = driver.wake.clone();
        let (mut holder, log) =
            standby.into_holder(Time::now(), keeper, Arc::new(move || wake.ring()));
        handle.publish(View::of_holder(&holder));
        let thread_log = log.clone();
        thread::Builder::new().name("log".into()).spawn(move || {
            if let Err(error) = priority::raise() {
                tracing::info!(%error, "the lease is renewed at ordinary priority; see `ulimit -r`");
                holder.expect_pauses();
            }
            let hold = || runtime.block_on(hold(&mut holder, &mut driver, clients, &handle));
            // A holder that cannot go on must not leave a process that looks alive.
            let ended =
                catch_unwind(AssertUnwindSafe(hold)).unwrap_or_else(|_| std::process::abort());
            let has_proof = holder.remembered().proof.is_some();
            drop(holder);
            if has_proof || matches!(ended, Ended::Halted(_) | Ended::Forked) {
                // A hung disk must not keep the process from ending.
                let (saved, is_saved) = mpsc::channel();
                thread::spawn(move || {
                    handle.save_mark();
                    _ = saved.send(());
                });
                _ = is_saved.recv_timeout(SAVE_MARK_WITHIN);
            }
            thread_log.set_ended(ended);
        })?;
        Ok(log)
    }
}

/// Fetches the log as far as a head, while another thread applies it. No standby can win before that.
async fn load(
    standby: &mut Standby,
    driver: &mut Driver,
    handle: &Handle,
    pages: mpsc::SyncSender<Vec<Observed>>,
) -> Result<(), Error> {
    while standby.is_loading() {
        advance(standby, driver, handle);
        handle.publish(View::of_standby(standby));
        let observed = observe(standby, driver).await?;
        if !observed.is_empty() && pages.send(observed).is_err() {
            break;
        }
    }
    Ok(())
}

fn advance(standby: &mut Standby, driver: &mut Driver, handle: &Handle) {
    standby.set_eligible(handle.0.eligible.load(SeqCst));
    standby.spare_link(handle.0.spares_link.load(SeqCst));
    standby.advance(Time::now());
    while let Some(call) = standby.poll_call() {
        driver.make(call);
    }
}

/// Waits for an answer or a tick.
async fn observe(standby: &mut Standby, driver: &mut Driver) -> Result<Vec<Observed>, Error> {
    if let Some((call, answer)) = driver.next().await {
        standby.handle_answer(Time::now(), call, answer)?;
    }
    Ok(std::iter::from_fn(|| standby.poll_observed()).collect())
}

async fn stand_by(
    standby: &mut Standby,
    driver: &mut Driver,
    handle: &Handle,
    replica: &mut dyn Replica,
) -> Result<(), Error> {
    let mut stopped_at = None;
    while !standby.has_won() {
        standby.judge_proof(|evidence| replica.lacks(evidence));
        advance(standby, driver, handle);
        let view = View::of_standby(standby);
        if view.status.role == Role::Standby {
            replica.tick();
        }
        if view.status.offline == Some(Offline::Stopped) && stopped_at != view.status.head {
            stopped_at.clone_from(&view.status.head);
            replica.stopped();
        }
        handle.publish(view);
        replica.apply_all(observe(standby, driver).await?).map_err(Error::Replica)?;
    }
    Ok(())
}

async fn hold(
    holder: &mut Holder,
    driver: &mut Driver,
    clients: Vec<Client>,
    handle: &Handle,
) -> Ended {
    let mut leaders = store_state::follow_leader(clients);
    loop {
        if let Ok((member, picket_kv::Status { size_bytes, quota_bytes, hears, .. })) =
            leaders.try_recv()
        {
            holder.set_store_leader(member);
            holder.set_bare_quorum(Time::now(), hears.len() == 1);
            holder.set_room(Room { size_bytes, quota_bytes });
        }
        holder.set_eligible(handle.0.eligible.load(SeqCst));
        holder.advance(Time::now());
        while let Some(call) = holder.poll_call() {
            driver.make(call);
        }
        handle.publish(View::of_holder(holder));
        if let Some(ended) = holder.ended() {
            return ended.clone();
        }
        let next = match holder.next_due() {
            Some(due) => tokio::time::timeout(due.since(Time::now()), driver.next())
                .await
                .unwrap_or_default(),
            None => driver.next().await,
        };
        if let Some((call, answer)) = next {
            holder.handle_answer(Time::now(), call, answer);
        }
    }
}

async fn keep_mark_saved(handle: Handle) {
    let mut took = Duration::ZERO;
    loop {
        // A slow disk is needed for the store's own syncs, so this takes a tenth of its time.
        tokio::time::sleep((9 * took).clamp(SAVE_MARK_EVERY, SAVE_MARK_WITHIN)).await;
        let (handle, began) = (handle.clone(), Time::now());
        _ = tokio::task::spawn_blocking(move || handle.save_mark()).await;
        took = Time::now().since(began);
    }
}

impl View {
    fn of_standby(standby: &Standby) -> Self {
        let status = standby.status(Time::now());
        Self {
            at: Time::now(),
            report: standby.report(&status),
            status,
            remembered: standby.remembered(),
            takeovers: standby.takeovers(),
        }
    }

    fn of_holder(holder: &Holder) -> Self {
        Self {
            at: Time::now(),
            status: holder.status(),
            report: holder.report(),
            remembered: holder.remembered(),
            takeovers: holder.takeovers(),
        }
    }

    fn stalled_for(&self) -> Option<Duration> {
        let age = Time::now().since(self.at);
        (age > VIEW_COUNTS_FOR && self.status.role != Role::Ended).then_some(age)
    }
}

impl Handle {
    /// The member's view of the cluster.
    pub fn status(&self) -> Status {
        let view = self.0.view.lock();
        Status { quorum: view.status.quorum && view.stalled_for().is_none(), ..view.status.clone() }
    }

    /// The age of that view, if the thread that keeps it has stopped doing so.
    pub fn stalled_for(&self) -> Option<Duration> {
        self.0.view.lock().stalled_for()
    }

    /// The latest takeovers, oldest first.
    pub fn takeovers(&self) -> Vec<Takeover> {
        let takeovers = self.0.view.lock().takeovers.clone();
        takeovers.values().cloned().collect()
    }

    /// What to answer to another host's [`OtherHost::report`](crate::OtherHost::report).
    pub fn report(&self) -> Report {
        let view = self.0.view.lock();
        Report { ready: view.report.ready && view.stalled_for().is_none(), ..view.report.clone() }
    }

    /// Says whether this host could serve, which is assumed at first. An ineligible standby lets
    /// an eligible one go first.
    pub fn set_eligible(&self, eligible: bool) {
        self.0.eligible.store(eligible, SeqCst);
    }

    /// Says whether this host's member is fetching the log, which a standby then reads only from that one.
    pub fn spare_link(&self, spares_link: bool) {
        self.0.spares_link.store(spares_link, SeqCst);
    }

    /// Why this host's mark is not on its disk, if the latest save failed.
    pub fn mark_fault(&self) -> Option<String> {
        self.0.mark_fault.lock().clone()
    }

    fn publish(&self, view: View) {
        let Status { offline, quorum, role, .. } = view.status.clone();
        let previous = std::mem::replace(&mut *self.0.view.lock(), view).status;
        let has_joined = quorum && !previous.quorum && role != Role::Active;
        match offline {
            offline if offline == previous.offline && !has_joined => {}
            Some(reason) => tracing::error!(%reason, "offline"),
            None => tracing::info!("the store is usable"),
        }
    }

    fn save_mark(&self) {
        let mut file = self.0.mark_file.lock();
        let remembered = self.0.view.lock().remembered.clone();
        file.save(remembered);
        self.0.mark_fault.lock().clone_from(&file.fault);
    }
}
