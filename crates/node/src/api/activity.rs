//! The counters and alerts that `status`, the metrics and the page show.

use std::cmp::Reverse;
use std::collections::BTreeMap;

use bitcoin::Txid;
use picket_api::model::Stage;
use picket_api::proto::picket::{Activity, HeldUp, Refusals};
use picket_channel::{ChannelKey, Height, Msat};
use picket_onchain::Standing;
use picket_router::{Losses, NoRoom, Shard, Tool, own};
use picket_transport::floating::Floating;

use super::snapshot::stage;
use crate::active::Active;
use crate::duties::funds::awaited_funding;
use crate::instance::Instance;

/// With every host present, the log carries a sealed segment for a few seconds at most. In a small
/// store the alert must come before they stop forwards, at a quarter of the quota.
fn many_unsaved_segments(quota_mb: u64) -> usize {
    (quota_mb / 8).clamp(3, 8) as usize
}

pub async fn measure(instance: &Instance, active: &Active) -> Activity {
    let mut totals = (Activity::default(), 0, 0);
    for shard in active.workers.shards() {
        let add_shard = move |shard: &mut Shard| {
            let blocked = totals.1 + shard.blocked_closes().count();
            (add(totals.0, shard), blocked, totals.2 + shard.unfunded_forwards())
        };
        totals = active.workers.ask(shard, add_shard).await;
    }
    let (mut activity, blocked, unfunded) = totals;
    for (others, awaited) in active.workers.ask_each(count_channels).await {
        let funded = active.chain.with_state(|chain| {
            awaited.iter().filter(|(key, txid)| !chain.lacks_funding(*key, *txid)).count()
        });
        activity.channels += (others + funded) as u64;
    }

    let tip = Height(activity.block_height as u32);
    let closes = active.chain.with_state(|it| super::closes::count(it.closes().values(), tip));
    activity.closes = Some(closes);

    let (choices, used) = (instance.shared.choices(), instance.shared.guard.used(tip));
    let percent = |limit_sat: u64| (used.0 / 10).div_ceil(limit_sat.max(1)).min(100);
    activity.spending_used_percent = choices.spending.as_ref().map(|it| percent(it.limit_sat));
    activity.spending_requests = choices.requests.all().len() as u64;

    activity.takeover_cost.get_or_insert_default().ended_after_ms =
        instance.health.inherited_ended_after_ms.lock().clone();
    activity.refusals = refusals(active).await;
    activity.held_up = held_up(active).await;
    activity.towers = crate::duties::towers::standing(instance, activity.block_height);
    let unknown = active.workers.ask(own::HOME, |shard| shard.unknown_outcomes().len()).await;

    let inherited = active.floating.as_ref().map(Floating::inherited).unwrap_or_default();
    (activity.sessions_resumed, activity.sessions_reset) = (inherited.resumed, inherited.reset);

    let (wallet, needs) = (active.chain.with_state(|chain| chain.balance()), active.chain.needs());
    let (starved, overdue) = (wallet.starved_claims as usize, needs.overdue_claims as usize);
    activity.wallet_shortfall_sat =
        needs.reserve.unwrap_or_default().to_sat().saturating_sub(needs.funds.to_sat());
    let unsaved = instance.history.state.lock().as_ref().map_or(0, |all| all.unsaved_segments());
    let stuck = active.workers.ask_each(|shard| shard.stuck_splices()).await;
    let strays = *instance.health.strays.lock();
    let alerts = [
        (
            blocked,
            1,
            "channels in doubt have an HTLC near or past its deadline; see `picket channels`",
        ),
        (
            needs.withheld_closes as usize,
            1,
            "force closes are held back, since their channels are in doubt; the log names them",
        ),
        (
            stuck.into_iter().sum(),
            1,
            "splices lack their peer's signature, or are late; see `picket channels --splices`",
        ),
        (unknown, 1, "payments have an outcome that the node cannot know; the log names them"),
        (
            active.workers.directory.count_fundings(Standing::is_missing),
            1,
            "channels carry nothing, since their funding is late or has left the chain; the log \
             names them",
        ),
        (
            active.chain.with_state(|chain| chain.taken_back()),
            1,
            "zero-conf fundings have been taken back; stop trusting the peers of those channels",
        ),
        (
            active.workers.directory.count_fundings(|it| it == Standing::Moved),
            1,
            "channels cannot be announced, since a reorganisation moved their funding; the log \
             names them",
        ),
        (
            strays.open,
            1,
            "funded channels are in `channels.json` and not in the store; the log names them",
        ),
        (
            strays.unswept.to_sat() as usize,
            1,
            "sat of channels that the store lacks have yet to be swept",
        ),
        (starved, 1, "on-chain claims need a coin for fees; pay one to `picket wallet address`"),
        (
            activity.wallet_shortfall_sat as usize,
            1,
            "sat are missing from the fee reserve; pay them to `picket wallet address`",
        ),
        (
            unfunded,
            1,
            "forwards have lately failed because the wallet could not pay to claim them on chain; \
             deposit to `picket wallet address`",
        ),
        (
            instance.health.disks.short_hosts(),
            1,
            "machines are short of disk space under `data_dir`; with most, new forwards fail",
        ),
        (
            needs.unfounded_estimate.map_or(0, |rate| rate.to_sat_per_vb_floor() as usize),
            1,
            "sat/vB is one chain source's estimate, and nothing bears it out; compare \
             `estimatesmartfee` on each `[[chain]]`",
        ),
        (overdue, 1, "on-chain claims are past their deadline; the log has bitcoind's refusals"),
        (
            needs.refused as usize,
            1,
            "transactions are refused by every chain source; `picket transactions` lists the \
             wallet's, and the log has bitcoind's reasons",
        ),
        (
            unsaved,
            many_unsaved_segments(instance.config.store.quota_mb),
            "history segments wait in the store for a missing host",
        ),
    ];
    let raised = alerts.into_iter().filter(|(count, threshold, _)| count >= threshold);
    activity.alerts = raised.map(|(count, _, text)| format!("{count} {text}")).collect();
    activity.alerts.extend(active.workers.ask(0, missing_tools).await);
    activity.alerts.extend(crate::importing::Importer::new(instance).alert());
    activity.alerts.extend(match instance.shared.ceiling.check(Msat::ZERO) {
        // Alerts are shown without a token.
        Err(NoRoom::Past(..)) => {
            Some("the node's funds are past `funds.ceiling_sat`, so it takes no channel".into())
        }
        Err(reason @ (NoRoom::NoCopy | NoRoom::Risk(_))) => Some(reason.to_string()),
        Ok(()) | Err(NoRoom::Uncounted) => None,
    });
    activity
}

fn missing_tools(shard: &mut Shard) -> Vec<String> {
    let alerts = [
        (
            Tool::Interceptor,
            "the interceptor is missing, so every forward waits and then fails; connect it, or run \
             `picket release interceptor`",
        ),
        (
            Tool::Acceptor,
            "the channel acceptor is missing, so offered channels are refused; connect it, or run \
             `picket release acceptor`",
        ),
    ];
    alerts.into_iter().filter(|(tool, _)| shard.misses(*tool)).map(|it| it.1.into()).collect()
}

/// What each limit has refused, with the most fees first.
async fn refusals(active: &Active) -> Vec<Refusals> {
    let mut totals = BTreeMap::<_, (Losses, bool)>::new();
    let each = active.workers.ask_each(|shard| Vec::from_iter(shard.losses())).await;
    for (limit, losses, is_recent) in each.concat() {
        let total = totals.entry(limit).or_default();
        total.0.add(losses);
        total.1 |= is_recent;
    }
    let mut all = Vec::from_iter(
        totals.into_iter().map(|(limit, (losses, recent))| Refusals::new(limit, losses, recent)),
    );
    all.sort_by_key(|it| Reverse((it.fee_msat, it.forwards)));
    all
}

async fn held_up(active: &Active) -> Vec<HeldUp> {
    let mut totals = BTreeMap::<_, picket_router::Delays>::new();
    let each = active.workers.ask_each(|shard| Vec::from_iter(shard.delays())).await;
    for (limit, delays) in each.concat() {
        totals.entry(limit).or_default().add(delays);
    }
    totals.into_iter().map(|(limit, delays)| HeldUp::new(limit, delays)).collect()
}

/// The channels that are not closed: how many surely count, and those that await our funding.
fn count_channels(shard: &mut Shard) -> (usize, Vec<(ChannelKey, Txid)>) {
    let open = || shard.state().links().map(|link| &link.channel).filter(|it| !it.is_closed());
    let awaited = open()
        .filter_map(|it| Some((it.key(), awaited_funding(it.terms(), it.funding(), it.scid())?)));
    let awaited = Vec::from_iter(awaited);
    (open().count() - awaited.len(), awaited)
}

fn add(mut total: Activity, shard: &Shard) -> Activity {
    for link in shard.state().links() {
        total.active_channels += u64::from(stage(shard, link) == Stage::Active);
        total.pending_htlcs +=
            (link.channel.incoming().len() + link.channel.outgoing().len()) as u64;
    }
    let stats = shard.stats();
    total.connected_peers += shard.connected_peers().count() as u64;
    total.waiting_forwards += shard.waiting_forwards() as u64;
    total.offered += stats.offered;
    total.waited_us += stats.waited.as_micros() as u64;
    total.settled += stats.settled;
    total.failed_downstream += stats.failed_downstream;
    total.failed_here += stats.failed_here;
    let cost = total.takeover_cost.get_or_insert_default();
    cost.payments += stats.inherited;
    cost.failed += stats.inherited_failed;
    (total.block_height, total.chain_healthy) =
        (shard.chain().height.0.into(), shard.chain().is_fresh);
    total
}

#[cfg(test)]
mod tests {
    #[test]
    fn history_that_waits_raises_its_alert_before_it_fills_a_quarter_of_any_store() {
        for quota_mb in 16..=2_048 {
            let many = super::many_unsaved_segments(quota_mb) as u64;
            assert!(many < quota_mb / 4, "{many} segments in {quota_mb} MB");
        }
    }
}
