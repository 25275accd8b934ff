//! Coins under one key, for every side of a test, and the consensus rules for what spends them.

use bitcoin::hashes::Hash;
use bitcoin::secp256k1::SecretKey;
use bitcoin::sighash::SighashCache;
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, CompressedPublicKey, EcdsaSighashType, OutPoint, ScriptBuf, Transaction, TxIn, TxOut,
    Txid, Witness, absolute, ecdsa,
};
use picket_channel::{Coin, Feerate, SpliceOrder, curve};

pub const RATE: Feerate = Feerate(1_000);
const COIN: Amount = Amount::from_sat(5_000_000);

fn secret() -> SecretKey {
    SecretKey::from_slice(&[3; 32]).unwrap()
}

pub fn pay(value: Amount) -> TxOut {
    let key = CompressedPublicKey(curve::public_key(&secret()));
    TxOut { value, script_pubkey: ScriptBuf::new_p2wpkh(&key.wpubkey_hash()) }
}

pub fn coin(number: u32) -> Coin {
    let input =
        TxIn { previous_output: OutPoint::new(Txid::all_zeros(), number), ..TxIn::default() };
    let (version, lock_time) = (Version::TWO, absolute::LockTime::ZERO);
    Coin {
        parent: Transaction { version, lock_time, input: vec![input], output: vec![pay(COIN)] },
        vout: 0,
    }
}

/// Adds exactly `sat` to our balance from coin `number`, or takes them out if they are negative.
pub fn order(sat: i64, feerate: Feerate, number: u32) -> SpliceOrder {
    let coins = Vec::from_iter((sat > 0).then(|| coin(number)));
    let mut order = SpliceOrder { feerate, coins, outputs: vec![pay(Amount::ZERO)] };
    let amount = Amount::from_sat(sat.unsigned_abs());
    order.outputs[0].value = if sat > 0 { COIN - amount } else { amount } - order.fee();
    order
}

pub fn witness(transaction: &Transaction, index: usize) -> Witness {
    let (script, all) = (pay(COIN).script_pubkey, EcdsaSighashType::All);
    let digest = SighashCache::new(transaction).p2wpkh_signature_hash(index, &script, COIN, all);
    let signature = curve::sign(digest.unwrap().to_byte_array(), &secret());
    Witness::p2wpkh(&ecdsa::Signature::sighash_all(signature), &curve::public_key(&secret()))
}

/// Every input's script is satisfied, and no coins are made.
pub fn assert_valid(transaction: &Transaction, spent: &[TxOut]) {
    let total = |outputs: &[TxOut]| outputs.iter().map(|it| it.value).sum::<Amount>();
    assert!(total(spent) > total(&transaction.output));
    assert_eq!(spent.len(), transaction.input.len());
    let bytes = bitcoin::consensus::serialize(transaction);
    for (index, TxOut { value, script_pubkey }) in spent.iter().enumerate() {
        bitcoinconsensus::verify(script_pubkey.as_bytes(), value.to_sat(), &bytes, None, index)
            .unwrap();
    }
}
