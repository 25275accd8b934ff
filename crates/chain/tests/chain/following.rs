//! Sources, fundings, and the gate.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use bitcoin::{Amount, Network, OutPoint, ScriptBuf, TxOut};
use parking_lot::Mutex;
use picket_chain::Landmark;
use picket_config::ChainEndpoint;
use picket_onchain::deadlines::REORG;
use picket_onchain::{Standing, ToChain, Watch};
use picket_simchain::{Args, Sender, Server, Service};

use crate::host::{Host, KEY};
use crate::world::{DEPOSIT, PEER, US, World, eventually};

fn is_fresh(world: &World) -> bool {
    world.hosts[US].view().is_some_and(|view| view.is_fresh)
}

#[test]
fn a_funding_is_confirmed_at_its_depth_and_not_before() {
    let mut world = World::new(true);
    world.fund();
    world.confirm(world.funding_input());
    let mined = world.height();
    world.mine(1);
    assert_eq!(world.channel(US).scid(), None);
    world.mine(1);
    assert_eq!(world.channel(US).scid().map(|scid| scid.block()), Some(mined));
}

#[test]
fn sources_that_give_no_estimates_are_still_followed() {
    let mut world = World::new(false);
    (0..2).for_each(|at| world.chain.set_service(at, Service::WithoutEstimates).unwrap());
    world.mine(1);
    assert!(is_fresh(&world));
}

#[test]
fn a_funding_with_the_wrong_amount_or_script_never_confirms() {
    let mut world = World::new(false);
    let output = |sat, script: &[u8]| TxOut {
        value: Amount::from_sat(sat),
        script_pubkey: ScriptBuf::from_bytes(script.into()).to_p2wsh(),
    };
    let tx =
        world.chain.fund(vec![output(99_999, b"agreed"), output(100_000, b"another")]).unwrap();
    for (host, vout) in [(US, 0), (PEER, 1)] {
        let outpoint = OutPoint::new(tx.compute_txid(), vout);
        let watch = Watch {
            key: KEY,
            outpoint,
            output: output(100_000, b"agreed"),
            worth: picket_channel::Msat::ZERO,
            funder: picket_channel::Side::Remote,
            is_trusted: false,
            depth: 3,
            scid: None,
            splices: None,
        };
        world.hosts[host].service().send(ToChain::Watch(Box::new(watch)));
    }
    // Neither host has a channel, so any finding about one would panic.
    world.mine(10);
}

#[test]
fn a_channel_that_is_never_funded_is_dropped_without_a_broadcast() {
    let mut world = World::new(false);
    world.push = Amount::ZERO;
    *world.hosts[US].ties.is_store_stalled.lock() = true;
    world.fund();
    world.hosts[US].crash();
    world.mine(1);
    world.mine(1_000);
    world.hosts[PEER].take_over();
    world.mine(1_016);
    world.until("the peer to give up", |world| world.hosts[PEER].is_resolved);
    world.hosts[PEER].service().wait_for_review();
    assert!(world.hosts[PEER].closes().is_empty());
    assert!(world.chain.broadcasts().unwrap().iter().all(|sent| sent.from == Sender::Lab));
}

#[test]
fn a_reorganisation_that_moves_a_confirmed_funding_stops_its_channel_until_it_is_deep_again() {
    crate::world::with_and_without_takeovers(|mut world| {
        let scid = world.channel(US).scid();
        world.chain.reorg(3, Vec::new()).unwrap();
        for (blocks, standing) in [
            (0, Standing::Missing),
            (2, Standing::Shallow),
            (1, Standing::Moved),
            (1, Standing::Moved),
        ] {
            world.mine(blocks);
            assert_eq!(world.hosts[US].standing, standing);
        }
        assert_eq!((world.channel(US).closure(), world.channel(US).scid()), (None, scid));
        assert!(world.hosts[US].moved_to > scid);
    });
}

#[test]
fn fundings_that_swap_their_places_supplant_each_other() {
    let mut world = World::new(false);
    world.open_others(2, Amount::from_sat(crate::world::CAPACITY));
    let blocks = world.chain.blocks_since(None).unwrap().blocks;
    let swapped = blocks[blocks.len() - 6].txdata[1..].iter().rev().cloned().collect();
    world.chain.reorg(6, swapped).unwrap();
    world.mine(0);
    assert_eq!(world.hosts[US].standing, Standing::Supplanted);
}

#[test]
fn a_funding_that_a_shorter_branch_lacks_stops_only_its_own_channel() {
    for takes_over in [false, true] {
        let mut world = World::open(false);
        let funded = world.channel(US).scid().unwrap().block();
        if takes_over {
            world.hosts[US].crash();
        }
        world.chain.reorg_to(world.height().0 - funded.0 + 2, 1, Vec::new()).unwrap();
        assert!(world.height() < funded);
        if takes_over {
            world.hosts[US].take_over();
        }
        world.mine(0);
        world.until("a fresh view", is_fresh);
        world.hosts[US].pump();
        assert_eq!(world.hosts[US].standing, Standing::Missing);
    }
}

#[test]
fn a_deposit_follows_a_reorganisation() {
    let mut world = World::new(false);
    world.chain.reorg(1, Vec::new()).unwrap();
    world.mine(0);
    assert_eq!(world.hosts[US].wallet(), Amount::ZERO);
    world.mine(1);
    assert_eq!(world.hosts[US].wallet().to_sat(), DEPOSIT);
}

#[test]
fn one_good_source_is_enough() {
    let mut world = World::open(false);
    for service in [Service::WarmingUp, Service::StuckAt(5)] {
        world.chain.set_service(0, service).unwrap();
        world.mine(20);
        world.until("a fresh view", is_fresh);
    }
    world.hosts[US].force_close();
    world.confirm(world.funding);
}

#[test]
fn the_view_goes_stale_when_every_source_lags_or_is_down() {
    let mut world = World::new(false);
    for service in [Service::StuckAt(world.height().0), Service::WarmingUp] {
        (0..2).for_each(|endpoint| world.chain.set_service(endpoint, service).unwrap());
        world.chain.mine(13).unwrap();
        world.until("a stale view", |world| !is_fresh(world));
        let is_named = matches!(service, Service::StuckAt(_));
        world.until("its cause", |world| world.hosts[US].view().unwrap().may_lag_far == is_named);
        world.chain.set_service(1, Service::Normal).unwrap();
        world.until("a fresh view", is_fresh);
    }
}

#[test]
fn a_commitment_is_broadcast_only_once_the_log_has_committed() {
    let mut world = World::open(false);
    *world.hosts[US].ties.is_store_stalled.lock() = true;
    world.hosts[US].force_close();
    (0..3).for_each(|_| world.mine(1));
    assert!(world.spender(world.funding).is_none());
    *world.hosts[US].ties.is_store_stalled.lock() = false;
    picket_chain::Node::flush(&*world.hosts[US].ties);
    world.confirm(world.funding);
}

#[test]
fn a_parked_instance_makes_no_call() {
    let mut world = World::new(false);
    world.hosts.iter_mut().for_each(|host| host.ties.keeper.lock().park());
    // Calls that had left before may still be arriving.
    eventually("silence", || {
        let before = world.chain.requests().unwrap().len();
        thread::sleep(Duration::from_secs(1));
        (world.chain.requests().unwrap().len() == before).then_some(())
    });
    world.hosts.iter().for_each(|host| host.ties.keeper.lock().open_until(picket_log::Time::NEVER));
    world.mine(1);
}

#[test]
fn a_probe_does_not_wait_out_a_dead_source_that_is_listed_first() {
    let world = World::new(false);
    let (dead, good) = (
        std::net::TcpListener::bind("127.0.0.1:0").unwrap(),
        &world.hosts[US].options.endpoints[0],
    );
    let url = format!("http://{}", dead.local_addr().unwrap()).parse().unwrap();
    let endpoints = [picket_config::ChainEndpoint { url, ..good.clone() }, good.clone()];
    let height = picket_chain::probe(&endpoints, Network::Regtest, &Landmark::default());
    assert_eq!(height.unwrap(), world.height());
    let mut call = dead.accept().unwrap().0;
    call.set_nonblocking(true).unwrap();
    let end = std::io::copy(&mut call, &mut std::io::sink()).map_err(|error| error.kind());
    assert_eq!(end, Err(std::io::ErrorKind::WouldBlock), "the call had been given up");
}

#[test]
fn a_probe_names_the_cause() {
    let world = World::new(false);
    let mut endpoints = world.hosts[US].options.endpoints[..1].to_vec();
    let cause = |endpoints: &[_], network| {
        format!("{:#}", picket_chain::probe(endpoints, network, &Landmark::default()).unwrap_err())
    };
    picket_chain::probe(&endpoints, Network::Regtest, &Landmark::default()).unwrap();
    assert!(cause(&endpoints, Network::Signet).contains("`network` is signet"));
    world.chain.set_service(0, Service::StuckAt(1)).unwrap();
    assert!(cause(&endpoints, Network::Regtest).contains("behind"));
    endpoints[0].credentials_file = None;
    assert!(cause(&endpoints, Network::Regtest).contains("credentials"));
}

#[test]
fn a_broadcast_that_got_no_answer_is_sent_again_without_waiting_for_a_block() {
    let mut world = World::open(false);
    let set = |world: &World, service| {
        (0..2).for_each(|endpoint| world.chain.set_service(endpoint, service).unwrap())
    };
    *world.hosts[US].ties.is_store_stalled.lock() = true;
    world.hosts[US].force_close();
    world.mine(1);
    set(&world, Service::WarmingUp);
    *world.hosts[US].ties.is_store_stalled.lock() = false;
    picket_chain::Node::flush(&*world.hosts[US].ties);
    thread::sleep(Duration::from_millis(500));
    set(&world, Service::Normal);
    world.confirm(world.funding);
}

/// Has `send` broadcast while both sources are `behind`, and lets them catch up. No block is mined.
fn refused_while<T>(
    behind: fn(u32) -> Service,
    world: &mut World,
    send: impl FnOnce(&mut World) -> T,
) -> T {
    let set = |world: &World, service| {
        (0..2).for_each(|endpoint| world.chain.set_service(endpoint, service).unwrap())
    };
    let sends = |world: &World| {
        let requests = world.chain.requests().unwrap();
        requests.iter().filter(|it| it.method == "sendrawtransaction").count()
    };
    world.settle();
    let is_held_up = |world: &World| world.hosts[US].service().pulse().obstacle.is_some();
    let height = world.height().0 - 5;
    set(world, Service::Reindexing(height));
    world.until("both to be behind", |world| is_held_up(world));
    set(world, behind(height));
    let is_loading = matches!(behind(height), Service::Reindexing(_));
    world.until("the node to hear of it", |world| is_held_up(world) == is_loading);
    world.settle();
    let before = sends(world);
    let sent = send(world);
    world.until("the refusals", |world| sends(world) >= before + 2);
    world.settle();
    assert!(world.chain.mempool().unwrap().is_empty());
    set(world, Service::Normal);
    sent
}

fn withdraws_in_spite_of(behind: fn(u32) -> Service) {
    let mut world = World::new(false);
    let to = world.hosts[PEER].service().new_address().unwrap();
    let paid = refused_while(behind, &mut world, |world| {
        world.hosts[US].service().withdraw(&to, Amount::from_sat(1_000_000), None).unwrap()
    });
    world.until("the withdrawal", |world| world.chain.transaction(paid).unwrap().is_some());
}

#[test]
fn a_withdrawal_that_a_reindexing_source_refused_is_sent_again_once_it_has_caught_up() {
    withdraws_in_spite_of(Service::Reindexing);
}

#[test]
fn a_withdrawal_that_a_crashed_source_refused_is_sent_again_once_it_has_caught_up() {
    withdraws_in_spite_of(Service::Crashed);
}

#[test]
fn a_commitment_that_a_reindexing_source_refused_is_sent_again_once_it_has_caught_up() {
    let mut world = World::open(false);
    refused_while(Service::Reindexing, &mut world, |world| world.hosts[US].force_close());
    world.confirm(world.funding);
}

#[test]
fn a_block_with_a_huge_witness_is_followed() {
    let mut world = World::new(false);
    let script_pubkey = world.hosts[US].service().new_address().unwrap().script_pubkey();
    let output = bitcoin::TxOut { value: Amount::from_sat(DEPOSIT), script_pubkey };
    let mut tx = picket_simchain::faucet::transaction(vec![output]);
    tx.input[0].witness = bitcoin::Witness::from_slice(&[[0; 0]; 500_001]);
    world.chain.mine_with(vec![tx]).unwrap();
    world.mine(0);
    assert_eq!(world.hosts[US].wallet().to_sat(), 2 * DEPOSIT);
}

/// Another chain of the same name, of this many blocks.
fn other_chain(world: &World, blocks: u32) -> (Server, ChainEndpoint) {
    let listen = vec!["127.0.0.1:0".parse().unwrap()];
    let server = Server::start(Args { listen, block_ms: 0 }).unwrap();
    server.client().mine(blocks).unwrap();
    let url = format!("http://{}", server.addresses()[0]).parse().unwrap();
    (server, ChainEndpoint { url, ..world.hosts[US].options.endpoints[0].clone() })
}

/// A channel that is younger than the node's oldest remembered block, which is not the first.
fn channel_on_a_long_chain() -> World {
    let mut world = World::new(false);
    world.mine(REORG + 10);
    world.with_channel()
}

#[test]
fn nothing_is_undone_for_a_source_on_another_chain() {
    let mut world = channel_on_a_long_chain();
    let (_server, other) = other_chain(&world, 1_000);
    let good = std::mem::replace(&mut world.hosts[US].options.endpoints, vec![other]);
    world.hosts[US].take_over();
    world.until("the complaint", |world| {
        let obstacle = world.hosts[US].service().pulse().obstacle;
        obstacle.is_some_and(|text| text.contains("none of the node's last blocks"))
    });
    assert_eq!(world.hosts[US].service().pulse().tip, Some(world.height()));
    world.hosts[US].options.endpoints = good;
    world.hosts[US].take_over();
    world.mine(1);
    assert_eq!(world.channel(US).closure(), None);
}

#[test]
fn a_source_on_a_longer_chain_does_not_displace_a_good_one() {
    let mut world = channel_on_a_long_chain();
    let (_server, other) = other_chain(&world, 1_000);
    world.hosts[US].options.endpoints.insert(0, other.clone());
    world.hosts[US].take_over();
    let landmark = Landmark::default();
    world.hosts[US].service().with_state(|state| landmark.set(state));
    let probe = |endpoints: &[_]| picket_chain::probe(endpoints, Network::Regtest, &landmark).ok();
    assert_eq!(probe(&[other]), None);
    assert_eq!(probe(&world.hosts[US].options.endpoints), Some(world.height()));
    (0..3).for_each(|_| world.block());
    world.until("a fresh view", is_fresh);
    assert_eq!(world.channel(US).closure(), None);
}

#[test]
fn a_source_that_is_behind_is_not_offered_for_checking_the_graph() {
    let mut world = World::new(false);
    world.chain.set_service(0, Service::StuckAt(world.height().0)).unwrap();
    let endpoints = &mut world.hosts[US].options.endpoints;
    endpoints.push(endpoints[1].clone());
    world.hosts[US].take_over();
    world.hosts[PEER].crash();
    world.mine(1);
    let sources = world.hosts[US].service().sources_at_tip();
    let urls = Vec::from_iter(sources.sources().iter().map(|source| source.url()));
    assert_eq!(urls, [world.hosts[US].options.endpoints[1].url.as_str(); 2]);
}

#[test]
fn a_first_source_without_estimates_does_not_hide_the_seconds() {
    let mut world = World::new(false);
    world.chain.set_service(0, Service::WithoutEstimates).unwrap();
    world.set_fees(1, 1, 50);
    world.mine(1);
    world.settle();
    assert_eq!(world.hosts[US].view().unwrap().feerates.normal.to_sat_per_vb_floor(), 50);
}

#[test]
fn a_new_node_follows_a_reorganisation_deeper_than_its_age() {
    let mut world = World::new(false);
    world.mine(REORG + 10);
    world.hosts[US].crash();
    let address = world.hosts[US].options.endpoints[0].url.socket_addrs(|| None).unwrap();
    world.hosts[US] = Host::start(3, &address);
    world.mine(0);
    world.chain.reorg(REORG, Vec::new()).unwrap();
    world.deposit(US, DEPOSIT);
    world.mine(1);
    assert_eq!(world.hosts[US].wallet().to_sat(), DEPOSIT);
}

#[test]
fn a_withdrawal_is_remembered_through_the_deepest_reorganisation() {
    let mut world = World::new(true);
    let to = world.hosts[PEER].service().new_address().unwrap();
    let paid = world.hosts[US].service().withdraw(&to, Amount::from_sat(1_000_000), None).unwrap();
    world.block();
    world.mine(REORG - 1);
    world.chain.reorg(REORG, Vec::new()).unwrap();
    world.mine(0);
    world.set_fees(1, 1, 20);
    world.settle();
    let unconfirmed = world.hosts[US].service().purse().unwrap().unconfirmed;
    assert_eq!(unconfirmed.len(), 1, "it waits afresh before it gets a child");
    assert_eq!(world.hosts[US].wallet(), Amount::ZERO, "its coin is not free");
    world.block();
    assert!(world.chain.transaction(paid).unwrap().unwrap().height.is_some());
}

#[test]
fn change_is_found_in_whatever_order_it_confirms_again() {
    const BLOCKS: u32 = 40;
    let mut world = World::new(false);
    let (mut paid, value) = (Vec::new(), Amount::from_sat(100_000));
    for _ in 0..BLOCKS {
        let script_pubkey = world.hosts[US].view().unwrap().close_script;
        paid.push(world.chain.fund(vec![TxOut { value, script_pubkey }]).unwrap());
        world.mine(1);
    }
    world.chain.reorg(BLOCKS, vec![paid.pop().unwrap()]).unwrap();
    world.mine(1);
    assert_eq!(world.hosts[US].wallet(), Amount::from_sat(DEPOSIT) + value * BLOCKS.into());
}

#[test]
fn a_closed_channel_is_swept_again_after_the_deepest_reorganisation() {
    let mut world = World::open(false);
    world.hosts[PEER].force_close();
    world.confirm(world.funding);
    let closed = world.height();
    world.block();
    world.mine_to(closed.plus(REORG - 1));
    world.chain.reorg(REORG, Vec::new()).unwrap();
    world.mine(0);
    world.audit(picket_onchain::CloseKind::RemoteForce, 0, 10_000);
}

/// A way to `target` on which each call for estimates is held up, and since when one has been.
fn slow_estimates(target: SocketAddr) -> (SocketAddr, Arc<Mutex<Option<Instant>>>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (address, held) = (listener.local_addr().unwrap(), Arc::new(Mutex::new(None)));
    let since = held.clone();
    let relay = move |mut from: TcpStream, mut to: TcpStream| {
        let mut bytes = [0; 4096];
        while let Ok(length @ 1..) = from.read(&mut bytes) {
            if String::from_utf8_lossy(&bytes[..length]).contains("estimatesmartfee") {
                *since.lock() = Some(Instant::now());
                thread::sleep(Duration::from_secs(3));
                *since.lock() = None;
            }
            to.write_all(&bytes[..length]).ok();
        }
    };
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(target) else { return };
            for (from, to) in [(&near, &far), (&far, &near)] {
                let (relay, ends) = (relay.clone(), [from, to].map(|it| it.try_clone().unwrap()));
                let [from, to] = ends;
                thread::spawn(move || relay(from, to));
            }
        }
    });
    (address, held)
}

#[test]
fn a_slow_call_does_not_keep_the_tip_from_being_read() {
    let world = World::new(false);
    let target = world.hosts[US].options.endpoints[0].url.socket_addrs(|| None).unwrap()[0];
    let (address, held) = slow_estimates(target);
    let host = Host::start(3, &[address]);
    eventually("a tip that is newer than a call which is still out", || {
        let read_at = host.service().pulse().fresh_until? - Duration::from_secs(10);
        held.lock().filter(|since| *since < read_at)
    });
}

#[test]
fn a_successor_knows_its_reserve_however_long_its_first_turn_takes() {
    let mut world = World::open(false);
    world.hosts[US].crash();
    let ties = world.hosts[US].ties.clone();
    let _stalled = ties.stall.lock();
    world.hosts[US].take_over();
    let reserve = eventually("the reserve", || world.hosts[US].service().needs().reserve);
    assert!(reserve > Amount::ZERO);
}

#[test]
fn a_successor_reports_a_lost_funding_before_it_shows_a_view() {
    let mut world = World::open(false);
    world.chain.reorg(3, Vec::new()).unwrap();
    let is_current = |view: &picket_onchain::View| view.height == world.height();
    eventually("the new tip", || world.hosts[US].view().filter(is_current));
    // With no source there is no review, and an inherited grace could still let it forward.
    (0..2).for_each(|at| world.chain.set_service(at, Service::WarmingUp).unwrap());
    world.hosts[US].take_over();
    eventually("a view", || world.hosts[US].view());
    world.hosts[US].pump();
    assert_eq!(world.hosts[US].standing, Standing::Missing);
}

#[test]
fn a_reorganisation_to_a_branch_that_is_no_longer_is_followed() {
    for (length, takes_over) in [(2, false), (2, true), (6, false)] {
        let mut world = World::new(false);
        world.mine(3);
        world.deposit(US, DEPOSIT);
        world.mine(5);
        if takes_over {
            world.hosts[US].crash();
        }
        world.chain.reorg_to(6, length, Vec::new()).unwrap();
        if takes_over {
            world.hosts[US].take_over();
        }
        world.mine(0);
        world.until("a fresh view", is_fresh);
        assert_eq!(world.hosts[US].wallet().to_sat(), DEPOSIT);
        world.mine(1);
        assert_eq!(world.hosts[US].wallet().to_sat(), 2 * DEPOSIT);
    }
}

#[test]
fn nothing_is_undone_for_a_source_on_a_stale_fork() {
    let mut world = World::new(false);
    let (_server, stale) = other_chain(&world, 3);
    world.hosts[US].options.endpoints = vec![stale];
    world.hosts[US].take_over();
    world.until("the source", |world| world.hosts[US].service().pulse().has_source);
    world.hosts[US].service().wait_for_review();
    assert_eq!(world.hosts[US].service().pulse().tip, Some(world.height()));
}

#[test]
#[should_panic(expected = "known bug core 10")]
fn an_active_that_takes_over_from_0_4_0_logs_what_that_release_can_read() {
    // A record begins with the number of its kind, and 0.4.0 knows twelve.
    let is_known = |record: &Vec<u8>| record[0] < 12;
    let mut world = World::new(false);
    world.hosts[US].crash();
    world.hosts[US].ties.log.lock().retain(is_known);
    world.hosts[US].take_over();
    world.hosts[US].service().wait_for_review();
    let is_readable = world.hosts[US].ties.log.lock().iter().all(is_known);
    assert!(is_readable, "known bug core 10");
}

/// A way to `endpoint` on which each piece of an answer passes through `change`.
fn tampered(endpoint: &ChainEndpoint, change: fn(String) -> String) -> ChainEndpoint {
    let (listener, target) = (TcpListener::bind("127.0.0.1:0").unwrap(), endpoint.url.clone());
    let url = format!("http://{}", listener.local_addr().unwrap()).parse().unwrap();
    let target = target.socket_addrs(|| None).unwrap()[0];
    let relay = move |mut near: TcpStream| -> std::io::Result<()> {
        let (mut far, mut bytes) = (TcpStream::connect(target)?, [0; 50_000]);
        let (mut calls, mut onward) = (near.try_clone()?, far.try_clone()?);
        thread::spawn(move || std::io::copy(&mut calls, &mut onward));
        while let length @ 1.. = far.read(&mut bytes)? {
            near.write_all(change(String::from_utf8_lossy(&bytes[..length]).into()).as_bytes())?;
        }
        Ok(())
    };
    let serve = move |near| drop(thread::spawn(move || relay(near)));
    thread::spawn(move || listener.incoming().flatten().for_each(serve));
    ChainEndpoint { url, ..endpoint.clone() }
}

#[test]
fn a_source_that_claims_an_impossible_height_is_named_and_left_aside() {
    let mut world = World::new(false);
    let endpoints = &mut world.hosts[US].options.endpoints;
    // The answer keeps its length.
    endpoints[0] = tampered(&endpoints[0], |text| {
        let height = format!("{:26}", format!(r#""blocks":{}"#, u32::MAX));
        text.replace(r#""blocks":11"#, &height).replace(r#","pruned":false"#, "")
    });
    world.hosts[US].take_over();
    world.until("the fault", |world| {
        world.hosts[US].service().source_faults().iter().any(|it| it.contains("impossible tip"))
    });
    world.until("a fresh view", is_fresh);
}

#[test]
fn slow_sources_with_the_longest_chain_are_not_left_for_a_quick_one_on_a_stale_branch() {
    let mut world = World::new(false);
    let (server, longer) = other_chain(&world, 0);
    let (other, shared) = (server.client(), world.chain.blocks_since(None).unwrap().blocks);
    shared.into_iter().rev().take(11).rev().for_each(|block| other.replay(block).unwrap());
    world.deposit(US, DEPOSIT);
    world.mine(2);
    let tip = other.mine(3).unwrap().hash;
    // Its second block comes too late to be waited for.
    world.hosts[US].options.endpoints[0] = tampered(&longer, |text| {
        if text.contains(SLOW_BLOCK.wait()) {
            thread::sleep(Duration::from_millis(3_500));
        }
        text
    });
    let endpoints = &mut world.hosts[US].options.endpoints;
    endpoints.push(endpoints[0].clone());
    static SLOW_BLOCK: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    let blocks = other.blocks_since(None).unwrap().blocks;
    SLOW_BLOCK
        .set(bitcoin::consensus::encode::serialize_hex(&blocks[blocks.len() - 2].header))
        .unwrap();
    world.hosts[US].take_over();
    world.until("the longest chain", |world| {
        world.hosts[US].view().is_some_and(|it| it.hash == tip)
    });
    let lines = world.hosts[US].books().lines;
    assert_eq!(lines.iter().filter(|it| it.change_msat < 0).count(), 1, "it went back");
}

#[test]
fn a_tie_is_not_settled_while_a_source_restarts() {
    let mut world = World::new(false);
    let ours = world.hosts[US].view().unwrap().hash;
    world.hosts[US].crash();
    world.chain.set_service(0, Service::WarmingUp).unwrap();
    world.chain.reorg_to(1, 1, Vec::new()).unwrap();
    world.hosts[US].take_over();
    world.until("the source", |world| world.hosts[US].service().pulse().has_source);
    world.hosts[US].service().wait_for_review();
    assert_eq!(world.hosts[US].view().unwrap().hash, ours);
    world.chain.set_service(0, Service::Normal).unwrap();
    world.mine(0);
}

#[test]
fn a_branch_is_left_although_the_first_source_never_had_it() {
    let mut world = World::new(false);
    world.hosts[US].crash();
    world.chain.reorg_to(2, 1, Vec::new()).unwrap();
    let (server, steady) = other_chain(&world, 0);
    let blocks = world.chain.blocks_since(None).unwrap().blocks.into_iter();
    blocks.rev().take(10).rev().for_each(|block| server.client().replay(block).unwrap());
    world.hosts[US].options.endpoints[0] = steady;
    world.hosts[US].take_over();
    world.mine(0);
}
