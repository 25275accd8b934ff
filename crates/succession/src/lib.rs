//! When the active gives up the lease because another host would serve better. Nothing else does
//! that, and nothing here does I/O or reads a clock.
//!
//! Every host makes a [`Test`] twice a second, and keeps the latest in a [`Record`]. The active
//! asks the others what they have [`Seen`], and gives it all to [`decide`].
//!
//! | Rule | File |
//! |---|---|
//! | Only to a host that is better on the count at fault, and no worse on the others | `decision.rs` |
//! | Hosts are compared over the same span of time, and unknown is never better | `seen.rs` |
//! | Stalled connections move the lease or the entry on trial, and one peer's move nothing | `stalls.rs` |
//! | A host lacks its uplink if it keeps failing where another succeeds | `uplinks.rs` |
//! | A link is thin if a transfer is slow where a round trip is not | `link_trial.rs` |
//! | A fault that follows the lease passes it on ever more slowly | `hold.rs` |

mod decision;
mod hold;
mod link_trial;
mod record;
mod seen;
mod stalls;
mod uplinks;

pub use decision::{Complaints, Count, Situation, Yield, decide};
pub use hold::{hold, long_hold};
pub use link_trial::LinkTrial;
pub use record::{Record, Test};
pub use seen::{Other, Seen};
pub use stalls::{Connection, Entries, Reach, Stalls, weights};
pub use uplinks::Uplinks;
