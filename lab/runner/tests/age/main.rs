//! Clusters that start with a history, and lose machines.

mod arbiters;
mod conversion;
mod damage;

use std::fs;
use std::path::{Path, PathBuf};

use picket_config::Config;
use picket_lab::{Past, Scenario, Setup};
use picket_testbed::{Action, Fault, Host, Layout, Target};

/// The peers that cheat. The first two are honest.
const CHEATERS: [usize; 2] = [2, 3];
const HTLC_SAT: u64 = 70_000;

/// Starts a cluster whose next segment will have the cheaters' HTLCs.
fn start(past: Past, layout: Layout) -> Scenario {
    let faults = vec![Fault::new(Target::ActiveHost, Action::PowerLoss, 1.0)];
    let heritage = Some(past.heritage);
    let scenario = Scenario::start(Setup { heritage, faults, layout, ..Setup::with_peers(4) });
    scenario.chain.set_mining(false).unwrap();
    for cheater in CHEATERS {
        [HTLC_SAT, 10_000].into_iter().for_each(|sat| scenario.pay(0, cheater, sat));
    }
    scenario
}

fn seal_a_segment(scenario: &Scenario) {
    (0..20).for_each(|_| scenario.pay(0, 1, 5_000));
}

fn history(scenario: &Scenario, host: Host) -> PathBuf {
    Config::load(&scenario.testbed.config_path(host)).unwrap().node_dir().join("history")
}

fn names(folder: &Path) -> Vec<String> {
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.map(|file| file.file_name().into_string().unwrap()).collect()
}

/// Returns the fault's id. It lasts until it is undone.
fn strike(scenario: &Scenario, target: Target, action: Action) -> usize {
    let struck = scenario.testbed.inject(&[Fault::new(target, action, 3_600.0)]).remove(0);
    assert_eq!(struck.no_effect, None);
    struck.id
}

fn heal(scenario: &Scenario, fault: usize) {
    scenario.testbed.undo(fault);
    scenario
        .eventually("its host to protect the node", || scenario.testbed.faults()[fault].protected);
}

/// All that `picket status` prints.
fn status(scenario: &Scenario, host: Host) -> String {
    let output = scenario.testbed.command(host, &["status"]).output().unwrap();
    String::from_utf8([output.stdout, output.stderr].concat()).unwrap()
}

#[track_caller]
fn await_status(scenario: &Scenario, host: Host, text: &str) {
    scenario.eventually(text, || status(scenario, host).contains(text).then_some(()));
}

#[track_caller]
fn await_metric(scenario: &Scenario, name: &str, value: f64) {
    let names = [format!("picket_{name}")];
    scenario.eventually(name, || scenario.metrics(&names).filter(|it| it[0] == value));
}
