//! Three real etcd members on a loopback address of their own, and instances as threads.

use std::net::{Ipv4Addr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::process::{Child, Command, Output, Stdio};
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;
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
    address: Ipv4Addr,
    pub flags: Vec<String>,
    members: Vec<Child>,
    handles: Arc<Mutex<[Option<Handle>; 3]>>,
}

impl Cluster {
    pub fn start() -> Self {
        Self::with_flags(&[])
    }

    pub fn with_flags(flags: &[&str]) -> Self {
        let [a, b, c] = [(); 3].map(|()| rand::random_range(2..255));
        let mut cluster = Self {
            folder: TempDir::new().unwrap(),
            address: Ipv4Addr::new(127, a, b, c),
            flags: flags.iter().map(|&flag| flag.into()).collect(),
            members: Vec::new(),
            handles: Arc::default(),
        };
        cluster.start_members();
        cluster
    }

    fn client_address(&self, member: u16) -> SocketAddr {
        (self.address, 2400 + member).into()
    }

    pub fn start_members(&mut self) {
        let peer_url = |member: u16| format!("http://{}:{}", self.address, 2500 + member);
        let all: Vec<_> = (0..3).map(|member| format!("m{member}={}", peer_url(member))).collect();
        for member in 0..3 {
            let (client, peer) =
                (format!("http://{}", self.client_address(member)), peer_url(member));
            let mut etcd = Command::new("etcd");
            etcd.args(["--name", &format!("m{member}"), "--initial-cluster", &all.join(",")])
                .args(["--listen-client-urls", &client, "--advertise-client-urls", &client])
                .args(["--listen-peer-urls", &peer, "--initial-advertise-peer-urls", &peer])
                .args(["--pre-vote", "--heartbeat-interval=50", "--election-timeout=500"])
                .args(&self.flags)
                .arg("--data-dir")
                .arg(self.folder.path().join(format!("store/{member}")))
                .stderr(Stdio::null());
            // SAFETY: `prctl` is a plain system call, which is safe between fork and exec.
            unsafe { etcd.pre_exec(|| Ok(nix::sys::prctl::set_pdeathsig(Signal::SIGKILL)?)) };
            self.members.push(etcd.spawn().expect("these tests need `etcd` on the PATH"));
        }
    }

    pub fn stop_members(&mut self) {
        for mut member in self.members.drain(..) {
            member.kill().unwrap();
            member.wait().unwrap();
        }
    }

    pub fn signal(&self, member: usize, signal: Signal) {
        kill(Pid::from_raw(self.members[member].id() as i32), signal).unwrap();
    }

    /// Runs `etcdctl` until it succeeds, and returns what it printed.
    pub fn etcdctl(&self, arguments: &[&str]) -> String {
        let output: Output = wait_for("etcdctl", || {
            let endpoints = self.store().endpoints.join(",");
            let mut etcdctl = Command::new("etcdctl");
            let output =
                etcdctl.args(["--endpoints", &endpoints]).args(arguments).output().unwrap();
            output.status.success().then_some(output)
        });
        String::from_utf8_lossy(&output.stdout).into()
    }

    pub fn store(&self) -> StoreOptions {
        let endpoints = (0..3).map(|member| format!("http://{}", self.client_address(member)));
        StoreOptions {
            endpoints: endpoints.collect(),
            tls: None,
            cluster: "test".into(),
            key: [7; 32],
        }
    }

    pub fn instance(&self, host: usize) -> Instance {
        self.instance_with(host, |_| {})
    }

    pub fn instance_with(&self, host: usize, adjust: impl FnOnce(&mut Options)) -> Instance {
        let relay = Relay::start(self.address, [0, 1, 2].map(|member| self.client_address(member)));
        let other = |other| Arc::new(Other(self.handles.clone(), other)) as Arc<dyn OtherHost>;
        let mut options = Options {
            store: StoreOptions { endpoints: relay.endpoints.clone(), ..self.store() },
            host: format!("host-{host}"),
            holder: HolderId::random(),
            mark_path: self.folder.path().join(format!("mark-{host}")),
            timings: timings(),
            others: (0..3).filter(|&other| other != host).map(other).collect(),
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
            let status = self.handle.status();
            status.role == Role::Standby && status.offline.is_none() && self.handle.report().witness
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
