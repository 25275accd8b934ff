//! Bytes that the kernel already holds must not leave after the gate has shut.

use std::io;
use std::ops::{Deref, DerefMut};
use std::os::fd::{AsFd, AsRawFd, BorrowedFd, RawFd};
use std::time::Duration;

use socket2::SockRef;

use super::Gate;

/// A TCP socket that parking can reset. It owns the socket, so that parking never touches a
/// descriptor that was closed and reused.
pub struct Registration<S> {
    socket: S,
    gate: Gate,
    /// `None` while parking leaves it alone.
    slot: Option<usize>,
}

impl Gate {
    /// Puts a TCP socket under the gate. Call it before the first send, and before `connect` or
    /// under the same pass.
    ///
    /// It sets `SO_LINGER` to 0, so that closing or dying discards unsent bytes and resets the
    /// peer. Parking resets the socket if it is connecting or holds unacknowledged bytes; its
    /// owner then sees `ECONNRESET`.
    pub fn register<S: AsFd>(&self, socket: S) -> io::Result<Registration<S>> {
        self.enlist(&socket)?;
        let slot = Some(self.0.sockets.lock().insert(socket.as_fd().as_raw_fd()));
        Ok(Registration { socket, gate: self.clone(), slot })
    }

    /// As [`register`](Self::register), but parking leaves the socket alone. Only for one whose
    /// every packet is sent under a [`Pass`](super::Pass).
    pub fn enlist(&self, socket: &impl AsFd) -> io::Result<()> {
        SockRef::from(socket).set_linger(Some(Duration::ZERO))?;
        self.0.kernel.enlist(socket.as_fd())
    }

    pub(super) fn reset_unsettled_sockets(&self) {
        for (_, &socket) in self.0.sockets.lock().iter() {
            if is_unsettled(socket) {
                reset(socket);
            }
        }
    }
}

impl<S: AsFd> Registration<S> {
    /// While it `is_spared` it is as if only [enlisted](Gate::enlist), on the same condition.
    pub fn set_spared(&mut self, is_spared: bool) {
        let mut sockets = self.gate.0.sockets.lock();
        self.slot.take().map(|slot| sockets.remove(slot));
        self.slot = (!is_spared).then(|| sockets.insert(self.socket.as_fd().as_raw_fd()));
    }

    /// What that was last told.
    pub fn is_spared(&self) -> bool {
        self.slot.is_none()
    }
}

impl<S> Drop for Registration<S> {
    fn drop(&mut self) {
        // The socket closes a moment after it leaves the list, and parking may fall in between.
        let mut sockets = self.gate.0.sockets.lock();
        if let Some(socket) = self.slot.map(|slot| sockets.remove(slot))
            && is_unsettled(socket)
        {
            reset(socket);
        }
    }
}

impl<S> Deref for Registration<S> {
    type Target = S;

    fn deref(&self) -> &S {
        &self.socket
    }
}

impl<S> DerefMut for Registration<S> {
    fn deref_mut(&mut self) -> &mut S {
        &mut self.socket
    }
}

/// Whether the kernel may still transmit for this socket: a SYN, or bytes not yet acknowledged.
fn is_unsettled(socket: RawFd) -> bool {
    const TCP_SYN_SENT: u8 = 2;
    let mut unacknowledged: libc::c_int = 0;
    // The state is the first byte of `struct tcp_info`, and the kernel copies only what fits.
    let mut state = 0_u8;
    let mut size: libc::socklen_t = 1;
    // SAFETY: the descriptor is open while it is listed, and each pointer is to a live value of
    // the size that the call writes.
    unsafe {
        libc::ioctl(socket, libc::TIOCOUTQ, &raw mut unacknowledged);
        let state = (&raw mut state).cast();
        libc::getsockopt(socket, libc::IPPROTO_TCP, libc::TCP_INFO, state, &raw mut size);
    }
    unacknowledged > 0 || state == TCP_SYN_SENT
}

fn reset(socket: RawFd) {
    // SAFETY: the descriptor is open while it is listed.
    if let Err(error) = abort_connection(unsafe { BorrowedFd::borrow_raw(socket) }) {
        // Dying closes the socket, and the lease must not pass on while it can still send.
        tracing::error!(%error, "cannot reset a socket; aborting");
        std::process::abort();
    }
}

/// Resets a TCP connection and discards its queues, leaving the descriptor to its owner.
pub fn abort_connection(socket: BorrowedFd<'_>) -> io::Result<()> {
    let nowhere = libc::sockaddr { sa_family: libc::AF_UNSPEC as _, sa_data: [0; 14] };
    // SAFETY: the length is that of the address.
    match unsafe {
        libc::connect(socket.as_raw_fd(), &raw const nowhere, size_of_val(&nowhere) as _)
    } {
        0 => Ok(()),
        _ => Err(io::Error::last_os_error()),
    }
}
