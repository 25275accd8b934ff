//! A `picket tower` beside a cluster, set up as an operator would.

use std::fs::{self, File};
use std::io::{self, Write};
use std::net::IpAddr;
use std::process::{Child, Command};
use std::time::Duration;

use anyhow::{Result, ensure};
use bitcoin::{Address, Network, Script};
use picket_config::Config;
use picket_config::tower::Enrolment;
use picket_testbed::{CHAIN_ADDRESS, Host, LAB_ADDRESS};
use picket_tower::Link;
use tempfile::TempDir;

use crate::Cluster;

/// It runs at the lab's address, and ends when it is dropped.
pub struct Tower {
    /// Where its penalties go.
    pub pay_to: Address,
    port: u16,
    command: Command,
    process: Option<Child>,
    folder: TempDir,
}

impl Tower {
    /// Enrols one that will listen at `port`, one of [`picket_testbed::TOWER_PORTS`], and does not start it.
    pub fn add(cluster: &Cluster, port: u16) -> Result<Tower> {
        let (folder, pay_to) = (TempDir::new()?, Address::p2wsh(Script::new(), Network::Regtest));
        let line = format!(
            "tower add {LAB_ADDRESS} --port {port} --pay-to {pay_to} --data-dir data --chain -"
        );
        let (chain, mut pipe) = io::pipe()?;
        writeln!(pipe, "http://{}@{CHAIN_ADDRESS}", picket_simchain::CREDENTIALS)?;
        drop(pipe);
        let mut add =
            cluster.testbed.command(cluster.testbed.active(), &Vec::from_iter(line.split(' ')));
        let added = add.arg("--out").arg(folder.path()).stdin(chain).output()?;
        ensure!(added.status.success(), "{}", String::from_utf8_lossy(&added.stderr));
        let mut command = Command::new(add.get_program());
        command.args(["tower", "--config"]).arg(folder.path().join("tower.toml"));
        command.env("PICKET_LOG", "info,picket_tower=debug");
        command.stderr(File::create(folder.path().join("log"))?);
        Ok(Tower { pay_to, port, command, process: None, folder })
    }

    /// Kills it if it runs, and starts it. Returns its process id.
    pub fn restart(&mut self) -> Result<u32> {
        self.kill();
        Ok(self.process.insert(self.command.spawn()?).id())
    }

    /// Kills it, and empties its disk.
    pub fn erase(&mut self) -> Result<()> {
        self.kill();
        Ok(fs::remove_dir_all(self.folder.path().join("data"))?)
    }

    /// How many channels it says that it has, when it is asked as by a host of `cluster`.
    pub fn channels(&self, cluster: &Cluster) -> Result<usize> {
        let config = Config::load(&cluster.testbed.config_path(Host::ALL[0]))?;
        let certificate = fs::read_to_string(self.folder.path().join("tower.crt"))?;
        let (address, pay_to) = (IpAddr::V4(LAB_ADDRESS).into(), self.pay_to.to_string());
        let tower = Enrolment { address, port: self.port, certificate, pay_to };
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        Ok(runtime.block_on(Link::open(&tower, &config))?.held().keys().count())
    }

    fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            process.kill().and_then(|()| process.wait()).ok();
        }
    }

    /// For each write, the longest that a secret in it can have waited, by the tower's own log.
    pub fn lags(&self) -> Result<Vec<Duration>> {
        let log = fs::read_to_string(self.folder.path().join("log"))?;
        let lag = |rest: &str| {
            let digits = rest.split(|it: char| !it.is_ascii_digit()).find(|it| !it.is_empty())?;
            digits.parse().ok().map(Duration::from_millis)
        };
        Ok(log.split("lag_ms").skip(1).filter_map(lag).collect())
    }

    /// The size of its data.
    pub fn disk_bytes(&self) -> Result<u64> {
        let files = fs::read_dir(self.folder.path().join("data/tower"))?;
        Ok(files.flatten().flat_map(|it| it.metadata()).map(|it| it.len()).sum())
    }
}

impl Drop for Tower {
    fn drop(&mut self) {
        self.kill();
    }
}
