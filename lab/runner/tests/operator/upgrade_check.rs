//! `picket upgrade check` passes only if the node would be whole after the restart.

use std::fs;

use picket_lab::{Scenario, Setup};
use picket_simchain::Service;
use picket_testbed::isolated;

use crate::wait_for_standbys;

#[test]
fn the_check_refuses_a_wrong_data_dir_a_dead_source_and_standbys_that_are_not_ready() {
    isolated(|| {
        let scenario = &Scenario::start(Setup::with_peers(1));
        wait_for_standbys(scenario);
        let host = scenario.testbed.active();
        let await_verdict = |words: &str| {
            scenario.eventually(words, || {
                let check = scenario.testbed.command(host, &["upgrade", "check"]).output().unwrap();
                let said = if check.status.success() { check.stdout } else { check.stderr };
                String::from_utf8(said).unwrap().contains(words).then_some(())
            })
        };
        await_verdict("can restart");

        let path = scenario.testbed.config_path(host);
        let sound = fs::read_to_string(&path).unwrap();
        for (key, value, words) in
            [("data_dir", "/mistyped", "`data_dir`"), ("url", "http://127.0.0.1:1", "`[[chain]]`")]
        {
            let edit = |line: &str| match line.starts_with(&format!("{key} =")) {
                true => format!("{key} = {value:?}\n"),
                false => format!("{line}\n"),
            };
            fs::write(&path, String::from_iter(sound.lines().map(edit))).unwrap();
            await_verdict(words);
        }
        fs::write(&path, sound).unwrap();

        (0..3).for_each(|source| scenario.chain.set_service(source, Service::CutOff).unwrap());
        await_verdict("is not ready");
    });
}
