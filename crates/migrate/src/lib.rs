//! `picket migrate`: moves a cluster of 0.3.0 or earlier from etcd to Picket's own store.
//!
//! All three hosts bar and stop the old release, read their etcd folders, and found the new store
//! on the most advanced copy. A running cluster and a stopped one take the same steps.
//! `journal/store-migration.md` has the reasons.
//!
//! | Rule | File |
//! |---|---|
//! | Nothing changes until all three hosts have rehearsed | `steps.rs` |
//! | No old release runs on a folder that has begun | `folder.rs`, `old_services.rs` |
//! | The copy holds every committed write | `choice.rs`, `etcd/mod.rs` |
//! | The copy is whole | `copy.rs` |

mod choice;
mod command;
mod copy;
mod etcd;
mod folder;
mod mesh;
mod old_services;
mod steps;

pub use command::{Args, NotMigrated, before_node, before_store, refuse_old_folder, run};

/// The tests end the process at each of these points in turn.
fn may_be_interrupted(step: &str) {
    if picket_sabotage::sabotaged(&format!("migration_dies_when_{step}")) {
        std::process::exit(137);
    }
}
