//! BOLT 2's interactive construction of a transaction.
//!
//! The peers take turns, and we answer each move at once. Our moves follow from the [`Plan`], so
//! the plan and the peer's moves are all the state that there is.

use std::collections::BTreeMap;

use bitcoin::absolute::LockTime;
use bitcoin::amount::serde::as_sat;
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, OutPoint, Script, Sequence, SignedAmount, Transaction, TxIn, TxOut, relative,
};
use lightning::ln::msgs::{TxAddInput, TxAddOutput, TxComplete};
use serde::{Deserialize, Serialize};

use super::contribution::{check_output, signed, weight};
use super::{Coin, Contribution, Splice, SpliceMessage, Unfit, demand};
use crate::{ChannelId, Feerate, Funding, Point, Side, curve, encode};

/// Of inputs, and of outputs. With standard scripts they weigh about a quarter of what relays.
const MOST_PARTS: usize = 252;
/// Enough to add and remove that many of both. Each move is logged.
const MOST_MOVES: usize = 1_024;
/// Implementations differ by a few bytes over the size of a witness.
const FEE_TOLERANCE_PERCENT: u64 = 95;

/// What both sides have said before the first move.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Plan {
    pub initiator: Side,
    pub spends: Funding,
    /// The peer's key in the new funding, and that funding's value.
    pub remote_key: Point,
    pub capacity: Amount,
    pub ours: Contribution,
    #[serde(with = "as_sat")]
    pub remote_change: SignedAmount,
    pub feerate: Feerate,
    pub lock_time: u32,
    /// Shuffles our inputs and outputs, so that their order tells the chain nothing.
    pub salt: u64,
}

/// One of the peer's messages, as far as it matters. Inputs and outputs go by their serial ids.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Move {
    AddInput(u64, Input),
    AddOutput(u64, TxOut),
    RemoveInput(u64),
    RemoveOutput(u64),
    Complete,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Input {
    outpoint: OutPoint,
    sequence: Sequence,
    spent: TxOut,
}

/// A transaction that is being built. It is always the peer's turn.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Construction {
    pub plan: Plan,
    /// The peer's.
    inputs: BTreeMap<u64, Input>,
    outputs: BTreeMap<u64, TxOut>,
    heard: usize,
}

/// Something that we add.
enum Part<'a> {
    /// With no coin, it is the funding.
    Input(Option<&'a Coin>),
    Output(TxOut),
}

impl Move {
    pub fn spends(&self) -> Option<OutPoint> {
        if let Move::AddInput(_, input) = self { Some(input.outpoint) } else { None }
    }
}

impl Plan {
    fn funding_at(&self, outpoint: OutPoint) -> Funding {
        Funding { outpoint, capacity: self.capacity, remote_key: self.remote_key, ..self.spends }
    }

    fn funding_output(&self) -> TxOut {
        self.funding_at(OutPoint::null()).output()
    }

    /// Ours, in the order in which we send them, with their serial ids.
    fn parts(&self) -> Vec<(u64, Part<'_>)> {
        let leads = self.initiator == Side::Local;
        let coins = leads.then_some(None).into_iter().chain(self.ours.coins.iter().map(Some));
        let outputs = self.ours.outputs.iter().cloned().chain(leads.then(|| self.funding_output()));
        let serial = |index: u64| {
            let hash = curve::hash_pair(&self.salt.to_be_bytes(), &index.to_be_bytes());
            let random = u32::from_be_bytes(std::array::from_fn(|at| hash[at]));
            u64::from(random) << 16 | index << 1 | u64::from(!leads)
        };
        (0..).map(serial).zip(coins.map(Part::Input).chain(outputs.map(Part::Output))).collect()
    }

    fn input(&self, coin: Option<&Coin>) -> Input {
        let (outpoint, spent) = match coin {
            Some(coin) => (coin.outpoint(), coin.output().expect("an order is checked").clone()),
            None => (self.spends.outpoint, self.spends.output()),
        };
        Input { outpoint, sequence: Sequence::ENABLE_RBF_NO_LOCKTIME, spent }
    }

    /// Our move of this number.
    fn message(&self, id: ChannelId, number: usize) -> Vec<u8> {
        let channel_id = id.into();
        match self.parts().into_iter().nth(number) {
            Some((serial_id, Part::Input(coin))) => {
                let Input { outpoint, sequence, .. } = self.input(coin);
                encode(&TxAddInput {
                    channel_id,
                    serial_id,
                    prevtx: coin.map(|coin| coin.parent.clone()),
                    prevtx_out: outpoint.vout,
                    sequence: sequence.0,
                    shared_input_txid: coin.is_none().then_some(outpoint.txid),
                })
            }
            Some((serial_id, Part::Output(TxOut { value, script_pubkey: script }))) => {
                encode(&TxAddOutput { channel_id, serial_id, sats: value.to_sat(), script })
            }
            None => encode(&TxComplete { channel_id }),
        }
    }

    /// The first move, if it is ours.
    pub fn opening(&self, id: ChannelId) -> Option<Vec<u8>> {
        (self.initiator == Side::Local).then(|| self.message(id, 0))
    }
}

impl Construction {
    pub fn new(plan: Plan) -> Construction {
        Construction { plan, inputs: BTreeMap::new(), outputs: BTreeMap::new(), heard: 0 }
    }

    fn sent(&self) -> usize {
        self.heard + usize::from(self.plan.initiator == Side::Local)
    }

    /// The move that `message` makes, if the peer may make it.
    pub fn judge(&self, message: SpliceMessage) -> Result<Move, Unfit> {
        demand!(self.heard < MOST_MOVES, "the transaction has taken over {MOST_MOVES} messages");
        Ok(match message {
            SpliceMessage::AddInput(add) => {
                let add = add.ok_or(Unfit("an input cannot be read".into()))?;
                self.check_serial(add.serial_id, &self.inputs)?;
                Move::AddInput(add.serial_id, self.judge_input(add)?)
            }
            SpliceMessage::AddOutput(TxAddOutput { serial_id, sats, script, .. }) => {
                self.check_serial(serial_id, &self.outputs)?;
                let output = TxOut { value: Amount::from_sat(sats), script_pubkey: script };
                check_output(&output)?;
                Move::AddOutput(serial_id, output)
            }
            SpliceMessage::RemoveInput(it) if self.inputs.contains_key(&it.serial_id) => {
                Move::RemoveInput(it.serial_id)
            }
            SpliceMessage::RemoveOutput(it) if self.outputs.contains_key(&it.serial_id) => {
                Move::RemoveOutput(it.serial_id)
            }
            SpliceMessage::Complete(_) => Move::Complete,
            _ => return Err(Unfit("the sender removed something that it had not added".into())),
        })
    }

    fn check_serial<T>(&self, serial: u64, added: &BTreeMap<u64, T>) -> Result<(), Unfit> {
        let parity = u64::from(self.plan.initiator == Side::Local);
        demand!(serial % 2 == parity, "serial id {serial} has the wrong parity");
        demand!(!added.contains_key(&serial), "serial id {serial} is in use");
        demand!(added.len() < MOST_PARTS, "there are over {MOST_PARTS} inputs or outputs");
        Ok(())
    }

    fn judge_input(&self, add: TxAddInput) -> Result<Input, Unfit> {
        let (plan, vout, sequence) = (&self.plan, add.prevtx_out, Sequence(add.sequence));
        demand!(sequence.is_rbf(), "an input does not allow a replacement");
        // One block has passed for any confirmed coin.
        let is_ripe =
            |lock: relative::LockTime| lock.is_implied_by(relative::LockTime::from_height(1));
        demand!(
            sequence.to_relative_lock_time().is_none_or(is_ripe),
            "an input has a relative lock"
        );
        let (outpoint, spent) = match (add.prevtx, add.shared_input_txid) {
            (None, Some(txid)) => {
                let outpoint = OutPoint::new(txid, vout);
                demand!(outpoint == plan.spends.outpoint, "{outpoint} is not the funding");
                demand!(plan.initiator == Side::Remote, "only the initiator adds the funding");
                (outpoint, plan.spends.output())
            }
            (Some(parent), None) => {
                let coin = Coin { parent, vout };
                let outpoint = coin.outpoint();
                demand!(outpoint != plan.spends.outpoint, "the funding is added as a coin");
                // Another kind could change the transaction's id, and so void our commitment.
                let is_segwit = |it: &Script| it.is_p2wpkh() || it.is_p2wsh() || it.is_p2tr();
                let spent = coin.output().filter(|it| is_segwit(&it.script_pubkey));
                (outpoint, spent.ok_or(Unfit(format!("{outpoint} is no segwit output")))?.clone())
            }
            _ => return Err(Unfit("an input must be either a coin or the funding".into())),
        };
        signed(spent.value)?;
        let theirs = self.inputs.values().map(|it| it.outpoint);
        let mut added = theirs.chain(plan.ours.coins.iter().map(Coin::outpoint));
        demand!(!added.any(|it| it == outpoint), "{outpoint} is added twice");
        Ok(Input { outpoint, sequence, spent })
    }

    /// Whether `heard` is one of two `tx_complete` in a row.
    pub fn ends_with(&self, heard: &Move) -> bool {
        *heard == Move::Complete && self.sent() >= self.plan.parts().len()
    }

    /// Our answer to `heard`, unless that is the last move.
    pub fn answer(&self, id: ChannelId, heard: &Move) -> Option<Vec<u8>> {
        let is_last = *heard == Move::Complete && self.sent() > self.plan.parts().len();
        (!is_last).then(|| self.plan.message(id, self.sent()))
    }

    /// Takes a move that was [judged](Self::judge) and [answered](Self::answer).
    pub fn apply(&mut self, heard: &Move) {
        self.heard += 1;
        match heard {
            Move::AddInput(serial, input) => drop(self.inputs.insert(*serial, input.clone())),
            Move::AddOutput(serial, output) => drop(self.outputs.insert(*serial, output.clone())),
            Move::RemoveInput(serial) => drop(self.inputs.remove(serial)),
            Move::RemoveOutput(serial) => drop(self.outputs.remove(serial)),
            Move::Complete => {}
        }
    }

    /// The transaction, if it is the planned one and the peer pays for its part. A peer that
    /// `may_underpay` need only add no cost.
    pub fn finish(&self, may_underpay: bool, depth: u32) -> Result<Splice, Unfit> {
        let (plan, wanted) = (&self.plan, self.plan.funding_output());
        let theirs = self.inputs.iter().map(|(serial, it)| (*serial, (Side::Remote, it.clone())));
        let (mut inputs, mut outputs) = (BTreeMap::from_iter(theirs), self.outputs.clone());
        for (serial, part) in plan.parts() {
            match part {
                Part::Input(coin) => drop(inputs.insert(serial, (Side::Local, plan.input(coin)))),
                Part::Output(output) => drop(outputs.insert(serial, output)),
            }
        }
        demand!(
            inputs.len().max(outputs.len()) <= MOST_PARTS,
            "there are over {MOST_PARTS} inputs or outputs"
        );
        let data = outputs.values().filter(|it| it.script_pubkey.is_op_return());
        demand!(data.count() <= 1, "there is more than one output with data");
        let is_shared = |input: &Input| input.outpoint == plan.spends.outpoint;
        demand!(inputs.values().any(|(_, it)| is_shared(it)), "the funding is not spent");
        let is_funding = |output: &TxOut| output.script_pubkey == wanted.script_pubkey;
        let mut fundings = outputs.values().zip(0..).filter(|(it, _)| is_funding(it));
        let (Some((output, vout)), None) = (fundings.next(), fundings.next()) else {
            return Err(Unfit("there is not exactly one new funding output".into()));
        };
        demand!(*output == wanted, "the new funding must hold {} sat", wanted.value.to_sat());

        let coins = self.inputs.values().filter(|it| !is_shared(it)).map(|it| &it.spent);
        let paid = self.outputs.values().filter(|it| !is_funding(it));
        let fee = signed(total(coins.clone()))? - signed(total(paid.clone()))? - plan.remote_change;
        let due = plan.feerate.fee(weight(plan.initiator == Side::Remote, coins, paid));
        let least = if may_underpay { Amount::ZERO } else { due * FEE_TOLERANCE_PERCENT / 100 };
        demand!(
            fee >= signed(least)?,
            "the sender pays a fee of {} sat, where {} are due",
            fee.to_sat(),
            due.to_sat()
        );

        let input = inputs.values().map(|(_, Input { outpoint, sequence, .. })| TxIn {
            previous_output: *outpoint,
            sequence: *sequence,
            ..TxIn::default()
        });
        let transaction = Transaction {
            version: Version::TWO,
            lock_time: LockTime::from_consensus(plan.lock_time),
            input: input.collect(),
            output: outputs.values().cloned().collect(),
        };
        let spent = Vec::from_iter(inputs.values().map(|(_, it)| it.spent.clone()));
        Ok(Splice {
            funding: plan.funding_at(OutPoint::new(transaction.compute_txid(), vout)),
            spends: plan.spends,
            initiator: plan.initiator,
            fee: total(&spent) - total(&transaction.output),
            transaction,
            spent,
            ours: plan.ours.clone(),
            remote_change: plan.remote_change,
            feerate: plan.feerate,
            depth,
            owners: inputs.values().map(|(by, it)| (!is_shared(it)).then_some(*by)).collect(),
            commitment: None,
            witnesses: (inputs.len() == 1).then(Vec::new),
            given: None,
            taken: None,
            is_finished: false,
        })
    }
}

pub(super) fn total<'a>(outputs: impl IntoIterator<Item = &'a TxOut>) -> Amount {
    outputs.into_iter().map(|output| output.value).sum()
}
