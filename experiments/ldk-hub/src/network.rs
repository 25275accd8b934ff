//! Picket's transport on threads of its own, so that handshakes and reads go on during a turn.
//! LDK's `PeerManager` would add work for every peer to every turn.

use std::net::SocketAddr;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, Sender, TryRecvError};
use std::time::Duration;

use anyhow::Result;
use bitcoin::constants::ChainHash;
use bitcoin::secp256k1::{PublicKey, SecretKey};
use lightning::types::features::InitFeatures;
use picket_log::{Held, Position};
use picket_transport::{ConnId, Endpoint, Event, Limits, Options, Waker};

use crate::Journal;

const THREADS: usize = 4;

pub(crate) struct Order(pub PublicKey, pub Action);

pub(crate) enum Action {
    Send(ConnId, Vec<u8>),
    Close(ConnId),
    Keep(Vec<SocketAddr>),
}

type Orders = (Position, Vec<Order>);

/// The threads end when this is dropped.
pub(crate) struct Network {
    threads: Vec<(Sender<Orders>, Arc<Waker>)>,
}

fn thread_of(peer: &PublicKey) -> usize {
    usize::from(peer.serialize()[1]) % THREADS
}

impl Network {
    pub fn start(
        node_secret: SecretKey,
        listen: SocketAddr,
        features: InitFeatures,
        journal: &Arc<impl Journal>,
    ) -> Result<(Self, Receiver<Event>)> {
        let (chain_hash, limits, shard_of) =
            (ChainHash::REGTEST, Limits::default(), Arc::new(thread_of));
        let options =
            Options { node_secret, listen, proxy: None, features, chain_hash, limits, shard_of };
        let (heard, events) = mpsc::channel();
        let mut threads = Vec::new();
        for prepared in picket_transport::endpoints(options, THREADS)? {
            let (orders, inbox) = mpsc::channel();
            threads.push((orders, prepared.waker()));
            let endpoint = prepared.open(journal.gate(), None)?;
            let (journal, heard) = (journal.clone(), heard.clone());
            std::thread::spawn(move || drive(endpoint, &*journal, &inbox, &heard));
        }
        Ok((Self { threads }, events))
    }

    /// Messages wait for `position` to commit.
    pub fn carry_out(&self, position: Position, orders: Vec<Order>) {
        let mut shares: [Vec<Order>; THREADS] = Default::default();
        orders.into_iter().for_each(|order| shares[thread_of(&order.0)].push(order));
        for ((inbox, waker), share) in self.threads.iter().zip(shares) {
            let _ = inbox.send((position, share));
            let _ = waker.wake();
        }
    }
}

fn drive(
    mut endpoint: Endpoint,
    journal: &impl Journal,
    inbox: &Receiver<Orders>,
    heard: &Sender<Event>,
) {
    let mut events = Vec::new();
    loop {
        match inbox.try_recv() {
            Ok((position, orders)) => {
                for Order(peer, action) in orders {
                    match action {
                        Action::Send(conn, bytes) => {
                            endpoint.send(conn, Held::new(position, bytes))
                        }
                        Action::Close(conn) => endpoint.close(conn),
                        Action::Keep(addresses) => endpoint.keep_connected(peer, addresses),
                    }
                }
            }
            Err(TryRecvError::Empty) => {
                endpoint.poll(Duration::from_millis(100), !journal.is_congested(), &mut events);
                events.drain(..).for_each(|event| drop(heard.send(event)));
            }
            Err(TryRecvError::Disconnected) => return,
        }
    }
}
