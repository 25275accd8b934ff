//! One source is enough to make the node defend itself, and only most can make it credit or give up.

use std::collections::HashSet;

use bitcoin::secp256k1::{SecretKey, ecdsa::Signature};
use bitcoin::{Amount, Block, OutPoint, Transaction, TxIn, TxOut, Witness};
use picket_channel::{Closure, Outcome};
use picket_onchain::{CloseKind, Standing};
use picket_simchain::{Service, faucet};
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::forger::Forger;
use crate::random::for_each_seed;
use crate::world::{CAPACITY, DEPOSIT, PEER, US, World};

/// Gives us so many forgers, listed ahead of so many `honest` sources.
pub fn with_forgers<const N: usize>(world: &mut World, honest: usize) -> [Forger; N] {
    let forgers = [(); N].map(|()| Forger::new(world));
    let endpoints = &mut world.hosts[US].options.endpoints;
    endpoints.truncate(honest);
    endpoints.splice(..0, forgers.iter().map(|it| it.endpoint.clone()));
    world.hosts[US].take_over();
    world.mine(0);
    forgers
}

fn false_deposit(world: &World) -> Transaction {
    let script_pubkey = world.hosts[US].service().with_state(|it| it.payout().to_owned());
    faucet::transaction(vec![TxOut { value: Amount::ONE_BTC, script_pubkey }])
}

/// A spend of the funding that we never signed, which passes for a commitment from the future.
fn false_close(world: &World) -> Transaction {
    let mut tx = world.commitment_of(US);
    tx.lock_time =
        bitcoin::absolute::LockTime::from_consensus(tx.lock_time.to_consensus_u32() ^ 0xff00);
    tx
}

fn logged_tip(world: &World) -> bitcoin::BlockHash {
    world.hosts[US].service().with_state(|state| state.tip().unwrap().1)
}

fn until_named(world: &mut World, forger: &Forger, words: &str) {
    let text = format!("{} {words}", forger.endpoint.url);
    world.until("the alert", |world| {
        world.hosts[US].service().source_faults().iter().any(|it| it.starts_with(&text))
    });
}

const UNAGREED: &str = "has blocks that too few other chain sources have";

#[test]
fn false_blocks_credit_nothing_close_nothing_and_have_their_source_named() {
    for honest in [1, 2] {
        let mut world = World::open(false);
        let [liar] = with_forgers(&mut world, honest);
        let (wallet, tip) = (world.hosts[US].wallet(), logged_tip(&world));
        liar.invent(&world, 0, 300, vec![false_deposit(&world), false_close(&world)]);
        until_named(&mut world, &liar, UNAGREED);
        world.hosts[US].service().wait_for_review();
        world.hosts[US].pump();
        assert_eq!(world.hosts[US].service().source_faults().len(), 1);
        assert_eq!((world.hosts[US].wallet(), logged_tip(&world)), (wallet, tip));
        let view = world.hosts[US].view().unwrap();
        assert!(view.hash == tip && (view.is_fresh || honest == 1));
        assert!(!world.channel(US).is_closed());
        liar.mend();
        world.mine(1);
        world.until("no alert", |world| world.hosts[US].service().source_faults().is_empty());
    }
}

/// Enough to overflow a sum of satoshis.
fn false_billions(world: &World) -> Vec<Transaction> {
    let all = TxOut { value: Amount::MAX_MONEY, ..false_deposit(world).output.remove(0) };
    (0..9_000).map(|_| faucet::transaction(vec![all.clone()])).collect()
}

#[test]
fn false_billions_from_a_lone_source_are_refused() {
    let mut world = World::open(false);
    let [liar] = with_forgers(&mut world, 0);
    let (wallet, tip) = (world.hosts[US].wallet(), logged_tip(&world));
    liar.invent(&world, 0, 1, false_billions(&world));
    world.until("the refusal", |world| {
        let obstacle = world.hosts[US].service().pulse().obstacle;
        obstacle.is_some_and(|it| it.contains("more coins than there are"))
    });
    assert_eq!((world.hosts[US].wallet(), logged_tip(&world)), (wallet, tip));
    liar.mend();
    world.mine(2);
}

fn spending(from: impl IntoIterator<Item = OutPoint>, output: Vec<TxOut>) -> Transaction {
    let input = from.into_iter().map(|previous_output| TxIn { previous_output, ..TxIn::default() });
    Transaction { input: input.collect(), ..faucet::transaction(output) }
}

fn first_output(tx: &Transaction) -> OutPoint {
    OutPoint::new(tx.compute_txid(), 0)
}

/// A lone source shows a block with what `invent` makes of a payment to our change address.
fn is_refused(invent: fn(&World, TxOut) -> Vec<Transaction>) {
    let mut world = World::open(false);
    let [liar] = with_forgers(&mut world, 0);
    let change = TxOut { value: Amount::MAX_MONEY / 4, ..false_deposit(&world).output.remove(0) };
    let tip = logged_tip(&world);
    let false_tip = liar.invent(&world, 0, 1, invent(&world, change));
    world.until("the verdict", |world| {
        let obstacle = world.hosts[US].service().pulse().obstacle;
        obstacle.is_some_and(|it| it.contains("more coins than") || it.contains("impossible"))
            || logged_tip(world) == false_tip
    });
    assert_eq!(logged_tip(&world), tip);
    liar.mend();
    world.mine(2);
}

#[test]
fn so_are_repeated_spends_of_one_false_coin() {
    is_refused(|_, change| {
        let deposit = faucet::transaction(vec![change]);
        let paying = |sat| vec![TxOut { value: Amount::from_sat(sat), ..TxOut::NULL }];
        let spends = (0..20).map(|sat| spending([first_output(&deposit)], paying(sat)));
        [deposit.clone()].into_iter().chain(spends).collect()
    });
}

#[test]
fn so_is_a_transaction_that_spends_a_coin_twice() {
    is_refused(|_, change| {
        let deposit = faucet::transaction(vec![TxOut { value: Amount::ONE_BTC, ..change }]);
        vec![deposit.clone(), spending([first_output(&deposit); 2], Vec::new())]
    });
}

/// Our commitment, with twenty more outputs that are each spent into one like `second`.
fn false_second_stage(world: &World, second: TxOut) -> Vec<Transaction> {
    let mut close = world.commitment_of(US);
    close.output.extend(vec![close.output[0].clone(); 20]);
    let outputs = (4..24).map(|vout| OutPoint::new(close.compute_txid(), vout));
    let spends = Vec::from_iter(outputs.map(|at| spending([at], vec![second.clone()])));
    [vec![close], spends].concat()
}

#[test]
fn so_are_false_billions_behind_a_close() {
    is_refused(|world, TxOut { value, .. }| {
        false_second_stage(world, TxOut { value, ..world.commitment_of(US).output.remove(0) })
    });
}

#[test]
fn so_are_sweeps_of_those_in_turn() {
    is_refused(|world, change| {
        let second = TxOut { value: change.value, ..world.commitment_of(US).output.remove(0) };
        let mut txs = false_second_stage(world, second);
        let little = vec![TxOut { value: Amount::ONE_SAT, ..change }];
        let sweep = |tx: Transaction| [tx.clone(), spending([first_output(&tx)], little.clone())];
        let spends = txs.split_off(1);
        txs.into_iter().chain(spends.into_iter().flat_map(sweep)).collect()
    });
}

#[test]
fn false_billions_that_a_stranger_takes_from_our_delayed_script_crash_nothing() {
    let mut world = World::open(false);
    let [liar] = with_forgers(&mut world, 0);
    (0..3).for_each(|_| _ = world.lock_in(PEER, 10_000, 100));
    let close = world.commitment_of(US);
    let delayed = close.output.last().unwrap().clone();
    let mut txs = vec![close.clone()];
    for vout in 2..7 {
        let gift = TxOut { value: Amount::MAX_MONEY, ..delayed.clone() };
        let giving = spending([OutPoint::new(close.compute_txid(), vout)], vec![gift]);
        let little = vec![TxOut { value: Amount::ONE_SAT, ..TxOut::NULL }];
        txs.extend([giving.clone(), spending([first_output(&giving)], little)]);
    }
    let tip = liar.invent(&world, 0, 1, txs);
    world.until("the close", |it| logged_tip(it) == tip && it.channel(US).is_closed());
    world.hosts[US].service().wait_for_review();
    assert!(world.hosts[US].service().new_address().is_ok());
}

#[test]
fn false_billions_from_one_of_two_with_the_other_silent_crash_nothing() {
    let mut world = World::open(false);
    let [liar, silent] = with_forgers(&mut world, 0);
    silent.lies.lock().is_silent = true;
    let tip = liar.invent(&world, 0, 1, false_billions(&world));
    world.until("its block", |world| world.hosts[US].view().is_some_and(|it| it.hash == tip));
    world.hosts[US].service().wait_for_review();
    assert!(world.hosts[US].service().new_address().is_ok());
}

#[test]
fn a_source_that_hides_new_blocks_is_named() {
    let mut world = World::new(false);
    let [liar] = with_forgers(&mut world, 2);
    liar.freeze(&world);
    world.mine(5);
    until_named(&mut world, &liar, "is behind the other chain sources");
}

/// The same transaction, as a miner may have it.
fn with_high_s(mut tx: Transaction) -> Transaction {
    let mut witness = tx.input[0].witness.to_vec();
    for item in &mut witness[1..3] {
        let mut both = Signature::from_der(&item[..item.len() - 1]).unwrap().serialize_compact();
        let negated = SecretKey::from_slice(&both[32..]).unwrap().negate();
        both[32..].copy_from_slice(&negated.secret_bytes());
        *item = [&Signature::from_compact(&both).unwrap().serialize_der()[..], &[1]].concat();
    }
    tx.input[0].witness = Witness::from_slice(&witness);
    tx
}

#[test]
fn a_cheat_that_only_one_source_shows_is_punished_although_a_miner_changed_its_signatures() {
    let mut world = World::open(false);
    let hiders: [_; 2] = with_forgers(&mut world, 1);
    let revoked = with_high_s(world.commitment_of(PEER));
    world.pay(PEER, 10_000);
    world.hosts[PEER].crash();
    hiders.iter().for_each(|it| it.freeze(&world));
    let tip = logged_tip(&world);
    world.chain.mine_with(vec![revoked.clone()]).unwrap();
    let theirs = World::output(&revoked, CAPACITY / 2);
    world.until("the penalty", |world| world.spender(theirs).is_some());
    assert_eq!(logged_tip(&world), tip);
    hiders.iter().for_each(Forger::mend);
    world.mine(1);
    assert!(world.is_mined(theirs));
}

#[test]
fn another_close_at_the_other_source_hides_no_cheat() {
    let mut world = World::open(false);
    let [liar] = with_forgers(&mut world, 1);
    world.hosts[US].options.endpoints.reverse();
    let revoked = world.commitment_of(PEER);
    world.pay(PEER, 10_000);
    let latest = world.commitment_of(PEER);
    world.hosts.iter_mut().for_each(|host| host.crash());
    liar.invent(&world, 0, 1, vec![latest]);
    world.chain.mine_with(vec![revoked.clone()]).unwrap();
    world.hosts[US].take_over();
    let theirs = World::output(&revoked, CAPACITY / 2);
    world.until("the penalty", |world| world.spender(theirs).is_some());
}

#[test]
fn a_close_that_one_of_two_showed_early_hides_no_later_cheat() {
    for is_the_cheat in [false, true] {
        let mut world = World::open(false);
        let [liar] = with_forgers(&mut world, 1);
        let revoked = world.commitment_of(PEER);
        world.pay(PEER, 10_000);
        let early = if is_the_cheat { revoked.clone() } else { world.commitment_of(PEER) };
        world.hosts[PEER].crash();
        liar.invent(&world, 0, 1, vec![early]);
        world.until_closing();
        world.settle();
        liar.mend();
        world.mine(1);
        world.settle();
        liar.freeze(&world);
        world.chain.mine_with(vec![revoked.clone()]).unwrap();
        let theirs = World::output(&revoked, CAPACITY / 2);
        world.until("the penalty", |world| world.spender(theirs).is_some());
    }
}

#[test]
fn the_penalty_for_a_cheat_that_is_in_no_true_block_is_never_raised() {
    let mut world = World::open(false);
    let [liar] = with_forgers(&mut world, 2);
    let revoked = world.commitment_of(PEER);
    world.pay(PEER, 10_000);
    world.hosts[PEER].crash();
    let theirs = World::output(&revoked, CAPACITY / 2);
    let penalties = |liar: &Forger| {
        let heard = liar.lies.lock().overheard.clone();
        let spends = heard.iter().filter(|tx| tx.input[0].previous_output == theirs);
        HashSet::<_>::from_iter(spends.map(Transaction::compute_txid)).len()
    };
    liar.invent(&world, 0, 10, vec![revoked.clone()]);
    world.until("the penalty", |_| penalties(&liar) > 0);
    // No block takes our own commitment, which would end the matter.
    world.set_fees(1, 100_000, 1);
    for _ in 0..3 {
        world.block();
        world.hosts[US].take_over();
        until_named(&mut world, &liar, UNAGREED);
    }
    world.settle();
    assert_eq!(penalties(&liar), 1);
}

/// Closes are planned in the order of their ids, so both orders are tried.
#[test]
fn a_second_close_hides_no_htlc_of_a_cheat() {
    let run = |(is_other_revoked, sorts_last): (bool, bool)| {
        let mut world = World::open(false);
        let [liar] = with_forgers(&mut world, 1);
        let mut states = Vec::new();
        // Pays until some state with an HTLC has the wanted order with the other close.
        let (sat, cheat, other) = loop {
            let sat = 50_000 + states.len() as u64;
            let payment = world.lock_in(PEER, sat, 100);
            states.push((sat, world.commitment_of(PEER)));
            world.reveal(&payment);
            world.exchange();
            let latest = [world.commitment_of(PEER)];
            let revoked = Vec::from_iter(states.iter().map(|it| it.1.clone()));
            let others = if is_other_revoked { &revoked[..] } else { &latest };
            let mut pairs = states.iter().flat_map(|it| others.iter().map(move |tx| (it, tx)));
            let found = pairs.find(|((_, cheat), other)| {
                cheat != *other && (other.compute_txid() > cheat.compute_txid()) == sorts_last
            });
            if let Some(((sat, cheat), other)) = found {
                break (*sat, cheat.clone(), other.clone());
            }
        };
        world.hosts.iter_mut().for_each(|host| host.crash());
        liar.invent(&world, 0, 1, vec![other]);
        world.chain.mine_with(vec![cheat.clone()]).unwrap();
        world.hosts[US].take_over();
        world.until("the penalty", |world| world.spender(World::output(&cheat, sat)).is_some());
    };
    [(false, true), (true, true), (true, false)].into_iter().for_each(run);
}

#[test]
fn a_preimage_that_only_one_source_shows_settles_its_forward() {
    let mut world = World::open(false);
    let [hider] = with_forgers(&mut world, 1);
    let payment = world.lock_in(US, 500_000, 100);
    world.hosts[US].crash();
    hider.freeze(&world);
    world.reveal(&payment);
    world.hosts[PEER].force_close();
    let commitment = world.confirm(world.funding);
    world.confirm(World::output(&commitment, 500_000));
    world.hosts[US].take_over();
    world.until("the preimage", |world| world.outcome(&payment).is_some());
    assert_eq!(world.outcome(&payment), Some(&Outcome::Fulfilled(payment.preimage)));
}

#[test]
fn a_signed_close_that_the_chain_turns_out_to_lack_gives_way_to_our_commitment() {
    let mut world = World::open(false);
    let [liar] = with_forgers(&mut world, 2);
    liar.invent(&world, 0, 1, vec![world.commitment_of(PEER)]);
    world.until_closing();
    assert_eq!(world.channel(US).closure(), Some(&Closure::OnChain));
    liar.mend();
    world.hosts[US].take_over();
    world.mine(1);
    world.confirm(world.funding);
    world.audit(CloseKind::LocalForce, 0, 10_000);
}

#[test]
fn with_one_of_two_silent_claims_go_on_with_one_coin_and_nothing_is_credited_or_failed() {
    let mut world = World::open(false);
    let payment = world.lock_in(US, 500_000, 10);
    world.hosts[PEER].crash();
    world.set_fees(1, 30, 40);
    world.mine(1);
    let tip = logged_tip(&world);
    world.chain.set_service(0, Service::WarmingUp).unwrap();
    world.deposit(US, 1_000);
    world.mine(12);
    world.until("a fresh view", |world| world.hosts[US].view().unwrap().is_fresh);
    world.hosts[US].force_close();
    let htlc = World::output(&world.commitment_of(US), 500_000);
    world.confirm_by([world.funding], world.height().plus(8));
    world.hosts[US].take_over();
    world.mine(0);
    world.confirm_by([htlc], world.height().plus(8));
    world.mine(10);
    assert_eq!((logged_tip(&world), world.outcome(&payment)), (tip, None));
    world.chain.set_service(0, Service::Normal).unwrap();
    world.until("the failure", |world| matches!(world.outcome(&payment), Some(Outcome::Failed(_))));
    world.hosts[US].books();
}

#[test]
fn a_node_that_followed_a_lone_liar_returns_to_a_shorter_true_chain() {
    let mut world = World::open(false);
    let (honest, wallet) = (world.hosts[US].options.endpoints.clone(), world.hosts[US].wallet());
    let [liar] = with_forgers(&mut world, 0);
    let mut close = false_close(&world);
    close.output.truncate(1);
    let tip = liar.invent(&world, 0, 200, vec![false_deposit(&world), close]);
    world.until("the false chain", |world| {
        logged_tip(world) == tip && world.channel(US).is_closed()
    });
    world.hosts[US].options.endpoints.extend(honest);
    world.hosts[US].take_over();
    world.mine(1);
    assert_eq!(world.hosts[US].wallet(), wallet);
    world.mine(1);
    world.until("our commitment", |world| world.spender(world.funding).is_some());
}

#[test]
fn it_also_returns_from_a_false_chain_that_is_longer_than_its_memory() {
    let mut world = World::open(false);
    let (honest, wallet) = (world.hosts[US].options.endpoints.clone(), world.hosts[US].wallet());
    let [liar] = with_forgers(&mut world, 0);
    let tip = liar.invent(&world, 0, 400, Vec::new());
    world.until("the false chain", |world| logged_tip(world) == tip);
    world.deposit(US, 70_000);
    world.hosts[US].options.endpoints.extend(honest);
    world.hosts[US].take_over();
    world.mine(200);
    assert_eq!(world.hosts[US].wallet(), wallet + Amount::from_sat(70_000));
    world.hosts[US].take_over();
    world.mine(1);
    assert!(!world.channel(US).is_closed() && world.hosts[US].standing == Standing::Sound);
}

#[test]
fn and_from_one_that_began_with_a_false_deposit() {
    let mut world = World::open(false);
    // Its change leaves a spent coin beside an unspent one, which a pruning must not forget.
    let to = world.hosts[US].service().new_address().unwrap().script_pubkey();
    let coins = [60_000, 70_000].map(Amount::from_sat);
    world.chain.fund(coins.map(|value| TxOut { value, script_pubkey: to.clone() }).into()).unwrap();
    world.mine(1);
    world.withdraw(10_000, Some(1)).unwrap();
    world.block();
    world.withdraw(10_000, Some(1)).unwrap();
    world.block();
    let (honest, wallet) = (world.hosts[US].options.endpoints.clone(), world.hosts[US].wallet());
    let [liar] = with_forgers(&mut world, 0);
    let tip = liar.invent(&world, 0, 600, vec![false_deposit(&world)]);
    world.until("the false chain", |world| logged_tip(world) == tip);
    world.hosts[US].options.endpoints.extend(honest);
    world.deposit(US, 70_000);
    world.hosts[US].take_over();
    world.mine(400);
    assert_eq!(world.hosts[US].wallet(), wallet + Amount::from_sat(70_000));
    world.hosts[US].take_over();
    world.mine(1);
    assert!(!world.channel(US).is_closed() && world.hosts[US].standing == Standing::Sound);
}

const TAMPERINGS: [fn(&mut Block); 4] = [
    |it| it.txdata.iter_mut().for_each(|tx| tx.input[0].witness.clear()),
    |it| {
        it.txdata
            .iter_mut()
            .skip(1)
            .for_each(|tx| tx.input[0].witness = vec![vec![0; 32]; 3].into())
    },
    |it| it.txdata.extend(it.txdata.last().cloned()),
    |it| it.txdata.truncate(1),
];

/// Has `liar` begin any lie, in place of its last or on top of it.
fn lie(liar: &Forger, world: &World, inventions: &[Transaction], rng: &mut ChaCha8Rng) {
    if rng.random_bool(0.6) {
        liar.mend();
    }
    let mut txs = [inventions, &liar.lies.lock().overheard].concat();
    txs.retain(|_| rng.random_bool(0.6));
    match rng.random_range(0..10) {
        0 => liar.freeze(world),
        1 => liar.lies.lock().is_silent = true,
        2 => liar.lies.lock().dice = Some(ChaCha8Rng::seed_from_u64(rng.random())),
        3 | 4 => liar.lies.lock().tamper = TAMPERINGS.choose(rng).copied(),
        5 => liar.lies.lock().spender = inventions.choose(rng).cloned(),
        _ => {
            _ = liar.invent(
                world,
                rng.random_range(0..8),
                *[1, 8, 60, 300].choose(rng).unwrap(),
                txs,
            )
        }
    }
}

/// What a run came to: each payment's outcome, and what the close cost us.
type Ending = (Vec<Option<Outcome>>, u64);

/// Payments, a deposit and a close, beside a third source that `lies` or does not.
fn run(seed: u64, lies: bool) -> Ending {
    let [rng, lying] = &mut [seed, !seed].map(ChaCha8Rng::seed_from_u64);
    let mut world = World::open(false);
    let [liar] = with_forgers(&mut world, 2);
    let inventions = [false_deposit(&world), false_close(&world)];
    let kind =
        [CloseKind::LocalForce, CloseKind::RemoteForce, CloseKind::Breach][seed as usize % 3];
    let mut block = |world: &mut World| {
        if lies {
            lie(&liar, world, &inventions, lying);
        }
        if lying.random_bool(0.15) && lies {
            world.hosts[US].take_over();
        }
        world.block();
        assert_eq!(logged_tip(world), world.chain.tip().unwrap().hash);
        assert!(world.hosts[US].wallet().to_sat() <= DEPOSIT + CAPACITY / 2);
        assert!(!world.hosts[US].is_proven_old && world.hosts[US].standing == Standing::Sound);
        world.until("a fresh view", |world| world.hosts[US].view().unwrap().is_fresh);
    };

    let payments = [US, US, PEER].map(|from| {
        let sat = rng.random_range(20_000..150_000);
        (world.lock_in(from, sat, 14), sat as i64)
    });
    (0..4).for_each(|_| block(&mut world));
    assert!(!world.channel(US).is_closed() && world.hosts[US].outcomes.is_empty());
    if kind == CloseKind::Breach {
        let revoked = world.commitment_of(PEER);
        world.pay(PEER, 10_000);
        world.hosts[PEER].crash();
        world.chain.mine_with(vec![revoked]).unwrap();
    } else {
        world.hosts[if kind == CloseKind::LocalForce { US } else { PEER }].force_close();
        world.until("the close", |world| world.spender(world.funding).is_some());
    }
    (0..2).for_each(|_| block(&mut world));
    let mut gain = CAPACITY as i64 / 2;
    if kind != CloseKind::Breach {
        [payments[0].0, payments[2].0].iter().for_each(|payment| world.reveal(payment));
        gain = payments[2].1 - payments[0].1;
    }
    for _ in 0..16 {
        block(&mut world);
        let is_early = world.height() < payments[1].0.expiry && kind != CloseKind::Breach;
        assert!(!is_early || world.outcome(&payments[1].0).is_none());
    }
    world.until("the outcomes", |world| {
        world.chain.mine(1).unwrap();
        std::thread::sleep(std::time::Duration::from_millis(250));
        payments[..2].iter().all(|(it, _)| world.outcome(it).is_some())
    });
    let outcomes = payments[..2].iter().map(|(it, _)| world.outcome(it).cloned()).collect();
    (outcomes, world.audit(kind, gain, 10_000))
}

#[test]
fn whatever_one_source_of_three_answers_the_money_and_the_outcomes_are_those_of_an_honest_run() {
    for_each_seed(3, |seed| {
        let (honest, lied_to) = std::thread::scope(|threads| {
            let honest = threads.spawn(|| run(seed, false));
            let lied_to = run(seed, true);
            (honest.join().unwrap(), lied_to)
        });
        assert_eq!(lied_to.0, honest.0);
        // A claim may come a block sooner or later, and so share a transaction or not.
        assert!(lied_to.1 <= honest.1 + 1_000, "{} sat in fees, not {}", lied_to.1, honest.1);
    });
}
