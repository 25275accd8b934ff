//! A model check of moving in from LND: every interleaving of two operators' commands, each of which
//! may be killed at any step, with LND starting whenever it can, and a store that is put back.
//! A second world has one operator, who may give any command a copy of LND's database, and a peer that
//! may prove any state old. In a third, that peer races both operators. In a fourth, one operator's
//! store is put back around channels that are in use.
//!
//! This is a model of the design and shares no code with the node. All channels are one number, which
//! each update raises, and which also serves as the digest.

use stateright::{Checker, HasDiscoveries, Model, Property};

const ONE_ACTS: &str = "LND cannot start once Picket has signed";
const LATEST: &str = "Picket begins from LND's last state";
const VOID_FIRST: &str = "Picket dials no peer while LND can start";
const ONE_CAN: &str = "commands can always bring one of the two into service";
const ONE_COMMAND: &str = "one command does, unless the store was put back";
const NEVER_AGAIN: &str = "a refuted state is never proved again";
const NO_PERMIT: &str = "no commit that begins after a refutation makes the mark final";
const GOOD_ADVICE: &str = "an undo advises starting LND only if it can start, and is not refuted";
const BLAME: &str = "a proof is put down to LND only if Picket has never changed the channels";

/// One rule of the design, left out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    TriesWithoutAMark,
    IgnoresTheDigest,
    MarksAChangedState,
    GoesLiveBeforeTheMarkIsFinal,
    UnmarksBeforeVoiding,
    UnmarksAFinalMark,
    VoidsWhileCommitting,
    VoidsWhatItHasNotSeen,
    UndoesOnlyItsOwnAttempt,
    TakesOnlyItsOwnFinalMark,
    KeepsAnyAttemptUnderAFinalMark,
    MarksACopy,
    FinishesOnACopy,
    UndoesOnACopy,
    ProvesWhatWasRefuted,
    AdvisesByThePhase,
    PermitsWhatWasRefuted,
    VoidsALateRefutationFirst,
    RefusesARefutedFinalMark,
    BlamesLndUnderAFinalMark,
    BlamesLndAfterADoubt,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum World {
    Races,
    Copies,
    Refutations,
    Losses,
}

type Attempt = u8;
type Digest = u8;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Mark {
    #[default]
    Absent,
    Marking(Attempt),
    Marked(Attempt),
    Final(Attempt),
    Undoing(Attempt),
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Phase {
    #[default]
    Awaiting,
    Proved,
    Trial,
    Refuted,
    Committing,
    Live,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Log {
    phase: Phase,
    attempt: Attempt,
    digest: Digest,
    /// No undo drops this.
    refuted: Option<Digest>,
    is_as_imported: bool,
}

impl Log {
    fn is_refuted(&self) -> bool {
        self.phase >= Phase::Trial && self.refuted >= Some(self.digest)
    }
}

type Receipt = (Mark, Digest);

/// What a command does next, with what it remembers. Each is one call to Picket, or one transaction of LND's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Step {
    Export,
    Prove(Digest),

    Try,
    BeginMark(Log),
    EndMark(Log),
    ShowMark(Receipt),

    Commit,
    Permit,
    Finish(Attempt),
    ShowFinal(Receipt),

    Undo,
    ReadMark(Log),
    Void(Log, Receipt),
    BeginUnmark(Attempt),
    EndUnmark(Attempt),
    Advise,
}

const COMMANDS: [Step; 4] = [Step::Export, Step::Try, Step::Commit, Step::Undo];

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    mark: Mark,
    /// What the mark was made for. A final receipt repeats it, and does not read the channels.
    marked: Digest,
    channels: Digest,
    log: Log,
    backup: Option<Log>,
    commands: [Option<Step>; 2],
    attempts: Attempt,
    was_put_back: bool,
    has_signed: bool,
    /// Its `mark`, `marked` and `channels`.
    copy: Option<(Mark, Digest, Digest)>,
    is_given_the_copy: bool,
    has_seen_refuted: bool,
    was_misled: bool,
    has_permitted_refuted: bool,
    was_used: bool,
}

impl State {
    fn swap_databases(&mut self) {
        let copy = self.copy.replace((self.mark, self.marked, self.channels));
        (self.mark, self.marked, self.channels) = copy.unwrap();
    }

    fn receipt(&self) -> Receipt {
        (self.mark, if matches!(self.mark, Mark::Final(_)) { self.marked } else { self.channels })
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// This kills the operator's last command, if that still runs.
    Run(usize, Step),
    Continue(usize),
    LndUpdates,
    BackUpStore,
    PutBackStore,
    CopyDatabase,
    RunOnTheCopy(Step),
    PeerRefutes,
    PeerAgrees,
}

#[derive(Clone, Copy)]
struct Moving(Option<Flaw>, World);

impl Moving {
    fn has(self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    /// The exporter refuses any database but the one in which the running LND was stamped.
    fn take_as_given(self, state: &mut State, step: Step) -> Option<Step> {
        let flaw = match step {
            _ if !state.is_given_the_copy => return self.take(state, step),
            Step::Export | Step::BeginMark(_) | Step::EndMark(_) => Flaw::MarksACopy,
            Step::Finish(_) => Flaw::FinishesOnACopy,
            Step::ReadMark(_) | Step::BeginUnmark(_) | Step::EndUnmark(_) => Flaw::UndoesOnACopy,
            _ => return self.take(state, step),
        };
        self.has(flaw).then(|| {
            state.swap_databases();
            let next = self.take(state, step);
            state.swap_databases();
            next
        })?
    }

    /// Returns the next step, unless the command has ended or was refused.
    fn take(self, state: &mut State, step: Step) -> Option<Step> {
        let State { mark, channels, log, .. } = *state;
        let is_proved = |digest| digest == log.digest || self.has(Flaw::IgnoresTheDigest);
        let is_final = |mark| match mark {
            Mark::Final(of) => of == log.attempt || !self.has(Flaw::TakesOnlyItsOwnFinalMark),
            _ => false,
        };
        match (step, log.phase) {
            (Step::Export, _) => return Some(Step::Prove(channels)),
            (Step::Prove(digest), Phase::Awaiting | Phase::Proved)
                if log.refuted < Some(digest) || self.has(Flaw::ProvesWhatWasRefuted) =>
            {
                state.attempts += 1;
                state.log = Log { phase: Phase::Proved, attempt: state.attempts, digest, ..log };
            }
            (Step::Try, Phase::Proved) => return Some(Step::BeginMark(log)),
            (Step::BeginMark(seen), _) => {
                if mark == Mark::Absent {
                    state.mark = Mark::Marking(seen.attempt);
                    state.marked = seen.digest;
                }
                return Some(Step::EndMark(seen));
            }
            (Step::EndMark(seen), _) => {
                let is_same = channels == state.marked || self.has(Flaw::MarksAChangedState);
                if mark == Mark::Marking(seen.attempt) && is_same {
                    state.mark = Mark::Marked(seen.attempt);
                }
                return Some(Step::ShowMark(state.receipt()));
            }
            (Step::ShowMark((mark, digest)), Phase::Proved) if is_proved(digest) => {
                let is_marked = mark == Mark::Marked(log.attempt) || is_final(mark);
                if is_marked || self.has(Flaw::TriesWithoutAMark) {
                    state.log.phase = Phase::Trial;
                    state.log.is_as_imported |= self.1 == World::Losses
                        && (!is_final(mark) || self.has(Flaw::BlamesLndUnderAFinalMark));
                }
            }
            (Step::Commit, Phase::Committing)
                if is_final(mark) && !self.has(Flaw::RefusesARefutedFinalMark) =>
            {
                return Some(Step::ShowFinal(state.receipt()));
            }
            (Step::Commit, Phase::Trial | Phase::Committing) => return Some(Step::Permit),
            (Step::Permit, Phase::Trial | Phase::Committing)
                if !log.is_refuted() || self.has(Flaw::PermitsWhatWasRefuted) =>
            {
                state.has_permitted_refuted |= log.is_refuted();
                let is_hasty = self.has(Flaw::GoesLiveBeforeTheMarkIsFinal);
                state.log.phase = if is_hasty { Phase::Live } else { Phase::Committing };
                return Some(Step::Finish(log.attempt));
            }
            (Step::Finish(attempt), _) => {
                if mark == Mark::Marked(attempt) {
                    state.mark = Mark::Final(attempt);
                }
                return Some(Step::ShowFinal(state.receipt()));
            }
            (Step::ShowFinal((mark, digest)), Phase::Committing)
                if is_final(mark) && is_proved(digest) =>
            {
                state.log.phase = Phase::Live;
            }
            (Step::Undo, phase) if phase != Phase::Live => {
                state.has_seen_refuted = phase == Phase::Refuted;
                return Some(Step::ReadMark(log));
            }
            (Step::ReadMark(seen), _) if self.has(Flaw::UnmarksBeforeVoiding) => {
                return Some(Step::BeginUnmark(seen.attempt));
            }
            (Step::ReadMark(seen), _) => return Some(Step::Void(seen, state.receipt())),
            (Step::Void(seen, receipt), phase) if phase != Phase::Live => {
                return self.void(state, seen, receipt);
            }
            (Step::BeginUnmark(attempt), _) => {
                let is_forced = self.has(Flaw::UnmarksAFinalMark) && mark == Mark::Final(attempt);
                if is_forced || [Mark::Marking(attempt), Mark::Marked(attempt)].contains(&mark) {
                    state.mark = Mark::Undoing(attempt);
                }
                return Some(Step::EndUnmark(attempt));
            }
            (Step::EndUnmark(attempt), _) if mark == Mark::Undoing(attempt) => {
                state.mark = Mark::Absent;
                return self.advice();
            }
            (Step::Advise, _) => {
                let is_forgetful = self.has(Flaw::AdvisesByThePhase);
                let warns =
                    if is_forgetful { state.has_seen_refuted } else { log.refuted.is_some() };
                state.was_misled |=
                    !warns && (mark != Mark::Absent || Some(channels) <= log.refuted);
            }
            _ => {}
        }
        None
    }

    /// A second operator could outdate any advice as it is printed.
    fn advice(self) -> Option<Step> {
        (self.1 == World::Copies).then_some(Step::Advise)
    }

    fn void(self, state: &mut State, seen: Log, (mark, digest): Receipt) -> Option<Step> {
        let log = state.log;
        let may_finish = log.phase == Phase::Committing && mark == Mark::Marked(log.attempt);
        // A permit may be under way, so LND's database decides first, and the next undo voids.
        let is_late = may_finish && log.is_refuted() && seen == log;
        if is_late && !self.has(Flaw::VoidsALateRefutationFirst) {
            return Some(Step::BeginUnmark(log.attempt));
        }
        let may_finish = may_finish && !is_late;
        let can_commit = digest == log.digest || self.has(Flaw::KeepsAnyAttemptUnderAFinalMark);
        if matches!(mark, Mark::Final(_)) && can_commit
            || may_finish && !self.has(Flaw::VoidsWhileCommitting)
            || seen != log && !self.has(Flaw::VoidsWhatItHasNotSeen)
        {
            return None;
        }
        state.log =
            Log { refuted: log.refuted, is_as_imported: log.is_as_imported, ..Log::default() };
        let of = match mark {
            Mark::Absent => return self.advice(),
            Mark::Final(_) => return None,
            Mark::Marking(of) | Mark::Marked(of) | Mark::Undoing(of) => of,
        };
        (of == log.attempt || !self.has(Flaw::UndoesOnlyItsOwnAttempt))
            .then_some(Step::BeginUnmark(of))
    }

    /// Whether at most so many commands, run to their ends, leave one of the two able to act.
    fn is_within(self, commands: usize, state: &State) -> bool {
        let after = |command: &Step| {
            let (mut state, mut next) = (*state, Some(*command));
            while let Some(step) = next {
                next = self.take(&mut state, step);
            }
            state
        };
        state.mark == Mark::Absent
            || state.log.phase == Phase::Live
            || commands > 0 && COMMANDS.iter().any(|it| self.is_within(commands - 1, &after(it)))
    }
}

impl Model for Moving {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State::default()]
    }

    fn actions(&self, _: &State, actions: &mut Vec<Action>) {
        for operator in 0..if matches!(self.1, World::Copies | World::Losses) { 1 } else { 2 } {
            actions.extend(COMMANDS.map(|command| Action::Run(operator, command)));
            actions.push(Action::Continue(operator));
        }
        actions.push(Action::LndUpdates);
        if self.1 == World::Races {
            actions.extend([Action::BackUpStore, Action::PutBackStore]);
        } else if self.1 == World::Losses {
            actions.extend([Action::BackUpStore, Action::PutBackStore, Action::PeerAgrees]);
        } else if self.1 == World::Refutations {
            actions.push(Action::PeerRefutes);
        } else {
            actions.extend([Action::CopyDatabase, Action::PeerRefutes]);
            actions.extend(COMMANDS.map(Action::RunOnTheCopy));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let mut state = *state;
        match action {
            Action::Run(operator, step) => {
                state.is_given_the_copy = false;
                state.commands[operator] = self.take(&mut state, step);
            }
            Action::RunOnTheCopy(step) if state.copy.is_some() => {
                state.is_given_the_copy = true;
                state.commands[0] = self.take_as_given(&mut state, step);
            }
            Action::Continue(operator) => {
                let step = state.commands[operator]?;
                state.commands[operator] = self.take_as_given(&mut state, step);
            }
            // One that runs against the rules is stopped only by the last fence.
            Action::LndUpdates if matches!(state.mark, Mark::Absent | Mark::Marking(_)) => {
                state.channels += 1;
            }
            Action::BackUpStore if state.backup.is_none() => state.backup = Some(state.log),
            Action::PutBackStore => {
                (state.log, state.was_put_back) = (state.backup?, true);
                state.log.is_as_imported &= self.has(Flaw::BlamesLndAfterADoubt);
            }
            Action::PeerAgrees if state.log.phase == Phase::Live => {
                (state.log.is_as_imported, state.was_used) = (false, true);
            }
            Action::CopyDatabase => state.copy = Some((state.mark, state.marked, state.channels)),
            Action::PeerRefutes if state.log.phase == Phase::Trial => {
                (state.log.phase, state.log.refuted) = (Phase::Refuted, Some(state.log.digest));
            }
            Action::PeerRefutes if state.log.phase == Phase::Committing => {
                state.log.refuted = Some(state.log.digest);
            }
            _ => return None,
        }
        state.has_signed |= state.log.phase == Phase::Live;
        state.commands.sort_unstable_by(|a, b| b.cmp(a));
        (state.channels <= 1 && state.attempts <= 2).then_some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_ACTS, |_, state: &State| {
                !state.has_signed || matches!(state.mark, Mark::Final(_))
            }),
            Property::always(LATEST, |_, state: &State| {
                state.log.phase != Phase::Live || state.log.digest == state.channels
            }),
            Property::always(VOID_FIRST, |_, state: &State| {
                let dials = state.log.phase == Phase::Live
                    || state.log.phase >= Phase::Trial && !state.log.is_refuted();
                state.was_put_back || !dials || state.mark != Mark::Absent
            }),
            Property::always(ONE_CAN, |model: &Self, state| model.is_within(4, state)),
            Property::always(ONE_COMMAND, |model: &Self, state: &State| {
                state.was_put_back || model.is_within(1, state)
            }),
            Property::always(NEVER_AGAIN, |_, state: &State| {
                state.log.phase != Phase::Proved || state.log.refuted < Some(state.log.digest)
            }),
            Property::always(GOOD_ADVICE, |_, state: &State| !state.was_misled),
            Property::always(NO_PERMIT, |_, state: &State| !state.has_permitted_refuted),
            Property::always(BLAME, |_, state: &State| {
                !(state.log.is_as_imported && state.was_used)
            }),
            Property::sometimes("a second import goes live", |_, state: &State| {
                state.log == Log { phase: Phase::Live, attempt: 2, digest: 1, ..state.log }
            }),
        ]
    }
}

#[test]
fn never_two_act_and_one_always_can() {
    for world in [World::Races, World::Copies, World::Refutations, World::Losses] {
        let checker = Moving(None, world).checker().spawn_bfs().join();
        println!("{world:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_is_needed() {
    let races = [
        (Flaw::TriesWithoutAMark, VOID_FIRST),
        (Flaw::IgnoresTheDigest, LATEST),
        (Flaw::MarksAChangedState, LATEST),
        (Flaw::GoesLiveBeforeTheMarkIsFinal, ONE_ACTS),
        (Flaw::UnmarksBeforeVoiding, VOID_FIRST),
        (Flaw::UnmarksAFinalMark, ONE_ACTS),
        (Flaw::VoidsWhileCommitting, ONE_COMMAND),
        (Flaw::VoidsWhatItHasNotSeen, ONE_COMMAND),
        (Flaw::UndoesOnlyItsOwnAttempt, ONE_CAN),
        (Flaw::TakesOnlyItsOwnFinalMark, ONE_CAN),
        (Flaw::KeepsAnyAttemptUnderAFinalMark, ONE_CAN),
    ];
    let copies = [
        (Flaw::MarksACopy, VOID_FIRST),
        (Flaw::FinishesOnACopy, ONE_ACTS),
        (Flaw::UndoesOnACopy, GOOD_ADVICE),
        (Flaw::ProvesWhatWasRefuted, NEVER_AGAIN),
        (Flaw::AdvisesByThePhase, GOOD_ADVICE),
    ];
    let refutations = [
        (Flaw::PermitsWhatWasRefuted, NO_PERMIT),
        (Flaw::VoidsALateRefutationFirst, ONE_CAN),
        (Flaw::RefusesARefutedFinalMark, ONE_CAN),
    ];
    let races = races.map(|it| (World::Races, it)).into_iter();
    let races = races.chain(refutations.map(|it| (World::Refutations, it)));
    let losses = [Flaw::BlamesLndUnderAFinalMark, Flaw::BlamesLndAfterADoubt];
    let races = races.chain(losses.map(|it| (World::Losses, (it, BLAME))));
    for (world, (flaw, broken)) in races.chain(copies.map(|it| (World::Copies, it))) {
        let checker = Moving(Some(flaw), world).checker();
        let checker =
            checker.finish_when(HasDiscoveries::AllOf([broken].into())).spawn_bfs().join();
        assert!(checker.discovery(broken).is_some(), "{flaw:?} does no harm");
    }
}
