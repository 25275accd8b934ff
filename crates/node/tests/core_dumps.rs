//! What a process that unseals the seed would leave in a core dump.

use std::fs;
use std::process::Command;

use picket_config::init;

#[test]
fn no_memory_can_be_dumped_by_the_time_that_the_seed_is_unsealed() {
    let (folder, hosts) = (tempfile::tempdir().unwrap(), [1, 2, 3].map(|n| [127, 0, 0, n].into()));
    let args = init::Args {
        unseal_command: Some("/SPY".into()),
        ..init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1")
    };
    let [config, ..] = init::write(&args).unwrap();
    let spy = r#"/bin/sh", "-c", "cat /proc/$PPID/coredump_filter >&2"#;
    fs::write(&config.path, fs::read_to_string(&config.path).unwrap().replace("/SPY", spy))
        .unwrap();
    let mut picket = Command::new(env!("CARGO_BIN_EXE_picket"));
    let output = picket.args(["recover", "wallet", "--config"]).arg(&config.path).output().unwrap();
    let said = String::from_utf8(output.stderr).unwrap();
    assert!(said.starts_with("00000000\n"), "{said}");
}
