//! `picket local`, and the checks at start, through the program itself.

use std::fs;
use std::io::Write;
use std::net::{IpAddr, TcpListener, TcpStream};
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use picket_config::{Config, Service, init, loopback};

const PICKET: &str = env!("CARGO_BIN_EXE_picket");

#[test]
fn a_local_cluster_keeps_its_state_and_leaves_nothing_running() {
    let folder = tempfile::tempdir().unwrap();
    let config = folder.path().join("host-1/picket.toml");
    let silent_chain = TcpListener::bind("127.0.0.1:0").unwrap();
    let chain = format!("http://{}", silent_chain.local_addr().unwrap());
    let ask = |arguments: &[&str]| {
        Command::new(PICKET).args(arguments).arg("--config").arg(&config).output().unwrap()
    };
    let takeovers =
        || serde_json::from_slice::<Vec<serde_json::Value>>(&ask(&["history", "--json"]).stdout);
    for (run, flags) in [&["--chain", &chain][..], &[]].into_iter().enumerate() {
        let mut local = Command::new(PICKET);
        local.args(["local", "--dir"]).arg(folder.path()).args(flags).stdout(Stdio::null());
        let mut local = local.spawn().unwrap();
        let deadline = Instant::now() + Duration::from_secs(90);
        let is_up = || takeovers().is_ok_and(|epochs| epochs.len() > run);
        while !is_up() && Instant::now() < deadline {
            sleep(Duration::from_millis(200));
        }
        kill(Pid::from_raw(local.id() as i32), Signal::SIGINT).unwrap();
        assert!(local.wait().unwrap().success());
        assert!(Instant::now() < deadline, "run {run} began no new epoch");
        assert!(String::from_utf8(ask(&["store", "status"]).stderr).unwrap().contains("0 of 3"));
    }

    assert_ne!(Config::load(&config).unwrap().listen(Service::Peers).port(), 9735);

    let cramped = "ulimit -n 512 && exec \"$0\" node --config \"$1\"";
    let refusal = Command::new("sh").args(["-c", cramped, PICKET]).arg(&config).output().unwrap();
    assert!(String::from_utf8(refusal.stderr).unwrap().contains("open-files limit is 512"));
}

fn run_until(deadline: Instant, arguments: &[&str]) -> Option<String> {
    let mut child = Command::new(PICKET).args(arguments).stderr(Stdio::piped()).spawn().unwrap();
    while child.try_wait().unwrap().is_none() {
        if Instant::now() > deadline {
            kill(Pid::from_raw(child.id() as i32), Signal::SIGTERM).unwrap();
            child.wait().unwrap();
            return None;
        }
        sleep(Duration::from_millis(20));
    }
    Some(String::from_utf8(child.wait_with_output().unwrap().stderr).unwrap())
}

/// Why `picket node` does not start on a new host whose file has had this replacement.
fn refusal(hosts: [IpAddr; 3], old: &str, new: &str) -> String {
    let folder = tempfile::tempdir().unwrap();
    let arguments = init::Args::regtest(folder.path(), hosts, "http://127.255.1.9:18443");
    let [Config { path, .. }, ..] = init::write(&arguments).unwrap();
    fs::write(&path, fs::read_to_string(&path).unwrap().replace(old, new)).unwrap();
    let deadline = Instant::now() + Duration::from_secs(30);
    run_until(deadline, &["node", "--config", path.to_str().unwrap()]).expect("it is refused")
}

#[test]
fn a_host_whose_port_for_peers_is_taken_does_not_start() {
    let hosts = loopback::claim().unwrap();
    let other = TcpListener::bind((hosts[0], 0)).unwrap();
    let port = other.local_addr().unwrap().port();
    assert!(refusal(hosts, "#peers = 9735", &format!("peers = {port}")).contains("`ports.peers`"));
}

#[test]
fn a_host_whose_certificate_lacks_the_floating_address_does_not_start() {
    let hosts = loopback::claim().unwrap();
    let said = refusal(hosts, "address = \"none\"", "address = \"127.255.1.7/24\"");
    assert!(said.contains("`picket certify`"), "{said}");
}

/// In a network of its own, and with no capability there.
#[test]
fn a_host_that_cannot_filter_packets_does_not_start() {
    let folder = tempfile::tempdir().unwrap();
    let hosts = [1, 2, 3].map(|host| [192, 0, 2, host].into());
    let arguments = init::Args::regtest(folder.path(), hosts, "http://192.0.2.9:18443");
    let [config, ..] = init::write(&arguments).unwrap();
    let script = "ip link set lo up && ip address add 192.0.2.1/32 dev lo && \
                  exec timeout 20 setpriv --bounding-set=-all \"$0\" node --config \"$1\"";
    let mut node = Command::new("unshare");
    node.args(["--map-root-user", "--net", "sh", "-c", script, PICKET]).arg(&config.path);
    let refusal = node.output().unwrap();
    let said = String::from_utf8(refusal.stderr).unwrap();
    assert_eq!(refusal.status.code(), Some(1), "{said}");
    assert!(said.contains("CAP_NET_ADMIN") && said.contains("node.allow_unfenced"), "{said}");
}

#[test]
fn a_second_node_on_one_data_folder_starts_no_instance() {
    let folder = tempfile::tempdir().unwrap();
    let hosts = loopback::claim().unwrap();
    let arguments = init::Args::regtest(folder.path(), hosts, "http://127.255.2.9:18443");
    let [config, ..] = init::write(&arguments).unwrap();
    let line = ["node", "--config", config.path.to_str().unwrap()];
    let mut first = Command::new(PICKET).args(line).stderr(Stdio::null()).spawn().unwrap();
    let deadline = Instant::now() + Duration::from_secs(30);
    while !config.node_dir().join("cluster").exists() && Instant::now() < deadline {
        sleep(Duration::from_millis(20));
    }
    let said = run_until(deadline, &line);
    kill(Pid::from_raw(first.id() as i32), Signal::SIGTERM).unwrap();
    first.wait().unwrap();
    let said = said.expect("it is refused");
    assert!(said.contains("another `picket node`") && !said.contains("the instance"), "{said}");
}

#[test]
fn a_restored_virtual_machine_ends_each_service_with_its_child() {
    let folder = tempfile::tempdir().unwrap();
    let hosts = loopback::claim().unwrap();
    let arguments = init::Args::regtest(folder.path(), hosts, "http://127.255.7.9:18443");
    let [config, ..] = init::write(&arguments).unwrap();
    for (command, port) in [("store", Service::StoreMesh), ("node", Service::Health)] {
        let mut parent = Command::new(PICKET);
        parent.args([command, "--config"]).arg(&config.path).stdin(Stdio::piped());
        let mut parent = parent.env("PICKET_KERNEL_LOG", "/dev/stdin").spawn().unwrap();
        let deadline = Instant::now() + Duration::from_secs(30);
        let await_child = |runs: bool| {
            while TcpStream::connect(config.listen(port)).is_ok() != runs
                && Instant::now() < deadline
            {
                sleep(Duration::from_millis(20));
            }
        };
        await_child(true);
        let line = "5,811,93041277,-;random: crng reseeded due to virtual machine fork";
        writeln!(parent.stdin.as_ref().unwrap(), "{line}").unwrap();
        await_child(false);
        parent.kill().unwrap();
        assert_eq!(parent.wait().unwrap().code(), Some(75));
        assert!(Instant::now() < deadline, "the child of `picket {command}` runs on");
    }
}
