//! HTTP listeners with a cap on connections, so that their callers cannot use up the process's files.
//!
//! A full listener makes room for each new caller, so idle connections lock nobody out.

use std::io;
use std::net::SocketAddr;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use axum::extract::ConnectInfo;
use axum::http::{HeaderMap, Request};
use axum::{BoxError, Router};
use http_body_util::BodyExt;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use parking_lot::Mutex;
use rustls::ServerConfig;
use tokio::io::{AsyncBufReadExt, AsyncRead, AsyncWrite};
use tokio::net::{TcpListener, TcpSocket, TcpStream};
use tokio::select;
use tokio::sync::watch;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep, sleep_until, timeout};
use tokio_rustls::TlsAcceptor;
use tower::ServiceExt;

use crate::caller::{Caller, Questioned};

const H2: &[u8] = b"h2";
const MAX_CONNECTIONS: usize = 256;
/// A connection ends with more calls that were cancelled before they were taken up. A standby's
/// carries the cancellations of many callers.
const MAX_EARLY_RESETS: usize = 1_024;
/// How long a new connection is safe from making room, so that a burst of callers takes turns.
const GRACE: Duration = Duration::from_millis(100);
/// With no call for this long, a connection makes room before any other, whatever its rank.
const IDLE_AFTER: Duration = Duration::from_secs(10);
/// For a TLS handshake, or a request's headers without TLS.
const SPEAK_WITHIN: Duration = Duration::from_secs(10);
/// A caller's machine is probed this often, and given up after this long without an answer.
const PROBE_EVERY: Duration = Duration::from_secs(3);
const DEAD_AFTER: Duration = Duration::from_secs(15);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);
/// When a port closes, a request that was already on its way has this long to arrive,
const LAST_REQUEST_WITHIN: Duration = Duration::from_millis(25);
/// and a connection's latest request is waited for until it is this old.
const FINISH_WITHIN: Duration = Duration::from_millis(500);

/// The rank of a request with these headers, if it is welcome. The lowest make room first.
pub type Welcomes = dyn Fn(&HeaderMap) -> Option<u8> + Send + Sync;

/// What a port serves.
#[derive(Clone)]
pub struct Port {
    /// The port speaks HTTP/1, and also HTTP/2 if this offers it.
    pub tls: Option<Arc<ServerConfig>>,
    /// Answers every request, welcome or not.
    pub router: Router,
    /// Until it sends a request that is welcome, a caller is a stranger.
    pub welcomes: Arc<Welcomes>,
    /// For whoever may close the port.
    pub door: Door,
}

/// Closes a port. Its listener and each of its connections hold a receiver.
#[derive(Clone, Default)]
pub struct Door(watch::Sender<bool>);

impl Door {
    /// Refuses new callers, tells the others to make no more requests, and waits a little for those
    /// that they have made.
    pub async fn close(&self) {
        self.0.send_replace(true);
        self.0.closed().await;
    }
}

/// What a connection's welcome requests have been. Each call in progress holds a reference.
struct Calls {
    latest: Instant,
    highest_rank: u8,
    in_progress: Arc<()>,
}

trait Stream: AsyncRead + AsyncWrite + Send + Unpin {}

impl<S: AsyncRead + AsyncWrite + Send + Unpin> Stream for S {}

type Welcomed = Arc<Mutex<Option<Calls>>>;

struct Connection {
    accepted: Instant,
    last_welcomed: Welcomed,
    task: JoinHandle<()>,
}

/// Binds now, and returns the future that accepts callers. Call it in a runtime.
pub fn serve(address: SocketAddr, port: Port) -> io::Result<impl Future<Output = ()> + Send> {
    listen(address, port, false)
}

/// The same for an IPv4 address that this host holds only at times.
pub fn serve_floating(
    address: SocketAddr,
    port: Port,
) -> io::Result<impl Future<Output = ()> + Send> {
    listen(address, port, true)
}

fn listen(
    address: SocketAddr,
    port: Port,
    is_floating: bool,
) -> io::Result<impl Future<Output = ()> + Send> {
    let socket = if address.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket2::SockRef::from(&socket).set_freebind_v4(is_floating)?;
    if is_floating {
        // The address goes before the process does. Its callers must still hear of the end, since no
        // successor knows of them. Whoever may hold the address may set this.
        _ = socket2::SockRef::from(&socket).set_ip_transparent_v4(true);
    }
    let listener = (socket.bind(address).and_then(|()| socket.listen(MAX_CONNECTIONS as u32)))
        .map_err(|e| io::Error::new(e.kind(), format!("cannot listen on {address}: {e}")))?;
    let mut door = port.door.0.subscribe();
    Ok(async move {
        select! {
            () = accept(listener, port) => {}
            () = closing(&mut door) => {}
        }
    })
}

async fn accept(listener: TcpListener, port: Port) {
    let mut connections = Vec::new();
    loop {
        let Ok((stream, caller)) = listener.accept().await else {
            sleep(ACCEPT_PAUSE).await;
            continue;
        };
        make_room(&mut connections).await;
        let (accepted, last_welcomed) = (Instant::now(), Arc::default());
        let conversation = converse(stream, port.clone(), Arc::clone(&last_welcomed));
        let end = out_of_time(port.door.0.subscribe(), accepted, Arc::clone(&last_welcomed));
        let task = tokio::spawn(async move {
            select! {
                ended = conversation => if let Err(error) = ended {
                    tracing::debug!(%caller, %error, "an HTTP connection failed");
                },
                () = end => {}
            }
        });
        connections.push(Connection { accepted, last_welcomed, task });
    }
}

async fn closing(door: &mut watch::Receiver<bool>) {
    door.wait_for(|is_closing| *is_closing).await.expect("the port keeps its door");
}

/// An idle caller may not be reading, so a closing port cannot wait for each to hang up.
async fn out_of_time(mut door: watch::Receiver<bool>, accepted: Instant, last_welcomed: Welcomed) {
    closing(&mut door).await;
    sleep(LAST_REQUEST_WITHIN).await;
    let latest = last_welcomed.lock().as_ref().map_or(accepted, |calls| calls.latest);
    sleep_until(latest + FINISH_WITHIN).await;
}

async fn make_room(connections: &mut Vec<Connection>) {
    loop {
        connections.retain(|connection| !connection.task.is_finished());
        if connections.len() < MAX_CONNECTIONS {
            return;
        }
        let index = least_needed(connections);
        let safe_until = connections[index].accepted + GRACE;
        if Instant::now() >= safe_until {
            return connections.remove(index).task.abort();
        }
        sleep_until(safe_until).await;
    }
}

/// The oldest stranger, while strangers hold half the places, and otherwise a welcome caller. So
/// neither kind can crowd out the other, and streams cannot crowd out a caller of higher rank.
fn least_needed(oldest_first: &[Connection]) -> usize {
    let need = |calls: &Calls| {
        let is_busy = Arc::strong_count(&calls.in_progress) > 1;
        let rank = (is_busy || calls.latest.elapsed() < IDLE_AFTER).then_some(calls.highest_rank);
        (rank, is_busy, calls.latest)
    };
    let callers = oldest_first.iter().map(|it| it.last_welcomed.lock().as_ref().map(need)).zip(0..);
    let (strangers, welcome): (Vec<_>, Vec<_>) = callers.partition(|(need, _)| need.is_none());
    let larger = if strangers.len() >= welcome.len() { strangers } else { welcome };
    larger.into_iter().min().expect("a full listener has connections").1
}

async fn converse(
    stream: TcpStream,
    Port { tls, router, welcomes, door }: Port,
    last_welcomed: Welcomed,
) -> Result<(), BoxError> {
    stream.set_nodelay(true)?;
    let from = ConnectInfo(stream.peer_addr()?);
    let (stream, caller, is_http2): (Box<dyn Stream>, _, _) = match &tls {
        None => (Box::new(stream), None, false),
        Some(tls) => timeout(SPEAK_WITHIN, greet(stream, tls.clone())).await??,
    };
    let is_single = caller.is_some() && !is_http2;
    let service = TowerToHyperService::new(tower::service_fn(move |mut request: Request<_>| {
        caller.clone().map(|caller| request.extensions_mut().insert(caller));
        request.extensions_mut().insert(from);
        let call = welcomes(request.headers()).map(|rank| {
            let (latest, mut calls) = (Instant::now(), last_welcomed.lock());
            let calls = calls.get_or_insert(Calls {
                latest,
                highest_rank: rank,
                in_progress: Arc::default(),
            });
            (calls.latest, calls.highest_rank) = (latest, rank.max(calls.highest_rank));
            calls.in_progress.clone()
        });
        let answer = router.clone().oneshot(request);
        // The call lasts as long as the body of its answer.
        async move { answer.await.map(|it| it.map(|body| body.map_err(move |error| (error, &call).0))) }
    }));
    let mut http = auto::Builder::new(TokioExecutor::new());
    if tls.is_none() || is_single {
        http.http1()
            .timer(TokioTimer::new())
            .header_read_timeout(SPEAK_WITHIN)
            .keep_alive(!is_single);
    }
    if tls.is_none() {
        return http.http1_only().serve_connection(TokioIo::new(stream), service).await;
    }
    // gRPC clients may go minutes without reading, so only a long silence counts.
    http.http2().timer(TokioTimer::new()).keep_alive_interval(SPEAK_WITHIN * 60);
    http.http2().max_pending_accept_reset_streams(MAX_EARLY_RESETS);
    let http = if is_http2 { http.http2_only() } else { http.http1_only() };
    let mut connection = pin!(http.serve_connection(TokioIo::new(stream), service));
    let mut watched = door.0.subscribe();
    select! {
        served = &mut connection => served,
        () = closing(&mut watched) => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    }
}

/// Shakes hands. On a port that offers HTTP/2 there is a [`Caller`], and the flag says whether it
/// speaks that.
async fn greet(
    stream: TcpStream,
    tls: Arc<ServerConfig>,
) -> io::Result<(Box<dyn Stream>, Option<Caller>, bool)> {
    if !tls.alpn_protocols.iter().any(|protocol| protocol == H2) {
        return Ok((Box::new(TlsAcceptor::from(tls).accept(stream).await?), None, false));
    }
    notice_dead_machine(&stream)?;
    let accepted = std::time::Instant::now();
    let mut stream = TlsAcceptor::from(tls).accept(stream).await?;
    // Some clients of each version name no protocol.
    let is_http2 = match stream.get_ref().1.alpn_protocol() {
        Some(protocol) => protocol == H2,
        None => stream.fill_buf().await?.starts_with(b"PRI "),
    };
    if !is_http2 {
        return Ok((Box::new(stream), Some(Caller::unaskable(accepted)), false));
    }
    let caller = Caller::default();
    Ok((Box::new(Questioned::new(stream, caller.clone())), Some(caller), true))
}

/// A caller that loses power closes nothing, and its streams would keep what they hold. A live
/// caller's kernel answers these probes even while the caller does not read.
fn notice_dead_machine(stream: &TcpStream) -> io::Result<()> {
    let socket = socket2::SockRef::from(stream);
    let probes = socket2::TcpKeepalive::new().with_time(PROBE_EVERY).with_interval(PROBE_EVERY);
    socket.set_tcp_keepalive(&probes)?;
    socket.set_tcp_user_timeout(Some(DEAD_AFTER))
}
