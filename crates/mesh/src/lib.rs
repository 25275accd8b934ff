//! Requests between a cluster's hosts: HTTP over mutual TLS, under the cluster's own authority.
//!
//! A server is an [`axum::Router`]. Every call has a deadline, because a lost host says nothing.
//! The [`listener`] also serves the operators' ports.

mod caller;
pub mod listener;

use std::error::Error as _;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;
use std::{io, iter};

pub use axum::body::Bytes;
use axum::extract::DefaultBodyLimit;
pub use axum::http::StatusCode;
use picket_config::Tls;
use picket_kv::Endpoint;
use reqwest::RequestBuilder;
use rustls::ServerConfig;
use serde::Serialize;
use serde::de::DeserializeOwned;
use tokio::time::timeout;

pub use crate::caller::Caller;
use crate::listener::{Door, Port};

/// The largest request body that a server reads.
const MAX_REQUEST_BYTES: usize = 64 << 20;

/// Binds `address` now, and returns the future that serves `router` on it to the cluster's hosts.
pub fn serve(
    address: SocketAddr,
    tls: &Tls,
    router: axum::Router,
) -> io::Result<impl Future<Output = io::Result<()>> + Send + use<>> {
    serve_to(address, tls.mutual_server.clone(), router)
}

/// The same, to those whom `tls` admits.
pub fn serve_to(
    address: SocketAddr,
    tls: Arc<ServerConfig>,
    router: axum::Router,
) -> io::Result<impl Future<Output = io::Result<()>> + Send + use<>> {
    let port = Port {
        tls: Some(tls),
        router: router.layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES)),
        // No stranger gets through the handshake.
        welcomes: Arc::new(|_| Some(0)),
        door: Door::default(),
    };
    let accepting = listener::serve(address, port)?;
    Ok(async {
        accepting.await;
        Ok(())
    })
}

/// Why a call gave no usable answer.
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// No complete answer came before the deadline. The request may still have been acted on.
    #[error("no answer from {0}: {1}")]
    Unreachable(Endpoint, String),
    /// The host answered with this status and text.
    #[error("{0} answered {1}: {2}")]
    Refused(Endpoint, StatusCode, String),
    /// The request or the answer is not the expected JSON.
    #[error("bad JSON in a call to {0}: {1}")]
    Json(Endpoint, serde_json::Error),
}

/// Calls other hosts, over connections that it keeps. Clones share them. Needs a tokio runtime.
#[derive(Clone, Debug)]
pub struct Client(reqwest::Client);

impl Client {
    /// A client that presents this host's certificate.
    pub fn new(tls: &Tls) -> Client {
        Self::with_tls(rustls::ClientConfig::clone(&tls.mutual_client))
    }

    /// One with an identity and a trust of its own.
    pub fn with_tls(tls: rustls::ClientConfig) -> Client {
        let client = reqwest::Client::builder().use_preconfigured_tls(tls).no_proxy().build();
        Client(client.expect("the TLS settings were checked when they were read"))
    }

    /// GETs `path`, which starts with `/`.
    pub async fn get(
        &self,
        to: impl Into<Endpoint>,
        path: &str,
        within: Duration,
    ) -> Result<Bytes, Error> {
        let to = &to.into();
        send(to, self.0.get(format!("https://{to}{path}")).timeout(within)).await
    }

    /// GETs `path` from a port that has no TLS. Anyone on the way could have written the answer.
    pub async fn get_plain(
        &self,
        to: impl Into<Endpoint>,
        path: &str,
        within: Duration,
    ) -> Result<Bytes, Error> {
        let to = &to.into();
        send(to, self.0.get(format!("http://{to}{path}")).timeout(within)).await
    }

    /// GETs `path` for as long as it takes, unless nothing comes for a span of `silence`.
    pub async fn get_unless_silent(
        &self,
        to: impl Into<Endpoint>,
        path: &str,
        silence: Duration,
    ) -> Result<Bytes, Error> {
        let to = &to.into();
        let silent = |_| Error::Unreachable(to.clone(), format!("silent for {silence:?}"));
        let failed = |error| unreachable(to, error);
        let request = self.0.get(format!("https://{to}{path}")).send();
        let mut response = timeout(silence, request).await.map_err(silent)?.map_err(failed)?;
        let mut body = Vec::new();
        while let Some(part) =
            timeout(silence, response.chunk()).await.map_err(silent)?.map_err(failed)?
        {
            body.extend_from_slice(&part);
        }
        answer(to, response.status(), body.into())
    }

    /// POSTs `body` to `path`.
    pub async fn post(
        &self,
        to: impl Into<Endpoint>,
        path: &str,
        body: impl Into<Bytes>,
        within: Duration,
    ) -> Result<Bytes, Error> {
        self.post_with_headers(to, path, &[], body, within).await
    }

    /// POSTs `body` to `path`, with these header names and values.
    pub async fn post_with_headers(
        &self,
        to: impl Into<Endpoint>,
        path: &str,
        headers: &[(&str, String)],
        body: impl Into<Bytes>,
        within: Duration,
    ) -> Result<Bytes, Error> {
        let to = &to.into();
        let request = self.0.post(format!("https://{to}{path}")).body(body.into()).timeout(within);
        send(
            to,
            headers.iter().fold(request, |request, (name, value)| request.header(*name, value)),
        )
        .await
    }

    /// GETs `path` and reads the answer as JSON.
    pub async fn get_json<T: DeserializeOwned>(
        &self,
        to: impl Into<Endpoint>,
        path: &str,
        within: Duration,
    ) -> Result<T, Error> {
        let to = to.into();
        serde_json::from_slice(&self.get(to.clone(), path, within).await?)
            .map_err(|e| Error::Json(to.clone(), e))
    }

    /// POSTs `body` as JSON and reads the answer as JSON.
    pub async fn post_json<T: DeserializeOwned>(
        &self,
        to: impl Into<Endpoint>,
        path: &str,
        body: &impl Serialize,
        within: Duration,
    ) -> Result<T, Error> {
        let to = to.into();
        let body = serde_json::to_vec(body).map_err(|e| Error::Json(to.clone(), e))?;
        let headers = [("content-type", "application/json".to_owned())];
        let answer = self.post_with_headers(to.clone(), path, &headers, body, within).await?;
        serde_json::from_slice(&answer).map_err(|e| Error::Json(to.clone(), e))
    }
}

async fn send(to: &Endpoint, request: RequestBuilder) -> Result<Bytes, Error> {
    let failed = |error| unreachable(to, error);
    let response = request.send().await.map_err(failed)?;
    answer(to, response.status(), response.bytes().await.map_err(failed)?)
}

fn unreachable(to: &Endpoint, error: reqwest::Error) -> Error {
    let root = iter::successors(error.source(), |&cause| cause.source()).last();
    Error::Unreachable(to.clone(), root.unwrap_or(&error).to_string())
}

fn answer(to: &Endpoint, status: StatusCode, body: Bytes) -> Result<Bytes, Error> {
    if !status.is_success() {
        return Err(Error::Refused(
            to.clone(),
            status,
            String::from_utf8_lossy(&body).into_owned(),
        ));
    }
    Ok(body)
}
