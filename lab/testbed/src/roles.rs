//! Resolves a fault's target to machines.

use picket_kv::Members;
use rand::Rng;
use rand::seq::SliceRandom;

use crate::{Host, MemberId, Service, Struck, Target};

/// Who holds each role, or last held it.
#[derive(Clone, Copy)]
pub(crate) struct Roles {
    pub(crate) active: Host,
    pub(crate) store_leader: MemberId,
    pub(crate) members: Members,
    pub(crate) entry: Host,
}

impl Roles {
    /// `busy` has the faults in force, and those already resolved for this moment.
    pub(crate) fn resolve(
        self,
        target: Target,
        busy: &[Struck],
        random: &mut impl Rng,
    ) -> Vec<MemberId> {
        let active = self.active.into();
        let mut some_of = |count, among: Members, but: MemberId, service| {
            let mut candidates = Vec::from_iter(among.without(but).iter());
            candidates.rotate_left(but.index());
            candidates.shuffle(random);
            let has_fault = |id| busy.iter().any(|struck| struck.hits(id, service));
            candidates.sort_by_key(|&id| (has_fault(id), id == active));
            candidates[..count].to_vec()
        };
        let Self { store_leader: leader, members, .. } = self;
        match target {
            Target::Active | Target::ActiveHost => vec![active],
            Target::EntryHost => vec![self.entry.into()],
            Target::Standby | Target::StandbyHost => {
                some_of(1, Members::THREE, active, Service::Node)
            }
            Target::StoreLeader => vec![leader],
            Target::StoreFollower => some_of(1, members, leader, Service::Store),
            Target::StoreMajority => {
                [vec![leader], some_of(members.minority(), members, leader, Service::Store)]
                    .concat()
            }
            named => Vec::from_iter(named.machine()),
        }
    }
}

/// Whether a target leaves a choice. Those are resolved last, to avoid the others.
pub(crate) fn has_choice(target: Target) -> bool {
    matches!(
        target,
        Target::Standby | Target::StandbyHost | Target::StoreFollower | Target::StoreMajority
    )
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{Action, Fault};

    #[test]
    fn prefers_no_fault_then_off_the_actives_host_then_the_seed() {
        let (active, [a, b, c]) = (Host::ALL[0], Host::ALL.map(MemberId::from));
        let roles = Roles { active, entry: active, store_leader: b, members: Members::THREE };
        let frozen = [Struck::new(
            0,
            Fault::new(Target::whole_machine(c), Action::Freeze, 1.0),
            vec![c],
            active,
        )];
        let mut standbys = Vec::new();
        for seed in 0..20 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            assert_eq!(roles.resolve(Target::StoreFollower, &[], random), [c]);
            assert_eq!(roles.resolve(Target::StoreMajority, &frozen, random), [b, a]);
            assert_eq!(roles.resolve(Target::Standby, &frozen, random), [b]);
            let of_five = Roles { members: Members::FIVE, ..roles };
            let majority = of_five.resolve(Target::StoreMajority, &frozen, random);
            assert_eq!(Members::from_iter(majority), Members::FIVE.without(a).without(c));
            standbys.extend(roles.resolve(Target::Standby, &[], random));
        }
        assert!(standbys.contains(&b) && standbys.contains(&c) && !standbys.contains(&a));
    }
}
