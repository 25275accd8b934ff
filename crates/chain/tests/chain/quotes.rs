//! Sources that disagree about the fee market.

use bitcoin::{FeeRate, OutPoint};
use picket_onchain::deadlines::{CONFIRM, GRACE};
use picket_simchain::{Failure, Method, Quote, Service};

use crate::world::{CAPACITY, PEER, US, World};

const ABSURD: u32 = 10_000;

impl World {
    /// Has `source` report this minimum and estimate, in sat/vB.
    fn quote(&mut self, source: usize, floor: u32, estimate: u32) {
        let [floor, estimate] = [floor, estimate].map(FeeRate::from_sat_per_vb_u32);
        let quote = Quote { floor, estimate: Some(estimate), by_blocks: None };
        self.chain.set_quote(source, quote).unwrap();
        self.mine(1);
        self.settle();
    }

    /// Our balance on the peer's commitment, which has just confirmed.
    fn balance_to_sweep(&mut self) -> OutPoint {
        let theirs = self.commitment_of(PEER);
        self.hosts[PEER].crash();
        let is_ours = |sat: &u64| (CAPACITY / 3..CAPACITY / 2).contains(sat);
        let sat = theirs.output.iter().map(|it| it.value.to_sat()).find(is_ours).unwrap();
        self.chain.mine_with(vec![theirs.clone()]).unwrap();
        self.until("the close", |world| world.channel(US).is_closed());
        World::output(&theirs, sat)
    }

    /// Closes for an HTLC, once `market` is set. Returns the blocks and the satoshis that it takes.
    fn time_out(mut self, market: impl FnOnce(&mut World)) -> (u32, u64) {
        let payment = self.lock_in(US, 1_500_000, 20);
        let htlc = World::output(&self.commitment_of(US), 1_500_000);
        self.hosts[PEER].crash();
        market(&mut self);
        self.mine_to(payment.expiry.plus(GRACE));
        self.settle();
        let (start, before) = (self.height(), self.hosts[US].wallet());
        self.hosts[US].force_close();
        self.confirm_by([htlc], start.plus(2 * CONFIRM));
        // The wallet counts only what both sources have.
        self.chain.set_service(1, Service::Normal).unwrap();
        self.until_agreed();
        (self.height().0 - start.0, (before - self.hosts[US].wallet()).to_sat())
    }
}

#[test]
fn one_sources_absurd_figure_sets_no_fee_that_can_wait() {
    for (source, floor) in [(0, ABSURD), (0, 1), (1, ABSURD)] {
        let mut world = World::open(false);
        world.set_fees(1, 1, 2);
        world.quote(source, floor, ABSURD);
        let shown = world.hosts[US].view().unwrap().feerates;
        assert_eq!([shown.floor, shown.normal].map(FeeRate::to_sat_per_vb_floor), [1, 2]);
        let (balance, coin) = (world.balance_to_sweep(), world.only_coin());
        world.withdraw(100_000, None).unwrap();
        assert_eq!([balance, coin].map(|spent| world.rate_paid_for(spent)), [2, 2]);
    }
}

#[test]
fn nor_does_it_while_the_sound_source_restarts() {
    let mut world = World::open(false);
    world.set_fees(1, 1_000, 2);
    world.quote(0, 1, ABSURD);
    let balance = world.balance_to_sweep();
    world.chain.set_service(1, Service::WarmingUp).unwrap();
    (0..2).for_each(|_| world.block());
    world.hosts[US].take_over();
    world.block();
    assert_eq!(world.rate_paid_for(balance), 2);
    // One that stays away leaves the other to be believed, within reason.
    (0..6).for_each(|_| world.block());
    assert!((200..205).contains(&world.rate_paid_for(balance)));
}

#[test]
fn nor_does_it_cost_a_claim_that_the_next_block_takes() {
    let (blocks, sat) = World::open(false).time_out(|world| {
        world.set_fees(1, 2, 2);
        world.quote(0, ABSURD, ABSURD);
    });
    assert!(blocks == 2 && sat < 2_000, "{blocks} blocks and {sat} sat");
}

#[test]
fn nor_while_the_sound_source_gives_no_estimate() {
    let unable = Service::Failing(Method::EstimateSmartFee, Failure::Unknown);
    for service in [unable, Service::WarmingUp] {
        let (blocks, sat) = World::open(false).time_out(|world| {
            world.set_fees(1, 2, 2);
            world.quote(0, 1, ABSURD);
            world.chain.set_service(1, service).unwrap();
            (0..8).for_each(|_| world.block());
        });
        assert!(blocks == 2 && sat < 200_000, "{blocks} blocks and {sat} sat with {service:?}");
    }
}

/// The blocks and the fees that a claim takes, on the word of the only source.
fn claim_on_a_lone_estimate(sat_vb: u32) -> (u32, u64) {
    World::open(false).time_out(|world| {
        world.hosts[US].options.endpoints.truncate(1);
        world.hosts[US].take_over();
        world.set_fees(1, 2, 2);
        world.quote(0, 1, sat_vb);
    })
}

#[test]
fn nor_on_a_node_that_has_no_other_source() {
    let (blocks, sat) = claim_on_a_lone_estimate(ABSURD);
    assert!(blocks == 2 && sat < 200_000, "{blocks} blocks and {sat} sat");
}

#[test]
fn that_claim_costs_only_what_blocks_need() {
    let (_, sat) = claim_on_a_lone_estimate(ABSURD);
    assert!(sat < 2_000, "{sat} sat");
}

#[test]
fn so_does_one_on_a_wrong_estimate_that_could_be_true() {
    let (_, sat) = claim_on_a_lone_estimate(150);
    assert!(sat < 2_000, "{sat} sat");
}

#[test]
fn a_true_lone_estimate_that_no_block_has_shown_costs_one_block() {
    let (blocks, _) = World::open(false).time_out(|world| {
        world.hosts[US].options.endpoints.truncate(1);
        world.hosts[US].take_over();
        world.set_fees(1, 150, 150);
    });
    assert!(blocks <= 3, "{blocks} blocks");
}

/// It looks just like `a_spike_that_one_source_has_seen_is_met_near_a_deadline`.
#[test]
#[should_panic(expected = "known bug lone-estimate-burns-a-claim")]
fn known_bug_a_claim_near_its_deadline_pays_a_likely_estimate_that_the_other_source_denies() {
    let (_, sat) = World::open(false).time_out(|world| {
        world.set_fees(1, 2, 2);
        world.quote(0, 1, 150);
    });
    assert!(sat < 2_000, "known bug lone-estimate-burns-a-claim");
}

#[test]
fn a_source_that_asks_many_times_what_the_other_does_is_named() {
    let mut world = World::new(false);
    world.set_fees(1, 2, 2);
    world.quote(0, 1, 350);
    world
        .until("the alert", |world| world.hosts[US].service().needs().unfounded_estimate.is_some());
}

#[test]
fn a_lone_estimate_raises_the_reserve_only_as_far_as_blocks_bear_it_out() {
    let mut world = World::open(false);
    world.hosts[US].options.endpoints.truncate(1);
    let reserve_sat = |world: &mut World| {
        world.hosts[US].take_over();
        world.mine(1);
        world.settle();
        let service = world.hosts[US].service();
        (service.reserve().unwrap().to_sat(), service.needs().unfounded_estimate.is_some())
    };
    assert_eq!(reserve_sat(&mut world), (156_100, false));
    world.quote(0, 1, ABSURD);
    assert_eq!(reserve_sat(&mut world), (312_200, true));
    assert_eq!(world.hosts[US].view().unwrap().feerates.urgent.to_sat_per_vb_floor(), 200);

    world.quote(0, 1, 700);
    world.send_a_dear_payment(700);
    world.block();
    let rate = FeeRate::from_sat_per_vb(700);
    world.until("the spike", |world| world.hosts[US].view().map(|it| it.feerates.urgent) >= rate);
    let (sat, is_alerted) = reserve_sat(&mut world);
    assert!(sat >= 7 * 156_100 && !is_alerted, "{sat}");
}

#[test]
fn a_spike_is_met_near_a_deadline_while_the_other_source_is_down() {
    let (blocks, _) = World::open(false).time_out(|world| {
        world.chain.set_service(1, Service::WarmingUp).unwrap();
        world.set_fees(500, 700, 700);
        (0..8).for_each(|_| world.block());
    });
    assert!(blocks <= 6, "{blocks} blocks");
}

#[test]
fn a_spike_that_one_source_has_seen_is_met_near_a_deadline() {
    for (source, sat_vb, most_blocks) in [(0, 150, 2), (1, 150, 2), (1, 700, 8)] {
        let (blocks, sat) = World::open(false).time_out(|world| {
            world.set_fees(1, sat_vb.into(), 1);
            world.quote(source, 1, sat_vb);
        });
        assert!(blocks <= most_blocks, "{blocks} blocks at {sat_vb} sat/vB");
        assert!(sat < 1_000 * u64::from(sat_vb), "{sat} sat at {sat_vb} sat/vB");
    }
}

#[test]
fn a_claim_near_its_deadline_pays_the_higher_of_core_32s_estimates() {
    let (blocks, _) = World::open(false).time_out(|world| {
        world.set_fees(1, 40, 2);
        let [floor, lower, by_blocks] = [1, 2, 40].map(FeeRate::from_sat_per_vb_u32);
        let quote = Quote { floor, estimate: Some(lower), by_blocks: Some(by_blocks) };
        (0..2).for_each(|source| world.chain.set_quote(source, quote).unwrap());
    });
    assert_eq!(blocks, 2);
}
