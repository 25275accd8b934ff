//! What waits to be sent on one connection. It is bounded, and adding to it never waits.

use std::convert::Infallible;
use std::io;
use std::sync::Arc;

use picket_kv::link::Writer;
use postcard::experimental::serialized_size;
use serde::Serialize;
use tokio::select;
use tokio::sync::{OwnedSemaphorePermit, Semaphore, mpsc, oneshot};

/// What a queued frame costs beyond its contents.
const OVERHEAD_BYTES: usize = 256;
const FLUSH_FROM_BYTES: usize = 64 << 10;

/// Dropping it ends the connection, with all that is queued.
pub struct Outbox<T> {
    frames: mpsc::UnboundedSender<(T, OwnedSemaphorePermit)>,
    room_bytes: Arc<Semaphore>,
    _open: oneshot::Sender<Infallible>,
}

/// Returns an outbox, and the future that sends from it until it is dropped.
pub fn open<T: Serialize>(
    mut writer: Writer,
    most_bytes: usize,
) -> (Outbox<T>, impl Future<Output = io::Result<()>>) {
    let ((frames, mut queue), (open, dropped)) = (mpsc::unbounded_channel(), oneshot::channel());
    let outbox = Outbox { frames, room_bytes: Arc::new(Semaphore::new(most_bytes)), _open: open };
    let sending = async move {
        while let Some((frame, _room)) = queue.recv().await {
            writer.feed(&frame)?;
            if queue.is_empty() || writer.fed_bytes() >= FLUSH_FROM_BYTES {
                writer.flush().await?;
            }
        }
        Ok(())
    };
    let until_dropped = async {
        select! {
            biased;
            _ = dropped => Ok(()),
            sent = sending => sent,
        }
    };
    (outbox, until_dropped)
}

impl<T: Serialize> Outbox<T> {
    /// Returns `false` if the other side is gone or too far behind. Drop the outbox then.
    pub fn push(&self, frame: T) -> bool {
        let bytes = serialized_size(&frame).expect("a frame can be encoded") + OVERHEAD_BYTES;
        let room = self.room_bytes.clone().try_acquire_many_owned(bytes as u32);
        room.is_ok_and(|room| self.frames.send((frame, room)).is_ok())
    }
}
