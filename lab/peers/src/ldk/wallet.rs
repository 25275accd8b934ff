//! The coins with which a peer pays for anchors and HTLC transactions: one from the faucet a claim.

use std::collections::HashMap;
use std::sync::Arc;

use bitcoin::opcodes::OP_TRUE;
use bitcoin::{Amount, OutPoint, Psbt, ScriptBuf, Transaction, TxOut, Witness};
use lightning::chain::ClaimId;
use lightning::events::bump_transaction::sync::CoinSelectionSourceSync;
use lightning::events::bump_transaction::{CoinSelection, Input, Utxo};
use parking_lot::Mutex;
use picket_simchain::faucet;

use super::Hooks;

/// An empty script signature, and a witness of one item of one byte.
const SATISFACTION_WEIGHT: u64 = 4 + 3;
const INPUT_WEIGHT: u64 = 40 * 4;
const FRAME_WEIGHT: u64 = 10 * 4 + 2;

pub(crate) struct Wallet {
    hooks: Arc<Hooks>,
    coins: Mutex<HashMap<ClaimId, OutPoint>>,
}

impl Wallet {
    pub fn new(hooks: Arc<Hooks>) -> Self {
        Self { hooks, coins: Mutex::default() }
    }
}

fn anyone_can_spend() -> ScriptBuf {
    ScriptBuf::builder().push_opcode(OP_TRUE).into_script()
}

impl CoinSelectionSourceSync for Wallet {
    fn select_confirmed_utxos(
        &self,
        claim: ClaimId,
        must_spend: Vec<Input>,
        must_pay_to: &[TxOut],
        feerate_per_kw: u32,
        _max_weight: u64,
    ) -> Result<CoinSelection, ()> {
        let output = TxOut { value: Amount::ONE_BTC, script_pubkey: anyone_can_spend().to_p2wsh() };
        let outpoint = *self.coins.lock().entry(claim).or_insert_with(|| {
            let tx = faucet::transaction(vec![output.clone()]);
            let outpoint = OutPoint::new(tx.compute_txid(), 0);
            self.hooks.broadcasts.lock().push(vec![tx]);
            outpoint
        });

        let satisfactions = must_spend.iter().map(|input| input.satisfaction_weight);
        let inputs = satisfactions.chain([SATISFACTION_WEIGHT]).map(|weight| INPUT_WEIGHT + weight);
        let outputs = must_pay_to.iter().chain([&output]).map(|output| output.weight().to_wu());
        let weight = FRAME_WEIGHT + inputs.chain(outputs).sum::<u64>();
        let fee = Amount::from_sat((weight * u64::from(feerate_per_kw)).div_ceil(1_000));
        let spent: Amount = must_spend.iter().map(|input| input.previous_utxo.value).sum();
        let paid: Amount = must_pay_to.iter().map(|output| output.value).sum();
        let change = (output.value + spent).checked_sub(paid + fee).ok_or(())?;

        Ok(CoinSelection {
            change_output: Some(TxOut { value: change, ..output.clone() }),
            confirmed_utxos: vec![Utxo {
                outpoint,
                output,
                satisfaction_weight: SATISFACTION_WEIGHT,
            }],
        })
    }

    /// LDK puts the coin last, and signs the other inputs itself.
    fn sign_psbt(&self, psbt: Psbt) -> Result<Transaction, ()> {
        let mut tx = psbt.unsigned_tx;
        tx.input.last_mut().ok_or(())?.witness = Witness::from_slice(&[anyone_can_spend()]);
        Ok(tx)
    }
}
