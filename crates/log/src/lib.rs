//! A fenced, encrypted log over a replicated store, with a lease, hot standbys and a gate for output.
//!
//! Several processes follow one log of opaque records, and at most one of them writes it. The
//! crate knows nothing of what the records mean.
//!
//! ```no_run
//! # use picket_log::*;
//! # fn run(options: Options, state: &mut dyn Replica) -> Result<(), Error> {
//! let log = Member::start(options)?.follow(state)?; // A standby until it wins an epoch.
//! let reply = Held::new(log.append(b"paid"), b"receipt".to_vec());
//! log.hurry();
//! // Later, when the gate's subscription has woken this thread:
//! let gate = log.gate();
//! if let (Ok(reply), Some(_pass)) = (gate.release(reply), gate.enter()) {
//!     // One non-blocking send.
//! }
//! # Ok(()) }
//! ```
//!
//! | Rule | File |
//! |---|---|
//! | Every write compares the head | `protocol/fence.rs` |
//! | An unanswered write is sent again, unchanged | `protocol/hedge.rs` |
//! | Writes overlap, and commit in order | `protocol/pipeline.rs`, `protocol/holder/writing.rs` |
//! | A read or a watch is a hint | `protocol/tail.rs` |
//! | A standby resumes only from the latest state | `protocol/standby/swap.rs` |
//! | The holder's deadline, and a standby's wait | `protocol/lease.rs`, `protocol/silence.rs` |
//! | A stall is not a takeover | `protocol/probes.rs` |
//! | The timings follow from the lease | `timings.rs` |
//! | A starved thread does not cost the lease | `priority.rs` |
//! | A store that forgot is refused | `protocol/marks.rs` |
//! | A receipt vouches for a stopped store | `protocol/stop.rs` |
//! | Nothing leaves before its commit | `gate/held.rs` |
//! | A superseded instance is silent | `gate/keeper.rs`, `gate/kernel.rs`, `gate/sockets.rs` |
//! | No release while a relay may still send | `gate/loans.rs` |

mod error;
mod format;
mod gate;
mod ids;
mod log;
mod options;
pub mod priority;
pub mod protocol;
mod runtime;
mod status;
mod time;
mod timings;

pub use error::{BoxError, Error};
pub use format::halt::Halt;
pub use format::head::{Head, Release};
pub use format::keys;
pub use format::stop::{Receipt, Stop, StopId, Ticket};
pub use format::takeover::{Cause, Takeover, Takeovers};
pub use gate::{
    Callback, DETOUR_DEVICE, DETOUR_MARK, Filter, Gate, GateState, Gatekeeper, Held, Kernel,
    KernelTimer, Loan, Pass, Registration, Released, Subscription, abort_connection,
};
pub use ids::{Epoch, HolderId, Position, Sequence};
pub use log::{Checkpoint, Log};
pub use options::{Options, OtherHost, StoreOptions};
pub use protocol::{Extent, Mark, Observed};
pub use runtime::{
    Handle, Member, Observer, Releaser, Replica, StartStep, clear_halts, raise_stopped,
};
pub use status::{Counters, Ended, Offline, Report, Role, Status};
pub use time::Time;
pub use timings::Timings;
