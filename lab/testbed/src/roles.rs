//! Resolves a fault's target to hosts.

use rand::Rng;
use rand::seq::SliceRandom;

use crate::{Host, Service, Struck, Target};

/// Who holds each role, or last held it.
#[derive(Clone, Copy)]
pub(crate) struct Roles {
    pub(crate) active: Host,
    pub(crate) store_leader: Host,
}

impl Roles {
    /// `busy` has the faults in force, and those already resolved for this moment.
    pub(crate) fn resolve(
        self,
        target: Target,
        busy: &[Struck],
        random: &mut impl Rng,
    ) -> Vec<Host> {
        let mut one_of = |mut candidates: [Host; 2], service| {
            candidates.shuffle(random);
            let has_fault = |host| busy.iter().any(|struck| struck.hits(host, service));
            candidates.sort_by_key(|&host| (has_fault(host), host == self.active));
            candidates[0]
        };
        let followers = self.store_leader.others();
        match target {
            Target::Active | Target::ActiveHost => vec![self.active],
            Target::Standby => vec![one_of(self.active.others(), Service::Node)],
            Target::StoreLeader => vec![self.store_leader],
            Target::StoreFollower => vec![one_of(followers, Service::Store)],
            Target::StoreMajority => vec![self.store_leader, one_of(followers, Service::Store)],
            Target::Instance(host) | Target::Member(host) | Target::Host(host) => vec![host],
        }
    }
}

/// Whether a target leaves a choice. Those are resolved last, to avoid the others.
pub(crate) fn has_choice(target: Target) -> bool {
    matches!(target, Target::Standby | Target::StoreFollower | Target::StoreMajority)
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::{Action, Fault};

    #[test]
    fn prefers_no_fault_then_off_the_actives_host_then_the_seed() {
        let [a, b, c] = Host::ALL;
        let roles = Roles { active: a, store_leader: b };
        let frozen = [Struck::new(0, Fault::new(Target::Host(c), Action::Freeze, 1.0), vec![c], a)];
        let mut standbys = Vec::new();
        for seed in 0..20 {
            let random = &mut ChaCha8Rng::seed_from_u64(seed);
            assert_eq!(roles.resolve(Target::StoreFollower, &[], random), [c]);
            assert_eq!(roles.resolve(Target::StoreMajority, &frozen, random), [b, a]);
            assert_eq!(roles.resolve(Target::Standby, &frozen, random), [b]);
            standbys.extend(roles.resolve(Target::Standby, &[], random));
        }
        assert!(standbys.contains(&b) && standbys.contains(&c) && !standbys.contains(&a));
    }
}
