//! The transactions that a hostile peer makes.

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::opcodes::OP_TRUE;
use bitcoin::script::Builder;
use bitcoin::sighash::SighashCache;
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, EcdsaSighashType, OutPoint, ScriptBuf, Sequence, Transaction, TxIn, TxOut, Witness,
    ecdsa,
};
use picket_channel::commitment::{ANCHOR, anchor_script, htlc_secret};
use picket_channel::{Channel, LocalCommitment, curve};
use picket_simchain::Policy;

use crate::host::KEY;
use crate::world::{PEER, Payment, US, World};

fn anyone() -> ScriptBuf {
    Builder::new().push_opcode(OP_TRUE).into_script()
}

fn output(value: Amount) -> TxOut {
    TxOut { value, script_pubkey: anyone().to_p2wsh() }
}

/// Spends the first output of `parent`, paying `fee_sat`.
pub fn child(parent: &Transaction, fee_sat: u64) -> Transaction {
    let input = TxIn {
        previous_output: OutPoint::new(parent.compute_txid(), 0),
        witness: Witness::from_slice(&[anyone()]),
        ..TxIn::default()
    };
    let output = vec![output(parent.output[0].value - Amount::from_sat(fee_sat))];
    Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input: vec![input], output }
}

/// The same with `padding` more outputs, so that its rate is low.
pub fn padded_child(parent: &Transaction, fee_sat: u64, padding: usize) -> Transaction {
    let mut tx = child(parent, fee_sat + ANCHOR.to_sat() * padding as u64);
    tx.output.extend(vec![output(ANCHOR); padding]);
    tx
}

impl World {
    /// A confirmed coin of the peer's.
    pub fn peers_coin(&mut self) -> Transaction {
        let coin = self.chain.fund(vec![output(Amount::ONE_BTC)]).unwrap();
        self.mine(1);
        coin
    }

    fn signed(&self, host: usize, mut channel: Channel) -> LocalCommitment {
        channel.force_close(&mut Default::default());
        channel.local_commitment(&self.hosts[host].keys).unwrap()
    }

    pub fn commitment_of(&self, host: usize) -> Transaction {
        self.signed(host, self.channel(host).clone()).signed
    }

    /// A chain of `length` cheap transactions that hangs on the peer's anchor of `commitment`.
    pub fn junk(
        &self,
        commitment: &Transaction,
        coin: &Transaction,
        length: usize,
    ) -> Vec<Transaction> {
        let tx = self.with_peers_anchor(commitment, child(coin, 200), 1);
        std::iter::successors(Some(tx), |last| Some(child(last, 200))).take(length).collect()
    }

    /// A spend of the peer's anchor that is paired with an output, as that of an HTLC would be.
    pub fn with_peers_anchor_first(
        &self,
        commitment: &Transaction,
        coin: &Transaction,
    ) -> Transaction {
        self.with_peers_anchor(commitment, child(coin, 2_000), 0)
    }

    fn with_peers_anchor(
        &self,
        commitment: &Transaction,
        mut tx: Transaction,
        at: usize,
    ) -> Transaction {
        let script = anchor_script(&self.channel(PEER).funding().local_key);
        let vout =
            commitment.output.iter().position(|paid| paid.script_pubkey == script.to_p2wsh());
        let previous_output = OutPoint::new(commitment.compute_txid(), vout.unwrap() as u32);
        tx.input.insert(at, TxIn { previous_output, ..TxIn::default() });
        let hash =
            SighashCache::new(&tx).p2wsh_signature_hash(at, &script, ANCHOR, EcdsaSighashType::All);
        let key = self.hosts[PEER].keys.channel(KEY).funding;
        let signature =
            ecdsa::Signature::sighash_all(curve::sign(hash.unwrap().to_byte_array(), &key));
        tx.input[at].witness = Witness::from_slice(&[signature.to_vec(), script.into_bytes()]);
        tx
    }

    /// Puts `commitment` in the mempool with descendants that keep a package from replacing it: by
    /// their number under Core 28, and by their fees under Core 31.
    pub fn pin(&self, commitment: &Transaction, coin: &Transaction, descendants: usize) {
        let mut txs = [vec![commitment.clone()], self.junk(commitment, coin, descendants)].concat();
        if crate::POLICY == Policy::Core31 && descendants > 1 {
            txs[descendants] = padded_child(&txs[descendants - 1], 180_000, 2_000);
        }
        let verdicts = self.chain.broadcast(txs).unwrap();
        assert!(verdicts.iter().all(Result::is_ok), "{verdicts:?}");
    }

    /// The peer's claim of `payment` on our commitment. It also spends `coin`, pays `fee_sat`, and is
    /// padded with `padding` outputs so that its rate is low.
    pub fn preimage_claim(
        &self,
        payment: &Payment,
        coin: &Transaction,
        fee_sat: u64,
        padding: usize,
    ) -> Transaction {
        let ours = self.signed(US, self.channel(US).clone()).commitment;
        let htlc =
            ours.htlcs.iter().find(|each| each.htlc.hash == payment.preimage.hash()).unwrap();
        let (value, mut tx) = (htlc.htlc.amount.floor(), padded_child(coin, fee_sat, padding));
        tx.output[0].value += value;
        let previous_output = OutPoint::new(ours.txid, htlc.vout);
        tx.input.push(TxIn {
            previous_output,
            sequence: Sequence::from_height(1),
            ..TxIn::default()
        });
        let hash = SighashCache::new(&tx).p2wsh_signature_hash(
            1,
            &htlc.script,
            value,
            EcdsaSighashType::All,
        );
        let secrets = self.hosts[PEER].keys.channel(KEY);
        let key = htlc_secret(self.channel(PEER).terms(), &secrets, &ours.keys.point.into());
        let signature =
            ecdsa::Signature::sighash_all(curve::sign(hash.unwrap().to_byte_array(), &key));
        let witness = [signature.to_vec(), payment.preimage.0.to_vec(), htlc.script.to_bytes()];
        tx.input[1].witness = Witness::from_slice(&witness);
        tx
    }
}
