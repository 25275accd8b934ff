//! Closes to an address and at a rate that the operator chose.

use std::sync::atomic::Ordering;

use bitcoin::hashes::Hash;
use bitcoin::{ScriptBuf, Transaction, WScriptHash};
use lightning::ln::msgs::ClosingSigned;
use picket_channel::*;

use crate::closing::{CLOSING_SIGNED, WARNING, our_close, start_close, their_close};
use crate::network::{ACCEPTED, LINKS, Network, OPENED};

/// Of a close with one P2WSH output and one P2WPKH.
const WEIGHT: u64 = 724;

fn vault() -> ScriptBuf {
    ScriptBuf::new_p2wsh(&WScriptHash::hash(b"vault"))
}

fn to_vault(feerate: u32) -> CloseOrder {
    CloseOrder { script: Some(vault()), feerate: Some(Feerate(feerate)) }
}

fn order(network: &mut Network, link: usize, order: CloseOrder) -> Result<(), &'static str> {
    let mut outcome = Ok(());
    network.hub.with(link, |channel, env, fx| outcome = channel.shutdown_as(&order, env, fx));
    outcome
}

fn fee_paid(network: &Network, link: usize, close: &Transaction) -> u64 {
    let ours = close.output.iter().find(|it| it.script_pubkey == vault()).unwrap();
    (network.ledger(link).floor() - ours.value).to_sat()
}

/// The estimate is 500. LDK takes the highest fee of a range.
#[test]
fn the_address_and_the_rate_outlast_a_takeover_at_every_message() {
    for (link, cut) in LINKS.into_iter().flat_map(|link| (0..5).map(move |cut| (link, cut))) {
        for rate in [300, 5_000] {
            let mut network = Network::new();
            order(&mut network, link, to_vault(rate)).unwrap();
            (0..cut).for_each(|_| _ = network.step());
            if our_close(&network, link).or(their_close(&network, link)).is_none() {
                network.take_over(true);
                network.finish();
                assert_eq!(our_close(&network, link), their_close(&network, link));
            }
            let close = our_close(&network, link).or(their_close(&network, link)).unwrap();
            let due = if link == OPENED { Feerate(rate).fee(WEIGHT).to_sat() } else { 0 };
            assert_eq!(fee_paid(&network, link, &close), due);
            let image = postcard::to_stdvec(network.channel(link)).unwrap();
            let restored: Channel = postcard::from_bytes(&image).unwrap();
            assert_eq!(restored.delivery_script(), Some(&*vault()));
        }
    }
}

/// LDK would close by force.
#[test]
fn a_peer_that_refuses_the_chosen_rate_is_offered_more() {
    let mut network = Network::new();
    network.peers[OPENED].host.least_close_feerate.store(1_000, Ordering::Relaxed);
    order(&mut network, OPENED, to_vault(300)).unwrap();
    let warning = network.intercept(OPENED, WARNING);
    network.hub.receive(OPENED, decode(&warning).unwrap()).unwrap();
    network.finish();
    assert_eq!(fee_paid(&network, OPENED, &our_close(&network, OPENED).unwrap()), 1_222);
}

/// LND names no range, and comes nearer only while we do. Its offer is taken from a twin.
#[test]
fn a_peer_with_no_range_is_brought_to_the_chosen_rate_from_either_side() {
    for (theirs, step) in [(300, -1), (20_000, 1)] {
        let mut twin = Network::new();
        order(&mut twin, OPENED, to_vault(theirs)).unwrap();
        let offer: ClosingSigned = read(&twin.intercept(OPENED, CLOSING_SIGNED)[2..]).unwrap();

        let mut network = Network::new();
        order(&mut network, OPENED, to_vault(5_000)).unwrap();
        network.intercept(OPENED, CLOSING_SIGNED);
        let offer = encode(&ClosingSigned { fee_range: None, ..offer });
        network.hub.receive(OPENED, decode(&offer).unwrap()).unwrap();
        let counter: ClosingSigned = read(&network.next_sent(OPENED, CLOSING_SIGNED)[2..]).unwrap();
        let chosen = Feerate(5_000).fee(WEIGHT).to_sat();
        assert_eq!(counter.fee_satoshis, chosen.saturating_add_signed(step));
        assert!(!network.channel(OPENED).is_closed());
    }
}

#[test]
fn an_order_that_cannot_be_kept_is_refused_and_begins_nothing() {
    let mut network = Network::new();
    let legacy =
        CloseOrder { script: Some(ScriptBuf::new_p2pkh(&Hash::all_zeros())), feerate: None };
    assert!(order(&mut network, OPENED, legacy).unwrap_err().contains("segwit"));
    let in_other_units = to_vault(u32::MAX);
    assert!(order(&mut network, OPENED, in_other_units).unwrap_err().contains("whole balance"));
    assert!(!network.channel(OPENED).is_shutting_down());

    order(&mut network, OPENED, to_vault(300)).unwrap();
    order(&mut network, OPENED, to_vault(300)).unwrap();
    order(&mut network, OPENED, CloseOrder::default()).unwrap();
    assert!(order(&mut network, OPENED, to_vault(900)).unwrap_err().contains("has begun"));
    start_close(&mut network, ACCEPTED, Side::Local);
    assert!(order(&mut network, ACCEPTED, to_vault(300)).unwrap_err().contains("has begun"));
}
