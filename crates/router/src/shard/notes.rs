//! What a connection holds in mid-exchange, for a successor that carries its stream on.
//!
//! A channel logs nothing for an update until it is signed. Where each turn of a connection is logged,
//! such updates are its *notes*, as the peer sent them. So are messages that wait in line, output that
//! is kept back, preimages that have gone ahead, the steps of a close or a reconnection, openings, and
//! queries for gossip. A successor takes them in ahead of new input.

use std::collections::HashMap;
use std::sync::Arc;

use lightning::ln::msgs::QueryShortChannelIds;
use picket_channel::{
    Channel, ChannelId, ChannelKey, Footing, HtlcId, Message, NodeId, SpliceMessage, encode,
};
use picket_sabotage::sabotaged;
use serde::{Deserialize, Serialize};

use super::Shard;
use super::connections::Session;
use super::opening::INTERRUPTED;

/// An offer is 1,452 bytes with a few short fields. Memory keeps no note of one that is padded beyond
/// this, so its session is withdrawn until the peer has signed.
const LONGEST_OFFER_BYTES: usize = 2 << 10;

/// A [`Note`] as it is stored.
pub type Written = Arc<[u8]>;

/// From level 4. Add new variants only at the end.
#[derive(Serialize, Deserialize)]
enum Note {
    /// A message that has had no logged effect, and when it came.
    Heard(u64, #[serde(with = "serde_bytes")] Vec<u8>),
    /// A message that follows from logged events, and has not been sent.
    Kept(#[serde(with = "serde_bytes")] Vec<u8>),
    /// The peer has this HTLC's preimage, and would take a second for a breach.
    Revealed(ChannelKey, HtlcId),
    /// How far a channel has come in reestablishing or closing.
    Footing(ChannelKey, Footing),
    /// What is left to answer of a query, or `announcement_signatures` that have come early.
    Gossip(#[serde(with = "serde_bytes")] Vec<u8>),
    /// A channel that is being opened, and is not signed yet.
    Opening(ChannelId),
    /// A channel that the node does not have, and whose `channel_reestablish` it has answered.
    Stray(ChannelId),
}

impl Note {
    fn write(&self) -> Written {
        postcard::to_stdvec(self).expect("writing to memory succeeds").into()
    }
}

/// A peer's message, with its note if it may need one.
pub(super) struct Heard {
    pub message: Message,
    pub note: Option<Written>,
}

/// The notes of the updates that each channel's peer has yet to sign.
#[derive(Default)]
pub(super) struct Unsigned(HashMap<ChannelKey, Updates>);

#[derive(Default)]
struct Updates {
    of_htlcs: Vec<Written>,
    feerate: Option<Written>,
    /// The signatures so far, while a splice makes them come in batches.
    batch: Vec<Written>,
}

impl Updates {
    fn notes(&self) -> impl Iterator<Item = &Written> {
        self.of_htlcs.iter().chain(&self.feerate).chain(&self.batch)
    }
}

/// What a message would add to [`Unsigned`].
pub(super) enum Update {
    Htlc(Written),
    Feerate(Written),
    Batch(Written),
}

impl Heard {
    pub fn update(&mut self) -> Option<Update> {
        match self.message {
            Message::AddHtlc(_) | Message::RemoveHtlc { .. } => self.note.take().map(Update::Htlc),
            Message::UpdateFee(_) => self.note.take().map(Update::Feerate),
            Message::CommitmentSigned(_) | Message::Splice(..) => {
                self.note.take().map(Update::Batch)
            }
            _ => None,
        }
    }
}

impl Unsigned {
    /// The channel has been given a message, and has taken it as this `update` if there is one.
    pub fn follow(&mut self, channel: &Channel, update: Option<Update>) {
        if channel.unsigned_by_peer() == 0 || !channel.is_live() {
            return self.forget(channel.key());
        }
        let updates = self.0.entry(channel.key()).or_default();
        match update {
            Some(Update::Htlc(note)) => updates.of_htlcs.push(note),
            Some(Update::Feerate(note)) => updates.feerate = Some(note),
            // The channel ignores some.
            Some(Update::Batch(note)) if updates.notes().count() < channel.unsigned_by_peer() => {
                updates.batch.push(note)
            }
            Some(Update::Batch(_)) | None => {}
        }
    }

    pub fn forget(&mut self, key: ChannelKey) {
        self.0.remove(&key);
    }

    fn of(&self, key: ChannelKey) -> impl Iterator<Item = &Written> {
        self.0.get(&key).into_iter().flat_map(Updates::notes)
    }
}

impl Shard {
    /// Says that each turn's output is logged with it from now on, so that connections need notes.
    pub fn log_streams(&mut self) {
        self.logs_streams = true;
    }

    /// Each message that adds, fulfils or fails an HTLC, and that `peer` may lack. The log has only
    /// their tags. It may give more.
    pub fn updates_under_way(&self, peer: NodeId) -> Vec<Vec<u8>> {
        let channels = self.channels_with(peer).into_iter().filter_map(|key| self.channel(key));
        let mut updates = Vec::from_iter(channels.flat_map(Channel::updates_under_way));
        if sabotaged("remake_differently") {
            updates.iter_mut().filter_map(|it| it.last_mut()).for_each(|byte| *byte ^= 1);
        }
        updates
    }

    pub(super) fn hear(&self, message: Message, bytes: &[u8]) -> Heard {
        use Message::*;
        let may_wait = matches!(
            message,
            AddHtlc(_) | RemoveHtlc { .. } | UpdateFee(_) | CommitmentSigned(_) | RevokeAndAck(_)
        ) || matches!(&message, Splice(_, it) if matches!(**it, SpliceMessage::StartBatch(_)));
        let is_padded = matches!(message, AddHtlc(_)) && bytes.len() > LONGEST_OFFER_BYTES;
        let note = || Note::Heard(self.now.unix_ms, bytes.to_vec()).write();
        Heard { message, note: (may_wait && !is_padded && self.logs_streams).then(note) }
    }

    /// A query by short ids is noted whole, since a note that changed would be logged at each step.
    pub(super) fn note_query(&mut self, peer: NodeId, query: &QueryShortChannelIds) {
        let is_stream = self.logs_streams && self.has_real_channel(peer);
        let note = is_stream.then(|| Note::Gossip(encode(query)).write());
        self.session_mut(peer).expect("the peer is connected").query = note;
    }

    /// The notes that are of no channel that exists.
    pub(super) fn notes_of_session(&self, peer: NodeId) -> Option<Vec<Written>> {
        let contact = self.peers.contacts.get(&peer)?;
        let Session { reader, query, .. } = contact.session.as_ref()?;
        let range = reader.range_left().map(|it| Note::Gossip(encode(it)));
        let openings = self.openings.ids(peer).map(Note::Opening);
        let strays = contact.strays.answered.iter().copied().map(Note::Stray);
        let mut notes = Vec::from_iter(openings.chain(strays).chain(range).map(|it| it.write()));
        if reader.has_channels_query() {
            notes.push(query.clone()?);
        }
        Some(notes)
    }

    /// Adds a channel's notes, in the order in which to take them in. `None` if it lacks some.
    pub(super) fn write_notes(&self, key: ChannelKey, notes: &mut Vec<Written>) -> Option<()> {
        let channel = &self.state.links[&key].channel;
        (!channel.has_offers()).then_some(())?;
        notes.extend(channel.footing().map(|footing| Note::Footing(key, footing).write()));
        notes.extend(self.announcing.early(key).map(|it| Note::Gossip(encode(it)).write()));
        let revealed = channel.revealed().filter(|_| !sabotaged("forget_revealed"));
        notes.extend(revealed.map(|id| Note::Revealed(key, id).write()));
        notes.extend(self.scheduler.kept(key).iter().map(|it| Note::Kept(it.clone()).write()));
        if channel.is_live() && channel.unsigned_by_peer() > 0 {
            let before = notes.len();
            notes.extend(self.unsigned.of(key).cloned());
            (notes.len() - before == channel.unsigned_by_peer()).then_some(())?;
        }
        for heard in self.unread.get(&key).into_iter().flat_map(|unread| unread.messages()) {
            notes.push(heard.note.clone()?);
        }
        Some(())
    }

    /// `None` if a note cannot be read.
    pub(super) fn take_in_notes(&mut self, peer: NodeId, notes: &[Written]) -> Option<()> {
        for written in notes {
            match postcard::from_bytes(written).ok()? {
                Note::Revealed(key, id) => {
                    self.state.links.get_mut(&key)?.channel.note_revealed(id)
                }
                Note::Footing(key, footing) => {
                    self.state.links.get_mut(&key)?.channel.restore_footing(footing);
                }
                Note::Kept(bytes) => self.send_all(peer, [bytes]),
                Note::Gossip(bytes) => self.handle_message(peer, &bytes),
                // Its keys must not serve two channels, as they could if the store is old.
                Note::Opening(id) => self.refuse_opening(peer, id, INTERRUPTED),
                Note::Stray(id) => {
                    _ = self.peers.contacts.get_mut(&peer)?.strays.answered.insert(id)
                }
                Note::Heard(..) if sabotaged("forget_heard") => {}
                Note::Heard(unix_ms, bytes) => {
                    let (message, now) = (picket_channel::decode(&bytes).ok()?, self.now);
                    // Its hold time counts from when it came.
                    if let Message::AddHtlc(_) = message {
                        self.now.unix_ms = unix_ms;
                    }
                    if self.session(peer).is_some() {
                        self.dispatch(peer, Heard { message, note: Some(written.clone()) });
                    }
                    self.now = now;
                }
            }
        }
        Some(())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn notes_have_their_golden_bytes() {
        picket_golden::check::<super::Note>(include_str!("../../golden/notes.txt"));
    }
}
