//! Writes from outside an instance: releasing a dead child's lease, clearing a halt, and raising an old log.

use std::time::Duration;

use picket_format::Level;
use picket_kv::{Client, Request};
use tokio::runtime::Runtime;

use super::client::{connect, first_answer, read_head, read_latest};
use crate::format::identity::Identity;
use crate::protocol::{Answer, Description, Txn};
use crate::{Error, Halt, Head, HolderId, Offline, StoreOptions, keys};

/// After this long the lease has run out by itself.
const RELEASE_PATIENCE: Duration = Duration::from_millis(500);
pub(super) const OPERATOR_PATIENCE: Duration = Duration::from_secs(10);

/// A parent's warm connection to the store. Use it outside any Tokio runtime.
pub struct Releaser {
    clients: Vec<Client>,
    runtime: tokio::runtime::Handle,
    /// Dropping it ends the thread that keeps the connections alive.
    _stop: tokio::sync::oneshot::Sender<()>,
}

impl Releaser {
    /// Starts connecting, and does not wait for the store.
    pub fn connect(store: &StoreOptions) -> Result<Self, Error> {
        let (runtime, clients) = connect(store)?;
        let (stop, stopped) = tokio::sync::oneshot::channel();
        let handle = runtime.handle().clone();
        let thread = std::thread::Builder::new().name("log-releaser".into());
        thread.spawn(move || _ = runtime.block_on(stopped))?;
        Ok(Self { clients, runtime: handle, _stop: stop })
    }

    /// Releases the lease if `holder` has it, and says whether it had.
    ///
    /// Call it only for a process that can no longer send: standbys take over at once.
    pub fn release_dead(&self, holder: HolderId) -> Result<bool, Error> {
        self.runtime.block_on(async {
            let mut head = read_head(&self.clients, RELEASE_PATIENCE).await?;
            // The dead holder's last write may land meanwhile, so this can take a second round.
            let mut had_it = false;
            while let Some(txn) = head.and_then(|head| Txn::release_dead(&head, holder)) {
                had_it = true;
                head = match write(&self.clients, txn, RELEASE_PATIENCE).await? {
                    Answer::Refused { head } => head.as_deref().and_then(Head::parse),
                    _ => None,
                };
            }
            Ok(had_it)
        })
    }
}

/// Clears every halt that the store records, and returns them. The hosts then forget theirs, and
/// one takes over. It also overrules a lone mark that had no checksum. Use it outside any Tokio runtime.
pub fn clear_halts(store: &StoreOptions) -> Result<Vec<Halt>, Error> {
    let (runtime, clients): (Runtime, _) = connect(store)?;
    let identity = Identity::new(&store.cluster, &store.key);
    runtime.block_on(async {
        let mut cleared = Vec::new();
        loop {
            let mut log = Description::default();
            for (key, value) in
                read_latest(&clients, OPERATOR_PATIENCE, keys::description()).await?
            {
                log.learn(&identity, &key, &value)?;
            }
            let mut puts: Vec<_> = log.standing_halts().map(|halt| halt.to_pair(true)).collect();
            if !log.is_cleared(Halt::OPERATOR) {
                let reason = "an operator vouched for the store".into();
                puts.push(Halt { by: Halt::OPERATOR, reason }.to_pair(true));
            }
            if puts.is_empty() {
                return Ok(cleared);
            }
            cleared = log.standing_halts().cloned().collect();
            write(&clients, Txn::fenced(log.head.as_ref(), puts), OPERATOR_PATIENCE).await?;
        }
    })
}

/// Raises a log whose head is still `head` to the oldest level at which an instance runs. Says whether
/// the log is now at that level or above. Use it outside any Tokio runtime.
pub fn raise_stopped(store: &StoreOptions, head: &Head) -> Result<bool, Error> {
    let Some(txn) = Txn::raise_stopped(head) else { return Ok(true) };
    let (runtime, clients) = connect(store)?;
    Ok(match runtime.block_on(write(&clients, txn, OPERATOR_PATIENCE))? {
        // Another copy of this write may have been first.
        Answer::Refused { head } => {
            head.as_deref().and_then(Head::parse).is_some_and(|it| it.level >= Level::OLDEST_LIVE)
        }
        _ => true,
    })
}

/// Sends `txn` through every member. The answer is `Committed` or `Refused`.
pub(super) async fn write(clients: &[Client], txn: Txn, within: Duration) -> Result<Answer, Error> {
    match first_answer(clients, within, Request::Write(txn.for_store())).await? {
        answer @ (Answer::Committed | Answer::Refused { .. }) => Ok(answer),
        Answer::Occupied(key) => Err(Error::Store(Offline::head_is_behind(&key).to_string())),
        _ => Err(Error::Store("it is full".into())),
    }
}
