//! Ending a streamed answer from outside.

use std::convert::Infallible;

use axum::body::Body;
use axum::http::HeaderMap;
use futures_util::stream::unfold;
use http_body::Frame;
use http_body_util::{BodyExt, StreamBody};
use tonic::Status;

/// `body`, which ends with the status that `end` gives if that comes first. The error of a body that
/// breaks off ends with `advice`.
pub fn until(
    body: Body,
    advice: &'static str,
    end: impl Future<Output = Status> + Send + 'static,
) -> Body {
    let next = move |state: Option<(Body, _)>| async move {
        let (mut body, mut end) = state?;
        let status: Status = tokio::select! {
            frame = body.frame() => match frame? {
                Ok(frame) => return Some((Ok::<_, Infallible>(frame), Some((body, end)))),
                Err(error) => {
                    tracing::debug!(%error, "a stream broke off");
                    Status::unavailable(format!("the connection to the active host broke; {advice}"))
                }
            },
            status = &mut end => status,
        };
        let mut trailers = HeaderMap::new();
        status.add_header(&mut trailers).ok()?;
        Some((Ok(Frame::trailers(trailers)), None))
    };
    let is_empty = http_body::Body::is_end_stream(&body);
    let frames = unfold(Some((body, Box::pin(end))), next);
    // A refusal has its status in the headers, and must have no body.
    if is_empty { Body::empty() } else { Body::new(StreamBody::new(frames)) }
}
