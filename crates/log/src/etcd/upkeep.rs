//! Keeping etcd small and knowing its leader. None of this decides what is committed.

use std::sync::Arc;
use std::time::Duration;

use etcd_client::{CompactionOptions, GetOptions};
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::client::{Connection, first_answer};
use super::member::Handle;
use crate::{Role, keys};

const LEADER_CHECK: Duration = Duration::from_millis(250);
/// Every append leaves an old head behind, which only compaction removes. A watch that lags by
/// more than this has to start again from a read.
const COMPACT_EVERY: Duration = Duration::from_secs(3);
/// A lease this long shows a slow store, where each compaction holds the next write up by a sync.
const SLOW_LEASE: Duration = Duration::from_secs(1);
const COMPACT_SLOW_STORE_EVERY: Duration = Duration::from_secs(15);
const PATIENCE: Duration = Duration::from_secs(5);

/// Keeps putting the index of the member that leads the store into `leader`.
pub(super) async fn find_leader(connections: Vec<Connection>, leader: Arc<Mutex<Option<usize>>>) {
    loop {
        let asked =
            connections.iter().cloned().enumerate().map(|(member, mut connection)| async move {
                let status = timeout(LEADER_CHECK, connection.0.status()).await.ok()?.ok()?;
                if status.header()?.member_id() == status.leader() { Some(member) } else { None }
            });
        let mut asked: JoinSet<_> = asked.collect();
        while let Some(answer) = asked.join_next().await {
            if let Ok(Some(member)) = answer {
                *leader.lock() = Some(member);
            }
        }
        sleep(LEADER_CHECK).await;
    }
}

/// Compacts the store. The holder does so; a standby does only while the head stands still,
/// because its own probes fill the store too.
pub(super) async fn keep_small(connections: Vec<Connection>, handle: Handle) {
    let (mut last_revision, mut last_head) = (None, None);
    loop {
        sleep(COMPACT_EVERY).await;
        if handle.status().head.is_some_and(|head| head.lease() >= SLOW_LEASE) {
            sleep(COMPACT_SLOW_STORE_EVERY - COMPACT_EVERY).await;
        }
        let status = handle.status();
        let is_holder = matches!(status.role, Role::Active | Role::Parked);
        if std::mem::replace(&mut last_head, status.head) != last_head && !is_holder {
            continue;
        }
        let read = |connection: Connection| connection.get(keys::HEAD.into(), GetOptions::new());
        let Ok((revision, _)) = first_answer(&connections, PATIENCE, read).await else { continue };
        if let Some(revision) = last_revision.replace(revision) {
            // One member's request is enough, and the others are told "already compacted".
            let compact = |mut connection: Connection| async move {
                connection.0.compact(revision, Some(CompactionOptions::new())).await
            };
            _ = first_answer(&connections, PATIENCE, compact).await;
        }
    }
}
