//! A port that only the cluster's machines get through, and that strangers cannot crowd.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use picket_kv::link::{self, Protocol, Reader, Writer};
use rustls::ServerConfig;
use tokio::net::TcpListener;
use tokio::select;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::sleep;

/// Beyond this, the oldest handshake makes room for the newest.
const MOST_HANDSHAKES: usize = 128;
const MOST_CONNECTIONS: usize = 256;
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Serves each connection that `tls` admits in a task. Connections are numbered from 1 as they are accepted.
pub async fn start<F: Future<Output = ()> + Send + 'static>(
    address: SocketAddr,
    tls: Arc<ServerConfig>,
    protocol: Protocol,
    serve: impl Fn(u64, Reader, Writer) -> F + Send + 'static,
) -> Result<()> {
    let listener = TcpListener::bind(address).await;
    let listener = listener.with_context(|| format!("cannot listen on {address}"))?;
    let (mut handshakes, mut connections) = (JoinSet::new(), JoinSet::new());
    let (mut unfinished, mut number) = (VecDeque::<AbortHandle>::new(), 0);
    tokio::spawn(async move {
        loop {
            select! {
                accepted = listener.accept() => {
                    let Ok((tcp, caller)) = accepted else {
                        sleep(ACCEPT_PAUSE).await;
                        continue;
                    };
                    unfinished.retain(|handshake| !handshake.is_finished());
                    if unfinished.len() == MOST_HANDSHAKES {
                        unfinished.pop_front().inspect(|oldest| oldest.abort());
                    }
                    number += 1;
                    let handshake = link::accept(tcp, tls.clone(), protocol);
                    let handshake = async move { (number, caller, handshake.await) };
                    unfinished.push_back(handshakes.spawn(handshake));
                }
                Some(ended) = handshakes.join_next() => match ended {
                    Ok((number, _, Ok((reader, writer)))) if connections.len() < MOST_CONNECTIONS => {
                        connections.spawn(serve(number, reader, writer));
                    }
                    Ok((_, caller, link)) => {
                        tracing::debug!(%caller, error = ?link.err(), "a connection was refused");
                    }
                    Err(_aborted) => {}
                },
                Some(_) = connections.join_next() => {}
            }
        }
    });
    Ok(())
}
