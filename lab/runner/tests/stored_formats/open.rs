//! Starts a fixture's hosts with `picket local`, on its chain and with no peers.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::time::{Duration, Instant};

use bitcoin::Block;
use picket_config::Config;
use picket_lab::{Scenario, executable};
use picket_recovery::ChannelList;
use picket_simchain::{Args, Client, Server};
use picket_testbed::{CHAIN_ADDRESS, FLOATING_ADDRESS, Host, host_address, isolated};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;

use crate::rolling::OF_LEVEL_3;
use crate::trouble::with_store;
use crate::{BLOCKS, RECORDED, Recorded, Rows, ask, ask_text, conversion, fixture, level_2, run};

#[test]
fn a_cluster_of_0_1_0() {
    isolated(|| opens_whole("0.1.0"));
}

/// Its log starts at a checkpoint, and most of its ledger is only in a sealed segment.
#[test]
fn an_aged_cluster_of_0_1_0() {
    isolated(|| opens_whole("0.1.0-aged"));
}

#[test]
fn an_aged_cluster_of_0_3_0() {
    isolated(|| opens_whole("0.3.0-aged"));
}

#[test]
fn an_aged_cluster_of_0_4_0() {
    isolated(|| opens_whole("0.4.0-aged"));
}

#[test]
fn an_aged_cluster_of_0_5_0() {
    isolated(|| opens_whole("0.5.0-aged"));
}

#[test]
fn an_aged_cluster_of_0_6_0() {
    isolated(|| opens_whole("0.6.0-aged"));
}

#[test]
fn a_troubled_cluster_of_0_6_0() {
    isolated(|| {
        let mut cluster = Unpacked::new("0.6.0-troubled");
        // 0.6.0 listed a close that is held back as `closing`.
        cluster.recorded.answers.get_mut("channels --pending").unwrap()[0]["stage"] =
            "in-doubt".into();
        cluster.opens_whole();
    });
}

#[test]
fn the_doubts_in_a_checkpoint_of_0_6_0() {
    isolated(|| {
        let cluster = Unpacked::new("0.6.0-troubled");
        cluster.recorded.trouble.unwrap().assert_in_log(&cluster);
    });
}

#[test]
fn an_aged_cluster_of_0_7_0() {
    isolated(|| opens_whole("0.7.0-aged"));
}

#[test]
fn a_troubled_cluster_of_0_7_0() {
    isolated(|| Unpacked::new("0.7.0-troubled").opens_whole());
}

#[test]
fn a_cluster_of_0_7_0_with_psbt_fundings_a_held_payment_a_keysend_and_macaroons() {
    isolated(|| opens_whole("0.7.0-level-2"));
}

#[test]
fn an_aged_cluster_of_0_8_0() {
    isolated(|| opens_whole("0.8.0-aged"));
}

#[test]
fn a_troubled_cluster_of_0_8_0() {
    isolated(|| opens_whole("0.8.0-troubled"));
}

#[test]
fn a_cluster_of_0_8_0_with_psbt_fundings_a_held_payment_a_keysend_and_macaroons() {
    isolated(|| opens_whole("0.8.0-level-2"));
}

#[test]
fn a_rolling_upgrade_waits_for_the_finish_on_the_last_release() {
    isolated(|| {
        let cluster = Unpacked::new("0.7.0-aged");
        let (folder, _chain) = (cluster.scratch.path(), cluster.serve_chain());
        let mut local = cluster.start(OF_LEVEL_3);
        insist(folder, "the refusal", || {
            let said = cluster.check_upgrade().unwrap_err();
            said.contains("run `picket upgrade finish` on 0.8.0 first").then_some(()).ok_or(said)
        });
        insist(folder, "the raise", || cluster.run_with(OF_LEVEL_3, "upgrade finish"));
        insist(folder, "the check", || cluster.check_upgrade());
        local.kill().and_then(|()| local.wait()).unwrap();
    });
}

#[test]
fn below_level_3_no_instance_runs_and_only_a_stopped_cluster_is_raised() {
    isolated(|| {
        let cluster = Unpacked::new("0.7.0-aged");
        let (folder, chain) = (cluster.scratch.path(), cluster.serve_chain());
        let store = picket_store::store_options(&cluster.config(Host::ALL[0])).unwrap();
        let observer = picket_log::Observer::start(&store, |_, _| ()).unwrap();
        let head = || observer.read_head(Scenario::PATIENCE).unwrap().unwrap();
        let assert_refused = |line, words| {
            let said = cluster.run(line).unwrap_err();
            assert!(said.contains(words), "{said}");
        };
        let is_active = || cluster.run_with(OF_LEVEL_3, "channels");

        let local = cluster.start(OF_LEVEL_3);
        insist(folder, "the last release", is_active);
        assert_refused("upgrade stopped", "runs an older release");
        crash(local);
        with_store(&cluster, || {
            let before = head();
            assert_refused("node", "run `picket upgrade finish` on 0.8.0 first");
            assert_eq!(head(), before);

            let nodes = Host::ALL.map(|host| {
                let mut node = Command::new(executable(OF_LEVEL_3).unwrap());
                node.args(["node", "--config"]).arg(cluster.config(host).path).spawn().unwrap()
            });
            insist(folder, "the last release again", is_active);
            assert_refused("upgrade stopped", "the cluster runs");
            nodes.into_iter().for_each(crash);

            // A write of the killed active may still land.
            insist(folder, "the raise", || cluster.run("upgrade stopped"));
            let raised = head();
            assert_eq!(raised.level, picket_format::Level::THREE);
            cluster.run("upgrade stopped").unwrap();
            assert_eq!(head(), raised);
        });
        drop(chain);
        cluster.opens_whole();
    });
}

fn opens_whole(name: &str) {
    Unpacked::new(name).opens_whole();
}

/// A fixture's stopped cluster, fit to run on this machine.
pub struct Unpacked {
    scratch: TempDir,
    recorded: Recorded,
}

impl Unpacked {
    pub fn new(name: &str) -> Self {
        let scratch = tempfile::tempdir().unwrap();
        let folder = scratch.path();
        run(Command::new("tar").arg("-xf").arg(fixture(name)).arg("-C").arg(folder));
        let recorded = serde_json::from_slice(&fs::read(folder.join(RECORDED)).unwrap()).unwrap();
        Host::ALL.into_iter().for_each(|host| prepare(folder, host, &recorded));
        Self { scratch, recorded }
    }

    pub fn config(&self, host: Host) -> Config {
        Config::load(&self.scratch.path().join(host.to_string()).join("picket.toml")).unwrap()
    }

    /// Requires the recorded answers, the same after a raise of the level, a restart and the conversion
    /// of the history, and a valid close of each channel.
    pub fn opens_whole(&self) {
        self.opens_whole_after(&[]);
    }

    /// First all hosts crash once for each of `faults`, which then strikes their disks.
    pub fn opens_whole_after(&self, faults: &[&dyn Fn()]) {
        let folder = self.scratch.path();
        let server = self.serve_chain();
        let chain = server.client();
        let mut local = self.start_and_compare(&chain, false);
        for fault in faults {
            insist(folder, "three members", || ask_text(folder, "store status").map(drop));
            crash(local);
            fault();
            local = self.start_and_compare(&chain, false);
        }
        insist(folder, "the raise", || ask_text(folder, "upgrade finish").map(drop));
        kill_process(Pid::from_child(&local), Signal::TERM).unwrap();
        local.wait().unwrap();
        conversion::lengthen(self);
        let mut local = self.start_and_compare(&chain, true);

        // The chain checks both signatures, so the keys and every term of the commitment are right.
        let published = self.recorded.level_2.as_ref().map(|left| left.publish(&chain));
        for &funding in self.recorded.open.iter().chain(&published) {
            insist(folder, "a force close", || {
                let verbs = ["vouch", "close --force"];
                let said = verbs.map(|verb| ask(folder, &format!("{verb} {funding}")));
                chain.spender(funding).unwrap().map(drop).ok_or(format!("{said:?}"))
            });
        }
        if self.recorded.trouble.is_some() {
            insist(folder, "the check, after the vouch", || self.check_upgrade());
        }
        chain.mine(1).unwrap();
        insist(folder, "the closes in the books", || {
            let now = ask(folder, "balance").unwrap().remove(0);
            (now["channels_msat"] == 0).then_some(()).ok_or(format!("{now:?}"))
        });
        if self.recorded.level_2.is_some() {
            level_2::claim_held(folder, &chain);
        }
        insist(folder, "three members", || ask_text(folder, "store status").map(drop));
        local.kill().and_then(|()| local.wait()).unwrap();
    }

    fn serve_chain(&self) -> Server {
        let server = Server::start(Args { listen: vec![CHAIN_ADDRESS], block_ms: 0 }).unwrap();
        let chain = server.client();
        let blocks = fs::read(self.scratch.path().join(BLOCKS)).unwrap();
        let blocks: Vec<Block> = serde_json::from_slice(&blocks).unwrap();
        blocks.into_iter().for_each(|block| chain.replay(block).unwrap());
        server
    }

    fn start(&self, program: &str) -> Child {
        let mut local = Command::new(executable(program).unwrap());
        local.args(["local", "--dir"]).arg(self.scratch.path()).spawn().unwrap()
    }

    fn check_upgrade(&self) -> Result<(), String> {
        self.run("upgrade check")
    }

    /// Runs a command that has no `--json`.
    fn run(&self, line: &str) -> Result<(), String> {
        self.run_with("picket", line)
    }

    fn run_with(&self, program: &str, line: &str) -> Result<(), String> {
        let mut command = Command::new(executable(program).unwrap());
        command.args(line.split(' ')).arg("--config").arg(self.config(Host::ALL[0]).path);
        let output = command.output().unwrap();
        output.status.success().then_some(()).ok_or(String::from_utf8(output.stderr).unwrap())
    }

    fn start_and_compare(&self, chain: &Client, has_run: bool) -> Child {
        let folder = self.scratch.path();
        let local = self.start("picket");

        let is_converted = || conversion::is_converted(self) == has_run;
        insist(folder, "the conversion", || is_converted().then_some(()).ok_or(String::new()));
        for (line, then) in &self.recorded.answers {
            insist(folder, line, || {
                let mut now = ask(folder, line)?;
                // The test's own calls follow the recorded ones.
                if has_run && line == "actions" {
                    now.truncate(then.len());
                }
                agrees(then, &now).then_some(()).ok_or(format!("{now:?} was {then:?}"))
            });
        }
        if self.recorded.level_2.is_some() {
            level_2::assert_known(folder);
        }
        // `export` and `balance` fail unless the books add up to what the node owns.
        let lines = ask(folder, "export").unwrap();
        if let Some(trouble) = self.recorded.trouble {
            assert!(lines.iter().any(|line| line["kind"] == "lost-history"));
            let refusal = ask(folder, &format!("close --force {}", trouble.in_doubt)).unwrap_err();
            assert!(refusal.contains("vouch"), "{refusal}");
            insist(folder, "the alert", || {
                // It soon fails, since no peer is here, and still prints its report.
                let mut status = Command::new(executable("picket").unwrap());
                status.args(["status", "--json", "--config"]).arg(self.config(Host::ALL[0]).path);
                let said = String::from_utf8(status.output().unwrap().stdout).unwrap();
                said.contains("1 force closes are held back").then_some(()).ok_or(said)
            });
            insist(folder, "the check to name the close", || {
                let said = self.check_upgrade().unwrap_err();
                said.contains(&trouble.held_back.to_string()).then_some(()).ok_or(said)
            });
            assert!(chain.spender(trouble.held_back).unwrap().is_none());
        } else {
            assert_eq!(lines[0]["kind"], "opening-balance");
            assert!(!ask(folder, "transactions").unwrap().is_empty());
        }
        local
    }
}

/// Kills all its processes at one moment, and waits until they are gone.
fn crash(mut local: Child) {
    let (mut unseen, mut all) = (vec![Pid::from_child(&local)], Vec::new());
    let tasks = |pid: Pid| {
        let tasks = fs::read_dir(format!("/proc/{}/task", pid.as_raw_nonzero()));
        tasks.into_iter().flatten().flatten().map(|task| task.path())
    };
    while let Some(pid) = unseen.pop() {
        kill_process(pid, Signal::STOP).ok();
        for children in tasks(pid).flat_map(|task| fs::read_to_string(task.join("children"))) {
            unseen.extend(children.split(' ').flat_map(str::parse).flat_map(Pid::from_raw));
        }
        all.push(pid);
    }
    all.iter().rev().for_each(|&pid| _ = kill_process(pid, Signal::KILL));
    local.wait().unwrap();
    let has_files = |task: PathBuf| fs::read_dir(task.join("fd")).is_ok_and(|it| it.count() > 0);
    while all.iter().copied().flat_map(tasks).any(has_files) {
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Checks the files that are read without a cluster, and makes the host fit to run on this machine.
fn prepare(folder: &Path, host: Host, recorded: &Recorded) {
    let path = folder.join(host.to_string()).join("picket.toml");
    let config = Config::load(&path).unwrap();
    let node_id = config.keys().unwrap().node_id().key();
    assert_eq!(node_id.to_string(), recorded.node_id);
    let mut list = ChannelList::default();
    list.merge_file(&config.node_dir().join("channels.json"), &config.cluster.id).unwrap();
    let listed: Vec<_> = list.channels.values().map(|channel| channel.funding.outpoint).collect();
    assert!(recorded.open.iter().all(|funding| listed.contains(funding)), "{listed:?}");

    // Hosts that share one network stack have nowhere to move an address to.
    let text = fs::read_to_string(&path).unwrap();
    fs::write(path, text.replace(&format!("{FLOATING_ADDRESS}/24"), "none")).unwrap();
    let address = host_address(host).to_string();
    run(Command::new("ip").args(["address", "replace", &address, "dev", "lo"]));
}

/// Whether the rows are the same, in order. A later release may add columns.
fn agrees(then: &Rows, now: &Rows) -> bool {
    let mut rows = then.iter().zip(now);
    then.len() == now.len()
        && rows.all(|(then, now)| then.iter().all(|(key, value)| now.get(key) == Some(value)))
}

#[track_caller]
pub fn insist(folder: &Path, what: &str, attempt: impl Fn() -> Result<(), String>) {
    let deadline = Instant::now() + Scenario::PATIENCE;
    while let Err(error) = attempt() {
        let log = |name| fs::read_to_string(folder.join("host-1").join(name)).unwrap_or_default();
        let is_early = Instant::now() < deadline;
        assert!(is_early, "{what}: {error}\n{}{}", log("store.log"), log("node.log"));
        std::thread::sleep(Duration::from_millis(200));
    }
}
