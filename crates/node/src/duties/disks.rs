//! Measures this host's disks, and asks the store's members what the other instances do not say.

use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_config::MemberId;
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
    for &arbiter in instance.config.cluster.arbiter_ids() {
        let index = instance.health.disks.add();
        instance.runtime.spawn(watch_member(instance.clone(), client.clone(), index, arbiter));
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
