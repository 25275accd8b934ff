//! Each field is damaged in turn, as by a fault of the exporter's, which signs what it writes.

use std::collections::BTreeSet;

use picket_import::fixture::{DESCRIPTORS, Record};
use picket_import::proto;
use prost_reflect::{DescriptorPool, DynamicMessage, ReflectMessage, Value};
use rayon::prelude::*;

use crate::Move;

/// The fields whose damage changes what is imported, and that no proof notices.
/// `docs/internals/import-proofs.md` says why each can be borne.
const UNNOTICED: &[&str] = &[
    "channel.aliases",
    "channel.announcement",
    "channel.local_update",
    "channel.next_incoming_htlc",
    "channel.next_outgoing_htlc",
    "channel.next_point",
    "channel.peer_alias",
    "channel.point",
    "channel.received_msat",
    "channel.remote_update",
    "channel.revoked_last",
    "channel.sent_msat",
    "channel.terms.alias_only",
    "channel.terms.minimum_depth",
    "channel.terms.remote.keys.delayed",
    "channel.terms.remote.keys.htlc",
    "channel.terms.remote.keys.revocation",
    "channel.terms.remote.upfront_script",
    "paid.amount_msat",
    "paid.created_unix_ns",
    "paid.destination",
    "paid.fee_msat",
    "paid.index",
    "paid.payment_request",
    "paid.settled_unix_ns",
    "peer.addresses",
    "revoked.rows.expiry",
];

/// Each way to damage `value`, with the name of the field that it changes.
fn damaged(value: &Value, name: &str) -> Vec<(String, Value)> {
    let named = |values: Vec<Value>| values.into_iter().map(|it| (name.to_owned(), it)).collect();
    let mut all: Vec<_> = match value {
        Value::Bool(it) => named(vec![Value::Bool(!it)]),
        Value::EnumNumber(it) => named(vec![Value::EnumNumber(it ^ 1)]),
        Value::U32(it) => {
            named([it.wrapping_add(1), it.wrapping_sub(1), !0].map(Value::U32).into())
        }
        Value::U64(it) => {
            named([it.wrapping_add(1), it.wrapping_sub(1), !0].map(Value::U64).into())
        }
        Value::String(it) => named(vec![Value::String(format!("1{it}"))]),
        Value::Bytes(it) => {
            let mut flipped = if it.is_empty() { vec![0] } else { it.to_vec() };
            flipped[it.len() / 2] ^= 1;
            let negated = it.iter().enumerate().map(|(index, byte)| byte ^ u8::from(index == 0));
            let all = [flipped, negated.collect(), Vec::new()];
            named(all.map(|bytes| Value::Bytes(bytes.into())).into())
        }
        Value::List(items) if items.is_empty() => Vec::new(),
        Value::List(items) => {
            let mut all: Vec<_> = named(vec![Value::List(items[1..].into())]);
            for index in BTreeSet::from([0, items.len() - 1]) {
                all.extend(damaged(&items[index], name).into_iter().map(|(name, item)| {
                    (name, Value::List([&items[..index], &[item], &items[index + 1..]].concat()))
                }));
            }
            all
        }
        Value::Message(message) => damaged_fields(message, name),
        _ => panic!("the format has a new type of field"),
    };
    all.retain(|(_, changed)| changed != value);
    all
}

fn damaged_fields(message: &DynamicMessage, name: &str) -> Vec<(String, Value)> {
    let mut all = Vec::new();
    for field in message.descriptor().fields() {
        let name = format!("{name}.{}", field.name());
        if field.supports_presence() {
            if !message.has_field(&field) {
                continue;
            }
            let mut without = message.clone();
            without.clear_field(&field);
            all.push((name.clone(), Value::Message(without)));
        }
        for (name, value) in damaged(&message.get_field(&field), &name) {
            let mut changed = message.clone();
            changed.set_field(&field, value);
            all.push((name, Value::Message(changed)));
        }
    }
    all
}

fn damaged_records(record: &Record) -> impl Iterator<Item = (String, Record)> + use<> {
    let format = DescriptorPool::decode(DESCRIPTORS).unwrap();
    let mut message =
        DynamicMessage::new(format.get_message_by_name("picket.export.Record").unwrap());
    message.transcode_from(&proto::Record { record: Some(record.clone()) }).unwrap();
    damaged(&Value::Message(message), "").into_iter().filter_map(|(name, value)| {
        let whole: proto::Record = value.as_message().unwrap().transcode_to().unwrap();
        Some((name[1..].to_owned(), whole.record?))
    })
}

/// The move of a node that has only this one of the hub's channels, and one payment.
fn alone(hub: &Move, terms: &proto::Terms) -> Move {
    let is_it = |other: &Option<proto::Terms>| other.as_ref().unwrap().funding == terms.funding;
    let (mut alone, mut has_paid) = (hub.clone(), false);
    alone.census.channels.retain(|it| is_it(&it.terms));
    alone.keys.retain(|it| !matches!(it, Record::ChannelKeys(it) if it.funding != terms.funding));
    alone.state.retain(|record| match record {
        Record::Channel(it) => is_it(&it.terms),
        Record::Revoked(it) => is_it(&it.terms),
        Record::Peer(it) => it.id == terms.peer,
        Record::Paid(_) => !std::mem::replace(&mut has_paid, true),
        _ => true,
    });
    alone
}

#[test]
fn damage_to_any_field_is_refused_or_changes_nothing_but_for_a_known_few() {
    let (mut unnoticed, mut tried) = (BTreeSet::new(), 0);
    for channel in Move::of_hub().channels() {
        let sound = alone(&Move::of_hub(), channel.terms.as_ref().unwrap());
        let expected = format!("{:?}", sound.prove().unwrap());
        let records = sound.keys.iter().chain(&sound.state).enumerate();
        let changes =
            records.flat_map(|(index, it)| damaged_records(it).map(move |it| (index, it)));
        let changes = Vec::from_iter(changes);
        tried += changes.len();
        unnoticed.par_extend(changes.into_par_iter().filter_map(|(index, (name, record))| {
            let mut changed = sound.clone();
            *changed.keys.iter_mut().chain(&mut changed.state).nth(index).unwrap() = record;
            changed.prove().is_ok_and(|it| format!("{it:?}") != expected).then_some(name)
        }));
    }
    println!("{tried} changes were tried");
    assert_eq!(Vec::from_iter(unnoticed), UNNOTICED);
}

#[test]
#[should_panic(expected = "known bug listed-30")]
fn known_bug_a_wrong_number_of_the_peers_next_htlc_passes() {
    let mut changed = Move::of_hub();
    changed.channels().for_each(|channel| channel.next_incoming_htlc += 1);
    assert!(changed.prove().is_err(), "known bug listed-30");
}
