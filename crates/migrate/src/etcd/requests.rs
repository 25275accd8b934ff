//! Applies Raft entries to etcd's keys, for the requests that Picket ever sent. No I/O.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use bytes::Bytes;
use picket_log::keys;
use prost::Message;

/// The part of etcd's `InternalRaftRequest` that can change a key.
#[derive(Message)]
pub struct Request {
    #[prost(message, tag = "4")]
    put: Option<Put>,
    #[prost(message, tag = "5")]
    delete: Option<Delete>,
    #[prost(message, tag = "6")]
    txn: Option<Txn>,
    #[prost(message, tag = "10")]
    alarm: Option<Alarm>,
}

#[derive(Message)]
struct Alarm {
    #[prost(int32, tag = "1")]
    action: i32,
    #[prost(uint64, tag = "2")]
    member: u64,
}

const RAISE: i32 = 1;
const CLEAR: i32 = 2;

#[derive(Message)]
struct Txn {
    #[prost(message, repeated, tag = "1")]
    compare: Vec<Compare>,
    #[prost(message, repeated, tag = "2")]
    success: Vec<Operation>,
}

/// Picket compares the head's value, or its version with 0, and then `value` is absent.
#[derive(Message)]
struct Compare {
    #[prost(string, tag = "3")]
    key: String,
    #[prost(bytes = "bytes", optional, tag = "7")]
    value: Option<Bytes>,
}

#[derive(Message)]
struct Operation {
    #[prost(message, tag = "2")]
    put: Option<Put>,
    #[prost(message, tag = "3")]
    delete: Option<Delete>,
}

#[derive(Message)]
struct Put {
    #[prost(string, tag = "1")]
    key: String,
    #[prost(bytes = "bytes", tag = "2")]
    value: Bytes,
}

#[derive(Message)]
struct Delete {
    #[prost(string, tag = "1")]
    start: String,
    #[prost(string, tag = "2")]
    end: String,
}

impl Request {
    /// The head that it expects. Its writer had seen that head committed.
    pub fn expected_head(&self) -> Option<&Bytes> {
        self.txn.as_ref()?.compare.first()?.value.as_ref()
    }

    /// The head that it would put.
    pub fn next_head(&self) -> Option<&Bytes> {
        let mut puts = self.txn.as_ref()?.success.iter().filter_map(|it| it.put.as_ref());
        Some(&puts.find(|put| put.key == keys::HEAD)?.value)
    }
}

/// What a member has applied.
#[derive(Default)]
pub struct Keyspace {
    pub pairs: BTreeMap<String, Bytes>,
    /// The members whose alarm is raised. While there is one, etcd refuses every put.
    pub alarms: BTreeSet<u64>,
}

impl Keyspace {
    pub fn apply(&mut self, Request { put, delete, txn, alarm }: Request) -> Result<()> {
        match alarm {
            Some(Alarm { action: RAISE, member }) => _ = self.alarms.insert(member),
            Some(Alarm { action: CLEAR, member }) => _ = self.alarms.remove(&member),
            _ => {}
        }
        let Txn { compare, success } =
            txn.unwrap_or(Txn { compare: Vec::new(), success: vec![Operation { put, delete }] });
        ensure!(compare.iter().all(|it| it.key == keys::HEAD), "a transaction is not Picket's");
        let is_full = !self.alarms.is_empty() && success.iter().any(|it| it.put.is_some());
        if is_full || compare.iter().any(|it| it.value.as_ref() != self.pairs.get(keys::HEAD)) {
            return Ok(());
        }
        for Operation { put, delete } in success {
            self.pairs.extend(put.map(|Put { key, value }| (key, value)));
            if let Some(Delete { start, end }) = delete {
                let after = self.pairs.range(start.clone()..).map(|(key, _)| key);
                let doomed = after.take_while(|&key| *key == start || *key < end || end == "\0");
                Vec::from_iter(doomed.cloned()).iter().for_each(|key| _ = self.pairs.remove(key));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// `ab` replaces the head `a` by `b`, and `-a` writes the first. `!` raises an alarm, and `.`
    /// clears it.
    fn head_after(requests: &[&'static str]) -> Bytes {
        let mut keyspace = Keyspace::default();
        for text in requests {
            let alarm = "?!.".find(text).map(|action| Alarm { action: action as i32, member: 7 });
            let (expected, next) = text.split_at(1);
            let value = (expected != "-").then(|| expected.into());
            let put = Some(Put { key: keys::HEAD.into(), value: next.into() });
            let txn = alarm.is_none().then(|| Txn {
                compare: vec![Compare { key: keys::HEAD.into(), value }],
                success: vec![Operation { put, delete: None }],
            });
            keyspace.apply(Request { txn, alarm, ..Request::default() }).unwrap();
        }
        keyspace.pairs[keys::HEAD].clone()
    }

    #[test]
    fn a_write_applies_only_to_the_head_that_it_expects() {
        assert_eq!(head_after(&["-a", "ab", "bc", "ab", "-x", "cd"]), "d");
        assert_eq!(head_after(&["-a", "ab", "cd"]), "b");
    }

    #[test]
    fn a_full_store_applies_nothing() {
        assert_eq!(head_after(&["-a", "!", "ax", ".", "ab"]), "b");
    }
}
