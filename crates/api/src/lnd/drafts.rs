//! The wallet's calls with which a tool funds channels by PSBT from the node's own coins.

use bitcoin::FeeRate;
use picket_chain::Lease;
use tonic::Status;

use super::spending::check_min_confs;
use super::transactions::{check_account, outpoint};
use super::{Answer, Lnd, signed};
use crate::funding::{parse_psbt, template};
use crate::input::parse_txid;
use crate::proto::walletrpc::*;

pub fn lease(lease: Lease) -> UtxoLease {
    UtxoLease {
        id: lease.id.into(),
        outpoint: Some(outpoint(lease.outpoint)),
        expiration: lease.until_unix_s,
        pk_script: lease.output.script_pubkey.into_bytes(),
        value: lease.output.value.to_sat(),
    }
}

impl Lnd {
    pub(super) async fn draft(&self, it: FundPsbtRequest) -> Answer<FundPsbtResponse> {
        check_account(&it.account)?;
        check_min_confs(it.min_confs)?;
        let raw = it.raw.unwrap_or_default();
        let wanted = match (it.psbt.is_empty(), raw.outputs.is_empty()) {
            (false, true) => parse_psbt(&it.psbt)?.unsigned_tx,
            (true, false) => {
                let amounts = raw.outputs.into_iter().map(|(to, sat)| (to, signed(sat))).collect();
                template(None, self.outputs(&amounts)?).unsigned_tx
            }
            _ => {
                return Err(Status::invalid_argument("give the outputs in either `raw` or `psbt`"));
            }
        };
        if !raw.inputs.is_empty() || !wanted.input.is_empty() {
            return Err(Status::unimplemented("give no inputs; the wallet chooses the coins"));
        } else if !it.custom_lock_id.is_empty() || it.lock_expiration_seconds != 0 {
            return Err(Status::unimplemented("a lease has a random id, and lasts ten minutes"));
        }
        let rate = self.rate(it.target_conf.into(), [signed(it.sat_per_vbyte), 0]).await?;
        let rate = match (rate, it.sat_per_kw) {
            (_, 0) => rate,
            (None, per_kw) => Some(FeeRate::from_sat_per_kwu(per_kw.min(u32::MAX.into()))),
            _ => return Err(Status::invalid_argument("give one fee rate")),
        };
        let (outputs, ratio) = (wanted.output.clone(), it.max_fee_ratio);
        let (psbt, leases) = (self.0.active()?)
            .spend(move |node| {
                let (psbt, leases) = node.funder().draft(wanted, rate)?;
                let paid: u64 = psbt.unsigned_tx.output.iter().map(|it| it.value.to_sat()).sum();
                let fee = psbt.fee().unwrap_or_default().to_sat();
                if ratio > 0.0 && fee as f64 > ratio * paid as f64 {
                    node.funder().release(leases[0].id, leases[0].outpoint)?;
                    let reason = format!("a fee of {fee} sat would pass `max_fee_ratio`");
                    return Err(crate::Failure::Refused(reason));
                }
                Ok((psbt, leases))
            })
            .await?;
        let change = psbt.unsigned_tx.output.iter().position(|it| !outputs.contains(it));
        Ok(FundPsbtResponse {
            funded_psbt: psbt.serialize(),
            change_output_index: change.map_or(-1, |index| index as i32),
            locked_utxos: leases.into_iter().map(lease).collect(),
        }
        .into())
    }

    pub(super) async fn sign_draft(&self, it: FinalizePsbtRequest) -> Answer<FinalizePsbtResponse> {
        check_account(&it.account)?;
        let psbt = parse_psbt(&it.funded_psbt)?;
        let psbt = self.0.active()?.change(move |node| node.funder().sign_draft(psbt)).await?;
        let signed_psbt = psbt.serialize();
        let tx = self.0.active()?.read(|node| Ok(node.funder().finalize(psbt))).await?;
        let tx = tx.map_err(|why| Status::invalid_argument(why.to_string()))?;
        let raw_final_tx = bitcoin::consensus::serialize(&tx);
        Ok(FinalizePsbtResponse { signed_psbt, raw_final_tx }.into())
    }

    pub(super) async fn release(&self, it: ReleaseOutputRequest) -> Answer<ReleaseOutputResponse> {
        let id = <[u8; 32]>::try_from(it.id)
            .map_err(|_| Status::invalid_argument("a lease's id has 32 bytes"))?;
        let at = it.outpoint.unwrap_or_default();
        let coin =
            bitcoin::OutPoint::new(parse_txid(&at.txid_str, &at.txid_bytes)?, at.output_index);
        self.0.active()?.change(move |node| node.funder().release(id, coin)).await?;
        Ok(ReleaseOutputResponse { status: format!("{coin} is not leased") }.into())
    }
}
