//! Money from nowhere. A faucet transaction spends a coin that the chain invents on first sight,
//! so any process can build one without asking, and 50,000 of them do not depend on one another.

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::transaction::Version;
use bitcoin::{OutPoint, Sequence, Transaction, TxIn, TxOut, Txid, Witness};

const MARK: &[u8; 16] = b"simulated faucet";

/// A transaction that pays `outputs`, not yet broadcast. It pays no fee and is mined regardless.
pub fn transaction(outputs: Vec<TxOut>) -> Transaction {
    let mut coin: [u8; 32] = rand::random();
    coin[..MARK.len()].copy_from_slice(MARK);
    let input = TxIn {
        previous_output: OutPoint::new(Txid::from_byte_array(coin), 0),
        sequence: Sequence::MAX,
        // Lightning nodes refuse a funding transaction whose inputs have no witness.
        witness: Witness::from_slice(&[[1]]),
        ..TxIn::default()
    };
    let lock_time = LockTime::ZERO;
    Transaction { version: Version::TWO, lock_time, input: vec![input], output: outputs }
}

/// Whether [`transaction`] built this.
pub fn is_faucet(tx: &Transaction) -> bool {
    matches!(&tx.input[..], [only] if only.previous_output.txid.as_byte_array().starts_with(MARK))
}
