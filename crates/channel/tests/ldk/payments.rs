//! Payments, the limits on them, and the failures that their payers see.

use picket_channel::*;

use crate::hub::image;
use crate::network::{ACCEPTED, LINKS, Network, OPENED, Setup, Status};
use crate::peer::{ADD, MALFORMED, START};

const AMOUNT: Msat = Msat(5_000_000);

/// Whether the payer on `link` logged that it decoded failure `code`.
fn payer_decoded(network: &Network, link: usize, code: u16) -> bool {
    let log = network.peers[link].host.log.lock().unwrap();
    log.iter().any(|line| line.contains("Onion Error") && line.contains(&format!("({code:#x})")))
}

#[test]
fn a_payment_settles_or_is_declined_in_each_direction() {
    let mut network = Network::new();
    for (from, (accept, status)) in LINKS.into_iter().flat_map(|from| {
        [(true, Status::Paid), (false, Status::Declined)].map(|answer| (from, answer))
    }) {
        let hash = network.pay(from, AMOUNT);
        network.deliver_all();
        network.answer(accept);
        network.deliver_all();
        assert_eq!(network.status(hash), status);
    }
    network.assert_settled();
}

#[test]
fn ldk_takes_the_default_terms_of_a_small_and_a_large_channel() {
    for sat in [200_000, 25_000_000] {
        let capacity = bitcoin::Amount::from_sat(sat);
        let mut setup = Setup { capacity, push: (capacity / 2).into(), ..Setup::default() };
        setup.settings.limits = Limits::default();
        let mut network = Network::with(setup);
        let hashes = LINKS.map(|from| network.pay(from, AMOUNT));
        network.finish();
        assert_eq!(hashes.map(|hash| network.status(hash)), [Status::Paid; 2]);
        network.assert_settled();
    }
}

#[test]
fn the_payer_decodes_every_failure_that_the_node_reports() {
    use FailureCode::*;
    for code in [
        TemporaryNodeFailure,
        TemporaryChannelFailure,
        PermanentChannelFailure,
        UnknownNextPeer,
        AmountBelowMinimum(AMOUNT),
        FeeInsufficient(AMOUNT),
        IncorrectCltvExpiry(START),
        ExpiryTooSoon,
        ExpiryTooFar,
        ChannelDisabled,
        InvalidOnionPayload,
        IncorrectPaymentDetails(AMOUNT, START),
    ] {
        let mut network = Network::new();
        network.hub.refuse = Some(code);
        let hash = network.pay(ACCEPTED, AMOUNT);
        network.finish();
        assert_eq!(network.status(hash), Status::Failed);
        assert!(payer_decoded(&network, ACCEPTED, code.number()), "{code:?}");
        network.assert_settled();
    }
}

#[test]
fn an_unreadable_onion_is_failed_as_malformed() {
    const ONION: usize = 2 + 32 + 8 + 8 + 32 + 4;
    for (offset, code) in [(ONION, 0xc004_u16), (ONION + 1, 0xc006), (ONION + 500, 0xc005)] {
        let mut network = Network::new();
        let hash = network.pay(ACCEPTED, AMOUNT);
        network.inboxes[ACCEPTED][0][offset] ^= 0x40;
        assert!(network.next_sent(ACCEPTED, MALFORMED).ends_with(&code.to_be_bytes()));
        network.finish();
        assert_eq!(network.status(hash), Status::Failed);
        network.assert_settled();
    }
}

#[test]
fn a_malformed_answer_from_the_next_node_reaches_the_payer() {
    let mut network = Network::new();
    network.pay(ACCEPTED, AMOUNT);
    network.next_sent(OPENED, ADD)[900] ^= 1;
    network.finish();
    assert!(payer_decoded(&network, ACCEPTED, 0xc005));
    network.assert_settled();
}

#[test]
fn a_channel_holds_483_htlcs_each_way_across_a_takeover() {
    let mut network = Network::with(Setup::with_all_slots());
    for link in LINKS {
        for _ in 0..483 {
            network.pay(link, Msat(1_000_000));
        }
    }
    drain(&mut network);
    assert_eq!(network.held.len(), 966);
    network.take_over(true);
    while !network.held.is_empty() {
        network.answer(true);
    }
    drain(&mut network);
    network.assert_settled();
    assert!(network.payments.values().all(|payment| payment.status == Status::Paid));
}

/// Delivers in whole batches, as a busy node reads them.
fn drain(network: &mut Network) {
    while network.step() {
        for link in LINKS {
            while network.deliver_to_hub(link) || network.deliver_to_peer(link) {}
        }
    }
}

fn refusals(setup: Setup, from: usize, amounts: &[u64]) -> Vec<Refusal> {
    let mut network = Network::with(setup);
    for &amount in amounts {
        network.pay(from, Msat(amount));
        network.deliver_all();
    }
    network.finish();
    network.assert_settled();
    network.hub.refusals
}

#[test]
fn an_offer_beyond_the_peers_slots_is_refused() {
    let setup = Setup { max_htlcs: 2, ..Setup::default() };
    assert_eq!(refusals(setup, ACCEPTED, &[1_000_000; 3]), [Refusal::NoSlot]);
}

#[test]
fn an_offer_may_spend_down_to_the_reserve_and_no_further() {
    // The hub has 4,000,000 sat on the accepted channel, and a reserve of 100,000.
    let spendable = 3_900_000_000;
    for (amount, expected) in [(spendable, vec![]), (spendable + 1, vec![Refusal::Balance])] {
        let mut network = Network::new();
        let new = NewHtlc {
            source: Source { channel: ChannelKey(7), htlc: HtlcId(0) },
            source_amount: Msat(amount),
            amount: Msat(amount),
            hash: PaymentHash([1; 32]),
            expiry: START.plus(100),
            onion: Onion([0; Onion::LENGTH]).into(),
            extras: Default::default(),
        };
        let refusal = network.hub.with(ACCEPTED, |channel, env, _| channel.offer(env, new).err());
        assert_eq!(Vec::from_iter(refusal), expected);
        network.deliver_all();
        assert_eq!(network.channel(ACCEPTED).counters().outgoing_htlcs, refusal.is_none().into());
        network.assert_settled();
    }
}

#[test]
fn each_funder_changes_the_fee_rate() {
    let mut network = Network::new();
    for feerate in [2_000, 300] {
        network.hub.settings.feerate = Feerate(feerate);
        network.peers[ACCEPTED].set_feerate(feerate);
        network.peers[ACCEPTED].manager.timer_tick_occurred();
        network.deliver_all();
        assert_eq!(LINKS.map(|link| network.channel(link).balances().feerate.0), [feerate; 2]);
        network.assert_settled();
    }
}

/// Eclair #2840: two channels closed over a rate of 25,174 sat/kw.
#[test]
fn a_fee_spike_raises_our_commitments_only_as_far_as_peers_bear() {
    let mut setup = Setup::default();
    setup.settings.limits.max_htlcs = Some(30);
    let mut network = Network::with(setup);
    network.hub.settings.feerate = Feerate(200_000);
    for (least, expected) in [(253, 2_500), (6_000, 6_000), (90_000, 25_000)] {
        network.hub.settings.least_feerate = Feerate(least);
        network.deliver_all();
        assert_eq!(network.channel(OPENED).balances().feerate, Feerate(expected));
    }
    network.assert_settled();
}

/// Core Lightning: "feerate_per_kw 5076 below minimum 6250".
#[test]
fn a_channel_opened_in_a_spike_starts_at_half_the_estimate_and_comes_down() {
    let mut setup = Setup::default();
    setup.settings.limits.max_htlcs = Some(30);
    setup.settings.feerate = Feerate(12_501);
    let mut network = Network::unconfirmed(setup);
    assert_eq!(network.channel(OPENED).balances().feerate, Feerate(6_251));
    network.confirm();
    network.deliver_all();
    assert_eq!(network.channel(OPENED).balances().feerate, Feerate(2_500));
    network.assert_settled();
}

#[test]
fn a_peer_that_fills_its_slots_in_a_spike_runs_our_fee_up_only_to_the_limit() {
    let mut setup = Setup::with_all_slots();
    setup.settings.limits.max_dust_and_fee_sat = Limits::default().max_dust_and_fee_sat;
    let mut network = Network::with(setup);
    network.hub.settings.feerate = Feerate(200_000);
    network.hub.settings.least_feerate = Feerate(90_000);
    network.deliver_all();
    let full = commitment::funder_cost(network.channel(OPENED).balances().feerate, 483);
    assert!((490_000..=500_660).contains(&full.to_sat()), "{full}");
}

#[test]
fn the_payer_verifies_the_nodes_hold_time_and_the_payees_behind_it() {
    let mut network = Network::new();
    for (accept, held_ms) in [(true, 99), (false, 1_234), (true, 60_000)] {
        network.pay(OPENED, AMOUNT);
        network.deliver_all();
        network.hub.settings.unix_ms += held_ms;
        network.answer(accept);
        network.deliver_all();
        assert!(matches!(network.hold_times[..], [ours, _] if u64::from(ours) == held_ms / 100));
    }
}

#[test]
fn a_forward_and_an_idle_channel_stay_within_their_budgets() {
    const FORWARDS: usize = 100;
    // The next peer's attribution data is logged on both channels.
    let budget = 2_800 + 2 * 920;
    let mut network = Network::new();
    for turn in 0..FORWARDS {
        network.pay(turn % 2, AMOUNT);
        network.deliver_all();
        network.answer(turn % 4 < 2);
        network.deliver_all();
    }
    let logged = network.hub.ends.iter().map(|end| end.logged).sum::<usize>() / FORWARDS;
    let (stored, resident) = (image(network.channel(ACCEPTED)).len(), size_of::<Channel>());
    println!(
        "{logged} B logged a forward; an idle channel: {stored} B stored, {resident} B inline"
    );
    assert!((1_366..budget).contains(&logged) && stored < 1_000 && resident < 1_400);
}
