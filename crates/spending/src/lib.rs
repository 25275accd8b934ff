//! The spending policy: where the node's coins may go, how much else may leave, and who may change that.
//!
//! It binds whoever has a token. Whoever has a host has the seed, and is bound by nothing.
//!
//! Each part of the node that lets value out for a caller asks the one [`Guard`] first. What defends
//! the node never does: forced closes, their children, claims and penalties. Nor do forwards.

mod guard;
mod key;
mod policy;
mod requests;
mod tally;

pub use guard::{Charge, Guard, Refusal};
pub use key::Key;
pub use policy::Policy;
pub use requests::{Request, Requests};
pub use tally::{Tally, WINDOW_BLOCKS};
