//! `picket upgrade check` passes only if the node would be whole after the restart.

use std::fs;

use picket_lab::{Scenario, Setup};
use picket_testbed::{Action, Fault, Host, Service, Target, isolated};
use serde_json::Value;

use crate::{get, wait_for_rows, wait_for_standbys};

fn await_verdict(scenario: &Scenario, host: Host, words: &str) {
    scenario.eventually(words, || {
        let check = scenario.testbed.command(host, &["upgrade", "check"]).output().unwrap();
        let said = if check.status.success() { check.stdout } else { check.stderr };
        String::from_utf8(said).unwrap().contains(words).then_some(())
    })
}

#[test]
fn the_check_refuses_a_wrong_data_dir_a_dead_source_and_standbys_that_are_not_ready() {
    isolated(|| {
        let scenario = &Scenario::start(Setup::with_peers(1));
        wait_for_standbys(scenario);
        let [host, other] = scenario.testbed.active().others();
        let await_verdict = |words: &str| await_verdict(scenario, host, words);
        await_verdict("can restart");

        let path = |host| scenario.testbed.config_path(host);
        let set = |host, (key, value): (&str, &str)| {
            let edit = |line: &str| match line.starts_with(&format!("{key} =")) {
                true => format!("{key} = {value:?}\n"),
                false => format!("{line}\n"),
            };
            let text = fs::read_to_string(path(host)).unwrap();
            fs::write(path(host), String::from_iter(text.lines().map(edit))).unwrap();
        };
        let (sound, dead_source) = (fs::read(path(host)).unwrap(), ("url", "http://127.0.0.1:1"));
        for (setting, words) in
            [(("data_dir", "/mistyped"), "`data_dir`"), (dead_source, "`[[chain]]`")]
        {
            set(host, setting);
            await_verdict(words);
            fs::write(path(host), &sound).unwrap();
        }

        let text = String::from_utf8(sound.clone()).unwrap();
        fs::write(path(host), text.replace("#store_peer = 9740", "store_peer = 9770")).unwrap();
        await_verdict("`ports.store_peer`");
        fs::write(path(host), format!("bind = \"10.9.0.77\"\n{text}")).unwrap();
        await_verdict("set `bind`");
        fs::write(path(host), &sound).unwrap();

        let folder = picket_config::Config::load(&path(host)).unwrap().node_dir();
        let note = path(host).with_file_name("learned/node.volume");
        fs::create_dir_all(note.parent().unwrap()).unwrap();
        fs::write(&note, format!("{}/history\n", folder.display())).unwrap();
        await_verdict("history is not mounted");
        fs::remove_file(note).unwrap();

        let store =
            scenario.testbed.inject(&[Fault::new(Target::Member(host), Action::Kill, 600.0)]);
        set(host, ("data_dir", "/mistyped"));
        await_verdict("`data_dir`");
        fs::write(path(host), &sound).unwrap();
        scenario.testbed.undo(store[0].id);

        // Once this host has the same fault, its restart is the cure.
        for (faulty, words) in [(other, "is not ready"), (host, "can restart")] {
            set(faulty, dead_source);
            scenario.testbed.restart(faulty, Service::Node, None).unwrap();
            let is_faulty = |row: &&Value| row.to_string().contains("127.0.0.1:1");
            let count = 1 + usize::from(faulty == host);
            wait_for_rows(scenario, "status", |rows| {
                rows.iter().filter(is_faulty).count() == count
            });
            fs::write(path(host), &sound).unwrap();
            await_verdict(words);
        }
    });
}

/// The source takes itself for current, so only the log shows that it is behind.
#[test]
fn the_check_refuses_a_source_that_lacks_blocks_which_the_node_has_seen() {
    isolated(|| {
        let scenario = &Scenario::start(Setup::with_peers(1));
        wait_for_standbys(scenario);
        let [host, _] = scenario.testbed.active().others();
        await_verdict(scenario, host, "can restart");
        let tip = scenario.chain.tip().unwrap().height;
        scenario.eventually("the node to see the tip", || {
            let metrics = get(scenario.testbed.active(), "/metrics");
            let seen = metrics.lines().find_map(|it| it.strip_prefix("picket_block_height "))?;
            (seen.parse() == Ok(f64::from(tip))).then_some(())
        });
        scenario.chain.set_service(0, picket_simchain::Service::Crashed(tip - 4)).unwrap();
        await_verdict(scenario, host, "and the node has seen");
    });
}
