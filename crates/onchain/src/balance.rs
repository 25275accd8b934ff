//! Our balance on a commitment, found from what never changes about its channel.

use bitcoin::{OutPoint, ScriptBuf, Sequence, Transaction};
use lightning::ln::chan_utils::derive_private_key;
use picket_channel::commitment::{CommitmentKeys, Keyring, to_local_script, to_remote_script};
use picket_channel::{ChannelSecrets, Funding, Terms, curve};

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

    /// The outputs of `tx` that are ours after the contest delay, if `commitment` is our own. `tx` is
    /// that commitment, or one of its HTLC transactions.
    pub fn delayed(
        (terms, funding): (&Terms, &Funding),
        secrets: &ChannelSecrets,
        commitment: &Transaction,
        tx: &Transaction,
    ) -> Vec<Input> {
        let Some(number) = terms.commitment_number(commitment) else { return Vec::new() };
        let point = curve::public_key(&secrets.commitment_secret(number));
        let keys =
            CommitmentKeys::local(&Keyring::new(terms, funding, secrets), number, point, false);
        let script = to_local_script(&keys, terms.local.delay);
        let context = bitcoin::secp256k1::Secp256k1::signing_only();
        let key = derive_private_key(&context, &point, &secrets.delayed_payment_base);
        let (txid, script_pubkey) = (tx.compute_txid(), script.to_p2wsh());
        let ours = (0..).zip(&tx.output).filter(|(_, it)| it.script_pubkey == script_pubkey);
        ours.map(|(vout, output)| Input {
            outpoint: OutPoint::new(txid, vout),
            value: output.value,
            sequence: Sequence::from_height(terms.local.delay),
            key,
            before: Vec::new(),
            after: Some(Vec::new()),
            script: script.clone(),
        })
        .collect()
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
