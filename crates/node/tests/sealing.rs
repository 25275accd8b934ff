//! What `picket seed seal` tells the operator.

use std::process::Command;

#[test]
fn a_second_sealing_promises_no_check_that_the_node_does_not_enforce() {
    let folder = tempfile::tempdir().unwrap();
    let hosts = [1, 2, 3].map(|last| [127, 0, 0, last].into());
    let args = picket_config::init::Args::regtest(folder.path(), hosts, "http://127.0.0.1:1");
    let [host, ..] =
        picket_config::init::write(&picket_config::init::Args { seal: true, ..args }).unwrap();
    let credential = folder.path().join(picket_config::CREDENTIAL);
    std::fs::rename(folder.path().join("unseal.key"), credential).unwrap();
    let mut seal = Command::new(env!("CARGO_BIN_EXE_picket"));
    seal.args(["seed", "seal", "--recovery", "recovery.pub"]).current_dir(&folder);
    seal.env("PICKET_CONFIG", &host.path).env("CREDENTIALS_DIRECTORY", folder.path());
    let output = seal.output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout);
    assert!(
        said.contains("does not ask for that again") && !said.contains("no new channel"),
        "{output:?}"
    );
}
