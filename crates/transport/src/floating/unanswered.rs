//! The predecessor's connections that are to be reset, and have had no ACK yet.

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};

use super::routes::{Route, RouteId};

/// Many peers may share an IP address. A dial to one frees at most this many.
const FREED_PER_DIAL: usize = 4;

/// By the peer's end, and then ours. A proxy uses one port of its own towards several entries.
#[derive(Default)]
pub(super) struct Unanswered(BTreeMap<Key, RouteId>);

type Key = (SocketAddrV4, u16, Option<Ipv4Addr>);

fn key(route: Route) -> Key {
    (route.remote, route.local_port, route.inner)
}

impl Unanswered {
    /// Returns an earlier connection on the same route.
    pub fn insert(&mut self, route: Route, id: RouteId) -> Option<RouteId> {
        self.0.insert(key(route), id)
    }

    pub fn remove(&mut self, route: Route) {
        self.0.remove(&key(route));
    }

    pub fn ids(&self) -> impl Iterator<Item = &RouteId> {
        self.0.values()
    }

    /// Takes out a few with the IP address of `peer`, first those with its port too.
    pub fn take_at(&mut self, peer: SocketAddrV4) -> Vec<RouteId> {
        let (on_port, mut taken) = (|port| SocketAddrV4::new(*peer.ip(), port), Vec::new());
        for (first, last) in [(peer, peer), (on_port(0), on_port(u16::MAX))] {
            let keys = (first, 0, None)..=(last, u16::MAX, Some(Ipv4Addr::BROADCAST));
            let found = self.0.extract_if(keys, |_, _| true).map(|(_, id)| id);
            taken.extend(found.take(FREED_PER_DIAL - taken.len()));
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::floating::Routes;

    #[test]
    fn connections_from_one_port_of_a_proxy_to_several_entries_are_each_reset() {
        let (remote, mut all) = ("192.0.2.1:40000".parse().unwrap(), Unanswered::default());
        let replaced = [1, 2, 3, 1].map(|entry| {
            let route =
                Route { inner: Some([169, 254, 97, entry].into()), local_port: 9735, remote };
            all.insert(route, Routes::default().unused_id()).is_some()
        });
        assert_eq!((replaced, all.take_at(remote).len()), ([false, false, false, true], 3));
    }
}
