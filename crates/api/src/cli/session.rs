//! A connection to whichever host answers.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, anyhow, bail, ensure};
use axum::http;
use futures_util::future::select_ok;
use http_body_util::BodyExt;
use picket_config::{Config, HostId};
use picket_format::{ClusterLevel, Level};
use tokio::sync::Mutex;
use tonic::body::Body;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::Channel;
use tonic::{Request, Response, Status};
use tower::util::BoxCloneService;
use tower::{BoxError, ServiceExt, service_fn};

use super::paying::is_cut_off;
use crate::access::{Access, TOKEN_HEADER, keyholder_token};
use crate::dispatch::endpoint;
use crate::proto::invoicesrpc::invoices_client::InvoicesClient;
use crate::proto::lnrpc::lightning_client::LightningClient;
use crate::proto::picket::Empty;
use crate::proto::picket::books_client::BooksClient;
use crate::proto::picket::operator_client::OperatorClient;
use crate::proto::routerrpc::router_client::RouterClient;
use crate::proto::walletrpc::wallet_kit_client::WalletKitClient;
use crate::resend::{HAS_WAITED, is_unstarted, never_arrived, rebuild, unstarted};
use crate::stamp::{CALLERS_STAMP, TOO_LATE};

/// How long this host's own instance has to answer before the others are tried too.
const HEAD_START: Duration = Duration::from_millis(100);
const MAX_RESENDS: usize = 3;
const MAX_ANSWER_BYTES: usize = 1 << 30;

type Transport = InterceptedService<Link, Token>;
type Link = BoxCloneService<http::Request<Body>, http::Response<Body>, BoxError>;

pub struct Session {
    pub lnd: LightningClient<Transport>,
    pub router: RouterClient<Transport>,
    pub invoices: InvoicesClient<Transport>,
    pub wallet: WalletKitClient<Transport>,
    pub operator: OperatorClient<Transport>,
    pub books: BooksClient<Transport>,
    pub config: Config,
    /// The one host that the operator wants asked.
    pub only: Option<HostId>,
    access: Access,
}

#[derive(Clone)]
pub struct Token(AsciiMetadataValue);

impl Interceptor for Token {
    fn call(&mut self, mut request: Request<()>) -> Result<Request<()>, Status> {
        request.metadata_mut().insert(TOKEN_HEADER, self.0.clone());
        Ok(request)
    }
}

impl Session {
    pub async fn open(config: Config, only: Option<HostId>, access: Access) -> Result<Self> {
        let token = match access {
            Access::Read => config.readonly_token()?.expose().clone(),
            Access::Fees | Access::Admin => config.admin_token()?.expose().clone(),
            Access::Keyholder => keyholder_token(&config)?,
        };
        let token = Token(hex::encode(token).parse()?);
        let channel = Mutex::new(connect(&config, only, &[]).await?);
        let route = Arc::new(Route { config: config.clone(), only, channel });
        let link = Link::new(service_fn(move |request| route.clone().send(request)));
        let transport = InterceptedService::new(link, token);
        Ok(Self {
            lnd: LightningClient::new(transport.clone())
                .max_decoding_message_size(MAX_ANSWER_BYTES),
            router: RouterClient::new(transport.clone())
                .max_decoding_message_size(MAX_ANSWER_BYTES),
            invoices: InvoicesClient::new(transport.clone()),
            wallet: WalletKitClient::new(transport.clone()),
            books: BooksClient::new(transport.clone()).max_decoding_message_size(MAX_ANSWER_BYTES),
            operator: OperatorClient::new(transport).max_decoding_message_size(MAX_ANSWER_BYTES),
            config,
            only,
            access,
        })
    }

    /// Makes a call that spends coins. Its stamp keeps it from starting after a takeover or 15 s, and
    /// an opening that has started ends within 30 s, so the advice after a lost answer is sound.
    pub async fn spend<R: Clone, T>(
        &mut self,
        request: R,
        call: impl AsyncFn(&mut OperatorClient<Transport>, Request<R>) -> Result<Response<T>, Status>,
    ) -> Result<T> {
        self.spend_as("`picket transactions` lists the transaction", request, call).await
    }

    /// The same, for one that is `listed` in another way.
    pub async fn spend_as<R: Clone, T>(
        &mut self,
        listed: &str,
        request: R,
        call: impl AsyncFn(&mut OperatorClient<Transport>, Request<R>) -> Result<Response<T>, Status>,
    ) -> Result<T> {
        let mut resends = 0..MAX_RESENDS;
        loop {
            let answer = match self.operator.get_epoch(Empty {}).await {
                Err(status) if is_cut_off(&status) => {
                    bail!("nothing was spent: {}", status.message())
                }
                answer => answer?,
            };
            let mut stamped = Request::new(request.clone());
            if let Some(stamp) = answer.metadata().get(CALLERS_STAMP) {
                stamped.metadata_mut().insert(CALLERS_STAMP, stamp.clone());
            }
            match call(&mut self.operator, stamped).await {
                Err(status) if status.message() == TOO_LATE && resends.next().is_some() => {}
                Err(status) if is_cut_off(&status) && !is_unstarted(&status) => bail!(
                    "cannot tell ({}). The call may have taken effect, so a repeat could spend twice. \
                     Wait until `picket status` has shown one active instance for a minute. Then \
                     {listed}, or there will be none",
                    status.message()
                ),
                answer => return Ok(answer?.into_inner()),
            }
        }
    }

    /// For a field that an active of an earlier release would ignore. None can run at `level`.
    pub async fn require_level(&mut self, level: Level, what: &'static str) -> Result<()> {
        let hosts = self.operator.status(Empty {}).await?.into_inner().hosts;
        let highest = hosts.iter().map(|it| it.format_level).max().unwrap_or_default();
        let highest = highest.try_into().ok().and_then(Level::new).unwrap_or_default();
        Ok(ClusterLevel::from(highest).require(level, what)?)
    }

    /// A new session like this one, with `host`.
    pub async fn with(&self, host: HostId) -> Result<Self> {
        Self::open(self.config.clone(), Some(host), self.access).await
    }
}

struct Route {
    config: Config,
    only: Option<HostId>,
    channel: Mutex<(HostId, Channel)>,
}

impl Route {
    /// If the host has left since the last call, as in a handover, or reaches no active instance,
    /// the call goes to another.
    async fn send(
        self: Arc<Self>,
        request: http::Request<Body>,
    ) -> Result<http::Response<Body>, BoxError> {
        let (mut parts, body) = request.into_parts();
        let body = body.collect().await?.to_bytes();
        let (mut channel, mut resends) = (self.channel.lock().await, 0..MAX_RESENDS);
        let mut at_a_loss = Vec::new();
        loop {
            match channel.1.clone().oneshot(rebuild(&parts, &body)).await {
                Err(error) if never_arrived(&error) && resends.next().is_some() => {
                    let connected = connect(&self.config, self.only, &[]).await;
                    *channel = connected.map_err(|why| unstarted(format!("{why:#}")))?;
                }
                Ok(answer)
                    if Status::from_header_map(answer.headers())
                        .is_some_and(|it| is_unstarted(&it)) =>
                {
                    at_a_loss.push(channel.0);
                    parts.headers.insert(HAS_WAITED, 1.into());
                    match connect(&self.config, self.only, &at_a_loss).await {
                        Ok(another) => *channel = another,
                        Err(_) => return Ok(answer),
                    }
                }
                answer => return Ok(answer?),
            }
        }
    }
}

async fn connect(
    config: &Config,
    only: Option<HostId>,
    except: &[HostId],
) -> Result<(HostId, Channel)> {
    let path = &config.files.ca_certificate;
    let ca_pem = &std::fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
    let first = only.unwrap_or(config.host);
    let attempt = async |host| {
        if host != first {
            tokio::time::sleep(HEAD_START).await;
        }
        let connected = endpoint(config, host, ca_pem)?.connect().await.map_err(anyhow::Error::new);
        connected
            .map(|channel| (host, channel))
            .map_err(|error| anyhow!("{host} at {}: {}", config.ip(host), error.root_cause()))
    };
    let hosts = HostId::ALL.into_iter().filter(|&host| only.is_none_or(|only| only == host));
    let hosts = Vec::from_iter(hosts.filter(|host| !except.contains(host)));
    ensure!(!hosts.is_empty(), "no host is left to try");
    let connected = select_ok(hosts.into_iter().map(|host| Box::pin(attempt(host)))).await;
    Ok(connected.context("no host answers; is `picket node` running?")?.0)
}
