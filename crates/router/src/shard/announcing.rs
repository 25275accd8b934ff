//! Keeps what the node says about each of its channels true: to the channel's peer directly, and
//! to everyone else through the catalog.

use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::ops::Bound::{Excluded, Unbounded};

use lightning::ln::msgs::{AnnouncementSignatures, ChannelAnnouncement, ChannelUpdate};
use lightning::types::features::NodeFeatures;
use picket_channel::{Channel, ChannelKey, Closure, Env, NodeId, ShortChannelId};
use picket_format::Level;
use picket_gossip::{Announcement, Listing, PeerUpdate, Update, is_announceable, is_out_of_reach};
use picket_history::clock::EARLIEST_MS;
use picket_onchain::Standing;

use super::Shard;
use crate::{Item, Link, features};

/// Channels looked at in each tick, for what no event reports: depth, age, an absent peer, and
/// the fee rate of an idle channel.
const REVIEWED_PER_TICK: usize = 256;

/// A shard with more channels than this frees the keyrings of idle ones as it reviews them.
const KEYRINGS_KEPT_UP_TO: usize = 16 * REVIEWED_PER_TICK;

/// The network passes on only so many updates of a channel. A peer that comes and goes must not
/// use them up, so its channel is not disabled this soon after the last one.
const DISABLE_DAMPING_S: u32 = 20 * 60;

/// The update that disables a closed channel is given out for so long.
const PARTING_S: u32 = 10 * 60;

#[derive(Default)]
pub(super) struct Announcing {
    /// The level whose features our `node_announcement` has.
    level: Level,
    /// Where the last tick's review stopped.
    reviewed: Option<ChannelKey>,
    /// Channels whose peer has our `announcement_signatures` on its present connection.
    signed: BTreeSet<ChannelKey>,
    /// `announcement_signatures` that came before their channel was ready and confirmed.
    early: BTreeMap<ChannelKey, AnnouncementSignatures>,
    /// Channels whose peer has reconnected, and may have missed our last update.
    pub(super) untold: BTreeSet<ChannelKey>,
    /// Changes to the catalog, which wait until this turn's record is in the log.
    unpublished: Vec<(ShortChannelId, ChannelKey, Option<Listing>)>,
}

impl Announcing {
    pub(super) fn early(&self, key: ChannelKey) -> Option<&AnnouncementSignatures> {
        self.early.get(&key)
    }

    pub(super) fn forget(&mut self, channel: &Channel) {
        self.signed.remove(&channel.key());
        self.early.remove(&channel.key());
        self.unpublished.extend(channel.scid().map(|scid| (scid, channel.key(), None)));
    }
}

impl Shard {
    /// The peer has agreed on the channel's state on a new connection. Gossip can wait: payments
    /// are resuming on every channel at this moment.
    pub(super) fn channel_reestablished(&mut self, key: ChannelKey) {
        self.announcing.signed.remove(&key);
        self.announcing.untold.insert(key);
    }

    /// Both sides have sent `channel_ready`, or a zero-conf channel has confirmed since.
    pub(super) fn channel_ready(&mut self, key: ChannelKey) {
        if let Some(theirs) = self.announcing.early.remove(&key) {
            self.learn_signatures(self.state.links[&key].channel.peer(), &theirs);
        }
        self.announce(key);
    }

    /// A splice has given the channel a new short id, for which both sides sign again.
    pub(super) fn announce_anew(&mut self, key: ChannelKey) {
        self.announcing.signed.remove(&key);
        self.announce(key);
    }

    /// The peer says that it lacks our `announcement_signatures`.
    pub(super) fn repeat_signatures(&mut self, key: ChannelKey) {
        if self.channel(key).is_some_and(|it| is_announceable(it, self.chain.height)) {
            self.send_signatures(key);
        }
    }

    /// A timestamp from the future would hold up every later one.
    fn gossip_time(&self) -> u32 {
        u32::try_from(self.now.passed_unix_ms / 1000).unwrap_or(u32::MAX)
    }

    pub(super) fn review_announcements(&mut self) {
        let after = self.announcing.reviewed.map_or(Unbounded, Excluded);
        let links = self.state.links.range((after, Unbounded)).take(REVIEWED_PER_TICK);
        let keys: Vec<ChannelKey> = links.map(|(key, _)| *key).collect();
        self.announcing.reviewed = keys.get(REVIEWED_PER_TICK - 1).copied();
        for key in &keys {
            self.state.links.get_mut(key).expect("just seen").channel.age_readiness();
        }
        let env = Env { peak_feerate: self.peak.rate(), ..self.settings.env(&self.chain) };
        let owes_feerate = |key: &&ChannelKey| self.state.links[key].channel.owes_feerate(&env);
        self.scheduler.touch(keys.iter().filter(owes_feerate).copied());
        self.choose_relays(&keys);
        if self.state.links.len() > KEYRINGS_KEPT_UP_TO {
            for key in &keys {
                self.state.links.get_mut(key).expect("just seen").channel.drop_keyring_if_idle();
            }
        }
        keys.into_iter().for_each(|key| self.announce(key));
        if self.id == 0 {
            self.announce_node();
        }
    }

    fn announce_node(&mut self) {
        let (settings, unix_s) = (&self.settings, self.gossip_time());
        let (catalog, level) = (&self.directory.catalog, settings.level.get());
        let is_later = catalog.read().node().is_some_and(|(signed, _)| signed < unix_s);
        if is_later && level > self.announcing.level || catalog.read().needs_node(unix_s) {
            self.announcing.level = level;
            let features = NodeFeatures::from_le_bytes(features(level).le_flags().to_vec());
            let announcement = settings.profile.sign(&settings.keys, features, unix_s);
            catalog.write().set_node(unix_s, announcement);
        }
    }

    /// Brings what is said about a channel up to date. Does nothing if it is.
    pub(super) fn announce(&mut self, key: ChannelKey) {
        let Some(link) = self.state.link(key) else { return };
        let (channel, scid) = (&link.channel, link.channel.scid());
        let wants_proof = channel.announcement().is_none() && !channel.is_shutting_down();
        let owes_signatures = wants_proof && is_announceable(channel, self.chain.height);
        let listed = scid.and_then(|scid| Some(self.directory.catalog.read().get(scid)?.channel()));
        let update = self.current_update(link).and_then(|now| self.succeeding(link, now));
        let is_public = update.or(link.update).is_some_and(|ours| self.is_public(channel, ours));
        let moved_from = link.update.filter(|last| last.public && Some(last.scid) != scid);

        self.announcing.unpublished.extend(moved_from.map(|last| (last.scid, key, None)));
        if owes_signatures {
            self.send_signatures(key);
        }
        if let Some(update) = update {
            self.change(Item::Update(key, update));
            self.tell_peer(key);
        }
        if update.is_some() || (listed == Some(key)) != is_public {
            self.relist(key, update.is_some());
        }
    }

    /// Stops announcing a channel that has closed, and tells payers to avoid it until they see its
    /// funding spent.
    pub(super) fn announce_close(&mut self, key: ChannelKey) {
        let Some(link) = self.state.link(key).filter(|it| it.channel.is_closed()) else { return };
        let is_unseen = link.channel.closure().is_some_and(|it| !matches!(it, Closure::OnChain));
        let last = link.update.filter(|last| is_unseen && !last.disabled);
        let next =
            last.map(|last| Update { disabled: true, timestamp: self.gossip_time(), ..last });
        let next = next.and_then(|next| self.succeeding(link, next));
        let next = next.filter(|next| self.is_public(&link.channel, *next));
        if let Some(update) = next {
            self.change(Item::Update(key, update));
        }
        self.relist(key, next.is_some());
    }

    /// Timestamps rise, except after one that came from a clock far ahead. A later update of the
    /// peer's shows that this clock is behind instead.
    fn succeeding(&self, link: &Link, next: Update) -> Option<Update> {
        let is_set = self.now.passed_unix_ms > EARLIEST_MS;
        let is_far = |last: &Update| is_set && is_out_of_reach(last.timestamp, self.now.unix_s());
        let is_behind = || link.peer_update().is_some_and(|it| it.timestamp > next.timestamp);
        next.succeeding(link.update.as_ref().filter(|last| !is_far(last) || is_behind()))
    }

    /// Whether the network is to hear of the channel, with this update of `ours`.
    fn is_public(&self, channel: &Channel, ours: Update) -> bool {
        let is_parting =
            || ours.disabled && self.gossip_time() < ours.timestamp.saturating_add(PARTING_S);
        ours.public
            && (!channel.is_closed() || is_parting())
            && self.directory.funding(channel.key()) == Standing::Sound
            && self.directory.bearer(ours.scid) == Some(channel.key())
    }

    /// The peer chooses its alias, and could pass off an update under another channel's id as that one's.
    fn id_for_updates(&self, channel: &Channel) -> Option<ShortChannelId> {
        let (terms, alias) = (channel.terms(), channel.peer_alias());
        let is_free = |id: &_| self.directory.bearer(*id).is_none_or(|key| key == channel.key());
        // Every LND counts its aliases from the same number, as did the one that moved in.
        let counted = alias.filter(|id| id.is_counted_alias());
        let real = channel.scid().filter(|_| !terms.alias_only || counted.is_some());
        if terms.is_zero_conf() && (!terms.public || channel.scid().is_none()) {
            // LND knows such a channel by its alias alone.
            counted.or(alias.filter(is_free)).or(real)
        } else if terms.alias_only {
            alias.filter(is_free).or(real)
        } else {
            real.or_else(|| alias.filter(is_free))
        }
    }

    fn current_update(&self, link: &Link) -> Option<Update> {
        let (channel, terms, unix_s) = (&link.channel, link.channel.terms(), self.gossip_time());
        let scid = self.id_for_updates(channel);
        let policy = link.policy().unwrap_or(self.settings.policy);
        let is_absent = self.state.peers.get(&channel.peer()).is_some_and(|peer| peer.absent);
        // Nobody hears a node that is cut off, and by the time that they do, its peers are returning.
        let is_heard = self.now.online >= self.peers.alone_at + self.settings.reconnect_wait;
        let may_disable = link.update.is_none_or(|last| {
            last.disabled || is_heard && unix_s.abs_diff(last.timestamp) >= DISABLE_DAMPING_S
        });
        // A chain source that lags after a takeover does not make an announced channel private.
        let was_public = link.update.is_some_and(|last| last.public);
        let (htlc_minimum, htlc_maximum) = link.bounds.range(terms, link.channel.funding());
        Some(Update {
            scid: scid.filter(|_| channel.is_ready() && !channel.is_closed())?,
            timestamp: unix_s,
            public: channel.announcement().is_some()
                && (was_public || is_announceable(channel, self.chain.height)),
            disabled: link.bounds.is_disabled
                || channel.is_shutting_down()
                || channel.is_stopped()
                || self.is_unfunded(channel.key())
                || is_absent && may_disable,
            expiry_delta: policy.expiry_delta,
            htlc_minimum,
            htlc_maximum,
            base_msat: policy.base_msat,
            rate_ppm: policy.rate_ppm,
            inbound: link.inbound_fee(),
        })
    }

    fn listing(&self, link: &Link) -> Option<Listing> {
        let ours = link.update.filter(|ours| self.is_public(&link.channel, *ours))?;
        Listing::new(&link.channel, ours, link.peer_update.as_ref())
    }

    /// It `is_news` if our update has just been made.
    pub(super) fn relist(&mut self, key: ChannelKey, is_news: bool) {
        let link = &self.state.links[&key];
        let listing = self.listing(link).map(|it| if is_news { it.into_news() } else { it });
        let change = link.channel.scid().map(|scid| (scid, key, listing));
        self.announcing.unpublished.extend(change);
    }

    /// Lets other shards see this turn's changes, now that its record is in the log.
    pub(super) fn publish(&mut self) {
        if !self.announcing.unpublished.is_empty() {
            let mut catalog = self.directory.catalog.write();
            for (scid, key, listing) in mem::take(&mut self.announcing.unpublished) {
                // A reorganisation may have given the id to another channel.
                if listing.is_some() || catalog.get(scid).is_some_and(|it| it.channel() == key) {
                    catalog.set(scid, listing);
                }
            }
        }
    }

    /// Sends a channel's peer our update, and for a public channel what it needs to pass that on.
    pub(super) fn tell_peer(&mut self, key: ChannelKey) {
        self.announcing.untold.remove(&key);
        let Some(link) = self.state.link(key).filter(|link| link.channel.is_live()) else { return };
        let (peer, settings) = (link.channel.peer(), &self.settings);
        // LND keeps the first of two updates that differ only in `dont_forward`, and passes that on.
        let public = link.channel.terms().public && link.channel.scid().is_some();
        let update = link.update.map(|ours| Update { public, ..ours });
        let update = update.map(|ours| ours.sign(&settings.keys, settings.chain_hash, peer));
        let is_public = link.update.is_some_and(|ours| ours.public);
        let node = self.directory.catalog.read().node().map(|(_, bytes)| bytes.to_vec());
        self.send_all(peer, update.into_iter().chain(node.filter(|_| is_public)));
    }

    fn announcement(&self, channel: &Channel) -> Option<Announcement> {
        Announcement::of(channel, &self.settings.keys, self.settings.chain_hash)
    }

    /// Once on each connection, so that two nodes that answer each other do not go on for ever.
    fn send_signatures(&mut self, key: ChannelKey) {
        let channel = &self.state.links[&key].channel;
        // LDK closes a channel over signatures for the short id that a splice has replaced.
        let is_ending = channel.is_shutting_down() || channel.has_locked_splice();
        if channel.is_live() && !is_ending && self.announcing.signed.insert(key) {
            let signatures =
                |ours: Announcement| ours.signatures(&self.settings.keys, channel.id());
            self.send_all(channel.peer(), self.announcement(channel).map(signatures));
        }
    }

    pub(super) fn learn_signatures(&mut self, peer: NodeId, theirs: &AnnouncementSignatures) {
        let id = theirs.channel_id.into();
        let Some(&key) = self.peers.contacts[&peer].channels.get(&id) else { return };
        let channel = &self.state.links[&key].channel;
        // The peer may see blocks first, and Core Lightning's can overtake its `channel_ready`.
        if !channel.is_ready() || channel.scid().is_none() {
            self.announcing.early.insert(key, theirs.clone());
            return;
        }
        let scid = ShortChannelId(theirs.short_channel_id);
        if channel.replaced().iter().any(|it| it.scid == scid) {
            return;
        }
        let Some(ours) = self.announcement(channel).filter(|ours| ours.scid() == scid) else {
            let text = format!("{scid} is not this channel, or it is not to be announced");
            return self.send_all(peer, [picket_channel::warning(id, &text)]);
        };
        let Some(proof) = ours.verify(channel, theirs) else {
            return self.decline(peer, key, "`announcement_signatures` is not validly signed");
        };
        self.decide(key, |channel, _, effects| channel.record_announcement(proof, effects));
        self.send_signatures(key);
        self.announce(key);
    }

    /// Once LND has the whole announcement, it answers our signatures with that in place of its own.
    pub(super) fn learn_announcement(&mut self, peer: NodeId, whole: &ChannelAnnouncement) {
        let link = self.link_named(peer, whole.contents.short_channel_id);
        let lacks_proof = |it: &&Channel| it.announcement().is_none() && it.is_ready();
        let Some(channel) = link.map(|link| &link.channel).filter(lacks_proof) else { return };
        let (key, ours) = (channel.key(), self.announcement(channel));
        if let Some(proof) = ours.and_then(|ours| ours.verify_whole(channel, whole)) {
            self.decide(key, |channel, _, effects| channel.record_announcement(proof, effects));
            self.announce(key);
        }
    }

    /// Our channel with `peer` that has this short id or alias.
    fn link_named(&self, peer: NodeId, scid: u64) -> Option<&Link> {
        let link = self.state.link(self.directory.bearer(ShortChannelId(scid))?);
        link.filter(|link| link.channel.peer() == peer)
    }

    /// Keeps a peer's update for its own end of a channel with us, and ignores any other.
    pub(super) fn learn_update(&mut self, peer: NodeId, update: &ChannelUpdate) {
        let Some(link) = self.link_named(peer, update.contents.short_channel_id) else { return };
        let (key, node) = (link.channel.key(), self.settings.announcer());
        let last = self.latest_update(key);
        if let Some(update) =
            PeerUpdate::verify(update, &link.channel, node, last, self.now.unix_s())
        {
            let is_first = last.is_none();
            self.take_update(key, update);
            // LND loses an update under an alias that comes before it has made its own.
            if is_first {
                self.tell_peer(key);
            }
        }
    }
}
