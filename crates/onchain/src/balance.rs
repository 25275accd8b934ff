//! Our balance on a commitment, found from what never changes about its channel.

use bitcoin::{OutPoint, ScriptBuf, Sequence, Transaction};
use lightning::ln::chan_utils::derive_private_key;
use picket_channel::commitment::{CommitmentKeys, Keyring, to_local_script, to_remote_script};
use picket_channel::{ChannelSecrets, Terms, curve};

use crate::Input;

impl Input {
    /// Our balance on a commitment of the peer's. Its key never changes, so even a commitment that
    /// we have no record of gives it up.
    pub fn remote_balance(
        terms: &Terms,
        secrets: &ChannelSecrets,
        tx: &Transaction,
    ) -> Option<Input> {
        let script = to_remote_script(&terms.local.keys.payment);
        let (outpoint, value) = find(tx, &script)?;
        let (sequence, key) = (Sequence::from_height(1), secrets.payment);
        Some(Input { outpoint, value, sequence, key, before: Vec::new(), after: None, script })
    }

    /// Our balance on a commitment of our own, which names its number.
    pub fn local_balance(
        terms: &Terms,
        secrets: &ChannelSecrets,
        tx: &Transaction,
    ) -> Option<Input> {
        let number = terms.commitment_number(tx)?;
        let point = curve::public_key(&secrets.commitment_secret(number));
        let keys = CommitmentKeys::local(&Keyring::new(terms, secrets), number, point, false);
        let script = to_local_script(&keys, terms.local.delay);
        let (outpoint, value) = find(tx, &script)?;
        let context = bitcoin::secp256k1::Secp256k1::signing_only();
        let key = derive_private_key(&context, &point, &secrets.delayed_payment_base);
        let (sequence, after) = (Sequence::from_height(terms.local.delay), Some(Vec::new()));
        Some(Input { outpoint, value, sequence, key, before: Vec::new(), after, script })
    }

    /// The confirmations that the output needs before the next block may spend it.
    pub fn delay(&self) -> u32 {
        if self.sequence.is_height_locked() { self.sequence.0 & 0xffff } else { 0 }
    }
}

fn find(tx: &Transaction, script: &ScriptBuf) -> Option<(OutPoint, bitcoin::Amount)> {
    let vout = crate::enforcer::position(tx, script)?;
    Some((OutPoint::new(tx.compute_txid(), vout), tx.output[vout as usize].value))
}
