//! What the chain thread has lately achieved. Reading it never waits for that thread's work.

use std::time::Instant;

use picket_channel::Height;

/// The chain thread's word at the end of its latest turn. It takes several turns a second.
#[derive(Clone, Debug)]
pub struct Pulse {
    /// When the turn ended.
    pub at: Instant,
    /// The newest block that it has examined, of those that deadlines go by.
    pub tip: Option<Height>,
    /// Until when that tip may be relied on, even if no further turn comes.
    pub fresh_until: Option<Instant>,
    /// Whether any source answered its latest call.
    pub has_source: bool,
    /// What kept it from following the chain in this turn.
    pub obstacle: Option<String>,
}

impl Pulse {
    pub(crate) fn before_first_turn() -> Self {
        let (tip, fresh_until, has_source, obstacle) = Default::default();
        Self { at: Instant::now(), tip, fresh_until, has_source, obstacle }
    }
}
