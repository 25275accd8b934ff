//! A turn's steps of its [streams](super::streams), on their way into the turn's own record.

use picket_log::Position;

use super::Floating;
use super::phrases::Supplement;
use super::routes::{Record, RouteId};
use super::streams::{Advance, Note};

/// What a worker knows of a session that its successor must be told.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Bequest {
    /// What seldom changes.
    pub memo: Vec<u8>,
    /// What comes and goes. A note is logged once, however many turns it stays.
    pub notes: Vec<Note>,
}

/// What [`Endpoint::advance`](crate::Endpoint::advance) gives.
#[must_use = "output and ACKs must not be released before this is in the log"]
#[derive(Default)]
pub struct Advances {
    record: Option<(Floating, Record)>,
    is_awaited: bool,
}

impl Advances {
    /// `has_output` says that earlier output may wait for them too.
    pub(crate) fn new(
        floating: Option<&Floating>,
        (supplement, steps): (Option<Supplement>, Vec<(RouteId, Option<Advance>)>),
        has_output: bool,
    ) -> Self {
        // A peer with Nagle's algorithm sends the rest of a flight only once its start is acknowledged.
        let is_awaited = |it: &Advance| {
            let has_note = it.notes.iter().flatten().any(|piece| piece.new_bytes() > 0);
            has_note || !it.frame.1.is_empty() || !it.output.1.is_empty()
        };
        let is_awaited =
            has_output || steps.iter().any(|(_, step)| step.as_ref().is_none_or(is_awaited));
        let floating = floating.filter(|_| !steps.is_empty()).cloned();
        Self { record: floating.map(|it| (it, Record::Advanced(supplement, steps))), is_awaited }
    }

    /// For [`Routes::apply`](super::Routes::apply), unless there are none.
    pub fn encode(&self) -> Option<Vec<u8>> {
        self.record.as_ref().map(|(_, record)| record.encode())
    }

    /// Whether a peer waits for their commit.
    pub fn is_awaited(&self) -> bool {
        self.is_awaited
    }

    /// Has `append` log the record that holds them. A checkpoint's image of the connections then comes
    /// wholly before it or wholly after.
    pub fn log(self, append: impl FnOnce() -> Position) -> Position {
        let Some((floating, record)) = self.record else { return append() };
        let mut routes = floating.0.shared.routes.lock();
        routes.change(record);
        append()
    }
}
