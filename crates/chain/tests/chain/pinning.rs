//! A peer that tries to keep our transactions unconfirmed.

use bitcoin::absolute::LockTime;
use bitcoin::hashes::Hash;
use bitcoin::opcodes::OP_TRUE;
use bitcoin::script::Builder;
use bitcoin::sighash::SighashCache;
use bitcoin::transaction::Version;
use bitcoin::{
    Amount, EcdsaSighashType, OutPoint, ScriptBuf, Transaction, TxIn, TxOut, Witness, ecdsa,
};
use picket_channel::commitment::{ANCHOR, anchor_script};
use picket_channel::{Outcome, curve};
use picket_onchain::deadlines::GRACE;
use picket_simchain::Rejection;

use crate::host::KEY;
use crate::world::{PEER, US, World};

fn anyone() -> ScriptBuf {
    Builder::new().push_opcode(OP_TRUE).into_script()
}

fn output(value: Amount) -> TxOut {
    TxOut { value, script_pubkey: anyone().to_p2wsh() }
}

/// Spends the first output of `parent` at a low rate.
fn child(parent: &Transaction) -> Transaction {
    let input = TxIn {
        previous_output: OutPoint::new(parent.compute_txid(), 0),
        witness: Witness::from_slice(&[anyone()]),
        ..TxIn::default()
    };
    let output = vec![output(parent.output[0].value - Amount::from_sat(200))];
    Transaction { version: Version::TWO, lock_time: LockTime::ZERO, input: vec![input], output }
}

/// Spends `coin` together with the peer's anchor on `commitment`.
fn spend_peers_anchor(world: &World, commitment: &Transaction, coin: &Transaction) -> Transaction {
    let script = anchor_script(&world.channel(PEER).terms().local.keys.funding);
    let vout = commitment.output.iter().position(|paid| paid.script_pubkey == script.to_p2wsh());
    let previous_output = OutPoint::new(commitment.compute_txid(), vout.unwrap() as u32);
    let mut tx = child(coin);
    tx.input.push(TxIn { previous_output, ..TxIn::default() });
    let hash =
        SighashCache::new(&tx).p2wsh_signature_hash(1, &script, ANCHOR, EcdsaSighashType::All);
    let key = world.hosts[PEER].keys.channel(KEY).funding;
    let signature = ecdsa::Signature::sighash_all(curve::sign(hash.unwrap().to_byte_array(), &key));
    tx.input[1].witness = Witness::from_slice(&[signature.to_vec(), script.into_bytes()]);
    tx
}

#[test]
fn a_commitment_is_raised_although_the_peer_has_filled_its_limit_of_descendants() {
    let mut world = World::open(false);
    let coin = world.chain.fund(vec![output(Amount::from_sat(100_000))]).unwrap();
    world.mine(1);
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    world.until("the commitment", |world| world.spender(world.funding).is_some());
    let commitment = world.spender(world.funding).unwrap().tx;

    let first = spend_peers_anchor(&world, &commitment, &coin);
    let junk = std::iter::successors(Some(first), |last| Some(child(last))).take(25).collect();
    let mut verdicts = world.chain.broadcast(junk).unwrap();
    assert_eq!(verdicts.pop(), Some(Err(Rejection::ChainTooLong)));
    assert!(verdicts.iter().all(Result::is_ok), "{verdicts:?}");

    world.set_fees(1, 30, 40);
    world.until("our child", |world| world.chain.mempool().unwrap().len() == 26);
    world.mine(1);
    assert!(world.spender(world.funding).unwrap().height.is_some());
}

#[test]
fn the_peers_commitment_is_raised_when_it_keeps_ours_out_of_the_mempool() {
    let mut world = World::open(false);
    let coin = world.chain.fund(vec![output(Amount::from_sat(100_000))]).unwrap();
    let payment = world.lock_in(US, 500_000, 20);
    world.mine_to(payment.expiry.plus(GRACE));
    let mut theirs = world.channel(PEER).clone();
    theirs.force_close(&mut Default::default());
    let theirs = theirs.local_commitment(&world.hosts[PEER].keys).unwrap().signed;
    world.hosts[PEER].crash();
    let first = spend_peers_anchor(&world, &theirs, &coin);
    let junk = std::iter::successors(Some(first), |last| Some(child(last))).take(3);
    let verdicts = world.chain.broadcast([theirs.clone()].into_iter().chain(junk).collect());
    assert!(verdicts.unwrap().iter().all(Result::is_ok));

    world.set_fees(1, 30, 40);
    world.hosts[US].force_close();
    world.until_closing();
    world.mine(1);
    world.until("our child", |world| world.chain.mempool().unwrap().len() == 5);
    assert_eq!(world.confirm(world.funding), theirs);
    world.set_fees(1, 1, 1);
    world.confirm(World::output(&theirs, 500_000));
}

#[test]
fn a_preimage_counts_although_the_claim_that_shows_it_never_confirms() {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 50_000, 20);
    world.hosts[PEER].force_close();
    let htlc = World::output(&world.confirm(world.funding), 50_000);
    world.set_fees(1, 1_000_000, 50);
    world.mine(1);
    world.reveal(&payment);
    world.until("the peer's claim", |world| world.spender(htlc).is_some());
    world.hosts[PEER].crash();
    // Our timeout now pays too little to replace that claim.
    world.set_fees(1, 1_000_000, 1);
    world.mine_to(payment.expiry);
    world.until("the preimage", |world| world.outcome(&payment).is_some());
    assert_eq!(world.outcome(&payment), Some(&Outcome::Fulfilled(payment.preimage)));
    assert_eq!(world.spender(htlc).unwrap().height, None);
}
