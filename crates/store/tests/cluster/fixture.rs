//! Three parents and their members, on loopback addresses of their own.

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};
use std::{env, thread};

use bytes::Bytes;
use nix::sys::prctl::set_pdeathsig;
use nix::sys::signal::{Signal, kill, killpg};
use nix::unistd::Pid;
use picket_config::{Config, HostId, Service, init};
use picket_kv::{Client, Freshness, Request, Response, Status, Txn};
use picket_log::keys::HEAD;
use picket_store::{Report, Waiting};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};

pub const ALL: [HostId; 3] = HostId::ALL;
const ANSWER_WITHIN: Duration = Duration::from_secs(2);

pub struct Cluster {
    pub configs: [Config; 3],
    pub clients: [Client; 3],
    parents: [Option<Child>; 3],
    pub mesh: picket_mesh::Client,
    folder: TempDir,
}

/// Repeats `attempt` until it gives a value. The limit only ends a test that is stuck.
pub async fn eventually<T>(what: &str, mut attempt: impl AsyncFnMut() -> Option<T>) -> T {
    let began = Instant::now();
    loop {
        if let Some(value) = attempt().await {
            return value;
        }
        assert!(began.elapsed() < Duration::from_secs(90), "timed out waiting for {what}");
        sleep(Duration::from_millis(10)).await;
    }
}

pub fn picket() -> PathBuf {
    let program = env::current_exe().unwrap().ancestors().nth(2).unwrap().join("picket");
    assert!(program.exists(), "build {} first", program.display());
    program
}

pub fn put(key: &str, value: impl Into<Bytes>) -> Request {
    Request::Write(Txn { puts: vec![(key.into(), value.into())], ..Txn::default() })
}

pub fn get(key: &str, freshness: Freshness) -> Request {
    Request::Read(key.into()..format!("{key}\0"), freshness)
}

pub async fn ask(client: &Client, request: Request) -> Response {
    let response = timeout(ANSWER_WITHIN, client.call(request)).await;
    response.ok().and_then(Result::ok).unwrap_or(Response::Failed)
}

pub fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-rT").args([from, to]).status().unwrap().success());
}

/// Starts a service that dies with the test.
pub fn spawn(command: &mut Command, config: &Path, log: &Path) -> Child {
    let log = File::options().create(true).append(true).open(log).unwrap();
    command.env("PICKET_CONFIG", config).stdout(Stdio::null()).stderr(log).process_group(0);
    // SAFETY: `prctl` is one system call, which is safe between `fork` and `exec`.
    unsafe { command.pre_exec(|| Ok(set_pdeathsig(Signal::SIGKILL)?)) };
    command.spawn().unwrap()
}

impl Cluster {
    /// Configured, with nothing founded or running.
    pub fn new() -> Cluster {
        Self::of(picket_config::loopback::claim().unwrap().map(Into::into))
    }

    pub fn of(hosts: [picket_kv::Address; 3]) -> Cluster {
        let folder = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let args =
            init::Args::regtest(folder.path(), [picket_config::NOWHERE; 3], "http://127.0.0.1:1");
        let configs = init::write(&init::Args { hosts: hosts.into(), ..args }).unwrap();
        let tls = configs[0].tls().unwrap();
        let client = |it: &Config| {
            Client::new(it.whereabouts(it.host, Service::StoreClient), tls.mutual_client.clone())
        };
        let (clients, mesh) = (configs.each_ref().map(client), picket_mesh::Client::new(&tls));
        Cluster { configs, clients, parents: [None, None, None], mesh, folder }
    }

    /// Founded, healthy, and with the head "old".
    pub async fn running() -> Cluster {
        let mut cluster = Cluster::new();
        for host in ALL {
            picket_store::init(cluster.config(host)).unwrap();
            cluster.start(host);
        }
        cluster.write(ALL[0], "old").await;
        cluster.all_hold("old").await;
        cluster
    }

    pub fn config(&self, host: HostId) -> &Config {
        &self.configs[host.index()]
    }

    pub fn client(&self, host: HostId) -> &Client {
        &self.clients[host.index()]
    }

    pub fn edit_settings(&self, edit: impl Fn(String) -> String) {
        for Config { path, .. } in &self.configs {
            fs::write(path, edit(fs::read_to_string(path).unwrap())).unwrap();
        }
    }

    pub fn start(&mut self, host: HostId) {
        self.start_by(host, Command::new(picket()).arg("store"));
    }

    /// `command` must become `picket store`.
    pub fn start_by(&mut self, host: HostId, command: &mut Command) {
        let parent = spawn(command, &self.config(host).path, &self.log(host));
        assert!(self.parents[host.index()].replace(parent).is_none());
    }

    /// Runs `picket store` with these words, and returns what it printed.
    pub fn command(&self, host: HostId, words: &str) -> Result<String, String> {
        let mut command = Command::new(picket());
        command.arg("store").args(words.split_whitespace());
        let output = command.env("PICKET_CONFIG", &self.config(host).path).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        if output.status.success() { Ok(text) } else { Err(text) }
    }

    pub fn parent(&self, host: HostId) -> Option<Pid> {
        self.parents[host.index()].as_ref().map(|parent| Pid::from_raw(parent.id() as i32))
    }

    /// Signals the parent and its member, if the host runs.
    pub fn signal(&self, host: HostId, signal: Signal) {
        self.parent(host).inspect(|parent| killpg(*parent, signal).unwrap());
    }

    /// Signals the member, if there is one at this moment, and not its parent.
    pub fn signal_member(&self, host: HostId, signal: Signal) {
        let Some(parent) = self.parent(host) else { return };
        let children =
            fs::read_to_string(format!("/proc/{parent}/task/{parent}/children")).unwrap();
        for child in children.split_whitespace() {
            _ = kill(Pid::from_raw(child.parse().unwrap()), signal);
        }
    }

    /// As a loss of power does, but for unsynced writes.
    pub async fn kill_host(&mut self, host: HostId) {
        self.signal(host, Signal::SIGKILL);
        self.parents[host.index()].take().unwrap().wait().unwrap();
        let is_free = |service| TcpListener::bind(self.config(host).listen(service)).is_ok();
        let services = [Service::StorePeer, Service::StoreClient, Service::StoreMesh];
        eventually("its end", async || services.into_iter().all(is_free).then_some(())).await;
    }

    /// As a clean shutdown does.
    pub async fn stop(&mut self, host: HostId) {
        kill(self.parent(host).unwrap(), Signal::SIGTERM).unwrap();
        let mut parent = self.parents[host.index()].take().unwrap();
        eventually("a clean stop", async || parent.try_wait().unwrap()).await;
    }

    /// Kills the member but not its parent.
    pub async fn kill_member(&self, host: HostId) {
        let pid = self.until(host, "a member", |_| true).await.pid;
        _ = kill(Pid::from_raw(pid as i32), Signal::SIGKILL);
        self.until(host, "the next member", |report| report.pid != pid).await;
    }

    pub fn back_up(&self, host: HostId) {
        _ = fs::remove_dir_all(self.backup(host));
        self.signal(host, Signal::SIGSTOP);
        fs::create_dir_all(self.config(host).store_dir()).unwrap();
        copy(&self.config(host).store_dir(), &self.backup(host));
        self.signal(host, Signal::SIGCONT);
    }

    pub fn backup(&self, host: HostId) -> PathBuf {
        self.folder.path().join(format!("{host}.backup"))
    }

    pub fn wipe(&self, host: HostId) {
        let gone = tempfile::tempdir_in(self.folder.path()).unwrap();
        fs::create_dir_all(self.config(host).store_dir()).unwrap();
        fs::rename(self.config(host).store_dir(), gone.path().join("store")).unwrap();
    }

    pub fn restore(&self, host: HostId) {
        self.wipe(host);
        copy(&self.backup(host), &self.config(host).store_dir());
    }

    pub async fn report(&self, host: HostId) -> Option<Report> {
        picket_store::report_of(self.config(host), &self.mesh, host).await.ok()
    }

    pub async fn until(&self, host: HostId, what: &str, holds: impl Fn(&Report) -> bool) -> Report {
        eventually(what, async || self.report(host).await.filter(&holds)).await
    }

    pub async fn until_status(&self, host: HostId, what: &str, holds: impl Fn(&Status) -> bool) {
        self.until(host, what, |report| report.status.as_ref().is_some_and(&holds)).await;
    }

    pub async fn waits(&self, host: HostId, reason: Waiting) -> Report {
        self.until(host, &format!("{reason:?}"), |report| report.waiting() == Some(reason)).await
    }

    /// Three healthy members with no pact. Returns the leader, and then the others.
    pub async fn healthy(&self) -> [HostId; 3] {
        let is_settled =
            |it: &Status| it.is_healthy() && it.pact_with.is_none() && it.hears.len() == 2;
        eventually("three healthy members", async || {
            let mut leader = None;
            for host in ALL {
                let report = self.report(host).await?;
                report.status.as_ref().filter(|status| is_settled(status))?;
                leader = leader.or(report.is_leader().then_some(host));
            }
            leader.map(|leader| [leader, leader.others()[0], leader.others()[1]])
        })
        .await
    }

    pub async fn commit(&self, host: HostId, request: Request) {
        let attempt = async || ask(self.client(host), request.clone()).await;
        eventually("a commit", async || (attempt().await == Response::Committed).then_some(()))
            .await
    }

    pub async fn write(&self, host: HostId, head: &'static str) {
        self.commit(host, put(HEAD, head)).await;
    }

    pub async fn read(&self, host: HostId, key: &str) -> Option<Bytes> {
        eventually("a read", async || {
            match ask(self.client(host), get(key, Freshness::Latest)).await {
                Response::Read { mut items, .. } => Some(items.pop().map(|item| item.value)),
                _ => None,
            }
        })
        .await
    }

    pub async fn holds(&self, host: HostId, head: &str) {
        assert_eq!(self.read(host, HEAD).await.unwrap(), head, "on {host}");
    }

    pub async fn all_hold(&self, head: &str) {
        for host in self.healthy().await {
            self.holds(host, head).await;
        }
    }

    /// Neither a read nor a write succeeds, for much longer than an election takes.
    pub async fn serves_nothing(&self, host: HostId) {
        let requests = [get(HEAD, Freshness::Latest), put("probe", "")];
        let [read, write] = requests.map(|request| ask(self.client(host), request));
        assert_eq!(tokio::join!(read, write), (Response::Failed, Response::Failed));
    }

    fn log(&self, host: HostId) -> PathBuf {
        self.folder.path().join(format!("{host}.log"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for host in ALL {
            self.parent(host).map(|parent| killpg(parent, Signal::SIGKILL));
            self.parents[host.index()].take().map(|mut parent| parent.wait());
            let log = fs::read_to_string(self.log(host)).unwrap_or_default();
            let has_panicked = log.contains("panicked");
            if thread::panicking() || has_panicked {
                println!("{host}:\n{log}");
            }
            assert!(thread::panicking() || !has_panicked, "a member of {host} panicked");
        }
    }
}

pub fn member(host: HostId) -> picket_kv::MemberId {
    picket_kv::MemberId::ALL[host.index()]
}
