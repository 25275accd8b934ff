//! The durable state, and the one `apply` that builds it on the active, a standby and a cold start.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use picket_channel::{
    Channel, ChannelKey, Event, Extras, HtlcId, Msat, NodeId, Notice, Outcome, Source,
};
use picket_gossip::{PeerUpdate, Update};

use crate::doubt::{Certainty, News, RecentCloses};
use crate::own::Book;
use crate::policy::{InboundFees, Policies};
use crate::{Bounds, InboundFee, Item, Peer, Policy, Record, Replays, replays};

/// A channel, and what forwarding adds to it.
#[derive(Clone, Debug)]
pub struct Link {
    /// The channel.
    pub channel: Channel,
    pub(crate) policies: Policies,
    pub(crate) inbound_fees: InboundFees,
    /// How forwards on this channel ended, kept until their incoming channels have logged it.
    /// Without this a successor would find an incoming HTLC with no outgoing one, and pay again.
    pub(crate) outcomes: BTreeMap<Source, Outcome>,
    /// What came with those of them that had extras.
    pub(crate) outcome_extras: BTreeMap<Source, Extras>,
    pub(crate) update: Option<Update>,
    pub(crate) peer_update: Option<PeerUpdate>,
    pub(crate) swept: bool,
    pub(crate) certainty: Certainty,
    /// See [`Item::Burn`].
    pub(crate) burn: Msat,
    pub(crate) bounds: Bounds,
    /// The incoming HTLCs below this were in the log at the last [`Item::Doubt`], so a lost state
    /// may have forwarded them.
    pub(crate) doubted_below: u64,
    /// What an imported channel had received and sent when it came.
    pub(crate) probation: Option<(Msat, Msat)>,
    /// See [`Item::Asked`].
    pub(crate) asked: BTreeSet<HtlcId>,
}

impl Link {
    /// How those forwards on this channel ended whose incoming channels have not logged it.
    pub fn unacknowledged_outcomes(&self) -> impl Iterator<Item = &Outcome> {
        self.outcomes.values()
    }

    /// Whether the network has been told of the channel, and it is open.
    pub fn is_announced(&self) -> bool {
        self.update.is_some_and(|ours| ours.public) && !self.channel.is_closed()
    }

    /// A channel that has no policy yet.
    pub fn new(channel: Channel) -> Self {
        Self {
            channel,
            policies: Policies::default(),
            inbound_fees: InboundFees::default(),
            outcomes: BTreeMap::new(),
            outcome_extras: BTreeMap::new(),
            update: None,
            peer_update: None,
            swept: false,
            certainty: Certainty::Sure,
            burn: Msat::ZERO,
            bounds: Bounds::default(),
            doubted_below: 0,
            probation: None,
            asked: BTreeSet::new(),
        }
    }

    /// The channel's own policy, if the operator has set one.
    pub fn policy(&self) -> Option<Policy> {
        self.policies.current
    }

    /// What the operator lets it forward.
    pub fn bounds(&self) -> Bounds {
        self.bounds
    }

    /// The terms that the node last announced for the channel.
    pub fn update(&self) -> Option<Update> {
        self.update
    }

    /// The terms that the peer last announced for its end.
    pub fn peer_update(&self) -> Option<Update> {
        self.peer_update.as_ref().map(PeerUpdate::update)
    }

    /// What the node adds to the fee of a forward that comes in over the channel.
    pub fn inbound_fee(&self) -> InboundFee {
        self.inbound_fees.current
    }

    /// An update is logged without the inbound fee, since a new one follows each change of that.
    pub(crate) fn set_update(&mut self, update: Option<Update>) {
        self.update = update.map(|update| Update { inbound: self.inbound_fee(), ..update });
    }

    /// Whether it is closed, and the chain may still hold something to claim.
    pub fn is_unswept(&self) -> bool {
        self.channel.is_closed() && !self.swept
    }

    /// Keeps what must outlive the channel's own memory of it.
    pub(crate) fn note(&mut self, notice: &Notice) {
        if let Notice::Settled(id) = notice {
            self.asked.remove(id);
        }
        if let Notice::Resolved { source, outcome, extras, .. } = notice {
            self.outcomes.insert(*source, outcome.clone());
            if !extras.is_empty() {
                self.outcome_extras.insert(*source, extras.clone());
            }
        }
    }

    pub(crate) fn htlcs(&self) -> usize {
        self.channel.incoming().len() + self.channel.outgoing().len()
    }

    pub(crate) fn has_htlcs(&self) -> bool {
        self.htlcs() > 0
    }
}

/// Peers and channels: all of them for a reader of the log, and one worker's share in a shard.
#[derive(Debug, Default)]
pub struct State {
    pub(crate) peers: BTreeMap<NodeId, Peer>,
    pub(crate) links: BTreeMap<ChannelKey, Box<Link>>,
    /// Empty in a shard: they all share the directory's.
    pub(crate) replays: Replays,
    /// Empty in every shard but its home.
    pub(crate) own: Book,
    closes: RecentCloses,
}

impl State {
    /// Applies one item. Those meant for other parts of the node are ignored. So are a channel's
    /// changes before its image, because a trimmed log starts at some point before each image.
    pub fn apply(&mut self, item: Item) {
        let mut onions = Vec::new();
        self.apply_and_show(item, |channel, event| onions.extend(replays::onions(channel, event)));
        onions.into_iter().for_each(|(onion, source)| self.replays.insert(onion, source));
    }

    /// The same but for the replay table, for which it `show`s a channel after its event.
    pub(crate) fn apply_and_show(&mut self, item: Item, show: impl FnOnce(&Channel, &Event)) {
        match item {
            Item::Channel(key, event) => {
                if let Event::Closed(closure) = &event {
                    self.closes.note(key, closure, self.links.get(&key).map(Box::as_ref));
                }
                let Some(link) = self.links.get_mut(&key) else { return };
                let mut notices = Vec::new();
                link.channel.apply(&event, &mut notices);
                notices.iter().for_each(|notice| link.note(notice));
                show(&link.channel, &event);
            }
            Item::Burn(key, burn) => self.change(key, |link| link.burn = burn),
            Item::Bounds(key, bounds) => self.change(key, |link| link.bounds = bounds),
            Item::Own(change) => self.own.apply(change),
            Item::Replays(image) => self.replays.merge(image),
            Item::Acknowledged(key, source) => self.change(key, |link| {
                link.outcomes.remove(&source);
                link.outcome_extras.remove(&source);
            }),
            Item::Link(mut link) => match self.links.entry(link.channel.key()) {
                Entry::Vacant(place) => _ = place.insert(link),
                Entry::Occupied(mut earlier) => {
                    link.channel.keep_terms_of(&earlier.get().channel);
                    // In place, or each checkpoint would leave the allocator's pages half empty.
                    **earlier.get_mut() = *link;
                }
            },
            Item::Policy(key, policy, unix_s) => {
                self.change(key, |link| link.policies.replace(policy, unix_s));
            }
            Item::Update(key, update) => self.change(key, |link| link.set_update(Some(update))),
            Item::InboundFee(key, fee, unix_s) => {
                self.change(key, |link| link.inbound_fees.replace(fee, unix_s));
            }
            Item::PeerUpdate(key, update) => {
                self.change(key, |link| link.peer_update = Some(update))
            }
            Item::Swept(key) => self.change(key, |link| link.swept = true),
            Item::Asked(key, htlc) => self.change(key, |link| _ = link.asked.insert(htlc)),
            Item::Doubt => {
                self.links.values_mut().for_each(|link| self.closes.put_in_doubt(link));
                self.own.put_in_doubt();
            }
            Item::Vouched(key) => self.change(key, |link| link.learn(News::Vouched)),
            Item::Removed(key) => drop(self.links.remove(&key)),
            Item::Peer(id, None) => drop(self.peers.remove(&id)),
            Item::Peer(id, Some(peer)) => drop(self.peers.insert(id, peer)),
            Item::Barrier | Item::History(_) | Item::Chain(_) | Item::Endpoints(_) => {}
            Item::Events(_) => {}
            Item::Outdated(_) | Item::Shared(_) | Item::Move(_) => {}
        }
    }

    /// Applies an item of a checkpoint that a later one keeps.
    pub fn apply_kept(&mut self, item: Item) {
        item.if_kept(|item| self.apply(item));
    }

    /// The items that follow are of a later batch of the log than those before.
    pub fn begin_batch(&mut self) {
        self.closes.begin_batch();
    }

    /// Puts every channel in doubt, and returns the record that says so.
    ///
    /// The last batch may have waited on a host that was cut off, while the others revoked the state
    /// that it closes. An earlier batch had committed before that one was sent, so its closes stand.
    pub fn doubt(&mut self) -> Record {
        let mut record = Record::default();
        for item in self.closes.doubt(self.links()) {
            record.push(&item);
            self.apply(item);
        }
        record
    }

    fn change(&mut self, key: ChannelKey, change: impl FnOnce(&mut Link)) {
        if let Some(link) = self.links.get_mut(&key) {
            change(link);
        }
    }

    /// One channel.
    pub fn link(&self, key: ChannelKey) -> Option<&Link> {
        self.links.get(&key).map(Box::as_ref)
    }

    /// Every channel, closed ones too until the chain has settled them.
    pub fn links(&self) -> impl ExactSizeIterator<Item = &Link> {
        self.links.values().map(Box::as_ref)
    }

    /// The channels from just past `key`, in the order of their keys.
    pub fn links_after(&self, key: Option<ChannelKey>) -> impl Iterator<Item = &Link> {
        let start = key.map_or(Bound::Unbounded, Bound::Excluded);
        self.links.range((start, Bound::Unbounded)).map(|(_, link)| link.as_ref())
    }

    /// The node's own invoices and payments.
    pub fn own(&self) -> &Book {
        &self.own
    }

    /// Every peer with a channel.
    pub fn peers(&self) -> &BTreeMap<NodeId, Peer> {
        &self.peers
    }
}
