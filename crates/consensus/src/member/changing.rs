//! Following the roster in the log, and taking the steps of a [change](crate::change).

use picket_format::Level;
use picket_kv::{Change, Generation, MemberId, Members, Phase, ROSTER_KEY, Roster, Txn, Voters};
use raft::storage::MemStorage;
use raft::{INVALID_ID, RawNode, StateRole};

use super::{Member, silent};
use crate::change::{self, Lead, Refusal, roster_in};
use crate::command::encode;
use crate::disk::raft_id;
use crate::frame::Sender;
use crate::level_in;
use crate::log::configuration;
use crate::settings::SECOND;

impl Member {
    /// The last roster that it has applied, if the members have ever changed.
    pub fn roster(&self) -> Option<&Roster> {
        self.roster.as_ref().map(|(_, roster)| roster)
    }

    /// The version of the last roster in its log. That counts already, whether or not it has committed.
    pub fn logged_version(&self) -> u32 {
        self.voters().version
    }

    /// The roster of this version has committed, as this machine's own file says or another has told it.
    pub fn handle_roster(&mut self, version: u32) {
        self.recovery.handle_roster(version);
        let raft = &mut self.node.raft;
        if !self.recovery.may_lead() && raft.state != StateRole::Follower {
            raft.become_follower(raft.term, INVALID_ID);
        }
    }

    /// Begins a change from the roster that is `known`, if this member leads and that is its last.
    ///
    /// If its first step commits, any leader finishes it. If not, nothing has changed.
    pub fn handle_change(&mut self, known: &Roster, change: &Change) -> Result<(), Refusal> {
        let (roster, lead) = self.aim(known, change)?;
        self.step_towards_goal(roster, lead).then_some(()).ok_or(Refusal::NoLeader)
    }

    /// Says whether it would.
    pub fn check_change(&self, known: &Roster, change: &Change) -> Result<(), Refusal> {
        self.aim(known, change).map(drop)
    }

    fn aim(&self, known: &Roster, change: &Change) -> Result<(Roster, Lead), Refusal> {
        let lead = self.lead().filter(Lead::may_step).ok_or(Refusal::NoLeader)?;
        if level_in(Some(self.image()), &[]) < Level::TWO {
            return Err(Refusal::Level);
        } else if known.voters != self.voters() {
            return Err(Refusal::Outdated);
        }
        let steady = self.fit().filter(|id| self.makes_progress(id));
        let roster = change::aim(self.roster().unwrap_or(known).clone(), change, steady)?;
        // A step counts once it is appended, so those that stay must be able to commit it among themselves.
        let staying = steady.filter(|id| !roster.goal.has_retired(id, self.generation_of(id)));
        let could_lead = |id| self.pace_of(id, self.voters(), staying).is_some();
        match staying.without(self.id()).iter().next() {
            Some(other) if !staying.iter().any(could_lead) => Err(Refusal::Needs(other)),
            _ => Ok((roster, lead)),
        }
    }

    /// Whether a member's disk and its link keep up with the log.
    fn makes_progress(&self, id: MemberId) -> bool {
        self.sync_of(id) <= SECOND
            && self.sessions.report(id).is_none_or(|it| it.sample.index >= self.others_applied[1])
    }

    pub(super) fn tend_roster(&mut self) {
        if let Some(roster) = self.roster().filter(|it| !it.is_settled()).cloned()
            && let Some(lead) = self.lead()
        {
            self.step_towards_goal(roster, lead);
        }
    }

    fn step_towards_goal(&mut self, mut roster: Roster, lead: Lead) -> bool {
        let Some(next) = change::next(roster.voters, roster.goal, lead) else { return false };
        let staying = self.fit().filter(|id| change::counts(&next, id, self.generation_of(id)));
        if !change::counts(&next, self.id(), self.settings.generation) {
            if let Some((_, successor)) = self.best_successor(staying) {
                self.pass_lead(successor);
            }
            return false;
        }
        roster.voters = next;
        roster.seats.retain(|it| !next.has_retired(it.machine.id, it.generation));
        let txn = Txn { puts: vec![(ROSTER_KEY.into(), encode(&roster))], ..Txn::default() };
        let data = self.clients.own_write(txn);
        self.propose_under(next, data);
        self.follow_log();
        true
    }

    fn lead(&self) -> Option<Lead> {
        let put_at = self.roster.as_ref().map_or(0, |(index, _)| *index);
        let matched = |id| self.node.raft.prs().get(raft_id(id)).map_or(0, |it| it.matched);
        (self.takes_proposals() && !self.is_loading() && self.recovery.is_sure()).then(|| Lead {
            is_committed: self.roster().map_or(0, |it| it.voters.version) == self.voters().version,
            has_own_commit: self.image().at().term == self.node.raft.term,
            holders: self.fit().filter(|id| matched(id) >= put_at),
        })
    }

    /// The members that are heard from, whole and sure, and are not about to stop.
    fn fit(&self) -> Members {
        Members::FIVE.filter(|id| match self.sessions.report(id) {
            _ if id == self.id() => self.phase() == Phase::Whole && self.leaving.is_none(),
            None => false,
            Some(report) => {
                (report.phase, report.is_leaving) == (Phase::Whole, false)
                    && self.words[id.index()].is_some_and(|word| word.is_sure)
                    && self.is_seated(id)
                    && self.works_with(id)
            }
        })
    }

    /// Comes after anything is applied.
    pub(super) fn follow_image(&mut self) {
        let put_at = self.image().put_at(ROSTER_KEY);
        if put_at != self.roster.as_ref().map(|(index, _)| *index) {
            self.roster = put_at.zip(self.sound(roster_in(self.image())).flatten());
        }
    }

    /// Comes after anything that may have changed the end of the log.
    pub(super) fn follow_log(&mut self) {
        let voters = self.voters_at(u64::MAX);
        if voters.size != self.voters().size {
            // raft-rs changes a configuration only by steps forward, and a log can also go back.
            let storage = MemStorage::new_with_conf_state(configuration(voters));
            let model = RawNode::new(&raft::Config::new(self.node.raft.id), storage, &silent());
            let wanted = model.expect("a valid configuration").raft.prs().conf().clone();
            self.node.raft.mut_prs().apply_conf(wanted, Vec::new(), 0);
            self.node.raft.post_conf_change();
        }
        self.recovery.handle_log(self.standing().last, voters);
        self.pacts.keep_fitting(&voters);
        if voters != Voters::founding(Members::THREE) {
            self.name_process();
        }
    }

    fn voters_at(&self, index: u64) -> Voters {
        let logged = self.node.store().voters_at(index, self.node.raft.raft_log.unstable_entries());
        let voters = logged.unwrap_or_else(|| self.roster().map(|roster| roster.voters));
        voters.unwrap_or(Voters::founding(self.settings.members))
    }

    /// From now on its frames carry a [`CrashVector`](crate::CrashVector), which 0.6.0 cannot read.
    pub(super) fn name_process(&mut self) {
        self.vectors[self.id().index()].meet(self.id(), Some(self.settings.incarnation), false);
        self.recovery.handle_naming();
    }

    /// Whether only the two members' files say how many there are, and differ. Their quorums need not meet.
    pub(super) fn is_of_other_founding(&self, sender: &Sender) -> bool {
        let sizes = [(self.settings.generation, self.voters()), sender.seat()]
            .map(|(of, it)| (of == Generation::default() && it.version == 0).then_some(it.size));
        matches!(sizes, [Some(own), Some(theirs)] if own != theirs)
    }

    /// Whether `peer` is sent this member's log while it leads, and asked for its vote.
    pub(super) fn leads(&self, peer: MemberId) -> bool {
        let committed = self.voters_at(self.node.raft.raft_log.committed);
        self.works_with(peer)
            && change::is_led([self.voters(), committed], peer, self.generation_of(peer))
    }

    pub(super) fn is_seated(&self, id: MemberId) -> bool {
        change::is_seated(&self.voters(), id, self.generation_of(id))
    }

    fn generation_of(&self, id: MemberId) -> Generation {
        if id == self.id() { self.settings.generation } else { self.generations[id.index()] }
    }
}
