//! Moving in. The node first plays LND, and then starts from an empty log with its own channels as arrivals.

use picket_channel::{
    Channel, CommitmentNumber, Direction, Height, Message, Msat, Outcome, Preimage, RetiredHtlc,
    decode, encode,
};
use picket_history::{Booking, Entry};
use picket_router::moving::*;
use picket_router::own::{self, Order};
use picket_router::{Item, Limit, Link, Policy, PolicyChange, Record, State, Testimony};

use crate::doubt::restart_in_doubt;
use crate::fixture::*;
use crate::waiting::limits;

const REESTABLISH: u16 = 136;
const ATTEMPT: Attempt = Attempt { id: [1; 16], digest: [2; 32], keys: [3; 32] };
const MARKED: Mark = Mark::Marked { attempt: ATTEMPT.id, digest: ATTEMPT.digest };
const FINAL: Mark = Mark::Final { digest: ATTEMPT.digest };

/// A move that learns of each decision only through its stored form, and then only from its image.
#[derive(Default)]
struct Logged(Move, Vec<Entry>);

impl Logged {
    fn ask(&mut self, ask: impl FnOnce(&Move) -> Result<Decision, Refusal>) -> Result<(), Refusal> {
        let Decision { steps, entries } = ask(&self.0)?;
        steps.into_iter().for_each(|step| self.0.apply(step));
        self.1.extend(entries);
        let mut image = Record::default();
        std::mem::take(&mut self.0).image().for_each(|step| image.push(&Item::Move(step)));
        for item in Record::decode(image.bytes()).unwrap() {
            let Item::Move(step) = item else { panic!("{item:?}") };
            self.0.apply(step);
        }
        Ok(())
    }

    fn proved(arrivals: &[Arrival]) -> Self {
        let mut this = Self::default();
        for Arrival { channel, .. } in arrivals {
            this.ask(|it| it.remember(revoked(channel, None), &PaidHashes::default())).unwrap();
        }
        this.prove(arrivals).unwrap();
        this
    }

    fn prove(&mut self, arrivals: &[Arrival]) -> Result<(), Refusal> {
        self.ask(Move::begin)?;
        self.ask(|it| it.stage(arrivals.to_vec()))?;
        self.ask(|it| it.prove(ATTEMPT, fingerprint(arrivals)))
    }

    fn undo(&mut self, mark: Mark) -> Result<(), Refusal> {
        self.ask(|it| it.undo(it.progress(), mark))
    }
}

/// What the peer has revoked `since` an earlier state, with one HTLC in each commitment.
fn revoked(channel: &Channel, since: Option<&Channel>) -> Past {
    let funding = channel.funding().outpoint;
    let at = |it: &Channel| Cursor {
        funding,
        next: it.remote_number(),
        secrets: it.revocations_digest(),
    };
    let first = Cursor { funding, next: CommitmentNumber(0), secrets: [0; 32] };
    let (from, to) = (since.map_or(first, at), at(channel));
    let htlc = |number| {
        let (direction, hash160, expiry) = (Direction::Incoming, [0; 20], Height(1));
        RetiredHtlc { direction, hash160, expiry, first: number, last: number }
    };
    let revoked = Revoked {
        key: channel.key(),
        from,
        to,
        htlcs: (from.next.0..to.next.0).map(CommitmentNumber).map(htlc).collect(),
        least_payout: None,
    };
    Past { revoked: vec![revoked], ..Past::default() }
}

fn link(node: &Fixture, peer: usize) -> &Link {
    node.shards[peer].state().link(node.key(peer)).unwrap()
}

fn export(node: &Fixture) -> [Arrival; 2] {
    [PAYER, RECEIVER].map(|peer| link(node, peer)).map(|link| Arrival {
        channel: link.channel.clone(),
        update: link.update(),
        inbound_fee: link.inbound_fee(),
        peer_update: None,
        addresses: vec!["192.0.2.1:9735".parse().unwrap()],
    })
}

fn forward(node: &mut Fixture, number: u8) {
    node.pay(Payment::new(number));
    node.settle();
    let paid = Outcome::Fulfilled(Payment::new(number).preimage);
    assert_eq!(node.peers[PAYER].outcomes.last(), Some(&paid));
}

fn used() -> Fixture {
    let mut node = Fixture::new();
    forward(&mut node, 2);
    node
}

/// Returns what the adoption adds to the history.
fn go_live(node: &mut Fixture, arrivals: &[Arrival]) -> Vec<Entry> {
    let mut logged = Logged::proved(arrivals);
    logged.ask(|it| it.begin_trial(MARKED)).unwrap();
    commit(node, logged)
}

fn commit(node: &mut Fixture, mut logged: Logged) -> Vec<Entry> {
    logged.ask(Move::commit).unwrap();
    assert!(logged.0.adopt(State::default().own(), 40, 0).is_none());
    logged.ask(|it| it.finish(FINAL)).unwrap();
    let (items, decision) = logged.0.adopt(State::default().own(), 40, 0).unwrap();
    let mut record = Record::default();
    items.iter().for_each(|item| record.push(item));
    node.log = vec![record.bytes().to_vec()];
    node.take_over();
    decision.entries
}

fn moved_in() -> Fixture {
    let mut node = used();
    let arrivals = export(&node);
    go_live(&mut node, &arrivals);
    [PAYER, RECEIVER].into_iter().for_each(|peer| node.connect(peer));
    node.settle();
    node
}

#[test]
fn only_a_mark_on_the_proved_state_begins_the_trial_and_only_a_final_one_ends_it() {
    let mut logged = Logged::proved(&export(&used()));
    let mut begin_trial = |mark| logged.ask(|it| it.begin_trial(mark));
    let (attempt, digest) = (ATTEMPT.id, ATTEMPT.digest);
    assert_eq!(begin_trial(Mark::Incomplete), Err(Refusal::Unmarked));
    assert_eq!(begin_trial(Mark::Marked { attempt: [9; 16], digest }), Err(Refusal::Unmarked));
    assert_eq!(begin_trial(Mark::Marked { attempt, digest: [9; 32] }), Err(Refusal::Changed));
    assert_eq!(logged.ask(Move::commit), Err(Refusal::Phase(Phase::Proved)));
    logged.ask(|it| it.begin_trial(MARKED)).unwrap();
    assert_eq!(logged.ask(Move::begin), Err(Refusal::Phase(Phase::Trial)));

    let on_trial = logged.0.progress();
    logged.ask(Move::commit).unwrap();
    assert_eq!(logged.ask(|it| it.undo(on_trial, Mark::Incomplete)), Err(Refusal::Overtaken));
    for mark in [MARKED, FINAL] {
        assert_eq!(logged.undo(mark), Err(Refusal::PastUndoing));
    }
    assert_eq!(logged.ask(|it| it.finish(MARKED)), Err(Refusal::Unmarked));
    assert_eq!(logged.ask(|it| it.finish(Mark::Final { digest: [9; 32] })), Err(Refusal::Changed));
    logged.ask(|it| it.finish(FINAL)).unwrap();
    assert_eq!(logged.undo(Mark::Incomplete), Err(Refusal::Phase(Phase::Committed)));
}

#[test]
fn a_refutation_while_committing_gives_no_more_permits_and_leaves_the_rest_to_the_mark() {
    let arrivals = export(&used());
    let funding = arrivals[0].channel.funding().outpoint;
    for is_final in [false, true] {
        let mut logged = Logged::proved(&arrivals);
        logged.ask(|it| it.begin_trial(MARKED)).unwrap();
        logged.ask(Move::commit).unwrap();
        logged.ask(|it| it.refute(funding)).unwrap();
        assert_eq!(logged.ask(Move::commit), Err(Refusal::Phase(Phase::Refuted(funding))));
        logged.undo(MARKED).unwrap();
        assert_eq!(logged.0.progress().phase, Phase::Committing);
        if is_final {
            assert_eq!(logged.undo(FINAL), Err(Refusal::PastUndoing));
            assert!(!logged.0.advice().contains("import undo"));
            logged.ask(|it| it.finish(FINAL)).unwrap();
            assert!(!logged.0.advice().contains("import undo"));
        } else {
            logged.undo(Mark::Incomplete).unwrap();
            assert_eq!(logged.prove(&arrivals), Err(Refusal::Refuted(funding)));
        }
    }
}

#[test]
fn a_refuted_move_can_only_be_undone_and_a_second_needs_only_the_newer_history() {
    let mut node = used();
    let old = export(&node);
    let (mut logged, funding) = (Logged::proved(&old), old[0].channel.funding().outpoint);
    logged.ask(|it| it.begin_trial(MARKED)).unwrap();
    logged.ask(|it| it.refute(funding)).unwrap();
    assert_eq!(logged.ask(Move::commit), Err(Refusal::Phase(Phase::Refuted(funding))));
    logged.undo(FINAL).unwrap();
    assert_eq!((logged.0.progress(), logged.0.arrivals().len()), (Progress::default(), 0));
    assert_eq!(logged.prove(&old), Err(Refusal::Refuted(funding)));

    forward(&mut node, 4);
    let new = export(&node);
    assert!(matches!(logged.prove(&new), Err(Refusal::History(..))));
    for (new, old) in new.iter().zip(&old) {
        let rest = revoked(&new.channel, Some(&old.channel));
        assert_eq!(
            Logged::default().ask(|it| it.remember(rest.clone(), &PaidHashes::default())),
            Err(Refusal::Overtaken)
        );
        let mut damaged = rest.clone();
        damaged.revoked[0].from.secrets[0] ^= 1;
        assert!(matches!(
            logged.ask(|it| it.remember(damaged, &PaidHashes::default())),
            Err(Refusal::Secrets(_))
        ));
        (0..2).for_each(|_| {
            logged.ask(|it| it.remember(rest.clone(), &PaidHashes::default())).unwrap()
        });
    }
    assert_eq!(logged.1.len(), 8, "each HTLC is remembered once");
    assert!(matches!(logged.prove(&old), Err(Refusal::History(..))));
    assert_eq!(logged.ask(|it| it.prove(ATTEMPT, fingerprint(&new))), Err(Refusal::Overtaken));
    logged.prove(&new).unwrap();
    assert_eq!(logged.0.refuted(), Some(funding));
}

#[test]
fn each_payment_of_lnd_is_remembered_once_as_paid() {
    let paid = |(index, name)| {
        let preimage = Preimage([name; 32]);
        let order = Order { hash: preimage.hash(), amount: Msat(7), request: String::new() };
        Paid { index, order, preimage, fee: Msat(1), created_unix_ms: 0, settled_unix_ms: 0 }
    };
    let (mut logged, mut known) = (Logged::default(), PaidHashes::default());
    let mut remember = |after: Option<u8>, payments: &[(u64, u8)]| {
        let paid_after = after.map(|name| Preimage([name; 32]).hash());
        let past = Past {
            revoked: Vec::new(),
            paid_after,
            paid: payments.iter().copied().map(paid).collect(),
        };
        let outcome = logged.ask(|it| it.remember(past, &known).inspect(|it| known.follow(it)));
        outcome.map(|()| logged.0.payments().last_index)
    };
    assert_eq!(remember(None, &[(3, 3), (5, 5)]), Ok(5));
    assert_eq!(remember(Some(9), &[(10, 10)]), Err(Refusal::Overtaken));
    assert_eq!(remember(Some(3), &[(5, 5), (9, 9)]), Ok(9));
    // LND numbers them anew, and then gives old indices to new payments.
    assert_eq!(remember(None, &[(1, 3), (2, 5), (3, 9)]), Ok(3));
    assert_eq!(remember(None, &[(1, 20), (12, 9)]), Ok(1));
    let read = |entry| {
        let Entry::Own(own) = entry else { panic!("{entry:?}") };
        let payment = own::Payment::from(*own);
        assert_eq!(payment.fee(), Msat(1));
        (payment.index, payment.preimage().unwrap().0[0])
    };
    assert_eq!(Vec::from_iter(logged.1.into_iter().map(read)), [(1, 3), (2, 5), (3, 9), (4, 20)]);
}

#[test]
fn the_trial_hears_each_peer_and_sends_nothing() {
    let mut node = used();
    let [old, _] = export(&node);
    forward(&mut node, 4);
    let [_, latest] = export(&node);
    let arrivals = [old, latest];
    node.log.clear();
    node.take_over();
    for peer in [PAYER, RECEIVER] {
        node.peers[peer].heard.clear();
        node.turn(peer, |shard| shard.listen_only(&[]));
        node.connect(peer);
        assert!(!node.is_connected(peer), "before the trial, LND may be running");
        node.turn(peer, |shard| shard.listen_only(&arrivals));
        node.connect(peer);
        node.send_raw(peer, node.open_channel(5));
    }
    node.wait(100);
    let said = |peer: usize| node.shards[peer].testimonies().remove(0).1;
    assert_eq!([PAYER, RECEIVER].map(said), [Testimony::Refutes, Testimony::Agrees]);
    assert!(node.peers.iter().all(|peer| peer.heard.is_empty()));
    assert!(node.items().is_empty());
}

#[test]
fn adopted_channels_keep_their_fees_and_balances_and_forward_once_their_peers_agree() {
    let mut node = used();
    let fees = Policy { base_msat: 7, rate_ppm: 8, expiry_delta: 18 };
    let change = PolicyChange::new(node.key(RECEIVER), Some(fees), None);
    node.turn(RECEIVER, |it| it.set_terms(PolicyChange { inbound: Some((-1, -2)), ..change }));
    let arrivals = export(&node);
    let opening = |entry| match entry {
        Entry::Booking(Booking::Line(line)) => line.change_msat,
        other => panic!("{other:?}"),
    };
    let booked: i64 = go_live(&mut node, &arrivals).into_iter().map(opening).sum();
    assert_eq!(booked as u64, Msat::from(CAPACITY).0 + Payment::new(2).fee.0);

    let adopted = link(&node, RECEIVER);
    assert_eq!(adopted.policy(), Some(Policy { expiry_delta: 40, ..fees }));
    assert_eq!(adopted.inbound_fee(), (-1, -2));
    assert!(adopted.is_in_doubt() && adopted.is_on_probation());
    [PAYER, RECEIVER].into_iter().for_each(|peer| node.connect(peer));
    node.wait(2);
    forward(&mut node, 4);
    let announced = link(&node, RECEIVER).update().unwrap();
    assert!(announced.timestamp > arrivals[RECEIVER].update.unwrap().timestamp);
}

#[test]
fn an_adopted_channel_is_named_only_to_a_peer_that_has_agreed() {
    let mut node = used();
    let arrivals = export(&node);
    go_live(&mut node, &arrivals);
    node.connect(PAYER);
    let Ok(Message::Reestablish(mut ahead)) = decode(&node.take_raw(PAYER)) else { panic!() };
    ahead.next_local_commitment_number += 1;
    node.peers[PAYER].heard.clear();
    node.send_raw(PAYER, encode(&*ahead));
    node.wait(100);
    assert!(node.heard(PAYER, REESTABLISH).is_empty());
    assert!(link(&node, PAYER).is_in_doubt());
}

/// The payer's channel is exported one payment too early.
fn with_an_old_export() -> (Fixture, [Arrival; 2]) {
    let mut node = used();
    let [old, _] = export(&node);
    forward(&mut node, 4);
    let [_, latest] = export(&node);
    (node, [old, latest])
}

/// Whether a successor halts on the payer's `channel_reestablish`.
fn halts(node: &mut Fixture) -> bool {
    node.take_over();
    node.connect(PAYER);
    let (proof, peer) = (node.take_raw(PAYER), node.channel(PAYER).peer());
    node.shards[PAYER].handle_message(peer, &proof);
    node.finish_turn(PAYER).halt.is_some()
}

#[test]
fn a_channel_that_came_old_halts_nothing_and_is_its_peers_to_close() {
    let (mut node, arrivals) = with_an_old_export();
    go_live(&mut node, &arrivals);
    node.checkpoint();
    assert!(!halts(&mut node) && !halts(&mut node));
    let key = node.key(PAYER);
    let refused = Err(picket_router::InDoubt::MayBeRefuted);
    node.turn(PAYER, |shard| assert_eq!(shard.vouch(key), refused));
    // As an earlier release logged it.
    node.log.push(picket_router::Record::of(&picket_router::Item::Vouched(key)).bytes().to_vec());
    node.take_over();
    node.turn(PAYER, |shard| assert_eq!(shard.close_for_operator(key, true), refused));
    node.turn(PAYER, |shard| shard.handle_finding(key, picket_onchain::Finding::Unspent));
    assert_eq!(node.channel(PAYER).closure(), Some(&picket_channel::Closure::OnChain));
}

#[test]
fn its_peer_gets_the_old_state_on_one_connection_and_a_bare_error_on_the_next() {
    const ERROR: u16 = 17;
    let (mut node, arrivals) = with_an_old_export();
    go_live(&mut node, &arrivals);
    let mut answers = Vec::new();
    for _ in 0..4 {
        node.connect(PAYER);
        let (proof, peer) = (node.take_raw(PAYER), node.channel(PAYER).peer());
        node.shards[PAYER].handle_message(peer, &proof);
        let first = node.finish_turn(PAYER).messages.into_iter().next();
        answers.extend(first.map(|(_, it)| u16::from_be_bytes([it[0], it[1]])));
        if answers.last() == Some(&REESTABLISH) {
            let warning = picket_channel::warning(node.channel(PAYER).id(), "bad reestablish");
            node.turn(PAYER, |shard| shard.handle_message(peer, &warning));
            assert!(!node.is_connected(PAYER));
        }
        node.hang_up(PAYER);
        let key = node.key(PAYER);
        node.turn(PAYER, |shard| _ = shard.vouch(key));
    }
    assert_eq!(answers, [REESTABLISH, ERROR, REESTABLISH]);
}

#[test]
fn a_store_that_lost_any_of_a_moved_channels_payments_halts_at_every_proof() {
    for kept in 0..2 {
        let mut node = used();
        let arrivals = export(&node);
        go_live(&mut node, &arrivals);
        let mut records = vec![node.log.len()];
        [PAYER, RECEIVER].into_iter().for_each(|peer| node.connect(peer));
        node.settle();
        forward(&mut node, 4);
        records.push(node.log.len());
        forward(&mut node, 6);
        node.log.truncate(records[kept]);
        restart_in_doubt(&mut node);
        assert!(halts(&mut node) && halts(&mut node) && !node.channel(PAYER).is_closed());
    }
}

#[test]
fn so_does_one_that_may_have_been_live_before_this_adoption() {
    for (mark, is_doubted, is_of_0_7_0) in
        [(FINAL, false, false), (MARKED, true, false), (MARKED, false, true)]
    {
        let (mut node, arrivals) = with_an_old_export();
        let mut logged = Logged::proved(&arrivals);
        let mut decision = logged.0.begin_trial(mark).unwrap();
        decision.steps.retain(|step| !is_of_0_7_0 || !matches!(step, Step::NeverLive));
        logged.ask(|_| Ok(decision)).unwrap();
        if is_doubted {
            logged.0.put_in_doubt();
        }
        commit(&mut node, logged);
        assert!(halts(&mut node) && halts(&mut node));
    }
}

#[test]
#[should_panic(expected = "known bug mover-4")]
fn a_channel_that_came_old_halts_nothing_after_a_power_loss() {
    let (mut node, arrivals) = with_an_old_export();
    go_live(&mut node, &arrivals);
    restart_in_doubt(&mut node);
    assert!(!halts(&mut node), "known bug mover-4");
}

/// The limits that refuse a large payment of a moved channel's peer.
fn limits_after_a_move(least_payout: Option<Msat>) -> Vec<Limit> {
    let mut node = used();
    let (arrivals, mut logged) = (export(&node), Logged::default());
    for Arrival { channel, .. } in &arrivals {
        let mut past = revoked(channel, None);
        past.revoked[0].least_payout = least_payout;
        logged.ask(|it| it.remember(past, &PaidHashes::default())).unwrap();
    }
    logged.prove(&arrivals).unwrap();
    logged.ask(|it| it.begin_trial(MARKED)).unwrap();
    commit(&mut node, logged);
    [PAYER, RECEIVER].into_iter().for_each(|peer| node.connect(peer));
    node.settle();
    forward(&mut node, 4);
    let amount = Msat(200_000_000);
    node.pay(Payment { amount, fee: POLICY.fee(amount), ..Payment::new(6) });
    node.settle();
    limits(&node)
}

#[test]
fn a_peer_cannot_pay_away_what_a_commitment_from_before_the_move_would_burn() {
    assert_eq!(limits_after_a_move(Some(Msat(600_000_000))), [Limit::Burn]);
}

#[test]
#[should_panic(expected = "known bug listed-28")]
fn nor_can_it_if_lnd_kept_no_amounts() {
    assert_eq!(limits_after_a_move(None), [Limit::Burn], "known bug listed-28");
}

const FIRST: u64 = 16_000_000 << 40;

/// The id of our update for the channel of `node` with the receiver, whose alias the old LND gave
/// to another channel.
fn id_beside_a_taken_alias(mut node: Fixture) -> Option<u64> {
    let [mut arrival, _] = export(&Fixture::new());
    let [own, lnds] =
        [arrival.channel.alias().0, FIRST].map(|it| postcard::to_stdvec(&it).unwrap());
    let mut stored = postcard::to_stdvec(&arrival.channel).unwrap();
    let at = stored.windows(own.len()).position(|it| it == own).unwrap();
    stored.splice(at..at + own.len(), lnds);
    arrival.channel = postcard::from_bytes(&stored).unwrap();

    let [_, wallets] = export(&node);
    go_live(&mut node, &[arrival, wallets]);
    node.connect(RECEIVER);
    node.settle();
    let ready = lightning::ln::msgs::ChannelReady {
        channel_id: node.channel(RECEIVER).id().into(),
        next_per_commitment_point: node.node_id().key(),
        short_channel_id_alias: Some(FIRST),
    };
    node.send_raw(RECEIVER, encode(&ready));
    node.settle();
    node.wait(3600);
    link(&node, RECEIVER).update().map(|it| it.scid.0)
}

#[test]
fn a_peer_whose_alias_names_a_moved_channel_is_told_our_fees_under_the_real_id() {
    let mut node = Fixture::without_channels([usual_limits(), usual_limits()], |_| ());
    node.open_as_usual(PAYER);
    node.open_alias_only(RECEIVER);
    assert_eq!(id_beside_a_taken_alias(node), Some(scid(RECEIVER).0));
}

#[test]
fn a_private_zero_conf_channel_gets_them_under_that_alias_since_lnd_takes_no_other() {
    assert_eq!(id_beside_a_taken_alias(crate::zero_conf::unconfirmed()), Some(FIRST));
}

#[test]
#[should_panic(expected = "known bug mover-2")]
fn no_peer_at_all_gets_an_update_under_a_moved_channels_alias() {
    assert_ne!(
        id_beside_a_taken_alias(crate::zero_conf::unconfirmed()),
        Some(FIRST),
        "known bug mover-2"
    );
}

/// Has the payer offer an HTLC with a number that the node does not expect.
fn skip_a_number(node: &mut Fixture) {
    node.pay(Payment::new(6));
    let mut add = node.take_raw(PAYER);
    add[2 + 32 + 7] += 1;
    let peer = node.channel(PAYER).peer();
    node.turn(PAYER, |shard| shard.handle_message(peer, &add));
}

#[test]
fn a_broken_rule_closes_nothing_until_a_payment_has_gone_each_way() {
    let mut node = moved_in();
    skip_a_number(&mut node);
    assert!(!node.channel(PAYER).is_closed() && !node.is_connected(PAYER));
    node.connect(PAYER);
    node.settle();
    assert!(link(&node, PAYER).is_on_probation());

    let mut back = crate::own::to_receiver(&node, Msat(1_000_000));
    (back.hops[0].node, back.hops[0].scid) = (node.channel(PAYER).peer(), scid(PAYER));
    node.send(Payment::new(8).preimage.hash(), &back).unwrap();
    node.settle();
    assert!(!link(&node, PAYER).is_on_probation());
    skip_a_number(&mut node);
    assert!(node.channel(PAYER).is_closed());
}

#[test]
#[should_panic(expected = "known bug listed-33")]
fn an_onion_from_before_the_move_is_not_forwarded_again() {
    let mut node = moved_in();
    node.replay();
    node.settle();
    assert_eq!(node.peers[RECEIVER].received.len(), 1, "known bug listed-33");
}

#[test]
fn an_htlc_is_enforced_during_probation() {
    let mut node = moved_in();
    node.peers[RECEIVER].holds = true;
    node.pay(Payment::new(4));
    node.settle();
    node.turn(RECEIVER, |shard| shard.set_chain(view(TIP.plus(110), true)));
    assert!(node.channel(RECEIVER).is_closed());
}
