//! Why a member cannot go on.

use std::path::PathBuf;

/// Any error of the application's.
pub type BoxError = Box<dyn std::error::Error + Send + Sync>;

/// A failure that waiting does not cure. An unreachable, slow or full store is none: see
/// [`Status::offline`](crate::Status::offline).
#[derive(Debug, thiserror::Error)]
pub enum Error {
    /// The options contradict each other or are malformed.
    #[error("bad settings for the log: {0}")]
    Options(String),
    /// The store holds another cluster's log.
    #[error(
        "the store belongs to cluster {found:?}, not to {expected:?}; check the store's addresses \
         and data folder"
    )]
    OtherCluster {
        /// The name in the options.
        expected: String,
        /// The name in the store.
        found: String,
    },
    /// The key does not open this log.
    #[error(
        "this host's seed is not the one that wrote the store; copy the seed from another host"
    )]
    WrongSeed,
    /// The store holds something that this version cannot read.
    #[error("cannot read {0} in the store; if a newer version wrote it, upgrade this host")]
    Unreadable(String),
    /// The cluster is below the level from which this release runs.
    #[error(
        "the cluster is at format level {0}, and this release runs from level 3. If an older \
         release still runs, go back to 0.8.0 here, and run `picket upgrade finish` on 0.8.0 \
         first. If all hosts were stopped, start `picket-store` on each, and run `picket upgrade \
         stopped`"
    )]
    OldLevel(picket_format::Level),
    /// The application refused a committed record.
    #[error("cannot apply a committed record: {0}")]
    Replica(BoxError),
    /// The mark file cannot be read or written.
    #[error("cannot use the mark file {path}: {source}; repair it or its folder")]
    MarkFile {
        /// The file.
        path: PathBuf,
        /// The cause.
        source: std::io::Error,
    },
    /// A single request to the store failed.
    #[error("the store did not answer: {0}; `picket store status` says why")]
    Store(String),
    /// The operating system refused a thread or a timer.
    #[error("cannot start the log: {0}")]
    System(#[from] std::io::Error),
}
