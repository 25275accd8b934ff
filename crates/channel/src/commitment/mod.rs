//! Commitment transactions and their scripts (BOLT 3, `option_anchors`).
//!
//! LDK's `CommitmentTransaction` derives four keys from public points for every commitment. Here
//! the HTLC keys are derived only if there is an HTLC output, and by faster means.
//! The tests compare the result with LDK's and with the BOLT's vectors.

mod keyring;
mod keys;
mod revoked;
mod scripts;

use arrayvec::ArrayVec;
use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::secp256k1::PublicKey;
use bitcoin::secp256k1::ecdsa::Signature;
use bitcoin::sighash::SighashCache;
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, EcdsaSighashType, OutPoint, Script, ScriptBuf, Sequence, Transaction, TxIn, TxOut,
    Txid, Witness,
};
use serde::{Deserialize, Serialize};

pub use keyring::Keyring;
pub(crate) use keys::Derivation;
pub use keys::{CommitmentKeys, HtlcKeys, htlc_secret};
pub use revoked::RevokedCommitment;
pub use scripts::{
    anchor_script, funding_keys, funding_script, htlc_script, to_local_script, to_remote_script,
};

use self::scripts::P2wsh;
use crate::{
    CommitmentNumber, Direction, Feerate, Funding, Height, HtlcId, Msat, PaymentHash, Side, Terms,
};

/// The value of each of a commitment's two anchor outputs.
pub const ANCHOR: Amount = Amount::from_sat(330);
const BASE_WEIGHT: u64 = 1124;
const HTLC_WEIGHT: u64 = 172;

pub(crate) fn weight(htlc_outputs: usize) -> u64 {
    BASE_WEIGHT + HTLC_WEIGHT * htlc_outputs as u64
}

/// What a commitment with this many HTLC outputs costs its funder: the fee and both anchors.
pub fn funder_cost(feerate: Feerate, htlc_outputs: usize) -> Amount {
    feerate.fee(weight(htlc_outputs)) + ANCHOR * 2
}

/// An HTLC as a commitment sees it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Htlc {
    /// Who offered it.
    pub direction: Direction,
    /// Its id among those of its direction.
    pub id: HtlcId,
    /// Its amount.
    pub amount: Msat,
    /// The hash that locks it.
    pub hash: PaymentHash,
    /// Its expiry.
    pub expiry: Height,
}

/// Everything that one commitment settles.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents {
    /// The side that can broadcast it.
    pub owner: Side,
    /// Its number among that side's commitments.
    pub number: CommitmentNumber,
    /// Its fee rate.
    pub feerate: Feerate,
    /// Our balance, less our pending HTLCs, before any fee.
    pub local: Msat,
    /// The peer's balance, likewise.
    pub remote: Msat,
    /// The pending HTLCs, with those too small for an output.
    pub htlcs: Vec<Htlc>,
}

/// An HTLC that has an output.
#[derive(Clone, Debug)]
pub struct HtlcOutput {
    /// The HTLC.
    pub htlc: Htlc,
    /// The output's index.
    pub vout: u32,
    /// Its witness script.
    pub script: ScriptBuf,
}

/// A commitment transaction, without signatures.
#[derive(Clone, Debug)]
pub struct Commitment {
    /// The side that can broadcast it.
    pub owner: Side,
    /// Its number among that side's commitments.
    pub number: CommitmentNumber,
    /// The keys in its scripts.
    pub keys: CommitmentKeys,
    /// The transaction.
    pub transaction: Transaction,
    /// Its id.
    pub txid: Txid,
    /// Its HTLC outputs, in order.
    pub htlcs: Vec<HtlcOutput>,
    /// The witness script of the owner's output and of its HTLC transactions' outputs.
    pub to_local_script: ScriptBuf,
    to_local: P2wsh,
}

impl Htlc {
    /// Whether `side` offered it.
    pub fn is_offered_by(&self, side: Side) -> bool {
        (self.direction == Direction::Outgoing) == (side == Side::Local)
    }
}

impl Contents {
    /// The balance of `side`.
    pub fn balance(&self, side: Side) -> Msat {
        match side {
            Side::Local => self.local,
            Side::Remote => self.remote,
        }
    }

    /// The number and the value of the HTLCs that `side` offered.
    pub fn offered_by(&self, side: Side) -> (usize, Msat) {
        let offered = self.htlcs.iter().filter(|htlc| htlc.is_offered_by(side));
        offered.fold((0, Msat::ZERO), |(count, value), htlc| (count + 1, value + htlc.amount))
    }

    /// The HTLCs that are large enough for an output. Their transactions pay no fee of their own,
    /// so the fee rate plays no part.
    pub fn untrimmed(&self, terms: &Terms) -> impl Iterator<Item = &Htlc> {
        let dust_limit = terms.party(self.owner).dust_limit;
        self.htlcs.iter().filter(move |htlc| htlc.amount.floor() >= dust_limit)
    }

    /// What this commitment costs its funder.
    pub fn funder_cost(&self, terms: &Terms) -> Amount {
        funder_cost(self.feerate, self.untrimmed(terms).count())
    }

    /// What `side`'s own output would hold.
    pub fn payout(&self, terms: &Terms, side: Side) -> Amount {
        let cost = if side == terms.funder { self.funder_cost(terms) } else { Amount::ZERO };
        self.balance(side).floor().checked_sub(cost).unwrap_or(Amount::ZERO)
    }
}

impl Commitment {
    /// Builds the transaction with the keys that it needs, given its per-commitment point.
    pub fn derive(
        terms: &Terms,
        keyring: &Keyring,
        contents: &Contents,
        point: PublicKey,
    ) -> Commitment {
        let with_htlcs = contents.untrimmed(terms).next().is_some();
        let keys = match contents.owner {
            Side::Local => CommitmentKeys::local(keyring, contents.number, point, with_htlcs),
            Side::Remote => CommitmentKeys::remote(keyring, point, with_htlcs),
        };
        Commitment::build(terms, keyring, contents, keys)
    }

    /// Builds the transaction. `keys` must have HTLC keys if any HTLC has an output.
    pub(crate) fn build(
        terms: &Terms,
        keyring: &Keyring,
        contents: &Contents,
        keys: CommitmentKeys,
    ) -> Commitment {
        let owner = contents.owner;
        let to_local_script = to_local_script(&keys, terms.party(owner).delay);
        let to_local = P2wsh::of(&to_local_script);

        let mut outputs = Vec::with_capacity(contents.htlcs.len() + 4);
        for htlc in contents.untrimmed(terms) {
            let offered = htlc.is_offered_by(owner);
            let script = htlc_script(&keys, offered, &htlc.hash.hash160(), htlc.expiry);
            outputs.push((P2wsh::of(&script).output(htlc.amount.floor()), Some((*htlc, script))));
        }
        let htlc_count = outputs.len();
        let payouts = [owner, owner.other()].map(|side| contents.payout(terms, side));
        let balances = balance_outputs(terms, keyring, (owner, to_local), payouts, htlc_count);
        outputs.extend(balances.into_iter().map(|output| (output, None)));
        let expiry = |htlc: &Option<(Htlc, _)>| htlc.as_ref().map(|(htlc, _)| htlc.expiry);
        outputs
            .sort_by(|(a, a_htlc), (b, b_htlc)| a.cmp(b).then(expiry(a_htlc).cmp(&expiry(b_htlc))));

        let (mut output, mut htlcs) =
            (Vec::with_capacity(outputs.len()), Vec::with_capacity(htlc_count));
        for ((paid, htlc), vout) in outputs.into_iter().zip(0..) {
            output.push(paid);
            htlcs.extend(htlc.map(|(htlc, script)| HtlcOutput { htlc, vout, script }));
        }
        let transaction = numbered_spend(keyring, contents.number, output);
        let txid = transaction.compute_txid();
        Commitment {
            owner,
            number: contents.number,
            keys,
            transaction,
            txid,
            htlcs,
            to_local_script,
            to_local,
        }
    }

    /// The owner's HTLC-timeout or HTLC-success transaction for `output`, without its witness.
    pub fn htlc_transaction(&self, output: &HtlcOutput) -> Transaction {
        let htlc = &output.htlc;
        let lock_time = if htlc.is_offered_by(self.owner) { htlc.expiry.0 } else { 0 };
        let payout = self.to_local.output(htlc.amount.floor());
        spend(OutPoint::new(self.txid, output.vout), Sequence(1), lock_time, vec![payout])
    }

    /// What the other side signs so that the owner can spend `output`.
    pub fn htlc_digest(&self, output: &HtlcOutput) -> [u8; 32] {
        let (transaction, value) = (self.htlc_transaction(output), output.htlc.amount.floor());
        digest((&transaction, 0), &output.script, value, EcdsaSighashType::SinglePlusAnyoneCanPay)
    }
}

/// The anchors and both sides' own outputs. The owner's payout comes first.
fn balance_outputs(
    terms: &Terms,
    keyring: &Keyring,
    (owner, to_local): (Side, P2wsh),
    payouts: [Amount; 2],
    htlc_outputs: usize,
) -> ArrayVec<TxOut, 4> {
    let (mut outputs, other) = (ArrayVec::new(), owner.other());
    let scripts = [(owner, to_local), (other, keyring.bases(other).to_remote)];
    for ((side, script), value) in scripts.into_iter().zip(payouts) {
        let has_output = value >= terms.party(owner).dust_limit;
        if has_output {
            outputs.push(script.output(value));
        }
        if has_output || htlc_outputs > 0 {
            outputs.push(keyring.bases(side).anchor.output(ANCHOR));
        }
    }
    outputs
}

/// The spend of the funding output that hides `number`.
fn numbered_spend(keyring: &Keyring, number: CommitmentNumber, output: Vec<TxOut>) -> Transaction {
    let obscured = number.0 ^ keyring.obscuring_factor;
    let sequence = Sequence(0x80 << 24 | (obscured >> 24) as u32);
    let lock_time = 0x20 << 24 | obscured as u32 & 0xff_ffff;
    spend(keyring.funding.outpoint, sequence, lock_time, output)
}

fn spend(input: OutPoint, sequence: Sequence, lock_time: u32, output: Vec<TxOut>) -> Transaction {
    Transaction {
        version: Version::TWO,
        lock_time: LockTime::from_consensus(lock_time),
        input: vec![TxIn { previous_output: input, sequence, ..TxIn::default() }],
        output,
    }
}

fn digest(
    (spend, input): (&Transaction, usize),
    script: &Script,
    value: Amount,
    kind: EcdsaSighashType,
) -> [u8; 32] {
    let hash = SighashCache::new(spend).p2wsh_signature_hash(input, script, value, kind);
    hash.expect("the transaction has that input").to_byte_array()
}

/// What each side signs to spend the funding output with `spend`.
pub fn funding_digest(funding: &Funding, spend: &Transaction) -> [u8; 32] {
    funding_input_digest(funding, spend, 0)
}

/// The same for a spend that has the funding output as this `input` among others.
pub(crate) fn funding_input_digest(
    funding: &Funding,
    spend: &Transaction,
    input: usize,
) -> [u8; 32] {
    digest((spend, input), &funding.script(), funding.capacity, EcdsaSighashType::All)
}

/// Whether `tx` has the shape of a commitment, of any channel.
pub fn is_commitment(tx: &Transaction) -> bool {
    let is_numbered = tx.lock_time.to_consensus_u32() >> 24 == 0x20;
    is_numbered && matches!(&tx.input[..], [input] if input.sequence.0 >> 24 == 0x80)
}

/// Whether `tx` spends the `funding` output, which holds `capacity`, with a signature by `key`. A
/// block may have that on any input, and with either value of S.
pub fn has_signed(tx: &Transaction, funding: OutPoint, capacity: Amount, key: &PublicKey) -> bool {
    let Some(index) = tx.input.iter().position(|it| it.previous_output == funding) else {
        return false;
    };
    let witness = &tx.input[index].witness;
    let script = witness.witness_script().unwrap_or(Script::new());
    let digest = SighashCache::new(tx)
        .p2wsh_signature_hash(index, script, capacity, EcdsaSighashType::All)
        .expect("it has that input");
    witness.iter().take(3).flat_map(bitcoin::ecdsa::Signature::from_slice).any(|mut it| {
        it.signature.normalize_s();
        crate::curve::verify(digest.to_byte_array(), &it.signature, key)
    })
}

/// Completes `spend` of the funding output with both sides' signatures.
pub fn with_signatures(
    funding: &Funding,
    mut spend: Transaction,
    local: Signature,
    remote: Signature,
) -> Transaction {
    spend.input[0].witness = funding_witness(funding, local, remote);
    spend
}

pub(crate) fn funding_witness(funding: &Funding, local: Signature, remote: Signature) -> Witness {
    let local_first = funding.local_key < funding.remote_key;
    let mut witness = Witness::from_slice(&[[]]);
    for signature in if local_first { [local, remote] } else { [remote, local] } {
        witness.push_ecdsa_signature(&bitcoin::ecdsa::Signature::sighash_all(signature));
    }
    witness.push(funding.script());
    witness
}
