//! `option_simple_close`. The peers fund the channels, and each side has half.

use bitcoin::hashes::Hash;
use bitcoin::{Amount, ScriptBuf, Transaction, WPubkeyHash};
use lightning::ln::msgs::{ClosingComplete, ClosingSig};
use picket_channel::commitment::funding_digest;
use picket_channel::*;
use picket_format::Level;

use crate::fixture::*;

const WARNING: u16 = 1;
const CLOSING_SIGNED: u16 = 39;
const COMPLETE: u16 = 40;
const SIG: u16 = 41;
const HALF: u64 = 500_000;
/// Of a close with two outputs of the fixture's, at the lowest rate and at [`rate`] 1.
const LEAST: u64 = 171;
const VBYTES: u64 = 169;

pub fn node() -> Fixture {
    let mut node = Fixture::new();
    (node.offered, node.logs_streams) = (picket_router::features(Level::NEWEST), true);
    for index in [PAYER, RECEIVER] {
        node.hang_up(index);
        node.connect(index);
    }
    // A payment shows that the peers have nothing to repeat. It fails, so it moves no money.
    node.pay(Payment::new(1));
    node.wait(5);
    node
}

fn rate(sat_per_vb: u32) -> CloseOrder {
    CloseOrder { script: None, feerate: Some(Feerate(sat_per_vb * 250)) }
}

fn order(node: &mut Fixture, order: CloseOrder) -> Result<(), &'static str> {
    let (key, mut answer) = (node.key(PAYER), Ok(()));
    node.turn(PAYER, |shard| answer = shard.close_as_ordered(key, &order).unwrap());
    answer
}

fn peer_orders(node: &mut Fixture, order: CloseOrder) {
    node.peers[PAYER].act(|peer, env, effects| {
        peer.channel.as_mut().unwrap().shutdown_as(&order, env, effects).unwrap();
    });
}

fn agreed(channel: &Channel) -> Option<&Transaction> {
    match channel.closure()? {
        Closure::Cooperative(close) => Some(close),
        other => panic!("{other:?}"),
    }
}

/// What the node and the peer each take the close's fee to be.
fn fees(node: &Fixture) -> [Option<u64>; 2] {
    let fee = |close: &Transaction| CAPACITY - close.output.iter().map(|it| it.value).sum();
    [node.channel(PAYER), node.peers[PAYER].channel.as_ref().unwrap()]
        .map(|channel| agreed(channel).map(|close| fee(close).to_sat()))
}

fn closed() -> Fixture {
    let mut node = node();
    order(&mut node, CloseOrder::default()).unwrap();
    node.wait(5);
    assert_eq!(fees(&node), [Some(LEAST); 2]);
    node
}

/// Plays `begin` to its end, with `fault` at each message boundary in turn.
fn at_each_boundary(begin: impl Fn() -> Fixture, fault: fn(&mut Fixture)) -> Vec<Fixture> {
    let after = |steps| {
        let mut node = begin();
        (0..steps).all(|_| node.step()).then_some(())?;
        fault(&mut node);
        node.wait(9);
        Some(node)
    };
    let ends = Vec::from_iter((0..).map_while(after));
    assert!(ends.len() > 2, "only {} boundaries", ends.len());
    ends
}

const FAULTS: [fn(&mut Fixture); 3] = [
    |node| assert_eq!([(); 2].map(|()| node.take_over_resuming()), [[true; 2]; 2]),
    |node| {
        node.hang_up(PAYER);
        node.connect(PAYER);
    },
    |node| {
        node.take_over();
        [PAYER, RECEIVER].into_iter().for_each(|index| node.connect(index));
    },
];

/// Both sides have the close at this fee, and nobody has complained or haggled.
#[track_caller]
fn assert_agreed(node: &Fixture, fee: u64) {
    assert_eq!(fees(node)[0], Some(fee));
    assert!(node.is_connected(PAYER));
    assert!([WARNING, CLOSING_SIGNED].iter().all(|kind| node.heard(PAYER, *kind).is_empty()));
}

#[test]
fn a_close_with_payments_survives_a_fault_at_every_message() {
    let begin = || {
        let mut node = node();
        [2, 3].into_iter().for_each(|number| node.pay(Payment::new(number)));
        while node.peers[RECEIVER].received.len() < 3 {
            assert!(node.step());
        }
        order(&mut node, rate(10)).unwrap();
        node
    };
    for node in FAULTS.into_iter().flat_map(|fault| at_each_boundary(begin, fault)) {
        // Each balance leaves a part of a satoshi to the miners.
        assert_agreed(&node, 10 * VBYTES + 1);
        assert_eq!((node.peers[PAYER].outcomes.len(), node.refusals()), (3, Vec::new()));
    }
}

#[test]
fn so_does_a_raise_by_either_side() {
    let raises: [fn(&mut Fixture); 2] =
        [|node| order(node, rate(20)).unwrap(), |node| peer_orders(node, rate(20))];
    for (raise, fault) in raises.into_iter().flat_map(|it| FAULTS.map(|fault| (it, fault))) {
        let begin = || {
            let mut node = closed();
            raise(&mut node);
            // A second raise waits for the answer to the first.
            order(&mut node, rate(30)).unwrap();
            node
        };
        at_each_boundary(begin, fault).iter().for_each(|node| assert_agreed(node, 30 * VBYTES));
    }
}

#[test]
fn a_funder_that_raises_pays_and_we_offer_only_the_least() {
    let mut node = node();
    peer_orders(&mut node, rate(5));
    node.wait(5);
    peer_orders(&mut node, rate(9));
    node.settle();
    assert_agreed(&node, 9 * VBYTES);
    let close = agreed(node.channel(PAYER)).unwrap();
    assert_eq!(close.output[1].value.to_sat(), HALF);
    let offers = node.heard(PAYER, COMPLETE).into_iter().map(|it| read(it).unwrap());
    assert_eq!(Vec::from_iter(offers.map(|it: ClosingComplete| it.fee_satoshis)), [LEAST]);
}

#[test]
fn a_raise_that_could_not_replace_the_close_or_be_sent_is_refused() {
    let mut node = closed();
    order(&mut node, rate(5)).unwrap();
    assert!(node.channel(PAYER).is_close_underpaid());
    node.settle();
    assert!(!node.channel(PAYER).is_close_underpaid());
    assert_eq!(order(&mut node, rate(5)), Ok(()), "an order may be repeated");
    let slight = CloseOrder { feerate: Some(Feerate(1_400)), script: None };
    assert!(order(&mut node, slight).unwrap_err().contains("at least 1 sat/vB"));
    assert!(order(&mut node, rate(5_000)).unwrap_err().contains("whole balance"));
    node.hang_up(PAYER);
    assert!(order(&mut node, rate(9)).unwrap_err().contains("connected"));
    node.connect(PAYER);
    node.wait(5);
    let (key, found) = (node.key(PAYER), picket_onchain::Finding::Closed(Some(Default::default())));
    node.turn(PAYER, |shard| shard.handle_finding(key, found));
    assert!(order(&mut node, rate(9)).unwrap_err().contains("has confirmed"));
    assert_agreed(&node, 5 * VBYTES);
}

#[test]
fn a_raise_gets_a_new_connection_if_it_has_no_answer_or_the_last_was_resumed_at_rest() {
    for is_resumed in [false, true] {
        let mut node = closed();
        if is_resumed {
            node.logs_streams = false;
            node.turn(PAYER, |_| ());
            node.peers[PAYER].notes.clear();
            assert!(node.take_over_resuming()[PAYER]);
        }
        order(&mut node, rate(7)).unwrap();
        node.overlook_messages(PAYER);
        node.wait(if is_resumed { 0 } else { 10 });
        assert!(!node.is_connected(PAYER));
        node.connect(PAYER);
        node.wait(30);
        assert_agreed(&node, 7 * VBYTES);
    }
}

#[test]
fn a_connection_that_was_not_offered_the_feature_closes_in_the_old_way() {
    assert!(!picket_router::features(Level::THREE).supports_simple_close());
    let mut node = Fixture::new();
    order(&mut node, rate(10)).unwrap();
    node.wait(5);
    assert_eq!((fees(&node), node.heard(PAYER, COMPLETE).len()), ([Some(LEAST); 2], 0));
}

/// A node that has exchanged `shutdown`, with a peer that the test plays.
fn draining() -> Fixture {
    let mut node = node();
    order(&mut node, CloseOrder::default()).unwrap();
    while node.coming_to(PAYER) != [COMPLETE] {
        assert!(node.step());
    }
    node
}

fn script(byte: u8) -> ScriptBuf {
    ScriptBuf::new_p2wpkh(&WPubkeyHash::from_byte_array([byte; 20]))
}

/// The peer's offer, signed for a close with these outputs.
fn offer(node: &Fixture, fee: u64, locktime: u32, outputs: &[(u64, ScriptBuf)]) -> ClosingComplete {
    let channel = node.peers[PAYER].channel.as_ref().unwrap();
    let output = outputs
        .iter()
        .cloned()
        .map(|(sat, script_pubkey)| bitcoin::TxOut { value: Amount::from_sat(sat), script_pubkey });
    let close = Transaction {
        version: bitcoin::transaction::Version::TWO,
        lock_time: bitcoin::absolute::LockTime::from_consensus(locktime),
        input: vec![bitcoin::TxIn {
            previous_output: channel.funding().outpoint,
            sequence: bitcoin::Sequence(0xffff_fffd),
            ..Default::default()
        }],
        output: output.collect(),
    };
    let key = node.peers[PAYER].keys.channel(channel.key()).funding;
    ClosingComplete {
        channel_id: channel.id().into(),
        closer_scriptpubkey: outputs[0].1.clone(),
        closee_scriptpubkey: script(0),
        fee_satoshis: fee,
        locktime,
        closer_output_only: None,
        closee_output_only: None,
        closer_and_closee_outputs: Some(curve::sign(
            funding_digest(channel.funding(), &close),
            &key,
        )),
    }
}

fn fair(node: &Fixture, fee: u64, locktime: u32) -> ClosingComplete {
    offer(node, fee, locktime, &[(HALF - fee, script(7)), (HALF, script(0))])
}

/// The types of the node's answers.
fn answers(node: &mut Fixture, message: Vec<u8>) -> Vec<u16> {
    let peer = node.channel(PAYER).peer();
    node.overlook_messages(PAYER);
    node.turn(PAYER, |shard| shard.handle_message(peer, &message));
    node.coming_to(PAYER)
}

#[test]
fn a_version_that_cannot_confirm_or_adds_little_is_signed_and_not_kept() {
    let mut node = closed();
    let burn = ScriptBuf::new_op_return([1; 6]);
    let offers = [
        (fair(&node, 9_000, TIP.0 + 1), LEAST),
        (fair(&node, HALF - 1, 0), LEAST),
        (fair(&node, 8_000, TIP.0), 8_000),
        (fair(&node, 8_999, 0), 8_000),
        (fair(&node, 1, 0), 8_000),
        (offer(&node, 1, 0, &[(0, burn), (HALF, script(0))]), HALF),
    ];
    for (offer, kept) in offers {
        assert_eq!(answers(&mut node, encode(&offer)), [SIG]);
        assert_eq!(fees(&node)[0], Some(kept));
    }
}

#[test]
fn a_peer_that_connects_and_offers_at_once_is_not_sent_our_shutdown_again() {
    for mut node in [closed(), draining()] {
        node.hang_up(PAYER);
        node.connect(PAYER);
        let reestablish = encode(&node.peers[PAYER].channel.as_ref().unwrap().reestablish());
        assert!(!answers(&mut node, reestablish).contains(&38));
        let offer = encode(&fair(&node, 1_000, 0));
        assert_eq!(answers(&mut node, offer), [SIG, COMPLETE]);
        (0..5).for_each(|_| node.let_pass(1000));
        assert!(!node.coming_to(PAYER).contains(&38));
    }
}

#[test]
fn a_raise_is_offered_to_a_peer_that_has_missed_our_last_revocation() {
    let mut node = closed();
    order(&mut node, rate(7)).unwrap();
    node.overlook_messages(PAYER);
    node.hang_up(PAYER);
    node.connect(PAYER);
    let mut reestablish = node.peers[PAYER].channel.as_ref().unwrap().reestablish();
    reestablish.next_remote_commitment_number -= 1;
    let secrets = node.shards[PAYER].settings().keys.channel(node.key(PAYER));
    let revoked = CommitmentNumber(reestablish.next_remote_commitment_number - 1);
    reestablish.your_last_per_commitment_secret = secrets.commitment_secret(revoked).secret_bytes();
    answers(&mut node, encode(&reestablish));
    let (channel_id, scriptpubkey) = (reestablish.channel_id, script(9));
    answers(&mut node, encode(&lightning::ln::msgs::Shutdown { channel_id, scriptpubkey }));
    (0..9).for_each(|_| node.let_pass(1000));
    assert!(node.coming_to(PAYER).contains(&COMPLETE), "{:?}", node.coming_to(PAYER));
}

#[test]
fn our_next_offer_pays_the_peers_latest_script() {
    let mut node = closed();
    let offer = fair(&node, 1_000, 0);
    answers(&mut node, encode(&offer));
    node.overlook_messages(PAYER);
    assert_eq!(node.take_over_resuming(), [true; 2]);
    order(&mut node, rate(50)).unwrap();
    node.peers[PAYER].is_reckless = true;
    node.settle();
    let last: ClosingComplete = read(node.heard(PAYER, COMPLETE).pop().unwrap()).unwrap();
    assert_eq!((last.closee_scriptpubkey, last.fee_satoshis), (script(7), 50 * VBYTES));
}

#[test]
fn a_bad_offer_or_answer_gets_no_signature_and_forces_nothing() {
    let bad: [fn(&Fixture) -> Vec<u8>; 7] = [
        |node| encode(&ClosingComplete { fee_satoshis: u64::MAX, ..fair(node, 900, 0) }),
        |node| encode(&ClosingComplete { locktime: 1, ..fair(node, 900, 0) }),
        |node| encode(&offer(node, 900, 0, &[(HALF - 900, ScriptBuf::new()), (HALF, script(0))])),
        |node| {
            let theft = offer(node, 900, 0, &[(HALF - 900, script(7)), (HALF, script(8))]);
            encode(&ClosingComplete { closee_scriptpubkey: script(8), ..theft })
        },
        |node| encode(&offer(node, 900, 0, &[(HALF - 900, script(7))])),
        |node| {
            let mut burn = offer(node, 900, 0, &[(HALF - 900, script(7))]);
            burn.closer_output_only = burn.closer_and_closee_outputs.take();
            encode(&burn)
        },
        |node| {
            let it = fair(node, LEAST, 0);
            encode(&ClosingSig {
                channel_id: it.channel_id,
                closer_scriptpubkey: script(0),
                closee_scriptpubkey: script(0),
                fee_satoshis: LEAST,
                locktime: 0,
                closer_output_only: None,
                closee_output_only: None,
                closer_and_closee_outputs: it.closer_and_closee_outputs,
            })
        },
    ];
    for (number, message) in bad.into_iter().enumerate() {
        let mut node = closed();
        let bytes = message(&node);
        assert_eq!(answers(&mut node, bytes), [WARNING], "{number}");
        assert_eq!(fees(&node)[0], Some(LEAST));

        let mut node = draining();
        let bytes = message(&node);
        answers(&mut node, bytes);
        assert!(!node.is_connected(PAYER) && !node.channel(PAYER).is_closed(), "{number}");
    }
}
