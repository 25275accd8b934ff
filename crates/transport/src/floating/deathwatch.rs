//! The parent takes the address off its host the moment that the instance starts to die.
//!
//! The kernel removes it too, but only after it has freed the instance's memory. Until then it goes
//! on acknowledging what peers send, nobody logs that, and each of those sessions is lost.

use std::io;
use std::net::Ipv4Addr;
use std::sync::atomic::AtomicU32;
use std::thread::{self, JoinHandle};

use nix::errno::Errno;

use super::device;

/// Starts a thread that removes `address` from this host once `process` is dying, and then ends.
pub fn remove_at_death(address: Ipv4Addr, process: u32) -> io::Result<JoinHandle<()>> {
    thread::Builder::new().name("deathwatch".into()).spawn(move || {
        if let Err(error) = wait_until_dying(process).and_then(|()| device::strip(address)) {
            tracing::warn!(%error, "the floating address goes only when the instance has ended");
        }
    })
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

#[cfg(test)]
mod tests {
    use std::process::Command;
    use std::time::Duration;

    use super::*;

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
