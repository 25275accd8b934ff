//! Every order of steps, within bounds.

use picket_consensus::pact::{Pact, Pacts};
use picket_kv::{MemberId, Members, Phase, Size};
use stateright::{Checker, HasDiscoveries, Model, Property};

use super::cluster::{Action, Cluster, Request, Timing};
use super::host::{Disk, Role};
use super::plan::Plan;

/// How often each thing may happen in one run. Every other step may come at any time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Bounds {
    /// Candidacies. Each new leader also makes an entry.
    pub elections: u8,
    pub writes: u8,
    /// Restarts whose parent lives, with any disk.
    pub crashes: u8,
    /// Restarts whose parent is new, with any disk.
    pub power_losses: u8,
    /// Pacts and goodbyes.
    pub pacts: u8,
    /// Messages that are held up at one time.
    pub delayed: u8,
    /// Requests that a follower takes, and syncs only later or never.
    pub unsynced: u8,
    /// Sessions that are replaced while both processes live.
    pub reconnections: u8,
    /// Copies of a disk, which can come back after the disk has gone another way.
    pub backups: u8,
    /// True statements of an operator's.
    pub orders: u8,
}

/// With what is left of the bounds, and how much of the script has been taken.
type State = (Cluster, Bounds, usize);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Forgetting {
    /// One disk of three at a time, or two of five.
    Minority,
    /// The first two may be emptied or founded again at any time, and the store may have to wait.
    TwoEmptied,
    /// Any disks may be from before a change of members, and the store may have to wait.
    BeforeChange,
    AnyDisks,
}

struct Search {
    first: State,
    forgetting: Forgetting,
    /// Steps that come in this order, each at any moment, and do not count against the bounds.
    script: Vec<Action>,
}

impl Bounds {
    /// Searches from the end of `opening`, whose steps do not count against the bounds.
    #[track_caller]
    pub fn check_after(self, opening: &[Action]) {
        self.check(Members::THREE, opening, &[], Forgetting::Minority);
    }

    /// The same while any disks forget at any time. Writes are then lost, but never in silence.
    #[track_caller]
    pub fn check_doubt_after(self, opening: &[Action]) {
        self.check(Members::THREE, opening, &[], Forgetting::AnyDisks);
    }

    /// The same while two disks are emptied or founded again, also both at once.
    #[track_caller]
    pub fn check_wait_after(self, opening: &[Action]) {
        self.check(Members::THREE, opening, &[], Forgetting::TwoEmptied);
    }

    /// Five members always mind doubt, since their floors rest on it.
    #[track_caller]
    pub fn check(
        self,
        plan: impl Into<Plan>,
        opening: &[Action],
        script: &[Action],
        forgetting: Forgetting,
    ) {
        let plan = plan.into();
        let mut cluster =
            Cluster::new(plan, plan != Members::THREE.into() || forgetting == Forgetting::AnyDisks);
        for action in opening {
            let is_possible =
                matches!(action, Action::Hurry(..) | Action::ReadSlowly(_) | Action::Hear(_))
                    || steps(&cluster, forgetting).contains(action);
            assert!(is_possible, "{action:?} is not possible");
            cluster.take(*action);
        }
        let threads = std::env::var("MODEL_THREADS").map_or(1, |it| it.parse().expect("a number"));
        let checker = Search { first: (cluster, self, 0), forgetting, script: script.into() }
            .checker()
            .threads(threads)
            .finish_when(HasDiscoveries::Any);
        let checker = checker.spawn_bfs().join();
        println!("{} states", checker.unique_state_count());
        // One fault can break several promises, and they come in no fixed order.
        let broken = checker.discoveries().into_iter().map(|(promise, path)| {
            let steps: Vec<_> = path.into_actions().iter().map(|it| format!("{it:?}")).collect();
            format!("it is not true that {promise}:\n{}\n", steps.join("\n"))
        });
        let broken = String::from_iter(broken);
        assert!(broken.is_empty(), "{broken}");
    }
}

/// What a member's disk may turn into, unless too many have forgotten: any shorter log with any
/// lower term, down to an empty disk, or a backup.
fn old_disks(cluster: &Cluster, id: MemberId, forgetting: Forgetting) -> Vec<Disk> {
    let forgetful = cluster.members.without(id).filter(|other| cluster.has_forgotten(other));
    let is_five = cluster.voters().size == Size::Five && cluster.plan.goal(true).size == Size::Five;
    if forgetful.count() > usize::from(is_five) && forgetting == Forgetting::Minority {
        return Vec::new();
    }
    if forgetting == Forgetting::TwoEmptied {
        let is_emptied = id != MemberId::ALL[2];
        return [Disk::default(), Disk::founded()].into_iter().filter(|_| is_emptied).collect();
    }
    let disk = cluster.host(id).disk;
    let logs = (0..=disk.log.len).map(|len| disk.log.prefix(len));
    let earlier = logs
        .flat_map(|log| (log.term()..=disk.term).map(move |term| Disk { term, vote: None, log }));
    earlier.chain(cluster.backup.filter(|(of, _)| *of == id).map(|(_, disk)| disk)).collect()
}

fn steps(cluster: &Cluster, forgetting: Forgetting) -> Vec<Action> {
    let mut actions = Vec::new();
    cluster.members.iter().for_each(|id| own_steps(cluster, id, forgetting, &mut actions));
    cluster.pairs().for_each(|(from, to)| shared_steps(cluster, from, to, &mut actions));
    actions
}

fn own_steps(cluster: &Cluster, id: MemberId, forgetting: Forgetting, actions: &mut Vec<Action>) {
    let host = cluster.host(id);
    let leads = matches!(host.role, Role::Leader(_));
    let others = cluster.members.without(id);
    let may_confirm = host.phase() == Phase::Asking
        && !host.has_forgotten
        && others.iter().any(|missing| cluster.is_off(missing))
        && (others.count() == 2
            || others.iter().all(|it| cluster.is_off(it) || cluster.is_connected(id, it)));
    let witnesses = host.pacts.own().map(|pact| pact.witnesses).unwrap_or_default();
    let steps = [
        (!leads && host.may_stand(), Action::Stand(id)),
        (leads, Action::Write(id)),
        (leads && cluster.may_step(id, false), Action::Step(id, false)),
        (leads && cluster.may_step(id, true), Action::Step(id, true)),
        (
            cluster.aside.as_ref().map(|it| it.id).or(cluster.awaited()) == Some(id),
            Action::Swap(id),
        ),
        (host.disk != host.now, Action::Sync(id)),
        (true, Action::BackUp(id)),
        (cluster.reading.contains(id) && host.phase() == Phase::Behind, Action::FinishReading(id)),
        (host.pacts.own().is_some(), Action::Release(id)),
        (may_confirm, Action::DiskNotRestored(id)),
        (witnesses.iter().any(|it| cluster.is_off(it)), Action::WitnessIsOff(id)),
    ];
    actions.extend(steps.into_iter().filter_map(|(is_possible, step)| is_possible.then_some(step)));
    let counts = cluster.plan.0.minority()..=cluster.members.minority();
    let pacts =
        counts.flat_map(|count| others.subsets(count)).filter(|_| host.pacts.own().is_none());
    actions.extend(pacts.map(|witnesses| Action::Promise(id, Pact { witnesses })));
    for disk in old_disks(cluster, id, forgetting).into_iter().map(Some).chain([None]) {
        actions.extend([Action::Crash(id, disk), Action::PowerLoss(id, disk)]);
    }
}

fn is_releasing(pacts: &Pacts) -> bool {
    let mut released = pacts.clone();
    released.release();
    released == *pacts
}

fn shared_steps(cluster: &Cluster, from: MemberId, to: MemberId, actions: &mut Vec<Action>) {
    use Timing::{LateReply, LateRequest, Prompt, Unsynced};
    let host = cluster.host(from);
    actions.extend((from < to).then_some(Action::Connect(from, to)));
    if cluster.delayed.iter().any(|message| (message.from, message.to) == (from, to)) {
        actions.extend([Prompt, LateReply, Unsynced].map(|it| Action::Arrive(from, to, it)));
    }
    if !cluster.is_connected(from, to) {
        return;
    }
    let mut send = |request, timings: &[Timing]| {
        actions.extend(timings.iter().map(|timing| Action::Send(from, to, request, *timing)));
    };
    // Any other pledge changes nothing that bears on safety.
    let is_bound = |pacts: &Pacts, to| pacts.own().is_some_and(|pact| pact.witnesses.contains(to));
    let theirs = &cluster.host(to).pacts;
    let is_awaited = is_bound(theirs, from) && is_releasing(theirs);
    if is_bound(&host.pacts, to) || theirs.held(from).is_some() || is_awaited {
        send(Request::Pledge, &[Prompt, LateRequest]);
    }
    // A question that is held up is no different from one asked later, except that it may be unfenced.
    if host.phase() != Phase::Whole {
        send(Request::Ask, &[Prompt, LateReply]);
    }
    let all = [Prompt, LateRequest, LateReply, Unsynced];
    match host.role {
        Role::Follower => {}
        Role::Candidate(_) => send(Request::Vote, &all),
        Role::Leader(_) => (1..=host.now.log.len).for_each(|len| send(Request::Append(len), &all)),
    }
}

/// What is left of the bounds after `action`, if they allow it.
fn spend(mut left: Bounds, cluster: &Cluster, action: Action) -> Option<Bounds> {
    let count = match action {
        Action::Stand(_) => &mut left.elections,
        Action::Write(_) => &mut left.writes,
        Action::Crash(..) => &mut left.crashes,
        Action::PowerLoss(..) => &mut left.power_losses,
        Action::Promise(..) => &mut left.pacts,
        Action::Send(.., Timing::Unsynced) | Action::Arrive(.., Timing::Unsynced) => {
            &mut left.unsynced
        }
        Action::Send(.., Timing::LateRequest | Timing::LateReply) if left.delayed == 0 => {
            return None;
        }
        Action::Connect(a, b) if cluster.is_connected(a, b) => &mut left.reconnections,
        Action::Swap(_) => return None,
        Action::BackUp(_) => &mut left.backups,
        Action::DiskNotRestored(_) | Action::WitnessIsOff(_) => &mut left.orders,
        _ => return Some(left),
    };
    *count = count.checked_sub(1)?;
    Some(left)
}

impl Model for Search {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![self.first.clone()]
    }

    fn actions(&self, (cluster, _, taken): &State, actions: &mut Vec<Action>) {
        *actions = steps(cluster, self.forgetting);
        actions.extend(
            self.script
                .get(*taken)
                .filter(|it| matches!(it, Action::GreetLate(..) | Action::Hear(_))),
        );
    }

    fn next_state(&self, (before, left, taken): &State, action: Action) -> Option<State> {
        let is_scripted = self.script.get(*taken) == Some(&action);
        let left = if is_scripted { *left } else { spend(*left, before, action)? };
        let mut cluster = before.clone();
        cluster.take(action);
        let taken = taken + usize::from(is_scripted);
        if left.pacts == 0
            && !self.script[taken..].iter().any(|it| matches!(it, Action::Promise(..)))
        {
            cluster.forget_ended_pacts();
        }
        let is_within = cluster.delayed.len() <= left.delayed.into();
        (is_within && cluster != *before).then_some((cluster, left, taken))
    }

    fn properties(&self) -> Vec<Property<Self>> {
        if self.forgetting == Forgetting::AnyDisks {
            return vec![Property::<Self>::always("no loss is hidden", |_, (it, ..)| {
                !it.hides_a_loss
            })];
        }
        let keeps = Property::<Self>::always("no write is lost", |_, (it, ..)| !it.loses_a_write());
        if self.forgetting != Forgetting::Minority {
            return vec![keeps];
        }
        let mut all = vec![
            keeps,
            Property::<Self>::always("no term is led twice", |_, (it, ..)| !it.leads_twice()),
            Property::<Self>::always("the store resumes", |_, (it, ..)| it.settles_after_change()),
        ];
        if self.first.0.plan == Members::FIVE.into() {
            all.extend([
                Property::<Self>::always("two failures raise no doubt", |_, (it, ..)| {
                    !it.doubts_needlessly()
                }),
                Property::<Self>::always("the store resumes without two", |_, (it, ..)| {
                    it.settles_short_handed()
                }),
            ]);
        }
        all
    }
}
