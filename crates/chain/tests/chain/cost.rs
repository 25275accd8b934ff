//! What a block costs. Run with `--ignored --nocapture` on a quiet machine.

use std::time::Instant;

use bitcoin::{Amount, OutPoint, ScriptBuf, TxOut};
use picket_channel::ChannelKey;
use picket_onchain::{ToChain, Watch};
use picket_simchain::faucet;

use crate::world::{PEER, US, World};

#[test]
#[ignore = "a measurement"]
fn a_block_costs_the_same_with_50_000_channels_as_with_none() {
    let output = TxOut { value: Amount::ONE_BTC, script_pubkey: ScriptBuf::new().to_p2wsh() };
    let txs = |count| Vec::from_iter((0..count).map(|_| faucet::transaction(vec![output.clone()])));
    let [none, many] = [0, 50_000].map(|channels| {
        let mut world = World::new(false);
        world.hosts[PEER].crash();
        let fundings = txs(channels);
        for (tx, key) in fundings.iter().zip(100..) {
            let outpoint = OutPoint::new(tx.compute_txid(), 0);
            let watch = Watch {
                worth: picket_channel::Msat::ZERO,
                funder: picket_channel::Side::Remote,
                key: ChannelKey(key),
                outpoint,
                output: output.clone(),
                is_trusted: false,
                depth: 1,
                scid: None,
                splices: None,
            };
            world.hosts[US].service().send(ToChain::Watch(Box::new(watch)));
        }
        world.chain.broadcast(fundings).unwrap();
        world.mine(10);
        world.hosts[US].ties.keeper.lock().park();
        (0..100).for_each(|_| world.chain.mine_with(txs(3_000)).unwrap());
        let start = Instant::now();
        world.hosts[US].ties.keeper.lock().open_until(picket_log::Time::NEVER);
        world.mine(0);
        println!(
            "{channels} channels: {:?} for a block of 3,000 transactions",
            start.elapsed() / 100
        );
        start.elapsed()
    });
    assert!(many < 2 * none);
}
