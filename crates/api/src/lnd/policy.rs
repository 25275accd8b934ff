//! Changing what channels charge.

use bitcoin::Txid;
use bitcoin::hashes::Hash;
use tonic::Status;

use crate::active::Active;
use crate::instance::Instance;
use crate::model::{Channel, Fees, Stage};
use crate::proto::lnrpc::*;

pub async fn update(
    active: &Active,
    request: &PolicyUpdateRequest,
    instance: &Instance,
) -> Result<PolicyUpdateResponse, Status> {
    let fees = requested_fees(request, instance)?;
    let view = active.view().await?;
    let targets: Vec<_> = match (request.global, &request.chan_point) {
        (true, None) => view.open_channels().map(|open| (open.terms.funding, Some(open))).collect(),
        (false, Some(point)) => {
            let funding = parse_point(point)?;
            vec![(funding, view.with_funding(funding))]
        }
        _ => return Err(Status::invalid_argument("give either `global` or `chan_point`")),
    };

    let (mut changes, mut failed_updates) = (Vec::new(), Vec::new());
    for (funding, channel) in targets {
        match check_channel(channel, request) {
            Ok(channel) => changes.push((channel.key, fees)),
            Err((reason, text)) => failed_updates.push(FailedUpdate {
                outpoint: Some(OutPoint {
                    txid_bytes: funding.txid.to_byte_array().to_vec(),
                    txid_str: funding.txid.to_string(),
                    output_index: funding.vout,
                }),
                reason: reason.into(),
                update_error: text.to_owned(),
            }),
        }
    }
    active.change(|node| node.set_fees(changes)).await?;
    Ok(PolicyUpdateResponse { failed_updates })
}

/// A channel's fees must pass the same checks as the default ones.
pub fn checked_fees(
    defaults: picket_config::Fees,
    base_msat: u32,
    rate_ppm: u32,
    expiry_delta: u32,
) -> Result<Fees, Status> {
    let check = || {
        let expiry_delta = picket_config::Fees::expiry_delta(expiry_delta)?;
        picket_config::Fees { base_msat, rate_ppm, expiry_delta, ..defaults }.check()?;
        anyhow::Ok(Fees { base_msat, rate_ppm, expiry_delta })
    };
    check().map_err(|error| Status::invalid_argument(error.to_string()))
}

fn requested_fees(request: &PolicyUpdateRequest, instance: &Instance) -> Result<Fees, Status> {
    let invalid = Status::invalid_argument;
    if request.inbound_fee.is_some_and(|fee| fee != InboundFee::default()) {
        return Err(Status::unimplemented("Picket charges no inbound fees"));
    }
    if request.fee_rate != 0.0 && request.fee_rate_ppm != 0 {
        return Err(invalid("give `fee_rate` or `fee_rate_ppm`, not both"));
    }
    let rate_ppm = (request.fee_rate * 1e6).round();
    if !(0.0..=1e6).contains(&rate_ppm) {
        return Err(invalid("`fee_rate` must be from 0 to 1"));
    }
    let base_msat = request.base_fee_msat.try_into();
    checked_fees(
        instance.member.choices().settings().fees,
        base_msat.map_err(|_| invalid("`base_fee_msat` must be from 0 to 4294967295"))?,
        request.fee_rate_ppm.max(rate_ppm as u32),
        request.time_lock_delta,
    )
}

fn parse_point(point: &ChannelPoint) -> Result<bitcoin::OutPoint, Status> {
    let txid = point.funding_txid_str.parse().ok();
    let txid = txid.or_else(|| Txid::from_slice(&point.funding_txid_bytes).ok());
    txid.map(|txid| bitcoin::OutPoint::new(txid, point.output_index))
        .ok_or_else(|| Status::invalid_argument("`chan_point` holds no transaction id"))
}

fn check_channel<'a>(
    channel: Option<&'a Channel>,
    request: &PolicyUpdateRequest,
) -> Result<&'a Channel, (UpdateFailure, &'static str)> {
    let channel = channel.filter(|channel| channel.stage != Stage::Closed);
    let channel = channel.ok_or((UpdateFailure::NotFound, "there is no such open channel"))?;
    if channel.stage == Stage::Opening {
        return Err((UpdateFailure::Pending, "the channel has not confirmed"));
    }
    let policy = &channel.policy;
    let keeps_max = [0, policy.max_htlc.0].contains(&request.max_htlc_msat);
    let keeps_min = !request.min_htlc_msat_specified || request.min_htlc_msat == policy.min_htlc.0;
    if !(keeps_max && keeps_min) {
        let text =
            "the smallest and largest HTLC follow from the channel's terms and cannot be set";
        return Err((UpdateFailure::InvalidParameter, text));
    }
    Ok(channel)
}
