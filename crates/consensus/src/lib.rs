//! One member of the store, with no sockets, no disk and no clock.
//!
//! Raft assumes that disks remember. Here any start may be from an empty or an old disk, so a
//! [`Member`] withholds its vote until it knows what it may have forgotten.
//!
//! Whoever drives one calls its `handle_*` methods, [`Member::handle_tick`] once each [`TICK`],
//! and then carries out what [`Member::poll`] returns, in order.
//!
//! | Rule | File |
//! |---|---|
//! | Nothing from an earlier process of a member counts again | `sessions.rs`, `crash_vector.rs`, `member/peers.rs` |
//! | A member votes as if its disk had forgotten nothing | `recovery.rs` |
//! | A process whose memory has gone back learns so from the others | `tally.rs` |
//! | Witnesses may answer for the missing members | `pact.rs`, `member/promising.rs` |
//! | If the store may have lost a write, it says so before it takes another | `doubt.rs` |
//! | Quorums meet while the members change | `change.rs`, `member/changing.rs` |
//! | No log or image replaces a history that it lacks | `member/forks.rs`, `lineage.rs` |
//! | A vote or an acknowledgement waits for the disk | `member/replication.rs` |
//! | A member votes before it has read all of its disk | `member/loading.rs` |
//! | Damage is found, and never copied | `machine.rs`, `comparison.rs`, `transfer.rs` |

pub mod change;
mod clients;
mod command;
mod comparison;
mod crash_vector;
mod disk;
pub mod doubt;
mod effect;
mod election;
mod frame;
mod level;
pub mod lineage;
mod log;
mod machine;
mod member;
pub mod pact;
pub mod recovery;
mod sessions;
mod settings;
pub mod tally;
mod transfer;

pub use clients::{Call, ClientId};
pub use crash_vector::CrashVector;
pub use disk::{Entry, HardState, LogId, Stored, Write, WriteNumber};
pub use effect::{Damage, Effect, Order};
pub use frame::Frame;
pub use level::level_in;
pub use machine::{Image, Record};
pub use member::Member;
pub use recovery::Memory;
pub use sessions::SessionId;
pub use settings::{GOODBYE_PATIENCE, Settings, TICK};
