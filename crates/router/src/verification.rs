//! A peer's signature that waits in line, and that idle cores elsewhere may verify meanwhile.

use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use picket_channel::Claim;

/// Nothing waits for it: the shard verifies whatever has not been confirmed when its turn comes.
#[derive(Debug)]
pub struct Verification {
    claim: Claim,
    is_confirmed: AtomicBool,
}

impl Verification {
    pub(crate) fn new(claim: Claim) -> Self {
        Self { claim, is_confirmed: AtomicBool::new(false) }
    }

    /// What to verify.
    pub fn claim(&self) -> &Claim {
        &self.claim
    }

    /// Says that the claim [is true](Claim::is_true). The node revokes its last commitment on that word.
    pub fn confirm(&self) {
        self.is_confirmed.store(true, Relaxed);
    }

    pub(crate) fn confirmed(&self) -> Option<&Claim> {
        self.is_confirmed.load(Relaxed).then_some(&self.claim)
    }
}
