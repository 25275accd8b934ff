//! Routes, attempts and their failures in LND's form. There, a hop's amount and expiry are what
//! its node passes on. In a [`Path`] they are what reaches it.

use std::collections::HashMap;

use lightning::ln::msgs;
use picket_channel::{Height, Msat, ShortChannelId};
use picket_router::own::{self, Attempt, Fault, Path};
use tonic::Status;

use super::{signed, whole_sat};
use crate::input::parse_node_id;
use crate::proto::lnrpc::failure::FailureCode;
use crate::proto::lnrpc::htlc_attempt::HtlcStatus;
use crate::proto::lnrpc::*;

/// An amount that the caller may give in either unit. Both may be set if they agree.
pub fn either_unit(sat: i64, msat: i64) -> Result<Msat, Status> {
    let given = if msat == 0 { sat.checked_mul(1000) } else { Some(msat) };
    (given.filter(|msat| sat == 0 || msat / 1000 == sat))
        .and_then(|msat| u64::try_from(msat).ok().map(Msat))
        .ok_or_else(|| Status::invalid_argument("an amount is out of range, or is given twice"))
}

pub fn check_first_hop(records: &HashMap<u64, Vec<u8>>) -> Result<(), Status> {
    let refusal = || Status::unimplemented("Picket sends no records to the first hop");
    records.is_empty().then_some(()).ok_or_else(refusal)
}

pub fn parse_route(route: &Route) -> Result<Path, Status> {
    let invalid = Status::invalid_argument;
    let (last, before) = route.hops.split_last().ok_or_else(|| invalid("the route has no hops"))?;
    let is_blinded = |hop: &Hop| !hop.encrypted_data.is_empty() || !hop.blinding_point.is_empty();
    if route.hops.iter().any(|hop| is_blinded(hop) || hop.amp_record.is_some()) {
        return Err(Status::unimplemented(
            "Picket has no AMP, and only SendPaymentV2 pays along blinded paths",
        ));
    }
    let has_records = |hop: &Hop| {
        hop.mpp_record.is_some() || !hop.custom_records.is_empty() || !hop.metadata.is_empty()
    };
    if before.iter().any(has_records) {
        return Err(Status::unimplemented("only the last hop may have records"));
    }
    // As in LND, the amounts in satoshis are for show.
    let mut next = (either_unit(0, route.total_amt_msat)?, Height(route.total_time_lock));
    let mut path = Path::default();
    for hop in &route.hops {
        let (node, scid) = (parse_node_id(&hop.pub_key)?, ShortChannelId(hop.chan_id));
        path.hops.push(own::Hop { node, scid, amount: next.0, expiry: next.1 });
        next = (either_unit(0, hop.amt_to_forward_msat)?, Height(hop.expiry));
    }
    if path.hops.last().is_some_and(|hop| (hop.amount, hop.expiry) != next) {
        return Err(invalid("the last hop's amount and expiry must be those that reach it"));
    }
    path.total = path.amount();
    if let Some(mpp) = &last.mpp_record {
        let secret = mpp.payment_addr[..].try_into();
        path.secret = Some(secret.map_err(|_| invalid("a payment address has 32 bytes"))?);
        path.total = either_unit(0, mpp.total_amt_msat)?;
    }
    path.metadata = Some(last.metadata.clone()).filter(|metadata| !metadata.is_empty());
    path.records = last.custom_records.clone().into_iter().collect();
    path.records.sort_unstable();
    Ok(path)
}

/// Capacities are left at zero.
pub fn route(path: &Path) -> Route {
    let hop = |(index, hop): (usize, &own::Hop)| {
        let next = path.hops.get(index + 1).unwrap_or(hop);
        let fee = hop.amount.saturating_sub(next.amount);
        Hop {
            chan_id: hop.scid.0,
            pub_key: hop.node.to_string(),
            amt_to_forward: whole_sat(next.amount),
            amt_to_forward_msat: signed(next.amount.0),
            fee: whole_sat(fee),
            fee_msat: signed(fee.0),
            expiry: next.expiry.0,
            tlv_payload: true,
            ..Hop::default()
        }
    };
    let mut hops: Vec<_> = path.hops.iter().enumerate().map(hop).collect();
    if let Some(last) = hops.last_mut() {
        let total_amt_msat = signed(path.total.0);
        last.mpp_record =
            path.secret.map(|secret| MppRecord { total_amt_msat, payment_addr: secret.into() });
        last.metadata = path.metadata.clone().unwrap_or_default();
        last.custom_records = path.records.iter().cloned().collect();
    }
    let total = path.amount() + path.fee();
    Route {
        total_time_lock: path.hops.first().map_or(0, |hop| hop.expiry.0),
        total_fees: whole_sat(path.fee()),
        total_fees_msat: signed(path.fee().0),
        total_amt: whole_sat(total),
        total_amt_msat: signed(total.0),
        hops,
    }
}

pub fn attempt(attempt: &Attempt) -> HtlcAttempt {
    let status = match &attempt.end {
        None => HtlcStatus::InFlight,
        Some(end) if end.result.is_ok() => HtlcStatus::Succeeded,
        Some(_) => HtlcStatus::Failed,
    };
    // With a keysend's preimage, a node on the route could keep the payment.
    let mut path = attempt.path.clone();
    path.records.retain(|(kind, _)| *kind != Path::KEYSEND || status == HtlcStatus::Succeeded);
    HtlcAttempt {
        attempt_id: attempt.id,
        status: status.into(),
        route: Some(route(&path)),
        attempt_time_ns: nanoseconds(attempt.sent_unix_ms),
        resolve_time_ns: attempt.end.as_ref().map_or(0, |end| nanoseconds(end.unix_ms)),
        failure: attempt.fault().map(failure),
        preimage: attempt.preimage().map(|preimage| preimage.0.into()).unwrap_or_default(),
    }
}

pub fn nanoseconds(unix_ms: u64) -> i64 {
    signed(unix_ms.saturating_mul(1_000_000))
}

/// LND's name for a BOLT 4 code.
pub fn failure_code(code: u16) -> FailureCode {
    use FailureCode::*;
    match code {
        0x4001 => InvalidRealm,
        0x2002 => TemporaryNodeFailure,
        0x6002 => PermanentNodeFailure,
        0x6003 => RequiredNodeFeatureMissing,
        0xc004 => InvalidOnionVersion,
        0xc005 => InvalidOnionHmac,
        0xc006 => InvalidOnionKey,
        0x1007 => TemporaryChannelFailure,
        0x4008 => PermanentChannelFailure,
        0x4009 => RequiredChannelFeatureMissing,
        0x400a => UnknownNextPeer,
        0x100b => AmountBelowMinimum,
        0x100c => FeeInsufficient,
        0x100d => IncorrectCltvExpiry,
        0x100e => ExpiryTooSoon,
        0x400f => IncorrectOrUnknownPaymentDetails,
        0x4010 => IncorrectPaymentAmount,
        17 => FinalExpiryTooSoon,
        18 => FinalIncorrectCltvExpiry,
        19 => FinalIncorrectHtlcAmount,
        0x1014 => ChannelDisabled,
        21 => ExpiryTooFar,
        0x4016 => InvalidOnionPayload,
        23 => MppTimeout,
        0xc018 => InvalidOnionBlinding,
        _ => UnknownFailure,
    }
}

fn failure(fault: &Fault) -> Failure {
    use FailureCode::*;
    let Some(from) = fault.from else {
        return Failure { code: UnreadableFailure.into(), ..Failure::default() };
    };
    let code = failure_code(fault.code);
    let mut failure = Failure {
        code: code.into(),
        failure_source_index: from as u32,
        channel_update: fault.update().filter(|_| fault.data.len() <= Fault::MAX_DATA).map(update),
        ..Failure::default()
    };
    let number = |at: usize, length: usize| {
        let bytes = fault.data.get(at..at + length).unwrap_or_default();
        bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte))
    };
    match code {
        AmountBelowMinimum | FeeInsufficient | FinalIncorrectHtlcAmount => {
            failure.htlc_msat = number(0, 8);
        }
        IncorrectCltvExpiry | FinalIncorrectCltvExpiry => failure.cltv_expiry = number(0, 4) as u32,
        IncorrectOrUnknownPaymentDetails => failure.height = number(8, 4) as u32,
        ChannelDisabled => failure.flags = number(0, 2) as u32,
        InvalidOnionVersion | InvalidOnionHmac | InvalidOnionKey | InvalidOnionBlinding => {
            failure.onion_sha_256 = fault.data.get(..32).unwrap_or_default().into();
        }
        _ => {}
    }
    failure
}

fn update(msgs::ChannelUpdate { signature, contents }: msgs::ChannelUpdate) -> ChannelUpdate {
    ChannelUpdate {
        signature: signature.serialize_compact().into(),
        chain_hash: contents.chain_hash.to_bytes().into(),
        chan_id: contents.short_channel_id,
        timestamp: contents.timestamp,
        message_flags: contents.message_flags.into(),
        channel_flags: contents.channel_flags.into(),
        time_lock_delta: contents.cltv_expiry_delta.into(),
        htlc_minimum_msat: contents.htlc_minimum_msat,
        htlc_maximum_msat: contents.htlc_maximum_msat,
        base_fee: contents.fee_base_msat,
        fee_rate: contents.fee_proportional_millionths,
        extra_opaque_data: contents.excess_data,
    }
}

#[cfg(test)]
mod tests {
    use picket_channel::{Point, Preimage};

    use super::*;

    #[test]
    fn a_long_failure_that_an_earlier_release_kept_makes_no_long_answer() {
        let data = [&[0; 8][..], &30_000_u16.to_be_bytes(), &[1; 30_000]].concat();
        let fault = Fault { from: Some(1), code: 0x100c, data };
        assert!(fault.update().is_some());
        assert!(prost::Message::encoded_len(&failure(&fault)) < 500);
    }

    #[test]
    fn a_keysends_preimage_is_shown_only_once_it_is_paid() {
        let (node, scid) = (Point([2; 33]), ShortChannelId(1));
        let path = Path {
            hops: vec![own::Hop { node, scid, amount: Msat(1), expiry: Height(1) }],
            records: vec![(65_537, vec![1]), (Path::KEYSEND, vec![7; 32])],
            ..Path::default()
        };
        let failed = Err(Fault { from: None, code: 0, data: Vec::new() });
        for (result, shown) in [(None, 1), (Some(failed), 1), (Some(Ok(Preimage([7; 32]))), 2)] {
            let end = result.map(|result| own::End { unix_ms: 0, result });
            let made = Attempt { id: 1, call: 1, path: path.clone(), sent_unix_ms: 0, end };
            let records = &attempt(&made).route.unwrap().hops[0].custom_records;
            assert!(records.len() == shown && records.contains_key(&65_537), "{records:?}");
        }
    }
}
