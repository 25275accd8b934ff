//! What a member says of itself.

use picket_kv::{MemberId, Members, Phase, Revision, Status, Voters, Waiting};

use super::Member;
use crate::TICK;

impl Member {
    /// The member's state.
    pub fn status(&self) -> Status {
        let those = |holds: &dyn Fn(MemberId) -> bool| {
            self.peers().iter().filter(|peer| holds(*peer)).collect()
        };
        let (standing, image) = (self.standing(), self.image());
        Status {
            id: self.id(),
            version: env!("CARGO_PKG_VERSION").into(),
            phase: self.phase(),
            waiting: self.waiting(),
            term: standing.term,
            leader: self.leader(),
            revision: Revision(image.at().index),
            is_lagging: image.at().index < self.others_applied[1],
            size_bytes: image.size_bytes(),
            quota_bytes: self.settings.quota_bytes,
            is_full: self.is_full,
            sync_ms: u64::from(self.syncing.sync_ticks()) * TICK.as_millis() as u64,
            hears: those(&|peer| self.sessions.missing(peer).is_none()),
            pact_with: self.pacts.own().and_then(|pact| pact.witnesses.iter().next()),
            vouches_for: those(&|peer| self.pacts.vouches(peer, standing.last).is_some()),
            differs_from: those(&|peer| {
                self.comparison.differs_from(peer) || self.contradicted_by == Some(peer)
            }),
        }
    }

    /// The witnesses of its pact, if it has made one.
    pub fn witnesses(&self) -> Members {
        self.pacts.own().map(|pact| pact.witnesses).unwrap_or_default()
    }

    /// Whether its log is outdated, and no member that it hears could bring it up to date.
    fn lacks_roster(&self) -> bool {
        let is_current = |it: Voters| !self.recovery.is_outdated(&it);
        let mut ahead = self.reports().filter(|(_, it)| it.standing.last >= self.standing().last);
        !is_current(self.voters())
            && self.leader().is_none()
            && !ahead.any(|(peer, _)| self.rosters[peer.index()].is_some_and(is_current))
    }

    pub(super) fn waiting(&self) -> Option<Waiting> {
        if self.reports().count() < self.members().minority() {
            return Some(Waiting::Alone);
        } else if self.lacks_roster() {
            return Some(Waiting::RosterMissing);
        }
        let best =
            self.reports().map(|(_, it)| it.standing.last).fold(self.standing().last, Ord::max);
        let witnesses = self.witnesses();
        let hears_witness = self.reports().any(|(peer, _)| witnesses.contains(peer));
        let missing = self.others().iter().find(|it| self.sessions.report(*it).is_none());
        match (self.phase(), missing) {
            (Phase::Asking, Some(missing)) => Some(Waiting::Unvouched { missing }),
            (Phase::Asking, None) if best.index == 0 => Some(Waiting::NotFounded),
            (Phase::Asking, None) => {
                self.recovery.knows_quorum_forgot().then_some(Waiting::DataMissing)
            }
            _ if let Some(witness) = witnesses.iter().next().filter(|_| !hears_witness) => {
                Some(Waiting::Pact { witness })
            }
            _ => {
                let is_final = missing.is_some() || self.recovery.knows_quorum_forgot();
                (is_final && !self.recovery.admits(best)).then_some(Waiting::DataMissing)
            }
        }
    }
}
