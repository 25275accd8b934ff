//! Rises of our fee rate that cannot wait, towards a peer with ldk-node's limit on dust.

use std::sync::atomic::Ordering;

use lightning::util::config::{ChannelConfig, MaxDustHTLCExposure};
use picket_channel::*;

use crate::network::{ACCEPTED, Network, OPENED, Setup};

const DUST: Msat = Msat(530_000);

/// The peer that we funded holds `count` payments, and bears 30,500 sat of dust, as at 2 sat/vB.
fn holding(count: usize, amount: Msat) -> Network {
    let mut setup = Setup::default();
    setup.settings.feerate = Feerate(500);
    setup.settings.limits.max_htlcs = Some(80);
    setup.settings.limits.max_dust_sat = Some(50_000);
    let mut network = Network::with(setup);
    let (peer, stock) = (&network.peers[OPENED], ChannelConfig::default());
    peer.host.highest_feerate.store(3_050, Ordering::Relaxed);
    let id = peer.channel().unwrap().channel_id;
    peer.manager.update_channel_config(&peer.hub, &[id], &stock).unwrap();
    for _ in 0..count {
        network.pay(ACCEPTED, amount);
    }
    network.deliver_all();
    assert_eq!(network.held.len(), count);
    network
}

/// Returns whether a held rise is now owed.
fn tick(network: &mut Network) -> bool {
    tick_beside_ping(network, false)
}

fn tick_beside_ping(network: &mut Network, awaits_pong: bool) -> bool {
    network.hub.ends[OPENED].channel.age_held_feerate(&network.hub.settings.env(), awaits_pong)
}

/// The rate after four seconds on a working link, unless the peer has closed.
fn rate_after_the_pause(network: &mut Network) -> Option<Feerate> {
    for _ in 0..4 {
        tick(network);
        while network.closes.is_empty() && network.step() {}
    }
    network.closes.is_empty().then(|| network.channel(OPENED).balances().feerate)
}

fn send_until_signed(network: &mut Network, amount: Msat) {
    network.pay(ACCEPTED, amount);
    network.step_until(|network| network.channel(OPENED).awaits_revocation());
}

#[test]
fn a_stalled_link_does_not_use_up_the_pause_in_which_ldk_fails_its_excess_dust() {
    let mut network = holding(57, DUST);
    send_until_signed(&mut network, DUST);
    network.hub.settings.feerate = Feerate(1_250);
    for _ in 0..6 {
        tick(&mut network);
    }
    assert_eq!(rate_after_the_pause(&mut network), Some(Feerate(1_250)));
}

#[test]
fn a_peer_that_always_owes_a_revocation_holds_a_pressing_rise_for_four_rounds_only() {
    let mut network = holding(57, DUST);
    network.hub.settings.feerate = Feerate(1_250);
    let owed = [(); 4].map(|()| {
        send_until_signed(&mut network, Msat(10_000_000));
        let is_owed = tick(&mut network);
        network.deliver_all();
        is_owed
    });
    assert_eq!(owed, [false, false, false, true]);
    assert_eq!(network.channel(OPENED).balances().feerate, Feerate(1_250));
}

/// Only the ping that follows the first tick tells it from a peer that keeps its dust.
#[test]
fn a_stall_of_our_last_revocation_does_not_use_up_the_pause() {
    let mut network = holding(57, DUST);
    send_until_signed(&mut network, DUST);
    network.hub.settings.feerate = Feerate(1_250);
    while network.deliver_to_peer(OPENED) {}
    while network.deliver_to_hub(OPENED) {}
    for second in 0..6 {
        tick_beside_ping(&mut network, second > 0);
        network.hub.work(OPENED);
    }
    for message in network.hub.ends[OPENED].outbox.drain(..) {
        network.peers[OPENED].receive(&message);
    }
    network.poll(OPENED);
    assert_eq!(rate_after_the_pause(&mut network), Some(Feerate(1_250)));
}

/// The mempool's minimum jumps to 30 sat/vB beside `count` HTLCs that are not dust.
fn rate_in_a_spike(count: usize, peers_highest: u32) -> Option<Feerate> {
    let mut network = holding(count, Msat(10_000_000));
    network.peers[OPENED].host.highest_feerate.store(peers_highest, Ordering::Relaxed);
    network.hub.settings.least_feerate = Feerate(7_500);
    rate_after_the_pause(&mut network)
}

#[test]
fn ldk_takes_the_mempools_minimum_beside_few_htlcs_or_once_it_has_seen_the_spike() {
    assert_eq!(rate_in_a_spike(33, 3_050), Some(Feerate(7_500)));
    assert_eq!(rate_in_a_spike(40, 10_750), Some(Feerate(7_500)));
}

/// LDK counts the fee above its own highest estimate as dust.
#[test]
#[should_panic(expected = "known bug locks 1")]
fn ldk_takes_the_mempools_minimum_beside_many_htlcs_before_it_has_seen_the_spike() {
    assert_eq!(rate_in_a_spike(40, 3_050), Some(Feerate(7_500)), "known bug locks 1");
}

#[test]
#[should_panic(expected = "known bug plugs 1")]
fn ldk_with_a_lower_limit_on_dust_takes_a_rise() {
    let mut network = holding(19, DUST);
    let max_dust_htlc_exposure = MaxDustHTLCExposure::FixedLimitMsat(19 * DUST.0);
    let config = ChannelConfig { max_dust_htlc_exposure, ..ChannelConfig::default() };
    let peer = &network.peers[OPENED];
    let id = peer.channel().unwrap().channel_id;
    peer.manager.update_channel_config(&peer.hub, &[id], &config).unwrap();
    send_until_signed(&mut network, DUST);
    network.hub.settings.feerate = Feerate(1_250);
    assert_eq!(rate_after_the_pause(&mut network), Some(Feerate(1_250)), "known bug plugs 1");
}

/// The peer takes 37,100 sat of dust with a highest estimate of 4,150, which then becomes
/// `peers_highest`, as our rate doubles.
fn rate_beside_earlier_dust(peers_highest: u32) -> Option<Feerate> {
    let mut network = holding(57, DUST);
    network.peers[OPENED].host.highest_feerate.store(4_150, Ordering::Relaxed);
    for _ in 57..70 {
        network.pay(ACCEPTED, DUST);
    }
    network.deliver_all();
    assert_eq!(network.held.len(), 70);
    network.peers[OPENED].host.highest_feerate.store(peers_highest, Ordering::Relaxed);
    network.hub.settings.feerate = Feerate(1_000);
    rate_after_the_pause(&mut network)
}

#[test]
fn ldk_takes_a_doubled_rate_beside_dust_that_its_estimate_still_allows() {
    assert_eq!(rate_beside_earlier_dust(4_150), Some(Feerate(1_000)));
}

/// It fails back nothing that it has already taken.
#[test]
#[should_panic(expected = "known bug lines 2")]
fn ldk_stays_open_beside_dust_that_it_took_under_a_higher_estimate() {
    assert!(rate_beside_earlier_dust(3_600).is_some(), "known bug lines 2");
}
