//! Attribution data (BOLT 4): each node's hold time, with HMACs that show the payer who changed an
//! outcome on its way back.

use std::time::Duration;

use ring::hmac;
use serde::{Deserialize, Serialize};

use crate::onion::SharedSecret;

const MAX_HOPS: usize = 20;
/// The size of a hold time, and of a truncated HMAC.
const WORD: usize = 4;
const TIMES_LENGTH: usize = MAX_HOPS * WORD;
const UNIT: Duration = Duration::from_millis(100);

/// For how long this node has held an incoming HTLC. It is stored.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Hold {
    /// It came at this Unix time in milliseconds.
    Since(u64),
    /// Its payer is told so many tenths of a second, each time that its outcome is sent.
    For(u32),
}

impl Hold {
    /// What it is if the outcome leaves at `unix_ms`, unless that has been settled.
    pub(crate) fn ended(self, unix_ms: u64) -> Option<Self> {
        let Self::Since(came) = self else { return None };
        let units = u128::from(unix_ms.saturating_sub(came)) / UNIT.as_millis();
        Some(Self::For(units.try_into().unwrap_or(u32::MAX)))
    }
}

/// The hold times, the nearest node's first. Then each node's HMACs, one for each number of nodes
/// that may be behind it, the highest first.
pub(crate) struct Attribution(pub [u8; Self::LENGTH]);

impl Attribution {
    pub const LENGTH: usize = block(MAX_HOPS);

    /// What the next node sent, or the zeros that stand for nothing.
    pub fn received(bytes: Option<&[u8]>) -> Self {
        Self(bytes.and_then(|bytes| bytes.try_into().ok()).unwrap_or([0; Self::LENGTH]))
    }

    /// Adds this node, which passes on `packet` and has not encrypted that yet.
    pub fn wrap(mut self, secret: &SharedSecret, packet: &[u8], hold: u32) -> Self {
        self.0.copy_within(..TIMES_LENGTH - WORD, WORD);
        self.0[..WORD].copy_from_slice(&hold.to_be_bytes());
        for node in (0..MAX_HOPS - 1).rev() {
            self.0.copy_within(block(node) + WORD..block(node + 1), block(node + 1));
        }
        let begun = begin_hmac(secret, packet);
        for behind in 0..MAX_HOPS {
            let mac = self.hmac(begun.clone(), behind);
            self.0[place(0, behind)..][..WORD].copy_from_slice(&mac);
        }
        secret.apply_stream(b"ammagext", &mut self.0);
        self
    }

    /// For the payer: takes off the nearest node, which has so many `ahead` of it, and says whether
    /// that vouches for `packet`.
    pub fn unwrap(&mut self, secret: &SharedSecret, packet: &[u8], ahead: usize) -> bool {
        let Some(behind) = (MAX_HOPS - 1).checked_sub(ahead) else { return false };
        secret.apply_stream(b"ammagext", &mut self.0);
        let holds =
            self.0[place(0, behind)..].starts_with(&self.hmac(begin_hmac(secret, packet), behind));
        self.0.copy_within(WORD..TIMES_LENGTH, 0);
        for node in 0..MAX_HOPS - 1 {
            self.0.copy_within(block(node + 1)..block(node + 2), block(node) + WORD);
        }
        holds
    }

    /// The nearest node's HMAC if so many nodes are `behind` it.
    fn hmac(&self, mut begun: hmac::Context, behind: usize) -> [u8; WORD] {
        begun.update(&self.0[..(behind + 1) * WORD]);
        // In one piece, since each update costs more than the hashing of a word.
        let mut later = [[0; WORD]; MAX_HOPS];
        for (word, node) in later.iter_mut().zip(1..=behind) {
            word.copy_from_slice(&self.0[place(node, behind - node)..][..WORD]);
        }
        begun.update(later[..behind].as_flattened());
        *begun.sign().as_ref().first_chunk().expect("an HMAC is longer")
    }
}

fn begin_hmac(secret: &SharedSecret, packet: &[u8]) -> hmac::Context {
    let mut context = hmac::Context::with_key(&secret.mac_key(b"um"));
    context.update(packet);
    context
}

/// Where the HMACs of a node begin. Each node has one fewer than the one before.
const fn block(node: usize) -> usize {
    TIMES_LENGTH + WORD * node * (2 * MAX_HOPS + 1 - node) / 2
}

fn place(node: usize, behind: usize) -> usize {
    block(node + 1) - WORD * (behind + 1)
}
