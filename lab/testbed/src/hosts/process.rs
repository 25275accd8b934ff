//! What `/proc` says about the hosts' processes.

use std::fs;
use std::time::Duration;

use nix::unistd::Pid;
use procfs::process::{Process, all_processes};

use crate::patience::wait_until;

const PATIENCE: Duration = Duration::from_secs(20);
const OWN_SESSION: &str = "/proc/self/autogroup";

/// The living processes of the session that `leader` started.
pub(super) fn in_session(leader: Pid) -> Vec<Pid> {
    let processes = all_processes().into_iter().flatten().flatten();
    let pids = processes.map(|process| Pid::from_raw(process.pid));
    pids.filter(|&pid| nix::unistd::getsid(Some(pid)) == Ok(leader) && !is_dead(pid)).collect()
}

/// Where Linux divides the cores among sessions first, a process's own niceness counts only within
/// its session, and a new session inherits none. So this one gets the lab's, and `more`.
///
/// Call this repeatedly: the kernel takes ten such requests a second from a user.
pub(super) fn set_session_niceness(leader: u32, more: i32) {
    let path = format!("/proc/{leader}/autogroup");
    let read = |path: &str| {
        let text = fs::read_to_string(path).ok()?;
        let (session, niceness) = text.trim().split_once(" nice ")?;
        Some((session.to_owned(), niceness.parse::<i32>().ok()?))
    };
    let Some(((its, has), (ours, labs))) = read(&path).zip(read(OWN_SESSION)) else { return };
    let wanted = (labs + more).clamp(-20, 19);
    // Until the leader has called `setsid`, its session is the lab's.
    if its != ours && has != wanted {
        fs::write(path, wanted.to_string()).ok();
    }
}

/// Waits until every thread has stopped or ended.
pub(super) fn wait_stopped(pid: Pid) -> bool {
    wait_until(PATIENCE, || all_threads_are(pid, "TZX"))
}

/// Waits until every thread has ended, so that its files and sockets are closed.
pub(super) fn wait_dead(pid: Pid) -> bool {
    wait_until(PATIENCE, || is_dead(pid))
}

fn is_dead(pid: Pid) -> bool {
    all_threads_are(pid, "ZX")
}

fn all_threads_are(pid: Pid, states: &str) -> bool {
    let tasks = Process::new(pid.as_raw()).and_then(|process| process.tasks());
    let mut stats = tasks.into_iter().flatten().filter_map(|task| task.ok()?.stat().ok());
    stats.all(|stat| states.contains(stat.state))
}

/// The CPU time of a process, the kernel's part of it, and its peak resident bytes.
pub(super) fn usage(pid: Pid) -> Option<([Duration; 2], u64)> {
    let process = Process::new(pid.as_raw()).ok()?;
    let stat = process.stat().ok()?;
    let time = |ticks| Duration::from_millis(ticks * 1000 / procfs::ticks_per_second());
    Some(([stat.utime + stat.stime, stat.stime].map(time), process.status().ok()?.vmhwm? * 1024))
}
