//! The calls behind the commands that LND's API has no place for.

use std::sync::Arc;

use futures_util::future::select_ok;
use picket_channel::Msat;
use picket_config::{HostId, SharedSettings};
use picket_format::{ClusterLevel, Level};
use tonic::{Request, Response, Status};

use crate::close::{close, locate};
use crate::funding::Step;
use crate::input::*;
use crate::instance::{Instance, check_ready};
use crate::lnd::Answer;
use crate::model::{Bounds, Channel, PolicyChange};
use crate::proto::picket::operator_server::Operator;
use crate::proto::picket::*;
use crate::shared::{Choices, Token};
use crate::{Consent, Node, opening, planned_stop, spending, towers};

/// Other changes wait while a payment is being ended.
const END_WITHIN: std::time::Duration = std::time::Duration::from_secs(5);
pub struct Operations(pub Arc<Instance>);

impl Operations {
    fn epoch(&self) -> u64 {
        self.0.member.status().head.map_or(0, |head| head.epoch.0)
    }

    /// It does not wait, since this call is among those that must finish first.
    fn leave(&self, how: impl FnOnce(&dyn Node) + Send + 'static) -> Answer<Empty> {
        let (instance, node) = (self.0.clone(), self.0.active()?.node.clone());
        tokio::spawn(async move { instance.leave(move || how(&*node)).await });
        Ok(Response::new(Empty {}))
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
            holder: self.0.member.status().head.map(|it| it.holder.to_string()).unwrap_or_default(),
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
        self.leave(move |node| node.hand_over(to))
    }

    async fn move_entry(&self, request: Request<MoveEntryRequest>) -> Answer<Empty> {
        let to = Some(request.into_inner().to).filter(|to| !to.is_empty());
        let to = to.map(|to| to.parse()).transpose().map_err(Status::invalid_argument)?;
        let moved = self.0.active()?.change(move |node| Ok(node.move_entry(to))).await?;
        moved.map(|()| Empty {}.into()).map_err(|why| Status::failed_precondition(why.to_string()))
    }

    async fn stop(&self, request: Request<StopRequest>) -> Answer<Empty> {
        let StopRequest { holder, stop } = request.into_inner();
        let id = planned_stop::parse(&stop)?;
        let head = self.0.member.status().head.filter(|head| head.holder.to_string() == holder);
        head.ok_or_else(|| Status::failed_precondition(planned_stop::OVERTAKEN))?;
        let active = self.0.active()?;
        let permit = || active.change(|node| node.permit("stop the node".into()));
        active.stop_permitted.get_or_try_init(permit).await?;
        self.leave(move |node| node.stop(id))
    }

    async fn start(&self, request: Request<StartRequest>) -> Answer<Started> {
        Ok(planned_stop::start(&self.0, request.into_inner()).await?.into())
    }

    async fn finish_upgrade(&self, _: Request<Empty>) -> Answer<FormatLevel> {
        let active = self.0.active()?;
        if self.0.member.status().head.is_none_or(|head| head.level < Level::NEWEST) {
            let cluster = self.0.cluster().await;
            let obstacles =
                crate::upgrade::obstacles(&[cluster.hosts, cluster.arbiters].concat()).join("; ");
            if !obstacles.is_empty() {
                let refusal = format!("the format level stays as it is: {obstacles}");
                return Err(Status::failed_precondition(refusal));
            }
        }
        active.change(|node| node.raise_level()).await?;
        Ok(Response::new(FormatLevel { level: Level::NEWEST.number().into() }))
    }

    async fn get_import(&self, _: Request<Empty>) -> Answer<ImportStatus> {
        Ok(self.0.active()?.read(|node| node.import_status()).await?.into())
    }

    async fn import(&self, step: Request<ImportStep>) -> Answer<ImportAnswer> {
        let request = crate::moving::Request::unwrap(step.get_ref())?;
        let standing = self.0.active()?.change(|node| node.import(request)).await?;
        Ok(ImportAnswer { opaque: crate::moving::encode(&standing) }.into())
    }

    async fn open_channel(&self, request: Request<OpenRequest>) -> Answer<Opened> {
        let request =
            OpenManyRequest { channels: vec![request.into_inner()], ..Default::default() };
        Ok(self.open_channels(Request::new(request)).await?.map(|mut all| all.opened.remove(0)))
    }

    async fn open_present(&self, request: Request<OpenManyRequest>) -> Answer<OpenedPresent> {
        Ok(opening::open_present(&self.0, request.into_inner()).await?.into())
    }

    async fn propose_channels(&self, request: Request<ProposeRequest>) -> Answer<Proposed> {
        Ok(opening::propose_many(&self.0, request.into_inner()).await?.into())
    }

    async fn fund_channels(&self, request: Request<FundRequest>) -> Answer<OpenedMany> {
        let FundRequest { transaction, check, no_publish } = request.into_inner();
        let step = match (check, no_publish) {
            (true, _) => Step::Verify,
            (_, true) => Step::Commit,
            _ => Step::Finalize,
        };
        let fundings = opening::fund(&self.0, None, transaction, step).await?.into_iter();
        let opened = fundings.map(|at| Opened { channel_point: at.to_string() }).collect();
        Ok(OpenedMany { opened }.into())
    }

    async fn open_channels(&self, request: Request<OpenManyRequest>) -> Answer<OpenedMany> {
        let (requests, outlay) = opening::parse_many(request.get_ref(), &self.0)?;
        let fundings = self.0.active()?.open(requests, outlay).await?.into_iter();
        let opened = fundings.map(|at| Opened { channel_point: at.to_string() }).collect();
        Ok(Response::new(OpenedMany { opened }))
    }

    async fn close_channel(&self, request: Request<CloseRequest>) -> Answer<Empty> {
        let CloseRequest { channel, force, address, sat_per_vb } = request.into_inner();
        let rate = sat_per_vb.map(parse_fee_rate).transpose()?;
        close(&self.0, &channel, force, address.as_deref(), rate).await?;
        Ok(Response::new(Empty {}))
    }

    async fn close_channel_on_terms(&self, request: Request<CloseRequest>) -> Answer<Empty> {
        self.close_channel(request).await
    }

    async fn splice(&self, request: Request<SpliceRequest>) -> Answer<Spliced> {
        Ok(crate::splicing::splice(&self.0, request.into_inner()).await?.into())
    }

    async fn vouch(&self, request: Request<VouchRequest>) -> Answer<Empty> {
        let active = self.0.active()?;
        let name = request.into_inner().channel;
        let (key, _) = locate(active, &name).await?;
        spending::require_key(&self.0, format!("vouch for the channel {name}")).await?;
        active.change(move |node| node.vouch(key)).await?;
        Ok(Response::new(Empty {}))
    }

    async fn end_payment(&self, request: Request<EndPaymentRequest>) -> Answer<Empty> {
        let EndPaymentRequest { payment_hash, preimage, failed } = request.into_inner();
        let hash = crate::lnd::parse_hash(&payment_hash)?;
        let preimage = match (preimage[..].try_into(), failed) {
            (Ok(bytes), false) => Some(picket_channel::Preimage(bytes)),
            (_, true) if preimage.is_empty() => None,
            _ => return Err(Status::invalid_argument("give a preimage of 32 bytes, or `failed`")),
        };
        let payments = self.0.active()?.node.payments();
        let ended = tokio::time::timeout(END_WITHIN, payments.end_unknown(hash, preimage)).await;
        ended.map_err(|_| crate::Failure::Uncommitted)??;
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
            let FeesRequest { base_msat, rate_ppm, expiry_delta, .. } = request;
            let fees = base_msat.or(rate_ppm).or(expiry_delta).map(|_| {
                checked_fees(
                    defaults,
                    base_msat.unwrap_or(old.base_msat),
                    rate_ppm.unwrap_or(old.rate_ppm),
                    expiry_delta.unwrap_or(old.expiry_delta.into()),
                )
            });
            // A limit for every channel is no error for one that cannot reach it.
            let (least, most) = Bounds::default().range(&channel.terms, &channel.funding);
            let [min, max] = [request.min_htlc_msat, request.max_htlc_msat]
                .map(|limit| limit.map(|msat| Msat(msat).min(most).max(least)));
            let bounds = checked_bounds(channel, min, max).map_err(|why| {
                Status::invalid_argument(format!("{}: {why}", channel.funding.outpoint))
            })?;
            let is_disabled = request.disabled.unwrap_or(bounds.is_disabled);
            let bounds = Some(Bounds { is_disabled, ..bounds });
            let (base, rate, old) =
                (request.inbound_base_msat, request.inbound_rate_ppm, channel.policy.inbound);
            let inbound = base
                .or(rate)
                .map(|_| checked_inbound((base.unwrap_or(old.0), rate.unwrap_or(old.1))));
            let inbound = inbound.transpose().map_err(Status::invalid_argument)?;
            Ok(PolicyChange { key: channel.key, fees: fees.transpose()?, inbound, bounds })
        };
        let changes = channels.into_iter().map(change).collect::<Result<Vec<_>, Status>>()?;
        let changed = FeesChanged { channels: changes.len() as u64 };
        drop(view);
        active.set_policies(changes).await?;
        Ok(Response::new(changed))
    }

    async fn get_peer_limits(&self, _: Request<Empty>) -> Answer<PeerLimitList> {
        Ok(self.0.active()?.read(|node| node.choices()).await?.peer_limits.list().into())
    }

    async fn set_peer_limits(&self, request: Request<PeerLimits>) -> Answer<PeerLimitList> {
        let chosen = self.choose(move |choices| choices.peer_limits.change(request.into_inner()));
        Ok(chosen.await?.peer_limits.list().into())
    }

    async fn release_tool(&self, request: Request<ReleaseToolRequest>) -> Answer<Empty> {
        let active = self.0.active()?;
        match request.get_ref().tool() {
            release_tool_request::Tool::Interceptor => {
                active.interceptor.release(&*active.node).await
            }
            release_tool_request::Tool::Acceptor => active.acceptor.release(&*active.node).await,
            release_tool_request::Tool::Unnamed => {
                return Err(Status::invalid_argument("`tool` is INTERCEPTOR or ACCEPTOR"));
            }
        }
        active.change(|node| node.commit_turns()).await?;
        Ok(Response::new(Empty {}))
    }

    async fn list_towers(&self, _: Request<Empty>) -> Answer<TowerList> {
        Ok(towers::list(&self.0, &*self.0.active()?.read(|node| node.choices()).await?)?.into())
    }

    async fn add_tower(&self, request: Request<EnrolledTower>) -> Answer<TowerList> {
        let tower = towers::parse(&self.0, request.into_inner()).await?;
        Ok(towers::list(&self.0, &*self.choose(|choices| choices.add_tower(tower)).await?)?.into())
    }

    async fn remove_tower(&self, request: Request<RemoveTowerRequest>) -> Answer<TowerList> {
        let name = request.into_inner().name;
        spending::require_key(&self.0, format!("remove the tower {name}")).await?;
        let remove = move |choices: &mut Choices| {
            choices.remove_tower(&name);
            Ok(())
        };
        Ok(towers::list(&self.0, &*self.choose(remove).await?)?.into())
    }

    async fn new_address(&self, _: Request<Empty>) -> Answer<Address> {
        let address = self.0.active()?.read(|node| node.new_address()).await?;
        Ok(Response::new(Address { address: address.to_string() }))
    }

    async fn withdraw(&self, request: Request<WithdrawRequest>) -> Answer<Withdrawn> {
        let WithdrawRequest { address, amount_sat, sat_per_vb, all, coins, label } =
            request.into_inner();
        let payees = parse_payee(&address, amount_sat, all, &self.0.config)?;
        let outlay = parse_outlay(sat_per_vb.map(parse_fee_rate).transpose()?, &coins, &label)?;
        let consent = Consent::of_call()?;
        let txid =
            self.0.active()?.spend(move |node| node.withdraw(payees, outlay, consent)).await?;
        Ok(Response::new(Withdrawn { txid: txid.to_string() }))
    }

    async fn bump(&self, request: Request<BumpRequest>) -> Answer<Withdrawn> {
        let BumpRequest { txid, sat_per_vb } = request.into_inner();
        let (rate, active) = (parse_fee_rate(sat_per_vb)?, self.0.active()?);
        let what = crate::close::hurried(active, &txid).await?;
        let consent = Consent::of_call()?;
        let child = active.change(move |node| node.bump(what, rate, consent)).await?;
        Ok(Response::new(Withdrawn { txid: child.to_string() }))
    }

    async fn get_settings(&self, _: Request<Empty>) -> Answer<SettingList> {
        Ok(list_settings(&*self.0.active()?.read(|node| node.choices()).await?).into())
    }

    async fn change_settings(&self, request: Request<SettingChanges>) -> Answer<SettingList> {
        let changes = request.into_inner().changes.into_iter();
        let changes: Vec<_> = changes.map(|change| (change.key, change.value)).collect();
        if changes.iter().any(|(key, value)| key.starts_with("tools.") && value.is_some()) {
            let level = ClusterLevel::from(self.0.level()).require(Level::FIVE, "that setting");
            level.map_err(|it| Status::failed_precondition(it.to_string()))?;
        }
        let config = self.0.config.clone();
        let change = move |choices: &mut Choices| {
            let checked = choices.settings().funds.copy_code;
            choices.set(&changes)?;
            let given = choices.settings().funds.copy_code;
            anyhow::ensure!(
                given == checked || given == Some(config.copy_code()?),
                "`funds.copy_code` is not that of the node's present keys; copy a host's folder \
                 again, with any imported.keys, and run `picket seed check` on it"
            );
            Ok(())
        };
        Ok(list_settings(&*self.choose(change).await?).into())
    }

    async fn get_spending_policy(&self, _: Request<Empty>) -> Answer<SpendingPolicy> {
        Ok(spending::show(&self.0).await?.into())
    }

    async fn change_spending_policy(
        &self,
        request: Request<SpendingChange>,
    ) -> Answer<SpendingPolicy> {
        Ok(spending::change(&self.0, request.into_inner()).await?.into())
    }

    async fn approve_loosening(&self, request: Request<Approval>) -> Answer<SpendingPolicy> {
        Ok(spending::approve(&self.0, request.into_inner()).await?.into())
    }

    async fn approve_with_seed(&self, request: Request<LooseningId>) -> Answer<SpendingPolicy> {
        Ok(spending::approve_with_seed(&self.0, request.into_inner().id).await?.into())
    }

    async fn cancel_loosening(&self, request: Request<LooseningId>) -> Answer<SpendingPolicy> {
        Ok(spending::cancel(&self.0, request.into_inner().id).await?.into())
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
            choices.keep_tokens(|token| token.id() != request.get_ref().id);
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
