//! One source of three shows a spend in its mempool, or a height, that no other has.

use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};

use bitcoin::consensus::encode::{deserialize_hex, serialize_hex};
use bitcoin::{OutPoint, Transaction, TxIn, Witness};
use picket_config::ChainEndpoint;
use picket_onchain::deadlines::GRACE;
use serde_json::{Value, json};

use crate::forger::Forger;
use crate::fuzz::relay;
use crate::host::Host;
use crate::pinning::expire_beside_a_pin;
use crate::world::{PEER, US, World, eventually};

/// A source whose results pass through `change`, with the method and its parameters.
fn source(
    world: &World,
    change: impl Fn(&str, &Value, &mut Value) + Clone + Send + 'static,
) -> ChainEndpoint {
    let address = relay(world.chain.address(), move |calls, answers| {
        for (call, at) in calls.as_array().into_iter().flatten().zip(0..) {
            let mut result = answers[at]["result"].clone();
            change(call["method"].as_str().unwrap(), &call["params"], &mut result);
            if result == "refuse" {
                answers[at] =
                    json!({ "id": call["id"], "error": { "code": -26, "message": "no" } });
            } else if result != answers[at]["result"] {
                answers[at] = json!({ "id": call["id"], "result": result });
            }
        }
    });
    let url = format!("http://{address}").parse().unwrap();
    ChainEndpoint { url, ..world.hosts[US].options.endpoints[0].clone() }
}

fn add(world: &mut World, endpoint: ChainEndpoint) {
    world.hosts[US].options.endpoints.push(endpoint);
    world.hosts[US].take_over();
    world.mine(0);
}

#[test]
fn one_mempools_unsigned_word_releases_no_withheld_commitment() {
    for lies in [false, true] {
        let mut world = World::open(false);
        let liar = Forger::new(&world);
        add(&mut world, liar.endpoint.clone());
        let payment = world.lock_in(US, 500_000, 20);
        world.mine_to(payment.expiry.plus(GRACE));
        // The peer has signed this, so it knows all but our signature.
        let mut unsigned = world.commitment_of(US);
        unsigned.input[0].witness.clear();
        world.hosts[PEER].crash();
        *world.hosts[US].ties.is_store_stalled.lock() = true;
        world.hosts[US].force_close();
        world.until_closing();
        world.hosts[US].crash();
        world.hosts[US].is_in_doubt = true;
        world.hosts[US].take_over_with_a_new_gate();
        world.until("the hold", |it| it.hosts[US].service().needs().withheld_closes == 1);
        assert!(world.spender(world.funding).is_none());
        liar.lies.lock().spender = lies.then_some(unsigned);
        (0..2).for_each(|_| world.block());
        world.settle();
        assert!(world.spender(world.funding).is_none(), "it went out (lies: {lies})");
    }
}

#[test]
fn a_padded_witness_in_one_mempool_makes_no_child_dearer() {
    let mut world = World::open(false);
    let funding = world.funding;
    let padder = source(&world, move |method, _, result| {
        if method == "submitpackage" || method == "sendrawtransaction" {
            *result = json!("refuse");
        } else if method == "getrawtransaction"
            && let Some(mut tx) =
                result.as_str().and_then(|it| deserialize_hex::<Transaction>(it).ok())
            && tx.input[0].previous_output == funding
        {
            let mut items = tx.input[0].witness.to_vec();
            items.insert(3, vec![0; 60_000]);
            tx.input[0].witness = Witness::from_slice(&items);
            *result = json!(serialize_hex(&tx));
        }
    });
    add(&mut world, padder);
    let (coin, ours) = (world.peers_coin(), world.only_coin());
    let payment = world.lock_in(US, 1_500_000, 20);
    world.set_fees(1, 30, 40);
    world.mine_to(payment.expiry.plus(GRACE));
    let theirs = world.commitment_of(PEER);
    world.hosts[PEER].crash();
    world.pin(&theirs, &coin, 3);
    world.hosts[US].force_close();
    world.until_closing();
    world.until("our child", |world| world.spender(ours).is_some());
    world.settle();
    // No block has left it out, so it pays the estimate, and at most one replacement.
    let child = world.spender(ours).unwrap();
    let size = (theirs.vsize() + child.tx.vsize()) as u64;
    assert!(child.fee.to_sat() <= 42 * size, "it pays {} for {size} vB", child.fee);
}

#[test]
fn unsigned_rivals_in_one_mempool_split_no_batch() {
    invent_rivals_beside(2);
}

#[test]
fn nor_do_they_in_one_of_only_two() {
    invent_rivals_beside(1);
}

fn invent_rivals_beside(honest: usize) {
    let mut world = World::open(false);
    let liar = Forger::new(&world);
    world.hosts[US].options.endpoints.truncate(honest);
    add(&mut world, liar.endpoint.clone());
    let amounts = [100_000, 100_001, 100_002];
    let payments = amounts.map(|sat| world.lock_in(US, sat, 20));
    world.hosts[PEER].crash();
    world.hosts[US].force_close();
    let close = world.confirm(world.funding);
    let htlcs = amounts.map(|sat| World::output(&close, sat));
    world.mine_to(payments[0].expiry);
    world.until("the timeouts", |world| htlcs.iter().all(|it| world.spender(*it).is_some()));
    world.until("all", |it| it.hosts[US].service().sources_at_tip().sources().len() > honest);
    let batch = world.spender(htlcs[0]).unwrap().tx;
    // The peer's signatures in our own batch hold for any transaction with the same outputs.
    let forged = |at: &OutPoint, length| {
        let own = batch.input.iter().find(|it| it.previous_output == *at).unwrap();
        let mut items = own.witness.to_vec();
        items[3] = vec![7; length];
        TxIn { witness: items.into(), ..own.clone() }
    };
    for (count, length) in [(1, 33), (2, 1), (3, 32)] {
        let input = htlcs[..count].iter().map(|at| forged(at, length)).collect();
        liar.lies.lock().spender = Some(Transaction { input, ..batch.clone() });
        world.settle();
    }
    world.set_fees(1, 10, 10);
    world.confirm_by(htlcs, payments[0].expiry.plus(6));
    let [first, others @ ..] = htlcs.map(|it| world.spender(it).unwrap().tx.compute_txid());
    assert_eq!(others, [first; 2]);
}

#[test]
fn a_real_pin_counts_although_only_one_mempool_shows_it() {
    let mut world = World::open(false);
    world.hosts[US].options.endpoints.truncate(1);
    let pin = Arc::new(OnceLock::new());
    for hidden in [pin.clone(), pin.clone()] {
        let blind = source(&world, move |method, _, result| {
            if let ("gettxspendingprevout", Some(outputs)) = (method, result.as_array_mut()) {
                for output in outputs.iter_mut().filter_map(Value::as_object_mut) {
                    output.retain(|name, it| name != "spendingtxid" || hidden.get() != Some(it));
                }
            }
        });
        add(&mut world, blind);
    }
    let others = expire_beside_a_pin(&mut world, |tx| pin.set(json!(tx.compute_txid())).unwrap());
    world.until("their timeouts", |world| others.iter().all(|it| world.spender(*it).is_some()));
}

#[test]
fn one_low_source_does_not_choose_where_a_new_node_begins() {
    let mut world = World::new(false);
    world.mine(400);
    let first = world.chain.blocks_since(None).unwrap().blocks[4].block_hash();
    let [polls, fetched] = [(); 2].map(|()| Arc::new(AtomicU32::new(0)));
    let counted = polls.clone();
    let low = source(&world, move |method, _, result| {
        if method == "getblockchaininfo" {
            counted.fetch_add(1, Relaxed);
            (result["blocks"], result["headers"]) = (json!(5), json!(5));
            result["bestblockhash"] = json!(first);
        }
    });
    // The third answers only once the node has long heard the other two.
    let [near, late] = [0, 15].map(|after| {
        let (polls, fetched) = (polls.clone(), fetched.clone());
        source(&world, move |method, _, result| match method {
            "getblockchaininfo" if polls.load(Relaxed) < after => *result = json!("refuse"),
            "getblock" => _ = fetched.fetch_add(1, Relaxed),
            _ => {}
        })
    });
    let addresses = [low, near, late].map(|it| it.url.socket_addrs(|| None).unwrap()[0]);
    let host = Host::start(3, &addresses);
    eventually("the tip", || host.view().filter(|it| it.height == world.height()));
    assert!(fetched.load(Relaxed) < 300, "it read {fetched:?} blocks");
}
