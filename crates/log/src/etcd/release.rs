//! Writes from outside an instance: releasing a dead child's lease, and clearing a halt.

use std::sync::Arc;
use std::time::Duration;

use etcd_client::GetOptions;
use tokio::runtime::Runtime;

use super::client::{Connection, connect, first_answer};
use super::observer::read_head;
use crate::format::identity::Identity;
use crate::protocol::{Answer, Description, Txn};
use crate::{Error, Halt, Head, HolderId, StoreOptions, keys};

/// After this long the lease has run out by itself.
const RELEASE_PATIENCE: Duration = Duration::from_millis(500);
const OPERATOR_PATIENCE: Duration = Duration::from_secs(10);

/// A parent's warm connection to the store. Use it outside any Tokio runtime.
pub struct Releaser {
    connections: Vec<Connection>,
    runtime: tokio::runtime::Handle,
    /// Dropping it ends the thread that keeps the connections alive.
    _stop: tokio::sync::oneshot::Sender<()>,
}

impl Releaser {
    /// Starts connecting, and does not wait for the store.
    pub fn connect(store: &StoreOptions) -> Result<Self, Error> {
        let (runtime, connections) = connect(store)?;
        for connection in connections.clone() {
            runtime.spawn(keep_warm(connection));
        }
        let (stop, stopped) = tokio::sync::oneshot::channel();
        let handle = runtime.handle().clone();
        let thread = std::thread::Builder::new().name("log-releaser".into());
        thread.spawn(move || _ = runtime.block_on(stopped))?;
        Ok(Self { connections, runtime: handle, _stop: stop })
    }

    /// Releases the lease if `holder` has it, and says whether it had.
    ///
    /// Call it only for a process that can no longer send: standbys take over at once.
    pub fn release_dead(&self, holder: HolderId) -> Result<bool, Error> {
        self.runtime.block_on(async {
            let mut head = read_head(&self.connections, RELEASE_PATIENCE).await?;
            // The dead holder's last write may land meanwhile, so this can take a second round.
            let mut had_it = false;
            while let Some(txn) = head.and_then(|head| Txn::release_dead(&head, holder)) {
                had_it = true;
                head = match write(&self.connections, txn, RELEASE_PATIENCE).await? {
                    Answer::Refused { head } => head.as_deref().and_then(Head::parse),
                    _ => None,
                };
            }
            Ok(had_it)
        })
    }
}

async fn keep_warm(connection: Connection) {
    loop {
        _ = connection.clone().get(keys::HEAD.into(), GetOptions::new().with_serializable()).await;
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Clears every halt that the store records, and returns them. The hosts then forget theirs, and
/// one takes over. Use it outside any Tokio runtime.
pub fn clear_halts(store: &StoreOptions) -> Result<Vec<Halt>, Error> {
    let (runtime, connections): (Runtime, _) = connect(store)?;
    let identity = Identity::new(&store.cluster, &store.key);
    runtime.block_on(async {
        let mut cleared = Vec::new();
        loop {
            let read = |connection: Connection| {
                let range = keys::description();
                connection.get(range.start, GetOptions::new().with_range(range.end))
            };
            let mut log = Description::default();
            for (key, value) in first_answer(&connections, OPERATOR_PATIENCE, read).await?.1 {
                log.learn(&identity, &key, &value)?;
            }
            let puts: Vec<_> = log.standing_halts().map(|halt| halt.to_pair(true)).collect();
            if puts.is_empty() {
                return Ok(cleared);
            }
            cleared = log.standing_halts().cloned().collect();
            write(&connections, Txn::fenced(log.head.as_ref(), puts), OPERATOR_PATIENCE).await?;
        }
    })
}

/// Sends `txn` through every member. The answer is `Committed` or `Refused`.
async fn write(connections: &[Connection], txn: Txn, within: Duration) -> Result<Answer, Error> {
    let txn = Arc::new(txn);
    let write = |connection: Connection| {
        let txn = txn.clone();
        async move { connection.write(&txn).await }
    };
    match first_answer(connections, within, write).await? {
        Answer::Full | Answer::Failed => Err(Error::Store("it is full".into())),
        answer => Ok(answer),
    }
}
