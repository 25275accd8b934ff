//! When a member defragments, and how a full store gets room again. No I/O.
//!
//! A member applies nothing while it defragments. So one goes at a time, never the leader, and only
//! while the other two can commit without it. A full store commits nothing anyway.

use picket_config::HostId;

use crate::{Report, Vitals};

/// Free pages are reused, so less than this is not worth a stall.
const TOLERATED_WASTE_BYTES: u64 = 256 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Chore {
    PassOnLeadership,
    Defragment,
    /// Drop every old revision, then defragment.
    Reclaim,
    /// Let the cluster write again.
    Disarm,
}

/// `others` is by host index, with `None` for this host and for one that does not answer.
pub fn choose(host: HostId, own: Vitals, others: &[Option<Report>; 3]) -> Option<Chore> {
    let healthy: Vec<(HostId, Vitals)> = host
        .others()
        .into_iter()
        .filter_map(|other| {
            let report = others[other.index()].as_ref().filter(|report| report.is_healthy())?;
            Some((other, report.vitals?))
        })
        .collect();
    if !own.has_leader() {
        return None;
    }
    if own.is_full {
        return if !has_room(own) {
            Some(Chore::Reclaim)
        } else {
            let ready = !healthy.is_empty() && healthy.iter().all(|&(_, other)| has_room(other));
            ready.then_some(Chore::Disarm)
        };
    }
    // Followers go first, so that leadership moves once.
    let turn = |host, vitals: Vitals| (vitals.is_leader, host);
    let first =
        !healthy.iter().any(|&(other, v)| is_bloated(v) && turn(other, v) < turn(host, own));
    let chore = if own.is_leader { Chore::PassOnLeadership } else { Chore::Defragment };
    (is_bloated(own) && healthy.len() == 2 && first).then_some(chore)
}

pub fn has_room(vitals: Vitals) -> bool {
    vitals.size_bytes < vitals.quota_bytes / 4 * 3
}

pub fn is_bloated(vitals: Vitals) -> bool {
    let tolerated = TOLERATED_WASTE_BYTES.min(vitals.quota_bytes / 2);
    vitals.size_bytes.saturating_sub(vitals.used_bytes) > tolerated.max(3 * vitals.used_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Phase;

    fn sized(size_mb: u64, used_mb: u64) -> Vitals {
        let [size_bytes, used_bytes, quota_bytes] = [size_mb, used_mb, 2048].map(|mb| mb << 20);
        Vitals { size_bytes, used_bytes, quota_bytes, leader_id: 1, ..Vitals::default() }
    }

    fn chores(cluster: [Option<Vitals>; 3]) -> [Option<Chore>; 3] {
        let reports = cluster.map(|vitals| {
            vitals.map(|_| Report { phase: Phase::Voting, vitals, ..Report::default() })
        });
        HostId::ALL.map(|host| choose(host, cluster[host.index()]?, &reports))
    }

    #[test]
    fn one_follower_defragments_at_a_time_and_the_leader_steps_down_first() {
        let (bloated, lean) = (Some(sized(900, 50)), Some(sized(200, 50)));
        let leader = Some(Vitals { is_leader: true, ..sized(900, 50) });
        assert_eq!(chores([leader, bloated, bloated]), [None, Some(Chore::Defragment), None]);
        assert_eq!(chores([leader, lean, lean]), [Some(Chore::PassOnLeadership), None, None]);
        assert_eq!(chores([lean, bloated, None]), [None; 3]);
    }

    #[test]
    fn a_full_store_is_disarmed_once_every_member_has_room() {
        let full = |size, used| Some(Vitals { is_full: true, ..sized(size, used) });
        assert_eq!(chores([full(2048, 2040); 3]), [Some(Chore::Reclaim); 3]);
        assert_eq!(
            chores([full(2048, 40), full(40, 40), None]),
            [Some(Chore::Reclaim), None, None]
        );
        assert_eq!(chores([full(40, 40), full(40, 40), None])[0], Some(Chore::Disarm));
    }
}
