//! Transactions that take channel outputs, before the wallet has given them a fee.

use std::borrow::Borrow;

use bitcoin::absolute::LockTime;
use bitcoin::hashes::{Hash, hash160, sha256};
use bitcoin::secp256k1::{PublicKey, SecretKey};
use bitcoin::sighash::SighashCache;
use bitcoin::transaction::{InputWeightPrediction, Version};
use bitcoin::{
    Amount, EcdsaSighashType, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness,
    ecdsa,
};
use picket_channel::commitment::ANCHOR;
use picket_channel::{Height, curve};

use crate::Kin;
use crate::bid::price_of_patience;

/// The longest DER signature with a low S, and its sighash byte.
const SIGNATURE_BYTES: usize = 72;
/// The length of every signature that we make, without that byte. About half of all have it. The
/// peer can leave a child no room to grow, so a replacement must not be longer by chance.
const DER_BYTES: usize = 70;
/// This many of the heaviest kind leave room for coins and change in a standard transaction.
const MAX_INPUTS: usize = 400;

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
    /// What is lost if it misses that.
    pub stake: Amount,
    /// The most that it may pay in order to keep up with the estimate.
    pub budget: Amount,
    /// The unconfirmed transaction, if this claim spends it in order to pay for it.
    pub parent: Option<Parent>,
    /// Whether it goes out even while its parent pays enough. From Bitcoin Core 31 the peer can fill
    /// the parent's cluster, and only a child that is in it already can then be raised.
    pub keeps_place: bool,
    /// What further outputs must be to join it, if any may.
    pub kin: Option<Kin>,
}

/// An unconfirmed transaction that its child pays for.
#[derive(Clone)]
pub struct Parent {
    /// The transaction.
    pub tx: Transaction,
    /// What it pays by itself.
    pub fee: Amount,
    /// The weight of an unconfirmed splice that it spends. `fee` then includes that one's.
    pub behind: bitcoin::Weight,
}

impl Parent {
    /// `tx`, if it can be a spend of a funding output of `capacity`.
    pub fn closing(tx: Transaction, capacity: Amount) -> Option<Parent> {
        let fee = tx.output.iter().try_fold(capacity, |left, paid| left.checked_sub(paid.value))?;
        Some(Parent { tx, fee, behind: bitcoin::Weight::ZERO })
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
    /// The P2WPKH output of the key pair `key` and `public`.
    pub fn coin(outpoint: OutPoint, value: Amount, key: SecretKey, public: PublicKey) -> Input {
        let public = bitcoin::PublicKey::new(public);
        Input {
            outpoint,
            value,
            sequence: Sequence::ENABLE_RBF_NO_LOCKTIME,
            key,
            before: Vec::new(),
            after: Some(public.to_bytes()),
            script: ScriptBuf::new_p2pkh(&public.pubkey_hash()),
        }
    }

    /// Whether `tx` spends the output by a branch of its script other than ours.
    pub fn is_rivalled_by(&self, tx: &Transaction) -> bool {
        is_rival(tx, self.outpoint, &self.witness(&[]))
    }

    /// Whether `tx`, whose hashes are in `cache`, spends the output with another's signature. Every
    /// real rival does. The peer's signature in our own claim counts only beside a true secret.
    pub fn is_signed_away(
        &self,
        tx: &Transaction,
        cache: &mut SighashCache<impl Borrow<Transaction>>,
    ) -> bool {
        let mut inputs = tx.input.iter().enumerate();
        let Some((index, spend)) = inputs.find(|it| it.1.previous_output == self.outpoint) else {
            return false;
        };
        let pushes = self.script.instructions().flatten();
        let pushes =
            Vec::from_iter(pushes.filter_map(|it| Some(it.push_bytes()?.as_bytes().to_vec())));
        // The script has the hashes of the preimage and of the revocation key.
        let is_named =
            |it: &&[u8]| pushes.contains(&hash160::Hash::hash(it).to_byte_array().to_vec());
        let secret = spend.witness.second_to_last().filter(is_named);
        let ours = curve::public_key(&self.key);
        let keys = pushes.iter().map(Vec::as_slice).chain(secret).flat_map(PublicKey::from_slice);
        let keys = Vec::from_iter(keys.filter(|key| *key != ours));
        let mut signatures = spend.witness.iter().take(3).flat_map(ecdsa::Signature::from_slice);
        signatures.any(|mut it| {
            it.signature.normalize_s();
            if secret.is_none() && self.before.contains(&it.to_vec()) {
                return false;
            }
            let hash = cache.p2wsh_signature_hash(index, &self.script, self.value, it.sighash_type);
            let digest = hash.expect("it has that input").to_byte_array();
            keys.iter().any(|key| curve::verify(digest, &it.signature, key))
        })
    }

    /// Gives `tx`, whose first input this is, another witness id and the same txid. Bitcoin Core
    /// announces each witness id once, so a transaction that was replaced and is sent again as it
    /// was would reach no miner.
    pub fn sign_afresh(&self, tx: &mut Transaction, entropy: &[u8; 32]) {
        self.sign(&mut SighashCache::new(tx), 0, *entropy);
    }

    /// Its witness as input `index` of `tx`.
    pub fn witness_in(&self, tx: &Transaction, index: usize) -> Witness {
        let mut signed = tx.clone();
        self.sign(&mut SighashCache::new(&mut signed), index, [0; 32]);
        signed.input.swap_remove(index).witness
    }

    fn sign(
        &self,
        cache: &mut SighashCache<&mut Transaction>,
        index: usize,
        mut entropy: [u8; 32],
    ) {
        let hash =
            cache.p2wsh_signature_hash(index, &self.script, self.value, EcdsaSighashType::All);
        let digest = hash.expect("the input exists").to_byte_array();
        let signature = loop {
            let signature = curve::sign_afresh(digest, &self.key, &entropy);
            if signature.serialize_der().len() == DER_BYTES {
                break signature;
            }
            entropy = sha256::Hash::hash(&entropy).to_byte_array();
        };
        let signature = ecdsa::Signature::sighash_all(signature).serialize();
        *cache.witness_mut(index).expect("the input exists") = self.witness(&signature);
    }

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

/// Whether `tx` spends `outpoint` by another branch of its script than the witness `ours` does.
/// Only we can sign for our branch, so any other spend is a version of our own claim.
pub fn is_rival(tx: &Transaction, outpoint: OutPoint, ours: &Witness) -> bool {
    let mut spends = tx.input.iter().filter(|input| input.previous_output == outpoint);
    // A signature and a script or a key leave no room for a choice.
    ours.len() > 2 && spends.any(|input| input.witness.second_to_last() != ours.second_to_last())
}

impl Claim {
    /// A plain spend of `inputs` that is in no hurry and may pay `budget`.
    pub fn sweep(inputs: Vec<Input>, budget: Amount) -> Claim {
        Claim {
            inputs,
            outputs: Vec::new(),
            lock_time: LockTime::ZERO,
            deadline: None,
            stake: Amount::ZERO,
            budget,
            parent: None,
            keeps_place: false,
            kin: None,
        }
    }

    /// A child that spends `input` in order to pay for `parent`, which locks up `locked` of ours.
    pub fn child_of(parent: Parent, input: Input, locked: Amount) -> Claim {
        Claim { parent: Some(parent), ..Claim::sweep(vec![input], price_of_patience(locked)) }
    }

    /// The same, when missing `deadline` loses `stake`.
    pub fn due_by(self, deadline: Height, stake: Amount) -> Claim {
        // The quarter that is left pays for a later sweep.
        Claim { deadline: Some(deadline), stake, budget: self.budget + stake * 3 / 4, ..self }
    }

    /// The most that its transaction may pay, whatever coins, change or replacement that takes.
    pub fn limit(&self) -> Amount {
        self.budget.max(self.stake / 2)
    }

    /// Takes in the outputs of `other`, if one transaction can spend them all. Returns whether so.
    pub fn absorb(&mut self, other: &Claim) -> bool {
        let form = |it: &Claim| (it.lock_time, it.outputs.is_empty(), it.deadline.is_some());
        let fits =
            form(self) == form(other) && self.inputs.len() + other.inputs.len() <= MAX_INPUTS;
        if fits {
            self.inputs.extend_from_slice(&other.inputs);
            self.outputs.extend_from_slice(&other.outputs);
            self.deadline = self.deadline.min(other.deadline);
            (self.stake, self.budget) = (self.stake + other.stake, self.budget + other.budget);
        }
        fits
    }

    /// Whether the outputs of `other` may join it.
    pub fn has_room_for(&self, other: &Claim) -> bool {
        let count = self.inputs.len() + other.inputs.len();
        self.kin == other.kin && self.kin.is_some_and(|kin| count <= kin.batch_size())
    }

    /// Whether its own inputs cannot pay its fee.
    pub fn needs_coin(&self) -> bool {
        let spare = self.inputs.iter().skip(self.outputs.len()).map(|input| input.value);
        spare.sum::<Amount>() <= if self.parent.is_some() { ANCHOR } else { Amount::ZERO }
    }

    /// Whether it takes back HTLCs that the peer can still claim with their preimages.
    pub fn is_timeout(&self) -> bool {
        self.lock_time != LockTime::ZERO
    }

    /// The transaction with the wallet's `coins` and `change` added, signed.
    pub fn transaction(&self, coins: &[&Input], change: Vec<TxOut>) -> Transaction {
        let inputs = || self.inputs.iter().chain(coins.iter().copied());
        let input = inputs()
            .map(|input| TxIn {
                previous_output: input.outpoint,
                sequence: input.sequence,
                ..TxIn::default()
            })
            .collect();
        let output = [self.outputs.clone(), change].concat();
        let mut tx =
            Transaction { version: Version::TWO, lock_time: self.lock_time, input, output };
        let mut cache = SighashCache::new(&mut tx);
        inputs().enumerate().for_each(|(index, input)| input.sign(&mut cache, index, [0; 32]));
        tx
    }
}
