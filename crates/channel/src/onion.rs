//! Peels one layer from a payment onion (BOLT 4).
//!
//! LDK's `peel_payment_onion` keeps the shared secret to itself when it refuses a payload, and
//! without that secret the payer cannot be told why.

pub(crate) mod untrusted;

use std::fmt;
use std::sync::Arc;

use bitcoin::hashes::{Hash, sha256};
use bitcoin::secp256k1::{PublicKey, SecretKey};
use chacha20::ChaCha20;
use chacha20::cipher::{KeyIvInit, StreamCipher};
use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::blinding::{Next, PathKey, Relay, read_key};
use crate::failure::BadOnion;
use crate::keys::payment_secret_key;
use crate::tlv::{self, read_fields, read_truncated, take_sized};
use crate::{
    AddHtlc, Blinding, Env, Extras, Failure, FailureCode, Height, Msat, Path, Point, Preimage,
    Route, ShortChannelId, accountable, curve,
};

const PAYLOADS_LENGTH: usize = 1300;
const KEY: std::ops::Range<usize> = 1..34;
const PAYLOADS: std::ops::Range<usize> = KEY.end..KEY.end + PAYLOADS_LENGTH;
const HMAC_LENGTH: usize = 32;
/// Stands for the channel to a node that is not a peer.
const NO_CHANNEL: ShortChannelId = ShortChannelId(0);
pub(crate) const ENCRYPTED_DATA: u64 = 10;
pub(crate) const CURRENT_PATH_KEY: u64 = 12;
const CUSTOM_RECORDS: u64 = 1 << 16;

/// A payment onion as it is on the wire: version, key, payloads and HMAC.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Onion(#[serde(with = "serde_bytes")] pub [u8; Onion::LENGTH]);

impl Onion {
    /// The size of every onion, in bytes.
    pub const LENGTH: usize = PAYLOADS.end + HMAC_LENGTH;

    pub(crate) fn hash(&self) -> [u8; 32] {
        sha256::Hash::hash(&self.0).to_byte_array()
    }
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
    pub fn derive(&self, purpose: &[u8]) -> [u8; 32] {
        let key = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, purpose), &self.0);
        key.as_ref().try_into().expect("it is a SHA-256")
    }

    pub fn mac_key(&self, purpose: &[u8]) -> hmac::Key {
        hmac::Key::new(hmac::HMAC_SHA256, &self.derive(purpose))
    }

    pub fn apply_stream(&self, purpose: &[u8], bytes: &mut [u8]) {
        ChaCha20::new(&self.derive(purpose).into(), &[0; 12].into()).apply_keystream(bytes);
    }

    /// What the next node gets in place of the `key` that gave this secret.
    pub fn next_key(&self, key: &PublicKey) -> Option<PublicKey> {
        curve::multiply(key, curve::hash_pair(&key.serialize(), &self.0))
    }
}

/// The curve work for an onion that came with no path key, done ahead of time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Agreement {
    key: curve::Uncompressed,
    secret: SharedSecret,
    next_key: curve::Uncompressed,
}

impl Agreement {
    pub fn new(node_secret: &SecretKey, key: curve::Uncompressed) -> Option<Self> {
        let secret = SharedSecret(curve::shared_secret(&key.0, node_secret));
        Some(Self { key, secret, next_key: curve::Uncompressed(secret.next_key(&key.0)?) })
    }
}

/// What an onion asks of this node.
pub(crate) struct Peeled {
    pub route: Route,
    /// For the answer, if the onion was readable.
    pub secret: Option<SharedSecret>,
    pub blinding: Option<Blinding>,
    /// The signals that go on with a forward.
    pub signals: Extras,
}

pub(crate) fn peel(
    node_secret: &SecretKey,
    add: &AddHtlc,
    ahead: Option<Agreement>,
    env: &Env,
) -> Peeled {
    let unread = |fault| Peeled {
        route: Route::Reject(Failure::malformed(fault, &add.onion)),
        secret: None,
        blinding: None,
        signals: Extras::default(),
    };
    let path_key = add.path_key.map(|key| PathKey::new(key, node_secret));
    let own_key = path_key.as_ref().map_or(*node_secret, |key| key.blind(node_secret));
    // The onion's own check shows whether the host that agreed had the node's secret.
    let ahead = ahead.filter(|it| {
        add.plain_onion_key() == Some(it.key) && authenticate(add, |_| it.secret).is_ok()
    });
    let opened = match &ahead {
        Some(it) => Ok((it.key.0, it.secret)),
        None => authenticate(add, |key| SharedSecret(curve::shared_secret(key, &own_key))),
    };
    let (key, secret) = match (opened, &path_key) {
        (Ok(opened), _) => opened,
        (Err(fault), None) => return unread(fault),
        (Err(_), Some(_)) => return unread(BadOnion::Blinding),
    };
    let mut plain = [0; 2 * PAYLOADS_LENGTH];
    plain[..PAYLOADS_LENGTH].copy_from_slice(&add.onion.0[PAYLOADS]);
    secret.apply_stream(b"rho", &mut plain);

    let layer = split(&plain);
    let is_introduction = path_key.is_none() && layer.as_ref().is_some_and(Layer::introduces);
    let mut blinding =
        (is_introduction || path_key.is_some()).then(|| Blinding::new(is_introduction, &add.onion));
    let mut signals = Extras::default();
    let route = layer.and_then(|layer| {
        let mut accepts_accountable = tlv::has(layer.payload, accountable::ACCEPTED_IN_PAYLOAD);
        let (scid, amount, expiry) = match &mut blinding {
            None if layer.is_last() => {
                return receive(layer.payload, node_secret, add, env.height);
            }
            None => read_payload(layer.payload)?,
            // The node makes no blinded paths, so none ends here.
            Some(_) if layer.is_last() => return None,
            Some(blinding) => {
                let (relay, next_key) = unblind(layer.payload, path_key, node_secret)?;
                let (amount, expiry) = relay.forward(add.amount, add.expiry)?;
                accepts_accountable = relay.accepts_accountable;
                blinding.next_key = Some(next_key);
                blinding.names_node = matches!(relay.next, Next::Node(_));
                let scid = match relay.next {
                    Next::Channel(scid) => scid,
                    Next::Node(node) => (env.channel_with)(node).unwrap_or(NO_CHANNEL),
                };
                (scid, amount, expiry)
            }
        };
        let next_key = ahead.map(|it| it.next_key.0).or_else(|| secret.next_key(&key))?;
        let onion = layer.next_onion(&next_key);
        signals = accountable::relayed(&add.signals, accepts_accountable);
        Some(Route::Forward { scid, amount, expiry, onion })
    });
    let invalid =
        blinding.as_ref().map_or(FailureCode::InvalidOnionPayload.into(), Blinding::failure);
    let route = route.unwrap_or(Route::Reject(invalid));
    Peeled { route, secret: Some(secret), blinding, signals }
}

impl AddHtlc {
    /// Its onion's key, unless a path key changes the secret that opens it.
    pub(crate) fn plain_onion_key(&self) -> Option<curve::Uncompressed> {
        self.onion_key.filter(|_| self.path_key.is_none()).map(curve::Uncompressed)
    }
}

fn authenticate(
    add: &AddHtlc,
    agree: impl FnOnce(&PublicKey) -> SharedSecret,
) -> Result<(PublicKey, SharedSecret), BadOnion> {
    let onion = &add.onion.0;
    if onion[0] != 0 {
        return Err(BadOnion::Version);
    }
    let key = add.onion_key.ok_or(BadOnion::Key)?;
    let secret = agree(&key);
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

impl Layer<'_> {
    fn is_last(&self) -> bool {
        self.next_hmac == [0; HMAC_LENGTH]
    }

    /// Whether a blinded path begins here, and goes on.
    fn introduces(&self) -> bool {
        !self.is_last() && tlv::has(self.payload, CURRENT_PATH_KEY)
    }

    fn next_onion(&self, key: &PublicKey) -> Arc<Onion> {
        let mut onion = [0; Onion::LENGTH];
        onion[KEY].copy_from_slice(&key.serialize());
        onion[PAYLOADS].copy_from_slice(self.next_payloads);
        onion[PAYLOADS.end..].copy_from_slice(self.next_hmac);
        Arc::new(Onion(onion))
    }
}

/// The forward of a blinded hop, with its next path key. This one's comes with the HTLC or in the
/// payload, and not in both.
fn unblind(
    payload: &[u8],
    path_key: Option<PathKey>,
    node_secret: &SecretKey,
) -> Option<(Relay, Point)> {
    let (encrypted, current) = read_blinded_payload(payload)?;
    path_key.xor(current.map(|key| PathKey::new(key, node_secret)))?.relay(encrypted)
}

/// The payee's data and any path key. Even an odd field beside those could tell nodes apart.
fn read_blinded_payload(stream: &[u8]) -> Option<(&[u8], Option<PublicKey>)> {
    let (mut encrypted, mut key) = (None, None);
    read_fields(stream, |tag, value| {
        match tag {
            ENCRYPTED_DATA => encrypted = Some(value),
            CURRENT_PATH_KEY => key = Some(read_key(value)?),
            _ => return None,
        }
        Some(())
    })?;
    Some((encrypted?, key))
}

/// BOLT 4's checks of the final node, as far as they need no invoice.
fn receive(payload: &[u8], node_secret: &SecretKey, add: &AddHtlc, tip: Height) -> Option<Route> {
    let (mut meant, mut expiry, mut payment) = (None, None, None);
    let keysend = tlv::fields(payload).find(|(kind, _)| *kind == Path::KEYSEND);
    let keysend = (keysend.and_then(|(_, value)| value.try_into().ok()).map(Preimage))
        .filter(|preimage| preimage.hash() == add.hash);
    read_fields(payload, |kind, value| {
        match kind {
            2 => meant = Some(Msat(read_truncated(value)?)),
            4 => expiry = Some(Height(read_truncated(value)?)),
            8 => {
                let (secret, total) = value.split_at_checked(32)?;
                payment = Some((secret, Msat(read_truncated(total)?)));
            }
            // A channel, and metadata that no invoice of ours asks for.
            6 | 16 => {}
            // Wallets put a keysend's message in even records too.
            CUSTOM_RECORDS.. if keysend.is_some() => {}
            _ if kind % 2 == 0 => return None,
            _ => {}
        }
        Some(())
    })?;
    let (meant, expiry, key) = (meant?, expiry?, payment_secret_key(node_secret));
    let route = match keysend {
        Some(preimage) => payment
            .is_none_or(|(_, total)| total == meant)
            .then_some(Route::Keysend { meant, preimage }),
        None => (payment.filter(|(secret, _)| hmac::verify(&key, &add.hash.0, secret).is_ok()))
            .map(|(_, total)| Route::Receive { meant, total }),
    };
    let code = match route {
        None => FailureCode::IncorrectPaymentDetails(add.amount, tip),
        Some(_) if add.expiry < expiry => FailureCode::FinalIncorrectExpiry(add.expiry),
        Some(_) if add.amount < meant => FailureCode::FinalIncorrectAmount(add.amount),
        Some(_) => return route,
    };
    Some(Route::Reject(code.into()))
}

/// Reads a forwarding hop's TLV stream.
fn read_payload(stream: &[u8]) -> Option<(ShortChannelId, Msat, Height)> {
    let (mut scid, mut amount, mut expiry) = (None, None, None);
    read_fields(stream, |kind, value| {
        match kind {
            2 => amount = Some(Msat(read_truncated(value)?)),
            4 => expiry = Some(Height(read_truncated(value)?)),
            6 => scid = Some(ShortChannelId::read(value)?),
            _ if kind % 2 == 0 => return None,
            _ => {}
        }
        Some(())
    })?;
    Some((scid?, amount?, expiry?))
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
