//! Cooperative and forced closes.

use std::sync::atomic::Ordering;

use bitcoin::Transaction;
use lightning::ln::msgs::ClosingSigned;
use picket_channel::*;

use crate::network::{ACCEPTED, LINKS, Network, OPENED, Setup, Status};
use crate::peer::SIGNED;

pub const WARNING: u16 = 1;
const SHUTDOWN: u16 = 38;
pub const CLOSING_SIGNED: u16 = 39;

pub fn start_close(network: &mut Network, link: usize, by: Side) {
    match by {
        Side::Local => {
            network.hub.with(link, |channel, env, effects| channel.shutdown(env, effects))
        }
        Side::Remote => {
            let (peer, id) = (&network.peers[link], network.channel(link).id().into());
            peer.manager.close_channel(&id, &peer.hub).unwrap();
        }
    }
}

pub fn our_close(network: &Network, link: usize) -> Option<Transaction> {
    match network.channel(link).closure() {
        Some(Closure::Cooperative(transaction)) => Some(transaction.clone()),
        _ => None,
    }
}

pub fn their_close(network: &Network, link: usize) -> Option<Transaction> {
    let funding = network.channel(link).funding().outpoint;
    let broadcasts = network.peers[link].host.broadcasts.lock().unwrap();
    broadcasts.iter().find(|spend| spend.input[0].previous_output == funding).cloned()
}

fn assert_pays_hub(network: &Network, link: usize, close: &Transaction) {
    let ours =
        close.output.iter().find(|out| out.script_pubkey == network.hub.settings.close_script);
    let fee = network.ledger(link).floor() - ours.unwrap().value;
    assert!(if link == OPENED { (170..=700).contains(&fee.to_sat()) } else { fee.to_sat() == 0 });
    assert_eq!(network.channel(link).terms().commitment_number(close), None);
}

pub fn roles() -> impl Iterator<Item = (usize, Side)> {
    LINKS.into_iter().flat_map(|link| [(link, Side::Local), (link, Side::Remote)])
}

#[test]
fn a_cooperative_close_waits_for_pending_payments() {
    for (link, by) in roles() {
        let mut network = Network::new();
        let pending = LINKS.map(|from| network.pay(from, Msat(9_000_000)));
        network.deliver_all();
        start_close(&mut network, link, by);
        network.deliver_all();
        let late = network.pay(1 - link, Msat(9_000_000));
        network.deliver_all();
        assert!(!network.channel(link).is_closed());
        network.finish();
        assert_eq!(pending.map(|hash| network.status(hash)), [Status::Paid; 2]);
        assert_eq!(network.status(late), Status::Failed);
        let close = our_close(&network, link).unwrap();
        assert_eq!(their_close(&network, link).as_ref(), Some(&close));
        assert_pays_hub(&network, link, &close);
    }
}

#[test]
fn a_cooperative_close_survives_a_takeover_at_every_message() {
    for ((link, by), cut) in roles().flat_map(|role| (0..5).map(move |cut| (role, cut))) {
        let mut network = Network::new();
        start_close(&mut network, link, by);
        for _ in 0..cut {
            network.step();
        }
        // Once either side has both signatures it broadcasts, and the chain tells the other.
        if our_close(&network, link).or(their_close(&network, link)).is_none() {
            network.take_over(true);
            network.finish();
            assert_eq!(our_close(&network, link), their_close(&network, link));
        }
        let close = our_close(&network, link).or(their_close(&network, link)).unwrap();
        assert_pays_hub(&network, link, &close);
    }
}

/// LDK hangs up every two minutes until it has heard, and takes its other channels with it.
#[test]
fn a_peer_that_missed_our_last_closing_signed_finishes_the_close() {
    for (link, by) in roles() {
        let mut network = Network::new();
        // As fundee it then asks for more than we offer, which leaves us the last word.
        network.peers[OPENED].set_feerate(300);
        network.hub.settings.feerate = Feerate(if link == OPENED { 280 } else { 253 });
        start_close(&mut network, link, by);
        network.step_until(|network| our_close(network, link).is_some());
        assert_eq!(their_close(&network, link), None);
        network.take_over(true);
        network.finish();
        assert_eq!(our_close(&network, link), their_close(&network, link));
    }
}

/// LDK misses our last word as funder, the estimates rise, and it refuses the fee that was agreed.
/// Gives the fee of the close that it then broadcasts.
fn fee_after_a_rise(ours: u32, theirs: u32) -> Option<u64> {
    let mut network = Network::new();
    network.hub.settings.feerate = Feerate(280);
    start_close(&mut network, OPENED, Side::Local);
    network.step_until(|network| our_close(network, OPENED).is_some());
    let agreed = our_close(&network, OPENED);
    network.disconnect(OPENED);
    network.hub.settings.feerate = Feerate(ours);
    network.peers[OPENED].host.least_close_feerate.store(theirs, Ordering::Relaxed);
    network.connect(OPENED);
    let warning = network.intercept(OPENED, WARNING);
    for offers in [1, 0] {
        network.hub.receive(OPENED, decode(&warning).unwrap()).unwrap();
        assert_eq!(network.hub.ends[OPENED].outbox.len(), offers);
        network.deliver_to_peer(OPENED);
    }
    assert_eq!(our_close(&network, OPENED), agreed);
    let paid = their_close(&network, OPENED)?.output.iter().map(|it| it.value).sum();
    Some((network.channel(OPENED).funding().capacity - paid).to_sat())
}

/// LDK force-closes a negotiation that does not end.
#[test]
fn a_peer_that_refuses_the_agreed_fee_after_a_rise_is_offered_twice_the_estimate() {
    let fee = fee_after_a_rise(5_000, 5_000).unwrap();
    assert!((6_700..=7_800).contains(&fee), "{fee}");
}

/// What a forced close costs us in fee and anchors, at the 500 sat/kw that a channel starts with.
const FORCED_SAT: u64 = 1_222;

#[test]
fn a_peer_that_refuses_the_agreed_fee_is_offered_what_a_forced_close_would_cost() {
    assert_eq!(fee_after_a_rise(280, 1_000), Some(FORCED_SAT));
}

/// Whether a first negotiation ends, with us as funder, if LDK takes nothing under `theirs`.
fn fee_with_a_demanding_peer(theirs: u32) -> Option<u64> {
    let mut network = Network::new();
    network.hub.settings.feerate = Feerate(280);
    network.peers[OPENED].host.least_close_feerate.store(theirs, Ordering::Relaxed);
    start_close(&mut network, OPENED, Side::Local);
    let warning = network.intercept(OPENED, WARNING);
    network.hub.receive(OPENED, decode(&warning).unwrap()).unwrap();
    network.deliver_to_peer(OPENED);
    let theirs = their_close(&network, OPENED)?;
    network.finish();
    assert_eq!(our_close(&network, OPENED).as_ref(), Some(&theirs));
    let paid = theirs.output.iter().map(|it| it.value).sum();
    Some((network.channel(OPENED).funding().capacity - paid).to_sat())
}

#[test]
fn fee_ranges_that_do_not_overlap_meet_at_what_a_forced_close_would_cost() {
    assert_eq!(fee_with_a_demanding_peer(1_000), Some(FORCED_SAT));
}

#[test]
#[should_panic(expected = "known bug edge 15")]
fn a_peer_that_wants_more_than_a_forced_close_would_cost_finishes_the_close() {
    assert!(fee_with_a_demanding_peer(5_000).is_some(), "known bug edge 15");
}

/// Core Lightning hangs up as it warns, so our answer is lost.
#[test]
fn a_peer_that_warns_and_hangs_up_is_offered_what_a_forced_close_would_cost() {
    let mut network = Network::new();
    network.hub.settings.feerate = Feerate(280);
    network.peers[OPENED].host.least_close_feerate.store(1_000, Ordering::Relaxed);
    start_close(&mut network, OPENED, Side::Local);
    let warning = network.intercept(OPENED, WARNING);
    network.hub.receive(OPENED, decode(&warning).unwrap()).unwrap();
    network.disconnect(OPENED);
    network.connect(OPENED);
    let offer: ClosingSigned = read(&network.next_sent(OPENED, CLOSING_SIGNED)[2..]).unwrap();
    assert_eq!(offer.fee_range.unwrap().max_fee_satoshis, FORCED_SAT);
    network.finish();
    assert!(our_close(&network, OPENED).is_some());
    assert_eq!(our_close(&network, OPENED), their_close(&network, OPENED));
}

#[test]
#[should_panic(expected = "known bug links 4")]
fn a_peer_that_wants_over_twice_our_estimate_after_a_rise_finishes_the_close() {
    assert!(fee_after_a_rise(1_000, 5_000).is_some(), "known bug links 4");
}

#[test]
fn a_share_near_the_dust_limits_closes_cooperatively() {
    for ((link, by), push) in
        roles().flat_map(|role| [0, 300, 400, 546, 600].map(|push| (role, push)))
    {
        let mut network = Network::with(Setup { push: Msat(push * 1000), ..Setup::default() });
        start_close(&mut network, link, by);
        network.finish();
        assert!(our_close(&network, link).is_some());
        assert_eq!(our_close(&network, link), their_close(&network, link));
    }
}

/// LDK drops an output that equals its dust limit, which BOLT 3 and LND keep.
#[test]
#[should_panic(expected = "known bug ports 2")]
fn a_peer_whose_share_equals_its_dust_limit_closes_cooperatively() {
    let mut network = Network::with(Setup { push: Msat(354_000), ..Setup::default() });
    assert_eq!(network.channel(OPENED).terms().remote.dust_limit.to_sat(), 354);
    start_close(&mut network, OPENED, Side::Local);
    network.step_until(|network| !network.closes.is_empty());
    assert!(their_close(&network, OPENED).is_some(), "known bug ports 2");
}

/// LDK waits for the fee update, so its two messages are taken from a twin that had none.
#[test]
fn a_close_is_agreed_although_the_funder_never_revokes_for_its_last_fee_update() {
    let mut twin = Network::new();
    start_close(&mut twin, ACCEPTED, Side::Remote);
    let shutdown = twin.intercept(ACCEPTED, SHUTDOWN);
    twin.hub.receive(ACCEPTED, decode(&shutdown).unwrap()).unwrap();
    let offer = twin.intercept(ACCEPTED, CLOSING_SIGNED);

    let mut network = Network::new();
    network.peers[ACCEPTED].set_feerate(2_000);
    network.peers[ACCEPTED].manager.timer_tick_occurred();
    network.step_until(|network| network.channel(ACCEPTED).awaits_revocation());
    for message in [shutdown, offer] {
        network.hub.receive(ACCEPTED, decode(&message).unwrap()).unwrap();
    }
    assert_pays_hub(&network, ACCEPTED, &our_close(&network, ACCEPTED).unwrap());
}

/// lnd #2741: a close raced an update, and the broadcast commitment was then revoked.
#[test]
fn a_force_closed_commitment_is_never_revoked() {
    for link in LINKS {
        let mut network = Network::new();
        network.pay(link, Msat(9_000_000));
        let signature = decode(&network.intercept(link, SIGNED)).unwrap();
        assert!(network.channel(link).local_commitment(&network.hub.settings.keys).is_none());
        network.hub.with(link, |channel, _, effects| channel.force_close(effects));
        let broadcast = network.channel(link).local_commitment(&network.hub.settings.keys).unwrap();

        network.hub.receive(link, signature).unwrap();
        network.hub.work(link);
        assert!(network.hub.ends[link].outbox.is_empty());
        network.take_over(true);
        network.deliver_all();
        let after = network.channel(link).local_commitment(&network.hub.settings.keys).unwrap();
        assert_eq!(after.signed, broadcast.signed);
        assert_eq!(network.closes.len(), 1, "the peer is told to close");
    }
}

#[test]
fn the_chain_resolves_an_outgoing_htlc_once() {
    let mut network = Network::new();
    let hash = network.pay(ACCEPTED, Msat(9_000_000));
    network.deliver_all();
    let preimage = Preimage(network.held.pop_front().unwrap().2.0);
    network.disconnect(OPENED);
    network.hub.with(OPENED, |channel, _, effects| {
        channel.closed_on_chain(effects);
        channel.resolve_on_chain(HtlcId(0), Outcome::Fulfilled(preimage), effects);
        let timeout = Outcome::Failed(FailureCode::PermanentChannelFailure.into());
        channel.resolve_on_chain(HtlcId(0), timeout, effects);
    });
    network.deliver_all();
    assert_eq!(network.status(hash), Status::Paid);
}
