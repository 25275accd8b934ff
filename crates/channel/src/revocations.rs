//! The peer's revealed commitment secrets, in BOLT 3's compact form.
//!
//! LDK's `CounterpartyCommitmentSecrets` always takes 1,960 bytes, more than the rest of an idle
//! channel. This holds one secret for each set bit of the count: at most 640 bytes up to a
//! million updates.

use bitcoin::secp256k1::SecretKey;
use lightning::ln::chan_utils::build_commitment_secret;
use serde::{Deserialize, Serialize};

use crate::{CommitmentNumber, curve};

/// The secrets of all the peer's revoked commitments.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Revocations {
    /// Commitments below this number are revoked.
    count: u64,
    /// One for each set bit of `count`, highest first. The secret for bit `b` derives those of a
    /// run of `2^b` commitments, of which it is the last.
    roots: Vec<[u8; 32]>,
}

impl Revocations {
    /// The secrets of the commitments before `next`, if `roots` are as many as those take.
    pub fn of(next: CommitmentNumber, roots: Vec<[u8; 32]>) -> Option<Revocations> {
        (next <= CommitmentNumber::MAX && roots.len() == next.0.count_ones() as usize)
            .then_some(Revocations { count: next.0, roots })
    }

    /// The oldest commitment that is not revoked.
    pub fn next(&self) -> CommitmentNumber {
        CommitmentNumber(self.count)
    }

    /// How many stored secrets the next one derives, and so replaces.
    fn superseded(&self) -> usize {
        self.count.trailing_ones() as usize
    }

    /// Whether `secret`, as the next one, derives the earlier secrets that it must.
    pub fn accepts(&self, secret: &[u8; 32]) -> bool {
        let newest_first = self.roots.iter().rev().take(self.superseded());
        newest_first.zip(0..).all(|(root, bit)| build_commitment_secret(secret, 1 << bit) == *root)
    }

    /// Adds the next secret.
    pub fn push(&mut self, secret: [u8; 32]) {
        self.roots.truncate(self.roots.len() - self.superseded());
        self.roots.push(secret);
        self.count += 1;
    }

    /// The secret of commitment `number`, if that is revoked.
    pub fn get(&self, number: CommitmentNumber) -> Option<SecretKey> {
        SecretKey::from_slice(&self.bytes(number.0)?).ok()
    }

    /// Those of the commitments before `next` alone.
    pub fn before(&self, next: CommitmentNumber) -> Revocations {
        let count = next.0.min(self.count);
        Revocations {
            count,
            roots: run_ends(count).filter_map(|end| self.bytes(end - 1)).collect(),
        }
    }

    /// Stands for all the secrets that it has of commitments before `next`. It is zeros for none.
    pub fn digest(&self, next: CommitmentNumber) -> [u8; 32] {
        let roots = run_ends(next.0).filter_map(|end| self.bytes(end - 1));
        roots.fold([0; 32], |digest, root| curve::hash_pair(&digest, &root))
    }

    fn bytes(&self, number: u64) -> Option<[u8; 32]> {
        let (end, root) = run_ends(self.count).zip(&self.roots).find(|&(end, _)| number < end)?;
        Some(build_commitment_secret(root, end - 1 - number))
    }
}

/// Where each run ends, among `count` commitments.
fn run_ends(count: u64) -> impl Iterator<Item = u64> {
    let bits = (0..u64::BITS).rev().filter(move |bit| count >> bit & 1 == 1);
    bits.map(move |bit| count >> bit << bit)
}
