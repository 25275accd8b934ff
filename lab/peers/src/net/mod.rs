//! One connection: a socket behind a simulated link, and the encrypted session on it.

mod link;
mod session;
mod socket;

pub(crate) use link::{Delay, Link};
pub(crate) use session::{Heard, Session};
pub(crate) use socket::{dial, listen};
