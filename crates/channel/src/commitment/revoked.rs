//! A revoked commitment of the peer's, rebuilt from no more than a penalty is given.

use bitcoin::secp256k1::SecretKey;
use bitcoin::{Amount, ScriptBuf, TxOut, Txid};

use super::scripts::P2wsh;
use super::{
    CommitmentKeys, Keyring, balance_outputs, htlc_script, numbered_spend, to_local_script,
};
use crate::{CommitmentNumber, Direction, RetiredHtlc, Side, Terms, curve};

/// The scripts of one revoked commitment.
pub struct RevokedCommitment<'a> {
    terms: &'a Terms,
    keyring: &'a Keyring,
    number: CommitmentNumber,
    keys: CommitmentKeys,
}

impl<'a> RevokedCommitment<'a> {
    /// The peer's commitment `number`, which it revoked with `secret`.
    pub fn new(
        terms: &'a Terms,
        keyring: &'a Keyring,
        number: CommitmentNumber,
        secret: &SecretKey,
    ) -> Self {
        let keys = CommitmentKeys::remote(keyring, curve::public_key(secret), true);
        RevokedCommitment { terms, keyring, number, keys }
    }

    /// The witness script of the peer's own output.
    pub fn to_local_script(&self) -> ScriptBuf {
        to_local_script(&self.keys, self.terms.remote.delay)
    }

    /// The witness script of `htlc`'s output.
    pub fn htlc_script(&self, htlc: &RetiredHtlc) -> ScriptBuf {
        htlc_script(&self.keys, htlc.direction == Direction::Incoming, &htlc.hash160, htlc.expiry)
    }

    /// Its id, if it paid so much to the peer, to us and to each HTLC.
    pub fn txid(&self, theirs: Amount, ours: Amount, htlcs: &[(&RetiredHtlc, Amount)]) -> Txid {
        let RevokedCommitment { terms, keyring, number, .. } = *self;
        let output = |&(htlc, amount)| P2wsh::of(&self.htlc_script(htlc)).output(amount);
        let mut outputs: Vec<TxOut> = htlcs.iter().map(output).collect();
        let owner = (Side::Remote, P2wsh::of(&self.to_local_script()));
        outputs.extend(balance_outputs(terms, keyring, owner, [theirs, ours], htlcs.len()));
        outputs.sort();
        numbered_spend(keyring, number, outputs).compute_txid()
    }
}
