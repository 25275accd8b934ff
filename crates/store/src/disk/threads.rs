//! The threads that wait for the disk, so that the member never does.

use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver, Sender, SyncSender};
use std::time::Duration;
use std::{io, iter, thread};

use picket_consensus::{Image, Write};

use super::{Disk, Trouble};
use crate::member::{Event, Events};

const CHECK_EVERY: Duration = Duration::from_millis(100);

/// A thread that fails says so in an event, and takes no more work.
pub struct Threads {
    /// The member bounds what it leaves unsynced.
    writes: Sender<Write>,
    images: SyncSender<Image>,
    is_awaited: Arc<AtomicBool>,
}

impl Threads {
    pub fn start(mut disk: Disk, events: &Events) -> io::Result<Self> {
        let unread = disk.unread.take();
        let disk = Arc::new(disk);
        let ((writes, unwritten), (images, unsaved)) = (mpsc::channel(), mpsc::sync_channel(1));
        spawn("store-log", &disk, events, move |disk, events| write(disk, &unwritten, events))?;
        spawn("store-image", &disk, events, move |disk, events| {
            if let Some(unread) = unread {
                let (image, entries) = disk.load_rest(unread)?;
                _ = events.blocking_send(Event::Loaded(image, entries));
            }
            save(disk, &unsaved)
        })?;
        spawn("store-watch", &disk, events, watch)?;
        Ok(Self { writes, images, is_awaited: disk.is_awaited.clone() })
    }

    /// Says whether the store waits for the part of the disk that is still being read.
    pub fn set_awaited(&self, is_awaited: bool) {
        self.is_awaited.store(is_awaited, Relaxed);
    }

    pub fn write(&self, write: Write) {
        _ = self.writes.send(write);
    }

    /// Skips the image if another is still waiting for its turn.
    pub fn save(&self, image: Image) {
        _ = self.images.try_send(image);
    }
}

fn spawn<T>(
    name: &str,
    disk: &Arc<Disk>,
    events: &Events,
    work: impl FnOnce(&Disk, &Events) -> Result<T, Trouble> + Send + 'static,
) -> io::Result<()> {
    let (disk, events) = (disk.clone(), events.clone());
    thread::Builder::new().name(name.into()).spawn(move || {
        // raft-engine panics when a sync fails.
        let outcome = catch_unwind(AssertUnwindSafe(|| work(&disk, &events)));
        if let Err(trouble) = outcome.unwrap_or(Err(io::Error::other("a write failed").into())) {
            _ = events.blocking_send(Event::Trouble(trouble));
        }
        // Closing the log would write to it, and a disk that has failed must be left as it is.
        std::mem::forget(disk);
    })?;
    Ok(())
}

/// Whatever gathers during one sync goes into the next.
fn write(disk: &Disk, unwritten: &Receiver<Write>, events: &Events) -> Result<(), Trouble> {
    for first in unwritten {
        let group: Vec<_> = iter::once(first).chain(unwritten.try_iter()).collect();
        disk.write(&group)?;
        _ = events.blocking_send(Event::Synced(group[group.len() - 1].number));
    }
    Ok(())
}

fn save(disk: &Disk, unsaved: &Receiver<Image>) -> Result<(), Trouble> {
    unsaved.iter().try_for_each(|image| match disk.save(&image) {
        Err(full @ Trouble::Full(_)) => {
            tracing::warn!("the log cannot be trimmed: {full}");
            Ok(())
        }
        outcome => outcome,
    })
}

fn watch(disk: &Disk, events: &Events) -> Result<Infallible, Trouble> {
    loop {
        _ = events.blocking_send(Event::SetAside(disk.folder.reason_for_setting_aside()));
        thread::sleep(CHECK_EVERY);
        disk.check()?;
    }
}
