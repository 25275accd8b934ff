//! Measures this host's disks, and asks the store's members what the other instances do not say.

use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_config::{MemberId, Members};
use picket_mesh::Client;
use tokio::time::sleep;

use crate::health::{Disks, Space};
use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_secs(1);
/// A member's restart takes less, and fails no forward.
const AWAY_AFTER: Duration = Duration::from_secs(10);

pub fn start(instance: &Arc<Instance>, client: &Client) {
    instance.spawn("disk", |instance| {
        loop {
            instance.health.disks.note(Disks::OWN, Space::measure(&instance.config));
            std::thread::sleep(LOOK_EVERY);
        }
    });
    let own = instance.config.host;
    for (index, host) in own.others().into_iter().chain([own]).enumerate() {
        instance.runtime.spawn(watch_member(instance.clone(), client.clone(), index, host.into()));
    }
    instance.runtime.spawn(watch_arbiters(instance.clone(), client.clone()));
}

async fn watch_arbiters(instance: Arc<Instance>, client: Client) {
    let (machines, disks) = (instance.config.cluster.machines(), &instance.health.disks);
    loop {
        machines.until(|it| it.members() == Members::FIVE).await;
        let [fourth, fifth] = MemberId::ARBITERS
            .map(|id| watch_member(instance.clone(), client.clone(), disks.add(), id));
        tokio::select! {
            () = machines.until(|it| it.members() == Members::THREE) => {}
            _ = async { tokio::join!(fourth, fifth) } => {}
        }
        disks.remove_arbiters();
    }
}

async fn watch_member(instance: Arc<Instance>, client: Client, index: usize, host: MemberId) {
    let (config, disks) = (&instance.config, &instance.health.disks);
    let mut last_present = Instant::now();
    loop {
        sleep(LOOK_EVERY).await;
        // A member goes on writing to its disk while the instance beside it is stopped.
        if index != Disks::OWN && disks.age(index).is_none_or(|age| age > 2 * LOOK_EVERY) {
            let disk = picket_store::space_of(config, &client, host).await.ok();
            disks.note(index, disk.map(|disk| Space::of(disk, config.store.quota_mb << 20)));
        }
        // It makes no difference while every disk has room.
        let report = || picket_store::report_of(config, &client, host);
        if disks.short_hosts() == 0 || report().await.is_ok_and(|report| report.is_healthy()) {
            last_present = Instant::now();
        }
        disks.set_away(index, last_present.elapsed() >= AWAY_AFTER);
    }
}
