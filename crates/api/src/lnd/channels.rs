//! Open channels and their balances.

use picket_channel::{Direction, Msat, Side, Terms};
use tonic::Status;

use super::{sat, whole_sat};
use crate::model::{self, Stage, View};
use crate::proto::lnrpc::*;

/// LND's status flag for a channel whose state may be old.
pub const IN_DOUBT: &str = "ChanStatusLocalDataLoss";
/// Its close by agreement has begun, and may be waiting for HTLCs. LND has no flag for that.
pub const CLOSING: &str = "ChanStatusShuttingDown";

/// BOLT 3, for a commitment with anchors.
const COMMITMENT_WEIGHT: i64 = 1124;
const HTLC_OUTPUT_WEIGHT: i64 = 172;
const ANCHORS_SAT: i64 = 2 * 330;

pub fn list(view: &View, request: &ListChannelsRequest) -> Result<ListChannelsResponse, Status> {
    if request.active_only && request.inactive_only || request.public_only && request.private_only {
        return Err(Status::invalid_argument("the request's filters exclude each other"));
    }
    let is_wanted = |channel: &&model::Channel| {
        let is_active = channel.stage == Stage::Active;
        let excluded = if is_active { request.inactive_only } else { request.active_only }
            || if channel.terms.public { request.private_only } else { request.public_only };
        !excluded && (request.peer.is_empty() || request.peer == channel.peer.0)
    };
    let channels = view.open_channels().filter(is_wanted).map(|open| describe(view, open));
    Ok(ListChannelsResponse { channels: channels.collect() })
}

/// Our alias of each open channel.
pub fn aliases(view: &View) -> ListAliasesResponse {
    let map = |it: &model::Channel| AliasMap { base_scid: it.id(), aliases: vec![it.alias.0] };
    ListAliasesResponse { alias_maps: view.open_channels().map(map).collect() }
}

pub fn describe(view: &View, channel: &model::Channel) -> Channel {
    let terms = &channel.terms;
    let flags = match channel.stage {
        Stage::InDoubt => IN_DOUBT,
        Stage::ShuttingDown => CLOSING,
        _ => "ChanStatusDefault",
    };
    Channel {
        active: channel.stage == Stage::Active,
        remote_pubkey: channel.peer.to_string(),
        channel_point: channel.funding.outpoint.to_string(),
        chan_id: channel.id(),
        capacity: sat(channel.funding.capacity),
        local_balance: whole_sat(channel.spendable(Side::Local)),
        remote_balance: whole_sat(channel.spendable(Side::Remote)),
        commit_fee: commit_fee(channel),
        commit_weight: commit_weight(channel),
        fee_per_kw: channel.balances.feerate.0.into(),
        unsettled_balance: whole_sat(channel.balances.pending),
        total_satoshis_sent: whole_sat(channel.counters.sent),
        total_satoshis_received: whole_sat(channel.counters.received),
        num_updates: channel.updates,
        pending_htlcs: channel.htlcs.iter().map(htlc).collect(),
        csv_delay: terms.local.delay.into(),
        private: !terms.public,
        initiator: terms.funder == Side::Local,
        chan_status_flags: flags.to_owned(),
        local_chan_reserve_sat: sat(terms.local.reserve),
        remote_chan_reserve_sat: sat(terms.remote.reserve),
        commitment_type: CommitmentType::Anchors.into(),
        lifetime: super::signed(channel.uptime.watched.as_secs()),
        uptime: super::signed(channel.uptime.connected.as_secs()),
        close_address: channel.close_address.clone().unwrap_or_default(),
        push_amount_sat: if channel.is_imported { 0 } else { terms.pushed.0 / 1000 },
        local_constraints: Some(constraints(terms, Side::Local)),
        remote_constraints: Some(constraints(terms, Side::Remote)),
        alias_scids: [channel.alias.0].into_iter().chain(channel.replaced_ids()).collect(),
        zero_conf: terms.is_zero_conf(),
        zero_conf_confirmed_scid: channel
            .scid
            .filter(|_| terms.is_zero_conf())
            .map_or(0, |it| it.0),
        peer_alias: view.alias_of(&channel.peer),
        memo: channel.memo.clone(),
        pending_splices: channel.splices.as_ref().map(|it| it.pending()).unwrap_or_default(),
    }
}

/// LND leaves the anchors out of the fee.
pub fn commit_fee(channel: &model::Channel) -> i64 {
    (sat(channel.balances.funder_cost) - ANCHORS_SAT).max(0)
}

pub fn commit_weight(channel: &model::Channel) -> i64 {
    let has_output =
        |htlc: &&model::Htlc| whole_sat(htlc.amount) >= sat(channel.terms.local.dust_limit);
    COMMITMENT_WEIGHT + HTLC_OUTPUT_WEIGHT * channel.htlcs.iter().filter(has_output).count() as i64
}

fn htlc(htlc: &model::Htlc) -> Htlc {
    Htlc {
        incoming: htlc.direction == Direction::Incoming,
        amount: whole_sat(htlc.amount),
        hash_lock: htlc.hash.0.to_vec(),
        expiration_height: htlc.expiry.0,
        htlc_index: htlc.id.0,
    }
}

/// What binds `side`. The limits on the HTLCs that it offers are the other side's to set.
fn constraints(terms: &Terms, side: Side) -> ChannelConstraints {
    let (party, other) = (terms.party(side), terms.party(side.other()));
    ChannelConstraints {
        csv_delay: party.delay.into(),
        chan_reserve_sat: party.reserve.to_sat(),
        dust_limit_sat: party.dust_limit.to_sat(),
        max_pending_amt_msat: other.max_in_flight.0,
        min_htlc_msat: other.htlc_minimum.0,
        max_accepted_htlcs: other.max_accepted_htlcs.into(),
    }
}

pub fn balance(view: &View) -> ChannelBalanceResponse {
    let open = |side| total(view.open_channels().map(|channel| channel.spendable(side)));
    let pending = |side| total(view.opening_channels().map(|channel| channel.spendable(side)));
    let unsettled = |direction| {
        let htlcs = view.open_channels().flat_map(|channel| &channel.htlcs);
        total(htlcs.filter(|htlc| htlc.direction == direction).map(|htlc| htlc.amount))
    };
    // The wallet has what a mined splice takes out. What one adds is pending, as an opening is.
    let (mut local, mut pending_local) = (open(Side::Local).msat, pending(Side::Local).msat);
    for splices in view.open_channels().filter_map(|channel| channel.splices.as_ref()) {
        let change_msat = splices.unsettled().to_sat() * 1000;
        local = local.saturating_add_signed(change_msat.min(0));
        pending_local = pending_local.saturating_add_signed(change_msat.max(0));
    }
    let [local, pending_local] =
        [local, pending_local].map(|msat| Amount { sat: msat / 1000, msat });
    ChannelBalanceResponse {
        balance: super::signed(local.sat),
        pending_open_balance: super::signed(pending_local.sat),
        local_balance: Some(local),
        remote_balance: Some(open(Side::Remote)),
        unsettled_local_balance: Some(unsettled(Direction::Incoming)),
        unsettled_remote_balance: Some(unsettled(Direction::Outgoing)),
        pending_open_local_balance: Some(pending_local),
        pending_open_remote_balance: Some(pending(Side::Remote)),
    }
}

/// An unconfirmed channel can claim any capacity, so the sum saturates.
fn total(amounts: impl Iterator<Item = Msat>) -> Amount {
    let msat = amounts.fold(0, |sum: u64, amount| sum.saturating_add(amount.0));
    Amount { sat: msat / 1000, msat }
}
