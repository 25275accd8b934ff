//! `lndmanage` and `bos`, unchanged, against a running cluster and across a takeover.
//!
//! `make test` installs both.

use std::fs;
use std::path::Path;
use std::process::Command;

use picket_lab::Scenario;
use picket_peers::{Outcome, PeerIndex};
use picket_testbed::{Action, Fault, Host, Target, host_address, isolated};
use serde_json::json;

/// The tools, set up as `docs/reference/api.md` says, to call one host.
struct Tools(tempfile::TempDir);

impl Tools {
    fn new(scenario: &Scenario, host: Host) -> Self {
        let (home, config) = (tempfile::tempdir().unwrap(), scenario.testbed.config_path(host));
        let file = |name| config.with_file_name(name).display().to_string();
        let (socket, ca) = (format!("{}:10009", host_address(host)), file("ca.crt"));
        let ini = format!(
            "[network]\nlnd_grpc_host = {socket}\ntls_cert_file = {ca}\nmacaroon_file = {}\n\
             [logging]\nloglevel = INFO\n[annotations]\n",
            file("readonly.token")
        );
        fs::write(home.path().join("config.ini"), ini).unwrap();
        let bos =
            json!({ "socket": socket, "cert_path": ca, "macaroon_path": file("admin.token") });
        fs::create_dir(home.path().join("picket")).unwrap();
        fs::write(home.path().join("picket/credentials.json"), bos.to_string()).unwrap();
        Self(home)
    }

    /// What a command prints, with each run of spaces and table rules as one space.
    fn run(&self, line: &str) -> String {
        let (program, arguments) = line.split_once(' ').unwrap();
        let installed = Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("tools/bin");
        let path = format!("{}:{}", installed.display(), std::env::var("PATH").unwrap());
        let mut command = Command::new("timeout");
        command.args(["120", program]).args(arguments.split(' ')).env_clear().env("PATH", path);
        command.envs(["HOME", "LNDMANAGE_HOME", "BOS_DATA_PATH"].map(|name| (name, self.0.path())));
        command.env("BOS_DEFAULT_SAVED_NODE", "picket").env("LNDMANAGE_RETENTION_MINUTES", "0");
        let output = command.output().unwrap();
        let printed =
            String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).replace('│', " ");
        assert!(output.status.success(), "{line}: {printed}");
        printed
            .lines()
            .map(|line| line.split_whitespace().collect::<Vec<_>>().join(" ") + "\n")
            .collect()
    }

    #[track_caller]
    fn expect(&self, line: &str, parts: &[&str]) {
        let printed = self.run(line);
        for part in parts {
            assert!(printed.contains(part), "`{line}` lacks {part:?}:\n{printed}");
        }
    }
}

#[test]
fn lndmanage_and_bos_show_true_values_across_a_takeover() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let tools = Tools::new(&scenario, scenario.testbed.active().others()[0]);
        let node_id = format!("pub key: {}", scenario.testbed.node_id());
        let [first, second] = [0, 1].map(|peer| scenario.swarm.identity(PeerIndex(peer)).0);
        // A payment of 1,000,000 sat enters on the first channel with its fee of 101 sat, and leaves
        // on the second. The peers funded both, so they pay 944 sat for each commitment.
        let check = |payments: u64, first_rate: &str| {
            let (moved, earned) = (payments * 1_000_000, payments * 101);
            let local = [5_000_000 + moved + earned, 5_000_000 - moved];
            let remote = local.map(|local| 10_000_000 - 944 - local);
            scenario.assert_safe();
            let balance = format!("{}\n", 10_000_000 + earned);
            scenario.eventually("the balance", || {
                tools.run("bos balance").starts_with(&balance).then_some(())
            });

            let received = format!("received (current channels): {}", moved + earned);
            let sent = format!("sent (current channels): {moved}");
            tools.expect(
                "lndmanage status",
                &[&node_id, "\nchannels: 2", "capacity: 20000000", &received, &sent],
            );
            let ids = [0, 1].map(|channel| scenario.channels[channel].short_channel_id);
            let balances = format!("10000000 {} {}", local[0], remote[0]);
            tools.expect(
                "lndmanage listchannels rebalance",
                &[&ids[0].to_string(), &balances, "peer-0"],
            );
            tools.expect(
                "lndmanage listchannels forwardings",
                &[&format!("{} {payments} ", ids[1]), &format!(" {earned}.00 ")],
            );
            let count = format!("total forwardings: {payments}\n");
            let fees = format!("{}: {} msat", ids[1], earned * 1000);
            tools.expect(
                "lndmanage report",
                &[&count, &fees, &format!("total forwarded: {moved} sat")],
            );

            let [first_row, second_row] =
                [(0, first), (1, second)].map(|(i, id)| format!("0.{:08} {id}", local[i]));
            let inbound = [0, 1].map(|i| format!(" 0.{:08} ", remote[i]));
            tools.expect(
                "bos peers",
                &[&first_row, &second_row, &inbound[0], &inbound[1], "peer-1"],
            );
            tools.expect(
                "bos fees",
                &[&format!("(100) {second}"), &format!("({first_rate}) {first}")],
            );
        };
        scenario.pay(0, 1, 1_000_000);
        check(1, "100");

        tools.expect(
            &format!("bos fees --to {first} --set-fee-rate 55"),
            &[&format!("(55) {first}")],
        );
        let held = scenario.hold(0, 1, 1_000_000);
        scenario.take_over_by(Fault::new(Target::Active, Action::Kill, 600.0));
        scenario.swarm.release(held);
        assert_eq!(scenario.outcome(held), Outcome::Settled);
        check(2, "55");
    });
}
