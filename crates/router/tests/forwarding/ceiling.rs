//! The ceiling on the node's funds, which only new channels ask.

use bitcoin::Amount;
use lightning::ln::msgs::OpenChannel;
use picket_channel::*;
use picket_router::{Funds, OpenRequest};

use crate::fixture::*;

fn recount(node: &Fixture) -> Funds {
    let funds = node.shards.iter().fold(Funds::default(), |all, shard| all + shard.funds());
    node.shards[0].settings().ceiling.recount(|| funds);
    funds
}

fn leave_room(node: &Fixture, sat: i64) {
    let most = recount(node).owned.floor().to_sat().checked_add_signed(sat).unwrap();
    node.shards[0].settings().ceiling.set(Some(Amount::from_sat(most)), false);
    recount(node);
}

fn accepts(node: &mut Fixture, peer: usize, push_sat: u64) -> bool {
    let open = OpenChannel {
        push_msat: push_sat * 1000,
        ..read(&node.open_channel(push_sat + 7)[2..]).unwrap()
    };
    node.accepts_opening(node.channel(peer).peer(), &encode(&open))
}

#[test]
fn past_the_ceiling_no_channel_is_accepted_or_opened() {
    let mut node = Fixture::new();
    assert_eq!(recount(&node).owned, node.channel(PAYER).worth() + node.channel(RECEIVER).worth());
    leave_room(&node, -1);
    assert!(!accepts(&mut node, PAYER, 0));
    let peer = node.channel(PAYER).peer();
    let proposal =
        Proposal { capacity: CAPACITY, push: Msat::ZERO, public: false, zero_conf: false };
    let shard = &mut node.shards[PAYER];
    let key = shard.open(OpenRequest {
        peer,
        address: None,
        proposal,
        choices: Default::default(),
        batch: None,
    });
    assert!(shard.open_outcome(key).unwrap().unwrap_err().contains("`funds.ceiling_sat`"));
    leave_room(&node, 0);
    assert!(accepts(&mut node, PAYER, 0));
}

#[test]
fn gifts_under_way_share_the_room_across_shards_and_keep_out_no_other_channel() {
    let mut node = Fixture::new();
    leave_room(&node, 10_000);
    assert!(accepts(&mut node, PAYER, 6_000));
    assert!(!accepts(&mut node, RECEIVER, 4_001));
    assert_eq!(recount(&node).expected, Msat(6_000_000));
    assert!(accepts(&mut node, RECEIVER, 4_000));
    leave_room(&node, 1);
    assert!(accepts(&mut node, RECEIVER, 0));
}

#[test]
fn pushes_show_the_nodes_funds_only_to_a_hundredth_of_the_ceiling() {
    for owned_sat in [980_001, 984_321, 990_000] {
        let mut node = Fixture::new();
        let ceiling = &node.shards[0].settings().ceiling;
        ceiling.set(Some(Amount::from_sat(1_000_000)), false);
        ceiling.recount(|| Funds { owned: Msat(owned_sat * 1000), ..Funds::default() });
        assert_eq!([10_001, 10_000].map(|sat| accepts(&mut node, PAYER, sat)), [false, true]);
    }
}

#[test]
#[should_panic(expected = "known bug listed-27")]
fn a_push_shows_nothing_of_the_room() {
    let [tight, ample] = [10_000, 50_000].map(|room_sat| {
        let mut node = Fixture::new();
        leave_room(&node, room_sat);
        accepts(&mut node, PAYER, 30_000)
    });
    assert_eq!(tight, ample, "known bug listed-27");
}
