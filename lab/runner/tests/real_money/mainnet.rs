//! A cluster on a simulated chain that has mainnet's genesis, heights and graph.

use std::fs;
use std::thread::{scope, spawn};
use std::time::Duration;

use bitcoin::{Address, Amount, Network, Script, TxOut};
use picket_channel::ShortChannelId;
use picket_config::Config;
use picket_lab::gossip::{Listener, MadeUpNetwork};
use picket_lab::{Scenario, Setup};
use picket_peers::{ChannelInfo, ChannelSpec, Outcome, PeerIndex};
use picket_testbed::{Action, Fault, Host, LAB_ADDRESS, Service, Target, isolated};
use serde_json::Value;

use crate::{Safe, mine_until_done, output};

const HOST: Host = Host::ALL[0];

struct Mainnet {
    scenario: Scenario,
    safe: Safe,
    /// Each gives the node 0.05 BTC.
    specs: Vec<ChannelSpec>,
}

impl Mainnet {
    fn start(mut setup: Setup) -> Mainnet {
        let specs = std::mem::take(&mut setup.channels);
        let scenario = Scenario::start(Setup { mainnet: true, ..setup });
        let config = scenario.testbed.config_path(HOST);
        let safe = Safe::of(&config, &config.with_file_name("../recovery.key"));
        scenario.eventually("the API", || scenario.ask(HOST, "wallet").ok());
        Mainnet { scenario, safe, specs }
    }

    fn picket(&self, line: &str) -> Result<Value, String> {
        Ok(self.scenario.ask(self.scenario.testbed.active(), line)?.remove(0))
    }

    fn peer_opens(&self, peer: usize) -> Result<ChannelInfo, String> {
        let opened =
            self.scenario.swarm.open_channels(&self.specs[peer..=peer], Duration::from_secs(60));
        opened.map(|mut all| all.remove(0)).map_err(|error| format!("{error:#}"))
    }
}

fn elsewhere(network: Network) -> Address {
    Address::p2wsh(Script::new(), network)
}

#[test]
fn funds_need_a_checked_copy_and_past_the_ceiling_only_new_channels_are_refused() {
    isolated(|| {
        let node = Mainnet::start(Setup::with_peers(4));
        let scenario = &node.scenario;
        assert!(node.picket("wallet address").unwrap_err().contains("picket seed check"));
        let guessed = node.picket("settings set funds.copy_code=copy-0").unwrap_err();
        assert!(guessed.contains("not that of the node's present keys"), "{guessed}");
        node.picket(&node.safe.check()).unwrap();
        for peer in 0..3 {
            let scid = ShortChannelId(node.peer_opens(peer).unwrap().short_channel_id);
            assert!(scid.block().0 > 975_000);
        }
        let invoice = node.picket("invoice 1000").unwrap().to_string();
        assert!(invoice.contains("\"lnbc10u1"), "{invoice}");

        // With the channels, this is one satoshi too many.
        let address = node.picket("wallet address").unwrap()["address"].take();
        let address = address.as_str().unwrap().parse::<Address<_>>().unwrap();
        let script_pubkey = address.require_network(Network::Bitcoin).unwrap().script_pubkey();
        scenario
            .chain
            .fund(vec![TxOut { value: Amount::from_sat(35_000_001), script_pubkey }])
            .unwrap();
        let await_alert = || {
            let mut status = scenario.testbed.command(scenario.testbed.active(), &["status"]);
            let mut is_raised =
                || format!("{:?}", status.output().unwrap()).contains("funds are past");
            scenario.eventually("the alert", || is_raised().then_some(()));
        };
        await_alert();
        scenario.take_over();
        await_alert();
        let open =
            format!("open {} 1000000", node.picket("peers").unwrap()["peer"].as_str().unwrap());
        scenario.eventually("its refusal", || {
            node.picket(&open).unwrap_err().contains("be 50000001 sat").then_some(())
        });

        node.picket("settings set funds.ceiling_sat=0").unwrap();
        scenario.pay(0, 2, 70_000);
        scenario.assert_punished(2, 70_000, || ());
        assert!(node.picket(&format!("wallet send {} 5000", elsewhere(Network::Regtest))).is_err());
        node.picket(&format!("wallet send {} 5000", elsewhere(Network::Bitcoin))).unwrap();
        scope(|threads| {
            threads.spawn(|| node.peer_opens(3).unwrap());
            let is_refusal = |seen: &_| format!("{seen:?}").contains("takes no such channel");
            scenario.wait_for("the peer's refusal", |seen| is_refusal(seen).then_some(()));
            node.picket("settings set funds.ceiling_sat=100_000_000").unwrap();
        });
        scenario.assert_nothing_stale();
    });
}

#[test]
fn a_standby_with_one_source_and_no_waiver_stops_only_new_channels() {
    isolated(|| {
        let node = Mainnet::start(Setup::with_peers(3));
        let scenario = &node.scenario;
        node.picket(&node.safe.check()).unwrap();
        (0..2).for_each(|peer| _ = node.peer_opens(peer).unwrap());
        let standby = scenario.testbed.active().others()[0];
        let waivers = Config::load(&scenario.testbed.config_path(standby)).unwrap().waivers_path();
        let waived = fs::read_to_string(&waivers).unwrap();
        fs::write(&waivers, waived.replace("one-chain-source", "")).unwrap();
        let says = |line: &[&str], words: &str| {
            let output = scenario.testbed.command(standby, line).output().unwrap();
            format!("{output:?}").contains(words).then_some(())
        };
        let (peer, fault) = (node.picket("peers").unwrap()["peer"].take(), "only one chain source");
        scenario.eventually("the alert", || says(&["status"], fault));
        assert!(says(&["open", peer.as_str().unwrap(), "1000000"], fault).is_some());
        assert!(says(&["upgrade", "check"], fault).is_some());

        scenario.testbed.restart(standby, Service::Node, None).unwrap();
        scenario.eventually("its start", || scenario.passes(standby, "standby").then_some(()));
        scenario.hand_over_to(standby);
        scenario.pay(0, 1, 10_000);
        fs::write(&waivers, waived).unwrap();
        node.peer_opens(2).unwrap();
    });
}

#[test]
fn an_empty_wallet_forwards_nothing_large_unless_the_operator_allows_it() {
    isolated(|| {
        let node = Mainnet::start(Setup::with_peers(2));
        let scenario = &node.scenario;
        node.picket(&node.safe.check()).unwrap();
        (0..2).for_each(|peer| _ = node.peer_opens(peer).unwrap());
        node.picket("settings reset channels.max_undefended_sat").unwrap();
        let payment = scenario.send(scenario.payment(0, 1, 900_000));
        assert_ne!(scenario.outcome(payment), Outcome::Settled);
        node.picket("settings set channels.max_undefended_sat=1_000_000").unwrap();
        scenario.pay(0, 1, 900_000);
    });
}

#[test]
fn a_total_loss_is_recovered_from_the_safe_alone() {
    isolated(|| {
        let node = Mainnet::start(Setup::with_peers(2));
        let (scenario, safe) = (&node.scenario, &node.safe);
        node.picket(&safe.check()).unwrap();
        let channels = [0, 1].map(|peer| node.peer_opens(peer).unwrap());
        scenario.pay(0, 1, 10_000);
        let config = Config::load(&scenario.testbed.config_path(HOST)).unwrap();
        let list = scenario.eventually("the list, with the peers' addresses", || {
            let list = fs::read_to_string(config.node_dir().join("channels.json")).ok()?;
            (!list.contains("[]") && list.contains(&channels[1].funding.to_string()))
                .then_some(list)
        });
        fs::write(safe.0.path().join("channels.json"), list).unwrap();
        scenario
            .testbed
            .inject(&Host::ALL.map(|it| Fault::new(Target::Host(it), Action::Kill, 600.0)));
        let are_dead = || Host::ALL.iter().all(|&it| !scenario.passes(it, "live")).then_some(());
        scenario.eventually("the end of all hosts", are_dead);
        fs::remove_file(config.path.with_file_name("../unseal.key")).unwrap();

        let to = elsewhere(Network::Bitcoin);
        let line = format!(
            "recover close-all --channels channels.json --to {to} --listen {LAB_ADDRESS}:9735"
        );
        mine_until_done(safe.command(&line).arg("--silent-hosts-are-off"), &scenario.chain);
        let mined = scenario.chain.blocks_since(None).unwrap().blocks;
        let outputs = mined.iter().flat_map(|it| &it.txdata).flat_map(|it| &it.output);
        let swept = outputs.filter(|it| it.script_pubkey == to.script_pubkey());
        assert!(swept.map(|it| it.value.to_sat()).sum::<u64>() > 9_990_000);
        let wallet = output(&mut safe.command("recover wallet")).unwrap();
        assert!(wallet.contains("xprv") && wallet.contains("84h/0h/0h"), "{wallet}");
    });
}

#[test]
fn a_graph_of_mainnets_size_is_synced_and_proved() {
    isolated(|| {
        let ((listener, queries), mut setup) = (Listener::new(), Setup::with_peers(2));
        setup.peers[0].routing = Some(listener);
        let node = Mainnet::start(setup);
        let (scenario, swarm) = (&node.scenario, node.scenario.swarm.clone());
        let source = [swarm.node_secret(PeerIndex(0))];
        let network = MadeUpNetwork::new(&source, 15_000, 50_000, &scenario.chain).unwrap();
        let capacity = network.capacity().to_sat() + 2 * node.specs[0].capacity_sat;
        spawn(move || queries.iter().for_each(|query| network.answer(&swarm, PeerIndex(0), query)));
        node.picket(&node.safe.check()).unwrap();
        (0..2).for_each(|peer| _ = node.peer_opens(peer).unwrap());
        let mut known = 0;
        while known < capacity {
            let now =
                || node.picket("graph").ok()?["capacity_sat"].as_u64().filter(|it| *it > known);
            known = scenario.eventually("more of the graph", now);
            scenario.pay(0, 1, 1_000);
        }
        assert_eq!(known, capacity);
        scenario.assert_safe();
    });
}
