//! Standing for election, leading, and passing the lead on.

use picket_kv::{MemberId, PerMember, Phase};
use raft::{INVALID_ID, ProgressState, SnapshotStatus};

use super::Member;
use crate::disk::{member_id, raft_id};
use crate::election::{Awaited, Syncs};
use crate::frame::Body;
use crate::settings::{HEARTBEAT, SECOND, Ticks};
use crate::transfer::{Sending, WINDOW};

/// Moving the lead stops writes for two syncs, so it is done for convenience only on quicker disks.
const QUICK_SYNC: Ticks = 3;
/// An arbiter may be far from every client, which would cost each write more than that.
const QUICK_SYNC_FOR_ARBITER: Ticks = SECOND / 4;
/// Commits do not wait for the leader's disk, so only one that has all but stopped loses the lead.
const STUCK_SYNC: Ticks = 2 * SECOND;
/// An image that has not been installed this long after its last part is sent again.
const IMAGE_PATIENCE: Ticks = 20 * SECOND;
/// Heartbeats wait behind the parts of an image, of which a slow link passes one in this time.
const PART_PATIENCE: Ticks = 3 * SECOND;

/// What a leader keeps track of.
#[derive(Default)]
pub(super) struct Leading {
    followers_silence: PerMember<Ticks>,
    since_passing: Ticks,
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
        if !self.is_leader() {
            self.leading.followers_silence = Default::default();
            if self.election.tick(syncs) && self.may_stand() {
                self.election.wait_for(Awaited::PreVotes);
                _ = self.node.campaign();
            }
            return;
        }
        // Whenever it is deposed, it gives its successor time to be heard.
        self.election.wait_for(Awaited::Outcome);
        self.leading.followers_silence =
            self.leading.followers_silence.map(|it| it.saturating_add(1));
        let silence = |peer: MemberId| self.leading.followers_silence[peer.index()];
        let following = self.others().filter(|peer| silence(peer) <= self.settings.missing_ticks());
        if !self.voters().is_quorum(following.with(self.id())) {
            let term = self.node.raft.term;
            return self.node.raft.become_follower(term, INVALID_ID);
        }
        if self.now.is_multiple_of(HEARTBEAT) {
            self.node.ping();
        }
        // Over slow links, what was proposed before the lead was offered is still on its way.
        let (raft, last) = (&self.node.raft, self.standing().last.index);
        if raft.lead_transferee.is_some() && raft.raft_log.committed < last {
            self.leading.since_passing = 0;
        }
        let syncs_of_successor = Syncs { own: 0, ..syncs };
        if self.leading.since_passing > self.election.patience(syncs_of_successor) {
            self.node.raft.abort_leader_transfer();
        }
        if syncs.own > STUCK_SYNC {
            self.others().iter().for_each(|peer| self.consider_passing_lead(peer));
        }
    }

    /// Of these times of other members, the least within which enough of them make a quorum with one more.
    fn for_quorum(&self, times: impl Iterator<Item = Ticks>) -> Option<Ticks> {
        let mut times = Vec::from_iter(times);
        times.sort_unstable();
        times.get(self.members().minority() - 1).copied()
    }

    /// Passes the lead to `peer` if that will be quick, or will get round a disk that is stuck.
    pub(super) fn consider_passing_lead(&mut self, peer: MemberId) {
        let Some(report) = self.sessions.report(peer) else { return };
        let is_fit = report.phase == Phase::Whole && !report.is_leaving;
        let own = self.syncing.sync_ticks();
        let rest = self.others().without(peer).iter();
        let sync = |id| self.sessions.report(id).map(|it| it.sync_ticks);
        let with_peer = |others: Ticks| others.max(report.sync_ticks);
        let with_ours = self.for_quorum(rest.clone().filter_map(sync).chain([own])).map(with_peer);
        let is_arbiter = MemberId::ARBITERS.contains(&self.id());
        let quick = if is_arbiter { QUICK_SYNC_FOR_ARBITER } else { QUICK_SYNC };
        let is_quick = with_ours.is_some_and(|sync| sync <= quick);
        // Only `peer` need hear the rest. If it needs this disk anyway, a slow leader is better than none.
        let heard = rest.filter(|id| report.missing.of(*id).is_none());
        let without_ours = self.for_quorum(heard.map(|id| sync(id).unwrap_or(0))).map(with_peer);
        let gets_round = own > STUCK_SYNC && without_ours.is_some_and(|sync| sync < own / 2);
        let progress = self.node.raft.prs().get(raft_id(peer)).expect("Raft tracks all five seats");
        // Both followers of a distant leader are far from the end of its log.
        let is_close = progress.state == ProgressState::Replicate
            && progress.matched + 16 >= self.node.raft.raft_log.committed;
        let is_convenient = is_quick && !self.is_clearing();
        if is_fit
            && (is_convenient || gets_round)
            && is_close
            && self.leading.since_passing > SECOND
        {
            self.pass_lead(peer);
        }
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
