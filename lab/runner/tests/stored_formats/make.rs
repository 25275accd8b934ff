//! Makes the fixtures of this version.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use picket_lab::{Scenario, Setup, executable};
use picket_testbed::{Action, Fault, Host, Target, isolated};

use crate::life::{self, QUESTIONS};
use crate::trouble::{self, Trouble};
use crate::{BLOCKS, RECORDED, Recorded, age, ask, fixture, level_2, run};

#[test]
#[ignore = "writes a new fixture into the source tree"]
fn the_fixture_of_this_version() {
    isolated(|| {
        let setup = Setup { floating_address: true, ..Setup::with_peers(5) };
        make("aged", setup, |scenario, folder| {
            life::do_one_of_each(scenario, folder, || _ = scenario.take_over());
            age::seal_and_trim(scenario, folder);
            (None, None)
        });
    });
}

#[test]
#[ignore = "writes a new fixture into the source tree"]
fn the_troubled_fixture_of_this_version() {
    isolated(|| {
        let mut setup = Setup::with_peers(5);
        setup.node.relays_store = true;
        make("troubled", setup, |scenario, folder| (Some(trouble::cause(scenario, folder)), None));
    });
}

#[test]
#[ignore = "writes a new fixture into the source tree"]
fn the_fixture_of_this_version_with_all_that_level_2_added() {
    isolated(|| {
        make("level-2", Setup::with_peers(5), |scenario, folder| {
            life::do_one_of_each(scenario, folder, || _ = scenario.take_over());
            (None, Some(level_2::do_one_of_each(scenario, folder)))
        });
    });
}

type Leftovers = (Option<Trouble>, Option<level_2::Left>);

fn make(kind: &str, mut setup: Setup, live: impl FnOnce(&Scenario, &Path) -> Leftovers) {
    let said = Command::new(executable("picket").unwrap()).arg("--version").output().unwrap();
    let version = String::from_utf8(said.stdout).unwrap().replace("picket", "");
    let archive = fixture(&format!("{}-{kind}", version.trim()));
    assert!(!archive.exists(), "{} exists, and a fixture never changes", archive.display());
    let scratch = tempfile::tempdir().unwrap();
    let folder = scratch.path().join("cluster");
    setup.node.keep = Some(folder.clone());
    let scenario = Scenario::start(setup);
    let picket = |line: &str| scenario.eventually(line, || ask(&folder, line).ok());
    let (trouble, level_2) = live(&scenario, &folder);
    age::shrink_members(&scenario);
    // Other payments are pending in the checkpoint, and this one in the log after it.
    scenario.hold(2, 0, 90_000);
    // The marks and the lists of channels are written a little behind the log.
    std::thread::sleep(Duration::from_secs(10));

    let mut answers = QUESTIONS.map(|line| (line.to_owned(), picket(line)));
    // Whether a peer is connected is not stored.
    answers[0].1.iter_mut().for_each(|channel| drop(channel.remove("state")));
    // The open invoice will expire.
    let (_, invoices) = answers.iter_mut().find(|(line, _)| line == "invoices").unwrap();
    invoices.iter_mut().skip(1).for_each(|invoice| drop(invoice.remove("state")));
    assert!(trouble.is_some() || answers.iter().all(|(_, rows)| !rows.is_empty()), "{answers:?}");
    let fundings = scenario.channels.iter().map(|channel| channel.funding);
    let fundings = fundings.chain(level_2.as_ref().map(|left| left.funded));
    let macaroons = level_2.is_some().then(|| ("macaroon".to_owned(), picket("macaroon")));
    let recorded = Recorded {
        node_id: scenario.testbed.node_id().to_string(),
        open: fundings.filter(|it| scenario.chain.spender(*it).unwrap().is_none()).collect(),
        trouble,
        level_2,
        answers: answers.into_iter().chain(macaroons).collect(),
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
