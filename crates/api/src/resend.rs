//! When a call has certainly had no effect, so that even one that spends may be sent again.

use std::error::Error;
use std::iter;

use axum::body::Bytes;
use axum::http::Request;
use axum::http::request::Parts;
use tonic::body::Body;
use tonic::{ConnectError, Status};

/// Holds a random number that is the same in every copy of a call that pays.
pub const CALL_NUMBER: &str = "picket-call";

/// Marks the answer of a host that turned a call away without starting it.
const UNSTARTED: &str = "picket-unstarted";

/// Marks the answer to a call that may have started, but only in an epoch that is over.
const FENCED: &str = "picket-fenced";

/// Marks a call that another host has already kept waiting for an active instance.
pub const HAS_WAITED: &str = "picket-has-waited";

pub fn fenced(mut status: Status) -> Status {
    status.metadata_mut().insert(FENCED, 1.into());
    status
}

/// Whether a copy of the call that got this `UNAVAILABLE` may still arrive, and act.
pub fn may_act_later(status: &Status) -> bool {
    !is_unstarted(status) && !status.metadata().contains_key(FENCED)
}

pub fn unstarted(reason: impl Into<String>) -> Status {
    let mut status = Status::unavailable(reason);
    status.metadata_mut().insert(UNSTARTED, 1.into());
    status
}

pub fn is_unstarted(status: &Status) -> bool {
    status.metadata().contains_key(UNSTARTED)
}

/// Whether there was no connection, the call was still queued when its connection ended, or the
/// host's `GOAWAY` left it out (RFC 9113, section 8.7).
pub fn never_arrived(error: &tonic::transport::Error) -> bool {
    iter::successors(error.source(), |&cause| cause.source()).any(|cause| {
        cause.is::<ConnectError>()
            || cause.downcast_ref().is_some_and(hyper::Error::is_canceled)
            || cause.downcast_ref().is_some_and(|error: &h2::Error| {
                error.is_go_away()
                    && error.is_remote()
                    && error.reason() == Some(h2::Reason::NO_ERROR)
            })
    })
}

pub fn rebuild(parts: &Parts, body: &Bytes) -> Request<Body> {
    Request::from_parts(parts.clone(), Body::new(axum::body::Body::from(body.clone())))
}
