//! What the node has signed and revoked on a channel, taken from the wire alone.
//!
//! LDK verifies what comes on the current connection. What comes on another is checked by having
//! to equal the retransmission that LDK does verify: signing is deterministic (RFC 6979), so two
//! signatures of one commitment differ only if its state does.

use std::collections::BTreeSet;
use std::hash::{DefaultHasher, Hash, Hasher};

use lightning::ln::msgs::{ChannelReestablish, CommitmentSigned, RevokeAndACK};

/// The numbers that the node's next messages on one connection have. They are not on the wire, but
/// follow from the peer's own `channel_reestablish`.
#[derive(Clone, Copy)]
pub(crate) struct Numbering {
    pub signature: u64,
    pub revocation: u64,
}

impl Numbering {
    pub const AFTER_FUNDING: Self = Self { signature: 1, revocation: 0 };

    pub fn after(reestablish: &ChannelReestablish) -> Self {
        Self {
            signature: reestablish.next_local_commitment_number,
            revocation: reestablish.next_remote_commitment_number,
        }
    }
}

/// One value for each commitment number, and the numbers that had two.
#[derive(Default)]
pub(crate) struct OnePerNumber {
    digests: Vec<Option<u64>>,
    pub conflicts: BTreeSet<u64>,
}

impl OnePerNumber {
    fn record(&mut self, next: &mut u64, value: impl Hash) -> u64 {
        let number = std::mem::replace(next, *next + 1);
        let mut hasher = DefaultHasher::new();
        value.hash(&mut hasher);
        self.digests.resize(self.digests.len().max(*next as usize), None);
        if *self.digests[number as usize].get_or_insert(hasher.finish()) != hasher.finish() {
            self.conflicts.insert(number);
        }
        number
    }
}

#[derive(Default)]
pub(crate) struct Witness {
    pub signatures: OnePerNumber,
    pub secrets: OnePerNumber,
}

impl Witness {
    /// Returns the number of the commitment signed.
    pub fn signature(&mut self, numbering: &mut Numbering, message: &CommitmentSigned) -> u64 {
        self.signatures
            .record(&mut numbering.signature, (message.signature, &message.htlc_signatures))
    }

    /// Returns the number of the commitment revoked.
    pub fn revocation(&mut self, numbering: &mut Numbering, message: &RevokeAndACK) -> u64 {
        let said = (message.per_commitment_secret, message.next_per_commitment_point);
        self.secrets.record(&mut numbering.revocation, said)
    }

    /// The node has revoked every commitment numbered below this.
    pub fn revoked(&self) -> u64 {
        self.secrets.digests.len() as u64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_retransmission_is_no_conflict_and_a_second_state_is() {
        let mut record = OnePerNumber::default();
        let (mut old_connection, mut new_connection) = (1, 1);
        record.record(&mut old_connection, "one");
        record.record(&mut old_connection, "two");
        record.record(&mut new_connection, "one");
        assert!(record.conflicts.is_empty());
        record.record(&mut new_connection, "another two");
        assert_eq!(record.conflicts, BTreeSet::from([2]));
    }
}
