//! Peers coming and going, and how long payments wait for one that is away.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use lightning::types::features::InitFeatures;
use picket_channel::{Channel, ChannelId, ChannelKey, NodeId, PeerAddress, Side};
use picket_gossip::Reader;

use super::Shard;
use super::onion_messages::Ration;
use super::renewing::Renewals;
use super::stalls::Stalls;
use super::strays::Strays;
use crate::uptime::Presence;
use crate::{Connection, Peer, Uptime};

/// A peer that hangs up by itself gets this long, because most such breaks are passing ones. A
/// break that the node caused gets the whole of `Settings::reconnect_wait`.
const WAIT_AFTER_HANG_UP: Duration = Duration::from_secs(15);
/// The node's own payments wait so long after an outage for peers that they need.
const RECONNECTING_FOR: Duration = Duration::from_secs(90);

/// Who is connected, and who is waited for.
#[derive(Default)]
pub(super) struct Peers {
    pub(super) contacts: BTreeMap<NodeId, Contact>,
    /// Disconnected peers that payments still wait for, and until when.
    pub(super) awaited: BTreeMap<NodeId, Duration>,
    /// When this instance was last parked, or got its uplink back.
    pub(super) cut_off_at: Option<Duration>,
    /// When no shard last had a connected peer.
    pub(super) alone_at: Duration,
    pub(super) stalls: Stalls,
    pub(super) renewals: Renewals,
}

/// What is known in memory of a peer that is connected or has a channel.
#[derive(Default)]
pub(super) struct Contact {
    pub(super) channels: BTreeMap<ChannelId, ChannelKey>,
    pub(super) session: Option<Session>,
    pub(super) strays: Strays,
    pub(super) presence: Presence,
    /// When payments ceased to wait for it, unless it has been back since.
    pub(super) given_up_at: Option<Duration>,
    /// Its refuted channels whose old state it was shown when it last named them.
    pub(super) shown_old: BTreeSet<ChannelKey>,
}

pub(super) struct Session {
    pub(super) connection: Connection,
    address: SocketAddr,
    inbound: bool,
    pub(super) features: InitFeatures,
    /// What the node offered on this connection, which may be older than its latest features.
    offered: InitFeatures,
    began_at: Duration,
    backed_up: bool,
    pub(super) is_resumed: bool,
    /// See [`Shard::seek_profile`].
    pub(super) is_sought: bool,
    /// Whether the shard's own ping has had no answer yet.
    pub(super) awaits_pong: bool,
    /// What a peer with no channel has announced, to be logged if it opens one.
    pub(super) introduction: Peer,
    pub(super) reader: Reader,
    /// The note of its latest query by short ids.
    pub(super) query: Option<super::notes::Written>,
    pub(super) onion_messages: Ration,
}

impl Shard {
    /// `peer` has finished its handshake and `init`. Any earlier connection must have ended.
    pub fn handle_connected(
        &mut self,
        peer: NodeId,
        connection: Connection,
        address: SocketAddr,
        inbound: bool,
        features: InitFeatures,
    ) {
        self.begin_session(peer, connection, address, inbound, features);
        for key in self.channels_with(peer) {
            self.join_connection(key);
        }
        self.ask_for_profile(peer);
    }

    /// The node's own `init` had these features on the connection that has just begun or been resumed.
    pub fn handle_offered(&mut self, peer: NodeId, offered: InitFeatures) {
        if let Some(session) = self.session_mut(peer) {
            session.offered = offered;
        }
    }

    /// Whether both sides have offered a feature on `peer`'s present connection.
    pub(super) fn negotiated(&self, peer: NodeId, supports: fn(&InitFeatures) -> bool) -> bool {
        self.session(peer).is_some_and(|it| supports(&it.features) && supports(&it.offered))
    }

    /// The connection that has just begun was dialled at `address`, which is tried first from now on.
    pub fn handle_reached(&mut self, peer: NodeId, address: &PeerAddress) {
        if self.session(peer).is_some() {
            self.learn_about(peer, |known| known.set_worked(address.clone()));
            self.keep_connected(peer);
        }
    }

    pub(super) fn begin_session(
        &mut self,
        peer: NodeId,
        connection: Connection,
        address: SocketAddr,
        inbound: bool,
        features: InitFeatures,
    ) {
        let session = Session {
            connection,
            address,
            inbound,
            features,
            offered: InitFeatures::empty(),
            began_at: self.now.online,
            backed_up: false,
            is_resumed: false,
            is_sought: false,
            awaits_pong: false,
            reader: Reader::default(),
            query: None,
            onion_messages: Ration::default(),
            introduction: Peer::default(),
        };
        let contact = self.peers.contacts.entry(peer).or_default();
        (contact.session, contact.given_up_at) = (Some(session), None);
        contact.presence.set_connected(true, self.now.online);
        self.peers.awaited.remove(&peer);
        self.update_peer(peer, |known| known.absent = false);
    }

    /// `peer`'s connection has ended, by this node's doing or not.
    pub fn handle_disconnected(&mut self, peer: NodeId, by_us: bool) {
        let Some(contact) = self.peers.contacts.get_mut(&peer) else { return };
        let Some(session) = contact.session.take() else { return };
        contact.strays.answered.clear();
        self.relaying.introductions.remove(&peer);
        self.peers.renewals.outdated.remove(&peer);
        contact.presence.set_connected(false, self.now.online);
        self.openings.abandon(peer);
        if contact.channels.is_empty() {
            self.peers.contacts.remove(&peer);
            return;
        }
        for key in contact.channels.values() {
            self.state.links.get_mut(key).expect("contacts list links").channel.disconnected();
            self.scheduler.disconnected(*key);
            self.unread.remove(key);
            self.unsigned.forget(*key);
        }
        let longest = self.settings.reconnect_wait;
        // One that gave up on a cut-off instance may be found gone only at the next write.
        let is_recent = |at| session.began_at <= at && self.now.online < at + WAIT_AFTER_HANG_UP;
        // A proxy that gives up on one of our hosts hangs up just as its caller would.
        let is_proxied = session.inbound && self.settings.is_behind_proxy;
        let wait = if by_us || is_proxied || self.peers.cut_off_at.is_some_and(is_recent) {
            longest
        } else {
            longest.min(WAIT_AFTER_HANG_UP)
        };
        // A resumed connection may have ended during the takeover, at which the clock began.
        let at_least = if session.is_resumed { longest } else { Duration::ZERO };
        self.peers.awaited.insert(peer, at_least.max(self.now.online + wait));
    }

    /// Whether peers may still be on their way back from a takeover, a park or a cut of the uplink.
    pub fn is_reconnecting(&self) -> bool {
        self.now.online < self.peers.cut_off_at.unwrap_or_default() + RECONNECTING_FOR
    }

    /// The node's own way to its peers was cut for so long, and works again. Those that it lost
    /// meanwhile did not hang up by themselves.
    pub fn handle_uplink_returned(&mut self, outage: Duration) {
        self.scheduler.note_outage();
        self.peers.stalls.excuse_silence();
        let until = self.now.online + self.settings.reconnect_wait;
        self.peers.awaited.values_mut().for_each(|awaited| *awaited = until);
        self.peers.cut_off_at = Some(self.now.online);
        let since = self.now.online.saturating_sub(outage);
        let lost = self.peers.contacts.iter_mut().filter_map(|(peer, contact)| {
            contact.given_up_at.take_if(|at| *at >= since).map(|_| *peer)
        });
        for peer in Vec::from_iter(lost) {
            self.peers.awaited.insert(peer, until);
            self.update_peer(peer, |known| known.absent = false);
        }
    }

    /// For how long this instance has had the channel, and its peer has been connected.
    pub fn uptime(&self, channel: &Channel) -> Uptime {
        self.peers.contacts[&channel.peer()].presence.of(channel.key(), self.now.online)
    }

    /// The channel has just become ready.
    pub(super) fn start_uptime(&mut self, key: ChannelKey) {
        let peer = self.state.links[&key].channel.peer();
        self.peers.contacts.entry(peer).or_default().presence.watch(key, self.now.online);
    }

    /// When payments last waited for `peer` to connect.
    pub(super) fn away_at(&self, peer: NodeId) -> Duration {
        match self.session(peer) {
            Some(session) => session.began_at,
            None if self.peers.awaited.contains_key(&peer) => self.now.online,
            None => Duration::ZERO,
        }
    }

    /// `peer` has fallen behind in reading, or caught up. It is offered nothing in between.
    pub fn handle_backed_up(&mut self, peer: NodeId, backed_up: bool) {
        if let Some(session) = self.session_mut(peer) {
            session.backed_up = backed_up;
            self.scheduler.touch(self.channels_with(peer));
        }
    }

    /// Each connected peer, its address, and whether it dialled.
    pub fn connected_peers(&self) -> impl Iterator<Item = (NodeId, SocketAddr, bool)> {
        self.peers.contacts.iter().filter_map(|(id, contact)| {
            contact.session.as_ref().map(|session| (*id, session.address, session.inbound))
        })
    }

    /// What `peer` offered in its `init`, while it is connected.
    pub fn peer_features(&self, peer: NodeId) -> Option<&InitFeatures> {
        self.session(peer).map(|session| &session.features)
    }

    /// Whether real coins tie us to `peer`. A channel that it says it funded proves nothing until
    /// it confirms, unless it is trusted.
    pub(super) fn has_real_channel(&self, peer: NodeId) -> bool {
        let is_real = |key: &ChannelKey| {
            self.channel(*key).is_some_and(|channel| {
                channel.usable_id().is_some() || channel.terms().funder == Side::Local
            })
        };
        self.peers.contacts.get(&peer).is_some_and(|contact| contact.channels.values().any(is_real))
    }

    /// Has `peer` dialled, and spared the limits on strangers, if it has a real channel.
    pub(crate) fn keep_connected(&mut self, peer: NodeId) {
        if self.has_real_channel(peer) {
            let addresses = self.state.peers.get(&peer).map(Peer::addresses);
            self.turn.output.dials.push((peer, Some(addresses.unwrap_or_default())));
        }
    }

    pub(super) fn give_up_on_peers(&mut self) {
        let now = self.now.online;
        if !self.directory.report_company(self.id, self.connected_peers().next().is_some()) {
            self.peers.alone_at = now;
        }
        let gone: Vec<_> = self.peers.awaited.extract_if(.., |_, until| *until <= now).collect();
        for (peer, _) in gone {
            self.peers.contacts.entry(peer).and_modify(|contact| contact.given_up_at = Some(now));
            self.update_peer(peer, |known| known.absent = true);
        }
    }

    /// Changes what is logged of `peer`, if it has a channel and the change makes a difference.
    pub(super) fn update_peer(&mut self, peer: NodeId, update: impl FnOnce(&mut Peer)) {
        let Some(known) = self.state.peers.get(&peer) else { return };
        let mut updated = known.clone();
        update(&mut updated);
        if updated != *known {
            self.change(updated.item(peer));
        }
    }

    /// Changes what is known of a connected `peer`, which is logged once it has a channel.
    pub(super) fn learn_about(&mut self, peer: NodeId, learn: impl Fn(&mut Peer)) {
        self.update_peer(peer, &learn);
        learn(&mut self.session_mut(peer).expect("the peer is connected").introduction);
    }

    /// Tells `peer` why, and hangs up.
    pub(super) fn disconnect(&mut self, peer: NodeId, channel: ChannelId, reason: &str) {
        tracing::warn!(%peer, %channel, reason, "disconnecting a peer");
        self.send_all(peer, [picket_channel::warning(channel, reason)]);
        let connection = self.session(peer).map(|session| session.connection);
        self.turn.output.disconnects.extend(connection);
        self.handle_disconnected(peer, false);
    }

    /// Hangs up on a peer that has done no wrong, so payments wait for its return.
    pub(super) fn reconnect(&mut self, peer: NodeId) {
        self.turn.output.disconnects.extend(self.session(peer).map(|it| it.connection));
        self.handle_disconnected(peer, true);
    }

    pub(super) fn has_htlcs_with(&self, peer: NodeId) -> bool {
        self.channels_with(peer).iter().any(|key| self.state.links[key].has_htlcs())
    }

    /// Output belongs to the present connection. With none it is dropped: reestablishing repeats it.
    pub(super) fn send_all(&mut self, peer: NodeId, messages: impl IntoIterator<Item = Vec<u8>>) {
        if let Some(connection) = self.session(peer).map(|session| session.connection) {
            self.turn.output.messages.extend(messages.into_iter().map(|bytes| (connection, bytes)));
        }
    }

    pub(super) fn is_reading(&self, peer: NodeId) -> bool {
        self.session(peer).is_some_and(|session| !session.backed_up)
    }

    pub(super) fn channels_with(&self, peer: NodeId) -> Vec<ChannelKey> {
        let contact = self.peers.contacts.get(&peer);
        contact.map(|contact| contact.channels.values().copied().collect()).unwrap_or_default()
    }

    pub(super) fn session(&self, peer: NodeId) -> Option<&Session> {
        self.peers.contacts.get(&peer)?.session.as_ref()
    }

    pub(super) fn session_mut(&mut self, peer: NodeId) -> Option<&mut Session> {
        self.peers.contacts.get_mut(&peer)?.session.as_mut()
    }
}
