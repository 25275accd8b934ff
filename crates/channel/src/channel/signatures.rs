//! Signing the peer's commitments and checking its signatures on ours.

use std::sync::LazyLock;
use std::thread;

use bitcoin::secp256k1::PublicKey;
use bitcoin::secp256k1::ecdsa::Signature;

use super::Channel;
use crate::commitment::{Commitment, Contents, funding_digest, htlc_secret};
use crate::effects::require;
use crate::{ChannelSecrets, CommitmentNumber, Terms, Violation, curve};

/// Starting a thread costs about as much as two signatures.
const SIGNATURES_PER_THREAD: usize = 48;
const MAX_THREADS: usize = 8;

/// Our signature on the peer's `commitment`, and those on its HTLC transactions.
pub(crate) fn sign_commitment(
    terms: &Terms,
    secrets: &ChannelSecrets,
    commitment: &Commitment,
) -> (Signature, Vec<Signature>) {
    let signature = curve::sign(funding_digest(terms, &commitment.transaction), &secrets.funding);
    let secret = htlc_secret(terms, secrets, &commitment.keys.point.into());
    let sign =
        |index: usize| curve::sign(commitment.htlc_digest(&commitment.htlcs[index]), &secret);
    (signature, spread(commitment.htlcs.len(), sign))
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
        curve::verify(digest, signature, &curve::basepoint(&terms.remote.keys.funding)),
        "the signature on commitment {number} is invalid"
    );
    if let Some(keys) = &commitment.keys.htlc {
        let verify = |index: usize| {
            let digest = commitment.htlc_digest(&outputs[index]);
            curve::verify(digest, &htlc_signatures[index], &keys.other)
        };
        require!(
            !spread(outputs.len(), verify).contains(&false),
            "an HTLC signature on commitment {number} is invalid"
        );
    }
    Ok(())
}

/// `work` on each index below `count`, in order. A full commitment's 966 signatures take 30 ms, for
/// which every other channel on the worker would wait, so a large one borrows other cores.
fn spread<T: Send>(count: usize, work: impl Fn(usize) -> T + Sync) -> Vec<T> {
    static CORES: LazyLock<usize> =
        LazyLock::new(|| thread::available_parallelism().map_or(1, usize::from));
    let threads = (count / SIGNATURES_PER_THREAD).clamp(1, MAX_THREADS.min(*CORES));
    let part = &|part: usize| -> Vec<T> {
        (count * part / threads..count * (part + 1) / threads).map(&work).collect()
    };
    thread::scope(|scope| {
        let helpers: Vec<_> = (1..threads).map(|index| scope.spawn(move || part(index))).collect();
        let mut results = part(0);
        results.extend(
            helpers.into_iter().flat_map(|helper| helper.join().expect("it does not panic")),
        );
        results
    })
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
