//! HTTP listeners with a cap on connections, so that their callers cannot use up the peers' files.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, anyhow};
use axum::Router;
use hyper_util::rt::{TokioExecutor, TokioIo, TokioTimer};
use hyper_util::server::conn::auto;
use hyper_util::service::TowerToHyperService;
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::Semaphore;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

const MAX_CONNECTIONS: usize = 128;
/// For a TLS handshake, or a request's headers.
const SPEAK_WITHIN: Duration = Duration::from_secs(10);
const ACCEPT_PAUSE: Duration = Duration::from_millis(100);

/// Binds now, and serves gRPC if there is `tls` and plain HTTP/1 if not. Call it in a runtime.
pub fn serve(address: SocketAddr, tls: Option<TlsAcceptor>, router: Router) -> anyhow::Result<()> {
    let listener = std::net::TcpListener::bind(address)
        .with_context(|| format!("cannot listen on {address}"))?;
    listener.set_nonblocking(true)?;
    let listener = TcpListener::from_std(listener)?;
    let places = Arc::new(Semaphore::new(MAX_CONNECTIONS));
    tokio::spawn(async move {
        while let Ok(place) = places.clone().acquire_owned().await {
            let Ok((stream, caller)) = listener.accept().await else {
                sleep(ACCEPT_PAUSE).await;
                continue;
            };
            let conversation = converse(stream, tls.clone(), router.clone());
            tokio::spawn(async move {
                if let Err(error) = conversation.await {
                    tracing::debug!(%caller, %error, "an HTTP connection failed");
                }
                drop(place);
            });
        }
    });
    Ok(())
}

async fn converse(
    stream: TcpStream,
    tls: Option<TlsAcceptor>,
    router: Router,
) -> anyhow::Result<()> {
    stream.set_nodelay(true)?;
    let service = TowerToHyperService::new(router);
    let mut http = auto::Builder::new(TokioExecutor::new());
    http.http1().timer(TokioTimer::new()).header_read_timeout(SPEAK_WITHIN);
    // gRPC clients may go minutes without reading, so only a long silence counts.
    http.http2().timer(TokioTimer::new()).keep_alive_interval(SPEAK_WITHIN * 60);
    let served = match tls {
        Some(tls) => {
            let stream = timeout(SPEAK_WITHIN, tls.accept(stream)).await??;
            http.http2_only().serve_connection(TokioIo::new(stream), service).await
        }
        None => http.http1_only().serve_connection(TokioIo::new(stream), service).await,
    };
    served.map_err(|error| anyhow!(error))
}
