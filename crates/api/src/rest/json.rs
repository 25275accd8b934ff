//! Between protobuf and LND's JSON, by the messages' descriptors.

use std::collections::HashMap;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use axum::body::Bytes;
use prost::Message;
use prost_reflect::{DynamicMessage, FieldDescriptor, Kind, MessageDescriptor};
use serde::de::IgnoredAny;
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tonic::Status;

use super::unrepeated::Unrepeated;

/// A larger message would hold up the other calls on its thread.
const INLINE_BYTES: usize = 16 << 10;
/// No request nests its fields deeper.
const MAX_DEPTH: usize = 8;

/// Takes large messages one at a time, as each grows manyfold while it is decoded.
#[derive(Clone, Default)]
pub struct Transcoder(Arc<Mutex<()>>);

impl Transcoder {
    /// The message that a request's body and its parameters give together.
    pub async fn request(
        &self,
        kind: MessageDescriptor,
        body: Bytes,
        parameters: Vec<(String, String)>,
    ) -> Result<Bytes, Status> {
        // Two encodings, one behind the other, are the encoding of both.
        let both = self.run(body.len(), move || {
            let in_body = from_body(kind.clone(), &body)?;
            let named = named_in_both(&kind, &body, &parameters);
            let parts = [in_body, from_parameters(kind, parameters)?];
            for field in named {
                let agrees =
                    !field.is_list() && parts[0].get_field(&field) == parts[1].get_field(&field);
                ensure!(agrees, "`{}` is given twice, in the body and the URL", field.name());
            }
            Ok(parts.map(|part| part.encode_to_vec()).concat().into())
        });
        both.await.map_err(|error| {
            Status::invalid_argument(String::from_iter(format!("{error:#}").chars().take(300)))
        })
    }

    pub async fn answer(&self, kind: MessageDescriptor, message: Bytes) -> Result<String, Status> {
        let text = self.run(message.len(), move || super::answer::text(kind, &message));
        text.await.map_err(|error| Status::internal(error.to_string()))
    }

    async fn run<T: Send + 'static>(
        &self,
        bytes: usize,
        work: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let bug =
            || Err(anyhow::anyhow!("its conversion has met a bug, which the node's log shows"));
        let work = move || picket_suspects::contain(work).unwrap_or_else(bug);
        if bytes <= INLINE_BYTES {
            return work();
        }
        let turn = self.0.clone().lock_owned().await;
        tokio::task::spawn_blocking(move || (work(), turn).0).await?
    }
}

pub fn status(status: &Status) -> String {
    json!({ "code": status.code() as i32, "message": status.message(), "details": [] }).to_string()
}

/// Once decoded, a field that was given as zero is no longer there.
fn named_in_both(
    kind: &MessageDescriptor,
    body: &[u8],
    parameters: &[(String, String)],
) -> Vec<FieldDescriptor> {
    let in_body: HashMap<String, Option<IgnoredAny>> =
        serde_json::from_slice(as_json(body)).unwrap_or_default();
    let in_url =
        parameters.iter().filter_map(|(name, _)| field_named(kind, name.split(['.', '[']).next()?));
    let is_given = |name: &str| in_body.get(name).is_some_and(Option::is_some);
    in_url.filter(|field| is_given(field.name()) || is_given(field.json_name())).collect()
}

fn field_named(kind: &MessageDescriptor, name: &str) -> Option<FieldDescriptor> {
    kind.get_field_by_name(name).or_else(|| kind.get_field_by_json_name(name))
}

fn as_json(body: &[u8]) -> &[u8] {
    let body = body.strip_prefix("\u{feff}".as_bytes()).unwrap_or(body);
    if body.trim_ascii().is_empty() { b"{}" } else { body }
}

fn from_body(kind: MessageDescriptor, body: &[u8]) -> Result<DynamicMessage> {
    let body = as_json(body);
    let mut text = serde_json::Deserializer::from_slice(body);
    let unfit = format!("the body is not the JSON of {}", kind.full_name());
    let checked = serde_json::from_slice(body);
    checked.and_then(|_: Unrepeated| DynamicMessage::deserialize(kind, &mut text)).context(unfit)
}

/// A parameter is named `field`, `field.inner` or `map[key]`. A list's is repeated.
pub fn from_parameters(
    kind: MessageDescriptor,
    parameters: Vec<(String, String)>,
) -> Result<DynamicMessage> {
    let mut object = json!({});
    for (name, text) in parameters {
        set(&mut object, &kind, &name, text).with_context(|| format!("the parameter {name:?}"))?;
    }
    DynamicMessage::deserialize(kind, object).context("a parameter has a wrong value")
}

fn set(object: &mut Value, kind: &MessageDescriptor, name: &str, text: String) -> Result<()> {
    let with_key = name.strip_suffix(']').and_then(|name| name.split_once('['));
    let (name, key) = with_key.map_or((name, None), |(name, key)| (name, Some(key)));
    ensure!(name.split('.').count() <= MAX_DEPTH, "it has too many parts");
    let (mut slot, mut kind, mut parts) = (object, kind.clone(), name.split('.').peekable());
    let field = loop {
        let part = parts.next().expect("a name has a part");
        let field = field_named(&kind, part);
        let field = field.with_context(|| format!("{} has no such field", kind.full_name()))?;
        slot = &mut slot[field.name()];
        match field.kind() {
            _ if parts.peek().is_none() => break field,
            Kind::Message(inner) if !field.is_list() && !field.is_map() => kind = inner,
            _ => bail!("`{part}` has no fields"),
        }
    };
    match (key, field.kind()) {
        (Some(key), Kind::Message(entry)) if field.is_map() => {
            slot[key] = scalar(&entry.map_entry_value_field(), text)?;
        }
        (Some(_), _) => bail!("it is no map"),
        _ if field.is_list() => match slot.as_array_mut() {
            Some(list) => list.push(scalar(&field, text)?),
            None => *slot = json!([scalar(&field, text)?]),
        },
        _ if !slot.is_null() => bail!("it is given twice"),
        _ => *slot = scalar(&field, text)?,
    }
    Ok(())
}

/// Numbers stay text, which protobuf's JSON allows.
fn scalar(field: &FieldDescriptor, text: String) -> Result<Value> {
    Ok(match field.kind() {
        Kind::Message(_) => bail!("name one of its fields after a dot, or a key in brackets"),
        Kind::Bool => match &*text.to_ascii_lowercase() {
            "true" | "t" | "1" => true.into(),
            "false" | "f" | "0" => false.into(),
            _ => bail!("it must be true or false"),
        },
        Kind::Enum(_) => text.parse::<i32>().map_or(text.into(), Value::from),
        // A `+` of base64 that was not escaped arrives as a space.
        Kind::Bytes => text.replace(' ', "+").into(),
        _ => text.into(),
    })
}
