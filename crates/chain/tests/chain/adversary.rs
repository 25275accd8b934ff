//! A seeded peer that mixes every trick with fee spikes, a mempool that evicts, reorganisations and
//! takeovers, and a seeded operator whose orders are stuck when a spike comes. `PICKET_SEEDS` sets how
//! many are run.

use bitcoin::{Amount, FeeRate, ScriptBuf, Transaction, TxOut, Txid, Weight};
use picket_chain::{Payees, Resize};
use picket_channel::{ChannelKey, Height, Limits, Outcome};
use picket_onchain::deadlines::{GRACE, must_close};
use picket_onchain::exposure::{Burden, Cover, Exposure, Shape, Sums};
use picket_onchain::{Outlay, ToChain};
use picket_simchain::{Fees, Room, Service};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::host::KEY;
use crate::random::for_each_seed;
use crate::splicer::carry_out;
use crate::tricks::child;
use crate::world::{CAPACITY, DEPOSIT, PEER, Payment, US, World};

/// The least `fees.expiry_delta`: an incoming HTLC may expire this soon after its outgoing one.
const DELTA: u32 = 40;
const PEAK_SAT_VB: u64 = 40;
const WITHDRAWAL_SAT: u64 = 200_000;

pub struct Game {
    pub world: World,
    rng: ChaCha8Rng,
    rate_sat_vb: u64,
    /// The large HTLCs that we offered, and those whose preimages we have, with their amounts.
    offered: Vec<(Payment, u64)>,
    earned: Vec<(Payment, u64)>,
    small_sat: u64,
    /// What the peer may put in our mempool, and its coins.
    commitment: Transaction,
    is_revoked: bool,
    coins: Vec<Transaction>,
    /// What the operator has been told is paid.
    withdrawals: Vec<Txid>,
    gift_sat: u64,
}

impl Game {
    pub fn new(seed: u64, can_borrow: bool, limits: Limits) -> Game {
        let mut world = World::new(false);
        world.hosts.iter_mut().for_each(|host| host.limits = limits.clone());
        let (mut world, mut rng) = (world.with_channel(), ChaCha8Rng::seed_from_u64(seed));
        (0..rng.random_range(0..30)).for_each(|_| world.deposit(US, 294));
        let coins = (0..8).map(|_| world.peers_coin()).collect();
        let revoked = world.commitment_of(PEER);
        let (mut small_sat, mut small) = (0, Vec::new());
        // Under the defaults the peer tries for every slot, with the most that it could take.
        let is_default = limits == Limits::default();
        let (count, most) =
            if is_default { (140, 15_000) } else { (rng.random_range(0..40), 3_000) };
        let (view, shape) = (
            world.hosts[US].view().unwrap(),
            Shape::of(world.channel(US).terms(), world.channel(US).funding().capacity, &limits),
        );
        let mut exposures = [US, PEER].map(|_| Exposure::new(shape, &limits, &view));
        let loans = vec![Amount::from_sat(30_000); if can_borrow { 0 } else { 400 }];
        let mut other = Burden::of(&loans, Amount::ZERO, &view.feerates);
        // Other channels may have all the pool's loans, but the wallet is this one's alone.
        (other.value, other.fees) = Default::default();
        let shares = Sums::share(Amount::from_int_btc(16), view.feerates.normal);
        for _ in 0..count {
            let (from, sat) = (rng.random_range(US..=PEER), rng.random_range(600..most));
            // The large ones need slots too.
            if exposures[from].check(Amount::from_sat(sat).into(), other, shares, 100).is_err()
                || can_borrow && exposures[from].htlcs().len() == 24
            {
                continue;
            }
            exposures[from].add(Amount::from_sat(sat).into());
            let payment = world.lock_in(from, sat, rng.random_range(18..24));
            small_sat += sat;
            small.extend((from == PEER).then_some(payment));
        }
        let expected = if can_borrow { 250_000..=2 * 1_110_000 } else { 100_000..=2 * 74_000 };
        assert!(!is_default || expected.contains(&small_sat), "{small_sat}");
        let mut large = |from, count| {
            Vec::from_iter((0..count).map(|n| {
                let sat = rng.random_range(150..300) * 1_000 + 10 * n + from as u64;
                (world.lock_in(from, sat, rng.random_range(22..24)), sat)
            }))
        };
        let (mut offered, earned) = (large(US, 1 + seed % 5), large(PEER, seed % 3));
        if rng.random_bool(0.3) {
            // The peer takes this one, and never signs our commitment.
            offered.push((world.offer(US, 300_099, 22), 300_099));
            [PEER, US].into_iter().for_each(|host| world.deliver_to(host));
        }
        let is_revoked = rng.random_bool(0.3);
        let commitment = if is_revoked { revoked } else { world.commitment_of(PEER) };
        world.hosts[PEER].crash();
        let known = small.iter().chain(earned.iter().map(|(payment, _)| payment));
        known.for_each(|payment| world.reveal(payment));
        Game {
            world,
            rng,
            rate_sat_vb: 1,
            offered,
            earned,
            small_sat,
            commitment,
            is_revoked,
            coins,
            withdrawals: Vec::new(),
            gift_sat: 0,
        }
    }

    /// The peer's move before our commitment goes out.
    fn open(&mut self) {
        let (world, rng) = (&mut self.world, &mut self.rng);
        match rng.random_range(0..4) {
            0 => world.pin(&self.commitment, &self.coins.pop().unwrap(), rng.random_range(0..25)),
            1 => {
                world.chain.mine_with(vec![self.commitment.clone()]).unwrap();
                world.until("the close", |world| world.channel(US).is_closed());
                world.chain.reorg(1, Vec::new()).unwrap();
            }
            _ => {}
        }
    }

    /// Spends an expired HTLC on our commitment with its preimage: as a pin, or for a moment only.
    fn contest(&mut self) {
        let (world, rng) = (&self.world, &mut self.rng);
        let (payment, sat) = self.offered[rng.random_range(0..self.offered.len())];
        let ours = world.commitment_of(US);
        let is_there = world.chain.transaction(ours.compute_txid()).unwrap().is_some()
            && ours.output.iter().any(|output| output.value.to_sat() == sat);
        if let Some(coin) = self.coins.pop_if(|_| is_there) {
            let txs = if rng.random_bool(0.5) {
                vec![world.preimage_claim(&payment, &coin, 200_000, 2_000)]
            } else {
                vec![world.preimage_claim(&payment, &coin, 2_000_000, 0), child(&coin, 4_000_000)]
            };
            world.chain.broadcast(txs).unwrap();
        }
    }

    /// A stranger fills the wallet with small coins, and a source is left with the peer's commitment.
    fn clutter(&mut self) {
        let (world, rng) = (&mut self.world, &mut self.rng);
        let script_pubkey = world.hosts[US].service().new_address().unwrap().script_pubkey();
        let coin = |_| {
            let value = Amount::from_sat(rng.random_range(294..4_000));
            bitcoin::TxOut { value, script_pubkey: script_pubkey.clone() }
        };
        let gift = world.chain.fund((0..200).map(coin).collect()).unwrap();
        self.gift_sat = gift.output.iter().map(|output| output.value.to_sat()).sum();
        world.mine(1);
        if rng.random_bool(0.5) {
            world.chain.broadcast(vec![self.commitment.clone()]).unwrap();
            world.chain.set_service(1, Service::CutOff).unwrap();
            let room = world.chain.set_room(Room { mempool: Weight::ZERO, ..Room::default() });
            world.chain.set_room(room.unwrap()).unwrap();
        }
    }

    /// The operator withdraws, and the estimate creeps.
    fn meddle(&mut self) {
        let (world, rng) = (&mut self.world, &mut self.rng);
        if self.withdrawals.len() < 4 && rng.random_bool(0.4) {
            self.withdrawals.extend(world.withdraw(WITHDRAWAL_SAT, None));
        }
        let block_floor = FeeRate::from_sat_per_kwu(self.rate_sat_vb * 250);
        let estimate =
            Some(FeeRate::from_sat_per_kwu(self.rate_sat_vb * 250 + rng.random_range(1..9)));
        world.chain.set_fees(Fees { block_floor, estimate, ..Fees::default() }).unwrap();
        // A successor reads the estimate at once.
        world.hosts[US].take_over();
        world.settle();
    }

    pub fn turn(&mut self) {
        let (world, rng) = (&mut self.world, &mut self.rng);
        if rng.random_bool(0.3) {
            self.rate_sat_vb = rng.random_range(3..=PEAK_SAT_VB);
        }
        let rate = self.rate_sat_vb;
        world.set_fees(
            rng.random_range(1..=rate.div_ceil(4)),
            rate,
            rng.random_range(rate.div_ceil(4)..=rate),
        );
        world.settle();
        if rng.random_bool(0.1) {
            let room =
                world.chain.set_room(Room { mempool: Weight::from_wu(1_000), ..Room::default() });
            world.chain.set_room(room.unwrap()).unwrap();
        }
        if rng.random_bool(0.2) {
            world.hosts[US].take_over();
        }
        if rng.random_bool(0.3) {
            self.contest();
        }
        self.world.block();
        if self.rng.random_bool(0.08) {
            self.world.chain.reorg(1, Vec::new()).unwrap();
            self.world.mine(0);
        }
    }

    /// Checks that nothing large has passed its last moment. Returns whether all of it is decided.
    fn check(&self) -> bool {
        let (world, height) = (&self.world, self.world.height());
        let closing = world.spender(world.funding).filter(|found| found.height.is_some());
        let is_claimed = |sat| {
            closing.as_ref().is_some_and(|closing| {
                self.is_revoked && closing.tx == self.commitment
                    || world.is_mined(World::output(&closing.tx, sat))
            })
        };
        let offered = self.offered.iter().filter(|(payment, _)| world.outcome(payment).is_none());
        let earned = self.earned.iter().filter(|(_, sat)| !is_claimed(*sat));
        let last: Option<Height> = (offered.map(|(payment, _)| payment.expiry.plus(DELTA)))
            .chain(earned.map(|(payment, _)| payment.expiry))
            .min();
        assert!(last.is_none_or(|last| height < last), "an HTLC is lost at {height}");
        last.is_none()
    }
}

fn play(seed: u64, limits: Limits, has_wallet_tricks: bool) {
    play_out(seed, Game::new(seed, false, limits), has_wallet_tricks);
}

fn play_out(seed: u64, game: Game, has_wallet_tricks: bool) {
    play_with(seed, game, has_wallet_tricks, |_| ());
}

/// The `fault` strikes as we close.
pub fn play_with(seed: u64, mut game: Game, has_wallet_tricks: bool, fault: fn(&mut Game)) {
    if has_wallet_tricks {
        game.clutter();
    }
    while !must_close(game.world.channel(US), game.world.height()) {
        game.world.mine(1);
    }
    game.open();
    game.world.hosts[US].force_close();
    fault(&mut game);
    while !game.check() {
        game.turn();
        if has_wallet_tricks {
            game.meddle();
        }
    }

    let Game { mut world, offered, earned, small_sat, withdrawals, gift_sat, .. } = game;
    world.set_fees(1, 1, 1);
    for _ in 0..5 {
        (0..2).for_each(|_| world.block());
        world.mine(150);
    }
    let is_paid = |payment| matches!(world.outcome(payment), Some(Outcome::Fulfilled(_)));
    let paid: u64 =
        offered.iter().filter(|(payment, _)| is_paid(payment)).map(|(_, sat)| sat).sum();
    let due = DEPOSIT - CAPACITY / 2 - paid + earned.iter().map(|(_, sat)| sat).sum::<u64>();
    world.check_fee_limits();
    let due = due + gift_sat - world.check_withdrawals(&withdrawals, WITHDRAWAL_SAT);
    let lost = due.saturating_sub(world.hosts[US].wallet().to_sat());
    // Twice the peak rate for the commitment, its child and each large HTLC, and all the small ones.
    let commitment = world.spender(world.funding).unwrap().tx;
    let vsize = commitment.vsize() + 400 + 300 * (offered.len() + earned.len());
    let bound = 2 * PEAK_SAT_VB * vsize as u64 + small_sat;
    let kind = world.hosts[US].closes()[&KEY].progress.kind;
    println!("seed {seed}: {kind:?}, lost {lost} sat of at most {bound}");
    assert!(lost <= bound);
}

#[test]
fn no_mix_of_tricks_costs_more_than_fees() {
    for_each_seed(12, |seed| play(seed, Limits::uniform(), false));
}

#[test]
fn under_the_default_limits_small_htlcs_add_no_more_than_their_budget() {
    for_each_seed(6, |seed| play(seed, Limits::default(), false));
}

#[test]
fn nor_do_those_for_which_the_channel_has_borrowed_room() {
    for_each_seed(6, |seed| play_out(seed, Game::new(seed, true, Limits::default()), false));
}

#[test]
fn nor_do_small_coins_withdrawals_and_a_second_mempool() {
    for_each_seed(6, |seed| play(seed, Limits::uniform(), true));
}

/// What the operator asks of the wallet.
#[derive(Clone, Copy, Debug)]
enum Order {
    SendAll,
    /// As much as the wallet allows, out of every coin.
    SendAmount,
    SpliceIn,
    /// A zero-conf channel of the most that the largest coin can fund.
    OpenMost,
}

impl Order {
    /// Returns the channel that it has opened. It may be refused.
    fn give(self, world: &mut World) -> Option<ChannelKey> {
        let (us, vault) = (world.hosts[US].service().clone(), ScriptBuf::new().to_p2wsh());
        let mut coins = us.purse().unwrap().coins;
        coins.sort_by_key(|coin| coin.output.value);
        let spending = |coins| Outlay { coins, ..Outlay::default() };
        let falling = |most: Amount| (1..200).rev().map(move |steps| most * steps / 200);
        match self {
            Order::SendAll => _ = us.pay_out(Payees::Most(vault), Outlay::default()),
            Order::SendAmount => {
                _ = falling(world.hosts[US].wallet()).any(|value| {
                    let payees = Payees::Each(vec![TxOut { value, script_pubkey: vault.clone() }]);
                    us.pay_out(payees, spending(coins.iter().map(|it| it.outpoint).collect()))
                        .is_ok()
                });
            }
            Order::SpliceIn => {
                let mut amounts = falling(coins.last()?.output.value);
                let order =
                    amounts.find_map(|it| us.plan_splice(KEY, Resize::In(it), None).ok())?;
                world.select(KEY);
                carry_out(world, US, order);
            }
            Order::OpenMost => {
                let outlay =
                    Outlay { is_zero_conf: true, ..spending([coins.last()?.outpoint].into()) };
                let (capacity, outlay) = us.largest_channel(outlay).ok()?;
                let key = ChannelKey(200);
                world.select(key);
                (world.zero_conf, world.push) = (true, Amount::ZERO);
                world.fund_with(capacity, |world, output| {
                    us.send(ToChain::Fund { key: KEY, output, outlay, batch: None });
                    world.until("the wallet", |world| world.hosts[US].funded.is_some());
                    world.hosts[US].funded.take().unwrap().unwrap()
                });
                world.exchange();
                return Some(key);
            }
        }
        None
    }
}

/// Offers an HTLC on each of `channels`, for as long as the wallet is said to cover them.
fn admit(world: &mut World, channels: &[ChannelKey], sat: u64) -> Vec<Payment> {
    world.settle();
    let view = world.hosts[US].view().unwrap();
    let cover = Cover { undefended: Amount::ZERO, ..Cover::new(&Limits::default(), &view) };
    let each = Burden::of(&[Amount::from_sat(sat)], Amount::ZERO, &view.feerates);
    let totals = std::iter::successors(Some(each), |total| Some(*total + each));
    let covered = totals.take_while(|total| cover.bears(*total)).zip(channels);
    let offer = |(_, key): (_, &ChannelKey)| {
        world.select(*key);
        world.lock_in(US, sat, 20)
    };
    covered.map(offer).collect()
}

#[test]
fn no_order_that_the_wallet_takes_leaves_an_htlc_without_a_coin() {
    const ORDERS: [Order; 4] =
        [Order::SendAll, Order::SendAmount, Order::SpliceIn, Order::OpenMost];
    const WALLETS: [usize; 3] = [0, 12, 120];
    for_each_seed(12, |seed| {
        let (mut world, mut rng) = (World::open(false), ChaCha8Rng::seed_from_u64(seed));
        let (order, coins) = (ORDERS[seed as usize % 4], WALLETS[seed as usize % 3]);
        let mut channels = world.open_others(4, Amount::from_sat(CAPACITY));
        if coins > 0 {
            world.scatter(coins, rng.random_range(150_000..250_000));
        }
        let (sat, is_before) = (rng.random_range(200_000..600_000), rng.random_bool(0.5));
        let mut payments = if is_before { admit(&mut world, &channels, sat) } else { Vec::new() };
        world.set_fees(1, 100, 1);
        match order.give(&mut world) {
            Some(opened) => channels = vec![opened],
            None if is_before => channels.clear(),
            None => {}
        }
        payments.extend(admit(&mut world, &channels, sat));
        assert!(!payments.is_empty(), "{order:?} has left no cover");

        world.hosts[PEER].crash();
        world.set_fees(1, 100, 100);
        world.chain.mine(20 + GRACE).unwrap();
        world.mine(0);
        let close = |payment: &Payment| {
            world.select(payment.key);
            world.hosts[US].force_close();
            World::output(&world.commitment_of(US), sat)
        };
        let htlcs = Vec::from_iter(payments.iter().map(close));
        println!("seed {seed}: {order:?} of {coins} coins, {} HTLCs of {sat} sat", htlcs.len());
        world.confirm_by(htlcs, payments[0].expiry.plus(DELTA / 2));
    });
}
