//! A transaction that may replace a channel's funding, and its signatures.

use bitcoin::amount::serde::as_sat;
use bitcoin::policy::MAX_STANDARD_TX_WEIGHT;
use bitcoin::{Amount, Script, SignedAmount, Transaction, TxOut, Txid, Witness};
use lightning::ln::msgs::{CommitmentSigned, TxSignatures};
use serde::{Deserialize, Serialize};

use super::construction::total;
use super::contribution::FUNDING_WITNESS_WEIGHT;
use super::{Contribution, Unfit, demand};
use crate::commitment::{funding_input_digest, funding_witness};
use crate::curve::{self, Signature};
use crate::{ChannelId, Feerate, Funding, Height, ShortChannelId, Side, encode};

const SIGHASH_ALL: u8 = 1;
/// What Bitcoin Core relays of a witness.
const MOST_ITEMS: usize = 100;
const MOST_ITEM_BYTES: usize = 80;
const MOST_SCRIPT_BYTES: usize = 3_600;

/// A transaction that both sides have built to spend a channel's funding into a new one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Splice {
    /// The new funding.
    pub funding: Funding,
    /// The one that it replaces.
    pub spends: Funding,
    /// Who asked for it, and pays for the parts that both share.
    pub initiator: Side,
    /// Without its witnesses.
    pub transaction: Transaction,
    /// What each of its inputs spends.
    pub spent: Vec<TxOut>,
    /// Our coins and outputs in it, and what our balance gains.
    pub ours: Contribution,
    /// What the peer's balance gains.
    #[serde(with = "as_sat")]
    pub remote_change: SignedAmount,
    /// What both sides pay together.
    pub fee: Amount,
    /// The rate that the initiator named.
    pub feerate: Feerate,
    /// The confirmations after which we take it to stay where it is.
    pub depth: u32,
    /// Who signs each input. `None` is the funding, which both do.
    pub(crate) owners: Vec<Option<Side>>,
    /// The peer's signatures on our commitment as a spend of the new funding.
    pub(crate) commitment: Option<CommitmentSignatures>,
    /// Those of our coins, once the chain service has made them and has passed the peer's coins.
    pub(crate) witnesses: Option<Vec<Witness>>,
    /// Our signature on the old funding, once it has been sent.
    pub(crate) given: Option<Signature>,
    pub(crate) taken: Option<PeerSignatures>,
    /// Whether the exchange of signatures is over, so that updates may flow.
    pub(crate) is_finished: bool,
}

/// A `commitment_signed` of the peer's.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct CommitmentSignatures {
    pub signature: Signature,
    pub htlc_signatures: Vec<Signature>,
}

/// Its `tx_signatures`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct PeerSignatures {
    pub shared: Signature,
    pub witnesses: Vec<Witness>,
}

/// A funding that a splice has spent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Replaced {
    /// The output.
    pub funding: Funding,
    /// The short id that the channel had by it.
    pub scid: ShortChannelId,
    /// The block of the splice.
    pub until: Height,
}

impl From<&CommitmentSigned> for CommitmentSignatures {
    fn from(signed: &CommitmentSigned) -> Self {
        let htlc_signatures = signed.htlc_signatures.iter().map(|&each| each.into()).collect();
        Self { signature: signed.signature.into(), htlc_signatures }
    }
}

impl Splice {
    /// The transaction's id.
    pub fn txid(&self) -> Txid {
        self.funding.outpoint.txid
    }

    /// Whether the peer may have our signature. From then on only the chain can end the splice.
    pub fn may_confirm(&self) -> bool {
        self.given.is_some() || self.is_finished
    }

    /// Whether the peer has our signature, and has kept its own.
    pub fn awaits_peer(&self) -> bool {
        self.given.is_some() && self.taken.is_none()
    }

    /// Whether we chose its fee rate, and the peer can neither lower that by a witness, nor keep the
    /// transaction for a day when it is too low.
    pub(crate) fn is_ours_alone(&self) -> bool {
        let is_kept = self.is_finished && self.awaits_peer();
        self.initiator == Side::Local && self.inputs_of(Side::Remote).next().is_none() && !is_kept
    }

    /// The indices of the inputs that spend the coins of `side`, in order.
    pub fn inputs_of(&self, side: Side) -> impl Iterator<Item = usize> {
        (0..self.owners.len()).filter(move |&index| self.owners[index] == Some(side))
    }

    /// The transaction to broadcast, once both sides have signed. Only a chain source can tell
    /// whether the peer's coins exist and its witnesses are valid.
    pub fn signed(&self) -> Option<Transaction> {
        let (taken, mut signed) = (self.taken.as_ref()?, self.transaction.clone());
        signed.input[self.shared_input()].witness =
            funding_witness(&self.spends, self.given?.into(), taken.shared.into());
        let ours = self.inputs_of(Side::Local).zip(self.witnesses.as_ref()?);
        for (index, witness) in ours.chain(self.inputs_of(Side::Remote).zip(&taken.witnesses)) {
            signed.input[index].witness = witness.clone();
        }
        Some(signed)
    }

    fn shared_input(&self) -> usize {
        self.owners.iter().position(Option::is_none).expect("a splice spends the funding")
    }

    /// What each side signs to spend the old funding.
    pub(crate) fn digest(&self) -> [u8; 32] {
        funding_input_digest(&self.spends, &self.transaction, self.shared_input())
    }

    /// The value of the inputs that `side` added. Whoever added less signs first.
    pub(crate) fn added_by(&self, side: Side) -> Amount {
        let shared = (side == self.initiator).then(|| self.shared_input());
        total(self.inputs_of(side).chain(shared).map(|index| &self.spent[index]))
    }

    /// Our `tx_signatures`, if they have been given.
    pub(crate) fn signatures_message(&self, id: ChannelId) -> Option<Vec<u8>> {
        Some(encode(&TxSignatures {
            channel_id: id.into(),
            tx_hash: self.txid(),
            witnesses: self.witnesses.clone()?,
            shared_input_signature: Some(self.given?.into()),
        }))
    }

    /// The peer's signature on the old funding, if it is valid.
    pub(crate) fn check_shared(&self, theirs: &TxSignatures) -> Result<Signature, Unfit> {
        demand!(theirs.tx_hash == self.txid(), "`tx_signatures` names another transaction");
        let key = self.spends.remote_key.key();
        let valid =
            theirs.shared_input_signature.filter(|it| curve::verify(self.digest(), it, &key));
        valid.map(Into::into).ok_or(Unfit("the signature on the funding is invalid".into()))
    }

    /// Checks the form of the `witnesses` for the coins of `side`.
    pub(crate) fn check_witnesses(&self, side: Side, witnesses: &[Witness]) -> Result<(), Unfit> {
        let (given, due) = (witnesses.len(), self.inputs_of(side).count());
        demand!(given == due, "there are {given} witnesses for {due} inputs");
        for (index, witness) in self.inputs_of(side).zip(witnesses) {
            let Some(first) = witness.nth(0) else {
                return Err(Unfit(format!("the witness of input {index} is empty")));
            };
            let script = &self.spent[index].script_pubkey;
            let has_flag =
                script.is_p2wpkh() || script.is_p2tr() && witness.len() == 1 && first.len() != 64;
            demand!(
                !has_flag || first.last() == Some(&SIGHASH_ALL),
                "the signature of input {index} does not cover the whole transaction"
            );
            demand!(is_standard(witness, script), "the witness of input {index} is not standard");
        }
        Ok(())
    }

    /// Refuses witnesses of the peer's with which the transaction would pay under half of `feerate`,
    /// or would not relay.
    pub(crate) fn check_padding(&self, theirs: &[Witness], feerate: Feerate) -> Result<(), Unfit> {
        let witnesses = theirs.iter().chain(self.witnesses.iter().flatten());
        let bytes = witnesses.map(|it| it.size() as u64).sum::<u64>();
        let weight = self.transaction.weight().to_wu() + bytes;
        let least = Feerate(feerate.0 / 2).max(Feerate::FLOOR).fee(weight);
        demand!(
            self.fee >= least && weight + FUNDING_WITNESS_WEIGHT < MAX_STANDARD_TX_WEIGHT.into(),
            "the sender's witnesses are larger than it has paid for"
        );
        Ok(())
    }
}

fn is_standard(witness: &Witness, spent: &Script) -> bool {
    // Those are the script, and for taproot its proof.
    let last = if spent.is_p2tr() { 2 } else { usize::from(spent.is_p2wsh()) };
    let items = witness.len().saturating_sub(last);
    let most = |at| if at < items { MOST_ITEM_BYTES } else { MOST_SCRIPT_BYTES };
    items <= MOST_ITEMS
        && witness.iter().enumerate().all(|(at, item)| item.len() <= most(at))
        && !(spent.is_p2tr() && witness.taproot_annex().is_some())
}
