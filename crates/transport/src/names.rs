//! Looking up peers' DNS names, away from the workers.

use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::Arc;
use std::{io, thread};

use bitcoin::secp256k1::PublicKey;
use crossbeam_channel::{Sender, bounded};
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

/// Its threads end with it.
pub struct Resolver(Sender<Job>);

impl Resolver {
    pub fn start() -> io::Result<Self> {
        let (jobs, queue) = bounded::<Job>(WAITING_LOOKUPS);
        for _ in 0..THREADS {
            let queue = queue.clone();
            thread::Builder::new().name("names".into()).spawn(move || {
                for (mut lookup, answers, waker) in queue {
                    lookup.found.extend(lookup.name.to_socket_addrs().into_iter().flatten());
                    if answers.send(lookup).is_ok() {
                        drop(waker.wake());
                    }
                }
            })?;
        }
        Ok(Self(jobs))
    }

    /// Returns whether there was room for it.
    pub fn look_up(&self, lookup: Lookup, answers: Sender<Lookup>, waker: Arc<Waker>) -> bool {
        self.0.try_send((lookup, answers, waker)).is_ok()
    }
}
