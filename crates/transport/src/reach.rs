//! Whether this host reaches others, tested with TCP handshakes that it never finishes.

use std::io;
use std::net::SocketAddr;
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use picket_log::Gate;

use crate::socket::GatedSocket;

/// While the first target answers this quickly, the others are left in peace.
const HEAD_START: Duration = Duration::from_millis(250);

/// Whether any of `targets` answers a connection `within` that time. An instance with an epoch
/// passes its gate; one without has none to pass.
pub fn any_answers(
    targets: &[SocketAddr],
    gate: Option<&Gate>,
    within: Duration,
) -> io::Result<bool> {
    let (always_open, _keeper) = Gate::detached();
    let gate = gate.unwrap_or(&always_open);
    let (started, mut poll, mut events) = (Instant::now(), Poll::new()?, Events::with_capacity(64));
    let mut sockets = Vec::new();
    let (first, others) = targets.split_at(targets.len().min(1));
    for (wave, until) in [(first, HEAD_START.min(within)), (others, within)] {
        for &target in wave {
            if let Ok(mut socket) = GatedSocket::knock(target, gate) {
                socket.watch(poll.registry(), Token(sockets.len()))?;
                sockets.push(socket);
            }
        }
        while let Some(remaining) = until.checked_sub(started.elapsed()) {
            match poll.poll(&mut events, Some(remaining)) {
                Err(error) if error.kind() != io::ErrorKind::Interrupted => return Err(error),
                _ if events.iter().any(|ready| sockets[ready.token().0].is_connected()) => {
                    return Ok(true);
                }
                _ => {}
            }
        }
    }
    Ok(false)
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    /// LND logs an error for each connection that ends before BOLT 8's handshake.
    #[test]
    fn the_program_that_listens_sees_nothing() {
        const TESTS: usize = 20;
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let targets = [listener.local_addr().unwrap()];
        for _ in 0..TESTS {
            assert!(any_answers(&targets, None, Duration::from_secs(5)).unwrap());
        }
        // The kernel sends the ACK after all if this thread is held up for 200 ms.
        assert!(listener.incoming().map_while(Result::ok).count() < TESTS / 4);
        drop(listener);
        assert!(!any_answers(&targets, None, Duration::from_millis(50)).unwrap());
    }
}
