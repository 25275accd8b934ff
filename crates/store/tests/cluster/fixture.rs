//! Three supervisors and their real etcd members, on loopback addresses of their own.

use std::fs;
use std::future::pending;
use std::net::{IpAddr, TcpListener};
use std::os::unix::fs::PermissionsExt;
use std::path::Path;
use std::process::Command;
use std::sync::mpsc;
use std::time::{Duration, Instant};

use etcd_client::{
    Certificate, Client, Compare, CompareOp, ConnectOptions, Identity, TlsOptions, Txn, TxnOp,
};
use picket_config::{Config, HostId, Service, init};
use picket_log::keys::HEAD;
use picket_store::{Phase, Report, Vitals, Waiting};
use tempfile::TempDir;
use tokio::runtime::{Builder, Runtime};
use tokio::sync::oneshot;
use tokio::time::sleep;
use tracing::{Instrument, info_span};

pub struct Cluster {
    pub configs: [Config; 3],
    /// A runtime for each, so that its connections end with it.
    supervisors: [Option<Runtime>; 3],
    pub mesh: picket_mesh::Client,
    folder: TempDir,
}

/// Repeats `attempt` until it gives a value. The limit only ends a test that is stuck.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(value) = attempt().await {
            if began.elapsed() > Duration::from_millis(200) {
                println!("{what}: {:.2?}", began.elapsed());
            }
            return value;
        }
        assert!(began.elapsed() < Duration::from_secs(60), "timed out waiting for {what}");
        sleep(Duration::from_millis(25)).await;
    }
}

impl Cluster {
    /// Configured, with nothing initialised or running.
    pub fn new() -> Cluster {
        let _ = tracing_subscriber::fmt().with_test_writer().try_init();
        let folder = tempfile::tempdir().unwrap();
        let (x, y) = (rand::random_range(1..255), rand::random());
        let hosts = [1, 2, 3].map(|host| IpAddr::from([127, x, y, host]));
        let args = init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1");
        let configs = init::write(&args).unwrap();
        let mesh = picket_mesh::Client::new(&configs[0].tls().unwrap());
        Cluster { configs, supervisors: [None, None, None], mesh, folder }
    }

    pub async fn found(mut self) -> Cluster {
        for host in HostId::ALL {
            picket_store::init(self.config(host)).unwrap();
            self.start(host);
        }
        self.healthy().await;
        self
    }

    pub fn config(&self, host: HostId) -> &Config {
        &self.configs[host.index()]
    }

    pub fn start(&mut self, host: HostId) {
        let supervisor = picket_store::supervise(self.config(host).clone(), pending());
        let runtime = Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap();
        runtime.spawn(async { supervisor.await.unwrap() }.instrument(info_span!("store", %host)));
        self.supervisors[host.index()] = Some(runtime);
    }

    /// Kills the supervisor and its member.
    pub async fn kill_host(&mut self, host: HostId) {
        self.supervisors[host.index()].take().unwrap().shutdown_background();
        let free = |service| TcpListener::bind(self.config(host).listen(service)).is_ok();
        let services = [Service::EtcdPeer, Service::EtcdClient, Service::StoreMesh];
        eventually("the host to die", async || services.into_iter().all(free).then_some(())).await;
    }

    pub fn runs(&self, host: HostId) -> bool {
        self.supervisors[host.index()].is_some()
    }

    /// Stops the supervisor, but not its member, until the result is dropped.
    pub async fn freeze_supervisor(&self, host: HostId) -> mpsc::Sender<()> {
        let ((thaw, thawed), (froze, frozen)) = (mpsc::channel(), oneshot::channel());
        let block = async move { (froze.send(()), thawed.recv()) };
        self.supervisors[host.index()].as_ref().unwrap().spawn(block);
        frozen.await.unwrap();
        thaw
    }

    pub async fn signal_member(&self, host: HostId, signal: i32) -> u32 {
        let pid = eventually("a member", async || self.report(host).await?.pid).await;
        assert!(self::signal(pid, signal));
        pid
    }

    /// Kills the member, and returns once its supervisor knows.
    pub async fn kill_member(&self, host: HostId) {
        let pid = self.signal_member(host, libc::SIGKILL).await;
        self.until(host, "the exit to be seen", |report| report.pid != Some(pid)).await;
    }

    pub async fn back_up(&self, host: HostId) {
        // The supervisor removes this just after its member first votes, perhaps under the copy.
        let founding = self.config(host).store_dir().join("founding");
        self.until(host, "the founding to end", |_| !founding.exists()).await;
        self.signal_member(host, libc::SIGSTOP).await;
        self.copy_disk(host);
        self.signal_member(host, libc::SIGCONT).await;
    }

    /// Replaces the host's backup. Its member must not be running.
    pub fn copy_disk(&self, host: HostId) {
        let backup = self.folder.path().join(format!("{host}.backup"));
        copy(&self.config(host).store_dir(), &backup);
    }

    /// From its next start, this host runs `script` in etcd's place.
    pub fn wrap_etcd(&mut self, host: HostId, script: &str) {
        let path = self.folder.path().join(format!("{host}.etcd"));
        fs::write(&path, format!("#!/bin/bash\n{script}\n")).unwrap();
        fs::set_permissions(&path, fs::Permissions::from_mode(0o755)).unwrap();
        self.configs[host.index()].store.etcd = path;
    }

    /// From its next start, this host's member takes clients on a port that nobody knows.
    pub fn hide_from_clients(&mut self, host: HostId) {
        let config = self.config(host);
        let (url, ip) = (config.url(host, Service::EtcdClient), config.ip(host));
        self.wrap_etcd(host, &format!(r#"exec etcd "${{@/'{url}'/https://{ip}:0}}""#));
    }

    pub fn wipe(&self, host: HostId) {
        let store = self.config(host).store_dir();
        let lost = self.folder.path().join(format!("{host}.lost"));
        let _ = fs::remove_dir_all(&lost);
        fs::rename(store, lost).unwrap();
    }

    pub fn restore(&self, host: HostId) {
        let backup = self.folder.path().join(format!("{host}.backup"));
        let restored = self.folder.path().join("restored");
        copy(&backup, &restored);
        self.wipe(host);
        fs::rename(restored, self.config(host).store_dir()).unwrap();
    }

    pub async fn report(&self, host: HostId) -> Option<Report> {
        picket_store::report_of(self.config(host), &self.mesh, host).await.ok()
    }

    pub async fn until(&self, host: HostId, what: &str, holds: impl Fn(&Report) -> bool) -> Report {
        eventually(what, async || self.report(host).await.filter(&holds)).await
    }

    /// Requires `host` to come to wait for this reason, and to keep to it.
    pub async fn waits(&self, host: HostId, reason: Waiting) {
        self.until(host, "a wait", |report| report.phase == Phase::Waiting(reason)).await;
        sleep(Duration::from_secs(2)).await;
        assert_eq!(self.report(host).await.unwrap().pid, None);
    }

    /// Waits until three members vote under one leader.
    pub async fn healthy(&self) -> [Vitals; 3] {
        eventually("three voters", async || {
            let reports = picket_store::reports(&self.configs[0], &self.mesh).await;
            let [a, b, c] = reports.map(|report| report.ok().filter(Report::is_healthy)?.vitals);
            Some([a?, b?, c?]).filter(|all| all.iter().filter(|v| v.is_leader).count() == 1)
        })
        .await
    }

    pub async fn member_ids(&self) -> [u64; 3] {
        self.healthy().await.map(|vitals| vitals.member_id)
    }

    /// Waits until `host` has a new member among three voters.
    pub async fn replaced(&self, host: HostId, old_ids: [u64; 3]) {
        let is_new = |ids: &[u64; 3]| ids[host.index()] != old_ids[host.index()];
        eventually("a new member", async || Some(self.member_ids().await).filter(is_new)).await;
        let members = self.client(host).await.member_list().await.unwrap();
        assert_eq!(members.members().len(), 3);
    }

    /// The leader, then the followers.
    pub async fn roles(&self) -> [HostId; 3] {
        let leader = HostId::ALL[self.healthy().await.iter().position(|v| v.is_leader).unwrap()];
        [leader, leader.others()[0], leader.others()[1]]
    }

    pub async fn client(&self, host: HostId) -> Client {
        let tls = self.config(host).tls().unwrap();
        let tls = TlsOptions::new()
            .ca_certificate(Certificate::from_pem(&tls.ca_pem))
            .identity(Identity::from_pem(&tls.certificate_pem, tls.key_pem.expose()));
        let options = ConnectOptions::new().with_tls(tls).with_timeout(Duration::from_secs(2));
        let url = self.config(host).url(host, Service::EtcdClient);
        Client::connect([url], Some(options.with_require_leader(true))).await.unwrap()
    }

    /// Commits `state` through one member.
    pub async fn write(&self, host: HostId, state: &str) {
        let put = async || self.client(host).await.put(HEAD, state, None).await.ok();
        eventually("a write", put).await;
    }

    /// Replaces the state as the log replaces its head. `None` if the outcome is unknown.
    pub async fn try_swap(&self, host: HostId, expected: &str, next: &str) -> Option<()> {
        let fence = Compare::value(HEAD, CompareOp::Equal, expected);
        let swap = Txn::new().when([fence]).and_then([TxnOp::put(HEAD, next, None)]);
        self.client(host).await.txn(swap).await.ok().map(drop)
    }

    pub async fn swap(&self, host: HostId, expected: &str, next: &str) {
        eventually("a swap", async || self.try_swap(host, expected, next).await).await;
    }

    pub async fn read(&self, host: HostId) -> String {
        let get = async || self.client(host).await.get(HEAD, None).await.ok();
        eventually("a read", get).await.kvs()[0].value_str().unwrap().to_owned()
    }

    pub async fn assert_all_read(&self, state: &str) {
        for host in HostId::ALL {
            assert_eq!(self.read(host).await, state, "on {host}");
        }
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        let running: Vec<_> = self.supervisors.iter_mut().filter_map(Option::take).collect();
        std::thread::spawn(|| drop(running)).join().unwrap();
    }
}

/// Whether there was such a process.
pub fn signal(pid: impl Into<Option<u32>>, signal: i32) -> bool {
    // SAFETY: `kill` takes no pointers.
    pid.into().is_some_and(|pid| unsafe { libc::kill(pid as i32, signal) } == 0)
}

fn copy(from: &Path, to: &Path) {
    let copies = || {
        let _ = fs::remove_dir_all(to);
        Command::new("cp").arg("-a").args([from, to]).status().unwrap().success()
    };
    // A supervisor that was just frozen may still finish renaming a file.
    assert!(copies() || copies());
}
