//! Listens to the other hosts' wall clocks, which outvote this one's when it is wrong.

use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_history::clock;

use crate::instance::Instance;

const ASK_EVERY: Duration = Duration::from_secs(1);

pub fn start(instance: &Arc<Instance>) {
    for other in 0..2 {
        instance.runtime.spawn(listen(instance.clone(), other));
    }
}

async fn listen(instance: Arc<Instance>, other: usize) {
    let mut was_outvoted = false;
    loop {
        let asked = Instant::now();
        let answer = instance.hosts.ask(other, "/clock").await;
        // An answer that waited while this process was paused is out of date.
        if let Some(unix_ms) = answer.filter(|_| asked.elapsed() < ASK_EVERY / 2) {
            clock::hear(other, unix_ms);
        }
        let wrong_by_s = clock::unix_ms().abs_diff(clock::own_unix_ms()) / 1000;
        if other == 0 && !std::mem::replace(&mut was_outvoted, wrong_by_s > 0) && was_outvoted {
            tracing::warn!(wrong_by_s, "this host's clock differs from both others; using theirs");
        }
        tokio::time::sleep(if answer.is_some() { ASK_EVERY } else { ASK_EVERY / 4 }).await;
    }
}
