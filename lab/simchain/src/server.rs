//! The chain's process: its listeners and its miner.

use std::net::{SocketAddr, TcpListener};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Context;
use axum::body::Bytes;
use axum::extract::{ConnectInfo, DefaultBodyLimit, State};
use axum::http::{HeaderMap, StatusCode, header};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use axum::serve::ListenerExt;
use axum::{Json, Router};
use bitcoin::base64::prelude::{BASE64_STANDARD, Engine};
use parking_lot::Mutex;
use tokio::runtime::{Builder, Runtime};

use crate::chain::Chain;
use crate::protocol::{Call, Uptime};
use crate::rpc::Session;
use crate::{Client, Failure, Method, Sender, Service};

/// Marks a response that its caller never gets.
const UNSENT: StatusCode = StatusCode::GATEWAY_TIMEOUT;

/// The user and password that JSON-RPC callers must give.
pub const CREDENTIALS: &str = "picket:regtest";

/// The URL, with credentials, under which the node reaches a chain that listens on `address`.
pub fn rpc_url(address: SocketAddr) -> String {
    format!("http://{CREDENTIALS}@{address}")
}

/// Run a simulated Bitcoin chain.
#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Address to serve on. Repeat it for several endpoints of one chain.
    #[arg(long, required = true)]
    pub listen: Vec<SocketAddr>,
    /// Milliseconds between blocks. With 0, blocks are mined only on demand.
    #[arg(long, default_value_t = 500)]
    pub block_ms: u64,
}

/// Serves until the process is ended.
pub fn serve(args: Args) -> anyhow::Result<()> {
    let _server = Server::start(args)?;
    loop {
        std::thread::park();
    }
}

/// A chain served by threads of this process, until dropped.
pub struct Server {
    addresses: Vec<SocketAddr>,
    _runtime: Runtime,
}

#[derive(Clone)]
struct Endpoint {
    index: usize,
    chain: Arc<Mutex<Chain>>,
    started: Instant,
}

impl Server {
    /// Binds every address and starts mining.
    pub fn start(args: Args) -> anyhow::Result<Server> {
        let runtime = Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let entered = runtime.enter();
        let (chain, started) = (Arc::new(Mutex::new(Chain::new())), Instant::now());
        let mut addresses = Vec::new();
        for (index, address) in args.listen.into_iter().enumerate() {
            let listener = TcpListener::bind(address)
                .with_context(|| format!("the chain cannot listen on {address}"))?;
            listener.set_nonblocking(true)?;
            addresses.push(listener.local_addr()?);
            let listener = tokio::net::TcpListener::from_std(listener)?;
            let listener = listener.tap_io(|stream| drop(stream.set_nodelay(true)));
            let app = Router::new()
                .route("/", post(json_rpc))
                .route("/lab", post(lab))
                .layer(DefaultBodyLimit::disable())
                .with_state(Endpoint { index, chain: chain.clone(), started })
                .into_make_service_with_connect_info::<SocketAddr>();
            runtime.spawn(axum::serve(listener, app).into_future());
        }
        if args.block_ms > 0 {
            runtime.spawn(mine_every(Duration::from_millis(args.block_ms), chain));
        }
        drop(entered);
        Ok(Server { addresses, _runtime: runtime })
    }

    /// Where it listens, in the order of [`Args::listen`].
    pub fn addresses(&self) -> &[SocketAddr] {
        &self.addresses
    }

    /// A client of this chain.
    pub fn client(&self) -> Client {
        Client::new(self.addresses[0])
    }
}

async fn mine_every(period: Duration, chain: Arc<Mutex<Chain>>) {
    let mut ticks = tokio::time::interval(period);
    ticks.set_missed_tick_behavior(tokio::time::MissedTickBehavior::Delay);
    loop {
        ticks.tick().await;
        tokio::task::block_in_place(|| {
            let mut chain = chain.lock();
            if chain.mining {
                chain.mine();
            }
        });
    }
}

impl Endpoint {
    /// Runs `work` off the listeners' threads, so that a busy chain does not delay the arrival
    /// times that it records.
    async fn with_chain(
        self,
        work: impl FnOnce(&mut Chain, Uptime) -> Response + Send + 'static,
    ) -> Response {
        let at = self.started.elapsed();
        let task = tokio::task::spawn_blocking(move || work(&mut self.chain.lock(), at));
        task.await.unwrap_or_else(|_| StatusCode::INTERNAL_SERVER_ERROR.into_response())
    }
}

async fn json_rpc(
    State(endpoint): State<Endpoint>,
    ConnectInfo(from): ConnectInfo<SocketAddr>,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let expected = format!("Basic {}", BASE64_STANDARD.encode(CREDENTIALS));
    if headers.get(header::AUTHORIZATION).is_none_or(|given| *given != expected) {
        return StatusCode::UNAUTHORIZED.into_response();
    }
    let index = endpoint.index;
    let answer = move |chain: &mut Chain, at| {
        let service = chain.services.get(&index).copied().unwrap_or_default();
        let quote = chain.quotes.get(&index).copied();
        let (status, reply) = Session { chain, service, quote, from, at }.answer(&body);
        let calls = |method: Method| {
            String::from_utf8_lossy(&body).contains(&format!("{:?}", method.name()))
        };
        match service {
            Service::Failing(method, Failure::Forbidden) if calls(method) => {
                StatusCode::FORBIDDEN.into_response()
            }
            Service::Failing(method, Failure::Silent) if calls(method) => UNSENT.into_response(),
            _ => (status, Json(reply)).into_response(),
        }
    };
    match endpoint.with_chain(answer).await {
        response if response.status() == UNSENT => std::future::pending().await,
        response => response,
    }
}

async fn lab(State(endpoint): State<Endpoint>, body: Bytes) -> Response {
    match postcard::from_bytes(&body) {
        Ok(call) => endpoint.with_chain(|chain, at| answer_lab(chain, call, at)).await,
        Err(_) => StatusCode::BAD_REQUEST.into_response(),
    }
}

fn answer_lab(chain: &mut Chain, call: Call, at: Uptime) -> Response {
    fn reply(value: impl serde::Serialize) -> Response {
        postcard::to_stdvec(&value).expect("replies are plain data").into_response()
    }
    match call {
        Call::Clock => reply(at),
        Call::Tip => reply(chain.ledger.tip()),
        Call::Network => reply(chain.ledger.network),
        Call::BecomeMainnet => {
            chain.ledger = crate::ledger::Ledger::mainnet();
            reply(())
        }
        Call::BlocksSince(known) => reply(chain.ledger.since(known)),
        Call::Broadcast(txs) => {
            let verdicts = txs.into_iter().flat_map(|tx| chain.submit(vec![tx], Sender::Lab, at));
            reply(verdicts.collect::<Vec<_>>())
        }
        Call::BroadcastPackage(package) => reply(chain.submit(package, Sender::Lab, at)),
        Call::Transaction(txid) => reply(chain.find(&txid)),
        Call::Spender(outpoint) => reply(chain.spender(&outpoint)),
        Call::Mempool => {
            let entries = chain.mempool.in_order().into_iter();
            reply(entries.filter_map(|entry| chain.find(&entry.txid)).collect::<Vec<_>>())
        }
        Call::Mine(blocks) => {
            (0..blocks).for_each(|_| chain.mine());
            reply(chain.ledger.tip())
        }
        Call::MineWith(txs) => reply(chain.mine_with(&txs)),
        Call::Reorg { depth, length, with } => reply(chain.reorg(depth, length, &with)),
        Call::SetFees(fees) => reply(std::mem::replace(&mut chain.fees, fees)),
        Call::SetQuote(endpoint, quote) => reply(chain.quotes.insert(endpoint, quote)),
        Call::SetPolicy(policy) => reply(std::mem::replace(&mut chain.mempool.policy, policy)),
        Call::ClearMempool => {
            chain.mempool.take();
            reply(())
        }
        Call::SetRoom(room) => {
            let old = std::mem::replace(&mut chain.mempool.room, room);
            chain.mempool.trim();
            reply(old)
        }
        Call::Traffic => {
            let calls = |method| chain.requests.iter().filter(|call| call.method == method).count();
            let transactions = chain.broadcasts.len() + calls("getrawtransaction");
            reply(crate::Traffic { polls: calls("getblockchaininfo"), transactions })
        }
        Call::SetMining(mining) => reply(std::mem::replace(&mut chain.mining, mining)),
        Call::SetService(endpoint, service) => reply(chain.set_service(endpoint, service)),
        Call::SetNextCoinbase(tx) => reply(chain.ledger.next_coinbase.replace(tx)),
        Call::SetNextTime(time) => reply(chain.ledger.next_time.replace(time)),
        Call::Pin(notice) => {
            if chain.notices.iter().all(|(pinned, _)| *pinned != notice) {
                chain.notices.push((notice, at));
            }
            let aged = chain.notices.iter().map(|(it, since)| (it, at.saturating_sub(*since)));
            reply(Vec::from_iter(aged))
        }
        Call::Requests => reply(&chain.requests),
        Call::Broadcasts => reply(&chain.broadcasts),
    }
}
