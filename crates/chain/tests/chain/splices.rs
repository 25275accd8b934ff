//! Channels with several fundings. [`World::mine`] checks the books at every block.

use bitcoin::{Amount, OutPoint, Script, Transaction, TxIn, TxOut};
use lightning::ln::msgs::{SpliceInit, Stfu, TxAbort, TxAddInput, TxAddOutput, TxComplete};
use picket_chain::{LateClose, Resize};
use picket_channel::{Channel, Message, Outcome, Splice, decode, encode};
use picket_history::{Booking, Kind};
use picket_onchain::deadlines::FINAL;
use picket_onchain::{Claim, CloseKind, Input, Standing};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::closes::USUAL_FEES;
use crate::forger::Forger;
use crate::host::KEY;
use crate::liars::with_forgers;
use crate::random::for_each_seed;
use crate::splicer::{order, splice, split_coin};
use crate::world::{CAPACITY, PEER, US, World, eventually, with_and_without_takeovers};

const AMOUNT: Amount = Amount::from_sat(1_000_000);
const IN: Resize = Resize::In(AMOUNT);
const OUT: Resize = Resize::Out(AMOUNT, None);
/// Enough for two splices, a forced close and its claims.
const FEES: u64 = 2 * USUAL_FEES;

pub fn lock(world: &mut World, splice: &Splice) {
    world.mine(splice.depth);
    world.exchange();
    assert_eq!(
        [US, PEER].map(|host| world.channel(host).funding().outpoint),
        [splice.funding.outpoint; 2]
    );
    world.funding = splice.funding.outpoint;
}

pub fn booked(world: &World, kind: Kind) -> i64 {
    let lines = world.hosts[US].books().lines;
    lines.iter().filter(|it| it.kind == kind).map(|it| it.change_msat).sum::<i64>() / 1000
}

/// What `channel` of the peer's would broadcast.
pub fn commitment(world: &World, mut channel: Channel) -> Transaction {
    channel.force_close(&mut Default::default());
    channel.local_commitment(&world.hosts[PEER].keys).unwrap().signed
}

#[test]
fn splices_by_either_side_close_nothing_and_keep_the_books_whole() {
    with_and_without_takeovers(|mut world| {
        let mut fees = booked(&world, Kind::OpenFee);
        for (host, resize) in [(US, IN), (PEER, OUT), (US, OUT), (PEER, IN)] {
            let splice = splice(&mut world, host, resize, 2);
            world.pay(PEER, 10_000);
            world.mine(1);
            world.pay(PEER, 10_000);
            lock(&mut world, &splice);
            fees -= if host == US { splice.fee.to_sat() as i64 } else { 0 };
            assert_eq!(booked(&world, Kind::OpenFee), fees);
        }
        world.hosts[US].take_over_from_a_checkpoint();
        world.mine(300);
        assert_eq!(world.hosts[US].standing, Standing::Sound);
        world.hosts[US].act(|channel, env, effects| channel.shutdown(env, effects));
        world.exchange();
        world.confirm(world.funding);
        world.audit(CloseKind::Cooperative, 80_000, FEES);
    });
}

#[test]
fn a_splice_out_to_another_wallet_is_a_withdrawal() {
    let mut world = World::open(false);
    let splice = splice(&mut world, US, Resize::Out(AMOUNT, Some(Script::new().to_p2wsh())), 2);
    lock(&mut world, &splice);
    assert_eq!(booked(&world, Kind::Withdrawal), -1_000_000);
}

#[test]
fn a_payout_is_among_the_transactions_from_its_signature_on_even_if_its_channel_closes() {
    let mut world = World::open(false);
    let splice = splice(&mut world, US, Resize::Out(AMOUNT, Some(Script::new().to_p2wsh())), 2);
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    world.until_closing();
    let fee = splice.ours.change.unsigned_abs() - AMOUNT;
    let is_it = |it: &picket_history::Transaction| {
        (it.kind, it.amount_sat, it.fee_sat)
            == (Kind::Withdrawal, splice.ours.change.to_sat(), Some(fee.to_sat()))
    };
    assert!(world.hosts[US].service().purse().unwrap().unconfirmed.iter().any(is_it));
    world.chain.mine_with(vec![splice.signed().unwrap()]).unwrap();
    world.mine(0);
    assert!(!world.hosts[US].service().purse().unwrap().unconfirmed.iter().any(is_it));
    let bookings = world.hosts[US].ties.bookings.lock();
    let is_in = |it: &_| matches!(it, Booking::Connected(it) if it.transactions.iter().any(is_it));
    assert!(bookings.iter().any(is_in));
}

#[test]
fn a_splice_in_that_is_out_is_shown_as_an_opening_is_and_none_replaces_it_in_a_block() {
    let mut world = World::open(false);
    let splice = splice(&mut world, US, IN, 2);
    world.settle();
    let funds = world.hosts[US].service().funds();
    assert_eq!((funds.leased, funds.unconfirmed), (Amount::ZERO, splice.ours.outputs[0].value));
    world.mine(1);
    let refusal = world.hosts[US].service().plan_splice(KEY, OUT, None).unwrap_err();
    assert!(refusal.to_string().contains("is in a block"), "{refusal}");
}

/// Has a block spend one of a splice's two coins elsewhere. Also returns the wallet's free coins
/// before that, and the splice's other coin.
fn with_a_spoilt_splice() -> (World, Splice, Amount, Amount) {
    let mut world = World::open(false);
    world.scatter(2, 4_000_000);
    let splice = splice(&mut world, US, Resize::In(Amount::from_sat(7_000_000)), 2);
    let (seed, free) = (world.hosts[US].options.seed, world.hosts[US].service().funds().free);
    let [spent, kept] = &splice.ours.coins[..] else { panic!("it takes two coins") };
    let value = spent.output().unwrap().value;
    let coin =
        picket_chain::first_keys(&seed, bitcoin::Network::Regtest, 5).into_iter().find_map(|key| {
            let public = key.public_key(&bitcoin::secp256k1::Secp256k1::new());
            let script = bitcoin::ScriptBuf::new_p2wpkh(
                &bitcoin::CompressedPublicKey(public).wpubkey_hash(),
            );
            (script == spent.output()?.script_pubkey)
                .then(|| Input::coin(spent.outpoint(), value, key, public))
        });
    let elsewhere = TxOut { value: value / 2, script_pubkey: Script::new().to_p2wsh() };
    let rival = Claim::sweep(vec![coin.unwrap()], value).transaction(&[], vec![elsewhere]);
    world.chain.mine_with(vec![rival]).unwrap();
    world.mine(0);
    let kept = kept.output().unwrap().value;
    (world, splice, free, kept)
}

#[test]
#[should_panic(expected = "known bug noted-14")]
fn known_bug_a_channel_whose_splice_is_spoilt_can_close_by_agreement() {
    let (mut world, ..) = with_a_spoilt_splice();
    (0..2 * FINAL).for_each(|_| world.block());
    world.hosts[US].act(|channel, env, effects| channel.shutdown(env, effects));
    world.exchange();
    assert!(world.channel(US).is_closed(), "known bug noted-14");
}

#[test]
fn a_splice_gives_its_coins_back_once_one_of_them_has_long_been_spent_elsewhere() {
    let (mut world, splice, free, kept) = with_a_spoilt_splice();
    let spoilt = |world: &World| world.hosts[US].service().needs().spoilt_splices;
    (1..FINAL - 1).for_each(|_| world.block());
    assert_eq!((spoilt(&world), world.hosts[US].service().funds().free), (Vec::new(), free));
    eventually("its end", || {
        world.block();
        (spoilt(&world) == [splice.txid()]).then_some(())
    });
    world.settle();
    let funds = world.hosts[US].service().funds();
    assert_eq!((funds.free, funds.unconfirmed), (free + kept, Amount::ZERO));
}

#[test]
fn the_coins_of_a_splice_are_kept_through_a_takeover_and_it_leaves_the_reserve() {
    let mut world = World::open(false);
    let withdraw = |world: &World| {
        let us = world.hosts[US].service();
        us.withdraw(&us.new_address().unwrap(), AMOUNT, None)
    };
    let refusal = world.hosts[US].service().plan_splice(KEY, IN, None).unwrap_err().to_string();
    assert!(refusal.contains("must keep") && refusal.contains("another coin"), "{refusal}");

    order(&mut world, US, IN, 2);
    for _ in 0..2 {
        assert!(withdraw(&world).is_err(), "the wallet has one large coin");
        world.hosts[US].take_over();
        world.mine(0);
    }
    world.hosts[US].force_close();
    world.deposit(US, 500_000);
    world.confirm(world.funding);
    world.block();
    assert_eq!(world.hosts[US].service().funds().leased, Amount::ZERO);
    withdraw(&world).unwrap();
}

#[test]
fn a_candidate_that_was_replaced_may_confirm_even_after_its_rival_did() {
    with_and_without_takeovers(|mut world| {
        let first = splice(&mut world, US, IN, 2);
        let second = splice(&mut world, US, Resize::In(AMOUNT * 2), 8);
        world.mine(1);
        assert_eq!(world.spender(world.funding).unwrap().tx.compute_txid(), second.txid());
        world.chain.reorg(1, vec![first.signed().unwrap()]).unwrap();
        lock(&mut world, &first);
        world.hosts[PEER].force_close();
        world.confirm(world.funding);
        world.audit(CloseKind::RemoteForce, 0, FEES);
    });
}

#[test]
fn a_splice_in_force_that_leaves_the_chain_stops_the_channel_and_is_sent_again() {
    with_and_without_takeovers(|mut world| {
        let splice = splice(&mut world, US, IN, 2);
        lock(&mut world, &splice);
        world.hosts[PEER].crash();
        world.chain.reorg(splice.depth, Vec::new()).unwrap();
        world.chain.clear_mempool().unwrap();
        world.mine(0);
        world.until("its absence", |world| world.hosts[US].standing == Standing::Missing);
        world.confirm(splice.spends.outpoint);
        world.mine(splice.depth);
        world.until("its return", |world| world.hosts[US].standing == Standing::Moved);
        assert!(!world.channel(US).is_closed());
    });
}

#[test]
fn our_forced_close_spends_whichever_funding_the_chain_has() {
    for does_splice_confirm in [false, true] {
        with_and_without_takeovers(|mut world| {
            let splice = splice(&mut world, PEER, IN, 2);
            let payment = world.lock_in(PEER, 50_000, 100);
            world.hosts[PEER].crash();
            world.reveal(&payment);
            world.chain.clear_mempool().unwrap();
            world.hosts[US].force_close();
            world.until_closing();
            if does_splice_confirm {
                world.chain.mine_with(vec![splice.signed().unwrap()]).unwrap();
                world.funding = splice.funding.outpoint;
            } else {
                world.settle();
                world.chain.clear_mempool().unwrap();
            }
            world.mine(0);
            let close = world.confirm(world.funding);
            assert!(world.channel(US).terms().commitment_number(&close).is_some());
            world.confirm(World::output(&close, 50_000));
            world.audit(CloseKind::LocalForce, 50_000, FEES);
        });
    }
}

#[test]
fn a_cheat_is_punished_on_the_old_funding_a_candidate_and_the_new_one() {
    #[derive(Clone, Copy, PartialEq)]
    enum On {
        Old,
        Candidate,
        New,
        Undone,
    }
    for on in [On::Old, On::Candidate, On::New, On::Undone] {
        with_and_without_takeovers(|mut world| {
            let splice = splice(&mut world, US, IN, 2);
            let payment = world.lock_in(PEER, 50_000, 500);
            let old = world.channel(PEER).clone();
            let first = (old.funding().outpoint, old.funding().capacity, old.scid());
            let is_on_new = matches!(on, On::Candidate | On::New);
            let stale = if is_on_new { old.as_spliced(splice.txid()).unwrap() } else { old };
            let revoked = commitment(&world, stale.clone());
            world.reveal(&payment);
            world.exchange();
            if matches!(on, On::New | On::Undone) {
                lock(&mut world, &splice);
            }
            world.hosts[PEER].crash();
            let cheat = vec![revoked.clone()];
            match on {
                On::Old | On::New => world.chain.mine_with(cheat),
                On::Candidate => {
                    world.chain.mine_with([vec![splice.signed().unwrap()], cheat].concat())
                }
                On::Undone => world.chain.reorg(splice.depth, cheat),
            }
            .unwrap();
            world.mine(0);
            for sat in [50_000, CAPACITY / 2 - 50_000] {
                world.confirm(World::output(&revoked, sat));
            }
            world.mine(1);
            let close = &world.hosts[US].closes()[&KEY];
            assert_eq!(close.progress.kind, Some(CloseKind::Breach));
            assert_eq!((close.funding, close.capacity, close.scid) == first, !is_on_new);
            assert_eq!(close.balance.to_sat() > CAPACITY / 2 + 50_000, is_on_new);
            let gain = CAPACITY as i64 / 2 - 50_000;
            assert!((gain - 2_000..=gain).contains(&booked(&world, Kind::Penalty)));
        });
    }
}

#[test]
fn one_source_is_enough_to_punish_a_cheat_on_a_candidate_but_not_to_lock_one() {
    let mut world = World::open(false);
    let hiders: [_; 2] = with_forgers(&mut world, 1);
    let splice = splice(&mut world, US, IN, 2);
    let revoked = commitment(&world, world.channel(PEER).as_spliced(splice.txid()).unwrap());
    world.pay(PEER, 10_000);
    world.hosts[PEER].crash();
    hiders.iter().for_each(|it| it.freeze(&world));
    world.chain.mine(splice.depth).unwrap();
    world.until("the alert", |world| !world.hosts[US].service().source_faults().is_empty());
    world.hosts[US].service().wait_for_review();
    world.hosts[US].pump();
    world.hosts[US].act(|channel, env, effects| channel.sign(env, effects));
    assert!(!world.channel(US).is_closed() && world.hosts[US].outbox.is_empty());

    world.chain.mine_with(vec![revoked.clone()]).unwrap();
    let theirs: OutPoint = World::output(&revoked, CAPACITY / 2);
    world.until("the penalty", |world| world.spender(theirs).is_some());
    hiders.iter().for_each(Forger::mend);
    world.mine(1);
    assert!(world.is_mined(theirs));
}

#[test]
fn a_splice_that_an_old_state_lacks_fails_no_htlc_and_is_never_forgotten() {
    for (host, resize) in [(PEER, IN), (US, IN), (US, OUT)] {
        let mut world = World::open(false);
        let payment = world.lock_in(US, 50_000, 500);
        let old = world.channel(US).clone();
        splice(&mut world, host, resize, 2);
        world.hosts.iter_mut().for_each(|host| host.crash());
        world.hosts[US].channel = Some(old);
        world.hosts[US].take_over();
        world.mine(1);
        let lost = [(KEY, world.height())].into();
        world.until_closing();
        world.mine(300);
        let us = &world.hosts[US];
        assert_eq!((world.outcome(&payment), us.is_resolved), (None::<&Outcome>, false));
        assert_eq!(us.service().with_state(|state| state.lost_splices()), lost);

        // The close that ends it is only listed.
        let (tx, height) = (commitment(&world, world.channel(PEER).clone()), world.height());
        let (txid, capacity, swept) = (tx.compute_txid(), Some(AMOUNT * 3), AMOUNT);
        us.service().note_late_close(KEY, LateClose { tx, height, capacity, swept });
        world.settle();
        world.hosts[US].take_over_from_a_checkpoint();
        world.mine(1);
        let (us, close) = (&world.hosts[US], &world.hosts[US].closes()[&KEY]);
        assert_eq!((close.is_resolved, close.confirmed), (true, Some((txid, height))));
        assert_eq!((Some(close.capacity), close.progress.recovered), (capacity, swept));
        assert_eq!((world.outcome(&payment), us.is_resolved), (None::<&Outcome>, false));
    }
}

#[test]
fn a_splice_that_is_too_dear_to_replace_is_raised_through_our_commitment_on_it() {
    for does_rival_confirm in [false, true] {
        let mut world = World::open(false);
        let anyone = Script::from_bytes(&[0x51]);
        let splice = splice(&mut world, PEER, Resize::Out(AMOUNT, Some(anyone.to_p2wsh())), 2);
        let payment = world.lock_in(PEER, 200_000, 60);
        let theirs = commitment(&world, world.channel(PEER).clone());
        world.hosts[PEER].crash();
        let previous_output = World::output(&splice.transaction, AMOUNT.to_sat());
        let witness = [anyone.as_bytes()][..].into();
        let junk = TxOut { value: Amount::from_sat(330), script_pubkey: anyone.to_p2wsh() };
        let (input, output) =
            (vec![TxIn { previous_output, witness, ..TxIn::default() }], vec![junk; 2_000]);
        let pin = Transaction { input, output, ..splice.transaction.clone() };
        world.chain.broadcast(vec![pin]).unwrap().remove(0).unwrap();
        world.set_fees(1, 20, 20);
        world.deposit(US, 1_000_000);
        world.mine(1);
        world.reveal(&payment);
        world.hosts[US].force_close();
        world.until("our commitment", |world| world.spender(splice.funding.outpoint).is_some());
        if does_rival_confirm {
            world.settle();
            world.chain.mine_with(vec![theirs.clone()]).unwrap();
            world.confirm_by([World::output(&theirs, 200_000)], payment.expiry);
            world.block();
            world.block();
            let balance = world.hosts[US].service().with_state(|state| state.balance());
            assert_eq!(balance.reserved, Amount::ZERO);
        } else {
            world.confirm_by([splice.funding.outpoint], world.height().plus(3));
            let close = world.spender(splice.funding.outpoint).unwrap().tx;
            world.confirm_by([World::output(&close, 200_000)], payment.expiry);
        }
    }
}

#[test]
fn a_close_in_doubt_is_withheld_on_every_funding() {
    let mut world = World::open(false);
    let splice = splice(&mut world, PEER, IN, 2);
    world.lock_in(US, 200_000, 60);
    world.hosts[PEER].crash();
    world.hosts[US].crash();
    world.hosts[US].channel.as_mut().unwrap().force_close(&mut Default::default());
    world.hosts[US].is_in_doubt = true;
    world.hosts[US].take_over();
    for _ in 0..3 {
        world.block();
    }
    assert!(world.is_mined(world.funding) && world.spender(splice.funding.outpoint).is_none());
    world.hosts[US].service().send(picket_onchain::ToChain::Release(KEY));
    world.confirm(splice.funding.outpoint);
}

#[test]
fn our_forced_close_follows_a_splice_that_the_only_source_which_answers_has() {
    let mut world = World::open(false);
    let [silent] = with_forgers(&mut world, 1);
    let splice = splice(&mut world, PEER, IN, 2);
    world.hosts[PEER].crash();
    silent.lies.lock().is_silent = true;
    world.chain.mine(1).unwrap();
    world.hosts[US].force_close();
    world.until("our commitment", |world| world.spender(splice.funding.outpoint).is_some());
}

#[test]
fn a_splice_is_aborted_if_its_coin_has_gone_before_the_wallet_signs() {
    let mut world = World::open(false);
    split_coin(&mut world, US);
    let order = world.hosts[US].service().plan_splice(KEY, IN, None).unwrap();
    // A plan that was never ordered does not outlast its instance.
    world.hosts[US].take_over();
    world.mine(0);
    let us = world.hosts[US].service();
    us.withdraw(&us.new_address().unwrap(), AMOUNT, None).unwrap();
    world.hosts[US].act(|channel, env, effects| channel.splice(env, order, effects).unwrap());
    eventually("its end", || {
        world.exchange();
        world.hosts.iter_mut().for_each(|host| host.pump());
        [US, PEER].iter().all(|host| !world.channel(*host).is_splicing()).then_some(())
    });
    world.pay(US, 10_000);
}

#[test]
fn a_splice_that_no_mempool_takes_raises_the_alert() {
    let mut world = World::open(false);
    splice(&mut world, PEER, IN, 2);
    world.set_fees(20, 20, 20);
    world.chain.clear_mempool().unwrap();
    world.block();
    eventually("the alert", || {
        world.block();
        (world.hosts[US].service().needs().refused == 1).then_some(())
    });
}

/// A forced close ends each run, before or after its last splice has confirmed or taken force.
#[test]
fn random_splices_with_reorganisations_and_takeovers_lose_nothing() {
    for_each_seed(3, |seed| {
        let rng = &mut ChaCha8Rng::seed_from_u64(seed);
        let (mut world, mut gain) = (World::open(false), 0);
        for rounds_left in (0..rng.random_range(1..4)).rev() {
            let (host, mut candidates) = (rng.random_range(US..=PEER), Vec::new());
            for rate in [2, 6].into_iter().take(rng.random_range(1..=2)) {
                let amount = Amount::from_sat(rng.random_range(50_000..400_000));
                let resize =
                    if rng.random() { Resize::In(amount) } else { Resize::Out(amount, None) };
                candidates.push(splice(&mut world, host, resize, rate));
                let payer = rng.random_range(US..=PEER);
                world.pay(payer, 20_000);
                gain += if payer == PEER { 20_000 } else { -20_000 };
            }
            let mut mined = None;
            for _ in 0..rng.random_range(u32::from(rounds_left > 0)..3) {
                let splice = candidates.choose(rng).unwrap();
                let block = vec![splice.signed().unwrap()];
                match mined.replace(splice) {
                    None => world.chain.mine_with(block).unwrap(),
                    Some(_) => world.chain.reorg(1, block).unwrap(),
                }
                if rng.random() {
                    world.hosts[rng.random_range(US..=PEER)].take_over_from_a_checkpoint();
                }
                world.mine(0);
            }
            if let Some(splice) = mined.filter(|_| rounds_left > 0 || rng.random()) {
                lock(&mut world, splice);
            }
        }
        let payment = world.lock_in(PEER, 50_000, 200);
        let (closer, kind) =
            *[(US, CloseKind::LocalForce), (PEER, CloseKind::RemoteForce)].choose(rng).unwrap();
        world.hosts[closer].force_close();
        world.reveal(&payment);
        while world.outcome(&payment).is_none() {
            assert!(world.height() < payment.expiry);
            world.block();
        }
        world.audit(kind, gain + 50_000, 2 * FEES);
    });
}

/// The peer splices in an output of `parent` that it cannot sign for. Says whether we sign its commitment.
fn is_coin_taken(world: &mut World, parent: Transaction, vout: u32) -> bool {
    let channel_id = world.channel(US).id().into();
    let funding = *world.channel(US).funding();
    let input = |serial_id, prevtx: Option<Transaction>, prevtx_out| {
        let shared_input_txid = prevtx.is_none().then_some(funding.outpoint.txid);
        encode(&TxAddInput {
            channel_id,
            serial_id,
            prevtx,
            prevtx_out,
            sequence: 0,
            shared_input_txid,
        })
    };
    let messages = [
        encode(&Stfu { channel_id, initiator: true }),
        encode(&SpliceInit {
            channel_id,
            funding_contribution_satoshis: 0,
            funding_feerate_per_kw: 1_000,
            locktime: 0,
            funding_pubkey: funding.remote_key.key(),
            require_confirmed_inputs: None,
        }),
        input(0, None, funding.outpoint.vout),
        input(2, Some(parent), vout),
        encode(&TxAddOutput {
            channel_id,
            serial_id: 0,
            sats: CAPACITY,
            script: funding.output().script_pubkey,
        }),
        encode(&TxComplete { channel_id }),
    ];
    let us = &mut world.hosts[US];
    for message in messages {
        us.act(|channel, env, effects| {
            channel.handle(env, decode(&message).unwrap(), effects).unwrap();
            channel.sign(env, effects);
        });
    }
    assert_eq!(world.channel(US).candidates().len(), 1);
    world.until("the answer", |world| world.channel(US).awaits_witnesses().is_none());
    let abort = decode(&encode(&TxAbort { channel_id, data: Vec::new() })).unwrap();
    world.hosts[US].act(|channel, env, effects| channel.handle(env, abort, effects).unwrap());
    let mut sent = std::mem::take(&mut world.hosts[US].outbox).into_iter();
    sent.any(|it| matches!(decode(&it), Ok(Message::CommitmentSigned(_))))
}

#[test]
fn a_peers_coin_must_be_confirmed_and_neither_a_funding_nor_a_coin_of_ours() {
    let mut world = World::open(false);
    world.open_others(1, Amount::from_sat(CAPACITY));
    let other = world.channel(US).funding().outpoint;
    world.select(KEY);
    let pay =
        |script_pubkey| world.chain.fund(vec![TxOut { value: AMOUNT, script_pubkey }]).unwrap();
    let ours = pay(world.hosts[US].service().new_address().unwrap().script_pubkey());
    let theirs = pay(Script::new().to_p2wsh());
    assert!(!is_coin_taken(&mut world, theirs.clone(), 0));
    world.mine(1);
    assert!(is_coin_taken(&mut world, theirs, 0));
    assert!(!is_coin_taken(&mut world, ours, 0));
    let funding = world.chain.transaction(other.txid).unwrap().unwrap().tx;
    assert!(!is_coin_taken(&mut world, funding, other.vout));
}

#[test]
fn a_mined_splice_that_an_old_state_has_built_and_not_signed_closes_the_channel() {
    let mut world = World::open(false);
    order(&mut world, PEER, OUT, 2);
    while world.channel(US).candidates().is_empty() {
        world.hosts[PEER].act(|channel, env, effects| channel.sign(env, effects));
        let message = world.hosts[PEER].outbox.remove(0);
        world.hosts[US].act(|channel, env, effects| {
            channel.handle(env, decode(&message).unwrap(), effects).unwrap();
            channel.sign(env, effects);
        });
        world.deliver_to(PEER);
    }
    let old = world.channel(US).clone();
    assert!(!old.candidates()[0].may_confirm());
    world.exchange();
    world.until("the splice", |world| world.spender(world.funding).is_some());
    world.hosts.iter_mut().for_each(|host| host.crash());
    world.hosts[US].channel = Some(old);
    world.hosts[US].take_over();
    world.mine(1);
    let lost = [(KEY, world.height())].into();
    world.until_closing();
    world.mine(1);
    assert_eq!(world.hosts[US].service().with_state(|state| state.lost_splices()), lost);
}

#[test]
fn the_htlcs_of_the_peers_last_commitment_are_claimed_on_a_funding_that_a_reorganisation_gives_back()
 {
    for resize in [IN, OUT] {
        let mut world = World::open(false);
        let (ours, theirs) = (world.lock_in(US, 50_000, 60), world.lock_in(PEER, 60_000, 200));
        let (old, last) = (world.funding, commitment(&world, world.channel(PEER).clone()));
        let splice = splice(&mut world, US, resize, 2);
        lock(&mut world, &splice);
        world.hosts[PEER].crash();
        world.reveal(&theirs);
        world.chain.reorg(splice.depth, vec![last.clone()]).unwrap();
        world.funding = old;
        world.mine(0);
        world.confirm(World::output(&last, 60_000));
        world.confirm_by([World::output(&last, 50_000)], ours.expiry.plus(10));
        assert_eq!(world.hosts[US].closes()[&KEY].progress.kind, Some(CloseKind::RemoteForce));
    }
}
