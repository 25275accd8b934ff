//! Starting an instance's listeners.

use std::sync::{Arc, OnceLock};

use axum::extract::{Path, State};
use axum::middleware::from_fn_with_state;
use axum::routing::get;
use axum::{Json, Router};
use picket_config::{Config, Service, Tls};
use picket_mesh::listener::{self, Door, Port};
use rustls::ServerConfig;
use tokio::runtime::Runtime;
use tonic::service::Routes;

use crate::active::Active;
use crate::books::Bookkeeper;
use crate::callers::CALLER_PATH;
use crate::dispatch::Dispatcher;
use crate::instance::{HOST_PATH, Instance};
use crate::lnd::Lnd;
use crate::operator::Operations;
use crate::proto::chainrpc::chain_notifier_server::ChainNotifierServer;
use crate::proto::invoicesrpc::invoices_server::InvoicesServer;
use crate::proto::lnrpc::lightning_server::LightningServer;
use crate::proto::lnrpc::state_server::StateServer;
use crate::proto::picket::books_server::BooksServer;
use crate::proto::picket::operator_server::OperatorServer;
use crate::proto::routerrpc::router_server::RouterServer;
use crate::proto::signrpc::signer_server::SignerServer;
use crate::proto::verrpc::versioner_server::VersionerServer;
use crate::proto::walletrpc::wallet_kit_server::WalletKitServer;
use crate::{Member, Node, watch};

/// However busy the API is, it takes no more of the machine than this.
const THREADS: usize = 2;
/// More than the lanes of [`Active`] have, so that the calls outside them always find one.
const BLOCKING_THREADS: usize = 320;

/// An instance's API and health listeners, on threads of their own. Dropping it stops them.
pub struct Api {
    instance: Arc<Instance>,
    runtime: Runtime,
}

impl Api {
    /// Listens on this host's API and health ports. If `mesh` is in steady use, a handover finds
    /// its connections to the standbys open.
    pub fn start(
        config: &Config,
        member: impl Member + 'static,
        mesh: picket_mesh::Client,
    ) -> anyhow::Result<Self> {
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(THREADS)
            .max_blocking_threads(BLOCKING_THREADS)
            .thread_name("api")
            .enable_all()
            .build()?;
        let entered = runtime.enter();
        let tls = config.tls()?;
        let instance = Arc::new(Instance {
            config: config.clone(),
            member: Box::new(member),
            mesh,
            attached: OnceLock::new(),
            door: Door::default(),
            surveys: Default::default(),
            callers: Default::default(),
        });

        let services = Routes::new(LightningServer::new(Lnd(instance.clone())))
            .add_service(InvoicesServer::new(Lnd(instance.clone())))
            .add_service(StateServer::new(Lnd(instance.clone())))
            .add_service(RouterServer::new(Lnd(instance.clone())))
            .add_service(WalletKitServer::new(Lnd(instance.clone())))
            .add_service(ChainNotifierServer::new(Lnd(instance.clone())))
            .add_service(SignerServer::new(Lnd(instance.clone())))
            .add_service(VersionerServer::new(Lnd(instance.clone())))
            .add_service(BooksServer::new(Bookkeeper::new(instance.clone())))
            .add_service(OperatorServer::new(Operations(instance.clone())));
        let dispatcher = Dispatcher::new(instance.clone(), services.prepare(), &tls.ca_pem)?;
        let dispatcher = Arc::new(dispatcher);
        let grpc = Port {
            tls: Some(server_tls(&tls)?),
            router: crate::rest::routes(dispatcher.clone())
                .merge(watch::private_page(instance.clone(), dispatcher.clone()))
                .layer(from_fn_with_state(instance.clone(), crate::anonymous::tell_state)),
            welcomes: Arc::new(move |headers| dispatcher.tokens.access(headers).map(|it| it as u8)),
            door: instance.door.clone(),
        };
        let health = watch::port(watch::routes(instance.clone()));
        for (service, port) in [(Service::Api, grpc), (Service::Health, health)] {
            let own = config.listen(service);
            if let Some(floating) = config.cluster.floating_address {
                let address = (floating.ip, own.port()).into();
                runtime.spawn(listener::serve_floating(address, port.clone())?);
            }
            runtime.spawn(listener::serve(own, port)?);
        }
        drop(entered);
        Ok(Self { instance, runtime })
    }

    /// What this instance must serve to the other hosts on its mesh port.
    pub fn mesh_routes(&self) -> Router {
        type Own = State<Arc<Instance>>;
        let answers = async |State(own): Own, Path(number)| Json(own.callers.answers(number).await);
        Router::new()
            .route(HOST_PATH, get(async |State(own): Own| Json(own.host().await)))
            .route(&format!("{CALLER_PATH}/{{number}}"), get(answers))
            .with_state(self.instance.clone())
    }

    /// Starts answering calls here. An instance is active at most once.
    pub fn attach(&self, node: Arc<dyn Node>) {
        self.instance.attached.get_or_init(|| Active::new(node));
    }

    /// Takes no more calls, blocks for a moment while those in progress finish, and then has
    /// `give_up_lease` do that.
    pub fn leave(&self, give_up_lease: impl FnOnce()) {
        self.runtime.block_on(self.instance.leave(give_up_lease));
    }
}

/// The host's certificate, for callers that have a token and no certificate.
fn server_tls(tls: &Tls) -> anyhow::Result<Arc<ServerConfig>> {
    let mutual = &tls.mutual_server;
    let mut server = ServerConfig::builder_with_provider(mutual.crypto_provider().clone())
        .with_safe_default_protocol_versions()?
        .with_no_client_auth()
        .with_cert_resolver(mutual.cert_resolver.clone());
    server.alpn_protocols = vec![b"h2".to_vec(), b"http/1.1".to_vec()];
    Ok(Arc::new(server))
}
