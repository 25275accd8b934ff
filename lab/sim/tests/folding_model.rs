//! A model check of folding the history: every interleaving of steps, copies, deletions and faults.
//!
//! This is a model of the design and shares no code with `picket-history`. A segment has one row, a step
//! folds one segment, and two runs make one. The operator lets one disk fail at a time, or two with
//! arbiters, and another only once every host holds all that the log names.

use stateright::{Checker, HasDiscoveries, Model, Property};

const HOSTS: usize = 3;

/// One rule of the design, left out.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    ReportsBeforeSyncing,
    AdoptsOnOneWord,
    KeepsAReplacedHostsWord,
    DeletesBeforeHoldingTheReplacement,
    DeletesBeforeTheCommit,
    DeletesWhatTheLogDoesNotName,
    BasesOnTwoHosts,
}

/// A bit for each row, oldest lowest.
type Rows = u8;
/// A bit for each file: the run of any set of rows, or the segment of one.
type Files = u16;

fn each(mut bits: Files) -> impl Iterator<Item = Files> {
    std::iter::from_fn(move || {
        Files::checked_shl(1, bits.trailing_zeros()).inspect(|bit| bits ^= bit)
    })
}

fn segments(rows: Rows) -> Files {
    Files::from(rows) << 8
}

/// The runs that the manifest of these rows lists.
fn runs(rows: Rows) -> Files {
    Vec::from_iter(each(rows.into())).chunks(2).map(|pair| 1 << pair.iter().sum::<Files>()).sum()
}

fn rows_in(files: Files) -> Rows {
    let of = |file: Files| if file >> 8 > 0 { (file >> 8) as Rows } else { file.ilog2() as Rows };
    each(files).fold(0, |rows, file| rows | of(file))
}

/// Those of `files` that have no row but these.
fn covered(files: Files, rows: Rows) -> Files {
    each(files).filter(|file| rows_in(*file) & !rows == 0).sum()
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Machine {
    files: Files,
    unsynced: Files,
    /// The manifest that it last reported, if reports are kept.
    word: Rows,
}

impl Machine {
    fn holds(&self, files: Files) -> bool {
        self.files & files == files
    }
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
struct Log {
    saved: Rows,
    folded: Rows,
    base: Rows,
}

impl Log {
    fn names(&self) -> Files {
        runs(self.folded) | segments(self.saved & !self.folded)
    }

    /// The rows of the next manifest.
    fn due(&self) -> Option<Rows> {
        each((self.saved & !self.folded).into()).next().map(|row| self.folded | row as Rows)
    }

    /// What it was when it had saved the rows `saved`, and folded the rows `folded`.
    fn earlier(&self, (saved, folded): (Rows, Rows)) -> Self {
        Self { saved: self.saved & saved, folded: self.folded & folded, base: self.base & folded }
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    log: Log,
    /// A step that the active has appended.
    uncommitted: Option<Rows>,
    /// The hosts, and then any arbiters.
    machines: Vec<Machine>,
    sealed: u32,
    /// Since every host last held everything.
    failed_disks: usize,
    was_put_back: bool,
    has_dropped_a_copy: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Action {
    /// On so many hosts from this one on. Arbiters stand in for the others.
    Save(usize, usize),
    Fold(usize),
    Copy(usize),
    Sweep(usize),
    LosePower(usize),
    /// The disk has what the log once named, or nothing, as when the machine is replaced.
    FailDisk(usize, (Rows, Rows)),
    Adopt,
    Commit,
    TakeOver,
    Base,
    ArbitersDrop,
    SeeAllIsHeld,
    PutBackStore((Rows, Rows)),
}

#[derive(Clone, Copy, Debug)]
struct Cluster {
    flaw: Option<Flaw>,
    arbiters: usize,
    /// Up to three.
    segments: u32,
    fails_disks: bool,
    puts_back: bool,
}

const SMALL: Cluster =
    Cluster { flaw: None, arbiters: 0, segments: 2, fails_disks: true, puts_back: true };

impl Cluster {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn copies(&self) -> usize {
        2 + self.arbiters / 2
    }

    fn sweep(&self, state: &mut State, host: usize) -> Option<()> {
        let appended = state.uncommitted.filter(|_| self.has(Flaw::DeletesBeforeTheCommit));
        let log = Log { folded: appended.unwrap_or(state.log.folded), ..state.log };
        let host = &mut state.machines[host];
        let unnamed = host.files & !log.names();
        let replaced = match self.has(Flaw::DeletesWhatTheLogDoesNotName) {
            true => unnamed,
            false => covered(unnamed, log.folded),
        };
        state.has_dropped_a_copy |= rows_in(host.files & !replaced) != rows_in(host.files);
        (host.holds(runs(log.folded)) || self.has(Flaw::DeletesBeforeHoldingTheReplacement))
            .then(|| host.files &= !replaced)
    }

    fn adopt(&self, state: &mut State) -> Option<()> {
        let due = state.log.due()?;
        let (hosts, arbiters) = state.machines.split_at_mut(HOSTS);
        let words = hosts.iter().filter(|host| host.holds(runs(due)) || host.word == due).count();
        let held = hosts.iter().fold(0, |files, host| files | host.files) & runs(due);
        if words < HOSTS {
            arbiters.iter_mut().for_each(|it| it.files |= held & !covered(held, state.log.base));
        }
        let needed = if self.has(Flaw::AdoptsOnOneWord) { 1 } else { 2 };
        (words > 0 && words + arbiters.len() >= needed).then(|| state.uncommitted = Some(due))
    }
}

impl State {
    fn files(&self) -> Files {
        self.machines.iter().fold(0, |files, machine| files | machine.files)
    }

    fn hosts_holding(&self, files: Files) -> usize {
        self.machines[..HOSTS].iter().filter(|host| host.holds(files)).count()
    }
}

const NO_ROW_IS_LOST: &str = "every row that was ever saved is in some file";
const COPIES_STAY: &str = "a host deletes no row that it does not have in another file";
const ALL_CAN_BE_READ: &str = "some machine has each file that the true log names";

impl Model for Cluster {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State {
            machines: vec![Machine::default(); HOSTS + self.arbiters],
            ..State::default()
        }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        let pasts = [(0, 0), (1, 0), (1, 1), (3, 0), (3, 1), (3, 3), (7, 0), (7, 1), (7, 3)];
        actions.extend([Adopt, Commit, TakeOver, Base, ArbitersDrop, SeeAllIsHeld]);
        actions.extend(pasts.map(PutBackStore));
        for host in 0..HOSTS {
            actions.extend([Fold(host), Copy(host), Sweep(host), LosePower(host)]);
            actions.extend((self.copies() - self.arbiters..=HOSTS).map(|count| Save(host, count)));
            actions.extend(pasts.map(|past| FailDisk(host, past)));
        }
        actions.extend((HOSTS..state.machines.len()).map(|arbiter| FailDisk(arbiter, (0, 0))));
    }

    fn next_state(&self, before: &State, action: Action) -> Option<State> {
        let (mut state, log) = (before.clone(), before.log);
        match action {
            Action::Save(first, count) if state.sealed < self.segments => {
                let row = 1 << state.sealed;
                let hosts = (first..first + count).map(|host| host % HOSTS);
                let arbiters = (HOSTS..state.machines.len()).take(HOSTS - count);
                hosts.chain(arbiters).for_each(|it| state.machines[it].files |= segments(row));
                (state.sealed, state.log.saved) = (state.sealed + 1, log.saved | row);
            }
            Action::Fold(host) => {
                let (due, host) = (log.due()?, &mut state.machines[host]);
                let is_able = before.files() & segments(due & !log.folded) != 0;
                (is_able && host.holds(runs(log.folded))).then_some(())?;
                if self.has(Flaw::ReportsBeforeSyncing) {
                    host.unsynced |= runs(due) & !host.files;
                } else if self.has(Flaw::KeepsAReplacedHostsWord) {
                    host.word = due;
                }
                host.files |= runs(due);
            }
            Action::Copy(host) => {
                let host = &mut state.machines[host];
                host.files |= each(log.names() & before.files() & !host.files).next()?;
            }
            Action::Sweep(host) => self.sweep(&mut state, host)?,
            Action::LosePower(host) => {
                let host = &mut state.machines[host];
                host.files &= !std::mem::take(&mut host.unsynced);
            }
            Action::FailDisk(machine, past)
                if self.fails_disks && state.failed_disks + 1 < self.copies() =>
            {
                state.machines[machine].files = log.earlier(past).names();
                state.failed_disks += 1;
            }
            Action::Adopt if state.uncommitted.is_none() => self.adopt(&mut state)?,
            Action::Commit => state.log.folded = state.uncommitted.take()?,
            Action::TakeOver => state.uncommitted = None,
            Action::Base if self.arbiters > 0 => {
                let needed = if self.has(Flaw::BasesOnTwoHosts) { 2 } else { HOSTS };
                state.log.base =
                    (state.hosts_holding(runs(log.folded)) >= needed).then_some(log.folded)?;
            }
            Action::ArbitersDrop => {
                state.machines[HOSTS..]
                    .iter_mut()
                    .for_each(|it| it.files &= !covered(it.files, log.base));
            }
            // No host copies the rows that a log that was put back lacks.
            Action::SeeAllIsHeld if !state.was_put_back && state.uncommitted.is_none() => {
                state.failed_disks = (state.hosts_holding(log.names()) == HOSTS).then_some(0)?;
            }
            Action::PutBackStore(past) if self.puts_back && !state.was_put_back => {
                (state.log, state.uncommitted, state.was_put_back) =
                    (log.earlier(past), None, true);
            }
            _ => return None,
        }
        // Hosts are alike, and so are arbiters.
        state.machines.chunks_mut(HOSTS).for_each(<[_]>::sort_unstable);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_ROW_IS_LOST, |_, state: &State| {
                rows_in(state.files()) == (1 << state.sealed) - 1
            }),
            Property::always(COPIES_STAY, |_, state: &State| !state.has_dropped_a_copy),
            Property::always(ALL_CAN_BE_READ, |_, state: &State| {
                state.was_put_back || state.log.names() & !state.files() == 0
            }),
            Property::sometimes(
                "all is folded, and nothing else is left",
                |cluster: &Self, state: &State| {
                    state.log.folded.count_ones() == cluster.segments
                        && state.files() == state.log.names()
                },
            ),
        ]
    }
}

#[test]
fn no_row_is_lost_with_three_machines_or_five() {
    for cluster in [
        Cluster { segments: 3, puts_back: false, ..SMALL },
        Cluster { segments: 3, fails_disks: false, ..SMALL },
        Cluster { arbiters: 2, puts_back: false, ..SMALL },
        SMALL,
    ] {
        let checker = cluster.checker().spawn_bfs().join();
        println!("{cluster:?}: {} states", checker.unique_state_count());
        checker.assert_properties();
    }
}

#[test]
fn each_rule_is_needed() {
    for (flaw, arbiters, broken) in [
        (Flaw::ReportsBeforeSyncing, 0, NO_ROW_IS_LOST),
        (Flaw::AdoptsOnOneWord, 0, ALL_CAN_BE_READ),
        (Flaw::KeepsAReplacedHostsWord, 0, ALL_CAN_BE_READ),
        (Flaw::DeletesBeforeHoldingTheReplacement, 0, COPIES_STAY),
        (Flaw::DeletesBeforeTheCommit, 0, ALL_CAN_BE_READ),
        (Flaw::DeletesWhatTheLogDoesNotName, 0, NO_ROW_IS_LOST),
        (Flaw::BasesOnTwoHosts, 2, ALL_CAN_BE_READ),
    ] {
        let checker =
            Cluster { flaw: Some(flaw), arbiters, puts_back: arbiters == 0, ..SMALL }.checker();
        let checker =
            checker.finish_when(HasDiscoveries::AllOf([broken].into())).spawn_bfs().join();
        assert!(checker.discovery(broken).is_some(), "{flaw:?} does no harm");
    }
}
