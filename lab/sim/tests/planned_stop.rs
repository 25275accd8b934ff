//! A model check of the planned stop, whose writes are the production ones.
//!
//! The disks may go back to any state that they ever had. A request or a write may arrive at any later
//! time and any number of times, and one write may commit ahead of the store's notice. Any step may
//! never be taken, which is the death of the tool or the host that was to take it. Each takeover
//! revokes all earlier states. Marks are left out: they only ever hold a takeover back.

use std::collections::BTreeSet;

use picket_log::protocol::{Txn, stop};
use picket_log::{Cause, Epoch, Head, Receipt, Release, StartStep, Stop, Ticket, keys};
use stateright::{Checker, HasDiscoveries, Model, Property};

const NO_STALE_START: &str = "an old state starts only in doubt";
const WAITS: &str = "a stopped log waits for the end of its receipt";
const LOSS_IS_DOUBT: &str = "a lost receipt raises doubt";
const TICKET_WORKS: &str = "a tool that died can finish with its ticket";
const NO_DOUBT: &str = "the last stop outlasts a power loss with no doubt";

const EPOCHS: u8 = 2;
const TICKETS: u8 = 2;

/// A rule that is kept outside the log's writes, left out.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    /// It was copied, or its end was not on the disk before the start.
    ReceiptOutlivesStart,
    NoLookAtReceiptAfterTicket,
    PresentedInCopies,
    ReceiptServesTwoStops,
    /// The operator keeps it although the node has run on disks from before the stop.
    ReceiptOutlivesOlderDisks,
}

struct Cluster {
    flaw: Option<Flaw>,
    stops: u8,
    restarts: u8,
}

/// A head, in few bytes. Epochs are numbered across all histories.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Place {
    epoch: u8,
    step: u8,
    /// Its receipt, whether it is confirmed, and its ticket.
    stop: Option<(u8, bool, Option<u8>)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Disks {
    head: Place,
    has_notice: bool,
    is_in_doubt: bool,
    is_receipt_lost: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Write {
    from: Place,
    to: Place,
    forbids_notice: bool,
    sets_notice: Option<bool>,
    cause: Option<Request>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Request {
    Present { receipt: u8, seen: u8 },
    Start { ticket: u8 },
    StartInDoubt { receipt: u8 },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum File {
    Receipt(u8),
    Ticket(u8),
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
struct State {
    disks: Disks,
    copies: BTreeSet<Disks>,
    file: Option<File>,
    requests: BTreeSet<Request>,
    writes: BTreeSet<Write>,
    /// The receipts presented whose answers some run of the tool may yet get.
    answers: BTreeSet<Write>,
    latest_epoch: u8,
    stops: u8,
    tickets: u8,
    restarts: u8,
    /// Whether two runs of the tool have overlapped.
    has_overlap: bool,
    has_restarted_in_last_stop: bool,
    broken: Option<&'static str>,
}

#[derive(Clone, Debug, PartialEq)]
enum Action {
    TakeOver,
    Stop,
    Present,
    Serve(Request),
    Land(Write),
    Trade(Write),
    LoseFile,
    Restart(Disks, Option<Write>),
}

fn receipt(number: u8) -> Receipt {
    Receipt([number; 16])
}

impl Request {
    fn is_present(&self) -> bool {
        matches!(self, Self::Present { .. })
    }
}

impl Place {
    fn head(self) -> Head {
        let stop = self.stop.map(|(number, is_confirmed, ticket)| Stop {
            id: receipt(number).stop(),
            is_confirmed,
            ticket: ticket.map(|ticket| Ticket([ticket; 16])),
        });
        Head {
            epoch: Epoch(self.epoch.into()),
            level: picket_format::Level::THREE,
            host: "a".into(),
            holder: picket_log::HolderId([0; 8]),
            sequence: Default::default(),
            start: picket_log::Sequence(1),
            lease_ms: 0,
            renewed_ms: self.step.into(),
            hash: Default::default(),
            released: Some(Release { cause: Cause::Stop, to: None, stop }),
        }
    }

    fn write(self, txn: Txn, cause: Option<Request>) -> Write {
        let put = |key| txn.puts.iter().find(|pair| pair.0 == key);
        let next = Head::parse(&put(keys::HEAD).unwrap().1).unwrap();
        let stop = self.stop.zip(next.stop()).map(|((number, ..), stop)| {
            (number, stop.is_confirmed, stop.ticket.map(|ticket| ticket.0[0]))
        });
        let notice = keys::DOUBT.to_owned();
        let deletes = txn.delete.as_ref().is_some_and(|range| range.contains(&notice));
        Write {
            from: self,
            to: Self { step: next.renewed_ms as u8, stop, ..self },
            forbids_notice: txn.absent.contains(&notice),
            sets_notice: put(keys::DOUBT).map(|_| true).or(deletes.then_some(false)),
            cause,
        }
    }
}

impl Cluster {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn take_over(&self, state: &mut State) {
        let Disks { head, has_notice, is_in_doubt, is_receipt_lost } = state.disks;
        let is_in_doubt = is_in_doubt || has_notice;
        let mut stops = state.copies.iter().filter_map(|copy| copy.head.stop);
        if stops.any(|(number, ..)| state.file == Some(File::Receipt(number))) {
            if state.restarts == 0 {
                state.broken = Some(WAITS);
            } else if head.step == 0 && !self.has(Flaw::ReceiptOutlivesOlderDisks) {
                state.file = None;
            }
        }
        if !is_in_doubt && head.epoch != state.latest_epoch {
            state.broken = Some(NO_STALE_START);
        } else if !is_in_doubt && is_receipt_lost {
            state.broken = Some(LOSS_IS_DOUBT);
        }
        state.latest_epoch += 1;
        let head = Place { epoch: state.latest_epoch, ..Place::default() };
        state.disks = Disks { head, is_in_doubt, ..Disks::default() };
    }

    fn land(&self, state: &mut State, write: Write) -> Option<()> {
        let disks = &mut state.disks;
        if write.from != disks.head || write.forbids_notice && disks.has_notice {
            return None;
        }
        disks.head = write.to;
        disks.has_notice = write.sets_notice.unwrap_or(disks.has_notice);
        disks.is_receipt_lost |= matches!(write.cause, Some(Request::StartInDoubt { .. }));
        if let Some(Request::Present { .. }) = write.cause {
            state.answers.insert(write);
            state.writes.retain(|other| *other != write || self.has(Flaw::PresentedInCopies));
        }
        Some(())
    }

    fn serve(state: &mut State, request: Request) -> Option<Write> {
        let step = match request {
            Request::Present { .. } if state.tickets == TICKETS => return None,
            Request::Present { receipt: number, seen } => {
                state.tickets += 1;
                let ticket = Ticket([state.tickets; 16]);
                StartStep::Present { receipt: receipt(number), seen_ms: seen.into(), ticket }
            }
            Request::Start { ticket } => StartStep::Start(Ticket([ticket; 16])),
            Request::StartInDoubt { receipt: it } => StartStep::StartInDoubt(receipt(it).stop()),
        };
        let place = state.disks.head;
        Some(place.write(step.txn(&place.head())?, Some(request)))
    }

    /// What is sent need never arrive, so nothing is missed by sending it at the first chance.
    fn send_what_is_due(state: &mut State) {
        let head = state.disks.head;
        let Some((receipt, ..)) = head.stop else { return };
        state.writes.extend(stop::confirm(&head.head()).map(|txn| head.write(txn, None)));
        state.requests.extend(match state.file {
            Some(File::Receipt(_)) => None,
            Some(File::Ticket(ticket)) => Some(Request::Start { ticket }),
            None => Some(Request::StartInDoubt { receipt }),
        });
        for request in state.requests.clone().into_iter().filter(|it| !it.is_present()) {
            let write = Self::serve(state, request);
            state.writes.extend(write);
        }
    }

    /// Merges states once the disks can no longer go back. Which stops there were still matters.
    fn forget_the_past(state: &mut State) {
        let name = |copy: &Disks| Some((copy.head.stop?.0, false, None));
        let heads = state.copies.iter().map(|it| Place { stop: name(it), ..Place::default() });
        state.copies = heads.map(|head| Disks { head, ..Disks::default() }).collect();
        let head = state.disks.head;
        state.writes.retain(|it| it.from.epoch == head.epoch && it.from.step >= head.step);
    }

    fn trade(&self, state: &mut State, answer: Write) -> Option<()> {
        let asked @ Request::Present { receipt, .. } = answer.cause? else { return None };
        let ticket = answer.to.stop?.2?;
        if state.file != Some(File::Receipt(receipt)) && !self.has(Flaw::NoLookAtReceiptAfterTicket)
        {
            return None;
        }
        let is_later = |it: &Request| it.is_present() && *it > asked;
        state.has_overlap |= state.requests.iter().any(is_later);
        state.answers.remove(&answer);
        if self.has(Flaw::ReceiptOutlivesStart) {
            state.requests.insert(Request::Start { ticket });
        } else {
            state.file = Some(File::Ticket(ticket));
        }
        Some(())
    }
}

impl Model for Cluster {
    type State = State;
    type Action = Action;

    fn init_states(&self) -> Vec<State> {
        vec![State { copies: [Disks::default()].into(), ..State::default() }]
    }

    fn actions(&self, state: &State, actions: &mut Vec<Action>) {
        use Action::*;
        actions.extend([TakeOver, Stop, Present, LoseFile]);
        actions.extend(state.requests.iter().copied().filter(Request::is_present).map(Serve));
        actions.extend(
            state.writes.iter().filter(|it| it.from == state.disks.head).copied().map(Land),
        );
        actions.extend(state.answers.iter().copied().map(Trade));
        for &copy in state.copies.iter().filter(|_| state.restarts < self.restarts) {
            let ahead = state.writes.iter().filter(|write| write.from == copy.head);
            actions.extend(ahead.copied().map(Some).chain([None]).map(|it| Restart(copy, it)));
        }
    }

    fn next_state(&self, state: &State, action: Action) -> Option<State> {
        let (mut state, head) = (state.clone(), state.disks.head);
        match action {
            Action::TakeOver if head.stop.is_none() && state.latest_epoch < EPOCHS => {
                self.take_over(&mut state);
            }
            // A holder that is in doubt leaves whatever the store says.
            Action::Stop
                if head.step == 0
                    && state.file.is_none()
                    && head.epoch.max(state.stops) < self.stops =>
            {
                state.stops += 1;
                let number = if self.has(Flaw::ReceiptServesTwoStops) { 1 } else { state.stops };
                state.file = Some(File::Receipt(number));
                state.writes.insert(Write {
                    from: head,
                    to: Place { step: 1, stop: Some((number, false, None)), ..head },
                    forbids_notice: false,
                    sets_notice: None,
                    cause: None,
                });
            }
            Action::TakeOver | Action::Stop => return None,
            Action::Present => {
                let File::Receipt(receipt) = head.stop.and(state.file)? else { return None };
                state.requests.insert(Request::Present { receipt, seen: head.step });
            }
            Action::Serve(request) => {
                let write = Self::serve(&mut state, request)?;
                state.writes.insert(write);
            }
            Action::Land(write) => self.land(&mut state, write)?,
            Action::Trade(answer) => self.trade(&mut state, answer)?,
            Action::LoseFile => state.file = None,
            Action::Restart(copy, ahead) => {
                state.has_restarted_in_last_stop |=
                    copy.head.stop.is_some_and(|it| it.0 == self.stops);
                (state.disks, state.restarts) = (copy, state.restarts + 1);
                ahead.map_or(Some(()), |write| self.land(&mut state, write))?;
                state.disks.has_notice = true;
            }
        }
        Self::send_what_is_due(&mut state);
        state.copies.insert(state.disks);
        if state.restarts == self.restarts {
            Self::forget_the_past(&mut state);
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(NO_STALE_START, |_, it: &State| it.broken != Some(NO_STALE_START)),
            Property::always(WAITS, |_, it: &State| it.broken != Some(WAITS)),
            Property::always(LOSS_IS_DOUBT, |_, it: &State| it.broken != Some(LOSS_IS_DOUBT)),
            Property::always(TICKET_WORKS, |_, it: &State| match (it.file, it.disks.head.stop) {
                (Some(File::Ticket(held)), Some((.., ticket))) => {
                    ticket == Some(held) || it.restarts > 0 || it.has_overlap
                }
                _ => true,
            }),
            Property::sometimes(NO_DOUBT, |cluster: &Self, it: &State| {
                it.has_restarted_in_last_stop
                    && it.disks.head.epoch == cluster.stops
                    && !it.disks.is_in_doubt
            }),
        ]
    }
}

fn assert_sound(cluster: Cluster) {
    let checker = cluster.checker().finish_when(HasDiscoveries::AnyFailures).spawn_bfs().join();
    println!("{} states", checker.unique_state_count());
    let mut found = checker.discoveries();
    let is_useful = found.remove(NO_DOUBT).is_some();
    if let Some((property, path)) = found.into_iter().min_by_key(|(property, _)| *property) {
        panic!("not true that {property}: {:?}", path.into_actions());
    }
    assert!(is_useful, "not true that {NO_DOUBT}");
}

#[test]
fn two_restarts_on_disks_of_any_age_hide_no_loss() {
    assert_sound(Cluster { flaw: None, stops: 1, restarts: 2 });
}

#[test]
fn one_restart_on_disks_of_any_age_needs_no_care_by_the_operator() {
    assert_sound(Cluster { flaw: Some(Flaw::ReceiptOutlivesOlderDisks), stops: 2, restarts: 1 });
}

/// Disks from before the stop know nothing of it, and run. Those of the stop are then put back.
#[test]
#[should_panic(expected = "not true that an old state starts only in doubt")]
fn a_receipt_may_be_kept_while_the_node_runs_on_older_disks() {
    assert_sound(Cluster { flaw: Some(Flaw::ReceiptOutlivesOlderDisks), stops: 1, restarts: 2 });
}

#[test]
fn the_tool_and_the_host_need_each_of_their_rules() {
    use Flaw::*;
    for flaw in
        [ReceiptOutlivesStart, NoLookAtReceiptAfterTicket, PresentedInCopies, ReceiptServesTwoStops]
    {
        let checker = Cluster { flaw: Some(flaw), stops: 2, restarts: 1 }.checker();
        let checker = checker.finish_when(HasDiscoveries::AllOf([NO_STALE_START].into()));
        checker.spawn_bfs().join().assert_any_discovery(NO_STALE_START);
    }
}

#[cfg(feature = "sabotage")]
mod sabotage {
    use super::*;

    /// Each fault needs a process of its own, because the switch is read once.
    #[test]
    fn each_rule_of_the_writes_is_needed() {
        for (fault, property) in [
            ("any_receipt", NO_STALE_START),
            ("any_stop_is_lost", WAITS),
            ("any_ticket", WAITS),
            ("late_receipt_counts", TICKET_WORKS),
            ("lost_receipt_vouches", LOSS_IS_DOUBT),
            ("stop_confirmed_in_doubt", NO_STALE_START),
            ("ticket_vouches", NO_STALE_START),
            ("unconfirmed_stop_vouches", NO_STALE_START),
        ] {
            let mut model = std::process::Command::new(std::env::current_exe().unwrap());
            let output = model.env("PICKET_SABOTAGE", fault).arg("one_restart").output().unwrap();
            let verdict = String::from_utf8_lossy(&output.stdout);
            assert!(verdict.contains(&format!("not true that {property}")), "{fault}: {verdict}");
        }
    }
}
