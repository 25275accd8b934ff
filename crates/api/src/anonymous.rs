//! LND tells its state to callers that have no macaroon, and `lncli state` sends none.
//!
//! They get this host's own view, which the health port shows too. Their requests are neither read
//! nor passed on, so they hold no memory and cause no commit.

use std::convert::Infallible;
use std::sync::Arc;

use axum::Json;
use axum::body::{Body, Bytes};
use axum::extract::{Request, State};
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::middleware::Next;
use axum::response::{IntoResponse, Response};
use http_body_util::{BodyExt, Full};
use prost::Message;
use tonic::Status;

use crate::access::presented;
use crate::instance::Instance;
use crate::proto::lnrpc::{GetStateResponse, WalletState};

/// Answers such a call, and lets every other pass. A subscription ends after one message.
pub async fn tell_state(
    State(instance): State<Arc<Instance>>,
    request: Request,
    next: Next,
) -> Response {
    let state = || {
        let verdict = instance.verdict();
        let is_up = verdict.may_send() || verdict.is_standing_by();
        if is_up { WalletState::ServerActive } else { WalletState::WaitingToStart }
    };
    match (request.uri().path(), presented(request.headers())) {
        ("/v1/state", None) => {
            Json(serde_json::json!({ "state": state().as_str_name() })).into_response()
        }
        ("/lnrpc.State/GetState" | "/lnrpc.State/SubscribeState", None) => {
            // The two answers have the same one field.
            let message = GetStateResponse { state: state().into() }.encode_to_vec();
            let frame =
                Bytes::from([&[0], &(message.len() as u32).to_be_bytes()[..], &message].concat());
            let mut trailers = HeaderMap::new();
            Status::ok("").add_header(&mut trailers).expect("it has no text");
            let body =
                Full::new(frame).with_trailers(async { Some(Ok::<_, Infallible>(trailers)) });
            ([(CONTENT_TYPE, "application/grpc")], Body::new(body)).into_response()
        }
        _ => next.run(request).await,
    }
}
