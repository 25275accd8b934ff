//! Gets each call to the active instance, wherever it is, and waits out a takeover.
//!
//! All calls are unary, so a standby passes them on as plain HTTP/2 without decoding them.

use std::sync::Arc;
use std::time::Duration;

use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::http::request::Parts;
use axum::response::Response;
use http_body_util::BodyExt;
use picket_config::{Config, HostId, Service};
use picket_log::Epoch;
use tokio::time::{Instant, sleep};
use tonic::service::Routes;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};
use tonic::{Code, Status};
use tower::ServiceExt;

use crate::access::{Call, Tokens};
use crate::instance::Instance;

/// Marks a call that a standby passed on, which is never passed on again.
const PASSED_ON: &str = "picket-passed-on";
const MAX_REQUEST_BYTES: usize = 4 << 20;
/// How long a call waits for there to be an active instance.
const PATIENCE: Duration = Duration::from_secs(10);
const LOOK_AGAIN_AFTER: Duration = Duration::from_millis(50);
const CONNECT_WITHIN: Duration = Duration::from_secs(2);

pub struct Dispatcher {
    instance: Arc<Instance>,
    pub tokens: Tokens,
    local: Routes,
    hosts: Vec<Channel>,
}

/// How to reach a host's API, trusting only the cluster's authority.
pub fn endpoint(config: &Config, host: HostId, ca_pem: &[u8]) -> anyhow::Result<Endpoint> {
    let tls = ClientTlsConfig::new()
        .ca_certificate(Certificate::from_pem(ca_pem))
        .domain_name(config.ip(host).to_string())
        .timeout(CONNECT_WITHIN);
    // A host that has lost power never closes its connections.
    Ok(Endpoint::from_shared(config.url(host, Service::Api))?
        .tls_config(tls)?
        .connect_timeout(CONNECT_WITHIN)
        .http2_keep_alive_interval(CONNECT_WITHIN)
        .keep_alive_timeout(PATIENCE / 2))
}

pub async fn dispatch(State(dispatcher): State<Arc<Dispatcher>>, request: Request) -> Response {
    dispatcher.answer(request).await.unwrap_or_else(Status::into_http)
}

impl Dispatcher {
    pub fn new(instance: Arc<Instance>, local: Routes, ca_pem: &str) -> anyhow::Result<Self> {
        let config = &instance.config;
        let connect = |host| Ok(endpoint(config, host, ca_pem.as_bytes())?.connect_lazy());
        let hosts = HostId::ALL.into_iter().map(connect).collect::<anyhow::Result<_>>()?;
        Ok(Self { tokens: Tokens::read(config)?, instance, local, hosts })
    }

    async fn answer(&self, request: Request) -> Result<Response, Status> {
        let call = self.tokens.admit(request.uri().path(), request.headers())?;
        let (mut parts, body) = request.into_parts();
        let body = axum::body::to_bytes(body, MAX_REQUEST_BYTES).await.map_err(|_| {
            Status::resource_exhausted(format!("a request has at most {MAX_REQUEST_BYTES} bytes"))
        })?;
        let was_passed_on = parts.headers.insert(PASSED_ON, HeaderValue::from(1)).is_some();

        let give_up = Instant::now() + PATIENCE;
        loop {
            let status = self.instance.member.status();
            if call == Call::Status || self.instance.is_serving(&status) {
                let Ok(response) = self.local.clone().oneshot(rebuild(&parts, &body)).await;
                return Ok(response.map(Body::new));
            }
            let mut obstacle = "no instance is active; see `picket status`".to_owned();
            if let Some((epoch, host)) = self.holder(&status).filter(|_| !was_passed_on) {
                match self.pass_on(epoch, host, rebuild(&parts, &body)).await {
                    Ok(response) => return Ok(response),
                    Err(error) if call == Call::Spend => {
                        let advice = "it may have taken effect, so look before you repeat it";
                        return Err(Status::unavailable(format!("{host}: {error}; {advice}")));
                    }
                    Err(error) => obstacle = format!("{host}: {error}"),
                }
            }
            if was_passed_on || Instant::now() >= give_up {
                return Err(Status::unavailable(
                    status.offline.map_or(obstacle, |o| o.to_string()),
                ));
            }
            sleep(LOOK_AGAIN_AFTER).await;
        }
    }

    /// The other host that holds the lease, as far as this one knows.
    fn holder(&self, status: &picket_log::Status) -> Option<(Epoch, HostId)> {
        let head = status.head.as_ref().filter(|head| head.released.is_none())?;
        let host = head.host.parse().ok().filter(|&host| host != self.instance.config.host)?;
        Some((head.epoch, host))
    }

    async fn pass_on(
        &self,
        epoch: Epoch,
        host: HostId,
        request: Request<tonic::body::Body>,
    ) -> anyhow::Result<Response> {
        let exchange = async {
            let response = self.hosts[host.index()].clone().oneshot(request).await?;
            if let Some(status) = Status::from_header_map(response.headers()) {
                anyhow::ensure!(status.code() != Code::Unavailable, "{}", status.message());
                return Ok(status.into_http());
            }
            // Read to the end first, so that an active that dies halfway costs only a retry.
            let (parts, body) = response.into_parts();
            Ok(Response::from_parts(parts, Body::new(body.collect().await?)))
        };
        let superseded = async {
            while self.instance.member.status().head.is_some_and(|head| head.epoch == epoch) {
                sleep(LOOK_AGAIN_AFTER).await;
            }
        };
        tokio::select! {
            answer = exchange => answer,
            () = superseded => anyhow::bail!("it was superseded before it answered"),
        }
    }
}

fn rebuild(parts: &Parts, body: &Bytes) -> Request<tonic::body::Body> {
    Request::from_parts(parts.clone(), tonic::body::Body::new(Body::from(body.clone())))
}
