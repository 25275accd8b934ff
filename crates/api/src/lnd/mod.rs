//! LND's calls, answered from a [`View`] of committed state.

mod absent;
mod acceptor;
mod blinded;
mod channels;
mod closing;
mod drafts;
mod features;
mod following;
mod graph;
mod htlc_events;
mod interceptor;
mod invoices;
mod ledger;
mod messages;
mod pathfinding;
mod payments;
mod policy;
mod psbt;
mod routes;
mod seat;
mod sending;
mod shared_key;
mod spending;
mod state;
mod subscriptions;
mod transactions;
mod version;
mod wallet;

use std::sync::Arc;
use std::time::Duration;

use picket_channel::Msat;
use tonic::{Request, Response, Status, Streaming};

pub use self::absent::absent;
pub use self::acceptor::Open;
pub use self::channels::{CLOSING, IN_DOUBT, balance as channel_balance};
pub use self::closing::pending_channels;
pub use self::ledger::earned_sat;
pub use self::payments::parse_hash;
pub use self::seat::Seat;
use self::subscriptions::Events;
pub use self::subscriptions::Feeds;
pub use self::transactions::{address, confirmations, wallet_balance};
use crate::access::Holder;
use crate::input::{parse_node_id, parse_peer_address};
use crate::instance::Instance;
use crate::macaroon::service as macaroons;
use crate::model::View;
use crate::proto::lnrpc::lightning_server::Lightning;
use crate::proto::lnrpc::*;
use crate::proto::routerrpc::router_server::Router;
use crate::proto::routerrpc::{
    BuildRouteRequest, BuildRouteResponse, QueryMissionControlRequest, QueryMissionControlResponse,
    ResetMissionControlRequest, ResetMissionControlResponse, RouteFeeRequest, RouteFeeResponse,
    SendPaymentRequest, SendToRouteRequest, SendToRouteResponse, TrackPaymentRequest,
};
use crate::proto::routerrpc::{UpdateChanStatusRequest, UpdateChanStatusResponse};

const CONNECT_WITHIN_S: u64 = 30;

pub type Answer<T> = Result<Response<T>, Status>;

pub struct Lnd(pub Arc<Instance>);

impl Lnd {
    fn payments(&self) -> Result<Arc<dyn crate::Payments>, Status> {
        Ok(self.0.active()?.node.payments())
    }

    async fn with_graph<T: Send + 'static>(
        &self,
        answer: impl FnOnce(graph::Whole) -> T + Send + 'static,
    ) -> Result<T, Status> {
        let (view, instance) = (self.view().await?, self.0.clone());
        let answer = self.0.active()?.with_network(move |network| {
            let (config, level) = (&instance.config, instance.level());
            network.read(|graph| answer(graph::Whole { view: &view, graph, config, level }))
        });
        Ok(answer.await?)
    }

    async fn view(&self) -> Result<Arc<View>, Status> {
        Ok(self.0.active()?.view().await?)
    }
}

#[tonic::async_trait]
impl Lightning for Lnd {
    async fn bake_macaroon(
        &self,
        request: Request<BakeMacaroonRequest>,
    ) -> Answer<BakeMacaroonResponse> {
        Ok(macaroons::bake(&self.0, request).await?.into())
    }

    async fn list_macaroon_i_ds(
        &self,
        _: Request<ListMacaroonIDsRequest>,
    ) -> Answer<ListMacaroonIDsResponse> {
        Ok(macaroons::list(&self.0).await?.into())
    }

    async fn delete_macaroon_id(
        &self,
        request: Request<DeleteMacaroonIdRequest>,
    ) -> Answer<DeleteMacaroonIdResponse> {
        Ok(macaroons::delete(&self.0, request.get_ref().root_key_id).await?.into())
    }

    async fn list_permissions(
        &self,
        _: Request<ListPermissionsRequest>,
    ) -> Answer<ListPermissionsResponse> {
        Ok(macaroons::permissions().into())
    }

    async fn add_invoice(&self, request: Request<Invoice>) -> Answer<AddInvoiceResponse> {
        Ok(invoices::add(self.0.active()?, request.into_inner()).await?.into())
    }

    async fn lookup_invoice(&self, request: Request<PaymentHash>) -> Answer<Invoice> {
        let invoice = invoices::look_up(&*self.payments()?, request.get_ref()).await?;
        Ok(invoices::shown_to(&request)(invoice).into())
    }

    async fn list_invoices(
        &self,
        request: Request<ListInvoiceRequest>,
    ) -> Answer<ListInvoiceResponse> {
        Ok(invoices::list(self.0.active()?, &request).await?.into())
    }

    type SubscribeInvoicesStream = Events<Invoice>;

    async fn subscribe_invoices(
        &self,
        request: Request<InvoiceSubscription>,
    ) -> Answer<Events<Invoice>> {
        Ok(subscriptions::invoices::all(self.payments()?, request).await?.into())
    }

    type SubscribeChannelEventsStream = Events<ChannelEventUpdate>;

    async fn subscribe_channel_events(
        &self,
        _: Request<ChannelEventSubscription>,
    ) -> Answer<Events<ChannelEventUpdate>> {
        self.0.active()?.feeds.channels.subscribe(self).await
    }

    async fn export_all_channel_backups(
        &self,
        _: Request<ChanBackupExportRequest>,
    ) -> Answer<ChanBackupSnapshot> {
        Ok(subscriptions::backups::export(self).await?.into())
    }

    type SubscribeChannelBackupsStream = Events<ChanBackupSnapshot>;

    async fn subscribe_channel_backups(
        &self,
        _: Request<ChannelBackupSubscription>,
    ) -> Answer<Events<ChanBackupSnapshot>> {
        Ok(subscriptions::backups::subscribe(self).await?.into())
    }

    type SubscribePeerEventsStream = Events<PeerEvent>;

    async fn subscribe_peer_events(
        &self,
        _: Request<PeerEventSubscription>,
    ) -> Answer<Events<PeerEvent>> {
        self.0.active()?.feeds.peers.subscribe(self).await
    }

    type SubscribeTransactionsStream = Events<Transaction>;

    async fn subscribe_transactions(
        &self,
        request: Request<GetTransactionsRequest>,
    ) -> Answer<Events<Transaction>> {
        subscriptions::transactions::check(request.get_ref())?;
        self.0.active()?.feeds.transactions.subscribe(self).await
    }

    type SubscribeChannelGraphStream = Events<GraphTopologyUpdate>;

    async fn subscribe_channel_graph(
        &self,
        _: Request<GraphTopologySubscription>,
    ) -> Answer<Events<GraphTopologyUpdate>> {
        self.0.active()?.feeds.graph.subscribe(self).await
    }

    async fn decode_pay_req(&self, request: Request<PayReqString>) -> Answer<PayReq> {
        let invoice = invoices::parse_request(&request.get_ref().pay_req, &self.0.config)?;
        Ok(invoices::describe(&invoice)?.into())
    }

    async fn list_payments(
        &self,
        request: Request<ListPaymentsRequest>,
    ) -> Answer<ListPaymentsResponse> {
        Ok(payments::list(self.0.active()?, request.into_inner()).await?.into())
    }

    async fn get_info(&self, _: Request<GetInfoRequest>) -> Answer<GetInfoResponse> {
        let is_synced = self.0.active()?.node.network().is_synced();
        Ok(graph::info(&*self.view().await?, &self.0.config, self.0.level(), is_synced).into())
    }

    async fn list_channels(
        &self,
        request: Request<ListChannelsRequest>,
    ) -> Answer<ListChannelsResponse> {
        Ok(channels::list(&*self.view().await?, request.get_ref())?.into())
    }

    async fn closed_channels(
        &self,
        request: Request<ClosedChannelsRequest>,
    ) -> Answer<ClosedChannelsResponse> {
        let closes = self.0.active()?.query(|node| node.closes(None)).await?;
        Ok(closing::closed(&closes, request.get_ref(), &self.0.config).into())
    }

    async fn pending_channels(
        &self,
        _: Request<PendingChannelsRequest>,
    ) -> Answer<PendingChannelsResponse> {
        Ok(pending_channels(self.0.active()?, &*self.view().await?).await?.into())
    }

    async fn connect_peer(
        &self,
        request: Request<ConnectPeerRequest>,
    ) -> Answer<ConnectPeerResponse> {
        let ConnectPeerRequest { addr, timeout, .. } = request.into_inner();
        let LightningAddress { pubkey, host } = addr.unwrap_or_default();
        let peer = parse_node_id(&pubkey)?;
        let at = parse_peer_address(&host)
            .or_else(|why| parse_peer_address(&format!("{host}:9735")).or(Err(why)))?;
        let seconds = if timeout == 0 { CONNECT_WITHIN_S } else { timeout.min(CONNECT_WITHIN_S) };
        let patience = Duration::from_secs(seconds);
        self.0.active()?.change_with_peer(move |node| node.connect(peer, at, patience)).await?;
        Ok(ConnectPeerResponse {}.into())
    }

    async fn disconnect_peer(
        &self,
        request: Request<DisconnectPeerRequest>,
    ) -> Answer<DisconnectPeerResponse> {
        let peer = parse_node_id(&request.get_ref().pub_key)?;
        self.0.active()?.change(move |node| node.disconnect(peer)).await?;
        Ok(DisconnectPeerResponse {}.into())
    }

    async fn new_address(&self, request: Request<NewAddressRequest>) -> Answer<NewAddressResponse> {
        self.address(request.into_inner()).await
    }

    async fn send_coins(&self, request: Request<SendCoinsRequest>) -> Answer<SendCoinsResponse> {
        self.withdraw(request.into_inner()).await
    }

    async fn send_many(&self, request: Request<SendManyRequest>) -> Answer<SendManyResponse> {
        Ok(self.withdraw_many(request.into_inner()).await?.into())
    }

    async fn estimate_fee(
        &self,
        request: Request<EstimateFeeRequest>,
    ) -> Answer<EstimateFeeResponse> {
        self.estimate(request.into_inner()).await
    }

    async fn sign_message(
        &self,
        request: Request<SignMessageRequest>,
    ) -> Answer<SignMessageResponse> {
        Ok(messages::sign(self.0.active()?, request.into_inner()).await?.into())
    }

    async fn verify_message(
        &self,
        request: Request<VerifyMessageRequest>,
    ) -> Answer<VerifyMessageResponse> {
        Ok(messages::verify(self.0.active()?, request.into_inner()).await?.into())
    }

    async fn list_aliases(&self, _: Request<ListAliasesRequest>) -> Answer<ListAliasesResponse> {
        Ok(channels::aliases(&*self.view().await?).into())
    }

    async fn batch_open_channel(
        &self,
        request: Request<BatchOpenChannelRequest>,
    ) -> Answer<BatchOpenChannelResponse> {
        self.open(request.into_inner()).await
    }

    type OpenChannelStream = following::Openings;

    async fn open_channel(
        &self,
        request: Request<OpenChannelRequest>,
    ) -> Answer<following::Openings> {
        let mut request = request.into_inner();
        Ok(match request.funding_shim.take() {
            Some(shim) => self.open_by_psbt(request, shim).await?.into(),
            None => self.open_and_follow(request).await?.into(),
        })
    }

    async fn funding_state_step(
        &self,
        request: Request<FundingTransitionMsg>,
    ) -> Answer<FundingStateStepResp> {
        self.step_funding(request.into_inner()).await.map(|()| FundingStateStepResp {}.into())
    }

    async fn open_channel_sync(
        &self,
        request: Request<OpenChannelRequest>,
    ) -> Answer<ChannelPoint> {
        Ok(following::channel_point(self.open_one(request.into_inner()).await?).into())
    }

    type CloseChannelStream = following::Closings;

    async fn close_channel(
        &self,
        request: Request<CloseChannelRequest>,
    ) -> Answer<following::Closings> {
        Ok(self.close_and_follow(request.into_inner()).await?.into())
    }

    type ChannelAcceptorStream = acceptor::Questions;

    async fn channel_acceptor(
        &self,
        request: Request<Streaming<ChannelAcceptResponse>>,
    ) -> Answer<acceptor::Questions> {
        Ok(acceptor::start(self.0.clone(), request).await?.into())
    }

    async fn list_peers(&self, _: Request<ListPeersRequest>) -> Answer<ListPeersResponse> {
        Ok(graph::peers(&*self.view().await?).into())
    }

    async fn wallet_balance(
        &self,
        request: Request<WalletBalanceRequest>,
    ) -> Answer<WalletBalanceResponse> {
        Ok(transactions::balance(&self.0, request.into_inner()).await?.into())
    }

    async fn get_transactions(
        &self,
        request: Request<GetTransactionsRequest>,
    ) -> Answer<TransactionDetails> {
        Ok(transactions::list(&self.0, request.into_inner()).await?.into())
    }

    async fn list_unspent(
        &self,
        request: Request<ListUnspentRequest>,
    ) -> Answer<ListUnspentResponse> {
        Ok(ListUnspentResponse {
            utxos: transactions::unspent(&self.0, request.into_inner()).await?,
        }
        .into())
    }

    async fn channel_balance(
        &self,
        _: Request<ChannelBalanceRequest>,
    ) -> Answer<ChannelBalanceResponse> {
        Ok(channels::balance(&*self.view().await?).into())
    }

    async fn forwarding_history(
        &self,
        request: Request<ForwardingHistoryRequest>,
    ) -> Answer<ForwardingHistoryResponse> {
        Ok(ledger::history(self.0.active()?, request.into_inner()).await?.into())
    }

    async fn fee_report(&self, _: Request<FeeReportRequest>) -> Answer<FeeReportResponse> {
        Ok(ledger::fee_report(self.0.active()?).await?.into())
    }

    async fn get_chan_info(&self, request: Request<ChanInfoRequest>) -> Answer<ChannelEdge> {
        Ok(self.with_graph(move |all| all.channel(request.get_ref())).await??.into())
    }

    async fn get_node_info(&self, request: Request<NodeInfoRequest>) -> Answer<NodeInfo> {
        Ok(self.with_graph(move |all| all.node(request.get_ref())).await??.into())
    }

    async fn describe_graph(&self, request: Request<ChannelGraphRequest>) -> Answer<ChannelGraph> {
        Ok(self.with_graph(move |all| all.describe(request.get_ref())).await?.into())
    }

    async fn get_network_info(&self, _: Request<NetworkInfoRequest>) -> Answer<NetworkInfo> {
        Ok(self.with_graph(|all| all.summary()).await?.into())
    }

    async fn query_routes(
        &self,
        request: Request<QueryRoutesRequest>,
    ) -> Answer<QueryRoutesResponse> {
        Ok(pathfinding::query(&self.0, request.into_inner()).await?.into())
    }

    async fn update_channel_policy(
        &self,
        request: Request<PolicyUpdateRequest>,
    ) -> Answer<PolicyUpdateResponse> {
        Ok(policy::update(self.0.active()?, request.get_ref(), &self.0).await?.into())
    }
}

#[tonic::async_trait]
impl Router for Lnd {
    type HtlcInterceptorStream = interceptor::Questions;

    async fn htlc_interceptor(
        &self,
        request: Request<Streaming<crate::proto::routerrpc::ForwardHtlcInterceptResponse>>,
    ) -> Answer<interceptor::Questions> {
        Ok(interceptor::start(self.0.clone(), request).await?.into())
    }

    async fn send_to_route_v2(&self, request: Request<SendToRouteRequest>) -> Answer<HtlcAttempt> {
        let attempt = payments::send_to_route(self.0.active()?, request).await?;
        Ok(routes::attempt(&attempt).into())
    }

    async fn send_to_route(
        &self,
        request: Request<SendToRouteRequest>,
    ) -> Answer<SendToRouteResponse> {
        let HtlcAttempt { preimage, failure, .. } =
            self.send_to_route_v2(request).await?.into_inner();
        Ok(SendToRouteResponse { preimage, failure }.into())
    }

    type TrackPaymentV2Stream = payments::Updates;

    async fn track_payment_v2(
        &self,
        request: Request<TrackPaymentRequest>,
    ) -> Answer<payments::Updates> {
        let TrackPaymentRequest { payment_hash, no_inflight_updates } = request.into_inner();
        let hash = payments::parse_hash(&payment_hash)?;
        Ok(payments::track(self.0.clone(), hash, None, no_inflight_updates).await?.into())
    }

    type TrackPaymentsStream = payments::Updates;

    async fn track_payments(
        &self,
        request: Request<crate::proto::routerrpc::TrackPaymentsRequest>,
    ) -> Answer<payments::Updates> {
        let only_ends = request.get_ref().no_inflight_updates;
        Ok(subscriptions::payments::all(self.0.clone(), only_ends).await?.into())
    }

    type SubscribeHtlcEventsStream = htlc_events::Events;

    async fn subscribe_htlc_events(
        &self,
        request: Request<crate::proto::routerrpc::SubscribeHtlcEventsRequest>,
    ) -> Answer<htlc_events::Events> {
        let holder = request.extensions().get::<Holder>().expect("each call has been admitted");
        Ok(htlc_events::subscribe(self.0.active()?, holder.credential()).await?.into())
    }

    async fn update_chan_status(
        &self,
        request: Request<UpdateChanStatusRequest>,
    ) -> Answer<UpdateChanStatusResponse> {
        policy::set_status(self.0.active()?, request.get_ref()).await?;
        Ok(UpdateChanStatusResponse {}.into())
    }

    async fn query_mission_control(
        &self,
        _: Request<QueryMissionControlRequest>,
    ) -> Answer<QueryMissionControlResponse> {
        Ok(self.0.active()?.with_network(pathfinding::history).await?.into())
    }

    async fn reset_mission_control(
        &self,
        _: Request<ResetMissionControlRequest>,
    ) -> Answer<ResetMissionControlResponse> {
        self.0.active()?.with_network(picket_graph::Network::forget).await?;
        Ok(ResetMissionControlResponse {}.into())
    }

    async fn estimate_route_fee(
        &self,
        request: Request<RouteFeeRequest>,
    ) -> Answer<RouteFeeResponse> {
        Ok(pathfinding::estimate(&self.0, request.into_inner()).await?.into())
    }

    async fn build_route(&self, request: Request<BuildRouteRequest>) -> Answer<BuildRouteResponse> {
        Ok(pathfinding::build(&self.0, request.into_inner()).await?.into())
    }

    type SendPaymentV2Stream = payments::Updates;

    async fn send_payment_v2(
        &self,
        request: Request<SendPaymentRequest>,
    ) -> Answer<payments::Updates> {
        Ok(sending::send(self.0.clone(), request.into_inner()).await?.into())
    }
}

fn sat(amount: bitcoin::Amount) -> i64 {
    signed(amount.to_sat())
}

fn whole_sat(amount: Msat) -> i64 {
    signed(amount.0 / 1000)
}

/// LND's amounts are signed. Only a limit that a peer made up can be too large for them.
fn signed(value: u64) -> i64 {
    value.try_into().unwrap_or(i64::MAX)
}
