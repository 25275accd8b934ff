//! The keys that change with every commitment (BOLT 3, "Key Derivation").
//!
//! Multiplying the generator is about twice as fast as multiplying another point, so our half of
//! the revocation key is worked out from the secret behind it.

use bitcoin::hashes::{Hash, hash160};
use bitcoin::secp256k1::{PublicKey, SecretKey};
use serde::{Deserialize, Serialize};

use super::keyring::{Base, Bases, Keyring};
use crate::curve::Uncompressed;
use crate::{ChannelSecrets, CommitmentNumber, Point, Terms, curve};

const UNLIKELY: &str = "hashed tweaks cancel out with a chance of 2^-128";

/// The keys in one commitment's scripts.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CommitmentKeys {
    /// The per-commitment point that they derive from.
    #[serde(with = "curve::uncompressed")]
    pub point: PublicKey,
    /// Takes the owner's outputs once the commitment is revoked.
    #[serde(with = "curve::uncompressed")]
    pub revocation: PublicKey,
    /// Takes the owner's outputs after the delay.
    #[serde(with = "curve::uncompressed")]
    pub delayed: PublicKey,
    /// Derived only for a commitment with HTLC outputs.
    pub htlc: Option<HtlcKeys>,
}

/// The keys that only HTLC outputs use.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct HtlcKeys {
    /// The commitment's owner's.
    #[serde(with = "curve::uncompressed")]
    pub owner: PublicKey,
    /// The other side's.
    #[serde(with = "curve::uncompressed")]
    pub other: PublicKey,
    /// The HASH160 of the revocation key.
    pub revocation_hash: [u8; 20],
}

impl CommitmentKeys {
    /// The keys of our commitment `number`, whose per-commitment point is `point`.
    pub fn local(
        keyring: &Keyring,
        number: CommitmentNumber,
        point: PublicKey,
        with_htlcs: bool,
    ) -> CommitmentKeys {
        let (point, secret) = (Base::from(point), keyring.commitment_secret(number));
        let revocation = revocation_key(&keyring.remote_revocation, (&secret, &point.bytes));
        CommitmentKeys::new(
            &point,
            revocation,
            tweaked(&keyring.local, &keyring.remote),
            with_htlcs,
        )
    }

    /// The keys of the peer's commitment with the per-commitment point `point`.
    pub fn remote(keyring: &Keyring, point: PublicKey, with_htlcs: bool) -> CommitmentKeys {
        let (point, secret) = (Base::from(point), &keyring.secrets.revocation_base);
        let revocation = revocation_key(&point, (secret, &keyring.local_revocation));
        CommitmentKeys::new(
            &point,
            revocation,
            tweaked(&keyring.remote, &keyring.local),
            with_htlcs,
        )
    }

    fn new(
        point: &Base,
        revocation: PublicKey,
        [delayed, owner, other]: [&Base; 3],
        with_htlcs: bool,
    ) -> CommitmentKeys {
        let derive = |base: &Base| {
            curve::tweak(Some(&base.key), &tweak(&point.bytes, &base.bytes)).expect(UNLIKELY)
        };
        let htlc = with_htlcs.then(|| HtlcKeys {
            owner: derive(owner),
            other: derive(other),
            revocation_hash: hash160::Hash::hash(&revocation.serialize()).to_byte_array(),
        });
        let delayed = derive(delayed);
        CommitmentKeys { point: point.key, revocation, delayed, htlc }
    }
}

/// The basepoints that a commitment tweaks.
fn tweaked<'a>(owner: &'a Bases, other: &'a Bases) -> [&'a Base; 3] {
    [&owner.delayed_payment, &owner.htlc, &other.htlc]
}

/// All that the keys of one commitment of the peer's follow from, but for our secret.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Derivation {
    point: Uncompressed,
    revocation: Point,
    tweaked: [Uncompressed; 3],
}

impl Derivation {
    pub(crate) fn new(keyring: &Keyring, point: PublicKey) -> Self {
        let tweaked = tweaked(&keyring.remote, &keyring.local).map(|it| Uncompressed(it.key));
        Self { point: Uncompressed(point), revocation: keyring.local_revocation, tweaked }
    }

    /// The same as [`CommitmentKeys::remote`], with HTLC keys.
    pub(crate) fn keys(&self, secrets: &ChannelSecrets) -> CommitmentKeys {
        let (point, bases) = (Base::from(self.point.0), self.tweaked.map(|it| Base::from(it.0)));
        let revocation = revocation_key(&point, (&secrets.revocation_base, &self.revocation));
        CommitmentKeys::new(&point, revocation, bases.each_ref(), true)
    }
}

/// Our secret for the HTLC outputs of either side's commitment with this per-commitment point.
pub fn htlc_secret(terms: &Terms, secrets: &ChannelSecrets, point: &Point) -> SecretKey {
    secrets.htlc_base.add_tweak(&tweak(point, &terms.local.keys.htlc).into()).expect(UNLIKELY)
}

fn tweak(first: &Point, second: &Point) -> SecretKey {
    curve::secret(curve::hash_pair(&first.0, &second.0))
}

/// The formula is symmetric in the revocation basepoint and the per-commitment point. We hold the
/// secret of one of them, and the peer that of the other.
fn revocation_key(theirs: &Base, ours: (&SecretKey, &Point)) -> PublicKey {
    let our_part = ours.0.mul_tweak(&tweak(ours.1, &theirs.bytes).into()).expect(UNLIKELY);
    let their_part = curve::multiply(&theirs.key, tweak(&theirs.bytes, ours.1).secret_bytes());
    curve::add(&their_part.expect(UNLIKELY), &curve::public_key(&our_part)).expect(UNLIKELY)
}
