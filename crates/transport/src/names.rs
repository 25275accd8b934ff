//! Looking up peers' DNS names, away from the workers.
//!
//! A lookup blocks its thread, for seconds if the name's server is silent. So each has a thread of its
//! own, and a peer has one at a time: its name server can delay nobody else.

use std::collections::HashSet;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::thread;

use bitcoin::secp256k1::PublicKey;
use lightning::ln::msgs::SocketAddress;
use parking_lot::Mutex;

/// Only peers with a funded channel are dialled unasked. This is far below a service's limit on threads.
const MAX_LOOKUPS: usize = 2_048;
const STACK_BYTES: usize = 256 << 10;

/// A dial that has waited for its name.
pub struct Lookup {
    pub peer: PublicKey,
    pub name: SocketAddress,
    /// Empty if the name is unknown.
    pub found: Vec<SocketAddr>,
}

pub struct Resolver {
    /// The peers whose names are being looked up.
    pending: Arc<Mutex<HashSet<PublicKey>>>,
    resolve: fn(&SocketAddress) -> Vec<SocketAddr>,
}

impl Resolver {
    pub fn new() -> Self {
        let resolve = |name: &SocketAddress| name.to_socket_addrs().into_iter().flatten().collect();
        Self { pending: Arc::default(), resolve }
    }

    /// The lookups under way. Each has a socket open.
    pub fn pending(&self) -> usize {
        self.pending.lock().len()
    }

    /// Returns whether it has begun, and `answer` will be called.
    pub fn look_up(
        &self,
        peer: PublicKey,
        name: SocketAddress,
        answer: impl FnOnce(Lookup) + Send + 'static,
    ) -> bool {
        if self.pending() >= MAX_LOOKUPS || !self.pending.lock().insert(peer) {
            return false;
        }
        let (pending, resolve) = (self.pending.clone(), self.resolve);
        let thread = thread::Builder::new().name("names".into()).stack_size(STACK_BYTES);
        let begun = thread.spawn(move || {
            let found = resolve(&name);
            pending.lock().remove(&peer);
            answer(Lookup { peer, name, found });
        });
        begun.inspect_err(|_| _ = self.pending.lock().remove(&peer)).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::mpsc;
    use std::time::Duration;

    use bitcoin::secp256k1::{Secp256k1, SecretKey};

    use super::*;

    #[test]
    fn silent_name_servers_delay_no_other_peer_and_get_one_lookup_each() {
        static SILENCE: Mutex<()> = Mutex::new(());
        let resolve = |name: &SocketAddress| {
            drop(name.to_string().starts_with("gone").then(|| SILENCE.lock()));
            Vec::new()
        };
        let (resolver, (sender, answers)) =
            (Resolver { resolve, ..Resolver::new() }, mpsc::channel());
        let peer = |n| SecretKey::from_slice(&[n; 32]).unwrap().public_key(&Secp256k1::new());
        let look_up = |number, name: &str| {
            let sender = sender.clone();
            resolver
                .look_up(peer(number), name.parse().unwrap(), move |it| _ = sender.send(it.peer))
        };
        let _silence = SILENCE.lock();
        assert!((1..=64).all(|number| look_up(number, "gone.test:9735")));
        assert!(!look_up(1, "gone-too.test:9735"));
        for _ in 0..2 {
            assert!(look_up(65, "sound.test:9735"));
            assert_eq!(answers.recv_timeout(Duration::from_secs(60)), Ok(peer(65)));
        }
    }
}
