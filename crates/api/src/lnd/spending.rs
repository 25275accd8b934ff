//! Fee estimates, and what spends the wallet's coins.

use bitcoin::FeeRate;
use bitcoin::hashes::Hash;
use tonic::{Request, Status};

use super::{Answer, Lnd, signed};
use crate::input::*;
use crate::proto::lnrpc::*;
use crate::proto::walletrpc::wallet_kit_server::WalletKit;
use crate::proto::walletrpc::{self, BumpFeeRequest, BumpFeeResponse};

/// The node keeps estimates for this many blocks, and for two.
const NORMAL_TARGET: i64 = 12;

fn check_min_confs(min_confs: i32) -> Result<(), Status> {
    match min_confs {
        0 | 1 => Ok(()),
        _ => Err(Status::unimplemented("`min_confs` may be 0 or 1; the wallet chooses the coins")),
    }
}

impl Lnd {
    /// The rate that a request asks for in one of LND's three ways, if it does.
    async fn rate(&self, target: i64, sat_per_vb: [i64; 2]) -> Result<Option<FeeRate>, Status> {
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
        if request.refused_send_all || !request.refused_outpoints.is_empty() {
            return Err(Status::unimplemented("give an amount; the wallet chooses the coins"));
        }
        check_min_confs(request.min_confs)?;
        let to = parse_address(&request.addr, &self.0.config)?;
        let amount = parse_amount(request.amount as u64)?;
        let rates = [signed(request.sat_per_vbyte), request.sat_per_byte];
        let rate = self.rate(request.target_conf.into(), rates).await?;
        let txid = self.0.active()?.spend(move |node| node.withdraw(to, amount, rate)).await?;
        Ok(SendCoinsResponse { txid: txid.to_string() }.into())
    }

    pub(super) async fn open(
        &self,
        request: BatchOpenChannelRequest,
    ) -> Answer<BatchOpenChannelResponse> {
        check_min_confs(request.min_confs)?;
        let opening = |channel: &BatchOpenChannel| {
            let BatchOpenChannel { local_funding_amount, push_sat, private, zero_conf, .. } =
                *channel;
            let plain = BatchOpenChannel {
                node_pubkey: channel.node_pubkey.clone(),
                local_funding_amount,
                push_sat,
                private,
                zero_conf,
                commitment_type: channel.commitment_type().into(),
                ..Default::default()
            };
            if *channel != plain {
                return Err(Status::unimplemented(
                    "a channel takes a peer, an amount, a push, `private` and `zero_conf`; its other \
                     terms come from `picket settings`",
                ));
            }
            let peer = parse_node_id(&hex::encode(&channel.node_pubkey))?;
            parse_opening(
                peer,
                None,
                local_funding_amount as u64,
                push_sat as u64,
                private,
                zero_conf,
            )
        };
        let openings = request.channels.iter().map(opening).collect::<Result<_, _>>()?;
        let rate = self.rate(request.target_conf.into(), [request.sat_per_vbyte, 0]).await?;
        let pending = |funding: bitcoin::OutPoint| PendingUpdate {
            txid: funding.txid.to_byte_array().to_vec(),
            output_index: funding.vout,
        };
        let fundings = self.0.active()?.open(openings, rate).await?.into_iter();
        Ok(BatchOpenChannelResponse { pending_channels: fundings.map(pending).collect() }.into())
    }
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

    async fn list_sweeps(
        &self,
        request: Request<walletrpc::ListSweepsRequest>,
    ) -> Answer<walletrpc::ListSweepsResponse> {
        let sweeps = Some(super::transactions::sweeps(&self.0, request.into_inner()).await?);
        Ok(walletrpc::ListSweepsResponse { sweeps }.into())
    }

    async fn bump_fee(&self, request: Request<BumpFeeRequest>) -> Answer<BumpFeeResponse> {
        let request = request.into_inner();
        if request.budget != 0 || request.deadline_delta != 0 {
            return Err(Status::unimplemented("give a fee rate, and no budget or deadline"));
        }
        let outpoint = request.outpoint.unwrap_or_default();
        let txid = parse_txid(&outpoint.txid_str, &outpoint.txid_bytes)?;
        let rates = [signed(request.sat_per_vbyte), request.sat_per_byte.into()];
        let rate = self.rate(request.target_conf.into(), rates).await?;
        let rate = rate.ok_or_else(|| Status::invalid_argument("give a fee rate"))?;
        let child = self.0.active()?.change(move |node| node.bump(txid, rate)).await?;
        Ok(BumpFeeResponse { status: format!("raised by {child}") }.into())
    }
}
