//! Counts the node's funds for its ceiling.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use bitcoin::{SignedAmount, Txid};
use picket_channel::{ChannelKey, Funding, Msat, ShortChannelId, Side, Terms};
use picket_router::{Funds, Shard};

use crate::active::Active;
use crate::instance::Instance;

const COUNT_EVERY: Duration = Duration::from_secs(1);

pub fn keep(instance: &Arc<Instance>) {
    let active = instance.active.wait();
    loop {
        instance.shared.ceiling.recount(|| instance.runtime.block_on(count(active)));
        sleep(COUNT_EVERY);
    }
}

async fn count(active: &Active) -> Funds {
    let each =
        active.workers.ask_each(|shard| (shard.funds(), awaited(shard), spliced(shard))).await;
    active.chain.with_state(|chain| {
        let on_chain = Funds { owned: chain.funds().into(), ..Funds::default() };
        each.into_iter().fold(on_chain, |all, (mut part, awaited, spliced)| {
            // The wallet follows a splice from its block, and the channel only once it is locked.
            let ahead = spliced.into_iter().map(|(key, in_force)| chain.spliced(key).1 - in_force);
            part.owned = Msat(
                part.owned.0.saturating_add_signed(1000 * ahead.sum::<SignedAmount>().to_sat()),
            );
            // The wallet has the coins of a funding that was given up.
            let void =
                awaited.into_iter().filter(|(key, txid, _)| chain.lacks_funding(*key, *txid));
            part.owned = part.owned.saturating_sub(void.map(|(_, _, worth)| worth).sum());
            all + part
        })
    })
}

/// The open channels that are being spliced, with what earlier splices have added to each.
fn spliced(shard: &Shard) -> Vec<(ChannelKey, SignedAmount)> {
    let open = shard.state().links().map(|link| &link.channel).filter(|it| !it.is_closed());
    open.filter(|it| it.is_splicing()).map(|it| (it.key(), it.spliced())).collect()
}

/// The open channels that await a funding of ours, with what each is worth.
fn awaited(shard: &Shard) -> Vec<(ChannelKey, Txid, Msat)> {
    let open = shard.state().links().map(|link| &link.channel).filter(|it| !it.is_closed());
    open.filter_map(|it| {
        Some((it.key(), awaited_funding(it.terms(), it.funding(), it.scid())?, it.worth()))
    })
    .collect()
}

/// The channel's funding, if that is the wallet's to make and has not confirmed. While the chain
/// service lacks it, the channel is in no list and no count.
pub fn awaited_funding(
    terms: &Terms,
    funding: &Funding,
    scid: Option<ShortChannelId>,
) -> Option<Txid> {
    (terms.funder == Side::Local && scid.is_none()).then_some(funding.outpoint.txid)
}
