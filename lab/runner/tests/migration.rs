//! A running cluster of the real 0.3.0 moves to today's store, as docs/operating/runbooks.md says.
//!
//! `make test` builds that release from the repository's history, as `picket-0.3.0`, and runs these.

use std::fs;
use std::io::{BufRead, BufReader};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command};
use std::thread::{scope, sleep};
use std::time::{Duration, Instant};

use picket_config::Config;
use picket_lab::{Scenario, Setup, executable};
use picket_peers::{Event, Outcome, Step};
use picket_testbed::{Host, Service, isolated};
use tempfile::TempDir;

const OLD: &str = "picket-0.3.0";
const PEERS: usize = 8;
const HOSTS: [Host; 3] = Host::ALL;
const SERVICES: [Service; 2] = [Service::Store, Service::Node];

/// Three hosts that run 0.3.0, and on which today's package has since been installed.
struct Upgrading {
    scenario: Scenario,
    /// Each host's network stack.
    stacks: [fs::File; 3],
    program: PathBuf,
    _folder: TempDir,
}

impl Upgrading {
    fn start() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let program = folder.path().join("picket");
        install(OLD, &program);
        let mut setup = Setup { floating_address: true, ..Setup::with_peers(PEERS) };
        setup.node.picket = Some(program.clone());
        let scenario = Scenario::start(setup);
        let stacks = HOSTS.map(|host| {
            let etcd = scenario.testbed.worker(host, Service::Store).unwrap();
            fs::File::open(format!("/proc/{etcd}/ns/net")).unwrap()
        });
        install("picket", &program);
        Self { scenario, stacks, program, _folder: folder }
    }

    /// `PROGRAM ARGUMENTS`, to run on a host.
    fn on(&self, host: Host, program: &str, arguments: &[&str]) -> Command {
        let stack = std::os::fd::AsRawFd::as_raw_fd(&self.stacks[host.index()]);
        let mut command = Command::new("nsenter");
        command.arg(format!("--net=/proc/{}/fd/{stack}", std::process::id()));
        command.arg(executable(program).unwrap()).args(arguments);
        command.arg("--config").arg(self.scenario.testbed.config_path(host));
        command
    }

    /// What the package's picket-migrate service runs.
    fn helper(&self, host: Host) -> Child {
        self.on(host, "picket", &["migrate", "--when-asked"]).spawn().unwrap()
    }

    fn migrate(&self) {
        let helpers = HOSTS.map(|host| self.helper(host));
        assert!(self.on(HOSTS[0], "picket", &["migrate"]).status().unwrap().success());
        helpers.into_iter().for_each(|mut helper| assert!(helper.wait().unwrap().success()));
    }

    /// Pays throughout `procedure`. Every payment must settle, with no pause of 10 s, and every
    /// service must be today's at the end.
    fn under_load(&self, procedure: impl FnOnce() + Send) {
        let Self { scenario, .. } = self;
        let held = scenario.hold(0, 1, 10_000);
        let (mut payments, began) = (vec![held], Instant::now());
        scope(|threads| {
            let operator = threads.spawn(|| {
                sleep(Duration::from_secs(1));
                procedure();
                self.await_todays_services();
            });
            while !operator.is_finished() {
                let from = payments.len() % PEERS;
                payments.push(scenario.send(scenario.payment(from, (from + 1) % PEERS, 1_000)));
                sleep(Duration::from_millis(20));
            }
        });
        scenario.swarm.release(held);
        payments.iter().for_each(|&it| assert_eq!(scenario.outcome(it), Outcome::Settled));
        scenario.assert_safe();
        let ends = scenario.history().into_iter().filter(|seen| {
            seen.at > began && matches!(seen.event, Event::Payment(_, Step::Ended(_)))
        });
        let mut ends = Vec::from_iter(ends.map(|seen| seen.at));
        ends.sort();
        let pause = ends.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap();
        println!("{} payments settled, and the longest pause was {pause:.2?}", payments.len());
        assert!(pause < Duration::from_secs(10));
    }

    fn await_todays_services(&self) {
        for (host, service) in HOSTS.into_iter().flat_map(|it| SERVICES.map(|s| (it, s))) {
            let is_todays =
                |pid| fs::read_link(format!("/proc/{pid}/exe")).is_ok_and(|it| it == self.program);
            self.scenario.eventually("today's service and its child", || {
                let worker = self.scenario.testbed.worker(host, service)?;
                let stat = fs::read_to_string(format!("/proc/{worker}/stat")).ok()?;
                let parent = stat.rsplit(") ").next()?.split(' ').nth(1)?.parse().ok()?;
                (is_todays(worker) && is_todays(parent)).then_some(())
            });
        }
    }
}

/// Replaces the file, as a package does. What runs it goes on running the old one.
fn install(name: &str, program: &Path) {
    let draft = program.with_extension("new");
    fs::copy(executable(name).unwrap(), &draft).and_then(|_| fs::rename(draft, program)).unwrap();
}

#[test]
#[ignore = "needs picket-0.3.0 and etcd"]
fn one_command_moves_a_running_cluster_and_the_old_release_never_starts_again() {
    isolated(|| {
        let cluster = Upgrading::start();
        cluster.under_load(|| cluster.migrate());
        for host in HOSTS {
            let config = Config::load(&cluster.scenario.testbed.config_path(host)).unwrap();
            assert!(!config.store_dir().join("etcd").exists());
            for command in [&["store"][..], &["store", "init"]] {
                let refusal = cluster.on(host, OLD, command).output().unwrap().stderr;
                assert!(String::from_utf8(refusal).unwrap().contains("no earlier release may run"));
            }
        }
        cluster.scenario.take_over();
        cluster.scenario.pay(0, 1, 1_000);
    });
}

#[test]
#[ignore = "needs picket-0.3.0 and etcd"]
fn nothing_changes_while_a_host_is_not_ready_or_after_the_command_is_interrupted() {
    isolated(|| {
        let cluster = Upgrading::start();
        let workers = || HOSTS.map(|it| SERVICES.map(|s| cluster.scenario.testbed.worker(it, s)));
        let before = workers();
        let mut helpers = vec![cluster.helper(HOSTS[0]), cluster.helper(HOSTS[1])];
        let mut command = cluster.on(HOSTS[0], "picket", &["migrate"]);
        let mut command = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
        sleep(Duration::from_secs(2));
        command.kill().unwrap();
        let said = String::from_utf8(command.wait_with_output().unwrap().stderr).unwrap();
        assert!(said.contains("waiting for host-3"), "{said}");
        sleep(Duration::from_millis(1_500));
        helpers.push(cluster.helper(HOSTS[2]));
        sleep(Duration::from_secs(2));
        cluster.scenario.pay(0, 1, 1_000);
        assert_eq!(workers(), before);
        helpers.into_iter().for_each(|mut helper| _ = helper.kill().and_then(|()| helper.wait()));
    });
}

#[test]
#[ignore = "needs picket-0.3.0 and etcd"]
fn nothing_changes_while_a_disk_is_mounted_in_the_folder_that_would_be_deleted() {
    isolated(|| {
        let cluster = Upgrading::start();
        let config = Config::load(&cluster.scenario.testbed.config_path(HOSTS[1])).unwrap();
        let old = config.store_dir().join("etcd");
        assert!(Command::new("mount").arg("--bind").args([&old, &old]).status().unwrap().success());
        let helpers = HOSTS.map(|host| cluster.helper(host));
        let mut command = cluster.on(HOSTS[0], "picket", &["migrate"]);
        let mut command = command.stderr(std::process::Stdio::piped()).spawn().unwrap();
        let mut said = BufReader::new(command.stderr.take().unwrap()).lines().map(Result::unwrap);
        let problem = said.find(|line| line.contains("etcd")).unwrap();
        assert!(problem.contains("host-2") && problem.contains("is a mount"), "{problem}");
        cluster.scenario.pay(0, 1, 1_000);
        assert!(!config.store_dir().join("moving").exists());

        assert!(Command::new("umount").arg(&old).status().unwrap().success());
        said.for_each(drop);
        assert!(command.wait().unwrap().success());
        helpers.into_iter().for_each(|mut helper| assert!(helper.wait().unwrap().success()));
    });
}

#[test]
#[ignore = "needs picket-0.3.0 and etcd"]
fn on_a_host_that_lost_its_disk_the_command_ends_so_that_its_services_can_be_started() {
    isolated(|| {
        let cluster = Upgrading::start();
        let testbed = &cluster.scenario.testbed;
        let config = Config::load(&testbed.config_path(HOSTS[2])).unwrap();
        let run = |program: &Path| {
            SERVICES.map(|service| testbed.restart(HOSTS[2], service, Some(program)).unwrap())
        };
        let idle = cluster.program.with_extension("idle");
        fs::write(&idle, "#!/bin/sh\nexec sleep 600\n").unwrap();
        fs::set_permissions(&idle, fs::Permissions::from_mode(0o755)).unwrap();
        run(&idle);
        fs::remove_dir_all(config.store_dir()).unwrap();
        let helpers = [cluster.helper(HOSTS[0]), cluster.helper(HOSTS[1])];
        let output = cluster.on(HOSTS[2], "picket", &["migrate"]).output().unwrap();
        assert!(output.status.success(), "{output:?}");
        assert!(String::from_utf8(output.stdout).unwrap().contains("Start `picket store`"));
        helpers.into_iter().for_each(|mut helper| assert!(helper.wait().unwrap().success()));
        run(&cluster.program);
        cluster.await_todays_services();
        cluster.scenario.pay(0, 1, 1_000);
    });
}

#[test]
#[ignore = "needs picket-0.3.0 and etcd"]
fn every_host_is_interrupted_at_another_step_under_load() {
    isolated(|| {
        let cluster = Upgrading::start();
        let interrupted = |host, step| {
            let mut command = cluster.on(host, "picket-sabotaged", &["migrate"]);
            command.env("PICKET_SABOTAGE", format!("migration_dies_when_{step}"));
            assert_eq!(command.status().unwrap().code(), Some(137));
            assert!(cluster.helper(host).wait().unwrap().success());
        };
        cluster.under_load(|| {
            scope(|threads| {
                for (host, step) in HOSTS.into_iter().zip(["barred", "store_stopped", "copied"]) {
                    threads.spawn(move || interrupted(host, step));
                }
            });
        });
    });
}

/// The steps of the last release's rolling upgrade, on one host and then on a second.
#[test]
#[ignore = "needs picket-0.3.0 and etcd"]
fn a_rolling_upgrade_is_told_to_migrate_and_a_second_restart_does_it() {
    isolated(|| {
        let cluster = Upgrading::start();
        let Upgrading { scenario, .. } = &cluster;
        cluster.under_load(|| {
            let mut helper = cluster.helper(HOSTS[2]);
            for service in SERVICES {
                scenario.testbed.restart(HOSTS[0], service, None).unwrap();
                let log = || scenario.testbed.log(HOSTS[0], service);
                scenario.eventually("the advice", || log().find("run `picket migrate`"));
            }
            let status = cluster.on(HOSTS[0], "picket", &["store", "status"]).output().unwrap();
            assert!(String::from_utf8(status.stderr).unwrap().contains("run `picket migrate`"));
            scenario.pay(2, 3, 1_000);
            scenario.testbed.restart(HOSTS[1], Service::Store, None).unwrap();
            assert!(helper.wait().unwrap().success());
        });
    });
}
