//! A cluster whose standard error goes nowhere.

use std::fs::{self, File};
use std::io::Write;
use std::net::TcpListener;
use std::os::unix::fs::{OpenOptionsExt, symlink};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};

use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use picket_config::init;

const PICKET: &str = env!("CARGO_BIN_EXE_picket");

/// Requires an epoch, and another after the first active is killed, with every log spoilt.
fn takes_over_despite<T>(spoil: impl Fn(&Path) -> T) {
    let folder = tempfile::tempdir().unwrap();
    let silent_chain = TcpListener::bind("127.0.0.1:0").unwrap();
    let chain = format!("http://{}", silent_chain.local_addr().unwrap());
    let hosts = picket_config::loopback::claim().unwrap();
    let configs = init::write(&init::Args::regtest(folder.path(), hosts, &chain)).unwrap();
    configs.iter().try_for_each(picket_store::init).unwrap();
    let spoil_all =
        |name| configs.each_ref().map(|config| spoil(&config.path.with_file_name(name)));
    let _spoilt = ["store.log", "node.log"].map(spoil_all);

    let mut local = Command::new(PICKET);
    local.args(["local", "--dir"]).arg(folder.path()).stdout(Stdio::null());
    let mut local = local.spawn().unwrap();
    let wait_for_active_after = |epoch| {
        let deadline = Instant::now() + Duration::from_secs(60);
        while Instant::now() < deadline {
            let mut status = Command::new(PICKET);
            let status = status.args(["status", "--json", "--config"]).arg(&configs[0].path);
            let rows: Vec<serde_json::Value> =
                serde_json::from_slice(&status.output().unwrap().stdout).unwrap_or_default();
            let is_it = |row: &serde_json::Value| {
                row["role"] == "active" && row["epoch"].as_u64() > Some(epoch)
            };
            if let Some(host) = rows.iter().position(is_it) {
                return Some((host, rows[host]["epoch"].as_u64()?));
            }
            sleep(Duration::from_millis(200));
        }
        None
    };
    let children = |pid: i32| -> Vec<i32> {
        let list = fs::read_to_string(format!("/proc/{pid}/task/{pid}/children")).unwrap();
        list.split_whitespace().map(|child| child.parse().unwrap()).collect()
    };
    let successor = wait_for_active_after(0).and_then(|(host, epoch)| {
        // The three stores were started first.
        let instance = children(children(local.id() as i32)[3 + host])[0];
        kill(Pid::from_raw(instance), Signal::SIGKILL).unwrap();
        wait_for_active_after(epoch)
    });
    kill(Pid::from_raw(local.id() as i32), Signal::SIGINT).unwrap();
    assert!(successor.is_some());
    assert!(local.wait().unwrap().success());
}

#[test]
fn a_full_log_disk_ends_no_process() {
    takes_over_despite(|log| symlink("/dev/full", log).unwrap());
}

#[test]
fn a_stalled_log_reader_holds_nothing_up() {
    takes_over_despite(|log| {
        nix::unistd::mkfifo(log, nix::sys::stat::Mode::S_IRWXU).unwrap();
        let mut options = File::options();
        let options = options.read(true).write(true).custom_flags(nix::libc::O_NONBLOCK);
        let mut pipe = options.open(log).unwrap();
        while pipe.write(b"\n").is_ok() {}
        pipe
    });
}
