//! The packages that wait for one source, each once, the oldest first.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, VecDeque};

use bitcoin::{Transaction, Txid};
use picket_log::Held;

/// Whatever is dropped is sent again at the next block.
const MAX_QUEUED: usize = 50_000;

pub(super) type Package = Held<Vec<Transaction>>;

/// Each goes by the id of its last transaction.
#[derive(Default)]
pub(super) struct Queue {
    order: VecDeque<Txid>,
    packages: HashMap<Txid, Package>,
}

impl Queue {
    /// A repeat takes the place of the copy that waits, since it may have a fresh signature.
    pub fn push(&mut self, txid: Txid, package: Package) {
        if self.packages.insert(txid, package).is_none() {
            self.order.push_back(txid);
        }
        if self.order.len() > MAX_QUEUED {
            self.pop();
        }
    }

    pub fn pop(&mut self) -> Option<(Txid, Package)> {
        self.packages.remove_entry(&self.order.pop_front()?)
    }

    /// Returns one that could not be sent, unless a repeat has come meanwhile.
    pub fn put_back(&mut self, txid: Txid, package: Package, is_next: bool) {
        if let Entry::Vacant(place) = self.packages.entry(txid) {
            place.insert(package);
            self.order.insert(if is_next { 0 } else { self.order.len() }, txid);
        }
    }
}
