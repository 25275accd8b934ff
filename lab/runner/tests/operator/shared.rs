//! Settings and tokens are the cluster's, whatever one host's files say.

use std::fs;
use std::path::PathBuf;

use picket_lab::Scenario;
use picket_peers::{ChannelSpec, Outcome, Payment, PeerIndex, Routing};
use picket_testbed::{Action, Fault, Host, Service, Target, isolated};
use serde_json::Value;

use crate::{picket, restart_and_hand_over, wait_for_rows, wait_for_standbys};

fn admin_token(scenario: &Scenario, host: Host) -> PathBuf {
    scenario.testbed.config_path(host).with_file_name("admin.token")
}

fn assert_rate(scenario: &Scenario, rate_ppm: u32) {
    let rates: Vec<_> =
        picket(scenario, "fees").iter().map(|row| row["rate_ppm"].clone()).collect();
    assert_eq!(rates, [rate_ppm; 2]);
}

/// Pays between channels 0 and 1 until the log has been trimmed.
pub fn wait_for_checkpoint(scenario: &Scenario) {
    let first = scenario.log_keys().end;
    scenario.eventually("the log to be trimmed", || {
        let payments = [0, 1].repeat(100).into_iter();
        let send = |from| scenario.send(scenario.payment(from, 1 - from, 1_000));
        for payment in payments.map(send).collect::<Vec<_>>() {
            assert_eq!(scenario.outcome(payment), Outcome::Settled);
        }
        (scenario.log_keys().start > first).then_some(())
    });
}

#[test]
fn a_host_with_other_files_changes_neither_the_fees_nor_the_tokens() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let host = scenario.testbed.active().others()[1];
        let path = scenario.testbed.config_path(host);
        let text = fs::read_to_string(&path).unwrap();
        fs::write(&path, text.replace("#rate_ppm = 100", "rate_ppm = 1")).unwrap();
        fs::write(admin_token(&scenario, host), "revoked".repeat(8)).unwrap();
        restart_and_hand_over(&scenario, host);

        let refusal = scenario.ask(host, "wallet address").unwrap_err();
        assert!(refusal.contains("revoked"), "{refusal}");
        picket(&scenario, "wallet address");
        assert_rate(&scenario, 100);
        let warns = |row: &Value| {
            let reason = row["reason"].as_str().unwrap();
            reason.contains("`fees.rate_ppm`") && reason.contains("admin token")
        };
        wait_for_rows(&scenario, "status", |rows| warns(&rows[host.index()]));
    });
}

#[test]
fn an_edit_is_named_with_no_restart_and_a_host_on_another_network_is_refused() {
    isolated(|| {
        let scenario = Scenario::with_peers(1);
        let host = scenario.testbed.active().others()[1];
        let path = scenario.testbed.config_path(host);
        let text = fs::read_to_string(&path).unwrap();
        for (edit, remark) in
            [("rate_ppm = 1", "`fees.rate_ppm`"), ("rate_ppm =", "no longer loads")]
        {
            fs::write(&path, text.replace("#rate_ppm = 100", edit)).unwrap();
            let warns = |row: &Value| row["reason"].as_str().is_some_and(|it| it.contains(remark));
            wait_for_rows(&scenario, "status", |rows| warns(&rows[host.index()]));
        }

        fs::write(&path, text.replace("\"regtest\"", "\"signet\"")).unwrap();
        scenario.testbed.restart(host, Service::Node, None).unwrap();
        scenario.eventually("the refusal", || {
            let log = scenario.testbed.log(host, Service::Node);
            log.contains("the cluster is on regtest, and this host's file says signet")
                .then_some(())
        });
    });
}

#[test]
fn the_former_default_fees_outlast_a_second_change_and_a_takeover() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let routing = Routing::AtPolicy(scenario.channels[1].policy);
        picket(&scenario, "settings set fees.base_msat=2000");
        picket(&scenario, "settings set fees.rate_ppm=500");
        scenario.take_over();
        let payment = scenario.send(Payment { routing, ..scenario.payment(0, 1, 50_000) });
        assert_eq!(scenario.outcome(payment), Outcome::Settled);
    });
}

#[test]
fn the_former_default_fees_last_although_the_actives_clock_is_outvoted() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let (active, policy) = (scenario.testbed.active(), scenario.channels[1].policy);
        let step = Action::ClockStep { step_s: -900.0 };
        let struck = scenario.testbed.inject(&[Fault::new(Target::Instance(active), step, 300.0)]);
        assert_eq!(struck[0].no_effect, None);
        scenario.eventually("the host to notice", || {
            scenario.testbed.log(active, Service::Node).contains("clock differs").then_some(())
        });
        picket(&scenario, "settings set fees.rate_ppm=5000");
        let routing = Routing::AtPolicy(policy);
        let payment = scenario.send(Payment { routing, ..scenario.payment(0, 1, 50_000) });
        assert_eq!(scenario.outcome(payment), Outcome::Settled);
    });
}

#[test]
fn a_host_that_cannot_load_the_log_shows_nothing_to_a_revoked_token_in_its_files() {
    isolated(|| {
        let scenario = Scenario::with_peers(1);
        let (testbed, stale) = (&scenario.testbed, scenario.testbed.active().others()[1]);
        let rotated = testbed.active();
        scenario.ask(rotated, "token rotate readonly").unwrap();
        let note = testbed.config_path(stale).with_file_name("learned/revoked.tokens");
        scenario.eventually("the note", || note.exists().then_some(()));
        let status = |holder| {
            let host = stale.to_string();
            format!("{:?}", testbed.command(holder, &["status", "--host", &host]).output().unwrap())
        };
        testbed.inject(&Host::ALL.map(|it| Fault::new(Target::Member(it), Action::Kill, 600.0)));
        testbed.restart(stale, Service::Node, None).unwrap();
        scenario.eventually("its status", || status(rotated).contains("loading").then_some(()));
        assert!(status(stale).contains("cannot be checked here"));

        testbed.inject(&stale.others().map(|it| Fault::new(Target::Host(it), Action::Kill, 600.0)));
        testbed.restart(stale, Service::Node, None).unwrap();
        scenario.eventually("its start", || scenario.passes(stale, "live").then_some(()));
        assert!(status(stale).contains("cannot be checked here"));
    });
}

#[test]
fn a_rotated_token_works_at_once_everywhere_and_the_old_one_never_again() {
    isolated(|| {
        let scenario = Scenario::with_peers(1);
        let [rotated, stale] = scenario.testbed.active().others();
        let admits = |holder, host| {
            let answer = scenario.ask(holder, &format!("wallet address --host {host}"));
            answer.map_err(|error| assert!(error.contains("revoked"), "{error}")).is_ok()
        };
        let everywhere = |holder| Host::ALL.map(|host| admits(holder, host));
        let tokens = picket(&scenario, "token rotate admin --keep-old");
        assert_eq!([everywhere(rotated), everywhere(stale)], [[true; 3]; 2]);
        let old = tokens.iter().find(|row| row["on_this_host"] == false).unwrap();
        picket(&scenario, &format!("token revoke {}", old["id"].as_str().unwrap()));
        assert_eq!([everywhere(rotated), everywhere(stale)], [[true; 3], [false; 3]]);

        // No process remembers anything, and two hosts' files hold the old token.
        let epoch = scenario.testbed.epoch().epoch;
        let kill = |host| Fault::new(Target::Instance(host), Action::Kill, 1.0);
        scenario.testbed.inject(&Host::ALL.map(kill));
        scenario.testbed.wait_for_epoch_after(epoch, Scenario::PATIENCE).unwrap();
        wait_for_standbys(&scenario);
        assert_eq!([everywhere(rotated), everywhere(stale)], [[true; 3], [false; 3]]);

        // The seed is enough to replace a token that is lost.
        scenario.ask(stale, "token rotate admin").unwrap();
        assert_eq!([everywhere(rotated), everywhere(stale)], [[false; 3], [true; 3]]);
    });
}

#[test]
fn one_command_changes_fees_and_limits_for_every_later_active() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let (denied, _) = scenario.swarm.identity(PeerIndex(0));
        picket(&scenario, &format!("settings set fees.rate_ppm=900 channels.deny_peers={denied}"));
        assert_rate(&scenario, 900);

        // A standby that starts now finds the settings only in a checkpoint.
        // The payments on the way have the old rate, and its grace.
        wait_for_checkpoint(&scenario);
        restart_and_hand_over(&scenario, scenario.testbed.active().others()[1]);
        assert_rate(&scenario, 900);

        let channel = ChannelSpec {
            peer: PeerIndex(0),
            capacity_sat: 1_000_000,
            push_msat: 0,
            announced: true,
        };
        let open = || scenario.swarm.open_channels(&[channel], Scenario::PATIENCE / 6);
        scenario.pay(0, 1, 1_000);
        assert!(open().is_err());
        picket(&scenario, "settings reset channels.deny_peers");
        open().unwrap();
    });
}
