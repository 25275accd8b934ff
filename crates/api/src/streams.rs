//! Ending a streamed call from outside, whether or not its caller reads.

use std::convert::Infallible;
use std::pin::Pin;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::{Arc, Mutex};
use std::task::{Poll, ready};

use axum::body::Body;
use axum::extract::Request;
use axum::http::{HeaderMap, HeaderValue};
use futures_util::{FutureExt, StreamExt, stream};
use http_body::{Body as _, Frame};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use picket_mesh::Caller;
use tokio::sync::oneshot;
use tonic::{Code, Status};

/// The trailer of a caller's stream which that caller has ended itself.
pub const HUNG_UP: &str = "picket-hung-up";

/// `body`, which ends with the status that `end` gives if that comes first. The error of a body that
/// breaks off ends with `advice`.
///
/// The server polls a body only while its caller reads, so `end` has a task of its own, which drops
/// `body` and all that it holds. Only the status waits for the caller.
pub fn until(
    body: Body,
    advice: &'static str,
    end: impl Future<Output = Status> + Send + 'static,
) -> Body {
    // A refusal has its status in the headers, and must have no body.
    if body.is_end_stream() {
        return Body::empty();
    }
    let (slot, (mut tell, mut told)) = (Arc::new(Mutex::new(Some(body))), oneshot::channel());
    let watched = Arc::downgrade(&slot);
    tokio::spawn(async move {
        tokio::select! {
            status = end => {
                drop(watched.upgrade().and_then(|slot| slot.lock().ok()?.take()));
                tell.send(status).ok();
            }
            () = tell.closed() => {}
        }
    });
    let mut has_ended = false;
    Body::new(StreamBody::new(stream::poll_fn(move |context| {
        if has_ended {
            return Poll::Ready(None);
        }
        let status =
            match (told.poll_unpin(context), &mut *slot.lock().expect("nothing panics under it")) {
                (Poll::Ready(status), _) => status.ok(),
                (_, None) => return Poll::Pending,
                (_, Some(body)) => match ready!(Pin::new(body).poll_frame(context)).transpose() {
                    Ok(frame) => return Poll::Ready(frame.map(Ok::<_, Infallible>)),
                    Err(error) => {
                        tracing::debug!(%error, "a stream broke off");
                        Some(Status::unavailable(format!(
                            "the connection to the active host broke; {advice}"
                        )))
                    }
                },
            };
        has_ended = true;
        let mut trailers = HeaderMap::new();
        let added = status.and_then(|status| status.add_header(&mut trailers).ok());
        Poll::Ready(added.map(|()| Ok(Frame::trailers(trailers))))
    })))
}

/// A caller's stream, which falls silent at the first frame that comes when `holds` does not.
pub fn heard_while(
    body: tonic::body::Body,
    holds: impl Fn() -> bool + Send + 'static,
) -> tonic::body::Body {
    tonic::body::Body::new(StreamBody::new(BodyStream::new(body).then(move |frame| {
        match holds() || frame.is_err() {
            true => std::future::ready(frame).left_future(),
            false => std::future::pending().right_future(),
        }
    })))
}

/// Marks a stream that its caller ends. To the active, a standby that gives up on a call looks just
/// like a caller that does, so only the host that took the call can tell.
#[derive(Clone, Default)]
pub struct HangUp {
    has_answer_ended: Arc<AtomicBool>,
}

impl HangUp {
    /// `request`, whose body then ends with [`HUNG_UP`].
    pub fn mark(&self, request: Request) -> Request {
        let (caller, this) = (request.extensions().get::<Caller>().cloned(), self.clone());
        let is_callers = move |error: Option<&Status>| {
            let has_left = caller.as_ref().is_some_and(Caller::has_disconnected);
            !this.has_answer_ended.load(SeqCst)
                && error.is_none_or(|it| it.code() == Code::Cancelled || has_left)
        };
        request.map(|body| {
            let start = Some((tonic::body::Body::new(body), is_callers));
            let frames = stream::unfold(start, async |state| {
                let (mut body, is_callers) = state?;
                let error = match body.frame().await {
                    Some(Ok(frame)) if frame.is_data() => {
                        return Some((Ok(frame), Some((body, is_callers))));
                    }
                    end => end.and_then(Result::err),
                };
                let mark = (HUNG_UP.parse().ok()?, HeaderValue::from_static("1"));
                match is_callers(error.as_ref()) {
                    true => Some((Ok(Frame::trailers(HeaderMap::from_iter([mark]))), None)),
                    false => Some((Err(error?), None)),
                }
            });
            Body::new(StreamBody::new(frames.fuse()))
        })
    }

    /// `answer`, after whose end the caller's is no hang-up.
    pub fn heed(self, answer: Body) -> Body {
        Body::new(answer.map_frame(move |frame| {
            self.has_answer_ended.fetch_or(frame.is_trailers(), SeqCst);
            frame
        }))
    }
}
