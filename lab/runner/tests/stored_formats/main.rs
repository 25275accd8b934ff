//! Today's `picket` must open the clusters that earlier releases left on disk.
//!
//! A fixture is an archive of the three hosts' folders, the chain's blocks, and what the node
//! answered before it was stopped. Its seed, keys and tokens are throwaways of a simulated regtest.

mod age;
#[allow(dead_code, reason = "the tests of payments use the rest")]
#[path = "../payments/client.rs"]
mod client;
mod conversion;
mod level_2;
mod life;
mod make;
mod migration;
mod open;
mod rolling;
mod trouble;
#[allow(dead_code, reason = "the tests of cold storage use the rest")]
#[path = "../on_chain/vault.rs"]
mod vault;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;

use bitcoin::OutPoint;
use picket_config::Config;
use picket_testbed::Host;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

const BLOCKS: &str = "blocks.json";
const RECORDED: &str = "recorded.json";

type Rows = Vec<Map<String, Value>>;

/// What was true when a fixture was made.
#[derive(Serialize, Deserialize)]
struct Recorded {
    node_id: String,
    /// The funding outputs that are unspent.
    open: Vec<OutPoint>,
    /// What each command line printed.
    answers: BTreeMap<String, Rows>,
    trouble: Option<trouble::Trouble>,
    level_2: Option<level_2::Left>,
}

fn fixture(name: &str) -> PathBuf {
    let folder = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored_formats/fixtures");
    folder.join(format!("{name}.tar.xz"))
}

fn first_segment(folder: &Path, host: Host) -> PathBuf {
    let config = Config::load(&folder.join(host.to_string()).join("picket.toml")).unwrap();
    config.node_dir().join("history/0000000001.segment")
}

/// The rows that `picket LINE --json` prints on host 1 of the cluster in `folder`, or its error.
fn ask(folder: &Path, line: &str) -> Result<Rows, String> {
    ask_text(folder, line).map(|text| serde_json::from_str(&text).unwrap())
}

fn ask_text(folder: &Path, line: &str) -> Result<String, String> {
    let mut command = Command::new(picket_lab::executable("picket").unwrap());
    command.args(line.split(' ')).arg("--json").arg("--config");
    let output = command.arg(folder.join("host-1/picket.toml")).output().unwrap();
    match output.status.success() {
        true => Ok(String::from_utf8(output.stdout).unwrap()),
        false => Err(String::from_utf8(output.stderr).unwrap()),
    }
}

#[track_caller]
fn run(command: &mut Command) {
    assert!(command.status().unwrap().success(), "{command:?}");
}
