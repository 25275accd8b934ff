//! An answer as LND's JSON. Its lists are decoded one item at a time, since each grows manyfold.

use std::collections::HashMap;

use anyhow::Result;
use prost_reflect::{DynamicMessage, Kind, MessageDescriptor, SerializeOptions};
use serde::ser::{Error, Serialize, SerializeMap, SerializeSeq, Serializer};
use serde_json::value::{RawValue, to_raw_value};

use crate::wire::take_field;

const LNDS_STYLE: SerializeOptions =
    SerializeOptions::new().use_proto_field_name(true).skip_default_fields(false);

struct Json(DynamicMessage);

impl Serialize for Json {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        self.0.serialize_with_options(out, &LNDS_STYLE)
    }
}

/// The encoded items of a list of messages.
struct List<'a>(MessageDescriptor, Vec<&'a [u8]>);

impl Serialize for List<'_> {
    fn serialize<S: Serializer>(&self, out: S) -> Result<S::Ok, S::Error> {
        let mut list = out.serialize_seq(Some(self.1.len()))?;
        for item in &self.1 {
            let item = DynamicMessage::decode(self.0.clone(), *item).map_err(S::Error::custom)?;
            list.serialize_element(&Json(item))?;
        }
        list.end()
    }
}

pub fn text(kind: MessageDescriptor, mut message: &[u8]) -> Result<String> {
    let (mut lists, mut others) = (HashMap::new(), Vec::new());
    while let Some(field) = take_field(&mut message) {
        let list = kind.get_field(field.number).filter(|it| it.is_list());
        match (list.map(|it| it.kind()), field.content) {
            (Some(Kind::Message(inner)), Some(item)) => {
                lists.entry(field.number).or_insert_with(|| List(inner, Vec::new())).1.push(item);
            }
            _ => others.extend(field.whole),
        }
    }
    others.extend(message);
    let others = to_raw_value(&Json(DynamicMessage::decode(kind.clone(), &others[..])?))?;
    let others: HashMap<&str, &RawValue> = serde_json::from_str(others.get())?;
    let mut out = serde_json::Serializer::new(Vec::new());
    let mut object = out.serialize_map(None)?;
    for field in kind.fields() {
        match (lists.get(&field.number()), others.get(field.name())) {
            (Some(list), _) => object.serialize_entry(field.name(), list)?,
            (None, Some(value)) => object.serialize_entry(field.name(), value)?,
            (None, None) => {}
        }
    }
    SerializeMap::end(object)?;
    Ok(String::from_utf8(out.into_inner())?)
}

#[cfg(test)]
mod tests {
    use prost::Message;

    use super::*;
    use crate::proto::lnrpc::{Feature, ListInvoiceResponse, ListPeersResponse, Peer};

    fn peak_mib() -> usize {
        let status = std::fs::read_to_string("/proc/self/status").unwrap();
        let line = status.lines().find_map(|it| it.strip_prefix("VmHWM:")).unwrap();
        line.trim_end_matches("kB").trim().parse::<usize>().unwrap() >> 10
    }

    #[test]
    fn a_long_list_takes_little_more_memory_than_its_text() {
        let feature = |bit| (bit, Feature { name: "unknown".into(), ..Feature::default() });
        let peer = Peer { features: (0..64).map(feature).collect(), ..Peer::default() };
        let message = ListPeersResponse { peers: vec![peer] }.encode_to_vec().repeat(4_000);
        let kind = crate::methods::descriptor("/lnrpc.Lightning/ListPeers").unwrap().output();
        let before = peak_mib();
        let text = text(kind, &message).unwrap();
        let grown = peak_mib() - before;
        assert!(grown < 4 * (text.len() >> 20), "{grown} MiB for {} bytes", text.len());
        let lists: HashMap<String, Vec<serde::de::IgnoredAny>> =
            serde_json::from_str(&text).unwrap();
        assert_eq!(lists["peers"].len(), 4_000);
    }

    #[test]
    fn the_text_is_that_of_the_whole_message_decoded_at_once() {
        let kind = crate::methods::descriptor("/lnrpc.Lightning/ListInvoices").unwrap().output();
        for count in [0, 2] {
            let invoices = vec![Default::default(); count];
            let list = ListInvoiceResponse { invoices, last_index_offset: 7, ..Default::default() };
            let message = list.encode_to_vec();
            let whole = Json(DynamicMessage::decode(kind.clone(), &message[..]).unwrap());
            assert_eq!(
                text(kind.clone(), &message).unwrap(),
                serde_json::to_string(&whole).unwrap()
            );
        }
    }
}
