//! Old forwards leave a running cluster for files.

use std::fs;
use std::process::Command;

use picket_config::Config;
use picket_history::{ERA_SEGMENTS, Entry, Forward};
use picket_lab::{Age, Scenario, Setup};
use picket_testbed::{Action, Fault, Host, Service, Target, isolated};

use crate::picket;

#[test]
fn old_forwards_leave_once_all_three_hosts_have_archived_them() {
    isolated(|| {
        let scratch = tempfile::tempdir().unwrap();
        let [unix_ms, incoming_scid, outgoing_scid, amount_msat, fee_msat] = [1_000; 5];
        let forward = Forward { unix_ms, incoming_scid, outgoing_scid, amount_msat, fee_msat };
        let filler = Entry::RetiredHtlc { channel: 0, htlc: vec![0; 1 << 20] };
        let fillers = std::iter::repeat_n(filler, ERA_SEGMENTS as usize);
        let entries = [Entry::Forward(forward)].into_iter().chain(fillers);
        let heritage = Some(Age::of(entries, &scratch.path().join("past")).unwrap().heritage);
        let scenario = &Scenario::start(Setup { heritage, ..Setup::with_peers(2) });

        let folder = |host| Config::load(&scenario.testbed.config_path(host)).unwrap().node_dir();
        let has_run = |host| {
            let mut runs = fs::read_dir(folder(host).join("history/runs")).unwrap();
            runs.any(|run| run.unwrap().file_name().to_string_lossy().starts_with("forwards-"))
        };
        for host in Host::ALL {
            assert_eq!(picket(scenario, "forwards --since 1970-01-01").len(), 1);
            let path = scenario.testbed.config_path(host);
            let config = fs::read_to_string(&path).unwrap();
            fs::write(path, config.replace("[node]", "[node]\narchive_forwards_after_days = 400"))
                .unwrap();
            scenario.testbed.restart(host, Service::Node, None).unwrap();
            let file = folder(host).join("archive/forwards-000001.parquet");
            scenario.eventually("the file", || file.exists().then_some(()));
        }
        scenario.eventually("a query to be sent to the file", || {
            let answer = scenario.ask(Host::ALL[0], "forwards --since 1970-01-01");
            answer.err().filter(|refusal| refusal.to_string().contains("forwards-000001.parquet"))
        });
        assert!(Host::ALL.into_iter().all(has_run), "the runs stay for a day");
        // A disk with no room to spare ends their day at once.
        let short = scenario.testbed.active().others()[0];
        let (history, small) = (folder(short).join("history"), scratch.path().join("small"));
        let away =
            scenario.testbed.inject(&[Fault::new(Target::Instance(short), Action::Kill, 600.0)]);
        let script = r#"mkdir "$2"; mount -t tmpfs none "$2"; cp -a "$1/." "$2"; mount --move "$2" "$1"
            mount -o "remount,size=$(du -sk "$1" | cut -f1)k" "$1""#;
        let moved =
            Command::new("sh").args(["-ec", script, "sh"]).args([&history, &small]).status();
        assert!(moved.unwrap().success());
        scenario.testbed.undo(away[0].id);
        scenario.eventually("the runs to go", || (!has_run(short)).then_some(()));
        assert!(
            Command::new("mount")
                .args(["-o", "remount,size=4g"])
                .arg(&history)
                .status()
                .unwrap()
                .success()
        );
        scenario.hand_over_to(short);
        let refusal = scenario.eventually("its answer", || {
            let refusal = scenario.ask(short, "forwards --since 1970-01-01").unwrap_err();
            refusal.contains("parquet").then_some(refusal)
        });
        assert!(refusal.contains("forwards-000001.parquet"), "{refusal}");
        scenario.pay(0, 1, 1_000);
        assert_eq!(picket(scenario, "forwards").len(), 1);
        picket(scenario, "balance");
    });
}
