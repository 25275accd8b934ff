//! Where peers' packets enter a routed network, and what a relay may send.
//!
//! Each host has a [`Relay`], and each instance has [`Links`] to all three. An instance greets them
//! all the time, so a successor already knows which are alive and where the address is. Neither has a
//! socket or a clock: `picket_transport::tunnel` drives them, and so does the simulation. Which hosts
//! are sound is for `picket_succession` to say, from what the links measure.
//!
//! | Rule | File |
//! |---|---|
//! | A relay passes nothing on from a superseded instance | `permit.rs` |
//! | An address moves only when its host fails it, and only a packet proves a move | `routed.rs` |
//! | An anycast address is at each sound host, and always at some | `anycast.rs` |
//! | Two hosts that miss the address's host ask for it, with no epoch | `heir.rs` |
//! | A relay that is cut off stops asking for packets | `relay.rs` |

mod anycast;
mod heir;
mod link;
mod links;
mod messages;
mod permit;
mod relay;
mod routed;

pub use links::{Layout, Lease, Links, Options, PathState, Sender, View};
pub use messages::{Answer, Greeting, Proof};
pub use permit::{Permit, RelayId};
pub use picket_succession::{Defect, HOSTS};
pub use relay::{Relay, Request};
