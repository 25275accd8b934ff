//! Peels one layer from a payment onion (BOLT 4).
//!
//! LDK's `peel_payment_onion` keeps the shared secret to itself when it refuses a payload, and
//! without that secret the payer cannot be told why.

use std::fmt;
use std::sync::Arc;

use bitcoin::secp256k1::{PublicKey, SecretKey};
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use lightning::util::ser::{BigSize, Readable};
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::failure::BadOnion;
use crate::keys::payment_secret_key;
use crate::{AddHtlc, Failure, FailureCode, Height, Msat, Route, ShortChannelId, curve};

const PAYLOADS_LENGTH: usize = 1300;
const KEY: std::ops::Range<usize> = 1..34;
const PAYLOADS: std::ops::Range<usize> = KEY.end..KEY.end + PAYLOADS_LENGTH;
const HMAC_LENGTH: usize = 32;

/// A payment onion as it is on the wire: version, key, payloads and HMAC.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Onion(#[serde(with = "serde_bytes")] pub [u8; Onion::LENGTH]);

impl Onion {
    /// The size of every onion, in bytes.
    pub const LENGTH: usize = PAYLOADS.end + HMAC_LENGTH;
}

impl fmt::Debug for Onion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Onion")
    }
}

/// The secret that one onion layer shares between its payer and this node.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct SharedSecret(pub [u8; 32]);

impl fmt::Debug for SharedSecret {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("SharedSecret")
    }
}

impl SharedSecret {
    fn derive(&self, purpose: &[u8]) -> hmac::Tag {
        hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, purpose), &self.0)
    }

    pub fn mac_key(&self, purpose: &[u8]) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, self.derive(purpose).as_ref())
    }

    pub fn apply_stream(&self, purpose: &[u8], bytes: &mut [u8]) {
        ChaCha20::new(self.derive(purpose).as_ref().into(), &[0; 12].into()).apply_keystream(bytes);
    }
}

/// What `add`'s onion asks of this node, and the secret for a failure if it was readable.
pub(crate) fn peel(
    node_secret: &SecretKey,
    add: &AddHtlc,
    height: Height,
) -> (Route, Option<SharedSecret>) {
    let (key, secret) = match authenticate(node_secret, add) {
        Ok(opened) => opened,
        Err(fault) => return (Route::Reject(Failure::malformed(fault, &add.onion)), None),
    };
    let mut plain = [0; 2 * PAYLOADS_LENGTH];
    plain[..PAYLOADS_LENGTH].copy_from_slice(&add.onion.0[PAYLOADS]);
    secret.apply_stream(b"rho", &mut plain);

    let route = match split(&plain) {
        Some(layer) if layer.next_hmac == [0; HMAC_LENGTH] => {
            receive(layer.payload, node_secret, add, height)
        }
        Some(layer) => forward(&layer, &key, &secret),
        None => None,
    };
    (route.unwrap_or(Route::Reject(FailureCode::InvalidOnionPayload.into())), Some(secret))
}

fn authenticate(
    node_secret: &SecretKey,
    add: &AddHtlc,
) -> Result<(PublicKey, SharedSecret), BadOnion> {
    let onion = &add.onion.0;
    if add.blinded {
        return Err(BadOnion::Blinding);
    }
    if onion[0] != 0 {
        return Err(BadOnion::Version);
    }
    let key = add.onion_key.ok_or(BadOnion::Key)?;
    let secret = SharedSecret(curve::shared_secret(&key, node_secret));
    let covered = [&onion[PAYLOADS], &add.hash.0].concat();
    hmac::verify(&secret.mac_key(b"mu"), &covered, &onion[PAYLOADS.end..])
        .map_err(|_| BadOnion::Hmac)?;
    Ok((key, secret))
}

/// The parts of a decrypted layer.
struct Layer<'a> {
    payload: &'a [u8],
    next_hmac: &'a [u8],
    next_payloads: &'a [u8],
}

fn split(mut plain: &[u8]) -> Option<Layer<'_>> {
    let payload = take_sized(&mut plain).filter(|payload| payload.len() >= 2)?;
    let (next_hmac, rest) = plain.split_at_checked(HMAC_LENGTH)?;
    Some(Layer { payload, next_hmac, next_payloads: rest.get(..PAYLOADS_LENGTH)? })
}

fn forward(layer: &Layer, key: &PublicKey, secret: &SharedSecret) -> Option<Route> {
    let (scid, amount, expiry) = read_payload(layer.payload)?;
    let next_key = curve::multiply(key, curve::hash_pair(&key.serialize(), &secret.0))?;
    let mut onion = [0; Onion::LENGTH];
    onion[KEY].copy_from_slice(&next_key.serialize());
    onion[PAYLOADS].copy_from_slice(layer.next_payloads);
    onion[PAYLOADS.end..].copy_from_slice(layer.next_hmac);
    Some(Route::Forward { scid, amount, expiry, onion: Arc::new(Onion(onion)) })
}

/// BOLT 4's checks of the final node, as far as they need no invoice.
fn receive(payload: &[u8], node_secret: &SecretKey, add: &AddHtlc, tip: Height) -> Option<Route> {
    let (mut meant, mut expiry, mut payment) = (None, None, None);
    read_fields(payload, |kind, value| {
        match kind {
            2 => meant = Some(Msat(read_truncated(value)?)),
            4 => expiry = Some(Height(read_truncated(value)?.try_into().ok()?)),
            8 => {
                let (secret, total) = value.split_at_checked(32)?;
                payment = Some((secret, Msat(read_truncated(total)?)));
            }
            // A channel, and metadata that no invoice of ours asks for.
            6 | 16 => {}
            _ if kind % 2 == 0 => return None,
            _ => {}
        }
        Some(())
    })?;
    let (meant, expiry, key) = (meant?, expiry?, payment_secret_key(node_secret));
    let code = match payment.filter(|(secret, _)| hmac::verify(&key, &add.hash.0, secret).is_ok()) {
        None => FailureCode::IncorrectPaymentDetails(add.amount, tip),
        Some(_) if add.expiry < expiry => FailureCode::FinalIncorrectExpiry(add.expiry),
        Some(_) if add.amount < meant => FailureCode::FinalIncorrectAmount(add.amount),
        Some((_, total)) => return Some(Route::Receive { meant, total }),
    };
    Some(Route::Reject(code.into()))
}

/// Reads a forwarding hop's TLV stream. Route blinding's fields are even, and so refused.
fn read_payload(stream: &[u8]) -> Option<(ShortChannelId, Msat, Height)> {
    let (mut scid, mut amount, mut expiry) = (None, None, None);
    read_fields(stream, |kind, value| {
        match kind {
            2 => amount = Some(Msat(read_truncated(value)?)),
            4 => expiry = Some(Height(read_truncated(value)?.try_into().ok()?)),
            6 => scid = Some(ShortChannelId(u64::from_be_bytes(value.try_into().ok()?))),
            _ if kind % 2 == 0 => return None,
            _ => {}
        }
        Some(())
    })?;
    Some((scid?, amount?, expiry?))
}

/// Gives `read` each field of a TLV stream. `None` if the stream or a field is not valid.
fn read_fields<'a>(
    mut stream: &'a [u8],
    mut read: impl FnMut(u64, &'a [u8]) -> Option<()>,
) -> Option<()> {
    let mut previous = None;
    while !stream.is_empty() {
        let kind = BigSize::read(&mut stream).ok()?.0;
        let value = take_sized(&mut stream)?;
        if previous.replace(kind) >= Some(kind) {
            return None;
        }
        read(kind, value)?;
    }
    Some(())
}

/// Takes a length and that many bytes from the front of `stream`.
fn take_sized<'a>(stream: &mut &'a [u8]) -> Option<&'a [u8]> {
    let length = BigSize::read(stream).ok()?.0;
    stream.split_off(..usize::try_from(length).ok()?)
}

/// Reads an integer that is written without its leading zero bytes.
fn read_truncated(bytes: &[u8]) -> Option<u64> {
    (bytes.len() <= 8 && bytes.first() != Some(&0))
        .then(|| bytes.iter().fold(0, |value, &byte| value << 8 | u64::from(byte)))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};

    use super::*;

    const FORWARD: &str = "02023a98040205dc06080000000000000001";

    fn read_hex(payload: &str) -> Option<(ShortChannelId, Msat, Height)> {
        read_payload(&hex::decode(payload).unwrap())
    }

    #[test]
    fn a_payload_is_read_strictly() {
        let hop = Some((ShortChannelId(1), Msat(15_000), Height(1_500)));
        assert_eq!(read_hex(FORWARD), hop);
        assert_eq!(read_hex(&format!("{FORWARD}0901ff")), hop, "an unknown odd field");
        for (payload, fault) in [
            (&*format!("{FORWARD}0a01ff"), "an unknown even field"),
            (&format!("{FORWARD}0902ff"), "a field that is cut short"),
            (&format!("{FORWARD}06080000000000000001"), "a repeated field"),
            ("040205dc02023a9806080000000000000001", "fields out of order"),
            ("0203003a98040205dc06080000000000000001", "a leading zero"),
            ("02fd00023a98040205dc06080000000000000001", "a length that is not minimal"),
            ("02023a980405010000000006080000000000000001", "an expiry over 32 bits"),
            ("02023a98040205dc", "no channel"),
        ] {
            assert_eq!(read_hex(payload), None, "{fault}");
        }
    }

    /// A payer chooses what a layer decrypts to, so the HMAC shields none of this.
    #[test]
    fn damaged_layers_never_panic() {
        let mut rng = rand_chacha::ChaCha8Rng::seed_from_u64(1);
        let (valid, mut forwards) = (hex::decode(format!("12{FORWARD}")).unwrap(), 0);
        for _ in 0..200_000 {
            let mut plain = [1; 2 * PAYLOADS_LENGTH];
            plain[..valid.len()].copy_from_slice(&valid);
            for _ in 0..rng.random_range(1..5) {
                let byte = [0, 4, 0xfd, 0xfe, 0xff, rng.random()][rng.random_range(0..6)];
                plain[rng.random_range(0..valid.len())] = byte;
            }
            forwards += split(&plain).and_then(|layer| read_payload(layer.payload)).iter().count();
        }
        assert!(forwards > 0);
    }
}
