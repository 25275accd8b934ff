//! `picket-lab run` as its users call it.

use std::fs;
use std::process::Command;

use serde_json::Value;

const SMALL: &str = include_str!("small.toml");

/// The exit status, the report and the page.
fn run(workload: &str) -> (i32, Value, String) {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("workload.toml"), workload).unwrap();
    let status = Command::new(env!("CARGO_BIN_EXE_picket-lab"))
        .args(["run", "workload.toml", "--report", "out/report.json"])
        .current_dir(&folder)
        .status()
        .unwrap();
    let read = |name| fs::read_to_string(folder.path().join("out").join(name)).unwrap();
    let report = serde_json::from_str(&read("report.json")).unwrap();
    (status.code().unwrap(), report, read("report.html"))
}

#[test]
fn an_unknown_field_is_not_run() {
    let (status, report, _) = run(&SMALL.replace("seed = 2", "seed = 2\nweather = 'fair'"));
    assert_eq!((status, &report["verdict"]), (2, &"not_run".into()));
    assert!(report["reasons"][0].as_str().unwrap().contains("`weather`"));
    assert_eq!(report["measured"]["takeovers"], Value::Null);
}

#[test]
fn more_peers_than_the_lab_can_connect_are_not_run() {
    let crowd = SMALL.replace("count = 40\nchannels = 40", "count = 900_000\nchannels = 900_000");
    let (status, report, _) = run(&crowd);
    assert_eq!((status, &report["verdict"]), (2, &"not_run".into()));
    assert!(report["reasons"][0].as_str().unwrap().contains("900004 peers"));
}

#[test]
fn payments_that_no_channel_can_carry_make_a_run_invalid() {
    let (status, report, _) = run(&SMALL.replace("[1, 50_000]", "[90_000_000, 99_000_000]"));
    assert_eq!((status, &report["verdict"]), (2, &"invalid".into()));
    assert!(report["reasons"][0].as_str().unwrap().contains("skipped"));
}

#[test]
fn a_takeover_is_measured_and_plotted() {
    let fault = "[[faults]]\nat_s = 4\ntarget = 'active'\naction = 'kill'\nfor_s = 1\n";
    // On a busy machine no payment ends before the fault, and only later ones are undisturbed.
    let long = SMALL.replace("_s = 8", "_s = 28");
    let (status, report, page) =
        run(&format!("{long}takeovers = 0\nprotected_after_s = 60\n{fault}"));
    assert_eq!((status == 0, report["measured"]["takeovers"].as_f64()), (false, Some(1.0)));
    let measured = report["measured"].as_object().unwrap();
    assert_eq!(measured.len(), 31);
    // Without relays, every connection enters at the active's host.
    let unmeasured = measured.iter().filter(|(_, value)| !value.is_number());
    assert_eq!(Vec::from_iter(unmeasured.map(|(name, _)| name)), ["outage_elsewhere_p50_s"]);
    assert!(report["faults"][0]["updates_in_flight"].is_u64());
    assert_eq!(report["faults"][0]["resume_s_by_class"]["leaf"]["sampled"], 40);
    let phases = report["faults"][0]["phases"].to_string();
    assert!(phases.contains("epoch committed") && phases.contains("ended connection replaced"));
    assert!(report["run"]["time_spent"]["commits_waiting"].as_f64() > Some(0.0));
    assert!(page.contains("sampled payment settled") && page.contains("lock-in with the payer: "));
    assert!(page.contains("<svg") && page.contains("fault 1"));
}

#[test]
fn the_nodes_log_and_metrics_say_where_its_time_went() {
    let cramped = SMALL.replace("silence_timeout_s", "max_htlcs = 1\nsilence_timeout_s");
    let cramped = cramped.replace("seed = 2", "seed = 2\nfloating_address = true");
    let (_, report, page) =
        run(&format!("{cramped}[[faults]]\nat_s = 2\ntarget = 'active'\naction = 'handover'"));
    let mut phases = report["faults"][0]["phases"].as_array().unwrap().iter();
    let resumed = phases.find(|it| it["name"] == "session resumed").expect("it is logged");
    assert!(
        resumed["p50_s"].as_f64() > Some(0.0)
            && resumed["p50_s"].as_f64() <= resumed["last_s"].as_f64()
    );
    assert!(report["run"]["time_spent"]["held_up"]["slots"]["seconds"].as_f64() > Some(0.0));
    assert!(page.contains("The limit `slots` held up"));
}

#[test]
fn round_trips_on_packets_show_in_waits_and_not_in_the_time_through_the_node() {
    let far = SMALL.replace("rtt_ms = 40", "rtt_ms = 400").replace("rtt_ms = 2", "rtt_ms = 300");
    let far = far.replace("seed = 2", "seed = 2\nfloating_address = true");
    let (_, report, _) = run(&format!("{far}outage_p99_s = 10"));
    assert!(report["run"]["wait_ms"]["p50"].as_f64().unwrap() > 1_200.0, "{:#}", report["run"]);
    assert!((0.0..150.0).contains(&report["run"]["own_through_ms"]["p50"].as_f64().unwrap()));
    assert_eq!(
        report["reasons"].as_array().unwrap().len(),
        1,
        "without a fault there is no outage"
    );
}

#[test]
fn a_wait_over_payments_is_taken_against_a_control_run() {
    // No payment ends before the fault, and each takes over a second.
    let far = SMALL.replace("rtt_ms = 40", "rtt_ms = 400").replace("rtt_ms = 2", "rtt_ms = 400");
    let far = far.replace(
        "count = 40",
        "count = 40\nloss_share = 0.002\nignores_icmp_share = 0.5\nmax_htlcs = 50",
    );
    let fault = "[[faults]]\nat_s = 0\ntarget = 'standby_host'\naction = 'lose_packets'\nfrom = 'peers'\nshare = 0.1";
    let (_, report, _) = run(&format!("{far}payments_over_10_s = 0\n{fault}"));
    let added = &report["faults"][0]["payments_added_wait_s"];
    assert_eq!(added["sampled"], report["run"]["attempts"], "{:#}", report["reasons"]);
    let [added, wait] =
        [&added["p50"], &report["run"]["wait_ms"]["p50"]].map(|it| it.as_f64().unwrap());
    assert!(wait > 1_000.0 && added * 1e3 < wait / 2.0, "{added} s of {wait} ms");
    assert_eq!(report["run"]["control_twins"], report["run"]["attempts"]);
}

fn survives_the_loss_of_a_zone(entry: &str) {
    let hosts = format!("[hosts]\nentry = '{entry}'\nmove_s = 1\nrtt_ms = 2\nsync_ms = 3\n");
    let fault = "[[faults]]\nat_s = 2\ntarget = 'active_host'\naction = 'power_loss'\nfor_s = 3";
    let (_, report, _) = run(&format!("{SMALL}first_forward_s = 10\n{hosts}{fault}"));
    // Other tests share the machine.
    let mut reasons = report["reasons"].as_array().unwrap().iter();
    assert_eq!(reasons.find(|it| !it.to_string().contains("100 ms late")), None);
}

#[test]
fn a_routed_address_leads_peers_to_the_successor() {
    survives_the_loss_of_a_zone("routed");
}

#[test]
fn a_proxy_leads_peers_to_the_successor() {
    survives_the_loss_of_a_zone("proxy");
}

#[test]
fn hosts_that_are_too_far_apart_for_the_default_failover_forward() {
    let (_, report, _) = run(&format!("{SMALL}[hosts]\nrtt_ms = 150"));
    assert!(report["measured"]["through_p50_ms"].as_f64() > Some(150.0), "{}", report["reasons"]);
}

#[test]
fn a_repeated_fault_keeps_its_target_and_has_one_clock() {
    let fault = "[[faults]]\nat_s = 2\ntarget = 'active'\naction = 'kill'\nfor_s = 0.5\n\
                 repeat = { times = 100, every_s = 2 }";
    let (_, report, _) = run(&format!("{SMALL}protected_after_s = 60\n{fault}"));
    assert_eq!(report["faults"].as_array().unwrap().len(), 1);
    assert_eq!(report["measured"]["takeovers"], 1.0);
    assert!((6.5..8.0).contains(&report["faults"][0]["undone_s"].as_f64().unwrap()));
    assert!(report["measured"]["protected_after_s"].as_f64().unwrap() > 0.0);
}

#[test]
fn churn_slow_readers_cheats_and_overlapping_faults_break_no_promise() {
    let (_, report, _) = run(include_str!("every_field.toml"));
    assert_eq!(report["verdict"], "passed", "{:#}", report["reasons"]);
}

/// The parts are processes beside the hosts here, each with an address of its own.
#[test]
fn a_run_in_three_parts_has_every_peer_and_one_report() {
    picket_testbed::isolated(|| {
        let hosts = picket_lab::Scenario::with_peers(2);
        let config = hosts.testbed.config_path(picket_testbed::Host::ALL[0]);
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("workload.toml"), SMALL).unwrap();
        let lab = |arguments: &str| {
            let mut command = Command::new(env!("CARGO_BIN_EXE_picket-lab"));
            command.args(arguments.split(' ')).current_dir(&folder);
            command
        };
        let parts = [1, 2, 3].map(|part| {
            let chain = picket_testbed::CHAIN_ADDRESS;
            let mut command = lab(&format!(
                "run workload.toml --report {part}.json --part {part}/3 --chain {chain} \
                 --peers-address 10.11.0.{part} --attach"
            ));
            command.arg(config.ancestors().nth(2).unwrap()).spawn().unwrap()
        });
        parts.into_iter().for_each(|mut part| _ = part.wait().unwrap());
        let merged = |parts: &str| {
            lab(&format!("merge {parts} --report whole.json")).status().unwrap();
            serde_json::from_slice::<Value>(&fs::read(folder.path().join("whole.json")).unwrap())
        };

        let whole = merged("1.json 2.json 3.json").unwrap();
        assert_eq!((&whole["run"]["peers"], &whole["run"]["channels"]), (&44.into(), &60.into()));
        assert!(
            whole["expected"].as_object().unwrap().keys().all(|it| whole["measured"][it] == 0.0)
        );
        for part in whole["parts"].as_array().unwrap() {
            assert!(part["run"]["signatures_checked"].as_u64() > Some(0));
            assert!(part["run"]["messages_checked"].as_u64() > Some(0));
        }
        assert_eq!(merged("1.json 3.json").unwrap()["verdict"], "not_run");
    });
}
