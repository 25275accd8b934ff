//! What an operator is told of each close, alike by the commands and the page.

use picket_chain::Close;
use picket_channel::Direction;
use picket_channel::Height;
use picket_onchain::CloseKind;

use crate::lnd::IN_DOUBT;
use crate::model::Channel;
use crate::proto::lnrpc::{CloseAccount, PendingChannel, PendingChannelsResponse};

/// The kind, the reason and the outlook of the close of `channel`.
pub fn account(channel: &Channel, close: Option<&Close>, tip: Height) -> CloseAccount {
    let confirmed = close.and_then(|close| close.progress.kind);
    let kind = confirmed.or(match channel.agreed_close {
        Some(_) => Some(CloseKind::Cooperative),
        None => channel.is_forced.then_some(CloseKind::LocalForce),
    });
    let progress = close.filter(|_| confirmed.is_some()).map(|close| &close.progress);
    let matures = progress.and_then(|it| it.matures);
    let returns = match (progress, kind) {
        (None, _) if channel.is_close_withheld => "not while its close is held back".into(),
        (None, Some(CloseKind::LocalForce)) => {
            let delay = channel.terms.local.delay;
            format!("{delay} blocks after its close confirms{}", for_htlcs(channel, delay))
        }
        (None, _) => format!("when its close confirms{}", for_htlcs(channel, 0)),
        (Some(it), _) if it.limbo.to_sat() > 0 => match matures.filter(|at| *at > tip) {
            Some(at) => format!("after block {}, in {}", at.0, blocks(at.0 - tip.0)),
            None => "when its sweep confirms".into(),
        },
        (_, Some(CloseKind::Unknown)) => "unknown".into(),
        (Some(it), _) if it.recovered.to_sat() > 0 => "returned".into(),
        _ => "nothing is due".into(),
    };
    CloseAccount {
        kind: kind.map_or("", kind_name).into(),
        reason: close.map(|close| reason(close, kind)).unwrap_or_default(),
        returns,
        matures: matures.map_or(0, |height| height.0),
        since: close.map_or(tip, |close| close.since).0,
    }
}

/// When the HTLCs that we have offered can return, if they are locked for this `delay` once they expire.
fn for_htlcs(channel: &Channel, delay: u16) -> String {
    let offered = channel.htlcs.iter().filter(|htlc| htlc.direction == Direction::Outgoing);
    let last = offered.map(|htlc| htlc.expiry.plus(delay.into()).0).max();
    last.map(|at| format!(", and its HTLCs after block {at} at the earliest")).unwrap_or_default()
}

fn blocks(count: u32) -> String {
    format!("{count} block{}", if count == 1 { "" } else { "s" })
}

fn kind_name(kind: CloseKind) -> &'static str {
    match kind {
        CloseKind::Cooperative => "cooperative_close",
        CloseKind::LocalForce => "local_force_close",
        CloseKind::RemoteForce => "remote_force_close",
        CloseKind::Breach => "breach_close",
        CloseKind::NeverFunded => "funding_canceled",
        CloseKind::Unknown => "unknown_close",
    }
}

/// Empty if the node gave one, and did not store it.
pub fn reason(close: &Close, kind: Option<CloseKind>) -> String {
    match kind {
        Some(CloseKind::Breach) => "the peer broadcast a revoked commitment",
        Some(CloseKind::Unknown) => {
            "a commitment or a splice that the store lacks spent its funding"
        }
        _ if !close.reason.is_empty() => &close.reason,
        Some(CloseKind::RemoteForce) => "the peer broadcast its commitment",
        Some(CloseKind::NeverFunded) => "its funding never confirmed",
        Some(CloseKind::Cooperative | CloseKind::LocalForce) | None => "",
    }
    .into()
}

/// One channel of `PendingChannels`.
pub struct Pending {
    pub stage: &'static str,
    pub channel: PendingChannel,
    pub limbo_sat: i64,
}

/// Those that are opening, and then the closes.
pub fn each_pending(all: PendingChannelsResponse) -> impl Iterator<Item = Pending> {
    let one = |stage, channel: Option<PendingChannel>, limbo_sat| Pending {
        stage,
        channel: channel.unwrap_or_default(),
        limbo_sat,
    };
    let waiting = all.waiting_close_channels.into_iter().map(move |it| {
        let stage = match &it.channel {
            _ if it.close_height > 0 => "sweeping",
            Some(channel) if channel.chan_status_flags == IN_DOUBT => "in-doubt",
            _ => "closing",
        };
        one(stage, it.channel, it.limbo_balance)
    });
    let forced = all.pending_force_closing_channels.into_iter();
    (all.pending_open_channels.into_iter().map(move |it| one("opening", it.channel, 0)))
        .chain(waiting)
        .chain(forced.map(move |it| one("sweeping", it.channel, it.limbo_balance)))
}
