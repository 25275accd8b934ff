//! A public channel that the node opens to a third peer, whose side is played by hand.

use std::net::{IpAddr, Ipv4Addr, SocketAddr};
use std::time::Duration;

use bitcoin::hashes::Hash;
use bitcoin::{OutPoint, Txid};
use picket_channel::*;
use picket_gossip::Announcement;
use picket_onchain::Finding;
use picket_router::{Connection, Now, OpenChoices, OpenRequest, PeerProfile, Shard};

use crate::fixture::*;

const ANNOUNCEMENT_SIGNATURES: [u8; 2] = 259u16.to_be_bytes();
const GOSSIP_TIMESTAMP_FILTER: [u8; 2] = 265u16.to_be_bytes();
/// Where the operator says that the peer is. The peer has dialled us from another address.
const LISTENING: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 9000);

/// What the shard sends after `input`.
fn answer(shard: &mut Shard, input: impl FnOnce(&mut Shard)) -> Vec<Vec<u8>> {
    input(shard);
    shard.finish_turn(|_, _, _| ()).messages.into_iter().map(|(_, bytes)| bytes).collect()
}

/// Runs `test` once the node has sent `funding_created`, with that message and the peer's opening.
fn after_funding_created(test: impl FnOnce(&mut Shard, ChannelKey, &Env, Opening, Message)) {
    let (keys, limits, view) = (Keys::from_seed(&[200; 32]), Limits::default(), view(TIP, true));
    let (env, peer, mut effects) = (env(&keys, &limits, &view), keys.node_id(), Effects::default());
    let mut node = Fixture::new();
    let shard = &mut node.shards[picket_router::Directory::new(2).shard_of_peer(&peer)];
    let address = ([127, 0, 0, 1], 9735).into();
    let greeting = answer(shard, |shard| {
        shard.handle_connected(
            peer,
            Connection(99),
            address,
            true,
            picket_router::features(picket_format::Level::NEWEST),
        )
    });
    assert!(greeting[0].starts_with(&GOSSIP_TIMESTAMP_FILTER), "a stranger is asked who it is");
    let proposal =
        Proposal { capacity: CAPACITY, push: Msat::ZERO, public: true, zero_conf: false };
    let key = shard.open(OpenRequest {
        peer,
        address: Some(LISTENING.into()),
        proposal,
        choices: Default::default(),
        batch: None,
    });

    let open = read(&answer(shard, |_| ())[0][2..]).unwrap();
    let funder = shard.settings().keys.node_id();
    let opening = Opening::accept(&env, ChannelKey(1), funder, &open, &mut effects).unwrap();
    shard.handle_message(peer, &effects.messages[0]);
    let funded = Finding::Funded(Ok(OutPoint::new(Txid::hash(b"funding"), 0)));
    let created = answer(shard, |shard| shard.handle_finding(key, funded));
    test(shard, key, &env, opening, decode(&created[0]).unwrap());
}

#[test]
fn a_refusal_of_the_funding_by_its_temporary_id_ends_the_proposal_with_the_peers_reason() {
    after_funding_created(|shard, key, env, opening, _| {
        shard.handle_message(env.keys.node_id(), &error(opening.id(), "no, thank you"));
        assert!(shard.open_outcome(key).unwrap().unwrap_err().contains("no, thank you"));
    });
}

#[test]
fn the_peers_announcement_signatures_are_answered_only_before_a_shutdown() {
    for is_closing in [false, true] {
        after_funding_created(|shard, key, env, mut opening, created| {
            let (peer, mut effects) = (env.keys.node_id(), Effects::default());
            let Ok(Progress::Funded(mut channel)) = opening.handle(env, created, &mut effects)
            else {
                panic!("the peer refused the funding");
            };
            // Too recent for the node to send its signatures first.
            let scid = ShortChannelId::new(TIP, 1, 0);
            channel.funding_confirmed(env, scid, &mut effects);
            effects.messages.iter().for_each(|bytes| shard.handle_message(peer, bytes));
            shard.handle_finding(key, Finding::Confirmed(scid));
            if is_closing {
                shard.close(key);
            }
            let announcement = Announcement::of(&channel, env.keys, env.chain_hash).unwrap();
            let theirs = announcement.signatures(env.keys, channel.id());
            let sent = answer(shard, |shard| shard.handle_message(peer, &theirs));
            let answered = sent.iter().any(|bytes| bytes.starts_with(&ANNOUNCEMENT_SIGNATURES));
            assert_eq!(answered, !is_closing);
        });
    }
}

#[test]
fn announcement_signatures_that_come_before_the_channel_is_ready_are_answered_once_it_is() {
    for is_confirmed_first in [false, true] {
        after_funding_created(|shard, key, env, mut opening, created| {
            let (peer, mut effects) = (env.keys.node_id(), Effects::default());
            let Ok(Progress::Funded(mut channel)) = opening.handle(env, created, &mut effects)
            else {
                panic!("the peer refused the funding");
            };
            shard.handle_message(peer, &effects.messages.remove(0));
            let scid = ShortChannelId::new(TIP, 1, 0);
            channel.funding_confirmed(env, scid, &mut effects);
            let announcement = Announcement::of(&channel, env.keys, env.chain_hash).unwrap();
            let sent = answer(shard, |shard| {
                if is_confirmed_first {
                    shard.handle_finding(key, Finding::Confirmed(scid));
                }
                shard.handle_message(peer, &announcement.signatures(env.keys, channel.id()));
                shard.handle_message(peer, &effects.messages[0]);
                shard.handle_finding(key, Finding::Confirmed(scid));
            });
            assert!(sent.iter().any(|bytes| bytes.starts_with(&ANNOUNCEMENT_SIGNATURES)));
            assert!(shard.state().link(key).unwrap().channel.announcement().is_some());
        });
    }
}

#[test]
fn a_peer_that_dialled_us_is_redialled_at_the_address_that_the_operator_gave() {
    after_funding_created(|shard, _, env, mut opening, created| {
        let (peer, mut effects) = (env.keys.node_id(), Effects::default());
        opening.handle(env, created, &mut effects).unwrap();
        shard.handle_message(peer, &effects.messages[0]);
        assert_eq!(shard.finish_turn(|_, _, _| ()).dials, [(peer, Some(vec![LISTENING.into()]))]);
    });
}

#[test]
fn a_missing_peer_is_dialled_at_the_newest_address_that_others_pass_on() {
    after_funding_created(|shard, _, env, mut opening, created| {
        let (peer, mut effects) = (env.keys.node_id(), Effects::default());
        opening.handle(env, created, &mut effects).unwrap();
        answer(shard, |shard| shard.handle_message(peer, &effects.messages[0]));
        assert!(!shard.missing_peers().contains(&(peer, 0)));
        answer(shard, |shard| shard.handle_disconnected(peer, false));
        let at = |port| PeerAddress::from(SocketAddr::new(LISTENING.ip(), port));
        let mut dials_after = |port, timestamp| {
            shard.handle_profile(peer, &PeerProfile::new("".into(), [at(port)], timestamp));
            shard.finish_turn(|_, _, _| ()).dials
        };
        assert_eq!(dials_after(9002, 20), [(peer, Some(vec![LISTENING.into(), at(9002)]))]);
        assert_eq!(dials_after(9001, 10), []);
        assert!(shard.missing_peers().contains(&(peer, 20)));
    });
}

#[test]
fn an_idle_channel_that_we_funded_follows_a_rise_in_fees() {
    after_funding_created(|shard, key, env, mut opening, created| {
        let (peer, mut effects) = (env.keys.node_id(), Effects::default());
        let Ok(Progress::Funded(mut channel)) = opening.handle(env, created, &mut effects) else {
            panic!("the peer refused the funding");
        };
        let scid = ShortChannelId::new(TIP, 1, 0);
        channel.funding_confirmed(env, scid, &mut effects);
        answer(shard, |shard| {
            effects.messages.iter().for_each(|bytes| shard.handle_message(peer, bytes));
            shard.handle_finding(key, Finding::Confirmed(scid));
        });
        let mut spike = view(TIP, true);
        spike.feerates.normal = bitcoin::FeeRate::from_sat_per_kwu(12_500);
        let sent = answer(shard, |shard| {
            shard.set_chain(spike);
            shard.advance(Now { online: Duration::from_secs(1), ..Now::default() });
        });
        let rate = sent.iter().find_map(|bytes| match decode(bytes) {
            Ok(Message::UpdateFee(update)) => Some(update.feerate_per_kw),
            _ => None,
        });
        assert_eq!(rate, Some(2_500));
    });
}

/// How many commitments we have signed, 3 and 5 s after our `channel_ready`, if fees rose while the
/// peer was ready and had reconnected. `before` and `after` run around our confirmation.
fn signed_after_ready(before: fn(&mut Fixture), after: fn(&mut Fixture)) -> [u64; 2] {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    node.open_by_node(PAYER);
    node.settle();
    let (key, place) = (node.key(PAYER), scid(PAYER));
    node.as_peer(PAYER, |channel, env, fx| channel.funding_confirmed(env, place, fx));
    node.settle();
    node.hang_up(PAYER);
    before(&mut node);
    let mut spike = view(TIP, true);
    spike.feerates.normal = bitcoin::FeeRate::from_sat_per_kwu(12_500);
    node.turn(PAYER, |shard| shard.set_chain(spike));
    node.wait(10);
    node.turn(PAYER, |shard| shard.handle_finding(key, Finding::Confirmed(place)));
    after(&mut node);
    [3, 2].map(|seconds| {
        node.wait(seconds);
        node.settle();
        node.channel(PAYER).remote_number().0
    })
}

/// LND could read the signature before our `channel_ready`, and would then never sign back.
#[test]
fn after_a_reconnection_no_fee_update_follows_our_channel_ready_at_once() {
    assert_eq!(signed_after_ready(|node| node.connect(PAYER), |_| ()), [0, 1]);
    assert_eq!(signed_after_ready(|_| (), |node| node.connect(PAYER)), [0, 1]);
}

#[test]
fn nor_does_it_if_a_successor_has_resumed_that_connection() {
    let resume = |node: &mut Fixture| {
        node.connect(PAYER);
        node.wait(2);
        assert!(node.take_over_resuming()[PAYER]);
    };
    assert_eq!(signed_after_ready(resume, |_| ()), [0, 1]);
}

#[test]
fn a_temporary_id_of_zeros_is_taken_unless_a_refusal_by_it_would_fail_a_channel() {
    let mut node = Fixture::new();
    let mut open = node.open_channel(7);
    open[34..66].fill(0);
    assert!(node.accepts_opening(Keys::from_seed(&[200; 32]).node_id(), &open));
    assert!(!node.accepts_opening(node.channel(RECEIVER).peer(), &open));
}

/// A peer that sent each of our messages back would have the node at both ends of one output. It
/// could then keep either end from hearing of the other's signature, or of the close.
#[test]
fn a_peer_cannot_reflect_an_opening_back_at_the_node() {
    for (mirror, is_an_answer) in [(PAYER, false), (RECEIVER, false), (PAYER, true)] {
        let mut node = Fixture::new();
        let [peer, mirror] = [PAYER, mirror].map(|index| node.channel(index).peer());
        let shard = &mut node.shards[PAYER];
        let proposal =
            Proposal { capacity: CAPACITY, push: Msat::ZERO, public: false, zero_conf: false };
        let request =
            OpenRequest { peer, address: None, proposal, choices: Default::default(), batch: None };
        let [key, _] = [request.clone(), request].map(|request| shard.open(request));
        let mut opens = answer(shard, |_| ());
        if !is_an_answer {
            // Another temporary id.
            opens[0][34] ^= 1;
            assert!(!node.accepts_opening(mirror, &opens[0]));
            continue;
        }
        let [first, second]: [lightning::ln::msgs::OpenChannel; 2] =
            [0, 1].map(|index| read(&opens[index][2..]).unwrap());
        let (keys, limits, view) = (Keys::from_seed(&[9; 32]), usual_limits(), view(TIP, true));
        let (env, mut effects) = (env(&keys, &limits, &view), Effects::default());
        Opening::accept(&env, ChannelKey(1), peer, &first, &mut effects).unwrap();
        let mut accept: lightning::ln::msgs::AcceptChannel =
            read(&effects.messages[0][2..]).unwrap();
        accept.common_fields.funding_pubkey = second.common_fields.funding_pubkey;
        shard.handle_message(peer, &encode(&accept));
        assert!(shard.open_outcome(key).expect("it is refused").unwrap_err().contains("our own"));
    }
}

#[test]
fn the_address_given_for_a_connected_peer_is_kept_for_a_successor() {
    let mut node = Fixture::new();
    let (peer, address) = (node.channel(PAYER).peer(), "192.0.2.7:9735".parse().unwrap());
    node.turn(PAYER, |shard| shard.dial(peer, Clone::clone(&address)));
    node.take_over();
    assert!(node.shards[PAYER].state().peers()[&peer].addresses().contains(&address));
}

#[test]
fn an_address_that_corrects_a_typo_is_kept_too() {
    let mut node = Fixture::new();
    let peer = node.channel(PAYER).peer();
    let given =
        ["192.0.2.7:9753", "192.0.2.8:9735", "192.0.2.7:9735"].map(|it| it.parse().unwrap());
    for address in &given {
        node.turn(PAYER, |shard| shard.dial(peer, Clone::clone(address)));
    }
    node.take_over();
    let kept = node.shards[PAYER].state().peers()[&peer].addresses();
    assert!(kept.contains(&given[2]) && !kept.contains(&given[1]), "{kept:?}");
}

#[test]
fn a_paused_opening_is_listed_while_its_peer_has_yet_to_sign() {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    let key = node.propose_with(PAYER, halved(), picket_router::Shard::open_and_pause);
    let at = bitcoin::OutPoint { vout: 0, ..Default::default() };
    let listed =
        |node: &Fixture| Vec::from_iter(node.shards[PAYER].unsigned().map(|it| it.funding));
    assert_eq!(listed(&node), []);
    node.turn(PAYER, |shard| shard.resume_with(key, at, Default::default()));
    assert_eq!(listed(&node), [at]);
    node.settle();
    assert!(listed(&node).is_empty() && node.shards[PAYER].state().link(key).is_some());
}

also_with_lifted_limits!(the_address_given_for_a_connected_peer_is_kept_for_a_successor,);

#[test]
fn a_channel_of_the_most_is_cut_to_what_a_peer_without_large_channels_takes() {
    for (takes_large, funding_sat) in [(true, 100_000_000), (false, (1 << 24) - 1)] {
        let (mut node, peer) = (Fixture::new(), Keys::from_seed(&[200; 32]).node_id());
        let shard = &mut node.shards[picket_router::Directory::new(2).shard_of_peer(&peer)];
        let mut features = lightning::types::features::InitFeatures::empty();
        features.set_static_remote_key_optional();
        features.set_anchors_zero_fee_htlc_tx_optional();
        if takes_large {
            features.set_wumbo_optional();
        }
        answer(shard, |it| it.handle_connected(peer, Connection(99), LISTENING, true, features));
        let proposal =
            Proposal { capacity: bitcoin::Amount::ONE_BTC, push: Msat::ZERO, ..halved() };
        let choices =
            OpenChoices { outlay_of_most: Some(Default::default()), ..Default::default() };
        shard.open(OpenRequest { peer, address: None, proposal, choices, batch: None });
        let open: lightning::ln::msgs::OpenChannel = read(&answer(shard, |_| ())[0][2..]).unwrap();
        assert_eq!(open.common_fields.funding_satoshis, funding_sat);
    }
}
