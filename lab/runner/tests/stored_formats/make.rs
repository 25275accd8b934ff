//! Makes the fixture of this version.

use std::fs;
use std::process::Command;
use std::time::Duration;

use bitcoin::{Address, Amount, TxOut};
use picket_lab::{Scenario, Setup, executable};
use picket_peers::{ChannelIndex, PeerIndex, Presence};
use picket_testbed::{Action, Fault, Host, Target, isolated};

use crate::client::{AMOUNT_SAT, Client, round};
use crate::{BLOCKS, RECORDED, Recorded, Rows, age, ask, fixture, run};

const QUESTIONS: [&str; 12] = [
    "channels",
    "channels --pending",
    "channels --closed",
    "invoices",
    "payments",
    "fees",
    "wallet",
    "export",
    "transactions",
    "coins",
    "actions",
    "forwards --since 2020-01-01",
];

#[test]
#[ignore = "writes a new fixture into the source tree"]
fn the_fixture_of_this_version() {
    isolated(make);
}

fn make() {
    let said = Command::new(executable("picket").unwrap()).arg("--version").output().unwrap();
    let version = String::from_utf8(said.stdout).unwrap().replace("picket", "");
    let archive = fixture(&format!("{}-aged", version.trim()));
    assert!(!archive.exists(), "{} exists, and a fixture never changes", archive.display());
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().join("cluster");
    let mut setup = Setup { floating_address: true, ..Setup::with_peers(5) };
    setup.node.keep = Some(folder.clone());
    let scenario = Scenario::start(setup);
    scenario.chain.set_mining(false).unwrap();
    let picket = |line: &str| scenario.eventually(line, || ask(&folder, line).ok());
    let mine_until = |line: &str, holds: &dyn Fn(Rows) -> bool| {
        scenario.eventually(line, || {
            scenario.chain.mine(1).unwrap();
            holds(picket(line)).then_some(())
        });
    };

    let address: Address<_> =
        picket("wallet address")[0]["address"].as_str().unwrap().parse().unwrap();
    let script_pubkey = address.assume_checked().script_pubkey();
    let deposit = TxOut { value: Amount::from_sat(3_000_000), script_pubkey };
    scenario.chain.fund(vec![deposit]).unwrap();
    scenario.take_over();
    let are_back = || picket("channels").iter().all(|row| row["state"] == "active");
    scenario.eventually("the peers", || are_back().then_some(()));
    for from in 0..5 {
        scenario.pay(from, (from + 1) % 5, 10_000 * (from as u64 + 1));
    }
    pay_ourselves(&scenario);
    picket("invoice 1234 --memo open --expiry 365d");
    scenario.assert_safe();

    scenario.swarm.close(ChannelIndex(3)).unwrap();
    mine_until("channels --closed", &|rows| rows.len() == 1);
    scenario.hold(0, 1, 70_000);
    scenario.hold(1, 2, 80_000);
    picket(&format!("fees {} --base-msat 7 --rate-ppm 77", scenario.channels[2].funding));
    picket(&format!("fees {} --max-htlc-msat 4000000000", scenario.channels[1].funding));
    scenario.swarm.set_presence(PeerIndex(4), Presence::Offline);
    let forced = scenario.channels[4].funding;
    picket(&format!("close --force {forced}"));
    scenario.eventually("the commitment", || scenario.chain.spender(forced).unwrap());
    mine_until("channels --pending", &|rows| rows.iter().any(|row| row["stage"] == "sweeping"));
    scenario.chain.mine(6).unwrap();
    age::seal_and_trim(&scenario, &folder);
    age::shrink_members(&scenario);
    // Two payments are pending in the checkpoint, and this one in the log after it.
    scenario.hold(2, 0, 90_000);
    // The marks and the lists of channels are written a little behind the log.
    std::thread::sleep(Duration::from_secs(10));

    let mut answers = QUESTIONS.map(|line| (line.to_owned(), picket(line)));
    // Whether a peer is connected is not stored.
    answers[0].1.iter_mut().for_each(|channel| drop(channel.remove("state")));
    // The open invoice will expire.
    let (_, invoices) = answers.iter_mut().find(|(line, _)| line == "invoices").unwrap();
    invoices[1].remove("state");
    assert!(answers.iter().all(|(_, rows)| !rows.is_empty()), "{answers:?}");
    let recorded = Recorded {
        node_id: scenario.testbed.node_id().to_string(),
        open: scenario.channels[..3].iter().map(|channel| channel.funding).collect(),
        answers: answers.into(),
    };
    let kill = |host| Fault::new(Target::Host(host), Action::Kill, 600.0);
    scenario.testbed.inject(&Host::ALL.map(kill));
    std::thread::sleep(Duration::from_secs(1));

    let blocks = scenario.chain.blocks_since(None).unwrap().blocks;
    fs::write(folder.join(BLOCKS), serde_json::to_vec(&blocks).unwrap()).unwrap();
    fs::write(folder.join(RECORDED), serde_json::to_vec_pretty(&recorded).unwrap()).unwrap();
    // Space that a log has only reserved becomes holes, which do not keep the three copies apart.
    let sparse = scratch.path().join("sparse");
    run(Command::new("cp").args(["--archive", "--sparse=always"]).args([&folder, &sparse]));
    let mut tar = Command::new("tar");
    tar.args(["--create", "--use-compress-program=xz -9", "--sparse", "--owner=0", "--group=0"]);
    tar.args(["--exclude=node.log", "--exclude=store.log", "--file"]).arg(&archive);
    run(tar.arg("--directory").arg(&sparse).arg("."));
}

/// Leaves a failed payment, one that succeeded, and a paid invoice.
fn pay_ourselves(scenario: &Scenario) {
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(scenario, scenario.testbed.active());
        let invoice = client.invoice().await;
        for short_msat in [1, 0] {
            let mut route = round(scenario, 0, [0, 0], &invoice, AMOUNT_SAT);
            route.total_amt_msat -= short_msat;
            let attempt = client.clone().send(invoice.r_hash.clone(), route).await.unwrap();
            assert_eq!(attempt.failure.is_some(), short_msat > 0);
        }
    });
}
