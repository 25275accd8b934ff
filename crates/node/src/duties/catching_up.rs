//! A host that returns needs the log for its member and for its instance, over one link. The member
//! goes first, and the instance reads from it.

use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_mesh::Client;
use tokio::time::{sleep, timeout};

use crate::instance::Instance;

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// The member is waited for through an election, but not once it is cut off or frozen.
const LULL: Duration = Duration::from_millis(500);
/// A member that never catches up must not cost the cluster a standby too.
const LONGEST_WAIT: Duration = Duration::from_secs(30);

pub fn start(instance: &Arc<Instance>, client: &Client) {
    instance.runtime.spawn(watch(instance.clone(), client.clone()));
}

async fn watch(instance: Arc<Instance>, client: Client) {
    let (config, mut fetch) = (&instance.config, Fetch::default());
    while instance.active.get().is_none() {
        let report = timeout(LULL, picket_store::report_of(config, &client, config.host)).await;
        let is_fetching = matches!(report, Ok(Ok(report)) if report.is_fetching());
        instance.member.spare_link(fetch.is_awaited(Instant::now(), is_fetching));
        sleep(LOOK_EVERY).await;
    }
}

/// When the member was first and last seen to be fetching.
#[derive(Default)]
struct Fetch(Option<(Instant, Instant)>);

impl Fetch {
    fn is_awaited(&mut self, now: Instant, is_fetching: bool) -> bool {
        self.0.take_if(|(_, last)| now - *last >= LULL);
        if is_fetching {
            self.0.get_or_insert((now, now)).1 = now;
        }
        self.0.is_some_and(|(first, _)| now - first < LONGEST_WAIT)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_member_is_awaited_through_a_lull_and_not_for_ever() {
        let looks_awaited = |is_fetching: fn(u32) -> bool| {
            let (start, mut fetch) = (Instant::now(), Fetch::default());
            (0..1_000).filter(|&n| fetch.is_awaited(start + LOOK_EVERY * n, is_fetching(n))).count()
        };
        assert_eq!(looks_awaited(|n| n <= 20 && n % 4 == 0), 25);
        assert_eq!(looks_awaited(|_| true), 300);
    }
}
