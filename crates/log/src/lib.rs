//! A fenced, encrypted log over etcd, with a lease, hot standbys and a gate for output.
#![allow(dead_code)]

mod api;
mod error;
mod format;
mod gate;
mod ids;
mod options;
mod status;
mod time;

pub use api::*;
pub use error::{BoxError, Error};
pub use format::head::{Head, Release};
pub use format::takeover::{Cause, Takeover};
pub use gate::{
    Callback, Gate, GateState, Gatekeeper, Held, Kernel, KernelTimer, Pass, Registration, Released,
    Subscription,
};
pub use ids::{Epoch, HolderId, Position, Sequence};
pub use options::{Options, OtherHost, StoreOptions, Timings, Tls};
pub use status::{Counters, Ended, Offline, Report, Role, Status};
pub use time::Time;
