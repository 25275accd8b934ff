//! Which shard owns which peer and channel.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;

use bitcoin::secp256k1::PublicKey;
use bitcoin::{Amount, OutPoint};
use parking_lot::{Mutex, RwLock};
use picket_channel::{
    Channel, ChannelKey, Hop, NodeId, PaymentHash, Point, Preimage, ShortChannelId, Source,
};
use picket_gossip::Catalog;
use picket_onchain::{Evidence, Standing};
use smallvec::SmallVec;

use crate::admission::{Allowance, Burdens};
use crate::changes::Changes;
use crate::trust::Trust;
use crate::{Link, Replays, Ruling, own};

/// The index of a shard and of its worker.
pub type ShardId = usize;

/// The node chooses its channels' keys, so no peer can make them collide.
type ByKey<T> = foldhash::HashMap<ChannelKey, T>;

/// The only thing that shards share. A standby keeps its own up to date.
#[derive(Debug)]
pub struct Directory {
    shards: usize,
    /// The shards of the peers that were dealt one, for their many channels.
    hubs: HashMap<NodeId, ShardId>,
    entries: RwLock<Entries>,
    /// Of each peer's channels that have come into use and not closed.
    capacities: RwLock<HashMap<NodeId, Amount>>,
    /// Any shard may be asked about any announced channel.
    pub(crate) catalog: RwLock<Catalog>,
    /// An onion may be replayed over any channel.
    pub(crate) replays: Mutex<Replays>,
    /// A backlog may fall on any shard.
    pub(crate) allowance: Arc<Mutex<Allowance>>,
    /// One wallet pays for the claims of all.
    pub(crate) burdens: Mutex<Burdens>,
    /// Our funding keys in the channels that we are proposing. Any peer may send one back.
    pub(crate) proposed: Mutex<HashMap<ChannelKey, PublicKey>>,
    pub(crate) changes: Vec<Mutex<Changes>>,
    /// The size of each shard's state.
    bytes: Mutex<Vec<usize>>,
    pub(crate) trust: Trust,
    /// Whether each shard had a connected peer at its last tick.
    company: Mutex<Vec<bool>>,
    /// Each shard's channels whose peers are away, and waited for.
    awaited: RwLock<Vec<HashSet<ChannelKey>>>,
    /// The channels over which each shard's payments may have left in a lost state, once it has said.
    suspected: RwLock<Vec<Option<HashSet<ChannelKey>>>>,
    /// See [`Self::closed_with`].
    closed_with: RwLock<HashMap<Source, ChannelKey>>,
    /// Channels with an unknown close, whose incoming HTLCs the operator has given up.
    written_off: RwLock<HashSet<ChannelKey>>,
    /// Channels that were closed at the takeover, until the chain service has said how.
    pub(crate) unreviewed: RwLock<HashSet<ChannelKey>>,
    /// The channel that each id has meant in a question to an interceptor.
    asked_as: Mutex<HashMap<ShortChannelId, ChannelKey>>,
    /// Whether HTLC events are logged, since they have a reader.
    pub logs_events: AtomicBool,
}

#[derive(Debug)]
struct Entries {
    owners: ByKey<ShardId>,
    peers: ByKey<NodeId>,
    by_peer: BTreeSet<(NodeId, ChannelKey)>,
    /// A reorganisation can give a closed channel's short id to another.
    names: HashMap<ShortChannelId, SmallVec<[ChannelKey; 1]>>,
    /// The new places of fundings that have moved, by which Core Lightning names its channel, and
    /// of splices that are deep enough.
    moved: HashMap<ShortChannelId, ChannelKey>,
    /// Channels that payers may know only by their alias, with that.
    alias_only: HashMap<ChannelKey, ShortChannelId>,
    /// Our key in each channel's fundings.
    funding_keys: HashSet<Point>,
    /// The output of each one's funding in force.
    fundings: ByKey<OutPoint>,
    /// Each channel's [usable id](Channel::usable_id).
    scids: ByKey<ShortChannelId>,
    open: foldhash::HashSet<ChannelKey>,
    /// Channels whose funding output is not sound.
    unfunded: ByKey<Standing>,
    /// What each confirmed close shows.
    spent: HashMap<ChannelKey, Evidence>,
    /// Channels whose state may be old.
    /// Each has the preimages that its close has shown.
    doubted: HashMap<ChannelKey, HashMap<PaymentHash, Preimage>>,
}

impl Default for Entries {
    /// The node's own payments come from a channel that never closes.
    fn default() -> Self {
        let (owners, open) =
            (ByKey::from_iter([(Source::OWN, own::HOME)]), [Source::OWN].into_iter().collect());
        let (peers, by_peer, names, alias_only, scids, unfunded, spent, doubted) =
            Default::default();
        Self {
            moved: HashMap::new(),
            funding_keys: HashSet::new(),
            fundings: ByKey::default(),
            owners,
            peers,
            by_peer,
            names,
            alias_only,
            scids,
            open,
            unfunded,
            spent,
            doubted,
        }
    }
}

impl Entries {
    fn is_open(&self, key: ChannelKey) -> bool {
        self.open.contains(&key) && self.unfunded.get(&key).is_none_or(|it| it.is_usable())
    }

    fn bearers(&self, scid: ShortChannelId) -> impl Iterator<Item = ChannelKey> {
        self.names.get(&scid).into_iter().flatten().copied()
    }

    fn bearer(&self, scid: ShortChannelId) -> Option<ChannelKey> {
        let named = self.bearers(scid).max_by_key(|key| self.is_open(*key));
        named.or_else(|| self.moved.get(&scid).copied())
    }

    /// Whether money may have left by the channel for an HTLC that its state lacks.
    fn may_hide_htlcs(&self, key: &ChannelKey) -> bool {
        self.doubted.contains_key(key)
            && !self.spent.get(key).is_some_and(|close| close.is_known && close.is_final)
    }

    fn revealed(
        &self,
        among: impl Iterator<Item = ChannelKey>,
        hash: PaymentHash,
    ) -> Option<(ChannelKey, Preimage)> {
        let shown = |key| Some((key, *self.doubted.get(&key)?.get(&hash)?));
        among.filter_map(shown).min_by_key(|(key, _)| *key)
    }

    /// The channels over which a forward to `scid` may have left: all of the next peer's.
    fn exits(&self, scid: ShortChannelId) -> Option<impl Iterator<Item = ChannelKey>> {
        let peers = self.names.get(&scid)?.iter().map(|key| self.peers[key]);
        Some(peers.flat_map(|peer| self.all_with(peer)))
    }

    fn all_with(&self, peer: NodeId) -> impl Iterator<Item = ChannelKey> {
        let all = self.by_peer.range((peer, ChannelKey(0))..=(peer, ChannelKey(u64::MAX)));
        all.map(|(_, key)| *key)
    }

    /// The channels that the first `hop` of an own payment may mean. If a reorganisation has taken
    /// that name from its peer, it is any of the peer's.
    fn meant_by(&self, hop: Hop) -> impl Iterator<Item = ChannelKey> {
        let is_renamed = self.bearers(hop.scid).all(|key| self.peers[&key] != hop.node);
        self.bearers(hop.scid).chain(self.all_with(hop.node).take_while(move |_| is_renamed))
    }

    /// Those of them that may hide an HTLC. Once the named channel is forgotten, so is its peer,
    /// and that may be any.
    fn doubted_exits(&self, scid: ShortChannelId) -> Vec<ChannelKey> {
        match self.exits(scid) {
            Some(exits) => exits.filter(|key| self.may_hide_htlcs(key)).collect(),
            None => self.hiding().collect(),
        }
    }

    fn hiding(&self) -> impl Iterator<Item = ChannelKey> {
        self.doubted.keys().copied().filter(|key| self.may_hide_htlcs(key))
    }

    fn unname(&mut self, scid: ShortChannelId, key: ChannelKey) {
        let Some(bearers) = self.names.get_mut(&scid) else { return };
        bearers.retain(|bearer| *bearer != key);
        if bearers.is_empty() {
            self.names.remove(&scid);
        }
    }
}

impl Directory {
    /// An empty directory for this many shards.
    pub fn new(shards: usize) -> Self {
        let (entries, catalog, replays, allowance, burdens, proposed) = Default::default();
        Self {
            hubs: HashMap::new(),
            shards,
            entries,
            capacities: RwLock::default(),
            trust: Trust::default(),
            catalog,
            replays,
            allowance,
            burdens,
            proposed,
            changes: (0..shards).map(|_| Mutex::default()).collect(),
            bytes: Mutex::new(vec![0; shards]),
            company: Mutex::new(vec![false; shards]),
            awaited: RwLock::new(vec![HashSet::new(); shards]),
            suspected: RwLock::new(vec![None; shards]),
            closed_with: RwLock::default(),
            written_off: RwLock::default(),
            unreviewed: RwLock::default(),
            logs_events: AtomicBool::new(false),
            asked_as: Mutex::default(),
        }
    }

    /// How many shards there are.
    pub fn shards(&self) -> usize {
        self.shards
    }

    /// The shard that owns `peer` and all its channels.
    pub fn shard_of_peer(&self, peer: &NodeId) -> ShardId {
        let dealt = self.hubs.get(peer).copied();
        dealt.unwrap_or(usize::from(u16::from_le_bytes([peer.0[1], peer.0[2]])) % self.shards)
    }

    /// Gives `peer` and its channels, which have these `keys`, to `shard`.
    pub(crate) fn move_peer(&mut self, peer: NodeId, shard: ShardId, keys: &[ChannelKey]) {
        self.hubs.insert(peer, shard);
        self.entries.get_mut().owners.extend(keys.iter().map(|key| (*key, shard)));
    }

    /// The shard that owns a channel.
    pub fn shard_of_channel(&self, key: ChannelKey) -> Option<ShardId> {
        self.entries.read().owners.get(&key).copied()
    }

    /// The channel that payers know by `scid`.
    pub fn find(&self, scid: ShortChannelId) -> Option<(ShardId, ChannelKey)> {
        let entries = self.entries.read();
        let key = entries.bearer(scid)?;
        let is_hidden = entries.alias_only.get(&key).is_some_and(|alias| *alias != scid);
        (!is_hidden).then_some((*entries.owners.get(&key)?, key))
    }

    /// A name by which one of the open channels with `peer` is found.
    pub(crate) fn channel_with(&self, peer: NodeId) -> Option<ShortChannelId> {
        let entries = self.entries.read();
        entries.all_with(peer).filter(|key| entries.is_open(*key)).find_map(|key| {
            let scid = entries.scids.get(&key)?;
            Some(*entries.alias_only.get(&key).unwrap_or(scid))
        })
    }

    /// The channel that has this short id or alias, whether or not payers may use it.
    pub fn bearer(&self, scid: ShortChannelId) -> Option<ChannelKey> {
        self.entries.read().bearer(scid)
    }

    /// What an interceptor is to call a channel: its usable id, unless that could mean another.
    pub(crate) fn name_for_tool(&self, channel: &Channel) -> ShortChannelId {
        let (key, id) = (channel.key(), channel.usable_id().unwrap_or(channel.alias()));
        let is_shared = self.entries.read().bearers(id).any(|it| it != key);
        let mut asked_as = self.asked_as.lock();
        let is_own = asked_as.get(&id).map_or(!is_shared, |it| *it == key);
        let name = if is_own { id } else { channel.alias() };
        asked_as.insert(name, key);
        name
    }

    /// The channels for a ruling that names `scid`. A settlement may answer a predecessor's question,
    /// and its preimage fits no other payment.
    pub fn ruled_on(&self, scid: ShortChannelId, ruling: &Ruling) -> Vec<(ShardId, ChannelKey)> {
        let mut keys = BTreeSet::from_iter(self.asked_as.lock().get(&scid).copied());
        let entries = self.entries.read();
        keys.extend(entries.bearers(scid).filter(|_| matches!(ruling, Ruling::Settle(_))));
        keys.into_iter().filter_map(|key| Some((*entries.owners.get(&key)?, key))).collect()
    }

    /// Whether a forward to `scid` is sure to have left by a channel that is still open, and
    /// that the node may close at an HTLC's deadline.
    pub(crate) fn has_only_enforceable_exits(&self, scid: ShortChannelId) -> bool {
        let entries = self.entries.read();
        let is_enforceable = |key| entries.is_open(key) && !entries.doubted.contains_key(&key);
        entries.exits(scid).is_some_and(|mut all| all.all(is_enforceable))
    }

    /// The channels on which a lost state may have offered a forward to `scid`.
    pub(crate) fn doubted_exits(&self, scid: ShortChannelId) -> Vec<ChannelKey> {
        self.entries.read().doubted_exits(scid)
    }

    /// The preimage with which the peer has claimed such a forward, and on which channel.
    pub(crate) fn revealed_at_exit(
        &self,
        scid: ShortChannelId,
        hash: PaymentHash,
    ) -> Option<(ChannelKey, Preimage)> {
        let entries = self.entries.read();
        entries.revealed(entries.doubted_exits(scid).into_iter(), hash)
    }

    /// Whether `key` is ours in a channel, or in one that we are proposing. A peer that gave it as
    /// its own could have us sign both ends of one output, and then keep each end in the dark.
    pub(crate) fn is_our_funding_key(&self, key: Point) -> bool {
        let is_proposed = self.proposed.lock().values().any(|ours| Point::from(*ours) == key);
        is_proposed || self.entries.read().funding_keys.contains(&key)
    }

    pub(crate) fn funds_channel_with(&self, peer: NodeId, output: OutPoint) -> bool {
        let entries = self.entries.read();
        entries.all_with(peer).any(|key| entries.fundings.get(&key) == Some(&output))
    }

    /// The other end of a channel.
    pub(crate) fn peer_of(&self, key: ChannelKey) -> Option<NodeId> {
        self.entries.read().peers.get(&key).copied()
    }

    /// The same for many, each with a value.
    pub(crate) fn by_peer<T>(
        &self,
        all: impl Iterator<Item = (ChannelKey, T)>,
    ) -> Vec<(NodeId, T)> {
        let entries = self.entries.read();
        all.filter_map(|(key, value)| Some((*entries.peers.get(&key)?, value))).collect()
    }

    /// A channel's [usable id](Channel::usable_id).
    pub fn scid_of(&self, key: ChannelKey) -> Option<ShortChannelId> {
        self.entries.read().scids.get(&key).copied()
    }

    /// Takes the size of one shard's state.
    pub(crate) fn report_bytes(&self, shard: ShardId, own: usize) {
        self.bytes.lock()[shard] = own;
    }

    /// Takes whether a shard has a connected peer, and says whether any has.
    pub(crate) fn report_company(&self, shard: ShardId, has_any: bool) -> bool {
        let mut all = self.company.lock();
        all[shard] = has_any;
        all.contains(&true)
    }

    pub(crate) fn report_awaited(&self, shard: ShardId, own: HashSet<ChannelKey>) {
        self.awaited.write()[shard] = own;
    }

    /// Whether forwards to `scid` waited for its peer to connect, at its shard's last tick.
    pub(crate) fn is_awaited(&self, scid: ShortChannelId) -> bool {
        self.find(scid).is_some_and(|(shard, key)| self.awaited.read()[shard].contains(&key))
    }

    pub(crate) fn channels(&self) -> usize {
        self.entries.read().peers.len()
    }

    /// About the size of all channels' images.
    pub fn state_bytes(&self) -> usize {
        self.bytes.lock().iter().sum()
    }

    /// Whether the channel exists, and its shard has not closed it, or seen it spent or unfunded.
    pub(crate) fn is_open(&self, key: ChannelKey) -> bool {
        self.entries.read().is_open(key)
    }

    /// Takes how the channel's funding stands, and returns how it stood.
    pub(crate) fn note_funding(&self, key: ChannelKey, standing: Standing) -> Standing {
        let unfunded = &mut self.entries.write().unfunded;
        match standing {
            Standing::Sound => unfunded.remove(&key),
            _ => unfunded.insert(key, standing),
        }
        .unwrap_or_default()
    }

    pub(crate) fn note_moved(&self, key: ChannelKey, place: ShortChannelId) {
        self.entries.write().moved.insert(place, key);
    }

    pub(crate) fn funding(&self, key: ChannelKey) -> Standing {
        self.entries.read().unfunded.get(&key).copied().unwrap_or_default()
    }

    /// How many open channels that have been in use have a funding whose standing `counts`.
    pub fn count_fundings(&self, counts: impl Fn(Standing) -> bool) -> usize {
        let entries = self.entries.read();
        let is_in_use = |key| entries.open.contains(key) && entries.scids.contains_key(key);
        entries.unfunded.iter().filter(|(key, it)| counts(**it) && is_in_use(*key)).count()
    }

    /// The channels over which a lost state may have paid this first `hop`. A close rules one out
    /// only once it is final, and if the state accounts for it.
    pub(crate) fn doubted_for(&self, hop: Hop) -> Vec<ChannelKey> {
        let entries = self.entries.read();
        entries.meant_by(hop).filter(|key| entries.may_hide_htlcs(key)).collect()
    }

    /// The preimage with which the peer has claimed an HTLC on such a channel, and on which.
    pub(crate) fn revealed(&self, hop: Hop, hash: PaymentHash) -> Option<(ChannelKey, Preimage)> {
        let entries = self.entries.read();
        entries.revealed(entries.meant_by(hop), hash)
    }

    /// All channels over which a lost state may have paid.
    pub(crate) fn hiding(&self) -> Vec<ChannelKey> {
        self.entries.read().hiding().collect()
    }

    /// The preimage with which a peer has claimed an HTLC on any of them.
    pub(crate) fn revealed_anywhere(&self, hash: PaymentHash) -> Option<Preimage> {
        let entries = self.entries.read();
        entries.revealed(entries.hiding(), hash).map(|(_, preimage)| preimage)
    }

    pub(crate) fn note_revealed(&self, key: ChannelKey, preimage: Preimage) {
        if let Some(shown) = self.entries.write().doubted.get_mut(&key) {
            shown.insert(preimage.hash(), preimage);
        }
    }

    /// Whether a doubt keeps the channel's HTLCs from the chain. It cannot once a close has confirmed.
    pub(crate) fn is_stuck_in_doubt(&self, key: ChannelKey) -> bool {
        let entries = self.entries.read();
        entries.doubted.contains_key(&key) && !entries.spent.contains_key(&key)
    }

    pub(crate) fn note_close(&self, channel: &Channel, evidence: Option<Evidence>) {
        let (key, sources) = (channel.key(), channel.outgoing().map(|htlc| htlc.source));
        self.closed_with.write().extend(sources.filter(Source::is_own).map(|it| (it, key)));
        let spent = &mut self.entries.write().spent;
        spent.remove(&key);
        spent.extend(evidence.map(|evidence| (key, evidence)));
        self.unreviewed.write().remove(&key);
    }

    /// Whether the confirmed close of an incoming HTLC's channel, if it has one, lets us claim it.
    pub(crate) fn is_claimable(&self, source: Source) -> Option<bool> {
        Some(self.entries.read().spent.get(&source.channel)?.claimable.contains(&source.htlc))
    }

    /// Whether the rest of its payment may be settled although that close does not.
    pub(crate) fn is_dispensable(&self, Source { channel, htlc }: Source) -> bool {
        let is_dust = self.entries.read().spent.get(&channel).map(|it| it.dust.contains(&htlc));
        is_dust == Some(true) || self.written_off.read().contains(&channel)
    }

    pub(crate) fn write_off(&self, key: ChannelKey) {
        self.written_off.write().insert(key);
    }

    /// Whether the channel's close has shown its state to be old.
    pub(crate) fn has_unknown_close(&self, key: ChannelKey) -> bool {
        self.entries.read().spent.get(&key).is_some_and(|close| !close.is_known)
    }

    /// Whether the chain service has told this instance of a block that closes the channel.
    pub(crate) fn has_confirmed_close(&self, key: ChannelKey) -> bool {
        self.entries.read().spent.contains_key(&key)
    }

    /// The confirmed close, if it is unknown.
    pub(crate) fn unknown_close(&self, key: ChannelKey) -> Option<Evidence> {
        self.entries.read().spent.get(&key).filter(|close| !close.is_known).cloned()
    }

    /// The channel with a confirmed close on which this attempt of ours was offered.
    pub(crate) fn closed_with(&self, attempt: Source) -> Option<ChannelKey> {
        self.closed_with.read().get(&attempt).copied()
    }

    pub(crate) fn report_suspected(&self, shard: ShardId, own: HashSet<ChannelKey>) {
        self.suspected.write()[shard] = Some(own);
    }

    /// Whether a payment that is still pending may have left by this channel in a lost state.
    pub(crate) fn is_suspected(&self, key: ChannelKey) -> bool {
        self.entries.read().may_hide_htlcs(&key)
            && self.suspected.read().iter().any(|it| it.as_ref().is_none_or(|it| it.contains(&key)))
    }

    pub(crate) fn lift_doubt(&self, key: ChannelKey) {
        self.entries.write().doubted.remove(&key);
    }

    /// Adds a channel, or brings its entries up to date.
    pub(crate) fn insert(&self, channel: &Channel) {
        self.trust.note(channel);
        let is_real = channel.usable_id().is_some() && !channel.is_closed();
        self.set_capacity(channel, is_real.then_some(channel.funding().capacity));
        let mut entries = self.entries.write();
        entries.owners.insert(channel.key(), self.shard_of_peer(&channel.peer()));
        entries.peers.insert(channel.key(), channel.peer());
        entries.by_peer.insert((channel.peer(), channel.key()));
        entries.funding_keys.insert(channel.funding().local_key);
        entries.fundings.insert(channel.key(), channel.funding().outpoint);
        // The peer may hint at the new id in an invoice while its `splice_locked` is on its way.
        entries.moved.extend(channel.next_scid().map(|it| (it, channel.key())));
        if let Some(before) =
            channel.usable_id().and_then(|it| entries.scids.insert(channel.key(), it))
        {
            entries.unname(before, channel.key());
        }
        names(channel).for_each(|scid| entries.unname(scid, channel.key()));
        names(channel).for_each(|scid| entries.names.entry(scid).or_default().push(channel.key()));
        entries
            .alias_only
            .extend(channel.terms().alias_only.then_some((channel.key(), channel.alias())));
        if channel.is_closed() {
            entries.open.remove(&channel.key());
        } else {
            entries.open.insert(channel.key());
        }
    }

    fn set_capacity(&self, channel: &Channel, capacity: Option<Amount>) {
        let before = self.burdens.lock().set_capacity(channel.key(), capacity);
        let mut all = self.capacities.write();
        let sum = all.entry(channel.peer()).or_default();
        *sum = *sum + capacity.unwrap_or_default() - before.unwrap_or_default();
        if *sum == Amount::ZERO {
            all.remove(&channel.peer());
        }
    }

    /// The capacity of `peer`'s channels that have come into use and not closed.
    pub fn capacity_with(&self, peer: &NodeId) -> Amount {
        self.capacities.read().get(peer).copied().unwrap_or_default()
    }

    /// Keeps those of `links` whose entries an [`insert`](Self::insert) would change.
    pub(crate) fn retain_outdated(&self, links: &mut Vec<&Link>) {
        let entries = self.entries.read();
        links.retain(|Link { channel, .. }| {
            !entries.peers.contains_key(&channel.key())
                || entries.scids.get(&channel.key()).copied() != channel.usable_id()
                || entries.open.contains(&channel.key()) == channel.is_closed()
                || channel.next_scid().is_some_and(|it| !entries.moved.contains_key(&it))
        });
    }

    /// Takes in, for each of these channels, whether it is in doubt.
    pub(crate) fn follow_doubts(&self, channels: Vec<(ChannelKey, bool)>) {
        let doubted = &mut self.entries.write().doubted;
        for (key, is_in_doubt) in channels {
            match is_in_doubt {
                true => _ = doubted.entry(key).or_default(),
                false => _ = doubted.remove(&key),
            }
        }
    }

    /// Removes a channel whose close it may not have been told of.
    pub(crate) fn forget(&self, channel: &Channel) {
        self.insert(channel);
        self.set_capacity(channel, None);
        self.entries.write().open.remove(&channel.key());
        self.remove(channel);
    }

    /// Names the owner of a channel that is still being opened.
    pub(crate) fn reserve(&self, key: ChannelKey, shard: ShardId) {
        self.entries.write().owners.insert(key, shard);
    }

    pub(crate) fn release(&self, key: ChannelKey) {
        self.entries.write().owners.remove(&key);
    }

    pub(crate) fn remove(&self, channel: &Channel) {
        self.trust.release(channel.key());
        self.closed_with.write().retain(|_, key| *key != channel.key());
        self.written_off.write().remove(&channel.key());
        self.asked_as.lock().retain(|_, key| *key != channel.key());
        let mut entries = self.entries.write();
        entries.owners.remove(&channel.key());
        entries.peers.remove(&channel.key());
        entries.by_peer.remove(&(channel.peer(), channel.key()));
        entries.funding_keys.remove(&channel.funding().local_key);
        entries.fundings.remove(&channel.key());
        entries.scids.remove(&channel.key());
        entries.unfunded.remove(&channel.key());
        entries.moved.retain(|_, key| *key != channel.key());
        entries.spent.remove(&channel.key());
        entries.doubted.remove(&channel.key());
        entries.alias_only.remove(&channel.key());
        names(channel).for_each(|scid| entries.unname(scid, channel.key()));
    }
}

/// Payers learn late of a splice, and a pending forward keeps the name by which it came.
fn names(channel: &Channel) -> impl Iterator<Item = ShortChannelId> {
    let replaced = channel.replaced().iter().map(|it| it.scid);
    channel.scid().into_iter().chain([channel.alias()]).chain(replaced)
}
