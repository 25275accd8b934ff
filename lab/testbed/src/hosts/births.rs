//! Sees every program that a service starts, before its first instruction, and can kill it there.
//!
//! That keeps a killed target down while its supervisor lives on and keeps restarting it, with no
//! hook in the product and no race. A seccomp filter reports each `execve` to the lab.

use std::io;
use std::mem::zeroed;
use std::os::fd::{AsFd, AsRawFd, FromRawFd, OwnedFd};

use anyhow::{Context, Result};
use libc::{BPF_ABS, BPF_JEQ, BPF_JMP, BPF_LD, BPF_RET, BPF_W};
use nix::errno::Errno;
use nix::poll::{PollFd, PollFlags, PollTimeout, poll};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use crate::bpf::{jump, statement};

/// Reports the births among the calling thread's descendants.
pub(super) struct Births(OwnedFd);

impl Births {
    /// The calling thread keeps the filter until it ends.
    pub(super) fn of_this_thread() -> Result<Self> {
        let mut filter = [
            statement(BPF_LD | BPF_W | BPF_ABS, 0),
            jump(BPF_JMP | BPF_JEQ, libc::SYS_execve as u32, 0, 1),
            statement(BPF_RET, libc::SECCOMP_RET_USER_NOTIF),
            statement(BPF_RET, libc::SECCOMP_RET_ALLOW),
        ];
        let program = libc::sock_fprog { len: filter.len() as u16, filter: filter.as_mut_ptr() };
        let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER | libc::SECCOMP_FILTER_FLAG_SPEC_ALLOW;
        // SAFETY: `program` points to `filter`, and both outlive the call.
        let listener = unsafe {
            libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program)
        };
        let listener = Errno::result(listener).context("cannot install a seccomp filter")?;
        // SAFETY: the call returned a new descriptor that nothing else owns.
        Ok(Self(unsafe { OwnedFd::from_raw_fd(listener as i32) }))
    }

    /// Asks `may_live` about each birth, until no process is left under the filter.
    pub(super) fn attend(self, mut may_live: impl FnMut(Pid) -> bool) -> io::Result<()> {
        loop {
            let mut watched = [PollFd::new(self.0.as_fd(), PollFlags::POLLIN)];
            match poll(&mut watched, PollTimeout::NONE) {
                Err(Errno::EINTR) => continue,
                polled => polled?,
            };
            if watched[0].revents().is_some_and(|events| events.contains(PollFlags::POLLHUP)) {
                return Ok(());
            }
            // SAFETY: all zeroes is a valid notification, and the kernel demands it.
            let mut birth: libc::seccomp_notif = unsafe { zeroed() };
            let fd = self.0.as_raw_fd();
            // SAFETY: the request writes one `seccomp_notif`. It fails if the caller has died.
            if unsafe { libc::ioctl(fd, libc::SECCOMP_IOCTL_NOTIF_RECV, &mut birth) } != 0 {
                continue;
            }
            let pid = Pid::from_raw(birth.pid as i32);
            if !may_live(pid) {
                kill(pid, Signal::SIGKILL).ok();
                continue;
            }
            let flags = libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32;
            let answer = libc::seccomp_notif_resp { id: birth.id, val: 0, error: 0, flags };
            // SAFETY: the request reads one `seccomp_notif_resp`.
            unsafe { libc::ioctl(fd, libc::SECCOMP_IOCTL_NOTIF_SEND, &answer) };
        }
    }
}
