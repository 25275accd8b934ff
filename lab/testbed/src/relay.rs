//! A relay in front of each store member, which can keep one write back and deliver it late.
//!
//! No fault of the network does that reliably: a dead writer's sockets discard what they hold.

use std::convert::Infallible;
use std::io;
use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Result, bail};
use parking_lot::{Condvar, Mutex};
use picket_config::{Config, Service, Tls};
use picket_kv::{Ask, CLIENT_PROTOCOL, Reply, Request, Response, Txn, link};
use picket_log::{Head, keys};
use tokio::net::TcpStream;
use tokio::runtime::{Builder, Runtime};

use crate::{Host, store_client};

/// Where the instances find the relays, on each host's address.
pub(crate) const PORT: u16 = 2479;

/// The relays of all three members.
pub struct Relay {
    members: Vec<Config>,
    trap: Arc<Trap>,
    runtime: Runtime,
}

/// A transaction with a batch, as the holder sent it. No member has seen it.
#[derive(Clone)]
pub struct LateWrite(Txn);

#[derive(Default)]
struct Trap {
    state: Mutex<State>,
    sprung: Condvar,
}

#[derive(Default)]
enum State {
    #[default]
    Idle,
    Set,
    Holding(LateWrite),
}

impl Relay {
    pub(crate) fn new() -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        Ok(Self { members: Vec::new(), trap: Arc::default(), runtime })
    }

    /// Passes what reaches `listener` on to the member of `config`. Call it for each host in turn.
    pub(crate) fn serve(&mut self, config: &Config, listener: TcpListener) -> Result<()> {
        let _inside = self.runtime.enter();
        let (member, tls) = (config.address(config.host, Service::StoreClient), config.tls()?);
        self.members.push(config.clone());
        listener.set_nonblocking(true)?;
        let (listener, trap) = (tokio::net::TcpListener::from_std(listener)?, self.trap.clone());
        self.runtime.spawn(async move {
            while let Ok((caller, _)) = listener.accept().await {
                tokio::spawn(pass_on(caller, member, tls.clone(), trap.clone()));
            }
        });
        Ok(())
    }

    /// Waits for the next write with a batch, and keeps from the store that, its copies and its epoch's later batches.
    pub fn keep_back_write(&self, patience: Duration) -> Option<LateWrite> {
        let mut state = self.trap.state.lock();
        *state = State::Set;
        self.trap.sprung.wait_while_for(&mut state, |state| matches!(state, State::Set), patience);
        let State::Holding(write) = &*state else { return None };
        Some(write.clone())
    }

    /// Gives `write` to a host's member, and returns whether the store committed it. It is an error
    /// if the store did not decide.
    pub fn deliver(&self, write: &LateWrite, to: Host) -> Result<bool> {
        match store_client::ask(&self.members[to.index()], Request::Write(write.0.clone()))? {
            Response::Committed => Ok(true),
            Response::Refused { .. } => Ok(false),
            other => bail!("{to} answered {other:?}"),
        }
    }
}

impl Trap {
    fn catches(&self, write: &Txn) -> bool {
        let mut state = self.state.lock();
        let puts_batch = write.puts.iter().any(|(key, _)| key.starts_with(keys::BATCHES));
        if matches!(*state, State::Set) && puts_batch {
            *state = State::Holding(LateWrite(write.clone()));
            self.sprung.notify_all();
        }
        let State::Holding(LateWrite(held)) = &*state else { return false };
        // Writes overlap. With no fence a later one would commit, and its holder would never lose the lease.
        let follows =
            |(held, it): (Head, Head)| it.epoch == held.epoch && it.sequence > held.sequence;
        held == write || puts_batch && head(held).zip(head(write)).is_some_and(follows)
    }
}

fn head(write: &Txn) -> Option<Head> {
    write.puts.iter().find(|(key, _)| key == keys::HEAD).and_then(|(_, value)| Head::parse(value))
}

async fn pass_on(
    caller: TcpStream,
    member: SocketAddr,
    tls: Tls,
    trap: Arc<Trap>,
) -> io::Result<Infallible> {
    let (mut replies, mut to_member) =
        link::connect(member, tls.mutual_client, CLIENT_PROTOCOL).await?;
    let (mut asks, mut to_caller) =
        link::accept(caller, tls.mutual_server, CLIENT_PROTOCOL).await?;
    let forward = async {
        loop {
            let ask: Ask = asks.receive().await?;
            if !matches!(&ask.request, Request::Write(write) if trap.catches(write)) {
                to_member.send(&ask).await?;
            }
        }
    };
    let back = async {
        loop {
            to_caller.send(&replies.receive::<Reply>().await?).await?;
        }
    };
    tokio::select! { ended = forward => ended, ended = back => ended }
}
