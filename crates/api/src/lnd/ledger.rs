//! Settled forwards and the fees that they earned.

use std::time::Duration;

use picket_history::{Forward, Selection};
use rustc_hash::FxHashMap;
use tonic::Status;

use crate::Failure;
use crate::active::Active;
use crate::model::{Channel, View};
use crate::proto::lnrpc::*;

const DEFAULT_PAGE: u32 = 100;
/// `lndmanage` asks for this many, and does not ask for more.
const LARGEST_PAGE: u32 = 100_000;
const DAY: Duration = Duration::from_secs(24 * 60 * 60);

pub async fn history(
    active: &Active,
    request: ForwardingHistoryRequest,
) -> Result<ForwardingHistoryResponse, Status> {
    let end_s = if request.end_time == 0 { u64::MAX } else { request.end_time };
    let unix_ms = request.start_time.saturating_mul(1000)..end_s.saturating_mul(1000);
    let limit = if request.num_max_events == 0 { DEFAULT_PAGE } else { request.num_max_events };
    let limit = limit.min(LARGEST_PAGE).min(u32::MAX - request.index_offset) as usize;
    let skip = request.index_offset.into();
    // A splice renames a channel, and the ledger keeps the id of the time.
    let view = active.view().await?;
    let with_earlier = |id: u64| {
        let channel = view.with_scid(id).filter(|channel| channel.id() == id);
        channel.into_iter().flat_map(Channel::replaced_ids).chain([id])
    };
    let [incoming, outgoing] = [request.incoming_chan_ids, request.outgoing_chan_ids]
        .map(|ids| ids.into_iter().flat_map(with_earlier).collect());
    let answer = active.query(move |node| {
        let mut forwards = node.forwards(Selection { unix_ms, incoming, outgoing }, skip, limit)?;
        let renamed = view.snapshot.channels.iter();
        let renamed = renamed.flat_map(|it| it.replaced_ids().map(|old| (old, it.id())));
        let renamed = FxHashMap::from_iter(renamed);
        for id in forwards.iter_mut().flat_map(|it| [&mut it.incoming_scid, &mut it.outgoing_scid])
        {
            *id = renamed.get(id).copied().unwrap_or(*id);
        }
        let last_offset_index = request.index_offset + forwards.len() as u32;
        let view = request.peer_alias_lookup.then_some(&*view);
        let (forwarding_events, columns) = match request.in_columns {
            true => (Vec::new(), Some(columns(&forwards, view))),
            false => (forwards.iter().map(|forward| event(forward, view)).collect(), None),
        };
        Ok(ForwardingHistoryResponse { last_offset_index, forwarding_events, columns })
    });
    Ok(answer.await?)
}

fn alias(scid: u64, view: Option<&View>) -> String {
    view.and_then(|view| Some(view.alias_of(&view.with_scid(scid)?.peer))).unwrap_or_default()
}

fn columns(forwards: &[Forward], view: Option<&View>) -> ForwardColumns {
    let (mut columns, mut places, mut unix_ms) =
        (ForwardColumns::default(), FxHashMap::default(), 0);
    for forward in forwards {
        let [incoming, outgoing] = [forward.incoming_scid, forward.outgoing_scid].map(|scid| {
            *places.entry(scid).or_insert_with(|| {
                columns.chan_ids.push(scid);
                columns.peer_aliases.push(alias(scid, view));
                columns.chan_ids.len() as u32 - 1
            })
        });
        columns.incoming.push(incoming);
        columns.outgoing.push(outgoing);
        columns.elapsed_ms.push(forward.unix_ms.wrapping_sub(unix_ms).cast_signed());
        columns.amt_out_msat.push(forward.amount_msat);
        columns.fee_msat.push(forward.fee_msat);
        unix_ms = forward.unix_ms;
    }
    columns
}

fn event(forward: &Forward, view: Option<&View>) -> ForwardingEvent {
    ForwardingEvent {
        timestamp: forward.unix_ms / 1000,
        timestamp_ns: forward.unix_ms.saturating_mul(1_000_000),
        chan_id_in: forward.incoming_scid,
        chan_id_out: forward.outgoing_scid,
        amt_in: (forward.amount_msat + forward.fee_msat) / 1000,
        amt_out: forward.amount_msat / 1000,
        fee: forward.fee_msat / 1000,
        amt_in_msat: forward.amount_msat + forward.fee_msat,
        amt_out_msat: forward.amount_msat,
        fee_msat: forward.fee_msat,
        peer_alias_in: alias(forward.incoming_scid, view),
        peer_alias_out: alias(forward.outgoing_scid, view),
    }
}

/// The fees of the last day, week and month.
pub async fn earned_sat(active: &Active) -> Result<[u64; 3], Failure> {
    let now = Duration::from_millis(picket_history::clock::unix_ms());
    let sums = active.query(move |node| {
        let since_ms = |days: u32| now.saturating_sub(DAY * days).as_millis() as u64;
        let sat = |days| node.earned_msat(since_ms(days)).map(|msat| msat / 1000);
        Ok([sat(1)?, sat(7)?, sat(30)?])
    });
    sums.await
}

pub async fn fee_report(active: &Active) -> Result<FeeReportResponse, Status> {
    let report = |channel: &Channel| ChannelFeeReport {
        chan_id: channel.id(),
        channel_point: channel.funding.outpoint.to_string(),
        base_fee_msat: channel.policy.fees.base_msat.into(),
        fee_per_mil: channel.policy.fees.rate_ppm.into(),
        fee_rate: f64::from(channel.policy.fees.rate_ppm) / 1e6,
        inbound_base_fee_msat: channel.policy.inbound.0,
        inbound_fee_per_mil: channel.policy.inbound.1,
    };
    let channel_fees = active.view().await?.open_channels().map(report).collect();
    let [day_fee_sum, week_fee_sum, month_fee_sum] = earned_sat(active).await?;
    Ok(FeeReportResponse { channel_fees, day_fee_sum, week_fee_sum, month_fee_sum })
}
