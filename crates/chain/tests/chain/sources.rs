//! Sources that fail in part.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;
use std::thread;
use std::time::{Duration, Instant};

use bitcoin::{Amount, Network, ScriptBuf, TxOut, Witness};
use picket_chain::{Landmark, Rpc, Scout};
use picket_config::ChainEndpoint;
use picket_log::Gate;
use picket_simchain::Failure::{Forbidden, Silent, Unknown};
use picket_simchain::{Args, Method, Server, Service};

use crate::host::Host;
use crate::world::{PEER, US, World, eventually};

const READING: [Method; 7] = [
    Method::GetBlockHash,
    Method::GetBlock,
    Method::GetTxOut,
    Method::GetMempoolInfo,
    Method::EstimateSmartFee,
    Method::GetTxSpendingPrevout,
    Method::GetRawTransaction,
];
const SENDING: [Method; 2] = [Method::SendRawTransaction, Method::SubmitPackage];

fn set_both(world: &World, service: Service) {
    (0..2).for_each(|endpoint| world.chain.set_service(endpoint, service).unwrap());
}

/// Has a successor start on sources that behave so.
fn start_on(world: &mut World, service: Service) {
    set_both(world, service);
    world.hosts[US].take_over();
    world.mine(1);
}

fn withdraw(world: &mut World) {
    let to = world.hosts[PEER].service().new_address().unwrap();
    let paid = world.hosts[US].service().withdraw(&to, Amount::from_sat(100_000), None).unwrap();
    world.until("the withdrawal", |world| world.chain.transaction(paid).unwrap().is_some());
}

fn with_first_source<T>(world: &World, call: impl FnOnce(Rpc) -> T) -> T {
    let (gate, _keeper) = Gate::detached();
    call(Rpc::gated(world.hosts[US].options.endpoints[0].clone(), gate))
}

fn mine_block_of(world: &World, bytes: usize) {
    let output = TxOut { value: Amount::ONE_BTC, script_pubkey: ScriptBuf::new().to_p2wsh() };
    let mut tx = picket_simchain::faucet::transaction(vec![output]);
    tx.input[0].witness = Witness::from_slice(&[vec![0; bytes]]);
    world.chain.mine_with(vec![tx]).unwrap();
}

#[test]
fn a_commitment_is_raised_without_submitpackage() {
    for failure in [Forbidden, Unknown, Silent] {
        let mut world = World::open(false);
        world.lock_in(US, 500_000, 20);
        world.hosts[PEER].crash();
        world.set_fees(1, 30, 40);
        start_on(&mut world, Service::Failing(Method::SubmitPackage, failure));
        world.hosts[US].force_close();
        world.until("the child", |world| world.chain.mempool().unwrap().len() == 2);
        world.mine(1);
        assert!(world.is_mined(world.funding), "{failure:?}");
    }
}

#[test]
fn a_withdrawal_is_sent_without_sendrawtransaction() {
    for failure in [Forbidden, Unknown] {
        let mut world = World::new(false);
        set_both(&world, Service::Failing(Method::SendRawTransaction, failure));
        withdraw(&mut world);
    }
}

#[test]
fn a_source_that_broadcasts_privately_takes_a_withdrawal_into_its_mempool() {
    let mut world = World::new(false);
    start_on(&mut world, Service::BroadcastsPrivately);
    withdraw(&mut world);
}

#[test]
fn blocks_are_followed_at_the_other_fee_rate_while_one_cannot_be_read() {
    for (method, failure, sat_vb) in
        [(Method::GetMempoolInfo, Forbidden, 40), (Method::EstimateSmartFee, Silent, 10)]
    {
        let mut world = World::new(false);
        world.set_fees(10, sat_vb, 40);
        start_on(&mut world, Service::Failing(method, failure));
        withdraw(&mut world);
        world.mine(1);
        assert!(world.chain.mempool().unwrap().is_empty(), "{method:?}");
    }
}

#[test]
fn the_last_estimates_hold_when_every_source_stops_giving_them() {
    let mut world = World::new(false);
    world.set_fees(1, 40, 40);
    world.mine(1);
    set_both(&world, Service::Failing(Method::EstimateSmartFee, Forbidden));
    world.until("the faults", |world| world.hosts[US].service().source_faults().len() == 2);
    world.mine(1);
    withdraw(&mut world);
    world.mine(1);
    assert!(world.chain.mempool().unwrap().is_empty());
}

#[test]
fn the_mempool_is_watched_while_the_index_of_spenders_is_built() {
    let mut world = World::open(false);
    world.hosts[US].force_close();
    world.until("the commitment", |world| world.spender(world.funding).is_some());
    with_first_source(&world, |rpc| {
        for service in [Service::Normal, Service::BuildsSpenderIndex, Service::Normal] {
            set_both(&world, service);
            assert_eq!(rpc.spenders(&[world.funding]).unwrap().len(), 1);
        }
    });
}

#[test]
fn a_block_below_a_snapshot_counts_as_missing() {
    let world = World::new(false);
    set_both(&world, Service::LacksBlock(1));
    assert_eq!(with_first_source(&world, |rpc| rpc.txids(1)).unwrap(), None);
}

#[test]
fn a_batch_of_blocks_that_outgrows_an_answer_yields_its_first_ones() {
    let world = World::new(false);
    let first = world.height().0 + 1;
    (0..3).for_each(|_| mine_block_of(&world, 2_000_000));
    assert_eq!(with_first_source(&world, |rpc| rpc.blocks(first..=first + 2)).unwrap().len(), 2);
}

/// A way to `target` over which at most 100 kB come back each second.
fn narrow_link(target: SocketAddr) -> SocketAddr {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    let relay = move |mut near: TcpStream| -> io::Result<()> {
        let (mut far, mut bytes) = (TcpStream::connect(target)?, [0; 5_000]);
        let (mut calls, mut onward) = (near.try_clone()?, far.try_clone()?);
        thread::spawn(move || io::copy(&mut calls, &mut onward));
        while let length @ 1.. = far.read(&mut bytes)? {
            thread::sleep(Duration::from_micros(10 * length as u64));
            near.write_all(&bytes[..length])?;
        }
        Ok(())
    };
    let serve = move |near| drop(thread::spawn(move || relay(near)));
    thread::spawn(move || listener.incoming().flatten().for_each(serve));
    address
}

#[test]
fn a_block_that_takes_longer_than_any_other_call_may_is_followed() {
    let mut world = World::new(false);
    let endpoints = &mut world.hosts[US].options.endpoints;
    let address = narrow_link(endpoints.pop().unwrap().url.socket_addrs(|| None).unwrap()[0]);
    endpoints[0].url = format!("http://{address}").parse().unwrap();
    world.hosts[US].take_over();
    mine_block_of(&world, 300_000);
    world.until("the block", |world| world.hosts[US].service().pulse().tip == Some(world.height()));
}

/// A chain with a source that forbids each of `methods`, and a sound one last.
fn forbidding(methods: &[Method]) -> Server {
    let listen = vec!["127.0.0.1:0".parse().unwrap(); methods.len() + 1];
    let server = Server::start(Args { listen, block_ms: 0 }).unwrap();
    server.client().mine(10).unwrap();
    for (endpoint, method) in methods.iter().enumerate() {
        server.client().set_service(endpoint, Service::Failing(*method, Forbidden)).unwrap();
    }
    server
}

/// Whether `faults` name just those, each with its source.
fn name_each(faults: &[String], server: &Server, methods: &[Method]) -> bool {
    let mut each = faults.iter().zip(methods.iter().zip(server.addresses()));
    faults.len() == methods.len()
        && each.all(|(fault, (method, at))| {
            fault.starts_with(&format!("{} at http://{at}/: bitcoind forbids", method.name()))
        })
}

#[test]
fn the_active_names_each_call_that_fails_before_it_is_needed_and_until_it_is_mended() {
    let methods = [&READING[..], &SENDING].concat();
    let server = forbidding(&methods);
    let host = Host::start(3, server.addresses());
    let faults = || host.service().source_faults();
    eventually("every fault", || name_each(&faults(), &server, &methods).then_some(()));
    (0..methods.len()).for_each(|at| server.client().set_service(at, Service::Normal).unwrap());
    eventually("no fault", || faults().is_empty().then_some(()));
    assert!(server.client().broadcasts().unwrap().is_empty());
}

/// Has a standby try these sources until it knows of so many `faults`, or for `seconds`.
fn scout(sources: &[SocketAddr], faults: usize, seconds: u64) -> (Vec<String>, bool) {
    let credentials = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&credentials, picket_simchain::CREDENTIALS).unwrap();
    let endpoint = |at| picket_config::ChainEndpoint {
        url: format!("http://{at}").parse().unwrap(),
        credentials_file: Some(credentials.path().into()),
        ca_file: None,
    };
    let endpoints = Vec::from_iter(sources.iter().map(endpoint));
    let scout = Scout::new(&endpoints, Network::Regtest, Landmark::default());
    let until = Instant::now() + Duration::from_secs(seconds);
    scout.try_calls(|| scout.faults().len() < faults && Instant::now() < until);
    (scout.faults(), scout.probe().is_ok())
}

#[test]
fn a_standby_names_each_call_that_fails_and_sends_no_transaction() {
    let methods = [&READING[..], &SENDING].concat();
    let server = forbidding(&methods);
    let (faults, could_follow) = scout(server.addresses(), methods.len(), 60);
    assert!(name_each(&faults, &server, &methods) && could_follow, "{faults:?}");
    assert!(server.client().broadcasts().unwrap().is_empty());
}

#[test]
fn a_standby_whose_source_gives_no_block_could_not_follow_the_chain() {
    let server = forbidding(&[]);
    server.client().set_service(0, Service::LacksBlock(10)).unwrap();
    let (faults, could_follow) = scout(server.addresses(), 1, 60);
    assert!(faults[0].contains("Block not available") && !could_follow, "{faults:?}");
}

#[test]
fn an_upgrade_needs_enough_sources_to_agree() {
    let world = World::new(false);
    let mut endpoints = world.hosts[US].options.endpoints.clone();
    world.chain.set_service(1, Service::WarmingUp).unwrap();
    let check = |all: &[_]| picket_chain::probe_most(all, Network::Regtest, &Landmark::default());
    assert!(check(&endpoints).unwrap_err().to_string().contains("2 of the 2"));
    endpoints.push(endpoints[0].clone());
    check(&endpoints).unwrap();
}

#[test]
fn a_source_that_has_failed_to_send_a_block_is_asked_last() {
    let server = forbidding(&[Method::GetBlock]);
    let (chain, host) = (server.client(), Host::start(3, server.addresses()));
    let follow = |blocks| {
        let tip = picket_channel::Height(chain.mine(blocks).unwrap().height);
        eventually("the tip", || host.service().pulse().tip.filter(|it| *it == tip));
        chain.requests().unwrap().iter().filter(|it| it.method == "getblock").count()
    };
    let before = follow(1);
    // Asking both for each would make 800. The rest allows for trials.
    assert!(follow(400) - before < 500);
}

#[test]
fn a_standby_holds_few_connections_to_a_source_that_does_not_answer() {
    let (world, silent) = (World::new(false), TcpListener::bind("127.0.0.1:0").unwrap());
    let mut endpoints = world.hosts[US].options.endpoints.clone();
    endpoints[1].url = format!("http://{}", silent.local_addr().unwrap()).parse().unwrap();
    let scout = Scout::new(&endpoints, Network::Regtest, Landmark::default());
    (0..20).for_each(|_| assert_eq!(scout.probe().unwrap(), world.height()));
    silent.set_nonblocking(true).unwrap();
    assert!(silent.incoming().map_while(Result::ok).collect::<Vec<_>>().len() <= 2);
}

#[test]
fn a_standby_has_the_height_of_most_sources_although_the_first_lags() {
    let mut world = World::new(false);
    world.chain.set_service(0, Service::Crashed(world.height().0)).unwrap();
    world.chain.mine(5).unwrap();
    let probed = [(); 3].map(|()| Arc::new(AtomicU32::new(0)));
    let counting = |(at, probed): (usize, &Arc<AtomicU32>)| {
        let (real, probed) = (world.hosts[US].options.endpoints[at].clone(), probed.clone());
        let count = move |_: &_, _: &mut _| _ = probed.fetch_add(1, Relaxed);
        let address = crate::fuzz::relay(real.url.socket_addrs(|| None).unwrap()[0], count);
        ChainEndpoint { url: format!("http://{address}").parse().unwrap(), ..real }
    };
    let endpoints = Vec::from_iter([0, 1, 1].into_iter().zip(&probed).map(counting));
    let scout = Scout::new(&endpoints, Network::Regtest, Landmark::default());
    // It may be lower until each has answered once. Only two probes of a source are out at a time.
    world.until("every source", |_| {
        scout.probe().is_ok() && probed.iter().all(|it| it.load(Relaxed) > 10)
    });
    (0..20).for_each(|_| assert_eq!(scout.probe().unwrap(), world.height()));
}

#[test]
fn a_source_that_takes_itself_for_current_is_of_no_use_to_a_standby_behind_the_nodes_tip() {
    let mut world = World::new(false);
    world.mine(6);
    world.settle();
    let landmark = Landmark::default();
    world.hosts[US].service().with_state(|state| landmark.set(state));
    let probe = |lag| {
        world.chain.set_service(0, Service::Crashed(world.height().0 - lag)).unwrap();
        picket_chain::probe(&world.hosts[US].options.endpoints[..1], Network::Regtest, &landmark)
    };
    probe(2).unwrap();
    assert!(probe(3).unwrap_err().to_string().contains("is behind the chain"));
}
