//! Bounds the memory that calls hold, whatever their callers leave unsent or unread.

use std::convert::Infallible;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::time::Duration;

use axum::body::{Body, Bytes};
use http_body_util::{BodyExt, Full};
use tonic::Status;

const MAX_REQUEST_BYTES: usize = 4 << 20;
const REQUEST_WITHIN: Duration = Duration::from_secs(10);
/// Of streams, and of other calls. Streams last, so they must not take every place.
const MAX_CALLS: usize = 4_096;
/// A message up to this size needs only its call's place, so large ones never keep it out.
const SMALL_BYTES: usize = 8 << 10;
/// The answer that passes this may be of any size.
const MAX_LARGE_BYTES: usize = 128 << 20;

/// What one kind of token has in use.
#[derive(Default)]
pub struct Budget {
    calls: Arc<AtomicUsize>,
    streams: Arc<AtomicUsize>,
    large_bytes: Arc<AtomicUsize>,
}

/// Part of a budget, until it is dropped.
pub struct Share(Arc<AtomicUsize>, usize);

impl Share {
    fn grow(&mut self, amount: usize, limit: usize) -> Result<(), Status> {
        self.0.fetch_update(SeqCst, SeqCst, |used| (used < limit).then_some(used + amount)).map_err(
            |_| {
                Status::resource_exhausted(
                    "this kind of token has too much in unfinished calls; let some end, and call again",
                )
            },
        )?;
        self.1 += amount;
        Ok(())
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.0.fetch_sub(self.1, SeqCst);
    }
}

/// A message that counts for as long as any copy of it is kept or queued.
struct Counted<T> {
    message: T,
    _share: Share,
}

impl<T: AsRef<[u8]>> AsRef<[u8]> for Counted<T> {
    fn as_ref(&self) -> &[u8] {
        self.message.as_ref()
    }
}

impl Budget {
    /// A place for one more call.
    pub fn enter(&self, is_stream: bool) -> Result<Share, Status> {
        let mut place = Share(if is_stream { &self.streams } else { &self.calls }.clone(), 0);
        place.grow(1, MAX_CALLS).map(|()| place)
    }

    /// All of a request, of which each byte counts `weight` times.
    pub async fn receive(&self, mut body: Body, weight: usize) -> Result<Bytes, Status> {
        let (mut message, mut share) = (Vec::new(), Share(self.large_bytes.clone(), 0));
        let read = async {
            while let Some(frame) = body.frame().await {
                let frame = frame.map_err(|error| Status::cancelled(error.to_string()))?;
                let Ok(data) = frame.into_data() else { continue };
                let length = message.len() + data.len();
                if length > MAX_REQUEST_BYTES {
                    let limit = format!("a request has at most {MAX_REQUEST_BYTES} bytes");
                    return Err(Status::resource_exhausted(limit));
                } else if length * weight > SMALL_BYTES {
                    share.grow(data.len() * weight, MAX_LARGE_BYTES)?;
                }
                message.extend_from_slice(&data);
            }
            Ok(())
        };
        tokio::time::timeout(REQUEST_WITHIN, read).await.map_err(|_| {
            Status::deadline_exceeded(format!("a request must arrive within {REQUEST_WITHIN:?}"))
        })??;
        Ok(Bytes::from_owner(Counted { message, _share: share }))
    }

    /// Counts an answer of this size, until the result is dropped.
    pub fn hold(&self, bytes: usize) -> Result<Share, Status> {
        let mut share = Share(self.large_bytes.clone(), 0);
        if bytes > SMALL_BYTES {
            share.grow(bytes, MAX_LARGE_BYTES)?;
        }
        Ok(share)
    }

    /// An answer that is no stream, counted until its caller has taken it.
    pub async fn send(&self, body: Body) -> Result<Body, Status> {
        if http_body::Body::is_end_stream(&body) {
            return Ok(body);
        }
        let all = body.collect().await.map_err(|error| Status::internal(error.to_string()))?;
        let trailers = all.trailers().cloned().map(Ok::<_, Infallible>);
        let message = all.to_bytes();
        let share = self.hold(message.len())?;
        let message = Full::new(Bytes::from_owner(Counted { message, _share: share }));
        Ok(Body::new(message.with_trailers(std::future::ready(trailers))))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn unread_answers_keep_out_large_messages_only_and_only_while_they_last() {
        let budget = Budget::default();
        let body = |bytes| Body::from(vec![0; bytes]);
        let unread = budget.send(body(MAX_LARGE_BYTES + 1)).await.unwrap();
        assert!(budget.send(body(SMALL_BYTES + 1)).await.is_err());
        assert!(budget.receive(body(SMALL_BYTES + 1), 1).await.is_err());
        assert!(budget.receive(body(SMALL_BYTES), 1).await.is_ok());
        drop(unread);
        assert!(budget.receive(body(MAX_REQUEST_BYTES), 1).await.is_ok());
    }
}
