//! A running cluster seals its seed, and then loses its key service.

use std::fs;
use std::io::{Write, read_to_string};
use std::net::TcpStream;
use std::process::Command;

use picket_config::init;
use picket_lab::{Scenario, executable};
use picket_testbed::{Action, Fault, Host, Service, Target, host_address, isolated, key_service};
use tempfile::TempDir;

use crate::{Safe, output};

fn get(host: Host, path: &str) -> String {
    let page = TcpStream::connect((host_address(host), 9736)).and_then(|mut stream| {
        write!(stream, "GET {path} HTTP/1.0\r\n\r\n")?;
        read_to_string(stream)
    });
    page.unwrap_or_default()
}

#[test]
fn a_host_that_cannot_unseal_says_so_and_votes_and_starts_once_it_can() {
    isolated(|| {
        let (scenario, keys) = (Scenario::with_peers(2), TempDir::new().unwrap());
        let (testbed, key) = (&scenario.testbed, |name| keys.path().join(name));
        picket_config::write_seal_keys(keys.path()).unwrap();
        let setting = format!("unseal_command = [{:?}]", key_service(keys.path()).unwrap());
        for host in Host::ALL {
            let path = testbed.config_path(host);
            let text = fs::read_to_string(&path).unwrap();
            fs::write(&path, text.replace("#unseal_command = []", &setting)).unwrap();
            let mut seal = testbed.command(host, &["seed", "seal"]);
            output(seal.arg("--recovery").arg(key("recovery.pub"))).unwrap();
        }
        let (first, [sealed, other]) = (testbed.active(), testbed.active().others());
        let stands_by = |host| scenario.passes(host, "standby").then_some(());
        testbed.restart(other, Service::Node, None).unwrap();
        scenario.eventually("a start with the key", || stands_by(other));

        fs::rename(key("unseal.key"), key("away")).unwrap();
        [Service::Node, Service::Store]
            .into_iter()
            .for_each(|it| testbed.restart(sealed, it, None).unwrap());
        let says = |path, text| get(sealed, path).contains(text);
        scenario.eventually("its word", || says("/health/standby", "\"sealed\"").then_some(()));
        assert!(says("/health/ready", " 503 ") && says("/metrics", "picket_sealed 1"));
        assert!(testbed.log(sealed, Service::Node).contains("`files.unseal_command` failed"));
        scenario.eventually("its vote", || {
            output(&mut testbed.command(sealed, &["store", "status"])).ok()
        });

        // Each new instance has the seed from its parent.
        for host in [first, other] {
            scenario.take_over();
            scenario.eventually("a new instance without the key", || stands_by(host));
        }
        testbed.inject(&[Fault::new(Target::Member(other), Action::Kill, 600.0)]);
        scenario.pay(0, 1, 10_000);
        testbed.end_faults();

        fs::rename(key("away"), key("unseal.key")).unwrap();
        scenario.eventually("its instance", || stands_by(sealed));
        scenario.hand_over_to(sealed);
        scenario.pay(0, 1, 10_000);
        let asks_for_copy = || says("/status.json", "picket seed check");
        scenario.eventually("the alert", || asks_for_copy().then_some(()));
        let safe = Safe::of(&testbed.config_path(first), &key("recovery.key"));
        scenario.ask(sealed, &safe.check()).unwrap();
        scenario.eventually("its end", || (!asks_for_copy()).then_some(()));
        scenario.assert_safe();
    });
}

#[test]
fn the_key_may_come_as_a_systemd_credential() {
    let (folder, hosts) = (TempDir::new().unwrap(), [1, 2, 3].map(|it| [127, 0, 0, it].into()));
    let args = init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1");
    let [config, ..] = init::write(&init::Args { seal: true, ..args }).unwrap();
    let mut wallet = Command::new(executable("picket").unwrap());
    wallet.args(["recover", "wallet", "--config"]).arg(config.path);
    let refusal = output(wallet.env_remove("CREDENTIALS_DIRECTORY")).unwrap_err();
    assert!(refusal.contains("no systemd credential picket.unseal"), "{refusal}");
    fs::rename(folder.path().join("unseal.key"), folder.path().join("picket.unseal")).unwrap();
    assert!(output(wallet.env("CREDENTIALS_DIRECTORY", folder.path())).unwrap().contains("tprv"));
}
