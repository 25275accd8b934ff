//! A model check of `admission`: its own verdicts, over every interleaving of a small Raft.

mod cluster;
mod raft;
mod recovery;
mod supervisor;

use stateright::{Checker, Model, Property};

use self::Flaw::*;
use self::cluster::{Budget, Cluster, HOSTS, Heard, PAIRS, Process, others};
use self::raft::{Content, Disk};
use self::recovery::Failure;
use self::supervisor::Supervisors;
use super::Step;

/// A rule that is taken out, by changing what `admission` is told or what it says.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Flaw {
    NobodyHeldBack,
    NoWaitForHost,
    EmptyDiskVotes,
    VotesIgnored,
    StartUnannounced,
    QuorumUnproven,
    ListUnchecked,
    RemovalTakenAsKnown,
    HeadUnchecked,
    NoQuarantine,
    TermNotRaised,
    NobodyGivesWay,
    /// These two pass a limit that the manual states.
    TwoDisksForget,
    LeadsPastItsRemoval,
}

#[derive(Clone, Copy)]
struct Check {
    supervisors: Supervisors,
    most: Budget,
    /// `None` looks for either.
    sought: Option<Failure>,
}

/// A step's name in a counterexample.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    Elect { candidate: usize, voter: usize },
    Append(usize, Content),
    Replicate { leader: usize, follower: usize },
    Restart(usize),
    Forget(usize),
    Hear { asker: usize, of: usize },
    Obey(usize, Step),
    ActBesideQuorum(usize),
    Launch(usize),
    Promote(usize),
    Evict(usize),
}

impl Model for Check {
    type State = Cluster;
    type Action = (Action, Cluster);

    fn init_states(&self) -> Vec<Cluster> {
        vec![Cluster::founded()]
    }

    fn actions(&self, cluster: &Cluster, moves: &mut Vec<(Action, Cluster)>) {
        let Check { supervisors, most, .. } = *self;
        let mut offer =
            |action, next: Option<Cluster>| moves.extend(next.map(|next| (action, next)));
        for (a, b) in PAIRS {
            offer(Action::Elect { candidate: a, voter: b }, cluster.elect(a, b));
            offer(Action::Replicate { leader: a, follower: b }, cluster.replicate(a, b));
        }
        for host in HOSTS {
            for content in [Content::Write(cluster.spent.writes), Content::Blank] {
                offer(Action::Append(host, content), cluster.append(host, content));
            }
            cluster.restarts(host).for_each(|next| offer(Action::Restart(host), Some(next)));
            if cluster.spent.forgettings < most.forgettings && self.may_forget(cluster, host) {
                cluster.forgettings(host).for_each(|next| offer(Action::Forget(host), Some(next)));
            }
            if cluster.hosts[host].process == Process::Stopped {
                for step in supervisors.verdicts(cluster, host) {
                    offer(Action::Obey(host, step), supervisors.obey(cluster, host, step));
                }
                // An answer matters only to the survey that follows the announcement.
                let asks =
                    supervisors.slow && cluster.hosts[host].may_start && cluster.heard.is_none();
                for of in others(host).into_iter().filter(|_| asks) {
                    let heard = Heard { asker: host, of, then: cluster.hosts[of].clone() };
                    let next = Cluster { heard: Some(heard.into()), ..cluster.clone() };
                    offer(Action::Hear { asker: host, of }, Some(next));
                }
            }
            offer(Action::ActBesideQuorum(host), supervisors.beside_quorum(cluster, host));
            offer(Action::Launch(host), supervisors.launch(cluster, host));
            offer(Action::Promote(host), supervisors.promote(cluster, host));
            offer(Action::Evict(host), supervisors.evict(cluster, host));
        }
    }

    fn next_state(&self, _: &Cluster, (_, next): (Action, Cluster)) -> Option<Cluster> {
        Some(next)
    }

    fn within_boundary(&self, cluster: &Cluster) -> bool {
        let parts = |b: Budget| [b.elections, b.writes, b.blanks, b.removals, b.words];
        let fits =
            parts(cluster.spent).into_iter().zip(parts(self.most)).all(|(n, most)| n <= most);
        let may_lead_on = self.supervisors.flaw == Some(Flaw::LeadsPastItsRemoval);
        fits && (may_lead_on || !cluster.disks().any(Disk::led_past_its_removal))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![Property::always("it recovers with every write", |check: &Check, cluster| {
            let failure = recovery::failure(check.supervisors, cluster);
            failure.is_none() || check.sought.is_some() && check.sought != failure
        })]
    }
}

impl Check {
    /// The hosts differ only in who wins a tie, so the first to forget is the one in the middle.
    fn may_forget(&self, cluster: &Cluster, host: usize) -> bool {
        let is_alone = cluster.forgetful.is_none_or(|forgetful| forgetful == host);
        (host == 1 || cluster.spent.forgettings > 0)
            && (is_alone || self.supervisors.flaw == Some(Flaw::TwoDisksForget))
    }

    fn new(most: Budget, slow: bool) -> Check {
        let supervisors = Supervisors { flaw: None, holder: most.words > 0, slow };
        Check { supervisors, most, sought: None }
    }

    /// Explores every state, unless one fails. Gives the steps to that one, and the state.
    fn counterexample(self) -> Option<(Vec<Action>, Cluster)> {
        let threads = std::thread::available_parallelism().map_or(1, usize::from);
        let checker = self.checker().threads(threads).spawn_bfs().join();
        println!("{:?}: {} states", self.supervisors.flaw, checker.unique_state_count());
        let path = checker.discoveries().into_values().next()?;
        let last = path.last_state().clone();
        Some((path.into_actions().into_iter().map(|(action, _)| action).collect(), last))
    }

    fn finds(mut self, failure: Failure, flaw: Flaw) {
        (self.supervisors.flaw, self.sought) = (Some(flaw), Some(failure));
        assert!(self.counterexample().is_some(), "no {failure:?} with {flaw:?}");
    }

    /// Within this bound the rules hold, and each of these flaws loses a write.
    fn holds_but_for(self, flaws: &[Flaw]) {
        assert_eq!(self.counterexample(), None);
        flaws.iter().for_each(|&flaw| self.finds(Failure::LostWrite, flaw));
    }
}

const SMALL: Budget =
    Budget { elections: 2, writes: 2, blanks: 0, removals: 1, forgettings: 1, words: 0 };

#[test]
fn one_disk_forgets() {
    let check = Check::new(SMALL, false);
    check.holds_but_for(&[
        NobodyHeldBack,
        NoWaitForHost,
        EmptyDiskVotes,
        VotesIgnored,
        QuorumUnproven,
        ListUnchecked,
    ]);
    check.finds(Failure::EndlessWait, NobodyGivesWay);
}

#[test]
fn a_second_disk_forgets_once_the_first_is_harmless() {
    Check::new(Budget { writes: 1, forgettings: 2, ..SMALL }, false)
        .holds_but_for(&[TwoDisksForget]);
}

#[test]
fn surveys_grow_stale() {
    let most = Budget { elections: 1, writes: 1, removals: 0, ..SMALL };
    Check::new(most, true).holds_but_for(&[StartUnannounced]);
}

#[test]
fn a_holder_vouches_and_the_absent_member_is_replaced() {
    let most = Budget { elections: 1, writes: 1, words: 1, ..SMALL };
    Check::new(most, false).holds_but_for(&[HeadUnchecked, NoQuarantine, RemovalTakenAsKnown]);
}

#[test]
fn a_holder_vouches_for_a_disk_that_forgot_an_election() {
    let most = Budget { writes: 1, removals: 0, words: 1, ..SMALL };
    Check::new(most, false).holds_but_for(&[TermNotRaised]);
}

#[test]
#[ignore = "shows a limit that the manual states"]
fn a_member_that_leads_past_its_removal_can_lose_a_write() {
    let check = Check::new(Budget { forgettings: 2, ..SMALL }, false);
    check.finds(Failure::LostWrite, LeadsPastItsRemoval);
}

/// `PICKET_MODEL` gives the parts of a [`Budget`] in order, and then 1 for slow supervisors.
#[test]
#[ignore = "takes minutes"]
fn a_larger_bound() {
    let bound = std::env::var("PICKET_MODEL").unwrap_or("2,2,0,2,2,0,0".into());
    let numbers = Vec::from_iter(bound.split(',').map(|number| number.parse().unwrap()));
    let [elections, writes, blanks, removals, forgettings, words, slow] =
        numbers.try_into().unwrap();
    let most = Budget { elections, writes, blanks, removals, forgettings, words };
    Check::new(most, slow == 1).holds_but_for(&[]);
}
