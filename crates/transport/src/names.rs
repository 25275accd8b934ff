//! Looking up peers' DNS names, away from the workers.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Once};
use std::thread;

use bitcoin::secp256k1::PublicKey;
use crossbeam_channel::{Receiver, Sender, bounded};
use lightning::ln::msgs::SocketAddress;
use mio::Waker;

/// A lookup blocks its thread, for seconds if the name's server is silent.
const THREADS: usize = 16;
const WAITING_LOOKUPS: usize = 4_096;

/// A dial that waits for its name.
pub struct Lookup {
    pub peer: PublicKey,
    pub name: SocketAddress,
    /// Empty if the name is unknown.
    pub found: Vec<SocketAddr>,
}

type Job = (Lookup, Sender<Lookup>, Arc<Waker>);

/// Its threads start at the first lookup, and end with it.
pub struct Resolver {
    jobs: (Sender<Job>, Receiver<Job>),
    started: Once,
}

impl Resolver {
    pub fn new() -> Self {
        Self { jobs: bounded(WAITING_LOOKUPS), started: Once::new() }
    }

    /// Returns whether there was room for it.
    pub fn look_up(&self, lookup: Lookup, answers: Sender<Lookup>, waker: Arc<Waker>) -> bool {
        self.started.call_once(|| {
            for queue in std::iter::repeat_n(self.jobs.1.clone(), THREADS) {
                let thread = thread::Builder::new().name("names".into());
                thread.spawn(|| serve(queue)).expect("the system can start a thread");
            }
        });
        self.jobs.0.try_send((lookup, answers, waker)).is_ok()
    }
}

fn serve(queue: Receiver<Job>) {
    for (mut lookup, answers, waker) in queue {
        lookup.found.extend(lookup.name.to_socket_addrs().into_iter().flatten());
        if answers.send(lookup).is_ok() {
            drop(waker.wake());
        }
    }
}
