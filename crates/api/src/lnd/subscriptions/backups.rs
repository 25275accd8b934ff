//! The static list of channels, in the place of LND's backup: once, or whenever it must be renewed.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bitcoin::OutPoint;
use futures_util::stream::{self, StreamExt, TryStreamExt};
use tokio::sync::Semaphore;
use tonic::Status;

use super::{Events, Feed, Lnd, Watcher, channel_point};
use crate::model::Stage;
use crate::proto::lnrpc::{ChanBackupSnapshot, MultiChanBackup};

/// The host writes its list about 3 s after a channel is made.
const WRITTEN_WITHIN: Duration = Duration::from_secs(10);
const READ_AGAIN_AFTER: Duration = Duration::from_secs(1);
/// Each may leave a whole list unread, of a kilobyte for each channel.
const MAX_SUBSCRIBERS: usize = 8;

pub struct Backups {
    feed: Feed<Fundings>,
    places: Arc<Semaphore>,
}

impl Default for Backups {
    fn default() -> Self {
        Self { feed: Feed::default(), places: Semaphore::new(MAX_SUBSCRIBERS).into() }
    }
}

#[derive(Default)]
struct Fundings(HashSet<OutPoint>);

impl Watcher for Fundings {
    type Event = ();

    async fn look(&mut self, lnd: &Lnd) -> Result<Vec<()>, Status> {
        let before = std::mem::replace(&mut self.0, unclosed(lnd).await?);
        Ok(Vec::from_iter((!self.0.is_subset(&before)).then_some(())))
    }
}

async fn unclosed(lnd: &Lnd) -> Result<HashSet<OutPoint>, Status> {
    let view = lnd.view().await?;
    let channels = view.snapshot.channels.iter().filter(|it| it.stage != Stage::Closed);
    // The list names a spliced channel by its first funding.
    let first = channels.map(|it| it.replaced().first().map_or(&it.funding, |old| &old.funding));
    Ok(first.map(|funding| funding.outpoint).collect())
}

/// This host's file, once it has every channel that had committed before the call.
pub async fn export(lnd: &Lnd) -> Result<ChanBackupSnapshot, Status> {
    let active = lnd.0.active()?;
    active.note_change();
    let (due, began) = (unclosed(lnd).await?, Instant::now());
    loop {
        let obstacle = match active.query(|node| node.channel_list()).await {
            Ok((file, listed)) if due.is_subset(&listed.iter().copied().collect()) => {
                let chan_points = listed.into_iter().map(channel_point).collect();
                let all = MultiChanBackup { chan_points, multi_chan_backup: file };
                return Ok(ChanBackupSnapshot {
                    single_chan_backups: Some(Default::default()),
                    multi_chan_backup: Some(all),
                });
            }
            Ok(_) => "the active host's list lacks a channel".to_owned(),
            Err(failure) => failure.to_string(),
        };
        if began.elapsed() >= WRITTEN_WITHIN {
            return Err(Status::failed_precondition(format!("{obstacle}; see `picket status`")));
        }
        tokio::time::sleep(READ_AGAIN_AFTER).await;
    }
}

/// The first comes at once, so a client that subscribes again after a takeover misses no channel.
pub async fn subscribe(lnd: &Lnd) -> Result<Events<ChanBackupSnapshot>, Status> {
    let Backups { feed, places } = &lnd.0.active()?.feeds.backups;
    let place = places.clone().try_acquire_owned().map_err(|_| {
        Status::resource_exhausted(format!("backups have {MAX_SUBSCRIBERS} subscribers already"))
    })?;
    let (openings, instance) = (feed.subscribe(lnd).await?.into_inner(), lnd.0.clone());
    let renew = move |()| {
        let (lnd, _held) = (Lnd(instance.clone()), &place);
        async move { export(&lnd).await }
    };
    Ok(stream::iter([Ok(())]).chain(openings).and_then(renew).boxed())
}
