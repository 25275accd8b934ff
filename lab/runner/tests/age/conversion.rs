//! HTLCs that level 1 stored are still punished after the conversion.

use std::fs;
use std::thread::sleep;
use std::time::{Duration, Instant};

use picket_history::run::TableId;
use picket_lab::{Age, Scenario};
use picket_testbed::{Action, Host, Layout, Target, isolated};
use rand::seq::IndexedRandom;
use strum::VariantArray;

use crate::*;

/// Takes the power of one of `hosts`, at any moment of the next half second.
fn cut_power(scenario: &Scenario, hosts: &[Host]) {
    let (host, after_ms) = (*hosts.choose(&mut rand::rng()).unwrap(), rand::random_range(0..500));
    println!("{host} loses power after {after_ms} ms");
    sleep(Duration::from_millis(after_ms));
    heal(scenario, strike(scenario, Target::Host(host), Action::PowerLoss));
}

/// Takes any host's power once it has made any number of that step's files. The conversion waits for it.
fn cut_power_in_step(scenario: &Scenario, step: usize) {
    let (host, tables) = (*Host::ALL.choose(&mut rand::rng()).unwrap(), TableId::VARIANTS.len());
    let (files, began) = (step * tables + rand::random_range(1..=tables), Instant::now());
    let folder = history(scenario, host).join("runs");
    while names(&folder).len() < files {
        assert!(began.elapsed() < Scenario::PATIENCE, "{host} does not convert");
        sleep(Duration::from_millis(1));
    }
    let fault = strike(scenario, Target::Host(host), Action::PowerLoss);
    println!("{host} lost power with {} files, for {files}", names(&folder).len());
    heal(scenario, fault);
}

#[test]
fn a_host_that_was_wiped_after_the_conversion_punishes_older_htlcs_through_power_losses() {
    isolated(|| {
        let scratch = tempfile::tempdir().unwrap();
        let age = Age { attempts: 400_000, closed_channels: 0 };
        let past = age.build_to_a_fold(&scratch.path().join("past"), false).unwrap();
        let segment = past.history.tip().number + 1;
        // No host can convert while a file has the name of the runs' folder.
        fs::write(past.heritage.folder.join("runs"), []).unwrap();
        let scenario = &start(past, Layout { bits_per_s: Some(60e6), ..Layout::default() });
        seal_a_segment(scenario);
        let file = |host| history(scenario, host).join(format!("{segment:010}.segment"));
        let is_saved = || Host::ALL.into_iter().all(|host| file(host).exists()).then_some(());
        scenario.eventually("the cheaters' segment", is_saved);

        for host in Host::ALL {
            fs::remove_file(history(scenario, host).join("runs")).unwrap();
        }
        (0..3).for_each(|step| cut_power_in_step(scenario, step));
        await_metric(scenario, "history_folded_segments", segment as f64);
        await_status(scenario, Host::ALL[0], "It is safe");

        // It punishes the first cheater from the others' blocks, since it can copy nothing.
        let wiped = scenario.testbed.active().others()[0];
        let pause = strike(scenario, Target::Instance(wiped), Action::Kill);
        scenario.testbed.undo(strike(scenario, Target::Host(wiped), Action::WipeDisk));
        let (folder, obstacle) = (history(scenario, wiped), history(scenario, wiped).join("parts"));
        fs::create_dir_all(&folder).and_then(|()| fs::write(&obstacle, [])).unwrap();
        heal(scenario, pause);
        await_status(scenario, wiped, "Touch no other");
        assert!(!scenario.passes(wiped, "standby"));
        scenario.hand_over_to(wiped);
        scenario.assert_punished(CHEATERS[0], HTLC_SAT, || {});
        assert_eq!((scenario.testbed.active(), names(&folder.join("runs"))), (wiped, vec![]));

        // And the second from its own copy, with no other instance left.
        fs::remove_file(&obstacle).unwrap();
        scenario.eventually("the copy to begin", || obstacle.exists().then_some(()));
        cut_power(scenario, &[wiped]);
        cut_power(scenario, &Host::ALL);
        await_status(scenario, wiped, "It is safe");
        for other in wiped.others() {
            strike(scenario, Target::Instance(other), Action::Kill);
        }
        // A start may save the segment again as it reads the log, so a folder takes its place.
        fs::remove_file(file(wiped)).ok();
        fs::create_dir(file(wiped)).unwrap();
        scenario.assert_punished(CHEATERS[1], HTLC_SAT, || cut_power(scenario, &[wiped]));
        assert!(!file(wiped).is_file(), "the HTLC came from a run");
        scenario.assert_nothing_stale();
    });
}
