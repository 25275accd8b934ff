//! LND's REST interface. Each request becomes the gRPC call of its path, and is [dispatched](dispatch)
//! like any other, so both have the same permissions, fencing, limits and record.

mod answer;
mod json;
mod raw;
mod unrepeated;

use std::collections::HashMap;
use std::convert::Infallible;
use std::sync::Arc;

use axum::Router;
use axum::body::{Body, Bytes};
use axum::extract::{FromRequestParts, Path, Query, Request, State};
use axum::http::header::CONTENT_TYPE;
use axum::http::uri::PathAndQuery;
use axum::http::{HeaderMap, HeaderName, Method, StatusCode};
use axum::response::{IntoResponse, Response};
use axum::routing::{MethodFilter, on};
use futures_util::{StreamExt, stream};
use prost_reflect::MessageDescriptor;
use tonic::metadata::MetadataMap;
use tonic::{Code, Status, Streaming};

use self::json::Transcoder;
use crate::access::{TOKEN_HEADER, presented};
use crate::dispatch::{Dispatcher, dispatch};
use crate::methods::{self, Call};

/// Each line has a verb, a path, and the method. One of LND's that Picket lacks is `UNIMPLEMENTED`.
const PATHS: &str = include_str!("paths.txt");

fn bindings() -> impl Iterator<Item = [&'static str; 3]> {
    PATHS
        .lines()
        .map(|line| Vec::from_iter(line.split(' ')).try_into().expect("it has three words"))
}

/// All that the API's port serves: these paths, and gRPC at any other.
pub fn routes(dispatcher: Arc<Dispatcher>) -> Router {
    let (mut router, transcoder) = (Router::new(), Transcoder::default());
    for [verb, path, method] in bindings() {
        let verb = Method::try_from(verb).ok().and_then(|verb| MethodFilter::try_from(verb).ok());
        let transcoder = transcoder.clone();
        let handler = move |State(dispatcher), request| async move {
            answer(dispatcher, transcoder, method, request).await.unwrap_or_else(refusal)
        };
        router = router.route(path, on(verb.expect("it is a verb"), handler));
    }
    let other = async |dispatcher, request: Request| {
        let kind = request.headers().get(CONTENT_TYPE);
        match kind.is_some_and(|kind| kind.as_bytes().starts_with(b"application/grpc")) {
            true => dispatch(dispatcher, request).await,
            false => refusal(Status::not_found("LND's REST interface has no such path")),
        }
    };
    let wrong_verb =
        async |verb: Method| refusal(Status::unimplemented(format!("this path takes no {verb}")));
    router.fallback(other).method_not_allowed_fallback(wrong_verb).with_state(dispatcher)
}

async fn answer(
    dispatcher: Arc<Dispatcher>,
    transcoder: Transcoder,
    path: &'static str,
    request: Request,
) -> Result<Response, Status> {
    let (mut parts, body) = request.into_parts();
    let (call, _, budget) = dispatcher.admit(path, &mut parts).await?;
    if call == Call::Duplex || parts.headers.contains_key("sec-websocket-key") {
        return Err(Status::unimplemented(
            "Picket has no WebSockets: read a stream as lines, or use gRPC for one that goes both ways",
        ));
    }
    let (method, place) =
        (methods::descriptor(path).expect("it was admitted"), budget.enter(false)?);
    let in_path = Path::<HashMap<String, String>>::from_request_parts(&mut parts, &()).await;
    let in_path = in_path.map_err(|error| Status::invalid_argument(error.body_text()))?.0;
    let in_query = Query::<Vec<(String, String)>>::try_from_uri(&parts.uri);
    let mut parameters = in_query.map_err(|error| Status::invalid_argument(error.body_text()))?.0;
    parameters.extend(in_path);
    let message =
        transcoder.request(method.input(), budget.receive(body, 1).await?, parameters).await?;

    let token = presented(&parts.headers).expect("it was admitted").clone();
    let headers = HeaderMap::from_iter([(HeaderName::from_static(TOKEN_HEADER), token)]);
    let metadata = MetadataMap::from_headers(headers);
    let request = tonic::Request::from_parts(metadata, parts.extensions, message);
    drop(place);
    let answers = call_with(dispatcher.clone(), path, request).await;
    if call.is_stream() {
        return Ok(match answers {
            Ok(answers) => lines(answers, transcoder, method.output()),
            Err(status) => reply(http_status(&status), line("error", &json::status(&status))),
        });
    }
    let message = answers?.message().await?.ok_or_else(|| Status::internal("no answer came"))?;
    // A change has been made, so its answer is given whatever the budget says.
    let _waiting = call.is_read().then(|| budget.hold(message.len())).transpose()?;
    let text = Body::from(transcoder.answer(method.output(), message).await?);
    Ok(reply(StatusCode::OK, if call.is_read() { budget.send(text).await? } else { text }))
}

/// On the wire, a single answer is a stream of one.
async fn call_with(
    dispatcher: Arc<Dispatcher>,
    path: &'static str,
    request: tonic::Request<Bytes>,
) -> Result<Streaming<Bytes>, Status> {
    let service = tower::service_fn(|request: Request<tonic::body::Body>| {
        let answer = dispatch(State(dispatcher.clone()), request.map(Body::new));
        async move { Ok::<_, Infallible>(answer.await) }
    });
    let mut client = tonic::client::Grpc::new(service).max_decoding_message_size(usize::MAX);
    Ok(client
        .server_streaming(request, PathAndQuery::from_static(path), raw::Raw)
        .await?
        .into_inner())
}

fn lines(answers: Streaming<Bytes>, transcoder: Transcoder, kind: MessageDescriptor) -> Response {
    let next = async |state: Option<(Streaming<Bytes>, Transcoder, MessageDescriptor)>| {
        let (mut answers, transcoder, kind) = state?;
        let text = match answers.next().await? {
            Ok(message) => transcoder.answer(kind.clone(), message).await,
            Err(status) => Err(status),
        };
        Some(match text {
            Ok(text) => (line("result", &text), Some((answers, transcoder, kind))),
            Err(status) => (line("error", &json::status(&status)), None),
        })
    };
    let lines = stream::unfold(Some((answers, transcoder, kind)), next);
    reply(StatusCode::OK, Body::from_stream(lines.map(Ok::<_, Infallible>)))
}

fn line(key: &str, value: &str) -> String {
    format!("{{\"{key}\":{value}}}\n")
}

fn reply(status: StatusCode, body: impl Into<Body>) -> Response {
    (status, [(CONTENT_TYPE, "application/json")], body.into()).into_response()
}

pub fn refusal(status: Status) -> Response {
    reply(http_status(&status), json::status(&status))
}

/// As `google.rpc.Code` maps them, but for `CANCELLED`, whose 499 is no standard status.
fn http_status(status: &Status) -> StatusCode {
    match status.code() {
        Code::InvalidArgument | Code::FailedPrecondition | Code::OutOfRange => {
            StatusCode::BAD_REQUEST
        }
        Code::Unauthenticated => StatusCode::UNAUTHORIZED,
        Code::PermissionDenied => StatusCode::FORBIDDEN,
        Code::NotFound => StatusCode::NOT_FOUND,
        Code::Cancelled => StatusCode::REQUEST_TIMEOUT,
        Code::AlreadyExists | Code::Aborted => StatusCode::CONFLICT,
        Code::ResourceExhausted => StatusCode::TOO_MANY_REQUESTS,
        Code::Unimplemented => StatusCode::NOT_IMPLEMENTED,
        Code::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
        Code::DeadlineExceeded => StatusCode::GATEWAY_TIMEOUT,
        Code::Ok | Code::Unknown | Code::Internal | Code::DataLoss => {
            StatusCode::INTERNAL_SERVER_ERROR
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_of_lnds_methods_has_a_path_whose_parameters_are_its_fields() {
        // LND gives this one none.
        let is_lnds =
            |path: &&str| !path.starts_with("/picket.") && !path.ends_with("/SendToRoute");
        for path in methods::METHODS.iter().map(|row| row.0).filter(is_lnds) {
            let [_, template, _] = bindings().find(|it| it[2] == path).expect(path);
            for name in template.split('/').filter_map(|it| it.strip_prefix('{')?.strip_suffix('}'))
            {
                let parameters = vec![(name.into(), "1234".into())];
                json::from_parameters(methods::descriptor(path).unwrap().input(), parameters)
                    .expect(path);
            }
        }
    }
}
