//! Records each call that changes something, whatever the call is.

use std::sync::Arc;

use itertools::Itertools;
use picket_history::{Action, Answer, Entry, clock};
use prost_reflect::{DynamicMessage, FieldDescriptor, MapKey, Value};
use tonic::{Code, Status};

use crate::Node;
use crate::methods::{PRICING, descriptor};
use crate::wire::FRAME_HEADER_BYTES;

/// Of a request, and of an error.
const MAX_TEXT_BYTES: usize = 2_000;
/// Fields whose names hold one of these could take a payment, or vouch. Any reader sees the record.
const SECRETS: [&str; 5] = ["preimage", "receipt", "payment_addr", "custom_records", "opaque"];
/// With one of these, a reader could broadcast a funding before its channels have commitments.
const TRANSACTIONS: [&str; 4] = ["psbt", "raw_tx", "transaction", "tx_hex"];

/// The most that the record of a call with this body takes, and of an error that repeats it.
pub fn most_bytes(body: &[u8]) -> usize {
    2 * body.len().min(MAX_TEXT_BYTES) + 300
}

/// Puts a call in the host's own log, when the store has no room for its record.
pub fn note_unrecorded(token: &str, path: &str, body: &[u8]) {
    let call = path.rsplit('/').next().unwrap_or_default();
    let request = shorten(describe(path, body).unwrap_or_default());
    tracing::warn!(token, call, ?request, "the store has no room to record this action");
}

/// A call whose start is in the log.
pub struct Begun {
    node: Arc<dyn Node>,
    id: u64,
    unix_ms: u64,
    is_pricing: bool,
}

impl Begun {
    /// Appends the call to the log. All that the call goes on to do is appended later, and the log
    /// commits in order, so nothing takes effect without its record.
    pub fn new(node: Arc<dyn Node>, token: String, path: &str, body: &[u8]) -> Self {
        let call = path.rsplit('/').next().unwrap_or_default();
        let request = shorten(describe(path, body).unwrap_or_default());
        let unix_ms = clock::unix_ms();
        let (id, call) = (rand::random(), call.to_owned());
        node.accounts().remember(Entry::Action(Action { id, unix_ms, token, call, request }));
        Self { node, id, unix_ms, is_pricing: PRICING.contains(&path) }
    }

    /// Appends the call's answer, which has a status in its headers only if it is an error. Tools set
    /// thousands of fees one by one, so only other calls wait for that to commit.
    pub async fn end(self, status: Option<Status>) {
        let is_stalled = status.as_ref().is_some_and(|status| status.code() == Code::Unavailable);
        let error = status.filter(|status| status.code() != Code::Ok);
        let error = error.map(|status| shorten(status.message().to_owned()));
        let Self { node, id, unix_ms, is_pricing } = self;
        node.accounts().remember(Entry::Answer(Answer { id, unix_ms, error }));
        if !is_pricing && !is_stalled {
            tokio::task::spawn_blocking(move || node.accounts().commit()).await.ok();
        }
    }
}

fn shorten(mut text: String) -> String {
    if let Some((end, _)) = text.char_indices().find(|(at, _)| *at >= MAX_TEXT_BYTES) {
        text.replace_range(end.., "...");
    }
    text
}

fn describe(path: &str, body: &[u8]) -> Option<String> {
    let method = descriptor(path)?;
    Some(fields(&DynamicMessage::decode(method.input(), body.get(FRAME_HEADER_BYTES..)?).ok()?))
}

fn fields(message: &DynamicMessage) -> String {
    let field = |(field, value): (FieldDescriptor, &Value)| {
        let is_secret =
            SECRETS.iter().chain(&TRANSACTIONS).any(|secret| field.name().contains(secret));
        let value = if is_secret { "(hidden)".to_owned() } else { text(&field, value) };
        format!("{}={value}", field.name())
    };
    message.fields().map(field).collect::<Vec<_>>().join(" ")
}

fn text(field: &FieldDescriptor, value: &Value) -> String {
    match value {
        Value::Bool(flag) => flag.to_string(),
        Value::I32(number) => number.to_string(),
        Value::I64(number) => number.to_string(),
        Value::U32(number) => number.to_string(),
        Value::U64(number) => number.to_string(),
        Value::F32(number) => number.to_string(),
        Value::F64(number) => number.to_string(),
        Value::String(text) if text.contains([' ', '"']) => format!("{text:?}"),
        Value::String(text) => text.clone(),
        // LND gives a transaction's id in the reverse of the order in which people write it.
        Value::Bytes(bytes) if field.name().contains("txid") => {
            hex::encode(bytes.iter().rev().copied().collect::<Vec<_>>())
        }
        Value::Bytes(bytes) => hex::encode(bytes),
        Value::EnumNumber(number) => {
            let known = field.kind().as_enum().and_then(|all| all.get_value(*number));
            known.map_or(number.to_string(), |value| value.name().to_owned())
        }
        Value::Message(message) => format!("{{{}}}", fields(message)),
        Value::List(values) => {
            format!("[{}]", values.iter().map(|it| text(field, it)).collect::<Vec<_>>().join(" "))
        }
        Value::Map(map) if field.name() == "AddrToAmount" => {
            let pair = |(to, sat): (&MapKey, _)| {
                format!("{:?}={}", to.as_str().unwrap_or_default(), text(field, sat))
            };
            format!("[{}]", map.iter().map(pair).sorted().join(" "))
        }
        Value::Map(map) => format!("({} entries)", map.len()),
    }
}
