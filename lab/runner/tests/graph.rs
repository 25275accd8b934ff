//! The network's graph on a running cluster, and payments that need a route.

use std::thread::spawn;

use bitcoin::constants::ChainHash;
use picket_channel::{Point, ShortChannelId};
use picket_config::Config;
use picket_graph::{File, Network};
use picket_lab::gossip::{Listener, MadeUpNetwork, filter};
use picket_lab::{Scenario, Setup};
use picket_peers::{Event, PeerIndex};
use picket_testbed::{Action, Fault, Target, isolated};
use serde_json::Value;

fn picket(scenario: &Scenario, line: &str) -> Result<Vec<Value>, String> {
    scenario.ask(scenario.testbed.active(), line)
}

#[test]
fn a_successor_has_the_graph_at_once_and_passes_it_on_and_keeps_its_sources_connection() {
    isolated(|| {
        let fault = Fault::new(Target::Active, Action::Kill, 600.0);
        let ((listener, queries), mut setup) = (Listener::new(), Setup::with_peers(2));
        (setup.floating_address, setup.faults) = (true, vec![fault]);
        setup.peers[0].routing = Some(listener);
        let (subscriber, _) = Listener::new();
        setup.peers[1].routing = Some(subscriber.clone());
        let scenario = Scenario::start(setup);
        let (swarm, source) = (scenario.swarm.clone(), PeerIndex(0));
        let network = MadeUpNetwork::new(&[swarm.node_secret(source)], 100, 300, &scenario.chain);
        let network = network.unwrap();
        let capacity = network.capacity().to_sat() + 2 * 10_000_000;
        let whole = serde_json::json!([102, 302, capacity]);
        spawn(move || queries.iter().for_each(|query| network.answer(&swarm, source, query)));
        let graph = || {
            let row = picket(&scenario, "graph").unwrap()[0].take();
            let size = ["nodes", "channels", "capacity_sat"].map(|name| row[name].clone());
            (Value::from_iter(size), row["synced"] == true)
        };
        scenario.eventually("the graph", || (graph() == (whole.clone(), true)).then_some(()));
        assert_eq!(picket(&scenario, "fees").unwrap().len(), 2);

        let has_copy = |host| {
            let config = Config::load(&scenario.testbed.config_path(host)).unwrap();
            let file = File(config.node_dir().join("graph"));
            let copy = Network::new(Point([2; 33]), ChainHash::REGTEST, file);
            copy.read(|graph| graph.channels(..).count()) == 300
        };
        let standbys = scenario.testbed.active().others();
        scenario.eventually("the copies", || standbys.into_iter().all(has_copy).then_some(()));
        scenario.take_over_by(fault);
        assert_eq!(graph().0, whole);
        scenario.pay(0, 1, 10_000);
        scenario.eventually("the successor's sync", || graph().1.then_some(()));
        scenario.swarm.send(PeerIndex(1), filter(0));
        scenario.eventually("the relayed gossip", || (subscriber.updates() >= 600).then_some(()));
        let history = scenario.history();
        assert!(!history.iter().any(|seen| matches!(seen.event, Event::Disconnected { .. })));
        scenario.assert_safe();
    });
}

#[test]
fn a_rebalance_costs_its_fee_and_never_more_than_its_limit() {
    isolated(|| {
        let mut setup = Setup::with_peers(2);
        setup.channels[1].peer = PeerIndex(0);
        let scenario = Scenario::start(setup);
        let [from, to] = [0, 1].map(|it| ShortChannelId(scenario.channels[it].short_channel_id));
        let rebalance =
            |rest| picket(&scenario, &format!("rebalance --from {from} --to {to} {rest}"));
        let balance =
            || picket(&scenario, "wallet").unwrap()[0]["in_channels_sat"].as_u64().unwrap();
        let before = balance();
        // The peer charges 1 sat, once it has said so.
        let paid = scenario.eventually("a route", || rebalance("50000 --max-fee-sat 1").ok());
        assert_eq!([&paid[0]["amount_msat"], &paid[0]["fee_msat"]], [50_000_000, 1_000]);
        for (rest, complaint) in [
            ("50000 --max-fee-ppm 19", "no route is left within the fee limit"),
            ("50000 --max-fee-ppm 20 --max-fee-sat 0", "no route is left within the fee limit"),
            ("5000000 --max-fee-sat 9", "cannot send so much"),
            ("50000", "--max-fee-sat"),
            ("50000 --max-fee-sat 9 --from 1x1x1", "no open channel"),
        ] {
            let said = rebalance(rest).unwrap_err();
            assert!(said.contains(complaint), "{rest}: {said}");
        }
        scenario.eventually("the balance", || (balance() == before - 1).then_some(()));
        scenario.assert_nothing_stale();
    });
}
