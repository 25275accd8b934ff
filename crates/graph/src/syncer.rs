//! Chooses the few peers that the graph is synced from, takes in what they send, saves it, and
//! releases it to be passed on.

use std::cmp::Reverse;
use std::collections::{BTreeMap, HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use bitcoin::Amount;
use lightning::ln::msgs::ChannelAnnouncement;
use picket_channel::{NodeId, ShortChannelId, read};
use picket_gossip::{Edition, Feed, Heard, Tap};

use crate::intake::Forged;
use crate::source::{Context, Source};
use crate::{Graph, Network};

const SOURCES: usize = 3;
/// LDK cannot re-encode every valid message, so a few bad signatures prove nothing.
const MAX_FORGERIES: u32 = 100;
/// Honest peers offer some closed channels, among many more that are open.
const MAX_REFUTED: u32 = 500;
const CHOOSE_EVERY: Duration = Duration::from_secs(5);
const PRUNE_EVERY: Duration = Duration::from_secs(3600);
/// A changed graph is saved after this long for each channel in the last file: five minutes for
/// 50,000, and sooner while the graph is still growing.
const SAVE_PER_CHANNEL: Duration = Duration::from_millis(6);
const SAVE_AT_MOST_EVERY: Duration = Duration::from_secs(2);
/// An edition follows the last after this long for each channel: BOLT 7's minute for 50,000.
const PUBLISH_PER_CHANNEL: Duration = Duration::from_micros(1_200);
const PUBLISH_EVERY: [Duration; 2] = [Duration::from_secs(2), Duration::from_secs(60)];
const NEIGHBOURS_EVERY: Duration = Duration::from_secs(60);
/// Peers that have the graph only from us list all of it, and never bring news. So after this many
/// editions with none, a source gives way.
const DULL_EDITIONS: u32 = 10;

/// The node's connections. All that is sent passes the gate.
pub trait Peers {
    /// The connected peers that have an announced channel with us, with that channel's capacity.
    fn candidates(&self) -> Vec<(NodeId, Amount)>;
    /// Starts or stops passing on what a peer sends, and when it connects.
    fn listen(&self, peer: NodeId, tap: Option<Tap>);
    /// Sends a message, if the peer is connected.
    fn send(&self, peer: NodeId, message: Vec<u8>);
    /// Hangs up and dials again, unless that could delay a payment. Returns whether it has.
    fn reconnect(&self, peer: NodeId) -> bool;
    /// The node's own channels, each with its peer if it is announced.
    fn own_channels(&self) -> HashMap<ShortChannelId, Option<NodeId>>;
    /// The body of each `node_announcement` that such a peer has sent of itself since the last call.
    fn introductions(&self) -> Vec<(NodeId, Vec<u8>)>;
    /// Lets the connections order from this edition.
    fn publish(&self, edition: Edition);
}

/// Keeps a [`Network`]'s graph up to date. It has no clock and no thread of its own.
pub struct Syncer {
    network: Arc<Network>,
    feed: Feed,
    sources: BTreeMap<NodeId, Source>,
    /// When each candidate was last found useless. Those are tried last.
    dismissed: HashMap<NodeId, Duration>,
    next_choice: Duration,
    next_pruning: Duration,
    saved: Saved,
    /// The peers of the node's announced channels.
    neighbours: HashSet<NodeId>,
    next_neighbours: Duration,
    next_edition: Duration,
    was_synced: bool,
    /// The graph's revision at the last edition, and for how many it has been the same.
    unchanged: (u64, u32),
}

#[derive(Default)]
struct Saved {
    at: Duration,
    revision: u64,
    channels: usize,
}

impl Syncer {
    /// Starts from the network's file.
    pub fn new(network: Arc<Network>) -> Self {
        let (revision, channels) = network.read(|graph| (graph.revision(), graph.len()));
        Self {
            network,
            feed: Feed::default(),
            sources: BTreeMap::new(),
            dismissed: HashMap::new(),
            next_choice: Duration::ZERO,
            next_pruning: Duration::ZERO,
            saved: Saved { at: Duration::ZERO, revision, channels },
            neighbours: HashSet::new(),
            next_neighbours: Duration::ZERO,
            next_edition: Duration::ZERO,
            was_synced: false,
            unchanged: (revision, 0),
        }
    }

    /// Takes in one message, and returns whether there was one. `now` counts from the first call.
    pub fn step(&mut self, peers: &dyn Peers, now: Duration, unix_s: u32) -> bool {
        let network = self.network.clone();
        let context = Context { network: &network, peers, now, unix_s };
        let had_work = self.feed.next().map(|(peer, it)| self.handle(peer, it, &context)).is_some();
        // Only with nothing waiting can it be said that a source has not answered.
        if !had_work {
            self.sources.values_mut().for_each(|source| source.advance(&context));
        }
        self.keep_up(&context);
        had_work
    }

    fn handle(&mut self, peer: NodeId, heard: Heard, context: &Context) {
        let Some(source) = self.sources.get_mut(&peer) else { return };
        let _blamed = picket_suspects::blame(picket_suspects::Suspect::Peer(peer.0));
        let (network, unix_s) = (context.network, context.unix_s);
        let Heard::Message(kind, body) = heard else { return source.handle_connected(context) };
        // What does not parse is ignored, as it is from any other peer.
        let verdict = match kind {
            256 => read(&body).ok().map(|announcement: ChannelAnnouncement| {
                source.handle_announcement(announcement.contents.short_channel_id, context);
                network.learn_channel(&announcement, peer, unix_s)
            }),
            257 => read(&body).ok().map(|it| network.learn_node(&it, &self.neighbours)),
            258 => read(&body).ok().map(|update| network.learn_update(&update, true, unix_s)),
            262 => return source.handle_end_of_answer(context),
            264 => return source.handle_list(&body, context),
            _ => None,
        };
        source.forgeries += u32::from(matches!(verdict, Some(Err(Forged))));
    }

    fn keep_up(&mut self, context: &Context) {
        let has_lied = |peer: &_| context.network.read(|graph| graph.refuted(peer)) > MAX_REFUTED;
        let is_bad = |peer: &_, it: &mut Source| {
            it.is_useless() || it.forgeries > MAX_FORGERIES || has_lied(peer)
        };
        for (peer, source) in Vec::from_iter(self.sources.extract_if(.., is_bad)) {
            self.dismiss(peer, source, context);
        }
        if context.now >= self.next_choice && self.sources.len() < SOURCES {
            self.next_choice = context.now + CHOOSE_EVERY;
            self.choose(context);
        }
        if context.now >= self.next_pruning {
            self.next_pruning = context.now + PRUNE_EVERY;
            self.network.write(|graph| graph.prune(context.unix_s));
        }
        let is_synced = self.sources.values().any(Source::is_exhausted);
        let is_caught_up = self.network.read(|it| it.unchecked() == 0 && it.len() > 0) && is_synced;
        self.network.set_synced(is_caught_up);
        self.save(context);
        let has_become_whole = is_caught_up && !std::mem::replace(&mut self.was_synced, true);
        if context.now >= self.next_edition || has_become_whole {
            self.meet_neighbours(context);
            self.publish(context);
            self.replace_dull_source(context);
        }
    }

    fn dismiss(&mut self, peer: NodeId, source: Source, context: &Context) {
        tracing::debug!(%peer, source.forgeries, "no longer syncing the graph from a peer");
        self.dismissed.insert(peer, context.now);
        context.network.write(|graph| graph.forget_source(peer));
        source.dismiss(context);
    }

    fn meet_neighbours(&mut self, context: &Context) {
        if context.now >= self.next_neighbours {
            self.next_neighbours = context.now + NEIGHBOURS_EVERY;
            self.neighbours = context.peers.own_channels().into_values().flatten().collect();
        }
        for (peer, body) in context.peers.introductions() {
            self.neighbours.insert(peer);
            _ = read(&body).map(|it| context.network.learn_node(&it, &self.neighbours));
        }
    }

    fn publish(&mut self, Context { network, peers, now, .. }: &Context) {
        let mut relay = network.relay.lock();
        let (edition, channels) = network.read(|graph| {
            (relay.publish(graph, &self.neighbours, network.is_synced()), relay.channels())
        });
        drop(relay);
        let [least, most] = PUBLISH_EVERY;
        self.next_edition = *now + (PUBLISH_PER_CHANNEL * channels as u32).clamp(least, most);
        edition.into_iter().for_each(|edition| peers.publish(edition));
    }

    fn replace_dull_source(&mut self, context: &Context) {
        let (revision, (last, editions)) = (context.network.read(Graph::revision), self.unchanged);
        let is_dull = revision == last && context.network.is_synced();
        self.unchanged = (revision, if is_dull { editions + 1 } else { 0 });
        if self.unchanged.1 < DULL_EDITIONS || self.sources.len() < SOURCES {
            return;
        }
        self.unchanged.1 = 0;
        if self.sources.values().all(Source::is_exhausted)
            && context.peers.candidates().iter().any(|(peer, _)| !self.sources.contains_key(peer))
            && let Some((peer, source)) = self.sources.pop_first()
        {
            self.dismiss(peer, source, context);
        }
    }

    /// A predecessor's sources come first, because a resumed session still carries their gossip.
    /// Then come the peers with the most at stake.
    fn choose(&mut self, context: &Context) {
        let mut candidates = context.peers.candidates();
        let dismissed = |(peer, _): &(NodeId, _)| Some((*peer, *self.dismissed.get(peer)?));
        self.dismissed = candidates.iter().filter_map(dismissed).collect();
        let former = self.network.former_sources();
        candidates.sort_by_cached_key(|(peer, capacity)| {
            (self.dismissed.get(peer).copied(), !former.contains(peer), Reverse(*capacity), *peer)
        });
        for (peer, _) in candidates {
            if self.sources.len() < SOURCES && !self.sources.contains_key(&peer) {
                let mut starts = (0..SOURCES).map(|place| place as f64 / SOURCES as f64);
                let free = starts.find(|start| self.sources.values().all(|it| it.start != *start));
                self.sources.insert(peer, Source::new(peer, free.unwrap_or(0.0), context.now));
                context.peers.listen(peer, Some(self.feed.tap()));
            }
        }
    }

    fn save(&mut self, context: &Context) {
        let (network, saved) = (context.network, &self.saved);
        let (revision, channels) = network.read(|graph| (graph.revision(), graph.len()));
        let wait = (SAVE_PER_CHANNEL * saved.channels as u32).max(SAVE_AT_MOST_EVERY);
        if revision == saved.revision || context.now < saved.at + wait {
            return;
        }
        self.saved = Saved { at: context.now, revision, channels };
        let sources = Vec::from_iter(self.sources.keys().copied());
        if let Err(error) = network.file.save(network, sources, context.unix_s) {
            tracing::warn!(file = %network.file.0.display(), %error, "cannot save the graph");
        }
    }
}
