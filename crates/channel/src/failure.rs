//! Why a payment failed, and the encrypted message that tells its payer (BOLT 4).

use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::onion::SharedSecret;
use crate::{Height, Msat, Onion};

pub(crate) const BAD_ONION: u16 = 0x8000;
const PERMANENT: u16 = 0x4000;
const NODE: u16 = 0x2000;
const UPDATE: u16 = 0x1000;

/// A failure and its padding add up to this, so that its length says nothing about it.
const PADDED_LENGTH: usize = 256;

/// BOLT 4 has a longer failure cut to this.
pub(crate) const MAX_RELAYED_LENGTH: usize = 32_768;

/// Why an HTLC was not paid.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Failure {
    /// A later node's failure, which only the payer can read.
    Downstream(#[serde(with = "serde_bytes")] Vec<u8>),
    /// An onion could not be read, by us or by the next node.
    Malformed {
        /// A BOLT 4 code with the `BADONION` bit.
        code: u16,
        /// The SHA-256 of that onion.
        onion_hash: [u8; 32],
    },
    /// This node refused the payment.
    Local(FailureCode),
    /// The same, with our signed `channel_update` for the outgoing channel.
    WithUpdate(FailureCode, #[serde(with = "serde_bytes")] Vec<u8>),
}

/// The BOLT 4 failures that this node reports as its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum FailureCode {
    /// The node cannot forward at present.
    TemporaryNodeFailure,
    /// The outgoing channel cannot carry the payment at present.
    TemporaryChannelFailure,
    /// The outgoing channel is closed.
    PermanentChannelFailure,
    /// The node has no such channel.
    UnknownNextPeer,
    /// This outgoing amount is below the channel's minimum.
    AmountBelowMinimum(Msat),
    /// This incoming amount does not cover the fee.
    FeeInsufficient(Msat),
    /// This outgoing expiry is too close to the incoming one.
    IncorrectCltvExpiry(Height),
    /// The expiry is too close to the chain's tip.
    ExpiryTooSoon,
    /// The expiry is too far from the chain's tip.
    ExpiryTooFar,
    /// The outgoing channel is offline or closing.
    ChannelDisabled,
    /// The onion's payload for this node is not valid.
    InvalidOnionPayload,
    /// The payment, of this amount at this height, is for this node and pays no open invoice.
    IncorrectPaymentDetails(Msat, Height),
    /// This expiry is earlier than the payer meant it to be here.
    FinalIncorrectExpiry(Height),
    /// This amount is less than the payer meant to arrive here.
    FinalIncorrectAmount(Msat),
    /// The other parts of the payment did not come in time.
    MppTimeout,
}

impl From<FailureCode> for Failure {
    fn from(code: FailureCode) -> Failure {
        Failure::Local(code)
    }
}

impl FailureCode {
    /// The number that BOLT 4 gives it.
    pub fn number(self) -> u16 {
        match self {
            FailureCode::TemporaryNodeFailure => NODE | 2,
            FailureCode::TemporaryChannelFailure => UPDATE | 7,
            FailureCode::PermanentChannelFailure => PERMANENT | 8,
            FailureCode::UnknownNextPeer => PERMANENT | 10,
            FailureCode::AmountBelowMinimum(_) => UPDATE | 11,
            FailureCode::FeeInsufficient(_) => UPDATE | 12,
            FailureCode::IncorrectCltvExpiry(_) => UPDATE | 13,
            FailureCode::ExpiryTooSoon => UPDATE | 14,
            FailureCode::IncorrectPaymentDetails(..) => PERMANENT | 15,
            FailureCode::ChannelDisabled => UPDATE | 20,
            FailureCode::ExpiryTooFar => 21,
            FailureCode::InvalidOnionPayload => PERMANENT | 22,
            FailureCode::FinalIncorrectExpiry(_) => 18,
            FailureCode::FinalIncorrectAmount(_) => 19,
            FailureCode::MppTimeout => 23,
        }
    }

    /// Whether LND can read it only with a `channel_update`. It blames the whole node for a failure
    /// that it cannot read.
    pub fn needs_update(self) -> bool {
        self.number() & UPDATE != 0 && self != FailureCode::TemporaryChannelFailure
    }

    fn encode(self, update: &[u8]) -> Vec<u8> {
        if self.needs_update() && update.is_empty() {
            return FailureCode::TemporaryChannelFailure.encode(update);
        }
        let mut message = self.number().to_be_bytes().to_vec();
        match self {
            FailureCode::AmountBelowMinimum(amount)
            | FailureCode::FeeInsufficient(amount)
            | FailureCode::FinalIncorrectAmount(amount) => {
                message.extend(amount.0.to_be_bytes());
            }
            FailureCode::IncorrectCltvExpiry(expiry)
            | FailureCode::FinalIncorrectExpiry(expiry) => message.extend(expiry.0.to_be_bytes()),
            FailureCode::IncorrectPaymentDetails(amount, height) => {
                message.extend(amount.0.to_be_bytes());
                message.extend(height.0.to_be_bytes());
            }
            // Eclair reads the flags as an update's, whose first byte must be odd. Others skip them.
            FailureCode::ChannelDisabled => message.extend([1, 0]),
            // A type and an offset that name no field. LND cannot read the failure without them.
            FailureCode::InvalidOnionPayload => message.extend([0, 0, 0]),
            _ => {}
        }
        if self.number() & UPDATE != 0 {
            message.extend((update.len() as u16).to_be_bytes());
            message.extend(update);
        }
        message
    }
}

/// The ways in which an onion can be unreadable.
#[derive(Clone, Copy)]
pub(crate) enum BadOnion {
    Version = 4,
    Hmac = 5,
    Key = 6,
    Blinding = 24,
}

impl BadOnion {
    pub(crate) const fn code(self) -> u16 {
        BAD_ONION | PERMANENT | self as u16
    }
}

impl Failure {
    pub(crate) fn malformed(fault: BadOnion, onion: &Onion) -> Failure {
        Failure::Malformed { code: fault.code(), onion_hash: onion.hash() }
    }

    /// Its code and data, unless only the payer can read them.
    pub(crate) fn message(&self) -> Result<Vec<u8>, &[u8]> {
        match self {
            Failure::Downstream(packet) => Err(packet),
            Failure::Local(code) => Ok(code.encode(&[])),
            Failure::WithUpdate(code, update) => Ok(code.encode(update)),
            Failure::Malformed { code, onion_hash } => {
                Ok([&code.to_be_bytes()[..], onion_hash].concat())
            }
        }
    }

    /// The packet for the HTLC whose onion gave us `secret`, before we encrypt it.
    pub(crate) fn packet(&self, secret: &SharedSecret) -> Vec<u8> {
        self.message().map_or_else(<[u8]>::to_vec, |message| authenticate(&message, secret))
    }
}

fn authenticate(message: &[u8], secret: &SharedSecret) -> Vec<u8> {
    let padding = PADDED_LENGTH - message.len();
    let mut body = (message.len() as u16).to_be_bytes().to_vec();
    body.extend(message);
    body.extend((padding as u16).to_be_bytes());
    body.resize(body.len() + padding, 0);
    [hmac::sign(&secret.mac_key(b"um"), &body).as_ref(), &body].concat()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_invalid_payload_is_reported_with_a_type_and_an_offset() {
        assert_eq!(FailureCode::InvalidOnionPayload.encode(&[]), [0x40, 22, 0, 0, 0]);
    }

    #[test]
    fn a_disabled_channel_is_reported_with_the_flag_that_eclair_needs() {
        assert_eq!(FailureCode::ChannelDisabled.encode(&[7]), [0x10, 20, 1, 0, 0, 1, 7]);
    }

    #[test]
    fn only_a_temporary_channel_failure_goes_out_with_an_empty_update() {
        use FailureCode::*;
        let (amount, expiry) = (Msat(1), Height(1));
        for code in [
            AmountBelowMinimum(amount),
            FeeInsufficient(amount),
            IncorrectCltvExpiry(expiry),
            ExpiryTooSoon,
            ChannelDisabled,
        ] {
            assert_eq!(code.encode(&[]), [0x10, 7, 0, 0]);
            let whole = code.encode(&[1, 2, 3]);
            assert!(whole.starts_with(&code.number().to_be_bytes()));
            assert!(whole.ends_with(&[0, 3, 1, 2, 3]));
        }
    }
}
