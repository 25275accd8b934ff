//! The calls behind the commands that LND's API has no place for.

use std::sync::Arc;

use bitcoin::secp256k1::PublicKey;
use bitcoin::{Amount, Network};
use futures_util::future::select_ok;
use picket_channel::{Msat, NodeId, Point, Proposal};
use picket_config::{HostId, SharedSettings};
use tonic::{Request, Response, Status};

use crate::instance::{Instance, check_ready};
use crate::lnd::{Answer, checked_fees};
use crate::model::{Channel, Stage, View};
use crate::proto::picket::operator_server::Operator;
use crate::proto::picket::*;
use crate::shared::{Choices, Token};
use crate::short_id;

pub struct Operations(pub Arc<Instance>);

impl Operations {
    fn epoch(&self) -> u64 {
        self.0.member.status().head.map_or(0, |head| head.epoch.0)
    }

    async fn choose(
        &self,
        change: impl FnOnce(&mut Choices) -> anyhow::Result<()> + Send + 'static,
    ) -> Result<Arc<Choices>, Status> {
        Ok(self.0.active()?.change(|node| node.choose(Box::new(change))).await?)
    }
}

#[tonic::async_trait]
impl Operator for Operations {
    async fn status(&self, _: Request<Empty>) -> Answer<Cluster> {
        Ok(Response::new(self.0.cluster().await))
    }

    async fn get_epoch(&self, _: Request<Empty>) -> Answer<CurrentEpoch> {
        Ok(Response::new(CurrentEpoch {
            epoch: self.epoch(),
            host: self.0.config.host.to_string(),
        }))
    }

    async fn handover(&self, request: Request<HandoverRequest>) -> Answer<Empty> {
        let HandoverRequest { epoch, to } = request.into_inner();
        let to = to.map(|to| to.parse::<HostId>()).transpose().map_err(Status::invalid_argument)?;
        if self.epoch() != epoch || to == Some(self.0.config.host) {
            return Ok(Response::new(Empty {}));
        }
        let others = self.0.config.host.others().into_iter();
        let candidates = others.filter(|&host| to.is_none_or(|to| to == host));
        let ready = |host| async move { check_ready(&self.0.ask(host).await) };
        if let Err(obstacle) = select_ok(candidates.map(|host| Box::pin(ready(host)))).await {
            let who = if to.is_some() { "" } else { "no standby is ready: " };
            return Err(Status::failed_precondition(format!("{who}{obstacle}")));
        }
        // Only the lease's holder can finish the calls in progress, and this is one of them.
        let (door, node) = (self.0.door.clone(), self.0.active()?.node.clone());
        tokio::spawn(async move {
            door.close().await;
            node.hand_over(to);
        });
        Ok(Response::new(Empty {}))
    }

    async fn open_channel(&self, request: Request<OpenRequest>) -> Answer<Opened> {
        let OpenRequest { peer, address, capacity_sat, push_sat, private } = request.into_inner();
        let (peer, capacity) = (parse_node_id(&peer)?, parse_amount(capacity_sat)?);
        let address = address.map(|address| address.parse()).transpose();
        let address = address.map_err(Status::invalid_argument)?;
        if push_sat > capacity_sat {
            return Err(Status::invalid_argument("the push exceeds the capacity"));
        }
        let proposal = Proposal { capacity, push: Msat(push_sat * 1000), public: !private };
        // If the caller hangs up, this future is dropped, and `waiting` with it.
        let waiting = Arc::new(());
        let caller = Arc::downgrade(&waiting);
        let is_wanted = move || caller.strong_count() > 0;
        let funding =
            self.0.active()?.change(move |node| node.open(peer, address, proposal, &is_wanted));
        Ok(Response::new(Opened { channel_point: funding.await?.to_string() }))
    }

    async fn close_channel(&self, request: Request<CloseRequest>) -> Answer<Empty> {
        let CloseRequest { channel, force } = request.into_inner();
        let active = self.0.active()?;
        let view = active.view().await?;
        let channel = find(&view, &channel)?;
        let obstacle = match channel.stage {
            Stage::InDoubt => {
                "our state of it may be old, which would forfeit it; wait for its peer, or see `picket vouch --help`"
            }
            Stage::Opening if !force => "it has not confirmed; wait, or force the close",
            Stage::Inactive if !force => "its peer is not connected; wait, or force the close",
            _ => {
                let key = channel.key;
                active.change(move |node| node.close(key, force)).await?;
                return Ok(Response::new(Empty {}));
            }
        };
        Err(Status::failed_precondition(format!("the channel stays open: {obstacle}")))
    }

    async fn vouch(&self, request: Request<VouchRequest>) -> Answer<Empty> {
        let active = self.0.active()?;
        let key = find(&*active.view().await?, &request.get_ref().channel)?.key;
        active.change(move |node| node.vouch(key)).await?;
        Ok(Response::new(Empty {}))
    }

    async fn set_fees(&self, request: Request<FeesRequest>) -> Answer<FeesChanged> {
        let request = request.into_inner();
        let defaults = self.0.member.choices().settings().fees;
        let active = self.0.active()?;
        let view = active.view().await?;
        let channels: Vec<&Channel> = match request.all {
            true => view.open_channels().collect(),
            false => {
                request.channels.iter().map(|name| find(&view, name)).collect::<Result<_, _>>()?
            }
        };
        let change = |channel: &Channel| {
            let old = channel.policy.fees;
            let fees = checked_fees(
                defaults,
                request.base_msat.unwrap_or(old.base_msat),
                request.rate_ppm.unwrap_or(old.rate_ppm),
                request.expiry_delta.unwrap_or(old.expiry_delta.into()),
            );
            Ok((channel.key, fees?))
        };
        let changes = channels.into_iter().map(change).collect::<Result<Vec<_>, Status>>()?;
        let changed = FeesChanged { channels: changes.len() as u64 };
        active.change(|node| node.set_fees(changes)).await?;
        Ok(Response::new(changed))
    }

    async fn new_address(&self, _: Request<Empty>) -> Answer<Address> {
        let address = self.0.active()?.read(|node| node.new_address()).await?;
        Ok(Response::new(Address { address: address.to_string() }))
    }

    async fn withdraw(&self, request: Request<WithdrawRequest>) -> Answer<Withdrawn> {
        let WithdrawRequest { address, amount_sat } = request.into_inner();
        let network: Network = self.0.config.network.name().parse().expect("the names agree");
        let parsed = address.parse::<bitcoin::Address<_>>();
        let to = parsed.and_then(|to| to.require_network(network)).map_err(|_| {
            Status::invalid_argument(format!("{address:?} is not an address on {network}"))
        })?;
        let amount = parse_amount(amount_sat)?;
        let txid = self.0.active()?.change(move |node| node.withdraw(to, amount)).await?;
        Ok(Response::new(Withdrawn { txid: txid.to_string() }))
    }

    async fn get_settings(&self, _: Request<Empty>) -> Answer<SettingList> {
        Ok(list_settings(&*self.0.active()?.read(|node| node.choices()).await?).into())
    }

    async fn change_settings(&self, request: Request<SettingChanges>) -> Answer<SettingList> {
        let changes = request.into_inner().changes.into_iter();
        let changes: Vec<_> = changes.map(|change| (change.key, change.value)).collect();
        Ok(list_settings(&*self.choose(move |choices| choices.set(&changes)).await?).into())
    }

    async fn list_tokens(&self, _: Request<Empty>) -> Answer<TokenList> {
        let choices = self.0.active()?.read(|node| node.choices()).await?;
        let list = |token: &Token| ListedToken { id: token.id(), kind: token.kind.clone() };
        Ok(Response::new(TokenList { tokens: choices.tokens.iter().map(list).collect() }))
    }

    async fn add_token(&self, request: Request<AddTokenRequest>) -> Answer<Empty> {
        let AddTokenRequest { kind, sha256, keep_old } = request.into_inner();
        let sha256 = sha256.parse().ok().filter(|_| Token::KINDS.contains(&&*kind));
        let sha256 = sha256.ok_or_else(|| {
            Status::invalid_argument(
                "a token is `admin`, `fees` or `readonly`, with a hash of 64 hex digits",
            )
        })?;
        self.choose(move |choices| choices.add_token(Token { kind, sha256 }, keep_old)).await?;
        Ok(Response::new(Empty {}))
    }

    async fn revoke_token(&self, request: Request<RevokeTokenRequest>) -> Answer<Empty> {
        let revoke = move |choices: &mut Choices| {
            choices.tokens.retain(|token| token.id() != request.get_ref().id);
            Ok(())
        };
        self.choose(revoke).await?;
        Ok(Response::new(Empty {}))
    }
}

fn list_settings(choices: &Choices) -> SettingList {
    let defaults = SharedSettings::default().values();
    let setting = |(key, value): (String, serde_json::Value)| Setting {
        value_json: value.to_string(),
        default_json: defaults[&key].to_string(),
        key,
    };
    SettingList { settings: choices.settings().values().into_iter().map(setting).collect() }
}

pub fn parse_node_id(text: &str) -> Result<NodeId, Status> {
    let key = text.parse::<PublicKey>();
    key.map(|key| Point(key.serialize()))
        .map_err(|_| Status::invalid_argument(format!("{text:?} is not a node id (66 hex digits)")))
}

fn parse_amount(sat: u64) -> Result<Amount, Status> {
    Some(Amount::from_sat(sat))
        .filter(|amount| (Amount::ONE_SAT..=Amount::MAX_MONEY).contains(amount))
        .ok_or_else(|| Status::invalid_argument("an amount is from 1 sat to 21 million bitcoin"))
}

fn find<'a>(view: &'a View, name: &str) -> Result<&'a Channel, Status> {
    let channel = match (short_id::parse(name), name.parse()) {
        (Some(scid), _) => view.with_scid(scid),
        (_, Ok(funding)) => view.with_funding(funding),
        _ => {
            return Err(Status::invalid_argument(format!(
                "{name:?} is neither a short channel id (103x1x0) nor a channel point (TXID:0)"
            )));
        }
    };
    channel.ok_or_else(|| Status::not_found(format!("there is no channel {name}")))
}
