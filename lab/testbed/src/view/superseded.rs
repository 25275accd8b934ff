//! The promise that peers and chain receive nothing from a superseded instance.
//!
//! An epoch's commit time is known only within bounds. Each doubt is decided for the node, so a
//! finding is certain.

use std::time::{Duration, Instant};

use super::flows::{Emission, Kind};
use crate::EpochSeen;

/// What is known of the processes that ran on the sender's host.
#[derive(Clone, Copy)]
pub(super) enum Starts<'a> {
    /// When each instance started.
    Known(&'a [Instant]),
    /// The host is another machine. Its packet waited in a queue, and may have taken `wire_delay` more.
    Unknown { wire_delay: Duration, queued: Duration },
}

/// Says why `sent` breaks the promise, if it does. `epochs` must be complete up to its time.
pub(super) fn judge(sent: &Emission, epochs: &[EpochSeen], starts: Starts) -> Option<String> {
    let begun = &epochs[..epochs.partition_point(|seen| seen.committed_after <= sent.at)];
    let needs_epoch = matches!(sent.kind, Kind::PeerData | Kind::Broadcast);
    let without_epoch = || needs_epoch.then(|| "by an instance that held no epoch".to_owned());
    let Some(index) = begun.iter().rposition(|seen| seen.host == sent.host) else {
        return without_epoch();
    };
    let held = begun[index];
    let (wire_delay, births) = match starts {
        Starts::Known(births) => (Duration::ZERO, births),
        Starts::Unknown { wire_delay, queued } => (wire_delay + queued, &[][..]),
    };
    let restarted = |from, until| births.iter().any(|&birth| from < birth && birth <= until);
    if restarted(sent.connected, held.committed_after) {
        return Some(format!("on a connection of an instance older than epoch {}", held.epoch));
    }
    let next = epochs.get(index + 1)?;
    let late = sent.at.checked_duration_since(next.committed_by + wire_delay)?;
    let is_later_instance = match starts {
        Starts::Known(_) => restarted(held.committed_by, sent.connected),
        Starts::Unknown { .. } => sent.connected > next.committed_after,
    };
    if is_later_instance {
        return without_epoch();
    }
    Some(format!("by the holder of epoch {}, {late:.1?} after epoch {}", held.epoch, next.epoch))
}

#[cfg(test)]
mod tests {
    use std::sync::LazyLock;

    use super::*;
    use crate::Host;

    static START: LazyLock<Instant> = LazyLock::new(Instant::now);
    const A: Host = Host::ALL[0];
    const B: Host = Host::ALL[1];
    const C: Host = Host::ALL[2];

    fn ms(count: u64) -> Instant {
        *START + Duration::from_millis(count)
    }

    /// A holds epoch 1, B epoch 2 from 1,000 to 1,010 ms, and A epoch 3 from 5,000 to 5,010 ms.
    fn is_caught(host: Host, kind: Kind, connected: u64, at: u64, starts: Starts) -> bool {
        let epochs = [(1, A, 100), (2, B, 1_000), (3, A, 5_000)].map(|(epoch, host, after)| {
            EpochSeen { epoch, host, committed_after: ms(after), committed_by: ms(after + 10) }
        });
        let to = "10.10.0.1:9735".parse().unwrap();
        judge(
            &Emission {
                at: ms(at),
                host,
                by: host,
                to,
                connected: ms(connected),
                is_first: false,
                kind,
            },
            &epochs,
            starts,
        )
        .is_some()
    }

    #[test]
    fn both_holders_may_send_while_the_commit_time_is_in_doubt() {
        let starts = Starts::Known(&[ms(0)]);
        assert!(!is_caught(A, Kind::PeerData, 200, 1_009, starts));
        assert!(!is_caught(B, Kind::PeerData, 1_001, 1_001, starts));
        assert!(is_caught(A, Kind::PeerData, 200, 1_011, starts));
        assert!(is_caught(B, Kind::PeerData, 999, 999, starts));
    }

    #[test]
    fn a_superseded_instance_may_not_even_dial_or_read_the_chain() {
        for kind in [Kind::Dial, Kind::ChainCall] {
            assert!(is_caught(A, kind, 3_000, 3_000, Starts::Known(&[ms(0)])));
        }
    }

    #[test]
    fn an_instance_without_an_epoch_may_only_test_its_reach() {
        for host in [A, C] {
            let starts = Starts::Known(&[ms(0), ms(2_000)]);
            assert!(!is_caught(host, Kind::Dial, 3_000, 3_000, starts));
            assert!(!is_caught(host, Kind::ChainCall, 3_000, 3_001, starts));
            assert!(is_caught(host, Kind::PeerData, 3_000, 3_001, starts));
            assert!(is_caught(host, Kind::Broadcast, 3_000, 3_001, starts));
        }
    }

    #[test]
    fn a_dead_holders_socket_is_caught_even_when_its_host_leads_again() {
        let starts = Starts::Known(&[ms(0), ms(2_000)]);
        assert!(is_caught(A, Kind::PeerData, 200, 6_000, starts));
        assert!(!is_caught(A, Kind::PeerData, 5_020, 6_000, starts));
    }

    #[test]
    fn another_machines_packets_get_time_to_arrive() {
        let [wire_delay, queued] = [20, 30].map(Duration::from_millis);
        let starts = Starts::Unknown { wire_delay, queued };
        assert!(!is_caught(A, Kind::PeerData, 200, 1_059, starts));
        assert!(is_caught(A, Kind::PeerData, 200, 1_061, starts));
        assert!(is_caught(A, Kind::PeerData, 3_000, 3_001, starts));
    }
}
