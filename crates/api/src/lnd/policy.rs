//! Changing what channels charge and carry.

use bitcoin::hashes::Hash;
use picket_channel::Msat;
use tonic::Status;

use crate::active::Active;
use crate::input::{checked_bounds, checked_fees, checked_inbound, parse_txid};
use crate::instance::Instance;
use crate::model::{Bounds, Channel, Fees, PolicyChange, Stage};
use crate::proto::lnrpc::*;
use crate::proto::routerrpc::{ChanStatusAction, UpdateChanStatusRequest};

/// What cannot be done for a channel is reported, and the rest of the request still holds for it.
pub async fn update(
    active: &Active,
    request: &PolicyUpdateRequest,
    instance: &Instance,
) -> Result<PolicyUpdateResponse, Status> {
    let fees = Some(requested_fees(request, instance)?);
    let view = active.view().await?;
    let targets: Vec<_> = match (request.global, &request.chan_point) {
        (true, None) => {
            view.open_channels().map(|open| (open.funding.outpoint, Some(open))).collect()
        }
        (false, Some(point)) => {
            let funding = parse_point(point)?;
            vec![(funding, view.with_funding(funding))]
        }
        _ => return Err(Status::invalid_argument("give either `global` or `chan_point`")),
    };
    let min = request.min_htlc_msat_specified.then_some(Msat(request.min_htlc_msat));
    let max = (request.max_htlc_msat != 0).then_some(Msat(request.max_htlc_msat));
    let inbound =
        request.inbound_fee.map(|fee| checked_inbound((fee.base_fee_msat, fee.fee_rate_ppm)));

    let (mut changes, mut failed_updates) = (Vec::new(), Vec::new());
    for (funding, channel) in targets {
        let mut fail = |reason: UpdateFailure, update_error| {
            let outpoint = Some(OutPoint {
                txid_bytes: funding.txid.to_byte_array().to_vec(),
                txid_str: funding.txid.to_string(),
                output_index: funding.vout,
            });
            failed_updates.push(FailedUpdate { outpoint, reason: reason.into(), update_error });
        };
        let Ok(channel) = check_open(channel).map_err(|(reason, text)| fail(reason, text.into()))
        else {
            continue;
        };
        let mut leave = |part| {
            fail(UpdateFailure::InvalidParameter, format!("{part}; the other changes were made"));
        };
        let bounds = checked_bounds(channel, min, max).map_err(&mut leave).ok().or_else(|| {
            // One size that is wrong does not hold up the other.
            let alone = |min, max| checked_bounds(channel, min, max).ok();
            alone(min, None).xor(alone(None, max))
        });
        let inbound = inbound.clone().and_then(|fee| fee.map_err(leave).ok());
        changes.push(PolicyChange { key: channel.key, fees, inbound, bounds });
    }
    drop(view);
    active.set_policies(changes).await?;
    Ok(PolicyUpdateResponse { failed_updates })
}

pub async fn set_status(active: &Active, request: &UpdateChanStatusRequest) -> Result<(), Status> {
    let action = ChanStatusAction::try_from(request.action);
    let action = action.map_err(|_| Status::invalid_argument("there is no such `action`"))?;
    let funding = parse_point(&request.chan_point.clone().unwrap_or_default())?;
    let view = active.view().await?;
    let channel = check_open(view.with_funding(funding));
    let channel = channel.map_err(|(_, text)| Status::not_found(text))?;
    let bounds = Bounds { is_disabled: action == ChanStatusAction::Disable, ..channel.bounds };
    let change = PolicyChange::new(channel.key, None, Some(bounds));
    drop(view);
    Ok(active.set_policies(vec![change]).await?)
}

fn requested_fees(request: &PolicyUpdateRequest, instance: &Instance) -> Result<Fees, Status> {
    let invalid = Status::invalid_argument;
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

pub fn parse_point(point: &ChannelPoint) -> Result<bitcoin::OutPoint, Status> {
    let txid = parse_txid(&point.funding_txid_str, &point.funding_txid_bytes)?;
    Ok(bitcoin::OutPoint::new(txid, point.output_index))
}

fn check_open(channel: Option<&Channel>) -> Result<&Channel, (UpdateFailure, &'static str)> {
    match channel {
        Some(channel) if channel.is_open() => Ok(channel),
        Some(Channel { stage: Stage::Opening, .. }) => {
            Err((UpdateFailure::Pending, "the channel has not confirmed"))
        }
        _ => Err((UpdateFailure::NotFound, "there is no such open channel")),
    }
}
