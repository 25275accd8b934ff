//! LND's `State` service. Only an active instance answers a caller that has a macaroon.

use futures_util::stream::{self, BoxStream, StreamExt};
use tonic::{Request, Status};

use super::{Answer, Lnd};
use crate::proto::lnrpc::state_server::State;
use crate::proto::lnrpc::*;

const ACTIVE: i32 = WalletState::ServerActive as i32;

#[tonic::async_trait]
impl State for Lnd {
    async fn get_state(&self, _: Request<GetStateRequest>) -> Answer<GetStateResponse> {
        self.0.active()?.read(|node| node.commit_turns()).await?;
        Ok(GetStateResponse { state: ACTIVE }.into())
    }

    type SubscribeStateStream = BoxStream<'static, Result<SubscribeStateResponse, Status>>;

    async fn subscribe_state(
        &self,
        _: Request<SubscribeStateRequest>,
    ) -> Answer<Self::SubscribeStateStream> {
        let state = self.get_state(Request::new(GetStateRequest {})).await?.into_inner().state;
        Ok(stream::iter([Ok(SubscribeStateResponse { state })])
            .chain(stream::pending())
            .boxed()
            .into())
    }
}
