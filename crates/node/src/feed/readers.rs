//! Keeps for each reader of HTLC events what it has yet to be handed, until a minute after it has left.
//!
//! LND's call has no cursor, so a reader that calls again is known by its credential. The log has
//! each event until all have been handed it, and a successor goes on from that.

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::hashes::siphash24;
use picket_api::books::Observed;
use picket_format::Level;
use picket_router::{EventNote, HtlcEvent, ReaderId, Untold};
use tokio::sync::broadcast::{Receiver, Sender};

/// A reader is waited for so long, or for so many events.
const AWAITED_FOR: Duration = Duration::from_secs(60);
const MAX_KEPT: usize = 250_000;
/// How many rounds a reader may fall behind by.
const BACKLOG_ROUNDS: usize = 256;
/// The log names only so many readers. A successor gives the others all that it has.
const MAX_LOGGED: usize = 16;
/// No checkpoint says that there is a reader, so the log does this often.
const NOTE_EVERY: Duration = Duration::from_secs(10);

/// Events, each with its mark.
type Round = Arc<[(u64, HtlcEvent)]>;

#[derive(Default)]
pub struct Readers {
    all: Vec<Reader>,
    inheritance: Option<Inheritance>,
    /// When the log was last told that there is a reader, unless it now says that there is none.
    noted_at: Option<Instant>,
    /// The readers that it names.
    logged: Vec<ReaderId>,
    /// The marks of the events that it has as untold, and how many readers lack each.
    untold: HashMap<u64, usize>,
}

struct Reader {
    id: ReaderId,
    /// `None` while it is away.
    line: Option<Sender<Arc<[Observed]>>>,
    /// Oldest first. Each is on its line too.
    owed: VecDeque<Round>,
    awaited_until: Instant,
}

/// All that a successor has had, for the predecessor's readers that the log does not name.
struct Inheritance {
    events: Vec<(u64, HtlcEvent)>,
    until: Instant,
    /// The credentials that have called.
    served: HashSet<u64>,
}

impl Reader {
    /// The rounds that it has taken off its line. Those have had the time since the last round to leave.
    fn take_handed(&mut self, now: Instant) -> Vec<Round> {
        let unread = self.line.as_ref().map_or(0, Sender::len);
        self.line.take_if(|line| line.receiver_count() == 0);
        if self.line.is_none() {
            return Vec::new();
        }
        self.awaited_until = now + AWAITED_FOR;
        // A line that is full has dropped rounds.
        let handed =
            if unread < BACKLOG_ROUNDS { self.owed.len().saturating_sub(unread) } else { 0 };
        self.owed.drain(..handed).collect()
    }

    fn is_given_up(&self, now: Instant) -> bool {
        now >= self.awaited_until || self.owed.iter().map(|it| it.len()).sum::<usize>() > MAX_KEPT
    }
}

impl Readers {
    /// Those of an instance that takes over `now`.
    pub fn inherit(Untold { events, readers }: Untold, now: Instant) -> Self {
        let Some(events) = events else { return Self::default() };
        let events = Vec::from_iter(events.into_iter().map(|it| (it.mark(), it)));
        let mut this = Self {
            noted_at: Some(now),
            untold: events.iter().map(|(mark, _)| (*mark, 0)).collect(),
            ..Self::default()
        };
        for (id, has) in readers {
            this.admit(
                id,
                events.iter().filter(|(mark, _)| !has.contains(mark)).copied().collect(),
                now,
            );
        }
        let until = now + AWAITED_FOR;
        Self { inheritance: Some(Inheritance { events, until, served: HashSet::new() }), ..this }
    }

    fn admit(&mut self, id: ReaderId, owed: Round, now: Instant) -> usize {
        for (mark, _) in owed.iter() {
            self.untold.entry(*mark).and_modify(|lacking| *lacking += 1);
        }
        let awaited_until = now + AWAITED_FOR;
        self.all.push(Reader { id, line: None, owed: [owed].into(), awaited_until });
        self.all.len() - 1
    }

    /// Whether events are to be logged.
    pub fn are_noted(&self) -> bool {
        self.noted_at.is_some()
    }

    pub fn has_any(&self) -> bool {
        !self.all.is_empty()
    }

    /// The rounds for a caller with this credential. The first has what it has missed.
    pub fn join(
        &mut self,
        credential: &str,
        observe: impl Fn(HtlcEvent) -> Observed,
        now: Instant,
    ) -> Receiver<Arc<[Observed]>> {
        let credential = siphash24::Hash::hash_to_u64_with_keys(0, 0, credential.as_bytes());
        let is_first = self.inheritance.as_mut().is_some_and(|it| it.served.insert(credential));
        let is_back = |it: &Reader| {
            it.id.credential == credential
                && it.line.as_ref().is_none_or(|it| it.receiver_count() == 0)
        };
        let at = self.all.iter().position(is_back).unwrap_or_else(|| {
            let inherited = self.inheritance.iter().filter(|_| is_first).flat_map(|it| &it.events);
            let id = ReaderId { credential, number: rand::random() };
            self.admit(id, inherited.copied().collect(), now)
        });
        let (reader, line) = (&mut self.all[at], Sender::new(BACKLOG_ROUNDS));
        let missed = Round::from_iter(reader.owed.iter().flat_map(|it| it.iter().copied()));
        let rounds = line.subscribe();
        line.send(missed.iter().map(|(_, event)| observe(*event)).collect()).ok();
        (reader.line, reader.owed) = (Some(line), [missed].into());
        rounds
    }

    /// Nobody can call while the node is offline, so the waits begin afresh `now`.
    pub fn prolong(&mut self, now: Instant) {
        self.all.iter_mut().for_each(|it| it.awaited_until = now + AWAITED_FOR);
        self.inheritance.iter_mut().for_each(|it| it.until = now + AWAITED_FOR);
    }

    /// What a log of that `level` is to be told ahead of a round. `None` is a log with no room for it.
    pub fn note(&mut self, level: Option<Level>, now: Instant) -> Vec<EventNote> {
        self.inheritance.take_if(|it| now >= it.until || it.events.len() > MAX_KEPT);
        let (mut by_all, mut by_each) = (Vec::new(), Vec::new());
        let mut settle = |rounds: Vec<Round>| {
            let marks =
                Vec::from_iter(rounds.iter().flat_map(|it| it.iter().map(|(mark, _)| *mark)));
            for mark in &marks {
                match self.untold.entry(*mark) {
                    Entry::Occupied(mut lacking) if *lacking.get() > 1 => *lacking.get_mut() -= 1,
                    Entry::Occupied(last) => by_all.push(last.remove_entry().0),
                    Entry::Vacant(_) => {}
                }
            }
            marks
        };
        self.all.retain_mut(|reader| {
            let (handed, stays) = (settle(reader.take_handed(now)), !reader.is_given_up(now));
            match stays {
                true => by_each.push((reader.id, handed)),
                false => drop(settle(reader.owed.drain(..).collect())),
            }
            stays
        });
        if level < Some(Level::FOUR) || self.all.is_empty() && self.inheritance.is_none() {
            (self.untold, self.logged) = Default::default();
            return self.noted_at.take().map(|_| EventNote::Unread).into_iter().collect();
        }
        by_each.truncate(MAX_LOGGED);
        by_each.iter_mut().for_each(|(_, marks)| marks.retain(|it| self.untold.contains_key(it)));
        let is_due = self.noted_at.is_none_or(|at| now >= at + NOTE_EVERY);
        self.noted_at = if is_due { Some(now) } else { self.noted_at };
        let mut notes =
            Vec::from_iter((is_due || !by_all.is_empty()).then_some(EventNote::Read(by_all)));
        let ids = Vec::from_iter(by_each.iter().map(|(id, _)| *id));
        let has_news = ids != self.logged || by_each.iter().any(|(_, marks)| !marks.is_empty());
        if level >= Some(Level::FIVE) && (is_due || has_news) {
            self.logged = ids;
            notes.push(EventNote::Readers(by_each));
        }
        notes
    }

    /// Gives out a round of committed events.
    pub fn add(&mut self, observed: &Arc<[Observed]>) {
        let round = Round::from_iter(observed.iter().map(|it| (it.event.mark(), it.event)));
        self.inheritance.iter_mut().for_each(|it| it.events.extend(round.iter()));
        if self.are_noted() {
            round
                .iter()
                .for_each(|(mark, _)| *self.untold.entry(*mark).or_default() += self.all.len());
        }
        for reader in &mut self.all {
            reader.owed.push_back(round.clone());
            reader.line.iter().for_each(|line| drop(line.send(observed.clone())));
        }
    }
}

#[cfg(test)]
mod tests {
    use picket_channel::HtlcId;
    use picket_router::{HtlcStep, Item};
    use rand::{Rng, SeedableRng};

    use super::*;

    type Line = Receiver<Arc<[Observed]>>;

    /// An active, and what a standby makes of its log.
    struct Node {
        readers: Readers,
        log: Vec<Item>,
        level: Level,
        now: Instant,
        events: u64,
    }

    fn observe(event: HtlcEvent) -> Observed {
        Observed { event, incoming_scid: 0, outgoing_scid: 0 }
    }

    fn read(line: &mut Line) -> Vec<u64> {
        let rounds = std::iter::from_fn(|| line.try_recv().ok());
        rounds.flat_map(|round| Vec::from_iter(round.iter().map(|it| it.event.unix_ms))).collect()
    }

    impl Node {
        fn at(level: Level) -> Self {
            Self {
                readers: Readers::default(),
                log: Vec::new(),
                level,
                now: Instant::now(),
                events: 0,
            }
        }

        fn note(&mut self) {
            let notes = self.readers.note(Some(self.level), self.now);
            self.log.extend(notes.iter().map(EventNote::item));
        }

        fn join(&mut self, credential: &str) -> Line {
            let line = self.readers.join(credential, observe, self.now);
            self.note();
            line
        }

        /// Events are numbered by their time.
        fn round(&mut self, events: usize) {
            self.note();
            let step = HtlcStep::Resolved(HtlcId(0), None);
            let event =
                |unix_ms| HtlcEvent { unix_ms, incoming: None, outgoing: None, step, limit: None };
            let round = Vec::from_iter((self.events..).take(events).map(event));
            self.events += events as u64;
            let logged = round.iter().filter(|_| self.readers.are_noted());
            self.log.extend(logged.map(|it| EventNote::Happened(*it).item()));
            self.readers.add(&round.into_iter().map(observe).collect());
        }

        fn untold(&self) -> Untold {
            let mut untold = Untold::default();
            for item in &self.log {
                let Item::Events(note) = item else { unreachable!() };
                untold.apply(note);
            }
            untold
        }

        fn take_over(&mut self) {
            self.readers = Readers::inherit(self.untold(), self.now);
        }
    }

    #[test]
    fn each_reader_gets_each_event_once_whoever_leaves_and_however_many_takeovers_come() {
        for seed in 0..100 {
            let mut rng = rand::rngs::StdRng::seed_from_u64(seed);
            let mut node = Node::at(Level::FIVE);
            let mut tools = ["a", "b", "c"].map(|name| (name, Some(node.join(name)), Vec::new()));
            for _ in 0..100 {
                let (name, line, seen) = &mut tools[rng.random_range(0..3)];
                match rng.random_range(0..8) {
                    0 => *line = None,
                    1 => {
                        node.take_over();
                        tools.iter_mut().for_each(|(_, line, _)| *line = None);
                    }
                    2..5 => node.round(2),
                    _ => seen.extend(read(line.get_or_insert_with(|| node.join(name)))),
                }
                node.note();
            }
            for (name, line, seen) in &mut tools {
                seen.extend(read(line.get_or_insert_with(|| node.join(name))));
                assert_eq!(*seen, Vec::from_iter(0..node.events), "seed {seed}, reader {name}");
            }
            node.note();
            assert_eq!(node.untold().events, Some(Vec::new()));
        }
    }

    #[test]
    fn at_level_4_too_a_successor_has_what_came_after_a_reader_was_cut_off() {
        let mut node = Node::at(Level::FOUR);
        let mut line = node.join("a");
        node.round(1);
        assert_eq!(read(&mut line), [0]);
        node.round(1);
        drop(line);
        node.round(1);
        node.take_over();
        node.round(1);
        assert!(node.untold().readers.is_empty());
        let mut lines = ["a", "b", "a"].map(|credential| node.join(credential));
        assert_eq!(lines.each_mut().map(read), [vec![1, 2, 3], vec![1, 2, 3], vec![]]);
    }

    #[test]
    fn nothing_is_kept_or_logged_for_long_without_a_reader() {
        for (events, later) in [(1, AWAITED_FOR), (MAX_KEPT + 1, Duration::ZERO)] {
            let mut node = Node::at(Level::FIVE);
            node.round(1);
            assert!(node.log.is_empty());
            drop(node.join("a"));
            node.take_over();
            node.round(events);
            node.now += later;
            node.note();
            assert!(!node.readers.are_noted() && node.untold().events.is_none());
            assert_eq!(read(&mut node.join("a")), [0; 0]);
        }
    }
}
