//! Transactions that take channel outputs, before the wallet has given them a fee.

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::SecretKey;
use bitcoin::sighash::SighashCache;
use bitcoin::transaction::{InputWeightPrediction, Version};
use bitcoin::{
    Amount, EcdsaSighashType, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness,
    ecdsa,
};
use picket_channel::{Height, curve};

/// The longest DER signature with a low S, and its sighash byte.
const SIGNATURE_BYTES: usize = 72;

/// Outputs to spend together.
#[derive(Clone)]
pub struct Claim {
    /// The first inputs of the transaction. The wallet may add coins after them.
    pub inputs: Vec<Input>,
    /// The first outputs, which the peer's signatures tie to the inputs. The wallet gets the rest.
    pub outputs: Vec<TxOut>,
    /// The transaction's lock time.
    pub lock_time: LockTime,
    /// The height by which it must confirm, if waiting can lose money.
    pub deadline: Option<Height>,
    /// What is lost if it never confirms.
    pub stake: Amount,
    /// Whether an incoming HTLC waits for it, so that a delay would close a second channel.
    pub holds_up_a_forward: bool,
    /// The unconfirmed transaction, if this claim spends it in order to pay for it.
    pub parent: Option<Parent>,
}

/// An unconfirmed transaction that its child pays for.
#[derive(Clone)]
pub struct Parent {
    /// The transaction.
    pub tx: Transaction,
    /// What it pays by itself.
    pub fee: Amount,
}

impl Parent {
    /// `tx`, which spends a funding output of `capacity`.
    pub fn closing(tx: Transaction, capacity: Amount) -> Parent {
        Parent { fee: capacity - tx.output.iter().map(|output| output.value).sum(), tx }
    }
}

/// One channel output, and the way to spend it.
#[derive(Clone)]
pub struct Input {
    /// The output.
    pub outpoint: OutPoint,
    /// Its value.
    pub value: Amount,
    pub(crate) sequence: Sequence,
    pub(crate) key: SecretKey,
    /// The witness is `before`, our signature, `after` and `script`.
    pub(crate) before: Vec<Vec<u8>>,
    pub(crate) after: Option<Vec<u8>>,
    pub(crate) script: ScriptBuf,
}

impl Input {
    fn witness(&self, signature: &[u8]) -> Witness {
        let before = self.before.iter().map(Vec::as_slice);
        let items = before.chain([signature]).chain(self.after.as_deref());
        // A key's script is signed for, but not shown.
        let script = (!self.script.is_p2pkh()).then_some(self.script.as_bytes());
        Witness::from_slice(&items.chain(script).collect::<Vec<_>>())
    }

    /// An upper bound on its weight.
    pub fn weight(&self) -> InputWeightPrediction {
        InputWeightPrediction::new(0, self.witness(&[0; SIGNATURE_BYTES]).iter().map(<[u8]>::len))
    }
}

impl Claim {
    /// A child that pays for `parent` out of our own output `vout`. That must be the P2WPKH output
    /// of `key`.
    pub fn child_of(parent: Parent, vout: u32, key: SecretKey) -> Claim {
        let public = bitcoin::PublicKey::new(curve::public_key(&key));
        let input = Input {
            outpoint: OutPoint::new(parent.tx.compute_txid(), vout),
            value: parent.tx.output[vout as usize].value,
            sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
            key,
            before: Vec::new(),
            after: Some(public.to_bytes()),
            script: ScriptBuf::new_p2pkh(&public.pubkey_hash()),
        };
        Claim {
            stake: input.value,
            inputs: vec![input],
            outputs: Vec::new(),
            lock_time: LockTime::ZERO,
            deadline: None,
            holds_up_a_forward: false,
            parent: Some(parent),
        }
    }

    /// Whether it takes back HTLCs that the peer can still claim with their preimages.
    pub fn is_timeout(&self) -> bool {
        self.lock_time != LockTime::ZERO
    }

    /// The transaction with the wallet's `coins` and `change` added, and all but those coins signed.
    pub fn transaction(&self, coins: &[OutPoint], change: Vec<TxOut>) -> Transaction {
        let own = self.inputs.iter().map(|input| (input.outpoint, input.sequence));
        let added = coins.iter().map(|coin| (*coin, Sequence::ENABLE_RBF_NO_LOCKTIME));
        let input = (own.chain(added))
            .map(|(previous_output, sequence)| TxIn {
                previous_output,
                sequence,
                ..TxIn::default()
            })
            .collect();
        let output = [self.outputs.clone(), change].concat();
        let tx = Transaction { version: Version::TWO, lock_time: self.lock_time, input, output };
        let mut cache = SighashCache::new(tx);
        for (index, input) in self.inputs.iter().enumerate() {
            let hash = cache.p2wsh_signature_hash(
                index,
                &input.script,
                input.value,
                EcdsaSighashType::All,
            );
            let signature =
                curve::sign(hash.expect("the input exists").to_byte_array(), &input.key);
            let signature = ecdsa::Signature::sighash_all(signature).serialize();
            *cache.witness_mut(index).expect("the input exists") = input.witness(&signature);
        }
        cache.into_transaction()
    }
}
