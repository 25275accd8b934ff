//! One service on one host, kept running as a service manager would.

use std::fs::OpenOptions;
use std::path::PathBuf;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};
use std::{mem, thread};

use anyhow::{Context, Result};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use parking_lot::Mutex;

use super::births::Births;
use super::network::Stack;
use super::{clock, process};
use crate::{Cores, Service};

const RESTART_DELAY: Duration = Duration::from_secs(1);

/// How to start a service.
#[derive(Clone)]
pub(super) struct Launch {
    pub(super) service: Service,
    pub(super) program: PathBuf,
    pub(super) config: PathBuf,
    pub(super) log: PathBuf,
    pub(super) environment: Vec<(String, String)>,
    pub(super) cores: Cores,
    pub(super) niceness: i32,
    /// The program does its work in a child, and restarts that itself.
    pub(super) supervises: bool,
}

/// What the faults in force ask of a service.
#[derive(Clone, Copy, Default)]
pub(super) struct Orders {
    /// No worker may start.
    pub(super) barred: bool,
    /// Nothing at all may start.
    pub(super) off: bool,
    pub(super) worker_frozen: bool,
    pub(super) supervisor_frozen: bool,
    pub(super) clock_offset_ns: i64,
}

/// The *worker* is the instance or the store member; the *supervisor* is the `picket` command above it.
pub(super) struct Unit {
    pub(super) launch: Launch,
    /// When each worker started.
    pub(super) births: Arc<Mutex<Vec<Instant>>>,
    /// When a worker was last killed at birth.
    pub(super) last_refusal: Arc<Mutex<Option<Instant>>>,
    barred: Arc<AtomicBool>,
    orders: Orders,
    terminated: bool,
    leader: Option<Child>,
    may_start_at: Instant,
    stopped: Vec<Pid>,
    clocks_are_stepped: bool,
}

impl Unit {
    pub(super) fn new(launch: Launch) -> Self {
        Self {
            launch,
            births: Arc::default(),
            last_refusal: Arc::default(),
            barred: Arc::default(),
            orders: Orders::default(),
            terminated: false,
            leader: None,
            may_start_at: Instant::now(),
            stopped: Vec::new(),
            clocks_are_stepped: false,
        }
    }

    pub(super) fn leader(&self) -> Option<Pid> {
        self.leader.as_ref().map(|child| Pid::from_raw(child.id() as i32))
    }

    /// Every living process, the supervisor first.
    pub(super) fn processes(&self) -> Vec<Pid> {
        let mut pids = self.leader().map(process::in_session).unwrap_or_default();
        pids.sort_by_key(|&pid| Some(pid) != self.leader());
        pids
    }

    pub(super) fn workers(&self) -> Vec<Pid> {
        let mut pids = self.processes();
        pids.retain(|&pid| !self.is_supervisor(pid));
        pids
    }

    fn is_supervisor(&self, pid: Pid) -> bool {
        self.launch.supervises && Some(pid) == self.leader()
    }

    /// Takes new orders, and stops or wakes processes to match them.
    pub(super) fn obey(&mut self, orders: Orders) {
        self.orders = orders;
        self.barred.store(orders.barred, Ordering::SeqCst);
        let mut frozen = self.processes();
        frozen.retain(|&pid| match self.is_supervisor(pid) {
            true => orders.supervisor_frozen,
            false => orders.worker_frozen,
        });
        signal(&frozen, Signal::SIGSTOP);
        self.stopped.retain(|pid| !frozen.contains(pid));
        signal(&self.stopped, Signal::SIGCONT);
        self.stopped = frozen;
    }

    /// Gives every process the wall clock that the orders ask for.
    pub(super) fn set_clocks(&mut self) -> Result<()> {
        let offset_ns = self.orders.clock_offset_ns;
        if offset_ns != 0 || self.clocks_are_stepped {
            self.clocks_are_stepped = true;
            for pid in self.processes() {
                clock::set_offset(pid, offset_ns, self.stopped.contains(&pid))?;
            }
            self.clocks_are_stepped = offset_ns != 0;
        }
        Ok(())
    }

    /// Asks the service to stop, as an operator would. It starts again by itself.
    pub(super) fn terminate(&mut self) -> Option<Pid> {
        self.terminated = true;
        self.leader().inspect(|&pid| signal(&[pid], Signal::SIGTERM))
    }

    /// Starts the service if it should be running. Returns the status of an exit that nobody
    /// ordered.
    pub(super) fn tend(&mut self, stack: &Stack) -> Result<Option<ExitStatus>> {
        let held_down = self.orders.off || (self.orders.barred && !self.launch.supervises);
        if let Some(leader) = &mut self.leader {
            let Some(status) = leader.try_wait()? else {
                process::set_session_niceness(leader.id(), self.launch.niceness);
                return Ok(None);
            };
            self.stop();
            if !held_down {
                self.may_start_at = Instant::now() + RESTART_DELAY;
                return Ok((!mem::take(&mut self.terminated)).then_some(status));
            }
        }
        if !held_down && !self.orders.supervisor_frozen && Instant::now() >= self.may_start_at {
            self.may_start_at = Instant::now() + RESTART_DELAY;
            self.leader = Some(stack.enter(|| self.spawn())?);
        }
        Ok(None)
    }

    /// Must run on a thread of its own, which keeps the CPU set, the niceness and the filter.
    fn spawn(&self) -> Result<Child> {
        let Launch { service, program, config, log, environment, cores, niceness, supervises } =
            &self.launch;
        rustix::process::nice(*niceness)?;
        let births = Births::of_this_thread()?;
        let (barred, born, refused) =
            (self.barred.clone(), self.births.clone(), self.last_refusal.clone());
        let (mut leader, supervises) = (None, *supervises);
        thread::spawn(move || {
            births.attend(|pid| {
                if *leader.get_or_insert(pid) == pid && supervises {
                    return true;
                }
                let may_live = !barred.load(Ordering::SeqCst);
                match may_live {
                    true if is_run_by_an_instance(pid) || !is_run_by_main_thread(pid, leader) => {}
                    true => born.lock().push(Instant::now()),
                    false => *refused.lock() = Some(Instant::now()),
                }
                may_live
            })
        });
        cores.confine_this_thread()?;
        let log = OpenOptions::new().create(true).append(true).open(log)?;
        let child = Command::new("setsid")
            .arg(program)
            .args([service.name(), "--config"])
            .arg(config)
            .envs(environment.iter().cloned())
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .spawn();
        child.context("cannot start `setsid`, from the package util-linux")
    }

    /// Kills everything and waits for it to be gone.
    pub(super) fn stop(&mut self) {
        if let Some(leader) = &mut self.leader {
            leader.kill().ok();
            leader.wait().ok();
        }
        let orphans = self.processes();
        signal(&orphans, Signal::SIGKILL);
        orphans.into_iter().for_each(|pid| _ = process::wait_dead(pid));
        self.leader = None;
    }
}

impl Drop for Unit {
    fn drop(&mut self) {
        self.stop();
    }
}

/// A parent's other threads run `nft` and the command that moves an address. Until its `execve`, a
/// process has the name of the thread that made it.
fn is_run_by_main_thread(pid: Pid, leader: Option<Pid>) -> bool {
    let name = |pid| std::fs::read(format!("/proc/{pid}/comm")).ok();
    name(pid) == leader.and_then(name)
}

/// An instance runs `nft`, which is no new instance. Until its `execve`, a process has its parent's words.
fn is_run_by_an_instance(pid: Pid) -> bool {
    let words = std::fs::read(format!("/proc/{pid}/cmdline")).unwrap_or_default();
    words.split(|byte| *byte == 0).nth(1) == Some(b"instance")
}

/// A process that has just died needs no signal.
pub(super) fn signal(pids: &[Pid], signal: Signal) {
    pids.iter().for_each(|&pid| _ = kill(pid, signal));
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    #[test]
    fn each_instance_is_a_birth_and_no_program_that_it_runs_is() {
        let folder = tempfile::tempdir().unwrap();
        let path = |name| folder.path().join(name);
        // `sh node` is the supervisor, and `sh instance` the instance.
        fs::write(path("node"), "/bin/sh instance; /bin/sh instance; exit").unwrap();
        fs::write(path("instance"), "/bin/true; /bin/true; exit").unwrap();
        std::env::set_current_dir(&folder).unwrap();
        let unit = Unit::new(Launch {
            service: Service::Node,
            program: "/bin/sh".into(),
            config: path("unread"),
            log: path("log"),
            environment: Vec::new(),
            cores: Cores::default(),
            niceness: 0,
            supervises: true,
        });
        let mut leader =
            thread::scope(|scope| scope.spawn(|| unit.spawn()).join()).unwrap().unwrap();
        assert!(leader.wait().unwrap().success());
        assert_eq!(unit.births.lock().len(), 2);
    }
}
