//! Dialling an IP address, a DNS name, or an onion address through the proxy.

use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Instant;

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::SocketAddress;

use super::Endpoint;
use crate::connection::Connection;
use crate::dial_plan::Outcome;
use crate::names::Lookup;
use crate::socket::GatedSocket;
use crate::socks;
use crate::turns::Class;

const DIALS_PER_POLL: usize = 8;

impl Endpoint {
    /// Dials are paced by the worker's own backlog, not by a count of open attempts: peers that
    /// have answered go first, and a peer that never answers holds nobody's place.
    pub(super) fn dial(&mut self, polls: usize) {
        while let Ok(lookup) = self.lookups.1.try_recv() {
            self.finish_lookup(lookup);
        }
        let now = Instant::now();
        let dials = if self.turns.has_waiting(Class::Opening) { 1 } else { DIALS_PER_POLL };
        for _ in 0..dials * polls {
            let Some((peer, target)) = self.plan.take_due(now) else { return };
            match target {
                SocketAddress::TcpIpV4 { .. } | SocketAddress::TcpIpV6 { .. } => {
                    let address = target.to_socket_addrs().into_iter().flatten().next();
                    self.call(peer, target, address.expect("an IP address needs no lookup"));
                }
                SocketAddress::Hostname { .. } => self.begin_lookup(peer, target),
                SocketAddress::OnionV2(_) | SocketAddress::OnionV3 { .. } => {
                    let proxy =
                        self.shared.options.proxy.expect("only what can be dialled is kept");
                    self.call(peer, target, proxy);
                }
            }
        }
    }

    pub(super) fn can_dial(&self, target: &SocketAddress) -> bool {
        match target {
            SocketAddress::OnionV2(_) => false,
            SocketAddress::OnionV3 { .. } => self.shared.options.proxy.is_some(),
            _ => true,
        }
    }

    fn begin_lookup(&mut self, peer: PublicKey, name: SocketAddress) {
        let (answers, waker) = (self.lookups.0.clone(), self.waker());
        let answer = move |lookup| {
            if answers.send(lookup).is_ok() {
                drop(waker.wake());
            }
        };
        if !self.shared.has_spare_socket() || !self.shared.resolver.look_up(peer, name, answer) {
            self.plan.retry(peer, Outcome::Unanswered, Instant::now());
        }
    }

    fn finish_lookup(&mut self, Lookup { peer, name, found }: Lookup) {
        if self.is_served(&peer) || !self.plan.is_idle(&peer) {
            return;
        }
        match self.plan.choose(&peer, found) {
            Some(address) => self.call(peer, name, address),
            None => {
                tracing::debug!(%peer, %name, "cannot look up a name");
                self.plan.retry(peer, Outcome::Unanswered, Instant::now());
            }
        }
    }

    /// Connects to `address`, which is the peer's or the proxy's.
    fn call(&mut self, peer: PublicKey, target: SocketAddress, address: SocketAddr) {
        if !self.shared.has_spare_socket() {
            tracing::debug!(%peer, "cannot dial: peers have all the open files that they may");
            return self.plan.retry(peer, Outcome::Unanswered, Instant::now());
        }
        let is_proxied = socks::reaches(&target);
        let from = (!is_proxied).then_some(self.shared.options.listen.ip());
        let mut in_tunnel = None;
        if let Some(floating) =
            self.floating.as_ref().filter(|_| !is_proxied && self.stopgaps.is_none())
            && let Some(remote) = floating.remote_for(address)
        {
            floating.free_peer_at(remote, &self.gate);
            in_tunnel = floating.source_for(remote).map(|from| (from, remote.into()));
        }
        let is_narrow = self.plan.is_narrow(&peer);
        let socket = match in_tunnel {
            Some((from, to)) => GatedSocket::dial_in_tunnel(from, (to, is_narrow), &self.gate),
            None => GatedSocket::dial(from, (address, is_narrow), &self.gate),
        };
        match socket {
            Ok(socket) => {
                let mut connection = Connection::new(socket, address, Some(peer));
                connection.dialled = Some(target);
                connection.is_small = is_narrow;
                connection.withholds_init = self.is_stopgap(&connection);
                let dial = self.insert(connection);
                self.plan.set_dial(&peer, dial);
            }
            Err(error) => {
                tracing::debug!(%peer, %address, %error, "cannot dial");
                self.plan.retry(peer, Outcome::Unanswered, Instant::now());
            }
        }
    }
}
