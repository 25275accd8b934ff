//! Counts the node's funds for its ceiling.

use std::sync::Arc;
use std::thread::sleep;
use std::time::Duration;

use picket_router::Funds;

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
    let in_channels = active.workers.ask_each(|shard| shard.funds()).await;
    let on_chain = active.chain.with_state(|chain| {
        let wallet = chain.balance();
        wallet.confirmed + wallet.unconfirmed + chain.limbo()
    });
    let on_chain = Funds { owned: on_chain.into(), ..Funds::default() };
    in_channels.into_iter().fold(on_chain, |all, part| all + part)
}
