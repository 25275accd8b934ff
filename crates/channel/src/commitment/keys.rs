//! The keys that change with every commitment (BOLT 3, "Key Derivation").
//!
//! Multiplying the generator is about twice as fast as multiplying another point, so wherever we
//! hold the secret behind a point, the tweak goes on the secret.

use bitcoin::hashes::{Hash, hash160};
use bitcoin::secp256k1::{PublicKey, SecretKey};

use crate::{ChannelSecrets, CommitmentNumber, Point, Terms, curve};

const UNLIKELY: &str = "hashed tweaks cancel out with a chance of 2^-128";

/// The keys in one commitment's scripts.
#[derive(Clone, Debug)]
pub struct CommitmentKeys {
    /// The per-commitment point that they derive from.
    pub point: PublicKey,
    /// Takes the owner's outputs once the commitment is revoked.
    pub revocation: PublicKey,
    /// Takes the owner's outputs after the delay.
    pub delayed: PublicKey,
    /// Derived only for a commitment with HTLC outputs.
    pub htlc: Option<HtlcKeys>,
}

/// The keys that only HTLC outputs use.
#[derive(Clone, Debug)]
pub struct HtlcKeys {
    /// The commitment's owner's.
    pub owner: PublicKey,
    /// The other side's.
    pub other: PublicKey,
    /// The HASH160 of the revocation key.
    pub revocation_hash: [u8; 20],
}

impl CommitmentKeys {
    /// The keys of our commitment `number`, whose per-commitment point is `point`.
    pub fn local(
        terms: &Terms,
        secrets: &ChannelSecrets,
        number: CommitmentNumber,
        point: PublicKey,
        with_htlcs: bool,
    ) -> CommitmentKeys {
        let (ours, theirs, at) = (&terms.local.keys, &terms.remote.keys, Point::from(point));
        let base = (curve::basepoint(&theirs.revocation), &theirs.revocation);
        let revocation = revocation_key(base, (&secrets.commitment_secret(number), &at));
        let delayed = tweak_secret(&secrets.delayed_payment_base, &ours.delayed_payment, &at);
        let htlc = with_htlcs.then(|| {
            let owner = curve::public_key(&htlc_secret(terms, secrets, &at));
            HtlcKeys::new(owner, tweak_point(&theirs.htlc, &at), &revocation)
        });
        CommitmentKeys { point, revocation, delayed: curve::public_key(&delayed), htlc }
    }

    /// The keys of the peer's commitment with the per-commitment point `point`.
    pub fn remote(
        terms: &Terms,
        secrets: &ChannelSecrets,
        point: PublicKey,
        with_htlcs: bool,
    ) -> CommitmentKeys {
        let (ours, theirs, at) = (&terms.local.keys, &terms.remote.keys, Point::from(point));
        let revocation = revocation_key((point, &at), (&secrets.revocation_base, &ours.revocation));
        let htlc = with_htlcs.then(|| {
            let other = curve::public_key(&htlc_secret(terms, secrets, &at));
            HtlcKeys::new(tweak_point(&theirs.htlc, &at), other, &revocation)
        });
        let delayed = tweak_point(&theirs.delayed_payment, &at);
        CommitmentKeys { point, revocation, delayed, htlc }
    }
}

impl HtlcKeys {
    fn new(owner: PublicKey, other: PublicKey, revocation: &PublicKey) -> HtlcKeys {
        let revocation_hash = hash160::Hash::hash(&revocation.serialize()).to_byte_array();
        HtlcKeys { owner, other, revocation_hash }
    }
}

/// Our secret for the HTLC outputs of either side's commitment with this per-commitment point.
pub fn htlc_secret(terms: &Terms, secrets: &ChannelSecrets, point: &Point) -> SecretKey {
    tweak_secret(&secrets.htlc_base, &terms.local.keys.htlc, point)
}

fn tweak(first: &Point, second: &Point) -> SecretKey {
    curve::secret(curve::hash_pair(&first.0, &second.0))
}

fn tweak_secret(secret: &SecretKey, base: &Point, point: &Point) -> SecretKey {
    secret.add_tweak(&tweak(point, base).into()).expect(UNLIKELY)
}

fn tweak_point(base: &Point, point: &Point) -> PublicKey {
    curve::basepoint(base).combine(&curve::public_key(&tweak(point, base))).expect(UNLIKELY)
}

/// The formula is symmetric in the revocation basepoint and the per-commitment point. We hold the
/// secret of one of them, and the peer that of the other.
fn revocation_key(theirs: (PublicKey, &Point), ours: (&SecretKey, &Point)) -> PublicKey {
    let their_part = curve::multiply(&theirs.0, tweak(theirs.1, ours.1).secret_bytes());
    let our_part = ours.0.mul_tweak(&tweak(ours.1, theirs.1).into()).expect(UNLIKELY);
    their_part.expect(UNLIKELY).combine(&curve::public_key(&our_part)).expect(UNLIKELY)
}
