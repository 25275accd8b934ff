//! Messages that break the protocol get the BOLTs' answer, change nothing and never panic.

use std::sync::Arc;

use bitcoin::Amount;
use lightning::ln::msgs;
use lightning::types::features::ChannelTypeFeatures;
use picket_channel::*;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::hub::Settings;
use crate::network::{ACCEPTED, LINKS, Network, OPENED, Setup, Status};
use crate::peer::{ADD, FULFILL, Peer, REVOKE, SIGNED, START};
use crate::random::{act, seeds};

/// The reason for which the hub fails the channel when `change` is made to one message.
fn failure(link: usize, kind: u16, change: impl FnOnce(&mut Message)) -> String {
    let mut network = Network::new();
    network.pay(ACCEPTED, Msat(5_000_000));
    if kind == FULFILL {
        network.deliver_all();
        network.answer(true);
    }
    let mut message = decode(&network.intercept(link, kind)).unwrap();
    change(&mut message);
    let mut result = network.hub.receive(link, message);
    while let (Ok(()), Some(bytes)) = (&result, network.inboxes[link].pop_front()) {
        result = network.hub.receive(link, decode(&bytes).unwrap());
    }
    match result {
        Err(Violation::Fail(reason)) => reason,
        other => panic!("the channel was not failed: {other:?}"),
    }
}

macro_rules! assert_fails {
    ($link:expr, $kind:expr, $pattern:pat => $change:expr, $reason:literal) => {
        let reason = failure($link, $kind, |message| match message {
            $pattern => $change,
            #[allow(unreachable_patterns)]
            _ => unreachable!(),
        });
        assert!(reason.contains($reason), "{reason}");
    };
}

#[test]
fn a_bad_htlc_fails_the_channel() {
    assert_fails!(ACCEPTED, ADD, Message::AddHtlc(add) => add.id.0 += 1, "was due");
    assert_fails!(ACCEPTED, ADD, Message::AddHtlc(add) => add.amount.0 = 0, "minimum");
    assert_fails!(ACCEPTED, ADD, Message::AddHtlc(add) => add.amount.0 = u64::MAX, "capacity");
    assert_fails!(ACCEPTED, ADD, Message::AddHtlc(add) => add.amount.0 = 5_900_000_000, "reserve");
    assert_fails!(ACCEPTED, ADD, Message::AddHtlc(add) => add.expiry.0 = 500_000_000, "height");
    assert_fails!(ACCEPTED, ADD, Message::AddHtlc(add) => add.amount.0 += 1_000, "signature");
}

#[test]
fn a_bad_signature_or_secret_fails_the_channel() {
    use Message::{CommitmentSigned as Signed, RevokeAndAck as Revoke};
    assert_fails!(ACCEPTED, SIGNED, Signed(m) => m.signature = m.htlc_signatures[0], "invalid");
    assert_fails!(ACCEPTED, SIGNED, Signed(m) => m.htlc_signatures[0] = m.signature, "an HTLC");
    assert_fails!(ACCEPTED, SIGNED, Signed(m) => m.htlc_signatures.clear(), "0 HTLC signatures");
    assert_fails!(ACCEPTED, REVOKE, Revoke(m) => m.per_commitment_secret[0] ^= 1, "secret");
    assert_fails!(ACCEPTED, REVOKE, Revoke(m) => m.per_commitment_secret = [0; 32], "secret");
}

#[test]
fn a_bad_removal_fails_the_channel() {
    use Message::RemoveHtlc as Remove;
    let wrong = Outcome::Fulfilled(Preimage([0; 32]));
    let malformed = Outcome::Failed(Failure::Malformed { code: 5, onion_hash: [0; 32] });
    assert_fails!(OPENED, FULFILL, Remove { id, .. } => id.0 += 1, "not committed");
    assert_fails!(OPENED, FULFILL, Remove { outcome, .. } => *outcome = wrong, "preimage");
    assert_fails!(OPENED, FULFILL, Remove { outcome, .. } => *outcome = malformed, "BADONION");
}

#[test]
fn a_bad_fee_rate_fails_the_channel() {
    let fee = |message: &Message, feerate_per_kw| {
        Message::UpdateFee(msgs::UpdateFee {
            channel_id: message.channel_id().into(),
            feerate_per_kw,
        })
    };
    assert_fails!(OPENED, FULFILL, message => *message = fee(message, 600), "only the funder");
    assert_fails!(ACCEPTED, ADD, message => *message = fee(message, u32::MAX), "cannot afford");
}

#[test]
fn an_error_of_any_bytes_closes_nothing_and_the_next_connection_goes_on() {
    let complaint = |kind: u8, data: &[u8]| {
        [&[0, kind][..], &[7; 32], &(data.len() as u16).to_be_bytes(), data].concat()
    };
    for data in [&[0xff][..], &[1; 65_000]] {
        assert!(matches!(decode(&complaint(1, data)), Ok(Message::Warning(_))));
        let sent = complaint(17, data);
        assert!(decode(&sent[..sent.len() - 1]).is_err());
        let mut network = Network::new();
        let hash = network.pay(ACCEPTED, Msat(5_000_000));
        network.hub.receive(ACCEPTED, decode(&sent).unwrap()).unwrap();
        network.deliver_all();
        assert!(!network.channel(ACCEPTED).is_live() && !network.channel(ACCEPTED).is_closed());
        network.take_over(false);
        network.finish();
        assert_eq!(network.status(hash), Status::Paid);
        network.assert_settled();
    }
}

/// With no commitment that relays, the hub could never take its HTLC back. Its fee buffer is a
/// twentieth of the capacity at most, so only a peer that owns nearly all the rest can do this.
#[test]
fn htlcs_that_leave_our_commitment_too_little_fee_to_relay_fail_the_channel() {
    let (capacity, push) = (Amount::from_sat(280_000), Msat(260_000_000));
    let mut network = Network::with(Setup { capacity, push, ..Setup::with_all_slots() });
    let (hash, expiry) = (PaymentHash([1; 32]), START.plus(100));
    let (amount, onion) = (Msat(1_000_000), Arc::new(Onion([0; Onion::LENGTH])));
    let source = Source { channel: ChannelKey(7), htlc: HtlcId(0) };
    let ours = NewHtlc {
        source,
        source_amount: amount,
        amount,
        hash,
        expiry,
        onion: onion.clone(),
        extras: Default::default(),
    };
    network.hub.with(OPENED, |channel, env, effects| {
        channel.offer(env, ours).unwrap();
        channel.sign(env, effects);
    });

    let signed = decode(&network.intercept(OPENED, SIGNED)).unwrap();
    for id in (0..470).map(HtlcId) {
        let (channel_id, amount, onion) = (signed.channel_id(), Msat(546_000), onion.clone());
        let add = AddHtlc {
            channel_id,
            id,
            amount,
            hash,
            expiry,
            onion,
            onion_key: None,
            path_key: None,
            signals: Default::default(),
        };
        network.hub.receive(OPENED, Message::AddHtlc(add)).unwrap();
    }
    let refusal = network.hub.receive(OPENED, signed).unwrap_err();
    assert!(matches!(&refusal, Violation::Fail(why) if why.contains("to relay")), "{refusal}");
}

fn open_channel(settings: &Settings) -> Vec<u8> {
    let peer = Peer::new(1, settings.keys.node_id().key(), 483);
    peer.connect();
    peer.manager.create_channel(peer.hub, 1_000_000, 0, 0, None, None).unwrap();
    peer.messages().remove(0)
}

fn accept(settings: &Settings, open: &msgs::OpenChannel) -> Result<Opening, Violation> {
    let peer = Keys::from_seed(&[1; 32]).node_id();
    Opening::accept(&settings.env(), ChannelKey(0), peer, open, &mut Effects::default())
}

#[test]
fn an_opening_on_bad_terms_is_refused() {
    type Change = fn(&mut msgs::OpenChannel);
    fn of_type(bytes: &[u8]) -> Option<ChannelTypeFeatures> {
        Some(ChannelTypeFeatures::from_be_bytes(bytes.to_vec()))
    }
    let changes: [(Change, &str); 15] = [
        (|m| m.common_fields.chain_hash = bitcoin::constants::ChainHash::BITCOIN, "another chain"),
        (|m| m.common_fields.channel_type = None, "anchor"),
        // The first anchors, whose HTLC transactions carry a fee, and then zero confirmations.
        (|m| m.common_fields.channel_type = of_type(&[0x10, 0x10, 0]), "anchor"),
        (|m| m.common_fields.channel_type = of_type(&[4, 0, 0, 0, 0x40, 0x10, 0]), "confirmation"),
        (|m| m.common_fields.funding_satoshis = 999, "at least"),
        (|m| m.common_fields.funding_satoshis = u64::MAX, "no more than exist"),
        (|m| m.push_msat = 1_000_000_000, "cannot pay"),
        (|m| m.common_fields.commitment_feerate_sat_per_1000_weight = 1, "too low"),
        (|m| m.common_fields.dust_limit_satoshis = 353, "dust limit must"),
        (|m| m.common_fields.dust_limit_satoshis = 5_001, "dust limit must"),
        (|m| m.channel_reserve_satoshis = 100, "each reserve"),
        (|m| m.channel_reserve_satoshis = u64::MAX, "a fifth"),
        (|m| m.common_fields.to_self_delay = 2_017, "to_self_delay"),
        (|m| m.common_fields.max_accepted_htlcs = 484, "max_accepted_htlcs"),
        (|m| m.common_fields.max_htlc_value_in_flight_msat = 0, "is below"),
    ];
    let settings = Settings::new();
    let good: msgs::OpenChannel = read(&open_channel(&settings)[2..]).unwrap();
    assert!(accept(&settings, &good).is_ok());
    for (change, reason) in changes {
        let mut open = good.clone();
        change(&mut open);
        let refusal = accept(&settings, &open).unwrap_err().to_string();
        assert!(refusal.contains(reason), "{refusal}");
    }
}

#[test]
fn a_high_dust_limit_is_taken_if_the_bound_on_dust_has_room_for_it() {
    for (max_dust_sat, highest) in [(None, 5_000), (Some(5_000), 3_031), (Some(0), 1_062)] {
        let mut settings = Settings::new();
        settings.limits.max_dust_sat = max_dust_sat;
        let mut open: msgs::OpenChannel = read(&open_channel(&settings)[2..]).unwrap();
        for sat in [highest, highest + 1] {
            open.common_fields.dust_limit_satoshis = sat;
            assert_eq!(accept(&settings, &open).is_ok(), sat == highest, "{sat}");
        }
    }
}

/// Damages a message, most often in its first fields, where the numbers are.
fn damage(message: &[u8], rng: &mut ChaCha8Rng) -> Vec<u8> {
    let mut bytes = message.to_vec();
    if bytes.len() < 2 {
        return bytes;
    }
    let reach = if rng.random_bool(0.7) { bytes.len().min(130) } else { bytes.len() };
    let at = rng.random_range(0..reach);
    match rng.random_range(0..6) {
        0 => bytes.truncate(at),
        1 => bytes.extend((0..rng.random_range(1..40)).map(|_| rng.random::<u8>())),
        2 => bytes[at..].iter_mut().take(8).for_each(|byte| *byte = 0xff),
        3 => bytes[at..].iter_mut().take(8).for_each(|byte| *byte = 0),
        4 => bytes[1] = [1, 17, 36, 38, 39, 128, 130, 131, 132, 133, 134, 135, 136][at % 13],
        _ => bytes[at] ^= 1 << rng.random_range(0..8),
    }
    bytes
}

#[test]
fn damaged_openings_never_panic() {
    let (settings, mut rng) = (Settings::new(), ChaCha8Rng::seed_from_u64(1));
    let (open, mut refused) = (open_channel(&settings), 0);
    for _ in seeds(5_000) {
        if let Ok(Message::OpenChannel(open)) = decode(&damage(&damage(&open, &mut rng), &mut rng))
        {
            refused += usize::from(accept(&settings, &open).is_err());
        }
    }
    assert!(refused > 0);
}

/// Takes a copy of a channel in the middle of a random run, and gives it what is on the wire with
/// one message damaged.
#[test]
fn damaged_messages_never_panic() {
    let mut refused = 0;
    for seed in seeds(8) {
        println!("seed {seed}");
        let (mut network, mut rng) = (Network::new(), ChaCha8Rng::seed_from_u64(seed));
        for step in 0..1_500 {
            act(&mut network, &mut rng);
            if step == 1_000 {
                let link = rng.random_range(0..2);
                network.hub.with(link, |channel, env, effects| channel.shutdown(env, effects));
            }
            for link in LINKS.into_iter().filter(|&link| !network.inboxes[link].is_empty()) {
                let (mut channel, env) =
                    (network.channel(link).clone(), network.hub.settings.env());
                let mut wire = network.inboxes[link].clone();
                let victim = rng.random_range(0..wire.len());
                wire[victim] = damage(&wire[victim], &mut rng);
                let mut effects = Effects::default();
                for message in wire.iter().filter_map(|bytes| decode(bytes).ok()) {
                    refused += usize::from(channel.handle(&env, message, &mut effects).is_err());
                }
                channel.sign(&env, &mut effects);
                channel.force_close(&mut effects);
                assert!(channel.local_commitment(env.keys).is_some());
            }
            if LINKS.into_iter().any(|link| network.channel(link).is_closed()) {
                break;
            }
        }
    }
    assert!(refused > 0);
}
