//! The node's own payments: sending along a route, and learning how they ended.

use std::sync::Arc;

use futures_util::stream::{self, BoxStream, StreamExt};
use picket_channel::PaymentHash;
use picket_router::own::{self, Attempt, Reason};
use tonic::{Request, Status};

use super::{routes, sending, signed, whole_sat};
use crate::active::Active;
use crate::instance::Instance;
use crate::proto::lnrpc::payment::PaymentStatus;
use crate::proto::lnrpc::*;
use crate::proto::routerrpc::SendToRouteRequest;
use crate::resend::CALL_NUMBER;
use crate::{Only, Page};

const LARGEST_PAGE: u64 = 10_000;

pub type Updates = BoxStream<'static, Result<Payment, Status>>;

pub fn parse_hash(bytes: &[u8]) -> Result<PaymentHash, Status> {
    let hash = bytes.try_into().map(PaymentHash);
    hash.map_err(|_| Status::invalid_argument("a payment hash has 32 bytes"))
}

pub async fn send_to_route(
    active: &Active,
    request: Request<SendToRouteRequest>,
) -> Result<Attempt, Status> {
    let call = request.metadata().get(CALL_NUMBER).and_then(|it| it.to_str().ok()?.parse().ok());
    let (call, request) = (call.unwrap_or_else(rand::random), request.into_inner());
    routes::check_first_hop(&request.first_hop_custom_records)?;
    let path = routes::parse_route(&request.route.unwrap_or_default())?;
    Ok(sending::attempt(active, parse_hash(&request.payment_hash)?, None, call, path, None).await?)
}

/// The payment for `hash` with this index, or else the last, as it is and after each change, until
/// it has ended.
pub async fn track(
    instance: Arc<Instance>,
    hash: PaymentHash,
    index: Option<u64>,
    only_the_end: bool,
) -> Result<Updates, Status> {
    let payments = instance.active()?.node.payments();
    let changes = payments.changes();
    let first = payments.payment(hash, index).await?;
    let first = first.ok_or_else(|| Status::not_found("payment isn't initiated"))?;
    let start = (payments, changes, first.clone());
    let later = stream::try_unfold(start, move |(payments, mut changes, last)| async move {
        while last.status() == own::Status::InFlight {
            changes.of(hash).await;
            let now = payments.payment(hash, Some(last.index)).await?;
            if let Some(now) = now.filter(|now| *now != last) {
                return Ok(Some((payment(&now), (payments, changes, now))));
            }
        }
        Ok(None)
    });
    let is_wanted = move |update: &Result<Payment, Status>| {
        let is_early = update.as_ref().is_ok_and(|p| p.status() == PaymentStatus::InFlight);
        std::future::ready(!(only_the_end && is_early))
    };
    let was_in_flight = index.is_some() || first.status() == own::Status::InFlight;
    // A payment moves balances, and its caller reads them next.
    let note_end = move |update: &Result<Payment, Status>| {
        if was_in_flight && update.as_ref().is_ok_and(|p| p.status() == PaymentStatus::Succeeded) {
            instance.attached.get().inspect(|active| active.note_change());
        }
    };
    Ok(stream::iter([Ok(payment(&first))]).chain(later).inspect(note_end).filter(is_wanted).boxed())
}

/// A page as LND's lists name it. Zero stands for no bound.
pub fn page(offset: u64, limit: u64, reversed: bool, unix_s: (u64, u64), only: Only) -> Page {
    let or_no_bound = |bound| if bound == 0 { u64::MAX } else { bound };
    Page {
        indices: match reversed {
            true => 0..=or_no_bound(offset) - 1,
            false => offset.saturating_add(1)..=u64::MAX,
        },
        created_unix_s: unix_s.0..=or_no_bound(unix_s.1),
        only,
        limit: or_no_bound(limit).min(LARGEST_PAGE) as usize,
        from_end: reversed,
    }
}

pub async fn list(
    active: &Active,
    request: ListPaymentsRequest,
) -> Result<ListPaymentsResponse, Status> {
    let only = if request.include_incomplete { Only::Any } else { Only::Paid };
    let unix_s = (request.creation_date_start, request.creation_date_end);
    let page = page(request.index_offset, request.max_payments, request.reversed, unix_s, only);
    let answer = move |(found, total): (Vec<_>, _)| listed(&found, total, &request);
    Ok(active.list(active.node.payments().payments(page), answer).await?)
}

fn listed(
    found: &[own::Payment],
    total: u64,
    request: &ListPaymentsRequest,
) -> ListPaymentsResponse {
    let mut payments = Vec::from_iter(found.iter().map(payment));
    if request.omit_hops {
        let attempts = payments.iter_mut().flat_map(|payment| &mut payment.htlcs);
        attempts.flat_map(|attempt| &mut attempt.route).for_each(|route| route.hops.clear());
    }
    ListPaymentsResponse {
        first_index_offset: found.first().map_or(0, |payment| payment.index),
        last_index_offset: found.last().map_or(0, |payment| payment.index),
        total_num_payments: if request.count_total_payments { total } else { 0 },
        payments,
    }
}

pub fn payment(payment: &own::Payment) -> Payment {
    use PaymentFailureReason::*;
    let (status, reason) = match payment.status() {
        own::Status::InFlight => (PaymentStatus::InFlight, FailureReasonNone),
        own::Status::Succeeded(_) => (PaymentStatus::Succeeded, FailureReasonNone),
        own::Status::Failed(reason) => (
            PaymentStatus::Failed,
            match reason {
                Reason::Timeout => FailureReasonTimeout,
                Reason::NoRoute => FailureReasonNoRoute,
                Reason::Error => FailureReasonError,
                Reason::IncorrectDetails => FailureReasonIncorrectPaymentDetails,
                Reason::InsufficientBalance => FailureReasonInsufficientBalance,
            },
        ),
    };
    let (amount, fee) = (payment.order.amount, payment.fee());
    Payment {
        payment_index: payment.index,
        payment_hash: payment.order.hash.to_string(),
        // LND's clients expect zeros until there is one.
        payment_preimage: hex::encode(payment.preimage().map_or([0; 32], |preimage| preimage.0)),
        payment_request: payment.order.request.clone(),
        value: whole_sat(amount),
        value_sat: whole_sat(amount),
        value_msat: signed(amount.0),
        fee: whole_sat(fee),
        fee_sat: whole_sat(fee),
        fee_msat: signed(fee.0),
        creation_date: signed(payment.created_unix_ms / 1000),
        creation_time_ns: routes::nanoseconds(payment.created_unix_ms),
        status: status.into(),
        failure_reason: reason.into(),
        htlcs: payment.attempts.iter().map(routes::attempt).collect(),
    }
}
