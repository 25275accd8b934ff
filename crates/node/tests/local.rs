//! `picket local`, and the checks at start, through the program itself.

use std::net::TcpListener;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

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

    let cramped = "ulimit -n 512 && exec \"$0\" node --config \"$1\"";
    let refusal = Command::new("sh").args(["-c", cramped, PICKET]).arg(&config).output().unwrap();
    assert!(String::from_utf8(refusal.stderr).unwrap().contains("open-files limit is 512"));
}
