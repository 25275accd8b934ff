//! A member's settings, and the timings that follow from them.

use std::time::Duration;

use picket_kv::{Generation, MemberId, Members};

use crate::lineage::Descent;
use crate::{Damage, Image};

/// How often a member must be told that time has passed. Ticks that a stalled process has missed
/// must be skipped, or it would blame its own stall on the others.
pub const TICK: Duration = Duration::from_millis(10);
/// How long a member waits for the witness of its goodbye: enough for an election and a commit on slow disks.
pub const GOODBYE_PATIENCE: Duration = Duration::from_secs(5);

/// A length of time, in [`TICK`]s.
pub(crate) type Ticks = u32;

pub(crate) const HEARTBEAT: Ticks = 2;
/// Members report to each other this often, so a session is never silent for longer.
pub(crate) const REPORT: Ticks = 5;
pub(crate) const SECOND: Ticks = 100;

/// A member's settings. Only the first four and the last bear on safety.
#[derive(Clone, Debug)]
pub struct Settings {
    /// Which member this is.
    pub id: MemberId,
    /// Which of its seat's machines this is.
    pub generation: Generation,
    /// The three or five that founded the store, who count until the log has a roster. They must agree on it.
    pub members: Members,
    /// A number that no earlier process of this member has had. A random one will do.
    pub incarnation: u64,
    /// How long the leader may be silent before the others elect another.
    pub failover: Duration,
    /// How long a host must be missing before the other two make a pact. A pact helps if the next
    /// fault is a power loss, and hurts if the missing host returns first: `journal/store-recovery.md`.
    pub pact_after: Duration,
    /// The most that the keys and values may come to.
    pub quota_bytes: u64,
    /// How much of the log stays in memory. A member that lags by more is sent an image.
    pub kept_log_bytes: u64,
    /// An image is saved when the log has grown by this, or by the image's size if that is more.
    pub save_every_bytes: u64,
    /// It is saved after this at the latest, whatever its size.
    pub save_within_bytes: u64,
    /// The usual size of a full frame of entries, or of a part of an image.
    pub frame_bytes: u64,
    /// A member whose disk is this far behind takes no more entries.
    pub unsynced_bytes: u64,
    /// What the client's own keys in a later state say of an earlier one. They can tell where the
    /// [reigns](crate::lineage) cannot.
    pub descent_by_keys: fn(later: &Image, earlier: &Image) -> Result<Descent, Damage>,
}

impl Settings {
    /// The defaults.
    pub fn new(id: MemberId, incarnation: u64) -> Self {
        Self {
            id,
            generation: Generation::default(),
            members: Members::THREE,
            incarnation,
            failover: Duration::from_millis(100),
            pact_after: Duration::from_secs(50),
            quota_bytes: 2 << 30,
            kept_log_bytes: 32 << 20,
            save_every_bytes: 64 << 20,
            save_within_bytes: u64::MAX,
            frame_bytes: 1 << 20,
            unsynced_bytes: 128 << 20,
            descent_by_keys: |_, _| Ok(Descent::Unknown),
        }
    }

    pub(crate) fn failover_ticks(&self) -> Ticks {
        ticks(self.failover).max(2 * HEARTBEAT)
    }

    /// A member that has been silent for this long is missing.
    pub(crate) fn missing_ticks(&self) -> Ticks {
        3 * self.failover_ticks().max(2 * REPORT)
    }
}

pub(crate) fn ticks(duration: Duration) -> Ticks {
    duration.as_millis().div_ceil(TICK.as_millis()).min(1 << 24) as Ticks
}
