//! A model check of the lease and the fence: every interleaving of a small cluster.
//!
//! This is a model of the design and shares no code with `picket-log`. Any instance may go
//! unscheduled for any time, which is a freeze. A write that was sent may land at any later time
//! and any number of times, and a standby may see any head that ever was. Probes and marks are
//! left out: they only ever hold a takeover back. A standby may date a head by its sighting of the
//! one before, however old: the product's limits on that only make it wait longer.
//!
//! With a relay, output becomes a datagram, which may arrive at any later time and any number of times.
//! The relay may freeze and restart. Relays do not affect each other, so one stands for all.
//!
//! A process may die one thread at a time. Each then finishes the system call that it is in, which may
//! send or renew the packet filter. Its parent may revoke its tag there, so as not to wait for its sockets.

use std::collections::BTreeSet;

use stateright::{Checker, HasDiscoveries, Model, Property};

const INSTANCES: usize = 2;
/// Lease lengths in ticks. The holder may move between them, as on a store that slows down.
const LEASES: [u8; 2] = [1, 3];

/// One rule of the design, left out.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    NoFence,
    ReleaseBeforeCommit,
    NoSendCheck,
    NoKernelTimer,
    NoPacketFilter,
    ReleaseBeforeSocketsClose,
    DeadlineFromAnswer,
    LeaseShorterThanDeadline,
    LeaseShorterThanOneInFlight,
    ReleaseBehindAWrite,
    DatedWithoutTheHoldersClock,
    ReleaseBeforeParking,
    PermitWithoutDeadline,
    NoFilterAtRelay,
    HandOverBeforeRecall,
    ParentReleasesBeforeRecall,
    RecallConfirmedInMidSend,
    PermitForAnyRelay,
    RevokeAsFirstThreadEnds,
    RevokeOnlyAtDevices,
}

struct Cluster {
    flaw: Option<Flaw>,
    /// Whether each instance's clock ticks by itself.
    lying_clocks: bool,
    /// How far the ticks between two heads are counted. With zero, no head is dated back.
    longest_gap: u8,
    most_writes: usize,
    /// How many of a holder's may be in flight.
    depth: usize,
    has_relay: bool,
    dies_slowly: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Head {
    epoch: u8,
    holder: usize,
    renewals: u8,
    /// Zero once released.
    lease: u8,
    /// The holder's ticks since it first sent the head before.
    gap: u8,
    /// The author of each record. It stands for the hash chain.
    log: Vec<usize>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Instance {
    is_dead: bool,
    is_holder: bool,
    /// The head last seen or committed.
    head: Head,
    /// A standby's ticks until it may swap, or a holder's until its deadline.
    ticks: u8,
    /// The ticks since it last saw or sent a head.
    idle: u8,
    is_open: bool,
    /// Each head that is in flight, and the ticks left of the deadline that it would give.
    in_flight: Vec<(Head, u8)>,
    /// The log behind output that has passed the gate's check and has not been sent.
    in_hand: Option<Vec<usize>>,
    /// It died with its gate open in this epoch, and its sockets are not closed yet. The packet
    /// filter lets them resend while it has `ticks`.
    remains: Option<u8>,
    /// Its first thread has ended, and others have not.
    is_dying: bool,
    /// Whether its parent has revoked its tag, and whether no renewal has undone that.
    is_revoked: bool,
    is_filtered: bool,
}

impl Instance {
    fn killed(&self) -> Self {
        let ticks = if self.is_open { self.ticks } else { 0 };
        let remains = self.is_open.then_some(self.head.epoch);
        let Self { is_revoked, is_filtered, .. } = *self;
        Self { is_dead: true, ticks, remains, is_revoked, is_filtered, ..Self::default() }
    }
}

/// What one instance has given the relay. It outlives that instance.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct Loan {
    /// The epoch of its datagrams, if any could still be admitted.
    datagram: Option<u8>,
    /// What is left of their permit.
    ticks: u8,
    /// One that has passed the relay's check and has not been sent.
    in_hand: Option<u8>,
    /// Whether the relay remembers a recall, and whether it has ever confirmed one.
    is_recalled: bool,
    is_confirmed: bool,
}

impl Loan {
    fn is_over(&self) -> bool {
        self.ticks == 0 || self.is_confirmed
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct State {
    /// Every head that was committed, the current one last.
    heads: Vec<Head>,
    /// Every write that was sent: the head that it expects, and the next.
    writes: BTreeSet<(Head, Head)>,
    instances: [Instance; INSTANCES],
    loans: [Loan; INSTANCES],
    sent_uncommitted: bool,
    sent_superseded: bool,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    Tick(Option<usize>),
    Land(Head, Head),
    Step(usize, Step),
    Relay(usize, RelayStep),
}

#[derive(Clone, Debug, PartialEq)]
enum RelayStep {
    Admit,
    PassOn,
    Recall,
    Restart,
}

#[derive(Clone, Debug, PartialEq)]
enum Step {
    See(Head),
    Swap,
    Append { lease: u8, with_record: bool },
    LearnOutcome,
    Check,
    Send,
    Park,
    HandOver,
    EndFirstThread,
    Die,
    Revoke,
    Resend,
    CloseSockets,
    ParentReleases,
}

impl State {
    fn head(&self) -> &Head {
        self.heads.last().unwrap()
    }
}

impl Cluster {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn tick(&self, instance: &mut Instance) {
        instance.ticks = instance.ticks.saturating_sub(1);
        if !instance.is_dead {
            instance.idle = self.longest_gap.min(instance.idle + 1);
        }
        for (_, ticks) in &mut instance.in_flight {
            *ticks = ticks.saturating_sub(1);
        }
        if instance.is_open && instance.ticks == 0 && !self.has(Flaw::NoKernelTimer) {
            *instance = instance.killed();
        }
        // Sockets that the filter has silenced are as good as closed.
        if instance.ticks == 0 && !self.has(Flaw::NoPacketFilter) {
            instance.remains = None;
        }
    }

    fn tick_loan(&self, loan: &mut Loan) {
        loan.ticks = loan.ticks.saturating_sub(1);
        if loan.ticks == 0 {
            loan.datagram.take_if(|_| !self.has(Flaw::PermitWithoutDeadline));
            loan.in_hand.take_if(|_| !self.has(Flaw::NoFilterAtRelay));
        }
    }

    fn relay_step(&self, state: &mut State, id: usize, step: RelayStep) -> Option<()> {
        let (epoch, loan) = (state.head().epoch, &mut state.loans[id]);
        match step {
            RelayStep::Admit if !loan.is_recalled => loan.in_hand = Some(loan.datagram?),
            RelayStep::PassOn => state.sent_superseded |= epoch > loan.in_hand.take()?,
            RelayStep::Recall
                if !state.instances[id].is_open
                    && !loan.is_over()
                    && (loan.in_hand.is_none() || self.has(Flaw::RecallConfirmedInMidSend)) =>
            {
                (loan.is_recalled, loan.is_confirmed) = (true, true)
            }
            RelayStep::Restart => {
                (loan.in_hand, loan.is_recalled) = (None, false);
                loan.datagram.take_if(|_| !self.has(Flaw::PermitForAnyRelay));
            }
            _ => return None,
        }
        Some(())
    }

    /// `None` if the step is not possible.
    fn step(&self, state: &mut State, id: usize, step: Step) -> Option<()> {
        let (stored, mut me) = (state.head().clone(), state.instances[id].clone());
        let (tip, asked) = me.in_flight.last().cloned().unwrap_or((me.head.clone(), me.ticks));
        let is_within = state.writes.len() < self.most_writes;
        let may_write = is_within && me.in_flight.is_empty();
        let may_overlap = is_within && me.in_flight.len() < self.depth && tip.lease > 0;
        let is_loan_over = state.loans[id].is_over();
        let renewed = Head { renewals: tip.renewals + 1, gap: me.idle, ..tip.clone() };
        let mut write = |me: &mut Instance, next: Head, ticks: u8| {
            state.writes.insert((tip.clone(), next.clone()));
            me.in_flight.push((next, ticks));
            me.idle = 0;
        };
        match step {
            Step::ParentReleases
                if me.is_dead
                    && may_write
                    && stored.epoch > 0
                    && stored.holder == id
                    && (is_loan_over || self.has(Flaw::ParentReleasesBeforeRecall))
                    && (me.remains.is_none()
                        || me.is_revoked
                        || self.has(Flaw::ReleaseBeforeSocketsClose)) =>
            {
                state.writes.insert((stored.clone(), Head { lease: 0, ..stored }));
            }
            Step::Revoke
                if me.is_dead || me.is_dying && self.has(Flaw::RevokeAsFirstThreadEnds) =>
            {
                (me.is_revoked, me.is_filtered) = (true, !self.has(Flaw::RevokeOnlyAtDevices));
            }
            Step::Resend if !me.is_filtered => state.sent_superseded |= stored.epoch > me.remains?,
            Step::CloseSockets if me.remains.is_some() => (me.remains, me.ticks) = (None, 0),
            _ if me.is_dead => return None,
            Step::Die => me = me.killed(),
            _ if me.is_dying && !matches!(step, Step::Send | Step::LearnOutcome) => return None,
            Step::EndFirstThread => me.is_dying = true,
            Step::See(head) if !me.is_holder && me.in_flight.is_empty() && head != me.head => {
                let is_next = (head.epoch, head.holder, head.renewals)
                    == (me.head.epoch, me.head.holder, me.head.renewals + 1);
                let gap = if self.has(Flaw::DatedWithoutTheHoldersClock) { 0 } else { head.gap };
                let age = if is_next { me.idle.saturating_sub(gap) } else { 0 };
                (me.ticks, me.idle, me.head) = (head.lease.saturating_sub(age), 0, head);
            }
            Step::Swap if !me.is_holder && may_write && me.ticks == 0 => {
                let (epoch, log) = (me.head.epoch + 1, me.head.log.clone());
                write(
                    &mut me,
                    Head { epoch, holder: id, renewals: 0, lease: LEASES[0], gap: 0, log },
                    LEASES[0],
                );
            }
            Step::Append { lease, with_record } if me.is_holder && may_overlap => {
                let covered =
                    if self.has(Flaw::LeaseShorterThanOneInFlight) { me.ticks } else { asked };
                let ticks = lease.max(covered);
                let lease = if self.has(Flaw::LeaseShorterThanDeadline) { lease } else { ticks };
                let mut next = Head { lease, ..renewed };
                next.log.extend(with_record.then_some(id));
                write(&mut me, next, ticks);
            }
            Step::HandOver
                if me.is_holder
                    && (may_write || may_overlap && self.has(Flaw::ReleaseBehindAWrite))
                    && (is_loan_over || self.has(Flaw::HandOverBeforeRecall))
                    && (!me.is_open || self.has(Flaw::ReleaseBeforeParking)) =>
            {
                write(&mut me, Head { lease: 0, ..renewed }, 0);
            }
            Step::LearnOutcome if !me.in_flight.is_empty() => match me.in_flight.remove(0) {
                (next, ticks) if state.heads.contains(&next) && next.lease > 0 => {
                    me.ticks = if self.has(Flaw::DeadlineFromAnswer) { next.lease } else { ticks };
                    (me.head, me.is_holder, me.is_filtered) = (next, true, false);
                    // A holder recalls its permits only when it has parked for good.
                    me.is_open |= me.ticks > 0 && !state.loans[id].is_confirmed;
                }
                _ if stored == me.head => return None,
                _ if me.is_holder => me = Instance { is_dead: true, ..Instance::default() },
                _ => {}
            },
            Step::Check
                if me.is_holder && (me.is_open && me.ticks > 0 || self.has(Flaw::NoSendCheck)) =>
            {
                let early = me.in_flight.last().filter(|_| self.has(Flaw::ReleaseBeforeCommit));
                me.in_hand = Some(early.map_or(&me.head, |(next, _)| next).log.clone());
            }
            Step::Send => {
                state.sent_uncommitted |= !stored.log.starts_with(&me.in_hand.take()?);
                state.sent_superseded |= stored.epoch > me.head.epoch;
                if self.has_relay {
                    (state.loans[id].datagram, state.loans[id].ticks) =
                        (Some(me.head.epoch), me.ticks);
                }
            }
            Step::Park if me.is_open && me.in_hand.is_none() => me.is_open = false,
            _ => return None,
        }
        state.instances[id] = me;
        Some(())
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            heads: vec![Head::default()],
            writes: BTreeSet::new(),
            instances: Default::default(),
            loans: Default::default(),
            sent_uncommitted: false,
            sent_superseded: false,
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Step::*;
        actions.push(Action::Tick(None));
        actions.extend(state.writes.iter().cloned().map(|(from, to)| Action::Land(from, to)));
        for id in 0..INSTANCES {
            actions.extend(self.lying_clocks.then_some(Action::Tick(Some(id))));
            let appends =
                LEASES.map(|lease| [false, true].map(|with_record| Append { lease, with_record }));
            let steps = [Swap, LearnOutcome, Check, Send, Park, HandOver, Die, ParentReleases]
                .into_iter()
                .chain([Resend, CloseSockets])
                .chain([EndFirstThread, Revoke].into_iter().filter(|_| self.dies_slowly))
                .chain(appends.into_iter().flatten())
                .chain(state.heads.iter().cloned().map(See));
            actions.extend(steps.map(|step| Action::Step(id, step)));
            let steps =
                [RelayStep::Admit, RelayStep::PassOn, RelayStep::Recall, RelayStep::Restart];
            actions.extend(
                steps.into_iter().filter(|_| self.has_relay).map(|step| Action::Relay(id, step)),
            );
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = state.clone();
        match action {
            Action::Tick(Some(id)) => self.tick(&mut state.instances[id]),
            Action::Tick(None) => {
                state.instances.iter_mut().for_each(|instance| self.tick(instance));
                state.loans.iter_mut().for_each(|loan| self.tick_loan(loan));
            }
            Action::Land(expected, next) => {
                let is_unfenced = self.has(Flaw::NoFence) && !state.heads.contains(&next);
                if next == *state.head() || expected != *state.head() && !is_unfenced {
                    return None;
                }
                state.heads.push(next);
            }
            Action::Step(id, step) => self.step(&mut state, id, step)?,
            Action::Relay(id, step) => self.relay_step(&mut state, id, step)?,
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(LOG_ONLY_GROWS, |_, state: &State| {
                state.heads.is_sorted_by(|a, b| a.epoch <= b.epoch && b.log.starts_with(&a.log))
            }),
            Property::always(ONLY_COMMITTED_OUTPUT, |_, state: &State| !state.sent_uncommitted),
            Property::always(SUPERSEDED_IS_SILENT, |_, state: &State| !state.sent_superseded),
            Property::sometimes(BOTH_WRITE, |_, state: &State| state.head().log == [0, 1]),
        ]
    }
}

const LOG_ONLY_GROWS: &str = "the log only grows";
const ONLY_COMMITTED_OUTPUT: &str = "only committed output leaves";
const SUPERSEDED_IS_SILENT: &str = "a superseded instance is silent";
const BOTH_WRITE: &str = "a successor continues the log";

fn cluster(flaw: Option<Flaw>, lying_clocks: bool) -> Cluster {
    let most_writes = std::env::var("MODEL_WRITES").map_or(4, |count| count.parse().unwrap());
    let (has_relay, dies_slowly) = (false, false);
    Cluster { flaw, lying_clocks, longest_gap: 0, most_writes, depth: 3, has_relay, dies_slowly }
}

/// Dating multiplies the states, so it gets one write less.
fn dating(flaw: Option<Flaw>) -> Cluster {
    let cluster = cluster(flaw, false);
    Cluster { longest_gap: LEASES[1], most_writes: cluster.most_writes - 1, ..cluster }
}

/// So does a relay. Three writes are a swap, a release and the next swap.
fn relayed(flaw: Option<Flaw>) -> Cluster {
    Cluster { has_relay: true, longest_gap: 0, ..dating(flaw) }
}

/// Explores every state, and returns the properties that some state breaks.
fn broken(cluster: Cluster) -> BTreeSet<&'static str> {
    let checker = cluster.checker().spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let mut found: BTreeSet<_> = checker.discoveries().into_keys().collect();
    assert!(found.remove(BOTH_WRITE), "the model never gets as far as a takeover");
    found
}

fn breaks(flaw: Flaw, property: &'static str) -> bool {
    let checker = cluster(Some(flaw), false).checker();
    let checker = checker.finish_when(HasDiscoveries::AllOf([property].into())).spawn_bfs().join();
    checker.discovery(property).is_some()
}

#[test]
fn the_design_keeps_every_promise() {
    assert_eq!(broken(cluster(None, false)), [].into());
}

#[test]
fn a_head_may_be_dated_by_a_sighting_of_any_age_but_only_with_the_holders_clock() {
    let breaks_silence = |flaw| {
        let checker = dating(flaw).checker().spawn_bfs().join();
        checker.discovery(SUPERSEDED_IS_SILENT).is_some()
    };
    assert!(!breaks_silence(None));
    assert!(breaks_silence(Some(Flaw::DatedWithoutTheHoldersClock)));
}

#[test]
fn a_relay_keeps_the_silence_but_only_with_every_rule_of_permits() {
    use Flaw::*;
    let breaks_silence = |flaw| {
        let checker =
            relayed(flaw).checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        println!("{} states", checker.unique_state_count());
        checker.discovery(SUPERSEDED_IS_SILENT).is_some()
    };
    assert!(!breaks_silence(None));
    let flaws = [
        PermitWithoutDeadline,
        NoFilterAtRelay,
        HandOverBeforeRecall,
        ParentReleasesBeforeRecall,
        RecallConfirmedInMidSend,
        PermitForAnyRelay,
    ];
    assert_eq!(flaws.map(|flaw| breaks_silence(Some(flaw))), [true; 6]);
}

#[test]
fn a_parent_need_not_wait_for_sockets_once_every_thread_has_ended_and_the_tag_is_revoked() {
    let breaks_silence = |flaw| {
        let cluster = Cluster { dies_slowly: true, has_relay: false, ..relayed(flaw) };
        let checker = cluster.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
        checker.discovery(SUPERSEDED_IS_SILENT).is_some()
    };
    let flaws = [None, Some(Flaw::RevokeAsFirstThreadEnds), Some(Flaw::RevokeOnlyAtDevices)];
    assert_eq!(flaws.map(breaks_silence), [false, true, true]);
}

#[test]
fn lying_clocks_cost_only_silence() {
    assert_eq!(broken(cluster(None, true)), [SUPERSEDED_IS_SILENT].into());
}

#[test]
fn money_needs_the_fence_and_the_wait_for_a_commit() {
    assert!(breaks(Flaw::NoFence, LOG_ONLY_GROWS));
    assert!(breaks(Flaw::ReleaseBeforeCommit, ONLY_COMMITTED_OUTPUT));
}

#[test]
fn silence_needs_every_rule_of_the_lease() {
    assert!(breaks(Flaw::NoSendCheck, SUPERSEDED_IS_SILENT));
    assert!(breaks(Flaw::NoKernelTimer, SUPERSEDED_IS_SILENT));
    assert!(breaks(Flaw::NoPacketFilter, SUPERSEDED_IS_SILENT));
    assert!(breaks(Flaw::ReleaseBeforeSocketsClose, SUPERSEDED_IS_SILENT));
    assert!(breaks(Flaw::DeadlineFromAnswer, SUPERSEDED_IS_SILENT));
    assert!(breaks(Flaw::LeaseShorterThanDeadline, SUPERSEDED_IS_SILENT));
    assert!(breaks(Flaw::LeaseShorterThanOneInFlight, SUPERSEDED_IS_SILENT));
    assert!(breaks(Flaw::ReleaseBehindAWrite, SUPERSEDED_IS_SILENT));
    assert!(breaks(Flaw::ReleaseBeforeParking, SUPERSEDED_IS_SILENT));
}
