//! Nothing from an earlier process counts, even at a member that has not heard of the restart.
//!
//! With five members, one may take its [floor](crate::recovery) from three others. The fourth may be
//! a leader or a candidate that still holds an acknowledgement or a vote of the process before. To make
//! a quorum of that, it needs one of the three. So each frame names the process of every member that
//! its sender last met, and two members count together only if each names the other's.
//!
//! Three members whose roster has never changed do without this: both others have greeted a process that asks them.

use picket_kv::{MemberId, PerMember};
use picket_sabotage::sabotaged;
use serde::{Deserialize, Serialize};

/// The [incarnation](crate::Settings::incarnation) of one process, and of the last that it has met of
/// each other member. The default is that of every such member, and conflicts with no other.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct CrashVector(PerMember<Option<u64>>);

impl CrashVector {
    /// Notes a frame of `id`'s process `incarnation`, and returns whether that process is a new one.
    ///
    /// A greeting may come from a process that died before the last one met, so it counts for nothing.
    pub fn meet(&mut self, id: MemberId, incarnation: Option<u64>, is_greeting: bool) -> bool {
        (!is_greeting || sabotaged("greeting_is_meeting"))
            && std::mem::replace(&mut self.0[id.index()], incarnation) != incarnation
    }

    /// The process of `id` that it names.
    pub fn of(&self, id: MemberId) -> Option<u64> {
        self.0[id.index()]
    }

    /// Whether two members, each with its vector, have met each other's process and no later one.
    pub fn agree((one, ones): (MemberId, &Self), (other, others): (MemberId, &Self)) -> bool {
        [one, other].into_iter().all(|id| ones.of(id) == others.of(id))
    }

    /// Whether `supporter`'s vote or acknowledgement voids one that `earlier` gave.
    pub fn voids(supporter: (MemberId, &Self), earlier: (MemberId, &Self), is_vote: bool) -> bool {
        let is_unmet = supporter.1.of(earlier.0).and(earlier.1.of(supporter.0)).is_none();
        let is_overlooked = is_unmet && sabotaged("unmet_process_counts")
            || if is_vote { sabotaged("old_vote_counts") } else { sabotaged("old_ack_counts") };
        !Self::agree(supporter, earlier) && !is_overlooked
    }
}
