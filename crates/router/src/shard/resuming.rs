//! Which connections a successor may carry on, and carrying one on.
//!
//! `channel_reestablish` heals whatever a break loses. A resumed connection has none, so it is
//! resumed only from a moment at which nothing about its peer was kept in memory alone, or nothing
//! but its [notes](super::notes).

use std::net::SocketAddr;
use std::ops::Range;

use lightning::types::features::InitFeatures;
use picket_channel::{ChannelKey, NodeId};
use picket_sabotage::sabotaged;
use serde::{Deserialize, Serialize};

use super::Shard;
use super::notes::Written;
use super::quarrels::SetAside;
use crate::Connection;

/// A subscriber is sent again the gossip of this long before a takeover, which it may have missed.
const GOSSIP_OVERLAP_S: u32 = 2 * 60;
/// A memo names at most so many channels that sit out its connection.
const MAX_SET_ASIDE: usize = 16;

/// What a peer said once on its connection, and will not say again. It is stored.
#[derive(Serialize, Deserialize)]
struct Memo {
    gossip_filter: Option<Range<u64>>,
}

/// From level 2, any number of these follow a [`Memo`]. Add new variants only at the end.
#[derive(PartialEq, Serialize, Deserialize)]
enum Postscript {
    /// The peer is still owed other nodes' gossip from the start of its filter.
    CatchingUp,
    /// From level 3: this channel sits out the connection.
    SetAside(ChannelKey, SetAside),
    /// From level 3: the peer has been sent our update for each of its channels.
    Told,
}

impl Memo {
    fn encode(
        &self,
        postscripts: impl IntoIterator<Item = Postscript>,
    ) -> postcard::Result<Vec<u8>> {
        let append = |bytes, postscript| postcard::to_extend(&postscript, bytes);
        postscripts.into_iter().try_fold(postcard::to_stdvec(self)?, append)
    }

    fn decode(bytes: &[u8]) -> postcard::Result<(Self, Vec<Postscript>)> {
        let ((memo, mut rest), mut postscripts) = (postcard::take_from_bytes(bytes)?, Vec::new());
        while !rest.is_empty() {
            let postscript;
            (postscript, rest) = postcard::take_from_bytes(rest)?;
            postscripts.push(postscript);
        }
        Ok((memo, postscripts))
    }
}

impl Shard {
    /// If a successor could carry on with `peer` from the records so far, what it must be told.
    /// Ask between turns, and only once all of the peer's messages have been sent.
    pub fn memo_if_at_rest(&self, peer: NodeId) -> Option<Vec<u8>> {
        let is_busy = self.session(peer)?.reader.has_query() || self.openings.ids(peer).count() > 0;
        self.memo(peer, |key, is_set_aside| {
            let link = &self.state.links[&key];
            (is_set_aside || link.channel.is_at_rest())
                && !is_busy
                && !link.is_in_doubt()
                && self.announcing.early(key).is_none()
                && !self.unread.contains_key(&key)
                && self.scheduler.kept(key).is_empty()
        })
    }

    /// The same for a connection whose every turn is logged, and its notes. Ask once the turn is
    /// [decided](Self::decide_turn).
    pub fn bequest(&self, peer: NodeId) -> Option<(Vec<u8>, Vec<Written>)> {
        let mut notes = self.notes_of_session(peer)?;
        let memo = self.memo(peer, |key, _| self.write_notes(key, &mut notes).is_some());
        Some((memo?, notes))
    }

    /// `can_go_on` judges each channel, and is told whether it sits out the connection.
    fn memo(
        &self,
        peer: NodeId,
        mut can_go_on: impl FnMut(ChannelKey, bool) -> bool,
    ) -> Option<Vec<u8>> {
        let contact = self.peers.contacts.get(&peer)?;
        let reader = &contact.session.as_ref()?.reader;
        let mut postscripts = Vec::new();
        let mut rests = |key: &ChannelKey| {
            let set_aside = self.set_aside(*key).filter(|_| postscripts.len() < MAX_SET_ASIDE);
            postscripts.extend(set_aside.map(|it| Postscript::SetAside(*key, it)));
            can_go_on(*key, set_aside.is_some())
        };
        let is_at_rest = !contact.channels.is_empty() && contact.channels.values().all(&mut rests);
        let memo = Memo { gossip_filter: reader.filter() };
        postscripts.extend(reader.is_catching_up().then_some(Postscript::CatchingUp));
        let is_told = contact.channels.values().all(|key| !self.announcing.untold.contains(key));
        postscripts.extend(is_told.then_some(Postscript::Told));
        (is_at_rest || sabotaged("always_at_rest"))
            .then(|| memo.encode(postscripts).expect("writing to memory succeeds"))
    }

    /// `peer`'s connection has outlived the predecessor, with this `memo` and these `notes`. Call it
    /// before the first turn ends.
    pub fn handle_resumed(
        &mut self,
        peer: NodeId,
        (connection, address, inbound): (Connection, SocketAddr, bool),
        features: InitFeatures,
        (memo, notes): (&[u8], &[Written]),
    ) {
        self.begin_session(peer, connection, address, inbound, features);
        let Ok((Memo { gossip_filter }, postscripts)) = Memo::decode(memo) else {
            return self.reconnect(peer);
        };
        let recent = u64::from(self.now.unix_s().saturating_sub(GOSSIP_OVERLAP_S));
        let session = self.session_mut(peer).expect("it has just begun");
        session.is_resumed = true;
        let wanted = gossip_filter.unwrap_or_default();
        session.reader.subscribe(wanted.start.max(recent)..wanted.end);
        if postscripts.contains(&Postscript::CatchingUp) {
            session.reader.subscribe_to_others(wanted);
        }
        // The predecessor may have asked for its gossip.
        self.await_profile(peer);
        for key in self.channels_with(peer) {
            let set_aside = postscripts.iter().find_map(|postscript| match postscript {
                Postscript::SetAside(named, it) if *named == key => Some(*it),
                _ => None,
            });
            if let Some(set_aside) = set_aside {
                self.keep_aside(key, set_aside);
                continue;
            }
            let channel = &mut self.state.links.get_mut(&key).expect("contacts list links").channel;
            channel.carry_on();
            self.scheduler.touch((!channel.is_idle()).then_some(key));
            // Telling all peers at once would put them out of rest together, and then their pings too.
            if !postscripts.contains(&Postscript::Told) {
                self.channel_reestablished(key);
            }
        }
        if self.take_in_notes(peer, notes).is_none() {
            self.reconnect(peer);
        }
    }

    /// Whether a broken rule on this connection may be the resumption's fault and not the peer's.
    /// The node then hangs up, and closes only if the peer does the same after reestablishing.
    pub(super) fn is_resumed(&self, peer: NodeId) -> bool {
        self.session(peer).is_some_and(|session| session.is_resumed) && !sabotaged("always_at_rest")
    }

    /// The connections of the peers whose channels this turn has changed, and those that it ends.
    /// The log must hear of them ahead of the turn's record, or in it.
    pub fn stirred(&self) -> impl Iterator<Item = Connection> {
        let changed =
            self.turn.changed.iter().filter_map(|peer| Some(self.session(*peer)?.connection));
        changed.chain(self.turn.output.disconnects.iter().copied())
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn memos_have_their_golden_bytes() {
        picket_golden::check::<super::Memo>(include_str!("../../golden/memos.txt"));
        picket_golden::check::<super::Postscript>(include_str!("../../golden/postscripts.txt"));
    }
}
