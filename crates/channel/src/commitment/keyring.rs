//! What a channel's commitments need again and again, worked out once.
//!
//! Parsing a point takes a square root, and a commitment secret takes up to 48 hashes. A channel
//! makes its keyring when it first needs one, so idle channels and standbys pay for neither.

use std::fmt;

use bitcoin::secp256k1::{PublicKey, SecretKey};
use lightning::ln::chan_utils::build_commitment_secret;

use super::scripts::{P2wsh, anchor_script, to_remote_script};
use crate::curve::Uncompressed;
use crate::{ChannelSecrets, CommitmentNumber, Funding, Point, Side, Terms, curve};

/// The commitment secrets whose indices differ only in these bits derive from one root.
const RUN_BITS: u64 = 0b11_1111;

/// One channel's secrets, its basepoints in parsed form, and the outputs that are the same on all
/// the commitments of one funding.
pub struct Keyring {
    pub(crate) secrets: ChannelSecrets,
    pub(crate) funding: Funding,
    pub(super) local: Bases,
    pub(super) remote: Bases,
    pub(super) local_revocation: Point,
    pub(super) remote_revocation: Base,
    pub(crate) remote_funding: PublicKey,
    pub(super) obscuring_factor: u64,
    /// The index and the root of one run of our commitment secrets.
    run: (u64, [u8; 32]),
}

/// One side's basepoints that every commitment tweaks, and its outputs whose keys stay the same.
pub(super) struct Bases {
    pub delayed_payment: Base,
    pub htlc: Base,
    pub anchor: P2wsh,
    pub to_remote: P2wsh,
}

/// A point as hashes take it, and as the curve does.
pub(super) struct Base {
    pub bytes: Point,
    pub key: PublicKey,
}

impl Keyring {
    /// The keyring of the channel with these terms and secrets, for its commitments that spend `funding`.
    pub fn new(terms: &Terms, funding: &Funding, secrets: &ChannelSecrets) -> Keyring {
        Keyring::near(terms, funding, secrets, CommitmentNumber(0))
    }

    /// As [`Keyring::new`], and quick to give the secrets of our commitments near `number`.
    pub(crate) fn near(
        terms: &Terms,
        funding: &Funding,
        secrets: &ChannelSecrets,
        number: CommitmentNumber,
    ) -> Keyring {
        Keyring::build((terms, funding), secrets, number, &[])
    }

    /// As [`Keyring::near`], and takes no square root for a point that is among the `parsed`.
    pub(crate) fn build(
        (terms, funding): (&Terms, &Funding),
        secrets: &ChannelSecrets,
        number: CommitmentNumber,
        parsed: &[Uncompressed],
    ) -> Keyring {
        let base = |bytes: Point| {
            let known = parsed.iter().map(|it| Base::from(it.0)).find(|it| it.bytes == bytes);
            known.unwrap_or_else(|| Base::from(bytes))
        };
        let sides =
            [(&terms.local.keys, funding.local_key), (&terms.remote.keys, funding.remote_key)];
        let [local, remote] = sides.map(|(keys, funding_key)| Bases {
            delayed_payment: base(keys.delayed_payment),
            htlc: base(keys.htlc),
            anchor: P2wsh::of(&anchor_script(&funding_key)),
            to_remote: P2wsh::of(&to_remote_script(&keys.payment)),
        });
        let run = number.secret_index() & !RUN_BITS;
        Keyring {
            secrets: secrets.clone(),
            funding: *funding,
            local,
            remote,
            local_revocation: terms.local.keys.revocation,
            remote_revocation: base(terms.remote.keys.revocation),
            remote_funding: base(funding.remote_key).key,
            obscuring_factor: terms.obscuring_factor(),
            run: (run, build_commitment_secret(&secrets.commitment_seed, run)),
        }
    }

    /// The same channel's keyring for another funding.
    pub(crate) fn for_funding(&self, terms: &Terms, funding: &Funding) -> Keyring {
        Keyring::new(terms, funding, &self.secrets)
    }

    /// The points that it has parsed, for another host to [build](Self::build) it from.
    pub(crate) fn parsed(&self) -> [Uncompressed; 6] {
        let Keyring { local, remote, remote_revocation, remote_funding, .. } = self;
        let (ours, theirs) = (local.tweaked(), remote.tweaked());
        [ours[0], ours[1], theirs[0], theirs[1], remote_revocation.key, *remote_funding]
            .map(Uncompressed)
    }

    pub(super) fn bases(&self, side: Side) -> &Bases {
        match side {
            Side::Local => &self.local,
            Side::Remote => &self.remote,
        }
    }

    pub(crate) fn is_near(&self, number: CommitmentNumber) -> bool {
        number.secret_index() & !RUN_BITS == self.run.0
    }

    /// The same as [`ChannelSecrets::commitment_secret`].
    pub(crate) fn commitment_secret(&self, number: CommitmentNumber) -> SecretKey {
        if self.is_near(number) {
            curve::secret(build_commitment_secret(&self.run.1, number.secret_index() & RUN_BITS))
        } else {
            self.secrets.commitment_secret(number)
        }
    }
}

impl Bases {
    fn tweaked(&self) -> [PublicKey; 2] {
        [self.delayed_payment.key, self.htlc.key]
    }
}

impl From<Point> for Base {
    fn from(bytes: Point) -> Base {
        Base { bytes, key: bytes.key() }
    }
}

impl From<PublicKey> for Base {
    fn from(key: PublicKey) -> Base {
        Base { bytes: key.into(), key }
    }
}

impl fmt::Debug for Keyring {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Keyring")
    }
}
