//! Fee estimates, and what spends the wallet's coins.

use std::collections::HashMap;

use bitcoin::{FeeRate, TxOut};
use picket_chain::{Hurried, Payees};
use picket_onchain::Outlay;
use picket_router::OpenRequest;
use tonic::{Request, Status};

use super::following::pending;
use super::transactions::outpoint;
use super::{Answer, Lnd, sat, signed, wallet};
use crate::Consent;
use crate::funding::Step;
use crate::input::*;
use crate::proto::lnrpc::*;
use crate::proto::picket;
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

    pub(super) async fn withdraw(&self, it: SendCoinsRequest) -> Answer<SendCoinsResponse> {
        check_min_confs(it.min_confs)?;
        let payees = parse_payee(&it.addr, it.amount as u64, it.send_all, &self.0.config)?;
        let rates = [signed(it.sat_per_vbyte), it.sat_per_byte];
        let outlay =
            outlay(self.rate(it.target_conf.into(), rates).await?, &it.outpoints, &it.label)?;
        Ok(SendCoinsResponse { txid: self.pay_out(payees, outlay).await? }.into())
    }

    pub(super) async fn withdraw_many(
        &self,
        request: SendManyRequest,
    ) -> Result<SendManyResponse, Status> {
        check_min_confs(request.min_confs)?;
        let payees = Payees::Each(self.outputs(&request.addr_to_amount)?);
        let rates = [signed(request.sat_per_vbyte), request.sat_per_byte];
        let outlay =
            outlay(self.rate(request.target_conf.into(), rates).await?, &[], &request.label)?;
        Ok(SendManyResponse { txid: self.pay_out(payees, outlay).await? })
    }

    async fn pay_out(&self, payees: Payees, outlay: Outlay) -> Result<String, Status> {
        let consent = Consent::of_call()?;
        let txid = self.0.active()?.spend(move |node| node.withdraw(payees, outlay, consent));
        Ok(txid.await?.to_string())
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
        let parse = |it| parse_opening(&opening(it)?, &self.0);
        let openings = request.channels.iter().map(parse).collect::<Result<_, _>>()?;
        let rate = self.rate(request.target_conf.into(), [request.sat_per_vbyte, 0]).await?;
        let fundings =
            self.0.active()?.open(openings, outlay(rate, &[], &request.label)?).await?.into_iter();
        Ok(BatchOpenChannelResponse { pending_channels: fundings.map(pending).collect() }.into())
    }

    pub(super) async fn open_one(
        &self,
        it: OpenChannelRequest,
    ) -> Result<bitcoin::OutPoint, Status> {
        if it.funding_shim.is_some() {
            return Err(Status::unimplemented("funding by PSBT takes the stream of `OpenChannel`"));
        }
        let (opening, outlay) = self.parse_one(it).await?;
        Ok(self.0.active()?.open(vec![opening], outlay).await?.remove(0))
    }

    pub(super) async fn parse_one(
        &self,
        it: OpenChannelRequest,
    ) -> Result<(OpenRequest, Outlay), Status> {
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
            base_fee: it.base_fee,
            fee_rate: it.fee_rate,
            memo: it.memo,
            remote_chan_reserve_sat: it.remote_chan_reserve_sat,
            ..Default::default()
        })?;
        let opening =
            parse_opening(&picket::OpenRequest { most: it.fund_max, ..opening }, &self.0)?;
        let rate =
            self.rate(it.target_conf.into(), [signed(it.sat_per_vbyte), it.sat_per_byte]).await?;
        Ok((opening, outlay(rate, &it.outpoints, "")?))
    }
}

fn outlay(feerate: Option<FeeRate>, coins: &[OutPoint], label: &str) -> Result<Outlay, Status> {
    let coin = |it: &OutPoint| {
        parse_txid(&it.txid_str, &it.txid_bytes).map(|txid| format!("{txid}:{}", it.output_index))
    };
    parse_outlay(feerate, &coins.iter().map(coin).collect::<Result<Vec<_>, _>>()?, label)
}

/// The same request in Picket's own form.
fn opening(it: &BatchOpenChannel) -> Result<picket::OpenRequest, Status> {
    let supported = BatchOpenChannel {
        min_htlc_msat: 0,
        pending_chan_id: Vec::new(),
        commitment_type: it.commitment_type().into(),
        remote_max_value_in_flight_msat: 0,
        remote_max_htlcs: 0,
        max_local_csv: 0,
        scid_alias: false,
        remote_chan_reserve_sat: 0,
        ..it.clone()
    };
    if *it != supported {
        return Err(Status::unimplemented(
            "a channel takes a peer, an amount, a push, fees, `private`, `zero_conf`, \
             `close_address` and `remote_csv_delay`. It has anchors, and its other terms come from \
             `picket settings`",
        ));
    }
    let fee = |is_used: bool, fee: u64| {
        let fee = is_used.then(|| u32::try_from(fee)).transpose();
        fee.map_err(|_| Status::invalid_argument("a base fee or a fee rate has 32 bits at most"))
    };
    Ok(picket::OpenRequest {
        peer: hex::encode(&it.node_pubkey),
        address: None,
        capacity_sat: it.local_funding_amount as u64,
        most: false,
        push_sat: it.push_sat as u64,
        private: it.private,
        zero_conf: it.zero_conf,
        close_address: Some(it.close_address.clone()).filter(|to| !to.is_empty()),
        base_msat: fee(it.use_base_fee, it.base_fee)?,
        rate_ppm: fee(it.use_fee_rate, it.fee_rate)?,
        contest_delay: Some(it.remote_csv_delay).filter(|blocks| *blocks > 0),
        memo: it.memo.clone(),
    })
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
