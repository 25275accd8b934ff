//! Calls a host's API, as LND's clients do.

use anyhow::Result;
use picket_api::proto::lnrpc::lightning_client::LightningClient;
use picket_config::{Config, Service};
use picket_testbed::Host;
use tonic::Request;
use tonic::metadata::AsciiMetadataValue;
use tonic::service::Interceptor;
use tonic::service::interceptor::InterceptedService;
use tonic::transport::{Certificate, Channel, ClientTlsConfig, Endpoint};

use crate::Cluster;

/// Puts a token or a macaroon in each request.
#[derive(Clone)]
pub struct Macaroon(AsciiMetadataValue);

impl Interceptor for Macaroon {
    fn call(&mut self, mut request: Request<()>) -> tonic::Result<Request<()>> {
        request.metadata_mut().insert("macaroon", self.0.clone());
        Ok(request)
    }
}

/// What any gRPC client of one host is made from.
pub type Transport = InterceptedService<Channel, Macaroon>;

/// It connects at the first call. It needs a Tokio runtime.
pub fn transport(cluster: &Cluster, host: Host) -> Result<Transport> {
    let config = Config::load(&cluster.testbed.config_path(host))?;
    connect(&config, config.admin_token()?.expose().as_ref())
}

/// As [`transport`], to the host of `config`, with any token or macaroon.
pub fn connect(config: &Config, credential: &[u8]) -> Result<Transport> {
    let ca = Certificate::from_pem(config.tls()?.ca_pem);
    let endpoint = Endpoint::from_shared(config.url(config.host, Service::Api))?;
    let endpoint = endpoint.tls_config(ClientTlsConfig::new().ca_certificate(ca))?;
    let token = hex::encode(credential).parse()?;
    Ok(InterceptedService::new(endpoint.connect_lazy(), Macaroon(token)))
}

pub(crate) fn lnd(cluster: &Cluster, host: Host) -> Result<LightningClient<Transport>> {
    transport(cluster, host).map(LightningClient::new)
}
