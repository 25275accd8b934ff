//! Listens to the other machines' wall clocks, which outvote this one's when it is wrong.

use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_config::{HostId, MemberId};
use picket_history::clock;
use picket_mesh::Client;

use crate::instance::Instance;

const ASK_EVERY: Duration = Duration::from_secs(1);

pub fn start(instance: &Arc<Instance>, client: &Client) {
    let hosts = instance.config.host.others().map(MemberId::from);
    for (other, &id) in hosts.iter().chain(&MemberId::ARBITERS).enumerate() {
        instance.runtime.spawn(listen(instance.clone(), client.clone(), other, id));
    }
}

async fn listen(instance: Arc<Instance>, client: Client, other: usize, id: MemberId) {
    let mut was_outvoted = false;
    let machines = instance.config.cluster.machines();
    loop {
        if !machines.members().contains(id) {
            clock::forget(other);
            machines.until(|it| it.members().contains(id)).await;
        }
        let mut asked = Instant::now();
        let mut answer = match HostId::of(id) {
            Some(_) => instance.hosts.ask(other, "/clock").await,
            None => None,
        };
        // A machine that is gone keeps its last vote. Whatever commits needs another member, so
        // this keeps one of the votes current.
        if answer.is_none() {
            asked = Instant::now();
            answer = picket_store::clock_of(&instance.config, &client, id).await.ok();
        }
        // An answer that waited while this process was paused is out of date.
        if let Some(unix_ms) = answer.filter(|_| asked.elapsed() < ASK_EVERY / 2) {
            clock::hear(other, unix_ms);
        }
        let wrong_by_s = clock::unix_ms().abs_diff(clock::own_unix_ms()) / 1000;
        if other == 0 && !std::mem::replace(&mut was_outvoted, wrong_by_s > 0) && was_outvoted {
            tracing::warn!(wrong_by_s, "this host's clock differs from the others'; using theirs");
        }
        tokio::time::sleep(if answer.is_some() { ASK_EVERY } else { ASK_EVERY / 4 }).await;
    }
}
