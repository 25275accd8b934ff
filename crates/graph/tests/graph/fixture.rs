//! Signed gossip, peers that serve it as each program does, and a chain that has its funding.

use std::cell::{Cell, RefCell};
use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use bitcoin::constants::ChainHash;
use bitcoin::hashes::{Hash, sha256d};
use bitcoin::secp256k1::SecretKey;
use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::{Amount, OutPoint, TxOut, Txid};
use lightning::ln::chan_utils::make_funding_redeemscript;
use lightning::ln::msgs::*;
use lightning::ln::wire::Type;
use lightning::routing::gossip;
use lightning::types::features::{ChannelFeatures, NodeFeatures};
use lightning::util::ser::{BigSize, Writeable};
use picket_channel::{Height, NodeId, ShortChannelId, curve, read};
use picket_gossip::Heard;
use picket_graph::{Auditor, Chain, Edition, File, Network, Peers, Syncer, Tap};
use tempfile::TempDir;

pub const CHAIN: ChainHash = ChainHash::REGTEST;
pub const CAPACITY: Amount = Amount::from_sat(1_000_000);
pub const US: u32 = 0;

pub fn unix_s() -> u32 {
    UNIX_EPOCH.elapsed().unwrap().as_secs() as u32
}

fn secret(node: u32) -> SecretKey {
    SecretKey::from_slice(sha256d::Hash::hash(&node.to_be_bytes()).as_byte_array()).unwrap()
}

pub fn id(node: u32) -> NodeId {
    curve::public_key(&secret(node)).into()
}

/// Each channel has a block of its own.
pub fn scid(channel: u32) -> ShortChannelId {
    ShortChannelId::new(Height(1 + channel), 0, 0)
}

fn sign(contents: &impl Writeable, node: u32) -> Signature {
    curve::sign(sha256d::Hash::hash(&contents.encode()).to_byte_array(), &secret(node))
}

fn profile(node: u32) -> NodeAnnouncement {
    profile_with(node, |_| ())
}

pub fn profile_with(
    node: u32,
    change: impl FnOnce(&mut UnsignedNodeAnnouncement),
) -> NodeAnnouncement {
    let mut contents = UnsignedNodeAnnouncement {
        features: NodeFeatures::empty(),
        timestamp: 1,
        node_id: gossip::NodeId::from_slice(&id(node).0).unwrap(),
        rgb: [0; 3],
        alias: gossip::NodeAlias([0; 32]),
        addresses: Vec::new(),
        excess_address_data: Vec::new(),
        excess_data: Vec::new(),
    };
    change(&mut contents);
    NodeAnnouncement { signature: sign(&contents, node), contents }
}

/// All the gossip about a channel.
#[derive(Clone)]
pub struct Listing {
    pub announcement: ChannelAnnouncement,
    pub updates: [ChannelUpdate; 2],
    ends: [u32; 2],
}

impl Listing {
    pub fn new(channel: u32, mut ends: [u32; 2]) -> Self {
        ends.sort_by_key(|node| id(*node));
        let [one, two] = ends.map(|node| gossip::NodeId::from_slice(&id(node).0).unwrap());
        let contents = UnsignedChannelAnnouncement {
            features: ChannelFeatures::empty(),
            chain_hash: CHAIN,
            short_channel_id: scid(channel).0,
            node_id_1: one,
            node_id_2: two,
            bitcoin_key_1: one,
            bitcoin_key_2: two,
            excess_data: Vec::new(),
        };
        let [one, two] = ends.map(|node| sign(&contents, node));
        let update = |end: usize| {
            let contents = UnsignedChannelUpdate {
                chain_hash: CHAIN,
                short_channel_id: scid(channel).0,
                timestamp: unix_s() - 3600,
                message_flags: 1,
                channel_flags: end as u8,
                cltv_expiry_delta: 40,
                htlc_minimum_msat: 1,
                htlc_maximum_msat: CAPACITY.to_sat() * 1000,
                fee_base_msat: 1000,
                fee_proportional_millionths: 100,
                excess_data: Vec::new(),
            };
            ChannelUpdate { signature: sign(&contents, ends[end]), contents }
        };
        let announcement = ChannelAnnouncement {
            node_signature_1: one,
            node_signature_2: two,
            bitcoin_signature_1: one,
            bitcoin_signature_2: two,
            contents,
        };
        Self { announcement, updates: [update(0), update(1)], ends }
    }

    /// Gives one end a later update.
    pub fn change(&mut self, end: usize, change: impl FnOnce(&mut UnsignedChannelUpdate)) {
        let update = &mut self.updates[end];
        update.contents.timestamp += 1;
        change(&mut update.contents);
        update.signature = sign(&update.contents, self.ends[end]);
    }

    pub fn extend_announcement(&mut self, excess: &[u8]) {
        let it = &mut self.announcement;
        it.contents.excess_data.extend(excess);
        [it.node_signature_1, it.node_signature_2] = self.ends.map(|end| sign(&it.contents, end));
        [it.bitcoin_signature_1, it.bitcoin_signature_2] =
            [it.node_signature_1, it.node_signature_2];
    }

    pub fn output(&self) -> TxOut {
        let [one, two] = self.ends.map(|node| id(node).key());
        TxOut { value: CAPACITY, script_pubkey: make_funding_redeemscript(&one, &two).to_p2wsh() }
    }
}

#[derive(Clone, Copy, PartialEq)]
pub enum Program {
    /// Answers both queries, and lists timestamps.
    Lnd,
    /// Lists its channels, and sends them all if a connection's first filter asks for old ones.
    Ldk,
    Silent,
}

/// The peers, each of which knows all of `listings`, and the chain.
#[derive(Default)]
pub struct World {
    pub listings: BTreeMap<u64, Listing>,
    pub outputs: HashMap<Height, TxOut>,
    pub pruned_below: Height,
    pub unreadable: Option<Height>,
    /// Blocks since the start.
    pub mined: u32,
    /// Largest first.
    pub peers: Vec<Program>,
    /// Those that have had a filter on their present connection.
    pub filtered: RefCell<Vec<NodeId>>,
    pub taps: RefCell<HashMap<NodeId, Tap>>,
    pub channels_sent: Cell<usize>,
    pub reconnections: Cell<usize>,
    /// Peers of ours that have announced themselves to us.
    pub introductions: RefCell<Vec<u32>>,
    pub edition: Cell<Option<Edition>>,
}

pub fn peer(index: usize) -> NodeId {
    id(1_000_000 + index as u32)
}

impl World {
    /// A ring of this many channels.
    pub fn new(channels: u32, peers: &[Program]) -> Self {
        let mut world = Self { peers: peers.to_vec(), ..Self::default() };
        (0..channels).for_each(|n| world.open(Listing::new(n, [1 + n, 1 + (n + 1) % channels])));
        world
    }

    pub fn open(&mut self, listing: Listing) {
        let scid = ShortChannelId(listing.announcement.contents.short_channel_id);
        self.outputs.insert(scid.block(), listing.output());
        self.listings.insert(scid.0, listing);
    }

    pub fn listing(&mut self, channel: u32) -> &mut Listing {
        self.listings.get_mut(&scid(channel).0).unwrap()
    }

    pub fn say(&self, peer: NodeId, message: &impl Type) {
        self.taps.borrow()[&peer].push(peer, Heard::Message(message.type_id(), message.encode()));
    }

    fn tell_of(&self, peer: NodeId, listing: &Listing) {
        self.channels_sent.set(self.channels_sent.get() + 1);
        self.say(peer, &listing.announcement);
        listing.updates.iter().for_each(|update| self.say(peer, update));
        listing.ends.iter().for_each(|node| self.say(peer, &profile(*node)));
    }

    fn list(&self, peer: NodeId, has_timestamps: bool) {
        let mut body = ReplyChannelRange {
            chain_hash: CHAIN,
            first_blocknum: 0,
            number_of_blocks: u32::MAX,
            sync_complete: true,
            short_channel_ids: self.listings.keys().copied().collect(),
        }
        .encode();
        if has_timestamps {
            let updates = self.listings.values().flat_map(|listing| &listing.updates);
            let times = Vec::from_iter(updates.flat_map(|it| it.contents.timestamp.to_be_bytes()));
            body.extend(
                [vec![1], BigSize(1 + times.len() as u64).encode(), vec![0], times].concat(),
            );
        }
        self.taps.borrow()[&peer].push(peer, Heard::Message(264, body));
    }
}

impl Peers for World {
    fn candidates(&self) -> Vec<(NodeId, Amount)> {
        (0..self.peers.len()).map(|n| (peer(n), Amount::from_sat(1_000 - n as u64))).collect()
    }

    fn listen(&self, peer: NodeId, tap: Option<Tap>) {
        tap.iter().for_each(|tap| tap.push(peer, Heard::Connected));
        self.taps.borrow_mut().remove(&peer);
        self.taps.borrow_mut().extend(tap.map(|tap| (peer, tap)));
    }

    fn send(&self, to: NodeId, message: Vec<u8>) {
        let program = self.peers[(0..).find(|n| peer(*n) == to).unwrap()];
        match (u16::from_be_bytes([message[0], message[1]]), program) {
            (263, Program::Lnd | Program::Ldk) => self.list(to, program == Program::Lnd),
            (261, Program::Lnd) => {
                let query: QueryShortChannelIds = read(&message[2..]).unwrap();
                query.short_channel_ids.iter().for_each(|id| self.tell_of(to, &self.listings[id]));
                self.say(
                    to,
                    &ReplyShortChannelIdsEnd { chain_hash: CHAIN, full_information: true },
                );
            }
            (265, Program::Ldk) if !self.filtered.borrow().contains(&to) => {
                self.filtered.borrow_mut().push(to);
                let filter: GossipTimestampFilter = read(&message[2..]).unwrap();
                if filter.first_timestamp < unix_s() - 6 * 3600 {
                    self.listings.values().for_each(|listing| self.tell_of(to, listing));
                }
            }
            _ => {}
        }
    }

    fn reconnect(&self, peer: NodeId) -> bool {
        self.reconnections.set(self.reconnections.get() + 1);
        self.filtered.borrow_mut().retain(|other| *other != peer);
        self.taps.borrow()[&peer].push(peer, Heard::Connected);
        true
    }

    fn own_channels(&self) -> HashMap<ShortChannelId, Option<NodeId>> {
        let own = self.listings.iter().filter(|(_, it)| it.ends.contains(&US));
        own.map(|(scid, it)| (ShortChannelId(*scid), it.ends.into_iter().max().map(id))).collect()
    }

    fn introductions(&self) -> Vec<(NodeId, Vec<u8>)> {
        self.introductions.take().into_iter().map(|it| (id(it), profile(it).encode())).collect()
    }

    fn publish(&self, edition: Edition) {
        self.edition.set(Some(edition));
    }
}

impl Chain for World {
    fn height(&self) -> Result<Height> {
        Ok(Height(100_000 + self.mined))
    }

    fn txids(&self, block: Height) -> Result<Option<Vec<Txid>>> {
        anyhow::ensure!(Some(block) != self.unreadable, "the block cannot be read");
        let mut txid = [0; 32];
        txid[..4].copy_from_slice(&block.0.to_le_bytes());
        Ok((block >= self.pruned_below).then(|| vec![Txid::from_byte_array(txid)]))
    }

    fn unspent(&self, outputs: &[OutPoint]) -> Result<Vec<Option<TxOut>>> {
        let block = |txid: Txid| u32::from_le_bytes(*txid.as_byte_array().first_chunk().unwrap());
        Ok(outputs.iter().map(|it| self.outputs.get(&Height(block(it.txid))).cloned()).collect())
    }
}

/// An active instance's part in the graph.
pub struct Instance {
    pub network: Arc<Network>,
    pub folder: TempDir,
    syncer: Syncer,
    auditor: Auditor,
    now: Duration,
}

impl Instance {
    pub fn new() -> Self {
        Self::on(TempDir::new().unwrap())
    }

    pub fn on(folder: TempDir) -> Self {
        let network = Arc::new(Network::new(id(US), CHAIN, File(folder.path().join("graph"))));
        let (syncer, auditor) = (Syncer::new(network.clone()), Auditor::default());
        Self { network, folder, syncer, auditor, now: Duration::ZERO }
    }

    pub fn run(&mut self, world: &World, seconds: u32) {
        self.run_with(world, seconds, usize::MAX);
    }

    /// With a chain source that reads so many blocks a second.
    pub fn run_with(&mut self, world: &World, seconds: u32, blocks: usize) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            while self.syncer.step(world, self.now, unix_s() + self.now.as_secs() as u32) {}
            (0..blocks).all(|_| match self.auditor.check_new(&self.network, world) {
                Err(_) if world.unreadable.is_some() => false,
                checked => checked.unwrap(),
            });
            self.auditor.sweep(&self.network, world).unwrap();
        }
    }

    pub fn ids(&self) -> Vec<ShortChannelId> {
        self.network.read(|graph| graph.channels(..).map(|(scid, _)| scid).collect())
    }

    pub fn rate_ppm(&self, channel: u32, end: usize) -> Option<u32> {
        self.network.read(|graph| Some(graph.channel(scid(channel))?.policies[end]?.rate_ppm))
    }
}
