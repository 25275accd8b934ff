//! The BOLT 1 messages that stay inside the transport: `init`, `ping` and `pong`.

use bitcoin::constants::ChainHash;
use lightning::ln::msgs::{DecodeError, Init, Ping, Pong};
use lightning::types::features::InitFeatures;
use lightning::util::ser::{LengthLimitedRead, LengthReadable, Readable, WithoutLength, Writeable};

use crate::connection::Ended;

const INIT: u16 = 16;
const PING: u16 = 18;
const PONG: u16 = 19;

/// A `ping` that asks for this many bytes or more wants no answer.
const NO_PONG: u16 = 65_532;
/// A little more than an `update_add_htlc`: one full packet and a small one.
const LARGE_BYTES: u16 = 1_500;

/// BOLT 9's features that need another, each with that one, by their even bits.
const DEPENDENCIES: [(usize, usize); 5] = [(16, 14), (40, 44), (50, 46), (60, 26), (66, 38)];

/// Quiescence and splicing, by their even bits. Nearly every peer has one and few are about to use it,
/// while a payer may fail its own payments when its connection ends.
const CAN_WAIT: [usize; 2] = [34, 62];

/// What to do with a message that follows `init`.
#[derive(Debug, PartialEq, Eq)]
pub enum Disposal {
    Deliver,
    Answer(Vec<u8>),
    Ignore,
}

/// A peer's `init` without its `remote_addr`, which LDK refuses if the address is of a new type.
struct PeerInit {
    features: InitFeatures,
    networks: Option<Vec<ChainHash>>,
}

impl LengthReadable for PeerInit {
    fn read_from_fixed_length_buffer<R: LengthLimitedRead>(r: &mut R) -> Result<Self, DecodeError> {
        let features = InitFeatures::read(r)? | InitFeatures::read(r)?;
        let mut networks: Option<WithoutLength<Vec<ChainHash>>> = None;
        #[expect(clippy::drop_non_drop, reason = "it is inside the macro")]
        {
            lightning::decode_tlv_stream!(r, { (1, networks, option) });
        }
        Ok(PeerInit { features, networks: networks.map(|chains| chains.0) })
    }
}

/// The features that this node offers, and the `init` that says so.
pub struct Offer {
    features: InitFeatures,
    chain_hash: ChainHash,
    pub init: Vec<u8>,
}

impl Offer {
    pub fn new(features: InitFeatures, chain_hash: ChainHash) -> Self {
        let networks = Some(vec![chain_hash]);
        let init = Init { features: features.clone(), networks, remote_network_address: None };
        Self { features, chain_hash, init: (INIT, init).encode() }
    }

    pub fn add(&mut self, features: InitFeatures) {
        *self = Self::new(self.features.clone() | features, self.chain_hash);
    }

    /// Whether it has a feature that an earlier `init` of ours lacked, that the peer has too, and that
    /// is worth a new connection.
    pub fn has_news(&self, init: &[u8], of_peer: &InitFeatures) -> bool {
        let earlier = features_of(init).unwrap_or_else(InitFeatures::empty);
        let is_news = |bit| has(&self.features, bit) && !has(&earlier, bit) && has(of_peer, bit);
        let all = (0..8 * self.features.le_flags().len()).step_by(2);
        all.filter(|bit| !CAN_WAIT.contains(bit)).any(is_news)
    }

    /// Whether it has all that an earlier `init` of ours promised.
    pub fn honours(&self, init: &[u8]) -> bool {
        split(init).and_then(|(_, body)| parse(body)).is_ok_and(|earlier: PeerInit| {
            earlier.networks == Some(vec![self.chain_hash])
                && (earlier.features | self.features.clone()) == self.features
        })
    }
}

/// The features in an `init` of ours.
pub fn features_of(init: &[u8]) -> Option<InitFeatures> {
    split(init).and_then(|(_, body)| parse(body)).ok().map(|init: PeerInit| init.features)
}

/// Whether the feature whose even bit this is, is required or optional.
fn has(features: &InitFeatures, bit: usize) -> bool {
    features.le_flags().get(bit / 8).is_some_and(|byte| byte >> (bit % 8) & 0b11 != 0)
}

pub fn ping() -> Vec<u8> {
    (PING, Ping { ponglen: 0, byteslen: 0 }).encode()
}

/// A `ping` that is as large as an HTLC, and asks for such a `pong`.
pub fn large_ping() -> Vec<u8> {
    (PING, Ping { ponglen: LARGE_BYTES, byteslen: LARGE_BYTES }).encode()
}

/// Checks a peer's first message, and returns its features. It need not name those that this node
/// requires: BOLT 9 takes them for granted, and a message that lacks their fields is refused.
pub fn accept_init(message: &[u8], offer: &Offer) -> Result<InitFeatures, Ended> {
    let (INIT, body) = split(message)? else {
        return Err(Ended::Violation("its first message was not init"));
    };
    let init: PeerInit = parse(body)?;
    if init.features.requires_unknown_bits_from(&offer.features) {
        return Err(Ended::Violation("it requires a feature that this node lacks"));
    }
    let offers = |bit| has(&init.features, bit);
    if DEPENDENCIES.iter().any(|&(feature, needed)| offers(feature) && !offers(needed)) {
        return Err(Ended::Violation("it offers a feature without one that it depends on"));
    }
    if init.networks.is_some_and(|chains| !chains.contains(&offer.chain_hash)) {
        return Err(Ended::Violation("it is on another chain"));
    }
    Ok(init.features)
}

pub fn dispose(message: &[u8]) -> Result<Disposal, Ended> {
    Ok(match split(message)? {
        (INIT, _) => return Err(Ended::Violation("it sent init twice")),
        (PING, body) => match parse::<Ping>(body)?.ponglen {
            NO_PONG.. => Disposal::Ignore,
            byteslen => Disposal::Answer((PONG, Pong { byteslen }).encode()),
        },
        // No ping from here asks for one byte, so it answers a ping of the endpoint's owner.
        (PONG, [0, 1, _]) => Disposal::Deliver,
        (PONG, _) => Disposal::Ignore,
        _ => Disposal::Deliver,
    })
}

fn split(message: &[u8]) -> Result<(u16, &[u8]), Ended> {
    let (kind, body) =
        message.split_first_chunk().ok_or(Ended::Violation("it sent a message with no type"))?;
    Ok((u16::from_be_bytes(*kind), body))
}

fn parse<T: LengthReadable>(mut body: &[u8]) -> Result<T, Ended> {
    T::read_from_fixed_length_buffer(&mut body)
        .map_err(|_| Ended::Violation("it sent a malformed init or ping"))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_pong_that_the_transport_cannot_have_asked_for_is_delivered() {
        let is_delivered = |byteslen| {
            matches!(dispose(&(PONG, Pong { byteslen }).encode()), Ok(Disposal::Deliver))
        };
        assert_eq!([0, 1, LARGE_BYTES].map(is_delivered), [false, true, false]);
    }
}
