//! The thread that renews the lease runs ahead of the host's other work.

use std::io;

/// Gives the calling thread the lowest real-time priority. Threads that it starts do not inherit it.
pub(super) fn raise() {
    let policy = libc::SCHED_FIFO | libc::SCHED_RESET_ON_FORK;
    // SAFETY: the call only reads the parameter, which outlives it.
    if unsafe { libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 1 }) } != 0
    {
        let error = io::Error::last_os_error();
        tracing::info!(%error, "the lease is renewed at ordinary priority; `ulimit -r 1` raises it");
    }
}
