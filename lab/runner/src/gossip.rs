//! A made-up network of other nodes, with real signatures and funding, for a peer to tell of.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::UNIX_EPOCH;

use anyhow::{Context, Result};
use bitcoin::constants::ChainHash;
use bitcoin::hashes::{Hash, sha256d};
use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::secp256k1::{PublicKey, SecretKey};
use bitcoin::{Amount, TxOut};
use lightning::ln::chan_utils::make_funding_redeemscript;
use lightning::ln::msgs::*;
use lightning::ln::wire::Type;
use lightning::routing::gossip::{NodeAlias, NodeId};
use lightning::types::features::{ChannelFeatures, InitFeatures, NodeFeatures};
use lightning::util::ser::Writeable;
use picket_channel::{Height, ShortChannelId, curve};
use picket_peers::{Message, PeerIndex, Swarm};
use picket_simchain::{Client, faucet};
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

const OUTPUTS_PER_TRANSACTION: usize = 50;
const TRANSACTIONS_PER_BLOCK: usize = 200;
const IDS_PER_REPLY: usize = 8_000;
/// How many channels each of the swarm's peers has with made-up nodes.
const CHANNELS_PER_PEER: usize = 10;

/// Nodes and channels that exist only in gossip and in the chain.
pub struct MadeUpNetwork {
    /// Each uses its node key for funding too.
    nodes: Vec<(SecretKey, PublicKey)>,
    channels: BTreeMap<u64, MadeUpChannel>,
    timestamp: u32,
    chain_hash: ChainHash,
}

struct MadeUpChannel {
    ends: [usize; 2],
    capacity: Amount,
    rates_ppm: [u32; 2],
}

/// A query that a peer has had from the node.
pub enum Query {
    /// `query_channel_range`.
    List,
    /// `query_short_channel_ids`.
    Channels(Vec<u64>),
}

/// Passes a peer's queries on. It goes in [`picket_peers::PeerSpec::routing`].
pub struct Listener(Sender<Query>, AtomicUsize);

impl MadeUpNetwork {
    /// Makes it and mines its funding. The first of its nodes are the swarm's `peers`. As in the
    /// real one, a few nodes have thousands of channels and most have a few.
    pub fn new(peers: &[SecretKey], nodes: usize, channels: usize, chain: &Client) -> Result<Self> {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        let made_up = std::iter::repeat_with(|| SecretKey::from_slice(&rng.random::<[u8; 32]>()));
        let secrets = peers.iter().copied().chain(made_up.flatten()).take(nodes);
        let nodes: Vec<_> = secrets.map(|secret| (secret, curve::public_key(&secret))).collect();
        let others = nodes.len() - peers.len();
        let mut draw = |index: usize| {
            let one = match index.checked_sub(peers.len() * CHANNELS_PER_PEER) {
                Some(later) => peers.len() + later % others,
                None => index % peers.len(),
            };
            let popular = || peers.len() + (rng.random::<f64>().powi(3) * others as f64) as usize;
            let other = std::iter::repeat_with(popular).find(|other| *other != one);
            let mut ends = [one, other.expect("there are several nodes")];
            ends.sort_by_key(|end| nodes[*end].1.serialize());
            let capacity = Amount::from_sat(10f64.powf(rng.random_range(6.0..8.0)) as u64);
            MadeUpChannel { ends, capacity, rates_ppm: [(); 2].map(|()| rng.random_range(0..500)) }
        };
        let mut drawn = Vec::from_iter((0..channels).map(&mut draw));
        let output = |channel: &MadeUpChannel| {
            let [one, two] = channel.ends.map(|end| nodes[end].1);
            let script_pubkey = make_funding_redeemscript(&one, &two).to_p2wsh();
            TxOut { value: channel.capacity, script_pubkey }
        };
        let mut channels = BTreeMap::new();
        while !drawn.is_empty() {
            let count = drawn.len().min(OUTPUTS_PER_TRANSACTION * TRANSACTIONS_PER_BLOCK);
            let funded = Vec::from_iter(drawn.drain(..count));
            let groups = funded.chunks(OUTPUTS_PER_TRANSACTION);
            let txs = groups.map(|group| faucet::transaction(group.iter().map(output).collect()));
            let (txs, before) = (Vec::from_iter(txs), chain.tip()?);
            chain.mine_with(txs.clone())?;
            let (mined, mut funded) = (chain.blocks_since(Some(before.hash))?, funded.into_iter());
            for (block, height) in mined.blocks.iter().zip(before.height + 1..) {
                let ours = block.txdata.iter().zip(0..).filter(|(tx, _)| txs.contains(tx));
                for (tx, place) in ours {
                    let id = |vout| ShortChannelId::new(Height(height), place, vout).0;
                    channels.extend((0..tx.output.len() as u16).map(id).zip(&mut funded));
                }
            }
        }
        let chain_hash = chain.network()?.chain_hash();
        Ok(Self { nodes, channels, chain_hash, timestamp: UNIX_EPOCH.elapsed()?.as_secs() as u32 })
    }

    /// The sum of its channels' capacities.
    pub fn capacity(&self) -> Amount {
        self.channels.values().map(|channel| channel.capacity).sum()
    }

    /// Has `peer` answer as LND would, with each node's announcement once for each query.
    pub fn answer(&self, swarm: &Swarm, peer: PeerIndex, query: Query) {
        let Query::Channels(ids) = query else {
            let ids = Vec::from_iter(self.channels.keys().copied());
            return ids.chunks(IDS_PER_REPLY).for_each(|part| {
                let reply = ReplyChannelRange {
                    chain_hash: self.chain_hash,
                    first_blocknum: 0,
                    number_of_blocks: u32::MAX,
                    sync_complete: part.last() == ids.last(),
                    short_channel_ids: part.to_vec(),
                };
                swarm.send(peer, raw(reply));
            });
        };
        let mut nodes = std::collections::BTreeSet::new();
        for (&id, channel) in ids.iter().filter_map(|id| self.channels.get_key_value(id)) {
            swarm.send(peer, raw(self.announcement(id, channel)));
            [0, 1].into_iter().for_each(|end| swarm.send(peer, raw(self.update(id, end, 0))));
            nodes.extend(channel.ends);
        }
        nodes.into_iter().for_each(|node| swarm.send(peer, raw(self.profile(node))));
        swarm.send(
            peer,
            raw(ReplyShortChannelIdsEnd { chain_hash: self.chain_hash, full_information: true }),
        );
    }

    /// A new update of some channel.
    pub fn news(&self, rng: &mut impl Rng) -> Result<Message> {
        let id = self.channels.keys().choose(rng).context("there is no channel")?;
        let later_s = UNIX_EPOCH.elapsed()?.as_secs() as u32 - self.timestamp + 1;
        Ok(raw(self.update(*id, rng.random_range(0..2), later_s)))
    }

    fn announcement(&self, id: u64, channel: &MadeUpChannel) -> ChannelAnnouncement {
        let [one, two] = channel.ends.map(|end| NodeId::from_pubkey(&self.nodes[end].1));
        let contents = UnsignedChannelAnnouncement {
            features: ChannelFeatures::empty(),
            chain_hash: self.chain_hash,
            short_channel_id: id,
            node_id_1: one,
            node_id_2: two,
            bitcoin_key_1: one,
            bitcoin_key_2: two,
            excess_data: Vec::new(),
        };
        let [one, two] = channel.ends.map(|end| self.sign(&contents, end));
        ChannelAnnouncement {
            node_signature_1: one,
            node_signature_2: two,
            bitcoin_signature_1: one,
            bitcoin_signature_2: two,
            contents,
        }
    }

    fn update(&self, id: u64, end: usize, later_s: u32) -> ChannelUpdate {
        let channel = &self.channels[&id];
        let contents = UnsignedChannelUpdate {
            chain_hash: self.chain_hash,
            short_channel_id: id,
            timestamp: self.timestamp + later_s,
            message_flags: 1,
            channel_flags: end as u8,
            cltv_expiry_delta: 80,
            htlc_minimum_msat: 1_000,
            htlc_maximum_msat: channel.capacity.to_sat() * 990,
            fee_base_msat: 1_000,
            fee_proportional_millionths: channel.rates_ppm[end],
            excess_data: Vec::new(),
        };
        ChannelUpdate { signature: self.sign(&contents, channel.ends[end]), contents }
    }

    fn profile(&self, node: usize) -> NodeAnnouncement {
        let alias = format!("{:\0<32}", format!("node-{node}"));
        let contents = UnsignedNodeAnnouncement {
            features: NodeFeatures::from_le_bytes(vec![0xa2, 0x52, 0x82, 0x02]),
            // Before anything that a peer of the swarm says of itself.
            timestamp: self.timestamp - 3600,
            node_id: NodeId::from_pubkey(&self.nodes[node].1),
            rgb: [0x33, 0x99, 0xff],
            alias: NodeAlias(alias.as_bytes().try_into().expect("it was padded")),
            addresses: Vec::new(),
            excess_address_data: Vec::new(),
            excess_data: Vec::new(),
        };
        NodeAnnouncement { signature: self.sign(&contents, node), contents }
    }

    fn sign(&self, contents: &impl Writeable, node: usize) -> Signature {
        curve::sign(sha256d::Hash::hash(&contents.encode()).to_byte_array(), &self.nodes[node].0)
    }
}

/// `message`, for a peer to send as it is.
pub fn raw(message: impl Type) -> Message {
    Message::Raw(message.type_id(), message.encode())
}

/// Asks for all gossip from this Unix time on.
pub fn filter(first_timestamp: u32) -> Message {
    raw(GossipTimestampFilter {
        chain_hash: ChainHash::REGTEST,
        first_timestamp,
        timestamp_range: u32::MAX,
    })
}

impl Listener {
    /// One for a peer, and the queries that the peer has.
    pub fn new() -> (Arc<Self>, Receiver<Query>) {
        let (sender, receiver) = channel();
        (Arc::new(Self(sender, 0.into())), receiver)
    }

    /// How many `channel_update`s the peer has been sent.
    pub fn updates(&self) -> usize {
        self.1.load(Relaxed)
    }

    fn pass_on(&self, query: Query) -> Handled<()> {
        _ = self.0.send(query);
        Ok(())
    }
}

type Handled<T> = Result<T, LightningError>;

#[rustfmt::skip]
impl RoutingMessageHandler for Listener {
    fn handle_query_channel_range(&self, _: PublicKey, _: QueryChannelRange) -> Handled<()> {
        self.pass_on(Query::List)
    }

    fn handle_query_short_channel_ids(&self, _: PublicKey, query: QueryShortChannelIds) -> Handled<()> {
        self.pass_on(Query::Channels(query.short_channel_ids))
    }

    fn handle_node_announcement(&self, _: Option<PublicKey>, _: &NodeAnnouncement) -> Handled<bool> { Ok(false) }
    fn handle_channel_announcement(&self, _: Option<PublicKey>, _: &ChannelAnnouncement) -> Handled<bool> { Ok(false) }
    fn handle_channel_update(&self, _: Option<PublicKey>, _: &ChannelUpdate) -> Handled<bool> { self.1.fetch_add(1, Relaxed); Ok(false) }
    fn handle_reply_channel_range(&self, _: PublicKey, _: ReplyChannelRange) -> Handled<()> { Ok(()) }
    fn handle_reply_short_channel_ids_end(&self, _: PublicKey, _: ReplyShortChannelIdsEnd) -> Handled<()> { Ok(()) }
    fn get_next_channel_announcement(&self, _: u64) -> Option<(ChannelAnnouncement, Option<ChannelUpdate>, Option<ChannelUpdate>)> { None }
    fn get_next_node_announcement(&self, _: Option<&NodeId>) -> Option<NodeAnnouncement> { None }
    fn processing_queue_high(&self) -> bool { false }
}

#[rustfmt::skip]
impl BaseMessageHandler for Listener {
    fn get_and_clear_pending_msg_events(&self) -> Vec<MessageSendEvent> { Vec::new() }
    fn peer_connected(&self, _: PublicKey, _: &Init, _: bool) -> Result<(), ()> { Ok(()) }
    fn peer_disconnected(&self, _: PublicKey) {}
    fn provided_node_features(&self) -> NodeFeatures { NodeFeatures::empty() }
    fn provided_init_features(&self, _: PublicKey) -> InitFeatures { InitFeatures::empty() }
}
