//! The peer's revealed commitment secrets, in BOLT 3's compact form.
//!
//! LDK's `CounterpartyCommitmentSecrets` always takes 1,960 bytes, more than the rest of an idle
//! channel. This holds one secret for each set bit of the count: at most 640 bytes up to a
//! million updates.

use bitcoin::secp256k1::SecretKey;
use lightning::ln::chan_utils::build_commitment_secret;
use serde::{Deserialize, Serialize};

use crate::CommitmentNumber;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Revocations {
    /// Commitments below this number are revoked.
    count: u64,
    /// One for each set bit of `count`, highest first. The secret for bit `b` derives those of a
    /// run of `2^b` commitments, of which it is the last.
    roots: Vec<[u8; 32]>,
}

impl Revocations {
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

    pub fn push(&mut self, secret: [u8; 32]) {
        self.roots.truncate(self.roots.len() - self.superseded());
        self.roots.push(secret);
        self.count += 1;
    }

    pub fn get(&self, number: CommitmentNumber) -> Option<SecretKey> {
        let runs = (0..u64::BITS).rev().map(|bit| self.count & 1 << bit).filter(|&run| run != 0);
        let mut end = 0;
        for (run, root) in runs.zip(&self.roots) {
            end += run;
            if number.0 < end {
                let secret = build_commitment_secret(root, end - 1 - number.0);
                return SecretKey::from_slice(&secret).ok();
            }
        }
        None
    }
}
