//! Committed state, copied out of the workers so that answering never holds up a payment.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::net::SocketAddr;
use std::sync::Arc;

use bitcoin::{BlockHash, OutPoint, Txid};
pub use picket_channel::commitment::Htlc;
use picket_channel::{
    Balances, ChannelKey, CloseOrder, Counters, Funding, Height, Msat, NodeId, PeerAddress,
    ShortChannelId, Side, Terms,
};
pub use picket_router::{Bounds, Policy as Fees, PolicyChange, SigningOpening, Uptime};

pub use crate::splicing::{Splices, Version};

/// The node's channels and peers. Each channel is consistent in itself, but two channels may have
/// been read a few commits apart.
#[derive(Clone)]
pub struct Snapshot {
    /// This node.
    pub node_id: NodeId,
    /// The chain as the node last saw it.
    pub tip: Tip,
    /// Every channel that the chain has not settled yet.
    pub channels: Vec<Channel>,
    /// Openings by PSBT that need only their peers' signatures. One that had it meanwhile is in both lists.
    pub unsigned: Vec<SigningOpening>,
    /// Every node that has a channel or is connected.
    pub peers: BTreeMap<NodeId, Peer>,
    /// Whether a takeover, or another outage of the node's own, may be why peers are away.
    pub is_reconnecting: bool,
}

/// The best block.
#[derive(Clone, Copy)]
pub struct Tip {
    /// Its height.
    pub height: Height,
    /// Its hash.
    pub hash: BlockHash,
    /// Its header's time.
    pub unix_s: u32,
    /// Whether the node trusts it to be recent.
    pub healthy: bool,
}

/// One channel.
#[derive(Clone)]
pub struct Channel {
    /// The node's own name for it.
    pub key: ChannelKey,
    /// The other end.
    pub peer: NodeId,
    /// What was agreed when it opened, with the reserves of the funding in force.
    pub terms: Arc<Terms>,
    /// The funding that is in force.
    pub funding: Funding,
    /// Its splices, if it has had any.
    pub splices: Option<Box<Splices>>,
    /// Its place in the chain, once it is deep enough.
    pub scid: Option<ShortChannelId>,
    /// The made-up id that also routes to it.
    pub alias: ShortChannelId,
    /// The one by which the peer forwards over it to us.
    pub peer_alias: Option<ShortChannelId>,
    /// Where it is in its life.
    pub stage: Stage,
    /// It was ours to fund, and the wallet has given that up. It holds no money, so it is not listed
    /// unless its funding turns up in a block.
    pub is_given_up: bool,
    /// We closed it by force.
    pub is_forced: bool,
    /// It was force-closed from a state that may be old, so the node does not broadcast that.
    pub is_close_withheld: bool,
    /// The network has been told of it.
    pub is_announced: bool,
    /// It moved in from LND, so its terms have the balance with which it came in place of a push.
    pub is_imported: bool,
    /// The only address that a close by agreement can pay us, if it was bound to one.
    pub close_address: Option<String>,
    /// What the operator wrote of it at its opening.
    pub memo: String,
    /// The closing transaction that both sides have signed.
    pub agreed_close: Option<Txid>,
    /// For how long its peer has been there.
    pub uptime: Uptime,
    /// How our commitment divides the capacity.
    pub balances: Balances,
    /// Running totals.
    pub counters: Counters,
    /// How many commitments of ours have been revoked.
    pub updates: u64,
    /// Payments in flight.
    pub htlcs: Vec<Htlc>,
    /// Our terms for forwarding out over it.
    pub policy: Policy,
    /// The peer's, if it has announced them.
    pub peer_policy: Option<Policy>,
    /// What the operator lets it forward.
    pub bounds: Bounds,
}

/// Where a channel is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stage {
    /// Waiting for its funding to confirm.
    Opening,
    /// Able to forward now.
    Active,
    /// Open, with its peer away.
    Inactive,
    /// Our state may be old, and the peer has not agreed to it.
    InDoubt,
    /// Winding down for a cooperative close.
    ShuttingDown,
    /// Closed, and waiting for the chain.
    Closed,
}

/// One direction of a channel, as gossip describes it.
#[derive(Clone, Copy)]
pub struct Policy {
    /// Its price.
    pub fees: Fees,
    /// The smallest forward.
    pub min_htlc: Msat,
    /// The largest.
    pub max_htlc: Msat,
    /// Whether payers are told to avoid it.
    pub disabled: bool,
    /// LND's base fee and rate for what comes in.
    pub inbound: (i32, i32),
    /// When it was last announced.
    pub updated_unix_s: u32,
}

/// How far one channel has come in its opening or its close.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Progress {
    /// Where it is in its life.
    pub stage: Stage,
    /// How many payments are in flight.
    pub htlcs: usize,
    /// The closing transaction that the node broadcasts.
    pub closing: Option<Txid>,
    /// The one that is in a block.
    pub confirmed: Option<Txid>,
}

/// How a channel is to be closed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Closing {
    /// With our commitment.
    ByForce,
    /// With the peer.
    ByAgreement(CloseOrder),
}

/// What holds after a [`PolicyChange`].
pub struct PolicyInForce {
    /// The channel.
    pub funding: OutPoint,
    /// As in [`Channel`].
    pub policy: Policy,
    /// As in [`Channel`].
    pub bounds: Bounds,
}

/// Another node.
#[derive(Clone, Default)]
pub struct Peer {
    /// The name that it gave itself. Untrusted text.
    pub alias: String,
    /// Where it says it can be dialled.
    pub addresses: Vec<PeerAddress>,
    /// When it said so.
    pub announced_unix_s: u32,
    /// Its address and whether it dialled, while it is connected.
    pub connection: Option<(SocketAddr, bool)>,
    /// The feature bits of its `init`, while it is connected, with the lowest byte first.
    pub features: Vec<u8>,
    /// Whether it has stayed away for longer than a reconnection takes.
    pub is_absent: bool,
}

/// A snapshot, with the look-ups that thousands of calls share.
#[derive(Clone)]
pub(crate) struct View {
    pub snapshot: Snapshot,
    by_scid: HashMap<ShortChannelId, usize>,
    by_funding: HashMap<OutPoint, usize>,
    by_peer: HashMap<NodeId, Vec<usize>>,
}

impl Channel {
    /// Whether it is past its opening and not yet closed.
    pub(crate) fn is_open(&self) -> bool {
        !matches!(self.stage, Stage::Opening | Stage::Closed)
    }

    /// A side's balance, less what it pays for the commitment if it is the funder.
    pub(crate) fn spendable(&self, side: Side) -> Msat {
        let Balances { local, remote, funder_cost, .. } = self.balances;
        let balance = if side == Side::Local { local } else { remote };
        let cost_sat = if side == self.terms.funder { funder_cost.to_sat() } else { 0 };
        Msat(balance.0.saturating_sub(cost_sat * 1000))
    }

    /// The fundings that splices have replaced, oldest first.
    pub(crate) fn replaced(&self) -> &[picket_channel::Replaced] {
        self.splices.as_ref().map_or(&[], |it| &it.replaced)
    }

    /// Their short ids.
    pub(crate) fn replaced_ids(&self) -> impl Iterator<Item = u64> {
        self.replaced().iter().map(|it| it.scid.0)
    }

    pub(crate) fn id(&self) -> u64 {
        self.terms.usable_id(self.scid, self.alias).map_or(0, |scid| scid.0)
    }
}

impl View {
    pub fn new(mut snapshot: Snapshot) -> Self {
        // Anyone can name a real channel's output in an opening that will never confirm.
        let is_real = |it: &Channel| it.id() != 0 || it.terms.funder == Side::Local;
        let real = snapshot.channels.iter().filter(|it| is_real(it)).map(|it| it.funding.outpoint);
        let real: HashSet<_> = real.collect();
        snapshot.channels.retain(|it| is_real(it) || !real.contains(&it.funding.outpoint));
        snapshot.channels.sort_by_cached_key(|channel| (channel.id(), channel.funding.outpoint));
        let (mut by_scid, mut by_funding) = (HashMap::new(), HashMap::new());
        let mut by_peer = HashMap::<_, Vec<_>>::new();
        for (index, channel) in snapshot.channels.iter().enumerate() {
            by_scid.extend(channel.scid.into_iter().chain([channel.alias]).map(|id| (id, index)));
            // So can a peer that is trusted with a zero-conf channel.
            if channel.scid.is_some() || !by_funding.contains_key(&channel.funding.outpoint) {
                by_funding.insert(channel.funding.outpoint, index);
            }
            by_peer.entry(channel.peer).or_default().push(index);
            for old in channel.replaced() {
                by_scid.entry(old.scid).or_insert(index);
                by_funding.insert(old.funding.outpoint, index);
            }
        }
        Self { snapshot, by_scid, by_funding, by_peer }
    }

    pub fn amend(&mut self, PolicyInForce { funding, policy, bounds }: PolicyInForce) {
        if let Some(&index) = self.by_funding.get(&funding) {
            let channel = &mut self.snapshot.channels[index];
            (channel.policy, channel.bounds) = (policy, bounds);
        }
    }

    pub fn open_channels(&self) -> impl Iterator<Item = &Channel> {
        self.snapshot.channels.iter().filter(|channel| channel.is_open())
    }

    /// Those that are opening or have closed.
    pub fn pending_channels(&self) -> impl Iterator<Item = &Channel> {
        self.snapshot.channels.iter().filter(|channel| !channel.is_open() && !channel.is_given_up)
    }

    pub fn opening_channels(&self) -> impl Iterator<Item = &Channel> {
        self.pending_channels().filter(|channel| channel.stage == Stage::Opening)
    }

    pub fn with_scid(&self, scid: u64) -> Option<&Channel> {
        self.by_scid.get(&ShortChannelId(scid)).map(|&index| &self.snapshot.channels[index])
    }

    pub fn with_funding(&self, funding: OutPoint) -> Option<&Channel> {
        self.by_funding.get(&funding).map(|&index| &self.snapshot.channels[index])
    }

    pub fn with_peer(&self, peer: &NodeId) -> impl Iterator<Item = &Channel> {
        self.by_peer.get(peer).into_iter().flatten().map(|&index| &self.snapshot.channels[index])
    }

    pub fn alias_of(&self, peer: &NodeId) -> String {
        self.snapshot.peers.get(peer).map(|known| known.alias.clone()).unwrap_or_default()
    }
}
