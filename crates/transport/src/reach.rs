//! Whether this host reaches others, tested with TCP handshakes that it never finishes.

use std::collections::BTreeMap;
use std::io;
use std::net::{IpAddr, SocketAddr};
use std::time::{Duration, Instant};

use mio::{Events, Poll, Token};
use picket_log::{Gate, Gatekeeper};

use crate::floating::Floating;
use crate::socket::GatedSocket;
use crate::tunnel::Voucher;

/// While the first target answers this quickly, the others are left in peace.
pub const HEAD_START: Duration = Duration::from_millis(250);

/// Handshakes under way. An instance with an epoch passes its gate; one without has none to pass.
pub struct Knocks {
    gate: Gate,
    _keeper: Gatekeeper,
    poll: Poll,
    events: Events,
    /// Those that are unanswered, by the order in which they were sent.
    sockets: BTreeMap<usize, GatedSocket>,
    sent: usize,
    source: Option<IpAddr>,
    vouchers: Vec<Voucher>,
}

impl Knocks {
    /// None yet.
    pub fn new(gate: Option<&Gate>) -> io::Result<Self> {
        let (always_open, _keeper) = Gate::detached();
        let (gate, events) = (gate.cloned().unwrap_or(always_open), Events::with_capacity(64));
        let (poll, sockets) = (Poll::new()?, BTreeMap::new());
        Ok(Self {
            gate,
            _keeper,
            poll,
            events,
            sockets,
            sent: 0,
            source: None,
            vouchers: Vec::new(),
        })
    }

    /// Has them come from `source`, so that they are answered only if the network leads back to it.
    pub fn coming_from(self, source: Option<IpAddr>) -> Self {
        Self { source, ..self }
    }

    /// Begins a handshake. One that cannot be begun is never answered.
    pub fn send(&mut self, target: SocketAddr) {
        self.add(GatedSocket::knock(self.source, target, &self.gate).ok());
    }

    /// The same to a channel peer from the node's address, by the way that a dial takes.
    pub fn send_through_tunnel(&mut self, floating: &Floating, target: SocketAddr) {
        let socket = floating.remote_for(target).and_then(|remote| {
            let from = floating.source_for(remote)?;
            self.vouchers.extend(floating.vouch(from, remote));
            GatedSocket::knock_in_tunnel(from, remote.into(), &self.gate).ok()
        });
        self.add(socket);
    }

    fn add(&mut self, socket: Option<GatedSocket>) {
        if let Some(mut socket) = socket
            && socket.watch(self.poll.registry(), Token(self.sent)).is_ok()
        {
            self.sockets.insert(self.sent, socket);
        }
        self.sent += 1;
    }

    /// Which is answered next, counted in the order of sending. It looks once more when the time is
    /// up, so a thread that was held up misses no answer.
    pub fn next_answer(&mut self, until: Instant) -> Option<usize> {
        loop {
            let left = until.checked_duration_since(Instant::now());
            let answered = self.sockets.iter().find(|(_, socket)| socket.is_connected());
            if let Some(index) = answered.map(|(index, _)| *index) {
                return self.sockets.remove(&index).map(|_| index);
            }
            let left = left.filter(|_| !self.sockets.is_empty())?;
            // An interrupted wait only looks again sooner.
            _ = self.poll.poll(&mut self.events, Some(left));
        }
    }
}

/// Whether any of `targets` answers a connection `within` that time.
pub fn any_answers(
    targets: &[SocketAddr],
    gate: Option<&Gate>,
    within: Duration,
) -> io::Result<bool> {
    let mut knocks = Knocks::new(gate)?;
    let (first, others) = targets.split_at(targets.len().min(1));
    let waves = [(first, HEAD_START.min(within)), (others, within.saturating_sub(HEAD_START))];
    Ok(waves.into_iter().any(|(wave, wait)| {
        wave.iter().for_each(|&target| knocks.send(target));
        knocks.next_answer(Instant::now() + wait).is_some()
    }))
}

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn each_target_that_answers_is_named_once() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let (open, closed) = (listener.local_addr().unwrap(), "127.0.0.1:1".parse().unwrap());
        let mut knocks = Knocks::new(None).unwrap();
        [open, closed, open].into_iter().for_each(|target| knocks.send(target));
        let mut next = |ms| knocks.next_answer(Instant::now() + Duration::from_millis(ms));
        let mut answers = [next(30_000), next(30_000), next(20)];
        answers.sort();
        assert_eq!(answers, [None, Some(0), Some(2)]);
    }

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
