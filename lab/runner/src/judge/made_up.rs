//! Made-up records for the checkers' tests.

use picket_peers::{Answer, Outcome};
use picket_testbed::{Action, Host, Target};

use crate::load::ledger::Route;
use crate::load::population::Population;
use crate::record::{Fault, Payment, Record};
use crate::workload::example;
use crate::{Msat, Seconds};

/// The channels of two hubs.
pub const ROUTE: Route = Route { from: 0, to: 1, amount: Msat(5_000), fee: Msat(1_000) };

/// An uneventful run of the example workload with these `overrides`: 100 s, always available.
pub fn record(overrides: &str) -> Record {
    let workload = example(overrides);
    let population = Population::draw(&workload);
    Record::new(workload, population)
}

/// A payment that is offered at `from`, takes 4 ms through the node, and settles at `until`.
pub fn settled(from: Seconds, until: Seconds) -> Payment {
    Payment {
        started: Some(from),
        offered: Some(from),
        accepted: Some(from + 0.002),
        arrived: Some(from + 0.006),
        forwards: 1,
        held: Some(from + 0.008),
        answered: Some((from + 0.008, true)),
        ended: Some((until, Outcome::Settled)),
        ..Payment::new(ROUTE, Answer::Settle, from)
    }
}

/// A payment that the node fails back at `until` without forwarding it.
pub fn refused(from: Seconds, until: Seconds) -> Payment {
    Payment {
        started: Some(from),
        offered: Some(from),
        accepted: Some(from + 0.002),
        ended: Some((until, Outcome::FailedByNode { code: Some(0x1007) })),
        ..Payment::new(ROUTE, Answer::Settle, from)
    }
}

pub fn fault(at: Seconds) -> Fault {
    let asked = picket_testbed::Fault::new(Target::Active, Action::Kill, 1.0);
    Fault {
        asked: picket_testbed::Fault { at_s: at, ..asked },
        at,
        in_force: at,
        undone: Some(at + 1.0),
        protected: None,
        hosts: vec![Host::ALL[0].into()],
        silences: false,
        notes: Vec::new(),
    }
}

pub fn data_loss(at: Seconds) -> Fault {
    let mut fault = fault(at);
    fault.asked.safety_only = true;
    fault
}
