//! What a channel needs to know about the node and the chain in order to decide.

use bitcoin::constants::ChainHash;
use bitcoin::{Amount, OutPoint, Script, SignedAmount};
use picket_format::Level;

use crate::{Channel, Feerate, Height, Keys, Limits, Msat, NodeId, Point, ShortChannelId, Unfit};

/// The surroundings of one decision. None of it is needed to apply an event.
#[derive(Clone, Copy)]
pub struct Env<'a> {
    /// The node's keys.
    pub keys: &'a Keys,
    /// The node's terms for its channels.
    pub limits: &'a Limits,
    /// The chain that the node is on.
    pub chain_hash: ChainHash,
    /// The chain's tip.
    pub height: Height,
    /// The estimate, which cooperative closes and the commitments that we fund follow.
    pub feerate: Feerate,
    /// The least that the mempool takes.
    pub least_feerate: Feerate,
    /// The highest [wanted rate](Env::wanted_feerate) of late. No commitment is lowered past it.
    pub peak_feerate: Feerate,
    /// The pending HTLCs of a peer's beyond which the node has no room to keep another's onion.
    pub max_onions: usize,
    /// Whether the rest of the node lets this channel go on with a splice.
    pub consent: &'a dyn Fn(&Channel, Matter) -> Result<(), Unfit>,
    /// Where a cooperative close pays us: a segwit script of the node's wallet.
    pub close_script: &'a Script,
    /// Whether the spending policy lets our money go to a script, at this moment.
    pub may_pay: &'a dyn Fn(&Script) -> bool,
    /// What may be logged.
    pub level: Level,
    /// The time, on which only the hold times that payers are told depend.
    pub unix_ms: u64,
    /// One of the node's channels with a peer, for a blinded path that names only that.
    pub channel_with: &'a dyn Fn(NodeId) -> Option<ShortChannelId>,
}

/// A part of a splice that needs the node's [consent](Env::consent).
#[derive(Clone, Copy, Debug)]
pub enum Matter {
    /// What both sides have asked for.
    Outline(Outline),
    /// An input that the peer adds.
    Coin(OutPoint),
}

/// What a splice would make of its channel.
#[derive(Clone, Copy, Debug)]
pub struct Outline {
    /// The new funding's value.
    pub capacity: Amount,
    /// The peer's key in it.
    pub remote_key: Point,
    /// What our balance gains.
    pub local_change: SignedAmount,
    /// What the peer's does.
    pub remote_change: SignedAmount,
    /// [What the peer would lose](Channel::remote_stake) to a penalty there.
    pub remote_stake: Msat,
}
