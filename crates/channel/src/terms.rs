//! What the two sides agreed when they opened a channel. None of it ever changes.

use bitcoin::hashes::{Hash, sha256};
use bitcoin::{Amount, ScriptBuf, Transaction};
use serde::{Deserialize, Serialize};

use crate::{ChannelId, CommitmentNumber, Limits, Msat, Point, ShortChannelId};

/// One of a channel's two ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Side {
    /// This node.
    Local,
    /// The peer.
    Remote,
}

impl Side {
    /// The opposite end.
    pub const fn other(self) -> Side {
        match self {
            Side::Local => Side::Remote,
            Side::Remote => Side::Local,
        }
    }
}

/// One side's public keys, but for that in each [`Funding`](crate::Funding).
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Basepoints {
    /// Base of the key with which this side punishes the other.
    pub revocation: Point,
    /// This side's output on the other's commitments.
    pub payment: Point,
    /// Base of the key of this side's output on its own commitments.
    pub delayed_payment: Point,
    /// Base of this side's key in HTLC outputs.
    pub htlc: Point,
}

/// One side's keys, and the limits that apply to it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Party {
    /// Its keys.
    pub keys: Basepoints,
    /// Outputs below this are left out of its commitments.
    pub dust_limit: Amount,
    /// The balance that it must keep. The other side chose it.
    pub reserve: Amount,
    /// Blocks for which its own commitment locks its coins. The other side chose it.
    pub delay: u16,
    /// The smallest HTLC that it accepts.
    pub htlc_minimum: Msat,
    /// The most pending HTLCs that it accepts.
    pub max_accepted_htlcs: u16,
    /// The most that those may add up to.
    pub max_in_flight: Msat,
    /// The only script that its `shutdown` may name, if it promised one.
    pub upfront_script: Option<ScriptBuf>,
}

/// A channel's fixed parameters. They are [stored](crate::stored::Terms) with a funding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Terms {
    /// Its name on the wire, which its first funding gave it.
    pub id: ChannelId,
    /// The value of that funding.
    pub first_capacity: Amount,
    /// Who opened the channel, and so pays for commitments and the close.
    pub funder: Side,
    /// What the funder gave the other side at the start.
    pub pushed: Msat,
    /// Whether the channel is to be announced.
    pub public: bool,
    /// Whether it may be addressed by its alias only (`option_scid_alias`).
    pub alias_only: bool,
    /// Confirmations before it is used. Zero takes format level 2.
    pub minimum_depth: u32,
    /// This node.
    pub local: Party,
    /// The peer.
    pub remote: Party,
}

impl Terms {
    /// Whether the channel is used on trust, before its funding confirms.
    pub fn is_zero_conf(&self) -> bool {
        self.minimum_depth == 0
    }

    /// Confirmations after which the funding output is taken to stay where it is.
    pub fn confirmations(&self) -> u32 {
        match self.is_zero_conf() {
            true => Limits::default().confirmations_for(self.first_capacity),
            false => self.minimum_depth,
        }
    }

    /// See [`Channel::usable_id`](crate::Channel::usable_id).
    pub fn usable_id(
        &self,
        scid: Option<ShortChannelId>,
        alias: ShortChannelId,
    ) -> Option<ShortChannelId> {
        scid.or(self.is_zero_conf().then_some(alias))
    }

    /// What a commitment of the peer's pays to either side, given its balances and HTLC outputs.
    pub fn remote_payout(
        &self,
        balances: [Amount; 2],
        htlcs: impl Iterator<Item = Amount>,
    ) -> Amount {
        let outputs = balances.into_iter().filter(|paid| *paid >= self.remote.dust_limit);
        let sat = outputs.chain(htlcs).map(Amount::to_sat).fold(0, u64::saturating_add);
        Amount::from_sat(sat).min(Amount::MAX_MONEY)
    }

    /// The higher of the two sides' dust limits.
    pub fn dust_limit(&self) -> Amount {
        self.local.dust_limit.max(self.remote.dust_limit)
    }

    /// The keys and limits of `side`.
    pub fn party(&self, side: Side) -> &Party {
        match side {
            Side::Local => &self.local,
            Side::Remote => &self.remote,
        }
    }

    /// The number hidden in `spend` of the funding output, or `None` for a cooperative close.
    pub fn commitment_number(&self, spend: &Transaction) -> Option<CommitmentNumber> {
        let (high, low) = (spend.input.first()?.sequence.0, spend.lock_time.to_consensus_u32());
        let obscured = u64::from(high & 0xff_ffff) << 24 | u64::from(low & 0xff_ffff);
        crate::commitment::is_commitment(spend)
            .then(|| CommitmentNumber(obscured ^ self.obscuring_factor()))
    }

    pub(crate) fn obscuring_factor(&self) -> u64 {
        let key = |side| self.party(side).keys.payment.0;
        let hash = sha256::Hash::hash(&[key(self.funder), key(self.funder.other())].concat());
        hash[26..].iter().fold(0, |factor, &byte| factor << 8 | u64::from(byte))
    }
}
