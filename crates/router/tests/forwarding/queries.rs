//! Strangers that flood the node with gossip queries.

use std::collections::HashSet;
use std::time::Duration;

use bitcoin::constants::ChainHash;
use lightning::ln::msgs::{GossipTimestampFilter, QueryChannelRange, QueryShortChannelIds};
use picket_channel::{Keys, encode};
use picket_router::{Connection, Now};

use crate::fixture::*;

#[test]
fn a_flood_of_queries_is_answered_in_turn_at_a_fixed_pace_and_holds_up_no_payment() {
    let (mut node, chain_hash) = (Fixture::new(), ChainHash::REGTEST);
    let queries = [
        encode(&QueryChannelRange { chain_hash, first_blocknum: 0, number_of_blocks: u32::MAX }),
        encode(&QueryShortChannelIds { chain_hash, short_channel_ids: (0..8_000).collect() }),
        encode(&GossipTimestampFilter { chain_hash, first_timestamp: 0, timestamp_range: !0 }),
    ];
    let strangers = Vec::from_iter((100..200).map(|seed| Keys::from_seed(&[seed; 32]).node_id()));
    for (stranger, number) in strangers.iter().zip(1_000..) {
        let address = ([127, 0, 0, 1], 9735).into();
        node.turn(PAYER, |it| {
            it.handle_connected(
                *stranger,
                Connection(number),
                address,
                true,
                picket_router::features(picket_format::Level::NEWEST),
            )
        });
    }
    // Sends 1,500 queries, and returns who is answered in that turn.
    let flood = |node: &mut Fixture, ms| {
        let shard = &mut node.shards[PAYER];
        shard.advance(Now {
            online: Duration::from_millis(ms),
            unix_ms: 1_800_000_000_000,
            passed_unix_ms: 1_800_000_000_000,
            ..Now::default()
        });
        for stranger in &strangers {
            queries.iter().cycle().take(15).for_each(|it| shard.handle_message(*stranger, it));
        }
        let output = shard.finish_turn(|_, _, _| panic!("a query was logged"));
        Vec::from_iter(output.messages.into_iter().map(|(connection, _)| connection.0))
    };
    let answered: Vec<_> = (20..100).step_by(10).flat_map(|ms| flood(&mut node, ms)).collect();
    assert_eq!(answered.len(), 4 * 32, "a slice every 20 ms");
    assert_eq!(HashSet::<_>::from_iter(answered).len(), strangers.len());

    node.pay(Payment::new(2));
    node.settle();
    assert_eq!(node.ledger().len(), 1);
    assert!(flood(&mut node, 99).is_empty() && flood(&mut node, 100).len() == 32);
}
