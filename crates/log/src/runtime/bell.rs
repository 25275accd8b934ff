//! Waking the lease's thread. A ringer takes no lock, so a starved one cannot hold that thread up.

use std::fs::File;
use std::io::{self, Write};
use std::os::fd::FromRawFd;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

/// An `eventfd` that nobody reads: each write to it is a new edge.
pub(super) struct Bell(AsyncFd<File>);

impl Bell {
    /// Call it in a runtime.
    pub fn new() -> io::Result<Self> {
        // SAFETY: the call takes no pointer.
        let made = unsafe { libc::eventfd(0, libc::EFD_CLOEXEC | libc::EFD_NONBLOCK) };
        let descriptor = nix::errno::Errno::result(made)?;
        // SAFETY: it is open, and nothing else owns it.
        let file = unsafe { File::from_raw_fd(descriptor) };
        // SAFETY: the file keeps it open for as long as it is registered.
        Ok(Self(unsafe { AsyncFd::register_with_interest(file, Interest::READABLE) }?))
    }

    pub fn ring(&self) {
        self.0.get_ref().write_all(&1_u64.to_ne_bytes()).expect("the count never fills 64 bits");
    }

    /// Waits for a ring since the last wait ended. It is safe to cancel.
    pub async fn rung(&self) {
        self.0.readable().await.expect("the runtime outlives its tasks").clear_ready();
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[tokio::test]
    async fn each_ring_ends_one_wait() {
        let bell = Bell::new().unwrap();
        for _ in 0..3 {
            bell.ring();
            bell.rung().await;
            assert!(tokio::time::timeout(Duration::from_millis(5), bell.rung()).await.is_err());
        }
    }
}
