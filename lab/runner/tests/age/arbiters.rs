//! History that is made while a host is away outlives the other two.

use std::fs;

use picket_config::MemberConfig;
use picket_lab::Age;
use picket_testbed::{Action, Layout, MemberId, Target, isolated};

use crate::*;

/// A cluster whose sixteenth segment is about to be sealed, and the folders of its deposits.
fn start_five() -> (Scenario, [PathBuf; 2]) {
    let scratch = tempfile::tempdir().unwrap();
    let age = Age { attempts: 130_000, closed_channels: 10 };
    let past = age.build_to_a_fold(&scratch.path().join("past"), true).unwrap();
    let scenario = start(past, Layout { has_arbiters: true, ..Layout::default() });
    let vaults = MemberId::ARBITERS.map(|arbiter| {
        let config = MemberConfig::load(&scenario.testbed.config_path(arbiter)).unwrap();
        config.store_dir().join("deposits")
    });
    (scenario, vaults)
}

#[test]
fn a_host_that_was_away_gets_what_it_lacks_from_the_arbiters_once_the_other_two_are_gone() {
    isolated(|| {
        let (scenario, vaults) = &start_five();
        let active = scenario.testbed.active();
        let away = active.others()[0];
        let absence = strike(scenario, Target::Host(away), Action::PowerLoss);
        seal_a_segment(scenario);
        await_metric(scenario, "history_folded_segments", 16.0);

        let is_new = |name: &String| name.starts_with("penalty-0000000009");
        let name = names(&vaults[0]).into_iter().find(is_new).expect("it came before the adoption");
        assert!(!names(&vaults[0]).iter().any(|name| name.contains("-0000000008-")));
        let plain = fs::read(history(scenario, active).join("runs").join(&name)).unwrap();
        let kept = fs::read(vaults[0].join(&name)).unwrap();
        assert!(plain.chunks(16).zip(kept.chunks_exact(16)).all(|(plain, kept)| plain != kept));

        // Each arbiter in turn is replaced, and is given its files again.
        for (arbiter, vault) in MemberId::ARBITERS.into_iter().zip(vaults) {
            let wipe = strike(scenario, Target::whole_machine(arbiter), Action::WipeDisk);
            await_metric(scenario, "history_undeposited", 1.0);
            scenario.testbed.undo(wipe);
            await_metric(scenario, "history_undeposited", 0.0);
            await_metric(scenario, "arbiters_voting", 2.0);
            assert!(vault.join(&name).exists());
        }

        let others = away.others();
        _ = others.map(|other| strike(scenario, Target::Instance(other), Action::Kill));
        heal(scenario, absence);
        _ = others.map(|other| strike(scenario, Target::Host(other), Action::WipeDisk));
        scenario.assert_punished(CHEATERS[0], HTLC_SAT, || {});

        scenario.testbed.end_faults();
        await_status(scenario, away, "It is safe");
        await_metric(scenario, "history_lost", 0.0);
        let are_empty = || vaults.iter().all(|vault| names(vault).is_empty()).then_some(());
        scenario.eventually("the arbiters to drop their files", are_empty);
        scenario.assert_nothing_stale();
    });
}

#[test]
fn a_segment_that_one_host_sealed_alone_leaves_the_log_and_outlives_that_host() {
    isolated(|| {
        let (scenario, vaults) = &start_five();
        let alone = scenario.testbed.active();
        // So that it cannot fold.
        let drafts = history(scenario, alone).join("drafts");
        fs::remove_dir(&drafts).and_then(|()| fs::write(&drafts, [])).unwrap();
        let absences =
            alone.others().map(|it| strike(scenario, Target::Host(it), Action::PowerLoss));
        seal_a_segment(scenario);
        await_metric(scenario, "history_unfolded_segments", 8.0);
        for vault in vaults {
            assert!(names(vault).iter().any(|name| name.starts_with("0000000016")));
        }

        strike(scenario, Target::Instance(alone), Action::Kill);
        absences.into_iter().for_each(|absence| heal(scenario, absence));
        await_metric(scenario, "history_folded_segments", 16.0);
        scenario.assert_punished(CHEATERS[0], HTLC_SAT, || {});
        scenario.assert_nothing_stale();
    });
}

#[test]
fn an_arbiter_keeps_htlcs_until_it_has_their_run_and_its_damaged_files_are_replaced() {
    isolated(|| {
        let (scenario, vaults) = &start_five();
        let active = scenario.testbed.active();
        strike(scenario, Target::Host(active.others()[0]), Action::PowerLoss);
        seal_a_segment(scenario);
        await_metric(scenario, "history_folded_segments", 16.0);
        let is_new =
            |name: &String| name.starts_with("penalty-0000000009") && name.ends_with(".run");
        let [name, _] = vaults.each_ref().map(|vault| {
            scenario.eventually("the run's deposit", || names(vault).into_iter().find(is_new))
        });
        let stops = [active, active.others()[1]]
            .map(|it| strike(scenario, Target::Instance(it), Action::Kill));

        let sound = fs::read(vaults[0].join(&name)).unwrap();
        fs::write(vaults[0].join(&name), Vec::from_iter(sound.iter().map(|it| it ^ 1))).unwrap();
        // The other takes that run no more, and has a file that it replaced and one that all hosts have.
        fs::create_dir(vaults[1].join(format!("{name}.part"))).unwrap();
        fs::remove_file(vaults[1].join(&name)).unwrap();
        let [replaced, old] = [9, 1].map(|it| vaults[1].join(format!("{it:010}-0.segment")));
        [&replaced, &old].into_iter().for_each(|file| fs::write(file, []).unwrap());

        stops.into_iter().for_each(|stop| scenario.testbed.undo(stop));
        let is_mended = || fs::read(vaults[0].join(&name)).ok().filter(|it| *it == sound);
        scenario.eventually("the damaged file's replacement", is_mended);
        // The second clearing out begins once the first has ended.
        for _ in 0..2 {
            scenario.eventually("a clearing out", || (!old.exists()).then_some(()));
            fs::write(&old, []).unwrap();
        }
        assert!(replaced.exists());
    });
}

#[test]
fn the_active_that_made_the_deposits_removes_them_once_the_host_is_back() {
    isolated(|| {
        let (scenario, vaults) = &start_five();
        let away = scenario.testbed.active().others()[0];
        let absence = strike(scenario, Target::Host(away), Action::Kill);
        seal_a_segment(scenario);
        await_metric(scenario, "history_folded_segments", 16.0);
        let kept = || vaults.iter().flat_map(|vault| names(vault)).count();
        assert!(kept() > 0);
        heal(scenario, absence);
        scenario.eventually("their removal", || (kept() == 0).then_some(()));
    });
}
