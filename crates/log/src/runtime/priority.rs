//! The thread that renews the lease runs ahead of the host's other work.

use std::io;

/// Gives the calling thread the lowest real-time priority. Threads that it starts do not inherit it.
pub(super) fn raise() -> io::Result<()> {
    let policy = libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK;
    let lowest = libc::sched_param { sched_priority: 1 };
    // SAFETY: the call only reads the parameter, which outlives it.
    nix::errno::Errno::result(unsafe { libc::sched_setscheduler(0, policy, &lowest) })?;
    Ok(())
}
