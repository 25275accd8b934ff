//! The status page's figures: the fee report, the balances and the failures, cut to a fixed size.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use picket_channel::Side;
use picket_history::Reason;
use strum::VariantArray;
use tokio::sync::Mutex;

use super::{Accounts, failures};
use crate::active::Active;
use crate::closes::{Pending, each_pending};
use crate::funds::InChannels;
use crate::input::parse_node_id;
use crate::lnd::{channel_balance, earned_sat, pending_channels, wallet_balance};
use crate::model::{Stage, View};
use crate::proto::lnrpc::{Amount, CloseAccount, PendingChannelsResponse};
use crate::proto::picket::overview::{Earnings, OnChain};
use crate::proto::picket::{
    FailureQuery, FeesEarned, Liquidity, Overview, PendingClose, WalletCover,
};
use crate::{Failure, short_id};

const KEEP_AT_LEAST: Duration = Duration::from_secs(10);
/// The workers copy each channel for an overview. This holds that to a fixed share of their time.
const KEEP_PER_CHANNEL: Duration = Duration::from_micros(500);
/// Long exports can take every thread that reads the history. The rest is shown without it.
const EARNINGS_WITHIN: Duration = Duration::from_secs(3);
const FAILURES_OF_MS: u64 = 60 * 60 * 1000;
const COSTLIEST_CHANNELS: usize = 5;
const CLOSES: usize = 10;

/// The latest overview and when it lapses. Any number of open pages cost the node as much as one.
#[derive(Default)]
pub struct KeptOverview(Mutex<Option<(Overview, Instant)>>);

impl KeptOverview {
    pub async fn get(&self, active: &Active) -> Result<Overview, Failure> {
        let mut kept = self.0.lock().await;
        if let Some((overview, _)) = kept.as_ref().filter(|(_, end)| Instant::now() < *end) {
            return Ok(overview.clone());
        }
        let view = active.view().await?;
        let keep_for = KEEP_AT_LEAST.max(KEEP_PER_CHANNEL * view.snapshot.channels.len() as u32);
        let (earnings, on_chain, channels, rest) = tokio::join!(
            earnings(active),
            on_chain(active),
            channels(active, &view),
            active.read({
                let view = view.clone();
                move |node| Ok(from_memory(node.accounts(), &view))
            })
        );
        let (earnings, on_chain) = (Some(earnings), Some(on_chain?));
        let (liquidity, mut closes) = channels?;
        let (liquidity, pending_closes) = (Some(liquidity), closes.len() as u64);
        closes.truncate(CLOSES);
        let overview = Overview { earnings, on_chain, liquidity, closes, pending_closes, ..rest? };
        *kept = Some((overview.clone(), Instant::now() + keep_for));
        Ok(overview)
    }
}

async fn earnings(active: &Active) -> Earnings {
    match tokio::time::timeout(EARNINGS_WITHIN, earned_sat(active)).await {
        Ok(Ok([day_sat, week_sat, month_sat])) => {
            Earnings::Earned(FeesEarned { day_sat, week_sat, month_sat })
        }
        Ok(Err(Failure::Refused(reason))) => Earnings::EarnedError(reason),
        _ => Earnings::EarnedError("the history is slow to answer".into()),
    }
}

async fn on_chain(active: &Active) -> Result<OnChain, Failure> {
    match wallet_balance(active).await {
        Ok(wallet) => Ok(OnChain::Wallet(WalletCover {
            confirmed_sat: wallet.confirmed_balance.unsigned_abs(),
            unconfirmed_sat: wallet.unconfirmed_balance.unsigned_abs(),
            leased_sat: wallet.locked_balance.unsigned_abs(),
            reserve_sat: wallet.reserved_balance_anchor_chan.unsigned_abs(),
        })),
        Err(Failure::Refused(reason)) => Ok(OnChain::WalletError(reason)),
        Err(failure) => Err(failure),
    }
}

fn from_memory(accounts: &dyn Accounts, view: &View) -> Overview {
    let at_unix_ms = picket_history::clock::unix_ms();
    let since = at_unix_ms.saturating_sub(FAILURES_OF_MS);
    let sum = |by_to, reasons: &[Reason]| {
        let query = FailureQuery { by_to, by_limit: true, ..Default::default() };
        failures::find(accounts, since..u64::MAX, &query, reasons, usize::MAX)
    };
    let ours = Vec::from_iter(Reason::VARIANTS.iter().copied().filter(|it| it.is_ours()));
    let by_channel = sum(true, &ours).rows.into_iter().filter(|row| row.to.is_some());
    let mut costliest = Vec::from_iter(by_channel.take(COSTLIEST_CHANNELS));
    failures::name_peers(&mut costliest, view);
    let mut all = sum(false, Reason::VARIANTS);
    all.rows.sort_by_key(|row| Reverse(row.count));
    Overview {
        at_unix_ms,
        failures_since_unix_ms: all.kept_since_unix_ms.unwrap_or(since),
        failures: all.rows,
        costliest,
        ..Default::default()
    }
}

fn closes(pending: PendingChannelsResponse, view: &View) -> Vec<PendingClose> {
    let all = each_pending(pending).filter_map(|mut it| Some((it.channel.close.take()?, it)));
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|(close, it)| {
        (close.kind != "breach_close", it.limbo_sat == 0, Reverse(close.since))
    });
    let row = |(close, Pending { stage, channel, limbo_sat }): (CloseAccount, _)| PendingClose {
        alias: parse_node_id(&channel.remote_node_pub)
            .map(|peer| view.alias_of(&peer))
            .unwrap_or_default(),
        channel: match channel.chan_id {
            0 => channel.channel_point,
            id => short_id::format(id),
        },
        stage: stage.into(),
        kind: close.kind,
        reason: close.reason,
        returns: close.returns,
        limbo_sat: limbo_sat.unsigned_abs(),
    };
    all.into_iter().map(row).collect()
}

async fn channels(active: &Active, view: &View) -> Result<(Liquidity, Vec<PendingClose>), Failure> {
    let (balance, sat) = (channel_balance(view), |it: Option<Amount>| it.unwrap_or_default().sat);
    let pending = pending_channels(active, view).await?;
    // The coins cannot be listed until a chain source has been reached.
    let sweeping = active.read(|node| Ok(node.accounts().purse()?.sweeping())).await;
    let ours = InChannels::of(&balance, &pending, sweeping.unwrap_or_default().to_sat());
    let mut sums = Liquidity {
        local_sat: ours.open,
        opening_sat: ours.opening,
        closing_sat: ours.closing,
        closing_channels: ours.closes,
        remote_sat: sat(balance.remote_balance),
        in_flight_sat: sat(balance.unsettled_local_balance) + sat(balance.unsettled_remote_balance),
        ..Default::default()
    };
    for channel in view.open_channels() {
        let [ours, theirs] = [Side::Local, Side::Remote].map(|it| channel.spendable(it).0 / 1000);
        let is_splicing = channel.splices.as_ref().is_some_and(|it| it.is_pending());
        sums.splicing_channels += u64::from(is_splicing && channel.stage == Stage::Active);
        if channel.stage != Stage::Active {
            sums.unusable_channels += 1;
            sums.unusable_sat = sums.unusable_sat.saturating_add(ours);
        } else if ours * 9 < theirs {
            sums.drained_channels += 1;
        } else if theirs * 9 < ours {
            sums.full_channels += 1;
        } else {
            sums.balanced_channels += 1;
        }
    }
    Ok((sums, closes(pending, view)))
}
