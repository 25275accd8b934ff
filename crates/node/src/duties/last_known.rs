//! While a host reaches no quorum, this notes what its memory holds to be pending.
//!
//! That is only shown to the operator. With a quorum it looks at no channel.

use std::sync::{Arc, mpsc};
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_api::Recollection;
use picket_log::{Offline, Role};
use picket_router::Shard;

use crate::active::Active;
use crate::instance::Instance;
use crate::replica::{Replica, Visits};
use crate::unwatched;

const TICK: Duration = Duration::from_millis(250);
const STANDBY_ANSWERS_WITHIN: Duration = Duration::from_secs(1);

pub fn keep(instance: &Arc<Instance>, visits: &Visits) {
    let (mut current_at, mut looked_at) = (None, None);
    let recollection = &instance.health.recollection;
    loop {
        sleep(TICK);
        let status = instance.member.status();
        if status.offline != Some(Offline::NoQuorum) {
            if status.role == Role::Active || status.is_hot() && !status.misses_holder {
                current_at = Some(Instant::now());
            }
            (*recollection.lock(), looked_at) = (None, None);
            continue;
        }
        let place = Some((status.head, status.lag_batches));
        if status.role != Role::Loading && looked_at != place {
            let found = match instance.active.get() {
                Some(active) => Some(ask_workers(instance, active, current_at)),
                // A standby that lags cannot say of when its state is.
                None => ask_replica(visits, current_at.filter(|_| status.lag_batches == 0)),
            };
            if found.is_some() {
                (*recollection.lock(), looked_at) = (found, place);
            }
        }
        // A parked active asks no chain source, since that would pass its gate.
        let own = instance.health.source_height.lock().filter(|_| instance.active.get().is_none());
        let height_now = instance.health.others_heights.lock().iter().copied().fold(own, Ord::max);
        recollection.lock().iter_mut().for_each(|it| it.height_now = height_now);
    }
}

fn ask_replica(visits: &Visits, current_at: Option<Instant>) -> Option<Recollection> {
    let (reply, answer) = mpsc::channel();
    visits.lock().push(Box::new(move |replica: &Replica| {
        _ = reply.send(Recollection {
            unwatched: unwatched::count(replica.router.links(), replica.router.own()),
            // What was loaded since then may have come from an old disk.
            as_of: current_at.filter(|at| *at > replica.since),
            height_then: replica.chain.tip().map(|(height, _)| height),
            height_now: None,
        });
    }));
    answer.recv_timeout(STANDBY_ANSWERS_WITHIN).ok()
}

fn ask_workers(instance: &Instance, active: &Active, as_of: Option<Instant>) -> Recollection {
    let count = |shard: &mut Shard| unwatched::count(shard.state().links(), shard.state().own());
    let counts = instance.runtime.block_on(active.workers.ask_each(count));
    Recollection {
        unwatched: counts.into_iter().fold(Default::default(), unwatched::add),
        as_of,
        height_then: active.chain.with_state(|chain| chain.tip()).map(|(height, _)| height),
        height_now: None,
    }
}
