//! One instance's links to the store, which a test can hold up in either direction.

use std::net::SocketAddr;

use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::runtime::Runtime;
use tokio::sync::watch;

pub struct Relay {
    pub endpoints: Vec<SocketAddr>,
    /// While false, requests wait in the relay.
    pub requests_flow: watch::Sender<bool>,
    /// While false, answers wait in the relay.
    pub answers_flow: watch::Sender<bool>,
    _runtime: Runtime,
}

impl Relay {
    pub fn start(members: Vec<SocketAddr>) -> Self {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(1)
            .enable_all()
            .build()
            .unwrap();
        let (requests_flow, answers_flow) = (watch::Sender::new(true), watch::Sender::new(true));
        let endpoints = members.into_iter().map(|member| {
            let listener = runtime.block_on(TcpListener::bind((member.ip(), 0))).unwrap();
            let endpoint = listener.local_addr().unwrap();
            let (requests, answers) = (requests_flow.subscribe(), answers_flow.subscribe());
            runtime.spawn(async move {
                while let Ok((client, _)) = listener.accept().await {
                    let Ok(server) = TcpStream::connect(member).await else { continue };
                    let (client, server) = (client.into_split(), server.into_split());
                    tokio::spawn(pump(client.0, server.1, requests.clone()));
                    tokio::spawn(pump(server.0, client.1, answers.clone()));
                }
            });
            endpoint
        });
        Self { endpoints: endpoints.collect(), requests_flow, answers_flow, _runtime: runtime }
    }
}

async fn pump(mut from: OwnedReadHalf, mut to: OwnedWriteHalf, mut flows: watch::Receiver<bool>) {
    _ = to.as_ref().set_nodelay(true);
    let mut buffer = vec![0; 1 << 16];
    while let Ok(length @ 1..) = from.read(&mut buffer).await {
        if flows.wait_for(|flows| *flows).await.is_err()
            || to.write_all(&buffer[..length]).await.is_err()
        {
            return;
        }
    }
}
