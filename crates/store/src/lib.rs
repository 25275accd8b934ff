//! `picket store`: supervises one etcd member, and decides when its disk may vote.
//!
//! Raft assumes that disks remember. A member restarted from an empty or old disk can elect a
//! lagging one and lose a committed write, with no error. So a stopped member starts again only
//! when `admission` finds that safe. That module, `custody`, `election` and `upkeep` do no I/O.

mod admission;
mod catch_up;
mod command;
mod custody;
mod disk;
mod election;
mod etcd;
mod failover;
mod heads;
mod leadership;
mod log_access;
mod membership;
mod mesh;
mod quarantine;
mod raft;
mod report;
mod revival;
mod running;
mod seat;
mod supervisor;
mod survey;
pub mod testimony;
mod upkeep;
mod version;
mod wal;

pub use admission::{Grounds, Waiting};
pub use command::{Args, run};
pub use disk::init;
pub use log_access::store_options;
pub use membership::options as connect_options;
pub use mesh::{override_wait, report_of, reports};
pub use report::{Phase, Report, Vitals};
pub use supervisor::supervise;
