//! Members change their release in every order, around losses that nobody reports while one runs 0.5.0.
//!
//! A release is changed only while the store has a leader, as the runbook has it. Members that start
//! together hear each other before any of them has a floor.

use std::collections::HashSet;

use picket_consensus::doubt::Gaps;
use picket_kv::MemberId;

use super::cluster::pairs;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct State {
    is_old: [bool; 3],
    gaps: [Gaps; 3],
    leader: Option<MemberId>,
    was_leader_old: bool,
    is_marked: bool,
    /// Whether a write was lost with no notice, and no takeover in doubt has followed.
    hides_a_loss: bool,
}

impl State {
    fn vouches(&self) -> bool {
        let can = |id: MemberId| !self.is_old[id.index()] && self.gaps[id.index()].are_marked();
        self.leader.is_some_and(can) && !self.is_marked
    }

    fn hear(&mut self, id: MemberId, peer: MemberId) {
        if !self.is_old[id.index()] {
            let gaps = &mut self.gaps[id.index()];
            gaps.handle_frame(peer, !self.is_old[peer.index()]);
            self.is_marked |= self.leader == Some(id) && gaps.take_change();
        }
    }

    fn elect(&mut self, id: MemberId) {
        let is_old = self.is_old[id.index()];
        self.is_marked |= !is_old && self.gaps[id.index()].begin_reign(self.was_leader_old);
        (self.leader, self.was_leader_old) = (Some(id), is_old);
    }

    fn restart(&mut self, id: MemberId, is_old: bool) {
        (self.is_old[id.index()], self.gaps[id.index()]) = (is_old, Gaps::default());
        self.leader.take_if(|leader| *leader == id);
    }

    fn lose_power(&mut self) {
        MemberId::ALL.into_iter().for_each(|id| self.restart(id, self.is_old[id.index()]));
        pairs().for_each(|(id, peer)| self.hear(id, peer));
        self.hides_a_loss |= self.is_old.contains(&true);
    }

    fn successors(&self) -> Vec<Self> {
        let after = |step: &dyn Fn(&mut Self)| {
            let mut next = self.clone();
            step(&mut next);
            next
        };
        let mut all = vec![after(&Self::lose_power)];
        all.extend(pairs().map(|(id, peer)| after(&|it| it.hear(id, peer))));
        all.extend(MemberId::ALL.map(|id| after(&|it| it.elect(id))));
        if self.leader.is_some() {
            // A takeover in doubt, or a write of a holder that has lived throughout.
            all.push(Self { is_marked: false, hides_a_loss: false, ..self.clone() });
            for is_old in [false, true] {
                all.extend(MemberId::ALL.map(|id| after(&|it| it.restart(id, is_old))));
            }
        }
        all
    }
}

#[test]
fn no_leader_vouches_for_a_time_in_which_a_loss_went_unreported() {
    let (mut seen, mut open) = (HashSet::new(), vec![State::default()]);
    while let Some(state) = open.pop() {
        assert!(!(state.hides_a_loss && state.vouches()), "the gap is hidden");
        open.extend(state.successors().into_iter().filter(|next| seen.insert(next.clone())));
    }
    assert!(seen.iter().any(State::vouches) && seen.iter().any(|it| it.hides_a_loss));
}
