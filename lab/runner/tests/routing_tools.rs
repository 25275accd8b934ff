//! `lndmanage` and `bos`, unchanged, against a running cluster and across a takeover.
//!
//! `make test` installs both. No registry has `charge-lnd`, so its tests run only on request, with
//! it on the `PATH`.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use picket_lab::{Scenario, Setup};
use picket_peers::{ChannelSpec, Outcome, PeerIndex};
use picket_testbed::{Action, Fault, Host, Target, host_address, isolated};
use serde_json::{Value, json};

/// The tools, set up as `docs/reference/api.md` says, to call one host.
struct Tools(tempfile::TempDir);

impl Tools {
    fn new(scenario: &Scenario, host: Host) -> Self {
        Self::at(scenario, host, &host_address(host).to_string())
    }

    fn at(scenario: &Scenario, host: Host, ip: &str) -> Self {
        let (home, config) = (tempfile::tempdir().unwrap(), scenario.testbed.config_path(host));
        let file = |name| config.with_file_name(name).display().to_string();
        let (socket, ca) = (format!("{ip}:10009"), file("ca.crt"));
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

    fn command(&self, line: &str) -> Command {
        let (program, arguments) = line.split_once(' ').unwrap();
        let installed = Path::new(env!("CARGO_TARGET_TMPDIR")).with_file_name("tools/bin");
        let path = format!("{}:{}", installed.display(), std::env::var("PATH").unwrap());
        let mut command = Command::new("timeout");
        command.args(["120", program]).args(arguments.split(' ')).env_clear().env("PATH", path);
        command.envs(["HOME", "LNDMANAGE_HOME", "BOS_DATA_PATH"].map(|name| (name, self.0.path())));
        command.env("BOS_DEFAULT_SAVED_NODE", "picket").env("LNDMANAGE_RETENTION_MINUTES", "0");
        command
    }

    /// What a command prints, with each run of spaces and table rules as one space.
    fn run(&self, line: &str) -> String {
        let output = self.command(line).output().unwrap();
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

fn picket(scenario: &Scenario, line: &str) -> Vec<Value> {
    scenario.ask(Host::ALL[0], line).unwrap()
}

#[test]
fn bos_works_at_the_floating_address_across_a_takeover() {
    isolated(|| {
        let scenario = Scenario::start(Setup { floating_address: true, ..Setup::with_peers(2) });
        let uri = picket(&scenario, "id").remove(0)["uri"].as_str().unwrap().to_owned();
        let tools = Tools::at(&scenario, Host::ALL[0], uri.split(['@', ':']).nth(1).unwrap());
        tools.expect("bos balance", &["10000000"]);
        scenario.take_over_by(Fault::new(Target::Active, Action::Kill, 600.0));
        scenario.pay(0, 1, 1_000_000);
        tools.expect("bos call getWalletVersion", &["is_walletrpc_enabled"]);
        tools.expect("bos call getWalletInfo", &["0.18.5-picket commit=picket-"]);
    });
}

#[test]
fn bos_decides_through_a_standby_which_channels_are_accepted() {
    isolated(|| {
        let scenario = Scenario::with_peers(2);
        let tools = Tools::new(&scenario, scenario.testbed.active().others()[0]);
        let mut bos =
            tools.command("bos inbound-channel-rules --rule CAPACITY>2*m").spawn().unwrap();
        // A peer goes on offering a channel that was refused.
        let open = |peer, capacity_sat| {
            let channel =
                ChannelSpec { peer: PeerIndex(peer), capacity_sat, push_msat: 0, announced: true };
            scenario.swarm.open_channels(&[channel], Scenario::PATIENCE / 6).ok()
        };
        scenario.eventually("a refusal", || open(0, 1_000_000).is_none().then_some(()));
        assert!(open(1, 3_000_000).is_some());
        // `timeout` passes this signal on.
        Command::new("kill").arg(bos.id().to_string()).status().and_then(|_| bos.wait()).unwrap();
        assert!(open(0, 3_000_000).is_none(), "a tool that is gone has not consented");
        let mut release =
            scenario.testbed.command(scenario.testbed.active(), &["release", "acceptor"]);
        assert!(release.status().unwrap().success());
        scenario.eventually("the rule to lapse", || open(1, 1_000_000));
    });
}

/// Runs `charge-lnd` with the fees token against a standby, and returns how long it took.
fn charge_lnd(scenario: &Scenario, policies: &str) -> Duration {
    picket(scenario, "token rotate fees");
    let host = scenario.testbed.active().others()[0];
    let tools = Tools::new(scenario, host);
    let file = |name| scenario.testbed.config_path(Host::ALL[0]).with_file_name(name);
    let config = tools.0.path().join("charge.config");
    fs::write(&config, policies).unwrap();
    let [config, ca, token] =
        [config, file("ca.crt"), file("fees.token")].map(|path| path.display().to_string());
    let (began, ip) = (Instant::now(), host_address(host));
    tools.run(&format!(
        "charge-lnd -c {config} --grpc {ip}:10009 --tlscert {ca} --macaroon {token}"
    ));
    began.elapsed()
}

#[test]
#[ignore = "needs charge-lnd"]
fn charge_lnd_runs_each_of_its_strategies() {
    isolated(|| {
        let scenario = Scenario::with_peers(7);
        scenario.pay(0, 1, 2_500_000);
        let strategies = [
            "static\nfee_ppm = 321\nbase_fee_msat = 7\ntime_lock_delta = 99",
            "proportional\nmin_fee_ppm = 0\nmax_fee_ppm = 1000",
            "static\nmin_htlc_msat = 5000\nmax_htlc_msat_ratio = 0.1",
            "disable",
            "onchain_fee\nonchain_fee_btc = 0.01",
            "cost",
            "match_peer",
        ];
        let section = |(channel, strategy): (usize, &str)| {
            let id = scenario.channels[channel].short_channel_id;
            format!("[policy-{channel}]\nchan.id = {id}\nstrategy = {strategy}\n")
        };
        charge_lnd(&scenario, &strategies.into_iter().enumerate().map(section).collect::<String>());
        scenario.take_over();

        let rows = picket(&scenario, "fees");
        let of = |channel, key: &str| {
            let peer = scenario.swarm.identity(PeerIndex(channel)).0.to_string();
            rows.iter().find(|row| row["peer"] == peer).unwrap()[key].clone()
        };
        assert_eq!([of(0, "rate_ppm"), of(0, "base_msat"), of(0, "expiry_delta")], [321, 7, 99]);
        assert!((749..=750).contains(&of(1, "rate_ppm").as_u64().unwrap()), "{rows:#?}");
        assert_eq!([of(2, "min_htlc_msat"), of(2, "max_htlc_msat")], [5_000, 990_000_000]);
        assert_eq!(of(3, "disabled"), true);
        assert!((223..=230).contains(&of(4, "rate_ppm").as_u64().unwrap()), "{rows:#?}");
        assert_eq!(of(5, "rate_ppm"), 1, "the peer paid for the channel");
        assert_eq!(of(6, "rate_ppm"), of(6, "peer_rate_ppm"));
    });
}

#[test]
#[ignore = "needs charge-lnd"]
fn charge_lnd_reprices_4000_channels_one_at_a_time() {
    isolated(|| {
        let mut setup = Setup::with_peers(1_000);
        setup.channels = setup.channels.repeat(4);
        let scenario = Scenario::start(setup);
        let took = charge_lnd(&scenario, "[all]\nstrategy = static\nfee_ppm = 321\n");
        println!("the pass took {took:?}");
        let rows = picket(&scenario, "fees");
        assert_eq!(rows.iter().filter(|row| row["rate_ppm"] == 321).count(), 4_000);
    });
}

#[test]
fn bos_reads_transactions_coins_and_htlc_events_through_a_standby() {
    isolated(|| {
        let scenario = Scenario::with_peers(3);
        let tools = Tools::new(&scenario, scenario.testbed.active().others()[0]);
        let address = picket(&scenario, "wallet address").remove(0)["address"].clone();
        let to: bitcoin::Address<_> = address.as_str().unwrap().parse().unwrap();
        let (value, script_pubkey) =
            (bitcoin::Amount::from_sat(3_000_000), to.assume_checked().script_pubkey());
        let deposit = scenario.chain.fund(vec![bitcoin::TxOut { value, script_pubkey }]).unwrap();
        let txid = deposit.compute_txid().to_string();
        scenario.eventually("the deposit", || {
            scenario.chain.mine(1).unwrap();
            picket(&scenario, "coins").pop()
        });
        tools.expect(
            "bos call getChainTransactions --param after=0 --param before=9999",
            &[&txid, "3000000", "deposit"],
        );
        tools.expect("bos utxos", &[&txid, "0.03000000"]);

        let printed = tempfile::NamedTempFile::new().unwrap();
        let mut bos = tools.command("bos call subscribeToForwards");
        let mut bos = bos.stdout(printed.reopen().unwrap()).spawn().unwrap();
        scenario.pay(0, 1, 4_000_000);
        let parts = [
            "fee_mtokens: 2000",
            "is_confirmed: true",
            "INSUFFICIENT_BALANCE",
            "mtokens: 2000000000",
        ];
        scenario.eventually("the events", || {
            scenario.pay(0, 2, 10_000);
            scenario.outcome(scenario.send(scenario.payment(2, 1, 2_000_000)));
            std::thread::sleep(Duration::from_millis(200));
            let text = fs::read_to_string(printed.path()).unwrap();
            let text = text.split_whitespace().collect::<Vec<_>>().join(" ");
            parts.iter().all(|part| text.contains(part)).then_some(())
        });
        // `timeout` passes this signal on.
        Command::new("kill").arg(bos.id().to_string()).status().and_then(|_| bos.wait()).unwrap();
    });
}
