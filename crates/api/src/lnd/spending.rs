//! Fee estimates, and what spends the wallet's coins.

use std::collections::HashMap;

use bitcoin::{FeeRate, TxOut};
use picket_chain::Hurried;
use picket_router::OpenRequest;
use tonic::{Request, Status};

use super::following::pending;
use super::transactions::outpoint;
use super::{Answer, Lnd, sat, signed, wallet};
use crate::Consent;
use crate::funding::Step;
use crate::input::*;
use crate::proto::lnrpc::*;
use crate::proto::walletrpc::wallet_kit_server::WalletKit;
use crate::proto::walletrpc::{self, BumpFeeRequest, BumpFeeResponse};

/// The node keeps estimates for this many blocks, and for two.
const NORMAL_TARGET: i64 = 12;
const MAX_OUTPUTS: usize = 100;

pub fn check_min_confs(min_confs: i32) -> Result<(), Status> {
    match min_confs {
        0 | 1 => Ok(()),
        _ => Err(Status::unimplemented("`min_confs` may be 0 or 1; the wallet chooses the coins")),
    }
}

impl Lnd {
    /// Raises `what` on these `terms`, and says by which transaction.
    async fn bump(&self, what: Hurried, terms: BumpFeeRequest) -> Result<String, Status> {
        if terms.budget != 0 || terms.deadline_delta != 0 {
            return Err(Status::unimplemented("give a fee rate, and no budget or deadline"));
        }
        let rates = [signed(terms.sat_per_vbyte), terms.sat_per_byte.into()];
        let rate = self.rate(terms.target_conf.into(), rates).await?;
        let rate = rate.ok_or_else(|| Status::invalid_argument("give a fee rate"))?;
        let consent = Consent::of_call()?;
        let child = self.0.active()?.change(move |node| node.bump(what, rate, consent)).await?;
        Ok(format!("raised by {child}"))
    }

    /// The rate that a request asks for in one of LND's three ways, if it does.
    pub(super) async fn rate(
        &self,
        target: i64,
        sat_per_vb: [i64; 2],
    ) -> Result<Option<FeeRate>, Status> {
        match (target, sat_per_vb) {
            (0, [0, 0]) => Ok(None),
            (1.., [0, 0]) => {
                let market = self.0.active()?.read(|node| node.fee_market()).await?;
                Ok(Some(if target < NORMAL_TARGET { market.urgent } else { market.normal }))
            }
            (0, [rate, 0] | [0, rate]) => parse_fee_rate(rate as f64).map(Some),
            _ => Err(Status::invalid_argument("give one fee rate, or a positive number of blocks")),
        }
    }

    pub(super) async fn address(&self, request: NewAddressRequest) -> Answer<NewAddressResponse> {
        if !matches!((request.r#type, &*request.account), (0 | 2, "" | "default")) {
            return Err(Status::unimplemented("the wallet has one account, of P2WPKH addresses"));
        }
        let address = self.0.active()?.read(|node| node.new_address()).await?.to_string();
        Ok(NewAddressResponse { address }.into())
    }

    pub(super) async fn withdraw(&self, request: SendCoinsRequest) -> Answer<SendCoinsResponse> {
        if request.send_all || !request.outpoints.is_empty() {
            return Err(Status::unimplemented("give an amount; the wallet chooses the coins"));
        }
        let SendCoinsRequest { target_conf, sat_per_vbyte, sat_per_byte, min_confs, .. } = request;
        let addr_to_amount = [(request.addr, request.amount)].into();
        let many = SendManyRequest {
            addr_to_amount,
            target_conf,
            sat_per_vbyte,
            sat_per_byte,
            min_confs,
            ..Default::default()
        };
        Ok(SendCoinsResponse { txid: self.withdraw_many(many).await?.txid }.into())
    }

    pub(super) async fn withdraw_many(
        &self,
        request: SendManyRequest,
    ) -> Result<SendManyResponse, Status> {
        check_min_confs(request.min_confs)?;
        let outputs = self.outputs(&request.addr_to_amount)?;
        let rates = [signed(request.sat_per_vbyte), request.sat_per_byte];
        let rate = self.rate(request.target_conf.into(), rates).await?;
        let consent = Consent::of_call()?;
        let txid =
            self.0.active()?.spend(move |node| node.withdraw(outputs, rate, consent)).await?;
        Ok(SendManyResponse { txid: txid.to_string() })
    }

    pub(super) async fn estimate(
        &self,
        request: EstimateFeeRequest,
    ) -> Answer<EstimateFeeResponse> {
        if !request.inputs.is_empty() {
            return Err(Status::unimplemented("give no inputs; the wallet chooses the coins"));
        }
        check_min_confs(request.min_confs)?;
        let outputs = self.outputs(&request.addr_to_amount)?;
        let rate = self.rate(request.target_conf.into(), [0, 0]).await?;
        let estimate = self.0.active()?.read(move |node| node.estimate(outputs, rate)).await?;
        // The lowest rate is a little over 1 sat/vB, and a client may pay with this figure.
        let sat_per_vbyte = (estimate.rate.to_sat_per_kwu() + 246) / 250;
        Ok(EstimateFeeResponse {
            fee_sat: sat(estimate.fee),
            feerate_sat_per_byte: signed(sat_per_vbyte),
            sat_per_vbyte,
            inputs: estimate.coins.into_iter().map(outpoint).collect(),
        }
        .into())
    }

    pub(super) fn outputs(&self, amounts: &HashMap<String, i64>) -> Result<Vec<TxOut>, Status> {
        if !(1..=MAX_OUTPUTS).contains(&amounts.len()) {
            return Err(Status::invalid_argument(format!(
                "pay 1 to {MAX_OUTPUTS} addresses at a time"
            )));
        }
        amounts.iter().map(|(to, sat)| parse_output(to, *sat as u64, &self.0.config)).collect()
    }

    pub(super) async fn open(
        &self,
        request: BatchOpenChannelRequest,
    ) -> Answer<BatchOpenChannelResponse> {
        check_min_confs(request.min_confs)?;
        let openings = request.channels.iter().map(opening).collect::<Result<_, _>>()?;
        let rate = self.rate(request.target_conf.into(), [request.sat_per_vbyte, 0]).await?;
        let fundings = self.0.active()?.open(openings, rate).await?.into_iter();
        Ok(BatchOpenChannelResponse { pending_channels: fundings.map(pending).collect() }.into())
    }

    pub(super) async fn open_one(
        &self,
        it: OpenChannelRequest,
    ) -> Result<bitcoin::OutPoint, Status> {
        if it.funding_shim.is_some() {
            return Err(Status::unimplemented("funding by PSBT takes the stream of `OpenChannel`"));
        }
        let (opening, rate) = self.parse_one(it).await?;
        Ok(self.0.active()?.open(vec![opening], rate).await?.remove(0))
    }

    pub(super) async fn parse_one(
        &self,
        it: OpenChannelRequest,
    ) -> Result<(OpenRequest, Option<FeeRate>), Status> {
        if it.fund_max || !it.outpoints.is_empty() {
            return Err(Status::unimplemented("give an amount; the wallet chooses the coins"));
        }
        check_min_confs(it.min_confs)?;
        let node_pubkey = match (it.node_pubkey, &*it.node_pubkey_string) {
            (bytes, "") => bytes,
            (bytes, text) if bytes.is_empty() || hex::encode(&bytes) == text => {
                parse_node_id(text)?.0.into()
            }
            _ => return Err(Status::invalid_argument("the request names two different peers")),
        };
        // Some tools always name the smallest HTLC. The one in the settings needs no exception.
        let least = signed(self.0.member.choices().settings().channels.min_htlc_msat);
        let opening = opening(&BatchOpenChannel {
            node_pubkey,
            local_funding_amount: it.local_funding_amount,
            push_sat: it.push_sat,
            private: it.private,
            min_htlc_msat: if it.min_htlc_msat == least { 0 } else { it.min_htlc_msat },
            remote_csv_delay: it.remote_csv_delay,
            close_address: it.close_address,
            commitment_type: it.commitment_type,
            remote_max_value_in_flight_msat: it.remote_max_value_in_flight_msat,
            remote_max_htlcs: it.remote_max_htlcs,
            max_local_csv: it.max_local_csv,
            zero_conf: it.zero_conf,
            scid_alias: it.scid_alias,
            use_base_fee: it.use_base_fee,
            use_fee_rate: it.use_fee_rate,
            remote_chan_reserve_sat: it.remote_chan_reserve_sat,
            ..Default::default()
        })?;
        let rate =
            self.rate(it.target_conf.into(), [signed(it.sat_per_vbyte), it.sat_per_byte]).await?;
        Ok((opening, rate))
    }
}

fn opening(channel: &BatchOpenChannel) -> Result<OpenRequest, Status> {
    let BatchOpenChannel { local_funding_amount, push_sat, private, zero_conf, .. } = *channel;
    let plain = BatchOpenChannel {
        node_pubkey: channel.node_pubkey.clone(),
        local_funding_amount,
        push_sat,
        private,
        zero_conf,
        commitment_type: channel.commitment_type().into(),
        // LND reads the fees only if `use_base_fee` or `use_fee_rate` is set.
        base_fee: channel.base_fee,
        fee_rate: channel.fee_rate,
        memo: channel.memo.clone(),
        ..Default::default()
    };
    if *channel != plain {
        return Err(Status::unimplemented(
            "a channel takes a peer, an amount, a push, `private` and `zero_conf`. It has anchors, \
             its other terms come from `picket settings`, and its fees can be set later",
        ));
    }
    let peer = parse_node_id(&hex::encode(&channel.node_pubkey))?;
    parse_opening(peer, None, local_funding_amount as u64, push_sat as u64, private, zero_conf)
}

#[tonic::async_trait]
impl WalletKit for Lnd {
    async fn estimate_fee(
        &self,
        request: Request<walletrpc::EstimateFeeRequest>,
    ) -> Answer<walletrpc::EstimateFeeResponse> {
        let rate = self.rate(request.get_ref().conf_target.into(), [0, 0]).await?;
        let rate = rate.ok_or_else(|| Status::invalid_argument("give `conf_target`"))?;
        let floor = self.0.active()?.read(|node| node.fee_market()).await?.floor;
        let per_kw = |rate: FeeRate| signed(rate.to_sat_per_kwu());
        let (sat_per_kw, min_relay_fee_sat_per_kw) = (per_kw(rate), per_kw(floor));
        Ok(walletrpc::EstimateFeeResponse { sat_per_kw, min_relay_fee_sat_per_kw }.into())
    }

    async fn list_unspent(
        &self,
        request: Request<walletrpc::ListUnspentRequest>,
    ) -> Answer<walletrpc::ListUnspentResponse> {
        let walletrpc::ListUnspentRequest { min_confs, max_confs, account, unconfirmed_only } =
            request.into_inner();
        let is_unbounded = (min_confs, max_confs) == (0, 0);
        if unconfirmed_only && !is_unbounded {
            return Err(Status::invalid_argument(
                "unconfirmed_only takes no min_confs or max_confs",
            ));
        }
        let max_confs = if is_unbounded && !unconfirmed_only { i32::MAX } else { max_confs };
        let request = crate::proto::lnrpc::ListUnspentRequest { min_confs, max_confs, account };
        let utxos = super::transactions::unspent(&self.0, request).await?;
        Ok(walletrpc::ListUnspentResponse { utxos }.into())
    }

    async fn get_transaction(
        &self,
        request: Request<walletrpc::GetTransactionRequest>,
    ) -> Answer<crate::proto::lnrpc::Transaction> {
        let txid = crate::input::parse_txid(&request.get_ref().txid, &[])?;
        Ok(super::transactions::find(&self.0, txid).await?.into())
    }

    async fn list_sweeps(
        &self,
        request: Request<walletrpc::ListSweepsRequest>,
    ) -> Answer<walletrpc::ListSweepsResponse> {
        let sweeps = Some(super::transactions::sweeps(&self.0, request.into_inner()).await?);
        Ok(walletrpc::ListSweepsResponse { sweeps }.into())
    }

    async fn pending_sweeps(
        &self,
        _: Request<walletrpc::PendingSweepsRequest>,
    ) -> Answer<walletrpc::PendingSweepsResponse> {
        Ok(wallet::pending_sweeps(&self.0).await?.into())
    }

    async fn fund_psbt(
        &self,
        request: Request<walletrpc::FundPsbtRequest>,
    ) -> Answer<walletrpc::FundPsbtResponse> {
        self.draft(request.into_inner()).await
    }

    async fn finalize_psbt(
        &self,
        request: Request<walletrpc::FinalizePsbtRequest>,
    ) -> Answer<walletrpc::FinalizePsbtResponse> {
        self.sign_draft(request.into_inner()).await
    }

    async fn release_output(
        &self,
        request: Request<walletrpc::ReleaseOutputRequest>,
    ) -> Answer<walletrpc::ReleaseOutputResponse> {
        self.release(request.into_inner()).await
    }

    async fn publish_transaction(
        &self,
        request: Request<walletrpc::Transaction>,
    ) -> Answer<walletrpc::PublishResponse> {
        crate::opening::fund(&self.0, None, request.into_inner().tx_hex, Step::Finalize).await?;
        Ok(walletrpc::PublishResponse::default().into())
    }

    async fn list_leases(
        &self,
        _: Request<walletrpc::ListLeasesRequest>,
    ) -> Answer<walletrpc::ListLeasesResponse> {
        let leases = self.0.active()?.read(|node| node.leases()).await?;
        let locked_utxos = leases.into_iter().map(super::drafts::lease).collect();
        Ok(walletrpc::ListLeasesResponse { locked_utxos }.into())
    }

    async fn list_addresses(
        &self,
        request: Request<walletrpc::ListAddressesRequest>,
    ) -> Answer<walletrpc::ListAddressesResponse> {
        Ok(wallet::addresses(&self.0, request.get_ref()).await?.into())
    }

    async fn required_reserve(
        &self,
        request: Request<walletrpc::RequiredReserveRequest>,
    ) -> Answer<walletrpc::RequiredReserveResponse> {
        Ok(wallet::reserve(&self.0, request.get_ref()).await?.into())
    }

    async fn bump_fee(&self, request: Request<BumpFeeRequest>) -> Answer<BumpFeeResponse> {
        let request = request.into_inner();
        let output = request.outpoint.clone().unwrap_or_default();
        let txid = parse_txid(&output.txid_str, &output.txid_bytes)?;
        let output = bitcoin::OutPoint::new(txid, output.output_index);
        Ok(BumpFeeResponse { status: self.bump(output.into(), request).await? }.into())
    }

    async fn bump_force_close_fee(
        &self,
        request: Request<walletrpc::BumpForceCloseFeeRequest>,
    ) -> Answer<walletrpc::BumpForceCloseFeeResponse> {
        let walletrpc::BumpForceCloseFeeRequest {
            chan_point,
            deadline_delta,
            starting_feerate: sat_per_vbyte,
            budget,
            target_conf,
            ..
        } = request.into_inner();
        let funding = super::policy::parse_point(&chan_point.unwrap_or_default())?;
        let (key, stage) = crate::close::locate(self.0.active()?, &funding.to_string()).await?;
        if stage != crate::model::Stage::Closed {
            return Err(Status::failed_precondition("the channel has no close to raise"));
        }
        let terms = BumpFeeRequest {
            deadline_delta,
            sat_per_vbyte,
            budget,
            target_conf,
            ..Default::default()
        };
        let status = self.bump(Hurried { channel: Some(key), ..funding.into() }, terms).await?;
        Ok(walletrpc::BumpForceCloseFeeResponse { status }.into())
    }
}
