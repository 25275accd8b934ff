//! A cluster that waits for a node to move in, on the fixture's chain.

use std::fs;
use std::net::IpAddr;
use std::process::{Child, Command, Stdio};
use std::time::{Duration, Instant};

use bitcoin::consensus::encode::deserialize_hex;
use picket_config::{Config, init};
use picket_import::fixture;
use picket_lab::{Scenario, executable};
use picket_simchain::{Args, Server, rpc_url};
use picket_testbed::CHAIN_ADDRESS;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;
use tempfile::TempDir;

/// One of the lists in the fixture's `chain.json`.
pub fn recorded(list: &str) -> Vec<Value> {
    let all: Value = serde_json::from_slice(&fixture::bytes("chain.json")).unwrap();
    all[list].as_array().unwrap().clone()
}

pub fn start_chain() -> Server {
    let server = Server::start(Args { listen: vec![CHAIN_ADDRESS], block_ms: 0 }).unwrap();
    for block in recorded("blocks") {
        // Bitcoind's headers have another version, so only the transactions come out the same.
        server.client().replay(deserialize_hex(block.as_str().unwrap()).unwrap()).ok();
    }
    assert_eq!(server.client().mine(1).unwrap().height as usize, recorded("blocks").len() + 1);
    server
}

pub struct Site {
    pub configs: [Config; 3],
    pub folder: TempDir,
    local: Option<Child>,
}

impl Site {
    /// Each needs a `number` of its own.
    pub fn new(number: u8) -> Self {
        let folder = tempfile::tempdir().unwrap();
        let hosts = [1, 2, 3].map(|host| IpAddr::from([127, 0, number, host]));
        let args = init::Args::regtest(folder.path(), hosts, &rpc_url(CHAIN_ADDRESS));
        let configs = init::write(&init::Args { moving_in: true, ..args }).unwrap();
        for Config { path, .. } in &configs {
            let settings = fs::read_to_string(path).unwrap();
            fs::write(path, settings.replace("#quota_mb = 2048", "quota_mb = 24")).unwrap();
        }
        let mut this = Self { configs, folder, local: None };
        this.start_empty();
        this
    }

    /// Loses whatever the hosts have stored, but not their keys.
    pub fn start_empty(&mut self) {
        self.stop();
        for config in &self.configs {
            fs::remove_dir_all(&config.data_dir).ok();
            picket_store::init(config).unwrap();
        }
        self.start();
    }

    pub fn start(&mut self) {
        let mut local = Command::new(executable("picket").unwrap());
        local.args(["local", "--dir"]).arg(self.folder.path()).stdout(Stdio::null());
        self.local = Some(local.spawn().unwrap());
        self.insist("balance", &[]);
    }

    pub fn stop(&mut self) {
        if let Some(mut local) = self.local.take() {
            kill_process(Pid::from_child(&local), Signal::TERM).unwrap();
            local.wait().unwrap();
        }
    }

    /// Runs `picket LINE`, and returns whether it succeeded, its output and its messages.
    pub fn run(&self, line: &str, exporter: &[String]) -> (bool, String, String) {
        let mut command = Command::new(executable("picket").unwrap());
        command.args(line.split(' ')).arg("--json").arg("--config").arg(&self.configs[0].path);
        let output = command.arg("--").args(exporter).output().unwrap();
        let [out, said] = [output.stdout, output.stderr].map(|it| String::from_utf8(it).unwrap());
        (output.status.success(), out, said)
    }

    pub fn attempt(&self, line: &str, exporter: &[String]) -> Result<Vec<Value>, String> {
        match self.run(line, exporter) {
            (true, out, _) => Ok(serde_json::from_str(&out).unwrap_or_default()),
            (false, _, said) => Err(said),
        }
    }

    #[track_caller]
    pub fn ask(&self, line: &str, exporter: &[String]) -> Vec<Value> {
        self.attempt(line, exporter).expect(line)
    }

    #[track_caller]
    pub fn insist(&self, line: &str, exporter: &[String]) -> Vec<Value> {
        eventually(line, || self.attempt(line, exporter))
    }

    #[track_caller]
    pub fn refuses(&self, line: &str, exporter: &[String], reason: &str) {
        // The instances all start again when they are given keys.
        let is_early = |said: &str| said.contains("no host answers") || said.contains("not answer");
        let said = eventually(line, || match self.attempt(line, exporter).expect_err(line) {
            said if is_early(&said) => Err(said),
            said => Ok(said),
        });
        assert!(said.contains(reason), "{line}: {said}");
    }

    /// Waits until `picket import status` shows this phase, and the channels in these states.
    #[track_caller]
    pub fn reaches(&self, phase: &str, states: &str) {
        eventually(phase, || {
            let now = self.attempt("import status", &[])?.remove(0);
            (now["phase"] == phase && now["states"] == states).then_some(()).ok_or(now.to_string())
        });
    }

    /// One of the fixture's exports, addressed to this cluster.
    pub fn records(&self, name: &str) -> Vec<fixture::Record> {
        fixture::records(name, &self.configs[0].destination().unwrap())
    }

    pub fn import_keys(&self, exporter: &[String]) {
        self.ask("import keys", exporter);
        for config in &self.configs[1..] {
            fs::copy(&self.configs[0].files.imported_keys, &config.files.imported_keys).unwrap();
        }
    }

    /// Proves the state with the fixture's census of that name, once every host has its keys.
    #[track_caller]
    pub fn prove(&self, census: &str, exporter: &[String]) {
        self.insist(&prove(census), exporter);
    }

    pub fn kill_active(&self) {
        let path = eventually("an active instance", || {
            let hosts: Vec<Value> =
                serde_json::from_str(&self.run("status", &[]).1).unwrap_or_default();
            let active = hosts.iter().position(|host| host["role"] == "active");
            Ok(self.configs[active.ok_or("none")?].path.display().to_string())
        });
        let is_it = |words: Vec<String>| words.contains(&path) && words[1] == "instance";
        let mut all = procfs::process::all_processes().unwrap().flatten();
        let instance = all.find(|process| process.cmdline().is_ok_and(is_it)).unwrap();
        kill_process(Pid::from_raw(instance.pid).unwrap(), Signal::KILL).unwrap();
    }

    pub fn log(&self, host: usize) -> String {
        fs::read_to_string(self.configs[host].path.with_file_name("node.log")).unwrap()
    }
}

impl Drop for Site {
    fn drop(&mut self) {
        self.stop();
        if std::thread::panicking() {
            (0..3).for_each(|host| eprintln!("{:?}:\n{}", self.configs[host].path, self.log(host)));
        }
    }
}

pub fn prove(census: &str) -> String {
    format!("import prove --census {}", fixture::path(&format!("{census}.census")).display())
}

#[track_caller]
pub fn eventually<T>(what: &str, mut attempt: impl FnMut() -> Result<T, String>) -> T {
    let deadline = Instant::now() + Scenario::PATIENCE;
    loop {
        match attempt() {
            Ok(answer) => return answer,
            Err(error) => assert!(Instant::now() < deadline, "{what}: {error}"),
        }
        std::thread::sleep(Duration::from_millis(200));
    }
}
