//! While commits are slow or the active is parked, the hosts time a transfer over each link between them. A round trip
//! cannot show a link that is too thin, since a short queue drops packets and delays none.

use std::sync::Arc;
use std::time::{Duration, Instant};

use picket_log::{GateState, Time};
use picket_succession::LinkTrial;

use crate::instance::Instance;

/// It takes half a second at 4 Mbit/s.
pub static BALLAST: [u8; 1 << 18] = [0; _];
const GIVEN_UP_AFTER: Duration = Duration::from_secs(1);
const LOOK_EVERY: Duration = Duration::from_millis(100);
/// A single late renewal calls for no trial.
const PARKED_LOOKS: u32 = 3;
const TRIALS_APART: Duration = Duration::from_secs(2);

/// How many milliseconds the ballast takes to come from each other host.
pub async fn time_ballast(instance: &Instance) -> [u32; 2] {
    let time = async |other| {
        let began = Instant::now();
        let ballast = instance.hosts.get(other, "/ballast", GIVEN_UP_AFTER).await;
        ballast.map_or(GIVEN_UP_AFTER, |_| began.elapsed()).as_millis() as u32
    };
    tokio::join!(time(0), time(1)).into()
}

pub(super) async fn keep(instance: Arc<Instance>) {
    let (gate, mut parked_looks) = (instance.active.wait().journal.log.gate(), 0);
    loop {
        tokio::time::sleep(LOOK_EVERY).await;
        parked_looks = if gate.state() == GateState::Open { 0 } else { parked_looks + 1 };
        if parked_looks < PARKED_LOOKS && !instance.health.reach.lock().own().has_slow_commits() {
            continue;
        }
        // One may have met a hiccup.
        if let Some(first) = trial(&instance).await.filter(LinkTrial::blames_active)
            && let Some(second) = trial(&instance).await
        {
            tracing::info!(?first, ?second, "timed the links between the hosts");
            *instance.health.link_trial.lock() = Some((Time::now(), second));
        }
        tokio::time::sleep(TRIALS_APART).await;
    }
}

async fn trial(instance: &Instance) -> Option<LinkTrial> {
    let ask = |other| instance.hosts.ask_patiently(other, "/link-trial");
    let (own, next, last) = tokio::join!(time_ballast(instance), ask(0), ask(1));
    Some(LinkTrial::of([own, next.ok()?, last.ok()?]))
}
