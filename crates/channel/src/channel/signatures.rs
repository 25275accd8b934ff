//! Signing the peer's commitments and checking its signatures on ours.

use std::sync::{Arc, LazyLock};
use std::thread;

use bitcoin::secp256k1::PublicKey;
use bitcoin::secp256k1::ecdsa::Signature;
use lightning::ln::msgs::{CommitmentSigned, StartBatch};

use super::Channel;
use super::batch::COMMITMENT_SIGNED;
use crate::commitment::{
    Commitment, CommitmentKeys, Contents, Keyring, funding_digest, htlc_secret,
};
use crate::effects::require;
use crate::{CommitmentNumber, Env, Funding, Point, Terms, Violation, curve, encode};

/// Starting a thread costs about as much as two signatures.
const SIGNATURES_PER_THREAD: usize = 48;
const MAX_THREADS: usize = 8;

/// A commitment of the peer's that we have decided to sign. The log holds the decision and not the
/// signatures, which anyone with the seed can make again.
#[must_use = "the peer waits for this signature"]
pub struct Signing {
    pub(super) terms: Arc<Terms>,
    pub(super) keyring: Arc<Keyring>,
    pub(super) contents: Contents,
    /// The same commitment on each candidate of a splice.
    pub(super) candidates: Vec<(Funding, Contents)>,
    pub(super) point: PublicKey,
    /// The keys for that point, if they were derived ahead.
    pub(super) keys: Option<CommitmentKeys>,
}

impl Signing {
    /// The `commitment_signed`, or a batch of them. No other message may go between those.
    pub fn finish(self) -> Vec<Vec<u8>> {
        let Signing { terms, keyring, contents, candidates, point, keys } = self;
        let commitment = match keys {
            Some(keys) => Commitment::build(&terms, &keyring, &contents, keys),
            None => Commitment::derive(&terms, &keyring, &contents, point),
        };
        let start = (!candidates.is_empty()).then(|| StartBatch {
            channel_id: terms.id.into(),
            batch_size: candidates.len() as u16 + 1,
            message_type: Some(COMMITMENT_SIGNED),
        });
        let others = candidates.iter().map(|(funding, contents)| {
            let keyring = keyring.for_funding(&terms, funding);
            let other = Commitment::build(&terms, &keyring, contents, commitment.keys.clone());
            commitment_signed(&terms, &keyring, &other)
        });
        let first = commitment_signed(&terms, &keyring, &commitment);
        start.iter().map(encode).chain([first]).chain(others).collect()
    }
}

pub(super) fn commitment_signed(
    terms: &Terms,
    keyring: &Keyring,
    commitment: &Commitment,
) -> Vec<u8> {
    let (signature, htlc_signatures) = sign_commitment(terms, keyring, commitment);
    let (channel_id, funding_txid) = (terms.id.into(), Some(keyring.funding.outpoint.txid));
    encode(&CommitmentSigned { channel_id, signature, htlc_signatures, funding_txid })
}

/// Our signature on the peer's `commitment`, and those on its HTLC transactions.
pub(crate) fn sign_commitment(
    terms: &Terms,
    Keyring { funding, secrets, .. }: &Keyring,
    commitment: &Commitment,
) -> (Signature, Vec<Signature>) {
    let signature = curve::sign(funding_digest(funding, &commitment.transaction), &secrets.funding);
    let secret = htlc_secret(terms, secrets, &commitment.keys.point.into());
    let sign =
        |index: usize| curve::sign(commitment.htlc_digest(&commitment.htlcs[index]), &secret);
    (signature, spread(commitment.htlcs.len(), sign))
}

/// Checks the peer's signature on our `commitment`, and those on its HTLC transactions.
pub(crate) fn verify_commitment(
    keyring: &Keyring,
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
    let digest = funding_digest(&keyring.funding, &commitment.transaction);
    require!(
        curve::verify(digest, signature, &keyring.remote_funding),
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
    /// The keyring of the funding in force, which is kept for the rest of the connection.
    pub(super) fn keyring(&mut self, env: &Env) -> Arc<Keyring> {
        let (funding, number) = (&self.in_force.funding, self.local.number);
        let kept = &mut self.session.keyring;
        kept.take_if(|keyring| !keyring.is_near(number) || keyring.funding != *funding);
        let make =
            || Arc::new(Keyring::near(&self.terms, funding, &env.keys.channel(self.key), number));
        kept.get_or_insert_with(make).clone()
    }

    /// Our per-commitment point for `number`.
    pub(super) fn local_point(&self, keyring: &Keyring, number: CommitmentNumber) -> PublicKey {
        let derive = || curve::public_key(&keyring.commitment_secret(number));
        self.sent_point(number).unwrap_or_else(derive)
    }

    /// The same, if it is the last that the peer was sent.
    pub(super) fn sent_point(&self, number: CommitmentNumber) -> Option<PublicKey> {
        let &(sent, point) = self.session.next_point.as_deref()?;
        (sent == number).then_some(point)
    }

    /// The peer's per-commitment point for `number`, which is not revoked.
    pub(super) fn remote_point(&self, number: CommitmentNumber) -> PublicKey {
        let is_oldest = number == self.remote.revocations.next();
        let point = if is_oldest { Some(self.remote.point) } else { self.remote.next_point };
        let point = point.expect("we sign only after `channel_ready`");
        let parsed =
            self.session.peer_point.as_deref().copied().filter(|&key| Point::from(key) == point);
        parsed.unwrap_or_else(|| point.key())
    }

    /// Builds the commitment of either side that has these contents.
    pub(super) fn commitment(&self, keyring: &Keyring, contents: &Contents) -> Commitment {
        let point = match contents.owner {
            crate::Side::Local => self.local_point(keyring, contents.number),
            crate::Side::Remote => self.remote_point(contents.number),
        };
        Commitment::derive(&self.terms, keyring, contents, point)
    }
}
