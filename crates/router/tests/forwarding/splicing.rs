//! Splices under payments and takeovers.

use std::iter::repeat;

use bitcoin::transaction::Version;
use bitcoin::{Amount, Transaction, TxIn, TxOut, Txid, Witness, absolute};
use lightning::ln::msgs::{
    ChannelAnnouncement, ChannelReestablish, ChannelUpdate, FundingLocked, FundingLockedFlags,
    OpenChannel, SpliceAck, StartBatch, Stfu, TxAbort, TxAddInput, TxComplete,
};
use lightning::types::features::InitFeatures;
use picket_channel::*;
use picket_format::Level;
use picket_gossip::Announcement;
use picket_onchain::{Finding, Standing};
use picket_router::{Backlog, Bounds, Limit, SpliceOutcome, Store, features};
use picket_spending::Policy;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha20Rng;

use crate::announcing::announced;
use crate::assert_each_ended_once;
use crate::fixture::*;
use crate::old_stores::at_each_step_and_record;
use crate::waiting::{limits, payment};

const BOTH: [usize; 2] = [PAYER, RECEIVER];

fn new_scid(peer: usize) -> ShortChannelId {
    ShortChannelId::new(Height(950), peer as u32, 0)
}

fn output(sat: u64) -> TxOut {
    TxOut { value: Amount::from_sat(sat), script_pubkey: view(TIP, true).close_script }
}

fn splice_out() -> SpliceOrder {
    SpliceOrder { feerate: Feerate(1_000), coins: Vec::new(), outputs: vec![output(100_000)] }
}

fn splice_in() -> SpliceOrder {
    let (input, output) = (vec![TxIn::default()], vec![output(200_000)]);
    let parent =
        Transaction { version: Version::TWO, lock_time: absolute::LockTime::ZERO, input, output };
    SpliceOrder { coins: vec![Coin { parent, vout: 0 }], ..splice_out() }
}

impl Fixture {
    fn with_splicing(mut self) -> Self {
        self.offered = features(Level::NEWEST);
        for peer in BOTH {
            self.hang_up(peer);
            self.connect(peer);
        }
        self.settle();
        self
    }

    fn order(&mut self, peer: usize, order: SpliceOrder) -> Result<SpliceOutcome, Unfit> {
        let (key, base) = (self.key(peer), self.channel(peer).splice_base());
        self.order_on(peer, (key, base), order)
    }

    fn order_on(
        &mut self,
        peer: usize,
        (key, base): (ChannelKey, (Txid, Option<Txid>)),
        order: SpliceOrder,
    ) -> Result<SpliceOutcome, Unfit> {
        let mut answer = None;
        self.turn(peer, |shard| answer = Some(shard.splice(key, base, order)));
        answer.unwrap()
    }

    /// The receiver splices in or out. Gives the node's reason, if it refuses.
    fn refusal_of(&mut self, order: SpliceOrder) -> Option<String> {
        self.peers[RECEIVER].heard.clear();
        self.as_peer(RECEIVER, |channel, env, fx| channel.splice(env, order, fx).unwrap());
        while self.step_signing() {}
        let abort = read::<TxAbort>(self.heard(RECEIVER, 74).first()?).unwrap();
        assert!(self.is_connected(RECEIVER) && !self.channel(RECEIVER).is_splicing());
        Some(String::from_utf8(abort.data).unwrap())
    }

    fn splice_by_peer(&mut self, peer: usize) {
        self.as_peer(peer, |channel, env, effects| {
            channel.splice(env, splice_out(), effects).unwrap()
        });
    }

    /// Plays the wallets and then takes a step.
    fn step_signing(&mut self) -> bool {
        let witnesses = |channel: &Channel| {
            let splice = channel.awaits_witnesses()?;
            let witness = |_| Witness::from_slice(&[[1; 71], [2; 71]]);
            Some((splice.txid(), Vec::from_iter(splice.inputs_of(Side::Local).map(witness))))
        };
        let key = self.key(RECEIVER);
        if let Some((txid, all)) = witnesses(self.channel(RECEIVER)) {
            self.turn(RECEIVER, |shard| shard.witness_splice(key, txid, all));
        } else if let Some((txid, all)) = self.peers[RECEIVER].channel.as_ref().and_then(witnesses)
        {
            self.as_peer(RECEIVER, |it, env, fx| it.witness_splice(env, txid, all, fx).unwrap());
        } else {
            return self.step();
        }
        true
    }

    /// Both sides see the pending splice buried.
    fn bury_splice(&mut self, peer: usize) {
        let (key, txid) = (self.key(peer), self.channel(peer).candidates()[0].txid());
        let confirmed = Some((txid, new_scid(peer)));
        self.as_peer(peer, |channel, _, effects| channel.splice_confirmed(confirmed, effects));
        self.turn(peer, |shard| shard.splice_confirmed(key, confirmed));
    }

    /// The receiver answers an order of ours with this key, and perhaps with a coin. Gives the node's refusal.
    fn refusal_of_answer(&mut self, key: Point, coin: Option<Coin>) -> Option<String> {
        let outcome = self.order(RECEIVER, splice_out()).unwrap();
        while self.coming_to(RECEIVER) != [80] {
            assert!(self.step());
        }
        let channel_id = self.channel(RECEIVER).id().into();
        let ack = SpliceAck {
            channel_id,
            funding_contribution_satoshis: if coin.is_some() { 150_000 } else { 0 },
            funding_pubkey: key.key(),
            require_confirmed_inputs: None,
        };
        let input = coin.map(|Coin { parent, vout }| TxAddInput {
            channel_id,
            serial_id: 1,
            prevtx: Some(parent),
            prevtx_out: vout,
            sequence: 0,
            shared_input_txid: None,
        });
        let moves = input.iter().map(encode).chain(repeat(encode(&TxComplete { channel_id })));
        for message in [encode(&ack)].into_iter().chain(moves.take(3)) {
            if outcome.get().is_some() {
                break;
            }
            self.overlook_messages(RECEIVER);
            self.send_raw(RECEIVER, message);
            while self.coming_to(RECEIVER).is_empty() {
                assert!(self.step());
            }
        }
        self.overlook_messages(RECEIVER);
        self.send_raw(RECEIVER, encode(&TxComplete { channel_id }));
        while outcome.get().is_none() && self.channel(RECEIVER).candidates().is_empty() {
            assert!(self.step());
        }
        outcome.get().cloned()?.err()
    }

    fn set_policy(&self, policy: Option<Policy>) {
        let guard = &self.shards[0].settings().guard;
        guard.note_wallet([]);
        guard.set_policy(policy);
    }

    /// Each channel has 10,000,000 sat, and the receiver holds what it gets.
    fn large() -> Self {
        let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
        for peer in BOTH {
            let capacity = CAPACITY * 10;
            node.open_by_peer(peer, Proposal { capacity, push: (capacity / 2).into(), ..halved() });
            node.confirm(peer, scid(peer));
        }
        node.peers[RECEIVER].holds = true;
        node.with_splicing()
    }

    fn pay_two(&mut self) {
        [2, 3].into_iter().for_each(|number| self.pay(Payment::new(number)));
    }
}

/// Each way for a takeover to come at one message of what `begin` starts, played to its end: one
/// that keeps the connections, twice in a row, and one that does not.
fn at_each_message(begin: fn(&mut Fixture)) -> Vec<Fixture> {
    let after = |steps, keeps: bool| {
        let mut node = Fixture::new().with_splicing();
        node.logs_streams = true;
        begin(&mut node);
        (0..steps).all(|_| node.step_signing()).then_some(())?;
        if keeps {
            assert_eq!([(); 2].map(|()| node.take_over_resuming()), [[true; 2]; 2], "step {steps}");
        } else {
            node.take_over();
            BOTH.into_iter().for_each(|peer| node.connect(peer));
        }
        while node.step_signing() {}
        assert!(BOTH.iter().all(|&peer| node.is_connected(peer)), "step {steps}");
        assert_each_ended_once(&node);
        Some(node)
    };
    let ends = [true, false].map(|keeps| (0..).map_while(move |steps| after(steps, keeps)));
    let ends = Vec::from_iter(ends.into_iter().flatten());
    assert!(ends.len() > 60, "only {} boundaries", ends.len());
    ends
}

#[test]
fn forwards_wait_for_a_splice_of_ours_through_a_takeover_at_any_message() {
    let ends = at_each_message(|node| {
        node.pay_two();
        node.order(RECEIVER, splice_in()).unwrap();
    });
    assert!(ends.iter().all(|node| node.channel(RECEIVER).candidates()[0].signed().is_some()));
}

#[test]
fn so_they_do_for_the_splices_of_both_peers() {
    let ends = at_each_message(|node| {
        node.pay_two();
        BOTH.into_iter().for_each(|peer| node.splice_by_peer(peer));
    });
    for (node, peer) in ends.iter().flat_map(|node| BOTH.map(|peer| (node, peer))) {
        assert!(node.channel(peer).candidates()[0].signed().is_some());
    }
}

#[test]
fn a_forward_under_the_old_short_id_outlasts_the_lock_and_a_takeover_at_any_message() {
    let ends = at_each_message(|node| {
        BOTH.into_iter().for_each(|peer| node.splice_by_peer(peer));
        node.settle();
        node.pay_two();
        while node.channel(RECEIVER).outgoing().len() == 0 {
            assert!(node.step());
        }
        BOTH.into_iter().for_each(|peer| node.bury_splice(peer));
    });
    for mut node in ends {
        let channel = node.channel(RECEIVER);
        assert_eq!(channel.scid(), Some(new_scid(RECEIVER)));
        let capacity = node.shards[0].directory().capacity_with(&channel.peer());
        assert_eq!(capacity, CAPACITY - Amount::from_sat(100_000) - splice_out().fee());
        node.pay(Payment::new(4));
        node.pay(Payment { scid: new_scid(RECEIVER), ..Payment::new(6) });
        node.settle();
        assert_eq!((node.ledger().len(), node.refusals()), (3, Vec::new()));
    }
}

/// Half of the seeds have a backlog, so that the parts of a batch wait unread.
#[test]
fn takeovers_at_random_moments_of_a_splice_end_no_connection_and_fail_no_payment() {
    const PAYMENTS: u8 = 30;
    for seed in 0..std::env::var("SEEDS").map_or(12, |count| count.parse().unwrap()) {
        let rng = &mut ChaCha20Rng::seed_from_u64(seed);
        let in_line = Backlog { from_htlcs: 0, htlcs_per_turn: 1, ..Backlog::default() };
        let mut node =
            Fixture::with(if seed % 2 == 0 { Backlog::default() } else { in_line }).with_splicing();
        node.logs_streams = true;
        for number in 0..PAYMENTS {
            node.pay(Payment { amount: Msat(1_000_000), ..Payment::new(number) });
            node.turn(PAYER, |shard| {
                shard.set_store(Store { is_congested: rng.random_ratio(1, 3), ..Store::default() });
            });
            for peer in BOTH {
                let pending = node.channel(peer).candidates().first();
                if number == 3 {
                    node.splice_by_peer(peer);
                } else if number > 20 && pending.is_some_and(|it| it.signed().is_some()) {
                    node.bury_splice(peer);
                }
            }
            for _ in 0..rng.random_range(0..160) {
                node.step_at_random(rng);
                if rng.random_ratio(1, 25) {
                    assert_eq!(node.take_over_resuming(), [true; 2], "seed {seed}");
                }
            }
        }
        node.turn(PAYER, |shard| shard.set_store(Store::default()));
        node.wait(20);
        for peer in BOTH {
            assert!(node.is_connected(peer), "seed {seed}");
            assert_eq!(node.channel(peer).scid(), Some(new_scid(peer)), "seed {seed}");
        }
        assert_eq!(node.refusals(), [], "seed {seed}");
        assert_eq!(node.peers[PAYER].outcomes.len(), PAYMENTS.into(), "seed {seed}");
    }
}

#[test]
fn a_peer_that_stalls_in_quiescence_loses_its_connection_after_a_minute() {
    let mut node = Fixture::new().with_splicing();
    (node.peers[RECEIVER].holds, node.peers[PAYER].is_reckless) = (true, true);
    node.pay(Payment::new(2));
    node.settle();
    let stfu = Stfu { channel_id: node.channel(PAYER).id().into(), initiator: true };
    node.send_raw(PAYER, encode(&stfu));
    node.settle();
    node.peers[RECEIVER].fulfil(0, Payment::new(2).preimage);
    node.wait(59);
    assert!(node.is_connected(PAYER) && node.peers[PAYER].outcomes.is_empty());
    node.wait(1);
    assert!(!node.is_connected(PAYER));
    node.connect(PAYER);
    node.settle();
    assert_eq!(node.peers[PAYER].outcomes, [Outcome::Fulfilled(Payment::new(2).preimage)]);
}

#[test]
fn forwards_to_a_peer_that_stalls_in_quiescence_are_failed_and_then_refused_at_once() {
    let mut node = Fixture::new().with_splicing();
    node.peers[RECEIVER].is_reckless = true;
    let stfu = Stfu { channel_id: node.channel(RECEIVER).id().into(), initiator: true };
    node.send_raw(RECEIVER, encode(&stfu));
    node.settle();
    node.pay(Payment::new(2));
    node.wait(91);
    assert_eq!(node.refusals().len(), 1);
    node.pay(Payment::new(4));
    node.settle();
    assert_eq!((node.refusals().len(), node.is_connected(RECEIVER)), (2, true));
}

#[test]
fn a_forward_goes_on_at_once_when_the_order_that_held_it_up_is_withdrawn() {
    let mut node = Fixture::new().with_splicing();
    node.splice_by_peer(RECEIVER);
    node.settle();
    let (key, txid) = (node.key(RECEIVER), node.channel(RECEIVER).candidates()[0].txid());
    let replacement = SpliceOrder { feerate: Feerate(2_000), ..splice_out() };
    node.order(RECEIVER, replacement).unwrap();
    node.hang_up(RECEIVER);
    node.pay_two();
    node.settle();
    node.turn(RECEIVER, |shard| shard.splice_confirmed(key, Some((txid, new_scid(RECEIVER)))));
    node.connect(RECEIVER);
    node.settle();
    assert_each_ended_once(&node);
}

#[test]
fn a_splice_that_the_peer_warns_about_is_not_tried_again() {
    let mut node = Fixture::new().with_splicing();
    let (id, outcome) = (node.channel(RECEIVER).id(), node.order(RECEIVER, splice_out()).unwrap());
    while node.coming_to(RECEIVER) != [80] {
        assert!(node.step());
    }
    node.overlook_messages(RECEIVER);
    node.send_raw(RECEIVER, warning(id, "the fee rate is above our maximum"));
    node.settle();
    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    node.pay_two();
    node.settle();
    assert_each_ended_once(&node);
    assert!(!node.channel(RECEIVER).is_splicing());
    assert!(outcome.get().unwrap().as_ref().unwrap_err().contains("above our maximum"));
}

#[test]
fn a_spliced_channel_is_announced_under_its_new_short_id() {
    let mut node = announced().with_splicing();
    node.splice_by_peer(RECEIVER);
    node.settle();
    node.peers[RECEIVER].heard.clear();
    node.bury_splice(RECEIVER);
    node.settle();
    assert_eq!(node.heard(RECEIVER, 259).len(), 1);
    node.as_peer(RECEIVER, |channel, env, effects| {
        let announcement = Announcement::of(channel, env.keys, env.chain_hash).unwrap();
        effects.messages.push(announcement.signatures(env.keys, channel.id()));
    });
    node.wait(2);
    node.hang_up(PAYER);
    node.connect(PAYER);
    crate::announcing::subscribe(&mut node, PAYER);
    let announced = node.heard(PAYER, 256).into_iter().map(read::<ChannelAnnouncement>);
    let announced = Vec::from_iter(announced.map(|it| it.unwrap().contents.short_channel_id));
    assert_eq!(announced, [new_scid(RECEIVER).0]);
    let mut updates =
        node.heard(PAYER, 258).into_iter().map(|it| read::<ChannelUpdate>(it).unwrap());
    let update = updates.rfind(|it| it.contents.short_channel_id == new_scid(RECEIVER).0).unwrap();
    assert!(
        update.contents.htlc_maximum_msat
            <= Msat::from(node.channel(RECEIVER).funding().capacity).0
    );

    // A peer that has missed our signatures asks for them.
    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    node.peers[RECEIVER].heard.clear();
    let Ok(Message::Reestablish(mut theirs)) = decode(&node.take_raw(RECEIVER)) else { panic!() };
    let mut locked =
        FundingLocked { txid: node.channel(RECEIVER).funding().outpoint.txid, retransmit_flags: 0 };
    locked.retransmit(FundingLockedFlags::AnnouncementSignatures);
    theirs.my_current_funding_locked = Some(locked);
    node.send_raw(RECEIVER, encode(&*theirs));
    node.settle();
    assert_eq!(node.heard(RECEIVER, 259).len(), 1);
}

#[test]
fn on_a_connection_from_before_level_4_the_messages_of_splicing_are_of_unknown_types() {
    let offered = features(Level::THREE);
    assert!(!offered.supports_quiescence() && !offered.supports_splicing_production());
    let mut node = Fixture::new();
    let channel_id = node.channel(PAYER).id().into();
    assert!(node.order(PAYER, splice_out()).unwrap_err().0.contains("`picket disconnect`"));
    node.send_raw(
        PAYER,
        encode(&StartBatch { channel_id, batch_size: 2, message_type: Some(132) }),
    );
    node.pay_two();
    node.settle();
    assert_each_ended_once(&node);
    node.send_raw(PAYER, encode(&Stfu { channel_id, initiator: true }));
    node.settle();
    assert!(!node.is_connected(PAYER) && !node.channel(PAYER).is_pausing());
}

#[test]
fn a_channel_has_little_at_stake_either_way_until_its_splice_is_deep() {
    for spliced in BOTH {
        let mut node = Fixture::large();
        let allowed = vec![node.channel(spliced).peer().key()];
        node.turn(spliced, |shard| shard.reconfigure(|it| it.limits.splice_peers = allowed));
        node.splice_by_peer(spliced);
        node.settle();
        for half in [1, 2] {
            node.pay(payment(half, 600_000));
            node.wait(100);
        }
        assert_eq!(node.channel(RECEIVER).outgoing().len(), 1);
        assert_eq!(limits(&node), [Limit::Splice]);

        node.bury_splice(spliced);
        node.settle();
        node.pay(payment(3, 600_000));
        node.settle();
        assert_eq!(node.channel(RECEIVER).outgoing().len(), 2);
    }
}

#[test]
fn an_order_ends_with_its_own_transaction_and_a_late_raise_pays_nothing_again() {
    let mut node = Fixture::new().with_splicing();
    let at = |rate| SpliceOrder { feerate: Feerate(rate), ..splice_out() };
    for rate in [1_000, 2_000] {
        let outcome = node.order(RECEIVER, at(rate)).unwrap();
        assert!(outcome.get().is_none() && node.order(RECEIVER, at(rate)).is_err());
        node.settle();
        let signed = node.channel(RECEIVER).candidates().last().unwrap();
        assert_eq!((outcome.get(), signed.feerate.0), (Some(&Ok(signed.txid())), rate));
    }
    let planned = (node.key(RECEIVER), node.channel(RECEIVER).splice_base());
    node.bury_splice(RECEIVER);
    node.settle();
    let refusal = node.order_on(RECEIVER, planned, at(3_000)).unwrap_err();
    assert_eq!(refusal.0, "another splice came first");

    let outcome = node.order(RECEIVER, at(1_000)).unwrap();
    node.peers[RECEIVER].is_reckless = true;
    node.turn(RECEIVER, |shard| shard.force_close(planned.0, "by the operator"));
    node.wait(2);
    assert_eq!(outcome.get(), Some(&Err("the channel has closed".into())));
}

#[test]
fn a_peer_adds_no_funds_past_the_ceiling_or_an_acceptor_and_may_still_take_its_own_out() {
    let obstacles: [fn(&mut picket_router::Shard); 2] = [
        |shard| _ = shard.applicants(),
        |shard| {
            shard.settings().ceiling.set(Some(Amount::ONE_SAT), false);
            shard.settings().ceiling.recount(|| shard.funds());
        },
    ];
    for (obstacle, binds_us) in obstacles.into_iter().zip([false, true]) {
        let mut node = Fixture::new().with_splicing();
        node.turn(RECEIVER, obstacle);
        assert!(node.refusal_of(splice_in()).unwrap().contains("no more funds"));
        assert!(node.heard(RECEIVER, 70).is_empty(), "so late an abort makes Core Lightning close");
        assert_eq!(node.refusal_of(splice_out()), None);
        assert_eq!(node.order(PAYER, splice_in()).is_err(), binds_us);
    }
}

#[test]
fn neither_side_splices_a_channel_whose_funding_has_left_the_chain() {
    let mut node = Fixture::new().with_splicing();
    let key = node.key(RECEIVER);
    node.turn(RECEIVER, |shard| shard.handle_finding(key, Finding::Funding(Standing::Missing)));
    let ours = node.order(RECEIVER, splice_out()).unwrap_err().0;
    assert!(ours.contains("not in the chain"));
    assert_eq!(node.refusal_of(splice_out()), Some(ours));
}

#[test]
fn a_peer_that_keeps_its_signature_gets_no_forward_on_a_new_connection_and_raises_an_alert() {
    let mut node = Fixture::new().with_splicing();
    node.peers[RECEIVER].is_reckless = true;
    node.splice_by_peer(RECEIVER);
    assert_eq!(node.settle_losing(RECEIVER, &[71]), 1);
    node.wait(80);
    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    assert_eq!(node.settle_losing(RECEIVER, &[71]), 1);
    node.pay(Payment::new(2));
    node.settle();
    assert_eq!((node.refusals().len(), node.shards[RECEIVER].stuck_splices()), (1, 0));
    node.wait(521);
    assert_eq!(node.shards[RECEIVER].stuck_splices(), 1);

    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    node.wait(2);
    node.pay(Payment::new(4));
    node.settle();
    assert_eq!((node.ledger().len(), node.shards[RECEIVER].stuck_splices()), (1, 0));
}

#[test]
fn the_new_short_id_works_before_the_peers_lock_has_come() {
    let mut node = Fixture::new().with_splicing();
    node.splice_by_peer(RECEIVER);
    node.settle();
    node.bury_splice(RECEIVER);
    assert_eq!(node.settle_losing(RECEIVER, &[77]), 1);
    node.hang_up(RECEIVER);
    node.pay(Payment { scid: new_scid(RECEIVER), ..Payment::new(2) });
    node.settle();
    node.connect(RECEIVER);
    node.settle();
    assert_eq!((node.ledger().len(), node.refusals()), (1, Vec::new()));
}

/// The peer may have a splice that the store has lost, and nothing in `channel_reestablish` says so.
#[test]
fn wherever_the_store_is_put_back_in_a_splice_nothing_is_paid_twice_or_on_too_few_fundings() {
    let begin = || {
        let mut node = Fixture::new().with_splicing();
        node.peers[RECEIVER].is_reckless = true;
        node.order(RECEIVER, splice_out()).unwrap();
        node
    };
    let lost = std::cell::Cell::new(0);
    at_each_step_and_record(begin, |mut node, records| {
        node.put_back(records);
        let known = Vec::from_iter(node.channel(RECEIVER).candidates().iter().map(Splice::txid));
        BOTH.into_iter().for_each(|peer| node.connect(peer));
        node.settle();
        node.pay(Payment::new(2));
        node.settle();
        let signed = |channel: &Channel| {
            Vec::from_iter(
                channel.candidates().iter().filter(|it| it.may_confirm()).map(Splice::txid),
            )
        };
        let ours = signed(node.channel(RECEIVER));
        assert!(ours.iter().all(|it| known.contains(it)), "an order has outlived the doubt");
        let is_lost = ours != signed(node.peers[RECEIVER].channel.as_ref().unwrap());
        assert_eq!(node.peers[RECEIVER].received.is_empty(), is_lost);
        assert!(!node.channel(RECEIVER).is_closed());
        lost.set(lost.get() + usize::from(is_lost));
    });
    assert!(lost.get() > 0);
}

#[test]
fn only_a_peer_that_splices_is_told_which_funding_is_in_force() {
    for level in [Level::THREE, Level::FOUR] {
        let mut node = Fixture::new();
        node.peers[PAYER].features = features(level);
        node.peers[PAYER].heard.clear();
        let node = node.with_splicing();
        let ours = read::<ChannelReestablish>(node.heard(PAYER, 136)[0]).unwrap();
        let in_force = (level == Level::FOUR).then(|| node.channel(PAYER).funding().outpoint.txid);
        assert_eq!(ours.my_current_funding_locked.map(|it| it.txid), in_force);
    }
}

#[test]
fn a_splice_that_stays_unconfirmed_raises_an_alert() {
    let mut node = Fixture::new().with_splicing();
    node.splice_by_peer(RECEIVER);
    node.wait(2);
    let depth = node.channel(RECEIVER).candidates()[0].depth;
    for (blocks, alerts) in [(71, 0), (72, 1)] {
        node.turn(RECEIVER, |shard| shard.set_chain(view(TIP.plus(depth + blocks), true)));
        node.wait(2);
        assert_eq!(node.shards[RECEIVER].stuck_splices(), alerts);
    }
}

/// Core Lightning 26.12 signs nothing once it has sent `stfu`.
#[test]
fn a_peer_that_asks_for_quiet_and_owes_a_signature_soon_gets_a_new_connection() {
    let mut node = Fixture::new().with_splicing();
    (node.peers[RECEIVER].holds, node.peers[PAYER].is_reckless) = (true, true);
    node.pay(Payment::new(2));
    node.settle();
    node.peers[RECEIVER].fulfil(0, Payment::new(2).preimage);
    while !node.coming_to(PAYER).contains(&132) {
        assert!(node.step());
    }
    let stfu = Stfu { channel_id: node.channel(PAYER).id().into(), initiator: true };
    node.send_raw(PAYER, encode(&stfu));
    assert_eq!(node.settle_losing(PAYER, &[132]), 1);
    node.wait(4);
    assert!(node.is_connected(PAYER));
    node.wait(1);
    assert!(!node.is_connected(PAYER));
}

/// It also loses track of its HTLCs in a pause, until it connects again.
#[test]
fn such_a_peer_gets_a_new_connection_after_a_pause_and_none_of_its_updates_count_before() {
    for takes_over in [false, true] {
        let mut node = Fixture::new();
        node.peers[PAYER].features |= InitFeatures::from_le_bytes(vec![0, 1 << 3]);
        let mut node = node.with_splicing();
        node.logs_streams = true;
        BOTH.into_iter().for_each(|peer| node.splice_by_peer(peer));
        node.pay(Payment::new(2));
        node.settle();
        if takes_over {
            assert_eq!(node.take_over_resuming(), [true; 2]);
        }
        node.wait(2);
        assert_eq!(BOTH.map(|peer| node.is_connected(peer)), [false, true]);
        assert_eq!(node.channel(PAYER).counters().incoming_htlcs, 0);
        node.connect(PAYER);
        node.wait(30);
        assert!(node.is_connected(PAYER) && node.ledger().len() == 1);
    }
}

#[test]
fn forwards_wait_for_that_connection() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].features |= InitFeatures::from_le_bytes(vec![0, 1 << 3]);
    let mut node = node.with_splicing();
    node.order(RECEIVER, splice_out()).unwrap();
    node.settle();
    node.pay_two();
    node.wait(3);
    node.connect(RECEIVER);
    node.settle();
    assert_each_ended_once(&node);
    assert_eq!(node.refusals(), []);
}

#[test]
fn a_successor_takes_a_peers_splice_before_it_has_heard_from_the_chain() {
    let mut node = Fixture::new().with_splicing();
    node.turn(RECEIVER, |shard| shard.set_chain(view(TIP, false)));
    assert_eq!(node.refusal_of(splice_in()), None);
}

#[test]
fn a_splice_of_a_peer_that_is_not_allowed_has_no_more_at_stake_than_dust_until_it_is_mined() {
    for spliced in BOTH {
        let mut node = Fixture::large();
        node.splice_by_peer(spliced);
        node.settle();
        for (half, sat) in [(1, 20_000), (2, 20_000)] {
            node.pay(payment(half, sat));
            node.wait(100);
        }
        assert_eq!(
            (node.channel(RECEIVER).outgoing().len(), limits(&node)),
            (1, vec![Limit::Splice])
        );

        let (key, txid) = (node.key(spliced), node.channel(spliced).candidates()[0].txid());
        node.turn(spliced, |shard| shard.handle_finding(key, Finding::SpliceMined(Some(txid))));
        node.pay(payment(3, 600_000));
        node.settle();
        assert_eq!(node.channel(RECEIVER).outgoing().len(), 2);
    }
}

#[test]
fn with_more_pending_such_a_peer_neither_splices_nor_adds_a_coin_to_our_splice() {
    let pending = || {
        let mut node = Fixture::large();
        node.pay(payment(1, 600_000));
        node.settle();
        let key = node.channel(RECEIVER).funding().remote_key;
        (node, key)
    };
    let (mut node, key) = pending();
    assert!(node.refusal_of(splice_out()).unwrap().contains("this splice allows 25000"));
    assert_eq!(node.refusal_of_answer(key, None), None);
    let refusal = pending().0.refusal_of_answer(key, splice_in().coins.pop());
    assert!(refusal.unwrap().contains("this splice allows 25000"));
}

/// Two channels could then come to stand on one output, with the node at both ends.
#[test]
fn our_key_in_one_channel_is_not_taken_as_the_peers_in_another() {
    let mut node = Fixture::new().with_splicing();
    node.take_over();
    let mut node = node.with_splicing();
    let ours = node.channel(PAYER).funding().local_key;
    assert!(node.refusal_of_answer(ours, None).unwrap().contains("funding key is our own"));

    let (keys, limits, view) = (Keys::from_seed(&[99; 32]), usual_limits(), view(TIP, true));
    let (env, mut effects) = (env(&keys, &limits, &view), Effects::default());
    Opening::propose(&env, ChannelKey(1), node.node_id(), halved(), &mut effects).unwrap();
    let mut open: OpenChannel = read(&effects.messages[0][2..]).unwrap();
    assert!(Fixture::new().accepts_opening(keys.node_id(), &encode(&open)));
    open.common_fields.funding_pubkey = ours.key();
    assert!(!node.accepts_opening(keys.node_id(), &encode(&open)));
}

#[test]
fn a_peer_adds_no_funds_past_an_acceptor_in_its_answer() {
    for has_acceptor in [false, true] {
        let mut node = Fixture::new().with_splicing();
        if has_acceptor {
            node.turn(RECEIVER, |shard| _ = shard.applicants());
        }
        let key = node.channel(RECEIVER).funding().remote_key;
        let refusal = node.refusal_of_answer(key, splice_in().coins.pop());
        assert_eq!(refusal.map(|it| it.contains("no more funds")), has_acceptor.then_some(true));
    }
}

/// It may hold that commitment on the very transaction, from a try that it aborted.
#[test]
fn a_peer_cannot_splice_out_what_a_revoked_commitment_would_burn() {
    let mut node = Fixture::new().with_splicing();
    crate::exposure::raise_fee(&mut node, RECEIVER, Feerate(125_000));
    node.settle();
    assert_eq!(node.channel(RECEIVER).balances().feerate, Feerate::FLOOR);
    let out = |sat| SpliceOrder { outputs: vec![output(sat)], ..splice_out() };
    assert!(node.refusal_of(out(400_000)).unwrap().contains("could burn that"));
    assert_eq!(node.refusal_of(out(300_000)), None);
}

#[test]
fn at_whichever_message_an_address_is_disallowed_no_later_signature_pays_it() {
    for steps in 0.. {
        let mut node = Fixture::new().with_splicing();
        let outcome = node.order(RECEIVER, splice_out()).unwrap();
        (0..steps).for_each(|_| assert!(node.step()));
        if outcome.get().is_some() {
            return assert!(steps > 10);
        }
        node.peers[RECEIVER].is_reckless = true;
        node.set_policy(Some(Policy::new(1_000_000)));
        node.wait(6);
        assert!(outcome.get().unwrap().as_ref().unwrap_err().contains("does not allow"));
        assert!(!node.channel(RECEIVER).is_splicing() && node.heard(RECEIVER, 71).is_empty());
    }
}

#[test]
fn a_signature_waits_for_a_successors_policy_to_learn_the_wallet() {
    let mut node = Fixture::new().with_splicing();
    let outcome = node.order(RECEIVER, splice_out()).unwrap();
    while node.channel(RECEIVER).candidates().is_empty() {
        assert!(node.step());
    }
    node.set_policy(Some(Policy::new(1_000_000)));
    node.wait(2);
    assert_eq!(outcome.get(), None);
    node.shards[0].settings().guard.note_wallet([output(0).script_pubkey]);
    node.wait(1);
    assert!(outcome.get().unwrap().is_ok());
}

#[test]
fn under_a_policy_our_own_splice_in_keeps_to_the_contest_delay() {
    for policy in [None, Some(Policy::new(1_000_000))] {
        let lenient = Limits { contest_delay_blocks: Some(288), ..usual_limits() };
        let mut node = Fixture::with_peers([usual_limits(), lenient], |_| ()).with_splicing();
        let mut order = SpliceOrder { outputs: Vec::new(), ..splice_in() };
        order.coins[0].parent.output[0].value = CAPACITY * 10;
        node.set_policy(policy.clone());
        let outcome = node.order(RECEIVER, order).unwrap();
        while node.step_signing() {}
        let refusal = outcome.get().unwrap().as_ref().err();
        assert_eq!(refusal.map(|it| it.contains("is too short")), policy.map(|_| true));
    }
}

#[test]
fn the_new_short_id_works_at_once_after_a_takeover() {
    let mut node = Fixture::new().with_splicing();
    node.splice_by_peer(RECEIVER);
    node.settle();
    node.bury_splice(RECEIVER);
    assert_eq!(node.settle_losing(RECEIVER, &[77]), 1);
    node.hang_up(RECEIVER);
    node.pay(Payment { scid: new_scid(RECEIVER), ..Payment::new(2) });
    node.settle();
    node.take_over();
    BOTH.into_iter().for_each(|peer| node.connect(peer));
    node.settle();
    assert_eq!((node.ledger().len(), node.refusals()), (1, Vec::new()));
}

#[test]
fn a_largest_htlc_above_the_new_capacity_is_not_announced() {
    let mut node = Fixture::new().with_splicing();
    let bounds =
        Bounds { min: Some(Msat(940_000_000)), max: Some(Msat(950_000_000)), is_disabled: false };
    node.splice_by_peer(RECEIVER);
    node.settle();
    node.bury_splice(RECEIVER);
    node.settle();
    let channel = node.channel(RECEIVER);
    let capacity = Msat::from(channel.funding().capacity);
    assert_eq!(bounds.range(channel.terms(), channel.funding()), (capacity, capacity));
}

/// LDK has no replacements, and says so with an `error`.
#[test]
fn an_order_that_the_peer_answers_with_an_error_ends_and_forwards_wait_for_a_new_connection() {
    let mut node = Fixture::new().with_splicing();
    let (id, outcome) = (node.channel(RECEIVER).id(), node.order(RECEIVER, splice_out()).unwrap());
    while node.coming_to(RECEIVER) != [80] {
        assert!(node.step());
    }
    node.overlook_messages(RECEIVER);
    node.send_raw(RECEIVER, error(id, "not supported"));
    node.settle();
    assert!(outcome.get().unwrap().as_ref().unwrap_err().contains("not supported"));
    node.pay_two();
    node.wait(2);
    assert!(!node.is_connected(RECEIVER));
    node.connect(RECEIVER);
    node.settle();
    assert_each_ended_once(&node);
    assert_eq!(node.refusals(), []);
}

/// LDK loses one that it makes while it reconnects.
#[test]
fn a_lost_lock_costs_a_connection_and_not_the_channel() {
    let mut node = Fixture::new().with_splicing();
    node.splice_by_peer(PAYER);
    node.settle();
    node.bury_splice(PAYER);
    assert_eq!(node.settle_losing(PAYER, &[77]), 1);
    node.pay(Payment::new(2));
    node.settle();
    assert!(!node.channel(PAYER).is_closed() && !node.is_connected(PAYER));
    node.connect(PAYER);
    node.settle();
    assert_eq!((node.channel(PAYER).scid(), node.ledger().len()), (Some(new_scid(PAYER)), 1));
}

#[test]
fn an_update_ends_a_splice_whose_last_signatures_were_lost() {
    let mut node = Fixture::new().with_splicing();
    node.splice_by_peer(PAYER);
    assert_eq!(node.settle_losing(PAYER, &[71]), 1);
    node.pay(Payment::new(2));
    node.settle();
    assert!(node.is_connected(PAYER) && node.ledger().len() == 1);
    node.bury_splice(PAYER);
    node.settle();
    assert_eq!(node.channel(PAYER).scid(), Some(new_scid(PAYER)));
}

#[test]
fn no_signatures_for_the_old_short_id_follow_our_lock() {
    let mut node = announced().with_splicing();
    node.splice_by_peer(RECEIVER);
    node.settle();
    let (key, txid) = (node.key(RECEIVER), node.channel(RECEIVER).candidates()[0].txid());
    node.turn(RECEIVER, |shard| shard.splice_confirmed(key, Some((txid, new_scid(RECEIVER)))));
    node.settle();
    node.hang_up(RECEIVER);
    node.connect(RECEIVER);
    node.peers[RECEIVER].heard.clear();
    let Ok(Message::Reestablish(mut theirs)) = decode(&node.take_raw(RECEIVER)) else { panic!() };
    let locked = theirs.my_current_funding_locked.as_mut().unwrap();
    locked.retransmit(FundingLockedFlags::AnnouncementSignatures);
    node.send_raw(RECEIVER, encode(&*theirs));
    node.settle();
    assert!(node.channel(RECEIVER).is_live() && node.heard(RECEIVER, 259).is_empty());
}

#[test]
fn a_close_that_crosses_our_order_ends_that() {
    let mut node = Fixture::new().with_splicing();
    node.peers[RECEIVER].is_reckless = true;
    let outcome = node.order(RECEIVER, splice_out()).unwrap();
    node.as_peer(RECEIVER, |channel, env, effects| channel.shutdown(env, effects));
    node.settle();
    assert_eq!(outcome.get(), Some(&Err("the peer is closing the channel".into())));
    node.connect(RECEIVER);
    node.wait(2);
    assert!(node.channel(RECEIVER).is_closed());
}

#[test]
fn a_peer_whose_stfu_crosses_our_close_soon_gets_a_new_connection() {
    let mut node = Fixture::new().with_splicing();
    let (key, channel_id) = (node.key(RECEIVER), node.channel(RECEIVER).id().into());
    node.peers[RECEIVER].is_reckless = true;
    node.turn(RECEIVER, |shard| shard.close(key));
    node.overlook_messages(RECEIVER);
    node.send_raw(RECEIVER, encode(&Stfu { channel_id, initiator: true }));
    node.settle();
    node.wait(5);
    assert!(!node.is_connected(RECEIVER));
}

#[test]
fn a_renewal_waits_for_a_splice_of_another_channel_with_the_peer_but_not_for_good() {
    let mut node = Fixture::new();
    node.peers[RECEIVER].features |= InitFeatures::from_le_bytes(vec![0, 1 << 3]);
    let mut node = node.with_splicing();
    let twin = node.open_twin();
    let channel_id = node.shards[RECEIVER].state().link(twin).unwrap().channel.id().into();
    node.peers[RECEIVER].as_twin(|twin| twin.is_reckless = true);
    node.send_raw(RECEIVER, encode(&Stfu { channel_id, initiator: true }));
    node.order(RECEIVER, splice_out()).unwrap();
    node.settle();
    node.wait(30);
    assert!(node.is_connected(RECEIVER) && node.channel(RECEIVER).is_parked_after_pause());
    node.wait(31);
    assert!(!node.is_connected(RECEIVER));
}

#[test]
fn the_limit_on_dust_is_that_of_the_smallest_funding() {
    let pending = [100_000, 4_800_000].map(|sat| {
        let mut node = Fixture::large();
        node.lift_shares();
        node.order(RECEIVER, SpliceOrder { outputs: vec![output(sat)], ..splice_out() }).unwrap();
        node.settle();
        (1..=25).for_each(|half| node.pay(payment(half, 350)));
        node.wait(100);
        node.channel(RECEIVER).outgoing().len()
    });
    assert!(pending[0] == 25 && pending[1] < 20, "{pending:?}");
}
