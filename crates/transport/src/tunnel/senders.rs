//! Which connections are channel peers'. Nobody else's packets show anything about an entry.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use picket_log::priority::Mutex;

use super::packets::Ends;

type Key = (Ipv4Addr, Ends);

/// How many [`Vouchers`](Voucher) each connection has. Workers take this lock, and not the tunnel's.
#[derive(Clone, Default)]
pub(super) struct ChannelPeers(Arc<Mutex<HashMap<Key, usize>>>);

/// A connection counts as a channel peer's until this is dropped.
pub struct Voucher(ChannelPeers, Key);

impl ChannelPeers {
    pub fn vouch(&self, ours: SocketAddrV4, theirs: SocketAddrV4) -> Voucher {
        let key = (*ours.ip(), (ours.port(), theirs));
        *self.0.lock().entry(key).or_default() += 1;
        Voucher(self.clone(), key)
    }

    pub fn has(&self, inner: Ipv4Addr, ends: Ends) -> bool {
        self.0.lock().contains_key(&(inner, ends))
    }
}

impl Drop for Voucher {
    fn drop(&mut self) {
        if let Entry::Occupied(mut count) = self.0.0.lock().entry(self.1) {
            *count.get_mut() -= 1;
            if *count.get() == 0 {
                count.remove();
            }
        }
    }
}
