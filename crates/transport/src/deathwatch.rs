//! The parent silences an instance that is dying, where the kernel would be too late.
//!
//! The kernel removes the floating address only after it has freed the instance's memory. Until then
//! it goes on acknowledging what peers send, nobody logs that, and each of those sessions is lost.
//! And it closes nothing at all while a thread [cannot end](crate::remains).
//!
//! The parent also learns here when the last thread has stopped, which is long before it can reap.

use std::net::Ipv4Addr;
use std::os::unix::fs::MetadataExt;
use std::sync::Once;
use std::sync::atomic::AtomicU32;
use std::thread::{self, JoinHandle};
use std::time::Duration;
use std::{fs, io};

use crossbeam_channel::{Receiver, RecvTimeoutError, Sender, bounded};
use nix::errno::Errno;

use crate::floating::strip;
use crate::remains;

const LOOK_EVERY: Duration = Duration::from_millis(2);
/// After so many failed resets the operator is told, and they are tried less often.
const QUICK_TRIES: u32 = 5;
const RETRY_EVERY: Duration = Duration::from_secs(1);
/// Of a thread's [status](remains::status).
const FLAGS_FIELD: usize = 6;

/// A thread that waits for one instance's death.
pub struct Deathwatch {
    thread: JoinHandle<()>,
    ended: Sender<()>,
}

impl Deathwatch {
    /// Watches `process`, which may come to hold the `floating` address. If a successor `resumes`
    /// its sessions, the address goes before the sockets, so that their resets never leave.
    ///
    /// `stopped` may be called once the process can make no further system call.
    pub fn start(
        process: u32,
        (floating, resumes): (Option<Ipv4Addr>, bool),
        stopped: impl FnOnce() + Send + 'static,
    ) -> io::Result<Self> {
        let (ended, has_ended) = bounded(0);
        let remove_address = move || {
            if let Some(Err(error)) = floating.map(|address| strip(process, address)) {
                tracing::warn!(%error, "the floating address goes only when the instance has ended");
            }
        };
        let thread = thread::Builder::new().name("deathwatch".into()).spawn(move || {
            if let Err(error) = wait_until_dying(process) {
                return tracing::warn!(%error, "cannot watch for the instance's death");
            }
            if resumes {
                remove_address();
            }
            let (removal, mut stopped) = (Once::new(), Some(stopped));
            keep_trying(&has_ended, || {
                stopped.take_if(|_| has_stopped(process)).into_iter().for_each(|tell| tell());
                let outcome = remains::held_open_by(process)?.reset();
                removal.call_once(remove_address);
                Some(outcome)
            });
        })?;
        Ok(Self { thread, ended })
    }

    /// The process has ended.
    pub fn finish(self) {
        drop(self.ended);
        self.thread.join().expect("the deathwatch does not panic");
    }
}

/// Tries `reset` until it has worked or the process has ended. It gives `None` while no thread is held.
///
/// One failure says little: a thread that only waited for a moment on its way out takes its
/// descriptors with it, while another may be held for good.
fn keep_trying(has_ended: &Receiver<()>, mut reset: impl FnMut() -> Option<io::Result<()>>) {
    let mut failures = 0;
    let pause = |failures| if failures < QUICK_TRIES { LOOK_EVERY } else { RETRY_EVERY };
    while has_ended.recv_timeout(pause(failures)) == Err(RecvTimeoutError::Timeout) {
        let Some(outcome) = reset() else { continue };
        let Err(error) = outcome else {
            return tracing::warn!("the instance is slow to end, so its connections were reset");
        };
        failures += 1;
        if failures == QUICK_TRIES {
            tracing::error!(
                %error,
                "the instance is slow to end, and its connections cannot be reset without \
                 CAP_NET_ADMIN; if it stays, check this host's disk, or cut the host off"
            );
        }
    }
}

/// `waitpid` and a pidfd report a death when it is complete. A lock that inherits priority is given
/// up before anything is freed, and its word may name any thread as the owner.
fn wait_until_dying(process: u32) -> io::Result<()> {
    let (lock, no_timeout) = (AtomicU32::new(process), std::ptr::null::<libc::timespec>());
    // SAFETY: the kernel uses the word only during the call, since nobody else waits for the lock.
    let locked = unsafe {
        libc::syscall(libc::SYS_futex, lock.as_ptr(), libc::FUTEX_LOCK_PI, 0, no_timeout)
    };
    match Errno::result(locked) {
        Ok(_) | Err(Errno::ESRCH) => Ok(()),
        Err(error) => Err(error.into()),
    }
}

/// Whether every thread of `process` is in the kernel's `do_exit`, from which none returns.
fn has_stopped(process: u32) -> bool {
    let tasks = format!("/proc/{process}/task");
    let is_exiting = |thread: &fs::DirEntry| {
        let flags = remains::status(thread).nth(FLAGS_FIELD);
        flags.and_then(|it| it.parse::<i32>().ok()).is_some_and(|it| it & libc::PF_EXITING != 0)
    };
    // A listing skips threads when others go meanwhile, so they are counted. A killed process starts none.
    let threads = fs::metadata(&tasks).map(|folder| folder.nlink() as usize - 2);
    let exiting = fs::read_dir(&tasks).into_iter().flatten().flatten().take_while(is_exiting);
    threads.is_ok_and(|threads| threads == exiting.count())
}

#[cfg(test)]
mod tests {
    use std::process::Command;

    use super::*;

    #[test]
    fn a_failed_reset_is_tried_again_until_one_works() {
        let (_running, has_ended) = bounded(0);
        let mut outcomes = [Some(Err(Errno::ESRCH.into())), None, Some(Ok(()))].into_iter();
        keep_trying(&has_ended, || outcomes.next().unwrap());
        assert_eq!(outcomes.len(), 0);
    }

    #[test]
    fn the_wait_ends_with_the_process_and_no_sooner() {
        let mut child = Command::new("sleep").arg("60").spawn().unwrap();
        let process = child.id();
        let watch = thread::spawn(move || wait_until_dying(process));
        thread::sleep(Duration::from_millis(200));
        assert!(!watch.is_finished());
        child.kill().unwrap();
        watch.join().unwrap().unwrap();
        child.wait().unwrap();
        wait_until_dying(process).unwrap();
    }
}
