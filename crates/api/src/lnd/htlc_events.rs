//! `SubscribeHtlcEvents`. The node never waits for a subscriber: one that falls behind is cut off.

use futures_util::stream::{self, BoxStream, StreamExt};
use picket_history::Reason;
use picket_router::{HtlcStep, Legs};
use tonic::Status;

use crate::active::Active;
use crate::books::Observed;
use crate::books::names::name;
use crate::proto::routerrpc::htlc_event::{Event, EventType};
use crate::proto::routerrpc::*;

pub type Events = BoxStream<'static, Result<HtlcEvent, Status>>;

pub async fn subscribe(active: &Active, credential: String) -> Result<Events, Status> {
    let rounds = active.read(move |node| Ok(node.accounts().subscribe(&credential))).await?;
    let first =
        HtlcEvent { event: Some(Event::SubscribedEvent(SubscribedEvent {})), ..Default::default() };
    let rounds = stream::unfold(rounds, |mut rounds| async {
        let events: Vec<_> = match rounds.recv().await {
            Ok(round) => round.iter().filter_map(event).map(Ok).collect(),
            Err(_) => vec![Err(super::subscriptions::too_slow())],
        };
        Some((stream::iter(events), rounds))
    });
    Ok(stream::iter([Ok(first)]).chain(rounds.flatten()).boxed())
}

fn event(Observed { event, incoming_scid, outgoing_scid }: &Observed) -> Option<HtlcEvent> {
    let settle = |preimage: [u8; 32]| Event::SettleEvent(SettleEvent { preimage: preimage.into() });
    let (outgoing_htlc_id, what) = match event.step {
        HtlcStep::Offered(id, legs) => {
            (id.0, Event::ForwardEvent(ForwardEvent { info: info(legs) }))
        }
        HtlcStep::Resolved(id, Some(preimage)) => (id.0, settle(preimage.0)),
        HtlcStep::Resolved(id, None) => (id.0, Event::ForwardFailEvent(ForwardFailEvent {})),
        HtlcStep::Received(preimage) => (0, settle(preimage.0)),
        HtlcStep::Declined(legs, code) => {
            (0, link_fail(legs, code, FailureDetail::NoDetail, "declined".into()))
        }
        HtlcStep::Failed(legs, code, reason) if reason.is_ours() => {
            let limit = event.limit.map(|limit| format!(": {limit}")).unwrap_or_default();
            (0, link_fail(legs, code, detail(reason), name(reason) + &limit))
        }
        // The outgoing HTLC has had its own event.
        HtlcStep::Failed(..) => return None,
    };
    let event_type = match (event.step, event.incoming, event.outgoing) {
        (HtlcStep::Received(_) | HtlcStep::Declined(..), ..) => EventType::Receive,
        (_, None, _) => EventType::Send,
        (HtlcStep::Failed(.., Reason::BadOnion), _, None) => EventType::Unknown,
        _ => EventType::Forward,
    };
    Some(HtlcEvent {
        incoming_channel_id: *incoming_scid,
        outgoing_channel_id: *outgoing_scid,
        incoming_htlc_id: event.incoming.map_or(0, |source| source.htlc.0),
        outgoing_htlc_id,
        timestamp_ns: event.unix_ms * 1_000_000,
        event_type: event_type.into(),
        event: Some(what),
    })
}

fn info(Legs { incoming, outgoing }: Legs) -> Option<HtlcInfo> {
    Some(HtlcInfo {
        incoming_amt_msat: incoming.0.0,
        incoming_timelock: incoming.1.0,
        outgoing_amt_msat: outgoing.0.0,
        outgoing_timelock: outgoing.1.0,
    })
}

fn link_fail(legs: Legs, code: u16, detail: FailureDetail, failure_string: String) -> Event {
    let (wire_failure, failure_detail) = (super::routes::failure_code(code).into(), detail.into());
    Event::LinkFailEvent(LinkFailEvent {
        info: info(legs),
        wire_failure,
        failure_detail,
        failure_string,
    })
}

fn detail(reason: Reason) -> FailureDetail {
    match reason {
        Reason::NoBalance => FailureDetail::InsufficientBalance,
        Reason::AboveMaximum => FailureDetail::HtlcExceedsMax,
        Reason::NoSlot | Reason::InFlightLimit | Reason::Exposure => FailureDetail::HtlcAddFailed,
        Reason::PeerOffline | Reason::Disabled | Reason::Closed => FailureDetail::LinkNotEligible,
        Reason::BadOnion => FailureDetail::OnionDecode,
        _ => FailureDetail::NoDetail,
    }
}
