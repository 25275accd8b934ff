//! The changes of members that a search allows, stepped by the production [`change::next`].

use picket_consensus::change::{self, Lead};
use picket_kv::{MemberId, Members, Size, Voters};

use super::host::Log;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Goal {
    Five,
    Three,
    Replace(MemberId),
}

/// Who founded the store, and what an operator may then ask for, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Plan(pub Members, pub &'static [Goal]);

impl From<Members> for Plan {
    fn from(founders: Members) -> Self {
        Self(founders, &[])
    }
}

impl Plan {
    /// All that run at some time.
    pub fn seats(self) -> Members {
        if self.1.contains(&Goal::Five) { Members::FIVE } else { self.0 }
    }

    pub fn goal(self, is_second: bool) -> Voters {
        let mut voters = Voters::founding(self.0);
        for goal in self.1.iter().take(1 + usize::from(is_second)) {
            let renewed;
            (voters.size, renewed) = match goal {
                Goal::Five => (Size::Five, &MemberId::ARBITERS[..]),
                Goal::Three => (Size::Three, &MemberId::ARBITERS[..]),
                Goal::Replace(id) => (voters.size, std::slice::from_ref(id)),
            };
            renewed.iter().for_each(|id| voters.generations[id.index()].0 += 1);
        }
        voters
    }

    /// A log holds only which of its entries are steps, and towards which goal.
    pub fn voters(self, log: Log) -> Voters {
        let lead = Lead { is_committed: true, has_own_commit: true, holders: Members::FIVE };
        log.steps().fold(Voters::founding(self.0), |now, (_, is_second)| {
            change::next(now, self.goal(is_second), lead).expect("a leader took this step")
        })
    }
}
