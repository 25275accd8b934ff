//! Commitments name their funding transaction by its id, so nobody must be able to change that.

use anyhow::{Context, Result, anyhow, ensure};
use bdk_wallet::miniscript::Interpreter;
use bdk_wallet::miniscript::interpreter::{KeySigPair, SatisfiedConstraint};
use bdk_wallet::miniscript::psbt::PsbtExt;
use bitcoin::script::{Builder, PushBytes};
use bitcoin::secp256k1::Secp256k1;
use bitcoin::sighash::Prevouts;
use bitcoin::{EcdsaSighashType, Psbt, Script, ScriptBuf, TapSighashType, Transaction, TxOut};

/// The transaction of `psbt` under its final id, with the witness of each input that is fully signed.
///
/// Unless every input is final, it may panic or never end: run it in a process of its own.
pub fn transaction_of(mut psbt: Psbt) -> Result<Transaction> {
    for (index, (input, spend)) in psbt.inputs.iter().zip(&psbt.unsigned_tx.input).enumerate() {
        let coin = spend.previous_output;
        let made_it = |tx: &Transaction| {
            tx.compute_txid() == coin.txid && (coin.vout as usize) < tx.output.len()
        };
        let is_sound = input.non_witness_utxo.as_ref().is_none_or(made_it);
        ensure!(is_sound, "input {index} of the PSBT comes with the wrong previous transaction");
    }
    let (mut tx, context) = (psbt.unsigned_tx.clone(), Secp256k1::verification_only());
    for (index, spend) in tx.input.iter_mut().enumerate() {
        if psbt.inputs[index].final_script_witness.is_none() {
            // One that lacks signatures stays as it is.
            psbt.finalize_inp_mut(&context, index).ok();
        }
        let input = &psbt.inputs[index];
        let nested = || input.redeem_script.as_deref().and_then(pushing);
        spend.script_sig = input.final_script_sig.clone().or_else(nested).unwrap_or_default();
        spend.witness = input.final_script_witness.clone().unwrap_or_default();
    }
    Ok(tx)
}

fn pushing(script: &Script) -> Option<ScriptBuf> {
    let bytes = <&PushBytes>::try_from(script.as_bytes()).ok()?;
    Some(Builder::new().push_slice(bytes).into_script())
}

/// Requires that each of the `spent` outputs is segwit, natively or inside P2SH.
pub(crate) fn check_coins(tx: &Transaction, spent: &[TxOut]) -> Result<()> {
    let is_version_0 = |script: &Script| script.is_p2wpkh() || script.is_p2wsh();
    for (index, (input, TxOut { script_pubkey, .. })) in tx.input.iter().zip(spent).enumerate() {
        let is_segwit = match input.script_sig.redeem_script() {
            Some(inner) => is_version_0(inner) && *script_pubkey == inner.to_p2sh(),
            None => is_version_0(script_pubkey) || script_pubkey.is_p2tr(),
        };
        let signed = input.script_sig.redeem_script().and_then(pushing).unwrap_or_default();
        ensure!(
            !is_segwit || input.script_sig == signed,
            "input {index} has a script that signing would replace, and the transaction's id with it"
        );
        ensure!(
            is_segwit,
            "input {index} is not segwit, so the transaction's id could change and its channels' \
             coins be lost; spend only segwit coins"
        );
    }
    Ok(())
}

/// Requires that each input has valid signatures, which cover the whole transaction.
pub(crate) fn check_signatures(tx: &Transaction, spent: &[TxOut]) -> Result<()> {
    let (context, all) = (Secp256k1::verification_only(), Prevouts::All(spent));
    for (index, (input, coin)) in tx.input.iter().zip(spent).enumerate() {
        ensure!(!input.witness.is_empty(), "input {index} is not fully signed");
        let (script, witness) = (&input.script_sig, &input.witness);
        let interpreter = Interpreter::from_txdata(
            &coin.script_pubkey,
            script,
            witness,
            input.sequence,
            tx.lock_time,
        )
        .with_context(|| format!("the witness of input {index} cannot be checked"))?;
        let mut covers_all = Vec::new();
        for step in interpreter.iter(&context, tx, index, &all) {
            use SatisfiedConstraint::{PublicKey, PublicKeyHash};
            let step = step.map_err(|why| anyhow!("input {index} is wrongly signed: {why}"))?;
            if let PublicKey { key_sig } | PublicKeyHash { key_sig, .. } = step {
                covers_all.push(match key_sig {
                    KeySigPair::Ecdsa(_, it) => it.sighash_type == EcdsaSighashType::All,
                    KeySigPair::Schnorr(_, it) => {
                        matches!(it.sighash_type, TapSighashType::Default | TapSighashType::All)
                    }
                });
            }
        }
        ensure!(
            !covers_all.is_empty() && !covers_all.contains(&false),
            "input {index} is not signed with SIGHASH_ALL, so the transaction's id could change"
        );
    }
    Ok(())
}
