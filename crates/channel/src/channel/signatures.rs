//! Signing the peer's commitments and checking its signatures on ours.

use bitcoin::secp256k1::PublicKey;
use bitcoin::secp256k1::ecdsa::Signature;

use super::Channel;
use crate::commitment::{Commitment, Contents, funding_digest, htlc_secret};
use crate::effects::require;
use crate::{ChannelSecrets, CommitmentNumber, Terms, Violation, curve};

/// Our signature on the peer's `commitment`, and those on its HTLC transactions.
pub(crate) fn sign_commitment(
    terms: &Terms,
    secrets: &ChannelSecrets,
    commitment: &Commitment,
) -> (Signature, Vec<Signature>) {
    let signature = curve::sign(funding_digest(terms, &commitment.transaction), &secrets.funding);
    let secret = htlc_secret(terms, secrets, &commitment.keys.point.into());
    let sign = |output| curve::sign(commitment.htlc_digest(output), &secret);
    (signature, commitment.htlcs.iter().map(sign).collect())
}

/// Checks the peer's signature on our `commitment`, and those on its HTLC transactions.
pub(crate) fn verify_commitment(
    terms: &Terms,
    commitment: &Commitment,
    signature: &Signature,
    htlc_signatures: &[Signature],
) -> Result<(), Violation> {
    let (number, outputs) = (commitment.number, &commitment.htlcs);
    require!(
        htlc_signatures.len() == outputs.len(),
        "commitment {number} has {} HTLC outputs, but {} HTLC signatures were sent",
        outputs.len(),
        htlc_signatures.len()
    );
    let digest = funding_digest(terms, &commitment.transaction);
    require!(
        curve::verify(digest, signature, &terms.remote.keys.funding.key()),
        "the signature on commitment {number} is invalid"
    );
    if let Some(keys) = &commitment.keys.htlc {
        let verify = |(output, signature)| {
            curve::verify(commitment.htlc_digest(output), signature, &keys.other)
        };
        require!(
            outputs.iter().zip(htlc_signatures).all(verify),
            "an HTLC signature on commitment {number} is invalid"
        );
    }
    Ok(())
}

impl Channel {
    /// Our per-commitment point for `number`.
    pub(super) fn local_point(
        &self,
        secrets: &ChannelSecrets,
        number: CommitmentNumber,
    ) -> PublicKey {
        match self.session.next_point {
            Some((cached, point)) if cached == number => point,
            _ => curve::public_key(&secrets.commitment_secret(number)),
        }
    }

    /// Builds the commitment of either side that has these contents.
    pub(super) fn commitment(&self, secrets: &ChannelSecrets, contents: &Contents) -> Commitment {
        let point = match contents.owner {
            crate::Side::Local => self.local_point(secrets, contents.number),
            _ if contents.number == self.remote.revocations.next() => self.remote.point.key(),
            _ => self.remote.next_point.expect("we sign only after `channel_ready`").key(),
        };
        Commitment::derive(&self.terms, secrets, contents, point)
    }
}
