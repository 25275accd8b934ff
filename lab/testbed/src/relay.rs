//! A relay in front of each store member, which can keep one write back and deliver it late.
//!
//! No fault of the network does that reliably: a dead writer's sockets discard what they hold.

use std::future::pending;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use bytes::Bytes;
use etcd_client::proto::{PbTxnOpRequest, PbTxnRequest, PbTxnResponse};
use http_body_util::{BodyExt, Full};
use parking_lot::{Condvar, Mutex};
use picket_config::{Config, Service};
use picket_log::keys;
use prost::Message;
use tokio::runtime::{Builder, Runtime};
use tonic::body::Body;
use tonic::codegen::http::{Request, Response};
use tonic::transport::server::TcpIncoming;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Identity, Server, ServerTlsConfig};
use tower::ServiceExt;

use crate::Host;

/// Where the instances find the relays, on each host's address.
pub(crate) const PORT: u16 = 2479;
const WRITE_PATH: &str = "/etcdserverpb.KV/Txn";
/// The flag and the length before each gRPC message.
const FRAME_HEADER_BYTES: usize = 5;

/// The relays of all three members.
pub struct Relay {
    members: Vec<Channel>,
    trap: Arc<Trap>,
    runtime: Runtime,
}

/// A transaction with a batch, as the holder sent it. No member has seen it.
#[derive(Clone)]
pub struct LateWrite(Request<Bytes>);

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
    Holding(Box<LateWrite>),
}

impl Relay {
    pub(crate) fn new() -> Result<Self> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        Ok(Self { members: Vec::new(), trap: Arc::default(), runtime })
    }

    /// Passes what reaches `listener` on to the member of `config`. Call it for each host in turn.
    pub(crate) fn serve(&mut self, config: &Config, listener: TcpListener) -> Result<()> {
        let _inside = self.runtime.enter();
        let tls = config.tls()?;
        let identity = Identity::from_pem(&tls.certificate_pem, tls.key_pem.expose());
        let client = ClientTlsConfig::new().ca_certificate(Certificate::from_pem(&tls.ca_pem));
        let member = Channel::from_shared(config.url(config.host, Service::EtcdClient))?
            .tls_config(client.identity(identity.clone()))?
            .connect_lazy();
        self.members.push(member.clone());

        listener.set_nonblocking(true)?;
        let incoming = TcpIncoming::from(tokio::net::TcpListener::from_std(listener)?);
        let trap = self.trap.clone();
        let relay = tower::service_fn(move |call| pass_on(call, member.clone(), trap.clone()));
        let server = Server::builder().tls_config(ServerTlsConfig::new().identity(identity))?;
        self.runtime.spawn(server.serve_with_incoming(relay, incoming.with_nodelay(Some(true))));
        Ok(())
    }

    /// Waits for the next write with a batch, and keeps it and all its copies from the store.
    pub fn keep_back_write(&self, patience: Duration) -> Option<LateWrite> {
        let mut state = self.trap.state.lock();
        *state = State::Set;
        self.trap.sprung.wait_while_for(&mut state, |state| matches!(state, State::Set), patience);
        let State::Holding(write) = &*state else { return None };
        Some((**write).clone())
    }

    /// Gives `write` to a host's member, and returns whether the store committed it. It is an error
    /// if the store did not decide.
    pub fn deliver(&self, write: &LateWrite, to: Host) -> Result<bool> {
        self.runtime.block_on(async {
            let answer = send(write.0.clone(), self.members[to.index()].clone()).await?;
            let (head, body) = answer.into_parts();
            let body = body.collect().await?.to_bytes();
            let message = body.get(FRAME_HEADER_BYTES..);
            let message = message.with_context(|| format!("etcd answered {:?}", head.headers))?;
            Ok(PbTxnResponse::decode(message)?.succeeded)
        })
    }
}

impl Trap {
    fn catches(&self, write: &Request<Bytes>) -> bool {
        let mut state = self.state.lock();
        if matches!(*state, State::Set) && puts_batch(write.body()) {
            *state = State::Holding(Box::new(LateWrite(write.clone())));
            self.sprung.notify_all();
        }
        matches!(&*state, State::Holding(held) if held.0.body() == write.body())
    }
}

/// A bare renewal can name batches too, in the range that it trims.
fn puts_batch(body: &[u8]) -> bool {
    let txn = PbTxnRequest::decode(&body[FRAME_HEADER_BYTES..]).expect("an instance sent it");
    txn.success.into_iter().any(|operation| match operation.request {
        Some(PbTxnOpRequest::RequestPut(put)) => put.key.starts_with(keys::BATCHES.as_bytes()),
        _ => false,
    })
}

async fn pass_on(call: Request<Body>, member: Channel, trap: Arc<Trap>) -> Result<Response<Body>> {
    if call.uri().path() != WRITE_PATH {
        return Ok(member.oneshot(call).await?);
    }
    let (head, body) = call.into_parts();
    let write = Request::from_parts(head, body.collect().await?.to_bytes());
    if trap.catches(&write) { pending().await } else { send(write, member).await }
}

async fn send(write: Request<Bytes>, member: Channel) -> Result<Response<Body>> {
    Ok(member.oneshot(write.map(|bytes| Body::new(Full::new(bytes)))).await?)
}
