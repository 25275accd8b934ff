//! Three real store members on loopback addresses of their own, and instances as threads.

use std::net::TcpListener;
use std::ops::Range;
use std::os::unix::process::CommandExt;
use std::process::{Child, Command};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
use picket_config::{Config, Service, init};
use picket_kv::{Client, Freshness, Item, Request, Response, Txn};
use picket_log::*;
use tempfile::TempDir;

use crate::relay::Relay;

const PATIENCE: Duration = Duration::from_secs(40);

/// Slow enough that a busy machine neither trips the kernel timer nor passes for a dead holder.
pub fn timings() -> Timings {
    let ms = Duration::from_millis;
    let lease = ms(3_000);
    Timings { park_ahead: ms(2_000), probe_span: ms(2_000), ..Timings::with_lease(lease) }
}

#[track_caller]
pub fn wait_for<T>(what: &str, mut check: impl FnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(found) = check() {
            return found;
        }
        assert!(began.elapsed() < PATIENCE, "timed out waiting for {what}");
        std::thread::sleep(Duration::from_millis(2));
    }
}

#[track_caller]
pub fn wait_until(what: &str, mut check: impl FnMut() -> bool) {
    wait_for(what, || check().then_some(()));
}

pub fn commit(log: &Log, record: &[u8]) {
    let position = log.append(record);
    log.hurry();
    wait_until("a commit", || log.gate().committed() >= position);
}

pub struct Cluster {
    pub folder: TempDir,
    configs: [Config; 3],
    members: Vec<Child>,
    handles: Arc<Mutex<[Option<Handle>; 3]>>,
}

impl Cluster {
    pub fn start() -> Self {
        let (folder, hosts) = (TempDir::new().unwrap(), picket_config::loopback::claim().unwrap());
        let args = init::Args::regtest(&folder.path().join("store"), hosts, "http://127.0.0.1:1");
        let configs = init::write(&args).unwrap();
        configs.iter().for_each(|config| picket_store::init(config).unwrap());
        let mut cluster = Self { folder, configs, members: Vec::new(), handles: Arc::default() };
        cluster.start_members();
        cluster
    }

    pub fn start_members(&mut self) {
        for config in &self.configs {
            let mut store = Command::new(env!("CARGO_BIN_EXE_picket"));
            store.args(["store", "--config"]).arg(&config.path);
            // SAFETY: `prctl` is a plain system call, which is safe between fork and exec.
            unsafe { store.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?)) };
            self.members.push(store.spawn().unwrap());
        }
        for member in 0..3 {
            wait_until(
                "a healthy member",
                || matches!(self.ask(member, Request::Status), Some(Response::Status(it)) if it.is_healthy()),
            );
        }
    }

    pub fn stop_members(&mut self) {
        self.members.iter_mut().for_each(|member| member.kill().unwrap());
        for (mut member, config) in self.members.drain(..).zip(&self.configs) {
            member.wait().unwrap();
            let port = config.listen(Service::StoreClient);
            wait_until("the member to end", || TcpListener::bind(port).is_ok());
        }
    }

    /// Restarts the members with another quota.
    pub fn set_quota(&mut self, mb: u64) {
        self.stop_members();
        for Config { path, .. } in &self.configs {
            let text = std::fs::read_to_string(path).unwrap();
            let line = text.lines().find(|line| line.contains("quota_mb = ")).unwrap();
            std::fs::write(path, text.replace(line, &format!("quota_mb = {mb}"))).unwrap();
        }
        self.start_members();
    }

    /// The parent gets it too, since it would replace a member that stays frozen.
    pub fn signal(&self, member: usize, signal: Signal) {
        let parent = self.members[member].id();
        kill(Pid::from_raw(parent as i32), signal).unwrap();
        let child = std::fs::read_to_string(format!("/proc/{parent}/task/{parent}/children"));
        kill(Pid::from_raw(child.unwrap().trim().parse().unwrap()), signal).unwrap();
    }

    fn ask(&self, member: usize, request: Request) -> Option<Response> {
        let StoreOptions { endpoints, tls, .. } = self.store();
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
        let response = runtime.block_on(async {
            tokio::time::timeout(
                PATIENCE / 8,
                Client::new(endpoints[member].clone(), tls).call(request),
            )
            .await
        });
        response.ok()?.ok().filter(|response| *response != Response::Failed)
    }

    pub fn read(&self, range: Range<String>) -> Vec<Item> {
        match wait_for("a read", || self.ask(0, Request::Read(range.clone(), Freshness::Latest))) {
            Response::Read { items, .. } => items,
            other => panic!("{other:?}"),
        }
    }

    /// Puts a key with no fence, or deletes it.
    pub fn tamper(&self, key: &str, value: Option<&[u8]>) {
        let puts = Vec::from_iter(value.map(|value| (key.to_owned(), value.to_vec().into())));
        let txn = Txn { delete: Some(keys::only(key)), puts, ..Txn::default() };
        let response = wait_for("a write", || self.ask(0, Request::Write(txn.clone())));
        assert_eq!(response, Response::Committed);
    }

    pub fn head(&self) -> Head {
        Head::parse(&self.read(keys::only(keys::HEAD))[0].value).unwrap()
    }

    pub fn store(&self) -> StoreOptions {
        StoreOptions {
            endpoints: self.configs[0].store_endpoints().into_iter().map(Into::into).collect(),
            tls: self.configs[0].tls().unwrap().mutual_client,
            cluster: "test".into(),
            key: [7; 32],
        }
    }

    pub fn mark_path(&self, host: usize) -> std::path::PathBuf {
        self.folder.path().join(format!("mark-{host}"))
    }

    pub fn instance(&self, host: usize) -> Instance {
        self.instance_with(host, |_| {})
    }

    pub fn instance_with(&self, host: usize, adjust: impl FnOnce(&mut Options)) -> Instance {
        let relay = Relay::start(self.configs[0].store_endpoints());
        let other = |other| Arc::new(Other(self.handles.clone(), other)) as Arc<dyn OtherHost>;
        let mut options = Options {
            store: StoreOptions {
                endpoints: relay.endpoints.iter().map(|&it| it.into()).collect(),
                ..self.store()
            },
            host: format!("host-{host}"),
            holder: HolderId::random(),
            mark_path: self.mark_path(host),
            timings: timings(),
            others: (0..3).filter(|&other| other != host).map(other).collect(),
            unix_ms: picket_history::clock::own_unix_ms,
        };
        adjust(&mut options);
        let holder = options.holder;
        let member = Member::start(options).unwrap();
        let handle = member.handle();
        self.handles.lock()[host] = Some(handle.clone());
        let records = Records::default();
        let (sender, outcome) = mpsc::channel();
        let mut replica = records.clone();
        std::thread::spawn(move || sender.send(member.follow(&mut replica)));
        Instance { holder, handle, relay, records, outcome }
    }

    /// Makes a host's instance unreachable to the others.
    pub fn forget(&self, host: usize) {
        self.handles.lock()[host] = None;
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop_members();
    }
}

struct Other(Arc<Mutex<[Option<Handle>; 3]>>, usize);

impl OtherHost for Other {
    fn report(&self) -> std::pin::Pin<Box<dyn Future<Output = Option<Report>> + Send>> {
        Box::pin(std::future::ready(self.0.lock()[self.1].as_ref().map(Handle::report)))
    }
}

pub struct Instance {
    pub holder: HolderId,
    pub handle: Handle,
    pub relay: Relay,
    records: Records,
    outcome: mpsc::Receiver<Result<Log, Error>>,
}

impl Instance {
    pub fn outcome(&self) -> Result<Log, Error> {
        self.outcome.recv_timeout(PATIENCE).expect("the instance is still a standby")
    }

    pub fn lead(&self) -> Log {
        self.outcome().unwrap()
    }

    pub fn records(&self) -> Vec<Vec<u8>> {
        self.records.0.lock().clone()
    }

    pub fn wait_hot(self) -> Self {
        wait_until("a hot standby", || {
            let (status, report) = (self.handle.status(), self.handle.report());
            let has_followed = report.witness && !report.saw_one_write;
            status.role == Role::Standby && status.offline.is_none() && has_followed
        });
        self
    }

    pub fn wait_offline(&self, is_wanted: impl Fn(&Offline) -> bool) {
        wait_for("a reason to be offline", || self.handle.status().offline.filter(&is_wanted));
    }
}

#[derive(Clone, Default)]
struct Records(Arc<Mutex<Vec<Vec<u8>>>>);

impl Replica for Records {
    fn reset(&mut self) {
        self.0.lock().clear();
    }

    fn apply(&mut self, record: &[u8]) -> Result<(), BoxError> {
        self.0.lock().push(record.to_vec());
        Ok(())
    }
}
