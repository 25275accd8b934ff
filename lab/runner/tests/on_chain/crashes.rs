//! An input that would crash every successor, shown by deliberate panics, stops only its own sender.

use std::fs;

use lightning::ln::msgs::WarningMessage;
use lightning::ln::types::ChannelId;
use picket_api::proto::lnrpc::FeeReportRequest;
use picket_lab::{Node, Setup, executable};
use picket_peers::{Message, Outcome, Payment, PeerIndex};
use picket_testbed::{Host, Service};
use tokio::runtime::Runtime;

use crate::lnd_calls::standby;
use crate::stage::{SHARE, Stage, output, with_setup};

fn with_panics(setup: Setup, test: impl FnOnce(&Stage) + Send) {
    let (picket, sabotage) = (executable("picket-sabotaged").unwrap(), "panic_on_input".into());
    let node = Node { picket: Some(picket), sabotage: Some(sabotage), ..Node::default() };
    with_setup(Setup { node, ..setup }, test);
}

/// Does `harm` until the active says that it has set `suspect` aside.
#[track_caller]
fn until_set_aside(stage: &Stage, suspect: &str, mut harm: impl FnMut()) {
    let alert = format!("{suspect} is set aside");
    stage.eventually(&alert, || {
        harm();
        let mut hosts = stage.ask(Host::ALL[0], "status").ok()?.into_iter();
        hosts.find(|host| host["role"] == "active" && host.to_string().contains(&alert))
    });
    stage.eventually("the metric", || stage.metric("inputs_set_aside").filter(|it| *it == 1.0));
}

fn send_poison(stage: &Stage, peer: usize) {
    let warning = WarningMessage { channel_id: ChannelId([0; 32]), data: "panic".into() };
    stage.swarm.send(PeerIndex(peer), Message::WarningMessage(warning.into()));
}

#[test]
fn a_peer_that_keeps_crashing_the_node_is_shut_out_and_the_others_forward() {
    with_panics(Setup::with_peers(3), |stage| {
        let (id, _) = stage.swarm.identity(PeerIndex(2));
        until_set_aside(stage, &format!("the peer {id}"), || send_poison(stage, 2));
        let crashes = || {
            Host::ALL.map(|host| stage.testbed.log(host, Service::Node).matches("panicked").count())
        };
        let (active, before) = (stage.testbed.active().index(), crashes());
        for _ in 0..20 {
            send_poison(stage, 2);
            stage.pay(0, 1, 10_000);
        }
        assert_eq!(crashes()[active], before[active]);
        assert!(stage.is_open(2));
    });
}

#[test]
fn strangers_are_shut_out_together_since_each_may_come_only_once() {
    let mut setup = Setup::with_peers(4);
    setup.channels.truncate(2);
    with_panics(setup, |stage| {
        let harm = || (2..4).for_each(|peer| send_poison(stage, peer));
        until_set_aside(stage, "every peer without a channel", harm);
        stage.pay(0, 1, 10_000);
    });
}

#[test]
fn a_close_that_keeps_crashing_the_node_holds_up_no_other_claim() {
    with_panics(Setup::with_peers(4), |stage| {
        // It leaves us a balance that ends in 666 msat.
        let poison = Payment { amount_msat: 10_000_334, ..stage.payment(0, 3, 0) };
        assert_eq!(stage.outcome(stage.send(poison)), Outcome::Settled);
        stage.wait_for_rest(3, 0);
        let [sound, _] = [2, 3].map(|peer| {
            stage.peer_closes(peer);
            stage.await_spend(stage.funding(peer))
        });
        stage.mine(2);
        until_set_aside(stage, "", || ());
        stage.wait_for_log("no new claim is made on it");
        stage.await_spend(output(&sound, SHARE));
        stage.pay(0, 1, 10_000);
    });
}

#[test]
fn a_source_that_keeps_crashing_the_node_is_left_for_another() {
    with_panics(Setup::with_peers(2), |stage| {
        let mut url = String::new();
        for path in Host::ALL.map(|host| stage.testbed.config_path(host)) {
            let mut settings: toml::Table = fs::read_to_string(&path).unwrap().parse().unwrap();
            let sources = settings["chain"].as_array_mut().unwrap();
            let mut second = sources[0].clone();
            url = format!("{}/panic", second["url"].as_str().unwrap().trim_end_matches('/'));
            second["url"] = url.clone().into();
            sources.push(second);
            fs::write(path, settings.to_string()).unwrap();
        }
        // Each instance reads its file as it starts.
        let has_crashed = |host| stage.testbed.log(host, Service::Node).contains("panicked");
        until_set_aside(stage, &format!("the chain source {url}"), || {
            if !has_crashed(stage.testbed.active()) {
                stage.try_picket(&["handover"]).ok();
            }
        });
        stage.pay(0, 1, 10_000);
    });
}

#[test]
fn a_method_that_keeps_crashing_the_node_is_refused() {
    with_panics(Setup::with_peers(2), |stage| {
        let runtime = Runtime::new().unwrap();
        let call = || runtime.block_on(standby(stage, &runtime).fee_report(FeeReportRequest {}));
        until_set_aside(stage, "the call /lnrpc.Lightning/FeeReport", || drop(call()));
        let refusal = call().unwrap_err();
        assert!(refusal.message().contains("is set aside"), "{refusal}");
        stage.picket(&["channels"]);
        stage.pay(0, 1, 10_000);
    });
}
