//! This node's hop of a blinded path (BOLT 4): what the payee asks of it, hidden from the payer.

use bitcoin::secp256k1::{PublicKey, SecretKey};
use ring::aead;
use serde::{Deserialize, Serialize};

use crate::accountable::ACCEPTED_IN_PATH;
use crate::failure::BadOnion;
use crate::onion::SharedSecret;
use crate::tlv::{self, read_fields, read_truncated};
use crate::{Failure, Height, Msat, NodeId, Onion, Point, ShortChannelId, curve};

const MILLION: u128 = 1_000_000;

/// What an incoming HTLC in a blinded path has beside its [`Route`](crate::Route). It is stored.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Blinding {
    /// Whether the path begins here, so that the payer knows this node.
    pub is_introduction: bool,
    /// Whether the payee named the next node, so that any channel with it is as good as another.
    pub names_node: bool,
    /// The next node's path key, unless the HTLC was refused at once.
    pub next_key: Option<Point>,
    onion_hash: [u8; 32],
}

impl Blinding {
    pub(crate) fn new(is_introduction: bool, onion: &Onion) -> Self {
        Self { is_introduction, names_node: false, next_key: None, onion_hash: onion.hash() }
    }

    /// The one failure that such an HTLC can have, whatever went wrong and wherever.
    pub(crate) fn failure(&self) -> Failure {
        Failure::Malformed { code: BadOnion::Blinding.code(), onion_hash: self.onion_hash }
    }
}

/// A path key, and the secret that it shares between the payee and this node.
pub(crate) struct PathKey(PublicKey, SharedSecret);

impl PathKey {
    pub fn new(key: PublicKey, node_secret: &SecretKey) -> Self {
        Self(key, SharedSecret(curve::shared_secret(&key, node_secret)))
    }

    /// The secret key by which the payer of a later hop knows this node.
    pub fn blind(&self, node_secret: &SecretKey) -> SecretKey {
        let factor = curve::secret(self.1.derive(b"blinded_node_id"));
        node_secret.mul_tweak(&factor.into()).expect("neither factor is zero")
    }

    /// Decrypts what the payee wrote for this node.
    pub fn open(&self, encrypted: &[u8]) -> Option<Vec<u8>> {
        let key = aead::UnboundKey::new(&aead::CHACHA20_POLY1305, &self.1.derive(b"rho")).ok()?;
        let (nonce, mut bytes) = (aead::Nonce::assume_unique_for_key([0; 12]), encrypted.to_vec());
        let plain =
            aead::LessSafeKey::new(key).open_in_place(nonce, aead::Aad::empty(), &mut bytes);
        Some(plain.ok()?.to_vec())
    }

    /// The same as a forward, with the next node's path key.
    pub fn relay(&self, encrypted: &[u8]) -> Option<(Relay, Point)> {
        let relay = Relay::read(&self.open(encrypted)?)?;
        let next_key = relay.next_key.or_else(|| self.next())?;
        Some((relay, next_key.into()))
    }

    pub fn next(&self) -> Option<PublicKey> {
        self.1.next_key(&self.0)
    }
}

/// How a blinded path names the next hop.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Next {
    /// By a channel's short id or alias.
    Channel(ShortChannelId),
    /// By its node.
    Node(NodeId),
}

/// What a hop keeps, or all the hops of a path.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Toll {
    /// Of every payment.
    pub base_msat: u32,
    /// In millionths of what goes on.
    pub rate_ppm: u32,
    /// Of the blocks until its expiry.
    pub expiry_delta: u16,
}

/// What a payee asks of this node.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Relay {
    pub next: Next,
    pub toll: Toll,
    pub accepts_accountable: bool,
    /// Takes the place of the next path key, where two paths are joined.
    next_key: Option<PublicKey>,
    latest: Height,
    least: Msat,
}

impl Relay {
    /// `None` if the payee's `data` is not valid.
    pub fn read(data: &[u8]) -> Option<Self> {
        let (mut next, mut next_key, mut toll) = (None, None, None);
        let (mut latest, mut least) = (Height(u32::MAX), Msat::ZERO);
        read_fields(data, |tag, value| {
            match tag {
                2 => next = Some(Next::Channel(ShortChannelId::read(value)?)),
                4 if next.is_none() => next = Some(Next::Node(read_key(value)?.into())),
                8 => next_key = Some(read_key(value)?),
                10 => {
                    let (delta, rest) = value.split_first_chunk()?;
                    let (rate, base) = rest.split_first_chunk()?;
                    toll = Some(Toll {
                        base_msat: read_truncated(base)?,
                        rate_ppm: u32::from_be_bytes(*rate),
                        expiry_delta: u16::from_be_bytes(*delta),
                    });
                }
                12 => {
                    let (expiry, amount) = value.split_first_chunk()?;
                    (latest.0, least.0) = (u32::from_be_bytes(*expiry), read_truncated(amount)?);
                }
                // No feature of a path has been defined, and even an odd one must be refused.
                14 if value.iter().all(|bits| *bits == 0) => {}
                _ if tag % 2 == 0 => return None,
                _ => {}
            }
            Some(())
        })?;
        let accepts_accountable = tlv::has(data, ACCEPTED_IN_PATH);
        Some(Self { next: next?, toll: toll?, accepts_accountable, next_key, latest, least })
    }

    /// What goes on of an HTLC, if the payee allows that.
    pub fn forward(&self, amount: Msat, expiry: Height) -> Option<(Msat, Height)> {
        let Toll { base_msat, rate_ppm, expiry_delta } = self.toll;
        let left = (
            less_fee(amount, base_msat, rate_ppm)?,
            Height(expiry.0.checked_sub(expiry_delta.into())?),
        );
        (expiry <= self.latest && amount >= self.least).then_some(left)
    }
}

/// A compressed point. The next peer would hang up on a path key that is none.
pub(crate) fn read_key(bytes: &[u8]) -> Option<PublicKey> {
    Point(bytes.try_into().ok()?).parse()
}

/// The most that `amount` pays the fee for. BOLT 4's formula now and then gives 1 msat more, which
/// the same terms would then refuse.
fn less_fee(amount: Msat, base_msat: u32, rate_ppm: u32) -> Option<Msat> {
    let left = u128::from(amount.0.checked_sub(base_msat.into())?);
    Some(Msat((((left + 1) * MILLION - 1) / (MILLION + u128::from(rate_ppm))) as u64))
}

#[cfg(test)]
mod tests {
    use super::*;

    const CHANNEL: &str = "02080000000000000001";
    const KEY: &str = "031b84c5567b126440995d3ed5aaba0565d71e1834604819ff9c17f5e9d5dd078f";
    /// 40 blocks, 1,000 millionths and 100 msat.
    const TERMS: &str = "0a070028000003e864";

    fn read(data: &str) -> Option<(Next, (Msat, Height))> {
        let relay = Relay::read(&hex::decode(data).unwrap())?;
        Some((relay.next, relay.forward(Msat(10_110), Height(1_000))?))
    }

    #[test]
    fn a_payee_may_accept_being_held_accountable() {
        let accepts = |field| {
            let data = hex::decode(format!("{CHANNEL}{field}{TERMS}")).unwrap();
            Relay::read(&data).unwrap().accepts_accountable
        };
        assert_eq!(["0300", "0500", ""].map(accepts), [true, false, false]);
    }

    #[test]
    fn a_payees_data_is_read_strictly() {
        let (next, amount, expiry) = (Next::Channel(ShortChannelId(1)), Msat(10_000), Height(960));
        let whole = format!("010100{CHANNEL}{TERMS}0c06000003e8277e0e01000f01ff");
        assert_eq!(read(&whole), Some((next, (amount, expiry))));
        for (data, fault) in [
            (TERMS.into(), "no next hop"),
            (CHANNEL.into(), "no terms"),
            (format!("{CHANNEL}0421{KEY}{TERMS}"), "two next hops"),
            (format!("{CHANNEL}0821{}{TERMS}", "00".repeat(33)), "a path key that is no point"),
            (format!("{CHANNEL}0a080028000003e8277f"), "a base fee above the amount"),
            (format!("{CHANNEL}0a0703e9000003e864"), "a delta above the expiry"),
            (format!("{CHANNEL}{TERMS}0c04000003e7"), "a path that has expired"),
            (format!("{CHANNEL}{TERMS}0c06000003e8277f"), "an amount below the path's least"),
            (format!("{CHANNEL}{TERMS}0e0102"), "an odd feature"),
            (format!("{CHANNEL}{TERMS}1000"), "an unknown even field"),
        ] {
            assert_eq!(read(&data), None, "{fault}");
        }
    }

    #[test]
    fn the_amount_is_the_largest_whose_fee_is_covered() {
        for rate in [0, 1, 999, 50_000, u32::MAX] {
            let cost = |amount: u64| amount + 7 + amount * u64::from(rate) / 1_000_000;
            for paid in 7..20_000 {
                let left = less_fee(Msat(paid), 7, rate).unwrap().0;
                assert!(cost(left) <= paid && cost(left + 1) > paid, "{paid} at {rate}");
            }
        }
    }
}
