//! Carries the readers of HTLC events over a takeover.
//!
//! LND's call has no cursor. So the log says which events have been handed out, and a successor keeps
//! the others, and its own, for the readers that call again.

use std::collections::HashSet;
use std::mem;
use std::time::{Duration, Instant};

use picket_router::{EventNote, HtlcEvent, Untold};

/// After a takeover, readers are waited for so long, or for so many events.
const AWAITED_FOR: Duration = Duration::from_secs(60);
const MAX_KEPT: usize = 250_000;
/// No checkpoint says that there is a reader, so the log does this often.
const NOTE_EVERY: Duration = Duration::from_secs(10);

#[derive(Default)]
pub struct Readers {
    backlog: Option<Backlog>,
    /// When the log was last told that there is a reader, unless it now says that there is none.
    noted_at: Option<Instant>,
    /// The marks of the events that the log has as untold.
    marks: Vec<u64>,
}

struct Backlog {
    events: Vec<HtlcEvent>,
    until: Instant,
    /// The credentials that have been given it.
    served: HashSet<String>,
}

impl Readers {
    /// Those of an instance that takes over `now`.
    pub fn inherit(Untold(untold): Untold, now: Instant) -> Self {
        let Some(events) = untold else { return Self::default() };
        let marks = events.iter().map(HtlcEvent::mark).collect();
        let backlog = Backlog { events, until: now + AWAITED_FOR, served: HashSet::new() };
        Self { backlog: Some(backlog), noted_at: Some(now), marks }
    }

    /// Whether events are to be logged.
    pub fn are_noted(&self) -> bool {
        self.noted_at.is_some()
    }

    /// What a new reader with this credential has missed.
    pub fn join(&mut self, credential: &str) -> &[HtlcEvent] {
        let Some(backlog) = &mut self.backlog else { return &[] };
        if backlog.served.insert(credential.into()) { &backlog.events } else { &[] }
    }

    /// What the log is to be told ahead of a round, if it `may_log`. The last round has had time to leave.
    pub fn note(&mut self, has_reader: bool, may_log: bool, now: Instant) -> Option<EventNote> {
        self.backlog.take_if(|it| now >= it.until || it.events.len() > MAX_KEPT);
        if !may_log || !has_reader && self.backlog.is_none() {
            self.marks = Vec::new();
            return self.noted_at.take().map(|_| EventNote::Unread);
        }
        let handed = if has_reader { mem::take(&mut self.marks) } else { Vec::new() };
        let is_due = !handed.is_empty() || self.noted_at.is_none_or(|at| now >= at + NOTE_EVERY);
        is_due.then(|| {
            self.noted_at = Some(now);
            EventNote::Read(handed)
        })
    }

    /// Takes note of a round of committed events.
    pub fn add(&mut self, round: &[HtlcEvent]) {
        self.backlog.iter_mut().for_each(|backlog| backlog.events.extend(round));
        if self.are_noted() {
            self.marks.extend(round.iter().map(HtlcEvent::mark));
        }
    }
}

#[cfg(test)]
mod tests {
    use picket_channel::HtlcId;
    use picket_router::HtlcStep;

    use super::*;

    fn event(id: u64) -> HtlcEvent {
        let step = HtlcStep::Resolved(HtlcId(id), None);
        HtlcEvent { unix_ms: 1, incoming: None, outgoing: None, step, limit: None }
    }

    #[test]
    fn each_credential_gets_once_what_came_since_the_predecessors_last_round() {
        let (now, events) = (Instant::now(), [1, 2].map(event));
        let mut readers = Readers::inherit(Untold(Some(events[..1].into())), now);
        readers.add(&events[1..]);
        assert_eq!(readers.note(false, true, now), None, "a further successor must keep them");
        assert_eq!(readers.join("a"), events);
        let marks = events.map(|it| it.mark());
        assert_eq!(readers.note(true, true, now), Some(EventNote::Read(marks.into())));
        assert_eq!(readers.join("a"), []);
        assert_eq!(readers.join("b"), events);
        assert_eq!(readers.note(true, true, now + AWAITED_FOR), Some(EventNote::Read(Vec::new())));
        assert_eq!(readers.join("c"), []);
    }

    #[test]
    fn nothing_is_kept_or_logged_for_long_without_a_reader() {
        let now = Instant::now();
        for (events, later) in [(1, AWAITED_FOR), (MAX_KEPT + 1, Duration::ZERO)] {
            let mut readers = Readers::inherit(Untold(Some(vec![event(1); events])), now);
            assert_eq!(readers.note(false, true, now + later), Some(EventNote::Unread));
            assert!(!readers.are_noted() && readers.join("a").is_empty());
        }
        let mut readers = Readers::inherit(Untold(None), now);
        readers.add(&[event(1)]);
        assert_eq!(
            [(false, true), (true, false)].map(|it| readers.note(it.0, it.1, now)),
            [None, None]
        );
        assert_eq!(readers.join("a"), []);
    }
}
