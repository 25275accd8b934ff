//! What keeps the history from being folded, and how the operator ends that.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::sync::mpsc;

use picket_config::Config;
use picket_history::{Change, Entry};
use picket_lab::{Age, Scenario, Setup};
use picket_log::{Observed, Observer};
use picket_router::{Item, Record};
use picket_testbed::{Host, Service, isolated};

fn mount(folder: &Path, options: &str) {
    let mut mount = Command::new("mount");
    assert!(
        mount.args(["-t", "tmpfs", "-o", options, "none"]).arg(folder).status().unwrap().success()
    );
}

fn history(scenario: &Scenario, host: Host) -> PathBuf {
    Config::load(&scenario.testbed.config_path(host)).unwrap().node_dir().join("history")
}

#[track_caller]
fn await_folded(scenario: &Scenario, segments: f64) {
    let names = ["picket_history_folded_segments".to_owned()];
    scenario.eventually("a fold", || scenario.metrics(&names).filter(|it| it[0] == segments));
}

fn record_that_writes_off_runs(scenario: &Scenario, write_off: impl FnOnce()) -> Vec<Item> {
    let config = Config::load(&scenario.testbed.config_path(Host::ALL[0])).unwrap();
    let (store, (sender, log)) = (picket_store::store_options(&config).unwrap(), mpsc::channel());
    let _observer = Observer::start(&store, move |_, it| _ = sender.send(it)).unwrap();
    while !matches!(log.recv_timeout(Scenario::PATIENCE).unwrap(), Observed::Head(_)) {}
    write_off();
    let is_of_runs = |item: &Item| matches!(item, Item::History(Change::RunsWrittenOff(_)));
    scenario.eventually("its record", || {
        log.try_iter().find_map(|observed| {
            let Observed::Record { bytes, .. } = observed else { return None };
            Some(Record::decode(&bytes).unwrap()).filter(|items| items.iter().any(is_of_runs))
        })
    })
}

#[test]
fn conversion_waits_for_room_on_a_small_disk_and_folding_goes_on_once_all_is_written_off() {
    isolated(|| {
        let scratch = tempfile::tempdir().unwrap();
        let age = Age { attempts: 180_000, ..Age::default() };
        let past = age.build_to_a_fold(&scratch.path().join("past"), false).unwrap();
        assert_eq!(past.history.tip().number, 15);
        // No host can convert while a file has the name of the runs' folder.
        fs::write(past.heritage.folder.join("runs"), []).unwrap();
        let scenario =
            &Scenario::start(Setup { heritage: Some(past.heritage), ..Setup::with_peers(2) });
        let ask = |line| scenario.ask(scenario.testbed.active(), line);

        let small = scenario.testbed.active().others()[0];
        mount(&history(scenario, small), "size=12m");
        scenario.eventually("the shortage", || {
            let status = scenario.testbed.command(small, &["status"]).output().unwrap().stdout;
            String::from_utf8(status)
                .unwrap()
                .contains("fold its history: its disk needs")
                .then_some(())
        });
        mount(&history(scenario, small), "remount,size=100m");
        for host in small.others() {
            fs::remove_file(history(scenario, host).join("runs")).unwrap();
        }
        await_folded(scenario, 8.0);

        let folders = Host::ALL.map(|host| history(scenario, host));
        let runs = |folder: &PathBuf| fs::read_dir(folder.join("runs")).map_or(0, Iterator::count);
        let all = folders.each_ref().map(runs);
        folders.iter().for_each(|it| fs::rename(it.join("runs"), it.join("gone")).unwrap());
        let are_back = || (folders.each_ref().map(runs) == all).then_some(());
        scenario.eventually("the segments to be folded again", are_back);

        let files =
            fs::read_dir(folders[0].join("runs")).unwrap().map(|it| it.unwrap().file_name());
        let mut names = files.map(|name| format!("runs/{}", name.display()));
        let htlcs = names.find(|name| name.starts_with("runs/penalty-")).unwrap();
        let backup = fs::read(folders[0].join(&htlcs)).unwrap();

        scenario.eventually("all files to be gone", || {
            folders.iter().for_each(|folder| _ = fs::remove_dir_all(folder));
            let status = scenario.testbed.command(small, &["status"]).output().unwrap().stdout;
            let status = String::from_utf8(status).unwrap();
            (status.matches("7 history segments are lost").count() == 3).then_some(())
        });
        let record = record_that_writes_off_runs(scenario, || {
            scenario
                .eventually("the write-off", || ask("write-off-history --accept-data-loss").ok());
        });
        let is_loss = |it: &&Item| matches!(it, Item::History(Change::Add(Entry::WrittenOff(_))));
        assert_eq!(record.iter().filter(is_loss).count(), 8, "a crash could split the write-off");
        (0..20).for_each(|_| scenario.pay(0, 1, 5_000));
        await_folded(scenario, 16.0);
        scenario.eventually("the books to add up", || ask("balance").ok());

        // No manifest lists this file any more. A host asks for such files as it starts.
        let [keeper, starter] = scenario.testbed.active().others();
        fs::write(history(scenario, keeper).join(&htlcs), &backup).unwrap();
        fs::write(history(scenario, keeper).join("0000000099.segment"), "foreign").unwrap();
        scenario.testbed.restart(starter, Service::Node, None).unwrap();
        let copy = history(scenario, starter).join(&htlcs);
        scenario.eventually("its copy", || fs::read(&copy).ok().filter(|it| *it == backup));
        scenario.eventually("a copy of the segment past the tip", || {
            let mut aside = fs::read_dir(history(scenario, starter).join("aside")).ok()?.flatten();
            aside.find(|file| fs::read(file.path()).is_ok_and(|it| it == b"foreign"))
        });
        for host in scenario.testbed.active().others() {
            scenario
                .eventually("a whole standby", || scenario.passes(host, "standby").then_some(()));
        }
    });
}
