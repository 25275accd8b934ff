//! An outside wallet that funds and signs PSBTs.

use bitcoin::secp256k1::{Secp256k1, SecretKey};
use bitcoin::sighash::SighashCache;
use bitcoin::{
    Amount, CompressedPublicKey, EcdsaSighashType, OutPoint, Psbt, ScriptBuf, TxIn, TxOut, Witness,
    ecdsa,
};
use picket_lab::Scenario;

const COIN: Amount = Amount::from_sat(50_000_000);

/// An outside wallet with one confirmed coin.
pub struct Vault(pub OutPoint, pub TxOut);

pub fn keys() -> (SecretKey, CompressedPublicKey) {
    let secret = SecretKey::from_slice(&[9; 32]).unwrap();
    (secret, CompressedPublicKey(secret.public_key(&Secp256k1::new())))
}

pub fn segwit() -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&keys().1.wpubkey_hash())
}

impl Vault {
    pub fn new(scenario: &Scenario, script_pubkey: ScriptBuf) -> Vault {
        let coin = TxOut { value: COIN, script_pubkey };
        let txid = scenario.chain.fund(vec![coin.clone()]).unwrap().compute_txid();
        scenario.chain.mine(1).unwrap();
        Vault(OutPoint::new(txid, 0), coin)
    }

    pub fn fund(&self, template: &Psbt) -> Psbt {
        let mut tx = template.unsigned_tx.clone();
        let value = COIN - tx.output.iter().map(|it| it.value).sum() - Amount::from_sat(2_000);
        tx.output.push(TxOut { value, script_pubkey: segwit() });
        tx.input.push(TxIn { previous_output: self.0, ..TxIn::default() });
        let mut psbt = Psbt::from_unsigned_tx(tx).unwrap();
        psbt.inputs[0].witness_utxo = Some(self.1.clone());
        psbt.inputs[0].redeem_script = self.1.script_pubkey.is_p2sh().then(segwit);
        psbt
    }
}

pub fn signature(psbt: &Psbt, sighash_type: EcdsaSighashType) -> ecdsa::Signature {
    let mut cache = SighashCache::new(&psbt.unsigned_tx);
    let digest = cache.p2wpkh_signature_hash(0, &segwit(), COIN, sighash_type).unwrap();
    ecdsa::Signature {
        signature: Secp256k1::new().sign_ecdsa(&digest.into(), &keys().0),
        sighash_type,
    }
}

pub fn with_signature(psbt: &Psbt, signature: ecdsa::Signature) -> Psbt {
    let mut psbt = psbt.clone();
    psbt.inputs[0].final_script_witness = Some(Witness::p2wpkh(&signature, &keys().1.0));
    psbt
}

/// As a hardware wallet leaves it: signed, but not finalized.
pub fn signed(psbt: &Psbt) -> Psbt {
    let mut signed = psbt.clone();
    signed.inputs[0].partial_sigs.insert(keys().1.into(), signature(psbt, EcdsaSighashType::All));
    signed
}
