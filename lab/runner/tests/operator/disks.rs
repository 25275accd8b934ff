//! Hosts that run out of disk space.

use std::fs;
use std::path::{Path, PathBuf};
use std::process::Command;

use picket_config::Config;
use picket_lab::Scenario;
use picket_testbed::isolated;

use crate::{get, wait_for_rows};

/// Gives `folder` a file system of its own, and returns the file that fills it.
fn put_on_full_disk(folder: &Path) -> PathBuf {
    fs::create_dir_all(folder).unwrap();
    let mut mount = Command::new("mount");
    assert!(
        mount
            .args(["-t", "tmpfs", "-o", "size=4m", "none"])
            .arg(folder)
            .status()
            .unwrap()
            .success()
    );
    let filler = folder.join("filler");
    fs::write(&filler, vec![1; 5 << 20]).unwrap_err();
    filler
}

#[test]
fn two_full_disks_make_the_active_unhealthy_and_the_outage_outlives_its_epoch() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let before = scenario.testbed.epoch();
        let folders = before
            .host
            .others()
            .map(|host| Config::load(&scenario.testbed.config_path(host)).unwrap().node_dir());
        let fillers = folders.each_ref().map(|folder| put_on_full_disk(folder));
        scenario.eventually("the active to say why", || {
            let ready = get(scenario.testbed.active(), "/health/ready");
            (ready.starts_with("HTTP/1.0 503") && ready.contains("reads no peer")).then_some(())
        });
        let is_named = |refusal: &String| refusal.contains("enough disk space");
        scenario
            .eventually("status", || scenario.ask(before.host, "status").err().filter(is_named));

        let kept = Config::load(&scenario.testbed.config_path(before.host)).unwrap().node_dir();
        scenario.eventually("its note", || kept.join("outages.json").exists().then_some(()));
        let stopped = scenario.testbed.epoch().epoch;
        scenario.take_over();
        fillers.iter().for_each(|filler| fs::remove_file(filler).unwrap());
        wait_for_rows(&scenario, "history", |rows| {
            rows.iter()
                .any(|row| row["epoch"].as_u64() <= Some(stopped) && row["cause"] == "store-full")
        });
        scenario.pay(0, 1, 10_000);
    });
}
