//! The terms on which a node forwards over one channel.

use lightning::ln::msgs::UnsignedChannelUpdate;
use picket_channel::Msat;
use picket_gossip::{Update, inbound_fee};
use serde::{Deserialize, Serialize};

const MILLION: i128 = 1_000_000;

/// One direction of a channel.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Policy {
    /// When it was announced, in Unix seconds.
    pub timestamp: u32,
    /// Whether payers should avoid it.
    pub disabled: bool,
    /// Blocks by which the incoming HTLC must outlast the outgoing one.
    pub expiry_delta: u16,
    /// The smallest forward.
    pub min_htlc: Msat,
    /// The largest.
    pub max_htlc: Msat,
    /// Charged on every forward.
    pub base_msat: u32,
    /// Charged in millionths of the amount.
    pub rate_ppm: u32,
    /// LND's base fee and rate for what comes *in* over the channel. Negative for a discount.
    pub inbound: (i32, i32),
}

impl Policy {
    pub(crate) fn of(contents: &UnsignedChannelUpdate) -> Self {
        let update = Update::from(contents);
        Self {
            timestamp: update.timestamp,
            disabled: update.disabled,
            expiry_delta: update.expiry_delta,
            min_htlc: update.htlc_minimum,
            max_htlc: update.htlc_maximum,
            base_msat: update.base_msat,
            rate_ppm: update.rate_ppm,
            inbound: inbound_fee(contents),
        }
    }

    pub(crate) fn carries(&self, amount: Msat) -> bool {
        !self.disabled && (self.min_htlc..=self.max_htlc).contains(&amount)
    }

    pub(crate) fn fee(&self, amount: Msat) -> Msat {
        clamp(price(amount, self.base_msat.into(), self.rate_ppm.into()))
    }
}

/// What a node must be sent to pass on `amount` for `fee`, given its `inbound` fee. A discount
/// never makes the whole fee negative.
pub(crate) fn with_fees(amount: Msat, fee: Msat, (base_msat, rate_ppm): (i32, i32)) -> Msat {
    let subtotal = clamp(i128::from(amount.0) + i128::from(fee.0));
    let inbound = price(subtotal, base_msat.into(), rate_ppm.into());
    clamp(i128::from(subtotal.0) + inbound).max(amount)
}

fn price(amount: Msat, base_msat: i128, rate_ppm: i128) -> i128 {
    base_msat + i128::from(amount.0) * rate_ppm / MILLION
}

fn clamp(msat: i128) -> Msat {
    Msat(msat.clamp(0, u64::MAX.into()) as u64)
}
