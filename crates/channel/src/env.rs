//! What a channel needs to know about the node and the chain in order to decide.

use bitcoin::constants::ChainHash;
use bitcoin::{Amount, Script};

use crate::{Feerate, Height, Keys, Msat};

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
    /// Where a cooperative close pays us: a segwit script of the node's wallet.
    pub close_script: &'a Script,
}

impl Env<'_> {
    /// The rate for commitments that we fund. Eclair closes a channel whose funder asks for more
    /// than 100 sat/vB, and an anchor can pay the rest.
    pub(crate) fn commitment_feerate(&self) -> Feerate {
        self.feerate.clamp(Feerate::FLOOR, Feerate(25_000))
    }
}

/// The terms that the node asks for and the worst that it accepts.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Limits {
    /// Outputs below this are left out of our commitments.
    pub dust_limit: Amount,
    /// The highest dust limit accepted from a peer.
    pub max_peer_dust_limit: Amount,
    /// The most that pending HTLCs too small to claim on chain may add up to, on one commitment.
    pub max_dust_exposure: Msat,
    /// The most HTLCs that a peer may have pending towards us, up to 483.
    pub max_accepted_htlcs: u16,
    /// The smallest HTLC accepted.
    pub htlc_minimum: Msat,
    /// Blocks for which the peer's own commitment locks its coins: our time to punish it.
    pub to_self_delay: u16,
    /// The longest such lock accepted on our own coins.
    pub max_to_self_delay: u16,
    /// Confirmations before a channel is used.
    pub minimum_depth: u32,
    /// The smallest channel accepted.
    pub min_capacity: Amount,
    /// The share of the capacity that the peer must keep on its side, in millionths.
    pub reserve_ppm: u32,
}

impl Default for Limits {
    fn default() -> Limits {
        Limits {
            dust_limit: Amount::from_sat(546),
            max_peer_dust_limit: Amount::from_sat(5_000),
            max_dust_exposure: Amount::from_sat(500_000).into(),
            max_accepted_htlcs: 483,
            htlc_minimum: Msat(1),
            to_self_delay: 144,
            max_to_self_delay: 2016,
            minimum_depth: 3,
            min_capacity: Amount::from_sat(10_000),
            reserve_ppm: 10_000,
        }
    }
}
