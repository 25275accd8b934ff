//! What hosts with no quorum say of pending HTLCs.

use std::time::{Duration, Instant};

use picket_api::{Recollection, Unwatched};
use picket_channel::{Height, Msat};
use picket_log::Offline;

use crate::fixture::*;

const FORWARD: Unwatched = Unwatched {
    htlcs: 2,
    incoming: Msat(500_050_000),
    outgoing: Msat(500_000_000),
    deadline: Some(Height(530)),
    closing_channels: 0,
};

fn recalling(unwatched: Unwatched) -> Recollection {
    let as_of = Some(Instant::now());
    Recollection { unwatched, as_of, height_then: Some(Height(500)), height_now: Some(Height(504)) }
}

/// The status and the metrics.
fn shown(cluster: &Cluster, recollection: Option<Recollection>) -> String {
    let mut world = cluster.world.lock();
    (world.offline, world.health.recollection) = (Some(Offline::NoQuorum), recollection);
    drop(world);
    cluster.picket("status").unwrap_err() + &cluster.get(1, "/metrics").1
}

#[test]
fn the_deadline_is_counted_from_the_chain_or_else_from_the_age_and_amounts_need_a_token() {
    let cluster = Cluster::start(&[]);
    let said = shown(&cluster, Some(recalling(FORWARD)));
    for part in
        ["Last known to host-2", "500000 sat out", "530, 26 from now", "known_blocks_left 26.0"]
    {
        assert!(said.contains(part), "{part}: {said}");
    }
    let public = cluster.get(1, "/status.json").1;
    assert!(public.contains("\"deadline\":530") && !public.contains("500000"), "{public}");

    let as_of = Some(Instant::now() - Duration::from_secs(1_900));
    // A source that was cut off with the host still answers, with the height that it had.
    for height_now in [None, Some(Height(100)), Some(Height(500)), Some(Height(501))] {
        let said = shown(&cluster, Some(Recollection { as_of, height_now, ..recalling(FORWARD) }));
        assert!(said.contains(", 31m") && said.contains("known_blocks_left 27.0"), "{said}");
        assert!(said.contains("530. No chain source") && !said.contains(", 27"), "{said}");
    }
}

#[test]
fn only_a_state_of_known_age_says_that_nothing_was_pending() {
    let (cluster, idle) = (Cluster::start(&[]), recalling(Unwatched::default()));
    let said = shown(&cluster, Some(idle));
    assert!(said.contains("no HTLC was pending") && said.contains("known_htlcs 0.0"), "{said}");
    for recollection in [None, Some(Recollection { as_of: None, ..idle })] {
        let said = shown(&cluster, recollection);
        assert!(said.contains("cannot tell what is pending") && said.contains("quorum_lost 1.0"));
        for claim in ["no HTLC", "known_htlcs", "known_blocks_left"] {
            assert!(!said.contains(claim), "{claim}: {said}");
        }
    }
    let said = shown(&cluster, Some(Recollection { as_of: None, ..recalling(FORWARD) }));
    assert!(said.contains("of unknown age: 2 HTLCs") && said.contains("age_seconds inf"), "{said}");
}
