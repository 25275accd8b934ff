//! True time, the events to come, and the one source of chance.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::time::Duration;

use picket_log::protocol::{Answer, CallId};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::Coverage;
use crate::apps::Input;
use crate::links::LinkId;
use crate::store::StoreEvent;

/// One start of an instance. Events for a process that has died are dropped.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct ProcessId {
    pub host: usize,
    pub start: u32,
}

pub enum Event {
    /// The process's tick, which also comes round again.
    Tick(ProcessId),
    /// Something for a process, which waits while it is frozen.
    Stimulus(ProcessId, Stimulus),
    /// The process has more to do.
    Resume(ProcessId),
    Store(StoreEvent),
    /// The production members have something due.
    Members,
    /// A host is asked for its report.
    Asked {
        host: usize,
        by: ProcessId,
        call: CallId,
    },
    Zone(crate::zones::ZoneEvent),
    AtPeer(LinkId, Input),
    /// A parent has reaped this child.
    Reaped(ProcessId, picket_log::HolderId),
    Start {
        host: usize,
    },
    Load,
    Fault,
}

pub enum Stimulus {
    Answer(CallId, Answer),
    FromPeer(LinkId, Input),
    /// The peer has so many of our messages.
    Acknowledged(LinkId, usize),
}

pub struct Schedule {
    pub now: Duration,
    pub rng: ChaCha8Rng,
    pub coverage: Coverage,
    /// Whether channels have `Limits::uniform` in place of the shipped limits.
    pub lifts_limits: bool,
    /// Whether each peer has a second channel, and limits of its own.
    pub has_siblings: bool,
    /// Whether some forwards go along blinded paths.
    pub has_blinded: bool,
    /// Whether the channels are spliced, by the node and by its peers.
    pub has_splices: bool,
    /// Whether connections outlive their instance, from level 4.
    pub logs_streams: bool,
    /// Whether checkpoints are frequent, and mostly partial.
    pub keeps_checkpoints: bool,
    /// Whether no more are begun.
    pub skips_checkpoints: bool,
    events: BTreeMap<(Duration, u64), Event>,
    added: u64,
}

pub const fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

impl Schedule {
    pub fn new(seed: u64) -> Self {
        let (rng, coverage) = (ChaCha8Rng::seed_from_u64(seed), Coverage::default());
        Self {
            now: Duration::ZERO,
            rng,
            coverage,
            lifts_limits: false,
            has_siblings: false,
            has_blinded: false,
            has_splices: false,
            logs_streams: false,
            keeps_checkpoints: false,
            skips_checkpoints: false,
            events: BTreeMap::new(),
            added: 0,
        }
    }

    /// Events of one time keep the order in which they were added.
    pub fn at(&mut self, time: Duration, event: Event) {
        self.added += 1;
        self.events.insert((time.max(self.now), self.added), event);
    }

    pub fn within(&mut self, delay_ms: RangeInclusive<u64>, event: Event) {
        let time = self.soon(delay_ms);
        self.at(time, event);
    }

    /// A time from now, with short delays likelier than long ones.
    pub fn soon(&mut self, delay_ms: RangeInclusive<u64>) -> Duration {
        let (least, most) = (ms(*delay_ms.start()), ms(*delay_ms.end()));
        self.now + least + (most - least).mul_f64(self.rng.random::<f64>().powi(2))
    }

    pub fn one_in(&mut self, odds: u32) -> bool {
        self.rng.random_ratio(1, odds)
    }

    pub fn pop_before(&mut self, end: Duration) -> Option<Event> {
        let Some(next) = self.events.first_entry().filter(|next| next.key().0 < end) else {
            self.now = end;
            return None;
        };
        self.now = next.key().0;
        Some(next.remove())
    }
}
