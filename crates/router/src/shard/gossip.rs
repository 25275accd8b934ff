//! BOLT 7 on a connection: what a peer announces, and answering its requests between payments.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;

use lightning::ln::msgs::{GossipTimestampFilter, NodeAnnouncement};
use picket_channel::{Channel, ChannelKey, DecodeError, NodeId};
use picket_gossip::{Heard, Message, PeerProfile, Request, Revision, Tap};

use super::Shard;
use crate::Item;

/// Gossip gets a slice of a turn this often, however many peers ask for it.
const INTERVAL: Duration = Duration::from_millis(20);
/// A slice's size in channels. Each takes three signatures the first time, and about 700 bytes.
const STEPS_PER_SLICE: usize = 32;
/// Every peer reconnects after a takeover, and few have missed an update. Payments go first.
const RETELL_AFTER_TAKEOVER: Duration = Duration::from_secs(5);
/// A public node announces itself at least this often, or the network forgets it.
const PROFILE_LIFE_S: u32 = 14 * 24 * 3600;
/// Gossip is asked for from this long ago, for the clocks' sake. Asked for much more, LDK sends
/// its whole graph.
const GOSSIP_SINCE_S: u32 = 600;
/// A peer that has not announced itself after so long may never, and is asked for no more gossip.
const PROFILE_WAIT: Duration = Duration::from_secs(5 * 60);
/// So many of a shard's connections are asked for an announcement that the network lacks. LDK cannot
/// be asked to stop.
const MAX_SOUGHT: usize = 8;
/// So many of a shard's peers are sent our updates unasked. Sending each to all would take the
/// square of the number of channels.
const RELAYS: usize = 4;

/// The connections that are owed gossip, and those whose gossip is wanted.
#[derive(Default)]
pub(super) struct Audience {
    pub(super) waiting: BTreeSet<NodeId>,
    /// They take turns in order of id.
    last_served: Option<NodeId>,
    next_slice: Duration,
    /// The log takes no more gossip until then.
    pub(super) hushed_until: Duration,
    /// This shard's latest record follows, in the log, every change up to this one.
    logged_after: Revision,
    pub(super) sources: BTreeMap<NodeId, Tap>,
    /// Connected peers with a public channel, which pass our updates on when nobody subscribes.
    relays: BTreeSet<NodeId>,
    /// Peers that are asked for gossip for their own announcement's sake, and until when.
    asked: BTreeMap<NodeId, Duration>,
}

impl Audience {
    fn next(&mut self) -> Option<NodeId> {
        let later = self.waiting.range((self.last_served.map_or(Unbounded, Excluded), Unbounded));
        self.last_served = later.chain(&self.waiting).next().copied();
        self.last_served
    }
}

impl Shard {
    /// Takes a message that is not BOLT 2's. Gives `OtherType` back if it is not BOLT 7's either.
    pub(super) fn handle_gossip(
        &mut self,
        peer: NodeId,
        kind: u16,
        body: &[u8],
    ) -> Result<(), DecodeError> {
        let message = picket_gossip::decode(kind, body)?;
        if !matches!(message, Message::Signatures(_) | Message::Request(_)) {
            self.tell_tap(peer, || Heard::Message(kind, body.to_vec()));
        }
        match message {
            Message::Signatures(signatures) => self.learn_signatures(peer, &signatures),
            Message::Channel(whole) => self.learn_announcement(peer, &whole),
            Message::Node(announcement) => {
                if *announcement.contents.node_id.as_array() == peer.0 {
                    self.relaying.note_introduction(peer, body);
                }
                self.learn_profile(peer, &announcement);
            }
            Message::Update(update) => self.learn_update(peer, &update),
            Message::Request(request) => {
                if let Request::Channels(query) = &request {
                    self.note_query(peer, query);
                }
                let (chain_hash, edition) = (self.settings.chain_hash, self.relaying.edition());
                let session = self.session_mut(peer).expect("the peer is connected");
                session.reader.set_edition(edition);
                session.reader.request(request, chain_hash);
                self.audience.waiting.insert(peer);
            }
            Message::Unused => {}
        }
        Ok(())
    }

    /// LDK announces itself only to those who ask for gossip, and then relays the network's too.
    /// So a peer is asked only while we lack a recent announcement of its own. A source of the
    /// graph is asked by whoever taps it.
    pub(super) fn ask_for_profile(&mut self, peer: NodeId) {
        if self.tell_tap(peer, || Heard::Connected) {
            return;
        }
        if self.await_profile(peer) {
            self.filter_gossip(peer, self.now.unix_s().saturating_sub(GOSSIP_SINCE_S), u32::MAX);
        }
    }

    /// Asks this peer of an announced channel for gossip, once on a connection, since the node has
    /// no announcement of it to pass on. We may be the only node that it tells.
    pub fn seek_profile(&mut self, peer: NodeId) {
        let sessions = self.peers.contacts.values().filter_map(|it| it.session.as_ref());
        if sessions.filter(|it| it.is_sought).take(MAX_SOUGHT).count() < MAX_SOUGHT
            && !self.audience.sources.contains_key(&peer)
            && self.session_mut(peer).is_some_and(|it| !mem::replace(&mut it.is_sought, true))
        {
            self.audience.asked.insert(peer, self.now.online + PROFILE_WAIT);
            self.filter_gossip(peer, self.now.unix_s().saturating_sub(GOSSIP_SINCE_S), u32::MAX);
        }
    }

    /// Starts the wait for `peer`'s announcement, and says whether we lack one.
    pub(super) fn await_profile(&mut self, peer: NodeId) -> bool {
        let lacks = self.is_outdated(self.state.peers.get(&peer).map_or(0, |it| it.announced_at));
        self.audience.asked.extend(lacks.then_some((peer, self.now.online + PROFILE_WAIT)));
        lacks
    }

    pub(super) fn give_up_on_profiles(&mut self) {
        let is_over = |(peer, until): &(&NodeId, &Duration)| {
            **until <= self.now.online || self.session(**peer).is_none()
        };
        let over = Vec::from_iter(self.audience.asked.iter().filter(is_over).map(|(id, _)| *id));
        over.into_iter().for_each(|peer| self.stop_asking(peer));
    }

    fn stop_asking(&mut self, peer: NodeId) {
        if self.audience.asked.remove(&peer).is_some() && !self.audience.sources.contains_key(&peer)
        {
            // BOLT 7's way to ask for no more.
            self.filter_gossip(peer, u32::MAX, 0);
        }
    }

    fn is_outdated(&self, announced_at: u32) -> bool {
        announced_at.saturating_add(PROFILE_LIFE_S) < self.now.unix_s()
    }

    fn filter_gossip(&mut self, peer: NodeId, first_timestamp: u32, timestamp_range: u32) {
        let chain_hash = self.settings.chain_hash;
        let filter = GossipTimestampFilter { chain_hash, first_timestamp, timestamp_range };
        self.send_all(peer, [picket_channel::encode(&filter)]);
    }

    fn learn_profile(&mut self, peer: NodeId, announcement: &NodeAnnouncement) {
        let introduction = &self.session(peer).expect("the peer is connected").introduction;
        let last = self.latest_profile(peer).unwrap_or(introduction.announced_at);
        let Some(profile) = PeerProfile::verify(announcement, peer, last) else { return };
        self.session_mut(peer).expect("the peer is connected").introduction.adopt(&profile);
        self.handle_profile(peer, &profile);
        if !self.is_outdated(profile.timestamp) {
            self.stop_asking(peer);
        }
    }

    /// The peers that are not connected, each with the timestamp of its last known announcement.
    pub fn missing_peers(&self) -> Vec<(NodeId, u32)> {
        let missing = self.state.peers.iter().filter(|(id, _)| self.session(**id).is_none());
        missing.map(|(id, peer)| (*id, peer.announced_at)).collect()
    }

    /// Fills the free places among the relays from the peers of these channels.
    pub(super) fn choose_relays(&mut self, keys: &[ChannelKey]) {
        let mut relays = mem::take(&mut self.audience.relays);
        relays.retain(|peer| self.session(*peer).is_some());
        let channels = keys.iter().filter_map(|key| self.channel(*key));
        let mut peers = channels.filter(|it| it.terms().public && it.is_live()).map(Channel::peer);
        while relays.len() < RELAYS
            && let Some(peer) = peers.next()
        {
            relays.insert(peer);
        }
        let revision = self.directory.catalog.read().revision();
        for peer in &relays {
            self.session_mut(*peer).into_iter().for_each(|it| it.reader.follow(revision));
        }
        self.audience.relays = relays;
    }

    /// Finds the connections that the catalog's changes, or a new edition, have left behind.
    pub(super) fn find_readers(&mut self) {
        let revision = self.directory.catalog.read().revision();
        for (peer, contact) in &mut self.peers.contacts {
            let Some(reader) = contact.session.as_mut().map(|it| &mut it.reader) else { continue };
            reader.set_edition(self.relaying.edition());
            if reader.is_behind(revision) || reader.order().is_some() {
                self.audience.waiting.insert(*peer);
            }
        }
    }

    fn may_retell(&self) -> bool {
        self.now.online >= RETELL_AFTER_TAKEOVER && !self.announcing.untold.is_empty()
    }

    /// Has gossip wait for so long. It is logged on its way to a stream.
    pub fn hush(&mut self, wait: Duration) {
        self.audience.hushed_until = self.now.online + wait;
        self.relaying.postpone(self.audience.hushed_until);
    }

    /// When the next slice is due, if any gossip is owed.
    pub(super) fn gossip_due(&self) -> Option<Duration> {
        let Audience { waiting, next_slice, hushed_until, .. } = &self.audience;
        (self.may_retell() || !waiting.is_empty()).then_some(*next_slice.max(hushed_until))
    }

    /// Sends a slice of the gossip that is owed, if it is time for one.
    pub(super) fn serve_gossip(&mut self) {
        if self.gossip_due().is_none_or(|due| self.now.online < due) {
            return;
        }
        self.audience.next_slice = self.now.online + INTERVAL;
        // A subscriber keeps the rest of the slice, since each peer that is sent anything leaves rest.
        let mut subscriber = None;
        for _ in 0..STEPS_PER_SLICE {
            if let Some(peer) = subscriber.or_else(|| self.audience.next()) {
                let has_query = self.session(peer).is_some_and(|it| it.reader.has_query());
                self.serve_reader(peer);
                subscriber = (!has_query && self.audience.waiting.contains(&peer)).then_some(peer);
            } else if let Some(&key) = self.announcing.untold.first().filter(|_| self.may_retell())
            {
                self.announce(key);
                if self.announcing.untold.contains(&key) {
                    self.tell_peer(key);
                }
            }
        }
    }

    fn serve_reader(&mut self, peer: NodeId) {
        let (directory, settings) = (self.directory.clone(), self.settings.clone());
        let catalog = directory.catalog.read();
        let revision = catalog.revision();
        let is_reading = self.is_reading(peer);
        let session = self.session_mut(peer).filter(|_| is_reading);
        let Some(session) = session.filter(|session| session.reader.is_behind(revision)) else {
            self.audience.waiting.remove(&peer);
            return self.line_up_for_page(peer);
        };
        let messages = session.reader.step(&catalog, settings.announcer());
        // Another shard's change is in the log by now, but our output waits only for our records.
        if !messages.is_empty() && self.audience.logged_after < revision {
            self.audience.logged_after = revision;
            self.turn.record.push(&Item::Barrier);
        }
        self.send_all(peer, messages);
    }
}
