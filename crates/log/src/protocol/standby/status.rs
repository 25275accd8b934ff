//! What a standby says about itself.

use std::time::Duration;

use super::Standby;
use crate::protocol::{CallId, Remembered};
use crate::{Offline, Report, Role, Status, Takeovers, Time};

/// How long no write is seen to commit before the quorum counts as lost.
const QUORUM_PATIENCE: Duration = Duration::from_secs(2);

impl Standby {
    /// What the host's disk should hold.
    pub fn remembered(&self) -> Remembered {
        self.remembered.clone()
    }

    /// The takeovers that the store keeps.
    pub fn takeovers(&self) -> Takeovers {
        self.tail.description.takeovers.clone()
    }

    /// This instance's view of the cluster.
    pub fn status(&self, now: Time) -> Status {
        let is_recent = |time| now.since(time) < QUORUM_PATIENCE;
        let quorum = self.quorum_seen.is_some_and(is_recent);
        // A process that has only just asked does not know yet.
        let lacks_quorum = !quorum && !self.started.is_none_or(is_recent);
        let full = self.found_full.then_some(Offline::StoreFull);
        let obstacle = self.swap.as_ref().map_or(full, |swap| swap.write.obstacle.clone());
        let offline = (self.halt().map(|halt| Offline::Halted(halt.reason.clone())))
            .or_else(|| self.objection())
            .or_else(|| self.tail.damage.clone().map(Offline::Damaged))
            .or(obstacle)
            .or(lacks_quorum.then_some(Offline::NoQuorum))
            .or((self.is_stopped() && self.is_current()).then_some(Offline::Stopped));
        let committed = self.newest.as_ref().map_or(0, |head| head.sequence.0);
        Status {
            role: if self.tail.has_loaded() { Role::Standby } else { Role::Loading },
            head: self.newest.clone(),
            lag_batches: committed.saturating_sub(self.tail.sequence().0),
            quorum,
            misses_holder: self.doubting_since.is_some(),
            has_probed: self.probes.confirm_head_after(CallId::default()),
            offline,
            mark: self.remembered.mark,
            eligible: self.eligible,
            counters: Default::default(),
        }
    }

    /// What to tell other hosts, given this instance's [`status`](Self::status).
    pub fn report(&self, status: &Status) -> Report {
        Report {
            host: self.config.host.clone(),
            mark: self.remembered.mark,
            unchecked_mark: self.remembered.unchecked_mark,
            halt: self.remembered.halt.clone(),
            ready: self.eligible && status.is_hot(),
            witness: self.is_witness(),
            saw_one_write: self.is_witness() && self.further_writes == 0,
            later_writes: self.further_writes.saturating_sub(1),
        }
    }
}
