//! How quickly each member could commit with those that it hears. None of this bears on safety.
//!
//! An answer is no progress: heartbeats and pre-votes need no disk, and no link between those that answer.

use picket_kv::{MemberId, Members, Phase, Voters};

use super::Member;
use crate::CrashVector;
use crate::settings::{SECOND, Ticks};

/// A disk that takes longer has all but stopped.
pub(super) const STUCK_SYNC: Ticks = 2 * SECOND;

impl Member {
    /// The slowest sync in the quickest quorum that `leader` could have `among` these members, if it could have any.
    /// One that this member does not hear is taken to be well.
    pub(super) fn pace_of(
        &self,
        leader: MemberId,
        voters: Voters,
        among: Members,
    ) -> Option<Ticks> {
        self.quickest_quorum(leader, voters, among).map(|(pace, _)| pace)
    }

    /// The same, with that quorum.
    pub(super) fn quickest_quorum(
        &self,
        leader: MemberId,
        voters: Voters,
        among: Members,
    ) -> Option<(Ticks, Members)> {
        let report = self.sessions.report(leader);
        let is_heard = |id| match report {
            _ if leader == self.id() => self.heard().contains(id),
            Some(report) => [leader, self.id()].contains(&id) || report.missing.of(id).is_none(),
            None => true,
        };
        let takes_part = |id| self.sessions.report(id).is_none_or(|it| it.phase != Phase::Asking);
        let able = among.filter(|id| is_heard(id) && takes_part(id) && !voters.vacant.contains(id));
        let quorums = (1..=able.count()).flat_map(|count| able.subsets(count));
        quorums
            .filter(|it| voters.is_quorum(*it) && self.have_met(it.without(leader), leader))
            .filter_map(|it| Some((it.iter().map(|id| self.sync_of(id)).max()?, it)))
            .min_by_key(|(pace, _)| *pace)
    }

    /// This member, and those whose reports it has.
    pub(super) fn heard(&self) -> Members {
        self.peers().filter(|id| self.sessions.report(id).is_some()).with(self.id())
    }

    /// Whether a member hears at most one host, counting itself. Only hosts have clients, so as a leader it
    /// would keep two instances from the store.
    pub(super) fn is_secluded(&self, id: MemberId) -> bool {
        let hears = |host| match self.sessions.report(id) {
            Some(report) => host == id || report.missing.of(host).is_none(),
            None => self.heard().contains(host),
        };
        Members::THREE.filter(hears).count() < 2
    }

    /// How long a member's disk is known to take.
    pub(super) fn sync_of(&self, id: MemberId) -> Ticks {
        match id == self.id() {
            true => self.syncing.sync_ticks(),
            false => self.sessions.report(id).map_or(0, |report| report.sync_ticks),
        }
    }

    /// Whether these may count together at `leader`: see [`CrashVector`].
    fn have_met(&self, followers: Members, leader: MemberId) -> bool {
        let vector = |id: MemberId| -> CrashVector { self.vectors[id.index()] };
        let mut known = followers.iter().filter(|id| self.heard().contains(*id));
        known.all(|one| {
            followers.without(one).iter().all(|id| vector(one).of(id) == vector(leader).of(id))
        })
    }
}
