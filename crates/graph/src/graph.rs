//! Other nodes' channels, and the bounds on how many are kept.
//!
//! LDK's `NetworkGraph` would take seven times the memory: see `journal/network-graph.md`.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::ops::RangeBounds;

use bitcoin::{Amount, OutPoint, WScriptHash};
use picket_channel::{Height, NodeId, PeerAddress, ShortChannelId};
use serde::{Deserialize, Serialize};

use crate::Policy;

/// Each of these has locked up real coins. The network has a fifth as many.
const MAX_CHANNELS: usize = 250_000;
/// These cost their sender nothing.
const MAX_UNPROVEN: usize = 80_000;
const MAX_CLOSED: usize = 100_000;
/// BOLT 7's age at which an update may be forgotten.
pub(crate) const STALE_AFTER_S: u32 = 14 * 24 * 3600;
/// How long a channel may wait for an update.
const SILENT_FOR_S: u32 = 24 * 3600;

/// The announced channels of other nodes.
#[derive(Default)]
pub struct Graph {
    channels: BTreeMap<ShortChannelId, Channel>,
    nodes: HashMap<NodeId, Node>,
    /// Those whose funding is [`Funding::Claimed`], each with the peer that sent it, if that is known.
    claimed: BTreeMap<ShortChannelId, Option<NodeId>>,
    /// How many more of each source's claims the chain has refuted than borne out.
    refuted: HashMap<NodeId, u32>,
    /// How many are not [`Funding::Unspent`].
    unproven: usize,
    /// Peers go on offering channels that have closed.
    closed: BTreeSet<ShortChannelId>,
    /// The tip at which each spend was first seen. A successor counts afresh.
    pub(crate) spent: BTreeMap<ShortChannelId, Height>,
    revision: u64,
}

/// A channel whose announcement has four good signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Channel {
    /// Its nodes, the lesser first.
    pub ends: [NodeId; 2],
    /// The terms on which each of them sends over it.
    pub policies: [Option<Policy>; 2],
    /// What the chain says of it.
    pub funding: Funding,
    /// When it was first heard of, in Unix seconds.
    pub heard_at: u32,
}

/// What is known of a channel's funding output.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Funding {
    /// It should have this script. Until that is checked, the channel is not shown or used.
    Claimed(WScriptHash),
    /// It has that script, and was unspent when last checked.
    Unspent(OutPoint, Amount),
    /// No chain source has its block.
    Unknown,
}

/// A node with at least one channel.
#[derive(Debug, Default)]
pub struct Node {
    pub(crate) channels: Vec<ShortChannelId>,
    /// What it has announced about itself.
    pub profile: Option<Box<Profile>>,
}

/// A `node_announcement`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Profile {
    /// When it was signed, in Unix seconds.
    pub timestamp: u32,
    /// Untrusted text.
    pub alias: String,
    /// Red, green and blue.
    pub color: [u8; 3],
    /// Its first few addresses.
    pub addresses: Vec<PeerAddress>,
    /// The feature bits that are set.
    pub features: Vec<u16>,
}

impl Channel {
    /// Its capacity, if the chain has shown it.
    pub fn capacity(&self) -> Option<Amount> {
        match self.funding {
            Funding::Unspent(_, capacity) => Some(capacity),
            Funding::Claimed(_) | Funding::Unknown => None,
        }
    }

    fn is_shown(&self) -> bool {
        !matches!(self.funding, Funding::Claimed(_))
    }
}

impl Graph {
    /// One channel.
    pub fn channel(&self, scid: ShortChannelId) -> Option<&Channel> {
        self.channels.get(&scid).filter(|channel| channel.is_shown())
    }

    /// The channels, in order of id.
    pub fn channels(
        &self,
        ids: impl RangeBounds<ShortChannelId>,
    ) -> impl Iterator<Item = (ShortChannelId, &Channel)> {
        self.channels.range(ids).filter(|(_, it)| it.is_shown()).map(|(scid, it)| (*scid, it))
    }

    /// A node's channels.
    pub fn channels_of(
        &self,
        id: &NodeId,
    ) -> impl Iterator<Item = (ShortChannelId, &Channel)> + use<'_> {
        let ids = self.nodes.get(id).into_iter().flat_map(|node| &node.channels);
        ids.filter_map(|&scid| Some((scid, self.channel(scid)?)))
    }

    /// One node.
    pub fn node(&self, id: &NodeId) -> Option<&Node> {
        self.nodes.get(id).filter(|_| self.channels_of(id).next().is_some())
    }

    /// The nodes, in no order.
    pub fn nodes(&self) -> impl Iterator<Item = (NodeId, &Node)> {
        self.nodes.keys().filter_map(|id| Some((*id, self.node(id)?)))
    }

    /// How many channels still wait to be checked against the chain.
    pub fn unchecked(&self) -> usize {
        self.claimed.len()
    }

    /// Adds a channel, unless it is known or there is no room.
    pub fn insert(&mut self, scid: ShortChannelId, channel: Channel) {
        let is_proven = channel.capacity().is_some();
        if !self.lacks(scid) || self.len() >= MAX_CHANNELS || !is_proven && !self.has_room() {
            return;
        }
        channel.ends.iter().for_each(|id| self.nodes.entry(*id).or_default().channels.push(scid));
        self.claimed.extend((!channel.is_shown()).then_some((scid, None)));
        self.unproven += usize::from(!is_proven);
        self.channels.insert(scid, channel);
        self.revision += 1;
    }

    /// Forgets updates that are two weeks old, and channels that have none.
    pub fn prune(&mut self, unix_s: u32) {
        let mut silent = Vec::new();
        for (scid, channel) in &mut self.channels {
            for policy in &mut channel.policies {
                policy.take_if(|policy| unix_s.saturating_sub(policy.timestamp) > STALE_AFTER_S);
            }
            let is_new = unix_s.saturating_sub(channel.heard_at) < SILENT_FOR_S;
            silent.extend((channel.policies == [None; 2] && !is_new).then_some(*scid));
        }
        silent.into_iter().for_each(|scid| self.remove(scid));
    }

    /// With those that are not shown yet, as are the other methods from here on.
    pub(crate) fn len(&self) -> usize {
        self.channels.len()
    }

    /// How many the chain has borne out.
    pub(crate) fn proven(&self) -> usize {
        self.len() - self.unproven
    }

    /// Only such channels are passed on. LND bans a node that announces others.
    pub(crate) fn is_unspent(&self, scid: ShortChannelId) -> bool {
        self.channels.get(&scid).is_some_and(|channel| channel.capacity().is_some())
            && !self.spent.contains_key(&scid)
    }

    pub(crate) fn has_room(&self) -> bool {
        self.len() < MAX_CHANNELS && self.unproven < MAX_UNPROVEN
    }

    pub(crate) fn lacks(&self, scid: ShortChannelId) -> bool {
        !self.channels.contains_key(&scid) && !self.closed.contains(&scid)
    }

    pub(crate) fn all_channels(&self) -> &BTreeMap<ShortChannelId, Channel> {
        &self.channels
    }

    pub(crate) fn all_nodes(&self) -> &HashMap<NodeId, Node> {
        &self.nodes
    }

    pub(crate) fn claimed(&self) -> impl Iterator<Item = ShortChannelId> {
        self.claimed.keys().copied()
    }

    /// Adds a channel on the word of `source`, which answers for it.
    pub(crate) fn claim(&mut self, scid: ShortChannelId, channel: Channel, source: NodeId) {
        self.insert(scid, channel);
        self.claimed.entry(scid).and_modify(|sender| *sender = Some(source));
        self.refuted.entry(source).or_default();
    }

    pub(crate) fn refuted(&self, source: &NodeId) -> u32 {
        self.refuted.get(source).copied().unwrap_or_default()
    }

    /// Forgets a source's record and its claims that wait to be checked. Others will offer the true ones.
    pub(crate) fn forget_source(&mut self, source: NodeId) {
        self.refuted.remove(&source);
        let its = self.claimed.iter().filter(|(_, sender)| **sender == Some(source));
        let its = BTreeSet::from_iter(its.map(|(scid, _)| *scid));
        // All at once, since they may all be one node's.
        self.nodes.values_mut().for_each(|node| node.channels.retain(|id| !its.contains(id)));
        self.nodes.retain(|_, node| !node.channels.is_empty());
        self.channels.retain(|scid, _| !its.contains(scid));
        self.claimed.retain(|scid, _| !its.contains(scid));
        self.unproven -= its.len();
        self.revision += its.len() as u64;
    }

    /// Ends a claim, and keeps its source's record.
    fn end_claim(&mut self, scid: ShortChannelId, change: i32) -> bool {
        let Some(source) = self.claimed.remove(&scid) else { return false };
        if let Some(refuted) = source.and_then(|source| self.refuted.get_mut(&source)) {
            *refuted = refuted.saturating_add_signed(change);
        }
        true
    }

    /// Counts changes.
    pub(crate) fn revision(&self) -> u64 {
        self.revision
    }

    pub(crate) fn set_policy(&mut self, scid: ShortChannelId, end: usize, policy: Policy) {
        if let Some(channel) = self.channels.get_mut(&scid) {
            channel.policies[end] = Some(policy);
            self.revision += 1;
        }
    }

    pub(crate) fn set_profile(&mut self, id: &NodeId, profile: Profile) {
        if let Some(node) = self.nodes.get_mut(id) {
            node.profile = Some(Box::new(profile));
            self.revision += 1;
        }
    }

    /// Gives the chain's verdict on a claimed channel.
    pub(crate) fn settle(&mut self, scid: ShortChannelId, funding: Funding) {
        if self.end_claim(scid, -1) {
            let channel = self.channels.get_mut(&scid).expect("a claimed channel is kept");
            channel.funding = funding;
            self.unproven -= usize::from(channel.capacity().is_some());
            self.revision += 1;
        }
    }

    /// Removes a channel whose funding is spent, and refuses it from now on.
    pub(crate) fn close(&mut self, scid: ShortChannelId) {
        self.remove(scid);
        self.closed.insert(scid);
        if self.closed.len() > MAX_CLOSED {
            self.closed.pop_first();
        }
    }

    pub(crate) fn remove(&mut self, scid: ShortChannelId) {
        let Some(channel) = self.channels.remove(&scid) else { return };
        self.end_claim(scid, 1);
        self.spent.remove(&scid);
        self.unproven -= usize::from(channel.capacity().is_none());
        self.revision += 1;
        for id in channel.ends {
            let node = self.nodes.get_mut(&id).expect("a channel's nodes are kept");
            node.channels.retain(|other| *other != scid);
            if node.channels.is_empty() {
                self.nodes.remove(&id);
            }
        }
    }
}
