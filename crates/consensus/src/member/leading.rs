//! Standing for election, leading, and passing the lead on.

use picket_kv::{MemberId, Members, PerMember, Phase};
use raft::{INVALID_ID, ProgressState, SnapshotStatus, StateRole};

use super::Member;
use super::pace::STUCK_SYNC;
use crate::disk::{member_id, raft_id};
use crate::election::{Awaited, Syncs};
use crate::frame::Body;
use crate::settings::{HEARTBEAT, SECOND, Ticks};
use crate::transfer::{Sending, WINDOW};

/// Moving the lead stops writes for two syncs, so it is done for convenience only on quicker disks.
const QUICK_SYNC: Ticks = 3;
/// An arbiter may be far from every client, which would cost each write more than that.
const QUICK_SYNC_FOR_ARBITER: Ticks = SECOND / 4;
/// A quorum that is no slower than this is not worth getting round.
const SLOW_SYNC: Ticks = SECOND / 10;
/// A successor may prove no quicker, and pass the lead back. It then stays for this long, so that writes go on.
const RESPITE: Ticks = 4 * SECOND;
/// An image that has not been installed this long after its last part is sent again.
const IMAGE_PATIENCE: Ticks = 20 * SECOND;
/// Heartbeats wait behind the parts of an image, of which a slow link passes one in this time.
const PART_PATIENCE: Ticks = 3 * SECOND;

/// What a leader keeps track of.
#[derive(Default)]
pub(super) struct Leading {
    followers_silence: PerMember<Ticks>,
    since_passing: Ticks,
    /// For how long another would have been a much quicker leader.
    outpaced: Ticks,
    /// What is left of the [`RESPITE`].
    respite: Ticks,
    /// Each with the time since its last part.
    images: PerMember<Option<(Sending, Ticks)>>,
}

impl Leading {
    pub fn hear_follower(&mut self, peer: MemberId) {
        self.followers_silence[peer.index()] = 0;
    }

    pub fn stop_sending(&mut self, peer: MemberId) {
        self.images[peer.index()] = None;
    }

    pub fn oldest_image(&self) -> Option<u64> {
        self.images.iter().flatten().map(|(sending, _)| sending.at().index).min()
    }
}

impl Member {
    /// The leader, if it is this member or is heard from.
    pub(super) fn leader(&self) -> Option<MemberId> {
        member_id(self.node.raft.leader_id)
            .filter(|_| self.is_leader() || self.election.hears_leader())
    }

    pub(super) fn tick_leadership(&mut self) {
        self.leading.since_passing = self.leading.since_passing.saturating_add(1);
        self.tick_images();
        let failover = self.settings.failover_ticks();
        let prompt = self.reports().filter(|(peer, _)| self.sessions.silence(*peer) < failover);
        let other = self.for_quorum(prompt.map(|(_, report)| report.sync_ticks));
        let syncs = Syncs { own: self.syncing.sync_ticks(), other: other.unwrap_or(0) };
        if self.leader().is_some() && self.image().at().term == self.node.raft.term {
            self.election.slack = self.election.slack.saturating_sub(1);
        }
        if !self.is_leader() {
            self.leading.followers_silence = Default::default();
            if self.election.tick(syncs) && self.may_stand() {
                if self.node.raft.state == StateRole::Candidate {
                    self.election.lengthen();
                }
                self.election.wait_for(Awaited::PreVotes);
                _ = self.node.campaign();
            }
            return;
        }
        // Whenever it is deposed, it gives its successor time to be heard.
        self.election.wait_for(Awaited::Outcome);
        self.leading.followers_silence =
            self.leading.followers_silence.map(|it| it.saturating_add(1));
        let following = self.others().filter(|peer| self.is_answered_by(peer));
        if !self.voters().is_quorum(following.with(self.id())) {
            let term = self.node.raft.term;
            return self.node.raft.become_follower(term, INVALID_ID);
        }
        if self.now.is_multiple_of(HEARTBEAT) {
            self.node.ping();
        }
        if let Some(successor) = self.node.raft.lead_transferee.and_then(member_id) {
            self.tick_passing(successor, Syncs { own: 0, ..syncs });
        }
        self.yield_if_outpaced();
    }

    /// No write is taken while the lead is on offer, so the offer lasts only while `successor` may take it up.
    fn tick_passing(&mut self, successor: MemberId, syncs: Syncs) {
        // Over slow links, what was proposed before the lead was offered is still on its way.
        if self.node.raft.raft_log.committed < self.standing().last.index {
            self.leading.since_passing = 0;
        }
        let sync = self.sync_of(successor);
        let has_stalled = sync > STUCK_SYNC && self.successor_that_outpaces(Some(sync)).is_some();
        if has_stalled
            || self.sessions.missing(successor).is_some()
            || self.leading.since_passing > self.election.patience(syncs)
        {
            self.leading.respite = 0;
            self.node.raft.abort_leader_transfer();
        }
    }

    /// Of these times of other members, the least within which enough of them make a quorum with one more.
    fn for_quorum(&self, times: impl Iterator<Item = Ticks>) -> Option<Ticks> {
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        times.get(self.members().minority() - 1).copied()
    }

    /// How long a sync would take once `peer` led, or in its election.
    fn pace_after_passing(&self, peer: MemberId, among: Members) -> Option<Ticks> {
        Some(self.pace_of(peer, self.voters(), among)?.max(self.sync_of(peer)))
    }

    /// The quickest of `peers` as a leader, and its pace. Only that one need hear the rest.
    pub(super) fn best_successor(&self, peers: Members) -> Option<(Ticks, MemberId)> {
        peers.iter().filter_map(|id| Some((self.pace_after_passing(id, Members::FIVE)?, id))).min()
    }

    fn successor_that_outpaces(&self, pace: Option<Ticks>) -> Option<MemberId> {
        let (theirs, peer) =
            self.best_successor(self.others().filter(|it| self.could_succeed(it)))?;
        pace.is_none_or(|pace| outpaces(theirs, pace)).then_some(peer)
    }

    /// One that the hosts would reach, if they do not reach this member.
    fn successor_in_reach(&self, pace: Ticks) -> Option<MemberId> {
        let others = self.others().filter(|_| self.is_secluded(self.id()));
        let (theirs, peer) = self
            .best_successor(others.filter(|it| self.could_succeed(it) && !self.is_secluded(it)))?;
        (!outpaces(pace, theirs)).then_some(peer)
    }

    /// Passes the lead if that gets round a disk or a link that holds it up. If every successor needs
    /// that disk too, a slow leader is better than none.
    fn yield_if_outpaced(&mut self) {
        let pace = self.pace_of(self.id(), self.voters(), self.heard());
        let stuck = Some(self.sync_of(self.id())).filter(|own| *own > STUCK_SYNC);
        let pace = pace.map(|it| it.max(stuck.unwrap_or(0)));
        let better = self.successor_that_outpaces(pace).or_else(|| self.successor_in_reach(pace?));
        let Leading { outpaced, respite, since_passing, .. } = &mut self.leading;
        *respite = respite.saturating_sub(1);
        *outpaced = if better.is_some() { outpaced.saturating_add(1) } else { 0 };
        if let Some(peer) = better
            && (*outpaced > SECOND || pace > Some(STUCK_SYNC))
            && *since_passing > SECOND
            && *respite == 0
        {
            (*outpaced, *respite) = (0, RESPITE);
            self.pass_lead(peer);
        }
    }

    /// Passes the lead to `peer`, which has asked for it, if that is known to be quick.
    pub(super) fn consider_passing_lead(&mut self, peer: MemberId) {
        let is_arbiter = MemberId::ARBITERS.contains(&self.id());
        let quick = if is_arbiter { QUICK_SYNC_FOR_ARBITER } else { QUICK_SYNC };
        let own = self.pace_of(self.id(), self.voters(), self.heard());
        let is_quick = |theirs| theirs <= quick && !own.is_some_and(|own| outpaces(own, theirs));
        if self.could_succeed(peer)
            && (self.is_secluded(self.id()) || !self.is_secluded(peer))
            && self.pace_after_passing(peer, self.heard()).is_some_and(is_quick)
            && !self.is_clearing()
            && self.leading.since_passing > SECOND
        {
            self.pass_lead(peer);
        }
    }

    fn could_succeed(&self, peer: MemberId) -> bool {
        let report = self.sessions.report(peer);
        self.keeps_up(peer) && report.is_some_and(|it| it.phase == Phase::Whole && !it.is_leaving)
    }

    /// Whether an acknowledgement of `peer`'s would void one of the quorum that is about to commit. The two
    /// could go on voiding each other's.
    pub(super) fn spoils_quorum(&self, peer: MemberId) -> bool {
        let rivals = self.rivals_of(peer, false).filter(|id| self.sessions.missing(id).is_none());
        let (raft, id) = (&self.node.raft, raft_id(peer));
        // Only an acknowledgement that counts ends a probe, or an offer of the lead.
        let is_awaited = raft.lead_transferee == Some(id)
            || raft.prs().get(id).is_some_and(|it| it.state == ProgressState::Probe);
        rivals.count() > 0 && !is_awaited && {
            let near = self.others().filter(|id| self.keeps_up(id)).with(self.id());
            let quickest = self.quickest_quorum(self.id(), self.voters(), near);
            quickest.is_some_and(|(_, it)| rivals.iter().any(|rival| it.contains(rival)))
        }
    }

    /// Whether `peer`'s vote would void one that is counted, while others may yet make a quorum with that.
    pub(super) fn spoils_election(&self, peer: MemberId) -> bool {
        let is_counted = |id| self.node.raft.prs().votes().get(&raft_id(id)) == Some(&true);
        self.node.raft.state == StateRole::Candidate
            && self.election.is_young()
            && self.rivals_of(peer, true).iter().any(is_counted)
    }

    fn is_answered_by(&self, peer: MemberId) -> bool {
        self.leading.followers_silence[peer.index()]
            <= self.settings.missing_ticks() + self.election.slack
    }

    fn keeps_up(&self, peer: MemberId) -> bool {
        let progress = self.node.raft.prs().get(raft_id(peer)).expect("Raft tracks all five seats");
        // Both followers of a distant leader are far from the end of its log.
        let is_close = progress.state == ProgressState::Replicate
            && progress.matched + 16 >= self.node.raft.raft_log.committed;
        is_close && self.is_answered_by(peer)
    }

    pub(super) fn pass_lead(&mut self, peer: MemberId) {
        if self.is_leader() && self.node.raft.lead_transferee.is_none() && self.leads(peer) {
            self.leading.since_passing = 0;
            self.node.transfer_leader(raft_id(peer));
        }
    }

    /// A state that differs from most of the rest may be the damaged one, so it is not copied.
    /// Nor is one that is still being brought up to date.
    pub(super) fn send_image(&mut self, to: MemberId) {
        let rest = self.others().without(to);
        let agreeing = rest.filter(|id| self.comparison.agrees_with(id));
        let differing = rest.filter(|id| self.comparison.differs_from(id));
        let is_doubted = differing.count() > agreeing.count() || self.is_loading();
        if !self.is_leader() || !self.sessions.is_greeted(to) || !self.leads(to) || is_doubted {
            return self.node.report_snapshot(raft_id(to), SnapshotStatus::Failure);
        }
        let sending = Sending::new(self.node.raft.term, self.image().clone());
        self.leading.images[to.index()] = Some((sending, 0));
        (0..WINDOW).for_each(|_| self.send_part(to));
    }

    pub(super) fn send_part(&mut self, to: MemberId) {
        let Some((sending, idle)) = &mut self.leading.images[to.index()] else { return };
        *idle = 0;
        let part = sending.next_part(self.settings.frame_bytes);
        if let Some(part) = self.sound(part).flatten() {
            self.send(to, Body::Part(part));
        }
    }

    fn tick_images(&mut self) {
        for peer in self.peers().iter() {
            let raft = &self.node.raft;
            let progress = raft.prs().get(raft_id(peer)).expect("Raft tracks all five seats");
            let is_awaited = self.is_leader() && progress.state == ProgressState::Snapshot;
            let Some((sending, idle)) = &mut self.leading.images[peer.index()] else { continue };
            let standing = self.sessions.report(peer).map(|report| report.standing);
            // A member that has the image is waiting for its disk, and another copy would not help.
            let is_installed = standing.is_some_and(|it| it.last == sending.at());
            *idle = if is_installed { PART_PATIENCE } else { *idle + 1 };
            if *idle < PART_PATIENCE && standing.is_some_and(|it| it.term <= raft.term) {
                self.leading.followers_silence[peer.index()] = 0;
            }
            if !is_awaited || sending.term != raft.term || *idle > IMAGE_PATIENCE {
                self.leading.stop_sending(peer);
                self.node.report_snapshot(raft_id(peer), SnapshotStatus::Failure);
            }
        }
    }
}

/// The margin keeps the lead from going round on uneven disks.
fn outpaces(one: Ticks, other: Ticks) -> bool {
    other > SLOW_SYNC && one < other / 2
}
