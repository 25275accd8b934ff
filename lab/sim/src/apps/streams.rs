//! Stands in for the transport at level 4. Its places are whole messages, and it has no cipher.
//!
//! Each turn's record says how far each connection has been read, what the peer may still lack, and
//! what the router [bequeaths](Shard::bequest). A successor carries on from whichever is the last.

use std::collections::BTreeMap;

use picket_channel::NodeId;
use picket_router::{Connection, Shard};
use serde::{Deserialize, Serialize};

use super::{Input, Payments};
use crate::links::{LinkId, Resumption};
use crate::process::Io;

/// A connection as the log has it.
#[derive(Clone, Serialize, Deserialize)]
pub struct Stream {
    resumption: Resumption,
    memo: Vec<u8>,
    notes: Vec<Vec<u8>>,
}

/// What the log offers to a successor, by peer.
#[derive(Default)]
pub struct Offered(BTreeMap<usize, Stream>);

/// One worker's connections, by peer.
#[derive(Default)]
pub struct Streams(BTreeMap<usize, Live>);

struct Live {
    id: NodeId,
    /// `None` once it has ended.
    now: Option<Resumption>,
    /// Whether the next record must tell of it.
    has_moved: bool,
}

pub fn terms(link: LinkId) -> (Connection, std::net::SocketAddr, bool) {
    (Connection(link.0 as u64), ([192, 0, 2, 1], 9735).into(), false)
}

impl Offered {
    pub fn apply(&mut self, bytes: &[u8]) {
        let steps: Vec<(usize, Option<Stream>)> = postcard::from_bytes(bytes).expect("it is ours");
        for (peer, stream) in steps {
            self.0.remove(&peer);
            self.0.extend(stream.map(|it| (peer, it)));
        }
    }

    pub fn take(&mut self, peer: usize) -> Option<Stream> {
        self.0.remove(&peer)
    }
}

impl Stream {
    /// What a successor has to make good, for the coverage.
    pub fn features(&self) -> impl Iterator<Item = &'static str> {
        let has = |kind| self.notes.iter().any(|note| note[0] == kind);
        let all = [
            (true, "streams inherited"),
            (!self.resumption.output.is_empty(), "streams inherited with output"),
            (has(0), "streams inherited with input that had no effect yet"),
            (has(2), "streams inherited with a preimage ahead"),
        ];
        all.into_iter().filter_map(|(has, name)| has.then_some(name))
    }
}

impl Streams {
    pub fn inherit(
        &mut self,
        (peer, id): (usize, NodeId),
        Stream { mut resumption, memo, notes }: Stream,
        shard: &mut Shard,
    ) -> Resumption {
        // The transport logs only the tags of updates, so the peer must have any that cannot be made again.
        let updates = shard.updates_under_way(id);
        let is_lost =
            |it: &Vec<u8>| matches!(it[..], [0, 128 | 130 | 131, ..]) && !updates.contains(it);
        if let Some(last) = resumption.output.iter().rposition(is_lost) {
            resumption.trim(resumption.output_from + last + 1);
        }
        let notes = Vec::from_iter(notes.into_iter().map(Into::into));
        let features = super::peer::features();
        shard.handle_resumed(id, terms(resumption.link), features, (&memo, &notes));
        self.0.insert(peer, Live { id, now: Some(resumption.clone()), has_moved: false });
        resumption
    }

    pub fn handle(&mut self, (peer, id): (usize, NodeId), link: LinkId, input: &Input) {
        let live = self.0.entry(peer).or_insert(Live { id, now: None, has_moved: true });
        live.has_moved = true;
        match input {
            Input::Connected => {
                live.now = Some(Resumption { link, received: 0, output_from: 0, output: vec![] })
            }
            Input::Message(_) => live.now.iter_mut().for_each(|it| it.received += 1),
            Input::Disconnected => live.now = None,
        }
    }

    /// For a checkpoint.
    pub fn log_all(&mut self) {
        self.0.values_mut().for_each(|live| live.has_moved = true);
    }

    /// Gives a message its place.
    pub fn place(&mut self, to: Connection, bytes: &[u8]) {
        for live in self.0.values_mut() {
            if let Some(now) = live.now.as_mut().filter(|it| terms(it.link).0 == to) {
                now.output.push(bytes.to_vec());
                live.has_moved = true;
            }
        }
    }

    /// Places the messages of the decided turn, and says what its record must hold.
    pub fn advance(&mut self, shard: &mut Shard, io: &mut Io<Payments>) -> Option<Vec<u8>> {
        shard.offer_messages(|to, bytes| {
            self.place(to, bytes);
            false
        });
        let mut steps = Vec::new();
        for (&peer, Live { id, now, has_moved }) in &mut self.0 {
            if let Some(now) = now {
                *has_moved |= shard.stirred().any(|it| it == terms(now.link).0);
                now.trim(io.acknowledged(now.link));
            }
            if std::mem::take(has_moved) {
                let bequest = shard.bequest(*id).filter(|_| !shard.is_halting());
                let stream = now.clone().zip(bequest).map(|(resumption, (memo, notes))| {
                    let notes = notes.iter().map(|it| it.to_vec()).collect();
                    Stream { resumption, memo, notes }
                });
                steps.push((peer, stream));
            }
        }
        (!steps.is_empty())
            .then(|| postcard::to_stdvec(&steps).expect("writing to memory succeeds"))
    }
}
