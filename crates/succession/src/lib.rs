//! The one judge of which hosts are sound, and where the lease and the address belong. Nothing here
//! does I/O or reads a clock.
//!
//! Each instance has a [`Judge`]. It takes in all that is measured, and gives one [`HostVerdict`] for each
//! host. [`place`] turns those into a [`Placement`].
//!
//! | Rule | File |
//! |---|---|
//! | A host is a bad entry only where another is shown to do better | `as_entry.rs` |
//! | A standby must be better on the count at fault, and no worse on the others | `as_active.rs` |
//! | The last entry stays, and a fault that follows the lease passes it on ever more slowly | `place.rs` |
//! | Hosts are compared over the same span of time, and unknown is never better | `seen.rs` |
//! | One peer's loss or stall moves nothing | `loss.rs`, `stalls.rs` |
//! | With no relays, it takes two hearings to find loss | `on_segment.rs` |
//! | A link is thin if a transfer is slow where a round trip is not | `link_trial.rs` |
//! | Every wait, and how they depend on one another | `timers.rs` |

mod as_active;
mod as_entry;
mod judge;
mod link_trial;
mod loss;
mod on_segment;
mod place;
mod seen;
mod stalls;
pub mod timers;

pub use as_active::{Complaints, Count};
pub use as_entry::{Defect, Relays};
pub use judge::{HostTrial, HostVerdict, Judge};
pub use link_trial::LinkTrial;
pub use loss::{Flow, Hearing};
pub use place::{Placement, Turn, Yield, place};
pub use seen::{Seen, Test};
pub use stalls::{Connection, Stalls, weights};

/// How many hosts there are. A host is named by its index.
pub const HOSTS: usize = 3;
