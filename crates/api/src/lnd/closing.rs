//! Channels that are opening, closing or closed.

use std::collections::BTreeMap;

use picket_chain::Close;
use picket_channel::{ChannelKey, Direction, Height, Side};
use picket_config::Config;
use picket_onchain::CloseKind;
use picket_onchain::deadlines::FORGET;

use super::channels::{IN_DOUBT, commit_fee, commit_weight};
use super::{sat, whole_sat};
use crate::active::Active;
use crate::model::{self, Stage, View};
use crate::proto::lnrpc::*;
use crate::{Failure, closes};

/// Those of the view's channels that are opening or have closed.
pub async fn pending_channels(
    active: &Active,
    view: &View,
) -> Result<PendingChannelsResponse, Failure> {
    let closes = match closed_keys(view) {
        none if none.is_empty() => Default::default(),
        keys => active.read(|node| node.closes_of(keys)).await?,
    };
    let htlcs = match with_htlcs(view) {
        none if none.is_empty() => Default::default(),
        keys => active.read(|node| node.htlc_outputs(keys)).await?,
    };
    Ok(pending(view, &closes, &htlcs))
}

pub fn closed_keys(view: &View) -> Vec<ChannelKey> {
    view.pending_channels().filter(|it| it.stage == Stage::Closed).map(|it| it.key).collect()
}

/// The closed channels that may have HTLCs on the chain.
fn with_htlcs(view: &View) -> Vec<ChannelKey> {
    view.pending_channels().filter(|it| !it.htlcs.is_empty()).map(|it| it.key).collect()
}

pub fn pending(
    view: &View,
    closes: &BTreeMap<ChannelKey, Close>,
    htlcs: &BTreeMap<ChannelKey, Vec<picket_onchain::PendingHtlc>>,
) -> PendingChannelsResponse {
    let tip = view.snapshot.tip.height;
    let mut pending = PendingChannelsResponse::default();
    for channel in view.pending_channels() {
        let close = closes.get(&channel.key);
        let summary = Some(summarise(channel, close, tip));
        let confirmed = close.and_then(|close| Some((close, close.confirmed?)));
        // A peer that never funds its channel has none to close, and owes us nothing.
        let may_be_unfunded = channel.terms.funder == Side::Remote && channel.id() == 0;
        let stage =
            if may_be_unfunded && confirmed.is_none() { Stage::Opening } else { channel.stage };
        match (stage, confirmed) {
            (Stage::Opening, _) => pending.pending_open_channels.push(PendingOpenChannel {
                channel: summary.map(|it| PendingChannel { close: None, ..it }),
                commit_fee: commit_fee(channel),
                commit_weight: commit_weight(channel),
                fee_per_kw: channel.balances.feerate.0.into(),
            }),
            (_, None) => {
                let flags = if channel.is_close_withheld { IN_DOUBT } else { "" };
                pending.waiting_close_channels.push(WaitingCloseChannel {
                    channel: summary
                        .map(|it| PendingChannel { chan_status_flags: flags.into(), ..it }),
                    limbo_balance: our_balance(channel, close),
                    commitments: Some(Commitments {}),
                    closing_txid: channel.agreed_close.map(|it| it.to_string()).unwrap_or_default(),
                    blocks_til_close_confirmed: channel.agreed_close.map_or(1, |_| FORGET),
                    close_height: 0,
                });
            }
            (_, Some((close, _))) if close.is_resolved => {}
            (_, Some((close, (txid, height))))
                if close.progress.kind == Some(CloseKind::Cooperative) =>
            {
                pending.waiting_close_channels.push(WaitingCloseChannel {
                    // The rest is in a wallet by now, and tools would count it twice.
                    channel: summary.map(|it| PendingChannel {
                        local_balance: sat(close.progress.limbo),
                        ..it
                    }),
                    limbo_balance: sat(close.progress.limbo),
                    commitments: Some(Commitments {}),
                    closing_txid: txid.to_string(),
                    blocks_til_close_confirmed: height.plus(FORGET - 1).0.saturating_sub(tip.0),
                    close_height: height.0,
                });
            }
            (_, Some((close, (txid, _)))) => {
                let matures = close.progress.matures.map(|height| height.0);
                let to_go = matures.unwrap_or(0).saturating_sub(tip.0);
                let htlcs = htlcs.get(&channel.key).into_iter().flatten();
                pending.pending_force_closing_channels.push(ForceClosedChannel {
                    channel: summary,
                    closing_txid: txid.to_string(),
                    limbo_balance: sat(close.progress.limbo),
                    maturity_height: matures.unwrap_or(0),
                    blocks_til_maturity: to_go.try_into().unwrap_or(i32::MAX),
                    recovered_balance: sat(close.progress.recovered),
                    pending_htlcs: htlcs.map(|htlc| describe_htlc(htlc, tip)).collect(),
                });
            }
        }
    }
    let is_signed = |at| view.snapshot.channels.iter().any(|it| it.funding.outpoint == at);
    let unsigned = view.snapshot.unsigned.iter().filter(|it| !is_signed(it.funding));
    pending.pending_open_channels.extend(unsigned.map(awaiting_signature));
    let waiting = pending.waiting_close_channels.iter().map(|it| it.limbo_balance);
    let forced = pending.pending_force_closing_channels.iter().map(|it| it.limbo_balance);
    pending.total_limbo_balance = waiting.chain(forced).fold(0, i64::saturating_add);
    pending
}

/// It has no commitment yet, so no fee is known.
fn awaiting_signature(
    model::SigningOpening { peer, proposal, funding, .. }: &model::SigningOpening,
) -> PendingOpenChannel {
    let channel = PendingChannel {
        remote_node_pub: peer.to_string(),
        channel_point: funding.to_string(),
        capacity: sat(proposal.capacity),
        local_balance: sat(proposal.capacity) - whole_sat(proposal.push),
        remote_balance: whole_sat(proposal.push),
        initiator: initiator(Side::Local).into(),
        commitment_type: CommitmentType::Anchors.into(),
        private: !proposal.public,
        ..Default::default()
    };
    PendingOpenChannel { channel: Some(channel), ..Default::default() }
}

fn closure_type(kind: CloseKind) -> ClosureType {
    match kind {
        CloseKind::Cooperative => ClosureType::CooperativeClose,
        CloseKind::LocalForce => ClosureType::LocalForceClose,
        CloseKind::NeverFunded => ClosureType::FundingCanceled,
        CloseKind::RemoteForce | CloseKind::Unknown => ClosureType::RemoteForceClose,
        CloseKind::Breach => ClosureType::BreachClose,
    }
}

fn describe_htlc(htlc: &picket_onchain::PendingHtlc, tip: Height) -> PendingHtlc {
    PendingHtlc {
        incoming: htlc.direction == Direction::Incoming,
        amount: sat(htlc.value),
        outpoint: htlc.outpoint.to_string(),
        maturity_height: htlc.matures.0,
        blocks_til_maturity: htlc.matures.0.wrapping_sub(tip.0).cast_signed(),
        stage: 1 + u32::from(htlc.is_second_stage),
    }
}

/// The close, if it is not on the funding in force. A splice may have confirmed since the channel
/// closed, or a reorganisation may have undone one.
fn on_other_funding<'a>(channel: &model::Channel, close: Option<&'a Close>) -> Option<&'a Close> {
    close.filter(|close| channel.splices.is_some() && close.funding != channel.funding.outpoint)
}

fn our_balance(channel: &model::Channel, close: Option<&Close>) -> i64 {
    let spendable = whole_sat(channel.spendable(Side::Local));
    let gained = |close: &Close| sat(close.balance) - whole_sat(channel.balances.local);
    (spendable + on_other_funding(channel, close).map_or(0, gained)).max(0)
}

fn summarise(channel: &model::Channel, close: Option<&Close>, tip: Height) -> PendingChannel {
    let terms = &channel.terms;
    let other = on_other_funding(channel, close);
    PendingChannel {
        remote_node_pub: channel.peer.to_string(),
        channel_point: other.map_or(channel.funding.outpoint, |it| it.funding).to_string(),
        capacity: sat(other.map_or(channel.funding.capacity, |it| it.capacity)),
        local_balance: our_balance(channel, close),
        remote_balance: whole_sat(channel.spendable(Side::Remote)),
        local_chan_reserve_sat: sat(terms.local.reserve),
        remote_chan_reserve_sat: sat(terms.remote.reserve),
        initiator: initiator(terms.funder).into(),
        commitment_type: CommitmentType::Anchors.into(),
        chan_status_flags: String::new(),
        private: !terms.public,
        chan_id: other.and_then(|it| it.scid).map_or(channel.id(), |scid| scid.0),
        close: Some(closes::account(channel, close, tip)),
        memo: channel.memo.clone(),
    }
}

pub fn closed(
    closes: &BTreeMap<ChannelKey, Close>,
    request: &ClosedChannelsRequest,
    config: &Config,
) -> ClosedChannelsResponse {
    let network: bitcoin::Network = config.network.bitcoin();
    let chain_hash = bitcoin::constants::genesis_block(network).block_hash().to_string();
    let wants_all = *request == ClosedChannelsRequest::default();
    let summarise = |closing: &Close| {
        let close_type = closure_type(closing.progress.kind.filter(|_| closing.is_resolved)?);
        let is_wanted = match close_type {
            ClosureType::CooperativeClose => request.cooperative,
            ClosureType::LocalForceClose => request.local_force,
            ClosureType::FundingCanceled => request.funding_canceled,
            ClosureType::BreachClose => request.breach,
            _ => request.remote_force,
        };
        (wants_all || is_wanted).then(|| ChannelCloseSummary {
            channel_point: closing.funding.to_string(),
            chan_id: closing.scid.map_or(0, |scid| scid.0),
            chain_hash: chain_hash.clone(),
            closing_tx_hash: closing
                .confirmed
                .map(|(txid, _)| txid.to_string())
                .unwrap_or_default(),
            remote_pubkey: closing.peer.to_string(),
            capacity: sat(closing.capacity),
            close_height: closing.confirmed.map_or(closing.since, |(_, height)| height).0,
            settled_balance: sat(closing.progress.recovered),
            close_type: close_type.into(),
            open_initiator: initiator(closing.funder).into(),
            reason: closes::reason(closing, closing.progress.kind),
        })
    };
    ClosedChannelsResponse { channels: closes.values().filter_map(summarise).collect() }
}

fn initiator(funder: Side) -> Initiator {
    match funder {
        Side::Local => Initiator::Local,
        Side::Remote => Initiator::Remote,
    }
}
